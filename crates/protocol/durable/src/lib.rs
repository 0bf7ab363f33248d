//! What every crate that keeps files shares: changes that survive a power cut, and a way to wait
//! for the disk without holding up other tasks.
//!
//! It trusts a sync that succeeds. It does not trust a [`state_file`] to come back as written.

#[cfg(unix)]
mod cached_file;
mod destination;
#[cfg(target_os = "linux")]
pub mod file_lease;
#[cfg(target_os = "linux")]
mod file_system;
pub mod other_users;
mod panics;
mod reads;
#[cfg(target_os = "linux")]
pub mod seal;
#[cfg(target_os = "linux")]
mod space;
mod spare_room;
pub mod state_file;

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use tempfile::NamedTempFile;

#[cfg(unix)]
pub use crate::cached_file::CachedFile;
pub use crate::destination::Destination;
#[cfg(target_os = "linux")]
pub use crate::file_system::FileSystem;
pub use crate::panics::{catch_panic, panic_is_caught};
pub use crate::reads::{longest_read, timed_read};
#[cfg(target_os = "linux")]
pub use crate::space::{Space, space};
pub use crate::spare_room::{SpareRoom, is_out_of_room};

/// Makes `file` the one at `path`, which is in the same folder. After a crash, `path` has the old
/// bytes or the new.
pub fn replace(path: &Path, file: NamedTempFile) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_folder(folder_of(path))
}

/// Whether a write waits for the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syncing {
    /// After a crash, the file has the old bytes or the new.
    Wait,
    /// After a crash, it may be damaged.
    Skip,
}

/// Replaces a file that can be made again, and that many processes may write. It writes under one
/// fixed name, so what a kill leaves is replaced by the next write. If another process is writing
/// the file, that one's bytes stand.
pub fn replace_cached(path: &Path, bytes: &[u8], syncing: Syncing) -> io::Result<()> {
    fs::create_dir_all(folder_of(path))?;
    let lock = path.with_added_extension("lock");
    // Another user may have made it.
    let lock =
        File::options().append(true).create(true).open(&lock).or_else(|_| File::open(&lock))?;
    if matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) {
        return Ok(());
    }
    let unfinished = path.with_added_extension("tmp");
    if_present(fs::remove_file(&unfinished))?;
    let mut file = File::create_new(&unfinished)?;
    file.write_all(bytes)?;
    if syncing == Syncing::Wait {
        file.sync_all()?;
    }
    let renamed = fs::rename(unfinished, path);
    // A process that is just being started has a copy of the descriptor.
    let _ = lock.unlock();
    renamed
}

/// The folder that holds `path`: `.` for a bare name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the names in a folder durable. Only Unix can open a folder to do so.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(folder)?.sync_all() } else { Ok(()) }
}

/// As [`sync_folder`], for a player's disk. That may be unable to sync a folder, or the folder may only be written to.
pub fn sync_folder_if_able(folder: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    match sync_folder(folder) {
        Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | Unsupported) => {
            Ok(())
        }
        synced => synced,
    }
}

/// Has the next reads of a file that was just synced come from the disk. Linux keeps bytes that it has
/// failed to write in its cache, and tells only one sync of that.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn forget_cached(file: &File) {
    // It fails only for what has no cache.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

/// Turns "there is no such file" into `None`.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(feature = "testing")]
thread_local! {
    /// Set by a simulation, whose runs must not depend on how threads are scheduled.
    pub static SINGLE_THREADED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Whether disk work must stay on this thread. Only a simulation says so.
pub fn is_single_threaded() -> bool {
    #[cfg(feature = "testing")]
    return SINGLE_THREADED.get();
    #[cfg(not(feature = "testing"))]
    false
}

/// Starts disk or hashing work at once, off the runtime's threads. A panic in it is passed on.
pub fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    let task = match is_single_threaded() {
        true => tokio::spawn(async { work() }),
        false => tokio::task::spawn_blocking(work),
    };
    async {
        match task.await.map_err(|failed| failed.try_into_panic()) {
            Ok(value) => value,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and is about to drop the caller too.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}
