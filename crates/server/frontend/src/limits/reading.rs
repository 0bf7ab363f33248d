//! The bounds on reading from the relay.

use std::time::Duration;

/// What is read ahead of a child relay: 20 Gbit/s at 100 ms.
pub const READ_AHEAD_BYTES_MEMBER: usize = 256 << 20;

/// The most that is read ahead of a player while misses queue.
pub const READ_AHEAD_BYTES_OVERLOADED: usize = 2 << 20;

/// Short asks are opened this far ahead whatever the player's rate: 64 small files.
pub const READ_AHEAD_BYTES_SHORT: usize = 1 << 20;

/// With this much arrived and unsent, the reader is what is slow, and nothing more is opened.
pub const READY_BYTES_MAX: usize = 4 << 20;

/// Hits in a row after which runs are opened one at a time again.
pub const HITS_TO_END_READ_AHEAD: u32 = 32;

/// How long a response waits for its first bytes, and how long it then keeps trying when no parent
/// delivers. Past it, 503 or a reset.
pub const CONTENT_WAIT_MAX: Duration = Duration::from_secs(60);

/// How long a response waits for its first bytes if the client has closed its end. Most such clients
/// have left, but some close after their request and still read.
pub const CLOSED_WAIT_MAX: Duration = Duration::from_secs(1);

/// The pause between those tries.
pub const RETRY_PAUSE: Duration = Duration::from_millis(200);
