//! Opens a file that no other program has open or mapped, and that has no other name.
//!
//! Only such a file may be changed in place, and only replacing such a file frees its room. Linux and
//! Windows can say so of their own disks. Elsewhere no file counts as one.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Instant;

use crate::base::limits::OPENER_WAIT_MAX;
use crate::base::volume::Volume;

/// Whether the system knows of every program that has the file at `path` open.
#[cfg(target_os = "linux")]
pub(crate) fn are_openers_seen(path: &Path, volume: &Volume) -> bool {
    use ridgeline_durable::{FileSystem, folder_of};
    match File::open(folder_of(path)).map(|folder| FileSystem::of(&folder)) {
        Ok(FileSystem::Local) => true,
        // The kernel may take each spelling for another file.
        Ok(FileSystem::FuseOnDevice) => !volume.ignores_case(),
        Ok(FileSystem::Other) | Err(_) => false,
    }
}

/// A file server need not tell Windows of its own programs.
#[cfg(not(target_os = "linux"))]
pub(crate) fn are_openers_seen(path: &Path, _: &Volume) -> bool {
    let is_remote = |real: &Path| real.to_string_lossy().starts_with(r"\\?\UNC\");
    cfg!(windows) && path.canonicalize().is_ok_and(|real| !is_remote(&real))
}

/// Until it is dropped, a program that opens the file waits on Linux, and is refused on Windows.
/// So this process must not open it again either.
pub(crate) struct Exclusive {
    file: File,
    /// When nobody was last seen to wait.
    undisturbed: Instant,
}

impl Exclusive {
    /// Opens it to read and write. `None` if it is in use, or if that cannot be ruled out.
    pub fn open(path: &Path) -> Option<Self> {
        let undisturbed = Instant::now();
        Some(Self { file: system::open(path)?, undisturbed })
    }

    /// The file, for one short read or write. Fails once a program that waits may soon be let in.
    pub fn file(&mut self) -> io::Result<&File> {
        let now = Instant::now();
        if system::is_undisturbed(&self.file) {
            self.undisturbed = now;
        } else if self.undisturbed.elapsed() > OPENER_WAIT_MAX {
            return Err(io::Error::other(
                "another program has opened it; close the game and try again",
            ));
        }
        Ok(&self.file)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }
}

impl Drop for Exclusive {
    fn drop(&mut self) {
        system::release(&self.file);
    }
}

#[cfg(target_os = "linux")]
pub(crate) mod system {
    use std::fs::File;
    use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
    use std::path::Path;
    use std::sync::Arc;
    use std::thread;

    use ridgeline_durable::FileSystem;
    use ridgeline_durable::file_lease::{self, Barring};
    pub use ridgeline_durable::file_lease::{is_undisturbed, release};

    use crate::base::limits::OPENERS_CHECKED_EVERY;

    /// The kernel grants a write lease only on a file that nothing else has open, and a mapping keeps
    /// its file open.
    pub fn open(path: &Path) -> Option<File> {
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        let file = File::options().read(true).write(true).custom_flags(flags).open(path).ok()?;
        file.metadata().ok().filter(|found| found.is_file() && found.nlink() == 1)?;
        if FileSystem::of(&file) == FileSystem::Other {
            return None;
        }
        file_lease::take(&file, Barring::Everyone).ok()?;
        Some(file)
    }

    /// As [`open`], but a program that opens the file is soon let in. It is disturbed from then on.
    pub fn open_as_only_writer(path: &Path) -> Option<Arc<File>> {
        let file = Arc::new(open(path)?);
        let watched = Arc::downgrade(&file);
        let let_in = move || {
            while watched.upgrade().is_some_and(|file| is_undisturbed(&file)) {
                thread::sleep(OPENERS_CHECKED_EVERY);
            }
            if let Some(file) = watched.upgrade() {
                release(&file);
            }
        };
        thread::Builder::new().spawn(let_in).ok().map(|_| file)
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) mod system {
    use std::fs::File;
    use std::path::Path;
    use std::sync::Arc;

    #[cfg(windows)]
    pub fn open(path: &Path) -> Option<File> {
        use std::os::windows::fs::OpenOptionsExt;
        let file = File::options().read(true).write(true).share_mode(0).open(path).ok()?;
        Some(file).filter(|file| crate::base::inode::names(file) == Some(1))
    }

    #[cfg(not(windows))]
    pub fn open(_: &Path) -> Option<File> {
        None
    }

    #[cfg(windows)]
    pub fn open_as_only_writer(path: &Path) -> Option<Arc<File>> {
        use std::os::windows::fs::OpenOptionsExt;

        use windows_sys::Win32::Storage::FileSystem::{FILE_SHARE_DELETE, FILE_SHARE_READ};
        let sharing = FILE_SHARE_READ | FILE_SHARE_DELETE;
        File::options().read(true).write(true).share_mode(sharing).open(path).ok().map(Arc::new)
    }

    #[cfg(not(windows))]
    pub fn open_as_only_writer(_: &Path) -> Option<Arc<File>> {
        None
    }

    pub fn release(_: &File) {}

    pub fn is_undisturbed(_: &File) -> bool {
        true
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    #[expect(unsafe_code, reason = "it maps a file")]
    fn a_file_that_is_open_mapped_or_linked_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("pack");
        fs::write(&path, "pack").unwrap();
        let is_free = || Exclusive::open(&path).is_some();
        assert!(is_free());

        let open = File::open(&path).unwrap();
        assert!(!is_free());
        // SAFETY: the kernel picks the address, and nothing reads it.
        let mapped = unsafe {
            libc::mmap(
                std::ptr::null_mut(),
                4,
                libc::PROT_READ,
                libc::MAP_PRIVATE,
                open.as_raw_fd(),
                0,
            )
        };
        drop(open);
        assert!(!is_free() || crate::base::files::is_layered(&path));
        // SAFETY: it was mapped above.
        assert_eq!(unsafe { libc::munmap(mapped, 4) }, 0);
        assert!(is_free());

        fs::hard_link(&path, folder.path().join("backup")).unwrap();
        assert!(!is_free());
    }

    #[test]
    fn a_program_that_opens_the_file_meanwhile_waits_and_sees_only_the_result() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("pack");
        fs::write(&path, "old").unwrap();
        let mut pack = Exclusive::open(&path).unwrap();
        let game = std::thread::spawn(move || fs::read(path).unwrap());
        while system::is_undisturbed(&pack.file) {
            std::thread::yield_now();
        }
        crate::base::sections::write_at(&pack.file, 0, b"new").unwrap();
        pack.undisturbed -= 2 * OPENER_WAIT_MAX;
        assert!(pack.file().is_err());
        drop(pack);
        assert_eq!(game.join().unwrap(), b"new");
    }
}
