//! Exit codes, and how an error carries one.

use std::{error, fmt, io};

use ridgeline_client::Status;

/// The codes, for `--help`.
pub const HELP: &str = "Exit codes: 0 done, 1 other error, 2 bad usage, 3 not found, \
    4 key revoked, 5 timed out or unavailable, 6 not entitled.";

/// How a command failed: the failures of [`Status`], under the names that `--json` gives them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    /// Anything else.
    Other = Status::Error as isize,
    /// The arguments make no sense.
    Usage = Status::BadArgument as isize,
    /// No such name, key, channel or node.
    NotFound = Status::NotFound as isize,
    /// The key is revoked.
    Revoked = Status::Revoked as isize,
    /// Timed out, or nobody could answer. Trying again may work.
    Unavailable = Status::Unavailable as isize,
    /// The name needs a ticket. In the C library, 6 was taken.
    NotEntitled = 6,
}

impl From<Status> for Exit {
    fn from(status: Status) -> Self {
        match status {
            Status::BadArgument => Self::Usage,
            Status::NotFound => Self::NotFound,
            Status::Revoked => Self::Revoked,
            Status::Unavailable => Self::Unavailable,
            Status::NotEntitled => Self::NotEntitled,
            _ => Self::Other,
        }
    }
}

impl Exit {
    /// Marks an error with this code. Its text stays the same, and context may be added later.
    pub fn because(self, cause: impl Into<anyhow::Error>) -> anyhow::Error {
        Marked { exit: self, cause: cause.into() }.into()
    }

    /// The code that an error was marked with.
    pub fn of(error: &anyhow::Error) -> Self {
        error.downcast_ref::<Marked>().map_or(Self::Other, |marked| marked.exit)
    }
}

/// Whether the reader of our output went away, as `head` does.
pub fn is_closed_pipe(error: &anyhow::Error) -> bool {
    error.is::<ClosedPipe>()
}

/// Turns a failed write to stdout into an error that ends the program quietly if the pipe closed.
/// A broken pipe elsewhere, such as on a socket, stays a failure.
pub fn stdout_failed(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => anyhow::Error::msg(ClosedPipe),
        _ => anyhow::Error::new(error).context("cannot write to stdout"),
    }
}

#[derive(Debug)]
struct ClosedPipe;

impl fmt::Display for ClosedPipe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("stdout was closed")
    }
}

#[derive(Debug)]
struct Marked {
    exit: Exit,
    cause: anyhow::Error,
}

impl fmt::Display for Marked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.cause)
    }
}

impl error::Error for Marked {
    fn source(&self) -> Option<&(dyn error::Error + 'static)> {
        self.cause.source()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_survives_added_context_and_adds_no_text() {
        let error = Exit::Revoked.because(anyhow::anyhow!("a").context("b")).context("c");
        assert_eq!(Exit::of(&error), Exit::Revoked);
        assert_eq!(format!("{error:#}"), "c: b: a");
    }
}
