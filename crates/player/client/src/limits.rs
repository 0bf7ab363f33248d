//! Every bound of a client, with its reason and what happens at it.

use std::time::Duration;

use ridgeline_proof::limits::LEASE;

/// The default for [`crate::Config::timeout`]. It outlasts a lease and an election.
pub const TIMEOUT: Duration = Duration::from_secs(20);

/// The time-outs for which a call keeps trying once it has been told "busy" or has changed edges.
/// Past them, its next setback ends it. Bytes that cannot be verified keep a look-up going no longer.
pub const TIMEOUTS_IN_A_CROWD: u32 = 3;

/// If no waiting call has run for this long, the process was paused, and the time-out starts afresh.
pub const OWN_PAUSE_MIN: Duration = Duration::from_secs(2);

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

/// A link that has needed a [nudge](NUDGE_AFTER) may be losing its asks to a flood, and stock TCP takes
/// a quarter of a second for each new try. So readers then ask this many times as far ahead.
pub const WARY_READ_AHEAD: f64 = 6.0;

/// The time of downloading for which they do.
pub const WARY_FOR: Duration = Duration::from_secs(60);

/// The asks that one reader keeps open, however short its ranges are.
pub const READER_ASKS_MAX: usize = 256;

/// How long a delta is waited for at edges that are behind with their catalogues. Past it, the update does without.
pub const SHORTCUT_WAIT_MAX: Duration = Duration::from_secs(5);

/// How long a finished download waits for an edge to count it. Past it, it may go uncounted.
pub const NOTICE_WAIT_MAX: Duration = Duration::from_secs(2);

/// Segments asked for beside a binding, before the file's length is known: one run.
pub const HEAD_START_SEGMENTS: u32 = 64;

/// The memory that one read from a socket may fill. It fits a core's second-level cache.
pub const BLOCK_BYTES: usize = 256 << 10;

/// Such blocks that a thread keeps for reuse. Past it, the oldest is freed.
pub const BLOCKS_KEPT_MAX: usize = 32;

/// Verified roots kept for one key: 64 GiB of content. When full they are forgotten, and cost a
/// signature check each to get back.
pub const ROOTS_MAX: usize = 4096;

/// How long one edge's denial waits for another edge that gives no sign of working on the question,
/// and at most half the time-out. It allows for a SYN that is lost twice. Then the denial stands.
pub const DENIAL_WAIT: Duration = Duration::from_secs(3);

/// How long a second edge may take over such a question before a third is asked too.
pub const NEXT_WITNESS_AFTER: Duration = Duration::from_millis(250);

/// How long an edge that was late with a record is passed over for records. Trying it again then
/// costs a tenth of the time.
pub const TARDY_FOR: Duration = OTHER_EDGE_WITHIN.saturating_mul(10);

/// Proofs of retires that are kept. When full they are forgotten, and honest edges show them again.
pub const WITHDRAWALS_MAX: usize = 4096;

/// Edges of each region that a survey times. The quicker counts, so one can neither hide nor delay it.
pub const SURVEYED_EDGES: usize = 2;

/// How long a first start waits for some region to answer the survey, before it asks any edge.
pub const SURVEY_WAIT_MAX: Duration = Duration::from_secs(1);

/// How long a survey's results hold, also for later processes.
pub const SURVEY_EVERY: Duration = Duration::from_secs(30 * 60);

/// The least time between one process's surveys, and how long one holds that has changed its home.
pub const SURVEY_PAUSE: Duration = Duration::from_secs(30);

/// Round trips that differ by less are alike, and no region nearer than this is sought.
pub const NEAR: Duration = Duration::from_millis(10);

/// Edges of the home region that fail in a row before it counts as dark. With a tenth of them
/// frozen, that happens to one player in a thousand.
pub const SILENT_EDGES_AT_HOME: u32 = 3;

/// The same for another region: the edges of one survey.
pub const SILENT_EDGES_ABROAD: u32 = SURVEYED_EDGES as u32;

/// How long a dark region is passed over, from its latest failure.
pub const DARK_FOR: Duration = Duration::from_secs(10);

