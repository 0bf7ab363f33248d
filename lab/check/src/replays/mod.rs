//! Game servers upload through gateways, while their publisher gains two origin groups and loses its
//! first, and names are purged. Gateways and origins are killed all the while.

mod gateways;

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use fastrand::Rng;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use ridgeline_client::{Client, Error};
use ridgeline_overlay::local::{Cluster, Plan, Tweak};
use serde_json::Value;
use tokio::task::block_in_place;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::gateways::Gateways;
use crate::Bug;
use crate::clients::command::{self, Exit};
use crate::content::Content;
use crate::history::What;
use crate::judge::Promise;
use crate::limits::{PLAYER_PAUSE, PUBLISHER_PAUSE, RECOVERY_PATIENCE, RETRY, WRITE_PATIENCE};
use crate::rig::{HASTY, Keeping, disk};
use crate::scene::{Scene, Title};
use crate::summary::Run;

/// Each has three origins, numbered in this order. The first is emptied into the second.
const GROUPS: [&str; 3] = ["main", "b", "c"];

const FOLDER: &str = "/studio/replays";
const SERVERS: usize = 4;

/// The time between the operator's steps.
const DWELL: Duration = Duration::from_secs(5);

/// What has been acknowledged.
#[derive(Clone, Default)]
struct Books {
    live: Vec<Title>,
    /// Purged, or only ever sent in part.
    absent: Vec<Title>,
}

struct Stage {
    scene: Scene,
    cluster: Mutex<Cluster>,
    books: Mutex<Books>,
    stop: CancellationToken,
}

/// Does one run of `program` in `dir`. It blocks.
pub fn check_replays(program: &Path, plant: &[Bug], seed: u64, dir: &Path) -> Result<Run> {
    fs::create_dir_all(dir)?;
    let planted = crate::switches(plant);
    let mut plan = Plan { cores: 1, edges: 1, ..Plan::new(program, dir.join("cluster")) };
    // So that only the purge itself can delete a name's bytes.
    let keeping = Keeping { hold: Duration::from_hours(1), ..HASTY };
    plan.tweaks.push(Tweak::settings("origin", &keeping.settings()));
    plan.tweaks.push(Tweak::env("", "RIDGELINE_LAB", &planted));
    let mut cluster = Cluster::start(plan)?;
    cluster.add_publisher("studio")?;
    for (number, group) in GROUPS.into_iter().enumerate().skip(1) {
        origins(number).iter().try_for_each(|id| add_origin(&mut cluster, id, group))?;
    }
    let stage = Stage {
        scene: Scene::new(cluster.config().clone(), program.into(), dir.into(), planted)?,
        cluster: Mutex::new(cluster),
        books: Mutex::default(),
        stop: CancellationToken::new(),
    };
    let outcome = crate::runtime()?.block_on(stage.play(Rng::with_seed(seed)));
    stage.scene.recorder.note(What::Healed);
    Ok(Run::judge(seed, None, dir, stage.scene.recorder.save(dir).and(outcome)))
}

fn origins(group: usize) -> [String; 3] {
    [0, 1, 2].map(|number| format!("origin-{}", 3 * group + number))
}

fn add_origin(cluster: &mut Cluster, id: &str, group: &str) -> Result<()> {
    let port = cluster.claim_ports()?;
    let place = format!("--region region-0 --host 127.0.0.1 --port {port}");
    let line = format!("overlay add {id} --role origin --group {group} {place}");
    let mut issued = cluster.run(&Vec::from_iter(line.split(' ')))?;
    cluster.adopt(&serde_json::from_value(issued["member"].take())?)?;
    cluster.wait_until_healthy(id)
}

/// Repeats a command until it succeeds.
async fn insist(scene: &Scene, arguments: &[&str]) -> Result<Value> {
    let deadline = Instant::now() + WRITE_PATIENCE;
    loop {
        match command::run(scene, scene.config.path(), arguments, sleep(WRITE_PATIENCE)).await {
            Exit::Done(json) => return Ok(json),
            Exit::Failed(Some(5), _) if Instant::now() < deadline => sleep(RETRY).await,
            Exit::Failed(_, why) => bail!("{arguments:?}: {why}"),
            Exit::Killed => bail!("{arguments:?} hung"),
        }
    }
}

impl Stage {
    async fn play(&self, mut random: Rng) -> Result<()> {
        let gateways = Gateways::prepare(&self.scene).await?;
        let servers = try_join_all((0..SERVERS).map(|_| self.upload(&gateways, random.fork())));
        let kills = try_join_all((0..GROUPS.len()).map(|group| self.kill(group, random.fork())));
        let serving = gateways.run(&self.stop, random.fork());
        tokio::try_join!(self.operate(), servers, kills, serving, self.watch(random.fork()))?;
        self.audit().await
    }

    async fn operate(&self) -> Result<()> {
        for step in
            ["--add-group=b", "--add-group=c", "--drain-group=main=b", "--remove-group=main"]
        {
            sleep(DWELL).await;
            insist(&self.scene, &["publisher", "set", "studio", step]).await?;
        }
        sleep(DWELL).await;
        self.stop.cancel();
        Ok(())
    }

