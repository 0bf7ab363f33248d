//! What the control tells the flood filter about a connection. Both are compiled with this file.
//!
//! The note is the first two words of the socket's `icsk_ca_priv`: a number, and its seal. Other
//! controls keep their own state there, which has no seal.

/// A number of bytes: no acknowledgement matters until only so many are in flight. With this one, any may.
pub const AWAITS_ANY: u32 = u32::MAX;

/// The second word of a note.
#[inline(always)]
pub fn seal(awaited: u32) -> u32 {
    awaited ^ 0x5ea1_ed0c
}
