//! Bounds and timings of rounds and catalogue pages.

use std::time::Duration;

use ridgeline_proof::Role;
use ridgeline_proof::limits::{LEASE, NONCE_PATH_STEPS_MAX};
use ridgeline_wire::Priority;

use crate::Scope;

/// From the start of a core's or an origin's round to the next, when nobody is waiting. Where
/// rounds usually take longer than [`ROUND_LATE`], every node starts one this often, so that they
/// overlap and its lease stays long.
pub const ROUND_INTERVAL: Duration = Duration::from_millis(500);

/// After this, such a round also goes to the next replica, unless rounds usually take as long.
pub const ROUND_LATE: Duration = Duration::from_millis(600);

/// The same interval for an edge: half of a core's, so that it joins each of the core's rounds.
pub const EDGE_ROUND_INTERVAL: Duration = Duration::from_millis(250);

/// After this, an edge's round also goes to the next core. It first waits for a core's beat.
pub const EDGE_ROUND_LATE: Duration = ROUND_INTERVAL.saturating_add(ROUND_LATE);

/// A round that someone waits for also goes to the next parent after twice the time that the last
/// such round took, but no sooner than this. A parent's own rate limit takes up to 50 ms of it.
pub const URGENT_ROUND_LATE_MIN: Duration = Duration::from_millis(250);

/// Rounds that take longer cross a path on which a new link would take several times as long to open.
pub const ROUND_FAR: Duration = Duration::from_millis(50);

/// The longest that any round waits for one parent, however slow the last one was.
pub const ROUND_LATE_MAX: Duration = Duration::from_secs(3);

/// The most full rounds a second that a node starts, whoever is waiting.
pub const ROUNDS_PER_SECOND_MAX: u32 = 20;

/// The same for local rounds.
pub const LOCAL_ROUNDS_PER_SECOND_MAX: u32 = 50;

/// A large round delays the next of its scope, so that a flood of nonces gets no more than this.
pub const NONCES_PER_SECOND_MAX: u32 = 40_000;

/// Once local rounds have been needed, one starts at least this often to keep their link open.
pub const LOCAL_ROUND_INTERVAL: Duration = Duration::from_secs(5);

/// Rounds of one scope under way at once, so that a long path does not slow their rate. Further
/// nonces wait.
pub const FLIGHTS_MAX: usize = 8;

/// After this a round is given up, and those who wait for it are told to ask elsewhere.
pub const FLIGHT_TIME_MAX: Duration = Duration::from_secs(4);

/// The pause between an origin's reports of its seating to the replicas.
pub const SEATING_PAUSE: Duration = Duration::from_millis(500);

/// The same while it has no lease, since the replicas may be waiting for its word.
pub const SEATING_PAUSE_UNLEASED: Duration = Duration::from_millis(100);

/// How long one such report may take, with the opening of a far link.
pub const SEATING_TIME_MAX: Duration = Duration::from_secs(4);

/// How long every replica must have been silent before an origin calls one that it does not know.
pub const REGISTRY_GONE_AFTER: Duration = Duration::from_secs(15);

/// The pause before asking the next parent. It doubles with each failure in a row.
pub const RETRY_PAUSE_MIN: Duration = Duration::from_millis(5);

/// The longest such pause: short beside an election.
pub const RETRY_PAUSE_MAX: Duration = Duration::from_millis(160);

/// How often a node that has failed over also tries one of the parents that it prefers.
pub const HOMING_INTERVAL: Duration = Duration::from_secs(5);

/// The same for local rounds, where any other parent may be an ocean away, and while no replica answers.
pub const LOCAL_HOMING_INTERVAL: Duration = Duration::from_millis(250);

/// How often a core measures its round trip to each replica.
pub const NEARNESS_INTERVAL: Duration = Duration::from_secs(60);

/// Replicas whose round trips are in the same multiple of this count as equally near.
pub const NEARNESS_STEP: Duration = Duration::from_millis(10);

/// Parents kept, in memory and on disk. Those ranked lower are never asked.
pub const PARENTS_MAX: usize = 64;

/// How many parents a node tries before an origin. If all are silent, that takes under half a lease.
pub const PARENTS_BEFORE_ORIGINS: usize = 4;

/// A link to a parent that is no longer asked is closed after this.
pub const LINK_IDLE_MAX: Duration = Duration::from_secs(10);

