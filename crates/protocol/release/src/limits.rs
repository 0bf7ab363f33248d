//! Sizes and bounds of a release.

/// The aim for a chunk's length. An edit costs about one chunk and one segment more than its own
/// bytes, and the manifest grows by 12 bytes a chunk. Changing it costs one full download.
pub const CHUNK_BYTES_AVERAGE: usize = 8 * 1024;

/// The shortest chunk, but for a file's last.
pub const CHUNK_BYTES_MIN: usize = CHUNK_BYTES_AVERAGE / 4;

/// The longest chunk.
pub const CHUNK_BYTES_MAX: usize = CHUNK_BYTES_AVERAGE * 4;

/// Files are read this much at a time.
pub const STRETCH_BYTES: usize = 4 << 20;

/// A manifest is decoded from so many bytes at a time, or more for an entry that is longer.
pub const MANIFEST_WINDOW_BYTES: usize = 4 << 20;

/// The chunks of a manifest that are encrypted side by side.
pub const MANIFEST_CHUNKS_AT_ONCE: usize = MANIFEST_WINDOW_BYTES / CHUNK_BYTES_AVERAGE;

/// Read ahead from a file that lends chunks: a few chunks, since the next may be elsewhere.
pub const READ_BUFFER_BYTES: usize = 64 << 10;

/// The most bytes of files that one block spans, and so the most that a frame unpacks to.
pub const BLOCK_BYTES_MAX: u64 = 16 << 20;

/// A run that is not a frame ends once it has this many bytes. A kill loses only unwritten runs.
pub const RUN_BYTES_MAX: u64 = 256 << 10;

/// About what the proof of one name adds to a download.
pub const LOOK_UP_BYTES: u64 = 600;

/// zstd's level for a chunk that is compressed alone.
pub const CHUNK_LEVEL: i32 = 6;

/// zstd's level for a frame. Level 16 saves 5% more, and takes ten times as long.
pub const FRAME_LEVEL: i32 = 9;

/// zstd's level for a patch, which is made once and downloaded by every player. Level 19
/// saves about 1% more, and takes a quarter longer.
pub const PATCH_LEVEL: i32 = 18;

/// A longer manifest is patched at [`FRAME_LEVEL`], since it is mostly hashes.
pub const SMALL_MANIFEST_BYTES: usize = 1 << 20;

/// The most that one patch makes.
pub const PATCH_TARGET_BYTES_MAX: u64 = 8 << 20;

/// The most that one patch reads.
pub const PATCH_SOURCE_BYTES_MAX: u64 = 24 << 20;

/// A delta's sources have at most this many chunks for each chunk of its two releases.
pub const BORROWED_CHUNKS_FACTOR: usize = 8;

/// The most deltas that are applied one after another.
pub const CHAIN_LINKS_MAX: usize = 16;

/// A chunk is looked for in this many of its places. Each delta of a chain may have yet to fill one.
pub const PLACES_TRIED_MAX: usize = 2 * CHAIN_LINKS_MAX;

/// The largest manifest: about 400 GB of files, or four million short ones. A larger one is refused.
pub const MANIFEST_BYTES_MAX: u64 = 512 << 20;

/// The most entries of a manifest. A file takes 40 bytes or more, so only millions of folders or links
/// could pass this, and each takes a hundred bytes of memory however short it is.
pub const ENTRIES_MAX: usize = MANIFEST_BYTES_MAX as usize / 40;

/// A long file is hashed in pieces that fit a core's cache. BLAKE3 needs a power of two.
pub const HASHED_PIECE_BYTES: u64 = 256 << 10;

const _: () = assert!(CHUNK_BYTES_MAX + crate::TAG_BYTES <= u16::MAX as usize);

/// The optional parts of a release.
pub const PARTS_MAX: usize = 256;

/// The combinations of parts that a release's paths have.
pub const GROUPS_MAX: usize = 4096;
