//! An overlay that an older program made is upgraded node by node, under load from that program's
//! publishers and launchers. No command may fail.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures_util::future::try_join_all;
use ridgeline_config::ClusterFile;
use ridgeline_overlay::local::{Cluster, Plan, Tweak};
use ridgeline_proof::{Label, Name, Role};
use rustix::process::{Pid, Signal, kill_process};
use tokio::task::block_in_place;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::clients::command::{self, Exit};
use crate::game::{Game, fingerprint};
use crate::history::{Ending, Install, What};
use crate::judge::Promise;
use crate::limits::{PUBLISHER_PAUSE, RECOVERY_PATIENCE, RETRY, WRITE_PATIENCE};
use crate::rig::wipe;
use crate::scene::Scene;
use crate::summary::Run;

const CHANNEL: &str = "/studio/stable";

/// How long each mix of old and new nodes runs.
const DWELL: Duration = Duration::from_millis(1500);

/// Each launcher's options. The last is slow, so that restarts meet downloads under way.
const LAUNCHERS: [&[&str]; 4] =
    [&[], &["--via", "udp"], &["--via", "http"], &["--limit-rate", "200000"]];

/// Does one run in `dir`, from the program `old` to `new`. The seed draws the nodes' order. It blocks.
pub fn check_upgrade(old: &Path, new: &Path, seed: u64, dir: &Path) -> Result<Run> {
    fs::create_dir_all(dir.join("programs"))?;
    let (old, mut plan) = (std::path::absolute(old)?, Plan::new(old, dir.join("cluster")));
    plan.registries = if seed.is_multiple_of(2) { 3 } else { 5 };
    for id in found(&old, &plan)? {
        symlink(&old, program(dir, &id))?;
        let binary = Some(program(dir, &id));
        plan.tweaks.push(Tweak { target: id.to_string(), binary, ..Tweak::default() });
    }
    let mut cluster = Cluster::start(plan)?;
    let scene = Scene::new(cluster.config().clone(), old, dir.into(), String::new())?;
    let outcome = crate::runtime()?.block_on(play(&scene, &mut cluster, new, Rng::with_seed(seed)));
    scene.recorder.note(What::Healed);
    Ok(Run::judge(seed, None, dir, scene.recorder.save(dir).and(outcome)))
}

/// The link that a node is started through.
fn program(dir: &Path, id: &Label) -> PathBuf {
    dir.join("programs").join(id.as_str())
}

/// Has the old program issue the nodes and found the registry. Returns their ids.
fn found(old: &Path, plan: &Plan) -> Result<Vec<Label>> {
    let mut up = Command::new(old);
    up.args(["up", "--edges", "3", "--registries", &plan.registries.to_string(), "--dir"]);
    let up = up.arg(&plan.dir).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
    let mut up = up.with_context(|| format!("cannot run {}", old.display()))?;
    let (list, deadline) = (plan.dir.join("cluster.json"), Instant::now() + plan.patience);
    while !list.exists() && Instant::now() < deadline {
        std::thread::sleep(RETRY);
    }
    let listed = fs::read(list);
    kill_process(Pid::from_child(&up), Signal::TERM)?;
    up.wait()?;
    let listed: ClusterFile = serde_json::from_slice(&listed.context("the old `up` failed")?)?;
    Ok(listed.nodes.into_iter().map(|node| node.id).collect())
}

async fn play(scene: &Scene, cluster: &mut Cluster, new: &Path, mut random: Rng) -> Result<()> {
    let exported = format!("{}/launcher", scene.dir.display());
    cluster.add_publisher("studio")?;
    cluster.run(&["overlay", "export", "launcher", &exported])?;
    let (config, stop) = (Path::new(&exported).join("ridgeline.toml"), CancellationToken::new());
    let mut game = Game::new(random.fork());
    ship(scene, &mut game, 0).await?;

    let studio = async {
        for number in (1..).take_while(|_| !stop.is_cancelled()) {
            ship(scene, &mut game, number).await?;
            sleep(PUBLISHER_PAUSE).await;
        }
        anyhow::Ok(())
    };
    let launcher = async |(number, options): (usize, &[&str])| {
        let folder = scene.dir.join(format!("game-{number}"));
        for turn in (0..).take_while(|_| !stop.is_cancelled()) {
            if turn % 4 == 0 {
                wipe(&folder)?;
            }
            update(scene, &config, &folder, options).await?;
            sleep(RETRY).await;
        }
        anyhow::Ok(())
    };
    let launchers = try_join_all(LAUNCHERS.into_iter().enumerate().map(&launcher));
    // On a thread of its own, since it blocks while the clients run.
    std::thread::scope(|scope| {
        let operator = scope.spawn(|| {
            let _stop_at_the_end = stop.drop_guard_ref();
            upgrade(scene, cluster, new, &mut random)
        });
        let clients = async { tokio::try_join!(studio, launchers) };
        let load = block_in_place(|| tokio::runtime::Handle::current().block_on(clients));
        operator.join().expect("it does not panic").and(load)
    })?;

    for node in cluster.nodes().iter().filter(|node| node.role == Role::Registry) {
        let goal = (Promise::Upgrades, format!("the new rules are in force on {}", node.id));
        let level = || cluster.metrics(node.id.as_str()).map_or(0.0, |it| it.sum("registry_level"));
        scene.demand(goal, RECOVERY_PATIENCE, || std::future::ready(level() >= 4.0)).await;
    }
    // The first release comes from an origin's disk, through relays that have lost their own.
    for node in cluster.nodes().to_vec() {
        if matches!(node.role, Role::Core | Role::Edge) {
            replace(scene, cluster, &node.id, "empty-disk", || wipe(&node.data_dir))?;
        }
    }
    let copy = scene.dir.join("copy");
    let first = ["get", "/studio/game/0", "--output", &copy.to_string_lossy()];
    succeed(scene, &config, &first).await;
    let kept = scene.dir.join("builds/0");
    scene.require(
        Promise::P2,
        "the first release is kept",
        fingerprint(&copy) == fingerprint(&kept),
    );
    require_revocation(scene, cluster, &config).await
}

