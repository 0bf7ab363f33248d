//! Floods of false packets and useless connections, aimed at one node of a local cluster.

mod blind;
mod bot;
mod bots;
mod connections;
mod forged_frames;
pub mod inject;
mod packets;
mod scout;
mod sender;
mod token_bots;

use std::io;
use std::iter::repeat_n;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use clap::ValueEnum;
use ridgeline_config::ClusterFile;
use ridgeline_proof::{Name, Role};
use serde::Serialize;

use self::blind::Blind;
use self::bots::Squad;
use self::connections::Connections;
use self::forged_frames::FrameForger;
use self::inject::Injector;
use self::scout::Intel;
use self::token_bots::TokenBots;
use crate::limits::{ATTACK_RATE_MAX, ATTACK_SECONDS_MAX, CONNECTIONS_PER_CORE, PACKETS_PER_CORE};
use crate::rig;

/// The second byte of every attacker's address.
const SOURCE_BLOCK: u8 = 66;

/// Packets in one system call.
const BATCH: usize = 32;

/// What an attacker sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Forged answers, each under a newly invented root.
    FakeRoots,
    /// Real answers: replayed, with one bit changed, or cut short.
    Replays,
    /// Forged asks for names that never repeat and for runs past the end.
    MissingNames,
    /// SYNs and hellos from addresses that never answer, half of them with false tickets.
    Hellos,
    /// Fakes, replays and false names, from bots with real connections.
    Bots,
    /// The same, from bots that first download enough to be trusted.
    Turncoats,
    /// Bots that ask for bulletins.
    Nonces,
    /// Bots that ask for the first name and never read it.
    Unread,
    /// Bots that ask for every run of every name in turn, and never read it.
    Sweep,
    /// Bots that download every name as players would, ten to an address, and never leave.
    Mimics,
    /// The same, ten to a /24 and on three addresses there.
    SpreadMimics,
    /// The same, all in one /24 and with an address each, as the owner of an IPv6 /48 could.
    OnePrefix,
    /// Bots at one address that download the first name again and again.
    Refetch,
    /// One bot that starts a download of each name in turn, and hangs up at its first data.
    Drops,
    /// One bot that asks for one segment of every run, over and over.
    TinyRanges,
    /// Bots that read the first segment of every name in turn, one at a time.
    SmallFiles,
    /// False names and needless asks, under the credentials of the target's last child relay.
    DishonestChild,
    /// TCP connections that say nothing, on every data, HTTP, control and publish port.
    Connections,
    /// Connections that start a hello, a TLS handshake or an HTTP request, and never finish it.
    Handshakes,
    /// The same, from one address in each of 16,384 /24s.
    Scattered,
    /// Requests for real files that are never read, and half a hello on the TLS ports.
    SlowReaders,
    /// HTTP requests for names that never repeat.
    MissingUrls,
    /// Datagrams from addresses that never answer: asks under false tokens, and frames.
    FalseTokens,
    /// Hellos by datagram, from addresses that never answer.
    UdpHellos,
    /// Bots with true tokens that ask by datagram for false names, and replay each other's tokens.
    TokenJunk,
    /// Bots with true tokens that ask for a run in a new session each time, and confirm nothing.
    TokenUnread,
    /// Bots with true tokens that ask for runs far faster than they read, and return every challenge.
    TokenGreed,
    /// The same, in bursts of one frame that all fall due at the same moments.
    TokenCrumbs,
    /// Bots with true tokens that keep a good name by a slow download, and send requests for nothing.
    TokenChatter,
    /// Bots with true tokens that send requests in sessions that were never opened.
    TokenStrays,
    /// Forged frames of the first name, sent to the target's players from its address; needs a rig.
    ForgedFrames,
}

impl Kind {
    fn is_tcp(self) -> bool {
        use Kind::{Connections, Handshakes, MissingUrls, Scattered, SlowReaders};
        matches!(self, Connections | Handshakes | Scattered | SlowReaders | MissingUrls)
    }

