//! Bounds the work that is in the log and not yet applied. Publishers take turns at it.

use ridgeline_control::Peer;
use ridgeline_proof::Label;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::Lines;
use crate::limits::BACKLOG_NAMES_MAX;

pub(super) struct Backlog {
    room: Semaphore,
    /// Only the first change of each publisher waits for room. The operator and the nodes share a line.
    lines: Lines<Option<Label>>,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { room: Semaphore::new(BACKLOG_NAMES_MAX), lines: Lines::default() }
    }
}

impl Backlog {
    /// Waits until a change of so many `names` may be logged. Keep the result until it is applied.
    pub(super) async fn enter(&self, author: &Peer, names: usize) -> SemaphorePermit<'_> {
        let publisher = match author {
            Peer::Publisher(key) => Some(key.publisher().clone()),
            _ => None,
        };
        let _first = self.lines.alone(publisher).await;
        self.room.acquire_many(names as u32).await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use ridgeline_proof::testing::TestKey;

    use super::*;

    #[test]
    fn a_publisher_waits_behind_one_change_of_another_however_many_that_has_sent() {
        let backlog = Backlog::default();
        let [bulk, small] =
            ["bulk", "small"].map(|name| Peer::Publisher(TestKey::new(name, 0).granted));
        let logged = backlog.enter(&bulk, BACKLOG_NAMES_MAX).now_or_never();
        let mut waiting =
            Vec::from_iter((0..5).map(|_| Box::pin(backlog.enter(&bulk, BACKLOG_NAMES_MAX))));
        waiting.push(Box::pin(backlog.enter(&small, 1)));
        assert!(waiting.iter_mut().all(|change| change.now_or_never().is_none()));
        drop(logged);
        assert!(waiting.remove(0).now_or_never().is_some());
        let others = waiting.iter_mut().map(|change| change.now_or_never());
        assert!(Vec::from_iter(others).pop().flatten().is_some());
    }
}
