//! How long the checker waits, and how hard it works.

use std::time::Duration;

/// A download or look-up that makes no progress for this long is recorded as unavailable.
pub const READ_PATIENCE: Duration = Duration::from_secs(3);

/// A launcher is given this many round trips between regions, if that is longer. Its first "not found" takes about eight.
pub const LAUNCHER_ROUND_TRIPS: u32 = 10;

/// A command that runs this long is killed, so its write may or may not take effect.
pub const COMMAND_PATIENCE: Duration = Duration::from_secs(6);

/// The same when regions are far apart. A command gives the registry 15 s for each request.
pub const FAR_COMMAND_PATIENCE: Duration = Duration::from_secs(25);

/// A command has so many round trips between regions beside its near time, if that is longer. With no
/// fault at all, the publish of a patch makes about 110, one after another.
pub const COMMAND_ROUND_TRIPS: u32 = 130;

/// How long a raw ask, or its connection, is waited for.
pub const ASK_PATIENCE: Duration = Duration::from_millis(750);

/// The same when regions are far apart, where a full bulletin alone takes longer.
pub const FAR_ASK_PATIENCE: Duration = Duration::from_secs(3);

/// What a healed overlay has not done in this time is a violation.
pub const RECOVERY_PATIENCE: Duration = Duration::from_secs(20);

/// The same for a write that a run needs while faults go on.
pub const WRITE_PATIENCE: Duration = Duration::from_secs(90);

/// What the kernel of a frozen or dead edge may still send on one connection: 256 KiB unsent, the
/// write that passed that mark, and what is in flight.
pub const FROZEN_EDGE_BYTES: u64 = 512 << 10;

/// How long a run's origins hold what is retired.
pub const HOLD: Duration = Duration::from_secs(1);

/// How long an aimed story goes on, if it has no end of its own. It outlasts a revocation's window.
pub const STORY: Duration = Duration::from_secs(14);

/// How long the load goes on after every node has been restarted.
pub const AFTER_BLACKOUT: Duration = Duration::from_secs(3);

/// The pause between two tries.
pub const RETRY: Duration = Duration::from_millis(100);

/// The pause between two looks at a node whose disk has been replaced.
pub const HEALTH_POLL: Duration = Duration::from_millis(5);

/// The pause between a player's requests, so that many runs fit on one machine.
pub const PLAYER_PAUSE: Duration = Duration::from_millis(25);

/// The pause between a publisher's commands.
pub const PUBLISHER_PAUSE: Duration = Duration::from_millis(200);

/// Downloads that run side by side when everything is read back.
pub const READ_BACK_WIDTH: usize = 32;

/// How long an impostor's first lie waits for someone to ask for content.
pub const FORGERY_PATIENCE: Duration = Duration::from_secs(20);

/// Asks that an impostor answers at once. It drops further ones, as a busy relay does.
pub const IMPOSTOR_ASKS_MAX: usize = 512;

/// Violations of one promise that a run's report lists. The rest are counted.
pub const VIOLATIONS_SHOWN_MAX: usize = 3;

/// The edges of a deployed overlay that one run plays through. Of more, the seed picks some.
pub const DEPLOYED_EDGES_MAX: usize = 8;
