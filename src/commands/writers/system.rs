//! Asks the system whether a file is open for writing.

use std::fs::File;
use std::path::Path;

/// Whether a process of this host, in any container, can write to a file without opening it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
pub enum Writer {
    /// One can.
    Present,
    /// None can.
    Absent,
    /// None has it open, but overlayfs does not tell of one that has mapped it and closed it.
    MayHaveMapped,
    /// Linux tells only the file's owner and root, and knows nothing of other hosts' writers.
    Unknown,
}

#[cfg(target_os = "linux")]
fn is_on_overlayfs(file: &File) -> bool {
    const MAGIC: u32 = 0x794c_7630;
    rustix::fs::fstatfs(file).is_ok_and(|found| found.f_type as u32 == MAGIC)
}

/// Whether this kernel alone opens and dates the files of that file system.
#[cfg(target_os = "linux")]
pub fn is_on_local_disk(file: &File) -> bool {
    use ridgeline_durable::FileSystem;
    FileSystem::of(file) == FileSystem::Local
}

/// No file system of this system is known to be local.
#[cfg(all(unix, not(target_os = "linux")))]
pub fn is_on_local_disk(_: &File) -> bool {
    false
}

/// Asks about `file`, which is open for reading.
#[cfg(target_os = "linux")]
pub fn writer_of(file: &File, _: &Path) -> Writer {
    use ridgeline_durable::file_lease::{self, Barring};

    if !is_on_local_disk(file) {
        return Writer::Unknown;
    }
    match file_lease::take(file, Barring::Writers) {
        Ok(()) => file_lease::release(file),
        Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => return Writer::Present,
        Err(_) => return Writer::Unknown,
    }
    if is_on_overlayfs(file) { Writer::MayHaveMapped } else { Writer::Absent }
}

/// Asks about the file at `path`. Beside a writer, Windows refuses a reader that will not share with one.
#[cfg(windows)]
pub fn writer_of(_: &File, path: &Path) -> Writer {
    use std::os::windows::fs::OpenOptionsExt;

    const FILE_SHARE_READ: u32 = 1;
    const ERROR_SHARING_VIOLATION: i32 = 32;
    match File::options().read(true).share_mode(FILE_SHARE_READ).open(path) {
        Err(error) if error.raw_os_error() == Some(ERROR_SHARING_VIOLATION) => Writer::Present,
        _ => Writer::Absent,
    }
}

/// This system cannot tell whether a file is open for writing.
#[cfg(not(any(target_os = "linux", windows)))]
pub fn writer_of(_: &File, _: &Path) -> Writer {
    Writer::Unknown
}
