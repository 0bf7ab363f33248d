//! What the system knows of a file that no ordinary program can set, and the standard library does
//! not give on every system.

use std::fs::Metadata;
use std::path::Path;

#[cfg(windows)]
pub(crate) use self::system::names;
use crate::base::limits::COARSE_TIME_NANOS;

/// Equal for two paths that name one file, folder or link: its volume, and its number there.
pub(crate) type Identity = (u64, u64);

/// `None` if nothing is at `path`, or its disk does not number files.
pub(crate) fn identity(path: &Path) -> Option<Identity> {
    system::identity(path).filter(|&(_, number)| number != 0)
}

/// When the file at `path`, of which `found` was just read, last changed in any way. Unlike the time
/// of its last write, a tool cannot put that back. `None` if the disk keeps no such time.
pub(crate) fn changed(path: &Path, found: &Metadata) -> Option<i128> {
    system::changed(path, found).filter(|nanos| nanos % COARSE_TIME_NANOS != 0)
}

/// When a file was last written, on the scale of [`changed`].
pub(crate) fn written(found: &Metadata) -> i128 {
    system::written(found)
}

/// Whether a file has several names. Only where files have modes does that matter.
pub(crate) fn is_linked(found: &Metadata) -> bool {
    system::is_linked(found)
}

#[cfg(unix)]
mod system {
    use std::fs::Metadata;
    use std::os::unix::fs::MetadataExt;
    use std::path::Path;

    pub fn identity(path: &Path) -> Option<super::Identity> {
        path.symlink_metadata().ok().map(|found| (found.dev(), found.ino()))
    }

    pub fn changed(_: &Path, found: &Metadata) -> Option<i128> {
        Some(i128::from(found.ctime()) * 1_000_000_000 + i128::from(found.ctime_nsec()))
    }

    pub fn is_linked(found: &Metadata) -> bool {
        found.nlink() > 1
    }

    pub fn written(found: &Metadata) -> i128 {
        i128::from(found.mtime()) * 1_000_000_000 + i128::from(found.mtime_nsec())
    }
}

#[cfg(windows)]
#[expect(unsafe_code, reason = "the standard library's ways to these are unstable")]
mod system {
    use std::fs::{File, Metadata};
    use std::os::windows::fs::{MetadataExt, OpenOptionsExt};
    use std::os::windows::io::AsRawHandle;
    use std::path::Path;

    use windows_sys::Win32::Storage::FileSystem::{
        BY_HANDLE_FILE_INFORMATION, FILE_BASIC_INFO, FILE_FLAG_BACKUP_SEMANTICS,
        FILE_FLAG_OPEN_REPARSE_POINT, FILE_READ_ATTRIBUTES, FileBasicInfo,
        GetFileInformationByHandle, GetFileInformationByHandleEx,
    };

    pub fn identity(path: &Path) -> Option<super::Identity> {
        let found = information(&open(path)?)?;
        let number = u64::from(found.nFileIndexHigh) << 32 | u64::from(found.nFileIndexLow);
        Some((found.dwVolumeSerialNumber.into(), number))
    }

    /// How many names a file has.
    pub fn names(file: &File) -> Option<u32> {
        Some(information(file)?.nNumberOfLinks)
    }

    fn information(file: &File) -> Option<BY_HANDLE_FILE_INFORMATION> {
        let mut found = BY_HANDLE_FILE_INFORMATION::default();
        // SAFETY: the handle is open, and `found` is what the call fills.
        let result = unsafe { GetFileInformationByHandle(file.as_raw_handle(), &raw mut found) };
        (result != 0).then_some(found)
    }

    pub fn changed(path: &Path, _: &Metadata) -> Option<i128> {
        let (file, mut it) = (open(path)?, FILE_BASIC_INFO::default());
        let (handle, size) = (file.as_raw_handle(), size_of_val(&it) as u32);
        // SAFETY: the handle is open, and `it` is what this class fills, with its size.
        let result = unsafe {
            GetFileInformationByHandleEx(handle, FileBasicInfo, (&raw mut it).cast(), size)
        };
        (result != 0).then_some(i128::from(it.ChangeTime) * 100)
    }

    pub fn is_linked(_: &Metadata) -> bool {
        false
    }

    pub fn written(found: &Metadata) -> i128 {
        i128::from(found.last_write_time()) * 100
    }

    /// Opens a folder too, follows no link, and is in no other program's way.
    fn open(path: &Path) -> Option<File> {
        let flags = FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT;
        File::options().access_mode(FILE_READ_ATTRIBUTES).custom_flags(flags).open(path).ok()
    }
}

/// Differs between two paths if a rename cannot go from one to the other. A bind mount has its
/// source's device, so Linux is asked for the mount too. Windows shows its mount points as links.
#[cfg_attr(not(unix), expect(unused_variables))]
pub(crate) fn mount_of(path: &Path) -> Option<(u64, u64)> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};
        if let Ok(it) = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID) {
            return Some((makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_mnt_id));
        }
    }
    #[cfg(unix)]
    return Some((std::os::unix::fs::MetadataExt::dev(&path.metadata().ok()?), 0));
    #[cfg(not(unix))]
    None
}
