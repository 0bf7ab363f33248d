//! Mounts of root's that are handed over open to other users, as a pod's volumes are.
//!
//! Kubernetes gives an `emptyDir` the mode 777. With `fsGroup`, at each start it also gives every folder of a
//! volume to that group, with the setgid bit. Nobody who deploys the pod can change either, so root does.

use std::fs::{self, Metadata};
use std::io;
use std::path::{Component, Path};

use ridgeline_durable::other_users::{is_shared, owner_of};

use crate::base::inode::mount_of;

const STICKY: u32 = 0o1000;
const SETGID: u32 = 0o2000;
const WRITE_BY_OTHERS: u32 = 0o022;

/// Whether root may take away other users' rights in `folder`, which has no link in its path.
pub(super) fn has(folder: &Path) -> bool {
    is_mount_point(folder) || is_of_a_group(folder)
}

/// Whether it is in a mount that was given to a group whole. Its members may have moved any link there.
pub(super) fn is_of_a_group(folder: &Path) -> bool {
    let Ok(own) = folder.symlink_metadata() else { return false };
    for above in folder.ancestors() {
        let is_alike = |found: &Metadata| {
            system::mode(found) & SETGID != 0 && system::group(found) == system::group(&own)
        };
        let Some(found) = above.symlink_metadata().ok().filter(is_alike) else { break };
        if is_mount_point(above) {
            return is_shared(above, &found);
        }
    }
    false
}

fn is_mount_point(folder: &Path) -> bool {
    folder.parent().is_some_and(|above| mount_of(above) != mount_of(folder))
}

/// Lets others add files to `folder` as before, but rename only their own. Says whether that has worked.
pub(super) fn make_sticky(folder: &Path) -> io::Result<bool> {
    let mode = system::mode(&folder.symlink_metadata()?);
    system::set_mode(folder, mode | STICKY)?;
    // They may have given one of root's links the name of a folder. Among a group's, none is followed.
    if !is_of_a_group(folder) && has_a_way_out(folder)? {
        system::set_mode(folder, mode)?;
    }
    Ok(system::mode(&folder.symlink_metadata()?) & STICKY != 0)
}

fn has_a_way_out(folder: &Path) -> io::Result<bool> {
    let stays = |part: Component| matches!(part, Component::Normal(_) | Component::CurDir);
    for found in fs::read_dir(folder)? {
        let path = found?.path();
        if path.read_link().is_ok_and(|target| !target.components().all(stays))
            && path.symlink_metadata().is_ok_and(|link| owner_of(&path, &link).is_none())
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Lets nobody but its owner write what was `found` at `path`.
pub(super) fn close(path: &Path, found: &Metadata) -> io::Result<()> {
    if found.is_symlink() || system::mode(found) & WRITE_BY_OTHERS == 0 {
        return Ok(());
    }
    system::set_mode(path, system::mode(found) & !WRITE_BY_OTHERS)
}

#[cfg(unix)]
mod system {
    use std::fs::{Metadata, Permissions};
    use std::os::unix::fs::{MetadataExt, PermissionsExt};

    pub fn mode(found: &Metadata) -> u32 {
        found.mode()
    }

    pub fn group(found: &Metadata) -> u32 {
        found.gid()
    }

    pub fn set_mode(path: &std::path::Path, mode: u32) -> std::io::Result<()> {
        std::fs::set_permissions(path, Permissions::from_mode(mode))
    }
}

/// Only Unix has these users.
#[cfg(not(unix))]
mod system {
    pub use self::mode as group;

    pub fn mode(_: &std::fs::Metadata) -> u32 {
        0
    }

    pub fn set_mode(_: &std::path::Path, _: u32) -> std::io::Result<()> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}
