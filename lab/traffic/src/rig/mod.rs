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

mod last_mile;
mod lines;
mod namespace;
mod outlet;
mod polling;
mod private;
mod segments;
mod shaping;

use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::{AtomicU8, Ordering};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

pub use self::last_mile::{Carried, LastMile};
pub use self::lines::Lines;
pub(crate) use self::namespace::Namespace;
use self::namespace::core_mask;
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
/// A name of the world's end. Only forged frames are put into it directly.
pub const WORLD_INTERFACE: &str = "wan0";

/// A busy card interrupts no more often than this, in nanoseconds. Without it every
/// acknowledgement would cost the server a switch of threads.
const INTERRUPT_INTERVAL: u32 = 50_000;

/// The world of every rig that this process has now.
static WORLDS: Mutex<Vec<u64>> = Mutex::new(Vec::new());

/// What lies between the measured server and everyone else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// No MTU, and a packet's sender does its receiver's kernel work
    #[default]
    Loopback,
    /// A stand-in for a network card, which needs root
    Nic,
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

    /// Shares out the cores that this thread may use.
    pub fn layout(&self, needs: Needs) -> Result<Layout> {
        let plain = self.receive_cores == 0
            && !self.as_installed
            && !self.no_udp_offload
            && !self.private_link
            && self.uplink.is_none();
        ensure!(
            self.rig == Kind::Nic || plain,
            "--receive-cores, --as-installed, --no-udp-offload, --private-link and --uplink need \
             --rig nic"
        );
        Layout::of(needs, (self.rig == Kind::Nic).then_some(self.receive_cores))
    }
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
    /// The ids of the kernel's threads that receive for it.
    fn threads(&self) -> io::Result<Vec<u32>> {
        let prefix = format!("napi/{}-", self.name);
        let ids = fs::read_dir("/proc")?.flatten();
        let ids = ids.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let name = |id: &u32| fs::read_to_string(format!("/proc/{id}/comm")).unwrap_or_default();
        Ok(ids.filter(|id| name(id).starts_with(&prefix)).collect())
    }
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
        let receivers = if layout.receive.is_empty() { &layout.server } else { &layout.receive };
        let nic = End { name: format!("nic{unique}"), cores: receivers.clone() };
        // Its threads get only what the server's XDP program sends back, which answers attackers.
        let wan = End { name: format!("wan{unique}"), cores: layout.attackers.clone() };
        let out = End { name: format!("out{unique}"), cores: layout.players.clone() };
        let (home, world, server) = (Namespace::current()?, Namespace::new()?, Namespace::new()?);
        let [nic_end, wan_end] = [(&nic, SERVER_MAC), (&wan, WORLD_MAC)].map(|(end, address)| {
            let (name, address, queues) = (&end.name, mac(address), receivers.len());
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
        let mut rig = Self { home, world, server, _polling, outlet: None, nic, wan, out };
        rig.route()?;
        rig.imitate_card(if layout.wire.is_empty() { &layout.players } else { &layout.wire })?;
        if options.as_installed {
            rig.install_settings()?;
        }
        let nic = &rig.nic.name;
        if options.no_udp_offload {
            rig.server.run(&format!("ethtool -K {nic} tx-udp-segmentation off"))?;
        }
        if options.private_link {
            let end = End { name: format!("own{unique}"), cores: receivers.clone() };
            rig.add_private_link(&end)?;
            if options.joined_frames {
                rig.join_private_frames(&end, &layout.parent)?;
            }
        }
        if let Some(megabits) = options.uplink {
            shaping::limit_all(&rig.server, nic, megabits)?;
        }
        rig.world.enter()?;
        WORLDS.lock().push(rig.world.id()?);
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
        let settings = lines.filter_map(|line| line.strip_prefix("net.ipv4.")?.split_once(" = "));
        for (name, value) in settings.filter(|it| it.0 != "tcp_allowed_congestion_control") {
            let setting = format!("ipv4/{}", name.replace('.', "/"));
            self.server.configure(&setting, value)?;
            if name == "tcp_wmem" {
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

    fn imitate_card(&self, wire: &[usize]) -> Result<()> {
        let wan = &self.wan.name;
        // Each end joins frames itself. A veth uses its receive queues only if GRO is on at that end
        // and TSO is off at the other, so what the server sends goes straight to the wire cores.
        self.world.run(&format!("ethtool -K {wan} tso off tx-udp-segmentation off"))?;
        for (side, End { name, .. }) in [(&self.server, &self.nic), (&self.world, &self.wan)] {
            side.run(&format!("ethtool -K {name} gro on"))?;
            side.set(name, "threaded", 1)?;
            side.set(name, "gro_flush_timeout", INTERRUPT_INTERVAL)?;
            side.set(name, "napi_defer_hard_irqs", 1)?;
        }
        for queue in 0..self.nic.cores.len() {
            self.world.set(wan, &format!("queues/rx-{queue}/rps_cpus"), core_mask(wire))?;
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
        for (end, queues) in [(&self.nic, queues), (&self.wan, queues), (&self.out, outlet::QUEUES)]
        {
            let threads = end.threads()?;
            ensure!(
                threads.len() == queues,
                "the kernel's threads are not in /proc, so this may be a container"
            );
            for (thread, core) in threads.iter().zip(end.cores.iter().cycle()) {
                self.home
                    .run(&format!("taskset -pc {core} {thread}\nchrt --fifo -p 1 {thread}"))?;
            }
        }
        Ok(())
    }

    /// The ids of the kernel's threads that receive for the server.
    pub fn receiving_threads(&self) -> io::Result<Vec<u32>> {
        self.nic.threads()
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
        let table = self.world.inside(|| fs::read_to_string("/proc/thread-self/net/dev"))??;
        let row = table.split_once(&format!("{}:", self.wan.name)).context("the link is gone")?.1;
        // Eight columns for what was received come first.
        let column = |at| anyhow::Ok(row.split_whitespace().nth(at).unwrap_or_default().parse()?);
        Ok(Arrivals { delivered: column(9)?, dropped: column(11)? })
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        WORLDS.lock().retain(|&id| self.world.id().is_ok_and(|own| own != id));
        // It fails only without the privilege that built the rig.
        let _ = self.home.enter();
    }
}

fn mac(address: [u8; 6]) -> String {
    address.map(|byte| format!("{byte:02x}")).join(":")
}

/// Whether this thread is in the world of a rig that this process built.
pub fn is_entered() -> bool {
    Namespace::current().and_then(|own| own.id()).is_ok_and(|id| WORLDS.lock().contains(&id))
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
    let number = 1 + (number % 1_000_000) as u32;
    let (lap, network) = (number / PLAYER_NETWORKS, number % PLAYER_NETWORKS);
    source(target, 80, network << 8 | ((network + lap) % 256)).into()
}

/// The number of the player at an address.
fn player_number(address: u32) -> usize {
    let (network, host) = ((address >> 8) % PLAYER_NETWORKS, address % 256);
    let lap = host.wrapping_sub(network) % 256;
    (lap * PLAYER_NETWORKS + network).wrapping_sub(1) as usize
}
