//! Answers another replica's calls.

use std::fs::File;
use std::io::{self, Seek};
use std::sync::Arc;

use openraft::raft::{StreamAppendResult, VoteRequest, VoteResponse};
use ridgeline_control::{Link, OUTGOING, within};
use ridgeline_durable::blocking;
use ridgeline_proof::{Member, codec, era};

use super::ahead::Appended;
use super::machine::{Snapshot, SnapshotData, SnapshotMeta};
use super::network::{Call, Envelope, FORMAT, Request};
use super::screening::screen;
use super::startup::{self, Progress};
use super::vouching::{self, Decision, Vouched};
use super::{Report, Types, Vote, archive, campaigns, forks, overdue, placement, usage};
use crate::limits::{CALL_TIMEOUT, TRANSFER_TIMEOUT};
use crate::metrics::DropReason;
use crate::node::{Joined, Node};
use crate::serve::sign_age;
use crate::state::read_image_ledger;
use crate::transfer::receive_file;

pub(crate) async fn serve(
    node: &Arc<Node>,
    peer: &Member,
    mut link: Link,
) -> Result<(), DropReason> {
    // The snapshot that may come next.
    let mut vouched = None;
    loop {
        let Envelope { format: FORMAT, sender, request } = link.recv().await? else {
            return Err(DropReason::Malformed);
        };
        if !node.directory.admits_replica(peer) || !node.peers.knows_our_rules(&peer.id, &link) {
            return Err(DropReason::NotAdmitted);
        }
        node.directory.hear_from(peer);
        node.callers.hear(&peer.id);
        // The order matters. A write is either in the progress that we report to a new incarnation,
        // or its reply, which gets its sender last, names that incarnation.
        node.memory.hear(&sender);
        let reply = match request {
            Request::Progress => {
                let answer = node.memory.answer(|| Progress::of(node)).await;
                codec::encode(&answer.or(Err(DropReason::Stopping))?)
            }
            Request::Seating(theirs) => {
                node.directory
                    .learn_signed_seating(theirs.as_ref())
                    .or(Err(DropReason::Malformed))?;
                codec::encode(&node.directory.seating())
            }
            Request::Testimony(sequence) => codec::encode(&vouching::testify(node, sequence).await),
            Request::Raft(era, call) => {
                let joined = tokio::time::timeout(CALL_TIMEOUT, node.wait_until_joined()).await;
                let joined = joined.map_err(|_| DropReason::Starting)?;
                // The others may have said meanwhile that it is expelled.
                if !node.directory.admits_replica(peer) {
                    return Err(DropReason::NotAdmitted);
                }
                if era::are_rivals(era, joined.era)
                    && !node.directory.is_expelled(peer)
                    && let Err(error) = startup::meet_rival(node, &peer.id)
                {
                    node.fail(error);
                }
                if era != joined.era {
                    return Err(DropReason::OtherEra);
                }
                if let Err(error) = forks::check(node, &peer.id, &call) {
                    node.fail(error);
                    return Err(DropReason::Stopping);
                }
                answer(node, &joined, (peer, &mut link), call, &mut vouched).await?
            }
        };
        let reply = [codec::encode(&node.memory.sender()), reply].concat();
        within(TRANSFER_TIMEOUT, link.send_bytes(&reply)).await?;
    }
}

