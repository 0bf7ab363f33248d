//! What one edge has sent, on all its links.

use std::sync::atomic::{AtomicU64, Ordering};

use super::Transport;

const TRANSPORTS: [Transport; 6] = [
    Transport::Datagrams,
    Transport::Direct,
    Transport::Http,
    Transport::Https,
    Transport::Plain,
    Transport::Mirror,
];

#[derive(Debug, Default)]
pub(crate) struct Tally {
    /// The bytes of segments, wanted or not, by transport.
    payload: [AtomicU64; TRANSPORTS.len()],
    wire: AtomicU64,
}

impl Tally {
    pub(super) fn count_payload(&self, transport: Transport, bytes: usize) {
        self.payload[transport as usize].fetch_add(bytes as u64, Ordering::Relaxed);
    }

    pub(super) fn count_wire(&self, bytes: usize) {
        self.wire.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    pub fn payload_by(&self, transport: Transport) -> u64 {
        self.payload[transport as usize].load(Ordering::Relaxed)
    }

    pub fn payload(&self) -> u64 {
        TRANSPORTS.into_iter().map(|transport| self.payload_by(transport)).sum()
    }

    /// The transport that brought most of that.
    pub fn transport(&self) -> Transport {
        let most = TRANSPORTS.into_iter().max_by_key(|&transport| self.payload_by(transport));
        most.expect("there are transports")
    }

    /// All bytes of Ridgeline's own protocol: segments, proofs, records and their framing.
    pub fn wire(&self) -> u64 {
        self.wire.load(Ordering::Relaxed)
    }
}
