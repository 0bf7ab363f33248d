//! Names with two retentions, so that each lasting one has a gap on either side. One replica and one
//! origin are enough for that.

use std::os::unix::fs::MetadataExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_config::Config;
use ridgeline_control::Identity;
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_publisher::{Item, Publisher};
use ridgeline_registry_client::RegistryClient;
use ridgeline_traffic::library::PUBLISHER;
use tokio::runtime::Runtime;
use walkdir::WalkDir;

use super::{Report, content, name, read_back, spread, start};

const NAMES_PER_CALL: u64 = 4000;
const FILE_BYTES: usize = 8;

/// So that a stall is measured, and does not end the run.
const PATIENCE: Duration = Duration::from_mins(10);

/// The edge has settled once it has not rewritten its catalogue for this long.
const SETTLED_AFTER: Duration = Duration::from_secs(40);

#[derive(clap::Args)]
pub(super) struct Args {
    /// The names that are published
    #[arg(long, value_name = "N", default_value_t = 5_000_000)]
    names: u64,
    /// Publish only those that stay, to see what they need
    #[arg(long)]
    only_lasting: bool,
}

pub(super) fn run(args: &Args, mut plan: Plan, report: &mut Report) -> Result<()> {
    plan.registries = 1;
    plan.origins = 1;
    let cluster = start(plan)?;
    let runtime = Runtime::new()?;
    let times = runtime.block_on(churn(args, cluster.config()))?;
    report.add("a publish of 4,000: median, p99, longest", "ms", spread(times));
    wait_until_settled(&cluster)?;
    let files = WalkDir::new(&cluster.node("edge-0")?.data_dir).into_iter().flatten();
    let blocks: u64 =
        files.flat_map(|file| std::fs::metadata(file.path())).map(|file| file.blocks()).sum();
    let memory = cluster.metrics("edge-0")?.sum("resident_bytes");
    report.add("the edge's disk; its memory", "MB", [blocks as f64 * 512e-6, memory / 1e6]);
    let sample = (0..args.names).step_by(4).step_by(997);
    runtime.block_on(read_back(cluster.config(), sample, FILE_BYTES))
}

async fn churn(args: &Args, config: &Config) -> Result<Vec<Duration>> {
    let publisher = Publisher::connect_within(config, &PUBLISHER.parse()?, PATIENCE).await?;
    let operator =
        RegistryClient::new(Identity::operator(config.root_key()?), config.registries()?.to_vec());
    let stays = |file: &u64| file.is_multiple_of(4);
    let call = async |first: u64| {
        let files = first..args.names.min(first + NAMES_PER_CALL);
        let files = files.filter(|file| stays(file) || !args.only_lasting);
        let items = files.clone().map(|file| Item::bytes(name(file), content(file, FILE_BYTES)));
        let began = Instant::now();
        publisher.publish(items.collect()).await?;
        let took = began.elapsed();
        let ending = Vec::from_iter(files.filter(|file| !stays(file)).map(name));
        operator.purge(&ending).await?;
        Ok(took)
    };
    let calls = stream::iter((0..args.names).step_by(NAMES_PER_CALL as usize)).map(call);
    calls.buffer_unordered(4).try_collect().await
}

fn wait_until_settled(cluster: &Cluster) -> Result<()> {
    let mut rewrites = 0.0;
    let mut changed = Instant::now();
    while changed.elapsed() < SETTLED_AFTER {
        let metrics = cluster.metrics("edge-0")?;
        let now = metrics.sum("follower_compactions_total");
        if now != rewrites || metrics.sum("follower_catalogue_lag") > NAMES_PER_CALL as f64 {
            rewrites = now;
            changed = Instant::now();
        }
        sleep(Duration::from_secs(1));
    }
    Ok(())
}
