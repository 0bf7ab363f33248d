//! Every replica of a large registry loses its disk. A player asks for a cached name all the while.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgeline_client::Client;
use ridgeline_config::Config;
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_traffic::library::PUBLISHER;
use tokio::runtime::Runtime;

use super::filling::{Filling, PATIENCE};
use super::volume::{FILE_BYTES, fill, read_sample};
use super::{Report, content, name, start};

const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
const PLAYER_PAUSE: Duration = Duration::from_millis(20);

/// Longer than a lease, so that none from the old era is left.
const AFTERMATH: Duration = Duration::from_secs(12);

pub(super) fn run(filling: Filling, mut plan: Plan, report: &mut Report) -> Result<()> {
    plan.patience = PATIENCE;
    let mut cluster = start(plan)?;
    filling.raise_quota(&cluster)?;
    let runtime = Runtime::new()?;
    let names = runtime.block_on(fill(filling, false, cluster.config()))?;
    report.add("published", "names", [names as f64]);
    let entries = |id| cluster.metrics(id).map_or(0.0, |it| it.sum("follower_catalogue_entries"));
    let filled = Instant::now();
    while ["origin-0", "origin-1", "origin-2", "edge-0"]
        .into_iter()
        .any(|id| entries(id) < names as f64)
    {
        ensure!(filled.elapsed() < PATIENCE, "the edge never caught up");
        sleep(PLAYER_PAUSE);
    }
    let fetched =
        |cluster: &Cluster| anyhow::Ok(cluster.metrics("edge-0")?.sum("follower_page_bytes_total"));
    let before = fetched(&cluster)?;

    let (config, is_over) = (cluster.config().clone(), AtomicBool::new(false));
    let longest_gap = std::thread::scope(|scope| {
        let player = scope.spawn(|| runtime.block_on(play(&config, &is_over)));
        let recovered = recover(&mut cluster, report);
        is_over.store(true, Ordering::Relaxed);
        recovered.and(player.join().expect("it does not panic"))
    })?;
    report.add("the player's longest wait for a download", "s", [longest_gap.as_secs_f64()]);
    report.add(
        "the catalogue that the edge has fetched since",
        "bytes",
        [fetched(&cluster)? - before],
    );
    runtime.block_on(read_sample(cluster.config(), names))
}

fn recover(cluster: &mut Cluster, report: &mut Report) -> Result<()> {
    for id in REPLICAS {
        cluster.kill(id)?;
    }
    for id in REPLICAS {
        fs::remove_dir_all(&cluster.node(id)?.data_dir)?;
    }
    let folder = cluster.operator().node_folder(&cluster.node(REPLICAS[0])?.id);
    let node_file = folder.join("node.toml");
    let began = Instant::now();
    let recovered = cluster.run(&[
        "registry",
        "recover",
        node_file.to_str().context("an odd path")?,
        "--force",
    ])?;
    ensure!(recovered["state"]["verdict"] == "whole", "changes may be lost: {recovered}");
    report.add("`registry recover`", "s", [began.elapsed().as_secs_f64()]);

    let began = Instant::now();
    for id in REPLICAS {
        cluster.restart(id)?;
    }
    let channel = format!("/{PUBLISHER}/stable");
    while let Err(error) = cluster.run(&["channel", "set", &channel, name(0).as_str()]) {
        ensure!(began.elapsed() < PATIENCE, "no change is acknowledged: {error}");
    }
    report.add(
        "from the replicas' start until a change is acknowledged",
        "s",
        [began.elapsed().as_secs_f64()],
    );
    sleep(AFTERMATH);
    Ok(())
}

/// Gives the longest time between two downloads. Each is a new player's, so it needs a new bulletin.
async fn play(config: &Config, is_over: &AtomicBool) -> Result<Duration> {
    let mut last = Instant::now();
    let mut longest = Duration::ZERO;
    while !is_over.load(Ordering::Relaxed) {
        let client = Client::new(ridgeline_client::Config::of(config)?)?;
        let download = async { client.get(&name(0)).await?.to_vec().await };
        if let Ok(Ok(bytes)) = tokio::time::timeout(Duration::from_secs(1), download).await {
            ensure!(bytes == content(0, FILE_BYTES), "{} came back with other bytes", name(0));
            longest = longest.max(std::mem::replace(&mut last, Instant::now()).elapsed());
        }
        tokio::time::sleep(PLAYER_PAUSE).await;
    }
    Ok(longest.max(last.elapsed()))
}
