//! One seeded run in which an edge filters with XDP, which no node on loopback does.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use ridgeline_overlay::local::Cluster;
use ridgeline_proof::{Label, Role};
use ridgeline_traffic::attack::{self, Flood, Kind, Sources, Stream};
use ridgeline_traffic::cores::{self, Needs};
use ridgeline_traffic::library::Library;
use ridgeline_traffic::rig;
use ridgeline_traffic::stage::{Stage, Venue};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::deployed;
use crate::faults::Fault;
use crate::history::What;
use crate::scene::Scene;
use crate::summary::Run;

/// How long the load and the faults go on.
const SPAN: Duration = Duration::from_secs(30);

/// The time in which the clients open their accounts.
const CALM_START: Duration = Duration::from_secs(2);

/// Does one run in `dir`, with `flood` forged frames a second. It needs root, and blocks.
pub fn check_behind_nic(flood: Option<u32>, seed: u64, dir: &Path) -> Result<Run> {
    std::fs::create_dir(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    let kinds = [Kind::FakeRoots, Kind::Replays, Kind::MissingNames, Kind::Hellos];
    let rate = u64::from(flood.unwrap_or(0)) / kinds.len() as u64;
    let streams = kinds.map(|kind| Stream { kind, rate });
    let needs = Needs { server: 1, attackers: attack::cores_for(&streams), cached: false };
    let venue = Venue::open(&rig::Options::nic(), needs)?;
    let attackers = venue.layout.attackers.clone();
    let mut stage = Stage::start_shaped(venue, Role::Edge, &[], |plan| {
        (plan.registries, plan.cores, plan.edges) =
            (if seed.is_multiple_of(2) { 3 } else { 5 }, 2, 2);
    })?;
    let bait = stage.publish(Library::new("bait", 4, &[100_000], 0.0), 1, Duration::ZERO)?.library;
    // The attackers take their sample with a raw ask, which waits for no round.
    let (name, copy) = (bait.names()[0].as_str(), stage.scratch().join("sample"));
    stage.cluster.run(&["get", name, "--edge", "edge-0", "-o", &copy.to_string_lossy()])?;
    let aimed =
        flood.map(|_| Flood::aim(&stage.attack(&streams, &bait), Sources::Botnet)).transpose()?;
    let flood = aimed.map(|aimed| cores::on(&attackers, || aimed.start())?).transpose()?;

    let (config, binary) = (stage.cluster.config().clone(), std::env::current_exe()?);
    let scene = Arc::new(Scene::new(config, binary, dir.into(), String::new())?);
    let (target, mut random) = (stage.target().id.clone(), Rng::with_seed(seed));
    let trouble = trouble(&scene, &mut stage.cluster, &target, random.fork());
    let play = deployed::play(&scene, &mut random, SPAN);
    let (played, troubled) = crate::runtime()?.block_on(async { tokio::join!(play, trouble) });

    let sent = flood.map(Flood::stop).transpose()?.unwrap_or(0);
    let filtered = require_filter(&stage.cluster, &target, sent);
    let outcome = scene.recorder.save(dir).and(played).and(troubled).and(filtered);
    Ok(Run::judge(seed, None, dir, outcome))
}

/// Kills or freezes one node after another, but never `spared`.
async fn trouble(
    scene: &Scene,
    cluster: &mut Cluster,
    spared: &Label,
    mut random: Rng,
) -> Result<()> {
    let (ids, end) = (cluster.nodes().iter().map(|node| node.id.clone()), Instant::now() + SPAN);
    let ids: Vec<_> = ids.filter(|id| id != spared).collect();
    sleep(CALM_START).await;
    loop {
        let [hold, calm] = [(); 2].map(|()| Duration::from_millis(random.u64(200..1500)));
        if Instant::now() + hold > end {
            return Ok(());
        }
        let (node, start) = (ids[random.usize(..ids.len())].clone(), scene.recorder.now());
        let (id, kills) = (node.as_str(), random.bool());
        let kind = if kills { Fault::Kill } else { Fault::Pause }.kind().to_owned();
        scene.recorder.note(What::Fault { kind, node: node.clone() });
        block_in_place(|| if kills { cluster.kill(id) } else { cluster.pause(id) })?;
        sleep(hold).await;
        block_in_place(|| if kills { cluster.restart(id) } else { cluster.resume(id) })?;
        scene.recorder.record(start, What::Absent { node });
        sleep(calm).await;
    }
}

/// A run shows nothing about the filter unless that was on, and met the flood.
fn require_filter(cluster: &Cluster, edge: &Label, sent: u64) -> Result<()> {
    let page = cluster.metrics(edge.as_str())?;
    ensure!(page.sum("filter_xdp") > 0.0, "{edge} could not use XDP");
    let dropped = page.sum("filter_drops");
    ensure!(dropped >= sent as f64 / 2.0, "{edge} dropped only {dropped} of {sent} forged frames");
    Ok(())
}
