//! The longest that any download waits when a node is killed at full load.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ridgeline_client::{Client, Config};
use ridgeline_overlay::local::{Cluster, Plan, Tweak};
use ridgeline_proof::Role;
use ridgeline_publisher::{Item, Publisher};
use ridgeline_traffic::library::{Library, PUBLISHER};
use ridgeline_traffic::load::{Check, Load, Order, Player, Players};
use serde::Serialize;

/// Caches hold a twentieth of the files, so that every tier carries the load.
const FORGETFUL: &str = "relay = { memory_mib = 16, disk_mib = 0 }";
const FILES: usize = 40;
const FILE_BYTES: u64 = 8 << 20;

/// Each downloads as fast as it can, which saturates relays of one worker.
const PLAYERS: usize = 32;
const PLAYER_THREADS: usize = 4;

const BEFORE: Duration = Duration::from_secs(2);
const AFTER: Duration = Duration::from_secs(4);

/// Who is killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Victim {
    /// Nobody, for comparison
    Nobody,
    /// The registry's leader
    Leader,
    /// An origin
    Origin,
    /// A core relay
    Core,
    /// An edge relay
    Edge,
}

/// One trial.
#[derive(Clone, Debug, Serialize)]
pub struct Stall {
    /// Who was killed.
    pub victim: Victim,
    /// The load before that.
    pub gbit_per_second: f64,
    /// Downloads that finished.
    pub downloads: usize,
    /// Downloads that failed, by cause.
    pub failures: BTreeMap<String, u64>,
    /// The longest wait for a download's first or next bytes, among those that ended after the kill.
    pub longest_ms: u64,
}

/// Starts a cluster, loads it, and kills `victim`. A `silent` one is frozen instead, so that, as
/// with a machine that loses power, nobody is told that its ports have closed.
pub fn stall(mut plan: Plan, victim: Victim, silent: bool) -> Result<Stall> {
    plan.tweaks.extend(["origin", "core", "edge"].map(|role| Tweak::settings(role, FORGETFUL)));
    let files = plan.dir.join("files");
    let mut cluster = Cluster::start(plan)?;
    cluster.add_publisher(PUBLISHER)?;
    let library = Arc::new(Library::new("stall", FILES, &[FILE_BYTES], 0.5));
    library.write_to(&files)?;
    let names = library.names().iter().enumerate();
    let items = names.map(|(file, name)| Item::path(name.clone(), library.path(&files, file)));
    tokio::runtime::Runtime::new()?.block_on(async {
        let publisher = Publisher::connect(cluster.config(), &PUBLISHER.parse()?).await?;
        anyhow::Ok(publisher.publish(items.collect()).await?)
    })?;

    let (config, longest_ms) = (Config::of(cluster.config())?, Arc::<AtomicU64>::default());
    let shared = longest_ms.clone();
    let players: Players<Timed> = Arc::new(move |_| {
        Ok(Timed { client: Client::new(config.clone())?, longest_ms: shared.clone() })
    });
    let load = Load::start(
        &library,
        Order::Popular,
        &players,
        &[Duration::ZERO; PLAYERS],
        PLAYER_THREADS,
    )?;
    sleep(BEFORE);
    let gbit_per_second = load.bytes() as f64 * 8e-9 / BEFORE.as_secs_f64();
    let doomed = find(&cluster, victim)?;
    longest_ms.store(0, Ordering::Relaxed);
    match doomed {
        Some(id) if silent => cluster.pause(&id)?,
        Some(id) => cluster.kill(&id)?,
        None => {}
    }
    sleep(AFTER);
    let tally = load.stop()?;
    let (downloads, longest_ms) = (tally.finished.len(), longest_ms.load(Ordering::Relaxed));
    Ok(Stall { victim, gbit_per_second, downloads, failures: tally.failures, longest_ms })
}

/// The leader, or the busiest node of a role.
fn find(cluster: &Cluster, victim: Victim) -> Result<Option<String>> {
    let (role, metric) = match victim {
        Victim::Nobody => return Ok(None),
        Victim::Leader => (Role::Registry, "registry_leader"),
        Victim::Origin => (Role::Origin, "relay_disk_segments_total"),
        Victim::Core => (Role::Core, "relay_misses_total"),
        Victim::Edge => (Role::Edge, "relay_misses_total"),
    };
    let ids =
        cluster.nodes().iter().filter(|node| node.role == role).map(|node| node.id.to_string());
    let scores = ids.filter_map(|id| Some((cluster.metrics(&id).ok()?.sum(metric) as u64, id)));
    let (_, id) = scores
        .max()
        .filter(|(score, _)| *score > 0)
        .with_context(|| format!("no {victim} is at work"))?;
    Ok(Some(id))
}

struct Timed {
    client: Client,
    longest_ms: Arc<AtomicU64>,
}

impl Timed {
    async fn time<T>(&self, step: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let outcome = step.await;
        self.longest_ms.fetch_max(began.elapsed().as_millis() as u64, Ordering::Relaxed);
        outcome
    }
}

impl Player for Timed {
    async fn download(&mut self, check: &mut Check<'_>) -> Result<()> {
        let first = async {
            let mut reader = self.client.get(check.name()).await?;
            anyhow::Ok((reader.next().await?, reader))
        };
        let (mut next, mut reader) = self.time(first).await?;
        while let Some(chunk) = next {
            check.take(&chunk.bytes)?;
            next = self.time(reader.next()).await?;
        }
        Ok(())
    }
}
