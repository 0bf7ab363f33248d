//! Every bound of an origin, with its reason and what happens at it.

use std::time::Duration;

use ridgeline_proof::limits::{NAME_BYTES_MAX, TREE_LEAVES_MAX};
use ridgeline_upload::limits::TREE_BYTES_MAX;

/// A pack takes no more records past this length. Offsets must fit 32 bits.
pub const PACK_BYTES: u32 = 1 << 30;

/// Packs kept open for reading. The coldest is closed.
pub const OPEN_PACKS_MAX: usize = 512;

/// The header of a tree of one-segment files with the longest names, or of the most chunks and
/// extents. A longer one is damage.
pub const RECORD_HEADER_BYTES_MAX: usize =
    TREE_LEAVES_MAX as usize * (NAME_BYTES_MAX + 160) + EXTENTS_MAX * 64;

/// The stretches of other trees that one tree may borrow. Further bytes are stored again.
pub const EXTENTS_MAX: usize = 8192;

/// One fingerprint in this many is a hook: one for each 600 KiB or so of a large file.
pub const HOOK_EVERY: u8 = 32;

/// So are this many at each end of a tree.
pub const HOOKS_AT_EACH_END: usize = 3;

/// And so is that of every run of at least this length, so that such a file is always found.
pub const RUN_HOOK_BYTES_MIN: usize = 64 << 10;

/// The hooks of one tree: more than honest content has. Further ones are left out.
pub const HOOKS_MAX: usize = 384;

/// The fingerprints that are kept of erased files: those of the last 100 GB or so of large ones, or of
/// half a million small ones. The oldest are forgotten.
pub const TRACES_BYTES_MAX: u64 = 64 << 20;

/// One commit keeps no more of them than the disk has room for this many times over. The index's pages
/// are partly empty, and its file grows in steps.
pub const TRACES_ROOM_FACTOR: u64 = 16;

/// The longest reused buffer: a tree's payloads, read in whole blocks.
pub const BUFFER_BYTES_MAX: usize = TREE_BYTES_MAX + (8 << 10);

/// The address space of such a buffer, of which the rest is never touched. glibc keeps freed blocks of
/// up to 32 MiB in the arena of each thread, and gives only longer ones back.
pub const BUFFER_SPAN_BYTES: usize = 33 << 20;

/// The most that one direct read takes, since it goes through a buffer of its own.
pub const DIRECT_READ_BYTES: usize = 2 << 20;

/// From this length on, bytes go through a reused buffer.
pub const LARGE_BUFFER_BYTES: usize = 4 << 20;

/// Large buffers kept for the next tree: as many as one upload uses. Further ones are freed.
pub const SPARE_BUFFERS_MAX: usize = 2 * INTAKE_BYTES_PER_PUBLISHER_MAX / TREE_BYTES_MAX;

/// The index's page cache.
pub const INDEX_CACHE_BYTES: usize = 32 << 20;

/// The hashes of recently read trees: those of 20 GB of large files. The coldest are dropped.
pub const OUTLINE_CACHE_BYTES: u64 = 128 << 20;

/// Changes that share one sync of the index, and that may wait for the next. Senders then block.
pub const COMMIT_JOBS_MAX: usize = 16_384;

/// How long a simulation holds back a change that no thread waits for, so that others overtake it.
pub const SIMULATED_COMMIT_TIME: Duration = Duration::from_millis(150);

/// Trees in memory between the network and the disk, if the host has room. Uploads then wait their turn.
pub const INTAKE_BYTES_MAX: usize = 8 * INTAKE_BYTES_PER_PUBLISHER_MAX;

/// They take one part in this many of a smaller host's memory.
pub const INTAKE_SHARE: u64 = 4;

/// The same for one publisher, so that one that sends much holds up only itself. The keys for each
/// of its folders have as much again, and those of all its folders twice that.
pub const INTAKE_BYTES_PER_PUBLISHER_MAX: usize = 4 * TREE_BYTES_MAX;

/// On a smaller host that shrinks too, but one tree must fit: what was sent of it, and the whole.
pub const INTAKE_BYTES_PER_PUBLISHER_MIN: usize = 2 * TREE_BYTES_MAX;

/// The least that a tree counts against those, which bounds the threads that small ones take.
pub const INTAKE_BYTES_MIN: usize = 4 << 20;

/// The most trees that are made from recipes at once. A host has one fewer than its cores, and no more than fit
/// another such share of its memory, but at least one. Further ones wait their turn.
pub const BENCHES_MAX: usize = 16;

