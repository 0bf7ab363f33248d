//! Very many tiny files on one replica and one origin, which is then killed.

use std::ops::Range;
use std::time::Instant;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_config::Config;
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_publisher::{Item, Publisher};
use ridgeline_traffic::library::PUBLISHER;
use tokio::runtime::Runtime;

use super::filling::{Filling, PATIENCE};
use super::{Report, content, name, read_back, start};

const CALLS_AT_ONCE: usize = 8;
pub(super) const FILE_BYTES: usize = 8;

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    filling: Filling,
    /// Give each a tree of its own, which takes 4 KiB of disk
    #[arg(long)]
    separate_trees: bool,
}

pub(super) fn run(args: &Args, mut plan: Plan, report: &mut Report) -> Result<()> {
    plan.registries = 1;
    plan.origins = 1;
    let mut cluster = start(plan)?;
    args.filling.raise_quota(&cluster)?;
    let runtime = Runtime::new()?;
    let began = Instant::now();
    let names = runtime.block_on(fill(args.filling, args.separate_trees, cluster.config()))?;
    report.add("published", "names", [names as f64]);
    report.add("the same", "a second", [names as f64 / began.elapsed().as_secs_f64()]);
    report.add("the origin's peak memory", "MB", [peak_megabytes(&cluster)?]);
    cluster.kill("origin-0")?;
    let began = Instant::now();
    cluster.restart("origin-0")?;
    cluster.wait_until_healthy("origin-0")?;
    report.add("from its start until it is healthy", "s", [began.elapsed().as_secs_f64()]);
    report.add("its peak memory since", "MB", [peak_megabytes(&cluster)?]);
    runtime.block_on(read_sample(cluster.config(), names))
}

/// Gives the number of names.
pub(super) async fn fill(filling: Filling, separate_trees: bool, config: &Config) -> Result<u64> {
    let mut publisher = Publisher::connect_within(config, &PUBLISHER.parse()?, PATIENCE).await?;
    if separate_trees {
        publisher = publisher.with_separate_trees();
    }
    let call = |files: Range<u64>| {
        let count = files.end - files.start;
        let items = files.map(|file| Item::bytes(name(file), content(file, FILE_BYTES)));
        let publisher = publisher.clone();
        tokio::spawn(async move { publisher.publish(items.collect()).await.map(|_| count) })
    };
    let calls = stream::iter(filling.calls()).map(call);
    let counts = calls.buffer_unordered(CALLS_AT_ONCE).map(|outcome| Ok(outcome??));
    counts.try_fold(0, async |sum, count| Ok(sum + count)).await
}

/// Reads back about one in a thousand of the `names` that [`fill`] has published.
pub(super) async fn read_sample(config: &Config, names: u64) -> Result<()> {
    read_back(config, (0..names).step_by(997), FILE_BYTES).await
}

fn peak_megabytes(cluster: &Cluster) -> Result<f64> {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", cluster.node("origin-0")?.pid))?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
    Ok(peak.trim_end_matches("kB").trim().parse::<f64>()? * 1024e-6)
}
