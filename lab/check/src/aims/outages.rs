//! The registry is gone, or its witnesses are split, and edges go on serving.

use anyhow::{Result, bail};
use fastrand::Rng;
use futures_util::future::join_all;
use ridgeline_proof::{Label, Role};
use ridgeline_registry_client::NameState;
use tokio::time::{Instant, sleep};

use crate::clients::command::{self, Exit};
use crate::clients::load::Load;
use crate::clients::player::{Pace, Reader};
use crate::clients::publisher::Publisher;
use crate::faults::{Fault, Script, TARGET, Ways, around, node};
use crate::history::{Player, What};
use crate::judge::Promise;
use crate::limits::{PLAYER_PAUSE, STORY, WRITE_PATIENCE};
use crate::rig::{Rig, USERS};
use crate::scene::Title;

/// Only the witnesses can acknowledge the run's revocation, if there are three replicas.
pub async fn two_replicas_down(rig: &Rig) -> Result<Script> {
    Ok(around(rig.replicas().await?.into_iter().take(2).map(|id| (Fault::Kill, id)).collect()))
}

/// Every replica dies just after a channel's move and a retire, for longer than a lease.
pub async fn kill_the_registry(rig: &Rig, load: &Load, random: Rng) -> Result<Publisher> {
    let game = Game::publish(load, random).await?;
    let kills = around(rig.replicas().await?.into_iter().map(|id| (Fault::Kill, id)).collect());
    let goal = (Promise::Progress, "a channel can be moved".to_owned());
    rig.scene.demand(goal, WRITE_PATIENCE, || game.move_on()).await;
    game.studio.retire(&game.doomed.name).await;
    rig.perform(&kills.before).await?;
    game.play(load).await;
    // A lease from before has ended by now.
    for reader in at_the_target(load) {
        let goal = (Promise::Progress, format!("{:?} is served with no registry", reader.player()));
        let is_served = async || {
            reader.resolve(&game.channel).await
                && reader.read(&game.next.name, None, Pace::Full).await
        };
        rig.scene.demand(goal, rig.scene.launcher_patience, &is_served).await;
    }
    rig.perform(&kills.after).await?;
    Ok(game.studio)
}

/// Every replica loses its disk just after a channel's move and a retire, and one is recovered from the origins.
/// Every other story's acknowledged changes must outlast that too.
pub async fn lose_the_registry(rig: &Rig, load: &Load, random: Rng) -> Result<Publisher> {
    let game = Game::publish(load, random).await?;
    let replicas = rig.replicas().await?;
    let to_all =
        |fault: Fault| around(replicas.iter().map(|id| (fault.clone(), id.clone())).collect());
    let goal = (Promise::Progress, "a channel can be moved, and a name retired".to_owned());
    let change =
        async || game.move_on().await && game.studio.retire(&game.doomed.name).await == Some(true);
    rig.scene.demand(goal, WRITE_PATIENCE, &change).await;
    rig.perform(&to_all(Fault::Kill).before).await?;
    rig.perform(&to_all(Fault::EmptyDisk).before).await?;

    let file = rig.scene.dir.join(format!("cluster/nodes/{}/node.toml", replicas[0]));
    let recover = ["registry", "recover", &file.to_string_lossy(), "--force"];
    let verdict =
        match command::run(&rig.scene, rig.scene.config.path(), &recover, sleep(WRITE_PATIENCE))
            .await
        {
            Exit::Done(json) => json["state"]["verdict"].clone(),
            Exit::Failed(_, why) => bail!("the registry cannot be recovered: {why}"),
            Exit::Killed => bail!("the recovery never ended"),
        };
    rig.scene.require(Promise::Replay, "the recovery calls itself whole", verdict == "whole");
    rig.perform(&to_all(Fault::EmptyDisk).after).await?;
    if verdict == "rewound" {
        // So that the rest of the run can show what is lost.
        let resume = ["registry", "resume"];
        command::run(&rig.scene, rig.scene.config.path(), &resume, sleep(WRITE_PATIENCE)).await;
    }

    let registry = rig.scene.registry.clone().with_patience(WRITE_PATIENCE);
    let target = registry.see_channel(&game.channel).await?.release;
    rig.scene.require(
        Promise::Replay,
        "a move outlasts every disk",
        target.as_ref() == Some(&game.next.name),
    );
    let states = registry.look_up(std::slice::from_ref(&game.doomed.name)).await?;
    let is_retired = matches!(states[..], [NameState::Retired(_)]);
    rig.scene.require(Promise::Replay, "a retire outlasts every disk", is_retired);
    game.play(load).await;
    Ok(game.studio)
}

