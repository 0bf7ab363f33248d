//! One publisher's small publishes, while another publishes names as fast as it can.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_config::Config;
use ridgeline_overlay::local::Cluster;
use ridgeline_proof::Name;
use ridgeline_publisher::{Item, Publisher};
use tokio::runtime::Runtime;

use super::{Report, content, name, read_back, spread};

const REPLAY_BYTES: usize = 20_000;
const NAMES_PER_CALL: u64 = 20_000;
const CALLS_AT_ONCE: usize = 6;

pub(super) fn run(cluster: &Cluster, report: &mut Report) -> Result<()> {
    cluster.run(&["publisher", "add", "bulk", "--quota-names", "100000000"])?;
    let config = cluster.config();
    let runtime = Runtime::new()?;
    let mut published = 0;
    let mut time_for = |span: Duration| -> Result<Vec<f64>> {
        let mut times = Vec::new();
        let began = Instant::now();
        while began.elapsed() < span {
            times.push(runtime.block_on(publish_one(config, published))?);
            published += 1;
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(spread(times))
    };
    report.add("alone: median, p99, longest", "ms", time_for(Duration::from_secs(2))?);
    let others = Runtime::new()?;
    let began = Instant::now();
    let bulk = others.spawn(publish_bulk(config.clone()));
    std::thread::sleep(Duration::from_secs(2));
    report.add("beside the bulk", "ms", time_for(Duration::from_secs(6))?);
    if bulk.is_finished() {
        others.block_on(bulk)??;
    }
    let seconds = began.elapsed().as_secs_f64();
    others.shutdown_background();
    let names = cluster.run(&["publisher", "list"])?["publishers"][0]["names"].as_f64();
    report.add("the bulk", "names a second", [names.unwrap_or_default() / seconds]);
    runtime.block_on(read_back(config, 0..published, REPLAY_BYTES))
}

async fn publish_one(config: &Config, replay: u64) -> Result<Duration> {
    let began = Instant::now();
    let publisher = Publisher::connect(config, &name(replay).publisher()).await?;
    publisher.publish(vec![Item::bytes(name(replay), content(replay, REPLAY_BYTES))]).await?;
    Ok(began.elapsed())
}

async fn publish_bulk(config: Config) -> Result<()> {
    let publisher = Publisher::connect(&config, &"bulk".parse()?).await?;
    let calls = stream::iter(0..u64::MAX).map(move |call| {
        let publisher = publisher.clone();
        tokio::spawn(async move {
            let item = |file| {
                let name: Name = format!("/bulk/{call}/{file}").parse().expect("a plain name");
                Item::bytes(name.clone(), name.to_string())
            };
            publisher.publish((0..NAMES_PER_CALL).map(item).collect()).await.map(drop)
        })
    });
    calls.buffer_unordered(CALLS_AT_ONCE).map(|outcome| Ok(outcome??)).try_collect().await
}
