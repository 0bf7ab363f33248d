//! Every bound of the frontend, with its reason and what happens at it.

mod datagrams;
mod reading;
mod scheduling;
mod sending;

use std::time::Duration;

use ridgeline_proof::limits::{LEASE, REVOCATION_WINDOW};

pub use self::datagrams::*;
pub use self::reading::*;
pub use self::scheduling::*;
pub use self::sending::*;

/// The most workers that a node may be given.
pub const WORKERS_MAX: usize = 32;

/// The most open connections by default. At the bound, a new one evicts one with a weaker claim.
pub const CONNECTIONS_MAX: usize = 32_768;

/// What a download that stalls may keep outside the cache: a passing piece, what waits in HTTP and TLS,
/// and its socket's unsent bytes.
pub const CONNECTION_BYTES: u64 = 256 << 10;

/// Connections compared to choose one to evict. With 16, a flood that holds half of the table
/// keeps a newcomer out once in 65,000 tries.
pub const EVICTION_SAMPLE: usize = 16;

/// Samples drawn before an address that holds no place is refused. If only a quarter of the table
/// would yield to it, one sample misses that once in 100 tries, and three once in a million.
pub const SAMPLES_FOR_A_FIRST_PLACE: usize = 3;

/// A network that holds fewer places than this with one worker may take the last of its spare ones.
pub const FEW_PLACES: usize = 4;

/// An HTTP response trickles if its reader takes less than this in [`PATIENCE`], which is 64 kbit/s,
/// though bytes waited for it all that time. Only then can it lose its place to a smaller network. So
/// holding the default table takes bots 2 Gbit/s.
pub const TRICKLE_BYTES: u64 = 160_000;

/// How often the kernel is asked how far such a reader has come.
pub const TRICKLE_SAMPLE_EVERY: Duration = PATIENCE.checked_div(10).unwrap();

/// Bytes sent before a connection counts as established: more than a peer takes without reading.
pub const ESTABLISHED_AFTER_BYTES: u64 = 256 * 1024;

/// The longest request head: a fully percent-encoded name and ordinary headers. Past it, 431.
pub const HEAD_BYTES_MAX: usize = 16 * 1024;

/// How long a mirror's request waits for its proof. Fastly gives up after 15 s, and stores its own error.
pub const MIRROR_ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// The most that a run's address and the keys that purge it take together. nginx keeps both in 4 KiB with
/// the other headers. The longest address has about 3,150.
pub const MIRROR_PATH_AND_KEYS_BYTES: usize = 3250;

/// One host of a mirror gets the mirrors' share for so many fetches of one run within [`FILLED_FOR`].
pub const FILL_TRIES: u8 = 2;

/// See [`FILL_TRIES`].
pub const FILLED_FOR: Duration = Duration::from_secs(600);

/// The fetches that are remembered for that: 64 GiB of runs, in about 3 MiB. The least repeated are forgotten.
pub const FILLS_REMEMBERED: usize = 1 << 16;

/// Ranges in one request. With more, the header is ignored and the whole file sent.
pub const RANGES_MAX: usize = 32;

/// Unparsed asks that a connection buffers, and until it is established its socket too. With more, it
/// stops reading. The kernel takes in this much, at microseconds a packet, from a bot that is not read.
pub const INPUT_BYTES: usize = 8 << 10;

/// A player's asks that may wait for the catalogue on disk or for a round, and all the asks that may be
/// open until it is established. At the bound, its further asks are not read.
pub const LOOKUPS_OPEN_MAX: usize = 64;

/// How long a child's ask or a begun response waits for a round: as long as one may take.
pub const ROUND_WAIT_MAX: Duration = Duration::from_secs(4);

/// How long a new connection may go before anything is sent on it. Bytes received do not count,
/// so trickling a request gains nothing. Past it, the connection is closed.
pub const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// How long any other connection may go with nothing sent or acknowledged, be it the peer, the parents or
/// the catalogue that hold it up. Past it, 503 or the connection is closed.
pub const QUIET_MAX: Duration = Duration::from_secs(60);

/// How long a peer that cannot go elsewhere is taken to wait. A plain HTTP client is refused only if it
/// would wait longer.
pub const PATIENCE: Duration = QUIET_MAX.checked_div(3).unwrap();

/// A debtor's HTTP response counts as a download until it has paused for this long. An honest player
/// is often in debt at first, for what was read ahead of it.
pub const DEBTORS_PAUSE_MAX: Duration = PATIENCE.checked_div(4).unwrap();

/// How often every connection is settled, and checked for revoked bytes and time-outs.
pub const SWEEP_EVERY: Duration = Duration::from_millis(200);

/// The most parts in a channel's name, publisher included, that a path is followed through. Each
/// costs a hash, and a false name could have 500. A deeper channel can still be read.
pub const CHANNEL_PARTS_MAX: usize = 8;

/// The names whose demand is counted at once, in 768 KiB. Past it, the less wanted of two is forgotten.
pub const DEMAND_PLACES: usize = 1 << 16;

/// The names that a session remembers having added to. One that it has forgotten counts again.
pub const DEMANDED_NAMES_MAX: usize = 16;

const _: () = assert!(
    LEASE.as_millis() * 101 / 100 + NEW_KEY_WAIT.as_millis() + 2 * SWEEP_EVERY.as_millis()
        <= REVOCATION_WINDOW.as_millis()
);
