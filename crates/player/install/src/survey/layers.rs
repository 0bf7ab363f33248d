//! Installs in a container's image. Its file system, overlayfs, copies a file of the image into the
//! writable layer before it renames or links it, so keeping the old file for undoing would cost its size.

use crate::base::files::is_layered;
use crate::base::limits::{HELD_FILE_BYTES_MIN, HELD_FILES_MAX};
use crate::survey::changes::{Changes, Fate};
use crate::survey::found::Disk;
use crate::survey::work::Work;

/// Whether a file that is deleted is kept open for undoing, after `held` others, and so not copied.
pub(crate) fn is_held(length: u64, held: usize) -> bool {
    length >= HELD_FILE_BYTES_MIN && held < HELD_FILES_MAX
}

/// The most that the commit copies into the writable layer. A file that is there already costs nothing.
pub(crate) fn bytes_copied(work: &Work, changes: &Changes, disk: &Disk) -> u64 {
    if !is_layered(&work.site.root) {
        return 0;
    }
    let mut held = 0;
    let mut bytes = 0;
    for action in &changes.actions {
        let found = disk.found.get(action.path(&work.manifest));
        let Some(stamp) = found.and_then(|found| found.stamp()) else { continue };
        let is_deleted = !matches!(action.fate(), None | Some(Fate::Displace));
        if is_deleted && is_held(stamp.length, held) {
            held += 1;
        } else {
            bytes += stamp.length;
        }
    }
    bytes
}
