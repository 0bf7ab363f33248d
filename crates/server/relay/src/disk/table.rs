//! The records of the disk cache by their content, in 24 bytes each.
//!
//! It is only a hint. It may lose an entry, or keep one of a file that has gone. It has many locks, so
//! growing or sweeping one part holds up few readers, and not for long.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use parking_lot::RwLock;
use ridgeline_proof::limits::SEGMENT_BYTES;

use super::record::{HEADER_BYTES, Header};
use crate::limits::{INDEX_SHARDS, PAGE_BYTES, RECORDS_OF_CONTENT_MAX};

/// Bytes in a file. Later places are newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub log: u32,
    pub offset: u32,
}

impl Place {
    fn plus(self, bytes: usize) -> Self {
        Self { offset: self.offset.saturating_add(bytes as u32), ..self }
    }
}

/// One record.
#[derive(Clone, Copy)]
pub struct Entry {
    content: u64,
    /// Tells the proofs of names with the same content apart.
    run: u32,
    /// Of its header.
    pub place: Place,
    proof_bytes: u16,
    /// The first payload's place in its run, and the two flags.
    first: u8,
    count: u8,
}

const _: () = assert!(size_of::<Entry>() == 24);

/// Its payloads start on the next page after its proof.
const PADDED: u8 = 0x40;
/// Its name is retired, and its payloads stay only for another name.
const RETIRED: u8 = 0x80;

impl Entry {
    pub fn new(place: Place, header: &Header) -> Self {
        let Header { content, proof_bytes, count, .. } = *header;
        let is_padded = header.payloads_at as usize != HEADER_BYTES + usize::from(proof_bytes);
        let first = (header.first % PADDED) | if is_padded { PADDED } else { 0 };
        Self { content, run: header.run as u32, place, proof_bytes, first, count }
    }

    pub fn is_retired(&self) -> bool {
        self.first & RETIRED != 0
    }

    pub fn retire(&mut self) {
        self.first |= RETIRED;
    }

    /// The place and length of its proof, if that is of this run.
    pub fn proof(&self, run: u64) -> Option<(Place, u16)> {
        let is_it = self.run == run as u32 && !self.is_retired();
        is_it.then_some((self.place.plus(HEADER_BYTES), self.proof_bytes))
    }

    /// The place of this segment of its run, and how many it has from there on.
    pub fn payloads(&self, segment: u8) -> Option<(Place, u32)> {
        let before = segment.checked_sub(self.first % PADDED).filter(|it| *it < self.count)?;
        let mut start = self.place.plus(HEADER_BYTES + usize::from(self.proof_bytes));
        if self.first & PADDED != 0 {
            start.offset = start.offset.checked_next_multiple_of(PAGE_BYTES as u32)?;
        }
        Some((start.plus(usize::from(before) * SEGMENT_BYTES), (self.count - before).into()))
    }
}

pub struct Table {
    shards: Box<[RwLock<HashTable<Entry>>]>,
    hasher: RandomState,
}

impl Default for Table {
    fn default() -> Self {
        let shards = (0..INDEX_SHARDS).map(|_| RwLock::default()).collect();
        Self { shards, hasher: RandomState::default() }
    }
}

impl Table {
    /// If its content has all the entries that it may, the oldest goes, and first one with no payloads.
    pub fn insert(&self, entry: Entry) {
        let (hash, shard) = self.shard(entry.content);
        let mut shard = shard.write();
        let same = || shard.iter_hash(hash).filter(|other| other.content == entry.content);
        if same().count() >= RECORDS_OF_CONTENT_MAX
            && let Some((_, place)) = same().map(|other| (other.count > 0, other.place)).min()
            && let Ok(oldest) = shard.find_entry(hash, |other| other.place == place)
        {
            oldest.remove();
        }
        shard.insert_unique(hash, entry, |entry| self.hasher.hash_one(entry.content));
    }

    /// What `pick` gives for the newest entry of `content` for which it gives anything.
    pub fn newest<T>(&self, content: u64, pick: impl Fn(&Entry) -> Option<T>) -> Option<T> {
        let (hash, shard) = self.shard(content);
        let shard = shard.read();
        let same = shard.iter_hash(hash).filter(|entry| entry.content == content);
        let picked = same.filter_map(|entry| Some((entry.place, pick(entry)?)));
        picked.max_by_key(|(place, _)| *place).map(|(_, picked)| picked)
    }

    pub fn change(&self, content: u64, place: Place, change: impl FnOnce(&mut Entry)) {
        let (hash, shard) = self.shard(content);
        shard.write().find_mut(hash, |entry| entry.place == place).map(change);
    }

    pub fn remove(&self, content: u64, must_go: impl Fn(&Entry) -> bool) {
        let (hash, shard) = self.shard(content);
        let mut shard = shard.write();
        while let Ok(found) = shard.find_entry(hash, |it| it.content == content && must_go(it)) {
            found.remove();
        }
    }

    /// Drops the entries of files that have gone from one of the [`INDEX_SHARDS`].
    pub fn sweep(&self, shard: usize, has_log: impl Fn(u32) -> bool) {
        let mut shard = self.shards[shard].write();
        shard.retain(|entry| has_log(entry.place.log));
        if shard.len() < shard.capacity() / 4 {
            shard.shrink_to_fit(|entry| self.hasher.hash_one(entry.content));
        }
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.shards.iter().map(|shard| shard.read().len()).sum()
    }

    /// A shard uses the lowest and the highest bits of the hash.
    fn shard(&self, content: u64) -> (u64, &RwLock<HashTable<Entry>>) {
        let hash = self.hasher.hash_one(content);
        (hash, &self.shards[(hash >> 32) as usize % self.shards.len()])
    }
}
