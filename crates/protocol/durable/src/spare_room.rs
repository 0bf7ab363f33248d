//! Room on a disk that is set aside for work which must go on when that is full.

use std::fs::File;
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use ridgeline_proof::random_bytes;
use tempfile::NamedTempFile;

use crate::{folder_of, sync_folder};

/// The most that a file system rounds a small file up to, with room for its name.
const SLACK_BYTES: u64 = 16 << 10;

/// Whether a write has failed only because the disk, or the user's part of it, is full.
pub fn is_out_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// A file with no name, which only takes up room.
pub struct SpareRoom {
    folder: PathBuf,
    file: Option<File>,
    wanted_bytes: u64,
}

impl SpareRoom {
    /// It takes nothing until [`SpareRoom::top_up`].
    pub fn new(folder: PathBuf, wanted_bytes: u64) -> Self {
        Self { folder, file: None, wanted_bytes }
    }

    /// Takes as much of what it lacks as the disk has.
    pub fn top_up(&mut self) {
        if self.file.is_none() && self.wanted_bytes > 0 {
            self.file = tempfile::tempfile_in(&self.folder).ok();
        }
        let Some(file) = &mut self.file else { return };
        // Zeros would take no room on a file system that compresses.
        while file.seek(SeekFrom::End(0)).is_ok_and(|length| length < self.wanted_bytes)
            && file.write_all(&random_bytes::<4096>()).is_ok()
        {}
    }

    /// Gives up to so many bytes back to the disk.
    pub fn release(&mut self, bytes: u64) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        file.set_len(file.metadata()?.len().saturating_sub(bytes))
    }

    /// Replaces a file as [`crate::replace`] does, also on a full disk. Room is then free only for moments,
    /// and never during a sync, since other writers would take it.
    pub fn replace(&mut self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let write = || {
            let mut file = NamedTempFile::new_in(folder_of(path))?;
            file.write_all(bytes).map(|()| file)
        };
        let file = match write() {
            Err(error) if is_out_of_room(&error) => {
                self.release(bytes.len() as u64 + SLACK_BYTES)?;
                write()
            }
            written => written,
        };
        self.top_up();
        let file = file?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        self.top_up();
        sync_folder(folder_of(path))
    }
}
