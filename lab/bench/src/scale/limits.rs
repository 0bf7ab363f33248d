//! Bounds and timings of a scale run.

use std::time::Duration;

/// Players arrive over this span, and are measured from twice it.
pub const RAMP: Duration = Duration::from_secs(2);

/// How long players are watched after nodes are killed: longer than a lease.
pub const AFTERMATH: Duration = Duration::from_secs(15);

/// The longest wait for something to reach every node. The run then fails.
pub const SPREAD_TIME_MAX: Duration = Duration::from_secs(300);

/// The caches of a local run, small enough for hundreds of relays to share one machine's memory.
pub const EDGE_CACHES: &str = "relay = { memory_mib = 32, disk_mib = 0 }";

/// The same for cores and origins.
pub const PARENT_CACHES: &str = "relay = { memory_mib = 128, disk_mib = 0 }";

/// The patch of `lab load --launch`.
pub const PATCH_BYTES: u64 = 2_000_000_000;

/// The share of its players who take a part of the patch. The rest take one replay.
pub const PATCH_PLAYERS: f64 = 0.3;

/// That part is what the player's line carries in this time.
pub const PATCH_VISIT: Duration = Duration::from_secs(20);

/// Its replays. Replay n is asked for in proportion to 1/n.
pub const REPLAYS: usize = 2000;

/// The replays take these sizes in turn.
pub const REPLAY_BYTES: [u64; 5] = [1_000_000, 250_000, 4_000_000, 500_000, 2_000_000];

/// Its players' line rates.
pub const LINE_MBIT: std::ops::Range<f64> = 5.0..100.0;
