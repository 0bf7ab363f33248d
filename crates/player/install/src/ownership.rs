//! Makes an install's files and folders. What root makes goes to the owner of the folder that holds it,
//! who could not otherwise update the install. Where that fails, as on a disk without owners, it stays root's.
//!
//! A thing is given away as it is made, and through its handle. So a kill leaves nothing of root's,
//! and a file of root's that the owner has moved or linked into the install is never given away.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

/// As [`File::create_new`].
pub(crate) fn create_file(path: &Path) -> io::Result<File> {
    #[cfg(unix)]
    if let Some(folder) = unix::UsersFolder::holding(path) {
        return folder.create_file();
    }
    File::create_new(path)
}

/// As [`fs::create_dir`].
pub(crate) fn create_folder(path: &Path) -> io::Result<()> {
    #[cfg(unix)]
    if let Some(folder) = unix::UsersFolder::holding(path) {
        return folder.create_folder();
    }
    fs::create_dir(path)
}

/// As [`fs::create_dir_all`].
pub(crate) fn create_folders(path: &Path) -> io::Result<()> {
    let is_missing = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.is_dir();
    for folder in Vec::from_iter(path.ancestors().take_while(is_missing)).into_iter().rev() {
        match create_folder(folder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists && folder.is_dir() => {}
            created => created?,
        }
    }
    Ok(())
}

/// Opens or makes a file, and keeps what it holds.
pub(crate) fn open_to_write(path: &Path) -> io::Result<File> {
    #[cfg(unix)]
    if let Some(folder) = unix::UsersFolder::holding(path) {
        match folder.create_file() {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            created => return created,
        }
    }
    File::options().write(true).create(true).truncate(false).open(path)
}

/// Whether to follow `link`, which leads out of the install at `root`. Whoever can put a link there could
/// otherwise have root change any folder. So root goes only to a folder of theirs.
#[cfg_attr(not(unix), expect(unused_variables))]
pub(crate) fn may_follow(root: &Path, link: &Path) -> io::Result<bool> {
    #[cfg(unix)]
    if rustix::process::geteuid().is_root() {
        use std::os::unix::fs::MetadataExt;

        let holder = ridgeline_durable::folder_of(link);
        let makers = [root.metadata()?, holder.metadata()?, link.symlink_metadata()?];
        let owner = link.metadata()?.uid();
        return Ok(makers.iter().all(|maker| maker.uid() == 0 || maker.uid() == owner));
    }
    Ok(true)
}

/// Windows gives a new file its folder's permissions, and needs none of this.
#[cfg(unix)]
mod unix {
    use std::ffi::OsStr;
    use std::fs::File;
    use std::io;
    use std::os::fd::OwnedFd;
    use std::path::Path;

    use ridgeline_durable::folder_of;
    use rustix::fs::{Dir, Gid, Mode, OFlags, Uid, fchown, fstat, mkdirat, open, openat};

    const FOLDER: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

    /// Another user's folder, in which root is to make `name`. It is kept open, so that no link that is
    /// made meanwhile can lead into a folder of someone else's.
    pub(super) struct UsersFolder<'a> {
        folder: OwnedFd,
        name: &'a OsStr,
        owner: Uid,
        group: Gid,
    }

    impl<'a> UsersFolder<'a> {
        /// `None` unless we are root, and the folder is not.
        pub fn holding(path: &'a Path) -> Option<Self> {
            let name = path.file_name().filter(|_| rustix::process::geteuid().is_root())?;
            let folder = open(folder_of(path), FOLDER, Mode::empty()).ok()?;
            let found = fstat(&folder).ok().filter(|found| found.st_uid != 0)?;
            let owner = Uid::from_raw(found.st_uid);
            Some(Self { folder, name, owner, group: Gid::from_raw(found.st_gid) })
        }

        pub fn create_file(&self) -> io::Result<File> {
            let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let file = openat(&self.folder, self.name, flags, Mode::from_raw_mode(0o666))?;
            self.give(&file);
            Ok(file.into())
        }

        pub fn create_folder(&self) -> io::Result<()> {
            mkdirat(&self.folder, self.name, Mode::from_raw_mode(0o777))?;
            let made = openat(&self.folder, self.name, FOLDER | OFlags::NOFOLLOW, Mode::empty())?;
            // The owner may have put another in its place. An empty one they could have replaced anyway.
            let is_empty = Dir::read_from(&made)?.all(|entry| {
                entry.is_ok_and(|entry| matches!(entry.file_name().to_bytes(), b"." | b".."))
            });
            if is_empty {
                self.give(&made);
            }
            Ok(())
        }

        fn give(&self, made: &OwnedFd) {
            let _ = fchown(made, Some(self.owner), Some(self.group));
        }
    }
}
