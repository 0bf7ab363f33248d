//! Chunks that a hotfix takes from the install while a preload waits.
//!
//! A preloaded patch is of no use if one chunk of its source is missing, and without the secret nothing
//! says which those are. So they are kept while the disk still has them.

use std::io;

use ridgeline_proof::{Hash, codec};
use ridgeline_release::limits::{CHUNK_BYTES_MAX, RUN_BYTES_MAX};
use ridgeline_release::{Chunk, Places};

use super::log::{Blob, Log, Note};
use crate::base::files::sync_one;

/// The chunks of one list.
const LISTED_MAX: usize = RUN_BYTES_MAX as usize * 4 / CHUNK_BYTES_MAX;

impl Log {
    /// Keeps `chunks`, unless their `sources` are damaged. The caller holds the install's lock.
    pub fn spare(&self, chunks: &[Chunk], sources: &Places) -> io::Result<()> {
        for chunks in chunks.chunks(LISTED_MAX) {
            let Some(bytes) = sources.gather(chunks) else { continue };
            let list = codec::encode(chunks);
            let blob = Blob { digest: Hash::of(&list), length: list.len() as u64 };
            self.append(blob.digest, 0, &list)?;
            self.append(blob.digest, blob.length, &bytes)?;
            self.note(Note::Spared(blob))?;
        }
        sync_one(&self.path)
    }

    /// Each list that can be read, and its chunks.
    pub fn spared(&self) -> Vec<(Blob, Vec<Chunk>)> {
        let read = |list: Blob| {
            let (_, encoded) = self.read(list.digest, 0)?;
            let chunks: Vec<Chunk> = codec::decode(&encoded).ok()?;
            let is_sound = encoded.len() as u64 == list.length && chunks.len() <= LISTED_MAX;
            is_sound.then_some((list, chunks))
        };
        self.notes(|it| it.spared.clone()).into_iter().filter_map(read).collect()
    }
}