/// Content is hot if an edge has lately been asked about it by so many other players. Each edge of the
/// region then has about as many, so spreading it costs less than one fetch for every two downloads.
pub const HOT_DEMAND: u8 = 2;

/// The hot names that a client keeps. Past it, the one that was used longest ago counts as cold again.
pub const HOT_NAMES_MAX: usize = 32;

/// The edges of one region among which a player chooses, unless several fail.
pub const HAND_EDGES: usize = 6;

/// Further ones are drawn only to keep so many: two for content, one to try and one as a witness.
pub const HAND_EDGES_MIN: usize = 4;

/// The edges that share one stripe, or many small files. So many idle links are kept, too.
pub const EDGES_AT_ONCE_MAX: usize = 4;

/// Links in use by all downloads together. Past it, content goes to the best edge that has one.
pub const LINKS_MAX: usize = 2 * EDGES_AT_ONCE_MAX;

/// A download that takes a stripe in fewer round trips than this is fast, and changes edges less often.
pub const STRIPE_ROUND_TRIPS_MIN: u32 = 32;

/// The stripes that it then takes from one edge: 256 MiB.
pub const WIDE_STRIPES: u32 = 16;

/// How often a link is opened for a small file, after the first few.
pub const SMALL_DIAL_EVERY: Duration = Duration::from_secs(1);

/// How long an edge is passed over after it said "busy", unless it asks for longer. Each further time
/// in a row doubles it.
pub const BUSY_REST: Duration = Duration::from_secs(1);

/// The longest such rest, whatever the edge asks for.
pub const BUSY_REST_MAX: Duration = Duration::from_secs(10);

/// How many such rests in a row an edge keeps its seat in the hand for.
pub const BUSY_SEAT_REFUSALS: u32 = 3;

/// How long it is passed over after any other setback. Each further strike doubles it.
pub const REST_FIRST: Duration = Duration::from_secs(2);

/// The wait for a new link to an edge that has just failed, if no other is left. It doubles alike.
pub const REDIAL_PAUSE: Duration = Duration::from_millis(15);

/// The most doublings of those two: to about two minutes, and one second.
pub const REST_DOUBLINGS_MAX: u32 = 6;

/// The strikes that a lie counts as.
pub const LIE_STRIKES: u32 = 3;

/// How long after its rest an edge's strikes are kept.
pub const STRIKES_FORGOTTEN: Duration = Duration::from_secs(120);

/// They also go when one link has brought this much.
pub const STRIKES_CLEARED_BY_BYTES: u64 = 4 << 20;

/// How long an edge may take over a record, besides round trips, before the call looks elsewhere or
/// does without its second opinion.
pub const OTHER_EDGE_WITHIN: Duration = Duration::from_secs(1);

/// The pause after a call's first setback. It doubles with each further one, up to [`PAUSE_MAX`].
pub const PAUSE_FIRST: Duration = Duration::from_millis(2);

/// See [`PAUSE_FIRST`].
pub const PAUSE_MAX: Duration = Duration::from_millis(250);

/// If verified bytes still come this long after a setback, the line had recovered from it. An ask that
/// breaks every link fails again sooner, and so still times out.
pub const RECOVERED_AFTER: Duration = PAUSE_MAX.saturating_mul(4);

/// How often an edge may say that a name is newer than the bulletin, before a call tries another.
pub const STALE_ANSWERS_MAX: u32 = 10;

/// How often the same segments change edges to save time. After that they do so only when they must.
pub const EARLY_RETRIES_MAX: u32 = 3;

/// How often a link with open asks checks on them.
pub const TICK: Duration = Duration::from_millis(100);

/// How often a call that waits considers asking another edge too.
pub const REVIEW_EVERY: Duration = Duration::from_millis(40);

/// The first such wait of a reader that has just had bytes. A slow line's next segment comes sooner.
pub const FLOWING_REVIEW_AFTER: Duration = Duration::from_millis(220);

/// A reader that waits looks at its links more often than this. No rate is measured over a longer gap.
pub const UNOBSERVED_MAX: Duration = FLOWING_REVIEW_AFTER.saturating_mul(2);

