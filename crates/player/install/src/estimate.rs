//! What an update costs a player, worked out with no install.

use std::path::PathBuf;
use std::sync::Arc;

use ridgeline_proof::Name;
use ridgeline_release::{Manifest, Node, Places, Secret, placed};
use serde::Serialize;

use crate::error::Error;
use crate::fetch::Fetcher;
use crate::kept::{Base, Kept};
use crate::limits::SHIFTED_FACTOR;
use crate::local::Local;
use crate::plan::Plan;
use crate::release::Release;
use crate::stage::{Gaps, Method, Room, is_data};
use crate::wanted::Wanted;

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

fn gaps_between(old: &Arc<Manifest>, new: &Manifest) -> Gaps {
    let local = Places::new(old.files().map(|(_, it)| (PathBuf::new(), placed(&it.chunks))));
    let lacking = new.files().map(|(_, content)| {
        (PathBuf::new(), placed(&content.chunks).filter(|(_, chunk)| !local.has(chunk)))
    });
    let wanted = Wanted::new(Places::new(lacking));
    let first = new.slots().find(|slot| !local.has(&slot.chunk)).map(|slot| slot.entry);
    let local = Arc::new(Local::imagined(old.clone()));
    Gaps { wanted, local, first, room: 0, least_room: 0, fetched_per_missing: 0.0 }
}
