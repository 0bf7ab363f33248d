//! Why a call failed, and the faults of single edges that lead there.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use ridgeline_proof::{Invalid, Name};
use ridgeline_wire::Refusal;
use ridgeline_wire::frame::CREDENTIAL_BYTES_MAX;

/// Why a call failed. Only [`Error::Unavailable`] is worth trying again unchanged.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// No such name or channel existed when the call began, or the name is retired.
    #[error("nothing is published under {0}")]
    NotFound(Name),
    /// The name's key is revoked, and no other key has signed it since.
    #[error("the key that signed {0} is revoked")]
    Revoked(Name),
    /// No edge delivered within [`crate::Config::timeout`].
    #[error("no progress in {waited:?} ({cause}); try again")]
    Unavailable {
        /// The time-out.
        waited: Duration,
        /// The latest setback.
        cause: String,
    },
    /// A range does not lie within the file.
    #[error("bytes {range:?} are not within {name}, which has {length}")]
    Range {
        /// The file.
        name: Name,
        /// The range.
        range: Range<u64>,
        /// The file's length.
        length: u64,
    },
    /// The settings name no edge.
    #[error("the settings list no edge to download from")]
    NoEdges,
    /// No edge that is known is in [`crate::Config::region`].
    #[error("no edge is in the region {region}; the regions are {}", known.join(", "))]
    NoSuchRegion {
        /// The setting.
        region: String,
        /// The regions that have edges.
        known: Vec<String>,
    },
    /// Never returned: a ticket that is longer than any edge reads counts as none.
    #[error("a ticket has at most {CREDENTIAL_BYTES_MAX} bytes, and this one has {0}")]
    TicketTooLong(usize),
    /// [`crate::Config::proxy`] is not a proxy's URL.
    #[error("the proxy setting is not a URL such as http://proxy.example:3128")]
    BadProxy,
    /// The name is in a paid folder, and the client has no ticket that opens it.
    #[error("{name} needs a ticket, and {cause}")]
    NotEntitled {
        /// The file.
        name: Name,
        /// What seems to be wrong with the ticket.
        cause: &'static str,
    },
    /// The ticket cannot be read, or it would not be safe to send.
    #[error("{0}")]
    BadTicket(String),
    /// The download could not be stored.
    #[error("cannot write {path}: {cause}")]
    Disk {
        /// The destination.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
}

/// Why one edge did not give a true answer to one ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Fault {
    #[error(transparent)]
    Refused(Refusal),
    #[error("it refused the connection: {0}")]
    TurnedAway(Refusal),
    #[error("it closed the connection")]
    Closed,
    #[error("the connection failed: {0}")]
    Broken(io::ErrorKind),
    /// We closed the link, for a reason that is noted already.
    #[error("the connection was given up")]
    Left,
    #[error("it does not answer")]
    Silent,
    #[error(
        "it is alive but its answers do not come: this network drops them, or the registry or the origins are down"
    )]
    Withheld,
    #[error("another edge is faster")]
    Slow,
    #[error("it shows a binding that a later one has replaced")]
    Superseded,
    #[error("it sent false data: {0}")]
    Lied(#[from] Invalid),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Broken(error.kind())
    }
}

impl Fault {
    /// Whether it says something of the name or the ask, and not only of the edge.
    pub(crate) fn is_answer(self) -> bool {
        self.refusal().is_some_and(|why| !matches!(why, Refusal::Busy | Refusal::Unavailable))
    }

    pub(crate) fn is_busy(self) -> bool {
        matches!(self, Self::Refused(Refusal::Busy) | Self::TurnedAway(Refusal::Busy))
    }

    pub(crate) fn refusal(self) -> Option<Refusal> {
        if let Self::Refused(refusal) = self { Some(refusal) } else { None }
    }
}
