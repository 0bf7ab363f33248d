//! Pieces that pass by a full cache, on their way to a socket that has room for them now.
//!
//! Thousands of slow readers miss thousands of small pieces a second, and few of those are read
//! again soon. So such a piece has memory of its own, for as long as its readers and the disk's writer
//! hold it. It evicts nothing, never waits for memory, and takes no lock that all workers need.

use std::cell::UnsafeCell;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use ridgeline_proof::limits::SEGMENT_BYTES;

use super::Run;
use crate::id::RunId;
use crate::limits::{PAGE_BYTES, PASSING_SEGMENTS_MAX, PASSING_SLOTS, SPARE_BUFFERS_MAX};

/// The pieces that are passing, so that readers who come together share one fetch. A new one takes
/// the slot of whichever had it.
pub(super) struct Passing(Box<[Mutex<Weak<Run>>]>);

impl Default for Passing {
    fn default() -> Self {
        Self((0..PASSING_SLOTS).map(|_| Mutex::default()).collect())
    }
}

impl Passing {
    /// The piece of run `id` that starts with segment `first`. `key` is their hash.
    pub fn get(&self, key: u64, id: &RunId, first: u32) -> Option<Arc<Run>> {
        let run = self.slot(key).lock().upgrade()?;
        let is_it = run.room().start == first && RunId::of(run.file(), run.number()) == *id;
        (is_it && !run.is_discarded()).then_some(run)
    }

    pub fn insert(&self, key: u64, run: &Arc<Run>) {
        *self.slot(key).lock() = Arc::downgrade(run);
    }

    fn slot(&self, key: u64) -> &Mutex<Weak<Run>> {
        &self.0[key as usize % self.0.len()]
    }
}

/// A passing piece's memory. It starts on a page, for direct I/O.
pub(super) struct Buffer(Memory);

type Memory = Box<[UnsafeCell<u8>]>;

/// Buffers by their count of segments, the latest first: fresh memory would be zeroed, and perhaps
/// touched for the first time. Nobody waits for these locks.
static SPARE: [Mutex<Vec<Memory>>; PASSING_SEGMENTS_MAX as usize] =
    [const { Mutex::new(Vec::new()) }; _];

// SAFETY: its run orders all access to it.
unsafe impl Sync for Buffer {}

impl Buffer {
    pub fn new(length: usize) -> Self {
        let segments = length.div_ceil(SEGMENT_BYTES).max(1);
        let spare = SPARE[segments - 1].try_lock().and_then(|mut spare| spare.pop());
        let bytes = segments * SEGMENT_BYTES + PAGE_BYTES;
        // SAFETY: zero is a valid byte.
        Self(spare.unwrap_or_else(|| unsafe { Box::new_zeroed_slice(bytes).assume_init() }))
    }

    pub fn address(&self) -> *mut u8 {
        UnsafeCell::raw_get(self.0.as_ptr()).map_addr(|at| at.next_multiple_of(PAGE_BYTES))
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(mut spare) = SPARE[self.0.len() / SEGMENT_BYTES - 1].try_lock()
            && spare.len() < SPARE_BUFFERS_MAX
        {
            spare.push(std::mem::take(&mut self.0));
        }
    }
}
