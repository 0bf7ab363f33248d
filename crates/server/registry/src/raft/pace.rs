//! Keeps changes at the pace of the furthest voter.
//!
//! A near majority commits faster than a far voter's path carries, and a new leader could sign
//! nothing until that voter had caught up. So a long change is [sent ahead](super::ahead) to every
//! voter, and short ones share a window until every voter has logged them.
//!
//! Both come before a change takes any place in line, so that nothing waits behind it meanwhile.

use std::sync::Arc;

use futures_util::future::join_all;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use ridgeline_control::limits::ROUND_TRIP_MAX;
use ridgeline_proof::{KeyId, Label};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::ahead::{Holders, is_long, make_way};
use super::{Report, voters};
use crate::limits::{
    AHEAD_SILENCE, BRIEF_CHANGE_BYTES_MAX, BRIEF_LAG_BYTES, CALL_TIMEOUT, LAG_BYTES, LAG_PATIENCE,
    LAG_ROUND_TRIPS,
};
use crate::node::{Joined, Node};
use crate::serve::Lines;
use crate::state::Encoded;

/// The changes of one key and kind. Flows take turns at a window.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Flow {
    pub(crate) key: Option<KeyId>,
    pub(crate) kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    Commit,
    Expiry,
    /// Such as a rollback or a retire. Brief ones have a window of their own.
    Other,
}

pub(crate) struct Pace {
    window: Arc<Semaphore>,
    brief_window: Arc<Semaphore>,
    flows: Lines<(Flow, bool)>,
}

impl Default for Pace {
    fn default() -> Self {
        let [window, brief_window] =
            [LAG_BYTES, BRIEF_LAG_BYTES].map(|it| Arc::new(Semaphore::new(it)));
        Self { window, brief_window, flows: Lines::default() }
    }
}

/// Keep it until the change is applied.
pub(crate) enum Turn {
    SentAhead,
    InWindow { _until_applied: oneshot::Sender<()> },
}

/// Waits until logging `change` would leave no voter far behind.
pub(crate) async fn take_turn(node: &Arc<Node>, flow: Flow, change: &Encoded) -> Turn {
    if is_long(change) {
        make_way(node, change, Holders::All).await;
        return Turn::SentAhead;
    }
    let is_brief = flow.kind == Kind::Other && change.len() <= BRIEF_CHANGE_BYTES_MAX;
    let window = if is_brief { &node.pace.brief_window } else { &node.pace.window };
    let _first_of_its_flow = node.pace.flows.alone((flow, is_brief)).await;
    let room = window.clone().acquire_many_owned(change.len() as u32).await;
    let (node, (_until_applied, applied)) = (node.clone(), oneshot::channel());
    tokio::spawn(async move {
        let _room = room;
        // One that is stuck in its publisher's line must not hold up other publishers.
        if timeout(node.patience(CALL_TIMEOUT), applied).await.is_ok()
            && let Some(joined) = node.joined()
        {
            let ledger = node.state.ledger();
            let (index, voters) = (ledger.applied.index(), ledger.membership.voter_ids());
            let waits = Vec::from_iter(voters.map(|id| reach(&node, &joined, id, index)));
            drop(ledger);
            node.peers.headway.carry_ahead(join_all(waits)).await;
        }
    });
    Turn::InWindow { _until_applied }
}

/// Waits until `voter` has logged `index`. One that is down, or whose disk hangs, is not waited for,
/// and one that has far to catch up only slows the others.
async fn reach(node: &Node, joined: &Joined, voter: Label, index: Option<u64>) {
    let is_on_its_way = |report: &Report| {
        voters::matched(report, &voter) < index
            && voter != report.id
            && voters::is_heard_within(report, &voter, AHEAD_SILENCE)
            && !node.peers.headway.is_failing(&voter)
    };
    let mut reports = joined.raft.metrics();
    let arrival = async {
        while is_on_its_way(&reports.borrow_watched()) && reports.changed().await.is_ok() {}
    };
    let round_trip = node.peers.distances.to(&voter).min(ROUND_TRIP_MAX);
    let _ = timeout(LAG_PATIENCE + LAG_ROUND_TRIPS * round_trip, arrival).await;
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use ridgeline_proof::codec;

    use super::*;
    use crate::limits::SHORT_CHANGE_BYTES_MAX;
    use crate::raft::storage_tests::open_node;

    #[tokio::test]
    async fn a_rollback_does_not_wait_for_the_room_that_commits_hold() {
        let folder = tempfile::tempdir().unwrap();
        let node = Arc::new(open_node(folder.path()));
        let turn = |kind, bytes| {
            let change: Encoded = codec::decode(&codec::encode(&vec![0_u8; bytes])).unwrap();
            take_turn(&node, Flow { key: None, kind }, &change).now_or_never()
        };
        let commits = [(); 4].map(|()| turn(Kind::Commit, SHORT_CHANGE_BYTES_MAX));
        assert!(commits.iter().all(Option::is_some) && turn(Kind::Commit, 200).is_none());
        assert!(turn(Kind::Other, 200).is_some());
    }
}
