//! Old entries follow each snapshot. The receiver may come to lead replicas that are behind that
//! snapshot, with nobody left to vouch for one.

use std::convert::Infallible;

use futures_util::future::join_all;
use ridgeline_control::LinkError;
use ridgeline_durable::blocking;
use ridgeline_proof::Member;
use ridgeline_wire::follow::SEATS_LEVEL;
use tokio::time::sleep;

use super::network::{Call, Peers, Request};
use crate::limits::{ARCHIVE_CHECK_PAUSE, CALL_TIMEOUT, TRANSFER_TIMEOUT};
use crate::node::{Joined, Node};

/// Sends the entries before `end`, latest first, for as long as the peer takes them.
pub(super) async fn send(peers: Peers, peer: Member, mut end: u64) -> Result<(), LinkError> {
    loop {
        let log = peers.memory.log();
        let entries = blocking(move || log.read_before(end)).await?;
        let Some(earliest) = entries.last() else { return Ok(()) };
        end = earliest.log_id.index;
        let request = Request::Raft(peers.state.ledger().era, Call::Archive(entries));
        let (_, is_taken) = peers.call::<bool>(&peer, TRANSFER_TIMEOUT, &request).await?;
        if !is_taken {
            return Ok(());
        }
    }
}

/// Carries on each transfer that a failed link or a restart has ended. Every replica does, since the
/// leader may lack the entries too. Of two that send at once, the slower is refused and stops.
pub(crate) async fn resume(node: &Node, joined: &Joined) -> Infallible {
    loop {
        sleep(ARCHIVE_CHECK_PAUSE).await;
        let report = joined.report();
        let reached = node.peers.distances.reached();
        let can_take = |peer: &&Member| {
            reached.contains(&peer.id) && node.peers.level(&peer.id) >= SEATS_LEVEL
        };
        let peers = report.membership_config.nodes().map(|(_, peer)| peer).filter(can_take);
        // What fails is tried again in the next turn.
        join_all(peers.map(|peer| resume_for(node, joined, peer))).await;
    }
}

async fn resume_for(node: &Node, joined: &Joined, peer: &Member) -> Result<(), LinkError> {
    let request = Request::Raft(joined.era, Call::ArchiveStart);
    let (_, start) = node.peers.call::<Option<u64>>(peer, CALL_TIMEOUT, &request).await?;
    // Later entries of this log may never be committed.
    match start.filter(|start| *start <= node.state.ledger().sequence() + 1) {
        Some(start) => send(node.peers.clone(), peer.clone(), start).await,
        None => Ok(()),
    }
}
