//! The chunks that patches are made from: those of a build on this disk, and downloaded ones.
//!
//! The latter may be a secret release's, decrypted. So they go in a file that has no name: no
//! other user can open it, and it ends with the process however that ends.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use foldhash::HashMap;
use ridgeline_install::{Error, Release};
use ridgeline_release::{Chunk, ChunkId, ChunkReader, Places, total_length};

use crate::limits::PROGRESS_STEP_BYTES;

/// Downloaded chunks.
pub(crate) struct Spool {
    folder: PathBuf,
    spooled: Mutex<Spooled>,
}

struct Spooled {
    file: File,
    offsets: HashMap<ChunkId, u64>,
}

impl Spool {
    /// An empty one, on the disk of `folder`.
    pub fn new(folder: &Path) -> io::Result<Arc<Self>> {
        let spooled = Spooled { file: tempfile::tempfile_in(folder)?, offsets: HashMap::default() };
        Ok(Arc::new(Self { folder: folder.to_owned(), spooled: Mutex::new(spooled) }))
    }

    /// Adds these chunks of `release`. `count` hears now and then how many of their bytes have come.
    pub async fn download(
        self: &Arc<Self>,
        release: &Release,
        chunks: &[Chunk],
        count: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<(), Error> {
        let (this, done, total) = (self.clone(), AtomicU64::new(0), total_length(chunks));
        let keep = move |chunk: &Chunk, bytes: &[u8]| {
            let more = bytes.len() as u64;
            let done = done.fetch_add(more, Ordering::Relaxed) + more;
            if done >= total || done % PROGRESS_STEP_BYTES < more {
                count(done);
            }
            this.add(chunk, bytes).map_err(|cause| Error::Disk { path: this.folder.clone(), cause })
        };
        release.download_chunks(chunks, keep).await
    }

    fn add(&self, chunk: &Chunk, bytes: &[u8]) -> io::Result<()> {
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
        self.spooled.lock().expect("nothing panics under the lock")
    }
}

pub(crate) struct Material<'a> {
    pub build: Places,
    pub downloaded: &'a Spool,
}

impl Material<'_> {
    pub fn has(&self, chunk: &Chunk) -> bool {
        self.build.has(chunk) || self.downloaded.lock().offsets.contains_key(&chunk.id())
    }

    /// The bytes of `chunks`, end to end. `None` if one of them is not where it should be.
    pub fn gather(&self, chunks: &[Chunk]) -> Option<Vec<u8>> {
        let mut reader = ChunkReader::default();
        let mut bytes = Vec::with_capacity(total_length(chunks) as usize);
        for chunk in chunks {
            match reader.find(&self.build, chunk) {
                Some(found) => bytes.extend_from_slice(found),
                None => bytes.extend(self.downloaded.read(chunk)?),
            }
        }
        Some(bytes)
    }
}
