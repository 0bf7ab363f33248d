//! The limit on a call's downloads.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout_at};

/// Bytes a second for each call that has it. Clones share it, so it can change while they run.
#[derive(Clone, Debug, Default)]
pub struct RateLimit(watch::Sender<u64>);

impl RateLimit {
    /// With 0 there is no limit.
    pub fn set(&self, bytes_per_second: u64) {
        self.0.send_replace(bytes_per_second);
    }
}

/// Holds one call to its limit.
#[derive(Clone, Debug)]
pub(crate) struct Pacer {
    limit: RateLimit,
    /// The last bytes that were let through, which the next must wait for.
    debt: Arc<Mutex<Option<Debt>>>,
}

#[derive(Clone, Copy, Debug)]
struct Debt {
    since: Instant,
    bytes: u64,
    /// The limit when they were let through. A lower one does not make them dearer.
    rate: NonZeroU64,
}

impl Pacer {
    pub fn new(limit: RateLimit) -> Self {
        Self { limit, debt: Arc::default() }
    }

    pub fn rate(&self) -> Option<NonZeroU64> {
        NonZeroU64::new(*self.limit.0.borrow())
    }

    /// Waits until there is a limit that `is_met`.
    pub async fn until(&self, is_met: impl Fn(NonZeroU64) -> bool) {
        let mut limit = self.limit.0.subscribe();
        _ = limit.wait_for(|&rate| NonZeroU64::new(rate).is_some_and(&is_met)).await;
    }

    /// Waits until the limit allows `bytes` more. A limit that is raised or lifted cuts that short.
    pub async fn pay(&self, bytes: u64) {
        if self.rate().is_none() {
            return;
        }
        let (mut debt, mut changes) = (self.debt.lock().await, self.limit.0.subscribe());
        let mut since = Instant::now();
        while let (Some(owed), Some(rate)) = (*debt, self.rate()) {
            let seconds = owed.bytes as f64 / rate.max(owed.rate).get() as f64;
            since = Instant::now().max(owed.since + Duration::from_secs_f64(seconds));
            if timeout_at(since, changes.changed()).await.is_err() {
                break;
            }
            since = Instant::now();
        }
        *debt = self.rate().map(|rate| Debt { since, bytes, rate });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_limit_that_is_lifted_or_raised_frees_those_who_wait() {
        for later in [0, u64::MAX] {
            let pacer = Pacer::new(RateLimit::default());
            pacer.limit.set(1);
            pacer.pay(1 << 20).await;
            let mut waiting = pin!(async { tokio::join!(pacer.pay(1), pacer.pay(1)) });
            assert!(timeout(Duration::from_millis(50), &mut waiting).await.is_err());
            pacer.limit.set(later);
            timeout(Duration::from_secs(20), waiting).await.expect("they still wait");
        }
    }
}
