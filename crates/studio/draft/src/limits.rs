//! Sizes that shape a draft. Changing one that concerns blocks makes the next publish upload all
//! blocks again; none changes what players can read.

use ridgeline_proof::limits::SEGMENT_BYTES;

/// A longer file is hashed first, to see whether the previous release has it.
pub const LONG_FILE_BYTES: u64 = 4 << 20;

/// The shortest block, but for a release's last.
pub const BLOCK_BYTES_MIN: u64 = 5 << 20;

/// How far past the minimum a block ends on average, unless it reaches the maximum.
pub const BLOCK_BYTES_SPREAD: u64 = 4 << 20;

/// A file's chunks in a block are packed one by one if a sample of them shrinks by this much.
pub const CHUNK_SAVING_PERCENT_MIN: usize = 10;

/// One chunk in this many is the sample.
pub const SAMPLE_EVERY: usize = 8;

/// A file up to this long is always packed, because asking for its name would cost more than it.
pub const SMALL_FILE_BYTES: u64 = SEGMENT_BYTES as u64;

/// A longer file goes into a frame only if it shrinks alone. A shorter may resemble its neighbours.
pub const FRAMED_FILE_BYTES: u64 = 256 << 10;

/// A frame or a patch is published only if it saves this many thousandths of its chunks' cost.
pub const SAVING_PERMILLE_MIN: u64 = 10;

/// A file with this many new bytes gets patches of its own.
pub const OWN_PATCH_BYTES: u64 = 512 << 10;

/// Files with fewer share a patch that makes about this many bytes. If the player has changed one
/// of them, all are fetched as chunks.
pub const SHARED_PATCH_BYTES: u64 = 2 << 20;

/// A patch's source has up to this many bytes for each byte of its target, and [`SOURCE_EXTRA_BYTES`].
pub const SOURCE_FACTOR: u64 = 3;

/// In a long delta it has no more than this for each byte that the samples show the target to share.
pub const SOURCE_PER_SHARED_BYTE: u64 = 16;

/// And it has no source if those are under this many hundredths of it.
pub const SHARED_PERCENT_MIN: u64 = 1;

/// Lets a short patch see the surroundings of its edit.
pub const SOURCE_EXTRA_BYTES: u64 = 256 << 10;

/// Of files that the new release has dropped, at most this many bytes are downloaded for each new
/// byte, to see whether the new files resemble them.
pub const DROPPED_FACTOR: u64 = 8;

/// The least distance between the samples by which chunks are compared, on average.
pub const SAMPLE_SPACING_MIN: u64 = 128;

/// The spacing grows to keep the old release's samples to this many, of 8 bytes each.
pub const SAMPLES_MAX: u64 = 16 << 20;

/// A sample that is in more old chunks than this says nothing about which to use.
pub const SAMPLE_MATCHES_MAX: usize = 8;

/// An old chunk from the same place in the same path counts as if it shared this many samples.
pub const NEARBY_SCORE: u64 = 4;

/// An old file of another path is used if this much of it, or of the target, is found in the other.
pub const LENT_PERCENT_MIN: u64 = 3;

/// zstd's level for a patch of noise. Only its search for long matches finds anything there.
pub const NOISE_LEVEL: i32 = 1;

/// A source is used only if it brings the trial under this many hundredths of what it is without.
pub const RESEMBLING_PERCENT_MAX: usize = 98;

/// That is taken for granted if the trial is under this many hundredths of a quick estimate.
pub const CLEARLY_RESEMBLING_PERCENT: usize = 60;

/// A step is kept if it takes this many bytes, and two more for each that it corrects.
pub const TAKE_BYTES_MIN: usize = 20;

/// zstd's slow level is tried only if the target alone shrinks below this many hundredths.
pub const COMPRESSIBLE_PERCENT_MAX: usize = 96;

/// Nor is it tried if the patch of steps is under this many hundredths of the trial. Where steps did
/// that well on the builds that were measured, the slow level seldom beat them.
pub const STEPS_CLEAR_WIN_PERCENT: usize = 90;

/// A delta whose targets have no more than this gets every slow method. That takes a few seconds.
pub const THOROUGH_BYTES_MAX: u64 = 8 << 20;

/// A longer one may spend this much on them, where matching one byte takes 1. That is about 40 processor seconds.
pub const ALLOWANCE: u64 = 1_500_000_000;

/// Beyond that it spends only until they are expected to save no more than this many hundredths. Probes misjudge,
/// so the builds that were measured came out up to twice as much longer. See journal/a-budget-for-the-diff.md.
pub const FORGONE_PERCENT_MAX: u64 = 4;

/// The slow methods are tried on runs of this many of a target's chunks.
pub const PROBE_RUN_CHUNKS: usize = 2;

/// That is on one run in so many.
pub const PROBE_ONE_IN: usize = 48;

/// Or on so many runs, if that is more.
pub const PROBE_RUNS_MIN: usize = 3;

/// The time to compress a patch of steps, for each byte of the quick patch.
pub const PACKING_COST: u64 = 40;

/// The time of zstd's slow level, for each byte of the source and the target.
pub const DEEP_COST: u64 = 14;

/// A manifest's compressed copy is published if it saves this many bytes.
pub const MANIFEST_SAVING_BYTES_MIN: u64 = 4096;

/// A chunk is noise if the chi-squared of its bytes is at most this. That of random bytes is 254, give or take 23.
/// At 2,000 a zip file passes too: its patch is made ten times faster, but is 1.5% longer.
pub const NOISE_UNEVENNESS_MAX: u64 = 400;

/// Noise that goes between old bytes and new ones more often than this in a chunk is left to the other methods.
pub const NOISE_SWITCHES_MAX: usize = 4;

/// A target's noise gets a quick patch of its own if it is this many hundredths of the target.
pub const NOISE_PERCENT_MIN: u64 = 75;

/// Progress is told once for this many bytes, since its listener may take a lock.
pub const PROGRESS_STEP_BYTES: u64 = 1 << 20;

/// The most that one relation copies or packs chunk by chunk. An origin does all of it for any byte that it needs.
pub const RELATION_BYTES_MAX: u32 = 512 << 10;
