//! Puts each player on a rig behind a line of its own, in a kernel that need not have netem.
//!
//! What the server sends to players is turned aside into TUN devices. A thread for each device cuts
//! it into packets, and hands those to the players' kernel when they are due. The whole round trip
//! is spent in that direction, so acknowledgements and asks go straight to the server.
//!
//! A line and its player share a core. Waking another core for each packet would cost more than all
//! the rest of a player's work.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use ridgeline_proof::Time;
use tun_rs::{DeviceBuilder, SyncDevice};

use super::segments::Send;
use super::{Lines, Rig, SERVER, SERVER_MAC, WORLD, WORLD_INTERFACE};
use super::{mac, outlet, player_address, player_number};
use crate::attack::inject::Redirect;
use crate::cores;
use crate::line::{Line, Tally};

/// The outlet of players who are behind lines.
const OUTLET: &str = "out1";

/// How the name of each thread's device begins.
pub(super) const DEVICE: &str = "lines";

/// How often a thread looks at its device. The server never has to wake it. Each sleep costs up to
/// 30 µs in a virtual machine, and a packet is half of this late on average.
const TICK: Duration = Duration::from_micros(400);

/// Sends that are read, or parts that are delivered, before the other direction has a turn.
const BATCH: usize = 64;

/// Packets that reach a player together, and so share an acknowledgement: every second one gets
/// its own, as RFC 5681 asks.
const PACKETS_JOINED: usize = 2;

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
}

#[derive(Debug)]
struct Shared {
    lines: Lines,
    players: usize,
    stop: AtomicBool,
    /// One for each thread.
    carried: Vec<Mutex<Carried>>,
}

impl<'a> LastMile<'a> {
    /// Players whose numbers are `players` apart get lines that are alike. This thread must be in
    /// the rig's world.
    pub fn open(rig: &'a Rig, lines: Lines, players: usize, cores: &[usize]) -> Result<Self> {
        let carried = cores.iter().map(|_| Mutex::default()).collect();
        let shared = Arc::new(Shared { lines, players, stop: false.into(), carried });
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
            let carry = move || {
                let _ = sender.send(rustix::thread::gettid().as_raw_pid());
                Carrier::new(&shared, index, device).run();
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
        match player_address(SERVER.into(), line) {
            IpAddr::V4(address) => usize::from(address.octets()[3]) % cores,
            IpAddr::V6(_) => 0,
        }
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
            let Carried { tally, sends, lateness, parts } = std::mem::take(&mut *own.lock());
            all.tally.absorb(tally);
            all.sends += sends;
            all.lateness += lateness;
            all.parts += parts;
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

/// One thread's lines.
struct Carrier<'a> {
    shared: &'a Shared,
    carried: &'a Mutex<Carried>,
    device: SyncDevice,
    random: fastrand::Rng,
    /// By address, each with its round trip. There are at most a million addresses.
    lines: BTreeMap<u32, (Line, Duration)>,
    /// By when they are due, and then in order. The lines' queues bound how many there are.
    on_the_way: BTreeMap<(Time, u64), (Rc<Send>, Range<usize>)>,
    parts: u64,
}

impl<'a> Carrier<'a> {
    fn new(shared: &'a Shared, index: usize, device: SyncDevice) -> Self {
        let (carried, random) = (&shared.carried[index], fastrand::Rng::new());
        let (lines, on_the_way) = Default::default();
        Self { shared, carried, device, random, lines, on_the_way, parts: 0 }
    }

    fn run(mut self) {
        let (mut input, mut output) = (vec![0; 1 << 17], Vec::new());
        while !self.shared.stop.load(Ordering::Relaxed) {
            let read = (0..BATCH).take_while(|_| self.read(&mut input).is_ok()).count();
            let delivered = (0..BATCH).take_while(|_| self.deliver(&mut output)).count();
            if read.max(delivered) < BATCH {
                thread::sleep(TICK);
            }
        }
    }

    fn read(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        let length = self.device.recv(buffer)?;
        if let Some(send) = Send::parse(&buffer[..length]) {
            self.put_on_line(Time::now(), Rc::new(send));
        }
        Ok(())
    }

    fn put_on_line(&mut self, now: Time, send: Rc<Send>) {
        let (address, Shared { lines, players, .. }) = (send.destination(), self.shared);
        let (line, round_trip) = self.lines.entry(address).or_insert_with(|| {
            let player = player_number(address) % players;
            (lines.line(player), lines.round_trip(player))
        });
        let mut carried = self.carried.lock();
        carried.sends += 1;
        let mut parts: Vec<(Time, Range<usize>)> = Vec::new();
        for packet in 0..send.packets() {
            let bytes = send.packet_bytes(packet);
            let Some(crossed) = line.cross(now, bytes, &mut self.random, &mut carried.tally) else {
                continue;
            };
            let has_room = |part: &Range<usize>| part.end == packet && part.len() < PACKETS_JOINED;
            let first =
                parts.pop_if(|(_, part)| has_room(part)).map_or(packet, |(_, part)| part.start);
            parts.push((crossed + *round_trip, first..packet + 1));
        }
        for (due, packets) in parts {
            self.parts += 1;
            self.on_the_way.insert((due, self.parts), (send.clone(), packets));
        }
    }

    /// Hands over the next part, if it is due.
    fn deliver(&mut self, buffer: &mut Vec<u8>) -> bool {
        let now = Time::now();
        let Some(first) = self.on_the_way.first_entry().filter(|first| first.key().0 <= now) else {
            return false;
        };
        let ((due, _), (send, packets)) = first.remove_entry();
        send.cut(packets, buffer);
        // A packet that the kernel will not take is one more loss.
        let _ = self.device.send(buffer);
        let mut carried = self.carried.lock();
        carried.lateness += now - due;
        carried.parts += 1;
        true
    }
}
