//! The times for which this process stood still, as on a laptop that sleeps. They are no fault of the
//! network's, so every wait starts afresh after one.

use std::sync::atomic::{AtomicU64, Ordering};

use ridgeline_proof::Time;

use crate::limits::OWN_PAUSE_MIN;

/// Every call that waits looks at this more often than [`OWN_PAUSE_MIN`]. So after a longer gap, either
/// none was waiting or none could run.
#[derive(Debug, Default)]
pub(crate) struct Pauses {
    looked: AtomicU64,
    resumed: AtomicU64,
}

impl Pauses {
    /// When the last pause ended.
    pub fn resumed(&self, now: Time) -> Time {
        // In this order, a call on another thread that sees no gap does see its end.
        if now - Time::from_nanos(self.looked.load(Ordering::Acquire)) >= OWN_PAUSE_MIN {
            self.resumed.fetch_max(now.as_nanos(), Ordering::Relaxed);
        }
        self.looked.fetch_max(now.as_nanos(), Ordering::Release);
        Time::from_nanos(self.resumed.load(Ordering::Relaxed))
    }
}
