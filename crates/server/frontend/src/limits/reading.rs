//! The bounds on reading from the relay.

use std::time::Duration;

/// Threads that wait for the disk on one worker's behalf. They exist only while it has such reads.
pub const READERS_PER_WORKER: usize = 16;

/// What a player's connection opens ahead once it has met a miss. It grows with what the player takes.
pub const READ_AHEAD_BYTES_FIRST: usize = 4 << 20;

/// The most that it grows to: 2.5 Gbit/s at 100 ms from the origin.
pub const READ_AHEAD_BYTES_MAX: usize = 32 << 20;

/// The same for a child relay: 20 Gbit/s at 100 ms.
pub const READ_AHEAD_BYTES_MEMBER: usize = 256 << 20;

/// Short ranges that count as much as one whole run against those bounds.
pub const SHORT_RANGES_PER_RUN: usize = 4;

/// With this much arrived and unsent, the reader is what is slow, and nothing more is opened.
pub const READY_BYTES_MAX: usize = 4 << 20;

/// Hits in a row after which runs are opened one at a time again.
pub const HITS_TO_END_READ_AHEAD: u32 = 32;

/// How long a response waits for its first bytes, and how long it then keeps trying when no parent
/// delivers. Past it, 503 or a reset.
pub const CONTENT_WAIT_MAX: Duration = Duration::from_secs(60);

/// The pause between those tries.
pub const RETRY_PAUSE: Duration = Duration::from_millis(200);