/// A recipe that takes this long is given up, whatever its work was reckoned at.
pub const RECIPE_TIME_MAX: Duration = Duration::from_secs(30);

/// The links over which uploaded trees are fetched from one peer. One allowance gets half. Further fetches wait for one.
pub const PULL_LINKS_MAX: usize = 16;

/// One that has been idle for longer is not used again, since a firewall may have forgotten it.
pub const PULL_LINK_IDLE_MAX: Duration = Duration::from_secs(30);

/// The least time that a fetch is given. One that is cut short costs its link.
pub const PULL_TIME_MIN: Duration = Duration::from_secs(2);

/// How long a purge waits for its publisher's trees that are being made or fetched. It then says that it is still erasing.
pub const IN_HAND_TIME_MAX: Duration = Duration::from_secs(2);

/// The trees of one allowance that wait to be made, or are being fetched from peers. Its links then read no further.
pub const QUEUED_TREES_MAX: usize = 64;

/// The longest that fetching an uploaded tree from a peer may take, whatever its publisher allows.
pub const PULL_TIME_MAX: Duration = Duration::from_secs(300);

/// How long the peer may be silent meanwhile. The publisher then sends the tree.
pub const PULL_SILENCE_MAX: Duration = Duration::from_secs(5);

/// Requests of one link that await their replies. The origin then reads no further.
pub const REPLIES_PENDING_MAX: usize = 4096;

/// A link is closed between one and two of these after its key is revoked, so that a thief holds no
/// memory. Until then, an honest publisher is told why it is refused.
pub const REVOKED_LINK_TIME: Duration = Duration::from_secs(4);

/// How long the bytes of a tree's payloads may stop. The link is then closed.
pub const FRAME_TIME_MAX: Duration = Duration::from_secs(60);

/// One publisher's trees that no name is bound to. Further ones are refused.
pub const UNFINISHED_TREES_MAX: u64 = 1 << 20;

/// Uploads that a tree stays pinned by. Past this, the oldest are aborted.
pub const PINS_KEPT_MAX: usize = 16;

/// Uploads that may pin a tree while those aborts are under way. Further ones are refused.
pub const PINS_MAX: usize = 8 * PINS_KEPT_MAX;

/// The catalogue bytes that one commit of the index covers.
pub const INDEX_BATCH_BYTES: usize = 2 << 20;

/// The same while it is under [`INDEX_LAG_ENTRIES_MAX`] behind. Uploads wait for each such commit.
pub const INDEX_SHORT_BATCH_BYTES: usize = 128 << 10;

/// Further behind, the syncs of short commits would keep it from catching up.
pub const INDEX_LAG_ENTRIES_MAX: u64 = 1 << 14;

/// How often an idle origin looks for new catalogue entries and updates its gauges.
pub const INDEX_PAUSE: Duration = Duration::from_millis(100);

/// How long a write or a commit may take before the origin says that its disk hangs. A busy
/// disk can take seconds over one sync.
pub const DISK_HUNG_AFTER: Duration = Duration::from_secs(30);

/// How long an upload that seems over the quota waits for the index, in case a retire has made room.
/// The publisher is then told to try again.
pub const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(5);

/// The pause between passes of repair, which also lets a slow upload finish by itself.
pub const REPAIR_PAUSE: Duration = Duration::from_secs(1);

/// The pause that repair backs off to while this replica's disk is full or failing, and the one
/// between tries of a peer's damaged copy.
pub const REPAIR_PAUSE_MAX: Duration = Duration::from_secs(30);

/// Fetches from peers that run side by side. Each holds two trees in memory.
pub const REPAIR_LINKS: usize = 3;

/// A peer is far from this round trip on. Each fetch from it then takes up to [`FAR_STRIPES_MAX`] connections.
pub const FAR_ROUND_TRIP: Duration = Duration::from_millis(100);

/// A fetch from a nearer peer takes as many connections as it needs for this rate, judging by its first
/// tree. Together the fetches then fill 10 Gbit/s.
pub const FETCH_BYTES_PER_SECOND: f64 = 1.25e9 / REPAIR_LINKS as f64;

/// But no more than these.
pub const STRIPES_MAX: usize = 8;

/// Enough to copy a full tree within a minute from 400 ms away, at 2% loss under CUBIC.
pub const FAR_STRIPES_MAX: usize = 20;

/// No tree is cut finer than this, since the peer reads its header for each stripe.
pub const STRIPE_BYTES_MIN: u32 = 128 << 10;