    /// One game server. The operator purges some of its replays.
    async fn upload(&self, gateways: &Gateways<'_>, mut random: Rng) -> Result<()> {
        while !self.stop.is_cancelled() {
            let length = if random.u8(..50) == 0 { 17 << 20 } else { random.u64(16..300_000) };
            let content = Content { seed: random.u64(..), length };
            let title = Title { name: format!("{FOLDER}/{}", content.seed).parse()?, content };
            let fate = random.u8(..10);
            if fate == 0 {
                gateways.send_half(&title, &mut random).await;
                self.books.lock().absent.push(title);
                continue;
            }
            let sent = self.stop.run_until_cancelled(gateways.send(&title, &mut random)).await;
            if sent.transpose()?.is_none() {
                break;
            }
            if fate == 1 {
                insist(&self.scene, &["retire", title.name.as_str(), "--now"]).await?;
                self.books.lock().absent.push(title);
            } else {
                self.books.lock().live.push(title);
            }
            sleep(PUBLISHER_PAUSE * random.u32(..2)).await;
        }
        Ok(())
    }

    /// Kills one origin of a group at a time. Only one of the three ever loses its disk.
    async fn kill(&self, group: usize, mut random: Rng) -> Result<()> {
        let origins = origins(group);
        let fragile = &origins[random.usize(..origins.len())];
        while !self.stop.is_cancelled() {
            let id = &origins[random.usize(..origins.len())];
            let kind = if id == fragile && random.bool() { "empty-disk" } else { "kill" };
            self.scene.recorder.note(What::Fault { kind: kind.into(), node: id.parse()? });
            if kind == "kill" {
                self.cluster.lock().kill(id)?;
            } else {
                self.wipe(id)?;
            }
            sleep(Duration::from_millis(random.u64(..1500))).await;
            self.cluster.lock().restart(id)?;
            sleep(Duration::from_millis(random.u64(500..4000))).await;
        }
        Ok(())
    }

    fn wipe(&self, id: &str) -> Result<()> {
        let mut cluster = self.cluster.lock();
        cluster.kill(id)?;
        Ok(disk::wipe(&cluster.node(id)?.data_dir)?)
    }

    fn client(&self) -> Result<Client> {
        Ok(Client::new(ridgeline_client::Config::of(&self.scene.config)?)?)
    }

    /// A viewer, who gets every replay that has been acknowledged.
    async fn watch(&self, mut random: Rng) -> Result<()> {
        let client = self.client()?;
        while !self.stop.is_cancelled() {
            let title = random.choice(&self.books.lock().live).cloned();
            if let Some(title) = title {
                self.require_served(&client, &title).await;
            }
            sleep(4 * PLAYER_PAUSE).await;
        }
        Ok(())
    }

    async fn require_served(&self, client: &Client, Title { name, content }: &Title) -> bool {
        let read = || async {
            let bytes = async { client.get(name).await?.to_vec().await }.await;
            match &bytes {
                Ok(bytes) => {
                    let goal = format!("{name} has the bytes that were sent");
                    self.scene.require(Promise::P1, &goal, *bytes == content.bytes());
                }
                Err(Error::NotFound(_)) => {
                    self.scene.require(Promise::P6, &format!("{name} is found"), false)
                }
                Err(_) => {}
            }
            bytes.is_ok()
        };
        self.scene
            .demand((Promise::P2, format!("{name} can be read")), RECOVERY_PATIENCE, read)
            .await
    }

    /// With the faults over, looks at the disks, and then reads everything without the first group.
    async fn audit(&self) -> Result<()> {
        let Books { live, absent } = self.books.lock().clone();
        let seeds = |id: &String| {
            let folder = self.cluster.lock().node(id).expect("it was added").data_dir.clone();
            block_in_place(|| disk::scan(&folder)).0
        };
        let require = async |promise, goal: &str, is_met: &dyn Fn() -> bool| {
            let attempt = || std::future::ready(is_met());
            self.scene.demand((promise, goal.into()), RECOVERY_PATIENCE, attempt).await
        };
        let is_whole = || {
            let groups = [1, 2].map(|group| origins(group).each_ref().map(seeds));
            let has = |disks: &[Vec<u64>; 3], seed| disks.iter().all(|disk| disk.contains(seed));
            live.iter().all(|title| groups.iter().any(|disks| has(disks, &title.content.seed)))
        };
        require(Promise::P2, "each replay is on every origin of a group that stays", &is_whole)
            .await;
        let is_purged = || {
            let mut stored = (1..GROUPS.len()).flat_map(origins).flat_map(|id| seeds(&id));
            stored.all(|seed| absent.iter().all(|title| title.content.seed != seed))
        };
        require(Promise::Retire, "no origin keeps what was purged", &is_purged).await;
        let is_empty = || origins(0).iter().all(|id| seeds(id).is_empty());
        require(Promise::Retire, "the removed group is empty", &is_empty).await;

        for id in origins(0) {
            self.wipe(&id)?;
        }
        for id in ["core-0", "edge-0"] {
            self.wipe(id)?;
            let mut cluster = self.cluster.lock();
            cluster.restart(id)?;
            block_in_place(|| cluster.wait_until_healthy(id))?;
        }
        let client = self.client()?;
        for title in &live {
            if !self.require_served(&client, title).await {
                break;
            }
        }
        for Title { name, .. } in &absent {
            let is_absent = || async { matches!(client.get(name).await, Err(Error::NotFound(_))) };
            let goal = (Promise::Retire, format!("{name} is not found"));
            self.scene.demand(goal, RECOVERY_PATIENCE, is_absent).await;
        }
        Ok(())
    }
}
