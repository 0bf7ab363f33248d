//! A leader whose disk hangs passes on the lead.
//!
//! Its heartbeats need no disk, so the others would never replace it, and it could apply nothing.
//! Only a stuck write to the log counts, or one stuck read. Slow applying does not, since an entry
//! that is heavy here is as heavy for the next leader.

use std::convert::Infallible;

use ridgeline_durable::longest_read;
use ridgeline_proof::Label;
use tokio::time::sleep;

use super::{Report, placement, voters};
use crate::limits::{DISK_CHECK_PAUSE, WRITE_HUNG};
use crate::node::{Joined, Node};
use crate::state::Ledger;

/// What hangs, if anything does.
pub(crate) fn fault(node: &Node) -> Option<&'static str> {
    match (write_hangs(node), read_hangs()) {
        (true, _) => Some("a write to its disk hangs"),
        (_, true) => Some("a read of its disk hangs"),
        _ => None,
    }
}

fn write_hangs(node: &Node) -> bool {
    node.log.writing_for().is_some_and(|time| time > WRITE_HUNG)
}

fn read_hangs() -> bool {
    longest_read().is_some_and(|time| time > WRITE_HUNG)
}

pub(crate) async fn watch(node: &Node, joined: &Joined) -> Infallible {
    let mut was_busy = false;
    loop {
        sleep(DISK_CHECK_PAUSE).await;
        // If the state's files hang first, changes wait for them and never reach the log.
        let is_busy = node.state.is_busy();
        if was_busy && is_busy && node.log.writing_for().is_none() {
            node.log.probe();
        }
        was_busy = is_busy;
        let (report, ledger) = (joined.report(), node.state.ledger());
        let Some(fault) = fault(node).filter(|_| report.state.is_leader()) else { continue };
        // The log shows who can write. Only a replica itself knows whether it can read.
        let successor = match write_hangs(node) {
            true => electable_successor(node, joined, &report, &ledger).await,
            false => placement::best_other(node, joined).await.map(|(_, id)| id),
        };
        if let Some(successor) = successor {
            tracing::error!("{fault}; handing the lead to {successor}");
            voters::hand_to(&joined.raft, successor).await;
        }
    }
}

/// This replica cannot store a vote, so its successor needs a majority without it. If there is none,
/// it leads on, and still confirms reads.
async fn electable_successor(
    node: &Node,
    joined: &Joined,
    report: &Report,
    ledger: &Ledger,
) -> Option<Label> {
    let successor = voters::successor_with_faster_disk(report, ledger)?;
    let members = &report.membership_config;
    let mut reached = node.peers.reached_by(members.get_node(&successor)?, joined.era).await?;
    reached.retain(|id| *id != node.me.id && !node.peers.headway.is_failing(id));
    let mut sets = members.get_joint_config().iter();
    sets.all(|voters| 2 * voters.intersection(&reached).count() > voters.len()).then_some(successor)
}
