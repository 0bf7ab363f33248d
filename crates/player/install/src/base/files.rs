//! Single steps on files that every layer takes.

use std::fs::{self, File};
use std::io::{self, Write};
#[cfg(target_os = "linux")]
use std::os::fd::AsRawFd;
use std::path::Path;

use ridgeline_durable::{folder_of, if_present, sync_folder_if_able};
use ridgeline_proof::Hash;

use crate::base::error::{Error, at};
use crate::base::names::UNFINISHED;

/// The free bytes on the disk that holds `folder`, or would. Some disks cannot say, or say that they
/// have no size. A write will tell if one of those is full.
pub(crate) fn free_space(folder: &Path) -> u64 {
    let space =
        folder.ancestors().find(|path| path.exists()).and_then(|path| fs4::statvfs(path).ok());
    space.filter(|space| space.total_space() > 0).map_or(u64::MAX, |space| space.available_space())
}

/// Makes an empty file with the umask's mode. One that is there may be another user's, so it goes.
pub(crate) fn create_anew(path: &Path) -> io::Result<File> {
    if_present(fs::remove_file(path))?;
    File::create_new(path)
}

/// Opens or makes a file, and keeps what it holds.
pub(crate) fn open_to_write(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).open(path)
}

pub(crate) fn write_synced(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = create_anew(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

/// After a crash, `path` has the old bytes or the new. The caller must hold the install's lock.
pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    let unfinished = path.with_file_name(UNFINISHED);
    let replaced = write_synced(&unfinished, bytes).and_then(|()| fs::rename(&unfinished, path));
    if replaced.is_err() {
        let _ = fs::remove_file(&unfinished);
    }
    replaced.and_then(|()| sync_folder_if_able(folder_of(path))).map_err(at(path))
}

/// Reads a file to its end.
pub(crate) fn digest(file: impl io::Read) -> io::Result<Hash> {
    Ok(blake3::Hasher::new().update_reader(file)?.finalize().into())
}

/// Makes a symbolic link and reads it back, since Wine reports success and makes none.
#[cfg_attr(unix, expect(unused_variables))]
pub(crate) fn make_link(target: &str, path: &Path, to_folder: bool) -> io::Result<()> {
    #[cfg(unix)]
    std::os::unix::fs::symlink(target, path)?;
    #[cfg(windows)]
    match to_folder {
        true => std::os::windows::fs::symlink_dir(target.replace('/', "\\"), path)?,
        false => std::os::windows::fs::symlink_file(target.replace('/', "\\"), path)?,
    }
    path.read_link()
        .map(drop)
        .map_err(|cause| io::Error::other(format!("the system made no link: {cause}")))
}

/// Whether `path` is on overlayfs, as in a container's image.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub(crate) fn is_layered(path: &Path) -> bool {
    #[cfg(target_os = "linux")]
    {
        /// `OVERLAYFS_SUPER_MAGIC` in `linux/magic.h`.
        const OVERLAYFS: rustix::fs::FsWord = 0x794c_7630;
        rustix::fs::statfs(path).is_ok_and(|disk| disk.f_type == OVERLAYFS)
    }
    #[cfg(not(target_os = "linux"))]
    false
}

/// Windows syncs only what is open for writing.
pub(crate) fn sync_one(file: &Path) -> io::Result<()> {
    File::options().read(true).write(cfg!(windows)).open(file)?.sync_all()
}

/// Has the disk begin on what has been written, so that the sync at the end finds little to do.
/// That sync reports any failure.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "rustix has no sync_file_range")]
pub(crate) fn begin_sync(file: &File) {
    // SAFETY: the descriptor is open, and the call takes no pointer.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Fails if a write of the file has failed, once its whole disk is synced. That sync says nothing of it
/// before Linux 5.8, nor if another program's sync has been told first.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "rustix has no sync_file_range")]
pub(crate) fn check_written(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    let wait = libc::SYNC_FILE_RANGE_WAIT_BEFORE;
    // SAFETY: the descriptor is open, and the call takes no pointer.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, wait) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn begin_sync(_: &File) {}

#[cfg(not(target_os = "linux"))]
pub(crate) fn check_written(path: &Path) -> io::Result<()> {
    sync_one(path)
}
