//! Finds the player's own files in an install whose record has no details, as 0.3.0 left it.
//!
//! An update writes a file and later renames it, so its times of making, writing and change come in
//! that order. A file that the player moved into place looks the same, so its owner stays unknown.

use std::path::Path;

use super::{Owner, Placed, Rows, Shipped};
use crate::base::inode;

/// Gives the player those of the install's files that no update can have put there.
pub(super) fn mark_by_times(root: &Path, rows: &mut Rows) {
    let mut files = Vec::new();
    for (path, row) in rows {
        if let Some(Placed { owner, shipped: Shipped::File(_, Some(stamp)) }) = &mut row.placed {
            files.push((path, stamp.length, owner));
        }
    }
    let count = files.len();
    let bytes: u64 = files.iter().map(|(_, length, _)| length).sum();
    files.retain(|(path, ..)| was_never_staged(&root.join(path)) == Some(true));
    let found_bytes: u64 = files.iter().map(|(_, length, _)| length).sum();
    // If the whole install was copied, every file looks so, and keeping all would double it.
    if 2 * found_bytes > bytes && 2 * files.len() > count {
        return;
    }
    for (.., owner) in files {
        *owner = Owner::Player;
    }
}

/// Whether it was written where it is, or was given an earlier time, as unpacking does.
fn was_never_staged(path: &Path) -> Option<bool> {
    let found = path.symlink_metadata().ok()?;
    let (changed, written) = (inode::changed(path, &found)?, found.modified().ok()?);
    Some(changed == inode::written(&found) || found.created().is_ok_and(|made| written < made))
}
