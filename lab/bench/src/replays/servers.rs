//! Game servers that each connect once, publish one replay, and leave.

use std::time::Duration;

use anyhow::{Result, ensure};
use ridgeline_config::Config;
use ridgeline_overlay::local::Cluster;
use ridgeline_publisher::{Item, Publisher};
use tokio::runtime::Runtime;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep_until};

use super::far::{Path, from_afar};
use super::{Report, content, name, read_back, spread};

#[derive(clap::Args)]
pub(super) struct Args {
    /// The number of servers
    #[arg(long, value_name = "N", default_value_t = 4000)]
    count: u64,
    /// How many start each second, whether or not earlier ones have finished
    #[arg(long, value_name = "PER_SECOND", default_value_t = 400)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The length of a replay
    #[arg(long, value_name = "BYTES", default_value_t = 20_000)]
    bytes: usize,
    /// The rate of each connection. Needs root
    #[arg(long, value_name = "MBIT", value_parser = clap::value_parser!(u32).range(1..))]
    mbit: Option<u32>,
    /// The round trip between the servers and the nodes
    #[arg(long, value_name = "MS", default_value_t = 0, requires = "mbit")]
    round_trip: u64,
}

/// One server's publish. The times are since the first server was due.
struct Attempt {
    replay: u64,
    due: Duration,
    ended: Duration,
    outcome: Result<()>,
}

pub(super) fn run(args: &Args, cluster: &Cluster, report: &mut Report) -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let work = || Ok(Runtime::new()?.block_on(publish_all(args, cluster.config())));
    let round_trip = Duration::from_millis(args.round_trip);
    let attempts = match args.mbit {
        Some(mbit) => from_afar(cluster, Path { megabits: mbit.into(), round_trip }, work)?.0,
        None => work()?,
    };
    let (mut done, failed): (Vec<_>, Vec<_>) =
        attempts.into_iter().partition(|attempt| attempt.outcome.is_ok());
    if let Some(Attempt { outcome: Err(error), .. }) = failed.first() {
        ensure!(!done.is_empty(), "every publish failed. For one: {error}");
        tracing::warn!("a publish failed: {error}");
    }
    done.sort_by_key(|attempt| attempt.ended);
    let ended = |at: usize| done[at].ended.as_secs_f64();
    let rate = done.len() as f64 / ended(done.len() - 1);
    report.add("acknowledged; failed", "replays", [done.len() as f64, failed.len() as f64]);
    report.add("from the first start to the last end", "a second", [rate]);
    report.add("the same", "Mbit/s", [rate * args.bytes as f64 * 8e-6]);
    let middle = done.len() / 10..done.len() * 9 / 10;
    if args.count > args.rate.into() && !middle.is_empty() {
        let steady = middle.len() as f64 / (ended(middle.end) - ended(middle.start));
        report.add("without the first and the last tenth", "a second", [steady]);
    }
    let times = done.iter().map(|attempt| attempt.ended - attempt.due).collect();
    report.add("a publish: median, p99, longest", "ms", spread(times));
    let replays = done.iter().map(|attempt| attempt.replay);
    Runtime::new()?.block_on(read_back(cluster.config(), replays, args.bytes))
}

async fn publish_all(args: &Args, config: &Config) -> Vec<Attempt> {
    let began = Instant::now();
    let mut servers = JoinSet::new();
    for replay in 0..args.count {
        let due = Duration::from_secs(replay) / args.rate;
        sleep_until(began + due).await;
        let server = publish(config.clone(), replay, args.bytes);
        servers.spawn(async move {
            let outcome = server.await;
            Attempt { replay, due, ended: began.elapsed(), outcome }
        });
    }
    servers.join_all().await
}

async fn publish(config: Config, replay: u64, bytes: usize) -> Result<()> {
    let item = Item::bytes(name(replay), spawn_blocking(move || content(replay, bytes)).await?);
    let publisher = Publisher::connect(&config, &name(replay).publisher()).await?;
    publisher.publish(vec![item]).await?;
    Ok(())
}
