//! The bounds of the datagram path.

use std::time::Duration;

use ridgeline_wire::datagram::{FRAME_BYTES, SEGMENT_FRAMES};

/// The datagrams that are received, or the bursts that are sent, in one system call.
pub const BATCH: usize = 64;

/// The bursts that are copied when the kernel has no room for a send without a copy, before it is tried
/// again. They take about 50 µs, in which the card finishes earlier sends.
pub const COPIED_BURSTS: usize = 8;

/// The most frames in one send: what fits the largest IP packet.
pub const BURST_FRAMES_MAX: u16 = ((u16::MAX as usize - 48) / FRAME_BYTES) as u16;

/// The datagrams that a worker reads before its other tasks run, unless those have just taken longer.
pub const ROUND_DATAGRAMS_MAX: usize = 8 * BATCH;

/// From this many active sessions on, a worker reads its socket each millisecond, and is not woken for
/// each datagram. It does so in a flood too.
pub const CROWD_SESSIONS: usize = 32;

/// Reading this many datagrams a second takes about half of a worker. Past it, XDP limits each source.
pub const DATAGRAMS_PER_SECOND_MAX: f64 = 500_000.0;

/// What UDP, IPv4 and Ethernet add to a datagram's time on the wire.
pub const WIRE_OVERHEAD_BYTES: usize = 8 + 20 + 38;

/// A worker's welcomes take one part in this many of the uplink at most, and so do its [`DISMISSALS`].
/// With those of XDP, welcomes take no more of a full one.
pub const REPLY_PARTS: u32 = 2 * super::SMALL_PART;

/// The welcomes that a worker sends each second, and at once. Further hellos get none.
pub const WELCOMES: (u32, u32) = (20_000, 20_000);

/// How often a second a worker says that a session is not open, and how often at once, as after a
/// hand-over. Past that, the tokens are muted instead.
pub const DISMISSALS: (u32, u32) = (4000, super::CONNECTIONS_MAX as u32);

/// What the kernel takes to hand a worker one datagram.
pub const DATAGRAM_COST: Duration = Duration::from_micros(1);

/// The part of a turn that reading a datagram uses up. The worker's own work on it costs as much again.
pub const DATAGRAM_BYTES: usize = 2 * turn_bytes(DATAGRAM_COST);

/// The most of a turn that one burst uses up, since its cost is read off the wall.
pub const BURST_BYTES_MAX: usize = 16 * DATAGRAM_BYTES;

/// A datagram cannot be left unread until its session's turn. So a session that is this far past its
/// last turn is muted: after 48 to 64 datagrams.
pub const OVERDRAFT_BYTES_MAX: usize = 64 * DATAGRAM_BYTES;

/// What one round may give out without the line, while nobody waits in it.
pub const SPARE_BYTES: usize = turn_bytes(super::BURST);

/// The most of that which a session gets at once.
pub const SPARE_TURN_BYTES: usize = super::TURN_BYTES_MAX / 2;

/// What a session gets of it for its first content: two or three copied bursts.
pub const FIRST_TURN_BYTES: usize = 4 * super::TURN_BYTES_MIN;

/// The part of a turn that so much of the worker's time uses up.
pub const fn turn_bytes(time: Duration) -> usize {
    time.as_nanos() as usize * super::BYTES_PER_NANOSECOND
}

/// How long XDP drops the datagrams of a session that is muted, or was refused a place.
pub const MUTED_FOR: Duration = Duration::from_millis(500);

/// The asks that all sessions of a worker may have open: about 40 MiB. Past it, each may have only
/// [`LOOKUPS_OPEN_MAX`](super::LOOKUPS_OPEN_MAX).
pub const WORKER_ASKS_MAX: usize = 1 << 18;

/// The receive buffer asked for. The kernel doubles it, and may count a page for each datagram.
pub const DATAGRAM_RECEIVE_BYTES: usize = 16 << 20;

/// The send buffer asked for, which bounds what waits for the card. Past it, bursts are dropped.
pub const DATAGRAM_SEND_BYTES: usize = 4 << 20;

/// The most that a session is sent past its last confirmed challenge: 2.5 Gbit/s at 200 ms.
pub const UNCONFIRMED_BYTES_MAX: u64 = 64 << 20;

/// The challenges of one session that can still be returned. A further one pushes the oldest out.
pub const CHALLENGES_MAX: usize = 16;

/// An established session is challenged this often. A new one is each lap.
pub const CHALLENGE_EVERY: Duration = Duration::from_secs(4);

/// A session that just downloads is charged once it has cost this much, and at least once a lap.
pub const UNCHARGED_TIME_MAX: Duration = super::CONNECTION_COST.saturating_mul(2);

/// A session that waits this long for its payer's turn is told so. Our client takes an answer that is
/// twice as late for lost.
pub const IN_LINE_AFTER: Duration = Duration::from_millis(5);

/// What a session may have repaired between two turns, in frames and in requests. A lost frame would
/// otherwise hold up all that has come behind it for a lap or two.
pub const REPAIRS_OUT_OF_TURN: (usize, usize) = (SEGMENT_FRAMES as usize, 4);

/// A paced session that is served late makes up for this much: a few steps of the worker's clock.
pub const PACING_SLACK: Duration = Duration::from_millis(3);

/// How far ahead paced bursts are paid for. They leave even if their ask is cancelled meanwhile, or a
/// ticket runs out, but not without a lease and a valid key.
pub const TIMETABLE_REACH: Duration = Duration::from_millis(500);

/// A worker that has been held up sends this much of them at once, and loses the rest of the time. It is
/// half of a usual line's queue. journal/datagram-edge.md has what a smaller figure cost.
pub const TIMETABLE_CATCH_UP: Duration = Duration::from_millis(25);

/// The same for one that is held up again and again, as under a quota of CPU time. It would otherwise
/// lose half of its players' rate for good. It is all of a usual line's queue.
pub const TIMETABLE_THROTTLED_CATCH_UP: Duration = Duration::from_millis(50);

/// That holds while it is held up at least this often: twice the usual period of such a quota.
pub const THROTTLED_EVERY: Duration = Duration::from_millis(200);

/// A session pays for no more than this many frames ahead, at its own pace. Otherwise bots could use
/// the turns of an idle half second to order work that all falls due at once.
pub const TIMETABLE_FRAMES_MAX: usize = 256;

/// The sending that may be paid for in one millisecond of the timetable. Further bursts wait in their
/// sessions, and need a turn when they are due.
pub const TIMETABLE_SLOT_COST_MAX: Duration = Duration::from_micros(900);

/// A miss that no intent covers may go on to a multiple of this many segments, so that fetches stay few.
pub const MISS_SEGMENTS_MIN: u32 = 8;

/// The stretches of frames that a session remembers having sent. A repair of an older one counts again
/// in `usage`.
pub const SENT_STRETCHES_MAX: usize = 512;

/// How often the kernel's reports of finished sends are read, at least, while pieces are held for them.
pub const REPORTS_EVERY: Duration = Duration::from_millis(4);

/// A piece whose send is not reported in this time is let go, and its memory gets new pages.
pub const REPORT_PATIENCE: Duration = Duration::from_millis(250);

/// The intents of one session that count as read ahead. That is more whole runs than anyone is read ahead of by.
pub const LEAD_STRETCHES_MAX: usize = 64;
