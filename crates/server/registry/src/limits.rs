//! The registry's timers and bounds.

use std::ops::RangeInclusive;
use std::time::Duration;

use ridgeline_control::limits::{REQUEST_FRAME_BYTES_MAX, ROUND_TRIP_MAX};
use ridgeline_proof::limits::LEASE;
use ridgeline_registry_client::limits::NAMES_MAX;

/// How often the leader shows that it is alive.
pub const HEARTBEAT: Duration = Duration::from_millis(100);

/// How long a leader may be silent before its followers vote for another, beside
/// [`LEADER_SILENCE_ROUND_TRIPS`].
pub const LEADER_SILENCE: Duration = Duration::from_millis(500);

/// Heartbeats are a round trip apart, and a lost one takes two more to repair.
pub const LEADER_SILENCE_ROUND_TRIPS: u32 = 3;

/// openraft's longest election time-out, which is fixed when it starts and so must suit the longest
/// round trip. A leader takes no write once a majority has been silent for this long.
pub const RAFT_LEASE: Duration = Duration::from_millis(2500);

/// The wait before a replica that knows of no leader campaigns, or campaigns again.
pub const CAMPAIGN_RETRY: Duration = Duration::from_millis(250);

/// When the leader has gone silent, each replica campaigns this long after the one before it.
pub const CAMPAIGN_TURN: Duration = Duration::from_millis(80);

/// The longest pause between the campaigns of failed elections: enough for syncs of a second.
pub const CAMPAIGN_PAUSE_MAX: Duration = Duration::from_secs(4);

/// A read, or a write to the log, that takes this long counts as hung, and a leader then passes on the
/// lead. It is well above the slowest sync that elections allow for, and leaves a command time to try again.
pub const WRITE_HUNG: Duration = Duration::from_secs(3);

/// How often a replica looks for such a write.
pub const DISK_CHECK_PAUSE: Duration = Duration::from_millis(500);

/// The pause between measurements of the round trip to one replica.
pub const PROBE_PAUSE: Duration = Duration::from_millis(500);

/// The round trip is the least of this many measurements.
pub const PROBES_KEPT: usize = 3;

/// A replica that has not called for this long, beside the round trips, cannot.
pub const CALLS_SILENCE: Duration = PROBE_PAUSE.saturating_mul(3);

/// A leader passes on the lead once it has found that of most voters this many times in a row, a
/// probe's pause apart. One finding could be of its own pause.
pub const SILENT_CHECKS: u32 = 2;

/// One that still leads after this many is unhealthy.
pub const SILENT_CHECKS_UNHEALTHY: u32 = 10;

/// A leader keeps the lead for this long though its publish port is out of reach. Anyone can flood
/// that port, and must not keep the lead moving.
pub const LEAD_KEPT_MIN: Duration = Duration::from_secs(5);

/// One that has given way for that is not handed the lead for being near, for this long.
pub const LEAD_SHUNNED: Duration = Duration::from_mins(30);

/// How often the leader looks for a replica that is nearer to a majority.
pub const MOVE_PAUSE: Duration = Duration::from_secs(2);

/// It hands over once it has found one this many times in a row.
pub const MOVE_CHECKS: u32 = 3;

/// What a move must take off the round trip to a majority, beside a fifth of it.
pub const MOVE_GAIN_MIN: Duration = Duration::from_millis(20);

/// How long a replica may take over a heartbeat or a question about its log, beside the round trips.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// How long the bytes of a large frame may stop, or a peer take over one write to its disk. Then its
/// link is closed.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a replica may take to install a snapshot that it has received.
pub const fn install_timeout(entries: u64) -> Duration {
    const ENTRIES_PER_SECOND_MIN: u64 = 20_000;
    Duration::from_secs(600 + entries / ENTRIES_PER_SECOND_MIN)
}

/// Links kept open to each other replica: for reads, endorsements, confirmations, heartbeats, entries,
/// votes and probes. Any more are closed.
pub const IDLE_LINKS_MAX: usize = 2 * READS_MAX + CONFIRMATIONS_MAX + READINGS_MAX + 5;

/// How long a replica waits for a leader, or for the entries that the others reported, before it
/// asks again. The only copy of an entry that was never committed may be gone.
pub const FLOOR_PATIENCE: Duration = Duration::from_secs(2);

/// The pause before a starting replica asks the others again, and between looks at its own vote.
pub const POLL_PAUSE: Duration = Duration::from_millis(40);

/// How many terms a start skips, at random, when no majority remembers. It is far more than the
/// elections of a history that the replicas may have forgotten.
pub const TERMS_SKIPPED: RangeInclusive<u64> = 1..=1 << 16;

