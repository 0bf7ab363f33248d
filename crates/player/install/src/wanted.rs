//! The chunks that are still to be written, each with every place where it belongs.

use std::sync::atomic::{AtomicBool, Ordering};

use ridgeline_release::{Chunk, Places, split};

use crate::error::Error;

#[derive(Debug)]
pub(crate) struct Wanted {
    places: Places,
    /// For each place, whether its chunk has arrived.
    arrived: Vec<AtomicBool>,
}

impl Wanted {
    pub fn new(places: Places) -> Self {
        Self { arrived: (0..places.count()).map(|_| AtomicBool::new(false)).collect(), places }
    }

    /// A number below [`Wanted::capacity`] for a chunk that is wanted and has not arrived.
    pub fn number(&self, chunk: &Chunk) -> Option<usize> {
        self.places.find(chunk).next().filter(|&first| !self.arrived[first].load(Ordering::Relaxed))
    }

    pub fn capacity(&self) -> usize {
        self.arrived.len()
    }

    pub fn is_complete(&self) -> bool {
        self.arrived.iter().all(|arrived| arrived.load(Ordering::Relaxed))
    }

    /// Each place where `chunk` belongs: its file's number, and its offset.
    pub fn places(&self, chunk: &Chunk) -> impl Iterator<Item = (usize, u64)> {
        self.places.find(chunk).map(|place| self.places.get_numbered(place))
    }

    /// Gives `keep` those of `chunks` that are wanted and that `bytes` really holds, each only once.
    /// Says whether it held all of them.
    pub fn receive(
        &self,
        chunks: &[Chunk],
        bytes: &[u8],
        mut keep: impl FnMut(&Chunk, &[u8]) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let mut held_all = true;
        for (chunk, bytes) in split(chunks, bytes).filter(|(it, _)| self.number(it).is_some()) {
            if !chunk.is(bytes) {
                held_all = false;
                continue;
            }
            let mut places = self.places.find(chunk);
            // Another thread may have the same chunk.
            if places.all(|place| !self.arrived[place].swap(true, Ordering::Relaxed)) {
                keep(chunk, bytes)?;
            }
        }
        Ok(held_all)
    }
}
