//! Asks the system whether a file is open for writing.

use std::path::Path;

/// Whether any process of this host, in any container, has the file open for writing. `None` if that cannot
/// be told: Linux tells only the file's owner and root, and knows nothing of other hosts' writers.
#[cfg(target_os = "linux")]
pub fn has_writer(path: &Path) -> Option<bool> {
    use crate::FileSystem;
    use crate::file_lease::{self, Barring};

    let file = std::fs::File::open(path).ok()?;
    if FileSystem::of(&file) != FileSystem::Local {
        return None;
    }
    match file_lease::take(&file, Barring::Writers) {
        Ok(()) => {
            file_lease::release(&file);
            Some(false)
        }
        Err(error) => (error.kind() == std::io::ErrorKind::WouldBlock).then_some(true),
    }
}

/// Whether any process has the file open for writing. Windows then refuses a reader that will not share
/// it with writers.
#[cfg(windows)]
pub fn has_writer(path: &Path) -> Option<bool> {
    use std::os::windows::fs::OpenOptionsExt;

    const FILE_SHARE_READ: u32 = 1;
    const ERROR_SHARING_VIOLATION: i32 = 32;
    let opened = std::fs::File::options().read(true).share_mode(FILE_SHARE_READ).open(path);
    Some(opened.is_err_and(|error| error.raw_os_error() == Some(ERROR_SHARING_VIOLATION)))
}

/// This system cannot tell whether a file is open for writing.
#[cfg(not(any(target_os = "linux", windows)))]
pub fn has_writer(_: &Path) -> Option<bool> {
    None
}
