//! `ridgeline lab replays`: how fast an overlay takes content in. Every byte is read back, but for
//! the millions of files of `churn`, `recovery` and `volume` and the playlists with no viewer, of which a sample is. `expiry` reads none.

mod changes;
mod churn;
mod expiry;
mod far;
mod filling;
mod live;
mod neighbour;
mod recovery;
mod servers;
mod tables;
mod volume;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_client::Client;
use ridgeline_config::Config;
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_proof::Name;
use ridgeline_traffic::library::PUBLISHER;
use ridgeline_traffic::options::Steps;
use ridgeline_traffic::stage::scratch;

use crate::registry::Report;

/// What to measure.
#[derive(clap::Args)]
pub struct Args {
    /// The program that the nodes and the commands run. By default, this one
    #[arg(long, value_name = "PATH", global = true)]
    program: Option<PathBuf>,
    #[command(subcommand)]
    case: Case,
}

#[derive(clap::Subcommand)]
enum Case {
    /// Servers that each connect once, and publish one replay
    Servers(servers::Args),
    /// The time from the end of a live piece until a viewer has its first byte. Needs root
    Live(live::Args),
    /// How long a publish, a move and a revocation take to be acknowledged. Needs root
    Changes(changes::Args),
    /// Every replica loses its disk, and the registry is recovered while a player asks
    Recovery(filling::Filling),
    /// An expiry's passes among very many names
    Expiry(filling::Filling),
    /// What one publish fetches from the registry of a large overlay. Needs root
    Tables(tables::Args),
    /// A small publish, alone and beside another publisher's bulk
    Neighbour,
    /// An edge's disk when every fourth name stays, and the rest are deleted
    Churn(filling::Filling),
    /// An origin's memory with very many names or trees, and its start after a crash
    Volume(volume::Args),
}

/// Runs it on three replicas, three origins, a core and an edge, in the system's temporary folder.
pub fn run(args: &Args, steps: Steps) -> Result<Report> {
    let scratch = scratch()?;
    let program = args.program.as_ref().map_or_else(std::env::current_exe, std::path::absolute)?;
    let plan_in = |folder: &str| {
        let mut plan = Plan::new(program.clone(), scratch.path().join(folder));
        plan.cores = 1;
        plan.edges = 1;
        plan
    };
    let plan = plan_in("cluster");
    let mut report = Report::default();
    steps("measuring")?;
    match &args.case {
        Case::Servers(args) => servers::run(args, &start(plan)?, &mut report)?,
        Case::Live(args) => live::run(args, plan, scratch.path(), &mut report)?,
        Case::Changes(args) => changes::run(args, plan, &mut report)?,
        Case::Recovery(args) => recovery::run(*args, plan, &mut report)?,
        Case::Expiry(args) => expiry::run(*args, plan, &mut report)?,
        Case::Tables(args) => tables::run(args, &start(plan)?, scratch.path(), &mut report)?,
        Case::Churn(args) => churn::run(*args, [plan, plan_in("lasting")], &mut report)?,
        Case::Volume(args) => volume::run(args, plan, &mut report)?,
        Case::Neighbour => neighbour::run(&start(plan)?, &mut report)?,
    }
    Ok(report)
}

fn start(plan: Plan) -> Result<Cluster> {
    let cluster = Cluster::start(plan)?;
    cluster.add_publisher(PUBLISHER)?;
    Ok(cluster)
}

fn name(replay: u64) -> Name {
    format!("/{PUBLISHER}/replays/{replay}.ts").parse().expect("a plain name")
}

fn content(replay: u64, bytes: usize) -> Vec<u8> {
    let mut content = vec![0; bytes];
    fastrand::Rng::with_seed(replay).fill(&mut content);
    content
}

/// Downloads these replays through an edge, and compares every byte.
async fn read_back(
    config: &Config,
    replays: impl Iterator<Item = u64>,
    bytes: usize,
) -> Result<()> {
    read_back_named(config, replays.map(|replay| (name(replay), replay)), bytes).await
}

/// The same for names, each with the seed of its content.
async fn read_back_named(
    config: &Config,
    files: impl Iterator<Item = (Name, u64)>,
    bytes: usize,
) -> Result<()> {
    let client = &Client::new(ridgeline_client::Config::of(config)?)?;
    let downloads = files.map(|(name, seed)| async move {
        let read = client.get(&name).await?.to_vec().await?;
        ensure!(read == content(seed, bytes), "{name} came back with other bytes");
        Ok(())
    });
    stream::iter(downloads).buffer_unordered(64).try_collect().await
}

/// The median, the 99th percentile and the longest, in milliseconds.
fn spread(mut times: Vec<Duration>) -> Vec<f64> {
    times.sort_unstable();
    let at = |percent: usize| times.get((times.len() * percent).div_ceil(100).checked_sub(1)?);
    [50, 99, 100].into_iter().filter_map(at).map(|time| time.as_secs_f64() * 1e3).collect()
}
