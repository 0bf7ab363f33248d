//! How often runs that have left the cache were read. One that comes back counts on from there.

/// A table of fixed size. A run overwrites whichever has its slot.
pub(super) struct History {
    /// Each is 16 bits of a run's hash, the age in which it left, and its reads.
    slots: Box<[[u8; 4]]>,
    age: u8,
}

impl History {
    /// The cache's bytes for each slot: less than the smallest files take.
    const BYTES_PER_SLOT: usize = 2048;

    /// For a cache of `bytes`. Its memory is taken as it fills.
    pub fn new(bytes: usize) -> Self {
        Self { slots: vec![[0; 4]; bytes / Self::BYTES_PER_SLOT].into(), age: 0 }
    }

    pub fn footprint(&self) -> usize {
        size_of_val(&*self.slots)
    }

    pub fn remember(&mut self, run: u64, reads: u8) {
        let (slot, [high, low]) = self.place(run);
        self.slots[slot] = [high, low, self.age, reads];
    }

    pub fn reads(&self, run: u64) -> u8 {
        let (slot, mark) = self.place(run);
        let [high, low, age, reads] = self.slots[slot];
        let halvings = self.age.wrapping_sub(age).into();
        if [high, low] == mark { reads.checked_shr(halvings).unwrap_or(0) } else { 0 }
    }

    /// Halves every count.
    pub fn age(&mut self) {
        self.age = self.age.wrapping_add(1);
    }

    fn place(&self, run: u64) -> (usize, [u8; 2]) {
        ((run >> 16) as usize % self.slots.len(), (run as u16).to_be_bytes())
    }
}
