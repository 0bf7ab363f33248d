//! Keeps root out of installs that another user controls.
//!
//! Whoever owns or may write a folder of an install, or one on the way to it, can swap what follows it for a link,
//! at any moment. No check of paths wins that race, so the work must be done as that user, whom the kernel confines.

use std::fs::{self, Metadata};
use std::path::Path;

use ridgeline_durable::folder_of;
pub use ridgeline_durable::other_users::PathOwner;
use ridgeline_durable::other_users::{
    Way, is_planted, is_root, is_shared, lets_others_rename, owner_of,
};

use crate::base::error::{Error, at};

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

/// Fails if another user could misdirect root on its way into `folder`.
pub(crate) fn check(folder: &Path) -> Result<(), Error> {
    let mut way = way_to(folder)?;
    if let Some(PathOwner { user, path, .. }) = way.owners.pop() {
        return Err(Error::OtherOwner { path, user });
    }
    way.open_folder.map_or(Ok(()), |folder| Err(Error::OthersMayWrite(folder)))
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
    check(own)
}
