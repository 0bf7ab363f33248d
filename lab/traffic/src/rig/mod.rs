//! A stand-in for a network card: the measured server alone behind a link of Ethernet's MTU, with
//! its cores paying for all of its own kernel work and for nobody else's.
//!
//! ```text
//! the world's namespace                          the server's namespace
//! players, attackers, parents   wan0 ---- veth ---- 10.20.0.2   the measured server
//! received on the wire cores                     received on the server's own cores
//! ```
//!
//! It needs root, `ip`, `tc`, `ethtool`, `nsenter` and `chrt`. It changes nothing outside its own
//! namespaces, and they end with the process however that ends.

mod calendar;
mod card;
mod carrier;
mod last_mile;
mod lean;
mod lines;
mod namespace;
mod outlet;
mod polling;
mod private;
mod segments;
mod shaping;
mod steering;
mod tap;
mod wire;

use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

pub use self::calendar::Calendar;
pub use self::last_mile::{Carried, LastMile};
pub use self::lean::{Doors, Edge, Mixed};
pub use self::lines::{Lines, OtherLines};
use self::namespace::core_mask;
pub use self::namespace::{Namespace, Sent};
pub use self::segments::Send as LargeSend;
pub use self::steering::Rule;
use crate::attack::inject::Redirect;
use crate::cores::{Layout, Needs};
use crate::options::within;

/// The server's address.
pub const SERVER: Ipv4Addr = Ipv4Addr::new(10, 20, 0, 2);
/// The address of every other node. Attackers, in 10.66.0.0/16 and 10.128.0.0/10, and players, in
/// 10.80.0.0/12, are on that side too.
pub const WORLD: Ipv4Addr = Ipv4Addr::new(10, 20, 0, 1);
/// The hardware address of the server's end of the link.
pub const SERVER_MAC: [u8; 6] = [2, 0, 0, 0, 0, 2];
/// The hardware address of the world's end.
pub const WORLD_MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
/// A name of the world's end.
pub const WORLD_INTERFACE: &str = "wan0";

/// On `--rig card`, the world's end of the link that has the queues of the rule.
pub(crate) const STEERED_INTERFACE: &str = "wan1";

/// A busy card interrupts no more often than this, in microseconds. Without it every
/// acknowledgement would cost the server a switch of threads.
const INTERRUPT_INTERVAL: usize = 50;

/// The world of every rig that this process has now, with its card's rule.
static WORLDS: Mutex<Vec<(u64, Rule)>> = Mutex::new(Vec::new());

/// What lies between the measured server and everyone else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// No MTU, and a packet's sender does its receiver's kernel work
    #[default]
    Loopback,
    /// A stand-in for a network card, which needs root
    Nic,
    /// The same, with queues of their own for the frames that match --steer
    Card,
}

/// The choice of network, as every benchmark offers it.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[group(id = "network")]
pub struct Options {
    /// What lies between the measured server and everyone else
    #[arg(long, value_enum, default_value_t = Kind::Loopback)]
    pub rig: Kind,
    /// Cores that only receive the server's packets; with none, its workers' cores do
    #[arg(long, value_name = "N", value_parser = within(0, 64), default_value_t = 0)]
    pub receive_cores: usize,
    /// Cores that only receive what the server sends [default: two for each worker, up to a fifth]
    #[arg(long, value_name = "N", value_parser = within(1, 64))]
    pub wire_cores: Option<usize>,
    /// The least time between the server's interrupts, whichever server it is [default: 50]
    #[arg(long, value_name = "MICROSECONDS", value_parser = within(1, 10_000))]
    pub interrupt_interval: Option<usize>,
    /// On --rig card, give queues of their own to the frames that have all these: any of src-ip,
    /// dst-ip, src-port, dst-port, tos, l4proto, and word@OFFSET for two bytes of the frame
    #[arg(long, value_name = "FIELD=VALUE,...")]
    pub steer: Option<Rule>,
    /// Set the server up as the operator's guide does: with ridgeline.sysctl, and free to run on
    /// its receive cores too
    #[arg(long)]
    pub as_installed: bool,
    /// Make the server's kernel cut up UDP sends itself, as it must for many cards
    #[arg(long)]
    pub no_udp_offload: bool,
    /// Give the other nodes a link to the server that no player or attacker can reach
    #[arg(long)]
    pub private_link: bool,
    /// Hand the server that link's frames joined and checksummed, as the best card would
    #[arg(long, requires = "private_link")]
    pub joined_frames: bool,
    /// Limit what the server sends
    #[arg(long, value_name = "MBIT/S", value_parser = within(1, 1_000_000))]
    pub uplink: Option<usize>,
}