/// How long a replica may wait for the others at its start before the log says what for.
pub const START_QUIET: Duration = Duration::from_secs(3);

/// Entries after which the state is saved and the log cut.
pub const UNSAVED_ENTRIES_MAX: u64 = 1024;

/// Bytes of entries after which the state is saved and the log cut. This bounds the replay after
/// a crash, and the log's copy in memory.
pub const UNSAVED_BYTES_MAX: usize = 16 << 20;

/// How often freed memory is given back. Each time locks the allocator's heaps, one after another.
pub const TRIM_PAUSE: Duration = Duration::from_secs(10);

/// Entries kept when the log is cut. A replica further behind gets a snapshot.
pub const ENTRIES_KEPT: u64 = 32;

/// Entries that stay on disk after that, for a replica that finds too few seats to vouch for a snapshot.
pub(crate) const ARCHIVED_ENTRIES_MAX: usize = 65_536;

/// The same in bytes. A start reads them once.
pub(crate) const ARCHIVED_BYTES_MAX: usize = 32 << 20;

/// How often a replica asks whether another lacks some of those.
pub const ARCHIVE_CHECK_PAUSE: Duration = Duration::from_secs(10);

/// How often a replica passes on a revocation or an expulsion that it has not seen logged.
pub(crate) const OVERDUE_PAUSE: Duration = Duration::from_secs(1);

/// How long a leader has to log one, beside the round trips.
pub(crate) const OVERDUE_AFTER: Duration = Duration::from_secs(3);

/// For how long the others then refuse that leader: enough for several elections.
pub(crate) const SHUN_TIME: Duration = Duration::from_secs(10);

/// The most of those records that a replica keeps. Revocations give way to the others.
pub(crate) const OVERDUE_RECORDS_MAX: usize = 64;

/// A message to a replica ends with the entry that takes it to this size.
pub const APPEND_BYTES: usize = 1 << 20;

/// Snapshots and backups travel in pieces of this size.
pub const CHUNK_BYTES: usize = 1 << 20;

/// How many times the leader goes through a folder in the span of its expiry. Ages are as coarse.
pub const EXPIRY_CHECKS: u32 = 64;

/// The least and the most time between those.
pub const EXPIRY_PAUSE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_hours(1);

/// But it rests at least this many times as long as each of the last two took.
pub const EXPIRY_REST_FACTOR: u32 = 10;

/// About how many entries of the catalogue a pass reads in the time that one name of its folder takes.
pub const EXPIRY_ENTRIES_PER_NAME: u64 = 8;

/// The old names that a pass remembers for the next, such as the files of a channel's release. With more,
/// the next begins anew.
pub const EXPIRY_LEFT_NAMES_MAX: usize = 1 << 17;

/// How often a replica saves the ages of entries. A restart puts expiries off by up to this.
pub const AGES_SAVE_PAUSE: Duration = Duration::from_secs(10);

/// An empty replica that takes in an image packs its catalogue after so many entries.
pub const UNPACKED_ENTRIES_MAX: u64 = 1 << 19;

/// A sheet of the index is split at this size. Each look-up reads one.
pub const SHEET_BYTES: usize = 1000;

/// Sheets of names that are gone which one page of a query passes over. Changes wait meanwhile.
pub const SHEETS_SKIPPED_MAX: usize = 8192;

/// redb's cache for the index of names. The rest is left to the kernel's.
pub const INDEX_CACHE_BYTES: usize = 32 << 20;

/// redb's cache for the log, which is read only at start-up.
pub const LOG_CACHE_BYTES: usize = 4 << 20;

/// Successful changes whose ids are remembered, so that a retry does nothing. The oldest is
/// forgotten: at 2,000 changes a second, after a client has given up.
pub const RECENT_CHANGES_MAX: usize = 32_768;

/// The same for as long as the log holds only the actions of version 0.1.
pub(crate) const RECENT_CHANGES_V1: usize = 8192;

/// States whose digests are kept for other replicas to compare theirs with. A replica that is
/// further behind is compared once it has caught up.
pub const DIGESTS_KEPT: usize = 16_384;

/// How often a replica compares its state with the others'.
pub const COMPARE_PAUSE: Duration = Duration::from_millis(250);

/// Entries in one page of the log of channels or of retires.
pub const LOG_PAGE_ENTRIES: usize = 512;

/// Starts that valid keys can log for the publish of one name. The next is refused.
pub const STARTS_PER_NAME_MAX: usize = 512;

