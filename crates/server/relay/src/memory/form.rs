//! The two ways in which a piece lies in memory, and turning one into the other.
//!
//! A piece that is to be framed is filled and checked like any other, a little further into its room. Each
//! segment is then spread out towards the front, while the processor's cache still has it. That costs a
//! sixth of the check, and so the disk needs no second form.

use std::ops::Range;

use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_wire::datagram::{
    FRAME_BYTES, FRAME_HEADER_BYTES, FRAME_PAYLOAD_BYTES, Frame, Label, SEGMENT_FRAMES,
};

use crate::limits::PAGE_BYTES;

/// The frames of a whole segment, with their padding.
pub(super) const FRAMED_SEGMENT_BYTES: usize = SEGMENT_FRAMES as usize * FRAME_BYTES;

/// How a piece's verified segments lie in memory. A reader that needs the other form gets a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// End to end, as a stream sends them.
    Plain,
    /// As the frames of datagrams, under the run's common label.
    Framed,
}

impl Form {
    /// How far into its room a piece of this length is filled. Direct I/O needs whole pages.
    pub(super) fn lead(self, length: usize) -> usize {
        let growth = length.div_ceil(SEGMENT_BYTES) * (FRAMED_SEGMENT_BYTES - SEGMENT_BYTES);
        if self == Self::Framed { growth.next_multiple_of(PAGE_BYTES) } else { 0 }
    }
}

/// The length of the frames of so many bytes, which begin with a segment.
pub(super) fn framed_length(length: usize) -> usize {
    let rest = length % SEGMENT_BYTES;
    let headers = rest.div_ceil(FRAME_PAYLOAD_BYTES) * FRAME_HEADER_BYTES;
    length / SEGMENT_BYTES * FRAMED_SEGMENT_BYTES + headers + rest
}

/// Turns the segments at `plain` into frames at the front of `memory`. They must lie at least as far in as
/// they grow.
pub(super) fn frame_in_place(memory: &mut [u8], plain: Range<usize>, label: Label, first: u16) {
    let mut frames = (first..).zip((0..).step_by(FRAME_BYTES));
    for segment in plain.clone().step_by(SEGMENT_BYTES) {
        let end = plain.end.min(segment + SEGMENT_BYTES);
        for (from, (index, to)) in (segment..end).step_by(FRAME_PAYLOAD_BYTES).zip(&mut frames) {
            let payload = from..end.min(from + FRAME_PAYLOAD_BYTES);
            let padding = to + FRAME_HEADER_BYTES + payload.len();
            memory.copy_within(payload, to + FRAME_HEADER_BYTES);
            memory[to..][..FRAME_HEADER_BYTES].copy_from_slice(&Frame::header(label, index));
            if end - segment == SEGMENT_BYTES {
                memory[padding..to + FRAME_BYTES].fill(0);
            }
        }
    }
}

/// The segments in their frames.
pub(super) fn unframe(frames: &[u8]) -> Vec<u8> {
    let mut plain = Vec::with_capacity(frames.len());
    for segment in frames.chunks(FRAMED_SEGMENT_BYTES) {
        let end = plain.len() + SEGMENT_BYTES;
        for frame in segment.chunks(FRAME_BYTES) {
            plain.extend_from_slice(&frame[FRAME_HEADER_BYTES..]);
        }
        plain.truncate(end);
    }
    plain
}
