//! The bounds on writes and sockets.

use std::time::Duration;

use ridgeline_proof::limits::RUN_BYTES;

/// The longest turn: one whole run.
pub const TURN_BYTES_MAX: usize = RUN_BYTES;

/// The shortest turn, and the least that is written at once: one offloaded packet.
pub const TURN_BYTES_MIN: usize = 64 << 10;

/// The shortest payload that is sent without a copy. Below it the extra calls cost more.
pub const SPLICE_BYTES_MIN: usize = 32 << 10;

/// From this round trip on, a connection uses BBR.
pub const LONG_PATH: Duration = Duration::from_millis(8);

/// The send buffer asked for on such a path, which the kernel doubles. Under loss it must hold
/// several round trips of data. [`UNSENT_BYTES_MAX`] keeps it from holding more than is in flight.
pub const LONG_PATH_SEND_BYTES: usize = 4 << 20;

/// Large payloads that a connection remembers as about to be written. Past it, the oldest is copied.
pub const OFFERED_MAX: usize = TURN_BYTES_MAX / SPLICE_BYTES_MIN + 2;

/// Pieces of one write.
pub const SLICES_PER_WRITE: usize = 64;

/// A write that ends within this time is followed by one twice as long.
pub const FLUSH_QUICK: Duration = Duration::from_millis(25);

/// One that takes longer than this is followed by one half as long.
pub const FLUSH_SLOW: Duration = Duration::from_millis(100);

/// After one that takes longer than this, writes are the shortest and the kernel holds little.
pub const FLUSH_CRAWLING: Duration = Duration::from_millis(400);

/// Bytes that the kernel holds unsent for a connection before writes wait. It bounds what a slow
/// reader costs, without limiting bytes in flight on a fast, long path.
pub const UNSENT_BYTES_MAX: u32 = 256 * 1024;

/// [`UNSENT_BYTES_MAX`] until a connection is established, so that never reading wastes little, and
/// while it [crawls](FLUSH_CRAWLING).
pub const UNSENT_BYTES_MAX_NEW: u32 = 16 * 1024;

/// An edge's receive buffer for a connection that is not established. The kernel takes in this much,
/// at microseconds a packet, from a bot that the worker has stopped reading.
pub const RECEIVE_BYTES_NEW: usize = 8 << 10;

/// The same once it is established: room for nearly all the asks that it may have open.
pub const RECEIVE_BYTES: usize = 32 << 10;