async fn answer(
    node: &Arc<Node>,
    joined: &Joined,
    (peer, link): (&Member, &mut Link),
    call: Call,
    vouched: &mut Option<Vouched>,
) -> Result<Vec<u8>, DropReason> {
    fn encode<T: serde::Serialize, E>(reply: Result<T, E>) -> Result<Vec<u8>, DropReason> {
        reply.map(|reply| codec::encode(&reply)).map_err(|_| DropReason::Stopping)
    }
    let (raft, floor) = (&joined.raft, &node.memory.floor());
    let is_leaderless = || campaigns::is_leaderless(node, &joined.report());
    match call {
        Call::Append(request) => {
            let reply = raft.append_entries(screen(node, request)).await;
            encode(reply.map(|reply| -> StreamAppendResult<Types> { reply.map_err(Into::into) }))
        }
        Call::AppendShort(request, hashes) => {
            let Some(request) = node.peers.ahead.complete(&node.log, request, &hashes) else {
                return Ok(codec::encode(&None::<Appended>));
            };
            let reply = raft.append_entries(screen(node, request)).await;
            if let Ok(Ok(_)) = reply {
                node.peers.ahead.release(&hashes);
            }
            encode(reply.map(|reply| Some(Appended::from(reply))))
        }
        Call::Ahead(change) => {
            node.peers.ahead.hold(change);
            Ok(Vec::new())
        }
        // The start-up rule: this replica may have acknowledged entries that it no longer has.
        Call::Vote(request) | Call::PreVote(request) if request.last_log_id < *floor => {
            let vote = node.log.vote().unwrap_or_else(|| Vote::new(0, node.me.id.clone()));
            Ok(codec::encode(&VoteResponse::<Types>::new(vote, floor.clone(), false)))
        }
        Call::TakeOver(_) if node.log.last() < *floor => Err(DropReason::Starting),
        // openraft would stand by a silent leader for the longest round trip's sake, unless that
        // leader has handed over.
        Call::Vote(request) if is_leaderless() => {
            let leadership_transfer_from = Some(joined.report().vote);
            encode(raft.vote(VoteRequest { leadership_transfer_from, ..request }).await)
        }
        Call::PreVote(request) if is_leaderless() => {
            Ok(codec::encode(&campaigns::pre_vote(node, joined.report().vote, &request)))
        }
        Call::Vote(request) => encode(raft.vote(request).await),
        Call::PreVote(request) => encode(raft.pre_vote(request).await),
        Call::TakeOver(request) => encode(raft.handle_transfer_leader(request).await),
        Call::Confirm => Ok(codec::encode(
            &node.confirm_early().await.ok().and_then(|ledger| ledger.applied.clone()),
        )),
        Call::Endorse(bulletin) => {
            Ok(codec::encode(&node.endorse(joined, &bulletin).await.map(|signed| signed.state)))
        }
        Call::EndorseWithLog(bulletin) => Ok(codec::encode(&node.endorse(joined, &bulletin).await)),
        Call::Cosign(subject) => Ok(codec::encode(&node.cosign(&peer.id, subject).await)),
        Call::Age(seconds) => Ok(codec::encode(&sign_age(node, seconds))),
        Call::Digest(sequence) => Ok(codec::encode(&node.state.digest_at(sequence))),
        Call::ToMajority => Ok(codec::encode(&placement::bid(node, &joined.report()))),
        Call::Served => {
            let node = node.clone();
            encode(blocking(move || node.served.offer()).await)
        }
        Call::Reached => Ok(codec::encode(&node.peers.distances.reached())),
        Call::NoDetour => {
            node.callers.hear_complaint(&peer.id);
            Ok(Vec::new())
        }
        Call::CopyServed => Ok(usage::send_copy(node, link).await.map(|()| Vec::new())?),
        Call::ArchiveStart => Ok(codec::encode(&node.log.start_if_room())),
        Call::ArchiveHash(indexes) => Ok(codec::encode(&archive::hash(node, indexes).await)),
        Call::Archive(entries) if !archive::is_vouched_for(node, peer, &entries).await => {
            Ok(codec::encode(&false))
        }
        Call::Archive(entries) => {
            // Raft may answer for a snapshot before it has cut the log.
            let latest = entries.first().map(|entry| entry.log_id.clone());
            let is_cut = |report: &Report| report.purged >= latest;
            let _ = raft.wait(Some(TRANSFER_TIMEOUT)).metrics(is_cut, "the log is cut").await;
            encode(node.log.archive(entries).await)
        }
        Call::Overdue(change) => Ok(codec::encode(&overdue::note(node, &change))),
        Call::Offer(offer) => Ok(codec::encode(&match vouching::judge(node, &offer).await {
            Ok(verdict) => {
                *vouched = Some(verdict);
                Decision::Send
            }
            Err(error) => {
                OUTGOING.warn(format_args!("refusing a snapshot from {}: {error}", peer.id));
                Decision::NotVouchedFor(node.state.ledger().applied.clone())
            }
        })),
        Call::Snapshot(vote, meta) => {
            // The image waits in a file, so that a transfer that breaks off leaves the state as it was.
            link.send(&node.state.ledger().catalogue.size).await?;
            let image = receive_file(link, node.state.folder()).await?;
            let checker = node.clone();
            let claimed = meta.clone();
            let vouched = vouched.take();
            let checked = blocking(move || check_image(&checker, image, &claimed, vouched));
            let snapshot = SnapshotData::Received(checked.await.map_err(|error| {
                OUTGOING.warn(format_args!("refusing a snapshot from {}: {error}", peer.id));
                DropReason::Malformed
            })?);
            node.metrics.snapshots_received.inc();
            encode(raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await)
        }
    }
}

/// Raft passes over an image that is no later than the state.
fn check_image(
    node: &Node,
    image: File,
    meta: &SnapshotMeta,
    vouched: Option<Vouched>,
) -> io::Result<File> {
    let own = node.state.ledger();
    let theirs = read_image_ledger(io::BufReader::new(&image))?;
    if vouching::is_needed(node) {
        let Some(vouched) = vouched.filter(|it| it.fingerprint == theirs.fingerprint()) else {
            return Err(io::Error::other("the other seats have not vouched for it"));
        };
        vouched.check_sole_word(&theirs)?;
    }
    if theirs.applied != meta.last_log_id
        || theirs.membership != meta.last_membership
        || theirs.applied > own.applied && !own.authorises(&theirs, node.identity.anchor())
    {
        return Err(io::Error::other(
            "it has records that the operator did not sign, or lacks some",
        ));
    }
    (&image).rewind().map(|()| image)
}
