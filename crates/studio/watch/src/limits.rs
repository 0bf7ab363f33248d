//! Bounds on reading nodes, and the thresholds for what is said about them.

use std::time::Duration;

/// How long a reader waits for one node. A slower node counts as down.
pub const PROBE_TIME_MAX: Duration = Duration::from_secs(2);

/// One node's metrics, about a hundred times their usual size. A longer page is a failed probe.
pub const PAGE_BYTES_MAX: u64 = 2 << 20;

/// Nodes that one survey reads at a time. The rest wait, so 600 silent nodes take 10 s.
pub const PROBES_AT_ONCE_MAX: usize = 128;

/// The pause between the live page's surveys.
pub const SURVEY_GAP: Duration = Duration::from_secs(1);

/// Points in the live page's charts, about three minutes. The oldest is dropped.
pub const HISTORY_POINTS_MAX: usize = 180;

/// The time over which a single look at the overlay measures rates.
pub const GLANCE_TIME: Duration = Duration::from_millis(500);

/// How long failed requests stay in the headline, so that it does not flicker.
pub const FAILURES_SHOWN_FOR: Duration = Duration::from_secs(5);

/// A node with an older lease than this is missing bulletins, which come twice a second.
pub const FRESH_LEASE_SECONDS_MAX: f64 = 2.5;

/// Junk a second at one node above which it counts as flooded. Honest players cause a little.
pub const FLOOD_RATE_MIN: f64 = 200.0;

/// The most junk a second that is put down to players who are starting. Bots can pass for those by
/// connecting again and again.
pub const HARMLESS_RATE_MAX: f64 = 10_000.0;

/// The same for connections that are held back, and have done no more than such players.
pub(crate) const HARMLESS_HELD_BACK_MAX: u64 = 1000;

/// A node also counts as flooded if it holds back this many other connections, and more than this share of all.
/// It reads little of what those send, so they show in no rate.
pub const HELD_BACK_MIN: u64 = 50;
pub(crate) const HELD_BACK_SHARE_MIN: f64 = 0.05;

/// The things that one host is shown to lack. A node in other hands may list any number.
pub const HOST_LACKS_MAX: usize = 8;