    /// Whether its senders need no answer, so that the target cannot slow them.
    fn is_blind(self) -> bool {
        !self.is_tcp() && !self.has_bots() && !self.has_sockets()
    }

    /// Whether its senders ask by datagram, from real addresses.
    fn has_tokens(self) -> bool {
        use Kind::{TokenChatter, TokenCrumbs, TokenGreed, TokenJunk, TokenStrays, TokenUnread};
        matches!(
            self,
            TokenJunk | TokenUnread | TokenGreed | TokenCrumbs | TokenChatter | TokenStrays
        )
    }

    /// Whether its senders have UDP sockets of their own.
    fn has_sockets(self) -> bool {
        self.has_tokens() || self == Self::ForgedFrames
    }

    /// Whether its senders hold real connections.
    fn has_bots(self) -> bool {
        self == Self::Nonces || self.needs_content() && self != Self::Replays && !self.has_sockets()
    }

    /// Whether it imitates real content.
    fn needs_content(self) -> bool {
        use Kind::{FakeRoots, FalseTokens, Hellos, MissingNames, Nonces, UdpHellos};
        !self.is_tcp()
            && !matches!(self, FakeRoots | MissingNames | Hellos | Nonces | FalseTokens | UdpHellos)
    }
}

/// Where attackers who complete a connection are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sources {
    /// On addresses of their own.
    Botnet,
    /// Each in a /24 of its own.
    Scattered,
    /// At the first player's address, one bot of each kind.
    FirstPlayer,
}

impl Sources {
    /// The address of the attacker with this number, of 65,536.
    fn address(self, target: SocketAddrV4, number: u16) -> IpAddr {
        let target = IpAddr::from(*target.ip());
        match self {
            Self::Botnet => rig::source(target, SOURCE_BLOCK, number.into()).into(),
            Self::Scattered => rig::source(target, 128, u32::from(number >> 2) << 8 | 1).into(),
            Self::FirstPlayer => rig::player_address(target, 0),
        }
    }
}

/// One kind at one rate, written `KIND=PER_SECOND`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Stream {
    /// What is sent.
    pub kind: Kind,
    /// Packets or connections a second.
    pub rate: u64,
}

/// The flood that Ridgeline is built to survive on one relay.
pub const FULL_FLOOD: [Stream; 2] = [
    Stream { kind: Kind::FakeRoots, rate: 2_000_000 },
    Stream { kind: Kind::MissingNames, rate: 1_000_000 },
];

/// The cores that it takes to send `streams`.
pub fn cores_for(streams: &[Stream]) -> usize {
    let cores = streams.iter().map(|stream| {
        let per_core = if stream.kind.is_tcp() { CONNECTIONS_PER_CORE } else { PACKETS_PER_CORE };
        stream.rate as f64 / per_core as f64
    });
    cores.sum::<f64>().ceil() as usize
}

impl FromStr for Stream {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (kind, rate) = text.split_once('=').context("expected KIND=PER_SECOND")?;
        let kind =
            Kind::from_str(kind, false).map_err(|_| anyhow!("no attack is called {kind}"))?;
        Ok(Self { kind, rate: rate.parse().context("the rate must be a whole number")? })
    }
}

/// A whole attack.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The cluster's `ridgeline.toml`.
    pub config: PathBuf,
    /// The id of the node to attack.
    pub target: String,
    /// What to send.
    pub streams: Vec<Stream>,
    /// Published names, for kinds that imitate real traffic.
    pub names: Vec<Name>,
    /// Names that are revoked or not published yet, to be asked for among the false ones.
    pub unserved: Vec<Name>,
    /// Sending threads. They run on the cores of the thread that starts the flood.
    pub threads: usize,
    /// When it ends, if nobody has stopped it.
    pub duration: Duration,
}

impl Plan {
    /// The packets a second of its kinds that need no answer.
    pub fn forged_rate(&self) -> u64 {
        self.streams.iter().filter(|stream| stream.kind.is_blind()).map(|stream| stream.rate).sum()
    }
}

