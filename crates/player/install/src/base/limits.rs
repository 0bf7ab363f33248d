//! Bounds on an install's memory and parallel work.

use std::time::Duration;

use ridgeline_release::limits::{PATCH_SOURCE_BYTES_MAX, PATCH_TARGET_BYTES_MAX};

/// The bytes of a file that are read, hashed and written at once. They fit a core's cache.
pub const BATCH_BYTES: u64 = 512 << 10;

/// Files are hashed, and patched in place, in sections of this length. An edit costs about one more
/// than its own bytes, and their hashes take 0.05% of the file. BLAKE3 needs a power of two.
pub const SECTION_BYTES: u64 = 64 << 10;

/// A shorter file is always read before it is replaced, and built whole. That takes about as long as
/// the syncs of a patch in place.
pub const LONG_FILE_BYTES: u64 = 16 << 20;

/// Sections that are kept in memory until their other parts come. Any more are read back to be hashed.
pub const PARTIAL_SECTIONS_MAX: usize = 256;

/// The disk is told to begin writing a staged file whenever it has got this many bytes more.
pub const WRITE_BACK_BYTES: u64 = 8 << 20;

/// How often a download looks whether it has written enough short files to sync them.
pub const WRITE_BACK_PAUSE: Duration = Duration::from_millis(200);

/// Threads that copy into one file. They read and hash side by side, and take turns to write.
pub const COPIERS_MAX: usize = 4;

/// A publisher is told of a file that players write whole, if that is so many times what differs.
pub const SHIFTED_FACTOR: u64 = 5;

const _: () = assert!(SECTION_BYTES.is_power_of_two() && BATCH_BYTES.is_multiple_of(SECTION_BYTES));
// So a chunk is in at most two sections.
const _: () = assert!(SECTION_BYTES > u16::MAX as u64);

/// The memory for downloaded bytes until they are written. Downloads wait for it. It is apart from
/// [`WORKING_BYTES_MAX`], so that the line stays busy while the largest patches are applied.
pub const ARRIVED_BYTES_MAX: u64 = 48 << 20;

/// The memory for unpacking and patching: enough for five of the largest patches, which keep a line of
/// 1 Gbit/s busy where three did not. Writers wait for it.
pub const WORKING_BYTES_MAX: u64 = 5 * (PATCH_SOURCE_BYTES_MAX + 2 * PATCH_TARGET_BYTES_MAX);

/// A download begins once those before it lack no more than the line brings in this time. That outlasts
/// the first byte of a name that is far away and in no cache, so the line stays busy.
pub const AWAITED_TIME: Duration = Duration::from_secs(3);

/// Or no more than this, on any line.
pub const AWAITED_BYTES_MIN: u64 = 1 << 20;

/// Under a rate limit, bytes are asked for this often.
pub const BURSTS_PER_SECOND: u64 = 4;

/// Bursts that are asked for beside the one that is arriving, to hide their round trips.
pub const BURSTS_AHEAD: usize = 3;

/// A burst has at least this many bytes, since each ask brings a proof of about 2 KiB.
pub const BURST_BYTES_MIN: u64 = 256 << 10;

/// The longest record of a preload. A kill loses only the records that are on their way.
pub const PRELOAD_RECORD_BYTES_MAX: u64 = 1 << 20;

/// The most releases that are preloaded one on top of another. The next starts afresh.
pub const PRELOADS_MAX: usize = ridgeline_release::limits::CHAIN_LINKS_MAX;

/// Earlier preloads stay under a new one if it needs one in this many of their bytes. That bounds
/// the room that they waste.
pub const PRELOAD_KEPT_ONE_IN: u64 = 4;

/// A preload that cannot be read yet outlasts updates that take away at most one in this many bytes of the release
/// that its delta starts from. They keep those bytes in it, and the launch needs room to unpack them.
pub const PRELOAD_BASE_LOST_ONE_IN: u64 = 16;

/// They are spent once an update has taken one in this many of their bytes.
pub const PRELOAD_SPENT_ONE_IN: u64 = 2;

/// The manifest that another release's preloaded delta makes cannot be checked. So it may outgrow its
/// base by only this many times the delta's head. A true one is mostly hashes, which do not compress.
pub const LENT_MANIFEST_FACTOR: u64 = 32;

