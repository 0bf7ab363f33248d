//! Bounds what false names cost upstream.
//!
//! An unknown name takes a place while edges are asked about it, and a false one keeps its place for a
//! while afterwards. So true names are limited only in how many are open at once.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ridgeline_wire::Refusal;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::limits::{FALSE_NAME_COUNTS_FOR, TURN_WAIT_MAX};

/// A number of places. Clones share them.
#[derive(Clone)]
pub(crate) struct Ration {
    free: Arc<Semaphore>,
    /// The places that no false name keeps.
    usable: Arc<AtomicUsize>,
}

impl Ration {
    pub fn new(places: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(places)), usable: Arc::new(places.into()) }
    }

    /// Whether false names keep all of its places.
    pub fn is_used_up(&self) -> bool {
        self.usable.load(Relaxed) == 0
    }

    /// Runs `lookup` in a place, or refuses as busy if none comes free in time. A name that is denied
    /// is not false if it `was_true`.
    pub async fn spend_on<T>(
        &self,
        lookup: impl Future<Output = Result<T, Refusal>>,
        was_true: impl FnOnce() -> bool,
    ) -> Result<T, Refusal> {
        let place = timeout(TURN_WAIT_MAX, self.free.clone().acquire_owned()).await;
        let place = place.or(Err(Refusal::Busy))?;
        let found = lookup.await;
        if matches!(found, Err(Refusal::NotFound | Refusal::Revoked)) && !was_true() {
            let usable = self.usable.clone();
            usable.fetch_sub(1, Relaxed);
            tokio::spawn(async move {
                sleep(FALSE_NAME_COUNTS_FOR).await;
                usable.fetch_add(1, Relaxed);
                drop(place);
            });
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_false_names_use_a_ration_up_and_only_for_a_while() {
        let ration = Ration::new(2);
        for _ in 0..100 {
            assert_eq!(ration.spend_on(ready(Ok(())), || false).await, Ok(()));
        }
        let absent = Err::<(), _>(Refusal::NotFound);
        for _ in 0..2 {
            assert_eq!(ration.spend_on(ready(absent), || false).await, absent);
        }
        assert_eq!(ration.spend_on(ready(Ok(())), || false).await, Err(Refusal::Busy));
        assert!(ration.is_used_up());
        sleep(FALSE_NAME_COUNTS_FOR).await;
        assert!(!ration.is_used_up());
        assert_eq!(ration.spend_on(ready(Ok(())), || false).await, Ok(()));
    }
}
