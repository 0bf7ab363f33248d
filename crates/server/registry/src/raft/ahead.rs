//! Keeps the log clear for a revocation, however slow the paths between replicas are.
//!
//! An entry waits for all before it to cross. So a long change is sent to the replicas before it is
//! logged, and its entry then travels as a hash. That is only a saving: a replica that lacks the
//! change says so, and gets the entry whole. Short changes are in the log a few at a time.
//!
//! It goes to the furthest voter too, or a new leader could sign nothing until that one had caught up.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use parking_lot::Mutex;
use ridgeline_proof::{Hash, Label, Member};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

use super::network::{Call, Request};
use super::{Peers, Types, voters};
use crate::limits::{
    AHEAD_BYTES_HELD, AHEAD_LINKS_MAX, AHEAD_SILENCE, HEARTBEAT, SHORT_BACKLOG_BYTES,
    SHORT_CHANGE_BYTES_MAX, TRANSFER_TIMEOUT,
};
use crate::node::Node;
use crate::serve::Lines;
use crate::state::Encoded;

/// The first level of a link that knows [`Call::Ahead`].
const LINK_LEVEL: u8 = 2;

type Append = AppendEntriesRequest<Types>;

pub(crate) struct Ahead {
    short_backlog: Semaphore,
    /// Bounds the transfers to each replica.
    links: Mutex<HashMap<Label, Arc<Semaphore>>>,
    crossing: Lines<(Label, Hash)>,
    /// What a leader has sent here, oldest first.
    held: Mutex<VecDeque<(Hash, Encoded)>>,
}

impl Default for Ahead {
    fn default() -> Self {
        Self {
            short_backlog: Semaphore::new(SHORT_BACKLOG_BYTES),
            links: Mutex::default(),
            crossing: Lines::default(),
            held: Mutex::default(),
        }
    }
}

/// Which of the voters that are up must hold a long change before it is logged.
#[derive(Clone, Copy)]
pub(crate) enum Holders {
    All,
    /// For a change that others wait behind.
    Majority,
}

pub(crate) fn is_long(change: &Encoded) -> bool {
    change.len() > SHORT_CHANGE_BYTES_MAX
}

/// Waits until logging `change` would hold up no later entry for long. Keep the result until the
/// change is applied.
pub(crate) async fn make_way<'a>(
    node: &'a Node,
    change: &Encoded,
    holders: Holders,
) -> Option<SemaphorePermit<'a>> {
    if !is_long(change) {
        return node.peers.ahead.short_backlog.acquire_many(change.len() as u32).await.ok();
    }
    let (joined, hash) = (node.joined()?, change.hash());
    let report = joined.report();
    let voters = Vec::from_iter(report.membership_config.voter_ids());
    let others = report.membership_config.nodes();
    let others = others.filter(|(id, _)| **id != node.me.id && voters.contains(id));
    let joined = &joined;
    let send = |(id, peer)| async move {
        let gone = async {
            while voters::is_heard_within(&joined.report(), id, AHEAD_SILENCE) {
                sleep(HEARTBEAT).await;
            }
        };
        tokio::select! {
            biased;
            () = gone => false,
            is_ready = send(&node.peers, peer, joined.era, hash, change) => is_ready,
        }
    };
    let ready = FuturesUnordered::from_iter(others.map(send)).filter(|it| std::future::ready(*it));
    let wanted = match holders {
        Holders::All => voters.len(),
        Holders::Majority => voters.len() / 2,
    };
    node.peers.headway.carry_ahead(ready.take(wanted).count()).await;
    None
}

/// Whether `peer` is as ready for the entry as it can be. A transfer that has begun goes on even if
/// this is dropped, so that the slowest replica is not sent the same bytes twice.
async fn send(peers: &Peers, peer: &Member, era: u64, hash: Hash, change: &Encoded) -> bool {
    if peers.level(&peer.id) < LINK_LEVEL {
        return true;
    }
    let all = || Arc::new(Semaphore::new(AHEAD_LINKS_MAX));
    let links = peers.ahead.links.lock().entry(peer.id.clone()).or_insert_with(all).clone();
    let link = links.acquire_owned().await;
    let crossing = peers.ahead.crossing.alone((peer.id.clone(), hash)).await;
    let request = Request::Raft(era, Call::Ahead(change.clone()));
    let (peers, peer) = (peers.apart(), peer.clone());
    let transfer = tokio::spawn(async move {
        let _until_it_ends = (link, crossing);
        peers.call::<()>(&peer, TRANSFER_TIMEOUT, &request).await.is_ok()
    });
    transfer.await.unwrap_or(false)
}

