//! Replacing a catalogue by one with other gaps, which is made beside it.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use ridgeline_durable::{folder_of, if_present, state_file, sync_folder};
use ridgeline_proof::catalogue::compaction::{Compaction, SignedCompaction};

use super::Catalogue;

/// The file that holds a catalogue's compaction, if it has one.
const FILE: &str = "compaction";
const FORMAT: u8 = 1;

/// The gaps are trusted as the file's checksum is: their signature was checked before it was written.
pub(super) fn read(folder: &Path) -> io::Result<Option<SignedCompaction>> {
    state_file::read(&folder.join(FILE), FORMAT)
}

/// Removes what a crash may have left beside `folder`.
pub(super) fn tidy(folder: &Path) -> io::Result<()> {
    [next(folder), old(folder)]
        .iter()
        .try_for_each(|it| if_present(fs::remove_dir_all(it)).map(drop))
}

fn next(folder: &Path) -> PathBuf {
    folder.with_added_extension("next")
}

fn old(folder: &Path) -> PathBuf {
    folder.with_added_extension("old")
}

impl Catalogue {
    /// Makes an empty catalogue beside this one, in place of any earlier successor.
    pub fn successor(&self, compaction: Option<&Compaction>) -> io::Result<Self> {
        self.drop_successor()?;
        let folder = next(folder_of(&self.synced_path));
        fs::create_dir(&folder)?;
        if let Some(compaction) = compaction {
            state_file::write(&folder.join(FILE), FORMAT, compaction.signed())?;
        }
        Self::open(&folder)
    }

    /// Gives back the room that an unfinished successor takes.
    pub fn drop_successor(&self) -> io::Result<()> {
        tidy(folder_of(&self.synced_path))
    }

    /// Moves the successor into this catalogue's folder. This one can still be read, but saves
    /// nothing more. A crash leaves one of the two, or none.
    pub fn give_way(&self, mut successor: Self) -> io::Result<Self> {
        successor.sync()?;
        let (_not_syncing, folder) = (self.synced_size.lock(), folder_of(&self.synced_path));
        fs::rename(folder, old(folder))?;
        if let Err(error) = fs::rename(next(folder), folder) {
            return fs::rename(old(folder), folder).and(Err(error));
        }
        self.is_replaced.store(true, Ordering::Relaxed);
        successor.synced_path = self.synced_path.clone();
        // The move is made, whatever comes of these. The next start tidies up.
        let _ = sync_folder(folder_of(folder)).and_then(|()| tidy(folder));
        Ok(successor)
    }
}