/// The origins give the target its leases, and hear neither the replicas nor the studio. So nothing that
/// the studio does meanwhile may be acknowledged.
pub async fn split_the_witnesses(rig: &Rig, load: &Load, random: Rng) -> Result<Publisher> {
    let game = Game::publish(load, random).await?;
    let victim = Publisher::add(&rig.scene, "split").await?;
    let loot = victim.title("loot", 40_000, &mut Rng::with_seed(game.next.content.seed));
    load.publish_surely(&victim.thief()?, &loot).await?;

    let is_apart = |id: &Label, role| role == Role::Origin || id.as_str() == TARGET;
    let (apart, rest): (Vec<_>, Vec<_>) =
        rig.nodes.iter().partition(|node| is_apart(&node.id, node.role));
    let mut cuts = Vec::new();
    for one in apart {
        cuts.extend(rest.iter().map(|other| (Fault::CutFrom(other.id.clone()), one.id.clone())));
        if one.role == Role::Origin {
            cuts.push((Fault::CutLink(node(USERS), Ways::Both), one.id.clone()));
        }
    }
    let cuts = around(cuts);
    let split_began = rig.scene.recorder.now();
    rig.perform(&cuts.before).await?;
    tokio::join!(game.move_on(), victim.revoke(), game.studio.retire(&game.doomed.name));
    game.play(load).await;
    join_all(at_the_target(load).map(|reader| reader.read(&loot.name, None, Pace::Full))).await;
    // The split may also have caught the retires of other stories.
    let retiring = rig.scene.retiring();
    rig.perform(&cuts.after).await?;

    let goal = (Promise::Progress, "a revocation is acknowledged after the split".to_owned());
    rig.scene.demand(goal, WRITE_PATIENCE, || victim.revoke()).await;
    // Relays on the replicas' side may deny those names only if their retires were logged.
    let goal = (Promise::Progress, "the registry answers after the split".to_owned());
    let look_up = async || {
        let Ok(states) = rig.scene.registry.look_up(&retiring).await else { return false };
        for (name, state) in retiring.iter().cloned().zip(states) {
            if let NameState::Retired(_) = state {
                rig.scene.recorder.record(split_began, What::SplitRetire { name });
            }
        }
        true
    };
    rig.scene.demand(goal, WRITE_PATIENCE, &look_up).await;
    let goal = (Promise::Progress, "a retire is acknowledged after the split".to_owned());
    let is_retired = async || game.studio.retire(&game.doomed.name).await == Some(true);
    rig.scene.demand(goal, WRITE_PATIENCE, &is_retired).await;
    Ok(game.studio)
}

fn at_the_target(load: &Load) -> impl Iterator<Item = &Reader> {
    load.readers.iter().filter(|reader| {
        matches!(reader.player(), Player::Library(edge) | Player::Http(edge) if edge.as_str() == TARGET)
    })
}

/// A channel that is about to move, and a cached file that is about to be retired.
struct Game {
    studio: Publisher,
    channel: ridgeline_proof::Name,
    /// No relay has it yet.
    next: Title,
    doomed: Title,
}

impl Game {
    async fn publish(load: &Load, mut random: Rng) -> Result<Self> {
        let studio = Publisher::add(&load.scene, "outage").await?;
        let titles =
            ["first", "next", "doomed"].map(|path| studio.title(path, 40_000, &mut random));
        let [first, next, doomed] = titles;
        for title in [&first, &next] {
            load.publish_surely(&studio, title).await?;
        }
        let goal = (Promise::Progress, "a file can be published".to_owned());
        load.scene.demand(goal, WRITE_PATIENCE, || studio.publish_to_retire(&doomed)).await;
        let channel = studio.name_for("channel");
        let goal = (Promise::Progress, "a channel can be made".to_owned());
        load.scene
            .demand(goal, WRITE_PATIENCE, || studio.move_channel(&channel, &first.name))
            .await;
        join_all(load.readers.iter().map(|reader| reader.read(&doomed.name, None, Pace::Full)))
            .await;
        Ok(Self { studio, channel, next, doomed })
    }

    async fn move_on(&self) -> bool {
        self.studio.move_channel(&self.channel, &self.next.name).await
    }

    /// The judge holds what these players get to the promises.
    async fn play(&self, load: &Load) {
        let end = Instant::now() + STORY;
        join_all(load.readers.iter().map(async |reader| {
            while Instant::now() < end {
                reader.resolve(&self.channel).await;
                reader.read(&self.doomed.name, None, Pace::Full).await;
                sleep(10 * PLAYER_PAUSE).await;
            }
        }))
        .await;
    }
}
