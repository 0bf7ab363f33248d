//! A cache beside the overlay, which is killed now and then.
//!
//! Its launcher is held to all that one of an honest edge is. What the cache itself sends is held to P1
//! and P4, like any relay's.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fastrand::Rng;
use ridgeline_config::{Config, Edge};
use ridgeline_proof::limits::REVOCATION_WINDOW;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::clients::command;
use crate::clients::load::Load;
use crate::clients::player::{Pace, Reader};
use crate::clients::witness::Witness;
use crate::faults::TARGET;
use crate::judge::Promise;
use crate::limits::{PLAYER_PAUSE, RECOVERY_PATIENCE};
use crate::rig::disk;
use crate::scene::Scene;

/// The most that is read of one file, to keep a run light.
const READ_BYTES_MAX: u64 = 200_000;

/// Uses the cache until the load stops.
pub async fn play(load: &Load, mut random: Rng) -> Result<()> {
    let scene = &load.scene;
    let edges = Vec::from_iter(scene.config.members()?.iter().filter_map(Edge::of));
    let honest =
        edges.iter().find(|edge| edge.id.as_str() == TARGET).context("no such edge")?.clone();
    // The cache may also use the edge that lies.
    let mut config = Config::new(scene.config.anchor);
    config.edges = edges;
    config.save(&config_path(scene), "A cache's settings.")?;
    let mut cached = Vec::new();
    while let Some(started) = load.stop.run_until_cancelled(start(scene)).await {
        let (mut process, address) = started?;
        let launcher = Reader::behind_cache(scene, &honest, address)?;
        let witness = Witness::of_cache(scene, address)?;
        let death = Instant::now() + Duration::from_secs(random.u64(5..25));
        while !load.stop.is_cancelled() && Instant::now() < death {
            if let Some(title) = scene.pick(&mut random).filter(|title| title.content.length > 0)
                && launcher.read(&title.name, Some((0, READ_BYTES_MAX)), Pace::Full).await
                && !cached.contains(&title.name)
            {
                cached.push(title.name);
            }
            // It goes on asking for what the cache has had, whatever has become of that.
            if let Some(name) = random.choice(&cached) {
                let _ = witness.segment(name, 0).await;
            }
            sleep(PLAYER_PAUSE).await;
        }
        scene.require(
            Promise::Progress,
            "the cache runs until it is killed",
            process.try_wait()?.is_none(),
        );
        process.kill().await?;
    }
    let (_, forgeries) = block_in_place(|| disk::scan(&folder(scene)));
    scene.require(Promise::P1, "the cache stores nothing forged", forgeries == 0);
    Ok(())
}

/// With every key revoked, a cache that starts must empty its disk.
pub async fn require_purge(scene: &Arc<Scene>) -> Result<()> {
    let _running =
        timeout(RECOVERY_PATIENCE, start(scene)).await.context("the cache gets no lease")??;
    let goal = (Promise::P4, "the cache purges its disk".to_owned());
    let is_empty =
        || std::future::ready(block_in_place(|| disk::scan(&folder(scene))).0.is_empty());
    scene.demand(goal, REVOCATION_WINDOW, is_empty).await;
    Ok(())
}

fn config_path(scene: &Scene) -> PathBuf {
    scene.dir.join("cache.toml")
}

fn folder(scene: &Scene) -> PathBuf {
    scene.dir.join("cache")
}

/// Waits until it holds a lease.
async fn start(scene: &Scene) -> Result<(Child, SocketAddr)> {
    let log = std::fs::File::options().create(true).append(true).open(command::log(scene))?;
    let mut command = Command::new(&scene.binary);
    command.args(["cache", "--json", "--listen", "127.0.0.1:0", "--memory", "64MiB"]);
    command.arg("--config").arg(config_path(scene)).arg("--dir").arg(folder(scene));
    command.env("RIDGELINE_LAB", &scene.planted).kill_on_drop(true);
    let mut process = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log).spawn()?;
    let mut line = String::new();
    BufReader::new(process.stdout.as_mut().expect("it is piped")).read_line(&mut line).await?;
    let ready: serde_json::Value = serde_json::from_str(&line).unwrap_or_default();
    let address = ready["listen"].as_str().with_context(|| format!("the cache says {line:?}"))?;
    Ok((process, address.parse()?))
}
