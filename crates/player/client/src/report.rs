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
    /// How often, after the first byte, calls have waited a second or more with nothing arriving.
    pub stalls: u32,
    /// How long those waits took in all.
    pub stalled: Duration,
    /// The time in which some call was waiting for an edge or a cache.
    pub network_time: Duration,
    /// The rest of the time of saves and installs: reading, checking, patching and writing files.
    /// Waiting for a rate limit counts as neither.
    pub disk_time: Duration,
    /// The edges, caches and mirrors that have sent segments.
    pub edges: Vec<EdgeReport>,
}

/// What one edge has sent.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct EdgeReport {
    /// Its id. A mirror's is its URL.
    pub id: String,
    /// How most of it came: `udp`, `tcp`, `http` or `https`, or else `mirror`.
    pub transport: &'static str,
    /// The bytes of segments.
    pub bytes: u64,
}

impl Report {
    /// Leaves out the bytes that an `earlier` report of the same client had.
    pub(crate) fn subtract_bytes(&mut self, earlier: &Self) {
        self.wire_bytes = self.wire_bytes.saturating_sub(earlier.wire_bytes);
        for edge in &mut self.edges {
            let before = earlier.edges.iter().find(|before| before.id == edge.id);
            edge.bytes = edge.bytes.saturating_sub(before.map_or(0, |before| before.bytes));
        }
        self.edges.retain(|edge| edge.bytes > 0);
    }

    pub(crate) fn add(&mut self, id: impl FnOnce() -> String, tally: &Tally) {
        self.wire_bytes += tally.wire();
        let bytes = tally.payload();
        if bytes > 0 {
            self.edges.push(EdgeReport { id: id(), transport: tally.transport().name(), bytes });
        }
    }
}
