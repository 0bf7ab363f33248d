//! Keeps the log clear for a revocation, however slow the paths between replicas are.
//!
//! An entry waits for all before it to cross. So a long change is sent to the replicas before it is
//! logged, and its entry then travels as a hash. That is only a saving: a replica that lacks the
//! change says so, and gets the entry whole. Short changes are in the log a few at a time.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::EntryPayload;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, StreamAppendError,
    StreamAppendResult,
};
use parking_lot::Mutex;
use ridgeline_proof::{Hash, Label, Member};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

use super::network::{Call, Request};
use super::{Log, LogId, Peers, Types, voters};
use crate::limits::{
    AHEAD_BYTES_HELD, AHEAD_LINKS_MAX, AHEAD_SILENCE, HEARTBEAT, SHORT_BACKLOG_BYTES,
    SHORT_CHANGE_BYTES_MAX, TRANSFER_TIMEOUT,
};
use crate::node::Node;
use crate::serve::Lines;
use crate::state::Encoded;

type Append = AppendEntriesRequest<Types>;

/// How an append ended, and after a conflict some ids from the replica's log. Without those, a new
/// leader would begin in the middle of its own, and send the rest again.
#[derive(Serialize, Deserialize)]
pub(super) struct Appended(StreamAppendResult<Types>, Option<Vec<LogId>>);

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        let ids = match &result {
            Err(AppendError::Conflict { hint: Some(hint), .. }) => Some(hint.log_ids.clone()),
            _ => None,
        };
        Self(result.map_err(Into::into), ids)
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(Appended(result, ids): Appended) -> Self {
        result.map_err(|error| match error {
            StreamAppendError::Conflict(log_id) => {
                AppendError::Conflict { log_id, hint: ids.map(ConflictHint::new) }
            }
            other => other.into(),
        })
    }
}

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

/// The request without its long changes, once those on their way have arrived.
pub(super) async fn shorten(peers: &Peers, peer: &Label, request: &Append) -> Option<Call> {
    let (mut request, mut hashes) = (request.clone(), Vec::new());
    for (_, change) in changes(&mut request).filter(|(_, it)| is_long(it)) {
        hashes.push(std::mem::take(change).hash());
    }
    for hash in &hashes {
        peers.ahead.crossing.beside_others((peer.clone(), *hash)).await;
    }
    Some(Call::AppendShort(request, hashes))
}

impl Ahead {
    pub(super) fn hold(&self, change: Encoded) {
        let (hash, mut held) = (change.hash(), self.held.lock());
        held.push_back((hash, change));
        while held.iter().map(|(_, it)| it.len()).sum::<usize>() > AHEAD_BYTES_HELD {
            held.pop_front();
        }
    }

    /// Undoes [`shorten`], if every change is held or its entry is in the `log` already.
    pub(super) fn complete(
        &self,
        log: &Log,
        mut request: Append,
        hashes: &[Hash],
    ) -> Option<Append> {
        let mut hashes = hashes.iter();
        for (id, gap) in changes(&mut request).filter(|(_, it)| it.len() == 0) {
            let hash = hashes.next()?;
            *gap = self.find(hash).or_else(|| log.change_of(id))?;
        }
        Some(request)
    }

    fn find(&self, hash: &Hash) -> Option<Encoded> {
        self.held.lock().iter().find(|(it, _)| it == hash).map(|(_, change)| change.clone())
    }

    /// For changes that the log has taken.
    pub(super) fn release(&self, hashes: &[Hash]) {
        self.held.lock().retain(|(hash, _)| !hashes.contains(hash));
    }
}

fn changes(request: &mut Append) -> impl Iterator<Item = (&LogId, &mut Encoded)> {
    request.entries.iter_mut().filter_map(|entry| match &mut entry.payload {
        EntryPayload::Normal(change) => Some((&entry.log_id, change)),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use openraft::storage::RaftLogStorageExt;
    use ridgeline_proof::codec;
    use ridgeline_proof::testing::label;

    use super::*;
    use crate::raft::{LogEntry, Vote};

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

    #[tokio::test]
    async fn entries_are_completed_with_the_very_bytes_or_not_at_all() {
        let folder = tempfile::tempdir().unwrap();
        let (ahead, hashes) = (Ahead::default(), [Hash::of(b"one"), Hash::of(b"two")]);
        let log = Log::open(folder.path()).unwrap();
        let complete = || {
            ahead
                .complete(&log, append(&[b"", b"short", b""]), &hashes)
                .map(|it| codec::encode(&it))
        };
        let whole = Some(codec::encode(&append(&[b"one", b"short", b"two"])));
        [b"two", b"six", b"one"].into_iter().for_each(|it| ahead.hold(change(it)));
        assert_eq!(complete(), whole);
        assert_eq!(complete(), whole, "the log may have refused them");
        ahead.release(&hashes[..1]);
        assert_eq!(complete(), None);

        let mut other = append(&[b"ten"]).entries;
        other[0].log_id.leader_id.term = 0;
        log.clone().blocking_append(other).await.unwrap();
        assert_eq!(complete(), None, "that entry is another leader's");
        log.clone().blocking_append(append(&[b"one"]).entries).await.unwrap();
        assert_eq!(complete(), whole, "its reply may have been lost");
        ahead.hold(change(&vec![0; AHEAD_BYTES_HELD - 3]));
        assert_eq!(complete(), None, "the oldest makes room");
    }

    #[test]
    fn the_calls_keep_their_bytes() {
        assert_eq!(codec::encode(&Call::Ahead(change(b"one"))), b"\x09\x03one");
        let plain = [Call::Served, Call::CopyServed, Call::NoDetour, Call::Reached];
        assert_eq!(plain.map(|call| codec::encode(&call)).concat(), [8, 11, 12, 13]);
        let (short, hash) = (append(&[b""]), Hash([7; 32]));
        let expected = [&b"\x0a"[..], &codec::encode(&short), b"\x01\x20", &hash.0].concat();
        assert_eq!(codec::encode(&Call::AppendShort(short, vec![hash])), expected);
        let log_id = append(&[b""]).entries[0].log_id.clone();
        let hint = Some(ConflictHint::new(vec![log_id.clone()]));
        let conflict = Appended::from(Err(AppendError::Conflict { log_id, hint }));
        assert_eq!(codec::encode(&conflict), b"\x01\x00\x01\x01a\x00\x01\x01\x01\x01a\x00");
    }
}
