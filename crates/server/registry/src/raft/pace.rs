//! Keeps changes at the pace of the furthest voter.
//!
//! A near majority commits faster than a far voter's path carries, and a new leader could sign
//! nothing until that voter had caught up. So a long change is [sent ahead](super::ahead) to every
//! voter, and short ones share a window until every voter has logged them.
//!
//! Both come before a change takes any place in line, so that nothing waits behind it meanwhile.

use std::mem::Discriminant;
use std::sync::Arc;

use futures_util::future::join_all;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use ridgeline_control::limits::ROUND_TRIP_MAX;
use ridgeline_proof::{KeyId, Label};
use ridgeline_registry_client::Change;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::ahead::{Holders, is_long, make_way};
use super::{Report, voters};
use crate::limits::{AHEAD_SILENCE, CALL_TIMEOUT, LAG_BYTES, LAG_PATIENCE, LAG_ROUND_TRIPS};
use crate::node::{Joined, Node};
use crate::serve::Lines;
use crate::state::Encoded;

/// A key, and the kind of change unless it is an expiry. Flows take turns at the window, so that a
/// rollback waits behind only one of many commits.
pub(crate) type Flow = (Option<KeyId>, Option<Discriminant<Change>>);

pub(crate) struct Pace {
    window: Arc<Semaphore>,
    flows: Lines<Flow>,
}

impl Default for Pace {
    fn default() -> Self {
        Self { window: Arc::new(Semaphore::new(LAG_BYTES)), flows: Lines::default() }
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
    let _first_of_its_flow = node.pace.flows.alone(flow).await;
    let room = node.pace.window.clone().acquire_many_owned(change.len() as u32).await;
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