/// The same for its commits and lists of files. The largest release takes about 4,000.
pub const COMMITS_PER_NAME_MAX: usize = 8192;

/// Different starts in an answer about a name's earlier runs. With more, the question is refused.
pub const RUNS_MAX: usize = 2 * STARTS_PER_NAME_MAX;

/// How many of a folder's names are read in search of a public one. If none of them is, the folder
/// counts as unused, and a public file in it may need `--public`.
pub const PUBLIC_SEARCH_NAMES_MAX: usize = 256;

/// How many of a channel's latest entries are read to tell whether it was rolled back from a secret.
pub const SECRECY_MOVES_MAX: usize = 256;

/// One publisher's claims. A further large publish waits.
pub const CLAIMS_PER_PUBLISHER_MAX: usize = 16;

/// A claim that has seen no commit for this long lapses.
pub const CLAIM_IDLE_SECONDS: u64 = 60;

/// Rounds a second for one member, twice what it needs. Further requests wait.
pub const ROUNDS_PER_SECOND: u32 = 40;

/// The same for local rounds.
pub const LOCAL_ROUNDS_PER_SECOND: u32 = 100;

/// Replicas that are all within this round trip sign only full bulletins, which cost no more.
pub const NEARBY: Duration = Duration::from_millis(10);

/// While local bulletins are asked for, a read begins at least this often to keep them young.
pub const LOCAL_READ_INTERVAL: Duration = Duration::from_millis(500);

/// Round requests of one link that are under way. Further ones are left unread.
pub const ROUNDS_PIPELINED_MAX: usize = 8;

/// Nonces under one bulletin, and waiting for the next. Further ones wait for room.
pub const ROUND_NONCES_MAX: usize = 4096;

/// For how long after it has applied a change of keys a seat still signs the state before, beside the
/// round trips. An honest replica may have read that state just before the change.
pub const ENDORSED_LAG_MAX: Duration = Duration::from_secs(1);

/// How often a replica whose disk is full looks for room.
pub const ROOM_POLL: Duration = Duration::from_secs(1);

/// The room that it then starts again with.
pub const ROOM_BYTES_MIN: u64 = 32 << 20;

/// States that a leader has on their way to the witnesses at once. Further changes go with the next.
pub const ANNOUNCEMENTS_MAX: usize = 4;

/// How long a change waits while too few witnesses answer, beside the round trips. Then its client is
/// told so, and asks again.
pub const WITNESSES_ABSENCE_MAX: Duration = Duration::from_secs(1);

/// The same while enough of them answer, and have yet to copy or store it. A full commit can take half
/// as long over a far and lossy path.
pub const WITNESSES_LAG_MAX: Duration = Duration::from_secs(60);

/// Reads for bulletins that are under way at once. Further nonces wait.
pub const READS_MAX: usize = 8;

/// The pause after a read begins, in which the next one's nonces gather. Within these bounds it
/// spreads the reads evenly over the time that one takes.
pub const READ_PAUSE: RangeInclusive<Duration> =
    Duration::from_millis(2)..=Duration::from_millis(100);

/// Catalogue pages in memory for one member. Further requests wait.
pub const PAGES_PER_MEMBER_MAX: usize = 4;

/// How often a replica sees whether its catalogue is due a scan for gaps.
pub const SCAN_PAUSE: Duration = Duration::from_millis(500);

/// It is once it has grown by one entry for so many that the last scan kept. A scan reads those too,
/// so each new entry costs at most this many reads.
pub const SCAN_GROWTH: u64 = 8;

/// Scans whose gaps a replica keeps in memory, at 16 bytes a gap. Another seat may ask for a size that
/// is a little below its own, and a scan with no earlier one reads every entry.
pub const SCANS_KEPT: usize = 8;

/// Gatherings of the seats' word on changes that are under way at once, and as many on look-ups.
/// Changes that wait share the next.
pub const CONFIRMATIONS_MAX: usize = ridgeline_registry_client::limits::QUESTIONS_MAX;

/// Gatherings of the seats' word on other answers that are under way at once. Each takes a round trip.
pub const READINGS_MAX: usize = COSIGN_CALLS_MAX / 2;

/// A seat confirms no answer from a state that it left longer ago. It is time for the leader to read a
/// page, and for its call to arrive.
pub const READING_LAG_MAX: Duration = Duration::from_secs(10);

/// The names of all channels and their targets. The other tables and the deleted channels need the rest of a frame.
pub const CHANNEL_BYTES_MAX: usize = ridgeline_control::limits::FRAME_BYTES_MAX / 8 * 3;

