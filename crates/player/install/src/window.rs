//! Bounds the jobs that are partly downloaded, since a pause, a kill or an outage loses those.

use std::sync::Mutex;
use std::time::Instant;

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::limits::{UNFINISHED_BYTES_MIN, UNFINISHED_TIME, WORKING_BYTES_MAX};

/// Room for as many bytes as have ever come within [`UNFINISHED_TIME`].
pub(crate) struct Window {
    room: Semaphore,
    period: Mutex<Period>,
}

struct Period {
    began: Instant,
    bytes: u64,
    /// The window's size.
    most: u64,
}

impl Window {
    pub fn new() -> Self {
        let period = Period { began: Instant::now(), bytes: 0, most: UNFINISHED_BYTES_MIN };
        Self { room: Semaphore::new(period.most as usize), period: Mutex::new(period) }
    }

    /// Waits for room for a job of this length. One that is longer than the window takes all of it.
    pub async fn enter(&self, length: u64) -> SemaphorePermit<'_> {
        let size = self.period.lock().expect("nothing panics under it").most;
        self.room.acquire_many(length.min(size) as u32).await.expect("it is never closed")
    }

    /// Takes note of bytes that have come.
    pub fn count(&self, bytes: u64) {
        let mut period = self.period.lock().expect("nothing panics under it");
        if period.began.elapsed() >= UNFINISHED_TIME {
            (period.began, period.bytes) = (Instant::now(), 0);
        }
        period.bytes = (period.bytes + bytes).min(WORKING_BYTES_MAX);
        self.room.add_permits(period.bytes.saturating_sub(period.most) as usize);
        period.most = period.most.max(period.bytes);
    }
}
