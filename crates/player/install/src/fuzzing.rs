//! The decoders of an install's record, for fuzzing.

use std::path::Path;

use crate::record::Record;

/// Whether the install at `root` has details that can be read.
pub fn read_details(root: &Path) -> bool {
    Record::read(root).is_ok_and(|record| !record.lacks_details)
}