/// The part of those bytes that any publisher may fill.
pub const OPEN_CHANNEL_BYTES: usize = CHANNEL_BYTES_MAX / 2;

/// The same for the number of channels.
pub const OPEN_CHANNELS: usize = ridgeline_proof::limits::CHANNELS_MAX / 4 * 3;

/// A publisher with at most so many channels may use the rest.
pub const CHANNELS_OF_SMALL_PUBLISHER: usize = 64;

/// The fences that are kept apart for each key. Past it, its two oldest become one around both.
pub const FENCES_PER_KEY_MAX: usize = 4;

/// How long the fences of publishes wait for a retire that is signed again. That takes about seven round
/// trips.
pub const RIGHT_OF_WAY_TIME: Duration = Duration::from_secs(3);

/// A seat confirms no listing of a state that it left longer ago. It is time for a page to reach a
/// client on a slow line.
pub const CONFIRMED_LAG_MAX: Duration = Duration::from_secs(150);

/// The most pages of its own index that a seat reads to confirm one of the leader's. Names that have
/// come since take room in them.
pub const CONFIRMED_PAGES_MAX: usize = 8;

/// Calls to one seat for its signature on a compaction, withdrawals or a finding. Further ones go without it.
pub const COSIGN_CALLS_MAX: usize = 64;

/// The pause after a report of what was served, for all the links of one core.
pub const SERVED_PAUSE: Duration = Duration::from_millis(250);

/// How often those sums are saved while they change. A crash loses the rest, on this replica.
pub const SERVED_TIDY_PAUSE: Duration = Duration::from_secs(2);

/// What publishing under a deleted channel counts for in an account's history. Every edge keeps its mark in memory
/// for good, and the default quota then allows 300,000.
pub const FORMER_CHANNEL_HISTORY_BYTES: u64 = 64 << 10;

/// The lost and withdrawn names that the ledger keeps. It is written whole, so it must stay small.
pub const BARRED_NAMES_MAX: usize = 1 << 16;

/// How long an origin has to say whether it has copied a group. It first waits 3 s for its repairs.
pub const HEIR_PATIENCE: Duration = Duration::from_secs(6);

/// Rows in one page of a new replica's copy of those sums.
pub const SERVED_PAGE_ROWS: usize = 1024;

/// The pause before that copy is tried again.
pub const SERVED_COPY_PAUSE: Duration = Duration::from_secs(10);

/// The pause before a restored replica calls the origins that it has yet to hear from.
pub const INTRODUCTION_PAUSE: Duration = Duration::from_secs(2);

/// How long cores may take to tell a replica what they kept while it was away.
pub const SERVED_CATCH_UP: Duration = Duration::from_secs(5);

/// The runs of one core for which a replica knows how far it has counted. The longest silent is dropped.
pub const SERVED_RUNS_KEPT: usize = 8;

/// The names that have gauges of their own.
pub const SERVED_NAMES_SHOWN: usize = 20;

/// Threads that read pages, and again threads that check signatures or look up names. Further
/// work waits.
pub const BULK_THREADS: usize = 4;

/// The work of the changes that are in the log but not yet applied, counted in names. Further ones
/// wait outside the log, so a revocation is never behind more than two full commits.
pub const BACKLOG_NAMES_MAX: usize = 2 * NAMES_MAX;

/// The bytes of the short changes among them: two seconds' worth for CUBIC at 400 ms with 2% loss.
pub const SHORT_BACKLOG_BYTES: usize = 64 << 10;

/// A longer change is sent to the other replicas ahead of its entry.
pub const SHORT_CHANGE_BYTES_MAX: usize = SHORT_BACKLOG_BYTES / 4;

/// Such changes that are on their way to one replica. Further ones wait.
pub const AHEAD_LINKS_MAX: usize = 4;

/// They stop waiting for a replica that has answered no heartbeat for this long.
pub const AHEAD_SILENCE: Duration = RAFT_LEASE.saturating_mul(2);

/// What a replica holds of them: the longest backlog, and an expiry. The oldest is dropped.
pub const AHEAD_BYTES_HELD: usize = 3 * REQUEST_FRAME_BYTES_MAX;

/// The bytes of short changes that the furthest voter may lack.
pub const LAG_BYTES: usize = SHORT_BACKLOG_BYTES;

/// And of brief ones that publish nothing, such as rollbacks, beside those.
pub const BRIEF_LAG_BYTES: usize = LAG_BYTES / 2;

/// Enough for the move of a channel with the longest names.
pub const BRIEF_CHANGE_BYTES_MAX: usize = 3 << 10;

/// How long one of them counts against that, beside [`LAG_ROUND_TRIPS`].
pub const LAG_PATIENCE: Duration = Duration::from_secs(2);