/// Links on which a round's reply may go on arriving after the round is given up, since it carries
/// large tables. One parent may lie, and more links would only share the line.
pub const LATE_REPLIES_MAX: usize = 2;

/// Unanswered requests on one link. A child stops being read; a parent counts as failed.
pub const LINK_REQUESTS_MAX: usize = 2 * FLIGHTS_MAX;

/// How many nonces may already wait for one of this class to join them. Each class leaves room
/// for those above it, and a full round costs about 20 ms to answer. Further ones are refused.
pub const fn nonces_max(priority: Priority) -> usize {
    match priority {
        Priority::Newcomer => 4096,
        Priority::Proven => 6144,
        Priority::Ticketed => 8192,
        Priority::Member => 32_768,
    }
}

/// The most that one node's tree adds to the nonce paths of those below it.
const OWN_STEPS_MAX: usize =
    (nonces_max(Priority::Member) + 1).next_power_of_two().ilog2() as usize;

/// The longest nonce path that a node takes. It leaves room for each tree between it and a player.
pub const fn path_steps_max(role: Role) -> usize {
    match role {
        Role::Edge => NONCE_PATH_STEPS_MAX - OWN_STEPS_MAX,
        _ => NONCE_PATH_STEPS_MAX - 2 * OWN_STEPS_MAX,
    }
}

/// Versions of the tables kept for players whose bulletin is a little old. The oldest is dropped,
/// and its players get a new bulletin.
pub const RECENT_VIEWS_MAX: usize = 32;

/// Round requests a second from one child, over all its links. Further ones wait.
pub const fn child_rounds_per_second(scope: Scope) -> u32 {
    match scope {
        Scope::Full => 2 * ROUNDS_PER_SECOND_MAX,
        Scope::Local => 2 * LOCAL_ROUNDS_PER_SECOND_MAX,
    }
}

/// Catalogue pages a second for one child, over all its links. Further ones wait.
pub const CHILD_PAGES_PER_SECOND: u32 = 100;

/// How long a core holds a request for entries that it is still fetching itself.
pub const PAGE_WAIT_MAX: Duration = Duration::from_secs(1);

/// How long a page's bytes may stop, beside the round trips, before its parent is given up. It
/// doubles with each failure in a row.
pub const PAGE_TIME_MIN: Duration = Duration::from_secs(2);

/// The most that it doubles to.
pub const PAGE_TIME_MAX: Duration = Duration::from_secs(32);

/// After this and two round trips, a page is asked of a second parent too.
pub const PAGE_LATE: Duration = Duration::from_millis(500);

/// If the second parent loses, none is asked for this many times as long as the race took. So on a
/// slow line races take at most a sixth of the bytes.
pub const PAGE_RACE_REST: u32 = 2;

/// How often pages try a preferred parent that gives rounds again. One that withholds them delays a
/// page by [`PAGE_LATE`] this often.
pub const PAGE_HOMING_INTERVAL: Duration = Duration::from_secs(30);

/// Idle links that are kept for pages, since a far one takes over a second to open.
pub const PAGE_LINKS_KEPT: usize = 2;

/// An edge whose catalogue is this much older than its bulletin asks what the missing entries withdraw.
/// That leaves time to open a far link and ask, before the catalogue is too old to serve from.
pub const WITHDRAWALS_LAG: Duration = Duration::from_secs(1);

/// The pause between its questions.
pub const WITHDRAWALS_PAUSE: Duration = Duration::from_millis(250);

/// The pause after a parent that keeps no link, since each try of one costs a handshake.
pub const ERRAND_REDIAL_PAUSE: Duration = Duration::from_secs(1);

/// The names that it keeps from the answers, at about 32 bytes each. Past it, it asks no more.
pub const WITHDRAWALS_KEPT_MAX: usize = 1 << 19;

/// Such questions that a core has under way for its children. Further ones wait.
pub const ERRAND_LINKS_MAX: usize = 8;

/// The pause between a relay's requests for bindings, while it is as far behind.
pub const BORROW_PAUSE: Duration = Duration::from_millis(50);

/// The bulletins' heads that it has bindings proved against: the last few seconds' worth. A player whose
/// bulletin has another waits.
pub const BORROWED_HEADS_MAX: usize = 256;

/// The bindings that it has yet to ask for. Past it, those for the oldest bulletin are dropped.
pub const BORROWED_WANTED_MAX: usize = 4096;

/// The memory for those that it was given. Past it, all are dropped, and asked for again on demand.
pub const BORROWED_BYTES_MAX: usize = 16 << 20;

