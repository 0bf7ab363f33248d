//! Drops acknowledgements that a later one will repeat. A player sends one for every second packet,
//! and receiving them would be most of what its download costs.
//!
//! The stream is divided into steps, and the first acknowledgement to reach into each step passes.
//! So does any that says something else: a repeat, a second hole, or the end of what was sent.
//!
//! On a host that is short of time, the congestion control says which one it awaits, and the steps
//! give way to that. About one passes for each burst.

use super::Socket;
use super::limits::{STEP_BYTES_MAX, STEP_BYTES_MIN, STEPS_IN_FLIGHT_MIN};
use super::note::AWAITS_ANY;
use super::options::{PADDING, SACK, TIMESTAMPS};
use super::packet::{ACK, Frame, Packet};
use super::word::blurred;

/// A power of two, or 0 if so little is in flight that every acknowledgement is needed.
#[inline(always)]
pub(super) fn step(in_flight: u32) -> u32 {
    let most = (in_flight / STEPS_IN_FLIGHT_MIN).min(STEP_BYTES_MAX) & !(STEP_BYTES_MIN - 1);
    // The highest bit, with no branch for the verifier to follow.
    let filled = most | most >> 1 | most >> 2 | most >> 3;
    most & !(filled >> 1)
}

const _: () = assert!(STEP_BYTES_MAX / STEP_BYTES_MIN <= 16);

/// The end of the furthest bytes that a segment reports, if that is all that it has to say.
#[inline(always)]
pub(super) fn reach(frame: &impl Frame, segment: &Packet) -> Option<u32> {
    const CLOCKS: [u8; 4] = [PADDING, PADDING, TIMESTAMPS, 10];
    const ONE_BLOCK: [u8; 4] = [PADDING, PADDING, SACK, 10];
    if segment.flags != ACK || segment.has_data {
        return None;
    }
    let [length] = frame.get(segment.tcp_at + 12)?;
    let word = |at| frame.get::<4>(segment.tcp_at + at);
    let block_end = match 4 * (length >> 4) {
        20 => return Some(segment.ack),
        32 if word(20)? == CLOCKS => return Some(segment.ack),
        32 if word(20)? == ONE_BLOCK => word(28),
        44 if word(32)? == ONE_BLOCK => word(40),
        _ => None,
    };
    block_end.map(u32::from_be_bytes)
}

/// Whether `reach` is further than `before`, and in the same step.
#[inline(always)]
pub(super) fn adds_little(before: u32, reach: u32, step: u32) -> bool {
    before < reach && before ^ reach < step
}

/// Whether a socket with this note needs only the acknowledgement that it awaits.
#[inline(always)]
pub(super) fn is_sparing(awaited: u32) -> bool {
    awaited != 0 && awaited != AWAITS_ANY
}

/// A frugal sender with nothing more to send, and one send at most in flight, awaits only the last
/// acknowledgement. With more in flight, it may be waiting for room in its buffer.
#[inline(always)]
pub(super) fn with_end_awaited(socket: Socket) -> Socket {
    let Socket { unacknowledged, sent, written, awaited, .. } = socket;
    let more = (written ^ sent) | (sent.wrapping_sub(unacknowledged) / (2 * STEP_BYTES_MAX));
    let awaited = if more == 0 && is_sparing(awaited) { 1 } else { awaited };
    Socket { awaited: blurred(awaited as usize, u32::MAX as usize) as u32, ..socket }
}

/// Whether more than `bytes` of what was `sent` lie beyond `reach`.
#[inline(always)]
pub(super) fn leaves_over(reach: u32, sent: u32, bytes: u32) -> bool {
    i64::from(sent.wrapping_sub(reach) as i32) > i64::from(bytes)
}
