//! The bounds on generated traffic.

use std::time::Duration;

/// The longest attack, so that a forgotten one ends. A longer one is refused.
pub const ATTACK_SECONDS_MAX: u64 = 3600;

/// The highest rate of one kind of attack, in packets a second. A higher one is refused.
pub const ATTACK_RATE_MAX: u64 = 100_000_000;

/// What one core can send without offload, in packets a second. It sizes a flood's threads.
pub const PACKETS_PER_CORE: u64 = 300_000;

/// The most frames that are made of each forged one, where a flood has fewer cores than it needs.
pub const COPIES_MAX: usize = 8;

/// An attack by bots has one for this many packets a second, up to [`CONNECTIONS_HELD_MAX`].
pub const PACKETS_PER_BOT: u64 = 30;

/// The most bots of one kind that ask by datagram. Each takes a descriptor.
pub const TOKEN_BOTS_MAX: usize = 2048;

/// Mimics that share an address, or a /24 where they are spread. Most other bots have one each.
pub const MIMICS_PER_ADDRESS: usize = 10;

/// The addresses that spread mimics have in each /24.
pub const ADDRESSES_PER_NETWORK: usize = 3;

/// How often each thread of a blind flood that cannot spoof sends a packet on a real connection.
pub const PLAIN_CONNECTION_EVERY: Duration = Duration::from_millis(50);

/// The time over which the second half of the bots join in.
pub const BOTS_JOIN_OVER: Duration = Duration::from_secs(10);

/// How long bots may take to earn their good name. Past it, the attack fails to start.
pub const RECRUITING_TIME_MAX: Duration = Duration::from_secs(60);

/// The TCP connections that one core can open and reset in a second.
pub const CONNECTIONS_PER_CORE: u64 = 40_000;

/// Connections that a flood holds open: more than an edge's table. Past it, the oldest is reset.
pub const CONNECTIONS_HELD_MAX: usize = 16_384;

/// How long a download may go without a byte before it counts as failed.
pub const STALL_MAX: Duration = Duration::from_secs(5);

/// How long downloads may run on after the measured window. It is over [`STALL_MAX`], so a stalled
/// one is counted as failed. One that is still moving then counts with its time so far.
pub const FINISH_WITHIN: Duration = Duration::from_secs(6);

/// A player's pause after a failure, so that a dead server is not asked in a tight loop.
pub const FAILURE_PAUSE: Duration = Duration::from_millis(50);

/// Players that fill a cache before a trial. More would only queue.
pub const WARMING_PLAYERS_MAX: usize = 16;

/// An edge that has framed nothing at all for this long cannot be warmed, and its trial fails.
pub const FRAMING_BEGINS_WITHIN: Duration = Duration::from_secs(60);

/// An edge that has framed nothing more for this long is warm. Its gauge lags by about a second.
pub const FRAMING_SETTLED_AFTER: Duration = Duration::from_secs(3);

/// Files in one call to the publisher, which holds their bindings in memory.
pub const FILES_PER_PUBLISH: usize = 20_000;

/// The same for files that are published from memory: 32 MiB of full segments.
pub const TREES_PER_PUBLISH: usize = 2000;

/// Such publishes under way at once. The rest wait.
pub const PUBLISHES_AT_ONCE: usize = 8;

/// The memory that a real player may come to take, with its sockets and its place at the server.
pub const REAL_PLAYER_BYTES: u64 = 1 << 20;

/// The same for a lean one.
pub const LEAN_PLAYER_BYTES: u64 = 64 << 10;

/// The most of a library that an edge is expected to frame as players arrive.
pub const FRAMED_BYTES_MAX: u64 = 4 << 30;

/// In a lean crowd, one player in so many is a whole client. It is prime, so that those have their share
/// of each kind of line, and of the players who read what is cold.
pub const WHOLE_CLIENT_EVERY: usize = 47;

/// The most passes over a library that fill an edge's disk. An edge skips writes while its disk is behind.
pub const DISK_WARMING_PASSES_MAX: usize = 20;
