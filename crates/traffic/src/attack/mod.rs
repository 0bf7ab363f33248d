//! Floods of false packets, aimed at one node of a local cluster.

mod packets;
mod sender;

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use clap::ValueEnum;
use ridgeline_config::ClusterFile;
use ridgeline_core::Name;
use serde::Serialize;

use crate::limits::{ATTACK_RATE_MAX, ATTACK_SECONDS_MAX, PACKETS_PER_CORE};

/// What an attacker sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Well-formed segments, each under a newly invented root.
    FakeRoots,
    /// Requests for names that never repeat.
    MissingNames,
}

/// One kind at one rate, written `KIND=PER_SECOND`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Stream {
    /// What is sent.
    pub kind: Kind,
    /// Packets a second.
    pub rate: u64,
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
    /// Sending threads. They run on the cores of the thread that starts the flood.
    pub threads: usize,
    /// When it ends, if nobody has stopped it.
    pub duration: Duration,
}

/// An attack under way. Dropping it stops it.
#[derive(Debug)]
pub struct Flood {
    progress: Arc<Progress>,
    threads: Vec<JoinHandle<std::io::Result<()>>>,
}

#[derive(Debug, Default)]
struct Progress {
    sent: AtomicU64,
    stop: AtomicBool,
}

impl Flood {
    /// Starts sending.
    pub fn start(plan: &Plan) -> anyhow::Result<Self> {
        ensure!(
            plan.duration.as_secs() <= ATTACK_SECONDS_MAX,
            "an attack lasts at most {ATTACK_SECONDS_MAX} seconds"
        );
        ensure!(
            plan.streams.iter().all(|stream| stream.rate <= ATTACK_RATE_MAX),
            "an attack sends at most {ATTACK_RATE_MAX} packets a second"
        );
        let target = datagram_address(&plan.config, &plan.target)?;
        let mut flood = Self { progress: Arc::default(), threads: Vec::new() };
        for _ in 0..plan.threads {
            let (plan, progress) = (plan.clone(), flood.progress.clone());
            let thread = thread::Builder::new().name("attacker".into());
            flood.threads.push(thread.spawn(move || sender::run(&plan, target, &progress))?);
        }
        Ok(flood)
    }

    /// Packets that the kernel has taken so far.
    pub fn sent(&self) -> u64 {
        self.progress.sent.load(Ordering::Relaxed)
    }

    /// Ends the attack now, and returns what it sent.
    pub fn stop(self) -> anyhow::Result<u64> {
        self.progress.stop.store(true, Ordering::Relaxed);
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
        self.progress.stop.store(true, Ordering::Relaxed);
    }
}

/// The only way to name a target: a node of the cluster, and only on this machine.
fn datagram_address(config: &Path, id: &str) -> anyhow::Result<std::net::SocketAddrV4> {
    let cluster = ClusterFile::load_beside(config)?;
    let node = cluster.node(id).with_context(|| format!("the cluster has no node {id}"))?;
    match node.udp.with_context(|| format!("{id} has no datagram face"))? {
        SocketAddr::V4(address) if address.ip().is_loopback() => Ok(address),
        address => bail!("{id} is at {address}, and attacks go only to IPv4 loopback addresses"),
    }
}

/// Floods one node of a local cluster.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// What to send.
    kind: Kind,
    /// The id of a node in the cluster, such as edge-0.
    #[arg(long, value_name = "ID")]
    target: String,
    /// Packets a second.
    #[arg(long, value_name = "PER_SECOND")]
    rate: u64,
    /// How long to send for.
    #[arg(long, value_name = "N")]
    seconds: u64,
}

/// What an attack delivered.
#[derive(Debug, Serialize)]
pub struct Report {
    sent: u64,
    per_second: u64,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "sent {} packets, {} a second", self.sent, self.per_second)
    }
}

/// Runs `ridgeline lab attack`.
pub fn run(args: Args, config: &Path) -> anyhow::Result<Report> {
    let cores = thread::available_parallelism()?.get();
    let started = Instant::now();
    let flood = Flood::start(&Plan {
        config: config.to_owned(),
        target: args.target,
        streams: vec![Stream { kind: args.kind, rate: args.rate }],
        names: Vec::new(),
        threads: (args.rate.div_ceil(PACKETS_PER_CORE) as usize).clamp(1, cores),
        duration: Duration::from_secs(args.seconds),
    })?;
    let sent = flood.wait()?;
    Ok(Report { sent, per_second: (sent as f64 / started.elapsed().as_secs_f64()) as u64 })
}