/// The least time between two looks at all links, however many calls there are.
pub const OBSERVE_EVERY: Duration = Duration::from_millis(5);

/// After this silence a link sends a request that does nothing. The edge may be waiting, for up to
/// seconds, for an acknowledgement that a flood has displaced. The request carries another, and TCP
/// repeats it until it arrives.
pub const NUDGE_AFTER: Duration = TICK.saturating_mul(2);

/// How long a new link's greeting may take, besides four round trips, before its asks also go to
/// another edge of the region.
pub const GREETING: Duration = Duration::from_millis(40);

/// How long an edge may send no byte, not even a sign of life, before they go to any other edge too.
pub const SILENCE: Duration = Duration::from_millis(400);

/// The same if it only sends nothing for the ask that is first in line. It outlasts a cold edge's
/// fetch from a far origin, and leaves time to renew a lease elsewhere.
pub const STALL: Duration = Duration::from_millis(1500);

/// The data that may arrive before a record is timed. It was in the edge's send buffer already.
pub const BYTES_BEFORE_RECORD_MAX: usize = 512 << 10;

/// The round trips that are added to [`SILENCE`] and [`STALL`], for TCP to repair losses in.
pub const SILENCE_ROUND_TRIPS: u32 = 3;

/// How much longer a connection may be silent if it has never been answered, since its edge may only
/// be overloaded. Then another is tried beside it.
pub const RECONNECT_AFTER: Duration = Duration::from_secs(2);

/// The connections that a link tries beside silent ones, before each further one doubles its wait.
pub const RECONNECTS_FREE: u32 = 4;

/// One of those is forgotten in this time.
pub const RECONNECTS_FADE_EVERY: Duration = Duration::from_secs(10);

/// Links that are opened because others are late, before each further one doubles those waits. It
/// is enough to leave a dark region, for content and for records.
pub const ALARMS_FREE: u32 = 10;

/// A link that is opened for a stall counts as so many, since all edges may wait for one origin.
pub const ALARMS_PER_STALL: u32 = 4;

/// One such link is forgotten in this time.
pub const ALARMS_FADE_EVERY: Duration = Duration::from_secs(2);

/// The most doublings of those waits.
pub const PATIENCE_DOUBLINGS_MAX: u32 = 3;

/// The round trip that is assumed until one is measured.
pub const ROUND_TRIP_GUESS: Duration = Duration::from_millis(100);

/// The longest round trip that waits allow for. A longer handshake was held up by a loss.
pub const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

/// The shortest time over which the line's rate is measured.
pub const RATE_PERIOD: Duration = Duration::from_millis(300);

/// What is kept of earlier samples in a steady rate, with each new one. It spans about two seconds.
pub const RECENT_KEPT: f64 = 0.85;

/// [`RATE_PERIOD`] in round trips, since TCP starts slowly.
pub const RATE_ROUND_TRIPS: u32 = 10;

/// The same in bytes, since they come a segment at a time.
pub const SAMPLE_BYTES: f64 = 49_152.0;

/// The most time that is allowed for those, which is what they take at 100 kbit/s. On so slow a line, an edge
/// that shows signs of life has not stalled before twice their time.
pub const SLOWNESS_MAX: Duration = Duration::from_secs(4);

/// The share of its capacity from which a line counts as full, and no edge is added.
pub const LINE_FULL: f64 = 0.75;

/// The same while an edge says that it is full.
pub const LINE_FULL_IN_A_CROWD: f64 = 0.9;

/// The bytes a second that any line is suspected of carrying, until it has shown otherwise.
pub const LINE_GUESS: f64 = 1e6;

/// How long a line of unknown capacity is in use before an edge is tried to find it. It is also the
/// pause after a trial, which doubles with each that changes nothing.
pub const TRIAL_PAUSE_FIRST: Duration = Duration::from_millis(1500);

/// The longest such pause, and how long a line that seems full is in use before that is tested.
pub const TRIAL_PAUSE_MAX: Duration = Duration::from_secs(60);

/// The longest while a further edge adds to the rate.
pub const CROWDED_PAUSE_MAX: Duration = Duration::from_secs(6);