impl Options {
    /// The rig, with everything else at its default.
    pub fn nic() -> Self {
        Self { rig: Kind::Nic, ..Self::default() }
    }

    /// Whether there is a rig, of either kind.
    pub fn has_rig(&self) -> bool {
        self.rig != Kind::Loopback
    }

    /// Shares out the cores that this thread may use.
    pub fn layout(&self, needs: Needs) -> Result<Layout> {
        let plain = self.receive_cores == 0
            && !self.as_installed
            && !self.no_udp_offload
            && !self.private_link
            && self.uplink.is_none()
            && self.wire_cores.is_none()
            && self.interrupt_interval.is_none();
        ensure!(
            self.has_rig() || plain,
            "--receive-cores, --wire-cores, --interrupt-interval, --as-installed, \
             --no-udp-offload, --private-link and --uplink need --rig nic"
        );
        ensure!(self.rig == Kind::Card || self.steer.is_none(), "--steer needs --rig card");
        let mut layout = Layout::of(needs, self.has_rig().then_some(self.receive_cores))?;
        if let Some(wanted) = self.wire_cores {
            layout.set_wire_cores(wanted);
        }
        Ok(layout)
    }
}

/// The cores that receive the server's packets.
fn receivers(layout: &Layout) -> &[usize] {
    if layout.receive.is_empty() { &layout.server } else { &layout.receive }
}

/// The settings of the server's kernel that an operator would tune for distant players.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// What a connection uses unless its server chooses another.
    pub congestion_control: &'static str,
    /// `net.ipv4.tcp_tso_rtt_log`. The larger it is, the longer the paths that get large sends.
    pub tso_rtt_log: u32,
}

impl Tuning {
    /// As Linux comes.
    pub const STOCK: Self = Self { congestion_control: "cubic", tso_rtt_log: 9 };

    /// The best that was found for a server with no congestion control of its own.
    pub const FOR_DISTANCE: Self = Self { congestion_control: "bbr", tso_rtt_log: 16 };
}

/// The link and its two namespaces. Drop it on the thread that made it, which then goes back to
/// the network that it came from.
#[derive(Debug)]
pub struct Rig {
    home: Namespace,
    world: Namespace,
    server: Namespace,
    _polling: Namespace,
    outlet: Option<Redirect>,
    /// The server's end of the link that has the queues of a card's rule.
    steered: Option<End>,
    /// The cores that receive what the server sends.
    wire: Vec<usize>,
    nic: End,
    wan: End,
    /// The far end of the outlet.
    out: End,
}

/// One end of a veth.
#[derive(Debug)]
struct End {
    /// The kernel's receiving threads are found by this name, so it is unique on the machine.
    name: String,
    /// The cores that those threads run on, in turn.
    cores: Vec<usize>,
}

impl End {
    /// Has it join frames in a thread for each queue, which wakes at most once in `micros`.
    fn receive_in_threads(&self, side: &Namespace, micros: usize) -> Result<()> {
        side.run(&format!("ethtool -K {} gro on", self.name))?;
        side.set(&self.name, "threaded", 1)?;
        side.set(&self.name, "gro_flush_timeout", 1000 * micros)?;
        side.set(&self.name, "napi_defer_hard_irqs", 1)
    }

    /// The ids of the kernel's threads that receive for it.
    fn threads(&self) -> io::Result<Vec<u32>> {
        let prefix = format!("napi/{}-", self.name);
        kernel_threads(|name| name.starts_with(&prefix))
    }
}

/// The ids of the kernel's threads that have such a name, from the oldest.
fn kernel_threads(is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<u32>> {
    let ids = fs::read_dir("/proc")?.flatten();
    let ids = ids.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let name = |id: &u32| fs::read_to_string(format!("/proc/{id}/comm")).unwrap_or_default();
    Ok(ids.filter(|id| is_wanted(name(id).trim_end())).collect())
}

/// Running totals of what the server has sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Departures {
    /// Its sends, each of one packet or more.
    pub sends: u64,
    /// Those that the rig lost, because a core of its own did not take them in time.
    pub lost: u64,
}

/// Running totals of the packets that were sent to the server.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrivals {
    /// Those that the link took.
    pub delivered: u64,
    /// Those that found a receive queue full.
    pub dropped: u64,
}

