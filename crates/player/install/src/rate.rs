//! The limit on a call's downloads.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// Bytes a second for each call that has it. Clones share it, so it can change while they run.
#[derive(Clone, Debug, Default)]
pub struct RateLimit(Arc<AtomicU64>);

impl RateLimit {
    /// With 0 there is no limit.
    pub fn set(&self, bytes_per_second: u64) {
        self.0.store(bytes_per_second, Ordering::Relaxed);
    }
}

/// Holds one call to its limit.
#[derive(Clone, Debug)]
pub(crate) struct Pacer {
    limit: RateLimit,
    /// When the bytes so far will have been paid for.
    paid_until: Arc<Mutex<Instant>>,
}

impl Pacer {
    pub fn new(limit: RateLimit) -> Self {
        Self { limit, paid_until: Arc::new(Mutex::new(Instant::now())) }
    }

    pub fn rate(&self) -> Option<NonZeroU64> {
        NonZeroU64::new(self.limit.0.load(Ordering::Relaxed))
    }

    /// Waits until the limit allows `bytes` more.
    pub async fn pay(&self, bytes: u64) {
        if self.rate().is_none() {
            return;
        }
        let mut paid_until = self.paid_until.lock().await;
        let start = Instant::now().max(*paid_until);
        sleep_until(start).await;
        let seconds = self.rate().map_or(0.0, |rate| bytes as f64 / rate.get() as f64);
        *paid_until = start + Duration::from_secs_f64(seconds);
    }
}
