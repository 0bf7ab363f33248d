//! Finds the player's own files in an install whose record has no details, as 0.3.0 left it.
//!
//! An update writes a file and later renames it, so its times of making, writing and change come in
//! that order. A file that the player moved into place looks the same, and cannot be found.

use std::path::Path;

use crate::inode;

/// Those of the install's `files`, given with their lengths, that no update can have put there.
pub(crate) fn by_times<'a>(root: &Path, files: &[(&'a str, u64)]) -> Vec<&'a str> {
    let bytes = |files: &[(&str, u64)]| files.iter().map(|(_, length)| length).sum::<u64>();
    let found = files.iter().filter(|(path, _)| was_never_staged(&root.join(path)) == Some(true));
    let found: Vec<_> = found.copied().collect();
    // If the whole install was copied, every file looks so, and keeping all would double it.
    if 2 * bytes(&found) > bytes(files) && 2 * found.len() > files.len() {
        return Vec::new();
    }
    found.into_iter().map(|(path, _)| path).collect()
}

/// Whether it was written where it is, or was given an earlier time, as unpacking does.
fn was_never_staged(path: &Path) -> Option<bool> {
    let found = path.symlink_metadata().ok()?;
    let (changed, written) = (inode::changed(path, &found)?, found.modified().ok()?);
    Some(changed == inode::written(&found) || found.created().is_ok_and(|made| written < made))
}
