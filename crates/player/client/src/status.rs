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
    /// Freeing space on the disk may mend it. The command exits 1.
    DiskFull = 7,
    /// The name needs a ticket that covers it. The command exits 6.
    NotEntitled = 8,
}

impl Status {
    /// The status for a failure to read or write the disk.
    pub fn of_disk(cause: &io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Error,
        }
    }
}

impl Error {
    /// The kind of failure, as an exit code or a C status gives it.
    pub fn status(&self) -> Status {
        match self {
            Self::NotFound(_) => Status::NotFound,
            Self::Revoked(_) => Status::Revoked,
            Self::Unavailable { .. } => Status::Unavailable,
            Self::NotEntitled { .. } => Status::NotEntitled,
            Self::Range { .. } | Self::BadTicket(_) => Status::BadArgument,
            Self::Disk { cause, .. } => Status::of_disk(cause),
            _ => Status::Error,
        }
    }
}
