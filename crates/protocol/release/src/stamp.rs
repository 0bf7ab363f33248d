//! Telling, without reading it, that a file was written while it was being published.
//!
//! A stamp can show a write, but never that there was none: only hashing the file again can.

use std::fs::Metadata;
use std::time::SystemTime;

/// How a file looked at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stamp {
    /// Its length.
    pub length: u64,
    written: Option<SystemTime>,
    /// When its inode last changed, which a build with fixed times cannot put back. A file with several
    /// names has none, since each link that a build cache makes would count.
    changed: Option<(i64, i64)>,
}

impl Stamp {
    /// That of a file on a disk.
    pub fn of(file: &Metadata) -> Self {
        Self { length: file.len(), written: file.modified().ok(), changed: changed(file) }
    }

    /// That of bytes which cannot change.
    pub fn of_length(length: u64) -> Self {
        Self { length, ..Self::default() }
    }

    /// Whether a `later` one shows a write for certain. A new owner or mode does not.
    pub fn is_written_by(&self, later: &Self) -> bool {
        (self.length, self.written) != (later.length, later.written)
    }

    /// Whether nothing shows a write between this and a `later` one.
    pub fn is_like(&self, later: &Self) -> bool {
        !self.is_written_by(later)
            && self.changed.zip(later.changed).is_none_or(|(then, now)| then == now)
    }
}

#[cfg(unix)]
fn changed(file: &Metadata) -> Option<(i64, i64)> {
    use std::os::unix::fs::MetadataExt;
    (file.nlink() == 1).then(|| (file.ctime(), file.ctime_nsec()))
}

#[cfg(not(unix))]
fn changed(_: &Metadata) -> Option<(i64, i64)> {
    None
}
