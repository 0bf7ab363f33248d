//! Every bound of a client, with its reason and what happens at it.

use std::time::Duration;

use ridgeline_proof::limits::LEASE;

/// The default for [`crate::Config::timeout`]. It outlasts a lease and an election.
pub const TIMEOUT: Duration = Duration::from_secs(20);

/// The time-outs for which a call keeps trying once it has been told "busy" or has changed edges.
/// Past them, its next setback ends it.
pub const TIMEOUTS_IN_A_CROWD: u32 = 3;

/// A lease is renewed at this age, which leaves time to find another edge if the first fails.
pub const RENEW_AFTER: Duration = Duration::from_secs(3);

/// The bytes that all readers together ask for ahead of their callers, at most. It fills 2.5 Gbit/s
/// at a round trip of 100 ms.
pub const READ_AHEAD_MAX: usize = 32 << 20;

/// The same on a link whose rate is not known yet. A cold edge fetches that much at once.
pub const READ_AHEAD_FIRST: usize = 4 << 20;

/// The same on the slowest link. One reader's share is never less, either.
pub const READ_AHEAD_MIN: usize = 256 << 10;

/// Between those bounds, readers ask for what arrives in this time, which covers a cold edge's
/// round trip to an origin, and in [`READ_AHEAD_ROUND_TRIPS`] more.
pub const READ_AHEAD_TIME: Duration = Duration::from_millis(500);

/// A lost packet holds up all that follows it for a round trip or two, and its repair may be lost.
pub const READ_AHEAD_ROUND_TRIPS: u32 = 6;

/// The asks that one reader keeps open, however short its ranges are.
pub const READER_ASKS_MAX: usize = 256;

/// Segments asked for beside a binding, before the file's length is known: one run.
pub const HEAD_START_SEGMENTS: u32 = 64;

/// The memory that one read from a socket may fill. It fits a core's second-level cache.
pub const BLOCK_BYTES: usize = 256 << 10;

/// Such blocks that a thread keeps for reuse. Past it, the oldest is freed.
pub const BLOCKS_KEPT_MAX: usize = 32;

/// Verified roots kept for one key: 64 GiB of content. When full they are forgotten, and cost a
/// signature check each to get back.
pub const ROOTS_MAX: usize = 4096;

/// Edges that must deny a name before that is believed, because a refusal carries no signature.
/// If no other edge answers, one edge's word is final.
pub const DENIALS_NEEDED: usize = 2;

/// Proofs of retires that are kept. When full they are forgotten, and honest edges show them again.
pub const WITHDRAWALS_MAX: usize = 4096;

/// Edges that are greeted at the same moment. The first to answer is the nearest, and is used.
pub const EDGES_PER_WAVE: usize = 3;

/// The time between such waves. Each recent failure also puts an edge back by one.
pub const WAVE: Duration = Duration::from_millis(250);

/// The waves that an edge's data port is put back by, for each such link after the first that has died.
pub const WAVES_PER_DOUBT: u32 = 3;

/// The most of those deaths that count, so that the data port is still tried.
pub const DOUBTS_MAX: u32 = 4;

/// Ways to an edge that one search tries. If all fail, the next search takes others.
pub const ROUTES_PER_SEARCH: usize = 16;

/// How long a SYN may go unanswered before another connection is tried beside it. It is the least
/// that RFC 8305 recommends.
pub const REDIAL_EVERY: Duration = Duration::from_millis(100);

/// Attempts pending at once on one route. Past it, the kernel's own repeats remain.
pub const DIALS_MAX: usize = 8;

/// How long the data port may go unanswered before HTTP is tried too.
pub const FALL_BACK_AFTER: Duration = Duration::from_millis(500);

/// How long HTTP may go unanswered before HTTPS, which costs the edge more, is tried too.
pub const TLS_AFTER: Duration = Duration::from_millis(250);

/// How long one way to an edge may take to open.
pub const CONNECT_WITHIN: Duration = Duration::from_secs(4);

/// How long a search then waits to be admitted. A connection that is given up sooner would still
/// take its turn in an overloaded edge's queue, and the next would start at the back.
pub const GREETING_WITHIN: Duration = Duration::from_secs(10);

/// How often a client that is on HTTP, or in another region, tries a data port in its own again.
pub const HOMECOMING_EVERY: Duration = Duration::from_secs(30);

/// How long a call looks for another edge before it returns to one that refused it.
pub const OTHER_EDGE_WITHIN: Duration = Duration::from_secs(1);

/// How long an edge is left alone after sending something false. Each further lie doubles it.
pub const SHUN_FIRST: Duration = Duration::from_millis(60);

/// The most lies that double it: about a second.
pub const SHUN_DOUBLINGS_MAX: u32 = 4;

/// How long an edge's failures and lies count against it, from the latest.
pub const GRUDGE: Duration = Duration::from_secs(120);

