//! The registry's timers and bounds.

use std::time::Duration;

use ridgeline_proof::limits::LEASE;
use ridgeline_registry_client::limits::NAMES_MAX;

/// How often the leader shows that it is alive.
pub const HEARTBEAT: Duration = Duration::from_millis(100);

/// The shortest wait before a campaign is tried again.
pub const ELECTION_MIN: Duration = Duration::from_millis(250);

/// The longest such wait, and how long a silent leader keeps its followers' votes. The round trip
/// between replicas must be below half of it.
pub const ELECTION_MAX: Duration = Duration::from_millis(500);

/// When the leader has gone silent, each replica campaigns this long after the one before it.
pub const CAMPAIGN_TURN: Duration = Duration::from_millis(80);

/// The longest pause between the campaigns of failed elections: enough for syncs of a second.
pub const CAMPAIGN_PAUSE_MAX: Duration = Duration::from_secs(4);

/// How long a replica may take over a heartbeat or a question about its log.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a peer may take over one large frame or one write to its disk. Then its link is closed.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a replica may take to install a snapshot that it has received.
pub const INSTALL_TIMEOUT: Duration = Duration::from_secs(600);

/// Links kept open to each other replica: for heartbeats, entries and votes. Any more are closed.
pub const IDLE_LINKS_MAX: usize = 3;

/// How long a replica waits for the entries that the others reported before it asks again. The
/// only copy of an entry that was never committed may be gone.
pub const FLOOR_PATIENCE: Duration = Duration::from_secs(2);

/// The pause before a starting replica asks the others again, and between looks at its own vote.
pub const POLL_PAUSE: Duration = Duration::from_millis(40);

/// How long a replica may wait for the others at its start before the log says what for.
pub const START_QUIET: Duration = Duration::from_secs(3);

/// A replica that has not been heard for this long counts as down.
pub const SILENCE_MAX: Duration = Duration::from_secs(2);

/// Entries after which the state is saved and the log cut.
pub const UNSAVED_ENTRIES_MAX: u64 = 1024;

/// Bytes of entries after which the state is saved and the log cut. This bounds the replay after
/// a crash, and the log's copy in memory.
pub const UNSAVED_BYTES_MAX: usize = 16 << 20;

/// Entries kept when the log is cut. A replica further behind gets a snapshot.
pub const ENTRIES_KEPT: u64 = 32;

/// A message to a replica ends with the entry that takes it to this size.
pub const APPEND_BYTES: usize = 1 << 20;

/// Snapshots and backups travel in pieces of this size.
pub const CHUNK_BYTES: usize = 1 << 20;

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

/// One publisher's claims. A further large publish waits.
pub const CLAIMS_PER_PUBLISHER_MAX: usize = 16;

/// A claim that has seen no commit for this long lapses.
pub const CLAIM_IDLE_SECONDS: u64 = 60;

/// Rounds a second for one member, twice what it needs. Further requests wait.
pub const ROUNDS_PER_SECOND: u32 = 40;

/// Round requests of one link that are under way. Further ones are left unread.
pub const ROUNDS_PIPELINED_MAX: usize = 8;

/// Nonces under one bulletin, and waiting for the next. Further ones wait for room.
pub const ROUND_NONCES_MAX: usize = 4096;

/// The pause after a bulletin, in which the next one's nonces gather.
pub const ROUND_PAUSE: Duration = Duration::from_millis(2);

/// Catalogue pages in memory for one member. Further requests wait.
pub const PAGES_PER_MEMBER_MAX: usize = 4;

/// Threads that read pages, and again threads that check signatures or look up names. Further
/// work waits.
pub const BULK_THREADS: usize = 4;

/// The work of the changes that are in the log but not yet applied, counted in names. Further ones
/// wait outside the log, so a revocation is never behind more than two full commits.
pub const BACKLOG_NAMES_MAX: usize = 2 * NAMES_MAX;

/// What a change costs beside its names, in the same unit.
pub const CHANGE_COST_NAMES: usize = 32;

/// How long a change may take to commit. Then the client is told to try elsewhere.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// Silence after which a client's link is closed.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

// Several elections in a row must fit in what is left of a lease.
const _: () = assert!(4 * 2 * ELECTION_MAX.as_millis() < LEASE.as_millis());
const _: () = assert!(2 * HEARTBEAT.as_millis() < ELECTION_MIN.as_millis());