impl Rig {
    /// Builds a rig, and moves this thread into its world, along with all that it starts from now.
    pub fn enter(layout: &Layout, options: &Options) -> Result<Self> {
        static MADE: AtomicU8 = AtomicU8::new(0);
        let unique = format!("{:x}x{:x}", std::process::id(), MADE.fetch_add(1, Ordering::Relaxed));
        let receivers = receivers(layout);
        let nic = End { name: format!("nic{unique}"), cores: receivers.to_vec() };
        // Its threads get only what the server's XDP program sends back, which answers attackers.
        let wan = End { name: format!("wan{unique}"), cores: layout.attackers.clone() };
        let out = End { name: format!("out{unique}"), cores: layout.players.clone() };
        let (home, world, server) = (Namespace::current()?, Namespace::new()?, Namespace::new()?);
        let [nic_end, wan_end] = [(&nic, SERVER_MAC), (&wan, WORLD_MAC)].map(|(end, address)| {
            let (name, address, queues) = (&end.name, mac(address), nic.cores.len());
            format!(
                "name {name} address {address} mtu 1500 numtxqueues {queues} numrxqueues {queues}"
            )
        });
        world.run(&format!(
            "ip link add {wan_end} type veth peer {nic_end} netns {}
            ip link property add dev {} altname {WORLD_INTERFACE}",
            server.path(),
            wan.name
        ))?;
        outlet::add(&world, &out.name)?;
        let _polling = polling::start(&layout.wire)?;
        let wire = if layout.wire.is_empty() { &layout.players } else { &layout.wire }.clone();
        let mut rig = Self {
            home,
            world,
            server,
            _polling,
            outlet: None,
            steered: None,
            wire,
            nic,
            wan,
            out,
        };
        rig.route()?;
        let interrupt_interval = options.interrupt_interval.unwrap_or(INTERRUPT_INTERVAL);
        rig.imitate_card(interrupt_interval)?;
        if options.as_installed {
            rig.install_settings()?;
        }
        let nic = &rig.nic.name;
        if options.no_udp_offload {
            rig.server.run(&format!("ethtool -K {nic} tx-udp-segmentation off"))?;
        }
        if options.private_link {
            let end = End { name: format!("own{unique}"), cores: receivers.to_vec() };
            rig.add_private_link(&end)?;
            if options.joined_frames {
                rig.join_private_frames(&end, &layout.parent)?;
            }
        }
        if let Some(megabits) = options.uplink {
            shaping::limit_all(&rig.server, nic, megabits)?;
        }
        rig.world.enter()?;
        WORLDS.lock().push((rig.world.id()?, options.steer.unwrap_or_default()));
        if options.rig == Kind::Card {
            let end = End { name: format!("fit{unique}"), cores: receivers.to_vec() };
            rig.add_steered_queues(&end, interrupt_interval)?;
            rig.steered = Some(end);
        }
        rig.outlet = Some(outlet::open(&rig.out.name)?);
        rig.pin()?;
        Ok(rig)
    }

    /// Every route names CUBIC, the usual default, whatever this kernel's is. A program may choose
    /// another for a connection. The world's address is on its loopback, so that no node there
    /// attaches XDP to the link, which would take away the server's segmentation offload.
    fn route(&self) -> Result<()> {
        let (nic, wan, outlet) = (&self.nic.name, &self.wan.name, outlet::NAME);
        let [server_mac, world_mac] = [SERVER_MAC, WORLD_MAC].map(mac);
        self.world.run(&format!(
            "ip address add {WORLD}/32 dev lo
            ip link set {wan} up
            ip neighbour add {SERVER} lladdr {server_mac} dev {outlet}
            ip route add {SERVER} dev {outlet} table local src {WORLD} congctl cubic
            ip route add local 10.66.0.0/16 dev lo congctl cubic
            ip route add local 10.128.0.0/10 dev lo congctl cubic
            ip route add local 10.80.0.0/12 dev lo congctl cubic
            ip route replace local {WORLD} dev lo src {WORLD} congctl cubic"
        ))?;
        self.server.run(&format!(
            "ip address add {SERVER}/24 dev {nic} noprefixroute
            ip link set {nic} up
            ip neighbour add {WORLD} lladdr {world_mac} dev {nic}"
        ))?;
        self.tune(Tuning::STOCK)?;
        // As `packaging/ridgeline.sysctl` has it. Every server that is measured gets it.
        for side in [&self.world, &self.server] {
            side.configure("ipv4/tcp_slow_start_after_idle", 0)?;
        }
        if fs::exists("/proc/sys/net/ipv6")? {
            self.world.run(&format!("ip address add fd20::1/64 dev {wan} nodad"))?;
            self.server.run(&format!("ip address add fd20::2/64 dev {nic} nodad"))?;
        }
        Ok(())
    }