/// The pause after a first setback. It doubles with each further one, up to [`PAUSE_MAX`].
pub const PAUSE_FIRST: Duration = Duration::from_millis(2);

/// See [`PAUSE_FIRST`].
pub const PAUSE_MAX: Duration = Duration::from_millis(250);

/// The longest pause between two searches that find no edge. The first is [`PAUSE_MAX`].
pub const SEARCH_PAUSE_MAX: Duration = Duration::from_secs(1);

/// "Busy" or "stale" answers in a row before a call tries another edge: about a second's worth.
pub const DELAYS_MAX: u32 = 10;

/// Links kept open. Past it, the one that was preferred longest ago closes when its asks end.
pub const LINKS_MAX: usize = 4;

/// How often a link with open asks checks on them.
pub const TICK: Duration = Duration::from_millis(100);

/// After this silence a link sends a request that does nothing. The edge may be waiting, for up to
/// seconds, for an acknowledgement that a flood has displaced. The request carries another, and TCP
/// repeats it until it arrives.
pub const NUDGE_AFTER: Duration = TICK.saturating_mul(2);

/// How long an edge may send no byte, not even a sign of life, before another is sought.
pub const SILENCE: Duration = Duration::from_millis(600);

/// How long it may send nothing for the ask that is first in line. It leaves time to renew a lease
/// elsewhere.
pub const STALL: Duration = Duration::from_secs(2);

/// The data that may arrive before a record is timed. It was in the edge's send buffer already.
pub const BYTES_BEFORE_RECORD_MAX: usize = 512 << 10;

/// The round trips that are added to [`SILENCE`] and [`STALL`], for TCP to repair losses in.
pub const SILENCE_ROUND_TRIPS: u32 = 3;

/// How long a silent link's own edge is spared a second connection, in case it is only overloaded.
pub const RECONNECT_AFTER: Duration = Duration::from_secs(2);

/// Searches in a row, for links in trouble, before a client waits longer than [`SILENCE`]. Each
/// further one doubles the wait.
pub const RESCUES_FREE: u32 = 2;

/// The most doublings of that wait.
pub const RESCUE_DOUBLINGS_MAX: u32 = 4;

/// Searches are in a row if they are closer together than this.
pub const RESCUES_FORGOTTEN: Duration = Duration::from_secs(20);

/// The longest round trip that those waits allow for. A longer handshake was held up by a loss.
pub const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

/// The shortest time over which a link's rate is measured.
pub const RATE_PERIOD: Duration = Duration::from_millis(1500);

/// The bytes a second from which no faster edge is sought: 100 Mbit/s.
pub const FAST_ENOUGH: f64 = 12.5e6;

/// How long, on average, a link is known to be slower than that before another edge is tried.
pub const TRIAL_FIRST_AFTER: Duration = Duration::from_millis(1500);

/// How many times faster the other edge must be.
pub const TRIAL_GAIN: f64 = 2.0;

/// For how long it must keep that up.
pub const TRIAL_TIME: Duration = Duration::from_millis(500);

/// Its head start, besides six round trips. A trial that fails lasts little longer than this.
pub const TRIAL_GRACE: Duration = Duration::from_millis(150);

/// The pause after a first trial. Each further one makes it four times longer.
pub const TRIAL_PAUSE: Duration = Duration::from_secs(15);

/// The longest such pause.
pub const TRIAL_PAUSE_MAX: Duration = Duration::from_secs(120);

/// How long a proxy may go unanswered before the data port is tried without it.
pub const AROUND_PROXY_AFTER: Duration = Duration::from_secs(2);

/// How long the known edges may go unanswered before the configured host names are tried too.
pub const HOSTS_AFTER: Duration = Duration::from_secs(1);

/// The addresses of one host name that one attempt tries, drawn at random.
pub const HOST_ADDRESSES_MAX: usize = 12;

/// The least time between two fetches of the table of members, however often it changes.
pub const LEARN_EVERY: Duration = Duration::from_secs(30);

/// How long a call waits for that fetch. Past it, the fetch goes on in the background.
pub const LEARN_WAIT_MAX: Duration = Duration::from_secs(1);

/// Pages of that table that are asked for at once: 1,024 members.
pub const MEMBER_PAGES_AHEAD: usize = 64;

/// The longest HTTP response head. Past it, the link fails.
pub const RESPONSE_BYTES_MAX: usize = 16 << 10;

/// Bytes gathered for one write to disk. A killed download loses at most two of these.
pub const WRITE_BYTES: usize = 1 << 20;

/// How long gathered bytes may wait for that write on a slow link.
pub const WRITE_AFTER: Duration = Duration::from_millis(100);

/// How long a download waits for another to let go of the same destination. Past it, an error.
pub const LOCK_WAIT_MAX: Duration = Duration::from_secs(1);

const _: () = assert!(RENEW_AFTER.as_millis() * 2 < LEASE.as_millis());
