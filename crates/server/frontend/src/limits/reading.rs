//! The bounds on reading from the relay.

/// What is read ahead of a child relay: 20 Gbit/s at 100 ms.
pub const READ_AHEAD_BYTES_MEMBER: usize = 256 << 20;

/// The most that is read ahead of a player while misses queue.
pub const READ_AHEAD_BYTES_OVERLOADED: usize = 2 << 20;

/// Hits in a row after which runs are opened one at a time again.
pub const HITS_TO_END_READ_AHEAD: u32 = 32;