/// A node that starts this many entries behind asks its own region's parents first. Fewer entries
/// cross any distance in a few round trips.
pub const HOME_ENTRIES_MIN: u64 = 512;

/// How long it goes on asking those, and how long a page from one may take. So one that lies can
/// delay a start by twice this, once.
pub const HOME_PATIENCE: Duration = Duration::from_secs(8);

/// A core that starts this many entries behind copies them from another core, not the registry.
pub const LONG_CATALOGUE_ENTRIES: u64 = 10_000;

/// Cores that copy a long catalogue from one other.
pub const CATALOGUE_FANOUT: usize = 8;

/// How long a core waits for that other core to start, or to answer again.
pub const SOURCE_SILENCE_MAX: Duration = Duration::from_secs(3);

/// It waits for the other's own copy for that long plus a second for this many entries, for each
/// core above it. So a core that lies can hold it back only for a few times the honest wait.
pub const SOURCE_ENTRIES_PER_SECOND_MIN: u64 = 50_000;

/// How often a relay asks its parent for a later compaction.
pub const COMPACTION_POLL: Duration = Duration::from_secs(2);

/// How often it also asks one of its other parents, each in turn.
pub const COMPACTION_POLL_OTHERS: Duration = Duration::from_secs(10);

/// How long a relay knows of a compaction before it drops those entries. By then its children have
/// fetched them, and no player has a bulletin from before.
pub const COMPACTION_DELAY: Duration = Duration::from_secs(10);

/// A relay rewrites its catalogue if that drops one entry for so many that stay.
pub const COMPACTION_GAIN: u64 = 4;

/// A relay that starts with a catalogue drops it for a compaction if that is so many times less to fetch.
/// Signing every name again leaves it about as much either way.
pub const SHORTCUT_GAIN: u64 = 4;

/// Pages of such a rewrite between its syncs.
pub const COMPACTION_SYNC_PAGES: u64 = 8;

/// How often an edge or a core passes on what has been served.
pub const REPORT_EVERY: Duration = Duration::from_millis(500);

/// The pause after a report that got no answer. A core with no news asks a replica this often what it
/// has counted, since a crash or a copy may have set it back.
pub const REPORT_RETRY_PAUSE: Duration = Duration::from_secs(2);

/// The time that one report to a replica may cover. The replica files all of it under its start.
pub const REPORT_SPAN_MAX: Duration = Duration::from_secs(30);

/// The earlier runs of a core whose reports it keeps. Replicas remember eight, and would count one
/// that they had forgotten again.
pub(crate) const EARLIER_RUNS_MAX: usize = 7;

/// How far a replica can be set back and miss nothing. A core merges older batches of what was served.
pub const BATCHES_AGE_MAX: Duration = Duration::from_mins(10);

/// It merges younger ones too while they have more rows than this.
pub const BATCHES_ROWS_MAX: usize = 8 * ridgeline_wire::served::ROWS_MAX;

/// How long the bytes of many rows may stop on their way to a child. Then its link is closed.
pub const TABLES_STALL_MAX: Duration = Duration::from_secs(10);

/// How long a report's bytes may stop. Its sender waits twice that, since it may be behind another.
pub const REPORT_STALL_MAX: Duration = Duration::from_secs(10);

/// Reports a second from one edge. Further ones wait.
pub const CHILD_REPORTS_PER_SECOND: u32 = 4;

/// Counts of files that wait for their releases to be looked up.
pub const COUNTED_FILES_MAX: usize = 1 << 18;

/// How often new entries are synced. A crash costs fetching the unsynced ones again.
pub const SYNC_INTERVAL: Duration = Duration::from_secs(5);

/// How long syncs may fail or hang before the node says so. A busy disk can take seconds over one.
pub const UNSAVED_TIME_MAX: Duration = Duration::from_secs(30);

/// How long the lease's extension waits for a revocation to be synced.
pub const SAVE_WAIT_MAX: Duration = Duration::from_secs(1);

/// The pause after the disk refused a write.
pub const DISK_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A catalogue that is damaged twice in this time is on a failing disk.
pub const DAMAGE_MEMORY: Duration = Duration::from_secs(60);

// One lost round must not cost the lease.
const _: () = assert!(2 * FLIGHT_TIME_MAX.as_millis() <= LEASE.as_millis());
const _: () = assert!(LEASE.as_millis() < COMPACTION_DELAY.as_millis());
