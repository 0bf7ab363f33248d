//! The ids of the latest changes, so that a retry does nothing.

use std::collections::VecDeque;
use std::sync::Arc;

use ridgeline_registry_client::ChangeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::{RECENT_CHANGES_MAX, RECENT_CHANGES_V1};

const CHUNK: usize = 256;

/// Every entry of the log makes a new ledger, so clones share all but the last chunk.
#[derive(Clone, Debug, Default)]
pub(super) struct Recent {
    /// Whether it keeps [`RECENT_CHANGES_MAX`] ids, and not [`RECENT_CHANGES_V1`]. The log says
    /// when that begins, so that every replica remembers the same ids.
    is_wide: bool,
    chunks: VecDeque<Arc<Vec<ChangeId>>>,
    /// Ids at the start of the first chunk that are forgotten.
    skipped: usize,
    kept: usize,
}

impl Recent {
    pub(super) fn of(is_wide: bool, ids: Vec<ChangeId>) -> Self {
        let mut recent = Self { is_wide, ..Self::default() };
        ids.into_iter().for_each(|id| recent.push(id));
        recent
    }

    pub(super) fn widen(&mut self) {
        self.is_wide = true;
    }

    pub(super) fn contains(&self, id: ChangeId) -> bool {
        self.slices().any(|ids| ids.contains(&id))
    }

    pub(super) fn push(&mut self, id: ChangeId) {
        match self.chunks.back_mut().filter(|last| last.len() < CHUNK) {
            Some(last) => Arc::make_mut(last).push(id),
            None => self.chunks.push_back(Arc::new(vec![id])),
        }
        if self.kept < if self.is_wide { RECENT_CHANGES_MAX } else { RECENT_CHANGES_V1 } {
            self.kept += 1;
        } else {
            self.skipped = (self.skipped + 1) % CHUNK;
            self.chunks.pop_front_if(|_| self.skipped == 0);
        }
    }

    /// Oldest first.
    pub(super) fn ids(&self) -> impl Iterator<Item = ChangeId> {
        self.slices().flatten().copied()
    }

    pub(super) fn len(&self) -> usize {
        self.kept
    }

    pub(super) fn is_wide(&self) -> bool {
        self.is_wide
    }

    fn slices(&self) -> impl Iterator<Item = &[ChangeId]> {
        let skips = std::iter::once(self.skipped).chain(std::iter::repeat(0));
        self.chunks.iter().zip(skips).map(|(chunk, skip)| &chunk[skip..])
    }
}

impl Serialize for Recent {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.is_wide, Vec::from_iter(self.slices()).concat()).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Recent {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Deserialize::deserialize(from).map(|(is_wide, ids)| Self::of(is_wide, ids))
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::codec;

    use super::*;

    #[test]
    fn exactly_the_latest_ids_are_kept_also_through_a_save() {
        let id = |number: usize| ChangeId((number as u128).to_le_bytes());
        for (is_wide, most) in [(false, RECENT_CHANGES_V1), (true, RECENT_CHANGES_MAX)] {
            for forgotten in [1, CHUNK, CHUNK + 1] {
                let recent = Recent::of(is_wide, (0..most + forgotten).map(id).collect());
                let saved: Recent = codec::decode(&codec::encode(&recent)).unwrap();
                for recent in [recent, saved] {
                    let edges = [forgotten - 1, forgotten, most + forgotten - 1];
                    assert_eq!(edges.map(|at| recent.contains(id(at))), [false, true, true]);
                }
            }
        }
    }
}
