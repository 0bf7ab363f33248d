//! Bounds on control links.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The longest frame: a batch of Raft entries, with room to spare. A longer one ends the link.
pub const FRAME_BYTES_MAX: usize = 32 << 20;

/// The longest request to the registry or an origin: 4,096 of the longest names. A longer one ends
/// the link.
pub const REQUEST_FRAME_BYTES_MAX: usize = 5 << 20;

/// The longest reply on a catalogue link: a page, or a compaction with the most gaps. A longer one
/// ends the link.
pub const PAGE_FRAME_BYTES_MAX: usize = 8 << 20;

/// The longest frame before the peer has shown a credential, and on links that carry only short
/// requests. A longer one ends the link.
pub const SHORT_FRAME_BYTES_MAX: usize = 4096;

/// The first level at which links to the registry, and uploads, carry [squeezed](crate::squeezed) messages.
pub const SQUEEZING_LEVEL: u8 = 5;

/// The lengths of the messages that may be squeezed.
pub const SQUEEZED_BYTES: RangeInclusive<usize> = 2048..=REQUEST_FRAME_BYTES_MAX;

/// One shrinks at most so many times, so that a short frame makes little work. The rest is padded.
pub const SQUEEZE_FACTOR_MAX: usize = 32;

/// A longer one is squeezed on another thread.
pub const SQUEEZED_IN_PLACE_BYTES_MAX: usize = 64 << 10;

/// For TCP, TLS and the greetings together: several round trips on the worst link.
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);

/// The longest round trip that time-outs make room for.
pub const ROUND_TRIP_MAX: Duration = Duration::from_millis(600);

/// A transfer that stays below this rate is given up, so that a peer cannot hold it open with a
/// trickle. It is a quarter of what CUBIC gets over 400 ms with 2% loss.
pub const TRANSFER_BYTES_PER_SECOND_MIN: u32 = 8 << 10;

/// What a catalogue link may always have outstanding: about TCP's first window. It takes a line of
/// 300 kbit/s under half a second.
pub const OUTSTANDING_BYTES_MIN: usize = 16 << 10;

/// Beyond that, it may have what its path has delivered in this time and two round trips. A handshake
/// waits in such a queue three times.
pub const QUEUE_TIME_MAX: Duration = Duration::from_millis(400);

/// How often a transfer's progress is looked at, in the time for which it may stall.
pub const METER_LOOKS: u32 = 8;

/// Handshakes under way, for familiar addresses and again for strangers. The oldest makes way,
/// because an honest handshake is over in a few round trips and a stalling one never is.
pub const HANDSHAKES_MAX: usize = 512;

/// And they take at most one in so many of the files that the process may have open.
pub const OPEN_FILES_PER_HANDSHAKE: u64 = 8;

/// Handshakes a second for strangers: about 3% of a core. Further ones need the reserve.
pub const STRANGER_HANDSHAKES_PER_SECOND: u32 = 200;

/// Handshakes a second for familiar addresses: a region's relays all reconnect within seconds.
pub const FAMILIAR_HANDSHAKES_PER_SECOND: u32 = 2000;

/// Handshakes a second for one familiar address, so that a stolen host cannot shut out the rest.
pub const ADDRESS_HANDSHAKES_PER_SECOND: u32 = FAMILIAR_HANDSHAKES_PER_SECOND / 4;

/// Handshakes a second that are held back for when those budgets are spent.
pub const RESERVE_HANDSHAKES_PER_SECOND: u32 = 200;

/// How many of those one address, or one IPv6 /48, gets in [`RESERVE_SPAN`]: enough for a command.
/// So it takes a flood from 30,000 addresses to keep the reserve spent.
pub const RESERVE_HANDSHAKES_PER_ADDRESS: u32 = 4;

/// See [`RESERVE_HANDSHAKES_PER_ADDRESS`].
pub const RESERVE_SPAN: Duration = Duration::from_mins(10);

/// Addresses whose use of the reserve is remembered: as many as can use it in one span.
pub const RESERVE_ADDRESSES_MAX: usize =
    RESERVE_HANDSHAKES_PER_SECOND as usize * RESERVE_SPAN.as_secs() as usize;

/// Addresses remembered for having shown a credential. The coldest is forgotten.
pub const FAMILIAR_ADDRESSES_MAX: usize = 4096;

/// Open links for one key on one listener, beside its streaming ones. A further one displaces the oldest.
pub const LINKS_PER_KEY_MAX: usize = 512;

/// Links of one key that keep their places while their bytes stream in: 100 uploads a second that take
/// 40 s each. Later ones count as any other, until a place is free.
pub const STREAMING_LINKS_PER_KEY_MAX: usize = 4096;

/// A link streams only in frames of up to this length, and while its messages add up to no more. So all
/// streaming links take less memory than the others may.
pub const STREAMING_BYTES_MAX: usize = 256 << 10;

/// The longest pause after a frame for which a link still streams.
pub const STREAMING_PAUSE_MAX: Duration = Duration::from_secs(10);

/// What the links of one key may have under way on one listener, of work that is not small. Further
/// work waits, unread.
pub const TURNS_PER_KEY: u32 = 16;

/// The turns of a report of what was served: over half, so that a key has one under way at a time.
pub const REPORT_TURNS: u32 = TURNS_PER_KEY / 2 + 1;

/// The turns of a reply that is long to build. There is room for one beside a report.
pub const LONG_REPLY_TURNS: u32 = TURNS_PER_KEY / 4;

/// The memory that one turn stands for.
pub const TURN_BYTES: usize = 1 << 20;

/// Connections that the kernel holds before they are looked at. It drops further ones.
pub const BACKLOG_MAX: u32 = 4096;

/// The pause after the kernel fails to hand over a connection, as when no descriptor is free.
pub const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Finished handshakes that wait to be accepted. Further ones wait their turn.
pub const ACCEPT_QUEUE_MAX: usize = 256;

/// Silence after which the kernel probes a link, so that a vanished peer frees its slot.
pub const KEEPALIVE: Duration = Duration::from_secs(15);

/// Warnings about refused connections that may be logged together, after a quiet spell.
pub const WARNINGS_AT_ONCE: u32 = 20;

/// How long the same warning is not logged again.
pub const WARNING_REPEATS_AFTER: Duration = Duration::from_secs(60);

/// The warnings that are remembered for that.
pub const WARNINGS_REMEMBERED: usize = 256;
