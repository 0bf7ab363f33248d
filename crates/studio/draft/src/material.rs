//! The chunks that patches are made from: the new build's, and the downloaded ones of the old.
//!
//! The old ones may be a secret release's, decrypted. So they go in a file that has no name: no
//! other user can open it, and it ends with the process however that ends.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use foldhash::HashMap;
use ridgeline_release::{Chunk, ChunkId, ChunkReader, Places, total_length};

/// The old release's chunks.
pub(crate) struct Spool(Mutex<Spooled>);

struct Spooled {
    file: File,
    offsets: HashMap<ChunkId, u64>,
}

impl Spool {
    /// An empty one, on the disk of `folder`.
    pub fn new(folder: &Path) -> io::Result<Self> {
        let file = tempfile::tempfile_in(folder)?;
        Ok(Self(Mutex::new(Spooled { file, offsets: HashMap::default() })))
    }

    pub fn add(&self, chunk: &Chunk, bytes: &[u8]) -> io::Result<()> {
        let mut spooled = self.lock();
        let offset = spooled.file.seek(SeekFrom::End(0))?;
        spooled.file.write_all(bytes)?;
        spooled.offsets.insert(chunk.id(), offset);
        Ok(())
    }

    pub fn read(&self, chunk: &Chunk) -> Option<Vec<u8>> {
        let mut bytes = vec![0; chunk.length.into()];
        let mut spooled = self.lock();
        let offset = *spooled.offsets.get(&chunk.id())?;
        spooled.file.seek(SeekFrom::Start(offset)).ok()?;
        spooled.file.read_exact(&mut bytes).ok()?;
        drop(spooled);
        chunk.is(&bytes).then_some(bytes)
    }

    fn lock(&self) -> MutexGuard<'_, Spooled> {
        self.0.lock().expect("nothing panics under the lock")
    }
}

pub(crate) struct Material<'a> {
    pub build: Places,
    pub old: &'a Spool,
}

impl Material<'_> {
    pub fn has(&self, chunk: &Chunk) -> bool {
        self.build.has(chunk) || self.old.lock().offsets.contains_key(&chunk.id())
    }

    /// The bytes of `chunks`, end to end. `None` if one of them is not where it should be.
    pub fn gather(&self, chunks: &[Chunk]) -> Option<Vec<u8>> {
        let mut reader = ChunkReader::default();
        let mut bytes = Vec::with_capacity(total_length(chunks) as usize);
        for chunk in chunks {
            match reader.find(&self.build, chunk) {
                Some(found) => bytes.extend_from_slice(found),
                None => bytes.extend(self.old.read(chunk)?),
            }
        }
        Some(bytes)
    }
}
