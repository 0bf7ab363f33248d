//! Which connections may exist, so that a flood's strangers need no look at the kernel's sockets.
//!
//! A connection has one bit, since a larger table would leave the processor's cache. Bits are set
//! in several tables and read in the oldest, which each census clears to be the newest.

use super::limits::{SIGHTING_TABLES, SIGHTINGS};
use super::word::Word;

/// One slot's tables. A connection is given as a secret hash.
#[repr(C)]
pub struct Sightings {
    oldest: Word,
    tables: [[Word; SIGHTINGS / 64]; SIGHTING_TABLES],
}

impl Sightings {
    /// Notes that the connection exists, or is about to.
    #[inline(always)]
    pub fn note(&self, connection: u64) {
        if !self.is_in(SIGHTING_TABLES - 1, connection) {
            let (word, bit) = place(connection);
            self.tables.iter().for_each(|table| table[word].set_bits(bit));
        }
    }

    /// Whether it may have been noted, and not forgotten since.
    #[inline(always)]
    pub(super) fn has(&self, connection: u64) -> bool {
        self.is_in(0, connection)
    }

    /// Forgets the connections that no table but the oldest has.
    pub fn age(&self) {
        let oldest = self.oldest.get();
        self.oldest.set(oldest + 1);
        self.tables[oldest as usize % SIGHTING_TABLES].iter().for_each(|word| word.set(0));
    }

    #[inline(always)]
    fn is_in(&self, after_oldest: usize, connection: u64) -> bool {
        let table = (self.oldest.get() as usize).wrapping_add(after_oldest) % SIGHTING_TABLES;
        let (word, bit) = place(connection);
        self.tables[table][word].get() & bit != 0
    }
}

#[inline(always)]
fn place(connection: u64) -> (usize, u64) {
    let place = (connection >> 40) as usize % SIGHTINGS;
    (place / 64, 1 << (place % 64))
}
