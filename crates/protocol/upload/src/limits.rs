//! Bounds that both ends of an upload keep to.

use ridgeline_proof::limits::{SEGMENT_BYTES, TREE_LEAVES_MAX};

/// The payload of a full tree.
pub const TREE_BYTES_MAX: usize = SEGMENT_BYTES * TREE_LEAVES_MAX as usize;

/// The frames in which senders cut a tree's payloads: small enough to stay in a core's cache
/// between the read and the encryption.
pub const PIECE_BYTES: usize = 256 << 10;

/// The aim for a chunk's length. An edit costs about two chunks, and each chunk costs 10 bytes on
/// the wire and on disk. After a change to these three, new trees share no chunk with older ones.
pub const CHUNK_BYTES_AVERAGE: usize = 16 << 10;

/// The shortest chunk, but for a run's last.
pub const CHUNK_BYTES_MIN: usize = CHUNK_BYTES_AVERAGE / 4;

/// The longest chunk: the largest even length that fits 16 bits.
pub const CHUNK_BYTES_MAX: usize = u16::MAX as usize - 1;

/// The stored trees that one new tree may take bytes from. Bytes of further ones are sent again.
pub const SOURCES_MAX: usize = 64;

/// The trees of one request, so that it fits a frame however many chunks they have. More are
/// refused.
pub const REQUEST_TREES_MAX: usize = 64;

/// The files, and the folders, of one request to purge. More are refused.
pub const PURGED_MAX: usize = 1024;

/// The trees that one request has weighed. More are refused.
pub const WEIGHED_TREES_MAX: usize = 16_384;

/// The names of one [`crate::Request::Keeps`]. More are refused.
pub const SOUGHT_NAMES_MAX: usize = 512;

/// The first level of links that has [`crate::Request::Build`] and [`crate::Request::Pull`].
pub const BUILDING_LEVEL: u8 = 5;
