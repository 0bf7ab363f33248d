//! What an update costs a player, worked out with no install.

use std::path::PathBuf;
use std::sync::Arc;

use rayon::prelude::*;
use ridgeline_proof::Name;
use ridgeline_release::{Chunk, Entry, Manifest, Node, Places, Secret, placed};
use serde::Serialize;

use crate::base::error::Error;
use crate::base::limits::SHIFTED_FACTOR;
use crate::fetch::fetcher::Fetcher;
use crate::fetch::release::Release;
use crate::fetch::wanted::Wanted;
use crate::plan::cheapest::Plan;
use crate::record::kept::{Base, Kept};
use crate::stage::{Earlier, Gaps};
use crate::survey::local::Local;
use crate::survey::method::{Method, Room, is_data};

/// What a player with an intact install downloads for an update.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// About how many bytes.
    pub bytes: u64,
    /// Whether a delta, or a chain of them, leads there.
    pub has_delta: bool,
}

impl Release {
    /// Plans the update from this release to `name`, as a player would.
    pub async fn estimate_update(
        &self,
        name: &Name,
        secret: Option<&Secret>,
    ) -> Result<Estimate, Error> {
        let installed = Base::new(self.name().clone(), self.encoded().to_vec());
        let kept = Arc::new(Kept { installed: Some(installed), ..Kept::default() });
        let fetcher = Fetcher::new(self.fetcher.client().clone(), Default::default());
        let file = fetcher.open(name).await?;
        let next = Release::fetch(fetcher.clone(), file, secret, &kept).await?;
        let gaps = gaps_between(self.manifest(), next.manifest());
        let plan =
            Plan::make(&next, &kept, &[], &gaps, &std::env::temp_dir().join("unused")).await?;
        let has_delta = next.delta.is_some() || !plan.pieces.is_empty();
        Ok(Estimate { bytes: fetcher.spent() + plan.cost, has_delta })
    }
}

/// What an update does to the disk of a player who has an intact install, and is not playing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct DiskCost {
    /// About how many bytes it writes.
    pub bytes_written: u64,
    /// About how much free space it needs.
    pub bytes_of_room: u64,
    /// The long files that are written whole though few of their bytes are new, since the rest have moved.
    pub shifted: Vec<String>,
}

impl DiskCost {
    /// That of the update from `old` to `new`.
    pub fn between(old: &Manifest, new: &Manifest) -> Self {
        let mut cost = Self::default();
        let mut taking_turns = Room::default();
        for entry in new.entries() {
            let Some(new) = entry.node.content() else { continue };
            let old = old.get(&entry.path).and_then(Node::content);
            if old.is_some_and(|old| old.digest == new.digest) {
                continue;
            }
            let in_place =
                old.filter(|_| is_data(entry)).and_then(|old| Method::in_place(old, new));
            let quickest = in_place.clone().unwrap_or(Method::Whole).room(old, new);
            let tightest = in_place.or_else(|| Method::in_turn(old?, new));
            let tightest = tightest.map_or(quickest, |method| method.room(old, new));
            if is_data(entry) && tightest.lasting * SHIFTED_FACTOR < quickest.lasting {
                cost.shifted.push(entry.path.clone());
            }
            cost.bytes_written += quickest.bytes();
            taking_turns = taking_turns.and(tightest);
        }
        cost.bytes_of_room = cost.bytes_written.min(taking_turns.bytes());
        cost
    }
}

/// As a stage does, it looks for each chunk in the old file of its path before all the others.
fn gaps_between(old: &Arc<Manifest>, new: &Manifest) -> Gaps {
    let changed: Vec<_> = new.entries().par_iter().map(|entry| new_at_path(old, entry)).collect();
    let local = Arc::new(Local::imagined(old.clone()));
    let elsewhere = local.places_of(changed.iter().flatten().map(|(_, chunk)| *chunk));
    let is_lacking = |(_, chunk): &(u64, &Chunk)| !elsewhere.has(chunk);
    let lacking = changed.iter().map(|chunks| chunks.iter().copied().filter(is_lacking));
    let wanted = Wanted::new(Places::new(lacking.map(|chunks| (PathBuf::new(), chunks))));
    let first = changed.iter().position(|chunks| chunks.iter().any(is_lacking));
    Gaps { wanted, local, first, room: 0, least_room: 0, fetched_per_missing: 0.0 }
}

/// The chunks of `entry` that its path lacks in `old`, with their offsets.
fn new_at_path<'a>(old: &Manifest, entry: &'a Entry) -> Vec<(u64, &'a Chunk)> {
    let Some(new) = entry.node.content() else { return Vec::new() };
    let old = old.get(&entry.path).and_then(Node::content);
    if old.is_some_and(|old| old.digest == new.digest) {
        return Vec::new();
    }
    let mut earlier = Earlier::new(old);
    placed(&new.chunks).filter(|(_, chunk)| earlier.find(chunk).is_none()).collect()
}
