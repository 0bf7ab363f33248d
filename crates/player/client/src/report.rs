//! How a client's downloads have travelled.

use std::time::Duration;

use crate::link::Tally;

/// How a client's downloads have travelled so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Report {
    /// All that edges have sent: segments, proofs, records and Ridgeline's framing, needed or not. The
    /// headers of IP, UDP, TCP, TLS and HTTP are not counted.
    pub wire_bytes: u64,
    /// The time from the client's first call until its first verified segment.
    pub first_byte: Option<Duration>,
    /// The edges that have sent segments.
    pub edges: Vec<EdgeReport>,
}

/// What one edge has sent.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct EdgeReport {
    /// Its id.
    pub id: String,
    /// How most of it came: `udp`, `tcp`, `http` or `https`.
    pub transport: &'static str,
    /// The bytes of segments.
    pub bytes: u64,
}

impl Report {
    pub(crate) fn add(&mut self, id: impl FnOnce() -> String, tally: &Tally) {
        self.wire_bytes += tally.wire();
        let bytes = tally.payload();
        if bytes > 0 {
            self.edges.push(EdgeReport { id: id(), transport: tally.transport().name(), bytes });
        }
    }
}
