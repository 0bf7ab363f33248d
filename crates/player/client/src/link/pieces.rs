//! How much of a run one ordinary request asks for.
//!
//! A virus scanner passes a response on only once it has all of it. On a slow line a whole run then
//! looks like a silent edge, so requests start short, and grow while their first bytes come promptly.

use std::time::Duration;

use ridgeline_proof::limits::RUN_SEGMENTS;

use crate::limits::{PLAIN_HELD_MAX, PLAIN_SEGMENTS_FIRST};

#[derive(Debug)]
pub(super) struct PieceSize {
    segments: u32,
}

impl Default for PieceSize {
    fn default() -> Self {
        Self { segments: PLAIN_SEGMENTS_FIRST }
    }
}

impl PieceSize {
    pub fn segments(&self) -> u32 {
        self.segments
    }

    /// Takes note that the response with so many `segments` began `held` later than a greeting does.
    pub fn note(&mut self, segments: u32, held: Duration) {
        if held > PLAIN_HELD_MAX {
            self.segments = self.segments.min(segments / 2).max(1);
        } else if held < PLAIN_HELD_MAX / 16 {
            self.segments = self.segments.max(4 * segments).min(RUN_SEGMENTS);
        } else if held < PLAIN_HELD_MAX / 3 {
            self.segments = self.segments.max(2 * segments).min(RUN_SEGMENTS);
        }
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::limits::SEGMENT_BYTES;

    use super::*;

    /// The size after some requests, if each is held while it crosses a line of this rate.
    fn settle(size: &mut PieceSize, bytes_per_second: u32) -> Duration {
        let held =
            |segments| Duration::from_secs(1) * segments * SEGMENT_BYTES as u32 / bytes_per_second;
        for _ in 0..8 {
            size.note(size.segments(), held(size.segments()));
        }
        held(size.segments())
    }

    #[test]
    fn a_fast_line_gets_whole_runs_and_a_slow_one_what_it_brings_in_time() {
        let size = &mut PieceSize::default();
        for rate in [40_000, 10_000_000, 100_000, 10_000] {
            assert!(settle(size, rate) <= PLAIN_HELD_MAX, "{rate}: {size:?}");
            assert_eq!(size.segments() == RUN_SEGMENTS, rate == 10_000_000, "{rate}: {size:?}");
        }
    }
}
