//! The founder loses its disk, and its seeds are those of the day when it was the only replica.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use ridgeline_config::file::{self, Access};
use ridgeline_config::{NodeSection, Seeds};
use ridgeline_proof::Label;
use tokio::time::sleep;

use crate::clients::load::Load;
use crate::faults::{Fault, Step, Ways, around, during, node};
use crate::history::What;
use crate::judge::Promise;
use crate::limits::RECOVERY_PATIENCE;
use crate::rig::{Rig, USERS, is_healthy, leads};

const FOUNDER: &str = "registry-0";

/// Time for a replica that founds a registry to elect itself.
const ALONE: Duration = Duration::from_secs(3);

pub async fn play(rig: &Rig, load: &Load) -> Result<()> {
    let (scene, founder) = (&rig.scene, node(FOUNDER));
    let others: Vec<Label> =
        rig.replicas().await?.into_iter().filter(|id| *id != founder).collect();
    let path = scene.dir.join(format!("cluster/nodes/{FOUNDER}/seeds.toml"));
    let mut seeds: Seeds = file::read_toml(&path)?;
    seeds.members.retain(|seed| seed.peek_unverified().is_ok_and(|it| it.id == founder));
    file::write_toml(&path, "Stale seeds.", &seeds, Access::Shared)?;
    fs::remove_file(path.with_file_name(NodeSection::SEATS))?;

    // The operator reaches only the founder, so `overlay sync` would give it every member.
    let cuts = |other: &Label| {
        [founder.clone(), node(USERS)].map(|end| (Fault::CutLink(end, Ways::Both), other.clone()))
    };
    let apart = around(others.iter().flat_map(cuts).collect());
    rig.perform(&apart.before).await?;
    rig.perform(&during(vec![(Fault::EmptyDisk, founder.clone())], [])).await?;
    scene.recorder.note(What::Fault { kind: "stale-seeds".into(), node: founder.clone() });
    sleep(ALONE).await;
    load.studio.attempt(&["overlay", "sync"]).await;
    let founded = leads(rig.node(&founder)?);
    scene.require(Promise::P2, "a wiped replica founds no second registry", !founded);
    rig.perform(&apart.after).await?;
    ensure!(!founded, "there are two registries");

    let (goal, wiped) = (format!("{FOUNDER} rejoins"), rig.node(&founder)?);
    let rejoined = || std::future::ready(is_healthy(wiped));
    scene.demand((Promise::Progress, goal), RECOVERY_PATIENCE, rejoined).await;
    // Without the leader, a majority of three needs the founder's copy.
    let leader = rig.replicas().await?.swap_remove(0);
    rig.perform(&during(vec![(Fault::Kill, leader)], [Step::Wait(ALONE)])).await
}
