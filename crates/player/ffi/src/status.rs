//! How a call's end reaches C: a status, and a text that is kept for the calling thread and for the caller.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ffi::{CString, c_char, c_void};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr;

use parking_lot::Mutex;
pub use ridgeline_client::Status;

/// The callers whose latest errors are kept. The header states it.
const CALLERS_MAX: usize = 256;

/// The latest last.
static ERRORS: Mutex<VecDeque<(Caller, String)>> = Mutex::new(VecDeque::new());

/// A call's `client` and `user`, as numbers. A binding's pool of threads tells its calls apart by nothing else.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Caller {
    client: usize,
    user: usize,
}

impl Caller {
    pub const NONE: Self = Self { client: 0, user: 0 };

    pub fn of<T>(client: Option<&T>, user: *const c_void) -> Self {
        Self { user: user.addr(), ..Self::on(client) }
    }

    pub fn on<T>(client: Option<&T>) -> Self {
        Self { client: client.map_or(0, |it| ptr::from_ref(it).addr()), user: 0 }
    }

    /// Why its latest failed call failed, or nothing.
    pub fn error(self) -> String {
        let errors = ERRORS.lock();
        errors.iter().find(|(it, _)| *it == self).map(|(_, text)| text.clone()).unwrap_or_default()
    }

    /// Forgets the errors of its client, whose address the next one may get.
    pub fn close(self) {
        ERRORS.lock().retain(|(it, _)| it.client != self.client);
    }

    fn keep(self, text: String) {
        let mut errors = ERRORS.lock();
        errors.retain(|(it, _)| *it != self);
        if errors.len() == CALLERS_MAX {
            errors.pop_front();
        }
        errors.push_back((self, text));
    }
}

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
pub(crate) fn guard(caller: Caller, body: impl FnOnce() -> Result<(), Failure>) -> Status {
    let Failure { status, text } = match catch_unwind(AssertUnwindSafe(body)) {
        Ok(Ok(())) => Failure::new(Status::Ok, ""),
        Ok(Err(failure)) => failure,
        Err(_) => Failure::new(Status::Error, "the Ridgeline library hit a bug"),
    };
    let text = text.replace('\0', " ");
    if status != Status::Ok {
        caller.keep(text.clone());
    }
    let text = CString::new(text).unwrap_or_default();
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
            let status =
                guard(Caller::NONE, || Err(ridgeline_install::Error::Download(error).into()));
            assert_eq!(status, expected);
        }
    }
}
