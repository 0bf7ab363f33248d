//! Every bound of the frontend, with its reason and what happens at it.

mod reading;
mod sending;

use std::time::Duration;

use ridgeline_proof::limits::{LEASE, REVOCATION_WINDOW};

pub use self::reading::*;
pub use self::sending::*;
use crate::class::Class;

/// The most workers that a node may be given.
pub const WORKERS_MAX: usize = 32;

/// The default for open connections. At the bound, a new one evicts one that moves few bytes.
pub const CONNECTIONS_MAX: usize = 32_768;

/// Connections compared to choose one to evict. With 16, a flood that holds half of the table
/// costs an honest download its place once in 65,000 evictions.
pub const EVICTION_SAMPLE: usize = 16;

/// Bytes that a new connection is credited with, so that it has time for its first request.
pub const EVICTION_CREDIT_BYTES: u64 = 16 * 1024;

/// The time that those bytes count as having taken. Without it, a flood's newest connections would
/// seem faster than any download.
pub const EVICTION_CREDIT_TIME: Duration = Duration::from_secs(1);

/// A connection that has moved this much is downloading, and is not evicted. It is above what a new
/// one is credited with.
pub const BEGUN_BYTES_PER_SECOND: u64 = 32 * 1024;

/// Connections that the kernel holds until they are accepted. Past it, it answers with SYN cookies
/// or drops, and clients try again.
pub const BACKLOG: i32 = 16_384;

/// Bytes sent before a connection counts as established: more than a peer takes without reading.
pub const ESTABLISHED_AFTER_BYTES: u64 = 256 * 1024;

/// The share of a busy worker for accepting, handshakes and all else before a connection is
/// established, and for closing it if it never is. Past it, new connections wait in the kernel's queue.
pub const NEWCOMER_PERCENT: u32 = 15;

/// The time that newcomers may have at once after a quiet spell.
pub const NEWCOMER_BURST: Duration = Duration::from_millis(5);

/// Runs that were fetched for connections that are not established may fill one part in this many of
/// the memory cache. Past it, such misses are filled by the piece.
pub const NEWCOMER_MEMORY_PARTS: usize = 8;

/// What a new connection is expected to cost. A wrong guess is made up for in later turns.
pub const NEWCOMER_COST: Duration = Duration::from_micros(20);

/// A class's weight when the worker or the uplink is full. Repeaters, who may be many real players
/// behind one address, keep a sixth beside other players.
pub(crate) const fn weight(class: Class) -> usize {
    match class {
        Class::Trusted => 1024,
        Class::Player => 128,
        Class::Repeater => 24,
        Class::Suspect => 1,
    }
}

/// A turn is at most this many times a connection's largest recent write. One that fetches small files
/// would take many round trips to use more, and others would wait for that credit meanwhile.
pub const SPENDS_PER_TURN: usize = 8;

/// Turns are as long as lets a class's whole line be served within this time.
pub const ROUND_TIME: Duration = Duration::from_millis(1200);

/// The time over which the worker's rate is measured for that.
pub const RATE_MEASURED_OVER: Duration = Duration::from_millis(100);

/// What is assumed to fit in a round, if the worker has lately sent less.
pub const ROUND_BYTES_MIN: usize = 64 << 20;

/// The credit that the best class is given before the worker looks at its sockets again.
pub const CYCLE_BYTES: usize = 4 << 20;

/// The credit of a new connection, so that its first answers wait for no turn.
pub const CREDIT_FIRST: usize = 128 << 10;

/// What an ask costs in credit: the bytes that could be sent in the time that it takes.
pub const ASK_COST_BYTES: usize = 4 << 10;

/// The same for an HTTP request.
pub const REQUEST_COST_BYTES: usize = 16 << 10;

/// How long after it last sent a class still counts as in use.
pub const ACTIVE_FOR: Duration = Duration::from_millis(5);

/// The longest wait for a turn. Past it, no new download of that class begins. It is under the time
/// after which a player looks for another edge.
pub const TURN_WAIT_MAX: Duration = Duration::from_millis(1700);

/// The part of the uplink's rate that is filled with payload. Headers take 6%, and the rest keeps
/// the network's queue empty.
pub const UPLINK_PAYLOAD_PERCENT: u8 = 92;

/// What may be sent at once, as time on the uplink. It must outlast a timer's 1 ms.
pub const UPLINK_BURST: Duration = Duration::from_millis(3);

