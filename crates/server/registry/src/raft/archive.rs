//! Old entries follow each snapshot. The receiver may come to lead replicas that are behind that
//! snapshot, with nobody left to vouch for one.

use std::convert::Infallible;
use std::ops::Range;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use ridgeline_control::LinkError;
use ridgeline_durable::blocking;
use ridgeline_proof::{Hash, Member, codec};
use tokio::time::sleep;

use super::LogEntry;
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

/// Whether a second seat has the same `entries`, which are latest first. A stolen sender could otherwise
/// leave a change out of what this replica later hands to one that is behind.
pub(super) async fn is_vouched_for(node: &Node, sender: &Member, entries: &[LogEntry]) -> bool {
    let ledger = node.state.ledger();
    let seating = ledger.seats().in_force.clone().or_else(|| node.directory.seating());
    let Some(seating) = seating.filter(|seating| seating.is_upgraded()) else { return true };
    let others = seating.replicas().filter(|seat| seat.id != node.me.id && seat.id != sender.id);
    let others = Vec::from_iter(others.map(|seat| node.directory.record_for(seat, &node.me)));
    // Its word for a snapshot is enough then too.
    if others.is_empty() || seating.era.is_some_and(|era| era.replica == sender.key) {
        return true;
    }
    let Some((latest, earliest)) = entries.first().zip(entries.last()) else { return false };
    let indexes = earliest.log_id.index..latest.log_id.index.saturating_add(1);
    let request = Request::Raft(ledger.era, Call::ArchiveHash(indexes));
    let claimed = Some(Hash::of(&codec::encode(entries)));
    let mut answers = FuturesUnordered::new();
    for other in &others {
        answers.push(node.peers.call::<Option<Hash>>(other, CALL_TIMEOUT, &request));
    }
    while let Some(answer) = answers.next().await {
        if answer.is_ok_and(|(_, hash)| hash == claimed) {
            return true;
        }
    }
    false
}

/// The hash of these entries, latest first, if they are applied and no more than about one message.
pub(super) async fn hash(node: &Node, indexes: Range<u64>) -> Option<Hash> {
    if indexes.end > node.state.ledger().sequence() + 1 {
        return None;
    }
    let log = node.log.clone();
    blocking(move || {
        let mut entries = Vec::new();
        let mut end = indexes.end;
        // Some may be in memory and some on disk, where a message's length is counted differently.
        for _ in 0..4 {
            entries.extend(log.read_before(end).ok()?);
            end = entries.last()?.log_id.index;
            if end <= indexes.start {
                entries.retain(|entry| indexes.contains(&entry.log_id.index));
                return Some(Hash::of(&codec::encode(&entries)));
            }
        }
        None
    })
    .await
}

/// Carries on each transfer that a failed link or a restart has ended. Every replica does, since the
/// leader may lack the entries too. Of two that send at once, the slower is refused and stops.
pub(crate) async fn resume(node: &Node, joined: &Joined) -> Infallible {
    loop {
        sleep(ARCHIVE_CHECK_PAUSE).await;
        let report = joined.report();
        let reached = node.peers.distances.reached();
        let can_take = |peer: &&Member| reached.contains(&peer.id);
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
