//! The bounds on what the filter keeps in user space.

use std::time::Duration;

/// How long a starting node waits for another to share its XDP program. Past it, it starts without.
pub const SHARING_PATIENCE: Duration = Duration::from_millis(500);

/// The pause between its tries.
pub const SHARING_PAUSE: Duration = Duration::from_millis(20);

/// How often a node checks that XDP is in place, and reads the kernel's 32-bit count of datagrams,
/// which wraps only after minutes.
pub const UPKEEP_EVERY: Duration = Duration::from_secs(2);

/// How often a node tells the XDP program of all its connections, so that idle ones are not forgotten.
pub const CENSUS_EVERY: Duration = Duration::from_secs(30);

const _: () = assert!(4 * CENSUS_EVERY.as_nanos() < crate::rules::limits::CENSUS_LIFE as u128);

/// The datagrams a second that each source may send once an edge is overrun by true tokens. It is
/// enough for 4 Gbit/s.
pub const SOURCE_RATE_MAX: u64 = 8000;

/// That rate is halved for as long as the edge stays overrun, down to this. It is enough for 60 Mbit/s.
pub const SOURCE_RATE_MIN: u64 = 125;

/// How often a node looks at how busy the cores that receive are. `/proc/stat` counts in steps of 10 ms.
pub const BALANCE_EVERY: Duration = Duration::from_millis(200);

/// With fewer packets a second than this, receiving is not what keeps a core busy.
pub const BUSY_PACKETS_MIN: f64 = 20_000.0;

/// From this many, workers keep off the cores that receive. The kernel would often wake a worker on one
/// of those, and leave it there beside an idle core.
pub const REFUGE_PACKETS_MIN: f64 = 2000.0;

/// The packets that can wait for a core that helps to receive: one or two for each download that it
/// can carry. Past it they are dropped.
pub const HELPER_QUEUE_PACKETS: u32 = 16_384;
