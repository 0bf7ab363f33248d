//! From a name to its latest entry in the log, in about 16 bytes of memory a name. Retired names
//! stay, so that an edge can prove the retire.
//!
//! Only 40 bits of a secretly keyed hash are kept, so one probe both rejects a false name and
//! finds a true one. With ten million names, one false name in 100,000 gets as far as the disk,
//! and nobody without the secret can tell which.

use std::io;

use hashbrown::HashTable;
use parking_lot::RwLock;
use ridgeline_proof::NameId;
use siphasher::sip::SipHasher13;

use crate::files::Slot;

/// Growing a shard stalls only the look-ups that fall in it, and only briefly.
const SHARDS: usize = 256;

/// The keyed hash of a name. Never zero, which on disk marks an entry that has no name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fingerprint(pub(crate) std::num::NonZeroU64);

impl Fingerprint {
    fn shard(self) -> usize {
        (self.0.get() >> 32) as usize % SHARDS
    }

    fn kept(self) -> u32 {
        self.0.get() as u32
    }
}

/// The kept bits of a fingerprint (4) and a position (5), little-endian.
#[derive(Clone, Copy)]
struct Cell([u8; 9]);

impl Cell {
    fn new(kept: u32, position: u64) -> Self {
        let both = (u128::from(position) << 32 | u128::from(kept)).to_le_bytes();
        Self(std::array::from_fn(|at| both[at]))
    }

    fn kept(self) -> u32 {
        let [a, b, c, d, ..] = self.0;
        u32::from_le_bytes([a, b, c, d])
    }

    fn position(self) -> u64 {
        let [.., a, b, c, d, e] = self.0;
        u64::from_le_bytes([a, b, c, d, e, 0, 0, 0])
    }
}

/// The table picks a bucket by the low bits and a tag by the high ones.
fn spread(kept: u32) -> u64 {
    u64::from(kept) << 32 | u64::from(kept)
}

pub(crate) struct Index {
    hasher: SipHasher13,
    shards: Box<[RwLock<HashTable<Cell>>]>,
}

impl Index {
    pub(crate) fn new(secret: &[u8; 16]) -> Self {
        let shards = (0..SHARDS).map(|_| RwLock::default()).collect();
        Self { hasher: SipHasher13::new_with_key(secret), shards }
    }

    pub(crate) fn fingerprint(&self, name: &NameId) -> Fingerprint {
        Fingerprint(self.hasher.hash(&name.0).try_into().unwrap_or(std::num::NonZeroU64::MIN))
    }

    /// The positions of the entries that may be for this name. Nearly always none or one.
    pub(crate) fn candidates(&self, name: Fingerprint) -> Vec<u64> {
        let shard = self.shards[name.shard()].read();
        let cells = shard.iter_hash(spread(name.kept())).filter(|cell| cell.kept() == name.kept());
        cells.map(|cell| cell.position()).collect()
    }

    pub(crate) fn may_contain(&self, name: Fingerprint) -> bool {
        let shard = self.shards[name.shard()].read();
        shard.find(spread(name.kept()), |cell| cell.kept() == name.kept()).is_some()
    }

    /// Records a name's latest entry, in place of the one at `earlier`.
    pub(crate) fn set(&self, name: Fingerprint, earlier: Option<u64>, position: u64) {
        let cell = Cell::new(name.kept(), position);
        let is_earlier = |cell: &Cell| Some(cell.position()) == earlier;
        let mut shard = self.shards[name.shard()].write();
        shard.entry(spread(cell.kept()), is_earlier, |cell| spread(cell.kept())).insert(cell);
    }

    /// A check on one slot. These add up to a checksum that can be carried on from any position.
    pub(crate) fn checksum(&self, position: u64, slot: Slot) -> u64 {
        let mut input = [0; 24];
        input[..8].copy_from_slice(&position.to_le_bytes());
        input[8..].copy_from_slice(&slot.to_bytes());
        self.hasher.hash(&input)
    }

    pub(crate) fn len(&self) -> usize {
        self.shards.iter().map(|shard| shard.read().len()).sum()
    }

    /// The cells of each shard in turn, as bytes.
    pub(crate) fn dump(&self) -> impl Iterator<Item = Vec<u8>> {
        self.shards.iter().map(|shard| shard.read().iter().flat_map(|cell| cell.0).collect())
    }

    /// Fills an empty index from what [`Index::dump`] gave.
    pub(crate) fn fill(&self, mut next: impl FnMut() -> io::Result<Vec<u8>>) -> io::Result<()> {
        for shard in &self.shards {
            let (bytes, mut shard) = (next()?, shard.write());
            let cells = bytes.as_chunks().0.iter().copied().map(Cell);
            shard.reserve(cells.len(), |cell| spread(cell.kept()));
            for cell in cells {
                shard.insert_unique(spread(cell.kept()), cell, |cell| spread(cell.kept()));
            }
        }
        Ok(())
    }

    pub(crate) fn clear(&self) {
        self.shards.iter().for_each(|shard| shard.write().clear());
    }
}