/// And by this many bytes more, for a release of many equal chunks.
pub const LENT_MANIFEST_BYTES_MIN: u64 = 1 << 20;

/// An update that costs less than this does not look for a chain of deltas.
pub const CHAIN_WORTH_BYTES_MIN: u64 = 64 << 10;

/// Chunks that a plan looks up side by side: those of about 2 GB, for 6 MB of memory.
pub const LOOK_UPS_AT_ONCE: usize = 1 << 18;

/// Downloaded ranges that wait for a writer. The download then waits too.
pub const JOBS_QUEUED_MAX: usize = 128;

/// Threads that unpack, patch and write, if there are so many cores.
pub const WRITERS_MAX: usize = 6;

/// Files downloaded at once, if they are short: enough to hide their round trips.
pub const DOWNLOADS_MAX: usize = 512;

/// A download counts once more against [`DOWNLOADS_MAX`] for each of this many bytes.
pub const DOWNLOAD_WEIGHT_BYTES: u64 = 64 << 10;

/// The most that one download counts, so that four long ones run at once.
pub const DOWNLOAD_WEIGHT_MAX: u64 = DOWNLOADS_MAX as u64 / 4;

/// The space that a file is assumed to take is rounded up to this.
pub const BLOCK_BYTES: u64 = 4096;

/// Past this many files, Linux syncs their whole file system once. That is faster than each alone, unless
/// other programs have much to write there.
#[cfg(target_os = "linux")]
pub const SEPARATE_SYNCS_MAX: usize = 4096;

/// A longer name is tried on the disk first. eCryptfs, the tightest in common use, takes 143 bytes.
pub const PLAIN_NAME_BYTES_MAX: usize = 100;

/// A time of change that is a multiple of this is not believed. FAT and exFAT keep none, and give
/// zero or another of the file's times, which are never finer. On other disks it is a rare chance.
pub const COARSE_TIME_NANOS: i128 = 10_000_000;

/// The channels that an install remembers having followed. The oldest is forgotten first.
pub const CHANNELS_REMEMBERED_MAX: usize = 16;

/// How many releases one call tries, if each is withdrawn under it and the channel moves on.
pub const MOVES_FOLLOWED_MAX: usize = 4;

/// How often a download notes how far it is shown to be. After a kill its progress falls by so much.
pub const BOOKMARK_EVERY: Duration = Duration::from_millis(500);

/// In a container, replaced files of this length are kept open until the commit ends, and not copied.
pub const HELD_FILE_BYTES_MIN: u64 = 1 << 20;

/// At most so many are, which leaves most of the usual 1,024 descriptors to the launcher.
pub const HELD_FILES_MAX: usize = 256;

/// How long a finished update waits to hear from an edge, before it leaves its report to the next call.
pub const NOTICE_PROBE_WAIT_MAX: Duration = Duration::from_secs(10);

/// A patch in place is given up once a program has waited so long to open its file. Linux lets that
/// program in after `fs.lease-break-time`, which is 45 s unless it has been changed.
pub const OPENER_WAIT_MAX: Duration = Duration::from_secs(30);

/// Long staged files that are guarded against other programs' writes. Each takes a descriptor, and on
/// Linux a thread. Any more are read back.
pub const GUARDED_FILES_MAX: usize = 128;

/// How often we look whether a program waits to open a staged file, or has closed an installed one.
pub const OPENERS_CHECKED_EVERY: Duration = Duration::from_millis(50);

/// An update that has room only if some files are closed waits so long for that. A virus scanner or
/// an indexer has a file open only for a moment.
pub const CLOSING_WAIT_MAX: Duration = Duration::from_secs(10);

/// The longest tick of the clock by which Linux and Windows give files their times.
pub const CLOCK_TICK: Duration = Duration::from_millis(16);

/// A new folder that holds this many paths is staged as a tree.
pub const TREE_PATHS_MIN: usize = 64;

/// An installed manifest up to this long is decoded while the record is. A longer one waits until the
/// next release's is stored, so that no more than two copies are ever in memory.
pub const EARLY_MANIFEST_BYTES_MAX: u64 = 32 << 20;