/// An attack that is ready to start.
#[derive(Debug)]
pub struct Aimed {
    plan: Plan,
    intel: Intel,
    connections: Vec<(Connections, u64)>,
    /// With the way in of each of its threads.
    blind: Option<(Blind, Vec<Option<Injector>>)>,
    squads: Vec<Squad>,
    token_bots: Vec<TokenBots>,
    frame_forgers: Vec<FrameForger>,
}

impl Aimed {
    /// Starts sending.
    pub fn start(self) -> io::Result<Flood> {
        let shared = Arc::new((self.plan, self.intel, Progress::default()));
        let mut flood = Flood { shared: shared.clone(), threads: Vec::new() };
        for (aimed, rate) in self.connections {
            let threads = connections::threads_for(rate, &shared.0);
            for aimed in repeat_n(aimed, threads) {
                flood.spawn(move |(plan, _, progress)| {
                    Ok(aimed.run(rate as f64 / threads as f64, plan, progress)?)
                })?;
            }
        }
        if let Some((aimed, injectors)) = self.blind {
            let aimed = Arc::new(aimed);
            for injector in injectors {
                let aimed = aimed.clone();
                flood.spawn(move |shared| aimed.run(injector, shared))?;
            }
            flood.spawn(move |(plan, _, progress)| {
                aimed.scout(plan, progress);
                Ok(())
            })?;
        }
        for squad in self.squads {
            flood.spawn(move |(plan, intel, progress)| squad.run(plan, intel, progress))?;
        }
        for bots in self.token_bots {
            flood.spawn(move |(plan, intel, progress)| {
                bots.run(plan, intel, progress);
                Ok(())
            })?;
        }
        for forger in self.frame_forgers {
            flood.spawn(move |(plan, intel, progress)| forger.run(plan, intel, progress))?;
        }
        Ok(flood)
    }
}

/// An attack under way. Dropping it stops it.
#[derive(Debug)]
pub struct Flood {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<anyhow::Result<()>>>,
}

/// What every thread of an attack is given.
type Shared = (Plan, Intel, Progress);

#[derive(Debug, Default)]
struct Progress {
    sent: AtomicU64,
    /// The part of that which needed no answer.
    forged: AtomicU64,
    junk_asks: AtomicU64,
    /// Open TCP connections.
    held: AtomicUsize,
    stop: AtomicBool,
}

impl Progress {
    fn goes_on(&self, plan: &Plan, started: Instant) -> bool {
        started.elapsed() < plan.duration && !self.stop.load(Ordering::Relaxed)
    }
}

impl Flood {
    /// Aims and starts sending.
    pub fn start(plan: &Plan) -> anyhow::Result<Self> {
        Ok(Self::aim(plan, Sources::Botnet)?.start()?)
    }

    /// Does all that comes before the first packet, which can take seconds: bots connect, and
    /// forgers get their links. So the flood has its rate from the moment that it starts.
    pub fn aim(plan: &Plan, sources: Sources) -> anyhow::Result<Aimed> {
        Self::aim_with_copies(plan, sources, None)
    }

