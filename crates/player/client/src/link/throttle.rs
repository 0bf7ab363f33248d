//! Holds all of a client's links to [`crate::Config::line_rate`], by how fast they read.

use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::limits::SEGMENT_BYTES;
use tokio::time::Instant;

/// What one read may take of the line. Time that was not used is kept for as long, since timers are
/// coarse.
const TURN: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(crate) struct Throttle {
    rate: f64,
    paid_until: Mutex<Option<Instant>>,
}

impl Throttle {
    pub fn new(rate: NonZeroU64) -> Self {
        Self { rate: rate.get() as f64, paid_until: Mutex::default() }
    }

    pub(super) fn read_bytes(&self) -> usize {
        ((self.rate * TURN.as_secs_f64()) as usize).max(SEGMENT_BYTES)
    }

    /// Says when the link that has read `bytes` may read again.
    pub(super) fn pay(&self, bytes: usize) -> Instant {
        let (paid_until, now) = (&mut *self.paid_until.lock(), Instant::now());
        let start = paid_until.map_or(now, |paid| paid.max(now.checked_sub(TURN).unwrap_or(now)));
        *paid_until.insert(start + Duration::from_secs_f64(bytes as f64 / self.rate))
    }
}
