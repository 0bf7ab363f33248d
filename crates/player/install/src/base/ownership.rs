//! Keeps root out of installs that another user controls.
//!
//! Whoever owns or may write a folder of an install, or one on the way to it, can swap what follows it for a link,
//! at any moment. No check of paths wins that race, so the work must be done as that user, whom the kernel confines.

use std::fs::{self, Metadata};
use std::path::{Path, PathBuf};

pub use ridgeline_durable::other_users::PathOwner;
use ridgeline_durable::other_users::{
    Way, is_planted, is_root, is_shared, lets_others_rename, owner_of,
};
use ridgeline_durable::{folder_of, if_present};

use crate::base::error::{Error, at};
use crate::base::names::DISPLACED;
use crate::base::shared_mounts;

/// The users who own `folder`, which need not exist, or the way to it. There are none unless this
/// process runs as root. If there is one, only a process of that user can update the folder. Blocks.
pub fn other_owners(folder: &Path) -> Result<Vec<PathOwner>, Error> {
    Ok(way_to(folder)?.owners)
}

fn way_to(folder: &Path) -> Result<Way, Error> {
    if !is_root() || folder.as_os_str().is_empty() {
        return Ok(Way::default());
    }
    Way::to(folder).map_err(at(folder))
}

/// Fails if another user could misdirect root on its way into `folder`, as far as that exists.
pub(crate) fn check(folder: &Path) -> Result<(), Error> {
    secure(folder).map(drop)
}

/// A path to `folder` that no other user can change, or `None` if it does not exist. They may make a missing one
/// at any moment, even in a sticky folder.
pub(crate) fn settled(folder: &Path) -> Result<Option<PathBuf>, Error> {
    if !is_root() {
        return Ok(folder.is_dir().then(|| folder.to_owned()));
    }
    let Way { real, missing, .. } = secure(folder)?;
    Ok((missing == 0 && real.is_dir()).then_some(real))
}

/// Gives a way that cannot be swapped. In a shared mount it sees to that from the top down, since only a
/// folder that cannot be swapped may have its mode changed by its path.
fn secure(folder: &Path) -> Result<Way, Error> {
    loop {
        let way = securable_way(folder)?;
        let Some(open) = way.open_folders.first() else { return Ok(way) };
        // It may have been found through a step that was missing a moment before.
        let Way { real, missing, open_folders, .. } = securable_way(open)?;
        let is_first = real == *open && missing == 0 && open_folders.iter().all(|it| it == open);
        if !is_first || !shared_mounts::make_sticky(open).unwrap_or(false) {
            return Err(Error::OthersMayWrite(open.clone()));
        }
        tracing::warn!(
            "{} is now sticky, since other users could misdirect root there",
            open.display()
        );
    }
}

/// Fails for any danger but open folders of shared mounts.
fn securable_way(folder: &Path) -> Result<Way, Error> {
    let mut way = way_to(folder)?;
    if let Some(PathOwner { user, path, .. }) = way.owners.pop() {
        return Err(Error::OtherOwner { path, user });
    }
    if let Some(link) = way.links.iter().find(|it| shared_mounts::is_of_a_group(folder_of(it))) {
        return Err(Error::GroupsLink(link.clone()));
    }
    match way.open_folders.iter().rfind(|open| !shared_mounts::has(open)) {
        Some(open) => Err(Error::OthersMayWrite(open.clone())),
        None => Ok(way),
    }
}

/// As [`check`], for one of our own folders. If a group has been given it, root takes back all that is in it.
/// That leaves out what is in `displaced`, which may be anyone's.
pub(crate) fn check_own(own: &Path) -> Result<(), Error> {
    let Some(own) = settled(own)?.filter(|real| is_root() && shared_mounts::is_of_a_group(real))
    else {
        return Ok(());
    };
    let mut paths = vec![own.clone()];
    while let Some(path) = paths.pop() {
        // Another call may be at work.
        let Some(found) = if_present(path.symlink_metadata()).map_err(at(&path))? else { continue };
        if let Some(PathOwner { user, path, .. }) = owner_of(&path, &found) {
            return Err(Error::OtherOwner { path, user });
        }
        if_present(shared_mounts::close(&path, &found)).map_err(at(&path))?;
        if found.is_dir() && path != own.join(DISPLACED) {
            for inside in if_present(fs::read_dir(&path)).map_err(at(&path))?.into_iter().flatten()
            {
                paths.push(inside.map_err(at(&path))?.path());
            }
        }
    }
    Ok(())
}

/// Whether another user could put a link in the folder that was `found` at `path`, to misdirect root.
pub(crate) fn is_open_to_others(path: &Path, found: &Metadata) -> bool {
    is_root() && (owner_of(path, found).is_some() || is_shared(path, found))
}

/// As [`check`], but quick, for what was `found` in a folder that has passed.
pub(crate) fn check_folder(path: &Path, found: &Metadata) -> Result<(), Error> {
    let is_in_doubt = || owner_of(path, found).is_some() || lets_others_rename(path, found);
    if found.is_dir() && is_root() && is_in_doubt() { check(path) } else { Ok(()) }
}

/// The same for a file. In a sticky folder, its owner can swap it.
pub(crate) fn check_file(path: &Path, found: &Metadata) -> Result<(), Error> {
    if is_planted(path, found) { check(path) } else { Ok(()) }
}

/// Makes one of our own folders now if another user could do so later, and checks it.
pub(crate) fn claim(own: &Path) -> Result<(), Error> {
    let above = folder_of(own);
    if is_root() && above.metadata().is_ok_and(|found| is_shared(above, &found)) {
        match fs::create_dir_all(own) {
            Err(error) if error.kind() == std::io::ErrorKind::ReadOnlyFilesystem => {}
            made => made.map_err(at(own))?,
        }
    }
    check_own(own)
}
