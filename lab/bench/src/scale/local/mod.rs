//! The overlay at full size on this machine, taken through one phase after another.

mod events;
mod steady;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ridgeline_config::ClusterNode;
use ridgeline_overlay::local::{Cluster, Plan, Tweak};
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_proof::{Label, Role};
use ridgeline_traffic::attack::Stream;
use ridgeline_traffic::library::Library;
use ridgeline_traffic::loss::Loss;
use ridgeline_traffic::options::{Steps, within};
use ridgeline_traffic::stage::scratch;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::scale::Findings;
use crate::scale::census::Census;
use crate::scale::crowd::Crowd;
use crate::scale::limits::{EDGE_CACHES, PARENT_CACHES};
use crate::scale::table::Phase;

/// The files that stand for current patches.
const POPULAR_FILES: usize = 1000;

/// The most of anything that an option may ask for.
const COUNT_MAX: u64 = 10_000_000;

/// The options of `lab scale`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Edge relays
    #[arg(long, value_name = "N", value_parser = within(1, COUNT_MAX), default_value_t = 550)]
    edges: usize,
    /// Core relays
    #[arg(long, value_name = "N", value_parser = within(1, COUNT_MAX), default_value_t = 50)]
    cores: usize,
    /// Regions that they are dealt out over
    #[arg(long, value_name = "N", value_parser = within(1, COUNT_MAX), default_value_t = 5)]
    regions: usize,
    /// Publishers
    #[arg(long, value_name = "N", value_parser = within(1, COUNT_MAX), default_value_t = 50)]
    publishers: usize,
    /// Files, each in a tree of its own, asked for by Zipf's law
    #[arg(long, value_name = "N", value_parser = within(1, COUNT_MAX), default_value_t = 200_000)]
    trees: usize,
    /// Full segments in each of the 1,000 most popular files. The others have one
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1024))]
    popular_segments: u64,
    /// Players at once
    #[arg(long, value_name = "N", value_parser = within(1, COUNT_MAX), default_value_t = 2200)]
    players: usize,
    /// The segments a second that they ask for
    #[arg(long, value_name = "N", value_parser = within(1, COUNT_MAX), default_value_t = 42_000)]
    rate: usize,
    /// The percentage of packets to lose on every data link. It needs root and `nft`
    #[arg(long, value_name = "PERCENT", default_value_t = 0.0)]
    loss: f64,
    /// The flood at edge-0; may be repeated
    #[arg(long = "attack", value_name = "KIND=PER_SECOND")]
    #[arg(default_values = ["fake-roots=2000000", "missing-names=1000000"])]
    streams: Vec<Stream>,
    /// How long each rate is measured for
    #[arg(long, value_name = "N", value_parser = within(1, COUNT_MAX), default_value_t = 10)]
    seconds: usize,
    /// Run only these phases, after starting and filling
    #[arg(long, value_name = "PHASE", value_delimiter = ',')]
    only: Vec<Name>,
}

/// The phases, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
enum Name {
    /// No players
    Idle,
    /// The set rate
    Steady,
    /// The same under the flood
    Flood,
    /// As fast as players can
    Ceiling,
    /// One edge fetches every tree
    Sweep,
    /// Every edge asks for a new patch at once
    Patch,
    /// A key is revoked
    Revocation,
    /// A tenth of the relays, an origin and the leader are killed, under the promise checker
    Kills,
    /// All but 100 edges are stopped
    Fewer,
}

/// The cluster and its content. Dropping it stops the one and deletes the other.
struct Rig<'a> {
    args: &'a Args,
    cluster: Cluster,
    publishers: Vec<Label>,
    library: Arc<Library>,
    runtime: Runtime,
    scratch: TempDir,
}

/// Runs in the system's temporary folder. `step` is told each finding, and ends the run by failing.
pub fn run(args: &Args, step: Steps<'_>) -> Result<Findings> {
    let mut findings = Findings::default();
    let mut record = |name, phase| {
        step(&format!("{name}:{phase}"))?;
        findings.add(name, phase);
        anyhow::Ok(())
    };
    let began = Instant::now();
    let mut rig = Rig::start(args)?;
    let _loss = Loss::start(rig.cluster.nodes(), args.loss)?;
    let ready = Phase::default().with("ready_s", began.elapsed().as_secs_f64());
    record("start", ready.and(rig.idle()))?;
    record("fill", rig.fill()?)?;
    let all = <Name as clap::ValueEnum>::value_variants().iter().copied();
    for name in all.filter(|name| args.only.is_empty() || args.only.contains(name)) {
        let phase = match name {
            Name::Idle => Ok(rig.idle()),
            Name::Steady => rig.steady(&rig.crowd()?),
            Name::Flood => rig.flood(),
            Name::Ceiling => rig.steady(&Crowd { rate: None, ..rig.crowd()? }),
            Name::Sweep => rig.sweep(),
            Name::Patch => rig.patch(),
            Name::Revocation => rig.revocation(),
            Name::Kills => rig.kills(),
            Name::Fewer => rig.fewer_edges(),
        };
        let name = name.into();
        record(name, phase.with_context(|| format!("the {name} phase failed"))?)?;
    }
    Ok(findings)
}

impl<'a> Rig<'a> {
    fn start(args: &'a Args) -> Result<Self> {
        let scratch = scratch()?;
        let cluster = Cluster::start(Plan {
            registries: 5,
            cores: args.cores,
            edges: args.edges,
            regions: args.regions,
            tweaks: vec![Tweak::settings("", PARENT_CACHES), Tweak::settings("edge", EDGE_CACHES)],
            ..Plan::new(std::env::current_exe()?, scratch.path().join("cluster"))
        })?;
        let labels = (0..args.publishers).map(|number| Label::try_from(format!("studio-{number}")));
        let publishers = labels.collect::<Result<Vec<_>, _>>()?;
        let segments = |file| if file < POPULAR_FILES { args.popular_segments } else { 1 };
        let sizes = (0..args.trees).map(|file| segments(file) * SEGMENT_BYTES as u64);
        let library = Library::new("scale", args.trees, &Vec::from_iter(sizes), 1.0);
        let library = Arc::new(library.shared_by(&publishers));
        Ok(Self { args, cluster, publishers, library, runtime: Runtime::new()?, scratch })
    }

    fn census(&self) -> Census {
        Census::take(self.cluster.nodes())
    }

    fn nodes(&self, role: Role) -> Vec<ClusterNode> {
        self.cluster.nodes().iter().filter(|node| node.role == role).cloned().collect()
    }

    fn span(&self) -> Duration {
        Duration::from_secs(self.args.seconds as u64)
    }

    /// The usual players, at the set rate.
    fn crowd(&self) -> Result<Crowd> {
        Ok(Crowd {
            config: ridgeline_client::Config::of(self.cluster.config())?,
            library: self.library.clone(),
            players: self.args.players,
            rate: Some(self.args.rate as u32),
        })
    }
}
