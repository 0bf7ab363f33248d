//! Floods from attackers who get no answer: what their threads share, and one thread's paced loop.

use std::net::{SocketAddr, SocketAddrV4};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::RwLock;
use ridgeline_config::ClusterFile;

use super::inject::Injector;
use super::packets::Forge;
use super::scout;
use super::sender::{Plain, Spoofer, Targets};
use super::{BATCH, Kind, Plan, Progress, Shared, Stream, cores_for};
use crate::limits::COPIES_MAX;
use crate::rig;

/// How often the target's connections are looked up again.
const SCOUT_INTERVAL: Duration = Duration::from_secs(1);

/// With fewer packets due than this, a thread pauses first.
const BURST_MIN: usize = 8;

/// Every blind stream of a plan, aimed at one node.
#[derive(Debug)]
pub(super) struct Blind {
    streams: Vec<Stream>,
    /// When the first thread began, and the packets of each stream that threads have taken on since.
    started: OnceLock<Instant>,
    sent: Vec<AtomicU64>,
    pid: u32,
    /// The ports by which its connections to parents, or to other replicas, are known.
    parent_ports: Vec<SocketAddr>,
    targets: RwLock<Targets>,
    /// Frames can be forged only for a rig's server.
    spoofs: bool,
}

impl Blind {
    pub fn aim(
        streams: Vec<Stream>,
        cluster: &ClusterFile,
        pid: u32,
        ports: Vec<SocketAddrV4>,
    ) -> Self {
        let aimed = Self {
            started: OnceLock::new(),
            sent: streams.iter().map(|_| AtomicU64::new(0)).collect(),
            streams,
            pid,
            parent_ports: (cluster.nodes.iter().filter_map(|node| node.udp))
                .chain(ports.iter().map(|&port| port.into()))
                .collect(),
            spoofs: ports.iter().all(|port| *port.ip() == rig::SERVER),
            targets: RwLock::new(Targets { ports, parents: Vec::new(), askers: Vec::new() }),
        };
        aimed.find_connections();
        aimed
    }

    /// Keeps the senders supplied with the target's connections.
    pub fn scout(&self, plan: &Plan, progress: &Progress) {
        let (started, mut scouted) = (Instant::now(), Instant::now());
        while self.spoofs && progress.goes_on(plan, started) {
            thread::sleep(Duration::from_millis(20));
            if scouted.elapsed() >= SCOUT_INTERVAL {
                self.find_connections();
                scouted = Instant::now();
            }
        }
    }

    /// One thread's way in, if frames are forged. Those of a flood take a second or so to make.
    pub fn injector(&self, plan: &Plan, copies: Option<usize>) -> Result<Option<Injector>> {
        // A copy is quicker to make than a new frame, but costs the server more to free.
        let needed = cores_for(&self.streams).div_ceil(plan.threads);
        let copies = copies.unwrap_or(needed).clamp(1, COPIES_MAX);
        self.spoofs.then(|| Injector::new(copies)).transpose()
    }

    /// Sends whatever is due, so that a thread with time makes up for one that has none.
    pub fn run(&self, injector: Option<Injector>, (plan, intel, progress): &Shared) -> Result<()> {
        let copies = injector.as_ref().map_or(1, Injector::copies);
        let mut spoofer = injector.map(Spoofer::new);
        let mut plain = Plain::new()?;
        let Self { streams, sent, .. } = self;
        let (mut forge, mut payloads) = (Forge::new(intel), vec![Vec::new(); BATCH]);
        let started = *self.started.get_or_init(Instant::now);
        while progress.goes_on(plan, started) {
            // A thread that cannot keep up still sends the kinds in proportion.
            let reached =
                |at: usize| sent[at].load(Ordering::Relaxed) as f64 / streams[at].rate as f64;
            let Some(at) = (0..sent.len()).min_by(|&a, &b| reached(a).total_cmp(&reached(b)))
            else {
                break;
            };
            let (Stream { kind, rate }, behind) =
                (streams[at], started.elapsed().as_secs_f64() - reached(at));
            let due = (behind * rate as f64).ceil() as usize;
            let payloads = &mut payloads[..due.div_ceil(copies).min(BATCH)];
            let taken_on = payloads.len() * copies;
            sent[at].fetch_add(taken_on as u64, Ordering::Relaxed);
            if due < BURST_MIN * copies {
                thread::sleep(Duration::from_micros(100));
            }
            for payload in &mut *payloads {
                payload.clear();
                match kind {
                    Kind::FakeRoots => forge.fake_root(payload),
                    Kind::Replays => forge.replay(payload),
                    Kind::Hellos => forge.hello(payload),
                    Kind::FalseTokens => forge.false_datagram(payload),
                    Kind::UdpHellos => forge.hello_by_datagram(payload),
                    _ => forge.asks(payload, Forge::false_name),
                }
            }
            let count = match &mut spoofer {
                _ if due == 0 => 0,
                Some(spoofer) => spoofer.send(kind, &self.targets.read(), payloads)?,
                None => plain.send(kind, self.targets.read().ports[0], payloads)?,
            };
            sent[at].fetch_sub((taken_on - count) as u64, Ordering::Relaxed);
            progress.sent.fetch_add(count as u64, Ordering::Relaxed);
            progress.forged.fetch_add(count as u64, Ordering::Relaxed);
        }
        Ok(())
    }

    fn find_connections(&self) {
        if !self.spoofs {
            return;
        }
        let (mut open, ports) = (scout::connections(self.pid), self.targets.read().ports.clone());
        open.retain(|ends| *ends.target.ip() == rig::SERVER);
        let askers = open.extract_if(.., |ends| ports.contains(&ends.target)).collect();
        open.retain(|ends| self.parent_ports.contains(&ends.peer.into()));
        *self.targets.write() = Targets { ports, parents: open, askers };
    }
}