    /// Gives the server those of `ridgeline.sysctl` that a namespace has to itself. Its parents get the
    /// larger send buffers, which players have no use for.
    fn install_settings(&self) -> Result<()> {
        let lines = include_str!("../../../../packaging/ridgeline.sysctl").lines();
        let settings = lines.filter_map(|line| line.strip_prefix("net.")?.split_once(" = "));
        for (name, value) in settings {
            let setting = name.replace('.', "/");
            match name {
                "ipv4.tcp_allowed_congestion_control" => {}
                // Before Linux 6.8 it belongs to the whole host, and a namespace has no such file.
                "core.optmem_max" => match self.server.configure(&setting, value) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    outcome => outcome?,
                },
                _ if name.starts_with("ipv4.") => self.server.configure(&setting, value)?,
                _ => {}
            }
            if name == "ipv4.tcp_wmem" {
                self.world.configure(&setting, value)?;
            }
        }
        Ok(())
    }

    /// Sets how the server's kernel sends on connections that open from now on.
    pub fn tune(&self, Tuning { congestion_control, tso_rtt_log }: Tuning) -> Result<()> {
        let route = format!("default via {WORLD} dev {} onlink", self.nic.name);
        self.server.run(&format!("ip route replace {route} congctl {congestion_control}"))?;
        Ok(self.server.configure("ipv4/tcp_tso_rtt_log", tso_rtt_log)?)
    }

    fn imitate_card(&self, interrupt_interval: usize) -> Result<()> {
        let wan = &self.wan.name;
        // Each end joins frames itself. A veth uses its receive queues only if GRO is on at that end
        // and TSO is off at the other, so what the server sends goes straight to the wire cores.
        self.world.run(&format!("ethtool -K {wan} tso off tx-udp-segmentation off"))?;
        self.nic.receive_in_threads(&self.server, interrupt_interval)?;
        self.wan.receive_in_threads(&self.world, INTERRUPT_INTERVAL)?;
        for queue in 0..self.nic.cores.len() {
            self.world.set(wan, &format!("queues/rx-{queue}/rps_cpus"), core_mask(&self.wire))?;
        }
        // Packets come in by the link and go out by the outlet, which a strict check would refuse.
        for name in ["all", wan] {
            self.world.configure(&format!("ipv4/conf/{name}/rp_filter"), 0)?;
        }
        Ok(())
    }

    /// Puts each of the kernel's receiving threads on its core, where it preempts everything else as
    /// an interrupt would. Call it again once an XDP program is attached or gone.
    pub fn pin(&self) -> Result<()> {
        let queues = self.nic.cores.len();
        let mut ends =
            vec![(&self.nic, queues, 1), (&self.wan, queues, 1), (&self.out, outlet::QUEUES, 1)];
        // A card's queues take turns. A thread of equal priority would never get one in a flood, so
        // the queues of its rule come first.
        ends.extend(self.steered.iter().map(|end| (end, queues, 2)));
        for (end, queues, priority) in ends {
            let threads = end.threads()?;
            ensure!(
                threads.len() == queues,
                "the kernel's threads are not in /proc, so this may be a container"
            );
            for (thread, core) in threads.iter().zip(end.cores.iter().cycle()) {
                self.home.run(&format!(
                    "taskset -pc {core} {thread}
                    chrt --fifo -p {priority} {thread}"
                ))?;
            }
        }
        Ok(())
    }

    /// The ids of the kernel's threads that receive for the server.
    pub fn receiving_threads(&self) -> io::Result<Vec<u32>> {
        let mut threads = self.nic.threads()?;
        if let Some(steered) = &self.steered {
            threads.extend(steered.threads()?);
        }
        Ok(threads)
    }

    /// On `--rig card`, the server's name for the queues of the rule. It must filter those too.
    pub fn steered_interface(&self) -> Option<&str> {
        self.steered.as_ref().map(|end| end.name.as_str())
    }

    /// The name of the server's end of the link.
    pub fn server_interface(&self) -> &str {
        &self.nic.name
    }

    /// Does `work` in the server's namespace.
    pub fn inside<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        self.server.inside(work)
    }

    /// Runs each line there as a command. Spaces separate the words, and there is no shell.
    pub fn run_inside(&self, lines: &str) -> Result<()> {
        self.server.run(lines)
    }

    /// The words to put before a command so that it runs in the server's namespace.
    pub fn wrapper(&self) -> Vec<String> {
        vec!["nsenter".into(), format!("--net={}", self.server.path())]
    }

    /// Gives nodes in the world links of their own, each with a rate in Mbit/s. A link carries
    /// what is sent from its ports. Call it at most once.
    pub fn limit_links(&self, links: &[(Vec<u16>, usize)]) -> Result<()> {
        ["lo", outlet::NAME].iter().try_for_each(|end| shaping::limit(&self.world, end, links))
    }

    /// What has been sent to the server so far.
    pub fn arrivals(&self) -> Result<Arrivals> {
        let sent = self.world.sent_by(|name| name == self.wan.name || name == STEERED_INTERFACE)?;
        Ok(Arrivals { delivered: sent.packets, dropped: sent.dropped })
    }

    /// How many of those that were delivered matched a card's rule.
    pub fn steered_arrivals(&self) -> Result<u64> {
        Ok(self.world.sent_by(|name| name == STEERED_INTERFACE)?.packets)
    }

    /// What the server has sent so far. Losses on lines count only while those lines last.
    pub fn departures(&self) -> Result<Departures> {
        let mut lost = self.world.sent_by(|name| name.starts_with(last_mile::DEVICE))?.dropped;
        lost += wire::Backlog::of(&self.wire)?.overflowed;
        let sends = self.server.sent_by(|name| name == self.nic.name)?.packets;
        Ok(Departures { sends, lost })
    }

    /// Takes `time`, and gives the average number of packets that waited for a wire core meanwhile.
    pub fn watch_wire(&self, time: Duration) -> Result<f64> {
        wire::mean_backlog(&self.wire, time)
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        WORLDS.lock().retain(|&(id, _)| self.world.id().is_ok_and(|own| own != id));
        // It fails only without the privilege that built the rig.
        let _ = self.home.enter();
    }
}

