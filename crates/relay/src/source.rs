//! Segments on this node's own disk.

use std::io;

use ridgeline_core::BoundFile;
use ridgeline_core::limits::SEGMENT_ENCODED_BYTES_MAX;

/// Room for any encoded segment.
pub type SegmentBuffer = [u8; SEGMENT_ENCODED_BYTES_MAX];

/// A store of encoded segments. The relay verifies all that it reads.
pub trait Source: Send + Sync + 'static {
    /// Writes segment `index` of `file`, encoded under `file.key`, to the front of `into`, and
    /// returns its length, or `None` if the store lacks it. Runs on a reader thread and may block.
    fn read(
        &self,
        file: &BoundFile,
        index: u32,
        into: &mut SegmentBuffer,
    ) -> io::Result<Option<usize>>;

    /// Reports that what [`Source::read`] gave did not verify. Must not block.
    fn damaged(&self, file: &BoundFile, index: u32);
}
