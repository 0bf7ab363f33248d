//! The files in an install's own folder.

pub(crate) const RECORD: &str = "record";
pub(crate) const MANIFEST: &str = "manifest";
pub(crate) const NEW_MANIFEST: &str = "manifest.new";
pub(crate) const REPLACED: &str = "replaced";
pub(crate) const DISPLACED: &str = "displaced";
pub(crate) const MARKS: &str = "marks";
pub(crate) const ONCE: &str = "once";
pub(crate) const PREVIOUS_MANIFEST: &str = "manifest.previous";
pub(crate) const BOOKMARK: &str = "progress";
pub(crate) const LOCK: &str = "install.lock";
/// Where `replace_file` writes first. What a kill leaves there, the next write replaces.
pub(crate) const UNFINISHED: &str = "unfinished.tmp";
/// In the order to delete them.
pub(crate) const FILES: [&str; 9] =
    [MANIFEST, RECORD, MARKS, ONCE, NEW_MANIFEST, PREVIOUS_MANIFEST, UNFINISHED, BOOKMARK, LOCK];