/// Enough for them all to cross a path that carries 4 KiB in each round trip.
pub const LAG_ROUND_TRIPS: u32 = (LAG_BYTES >> 12) as u32;

/// A commit of this many names is paced while another publisher is at work. A batch of small files has fewer.
pub const BULK_NAMES_MIN: usize = NAMES_MAX / 4;

/// All such commits together then take one part in this many of the leader's time to apply changes. See
/// journal/taking-uploads.md.
pub const BULK_SHARE: u32 = 5;

/// A commit that took longer than this for each name has waited for the disk, and must not slow the next.
pub const APPLY_TIME_PER_NAME_MAX: Duration = Duration::from_micros(50);

/// A publisher is at work for this long after a commit.
pub const NEIGHBOUR_MEMORY: Duration = Duration::from_secs(10);

/// What a change costs beside its names, in the same unit.
pub const CHANGE_COST_NAMES: usize = 32;

/// What a move of a channel costs, since it hashes the whole table of channels again.
pub const MOVE_COST_NAMES: usize = NAMES_MAX / 8;

/// The most entries that one read searches for a retire that has overtaken a release's commit: more
/// than the log takes in a round trip. Every other change waits for that search.
pub const OVERTAKING_ENTRIES_MAX: u64 = 4 * NAMES_MAX as u64;

/// The most entries that are searched for what an origin had not yet weighed. An older weight shows
/// no room, and the publisher gets new receipts.
pub const UNWEIGHED_ENTRIES_MAX: u64 = 16 * OVERTAKING_ENTRIES_MAX;

/// The folders that are no releases which one change remembers. It looks further ones up each time.
pub const PLAIN_FOLDERS_KEPT: usize = NAMES_MAX;

/// How long the log may stand still while a change waits. Then the client is told to try elsewhere,
/// and the leader is unhealthy.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// The pause before a client is told that its change is still under way, well within its patience.
pub const UNDER_WAY_PAUSE: Duration = Duration::from_millis(500);

/// Silence after which a client's link is closed.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

// The longest silence and an election must fit in what is left of a lease.
const _: () = {
    let round_trips = LEADER_SILENCE_ROUND_TRIPS as u128 * ROUND_TRIP_MAX.as_millis();
    assert!(LEADER_SILENCE.as_millis() + round_trips <= RAFT_LEASE.as_millis());
    assert!(3 * RAFT_LEASE.as_millis() < LEASE.as_millis());
};
const _: () = assert!(2 * HEARTBEAT.as_millis() < LEADER_SILENCE.as_millis());

/// The most deltas that the refusal of an account names. Once those are deleted, it names the next.
pub(crate) const REFUSED_DELTAS_MAX: usize = 256;

/// An origin asks for a new checkpoint once the entries after its last take so much room. A recovery
/// replays them, and an origin reads them at its start.
pub const COPY_TAIL_BYTES: u64 = 16 << 20;

/// The room that an origin sets aside for those entries: about a thousand purges.
pub const COPY_SPARE_BYTES: u64 = 2 << 20;

/// The entries that an origin keeps in memory for one link, until the seats' signatures on them come.
/// One that is further behind gets a checkpoint instead.
pub const UNSIGNED_BYTES_MAX: usize = ARCHIVED_BYTES_MAX;

/// The pause before a replica links to an origin's copy again.
pub const FEED_RETRY_PAUSE: Duration = Duration::from_millis(200);

/// It doubles with each checkpoint that the origin fails to store, up to this.
pub const FEED_PAUSE_MAX: Duration = Duration::from_secs(60);

/// The pause if that origin runs a version that keeps no copy, and between two checkpoints.
pub const FEED_LONG_PAUSE: Duration = Duration::from_secs(2);

/// The withdrawn names that an origin lists for a rewind. The longest still fit in one frame.
pub const LATER_NAMES_MAX: usize = 16_384;

/// The longest tail that a recovery takes from an origin, whose checkpoints may long have failed.
pub const FETCHED_TAIL_BYTES_MAX: u64 = 64 * COPY_TAIL_BYTES;

/// The longest that a new state waits for its entries to leave for the origins' copies, before the witnesses hear of it.
pub const FEED_HEAD_START_MAX: Duration = Duration::from_millis(500);

/// How long a recovery lets the origins store what a dead leader had sent them, if a node has heard of more.
pub const LAST_WORDS_PAUSE: Duration = Duration::from_secs(2);

/// The cores that a recovery asks at once.
pub const CORES_ASKED_AT_ONCE: usize = 256;
