//! Finds runs in memory. Readers share only one of its locks, and only for the look-up.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use crossbeam_utils::CachePadded;
use foldhash::fast::RandomState;
use parking_lot::RwLock;
use smallvec::SmallVec;

use super::Run;
use crate::id::RunId;

/// A run is here whole, or in pieces that each began where no other was: at most one a segment.
/// Each has its room beside it, so that a search touches only the piece that it finds.
type Pieces = SmallVec<[(Range<u32>, Arc<Run>); 1]>;
type Shard = CachePadded<RwLock<HashMap<RunId, Pieces, RandomState>>>;

#[derive(Default)]
pub(super) struct Index {
    shards: [Shard; 16],
    hasher: RandomState,
}

impl Index {
    /// The piece that has room for segment `index`.
    pub fn get(&self, id: &RunId, index: u32) -> Option<Arc<Run>> {
        let shard = self.shard(id).read();
        shard.get(id)?.iter().find(|(room, _)| room.contains(&index)).map(|(_, run)| run.clone())
    }

    pub fn find(&self, id: &RunId, is_it: impl Fn(&Run) -> bool) -> Option<Arc<Run>> {
        self.shard(id).read().get(id)?.iter().map(|(_, run)| run).find(|run| is_it(run)).cloned()
    }

    /// The pieces that have all of `indexes`, in order, if each is verified throughout.
    pub fn whole(&self, id: &RunId, mut indexes: Range<u32>) -> Option<Vec<Arc<Run>>> {
        let mut pieces = Vec::new();
        while !indexes.is_empty() {
            let piece = self.get(id, indexes.start)?;
            if piece.verified(&piece.room()) != piece.room() {
                return None;
            }
            indexes.start = piece.room().end;
            pieces.push(piece);
        }
        Some(pieces)
    }

    /// Where the first piece after segment `index` begins.
    pub fn next_start(&self, id: &RunId, index: u32) -> Option<u32> {
        let shard = self.shard(id).read();
        shard.get(id)?.iter().map(|(room, _)| room.start).filter(|start| *start > index).min()
    }

    pub fn insert(&self, id: RunId, run: Arc<Run>) {
        self.shard(&id).write().entry(id).or_default().push((run.room(), run));
    }

    pub fn remove(&self, id: &RunId, run: &Arc<Run>) {
        let mut shard = self.shard(id).write();
        let Some(pieces) = shard.get_mut(id) else { return };
        pieces.retain(|(_, piece)| !Arc::ptr_eq(piece, run));
        if pieces.is_empty() {
            shard.remove(id);
        }
    }

    pub fn all(&self) -> Vec<Arc<Run>> {
        let all = |shard: &Shard| {
            shard.read().values().flatten().map(|(_, run)| run.clone()).collect::<Vec<_>>()
        };
        self.shards.iter().flat_map(all).collect()
    }

    fn shard(&self, id: &RunId) -> &Shard {
        &self.shards[self.hasher.hash_one(id) as usize % self.shards.len()]
    }
}
