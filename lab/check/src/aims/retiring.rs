//! Names that every edge has cached are retired.

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures_util::future::join_all;
use ridgeline_config::Edge;
use ridgeline_proof::limits::REVOCATION_WINDOW;
use tokio::time::{Instant, sleep};

use super::{Remains, compaction};
use crate::clients::load::Load;
use crate::clients::player::Reader;
use crate::faults::{Fault, TARGET, around, node};
use crate::history::Player;
use crate::judge::Promise;
use crate::limits::{PUBLISHER_PAUSE, STORY, WRITE_PATIENCE};
use crate::rig::impostor::Lie;
use crate::rig::{DISHONEST_EDGE, Rig};
use crate::scene::{Title, persist};

/// New players that ask for each retired name.
const NEWCOMERS: usize = 4;

/// With `--now`, so no relay may keep them.
pub async fn purge(load: &Load, mut random: Rng) -> Result<Remains> {
    let (end, mut purged) = (Instant::now() + STORY, Vec::new());
    while Instant::now() < end {
        let title = cache(load, purged.len(), &mut random).await?;
        load.studio.insist(&["retire", title.name.as_str(), "--now"]).await?;
        purged.push(title);
    }
    // An edge that hears nothing serves on until its lease ends.
    sleep(REVOCATION_WINDOW).await;
    for title in &purged {
        let honest = load.readers.iter().filter(|reader| *reader.player() != Player::Exposed);
        join_all(honest.map(|reader| require_gone(load, reader, title))).await;
    }
    Ok(Remains { publisher: None, purged: purged.iter().map(|it| it.content.seed).collect() })
}

/// An origin that comes back finds no entry of the purge, since it has been compacted away.
pub async fn miss_purge(rig: &Rig, load: &Load, mut random: Rng) -> Result<Remains> {
    let (title, origin) = (cache(load, 0, &mut random).await?, node("origin-0"));
    let (seed, goal) = (title.content.seed, (Promise::P2, format!("{origin} has {}", title.name)));
    let has_it = || std::future::ready(rig.search_disk(&origin).0.contains(&seed));
    load.scene.demand(goal, WRITE_PATIENCE, has_it).await;
    let down = around(vec![(Fault::Kill, origin)]);
    rig.perform(&down.before).await?;
    load.studio.insist(&["retire", title.name.as_str(), "--now"]).await?;
    compaction::play(rig, load).await?;
    rig.perform(&down.after).await?;
    Ok(Remains { publisher: None, purged: vec![seed] })
}

/// A new player that can reach an honest edge must not believe the one that replays.
pub async fn replay(rig: &Rig, load: &Load, mut random: Rng) -> Result<()> {
    let (scene, end) = (&load.scene, Instant::now() + STORY);
    let mut edges: Vec<_> = scene.config.members()?.iter().filter_map(Edge::of).collect();
    edges.retain(|edge| [TARGET, DISHONEST_EDGE].contains(&edge.id.as_str()));
    let lying = around(vec![(Fault::Lie(Lie::ReplayUnderFreshBulletins), node(DISHONEST_EDGE))]);
    rig.perform(&lying.before).await?;
    for number in (0..).take_while(|_| Instant::now() < end) {
        let title = cache(load, number, &mut random).await?;
        load.studio.insist(&["retire", title.name.as_str()]).await?;
        for _ in 0..NEWCOMERS {
            require_gone(load, &Reader::library(scene, Player::Exposed, &edges)?, &title).await;
        }
    }
    rig.perform(&lying.after).await
}

async fn cache(load: &Load, number: usize, random: &mut Rng) -> Result<Title> {
    let title =
        load.studio.title(&format!("withdrawn-{number}"), random.u64(100..1_200_000), random);
    let deadline = std::time::Instant::now() + WRITE_PATIENCE;
    let published = persist(deadline, || load.studio.publish_off_the_record(&title)).await;
    ensure!(published, "{} could not be published", title.name);
    join_all(load.readers.iter().map(|reader| reader.fetch_off_the_record(&title.name))).await;
    sleep(PUBLISHER_PAUSE * random.u32(..3)).await;
    Ok(title)
}

async fn require_gone(load: &Load, reader: &Reader, title: &Title) {
    let goal = format!("{:?} cannot get the retired {}", reader.player(), title.name);
    load.scene.require(Promise::Retire, &goal, !reader.fetch_off_the_record(&title.name).await);
}
