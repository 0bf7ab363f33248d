//! The chunks that patches are made from: those of a build on this disk, and downloaded ones.
//!
//! The latter may be a secret release's, decrypted. So they go in a file that has no name: no
//! other user can open it, and it ends with the process however that ends.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, RwLock};

use foldhash::HashMap;
use rayon::prelude::*;
use ridgeline_install::{Error, Release};
use ridgeline_release::{
    Chunk, ChunkId, ChunkReader, Manifest, Places, ReadAt, placed, total_length,
};

use crate::limits::PROGRESS_STEP_BYTES;

const NO_PANIC: &str = "nothing panics under the lock";

/// Chunks that were downloaded, or copied from an earlier build.
pub(crate) struct Spool {
    folder: PathBuf,
    file: File,
    /// Where each is. Whoever writes to the file holds this.
    offsets: RwLock<HashMap<ChunkId, u64>>,
}

impl Spool {
    /// An empty one, on the disk of `folder`.
    pub fn new(folder: &Path) -> io::Result<Arc<Self>> {
        let file = tempfile::tempfile_in(folder)?;
        Ok(Arc::new(Self { folder: folder.to_owned(), file, offsets: RwLock::default() }))
    }

    /// Adds those of the `chunks` of `manifest` that its files in `folder` still have. Gives the others. Blocks.
    pub fn copy(
        &self,
        (manifest, folder): (&Manifest, &Path),
        chunks: &[Chunk],
    ) -> io::Result<Vec<Chunk>> {
        let files = manifest.files().map(|(path, it)| (folder.join(path), placed(&it.chunks)));
        // To open a pipe would be to wait for ever.
        let places = Places::new(files.filter(|(path, _)| path.is_file()));
        let copy = |chunks: &[Chunk]| {
            let (mut reader, mut lacking) = (ChunkReader::default(), Vec::new());
            for chunk in chunks {
                match reader.find(&places, chunk) {
                    Some(bytes) => self.add(chunk, bytes)?,
                    None => lacking.push(*chunk),
                }
            }
            Ok(lacking)
        };
        Ok(chunks.par_chunks(1024).map(copy).collect::<io::Result<Vec<_>>>()?.concat())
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
        let mut offsets = self.offsets.write().expect(NO_PANIC);
        let offset = (&self.file).seek(SeekFrom::End(0))?;
        (&self.file).write_all(bytes)?;
        offsets.insert(chunk.id(), offset);
        Ok(())
    }

    pub fn read(&self, chunk: &Chunk) -> Option<Vec<u8>> {
        let mut bytes = vec![0; chunk.length.into()];
        let offsets = self.offsets.read().expect(NO_PANIC);
        ReadAt { file: &self.file, offset: *offsets.get(&chunk.id())? }
            .read_exact(&mut bytes)
            .ok()?;
        chunk.is(&bytes).then_some(bytes)
    }

    fn has(&self, chunk: &Chunk) -> bool {
        self.offsets.read().expect(NO_PANIC).contains_key(&chunk.id())
    }
}

pub(crate) struct Material<'a> {
    pub build: Places,
    pub downloaded: &'a Spool,
}

impl Material<'_> {
    pub fn has(&self, chunk: &Chunk) -> bool {
        self.build.has(chunk) || self.downloaded.has(chunk)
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
