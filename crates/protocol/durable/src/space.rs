//! How much can still be written to a folder.

use std::io;
use std::path::Path;

use rustix::fs::{Access, access, statvfs};

/// The bytes of a file system.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// What a process without privileges may still take.
    pub free: u64,
    /// Its size.
    pub total: u64,
}

/// The space where `folder` is. It fails if this process may not write there.
pub fn space(folder: &Path) -> io::Result<Space> {
    access(folder, Access::WRITE_OK)?;
    let found = statvfs(folder)?;
    // Some file systems in memory have no size.
    let bytes = |blocks| if found.f_blocks == 0 { u64::MAX / 2 } else { blocks * found.f_frsize };
    Ok(Space { free: bytes(found.f_bavail), total: bytes(found.f_blocks) })
}
