//! Reads that see every change acknowledged before they began, on the leader or on any replica
//! that it can reach. Neither rests on a clock; only [`Node::read_local`] does.

use std::sync::Arc;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use openraft::{LinearizerOption, ReadPolicy};
use ridgeline_proof::Label;
use tokio::time::{sleep, timeout};

use crate::limits::{CALL_TIMEOUT, POLL_PAUSE};
use crate::node::{Joined, Node, NotLeading};
use crate::state::Ledger;

impl Node {
    /// The current state, if this replica leads. A majority answers a heartbeat sent after the
    /// call, so a deposed or paused leader cannot pass.
    pub(crate) async fn confirm(&self) -> Result<Arc<Ledger>, NotLeading> {
        self.confirm_once_applied(|first_of_term| first_of_term).await
    }

    /// The same, for a read that no change rests on. A new leader's first entry is committed only once
    /// a majority has caught up, which may take longer than a lease. But all that earlier leaders
    /// acknowledged is before that entry, and it has usually heard that all of that is committed.
    pub(crate) async fn confirm_early(&self) -> Result<Arc<Ledger>, NotLeading> {
        self.confirm_once_applied(|first_of_term| first_of_term.saturating_sub(1)).await
    }

    async fn confirm_once_applied(&self, index: fn(u64) -> u64) -> Result<Arc<Ledger>, NotLeading> {
        let raft = self.joined().ok_or(NotLeading)?.raft;
        let read = LinearizerOption::from(ReadPolicy::ReadIndex).with_relaxed(true);
        let patience = self.patience(CALL_TIMEOUT);
        let confirmed = async {
            let read = raft.get_read_linearizer(read.with_wait_timeout(patience)).await.ok()?;
            // What it has acknowledged itself, it has applied.
            let needed = Some(index(read.noop_log_id().index));
            raft.wait(None).applied_index_at_least(needed, "a read").await.ok()
        };
        match timeout(patience, confirmed).await {
            Ok(Some(_)) => self.trusted_ledger(),
            _ => Err(NotLeading),
        }
    }

    /// The current state, on any replica. It waits through an election, so that its caller has an
    /// answer as soon as there is a leader.
    pub(crate) async fn read_current(&self) -> Result<Arc<Ledger>, NotLeading> {
        let joined = self.joined().ok_or(NotLeading)?;
        // The round trips of the silence and the election, and then those of the read. An asker who is
        // refused before that would open a link to another replica, only to wait there.
        let patience = self.patience(self.patience(CALL_TIMEOUT));
        if joined.report().last_leader_contact.is_some_and(|heard| heard.elapsed() > patience) {
            return Err(NotLeading);
        }
        let attempts = async {
            let mut reports = joined.raft.metrics();
            loop {
                let leader = joined.report().current_leader;
                let read = async {
                    let ledger = self.read_through(&joined, leader.as_ref()).await;
                    if ledger.is_err() {
                        sleep(POLL_PAUSE).await;
                    }
                    ledger
                };
                let replaced = async {
                    while reports.borrow_watched().current_leader == leader {
                        reports.changed().await.or(Err(NotLeading))?;
                    }
                    Ok(())
                };
                tokio::select! {
                    biased;
                    ledger = read => if ledger.is_ok() { return ledger },
                    replaced = replaced => replaced?,
                }
            }
        };
        timeout(patience, attempts).await.unwrap_or(Err(NotLeading))
    }

    /// The leader confirms its state, and this replica applies at least as much.
    async fn read_through(
        &self,
        joined: &Joined,
        leader: Option<&Label>,
    ) -> Result<Arc<Ledger>, NotLeading> {
        if leader == Some(&self.me.id) {
            return self.confirm_early().await;
        }
        let leader = self.other_leader().ok_or(NotLeading)?;
        let confirmed = self.peers.confirm(&leader, joined.era).await.ok_or(NotLeading)?;
        let mut reports = joined.raft.metrics();
        while self.state.ledger().applied.as_ref() < Some(&confirmed) {
            reports.changed().await.or(Err(NotLeading))?;
        }
        self.trusted_ledger()
    }

    pub(crate) fn trusted_ledger(&self) -> Result<Arc<Ledger>, NotLeading> {
        let is_trusted = self.failure().is_none() && self.doubt().is_none();
        is_trusted.then(|| self.state.ledger()).ok_or(NotLeading)
    }
}
