//! Bounds the work that is in the log and not yet applied. Publishers take turns at it.

use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::Label;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

use super::Lines;
use crate::limits::{BACKLOG_NAMES_MAX, BULK_NAMES_MIN, BULK_SHARE, NEIGHBOUR_MEMORY};

pub(super) struct Backlog {
    room: Semaphore,
    /// Only the first change of each publisher waits for room. The operator and the nodes share a line.
    lines: Lines<Option<Label>>,
    bulk: Mutex<BulkPace>,
    bulk_lines: Lines<Label>,
}

/// Spaces large commits out while another publisher is at work. Replicas and origins each index a commit
/// in one step, so only the gaps between those let a small one through at once.
#[derive(Default)]
struct BulkPace {
    /// The last two publishers to commit, the latest first.
    recent: [Option<(Label, Instant)>; 2],
    next_start: Option<Instant>,
}

impl BulkPace {
    /// When a commit of so many `names` that comes `now` may go on.
    fn start(&mut self, now: Instant, publisher: &Label, names: usize, work: Duration) -> Instant {
        if self.recent[0].as_ref().is_some_and(|(last, _)| last != publisher) {
            self.recent.swap(0, 1);
        }
        self.recent[0] = Some((publisher.clone(), now));
        let is_alone = self.recent[1].as_ref().is_none_or(|(_, at)| now >= *at + NEIGHBOUR_MEMORY);
        if is_alone || names < BULK_NAMES_MIN {
            return now;
        }
        let start = self.next_start.map_or(now, |next| next.max(now));
        self.next_start = Some(start + BULK_SHARE * work);
        start
    }
}

impl Default for Backlog {
    fn default() -> Self {
        Self {
            room: Semaphore::new(BACKLOG_NAMES_MAX),
            lines: Lines::default(),
            bulk: Mutex::default(),
            bulk_lines: Lines::default(),
        }
    }
}

impl Backlog {
    /// Waits until a publisher may add so many `names`, which take `work` to apply.
    pub(super) async fn pace(&self, publisher: &Label, names: usize, work: Duration) {
        // One at a time, or a publisher could book all the starts far ahead.
        let _first = match names < BULK_NAMES_MIN {
            true => None,
            false => Some(self.bulk_lines.alone(publisher.clone()).await),
        };
        let now = Instant::now();
        let start = self.bulk.lock().start(now, publisher, names, work);
        if start > now {
            sleep_until(start).await;
        }
    }

    /// Waits until a change of so many `names` may be logged. Keep the result until it is applied.
    pub(super) async fn enter(
        &self,
        publisher: Option<Label>,
        names: usize,
    ) -> SemaphorePermit<'_> {
        let _first = self.lines.alone(publisher).await;
        self.room.acquire_many(names as u32).await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn large_commits_are_spaced_out_only_beside_another_publisher() {
        let [bulk, small] = ["bulk", "small"].map(|name| name.parse().unwrap());
        let mut pace = BulkPace::default();
        let now = Instant::now();
        let work = Duration::from_millis(40);
        let later = now + NEIGHBOUR_MEMORY;
        for (at, publisher, names, expected) in [
            (now, &bulk, 4000, now),
            (now, &bulk, 4000, now),
            (now, &small, 1, now),
            (now, &bulk, 4000, now),
            (now, &bulk, 4000, now + BULK_SHARE * work),
            (now, &small, 1, now),
            (later, &bulk, 4000, later),
            (later, &bulk, 4000, later),
        ] {
            assert_eq!(pace.start(at, publisher, names, work), expected);
        }
    }

    #[test]
    fn a_publisher_waits_behind_one_change_of_another_however_many_that_has_sent() {
        let backlog = Backlog::default();
        let [bulk, small] = ["bulk", "small"].map(|name| name.parse().ok());
        let logged = backlog.enter(bulk.clone(), BACKLOG_NAMES_MAX).now_or_never();
        let mut waiting = Vec::from_iter(
            (0..5).map(|_| Box::pin(backlog.enter(bulk.clone(), BACKLOG_NAMES_MAX))),
        );
        waiting.push(Box::pin(backlog.enter(small, 1)));
        assert!(waiting.iter_mut().all(|change| change.now_or_never().is_none()));
        drop(logged);
        assert!(waiting.remove(0).now_or_never().is_some());
        let others = waiting.iter_mut().map(|change| change.now_or_never());
        assert!(Vec::from_iter(others).pop().flatten().is_some());
    }
}