/// An asker's score when it connects. Each wasted ask costs 1, and below 0 it is a suspect.
pub const SCORE_FIRST: i32 = 8;

/// What an ask for real content adds.
pub const SCORE_FOR_CONTENT: i32 = 4;

/// The highest score, so that good conduct buys only so much bad.
pub const SCORE_MAX: i32 = 32;

/// The lowest, so that a few real asks clear a launcher that has looked for many missing files.
pub const SCORE_MIN: i32 = -16;

/// Asks for bulletins that follow each other sooner than this count as wasted.
pub const BULLETIN_EVERY: Duration = Duration::from_millis(20);

/// Source addresses whose downloads are counted. When full, the coldest is forgotten.
pub const ADDRESSES_MAX: u64 = 131_072;

/// Asks that are remembered to notice repeats. An older one is overwritten.
pub const DOWNLOADS_REMEMBERED: usize = 1 << 18;

/// How long they are remembered at most.
pub const DOWNLOADS_REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// How many times over an address may fetch its bytes again: a household of three passes.
pub const REPEATS_ALLOWED: u64 = 2;

/// Repeated bytes that never count, such as a playlist that is read again and again.
pub const REPEAT_BYTES_FREE: u64 = 16 << 20;

/// How long to stop accepting when the process has no descriptor or memory left.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

/// The longest request head: a fully percent-encoded name and ordinary headers. Past it, 431.
pub const HEAD_BYTES_MAX: usize = 16 * 1024;

/// Ranges in one request. With more, the header is ignored and the whole file sent.
pub const RANGES_MAX: usize = 32;

/// Requests that wait for a round before a negative answer. Past it, 503 and the
/// connection closes. It is well under [`CONNECTIONS_MAX`], so false names cannot hold them all.
pub const ROUND_WAITERS_MAX: usize = 1024;

/// How long a request waits for that round. Past it, 504.
pub const ROUND_WAIT_MAX: Duration = Duration::from_secs(5);

/// Unparsed asks that a connection buffers. With more, it stops reading.
pub const INPUT_BYTES: usize = 4096;

/// A player's asks that may wait for the catalogue on disk or for a round. At the bound, its further
/// asks are not read.
pub const LOOKUPS_OPEN_MAX: usize = 64;

/// The asks that are taken from a connection that is not established. At the bound, the rest wait
/// unread, so that a bot which never reads costs little.
pub const ASKS_OPEN_MAX_NEW: usize = 32;

/// A player's ask for at most this many segments goes ahead of its longer ones.
pub const SHORT_ASK_SEGMENTS: usize = 4;

/// How long a send that is lost on purpose is held back: a short round trip.
pub const LOSS_RECOVERY: Duration = Duration::from_millis(5);

/// Connections from one address that may end in something malformed. Past it, the address is blocked,
/// unless someone there is downloading: one bot must not shut out the players who share its address.
pub const OFFENCES_FREE: u32 = 3;

/// How long such an address can open no connection.
pub const BLOCKED_FOR: Duration = Duration::from_secs(30);

/// How long a new connection may go before anything is sent on it. Bytes received do not count,
/// so trickling a request gains nothing. Past it, the connection is closed.
pub const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// How long any other connection may go with nothing sent. Past it, the connection is closed.
pub const QUIET_MAX: Duration = Duration::from_secs(60);

/// How often an idle child is sent a sign of life. If the child has vanished, TCP finds that out.
pub const CHILD_ALIVE_EVERY: Duration = Duration::from_secs(20);

/// [`QUIET_MAX`] while the node drains.
pub const QUIET_MAX_DRAINING: Duration = Duration::from_secs(1);

/// How often every connection is checked for revoked bytes and time-outs.
pub const SWEEP_EVERY: Duration = Duration::from_millis(200);

/// The most parts in a channel's name, publisher included, that a path is followed through. Each
/// costs a hash, and a false name could have 500. A deeper channel can still be read.
pub const CHANNEL_PARTS_MAX: usize = 8;

const _: () = assert!(
    LEASE.as_millis() * 101 / 100 + 2 * SWEEP_EVERY.as_millis() <= REVOCATION_WINDOW.as_millis()
);
const _: () = assert!(ROUND_WAIT_MAX.as_millis() < FIRST_ANSWER_WITHIN.as_millis());
