//! The bound on each table and queue, and how long each wait may last.

use std::time::Duration;

use ridgeline_proof::Role;
use ridgeline_proof::limits::{LEASE, RUN_BYTES, SEGMENT_BYTES};
use ridgeline_wire::frame::ALIVE_EVERY;

/// The unit in which memory is taken and evicted: one huge page, or two whole runs.
pub const BLOCK_BYTES: usize = 2 << 20;

/// The alignment of memory and offsets for direct I/O.
pub const PAGE_BYTES: usize = 4096;

/// The smallest memory cache. A smaller setting is raised to it.
pub const MEMORY_BYTES_MIN: usize = 8 * BLOCK_BYTES;

/// A memory cache that gives way, to connections or to the node's next process, keeps one part in this many.
pub const SHRUNK_PARTS: usize = 4;

/// What a cached run costs beside its payloads and their hashes: its binding, path and table entries.
pub const RUN_OVERHEAD_BYTES: usize = 1200;

/// Runs in one block. Past it the block is closed, so that their overhead stays near its own size.
pub const BLOCK_RUNS_MAX: usize = 1024;

/// A run of this length is large: it lies on whole pages, goes to disk without a copy, and shares
/// its memory with other names for the same bytes.
pub const LARGE_BYTES_MIN: usize = 64 << 10;

/// New runs may take one part in this many of a cache that is full of popular ones.
pub const PROBATION_PARTS: usize = 10;

/// While their readers have yet to take them, they may take this many times the room of the others.
pub const OWED_TIMES_MAIN: usize = 2;

/// How long that lasts for one piece: two of the shortest misses at half a megabit a second.
pub const OWED_FOR: Duration = Duration::from_secs(4);

/// The oldest new blocks that are looked at for one that nobody is owed, before a popular one goes.
pub const OWED_TRIES: usize = 64;

/// Fetches for debtors may keep one part in this many of the cache's blocks waiting.
pub const RATIONED_PARTS: usize = 16;

/// The reads that are counted for one run. Past it, readers no longer write to its counter.
pub const READS_MAX: u8 = 15;

/// All counts are halved each time that this many times the cache's size has come back in.
pub const AGE_TURNOVERS: usize = 8;

/// Blocks that are touched ahead of need, and never more than a quarter of those in use.
pub const RESERVE_BLOCKS_MAX: usize = 32;

/// Touching them takes one part in this many of the time, at most.
pub const TOUCH_TIME_PARTS: u32 = 16;

/// The blocks that content read only once gets, however dear new memory is.
pub const EARLY_EVICTION_BLOCKS_MIN: usize = 8;

/// New memory is dear if touching a block takes this long. Zeroing one takes a fifth of it, so the
/// rest is a hypervisor finding pages.
pub const DEAR_TOUCH: Duration = Duration::from_micros(500);

/// The oldest blocks that are then looked at, for one whose content is on disk.
pub const EARLY_EVICTION_TRIES: usize = 32;

/// What is read ahead of all readers together takes one part in this many of the cache.
pub const READ_AHEAD_PARTS: usize = 8;

/// The time by which a reader is read ahead of while memory is plentiful: several trips to an origin.
pub const READ_AHEAD_TIME_MAX: Duration = Duration::from_secs(1);

/// The most that is read ahead of a player: 2.5 Gbit/s at 100 ms from the origin.
pub const READ_AHEAD_BYTES_MAX: usize = 32 << 20;

/// Less than this is not read ahead, since the reader's socket holds as much.
pub const READ_AHEAD_BYTES_MIN: usize = 256 << 10;

/// No more is read ahead than this many times what the reader has lately taken.
pub const READ_AHEAD_GROWTH: f64 = 4.0;

/// What may be read ahead of a new reader on trust.
pub const TRUSTED_BYTES: usize = OPENING_RUNS as usize * RUN_BYTES;

