//! The hidden file in which a download gathers, and which takes the real name only when complete.

mod privacy;

use std::ffi::OsStr;
use std::fs::{self, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ridgeline_durable::{
    Destination, blocking, folder_of, forget_cached, if_present, sync_folder_if_able,
};
use ridgeline_proof::{Hash, Time};
use same_file::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::privacy::{Finding, Stage};
use crate::Turn;
use crate::limits::LOCK_WAIT_MAX;

/// A download's hidden file, locked against other downloads to the same place.
///
/// Dropping it leaves the file for the next attempt, which must check whatever it keeps.
#[derive(Debug)]
pub struct Part {
    handle: Handle,
    path: PathBuf,
    target: Arc<Destination>,
    _turn: Arc<Turn>,
}

impl Part {
    /// Opens the hidden file beside `target`, with what an earlier attempt left in it. A link is
    /// written through, as any other program would. The caller keeps the guard until its call ends.
    pub async fn open(target: &Path) -> io::Result<(Arc<Self>, DropGuard)> {
        let (target, cancelled) = (target.to_owned(), CancellationToken::new());
        let turn = Arc::new(Turn::wait(&target, &cancelled).await);
        let call = cancelled.drop_guard();
        Ok((Arc::new(blocking(move || Self::lock(&target, &turn)).await?), call))
    }

    /// Whether an earlier attempt has left bytes for `target`.
    pub(crate) fn is_begun(target: &Path) -> bool {
        let Ok(destination) = Destination::of(target) else { return false };
        let target = destination.path();
        let hidden = target.file_name().map(|name| target.with_file_name(hidden_name(name)));
        hidden.is_some_and(|path| path.metadata().is_ok_and(|found| found.len() > 0))
    }

    fn lock(target: &Path, turn: &Arc<Turn>) -> io::Result<Self> {
        let names_folder = |path: &Path| {
            path.to_string_lossy().ends_with(std::path::is_separator) || path.is_dir()
        };
        let destination = Arc::new(Destination::of(target)?);
        if names_folder(target) || names_folder(destination.path()) {
            return Err(io::Error::other("it names a folder, not a file"));
        }
        let target = destination.path();
        let name = target.file_name().filter(|_| !target.exists() || target.is_file());
        let name = name.ok_or_else(|| io::Error::other("it is not a regular file"))?;
        let path = target.with_file_name(hidden_name(name));
        let began = Time::now();
        loop {
            if let Some((file, finding)) = privacy::open(&path, target)? {
                let (handle, target) = (Handle::from_file(file)?, destination.clone());
                let part = Self { handle, path: path.clone(), target, _turn: turn.clone() };
                // On a disk that has no locks, there is no telling.
                let is_taken = matches!(part.file().try_lock(), Err(TryLockError::WouldBlock));
                if !is_taken && part.is_in_place()? {
                    if finding == Finding::Private {
                        privacy::inherit(part.file(), part.target.path(), Stage::Gathering)?;
                        return part.settle().map(|()| part);
                    }
                    privacy::remove(&path)?;
                }
            }
            if Time::now() - began > LOCK_WAIT_MAX {
                return Err(io::Error::other("another download is writing it"));
            }
            std::thread::sleep(LOCK_WAIT_MAX / 100);
        }
    }

    /// The file, for reading and writing.
    pub fn file(&self) -> &fs::File {
        self.handle.as_file()
    }

    /// Cuts it to `length` bytes, and puts those on the disk.
    pub async fn sync(self: &Arc<Self>, length: u64) -> io::Result<()> {
        let part = self.clone();
        blocking(move || part.file().set_len(length).and_then(|()| part.sync_or_delete())).await
    }

    /// A second sync would succeed without writing the bytes that the first has lost.
    fn sync_or_delete(&self) -> io::Result<()> {
        self.file().sync_all().inspect_err(|_| self.abandon(false))
    }

    /// Makes what an earlier attempt has left read as the disk has it.
    fn settle(&self) -> io::Result<()> {
        let file = self.file();
        if file.metadata()?.len() > 0 && file.sync_all().is_err() {
            file.set_len(0)?;
        }
        forget_cached(file);
        Ok(())
    }

    /// Makes it the target, also after a power cut, once it is synced. This short step blocks, since
    /// on another thread it could outlive a cancelled call.
    pub fn commit(&self) -> io::Result<()> {
        if !self.is_in_place()? {
            return Err(io::Error::other("its partial file was deleted during the download"));
        }
        privacy::inherit(self.file(), self.target.path(), Stage::Complete)?;
        fs::rename(&self.path, self.target.path())?;
        sync_folder_if_able(folder_of(&self.path))
    }

    /// Deletes it after a failure, unless it holds something and another attempt `can_resume`.
    pub fn abandon(&self, can_resume: bool) {
        let is_useful = can_resume && !self.file().metadata().is_ok_and(|it| it.len() == 0);
        if !is_useful && self.is_in_place().unwrap_or(false) {
            // The download's failure is the one to report.
            let _ = fs::remove_file(&self.path);
        }
    }

    /// Whether its name still leads to it. The lock's last holder may have renamed or deleted it.
    fn is_in_place(&self) -> io::Result<bool> {
        Ok(if_present(Handle::from_path(&self.path))?.is_some_and(|named| named == self.handle))
    }
}

/// A hash, because the name itself may be as long as the disk allows.
fn hidden_name(name: &OsStr) -> String {
    format!(".ridgeline-{:.16}.part", Hash::of(name.as_encoded_bytes()))
}