/// The longest wait for a peer to begin a tree. Repair then turns to the next peer.
pub const PEER_TIME_MAX: Duration = Duration::from_secs(10);

/// The pause between passes of the collector.
pub const COLLECT_PAUSE: Duration = Duration::from_secs(1);

/// The collector rests this many times as long as it has worked, so that a million unfinished trees
/// do not keep a core busy for the day that they stay.
pub const COLLECT_REST_FACTOR: u32 = 4;

/// The longest such rest. A batch that takes over a second has waited for the disk, and not worked.
pub const COLLECT_REST_MAX: Duration = Duration::from_secs(4);

/// How long a tree stays after its last name, or its upload's abort, in case a rerun wants it.
pub const COLLECT_GRACE: Duration = Duration::from_secs(2);

/// How long a tree's ended leaves wait for the uploads that pin it, unless the operator is waiting. Holds
/// end all day, and must not abort a `key resign` that has only just sealed their neighbours.
pub const ERASE_PATIENCE: Duration = Duration::from_secs(30);

/// The offered trees that a link remembers, which is 1 TiB of them. Further ones are weighed as if no
/// other link could bring them.
pub const OFFERED_KEPT_MAX: usize = 1 << 16;

/// How long the weighing of a commit waits for repair to bring what was committed before it.
pub const WEIGH_PATIENCE: Duration = Duration::from_secs(3);

/// Trees that the collector or the scrubber takes from the index at once.
pub const REVIEW_BATCH: usize = 4096;

/// The collector ends a batch early at this many ended names and stretches to free. Uploads wait while
/// those are written and freed.
pub const REVIEW_WORK_MAX: usize = 2 * REVIEW_BATCH;

/// Trees that are looked at for one page of a purge. Each may cost a seek.
pub const LISTED_TREES_MAX: usize = 256;

/// The least that a tree counts against the scrub rate, since each one costs a seek.
pub const SCRUB_BYTES_MIN: u64 = 64 << 10;

/// Trees that readers have reported and that wait to be checked. Further reports are dropped, and
/// come again with the next read.
pub const SUSPECTS_MAX: usize = 256;

/// The pause before background work that failed is tried again.
pub const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// How often a request that waits behind others hears that the origin is still at work.
pub const WORKING_INTERVAL: Duration = Duration::from_millis(250);

/// The quotas' worth of a publisher's trees that may await the collector: its live bytes, its held
/// ones, and as much again. Its uploads then wait.
pub const DROPPED_QUOTAS_MAX: u64 = 3;

/// A hold is lengthened by one part in this many, since a clock may run 1% fast.
pub const HOLD_MARGIN: u32 = 64;

/// How often, in one hold's time, holds are looked at and the running time is saved: every ten
/// minutes by default. A restart loses what was not saved, so holds last that much longer.
pub const HOLD_CHECKS: u32 = 1000;

/// The shortest pause between those checks.
pub const HOLD_PAUSE_MIN: Duration = Duration::from_secs(1);

/// How long until the registry is asked again for an order that it did not have.
pub const ORDER_RETRY_PAUSE: Duration = Duration::from_mins(10);

/// How long a seat has to say when the seats took over, and the pause if too few have.
pub const SEAT_TIME_MAX: Duration = Duration::from_secs(5);

/// Holds that one check ends. The rest are ended by the next, which follows at once.
pub const HOLDS_ENDED_MAX: usize = 1 << 18;

/// Repair holds back a tree whose content another is bringing, if that brings at least this much.
/// Shorter ones are fetched side by side, since each wait costs a sync.
pub const TWIN_BYTES_MIN: u32 = 64 << 10;

/// How often a tree that is held back looks again.
pub const TWIN_PAUSE: Duration = Duration::from_millis(20);

/// Trees of the first format that share one sync when they are upgraded.
pub const UPGRADE_BATCH: usize = 64;

/// The pause between passes of that upgrade, and after a failure.
pub const UPGRADE_PAUSE: Duration = Duration::from_secs(1);

/// For so many bytes that a publisher stores, it must leave one free for the others of its group. The
/// largest is thus refused first, and while 6% of the disk is left.
pub const OWN_BYTES_PER_BYTE_KEPT: u64 = 16;

/// An heir that lacks more trees than this does not look up whose they are, since its answer is awaited.
pub const UNCOPIED_ROWS_MAX: usize = 1 << 16;

/// The most of the reserve that is set aside for a purge on a full disk: room for a few commits of the index,
/// and for about ten thousand entries that the catalogue has yet to store.
pub const PURGE_ROOM_BYTES_MAX: u64 = 4 << 20;
