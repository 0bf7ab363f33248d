//! What one recipe may take. A publisher sends the bytes that it cannot have made within these.

use ridgeline_release::limits::{BLOCK_BYTES_MAX, PATCH_SOURCE_BYTES_MAX, PATCH_TARGET_BYTES_MAX};
use ridgeline_upload::limits::TREE_BYTES_MAX;

/// What one step reads: a patch and its source.
pub const INPUT_BYTES_MAX: usize = (PATCH_SOURCE_BYTES_MAX + PATCH_TARGET_BYTES_MAX) as usize;

/// What one operation unpacks to, or packs: a block.
pub const PLAIN_BYTES_MAX: usize = BLOCK_BYTES_MAX as usize;

/// The operations of one step.
pub const OPERATIONS_MAX: usize = 2;

/// A recipe's encoding, before it is compressed.
pub const RECIPE_BYTES_MAX: usize = 1 << 20;

/// The stored trees that a recipe reads. Each one's header is in memory meanwhile, in short.
pub const TREES_MAX: usize = 128;

/// What a parcel may have beyond the bytes that it stands for.
pub const PARCEL_EXTRA_BYTES_MAX: usize = RECIPE_BYTES_MAX + 64;

/// The work of one recipe. The unit is about a nanosecond of a server's core.
pub const WORK_MAX: u64 = 8_000_000_000;

/// The work of a step, beside that of its bytes.
pub const STEP_WORK: u64 = 20_000;

/// The work of finding a stretch of a stored tree.
pub const READ_WORK: u64 = 20_000;

/// About the most memory that following a recipe takes: the tree, its parcel, a step's input, a patch's
/// streams and target, and the recipe itself.
pub const MEMORY_BYTES_MAX: usize =
    2 * TREE_BYTES_MAX + INPUT_BYTES_MAX + 4 * PATCH_TARGET_BYTES_MAX as usize + (32 << 20);
