//! Refuses an order that a later command has overtaken. Its author may have given up long ago, and it would
//! undo that command. One that still waits signs it again.

use std::sync::Arc;

use ridgeline_proof::{KeyId, Name};
use ridgeline_registry_client::{Change, Moment, Order, Refusal};
use serde::{Deserialize, Serialize};

use super::rules::Failure;
use super::{Ledger, Names};
use crate::limits::{FENCES_PER_KEY_MAX, RECENT_CHANGES_MAX};

/// Voids the orders about names within `path` that were signed from `moment` or earlier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Fence {
    /// Who put it up. `None` for the root key.
    key: Option<KeyId>,
    path: String,
    moment: Moment,
}

impl Ledger {
    pub(super) fn put_up_fence(&mut self, key: Option<KeyId>, name: &Name) {
        let moment = self.moment();
        let fences = Arc::make_mut(&mut self.sections.fences);
        // The orders that older ones void are stale anyway.
        fences.retain(|fence| {
            fence.moment.era == moment.era
                && moment.sequence < fence.moment.sequence + RECENT_CHANGES_MAX as u64
        });
        fences.push(Fence { key, path: name.to_string(), moment });
        let own = Vec::from_iter((0..fences.len()).filter(|at| fences[*at].key == key));
        if own.len() > FENCES_PER_KEY_MAX {
            fences[own[1]].path = common_path(&fences[own[0]].path, &fences[own[1]].path);
            fences.remove(own[0]);
        }
    }

    pub(super) fn check_not_overtaken(&self, names: &Names, order: &Order) -> Result<(), Failure> {
        let Order { from, change, .. } = order;
        let is_later =
            |fence: &&Fence| fence.moment.era == from.era && fence.moment.sequence >= from.sequence;
        let later = Vec::from_iter(self.sections.fences.iter().filter(is_later));
        let is_fenced = |name: &Name| later.iter().any(|fence| name.is_within(&fence.path));
        let is_overtaken = match change {
            Change::Retire(wanted)
            | Change::Restore(wanted)
            | Change::Purge(wanted)
            | Change::Free(wanted) => wanted.iter().any(is_fenced),
            Change::Commit(commit) | Change::Publish(commit, _) => {
                commit.bindings.iter().any(|binding| is_fenced(&binding.name))
            }
            Change::SetExpiry(folder, _) => is_fenced(folder),
            // A channel needs no fence, since even a command that leaves it in place adds to its log.
            Change::DeleteChannels(channels) if self.level() >= 3 => {
                let mut is_touched = false;
                for channel in channels {
                    let last = names.last_moves(channel, 1)?.pop();
                    is_touched |= last.is_some_and(|(position, _)| position >= from.catalogue_size);
                }
                is_touched
            }
            _ => false,
        };
        if is_overtaken { Err(Refusal::Overtaken.into()) } else { Ok(()) }
    }
}

/// The longest path that both are within.
fn common_path(one: &str, other: &str) -> String {
    let shared = one.split('/').zip(other.split('/')).take_while(|(ours, theirs)| ours == theirs);
    Vec::from_iter(shared.map(|(part, _)| part)).join("/")
}
