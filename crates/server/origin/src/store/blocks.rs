//! Buffers of whole, aligned disk blocks.

use std::ops::{Deref, DerefMut};

use parking_lot::Mutex;

use crate::limits::{BUFFER_BYTES_MAX, BUFFER_SPAN_BYTES, LARGE_BUFFER_BYTES, SPARE_BUFFERS_MAX};

/// Records start and end on multiples of this. So a torn write never damages a neighbour, and
/// freeing a record frees all of its space.
pub const BLOCK_BYTES: usize = 4096;

/// Large buffers are used again, because faulting one in costs more than hashing it.
static SPARE: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

/// Bytes that start on a block boundary in memory, as direct I/O needs.
pub struct Blocks {
    memory: Vec<u8>,
    start: usize,
    len: usize,
}

impl Blocks {
    /// A buffer of `len` bytes, which may still hold another tree's.
    pub fn new(len: usize) -> Self {
        let memory = if (LARGE_BUFFER_BYTES..=BUFFER_BYTES_MAX).contains(&len) {
            let spare = SPARE.lock().pop();
            spare.unwrap_or_else(|| vec![0; BUFFER_SPAN_BYTES])
        } else {
            vec![0; len + BLOCK_BYTES]
        };
        let start = memory.as_ptr().align_offset(BLOCK_BYTES);
        Self { memory, start, len }
    }
}

impl Drop for Blocks {
    fn drop(&mut self) {
        if self.memory.len() == BUFFER_SPAN_BYTES {
            let mut spare = SPARE.lock();
            if spare.len() < SPARE_BUFFERS_MAX {
                spare.push(std::mem::take(&mut self.memory));
            }
        }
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
