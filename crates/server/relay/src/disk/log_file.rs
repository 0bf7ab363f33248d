//! One of the disk cache's files, open for reading.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use ridgeline_durable::CachedFile;
use ridgeline_proof::limits::SEGMENT_BYTES;

use crate::limits::{LARGE_BYTES_MIN, PAGE_BYTES};

/// What is written or read is in the memory cache too, so a copy in the page cache would only cost
/// time and memory. A file system that refuses direct I/O gets the ordinary kind.
pub const DIRECT: i32 = rustix::fs::OFlags::DIRECT.bits() as i32;

pub struct LogFile {
    /// For proofs and small files, which do not lie on whole pages.
    cached: CachedFile,
    direct: Option<Arc<File>>,
}

/// Whole pages of a file that is open for direct I/O.
pub struct Pages {
    pub file: Arc<File>,
    pub offset: u64,
    pub bytes: usize,
}

impl LogFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let cached = CachedFile::from(File::open(path)?);
        let direct = File::options().read(true).custom_flags(DIRECT).open(path);
        Ok(Self { direct: direct.ok().filter(|_| !cached.is_in_memory()).map(Arc::new), cached })
    }

    /// The whole segments among `bytes` at `offset`, if there are any and they can be read directly.
    pub fn pages(&self, offset: u64, bytes: usize) -> Option<Pages> {
        let bytes = bytes / SEGMENT_BYTES * SEGMENT_BYTES;
        let is_aligned = bytes > 0 && offset.is_multiple_of(PAGE_BYTES as u64);
        Some(Pages { file: self.direct.clone().filter(|_| is_aligned)?, offset, bytes })
    }

    /// As [`CachedFile::read_exact_at`]. Whole pages go from the disk straight into `into`.
    pub fn read_exact_at(&self, into: &mut [u8], offset: u64, wait: bool) -> io::Result<()> {
        let is_aligned = (into.as_ptr().addr() | offset as usize).is_multiple_of(PAGE_BYTES);
        let is_worth_it = into.len() >= LARGE_BYTES_MIN / 2;
        let Some(direct) = self.direct.as_ref().filter(|_| is_aligned && is_worth_it) else {
            return self.cached.read_exact_at(into, offset, wait);
        };
        if !wait {
            return Err(ErrorKind::WouldBlock.into());
        }
        let pages = into.len() / PAGE_BYTES * PAGE_BYTES;
        let done = match direct.read_exact_at(&mut into[..pages], offset) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => 0,
            read => read.map(|()| pages)?,
        };
        self.cached.read_exact_at(&mut into[done..], offset + done as u64, true)
    }
}