/// The samples of the line's rate within which an edge on trial must begin to send.
pub const TRIAL_START_SAMPLES_MAX: u32 = 5;

/// The samples over which it is then compared with the others. A guest in a crowd has one more.
pub const TRIAL_SAMPLES: u32 = 2;

/// How many times faster it must be than one of them to take its place.
pub const MOVE_GAIN: f64 = 1.1;

/// How many times faster an edge far abroad must be than one at home, besides.
pub const ABROAD_GAIN: f64 = 1.5;

/// How long a player goes by what edges say, after one of its own has said that it is full.
pub const CROWDED_FOR: Duration = Duration::from_secs(10);

/// The pause between two scouts in a crowd, and twice that abroad. It doubles with each that
/// finds nothing better.
pub const SCOUT_PAUSE_FIRST: Duration = Duration::from_millis(500);

/// How many times more an edge must offer than one that the player has. With less, players chase the
/// dents that each other's trials make.
pub const OFFER_GAIN: f64 = 1.2;

/// How many times more a full one must, besides, while a mirror fills the line. Short of that, a move would only
/// change whom the mirror stands in for.
pub const OFFER_GAIN_BESIDE_MIRROR: f64 = 2.0;

/// How many times more one far abroad must, besides.
pub const FAR_OFFER_GAIN: f64 = 1.25;

/// The edges of each region abroad that are asked. They are those of the survey, so no more are met.
pub const GUEST_EDGES: usize = SURVEYED_EDGES;

/// The longest such pause.
pub const SCOUT_PAUSE_MAX: Duration = Duration::from_secs(6);

/// How many times a player's share must grow or shrink for those pauses to start afresh.
pub const SHARE_CHANGE: f64 = 1.35;

/// How long a player is short before it first asks an edge abroad. Edges at home have yet to even out.
pub const ABROAD_AFTER: Duration = Duration::from_secs(2);

/// How long no edge abroad is asked, after one has failed its trial. Each further failure doubles it.
pub const GUEST_FAILED_PAUSE: Duration = Duration::from_secs(20);

/// The least time over which an edge in a crowd can show that it keeps its word.
pub const TERM: Duration = Duration::from_millis(1500);

/// The part of its offer that it must bring in that time.
pub const WORD_KEPT: f64 = 0.7;

/// The bytes that it may be behind by chance: two of a full edge's shortest turns.
pub const TURNS_BYTES: f64 = 131_072.0;

/// How long an edge that fails to is worth only what it brought. Each further time doubles it, thrice.
pub const WORD_DOUBTED_FOR: Duration = Duration::from_secs(10);

/// A player goes first if its line carries fewer shares than this, which is what each of the others gets
/// once the first have finished. journal/shares-and-scouts.md has the runs.
pub const CATCH_UP_SHARES: f64 = 4.0;

/// The part of the other players who do.
pub const FIRST_BY_LOT: f64 = 0.3;

/// How long an edge that has lost a trial is passed over for the cold content that it comes first for.
pub const LOSS_KEPT_FOR: Duration = Duration::from_secs(10);

/// How many times faster the download must get for all edges of a trial to be kept.
pub const WIDEN_GAIN: f64 = 1.2;

/// How long they are then kept. If the line is not full without the slowest, there is another trial.
pub const NARROW_AFTER: Duration = Duration::from_secs(5);

/// How many times sooner another edge must promise segments for them to be asked for twice.
pub const OUTRUN_GAIN: f64 = 1.5;

/// The same for segments that a full edge has begun.
pub const OUTRUN_GAIN_IN_A_CROWD: f64 = 4.0;

/// The longest queue that this edge may have, so that a race is soon decided.
pub const HELPER_QUEUE_MAX: Duration = Duration::from_millis(100);

/// The segments within which a rival must get ahead, and so the most that one race brings twice.
pub const RACE_SEGMENTS: u32 = 8;

/// The share of all bytes that may come twice. Past it, only a faltering edge is raced.
pub const TWICE_SHARE_MAX: f64 = 0.02;

/// The bytes that may come twice besides that share.
pub const TWICE_FREE_BYTES: u64 = 64 << 10;

