//! The bounds on writes and sockets.

use std::ops::Range;
use std::time::Duration;

/// The shortest turn, and the least that is written at once: one offloaded packet.
pub const TURN_BYTES_MIN: usize = 64 << 10;

/// The shortest payload that is sent without a copy. Below it the extra calls cost more.
pub const SPLICE_BYTES_MIN: usize = 32 << 10;

/// From this round trip on, a player's connection leaves CUBIC.
pub const LONG_PATH: Duration = Duration::from_millis(8);

/// The send buffer asked for on such a path, which the kernel doubles. Under loss it must hold
/// several round trips of data. [`UNSENT_BYTES`] keeps it from holding more than is in flight.
pub const LONG_PATH_SEND_BYTES: usize = 4 << 20;

/// From this round trip on, a time-out of a second would often be too early, so it may always double.
pub const VERY_LONG_PATH: Duration = Duration::from_millis(500);

/// While acknowledgements are being lost, a socket that has taken nothing for this long is pushed at each
/// sweep. A reader at 1 Mbit/s takes more sooner, and one that is still for longer is probably idle.
pub const PUSHED_WHILE_STILL: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(8);

/// The chasers that follow a child's content in each round trip, while its connection is lossy.
pub const CHASERS_PER_ROUND_TRIP: u32 = 4;

/// What content then leaves of the child's window: a write may end a segment and a proof past its bound, and
/// the rest takes hundreds of chasers.
pub const CHASING_ROOM_BYTES: usize = 32 << 10;

/// How often a child's window and losses are looked at: while content waits for the one, or to notice the other.
pub const WINDOW_LOOK_EVERY: Duration = Duration::from_millis(1);

/// The kernel holds about what a reader takes in this time, beyond what is in flight.
pub const UNSENT_TIME: Duration = Duration::from_millis(100);

/// The bounds on that. A connection has the least until it is established, so that never reading
/// wastes little.
pub const UNSENT_BYTES: Range<usize> = 16 << 10..256 << 10;

/// An edge's receive buffer for an established connection: room for nearly all the asks that it may
/// have open.
pub const RECEIVE_BYTES: usize = 32 << 10;

/// Each time that a connection remembers this many more files as undelivered, it asks the kernel which
/// have arrived.
pub const STRETCHES_PER_RELEASE: usize = 16;

/// How long bytes under a revoked key are held back for an entry that signs them again. Past it, the
/// connection is reset. An edge that is behind waits on, until the last lease that had the key ends.
pub const NEW_KEY_WAIT: Duration = Duration::from_secs(1);