/// The request without its long changes, if it has any, once those on their way have arrived.
pub(super) async fn shorten(peers: &Peers, peer: &Label, request: &Append) -> Option<Call> {
    (peers.level(peer) >= LINK_LEVEL).then_some(())?;
    let (mut request, mut hashes) = (request.clone(), Vec::new());
    for change in changes(&mut request).filter(|it| is_long(it)) {
        hashes.push(std::mem::take(change).hash());
    }
    for hash in &hashes {
        peers.ahead.crossing.beside_others((peer.clone(), *hash)).await;
    }
    (!hashes.is_empty()).then_some(Call::AppendShort(request, hashes))
}

impl Ahead {
    pub(super) fn hold(&self, change: Encoded) {
        let (hash, mut held) = (change.hash(), self.held.lock());
        held.push_back((hash, change));
        while held.iter().map(|(_, it)| it.len()).sum::<usize>() > AHEAD_BYTES_HELD {
            held.pop_front();
        }
    }

    /// Undoes [`shorten`], if every change is held. None of them is held afterwards.
    pub(super) fn complete(&self, mut request: Append, hashes: &[Hash]) -> Option<Append> {
        let mut held = self.held.lock();
        let find = |hash| held.iter().find(|(it, _)| it == hash).map(|(_, change)| change.clone());
        let mut found = Vec::from_iter(hashes.iter().map(find)).into_iter();
        held.retain(|(hash, _)| !hashes.contains(hash));
        for gap in changes(&mut request).filter(|it| it.len() == 0) {
            *gap = found.next()??;
        }
        Some(request)
    }
}

fn changes(request: &mut Append) -> impl Iterator<Item = &mut Encoded> {
    request.entries.iter_mut().filter_map(|entry| match &mut entry.payload {
        EntryPayload::Normal(change) => Some(change),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::codec;
    use ridgeline_proof::testing::label;

    use super::*;
    use crate::raft::{LogEntry, LogId, Vote};

    fn change(bytes: &[u8]) -> Encoded {
        codec::decode(&codec::encode(bytes)).unwrap()
    }

    fn append(changes: &[&[u8]]) -> Append {
        let vote = Vote::new_committed(1, label("a"));
        let entry = |(index, bytes): (u64, &&[u8])| LogEntry {
            log_id: LogId::new(vote.leader_id.clone(), index),
            payload: EntryPayload::Normal(change(bytes)),
        };
        let entries = (0..).zip(changes).map(entry).collect();
        Append { vote, prev_log_id: None, entries, leader_commit: None }
    }

    #[test]
    fn entries_are_completed_with_the_very_bytes_or_not_at_all() {
        let (ahead, hashes) = (Ahead::default(), [Hash::of(b"one"), Hash::of(b"two")]);
        let complete =
            || ahead.complete(append(&[b"", b"short", b""]), &hashes).map(|it| codec::encode(&it));
        [b"two", b"six", b"one"].into_iter().for_each(|it| ahead.hold(change(it)));
        assert_eq!(complete(), Some(codec::encode(&append(&[b"one", b"short", b"two"]))));
        ahead.hold(change(b"one"));
        assert_eq!(complete(), None);
        [b"one", b"two"].into_iter().for_each(|it| ahead.hold(change(it)));
        ahead.hold(change(&vec![0; AHEAD_BYTES_HELD - 3]));
        assert_eq!(complete(), None, "the oldest makes room");
    }

    #[test]
    fn the_calls_keep_their_bytes() {
        assert_eq!(codec::encode(&Call::Ahead(change(b"one"))), b"\x09\x03one");
        let (short, hash) = (append(&[b""]), Hash([7; 32]));
        let expected = [&b"\x0a"[..], &codec::encode(&short), b"\x01\x20", &hash.0].concat();
        assert_eq!(codec::encode(&Call::AppendShort(short, vec![hash])), expected);
    }
}
