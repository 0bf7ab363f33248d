//! Buffers of whole, aligned disk blocks.

use std::ops::{Deref, DerefMut};

/// Records start and end on multiples of this. So a torn write never damages a neighbour, and
/// freeing a record frees all of its space.
pub const BLOCK_BYTES: usize = 4096;

/// Bytes that start on a block boundary in memory, as direct I/O needs.
pub struct Blocks {
    memory: Vec<u8>,
    start: usize,
    len: usize,
}

impl Blocks {
    /// A buffer of `len` bytes.
    pub fn new(len: usize) -> Self {
        let memory = vec![0; len + BLOCK_BYTES];
        let start = memory.as_ptr().align_offset(BLOCK_BYTES);
        Self { memory, start, len }
    }
}

impl Deref for Blocks {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..][..self.len]
    }
}

impl DerefMut for Blocks {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..][..self.len]
    }
}
