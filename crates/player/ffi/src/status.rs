//! How a call's end reaches C: a status, and a text kept for the calling thread.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

pub use ridgeline_client::Status;

pub(crate) struct Failure {
    status: Status,
    text: String,
}

impl Failure {
    pub fn new(status: Status, why: impl Display) -> Self {
        Self { status, text: why.to_string() }
    }
}

impl From<ridgeline_client::Error> for Failure {
    fn from(error: ridgeline_client::Error) -> Self {
        Self::new(error.status(), error)
    }
}

impl From<ridgeline_install::Error> for Failure {
    fn from(error: ridgeline_install::Error) -> Self {
        Self::new(error.status(), error)
    }
}

thread_local! {
    /// It is gone by the time that `atexit` handlers and C++'s static destructors run.
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

pub(crate) fn last_error() -> *const c_char {
    LAST_ERROR.try_with(|text| text.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

/// Runs a call's body, and keeps its error or its panic on this side of the boundary.
pub(crate) fn guard(body: impl FnOnce() -> Result<(), Failure>) -> Status {
    let Failure { status, text } = match catch_unwind(AssertUnwindSafe(body)) {
        Ok(Ok(())) => Failure::new(Status::Ok, ""),
        Ok(Err(failure)) => failure,
        Err(_) => Failure::new(Status::Error, "the Ridgeline library hit a bug"),
    };
    let text = CString::new(text.replace('\0', " ")).unwrap_or_default();
    let _ = LAST_ERROR.try_with(|last| last.replace(text));
    status
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use super::*;

    #[test]
    fn a_full_disk_is_told_from_other_errors() {
        for (kind, expected) in
            [(ErrorKind::StorageFull, Status::DiskFull), (ErrorKind::NotFound, Status::Error)]
        {
            let error = ridgeline_client::Error::Disk { path: "patch".into(), cause: kind.into() };
            let status = guard(|| Err(ridgeline_install::Error::Download(error).into()));
            assert_eq!(status, expected);
        }
    }
}
