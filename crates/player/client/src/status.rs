//! How a call ended, as one number.

use std::io;

use crate::Error;

/// The `ridgeline` command's exit codes and the C library's statuses. Programs depend on the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum Status {
    /// Done.
    Ok = 0,
    /// Any other failure.
    Error = 1,
    /// The arguments make no sense.
    BadArgument = 2,
    /// No such name, key, channel or node.
    NotFound = 3,
    /// The key is revoked.
    Revoked = 4,
    /// Timed out, or nobody could answer. Trying again may work.
    Unavailable = 5,
    /// The caller stopped it. Only the C library gives this.
    Cancelled = 6,
}

/// Whether the system's error says that a disk or the user's share of it is full.
pub fn is_disk_full(cause: &io::Error) -> bool {
    matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl Error {
    /// Whether freeing space on the disk may mend it.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Disk { cause, .. } if is_disk_full(cause))
    }

    /// The kind of failure, as an exit code or a C status gives it.
    pub fn status(&self) -> Status {
        match self {
            Self::NotFound(_) => Status::NotFound,
            Self::Revoked(_) => Status::Revoked,
            Self::Unavailable { .. } => Status::Unavailable,
            Self::Range { .. } => Status::BadArgument,
            _ => Status::Error,
        }
    }
}