    /// The same, with each forged frame sent `copies` times, or else as often as its rate calls for.
    pub fn aim_with_copies(
        plan: &Plan,
        sources: Sources,
        copies: Option<usize>,
    ) -> anyhow::Result<Aimed> {
        ensure!(
            plan.duration.as_secs() <= ATTACK_SECONDS_MAX,
            "an attack lasts at most {ATTACK_SECONDS_MAX} seconds"
        );
        ensure!(
            plan.streams.iter().all(|stream| stream.rate <= ATTACK_RATE_MAX),
            "an attack sends at most {ATTACK_RATE_MAX} packets a second"
        );
        let (cluster, id) = (ClusterFile::load_beside(&plan.config)?, &plan.target);
        let node = cluster.node(id).with_context(|| format!("the cluster has no node {id}"))?;
        let aim = || {
            let (intel, mut blind) = (Intel::gather(plan)?, Vec::new());
            let data_port = || own(node.udp.context("it has no data port")?);
            let (mut connections, mut squads) = (Vec::new(), Vec::new());
            let mut token_bots = Vec::new();
            let mut frame_forgers = Vec::new();
            for &stream in plan.streams.iter().filter(|stream| stream.rate > 0) {
                if stream.kind.is_tcp() {
                    connections.push((
                        Connections::aim(stream.kind, node, &plan.names, sources)?,
                        stream.rate,
                    ));
                } else if stream.kind.has_bots() {
                    let ends = (sources, data_port()?);
                    squads.extend(bots::recruit(stream, plan, &intel, (&cluster, node), ends)?);
                } else if stream.kind.has_tokens() {
                    token_bots.extend(token_bots::recruit(stream, plan, (sources, data_port()?))?);
                } else if stream.kind == Kind::ForgedFrames {
                    let rate = stream.rate as f64 / plan.threads as f64;
                    for _ in 0..plan.threads {
                        frame_forgers.push(FrameForger::aim(data_port()?, rate)?);
                    }
                } else {
                    blind.push(stream);
                }
            }
            let blind = if blind.is_empty() {
                None
            } else {
                // Replicas that share a host share its flood.
                let replicas = cluster.nodes.iter().filter(|other| {
                    other.role == Role::Registry && other.control.ip() == node.control.ip()
                });
                let ports = match node.role {
                    Role::Registry => {
                        replicas.map(|it| own(it.control)).collect::<Result<_, _>>()?
                    }
                    _ => vec![data_port()?],
                };
                let blind = Blind::aim(blind, &cluster, node.pid, ports);
                let injectors = (0..plan.threads).map(|_| blind.injector(plan, copies));
                let injectors = injectors.collect::<Result<_, _>>()?;
                Some((blind, injectors))
            };
            anyhow::Ok(Aimed {
                plan: plan.clone(),
                intel,
                connections,
                blind,
                squads,
                token_bots,
                frame_forgers,
            })
        };
        aim().with_context(|| format!("cannot attack {id}"))
    }

    fn spawn(
        &mut self,
        work: impl FnOnce(&Shared) -> anyhow::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (thread, shared) =
            (thread::Builder::new().name("attacker".into()), self.shared.clone());
        self.threads.push(thread.spawn(move || work(&shared))?);
        Ok(())
    }

    /// Packets and connections that the kernel has taken so far.
    pub fn sent(&self) -> u64 {
        self.shared.2.sent.load(Ordering::Relaxed)
    }

    /// The packets among those that needed no answer.
    pub fn forged(&self) -> u64 {
        self.shared.2.forged.load(Ordering::Relaxed)
    }

    /// The false names and nonces in those packets that went over real connections.
    pub fn junk_asks(&self) -> u64 {
        self.shared.2.junk_asks.load(Ordering::Relaxed)
    }

    /// Ends the attack now, and returns what it sent.
    pub fn stop(self) -> anyhow::Result<u64> {
        self.shared.2.stop.store(true, Ordering::Relaxed);
        self.wait()
    }

    /// Waits for the attack's time to run out, and returns what it sent.
    pub fn wait(mut self) -> anyhow::Result<u64> {
        for thread in std::mem::take(&mut self.threads) {
            thread.join().map_err(|_| anyhow!("an attacker panicked"))?.context("cannot send")?;
        }
        Ok(self.sent())
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.shared.2.stop.store(true, Ordering::Relaxed);
    }
}

/// Every address that is attacked passes through here, so no attack leaves this machine.
fn own(address: SocketAddr) -> anyhow::Result<SocketAddrV4> {
    match address {
        SocketAddr::V4(address) if rig::is_own(*address.ip()) => Ok(address),
        _ => bail!("attacks go only to IPv4 loopback addresses, and {address} is not one"),
    }
}

/// One of the 65,536 addresses from which attackers reach `target`.
fn source(target: SocketAddrV4, rng: &mut fastrand::Rng) -> Ipv4Addr {
    rig::source((*target.ip()).into(), SOURCE_BLOCK, rng.u16(..).into())
}
