//! The decoders of an install's state files, for fuzzing.

use std::path::Path;

use ridgeline_proof::Name;

use crate::record::rows::Record;
use crate::record::site::Site;

/// Whether the install at `root` has a record that can be read, of either format.
pub fn read_record(root: &Path) -> bool {
    Record::read(root).is_ok_and(|record| record.release.is_some())
}

/// Whether the install at `root` has details of version 0.3.1 that can be read.
pub fn read_details(root: &Path) -> bool {
    crate::record::rows::has_details(root)
}

/// Whether the install at `root` has a list of replaced files that can be read.
pub fn read_replaced(root: &Path) -> bool {
    crate::commit::replaced::Store::read(root).is_ok_and(|store| !store.is_empty())
}

/// Whether the install at `root` has a bookmark of an update to `release` that can be read.
pub fn read_progress(root: &Path, release: &Name) -> bool {
    crate::base::progress::follow_bookmark(Site::view(root).bookmark("update", release), 1000)
}

/// Whether the install at `root` has a note of an uncounted download that can be read.
pub fn read_notice(root: &Path) -> bool {
    crate::call::notice::read(root).is_some()
}

/// Whether the install at `root` has the note of an undo log that can be read.
pub fn read_undo(root: &Path) -> bool {
    crate::commit::in_place::UndoLog::all(&Site::view(root)).is_ok_and(|logs| !logs.is_empty())
}
