//! What a call reports.

use std::path::PathBuf;

use ridgeline_proof::{Label, Name};
use serde::Serialize;

/// What a call changed, or for one that changes nothing, what the update or the repair would.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    /// The release.
    pub release: Name,
    /// Those of its optional parts that the install has.
    pub parts: Vec<Label>,
    /// Its number of files, in no part or in those.
    pub files: usize,
    /// Their total length.
    pub bytes: u64,
    /// The paths that were missing or wrong.
    pub changed: Vec<String>,
    /// The paths that the release no longer has.
    pub removed: Vec<String>,
    /// Where files went that were kept out of the release's way: the player's own, and shipped
    /// ones that had been changed.
    pub displaced: Vec<PathBuf>,
    /// The replaced files that may have been another game's, and the long files that a repair has
    /// mended. [`crate::restore`] makes them again.
    pub restorable: Vec<String>,
    /// About how many bytes the update downloads, with its manifest and without what is preloaded.
    pub bytes_to_download: u64,
    /// The free disk space that the update needs while it runs. Where there is plenty it may take
    /// more, to change the install in a shorter time.
    pub bytes_of_room: u64,
    /// Why files were kept where the install was in doubt, and what could not be recorded or cleared away
    /// once the release was in place.
    pub warnings: Vec<String>,
}

impl Outcome {
    pub(crate) fn empty(release: Name) -> Self {
        let (changed, removed, displaced, warnings) = Default::default();
        let (files, bytes, bytes_to_download, bytes_of_room) = (0, 0, 0, 0);
        Self {
            release,
            parts: Vec::new(),
            files,
            bytes,
            changed,
            removed,
            displaced,
            restorable: Vec::new(),
            bytes_to_download,
            bytes_of_room,
            warnings,
        }
    }
}
