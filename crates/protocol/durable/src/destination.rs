//! Where a file that the user has named is really written.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::folder_of;
use crate::other_users::{Way, is_planted, is_root};

/// A path with its links resolved. If the process is root, no other user can make it lead elsewhere.
#[derive(Debug)]
pub struct Destination {
    path: PathBuf,
    /// The path may lead through this handle.
    folder: Option<File>,
}

impl Destination {
    /// A link is written through, as any other program would. But root refuses one that another user may have made.
    pub fn of(path: &Path) -> io::Result<Self> {
        if !is_root() {
            return Ok(Self { path: follow(path)?, folder: None });
        }
        let way = Way::to(path)?;
        if let Some(link) = &way.doubtful_link {
            return Err(io::Error::other(format!(
                "another user may have made the link {}, so root does not follow it; \
                 give the real path, or run this as that user",
                link.display()
            )));
        }
        if way.missing > 1 {
            return Err(io::Error::new(io::ErrorKind::NotFound, "its folder does not exist"));
        }
        if way.can_be_swapped() {
            return Self::in_open_folder(&way.real);
        }
        Ok(Self { path: way.real, folder: None })
    }

    /// The path to use, for as long as this lives.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Opens the device or pipe at `path` for writing, unless another user has put it there.
    pub fn open_device(path: &Path) -> io::Result<File> {
        let mut options = File::options();
        options.write(true);
        // A pipe with no name is reached only by a link in /proc, which leads to no path.
        let named = if is_root() { Some(Self::of(path)?) } else { Self::of(path).ok() };
        let named = named.filter(|it| it.folder.is_some() || !it.path.starts_with("/proc"));
        let Some(named) = named else { return options.open(path) };
        #[cfg(unix)]
        {
            use std::os::unix::fs::OpenOptionsExt;
            options.custom_flags(rustix::fs::OFlags::NOFOLLOW.bits().cast_signed());
        }
        let device = options.open(if cfg!(unix) { named.path() } else { path })?;
        if device.metadata().is_ok_and(|found| is_planted(named.path(), &found)) {
            return Err(io::Error::other(
                "it is another user's pipe, in a folder that others may write",
            ));
        }
        Ok(device)
    }

    /// Opens the folder of `real` step by step, following no link, and reaches it by that handle from then on.
    #[cfg(target_os = "linux")]
    fn in_open_folder(real: &Path) -> io::Result<Self> {
        use std::os::fd::AsRawFd;

        use rustix::fs::{Mode, OFlags, open, openat};
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let mut folder = open("/", flags, Mode::empty())?;
        for name in folder_of(real) {
            folder = openat(&folder, name, flags, Mode::empty())?;
        }
        let handle = PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
        if !handle.is_dir() {
            return Err(cannot_hold());
        }
        let path = handle.join(real.file_name().unwrap_or_default());
        Ok(Self { path, folder: Some(folder.into()) })
    }

    #[cfg(not(target_os = "linux"))]
    fn in_open_folder(_: &Path) -> io::Result<Self> {
        Err(cannot_hold())
    }
}

fn cannot_hold() -> io::Error {
    io::Error::other("another user could misdirect root in that folder; run this as that user")
}

/// Where a link leads, though nothing may be there yet. A circle of links fails in `try_exists`.
fn follow(path: &Path) -> io::Result<PathBuf> {
    if !path.is_symlink() {
        return std::path::absolute(path);
    }
    if path.try_exists()? {
        return fs::canonicalize(path);
    }
    follow(&folder_of(path).join(path.read_link()?))
}