/// How long a SYN to an edge at an unknown distance may go unanswered before another connection is
/// tried beside it, as RFC 8305 recommends. At a known distance it is one and a half round trips.
pub const REDIAL_FIRST: Duration = Duration::from_millis(250);

/// The least such wait, which is also that RFC's.
pub const REDIAL_MIN: Duration = Duration::from_millis(100);

/// Attempts on one way to an edge. Past it, the kernel's own repeats remain.
pub const DIALS_MAX: usize = 8;

/// How long a hello may go unanswered before a connection is tried too.
pub const DATAGRAMS_FIRST_FOR: Duration = Duration::from_millis(100);

/// How long a link keeps to a connection before it says hello again, where the edge may only have been
/// away. Up to as much again is added at random, so that a crowd does not return at once.
pub const DATAGRAMS_AGAIN_AFTER: Duration = Duration::from_secs(4);

/// Each further such wait is this many times as long.
pub const DATAGRAMS_AGAIN_GROWTH: u32 = 4;

/// The sessions of datagrams that a link may lose in quick succession. Then it keeps to a connection.
pub const SESSIONS_LOST_MAX: u32 = 4;

/// How long a connection that is to replace working datagrams may take to open, besides three round
/// trips. Past it, datagrams are taken up again.
pub const REPLACEMENT_WITHIN: Duration = Duration::from_millis(400);

/// The time over which the rates of the two are measured, to compare them.
pub const TRIAL_TIME: Duration = Duration::from_millis(1500);

/// What the connection first gets to reach its rate, besides [`RATE_ROUND_TRIPS`].
pub const TRIAL_START: Duration = Duration::from_millis(500);

/// The share of the datagrams' rate with which it is kept behind a policer. Bursts are short there,
/// and so dear for an edge.
pub const POLICED_TRIAL_BAR: f64 = 0.8;

/// The pause after such a trial that fails.
pub const POLICED_TRIAL_EVERY: Duration = Duration::from_secs(120);

/// A path whose frames wait this long has a queue, so its losses alone do not show a policer. It is far
/// more than a busy host adds.
pub const POLICER_QUEUE_MAX: Duration = Duration::from_millis(500);

/// The bytes a second below which datagrams make way for a connection at once: 320 kbit/s.
pub const TRICKLE_RATE: f64 = 40_000.0;

/// How many times faster a connection must be on any other line.
pub const ROUTINE_TRIAL_BAR: f64 = 1.5;

/// How long datagrams flow there before the first trial, at least. It is at most twice that.
pub const ROUTINE_TRIAL_AFTER: Duration = Duration::from_secs(60);

/// The same before each further one. Trials so take half a percent of a long download.
pub const ROUTINE_TRIAL_EVERY: Duration = Duration::from_secs(600);

/// How long the data port may go unanswered before HTTP is tried too.
pub const FALL_BACK_AFTER: Duration = Duration::from_millis(500);

/// How long HTTP may go unanswered before HTTPS, which costs the edge more, is tried too.
pub const TLS_AFTER: Duration = Duration::from_millis(250);

/// How long a proxy may go unanswered before the data port is tried without it.
pub const AROUND_PROXY_AFTER: Duration = Duration::from_secs(2);

/// How long other requests wait to hear whether a proxy takes the password.
pub const PASSWORD_TRIAL_MAX: Duration = Duration::from_secs(1);

/// Runs that one link has under way as ordinary requests, each on a connection. Others wait.
pub const PLAIN_RUNS_MAX: usize = 3;

/// The segments that its first requests for runs ask for. Three cross 1 Mbit/s in [`PLAIN_HELD_MAX`].
pub const PLAIN_SEGMENTS_FIRST: u32 = 4;

/// How much longer than a greeting a response may be held on its way. Past that, less is asked for.
pub const PLAIN_HELD_MAX: Duration = Duration::from_secs(2);

/// As [`PLAIN_RUNS_MAX`], for records.
pub const PLAIN_RECORDS_MAX: usize = 3;

/// How long such requests may all be quiet before the edge is asked for a greeting.
pub const PLAIN_GREETING_AFTER: Duration = Duration::from_secs(1);

