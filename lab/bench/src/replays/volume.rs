//! Very many tiny files on one replica and one origin, which is then killed.

use std::time::Instant;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_config::Config;
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_publisher::{Item, Publisher};
use ridgeline_traffic::library::PUBLISHER;
use tokio::runtime::Runtime;

use super::{Report, content, name, read_back, start};

const NAMES_PER_CALL: u64 = 4000;
const CALLS_AT_ONCE: usize = 8;
const FILE_BYTES: usize = 8;

#[derive(clap::Args)]
pub(super) struct Args {
    /// The names that are published
    #[arg(long, value_name = "N", default_value_t = 5_000_000)]
    names: u64,
    /// Give each a tree of its own, which takes 4 KiB of disk
    #[arg(long)]
    separate_trees: bool,
}

pub(super) fn run(args: &Args, mut plan: Plan, report: &mut Report) -> Result<()> {
    plan.registries = 1;
    plan.origins = 1;
    let mut cluster = start(plan)?;
    cluster.run(&[
        "publisher",
        "set",
        PUBLISHER,
        "--quota-names",
        &(2 * args.names).to_string(),
    ])?;
    let runtime = Runtime::new()?;
    let began = Instant::now();
    runtime.block_on(fill(args, cluster.config()))?;
    report.add("published", "names a second", [args.names as f64 / began.elapsed().as_secs_f64()]);
    report.add("the origin's peak memory", "MB", [peak_megabytes(&cluster)?]);
    cluster.kill("origin-0")?;
    let began = Instant::now();
    cluster.restart("origin-0")?;
    cluster.wait_until_healthy("origin-0")?;
    report.add("from its start until it is healthy", "s", [began.elapsed().as_secs_f64()]);
    report.add("its peak memory since", "MB", [peak_megabytes(&cluster)?]);
    runtime.block_on(read_back(cluster.config(), (0..args.names).step_by(997), FILE_BYTES))
}

async fn fill(args: &Args, config: &Config) -> Result<()> {
    let mut publisher = Publisher::connect(config, &PUBLISHER.parse()?).await?;
    if args.separate_trees {
        publisher = publisher.with_separate_trees();
    }
    let call = |first: u64| {
        let files = first..args.names.min(first + NAMES_PER_CALL);
        let items = files.map(|file| Item::bytes(name(file), content(file, FILE_BYTES)));
        let publisher = publisher.clone();
        tokio::spawn(async move { publisher.publish(items.collect()).await.map(drop) })
    };
    let calls = stream::iter((0..args.names).step_by(NAMES_PER_CALL as usize)).map(call);
    calls.buffer_unordered(CALLS_AT_ONCE).map(|outcome| Ok(outcome??)).try_collect().await
}

fn peak_megabytes(cluster: &Cluster) -> Result<f64> {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", cluster.node("origin-0")?.pid))?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
    Ok(peak.trim_end_matches("kB").trim().parse::<f64>()? * 1024e-6)
}
