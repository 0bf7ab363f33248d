//! Ties each ask for content to the holder of the session's ticket. Nothing is encrypted, so whoever sees a
//! session could otherwise add asks of their own to it.

use std::ops::Range;

use ridgeline_proof::{AgreedKey, NameId};

use crate::Span;

/// Shows that the holder wants exactly this part of a file. A copy gets only the same bytes again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Voucher(pub [u8; 16]);

impl Voucher {
    /// That of an ask on a connection.
    pub fn for_span(key: &AgreedKey, name: NameId, span: Span) -> Self {
        Self::of(key, name, [0, span.run(), span.indexes().start, span.indexes().end])
    }

    /// That of an ask by datagram.
    pub fn for_frames(key: &AgreedKey, name: NameId, run: u32, frames: &Range<u16>) -> Self {
        Self::of(key, name, [1, run, frames.start.into(), frames.end.into()])
    }

    fn of(key: &AgreedKey, name: NameId, numbers: [u32; 4]) -> Self {
        let mut message = [0; 48];
        message[..32].copy_from_slice(&name.0);
        message[32..].copy_from_slice(numbers.map(u32::to_be_bytes).as_flattened());
        Self(key.authenticate(&message))
    }

    /// Compares in a time that does not show where the two differ.
    pub fn matches(self, other: Self) -> bool {
        std::hint::black_box(u128::from_ne_bytes(self.0) ^ u128::from_ne_bytes(other.0)) == 0
    }
}
