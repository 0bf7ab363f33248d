//! The numbers of a link by datagrams. journal/receiver-driven.md has the measurements behind them.

use std::time::Duration;

use ridgeline_wire::datagram::{NUMBERS_REMEMBERED, SESSION_IDLE_MAX};
use ridgeline_wire::frame::{ALIVE_EVERY, ASKS_OPEN_MAX, IN_LINE_FOR};

/// The wait before a hello is first repeated. Each further wait is half as long again.
pub const HELLO_AGAIN_AFTER: Duration = Duration::from_millis(60);

/// The rounds of hellos, which take 7 s. Past them, UDP counts as blocked.
pub const HELLO_ROUNDS_MAX: usize = 10;

/// The requests that a session has open. At the bound, it waits.
pub const REQUESTS_OPEN_MAX: usize = 768;

/// The least that an answer may take beyond the usual round trip, before it counts as lost.
pub const LATENESS_MIN: Duration = Duration::from_millis(10);

/// How long a frame that others have passed is waited for, until the path has shown reordering.
pub const REORDERING_FIRST: Duration = Duration::from_millis(1);

/// Frames that come closer together than this may have been joined by a card or a radio link.
pub const JOINED_WITHIN: Duration = Duration::from_micros(20);

/// The most doublings of the wait for an answer, while none comes.
pub const BACKOFFS_MAX: u32 = 4;

/// How long a request that the edge is fetching for may go without news. One notice may be lost.
pub const FETCHING_FOR: Duration = ALIVE_EVERY.saturating_mul(2);

/// How long the rest of a request is taken to be in line, after the edge last said so. It repeats that
/// twice in this time.
pub const NEXT_TURN_WITHIN: Duration = IN_LINE_FOR.checked_div(2).unwrap();

/// How long requests are in line, at least, before one more is sent to see whether the edge has served
/// them and the path has dropped them. Its answer then passes them.
pub const PROBE_AFTER: Duration = Duration::from_millis(150);

/// The same against the longest recent wait in line, so that a long line gets no probes.
pub const PROBE_AFTER_WAITS: u32 = 3;

/// The most such requests until frames come again.
pub const PROBES_MAX: u32 = 2;

/// If none of at least this many frames comes, it is the request that was lost.
pub const WHOLE_LOSS_FRAMES_MIN: u32 = 3;

/// How often such a request is repeated under its own number, which an edge serves only once.
pub const REPEATS_MAX: u8 = 2;

/// The most copies of one datagram of requests. One of them gets through 70% loss, 16 times in 17.
pub const COPIES_MAX: u32 = 8;

/// A session begins with so many copies that this share of its requests is lost, if the welcome says that
/// the edge loses packets. Each of its first five costs it two round trips then.
pub const FIRST_LOSSES_MAX: f64 = 0.002;

/// The fewest copies of requests that closely follow one with no answer. A repeat has as many.
pub const WARY_COPIES: u32 = 3;

/// The sends that count as close. They take in the repairs that were lost with that request, which go under
/// new numbers, and the first try whose answer ends the back-off.
pub const WARY_SENDS: u32 = 3;

/// The least time between copies. An edge's receive queue is full in spells, so those that are sent
/// together are lost together.
pub const COPIES_APART: Duration = Duration::from_micros(400);

/// While copies are needed, a session repeats a request this many times as often.
pub const FLOOD_PATIENCE: u8 = 4;

/// It does so for frames only this long after the first try. The edge may have served that, and a
/// policer dropped the answer.
pub const FLOOD_PATIENCE_FOR: Duration = Duration::from_millis(300);

/// A hello that takes this much longer than twice the link's handshake has waited somewhere. It allows for a
/// satellite link, whose modem may answer the handshake itself.
pub const HELLO_LATENESS_MAX: Duration = Duration::from_millis(700);

/// The requests that are answered in a row, after which one copy fewer is sent.
pub const COPIES_FADE_AFTER: u32 = 48;

/// How long an edge may be silent, besides two round trips, before the link looks for a new way to it.
pub const SESSION_SILENCE: Duration = Duration::from_millis(500);

/// How often a session that waits for answers shows that it is there.
pub const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(1);

/// A link that has asked for nothing in this time is closed, before the edge forgets it.
pub const IDLE_MAX: Duration = SESSION_IDLE_MAX.saturating_sub(Duration::from_secs(1));

/// The frames that are asked of a file of unknown length, past those that it is expected to have.
pub const BLIND_FRAMES_EXTRA: u16 = 14;

/// An edge that is nearer than this is on the player's own network.
pub const NEAR_ROUND_TRIP: Duration = Duration::from_millis(3);

/// A session hands a download to TCP only if this much of it is asked for and has yet to come.
pub const OUTGROWN_BYTES: u64 = 2 << 20;

/// The bytes a second above which it does so at any distance: 2 Gbit/s.
pub const RATE_MAX: f64 = 250e6;

/// It also does if the socket's buffer holds less than what comes in this time. TCP's buffer grows.
pub const BUFFERED_TIME_MIN: Duration = Duration::from_millis(10);

/// The receive buffer that the system is asked for. It may give less.
pub const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// The datagrams, or joined runs of them, that one system call reads.
pub const READS_AT_ONCE: usize = 16;

/// The further calls that empty the socket after a doze. Past them, the session has its turn first.
pub const READS_AFTER_DOZE_MAX: usize = 32;

/// How often in a row a socket may seem ready and have nothing, before it counts as broken. A datagram with
/// a bad checksum has that effect once.
pub const FALSE_WAKES_MAX: u32 = 10_000;

/// The room that is kept on the line for a page of the table of members, which is far shorter than a record may be.
pub const MEMBER_PAGE_FRAMES: u16 = 3;

const _: () = assert!(REQUESTS_OPEN_MAX < ASKS_OPEN_MAX);
const _: () = assert!(REQUESTS_OPEN_MAX < NUMBERS_REMEMBERED as usize);