fn mac(address: [u8; 6]) -> String {
    address.map(|byte| format!("{byte:02x}")).join(":")
}

/// Whether this thread is in the world of a rig that this process built.
pub fn is_entered() -> bool {
    entered_rule().is_some()
}

/// That rig's rule for steering, which may be empty.
pub(crate) fn entered_rule() -> Option<Rule> {
    let own = Namespace::current().and_then(|own| own.id()).ok()?;
    WORLDS.lock().iter().find(|(id, _)| *id == own).map(|(_, rule)| *rule)
}

/// Whether packets that this thread sends to `address` stay on loopback or in a rig.
pub fn is_own(address: Ipv4Addr) -> bool {
    address.is_loopback() || [SERVER, WORLD].contains(&address) && is_entered()
}

/// The address, `offset` past `x.block.0.0`, from which to reach `target`: `x` is 127 for a
/// target on loopback, and 10 for one on a rig.
pub fn source(target: IpAddr, block: u8, offset: u32) -> Ipv4Addr {
    let network = if target.is_loopback() { Ipv4Addr::LOCALHOST } else { WORLD }.octets()[0];
    Ipv4Addr::from_bits(Ipv4Addr::new(network, block, 0, 0).to_bits() + offset)
}

/// The /24s that players are dealt out over, since those of one edge seldom share one.
const PLAYER_NETWORKS: u32 = 4096;

/// The address of a player of `target`. They repeat after a million.
pub fn player_address(target: IpAddr, number: usize) -> IpAddr {
    player_ipv4(target, number).into()
}

fn player_ipv4(target: IpAddr, number: usize) -> Ipv4Addr {
    let number = 1 + (number % 1_000_000) as u32;
    let (lap, network) = (number / PLAYER_NETWORKS, number % PLAYER_NETWORKS);
    source(target, 80, network << 8 | ((network + lap) % 256))
}

/// The number of the player at an address.
fn player_number(address: u32) -> usize {
    let (network, host) = ((address >> 8) % PLAYER_NETWORKS, address % 256);
    let lap = host.wrapping_sub(network) % 256;
    (lap * PLAYER_NETWORKS + network).wrapping_sub(1) as usize
}
