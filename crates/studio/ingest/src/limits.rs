//! Every bound of the gateway.

use std::time::Duration;

/// Open connections. A further one displaces the oldest that has no upload under way, or else waits.
pub const CONNECTIONS_MAX: usize = 2048;

/// The latest connections without an upload, which are not displaced. Each may be about to send its request.
pub const NEWCOMERS_KEPT: usize = 256;

/// How often a full gateway looks for room.
pub const FULL_PAUSE: Duration = Duration::from_millis(20);

/// The time for a TLS handshake, and for each request's head. An idle connection lasts as long.
pub const HEAD_TIME_MAX: Duration = Duration::from_secs(10);

/// What a connection buffers, and so also the longest head.
pub const BUFFER_BYTES_MAX: usize = 128 << 10;

/// A body is given up if it stops for this long, or falls this far behind the least rate.
pub const BODY_STALL_MAX: Duration = Duration::from_secs(30);

/// That rate. It keeps a trickle from holding a connection long after its token has expired.
pub const BODY_BYTES_PER_SECOND_MIN: u64 = 8 << 10;

/// The pause after the kernel fails to hand over a connection, as when no descriptor is free.
pub const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(100);

/// How long the rest of a refused body is read and dropped, for a client that reads no answer before.
pub const LINGER_MAX: Duration = Duration::from_secs(30);
