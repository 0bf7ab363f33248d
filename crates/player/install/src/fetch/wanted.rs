//! The chunks that are still to be written, each with every place where it belongs.

use std::sync::atomic::{AtomicBool, Ordering};

use rayon::prelude::*;
use ridgeline_release::{Chunk, Manifest, Places, split};

use crate::base::error::Error;
use crate::base::limits::LOOK_UPS_AT_ONCE;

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

    /// The [`Wanted::number`] of each chunk of `manifest`, in order. Each look-up waits for memory, so
    /// they are made ahead, on every core.
    pub fn numbers(&self, manifest: &Manifest) -> impl Iterator<Item = Option<usize>> {
        let mut chunks = manifest.files().flat_map(|(_, content)| &content.chunks);
        let next_batch = move || {
            let batch = Vec::from_iter(chunks.by_ref().take(LOOK_UPS_AT_ONCE));
            let numbers = batch.par_iter().with_min_len(4096).map(|chunk| self.number(chunk));
            Some(numbers.collect::<Vec<_>>()).filter(|numbers| !numbers.is_empty())
        };
        std::iter::from_fn(next_batch).flatten()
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

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use ridgeline_proof::Hash;
    use ridgeline_release::{Content, Entry, Node, placed};

    use super::*;

    #[test]
    fn look_ups_that_are_made_ahead_keep_the_order_of_the_slots() {
        let count = LOOK_UPS_AT_ONCE * 2 / 3;
        let chunks = Vec::from_iter((0..count).map(|n| Chunk::of(&(n % 1000).to_le_bytes())));
        let wanted = Wanted::new(Places::new([(PathBuf::new(), placed(&chunks[..500]))]));
        let node =
            Node::File { executable: false, content: Content { digest: Hash::ZERO, chunks } };
        let entries = [("a", node.clone()), ("b", Node::Folder), ("c", node)];
        let entries = entries.map(|(path, node)| Entry { path: path.into(), node });
        let manifest = Manifest::new(entries.into()).unwrap();
        let one_by_one = manifest.slots().map(|slot| wanted.number(&slot.chunk));
        assert!(wanted.numbers(&manifest).eq(one_by_one));
    }
}