/// Upgrades as docs/guides/upgrade.md says, switches to seats, and then has each replica copy the upgraded registry.
fn upgrade(scene: &Scene, cluster: &mut Cluster, new: &Path, random: &mut Rng) -> Result<()> {
    let mut nodes = cluster.nodes().to_vec();
    random.shuffle(&mut nodes);
    for node in &nodes {
        std::thread::sleep(DWELL);
        let link = program(&scene.dir, &node.id);
        let swap = || fs::remove_file(&link).and_then(|()| symlink(new, &link));
        replace(scene, cluster, &node.id, "upgrade", swap)?;
    }
    let mut switch = Command::new(new);
    let switched =
        switch.arg("--config").arg(cluster.config_path()).args(["overlay", "seat"]).output()?;
    ensure!(
        switched.status.success(),
        "overlay seat: {}",
        String::from_utf8_lossy(&switched.stderr)
    );
    for node in nodes.iter().filter(|node| node.role == Role::Registry) {
        std::thread::sleep(DWELL);
        replace(scene, cluster, &node.id, "empty-disk", || wipe(&node.data_dir))?;
    }
    Ok(())
}

/// Stops a node, makes a change, and waits until the node is healthy again.
fn replace(
    scene: &Scene,
    cluster: &mut Cluster,
    id: &Label,
    kind: &str,
    change: impl FnOnce() -> std::io::Result<()>,
) -> Result<()> {
    scene.recorder.note(What::Fault { kind: kind.into(), node: id.clone() });
    let status = cluster.stop(id.as_str())?;
    ensure!(status.success(), "{id} stopped with {status}");
    change()?;
    cluster.restart(id.as_str())?;
    cluster.wait_until_healthy(id.as_str())
}

async fn ship(scene: &Scene, game: &mut Game, number: u32) -> Result<()> {
    let (release, channel): (Name, _) =
        (format!("/studio/game/{number}").parse()?, CHANNEL.parse()?);
    let folder = scene.dir.join(format!("builds/{}", number.min(1)));
    wipe(&folder)?;
    game.build(&release, 0, &folder)?;
    let (fingerprint, start) = (fingerprint(&folder), scene.recorder.now());
    let publish = ["publish", &folder.to_string_lossy(), release.as_str(), "--channel", CHANNEL];
    let acked = succeed(scene, scene.config.path(), &publish).await.is_some();
    scene.recorder.record(start, What::Ship { release: release.clone(), fingerprint, acked });
    scene.recorder.record(start, What::Move { channel, release, acked });
    Ok(())
}

async fn update(scene: &Scene, config: &Path, folder: &Path, options: &[&str]) -> Result<()> {
    let (before, start) = (fingerprint(folder), scene.recorder.now());
    let update = ["update", CHANNEL, &folder.to_string_lossy()];
    let Some(json) = succeed(scene, config, &[&update, options].concat()).await else {
        return Ok(());
    };
    let install = Install {
        asked: CHANNEL.parse()?,
        is_update: true,
        is_exposed: false,
        before,
        after: fingerprint(folder),
        lost_save: false,
        bytes_downloaded: json["bytes_downloaded"].as_u64(),
        ending: Ending::Ok(serde_json::from_value(json["release"].clone())?),
    };
    scene.recorder.record(start, What::Install(install));
    Ok(())
}

/// Runs a command once, with its default time-outs. Any failure is a violation.
async fn succeed(scene: &Scene, config: &Path, arguments: &[&str]) -> Option<serde_json::Value> {
    let why = match command::run(scene, config, arguments, sleep(WRITE_PATIENCE)).await {
        Exit::Done(json) => return Some(json),
        Exit::Failed(code, why) => format!("exit {code:?}: {why}"),
        Exit::Killed => "it never ended".into(),
    };
    scene.require(Promise::Upgrades, &format!("{arguments:?} succeeds: {why}"), false);
    None
}

async fn require_revocation(scene: &Scene, cluster: &Cluster, config: &Path) -> Result<()> {
    let key = scene.config.key_folder()?.newest(&"studio".parse()?)?.secret.public().id();
    cluster.run(&["key", "revoke", &key.to_string()])?;
    let get = ["get", "/studio/game/0/version", "--output", "/dev/null"];
    let refused = || async {
        let exit = command::run(scene, config, &get, sleep(RECOVERY_PATIENCE)).await;
        matches!(exit, Exit::Failed(Some(4), _))
    };
    let goal = (Promise::P4, "an old launcher hears of a revocation".to_owned());
    scene.demand(goal, ridgeline_proof::limits::REVOCATION_WINDOW, refused).await;
    Ok(())
}
