//! The entries that come after the catalogue was left to the node's next process, in bounded memory.

use std::collections::{HashMap, HashSet};

use ridgeline_proof::NameId;
use ridgeline_wire::Refusal;

use super::names::Latest;
use crate::limits::LATER_NAMES_BYTES;

/// After a million entries without room, one unchanged name in 67 passes for changed.
const CHANGED_BITS: usize = 1 << 26;

/// Enough of an id that nobody can find a name to match another's.
type HalfId = [u8; 16];

/// Whether an entry may be left out for lack of room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// A response under way may depend on it.
    Essential,
    Optional,
}

#[derive(Default)]
pub struct Later {
    kept: HashMap<NameId, Result<Latest, Refusal>>,
    bytes: u64,
    /// Essential withdrawals that found no room. There is one at most for each name of the catalogue.
    withdrawn: HashSet<HalfId>,
    /// A bit for each name whose entry was left out. Empty until one is.
    changed: Vec<u8>,
}

impl Later {
    pub fn get(&self, name: &NameId) -> Option<Result<Latest, Refusal>> {
        if self.withdrawn.contains(&half_of(name)) {
            return Some(Err(Refusal::NotFound));
        }
        self.kept.get(name).cloned()
    }

    /// Whether the name may have an entry that was left out.
    pub fn may_lack(&self, name: &NameId) -> bool {
        let (place, bit) = bit_of(name);
        self.changed.get(place).is_some_and(|byte| byte & bit != 0)
    }

    /// Says whether it has kept the entry, which takes so many `bytes`.
    pub fn note(
        &mut self,
        name: NameId,
        latest: Result<Latest, Refusal>,
        bytes: u64,
        need: Need,
    ) -> bool {
        self.withdrawn.remove(&half_of(&name));
        let has_room = self.bytes < LATER_NAMES_BYTES || self.kept.contains_key(&name);
        let is_kept = has_room || need == Need::Essential;
        if is_kept && !has_room && latest.as_ref().is_ok_and(|it| it.file.is_none()) {
            self.withdrawn.insert(half_of(&name));
        } else if is_kept {
            if self.kept.insert(name, latest).is_none() {
                self.bytes += bytes;
            }
        } else {
            self.changed.resize(CHANGED_BITS / 8, 0);
            let (place, bit) = bit_of(&name);
            self.changed[place] |= bit;
        }
        is_kept
    }
}

fn half_of(name: &NameId) -> HalfId {
    *name.0.first_chunk().expect("a hash is longer")
}

fn bit_of(name: &NameId) -> (usize, u8) {
    let start = *name.0.first_chunk().expect("a hash is longer");
    let number = u32::from_le_bytes(start) as usize % CHANGED_BITS;
    (number / 8, 1 << (number % 8))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn once_it_is_full_it_follows_what_is_in_use_and_marks_the_rest_as_changed() {
        let mut later = Later::default();
        let [early, used, other, unchanged] = [1, 2, 3, 4].map(|byte| NameId([byte; 32]));
        let entries = [
            (early, Need::Optional),
            (used, Need::Essential),
            (other, Need::Optional),
            (early, Need::Optional),
        ];
        for (position, (name, need)) in (0..).zip(entries) {
            later.note(name, Ok(Latest { position, file: None }), LATER_NAMES_BYTES, need);
        }
        let position = |name| later.get(&name).map(|found| found.map(|it| it.position));
        let known = |name| (position(name), later.may_lack(&name));
        assert_eq!(
            [early, used, other, unchanged].map(known),
            [
                (Some(Ok(3)), false),
                (Some(Err(Refusal::NotFound)), false),
                (None, true),
                (None, false)
            ]
        );
        assert_eq!(later.kept.len(), 1);

        // A later entry may have brought it back.
        later.note(used, Err(Refusal::Unavailable), 0, Need::Optional);
        assert!(later.get(&used).is_none() && later.may_lack(&used));
    }
}
