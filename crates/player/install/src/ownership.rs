//! Gives what root makes in a player's install to that player, who could not otherwise update it.

use std::fs;
use std::path::Path;

/// If root made what is at `path`, gives it to the owner of its folder. Where that fails, as on a
/// disk without owners, it stays root's.
#[cfg(unix)]
pub(crate) fn inherit(path: &Path) {
    use rustix::fs::{AtFlags, FileType, Gid, Mode, OFlags, Uid, chownat, fstat, open, statat};

    let Some(name) = path.file_name().filter(|_| is_root()) else { return };
    // Through the open folder, so that no link that is made meanwhile can lead into another's.
    let give = || {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let folder = open(ridgeline_durable::folder_of(path), flags, Mode::empty())?;
        let parent = fstat(&folder)?;
        let found = statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW)?;
        let has_one_name = found.st_nlink == 1 || FileType::from_raw_mode(found.st_mode).is_dir();
        if parent.st_uid == 0 || found.st_uid != 0 || !has_one_name {
            return Ok(());
        }
        let owner = Some(Uid::from_raw(parent.st_uid));
        let group = Some(Gid::from_raw(parent.st_gid));
        chownat(&folder, name, owner, group, AtFlags::SYMLINK_NOFOLLOW)
    };
    let _ = give();
}

/// Windows gives a new file its folder's permissions.
#[cfg(not(unix))]
pub(crate) fn inherit(_: &Path) {}

/// The same for `path` and, if it is a folder, what is directly in it.
pub(crate) fn inherit_with_files(path: &Path) {
    inherit(path);
    if is_root() && !path.is_symlink() {
        for file in fs::read_dir(path).into_iter().flatten().flatten() {
            inherit(&file.path());
        }
    }
}

fn is_root() -> bool {
    #[cfg(unix)]
    return rustix::process::geteuid().is_root();
    #[cfg(not(unix))]
    false
}