/// How long they may be before it counts as silent. The greeting may need a new connection.
pub const PLAIN_SILENCE: Duration = PLAIN_GREETING_AFTER.saturating_mul(3);

/// How long a way that got through in place of the usual one is tried first for other edges.
pub const DETOUR_FOR: Duration = Duration::from_secs(60);

/// How long one way to an edge may take to connect.
pub const CONNECT_WITHIN: Duration = Duration::from_secs(4);

/// The same for ordinary requests, whose greeting a scanner may hold.
pub const PLAIN_CONNECT_WITHIN: Duration = Duration::from_secs(10);

/// The TCP segments that are asked for once a connection has fallen silent, in case its path drops large
/// packets. Their packets have at most 1,280 bytes.
pub const NARROW_SEGMENT_BYTES: u32 = 1220;

/// The least time between two writes of what has been measured. The last is made at the end.
pub const REMEMBER_EVERY: Duration = Duration::from_secs(5);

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

/// The responses such as `103 Early Hints` that may come before the real one. Past it, the request fails.
pub const INTERIM_RESPONSES_MAX: u64 = 8;

/// Bytes gathered for one write to disk. A killed download loses at most two of these.
pub const WRITE_BYTES: usize = 1 << 20;

/// How long gathered bytes may wait for that write on a slow link.
pub const WRITE_AFTER: Duration = Duration::from_millis(100);

/// How long a download waits for another to let go of the same destination. Past it, an error.
pub const LOCK_WAIT_MAX: Duration = Duration::from_secs(1);

/// How long a cache may use a ticket that it is lent.
pub const LOAN_TIME: Duration = Duration::from_secs(300);

/// How long a relay may take over the two asks that prove a ticket.
pub const PROOF_WAIT_MAX: Duration = Duration::from_secs(5);

/// A wait for the network that lasts this long is reported as a stall.
pub const REPORTED_STALL: Duration = Duration::from_secs(1);

/// Readers in the background together ask for what arrives in a round trip and this long. So any other
/// traffic waits about this long behind theirs. journal/parts.md has the measurements.
pub const BACKGROUND_QUEUE: Duration = Duration::from_millis(20);

/// The same on the slowest line, in bytes.
pub const BACKGROUND_AHEAD_MIN: usize = 128 << 10;

/// What readers ask a cache for ahead. It covers the cache's own trip to an edge.
pub const CACHE_READ_AHEAD: usize = 16 << 20;

/// How long a reader waits for a cache that sends less than [`CACHE_RATE_MIN`].
pub const CACHE_PATIENCE: Duration = Duration::from_millis(720);

/// After this much of that, an edge is asked for the segment that is awaited. The time that the edge
/// takes does not count, since the cache may be waiting for the same.
pub const CACHE_PROBE_AFTER: Duration = Duration::from_millis(440);

/// The most that this adds to the wait.
pub const CACHE_PROBE_TIME_MAX: Duration = Duration::from_secs(4);

/// In bytes a second: 2 Mbit/s, which a cache on 1 Gbit/s gives each of 400 launchers.
pub const CACHE_RATE_MIN: u64 = 250_000;

/// The content that earns a cache one stall with no rest. It is over five times what [`CACHE_RATE_MIN`]
/// brings in [`CACHE_PATIENCE`], and four times a trial's sample.
pub const CACHE_STALL_EARNED_BY: u64 = 1 << 20;

/// How long a cache is left alone after its first failure.
pub const CACHE_REST_FIRST: Duration = Duration::from_secs(1);

/// The same after many.
pub const CACHE_REST_MAX: Duration = Duration::from_secs(300);

/// How long answers from the local network are waited for, while a name is being opened.
pub const CACHE_SEARCH_TIME: Duration = Duration::from_millis(50);

/// How often that is repeated, while content is fetched and no cache is in use.
pub const CACHE_SEARCH_EVERY: Duration = Duration::from_secs(30);

/// The caches that a client takes from the local network.
pub const FOUND_CACHES_MAX: usize = 8;

const _: () = assert!(RENEW_AFTER.as_millis() * 2 < LEASE.as_millis());

