//! Keeps root out of installs that another user controls.
//!
//! Whoever owns a folder or link on the way to an install can swap what follows it for a link, at any
//! moment. No check of paths wins that race, so the work must be done as that user, whom the kernel confines.

use std::path::{Path, PathBuf};

use crate::error::Error;

/// A user other than root who owns a folder or link on the way to an install.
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

/// The users who could misdirect this process in `folder`, which need not exist. There are none unless
/// it runs as root. If there is one, only a process of that user can update the folder. Blocks.
#[cfg_attr(not(unix), expect(unused_variables))]
pub fn other_owners(folder: &Path) -> Result<Vec<PathOwner>, Error> {
    #[cfg(unix)]
    if rustix::process::geteuid().is_root() && !folder.as_os_str().is_empty() {
        return unix::owners(folder).map_err(crate::error::at(folder));
    }
    Ok(Vec::new())
}

/// Fails if `folder` has [`other_owners`].
pub(crate) fn check(folder: &Path) -> Result<(), Error> {
    match other_owners(folder)?.pop() {
        Some(PathOwner { user, path, .. }) => Err(Error::OtherOwner { path, user }),
        None => Ok(()),
    }
}

#[cfg(unix)]
mod unix {
    use std::fs;
    use std::io::{self, ErrorKind};
    use std::os::unix::fs::MetadataExt;
    use std::path::{self, Component, Path, PathBuf};

    use super::PathOwner;
    use crate::limits::LINKS_FOLLOWED_MAX;

    /// Resolves `folder` from the top, as the kernel does. So each step is taken in a folder that is
    /// root's, or whose owner has been noted.
    pub fn owners(folder: &Path) -> io::Result<Vec<PathOwner>> {
        let mut owners = Vec::<PathOwner>::new();
        let mut rest = path::absolute(folder)?;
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
                    Err(error) if is_absent(&error) => continue,
                    found => found?,
                };
                if found.uid() != 0 && is_mapped(found.uid()) {
                    owners.retain(|owner| owner.user != found.uid());
                    let path = here.clone();
                    owners.push(PathOwner { user: found.uid(), path, group: found.gid() });
                }
                if found.is_symlink() {
                    let target = here.read_link()?;
                    here.pop();
                    rest = here.join(target).join(parts.as_path());
                    continue 'links;
                }
            }
            return Ok(owners);
        }
        Err(rustix::io::Errno::LOOP.into())
    }

    fn is_absent(error: &io::Error) -> bool {
        matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
    }

    /// In a user namespace, as under `unshare -r`, the real root's folders show an owner who does not
    /// exist there. Its own root is an ordinary user to them.
    fn is_mapped(user: u32) -> bool {
        let Ok(map) = fs::read_to_string("/proc/self/uid_map") else { return true };
        map.lines().any(|line| {
            match Vec::from_iter(line.split_whitespace().flat_map(str::parse::<u64>))[..] {
                [first, _, count] => (first..first + count).contains(&user.into()),
                _ => true,
            }
        })
    }
}
