//! Finds the users who could misdirect root on its way to a path.
//!
//! Whoever owns or may write a folder on that way can swap what follows it for a link, at any moment.

use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::path::{self, Component, Path, PathBuf};

pub use self::system::{is_planted, is_root, is_shared, lets_others_rename, owner_of};

/// A longer chain of links is taken for a loop, as Linux does.
pub const LINKS_FOLLOWED_MAX: usize = 40;

/// A user other than root who owns a folder or link on the way to a path.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct PathOwner {
    /// The user's id.
    pub user: u32,
    /// The last thing on the way that is theirs.
    pub path: PathBuf,
    /// The id of its group.
    pub group: u32,
}

/// What root passes on its way to a path, and finds there.
#[derive(Debug, Default)]
pub struct Way {
    /// Where it ends, with no link in it.
    pub real: PathBuf,
    /// The other users who own any of it.
    pub owners: Vec<PathOwner>,
    /// The folders in which other users may rename root's files, in order.
    pub open_folders: Vec<PathBuf>,
    /// The links that it follows, in order.
    pub links: Vec<PathBuf>,
    /// A link that another user may have put there.
    pub doubtful_link: Option<PathBuf>,
    /// How many of its steps do not exist.
    pub missing: usize,
}

impl Way {
    /// Resolves `path` from the top, as the kernel does. So each step is taken in a folder that only root
    /// can change, or that has been noted.
    pub fn to(path: &Path) -> io::Result<Self> {
        use ErrorKind::{NotADirectory, NotFound};
        let mut way = Self::default();
        let mut rest = path::absolute(path)?;
        'links: for _ in 0..=LINKS_FOLLOWED_MAX {
            let mut here = PathBuf::new();
            let mut parts = rest.components();
            while let Some(part) = parts.next() {
                if part == Component::ParentDir {
                    here.pop();
                    continue;
                }
                here.push(part);
                let found = match here.symlink_metadata() {
                    Err(error) if matches!(error.kind(), NotFound | NotADirectory) => {
                        way.missing += 1;
                        continue;
                    }
                    found => found?,
                };
                way.note(&here, &found);
                if found.is_symlink() {
                    let target = here.read_link()?;
                    here.pop();
                    rest = here.join(target).join(parts.as_path());
                    continue 'links;
                }
            }
            return Ok(Self { real: here, ..way });
        }
        Err(io::Error::other("it leads through too many symbolic links"))
    }

    /// Whether another user could change where it leads.
    pub fn can_be_swapped(&self) -> bool {
        !self.owners.is_empty() || !self.open_folders.is_empty()
    }

    fn note(&mut self, path: &Path, found: &Metadata) {
        if let Some(owner) = owner_of(path, found) {
            self.owners.retain(|known| known.user != owner.user);
            self.owners.push(owner);
        }
        if lets_others_rename(path, found) {
            self.open_folders.push(path.into());
        }
        if found.is_symlink() {
            self.links.push(path.into());
            if self.can_be_swapped() {
                self.doubtful_link.get_or_insert_with(|| path.into());
            }
        }
    }
}

#[cfg(unix)]
mod system {
    use std::fs::Metadata;
    use std::os::unix::fs::MetadataExt;
    use std::path::Path;

    use super::PathOwner;
    use crate::folder_of;

    const STICKY: u32 = 0o1000;

    /// Whether this process has root's rights.
    pub fn is_root() -> bool {
        rustix::process::geteuid().is_root()
    }

    /// The owner of what was `found` at `path`, if that is a user whom root must not trust.
    pub fn owner_of(path: &Path, found: &Metadata) -> Option<PathOwner> {
        if found.uid() == 0 || is_from_outside(path, found) {
            return None;
        }
        Some(PathOwner { user: found.uid(), path: path.into(), group: found.gid() })
    }

    /// Whether it is a folder in which others than its owner may make files. Root's group counts as root.
    pub fn is_shared(path: &Path, found: &Metadata) -> bool {
        let by_group = || found.mode() & 0o020 != 0 && (found.gid() != 0 || has_access_list(path));
        found.is_dir() && (found.mode() & 0o002 != 0 || by_group())
    }

    /// Whether it is a folder in which they may also rename its owner's files.
    pub fn lets_others_rename(path: &Path, found: &Metadata) -> bool {
        is_shared(path, found) && found.mode() & STICKY == 0 && !is_from_outside(path, found)
    }

    /// Whether it is another user's, in a shared folder that is not theirs. They may have put it to catch what we write.
    pub fn is_planted(path: &Path, found: &Metadata) -> bool {
        let folder = folder_of(path);
        found.uid() != rustix::process::geteuid().as_raw()
            && folder
                .metadata()
                .is_ok_and(|above| above.uid() != found.uid() && is_shared(folder, &above))
    }

    /// With such a list, the group's part of a mode stands for every user that it names.
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
    fn has_access_list(path: &Path) -> bool {
        #[cfg(target_os = "linux")]
        return rustix::fs::getxattr(path, "system.posix_acl_access", &mut [0_u8; 0]).is_ok();
        #[cfg(not(target_os = "linux"))]
        false
    }

    /// Whether its owner does not exist in our user namespace, whose root is an ordinary user to them.
    /// Such an owner is shown by an id that a real user may have too. But only the files of a real one can
    /// be opened by root with `O_NOATIME`.
    #[cfg(target_os = "linux")]
    fn is_from_outside(path: &Path, found: &Metadata) -> bool {
        use rustix::fs::{Mode, OFlags};
        let read = |path| std::fs::read_to_string(path).unwrap_or_default();
        let stand_in = read("/proc/sys/kernel/overflowuid").trim().parse().unwrap_or(65534);
        let has_every_user = || {
            read("/proc/self/uid_map").split_whitespace().nth(2).is_none_or(|it| it == "4294967295")
        };
        if found.uid() != stand_in || has_every_user() {
            return false;
        }
        let folder = if found.is_dir() { path } else { folder_of(path) };
        let flags = OFlags::DIRECTORY | OFlags::NOATIME | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let refusal = rustix::fs::open(folder, flags, Mode::empty()).err();
        matches!(refusal, Some(rustix::io::Errno::PERM | rustix::io::Errno::ACCESS))
    }

    #[cfg(not(target_os = "linux"))]
    fn is_from_outside(_: &Path, _: &Metadata) -> bool {
        false
    }
}

#[cfg(not(unix))]
#[expect(missing_docs, reason = "only Unix has these users")]
mod system {
    use std::fs::Metadata;
    use std::path::Path;

    pub fn is_root() -> bool {
        false
    }

    pub fn owner_of(_: &Path, _: &Metadata) -> Option<super::PathOwner> {
        None
    }

    pub fn is_shared(_: &Path, _: &Metadata) -> bool {
        false
    }

    pub use self::{is_shared as is_planted, is_shared as lets_others_rename};
}