/// The pages of one binding that are asked for at once: those of a 100 GB file. An edge reads 64
/// look-ups ahead.
pub const PAGES_AT_ONCE: usize = 48;

/// How long a call waits for the threads of a cancelled one to let go of its file or folder. Each
/// ends after one step, the longest of which is a sync.
pub const CANCELLED_CALL_WAIT_MAX: Duration = Duration::from_secs(120);

/// The requests that one mirror has under way, each on a connection. They bring a run each, so they fill
/// 1 Gbit/s at a round trip of 90 ms. Others wait.
pub const MIRROR_REQUESTS_MAX: usize = 12;

/// The runs for which a link remembers that a mirror's first address is bad. Past it, one is tried again.
pub const POISONED_RUNS_MAX: usize = 64;

/// The most doublings of the wait before edges are asked again for the mirrors, or for an account.
pub const LOOKUP_DOUBLINGS_MAX: u32 = 5;

/// The edges that must be full, or have failed, before a mirror helps. One more may have room.
pub const WANTING_EDGES: usize = 3;

/// How long such a word counts. Scouts bring several in that time.
pub const WORD_HELD_FOR: Duration = Duration::from_secs(30);

/// The part of a line that full edges must leave a player with, for a mirror to be asked for the rest.
pub const OVERFLOW_BELOW: f64 = 0.8;

/// The part of it that is left to the mirror at least, so that what it has begun comes to an end. So much is also kept
/// for an edge that states no share.
pub const OVERFLOW_MIN: f64 = 0.15;

/// How many times as far ahead readers may then ask. Each source has its own bound, and an edge must not run dry
/// behind what the mirror owes.
pub const OVERFLOW_READ_AHEAD: usize = 4;

/// How many times more than it has brought is kept for an edge, so that it can show if it has more.
pub const EDGE_ROOM: f64 = 1.15;

/// How many times more a line is then taken to carry, until it has not grown for [`OVERFLOW_PROBE_TIME`].
pub const OVERFLOW_PROBE_GAIN: f64 = 2.0;

/// See [`OVERFLOW_PROBE_GAIN`]. It is two samples of the line's rate, and the time to connect.
pub const OVERFLOW_PROBE_TIME: Duration = Duration::from_millis(1500);

/// The shortest ask of a mirror for overflow, and of a full edge beside it: one of its turns.
pub const SHARED_ASK_MIN: usize = 64 << 10;

/// How long a mirror counts as on offer, or in use, after it last was.
pub const MIRROR_KEPT_FOR: Duration = Duration::from_secs(3);

/// How often a segment is asked of edges that are out.
pub const SAMPLE_EVERY: Duration = Duration::from_secs(1);

/// If all have rested for this much longer, one is asked though it rests.
pub const SAMPLE_OVERDUE: Duration = Duration::from_secs(4);

/// A mirror that brings less than this part of what it is to is raced by an edge, and left if it loses.
pub const CRAWL: f64 = 0.25;

/// The least time between two such races.
pub const MIRROR_RACE_EVERY: Duration = Duration::from_secs(10);

/// How long a mirror may stall or crawl beside full edges. At full size a run takes 3 to 6 s to pass a cold edge and
/// two caches. One that has rested may take as long over a segment, to be used again.
pub const MIRROR_PATIENCE_IN_A_CROWD: Duration = Duration::from_secs(10);

/// Its longest rest after an error, while edges are full or fail.
pub const MIRROR_REST_IN_A_CROWD: Duration = Duration::from_secs(8);

/// A mirror that has been in use for this long has the shortest rest after its next failure.
pub const MIRROR_EARNS_TRUST_IN: Duration = Duration::from_secs(6);

/// Until a first mirror has shown its rate, it may owe so many times what it has brought. Each further request
/// opens a connection, which starts slowly.
pub const STARTING_GROWTH: u64 = 16;

/// The bytes a second from which edges are not tried beside a first mirror, unless the line is known to carry
/// far more: 200 Mbit/s. A cold edge would hold the window up for longer than it lasts.
pub const MIRROR_RATE_AMPLE: f64 = 25e6;
