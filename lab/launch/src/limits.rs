//! Bounds and time-outs.

use std::time::Duration;

/// Each host has a /24 in 10.0.0.0/8, and a process and several descriptors on its machine.
pub const PLAYERS_MAX: usize = 50_000;

/// The longest that a step of the set-up may take.
pub const STEP_TIME_MAX: Duration = Duration::from_secs(120);

/// Jobs of the set-up that a machine does side by side. They mostly wait.
pub const JOBS_AT_ONCE: usize = 32;

/// The longest that a relay is watched for a channel's move.
pub const MOVE_WATCHED_FOR: Duration = Duration::from_secs(10);

/// How long a machine waits to be told the time over the trunk.
pub const CLOCK_SET_WITHIN: Duration = Duration::from_secs(20);

/// A machine's record of a launch of an hour is smaller.
pub const MESSAGE_BYTES_MAX: usize = 256 << 20;

/// The time for a message that is ready to cross.
pub const CROSSING_TIME: Duration = Duration::from_secs(30);

/// A machine that has been silent to the kernel's probes for this long is lost.
pub const SILENCE_MAX: Duration = Duration::from_secs(30);

/// How long the leader waits for the rest, once it has as many machines as it will use.
pub const SPARE_WAIT: Duration = Duration::from_secs(5);

/// The time for a machine to connect, and again to say who it is.
pub const GREETING_TIME: Duration = Duration::from_secs(3);