/// One that states its rate gets no more than it takes in this time: a trip to a far origin.
pub const TRUSTED_TIME: Duration = Duration::from_millis(250);

/// A reader that has taken nothing for this long, as between two parts of a video, is new again.
pub const NEW_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// A miss may be what its reader takes in this time, however short memory is.
pub const PIECE_TIME: Duration = Duration::from_millis(100);

/// The least that is read of a longer range at once.
pub const PIECE_SEGMENTS_MIN: usize = 2;

/// The longest piece that passes by the cache, and so the most that a reader who stalls keeps outside
/// it. It is also what is read at once for a slow reader whose run was evicted under it.
pub const PASSING_SEGMENTS_MAX: u32 = (SLOW_PAYLOAD_BYTES / SEGMENT_BYTES) as u32;

/// The buffers of each length that are kept for the next passing pieces: 80 MB at most.
pub const SPARE_BUFFERS_MAX: usize = 128;

/// Passing pieces that can be found by a second reader.
pub const PASSING_SLOTS: usize = 8192;

/// A reader that takes less than this in [`PIECE_TIME`] is slow, and is handed no more at once.
pub const SLOW_PAYLOAD_BYTES: usize = 128 << 10;

/// How long a piece that has arrived is kept for a reader who has yet to take it: a round of turns.
pub const KEEP_FOR_READER: Duration = Duration::from_secs(1);

/// If it is shorter than this, it is moved when its block is to go. A longer one keeps the block.
pub const MOVED_BYTES_MAX: usize = BLOCK_BYTES / 8;

/// Once readers have waited this long for memory, what waits to be written to disk is given up.
pub const SHED_AFTER: Duration = Duration::from_millis(40);

/// A worker whose readers have waited for memory without a break for this long is overloaded.
pub const MEMORY_WAIT_MAX: Duration = Duration::from_millis(250);

/// How long to wait before looking again for memory, when all of it is in use.
pub const FULL_PAUSE: Duration = Duration::from_millis(1);

/// Readers that are woken after each such pause. One that finds memory wakes the next.
pub const WAKES_WHEN_FULL: usize = 4;

/// In a full cache, slow readers get copies of popular content too once one part in this many is on loan.
pub const SLOW_LOAN_PARTS: usize = 8;

/// The longest payload that is copied for a send: to a slow reader, or once most of the pool is on loan.
pub const COPY_BYTES_MAX: usize = 64 << 10;

/// Memory for decoded bindings: about 130,000 small files. When full, the coldest go.
pub const BINDINGS_BYTES: u64 = 64 << 20;

/// The memory for later entries in a process that has handed over. Past it, the process follows only
/// withdrawals and the names that are in use, and calls itself busy for others that have changed.
pub const LATER_NAMES_BYTES: u64 = 32 << 20;

/// Memory for the proofs of bindings that players ask for. When full, the coldest go.
pub const PROOFS_BYTES: u64 = 32 << 20;

/// Threads that read the catalogue.
pub const LOOKUP_THREADS: usize = 2;

/// After this a read of the catalogue is refused, and one that is under way counts as hung.
pub const LOOKUP_TIME_MAX: Duration = LEASE;

/// Reads of the catalogue that may wait. Past it, `Busy`.
pub const LOOKUPS_WAITING_MAX: usize = 65_536;

/// Asks that wait for an edge's next round, since their bulletin is ahead of it. Further ones are refused.
pub const HELD_ASKS_MAX: usize = 8192;

/// The longest that one waits: a round and a page, across the world.
pub const HOLD_TIME_MAX: Duration = Duration::from_millis(700);

/// An edge whose catalogue was last complete longer ago than this is not just a round behind.
pub const HOLD_IF_COMPLETE_WITHIN: Duration = Duration::from_secs(3);

/// The signature checks that may run back to back, as the time it takes to earn them.
pub const SIGNATURE_BURST: Duration = Duration::from_millis(20);

/// Entries of the catalogue that are fetched together when a reader walks through small files.
pub const NEIGHBOURS: u64 = 32;

