//! Whether a leader's log is getting anywhere. On a slow path one entry may take a minute, so only
//! a log that has stopped is given up on.

use std::collections::HashMap;
use std::sync::Arc;

use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use ridgeline_control::limits::ROUND_TRIP_MAX;
use ridgeline_control::patience;
use ridgeline_proof::Label;
use tokio::time::Instant;

use super::Report;
use crate::limits::{TRANSFER_TIMEOUT, WRITE_TIMEOUT};

#[derive(Default)]
pub(crate) struct Headway(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    applied: Option<u64>,
    /// While entries wait: when one was last applied or on its way, or the first began to wait.
    moved: Option<Instant>,
    /// Of the last entries that were sent to each replica.
    transfers: HashMap<Label, Transfer>,
    /// It has a clone for each transfer that changes outside the log wait for.
    ahead: Arc<()>,
}

enum Transfer {
    /// Its link ends it if its bytes stop.
    UnderWay,
    Failed,
    /// Trying again is no progress, until it has lasted longer than stopped bytes would let it.
    Again(Instant),
}

impl Transfer {
    fn is_progress(&self) -> bool {
        match self {
            Self::UnderWay => true,
            Self::Failed => false,
            Self::Again(since) => since.elapsed() > patience(TRANSFER_TIMEOUT, ROUND_TRIP_MAX),
        }
    }
}

impl Headway {
    pub(crate) fn observe(&self, report: &Report) {
        let (mut seen, applied) = (self.0.lock(), report.last_applied.index());
        let is_waiting = report.state.is_leader() && report.last_log_index > applied;
        let is_sending = seen.transfers.values().any(Transfer::is_progress);
        let earlier = seen.moved.filter(|_| !is_sending && applied == seen.applied);
        seen.moved = is_waiting.then(|| earlier.unwrap_or_else(Instant::now));
        seen.applied = applied;
    }

    /// Whether changes are waiting, and have lately been applied or on their way.
    pub(crate) fn is_moving(&self) -> bool {
        let seen = self.0.lock();
        Arc::strong_count(&seen.ahead) > 1
            || seen.moved.is_some_and(|moved| moved.elapsed() < WRITE_TIMEOUT / 2)
    }

    /// Whether entries have waited for [`WRITE_TIMEOUT`] with nothing happening.
    pub(crate) fn has_stopped(&self) -> bool {
        self.0.lock().moved.is_some_and(|moved| moved.elapsed() >= WRITE_TIMEOUT)
    }

    /// Whether the last entries for `peer` did not arrive, and are not moving now.
    pub(super) fn is_failing(&self, peer: &Label) -> bool {
        self.0.lock().transfers.get(peer).is_some_and(|it| !it.is_progress())
    }

    /// Follows a transfer that changes outside the log wait for. It must end if it stalls.
    pub(super) async fn carry_ahead(&self, transfers: impl Future) {
        let _under_way = self.0.lock().ahead.clone();
        transfers.await;
    }

    /// Follows the sending of entries to `peer`.
    pub(super) async fn carry<T, E>(
        &self,
        peer: &Label,
        transfer: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let again = |last: &mut Transfer| *last = Transfer::Again(Instant::now());
        self.0.lock().transfers.entry(peer.clone()).and_modify(again).or_insert(Transfer::UnderWay);
        let mut carrying = Carrying { headway: self, peer, has_arrived: false };
        transfer.await.inspect(|_| carrying.has_arrived = true)
    }
}

/// Notes how a transfer ended, also if it was dropped.
struct Carrying<'a> {
    headway: &'a Headway,
    peer: &'a Label,
    has_arrived: bool,
}

impl Drop for Carrying<'_> {
    fn drop(&mut self) {
        let transfers = &mut self.headway.0.lock().transfers;
        match self.has_arrived {
            true => transfers.remove(self.peer),
            false => transfers.insert(self.peer.clone(), Transfer::Failed),
        };
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::pin;

    use futures_util::FutureExt;
    use openraft::ServerState;
    use ridgeline_proof::testing::label;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_transfer_is_headway_and_one_that_keeps_failing_is_not() {
        let (headway, peer) = (Headway::default(), label("registry-1"));
        let mut report = Report::new_initial(label("registry-0"));
        (report.state, report.last_log_index) = (ServerState::Leader, Some(1));
        let has_stopped = async |report: &Report| {
            headway.observe(report);
            tokio::time::advance(WRITE_TIMEOUT).await;
            headway.observe(report);
            headway.has_stopped()
        };
        let endless = || headway.carry(&peer, pending::<Result<(), ()>>());
        assert!(has_stopped(&report).await);
        {
            let mut first = pin!(endless());
            assert!(first.as_mut().now_or_never().is_none());
            assert!(!has_stopped(&report).await && headway.is_moving());
        }
        headway.carry(&peer, ready(Err::<(), ()>(()))).await.unwrap_err();
        let mut again = pin!(endless());
        assert!(again.as_mut().now_or_never().is_none());
        assert!(has_stopped(&report).await && !headway.is_moving());
        assert!(
            !has_stopped(&report).await && headway.is_moving(),
            "only moving bytes last so long"
        );
        report.last_log_index = None;
        assert!(!has_stopped(&report).await);
    }
}
