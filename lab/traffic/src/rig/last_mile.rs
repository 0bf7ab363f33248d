//! Puts each player on a rig behind a line of its own, in a kernel that need not have netem.
//!
//! What the server sends to players is turned aside: datagrams into taps, and the rest into TUN devices.
//! A thread for each pair cuts it into packets, and hands those to the players' kernel when they are due.
//! The whole round trip is spent in that direction, so acknowledgements and asks go straight to the server.
//!
//! A line and its player share a core. Waking another core for each packet would cost more than all
//! the rest of a player's work.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tun_rs::{DeviceBuilder, SyncDevice};

use super::carrier::Carrier;
use super::lean::{self, Door, Doors};
use super::tap::Tap;
use super::{Lines, Rig, SERVER, SERVER_MAC, WORLD, WORLD_INTERFACE};
use super::{mac, outlet, player_ipv4};
use crate::attack::inject::Redirect;
use crate::cores;
use crate::library::Library;
use crate::line::Tally;

/// The outlet of players who are behind lines.
const OUTLET: &str = "out1";

/// How the name of each thread's device begins.
pub(super) const DEVICE: &str = "lines";

/// The lines last until it is dropped.
#[derive(Debug)]
pub struct LastMile<'a> {
    rig: &'a Rig,
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    _outlet: Redirect,
}

/// What the lines have carried.
#[derive(Clone, Debug, Default)]
pub struct Carried {
    /// What became of the packets.
    pub tally: Tally,
    /// The server's sends, each of one packet or more.
    pub sends: u64,
    /// How late each send's parts were delivered, in total. It shows a rig that is short of cores.
    pub lateness: Duration,
    /// Those parts.
    pub parts: u64,
    /// The most that one of them was late.
    pub stall: Duration,
    /// Frames for lean players whose content was not the library's.
    pub wrong_frames: u64,
}

impl Carried {
    pub(super) fn note_delivery(&mut self, lateness: Duration) {
        self.lateness += lateness;
        self.parts += 1;
        self.stall = self.stall.max(lateness);
    }
}

#[derive(Debug)]
struct Shared {
    stop: AtomicBool,
    /// One for each thread.
    carried: Vec<Mutex<Carried>>,
}

impl<'a> LastMile<'a> {
    /// Players whose numbers are `players` apart get lines that are alike. This thread must be in
    /// the rig's world.
    pub fn open(rig: &'a Rig, lines: Lines, players: usize, cores: &[usize]) -> Result<Self> {
        Self::open_with(rig, lines, players, cores, Vec::new())
    }

    /// The same, with room for lean players of this `edge`, who come in by the doors.
    pub fn open_for_lean(
        rig: &'a Rig,
        lines: Lines,
        players: usize,
        cores: &[usize],
        edge: lean::Edge,
        library: &Arc<Library>,
    ) -> Result<(Self, Doors)> {
        let (doors, inner) = Doors::new(edge, library, cores.len())?;
        Ok((Self::open_with(rig, lines, players, cores, inner)?, doors))
    }

    fn open_with(
        rig: &'a Rig,
        lines: Lines,
        players: usize,
        cores: &[usize],
        doors: Vec<Door>,
    ) -> Result<Self> {
        let mut doors = doors.into_iter();
        let carried = cores.iter().map(|_| Mutex::default()).collect();
        let shared = Arc::new(Shared { stop: false.into(), carried });
        let _outlet = outlet::open_for_pinned(&rig.world, OUTLET, cores)?;
        let mut last_mile = Self { rig, shared, threads: Vec::new(), _outlet };
        // A route's floor outranks a socket's, so players wait as long as on a stock system. The
        // rule has to come before that of the local table.
        let server_mac = mac(SERVER_MAC);
        rig.world.run(&format!(
            "tc qdisc add dev {WORLD_INTERFACE} ingress
            ip neighbour add {SERVER} lladdr {server_mac} dev {OUTLET}
            ip route replace {SERVER} dev {OUTLET} table 80 src {WORLD} rto_min 200ms congctl cubic
            ip rule add preference 1 from 10.80.0.0/12 table 80
            ip rule add preference 2 table local
            ip rule delete preference 0"
        ))?;
        for (index, &core) in cores.iter().enumerate() {
            let device = last_mile.add_device(index)?;
            let shared = last_mile.shared.clone();
            let (sender, started) = std::sync::mpsc::channel();
            let thread = thread::Builder::new().name("lines".into());
            let (door, tap) = (doors.next(), Tap::attach(index, cores.len())?);
            let carry = move || {
                let carrier = Carrier::new(lines, players, shared.carried.len(), device, tap, door);
                let _ = sender.send(rustix::thread::gettid().as_raw_pid());
                carrier.run(&shared.carried[index], &shared.stop);
            };
            last_mile.threads.push(cores::on(&[core], || thread.spawn(carry))??);
            rig.home.run(&format!("chrt --fifo -p 1 {}", started.recv()?))?;
        }
        last_mile.divert(cores.len())?;
        // What TCP learnt of these addresses without the lines would mislead it.
        for side in [&rig.world, &rig.server] {
            side.run("ip tcp_metrics flush")?;
        }
        Ok(last_mile)
    }

    /// Which of a number of `cores` carries the line with this number. Its player should run there.
    pub fn core_of(line: usize, cores: usize) -> usize {
        usize::from(player_ipv4(SERVER.into(), line).octets()[3]) % cores
    }

    fn add_device(&self, index: usize) -> Result<SyncDevice> {
        let name = format!("{DEVICE}{index}");
        let device = DeviceBuilder::new().name(&name).offload(true).build_sync()?;
        device.set_nonblocking(true)?;
        self.rig.world.configure(&format!("ipv4/conf/{name}/rp_filter"), 0)?;
        self.rig.world.run(&format!(
            "ip link set {name} txqueuelen 10000 up
            tc qdisc replace dev {name} root noqueue"
        ))?;
        Ok(device)
    }

    /// Turns each packet for a player aside, into the device that the last byte of its address picks.
    fn divert(&self, devices: usize) -> Result<()> {
        let filter = format!("filter add dev {WORLD_INTERFACE} ingress protocol ip preference 1");
        let mut lines = format!("{filter} handle 1: u32 divisor 256\n");
        for byte in 0..256 {
            let action = format!("action mirred egress redirect dev {DEVICE}{}", byte % devices);
            lines += &format!("{filter} u32 ht 1:{byte:x}: match u32 0 0 {action}\n");
        }
        lines +=
            &format!("{filter} u32 match ip dst 10.80.0.0/12 hashkey mask 0xff at 16 link 1:\n");
        self.rig.world.tc(&lines)
    }

    /// What has been carried since the last call.
    pub fn take_carried(&self) -> Carried {
        let mut all = Carried::default();
        for own in &self.shared.carried {
            let Carried { tally, sends, lateness, parts, stall, wrong_frames } =
                std::mem::take(&mut *own.lock());
            all.tally.absorb(tally);
            all.sends += sends;
            all.lateness += lateness;
            all.parts += parts;
            all.stall = all.stall.max(stall);
            all.wrong_frames += wrong_frames;
        }
        all
    }
}

impl Drop for LastMile<'_> {
    fn drop(&mut self) {
        // If this fails, all of it still ends with the rig.
        let _ = self.rig.world.run(&format!(
            "tc qdisc delete dev {WORLD_INTERFACE} ingress
            ip rule add preference 0 table local
            ip rule delete preference 1
            ip rule delete preference 2
            ip link delete {OUTLET}"
        ));
        self.shared.stop.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}