/// The runs at the start of a file that an edge fetches together, when the whole first one is missed.
pub const OPENING_RUNS: u32 = 4;

/// Recent reads that are remembered, to notice such walks.
pub const WALKS_TRACKED: usize = 1024;

/// How often a worker with open asks looks for stalls and for fetches that nobody waits for.
pub const TICK: Duration = Duration::from_millis(40);

/// How often an idle worker looks at the member table.
pub const IDLE_TICK: Duration = Duration::from_secs(1);

/// How long a parent may send no byte before another is raced against it. A core races an origin
/// before its edges race the core, and both stay under the second that a download may stall.
pub const fn silent_after(role: Role) -> Duration {
    Duration::from_millis(if matches!(role, Role::Edge) { 450 } else { 250 })
}

/// The same for a parent that says it is alive and delivers nothing. It is usually waiting for its own
/// parent, and it stays under the time after which a player leaves the edge.
pub const IDLE_AFTER: Duration = Duration::from_millis(1500);

/// Such a parent loses its asks only to a probe that took this many times less than they have waited.
pub const PROBE_MARGIN: u32 = 8;

/// How long one ask may stay open while others are answered, before it is raced too.
pub const LATE_AFTER: Duration = Duration::from_secs(3);

/// How long a core that says it is alive may deliver nothing, before another region is raced.
pub const LEAVE_REGION_AFTER: Duration = Duration::from_secs(5);

/// The least time between two probes of a parent that has stalled.
pub const PROBE_EVERY: Duration = Duration::from_secs(1);

/// Files of which a worker remembers the origin group. It then forgets all, and searches again.
pub const FOUND_TREES_MAX: usize = 1 << 15;

/// The parents that one fetch may go to. Past it, its readers get `Unavailable`.
pub const ATTEMPTS_MAX: u32 = 8;

/// Refusals in a row after which a parent is passed over like one that stalls.
pub const REFUSALS_MAX: u32 = 16;

/// How long a parent is passed over after it stalls. Each repeat quadruples it.
pub const AVOID_FIRST: Duration = Duration::from_secs(2);

/// How long a parent is passed over after it forges. Each repeat quadruples it.
pub const SHUN_FIRST: Duration = Duration::from_secs(10);

/// The repeats that count: at most 32 s for stalls and 160 s for forgeries.
pub const STRIKES_MAX: u32 = 2;

/// How long a parent must behave for its strikes to be forgotten.
pub const STRIKES_KEPT: Duration = Duration::from_secs(30);

/// The longest that the open fetches may be expected to take. Past it, no download begins with a miss.
pub const BACKLOG_TIME_MAX: Duration = Duration::from_secs(2);

/// A hiccup is not overload: the oldest ask must also have waited this long.
pub const BACKLOG_AGE_MIN: Duration = Duration::from_millis(600);

/// The time over which the parents' rate is measured for that.
pub const BACKLOG_MEASURED_OVER: Duration = Duration::from_millis(250);

/// With no more parents of its own than this, every worker stays connected to all of them. With more,
/// one worker does.
pub const EAGER_PARENTS_MAX: usize = 8;

/// How long a connection to a parent may take to open: enough for two lost SYNs.
pub const CONNECT_TIME_MAX: Duration = Duration::from_millis(3500);

/// How long a parent that owes answers may send nothing at all. Past it, the connection is closed.
pub const SILENCE_MAX: Duration = Duration::from_secs(5);

/// The window that a connection to a parent may have from its start. All that follows a lost packet waits in
/// it, and under heavy loss the last repair takes about nine round trips.
pub const RECEIVE_WINDOW_BYTES: usize = 16 << 20;

/// A connection between relays is lossy, for one end, each time that it has lost this many more of that end's packets.
pub const LOSSY_AFTER: u32 = 3;

/// For this long that end then nudges the other whenever an answer is late.
pub const LOSSY_FOR: Duration = Duration::from_secs(5);

