//! Faults that are aimed at one mechanism. Random ones seldom line up as these need to.
//!
//! An aimed run has the load, the stolen key and the judge of every other run, and one story more.

mod compaction;
mod disks;
mod founding;
mod isolation;
mod moves;
mod outages;
mod recovery;
mod retiring;

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use fastrand::Rng;
use futures_util::future::join_all;
use serde::Serialize;
use tokio::time::Instant;

use crate::clients::load::Load;
use crate::clients::player::Pace;
use crate::clients::publisher::Publisher;
use crate::faults::{Episode, Scenario, Script};
use crate::history::Player;
use crate::limits::STORY;
use crate::rig::{DISHONEST_EDGE, HASTY, Keeping, Rig};

/// More than a relay's memory cache holds.
const LARGE_BYTES: u64 = 20 << 20;

/// What a run's further story is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Aim {
    /// Players preload a thief's release; the studio undoes the theft and uses the freed names
    OneKey,
    /// The same, with a thief who has two keys
    TwoKeys,
    /// Movers race for one channel with --if-at, beside rollbacks and reruns of old publishes
    RacingMoves,
    /// A node of each role has a full disk. It needs root
    FullDisks,
    /// The founder is wiped and cut off, with seeds that name only itself
    StaleSeeds,
    /// Cached names are retired with --now
    Purges,
    /// The same while an origin is down, until the catalogue has been compacted
    MissedPurges,
    /// An edge replays the bindings of retired names, beside an honest one
    ReplayedRetires,
    /// Files larger than a memory cache come from several edges, of which one lies
    LargeFiles,
    /// Relays compact their catalogues
    Compaction,
    /// Every replica dies just after a move and a retire, and players must still be served
    DeadRegistry,
    /// Every replica loses its disk just after a move and a retire, and the registry is recovered
    LostRegistry,
    /// The key is revoked while two replicas are down
    TwoReplicasDown,
    /// Origins give an edge its leases while they are cut off from the replicas and the studio
    SplitWitnesses,
    /// An edge hears only of a replica that is cut off from the others
    LoneReplica,
    /// The same, and that replica leads
    LoneLeader,
    /// That leader is frozen, and wakes cut off
    PausedLeader,
    /// A core and an edge pass local bulletins off as full ones
    LocalForFull,
}

/// What a story leaves to be checked once the faults are over.
#[derive(Default)]
pub struct Remains {
    /// A publisher whose content is still live.
    pub publisher: Option<Publisher>,
    /// The seeds of content that no relay or origin may keep.
    pub purged: Vec<u64>,
}

impl Aim {
    /// The scenario that it needs, if it cannot stand beside every one.
    pub(crate) fn scenario(self) -> Option<Scenario> {
        (!self.nodes().is_empty()).then_some(Scenario::Connected)
    }

    /// The ids or roles that only its own faults may touch.
    pub(crate) fn nodes(self) -> &'static [&'static str] {
        match self {
            Self::FullDisks => &disks::NODES,
            Self::StaleSeeds | Self::TwoReplicasDown => &["registry"],
            Self::DeadRegistry | Self::SplitWitnesses => &["registry", "origin", "core"],
            Self::LostRegistry => &["registry", "origin"],
            Self::MissedPurges => &["origin"],
            Self::ReplayedRetires => &["registry", "core", "edge"],
            Self::LoneReplica | Self::LoneLeader | Self::PausedLeader => &["registry", "core-0"],
            Self::LocalForFull => &["core-0", DISHONEST_EDGE],
            _ => &[],
        }
    }

    /// Whether this episode can run beside it. A full disk may lose what a wiped one had.
    pub(crate) fn allows(self, episode: Episode) -> bool {
        use Episode::*;
        self != Self::FullDisks || matches!(episode, Kill | Pause | CutOff | CutLink | Lies)
    }

    /// The nodes whose data folders are small file systems.
    pub(crate) fn small_disks(self) -> &'static [&'static str] {
        if self == Self::FullDisks { &disks::NODES } else { &[] }
    }

    /// A theft can be undone only within the hold. A missed purge would pass unseen if origins soon
    /// deleted all that has no name.
    pub(crate) fn origins(self) -> Keeping {
        match self {
            Self::OneKey | Self::TwoKeys => Keeping { hold: Duration::from_hours(1), ..HASTY },
            Self::MissedPurges => Keeping { abandon: Duration::from_hours(24), ..HASTY },
            _ => HASTY,
        }
    }

    /// What it does around the run's revocation, in place of the scenario.
    pub(crate) async fn script(self, rig: &Rig) -> Result<Option<Script>> {
        Ok(Some(match self {
            Self::LoneReplica => isolation::cut_off(rig, rig.replicas().await?[1].clone()),
            Self::LoneLeader => isolation::cut_off(rig, rig.replicas().await?[0].clone()),
            Self::PausedLeader => isolation::paused(rig, rig.replicas().await?[0].clone()),
            Self::LocalForFull => isolation::local_for_full(rig),
            Self::TwoReplicasDown => outages::two_replicas_down(rig).await?,
            _ => return Ok(None),
        }))
    }

    /// Plays its story, while the other faults go on.
    pub(crate) async fn play(self, rig: &Rig, load: &Load, random: Rng) -> Result<Remains> {
        let publisher = match self {
            Self::OneKey => Some(recovery::play(load, 1, random).await?),
            Self::TwoKeys => Some(recovery::play(load, 2, random).await?),
            Self::RacingMoves => Some(moves::play(load, random).await?),
            Self::Purges => return retiring::purge(load, random).await,
            Self::MissedPurges => return retiring::miss_purge(rig, load, random).await,
            Self::ReplayedRetires => retiring::replay(rig, load, random).await.map(|()| None)?,
            Self::FullDisks => disks::play(rig, random).await.map(|()| None)?,
            Self::StaleSeeds => founding::play(rig, load).await.map(|()| None)?,
            Self::Compaction => compaction::play(rig, load).await.map(|()| None)?,
            Self::LargeFiles => read_large(load, random).await.map(|()| None)?,
            Self::DeadRegistry => Some(outages::kill_the_registry(rig, load, random).await?),
            Self::LostRegistry => Some(outages::lose_the_registry(rig, load, random).await?),
            Self::SplitWitnesses => Some(outages::split_the_witnesses(rig, load, random).await?),
            Self::TwoReplicasDown
            | Self::LoneReplica
            | Self::LoneLeader
            | Self::PausedLeader
            | Self::LocalForFull => None,
        };
        Ok(Remains { publisher, purged: Vec::new() })
    }
}

async fn read_large(load: &Load, mut random: Rng) -> Result<()> {
    let title = load.studio.title("large", LARGE_BYTES, &mut random);
    load.publish_surely(&load.studio, &title).await?;
    let (end, name) = (Instant::now() + STORY, &title.name);
    let readers = load.readers.iter().filter(|it| !matches!(it.player(), Player::Library(_)));
    join_all(readers.map(|reader| async move {
        while Instant::now() < end {
            reader.read(name, None, Pace::Full).await;
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }))
    .await;
    Ok(())
}
