//! Refuses an order that a later command has overtaken. Its author may have given up long ago, and it would
//! undo that command. One that still waits signs it again.

use std::sync::Arc;

use ridgeline_proof::{KeyId, Name};
use ridgeline_registry_client::{Change, Fenced, Moment, Order, Refusal};
use serde::{Deserialize, Serialize};

use super::rules::Failure;
use super::{Ledger, Names};
use crate::limits::{FENCES_PER_KEY_MAX, RECENT_CHANGES_MAX};

/// A fence is young for so many entries, in which a slow author may still wait for an order from before it.
const YOUNG_ENTRIES: u64 = 1024;

/// A key's young fences are joined only past this many, since a wider one holds up changes of other names.
const YOUNG_FENCES_PER_KEY_MAX: usize = 256;

/// Voids the orders about names within `path` that were signed from `moment` or earlier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Fence {
    /// Who put it up. `None` for the root key.
    key: Option<KeyId>,
    path: String,
    orders: Fenced,
    moment: Moment,
}

impl Ledger {
    pub(super) fn put_up_fence(&mut self, key: Option<KeyId>, name: &Name, orders: Fenced) {
        let moment = self.moment();
        let fences = Arc::make_mut(&mut self.sections.fences);
        // The orders that older ones void are stale anyway.
        fences.retain(|fence| {
            fence.moment.era == moment.era
                && moment.sequence < fence.moment.sequence + RECENT_CHANGES_MAX as u64
        });
        let path = name.to_string();
        let is_own = |fence: &Fence| fence.key == key && fence.orders == orders;
        fences.retain(|fence| !is_own(fence) || fence.path != path);
        fences.push(Fence { key, path, orders, moment });
        loop {
            let own = Vec::from_iter((0..fences.len()).filter(|at| is_own(&fences[*at])));
            let [oldest, next, ..] = own[..] else { return };
            let is_young = moment.sequence < fences[next].moment.sequence + YOUNG_ENTRIES;
            if own.len() <= if is_young { YOUNG_FENCES_PER_KEY_MAX } else { FENCES_PER_KEY_MAX } {
                return;
            }
            fences[next].path = common_path(&fences[oldest].path, &fences[next].path);
            fences.remove(oldest);
        }
    }

    pub(super) fn check_not_overtaken(&self, names: &Names, order: &Order) -> Result<(), Failure> {
        let Order { from, change, .. } = order;
        let is_later =
            |fence: &&Fence| fence.moment.era == from.era && fence.moment.sequence >= from.sequence;
        let later = self.sections.fences.iter().filter(is_later);
        let later = Vec::from_iter(later.filter(|fence| concerns(fence.orders, change)));
        let is_fenced = |name: &Name| later.iter().any(|fence| name.is_within(&fence.path));
        let is_overtaken = match change {
            Change::Retire(wanted)
            | Change::Restore(wanted)
            | Change::Purge(wanted)
            | Change::Free(wanted) => wanted.iter().any(is_fenced),
            Change::Commit(commit) | Change::Publish(commit, _) | Change::Stage(commit, ..) => {
                commit.bindings.iter().any(|binding| is_fenced(&binding.name))
            }
            Change::PublishVersion(commit, terms) => {
                let names = commit.bindings.iter().map(|binding| &binding.name);
                let start =
                    terms.statement.as_ref().and_then(|statement| statement.channel.as_ref());
                names.chain(start.map(|start| &start.channel)).any(is_fenced)
            }
            Change::SetExpiry(folder, _) => is_fenced(folder),
            Change::MoveChannel { channel, .. } | Change::RepurposeChannel { channel, .. } => {
                is_fenced(channel)
            }
            Change::MoveChannelFrom(wanted) => is_fenced(&wanted.channel),
            Change::SetChannelState(wanted) => is_fenced(&wanted.channel),
            Change::DeleteChannelsIf(deletion) => deletion.channels.iter().any(is_fenced),
            // Unlike a move, it does not say what it saw. So any later entry in the log overtakes it.
            Change::DeleteChannels(channels) if self.level() >= 3 => {
                let mut is_touched = channels.iter().any(is_fenced);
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

fn concerns(orders: Fenced, change: &Change) -> bool {
    match (orders, change) {
        (Fenced::Channel, Change::PublishVersion(..)) => true,
        (Fenced::Channel, _) => change.moves_channels(),
        (Fenced::Withdrawals, _) => !change.withdrawn().is_empty(),
        (Fenced::Retention, Change::Commit(_)) => false,
        (
            Fenced::Retention,
            Change::Publish(_, terms)
            | Change::Stage(_, terms, _)
            | Change::PublishVersion(_, terms),
        ) => terms.may_revive_purged,
        (Fenced::Names | Fenced::Retention, _) => !change.moves_channels(),
    }
}

/// The longest path that both are within.
fn common_path(one: &str, other: &str) -> String {
    let shared = one.split('/').zip(other.split('/')).take_while(|(ours, theirs)| ours == theirs);
    Vec::from_iter(shared.map(|(part, _)| part)).join("/")
}
