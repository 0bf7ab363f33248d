//! A source that is opened once, so that the file which was checked is the one that is published.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ridgeline_proof::Hash;
use ridgeline_release::{ReadAt, Stamp, open_file_digest};

use crate::Error;
use crate::item::{regular, unreadable};

/// A regular file, and how it looked when it was opened. [`Publisher::check`](crate::Publisher::check)
/// makes an item of it.
#[derive(Clone, Debug)]
pub struct Opened {
    file: Arc<File>,
    path: PathBuf,
    /// Whether `path` leads to it, and is not just what it is called.
    is_at_path: bool,
    stamp: Stamp,
}

impl Opened {
    /// Opens a path that the user gave, and so follows its links. Blocks.
    pub fn at(path: &Path) -> Result<Self, Error> {
        open(path).and_then(|file| Self::new(file, path.into())).map_err(unreadable(path))
    }

    /// Opens a file that another program has put in `folder`. It follows no link in `relative`, since
    /// that program must not choose among the files that we can read. Blocks.
    pub fn beneath(folder: &Path, relative: &str) -> Result<Self, Error> {
        let path = folder.join(relative);
        let file = match relative.split('/').any(|part| ["", ".."].contains(&part)) {
            true => Err(io::Error::other("it is not inside its folder")),
            false => open_beneath(folder, relative),
        };
        file.and_then(|file| Self::new(file, path.clone())).map_err(unreadable(&path))
    }

    /// Takes a file that is in no folder. Messages call it by `label`.
    pub fn unlinked(file: File, label: &str) -> io::Result<Self> {
        Ok(Self { is_at_path: false, ..Self::new(file, label.into())? })
    }

    fn new(file: File, path: PathBuf) -> io::Result<Self> {
        let stamp = Stamp::of(&regular(file.metadata()?)?);
        Ok(Self { file: Arc::new(file), path, is_at_path: true, stamp })
    }

    /// The open file.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// Where it was opened.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// How it looked then.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// Whether nothing shows that it has been written to since, or that another has its path. Blocks.
    pub fn is_unchanged(&self) -> Result<bool, Error> {
        let at_path = self.is_at_path.then(|| fs::metadata(&self.path));
        for now in at_path.into_iter().chain([self.file.metadata()]) {
            if !self.stamp.is_like(&Stamp::of(&now.map_err(unreadable(self.path()))?)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(crate) fn read_from(&self, offset: u64) -> ReadAt<'_> {
        ReadAt { file: &self.file, offset }
    }

    /// Blocks.
    pub(crate) fn digest(&self) -> Result<Hash, Error> {
        open_file_digest(&self.file, self.stamp.length).map_err(unreadable(self.path()))
    }
}

fn is_a_link() -> io::Error {
    io::Error::other("it is or lies behind a symbolic link, and those are not followed")
}

/// Without `NONBLOCK`, opening a pipe waits for a writer. It changes no read of a regular file.
#[cfg(unix)]
fn flags() -> rustix::fs::OFlags {
    use rustix::fs::OFlags;
    OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOCTTY
}

#[cfg(unix)]
fn open(path: &Path) -> io::Result<File> {
    Ok(patiently(|| rustix::fs::open(path, flags(), rustix::fs::Mode::empty()))?.into())
}

/// Waits while a file server gives up its lease on the file. By default Linux allows it 45 s.
#[cfg(unix)]
fn patiently<T>(open: impl Fn() -> rustix::io::Result<T>) -> rustix::io::Result<T> {
    use std::time::{Duration, Instant};

    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match open() {
            Err(rustix::io::Errno::WOULDBLOCK) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(10));
            }
            opened => return opened,
        }
    }
}

#[cfg(unix)]
fn open_beneath(folder: &Path, relative: &str) -> io::Result<File> {
    use rustix::fs::{Mode, OFlags, openat};

    let mut reached = open(folder)?;
    for part in relative.split('/') {
        reached =
            match patiently(|| openat(&reached, part, flags() | OFlags::NOFOLLOW, Mode::empty())) {
                Err(rustix::io::Errno::LOOP) => return Err(is_a_link()),
                opened => opened?.into(),
            };
    }
    Ok(reached)
}

#[cfg(windows)]
fn open(path: &Path) -> io::Result<File> {
    File::open(path)
}

/// Each folder on the way is held open, so that nobody can put a link in its place meanwhile.
#[cfg(windows)]
fn open_beneath(folder: &Path, relative: &str) -> io::Result<File> {
    use std::os::windows::fs::OpenOptionsExt;

    const FILE_SHARE_READ_AND_WRITE: u32 = 3;
    const FILE_FLAG_BACKUP_SEMANTICS: u32 = 0x0200_0000;
    const FILE_FLAG_OPEN_REPARSE_POINT: u32 = 0x0020_0000;
    let mut options = File::options();
    options.read(true).share_mode(FILE_SHARE_READ_AND_WRITE);
    options.custom_flags(FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT);
    let mut path = folder.to_owned();
    let mut held = Vec::new();
    for part in relative.split('/') {
        path.push(part);
        held.push(options.open(&path)?);
        if fs::symlink_metadata(&path)?.is_symlink() {
            return Err(is_a_link());
        }
    }
    open(&path)
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_file_servers_lease_is_waited_out() {
        use ridgeline_durable::file_lease::{self, Barring};

        let served = tempfile::NamedTempFile::new().unwrap();
        file_lease::take(served.as_file(), Barring::Everyone).unwrap();
        std::thread::scope(|scope| {
            let opening = scope.spawn(|| Opened::at(served.path()));
            while file_lease::is_undisturbed(served.as_file()) {
                std::thread::yield_now();
            }
            file_lease::release(served.as_file());
            opening.join().unwrap().unwrap();
        });
    }

    #[test]
    fn a_link_that_takes_a_files_place_is_not_read() {
        let folder = tempfile::tempdir().unwrap();
        let [replay, key, link] = ["replay", "key", "link"].map(|name| folder.path().join(name));
        fs::write(&replay, "a replay").unwrap();
        fs::write(&key, "a key").unwrap();
        symlink(&key, &link).unwrap();
        let opened = Opened::beneath(folder.path(), "replay").unwrap();
        assert!(opened.is_unchanged().unwrap());
        fs::rename(link, replay).unwrap();
        assert_eq!(io::read_to_string(opened.read_from(2)).unwrap(), "replay");
        assert!(!opened.is_unchanged().unwrap());
        let refused = Opened::beneath(folder.path(), "replay").unwrap_err();
        assert!(refused.to_string().contains("symbolic link"), "{refused}");
    }
}
