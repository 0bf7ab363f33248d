//! A leader whose disk hangs passes on the lead.
//!
//! Its heartbeats need no disk, so the others would never replace it, and it could apply nothing.
//! Only a stuck write to the log counts. Slow applying does not, since an entry that is heavy here
//! is as heavy for the next leader.

use std::convert::Infallible;

use tokio::time::sleep;

use super::voters;
use crate::limits::{DISK_CHECK_PAUSE, WRITE_HUNG};
use crate::node::{Joined, Node};

pub(crate) fn is_hung(node: &Node) -> bool {
    node.log.writing_for().is_some_and(|time| time > WRITE_HUNG)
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
        if is_hung(node)
            && report.state.is_leader()
            && let Some(successor) = voters::successor_with_faster_disk(&report, &ledger)
        {
            tracing::error!("a write to the disk hangs; handing the lead to {successor}");
            voters::hand_to(&joined.raft, successor).await;
        }
    }
}
