//! A hash of everything in a snapshot, which a replica can also give for a state that it has left.
//!
//! The recent ids are too many to hash at each entry, and a thief who dropped one could have its order
//! done again. So only the oldest is noted each time, and an earlier list is put together when asked for.

use ridgeline_proof::{Hash, codec};
use ridgeline_registry_client::ChangeId;

use super::{Ledger, State};

/// What is kept of each state, to work out its fingerprint later.
#[derive(Clone, Copy)]
pub(super) struct Outline {
    /// Of all but the ids.
    hash: Hash,
    oldest_id: Option<ChangeId>,
    ids: usize,
}

impl Outline {
    /// `digest` is the ledger's.
    pub(super) fn of(ledger: &Ledger, digest: Hash) -> Self {
        let Ledger { era, applied, membership, recent, .. } = ledger;
        let mut bytes = codec::encode(&(digest, era, applied, membership, recent.is_wide()));
        if ledger.hashes_log() {
            bytes.extend(ledger.log_hash().0);
        }
        Self { hash: Hash::of(&bytes), oldest_id: recent.ids().next(), ids: recent.len() }
    }

    /// `ids` begins with the state's own, and may go on with later ones.
    fn fingerprint(self, ids: impl Iterator<Item = ChangeId>) -> Hash {
        Hash::of(&codec::encode(&(self.hash, Vec::from_iter(ids.take(self.ids)))))
    }
}

impl Ledger {
    pub(crate) fn fingerprint(&self) -> Hash {
        Outline::of(self, self.digest()).fingerprint(self.recent.ids())
    }
}

impl State {
    /// The fingerprint of the state after this entry, if this replica has had that lately.
    pub(crate) fn fingerprint_at(&self, sequence: u64) -> Option<Hash> {
        let states = self.digests.lock();
        let ledger = self.ledger();
        let place = states.iter().rposition(|kept| kept.bulletin.sequence == sequence)?;
        let outline = states[place].outline;
        let mut oldest =
            Vec::from_iter(states.range(place..).filter_map(|kept| kept.outline.oldest_id));
        drop(states);
        // An entry pushes out one id at most, so these are all that were forgotten, and the oldest now.
        oldest.dedup();
        Some(outline.fingerprint(oldest.into_iter().chain(ledger.recent.ids().skip(1))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::RECENT_CHANGES_V1;
    use crate::state::authority::tests::{founded, log};
    use crate::state::recent::Recent;
    use crate::state::{Action, Proposal};

    #[test]
    fn an_earlier_fingerprint_is_found_again_and_covers_every_id() {
        let folder = tempfile::tempdir().unwrap();
        let state = founded(folder.path());
        let mut ledgers = Vec::new();
        for number in 0..2 * RECENT_CHANGES_V1 - 100 {
            // Some entries repeat an id, and so add none.
            let id = ChangeId((number as u128 * 3 / 4).to_le_bytes());
            log(&state, Proposal { lengths_max: None, id, key: None, action: Action::Raise(0) })
                .unwrap();
            if number.is_multiple_of(997) {
                ledgers.push(state.ledger());
            }
        }
        for ledger in ledgers {
            assert_eq!(state.fingerprint_at(ledger.sequence()), Some(ledger.fingerprint()));
            let mut forgetful = Ledger::clone(&ledger);
            forgetful.recent = Recent::of(false, ledger.recent.ids().skip(1).collect());
            assert_ne!(forgetful.fingerprint(), ledger.fingerprint());
        }
    }
}