/// The least silence before a nudge, and between two. On a longer path it is a round trip.
pub const NUDGE_GAP_MIN: Duration = Duration::from_micros(500);

/// Nudges are also one part in this many of the silence apart, so a dead parent gets about a hundred.
pub const NUDGE_SILENCE_PARTS: u32 = 16;

/// The least time between two connections to one parent.
pub const DIAL_PAUSE: Duration = Duration::from_millis(50);

/// How often a parent that cannot be reached is called.
pub const REDIAL_EVERY: Duration = Duration::from_millis(500);

/// The most that one read takes straight into a run, so that it is hashed from the processor's cache.
pub const RECEIVE_BYTES: usize = 256 << 10;

/// The buffer for all else: frames of small files come many to a read.
pub const RECEIVE_BUFFER_BYTES: usize = 64 << 10;

/// What is read from one parent before the worker's other tasks get a turn. It is in bytes, since a
/// crowd's pieces take a read each, and all of that crowd waits for this one task.
pub const RECEIVE_BYTES_PER_TURN: usize = 16 * RECEIVE_BYTES;

/// The MACs of what was read from the disk take as much as one part in this many of the memory cache,
/// beside it. They then cover about 16 times the cache's size.
pub const MAC_PARTS: usize = 64;

/// Segments that a worker reads from the page cache before it hashes them.
pub const READ_SEGMENTS: u32 = 16;

/// How long the disk cache may deliver nothing to anyone before parents are asked instead.
pub const DISK_PATIENCE: Duration = Duration::from_millis(200);

/// How long a read of the disk cache may wait for a thread. Past it, a parent is asked instead. A
/// short read is for someone with nothing read ahead, and a disk runs out of those first.
pub const fn disk_queue_patience(bytes: usize) -> Duration {
    Duration::from_millis(if bytes < READ_AHEAD_BYTES_MIN { 50 } else { 400 })
}

/// Threads that wait for the disk on one worker's behalf. They exist only while it has such reads.
pub const READERS_PER_WORKER: usize = 16;

/// The direct reads that one worker may have with the kernel. Further ones wait, as they would for a thread.
pub const BATCH_READS_MAX: usize = 64;

/// While several are under way, they are started and collected this often.
pub const BATCH_EVERY: Duration = Duration::from_millis(4);

/// With this much under way, each is collected as it ends: a wake-up is then little beside its bytes.
pub const BATCH_BYTES: usize = 4 << 20;

/// How long a disk cache that hung is still passed over once it has answered.
pub const DISK_PASSED_OVER: Duration = Duration::from_secs(2);

/// Payloads that wait for the disk cache's writer, and never more than a quarter of the memory cache.
/// Past it, they are written later if they are still in memory.
pub const UNWRITTEN_BYTES_MAX: usize = 64 << 20;

/// The writer gets a quarter of a core that it shares with a busy worker: enough for a real disk.
pub const WRITER_NICENESS: i32 = 5;

/// The payloads that are worth waking the writer for.
pub const WRITE_BYTES_MIN: usize = 1 << 20;

/// The payloads in one write.
pub const WRITE_BYTES_MAX: usize = 4 << 20;

/// How long fewer may wait for more.
pub const GATHER_MAX: Duration = Duration::from_millis(250);

/// The disk cache's quota is split over about this many files, and freed one file at a time.
pub const LOGS_PER_QUOTA: u64 = 64;

/// What is read from the oldest part in this many of a full disk cache is written again.
pub const FADING_PARTS: u32 = 8;

/// The largest file of the disk cache, so that an offset fits 32 bits.
pub const LOG_BYTES_MAX: u64 = 1 << 30;

/// The least that a record counts against the disk quota, so that a file has at most 131,072.
pub const RECORD_CHARGE_MIN: u64 = 8192;

