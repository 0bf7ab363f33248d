//! The leader moves to where a majority is near, since every write and read waits for one.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use ridgeline_proof::{Label, Member};
use tokio::time::sleep;

use super::{Report, voters};
use crate::limits::{LEAD_SHUNNED, MOVE_CHECKS, MOVE_GAIN_MIN, MOVE_PAUSE};
use crate::node::{Joined, Node};

/// The worst bid: that of a replica which could log changes, and have none acknowledged.
const BID_UNWITNESSED: Duration = LEAD_SHUNNED.saturating_mul(2);

pub(crate) async fn run(node: &Node, joined: &Joined) -> Infallible {
    let mut checks = 0;
    loop {
        sleep(MOVE_PAUSE).await;
        let Some(better) = better_place(node, joined).await else {
            checks = 0;
            continue;
        };
        checks += 1;
        if checks == MOVE_CHECKS {
            checks = 0;
            tracing::info!("handing the lead to {better}, which is nearer to a majority");
            voters::hand_to(&joined.raft, better).await;
        }
    }
}

/// What this replica tells a leader that looks for a successor.
pub(super) fn bid(node: &Node, report: &Report) -> Option<Duration> {
    let time = to_majority(node, report)?;
    Some(if node.witness.reaches_too_few() {
        BID_UNWITNESSED
    } else if node.callers.is_shunned() {
        LEAD_SHUNNED
    } else {
        time
    })
}

/// Another voter that could lead, and reaches enough witnesses to acknowledge a change.
pub(super) async fn other_with_witnesses(node: &Node, joined: &Joined) -> Option<Label> {
    best_other(node, joined).await.filter(|(bid, _)| *bid < BID_UNWITNESSED).map(|(_, id)| id)
}

/// The round trip within which this replica hears from a majority, if it is fit to lead.
fn to_majority(node: &Node, report: &Report) -> Option<Duration> {
    let voters: Vec<_> = report.membership_config.voter_ids().collect();
    node.peers.distances.to_majority(&node.me.id, &voters).filter(|_| node.health().is_ok())
}

async fn better_place(node: &Node, joined: &Joined) -> Option<Label> {
    let report = joined.report();
    let own = to_majority(node, &report).filter(|_| report.state.is_leader())?;
    let wanted = own.checked_sub(MOVE_GAIN_MIN.max(own / 5))?;
    best_other(node, joined).await.filter(|(time, _)| *time < wanted).map(|(_, id)| id)
}

/// Of the other voters that could lead, the nearest to a majority, and its round trip to that.
pub(super) async fn best_other(node: &Node, joined: &Joined) -> Option<(Duration, Label)> {
    let (report, ledger) = (joined.report(), node.state.ledger());
    let members = &report.membership_config;
    let fit = members.voter_ids().filter(|id| voters::is_fit_successor(&report, &ledger, id));
    let ask = async |voter: &Member| {
        Some((node.peers.to_majority(voter, joined.era).await?, voter.id.clone()))
    };
    let answers = join_all(fit.filter_map(|id| members.get_node(&id)).map(ask)).await;
    answers.into_iter().flatten().min()
}
