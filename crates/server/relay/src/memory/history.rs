//! How often pieces that are not in the cache were read. One that comes back counts on from there.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicUsize};

use foldhash::fast::RandomState;

use crate::id::RunId;

/// A table of fixed size. A piece overwrites whichever has its slot.
pub(super) struct History {
    /// Each is 16 bits of a piece's key, the age in which it left, and its reads.
    slots: Box<[AtomicU32]>,
    age: AtomicU8,
    /// The bytes that have been missed in this age.
    missed: AtomicUsize,
    hasher: RandomState,
}

impl History {
    /// The cache's bytes for each slot: less than the smallest files take.
    const BYTES_PER_SLOT: usize = 2048;

    /// For a cache of `bytes`. Its memory is taken as it fills.
    pub fn new(bytes: usize) -> Self {
        // SAFETY: zero is a valid `AtomicU32`.
        let slots = unsafe { Box::new_zeroed_slice(bytes / Self::BYTES_PER_SLOT).assume_init() };
        Self { slots, age: 0.into(), missed: 0.into(), hasher: RandomState::default() }
    }

    pub fn footprint(&self) -> usize {
        size_of_val(&*self.slots)
    }

    /// The key of the piece of run `id` that starts with segment `first`.
    pub fn key(&self, id: &RunId, first: u32) -> u64 {
        self.hasher.hash_one((id, first))
    }

    pub fn remember(&self, key: u64, reads: u8) {
        let (slot, [high, low]) = self.place(key);
        slot.store(u32::from_be_bytes([high, low, self.age.load(Relaxed), reads]), Relaxed);
    }

    pub fn reads(&self, key: u64) -> u8 {
        let (slot, mark) = self.place(key);
        let [high, low, age, reads] = slot.load(Relaxed).to_be_bytes();
        let halvings = self.age.load(Relaxed).wrapping_sub(age).into();
        if [high, low] == mark { reads.checked_shr(halvings).unwrap_or(0) } else { 0 }
    }

    /// Counts a miss, and gives the bytes that have been missed in this age.
    pub fn note_missed(&self, bytes: usize) -> usize {
        self.missed.fetch_add(bytes, Relaxed).wrapping_add(bytes)
    }

    /// Halves every count.
    pub fn age(&self) {
        self.age.fetch_add(1, Relaxed);
        self.missed.store(0, Relaxed);
    }

    fn place(&self, key: u64) -> (&AtomicU32, [u8; 2]) {
        (&self.slots[(key >> 16) as usize % self.slots.len()], (key as u16).to_be_bytes())
    }
}
