//! The memory cache: runs by name, in blocks of the pool.

#![expect(unsafe_code, reason = "runs are filled in place while other threads read them")]

mod eviction;
mod ghosts;
mod pool;
mod run;

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::io;
use std::sync::Arc;

use crossbeam_utils::CachePadded;
use foldhash::fast::RandomState;
use parking_lot::{Mutex, RwLock};
use ridgeline_metrics::Gauge;
use ridgeline_proof::{BoundFile, KeyId, NameId, Time};
use ridgeline_wire::Refusal;

use self::eviction::Blocks;
use self::pool::Pool;
pub use self::run::{Claim, Payload, Run, Wait};
use crate::id::RunId;
use crate::limits::{BLOCK_BYTES, MEMORY_BYTES_MIN};

type Shard = CachePadded<RwLock<HashMap<RunId, Arc<Run>, RandomState>>>;

/// Finds runs. Readers share only one of its locks, and only for the look-up.
struct Index {
    shards: [Shard; 16],
    hasher: RandomState,
}

impl Index {
    fn shard(&self, id: &RunId) -> &Shard {
        &self.shards[self.hasher.hash_one(id) as usize % self.shards.len()]
    }

    fn get(&self, id: &RunId) -> Option<Arc<Run>> {
        self.shard(id).read().get(id).cloned()
    }

    fn insert(&self, id: RunId, run: Arc<Run>) {
        self.shard(&id).write().insert(id, run);
    }

    fn remove(&self, id: &RunId) {
        self.shard(id).write().remove(id);
    }
}

/// Runs in memory, whole or being filled. So it is also the table of pending fetches.
pub struct Cache {
    index: Index,
    blocks: Mutex<Blocks>,
    pool: Arc<Pool>,
}

impl Cache {
    /// A cache that takes at most `bytes`, its own tables included. `cached` follows the verified
    /// bytes in it.
    pub fn new(bytes: u64, cached: Gauge) -> io::Result<Self> {
        let bytes = usize::try_from(bytes).unwrap_or(usize::MAX).max(MEMORY_BYTES_MIN);
        let pool = Pool::new(bytes / BLOCK_BYTES, cached)?;
        let index = Index { shards: Default::default(), hasher: RandomState::default() };
        Ok(Self { index, blocks: Blocks::new(pool.clone(), bytes).into(), pool })
    }

    /// Run `number` of `file`, if it is here.
    pub fn get(&self, file: &BoundFile, number: u32) -> Option<Arc<Run>> {
        self.index.get(&RunId::of(file, number))
    }

    /// The same, or else a new and empty one. `Busy` means that all memory is in use for now.
    pub fn get_or_add(
        &self,
        now: Time,
        file: &Arc<BoundFile>,
        number: u32,
    ) -> Result<Arc<Run>, Refusal> {
        let id = RunId::of(file, number);
        if let Some(run) = self.index.get(&id) {
            return Ok(run);
        }
        let mut blocks = self.blocks.lock();
        self.index.get(&id).map_or_else(|| blocks.add(now, &self.index, id, file, number), Ok)
    }

    /// Removes a run that cannot be filled. Its readers start again with a new one.
    pub fn discard(&self, run: &Arc<Run>) {
        self.blocks.lock().discard(&self.index, run);
        run.discard();
    }

    /// Removes all that is under these keys, and takes none of it again.
    pub fn revoke(&self, keys: &HashSet<KeyId>) {
        self.blocks.lock().revoke(&self.index, keys);
    }

    /// Removes all that is cached of these names.
    pub fn retire(&self, names: &HashSet<NameId>) {
        self.blocks.lock().purge(&self.index, |file| names.contains(&file.name_id()));
    }

    /// The most that it takes.
    pub fn bytes_max(&self) -> usize {
        self.blocks.lock().bytes_max
    }

    /// Every run, for checks.
    pub fn runs(&self) -> Vec<Arc<Run>> {
        let all = |shard: &Shard| shard.read().values().cloned().collect::<Vec<_>>();
        self.index.shards.iter().flat_map(all).collect()
    }

    /// Says that its runs are also kept on a disk, so that they are cheap to get back.
    pub(crate) fn note_backed(&self) {
        self.blocks.lock().is_backed = true;
    }

    pub(crate) fn keep_reserve(&self) {
        self.pool.keep_reserve();
    }

    pub(crate) fn close(&self) {
        self.pool.close();
    }
}

#[cfg(test)]
mod tests;
