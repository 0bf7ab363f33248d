//! What Linux offers to make a long copy cheaper. Other systems do without.

use std::fs::File;
use std::io;
use std::ops::Range;
#[cfg(target_os = "linux")]
use std::os::fd::AsRawFd;
use std::path::Path;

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

/// Makes `to` share the blocks of a range of `from`, as XFS and btrfs can. Says whether it did.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "rustix clones only whole files")]
pub(super) fn reflink(from: &File, range: Range<u64>, to: &File, offset: u64) -> bool {
    let request = libc::file_clone_range {
        src_fd: from.as_raw_fd().into(),
        src_offset: range.start,
        src_length: range.end - range.start,
        dest_offset: offset,
    };
    // SAFETY: both descriptors are open, and `request` is what this call reads.
    unsafe { libc::ioctl(to.as_raw_fd(), libc::FICLONERANGE, &raw const request) == 0 }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn begin_sync(_: &File) {}

#[cfg(not(target_os = "linux"))]
pub(crate) fn check_written(path: &Path) -> io::Result<()> {
    crate::syncing::sync_one(path)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn reflink(_: &File, _: Range<u64>, _: &File, _: u64) -> bool {
    false
}