/// The disk cache's index takes as much as one part in this many of the memory cache, beside it. Past
/// that, the oldest files go though the disk has room.
pub const INDEX_PARTS: u64 = 4;

/// It may always take this much: about 800,000 records.
pub const INDEX_BYTES_MIN: u64 = 64 << 20;

/// What a record takes of it: 25 bytes, in a table that is about half full.
pub const INDEX_BYTES_PER_RECORD: u64 = 48;

/// What a name takes of it, for each file that has records of it.
pub const INDEX_BYTES_PER_NAME: u64 = 40;

/// The parts of the index, which have a lock each.
pub const INDEX_SHARDS: usize = 1024;

/// The parts that are cleared of deleted files' records in each [`UPKEEP_EVERY`].
pub const SWEPT_SHARDS: usize = 32;

/// The records that are found of one run's bytes. The proofs of further names come from a parent.
pub const RECORDS_OF_CONTENT_MAX: usize = 256;

/// The threads that read the disk cache's files at the start, or delete a revoked key's. One alone took
/// 21 s to delete 10,000.
pub const FILE_THREADS: usize = 16;

/// Past the budget of writes, this many fetched runs are remembered for each MiB of the disk cache.
pub const PASSED_RUNS_PER_MIB: u64 = 4;

/// Files of the disk cache that stay open for reading. When full, the coldest is closed.
pub const OPEN_LOGS_MAX: usize = 128;

/// How often the disk cache erases retired names, looks at the free space, and tries again what failed.
pub const UPKEEP_EVERY: Duration = Duration::from_secs(1);

/// The space that the disk cache leaves free for the catalogue, on a file system of this size.
pub fn disk_reserve(total: u64) -> u64 {
    (total / 8).min(256 << 20)
}

/// How long a failure of the disk cache counts against the relay's health.
pub const DISK_FAULT_KEPT: Duration = Duration::from_secs(5);

/// A write or a deletion that takes this long means that the disk hangs.
pub const DISK_HUNG_AFTER: Duration = Duration::from_secs(5);

/// How long a retired name is kept out of memory and erased again from disk, since fetches under way may still bring it.
pub const RETIRED_WATCHED_FOR: Duration = LEASE.saturating_mul(2);

/// How long a catalogue may be behind, or not grow, before the relay's health says so.
pub const BEHIND_MAX: Duration = LEASE;

/// Names that wait to be pre-warmed: 32 MiB at most. Past it, a name is fetched on demand.
pub const PREWARM_NAMES_MAX: usize = 1 << 20;

/// So many new names at once, with no manifest among them, may be the start of a large release.
pub const PREWARM_BULK_NAMES: usize = 256;

/// Pre-warming then waits this long for the manifest, which says which of them launchers will ask for.
pub const PREWARM_BULK_WAIT: Duration = Duration::from_secs(10);

/// The longest manifest that pre-warming reads: that of about 25 GB. Past it, all of a release is warmed.
pub const PREWARM_MANIFEST_BYTES_MAX: u64 = 64 << 20;

/// Runs that a worker pre-warms at once.
pub const PREWARM_RUNS: usize = 16;

const _: () = assert!(ALIVE_EVERY.as_millis() < silent_after(Role::Core).as_millis());

/// Ready-framed runs take at most one part in this many of the memory cache. Other runs are framed
/// as they are read from the disk, or else as they are sent, at the cost of two copies.
pub const FRAMED_PARTS: usize = 2;

/// They take and leave memory in chunks of this size: 15 runs, with 6% unused.
pub const FRAMED_CHUNK_BYTES: usize = 8 * BLOCK_BYTES;

/// A chunk goes once most of its runs have not been read for this long.
pub const FRAMED_REVIEW_EVERY: Duration = Duration::from_secs(30);

/// Framing runs takes at most one part in this many of a core.
pub const FRAMING_TIME_PARTS: u32 = 2;

/// The runs that may wait to be framed. Readers of others ask again.
pub const FRAMING_QUEUE_MAX: usize = 32;
