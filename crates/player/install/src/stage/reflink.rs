//! Shares blocks between files, where Linux can. Other systems copy them.

use std::fs::File;
use std::ops::Range;
#[cfg(target_os = "linux")]
use std::os::fd::AsRawFd;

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
pub(super) fn reflink(_: &File, _: Range<u64>, _: &File, _: u64) -> bool {
    false
}
