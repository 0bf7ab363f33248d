//! Calls to other replicas, over links that are kept open.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, StreamAppendResult,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::storage::RaftLogReader;
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use ridgeline_control::{Identity, Link, LinkError, OUTGOING, Purpose, dial, within};
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::Cosignature;
use ridgeline_proof::{Bulletin, Hash, Label, Member, Signed, SignedSeating};
use ridgeline_registry_client::Change;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::ahead::{self, Ahead, Appended};
use super::distances::Distances;
use super::headway::Headway;
use super::machine::{Snapshot, SnapshotData, SnapshotMeta, snapshot_of};
use super::memory::{Memory, Sender};
use super::restarts::{Answer, Incarnation, Verdict};
use super::startup::Progress;
use super::vouching::{Decision, Offer};
use super::{LogEntry, LogId, Types, Vote};
use crate::certify::Endorsement;
use crate::cosign::Subject;
use crate::directory::Directory;
use crate::limits::{CALL_TIMEOUT, IDLE_LINKS_MAX, TRANSFER_TIMEOUT, install_timeout};
use crate::state::{Age, Encoded, ImageWriter, Ledger, State, link_level_for};
use crate::transfer::send_image;

/// A request on a Raft link. Each reply is a [`Sender`] and then the answer. A replica that cannot
/// answer closes the link.
#[derive(Serialize, Deserialize)]
pub(super) struct Envelope<R> {
    pub(super) format: u8,
    pub(super) sender: Sender,
    pub(super) request: R,
}

/// Version 0.1 began its requests with 0 or 1.
pub(super) const FORMAT: u8 = 2;

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Gets a [`super::startup::Progress`], even from a replica that is starting.
    Progress,
    /// For a running replica of this era.
    Raft(u64, Call),
    /// Gives the latest seating that the sender has heard of, and gets the receiver's. Since level 3.
    Seating(Option<SignedSeating>),
    /// Gets a [`super::vouching::Testimony`] on the state after this entry. Since level 3.
    Testimony(u64),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Call {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    TakeOver(TransferLeaderRequest<Types>),
    /// Gets the size of the receiver's catalogue. An image follows, and then the reply.
    Snapshot(Vote, SnapshotMeta),
    /// Gets the last entry of the current state, if the receiver can confirm that it leads.
    Confirm,
    /// Gets [`State::digest_at`] this sequence.
    Digest(u64),
    /// Gets the round trip from the receiver to a majority, if it could lead.
    ToMajority,
    /// Gets the sum of all the bytes served, if the receiver has any sums to offer.
    Served,
    /// A change that is about to be logged, for the receiver to hold.
    Ahead(Encoded),
    /// Like `Append`, but each empty change stands for the one with the next of these hashes. Gets
    /// an [`Appended`], or `None` unless the receiver has them all.
    AppendShort(AppendEntriesRequest<Types>, Vec<Hash>),
    /// Gets the pages of those sums, ahead of the reply.
    CopyServed,
    /// The sender has a client, and cannot reach the receiver's publish port.
    NoDetour,
    /// Gets the other replicas that the receiver reaches.
    Reached,
    /// Gets the receiver's signature on this bulletin, if it is true. Since level 3.
    Endorse(Box<Bulletin>),
    /// Gets the receiver's signature on what it finds in its own catalogue, if it is ready. Since level 3.
    Cosign(Subject),
    /// Gets the receiver's word on which entries are so many seconds old. Since level 3.
    Age(u64),
    /// Gets a [`Decision`]. The snapshot follows on the same link. Since level 3.
    Offer(Offer),
    /// A record that the sender has not seen logged. Gets whether the receiver waits for it too. Since level 3.
    Overdue(Box<Change>),
    /// Entries from before a snapshot that was just installed, latest first. Gets whether the receiver took
    /// any. Since level 3.
    Archive(Vec<LogEntry>),
    /// Gets the index of the first entry on the receiver's disk, if it has room for earlier ones. Since level 3.
    ArchiveStart,
    /// Gets the hash of these committed entries, if the receiver has them all. Since level 4.
    ArchiveHash(std::ops::Range<u64>),
    /// Like `Endorse`, and also gets the receiver's signature on the log up to that state. Since level 5.
    EndorseWithLog(Box<Bulletin>),
}

/// The links to the other replicas. Clones share them.
#[derive(Clone)]
pub(crate) struct Peers {
    identity: Identity,
    directory: Arc<Directory>,
    pub(super) state: Arc<State>,
    pub(super) memory: Arc<Memory>,
    idle: Arc<Mutex<HashMap<Label, Vec<Link>>>>,
    /// See [`Peers::apart`].
    idle_apart: Arc<Mutex<HashMap<Label, Vec<Link>>>>,
    /// The level of the last link that was opened to each.
    levels: Arc<Mutex<HashMap<Label, u8>>>,
    pub(crate) distances: Arc<Distances>,
    pub(crate) headway: Arc<Headway>,
    pub(super) ahead: Arc<Ahead>,
}

impl Peers {
    pub(crate) fn new(
        identity: Identity,
        directory: Arc<Directory>,
        state: Arc<State>,
        memory: Arc<Memory>,
    ) -> Self {
        Self {
            identity,
            directory,
            state,
            memory,
            idle: Arc::default(),
            idle_apart: Arc::default(),
            levels: Arc::default(),
            distances: Arc::default(),
            headway: Arc::default(),
            ahead: Arc::default(),
        }
    }

    /// The same, with other links. One that the publish port's thread has opened depends on that
    /// thread, which anyone can flood, so it must never carry a heartbeat.
    pub(super) fn apart(&self) -> Self {
        Self { idle: self.idle_apart.clone(), ..self.clone() }
    }

    /// Makes a call that takes at most `limit` if the peer is near, beside the time in which its
    /// bytes move.
    pub(super) async fn call<R: DeserializeOwned>(
        &self,
        peer: &Member,
        limit: Duration,
        request: &Request,
    ) -> Result<(Incarnation, R), LinkError> {
        Ok(self.time(peer, self.distances.patience(limit), request).await?.0)
    }

    /// Sends a request on a link of its own, for an answer of many frames.
    pub(super) async fn begin(&self, peer: &Member, request: &Request) -> Result<Link, LinkError> {
        let mut link = within(TRANSFER_TIMEOUT, self.dial(peer)).await?;
        within(TRANSFER_TIMEOUT, link.send(&self.enclose(request))).await?;
        Ok(link)
    }

    /// Measures the round trip. It has time for the longest, so it can show that others need more.
    pub(super) async fn probe(&self, peer: &Member) -> Result<Duration, LinkError> {
        Ok(self.time::<Answer<Progress>>(peer, TRANSFER_TIMEOUT, &Request::Progress).await?.1)
    }

    /// Opens one more link if few are idle. A new leader and its followers need several at once,
    /// and each would take three round trips out of the relays' leases.
    pub(super) async fn stock_up(&self, peer: &Member) {
        let idle = self.idle.lock().get(&peer.id).map_or(0, Vec::len);
        if idle < IDLE_LINKS_MAX / 2
            && let Ok(link) = self.dial(peer).await
        {
            self.keep(peer, link);
        }
    }

    /// Makes a call, and says how long it took once there was a link. Every request may be
    /// repeated, so an idle link that has died is passed over.
    async fn time<R: DeserializeOwned>(
        &self,
        peer: &Member,
        limit: Duration,
        request: &Request,
    ) -> Result<((Incarnation, R), Duration), LinkError> {
        let deadline = Instant::now() + limit;
        loop {
            let idle = self.idle.lock().get_mut(&peer.id).and_then(Vec::pop);
            let idle = idle.filter(|link| self.leads_to(link, peer));
            let was_idle = idle.is_some();
            let mut link = match idle {
                Some(link) => link,
                None => within(deadline - Instant::now(), self.dial(peer)).await?,
            };
            let began = Instant::now();
            let envelope = self.enclose(request);
            match link.meter().while_moving(deadline - began, link.call(&envelope)).await {
                Err(error) if was_idle && !matches!(error, LinkError::TimedOut) => {}
                reply => {
                    return reply
                        .map(|reply| (self.open(reply), began.elapsed()))
                        .inspect(|_| self.keep(peer, link));
                }
            }
        }
    }

    /// Everything that was acknowledged before this call is at or before the entry returned.
    pub(crate) async fn confirm(&self, leader: &Member, era: u64) -> Option<LogId> {
        self.call(leader, CALL_TIMEOUT, &Request::Raft(era, Call::Confirm)).await.ok()?.1
    }

    pub(crate) async fn digest(&self, peer: &Member, era: u64, at: u64) -> Option<(u64, Hash)> {
        self.poll(peer, Request::Raft(era, Call::Digest(at))).await?
    }

    pub(crate) async fn age(&self, seat: &Member, era: u64, seconds: u64) -> Option<Signed<Age>> {
        self.poll(seat, Request::Raft(era, Call::Age(seconds))).await
    }

    /// As in [`Peers::poll`], the call is finished even if its caller stops. It holds `turn` until then.
    pub(crate) async fn endorsement(
        &self,
        seat: &Member,
        ledger: &Ledger,
        turn: OwnedSemaphorePermit,
    ) -> Option<Endorsement> {
        let bulletin = Box::new(ledger.bulletin(Hash::ZERO));
        if ledger.hashes_log() {
            let request = Request::Raft(ledger.era, Call::EndorseWithLog(bulletin));
            return self.signature(seat, CALL_TIMEOUT, request, turn).await;
        }
        let request = Request::Raft(ledger.era, Call::Endorse(bulletin));
        let state = self.signature(seat, CALL_TIMEOUT, request, turn).await?;
        Some(Endorsement { state, log: None })
    }

    /// The same for a statement that the seat must read its catalogue for.
    pub(crate) async fn cosignature(
        &self,
        seat: &Member,
        era: u64,
        subject: Subject,
        turn: OwnedSemaphorePermit,
    ) -> Option<Cosignature> {
        let request = Request::Raft(era, Call::Cosign(subject));
        self.signature(seat, TRANSFER_TIMEOUT, request, turn).await
    }

    async fn signature<S: DeserializeOwned + Send + 'static>(
        &self,
        seat: &Member,
        limit: Duration,
        request: Request,
        turn: OwnedSemaphorePermit,
    ) -> Option<S> {
        let peers = self.clone();
        let seat = seat.clone();
        let call = tokio::spawn(async move {
            let _turn = turn;
            peers.call(&seat, limit, &request).await
        });
        call.await.ok()?.ok()?.1
    }

    /// Leaves both replicas with the later of their seatings.
    pub(super) async fn exchange_seatings(&self, peer: &Member) -> Result<(), LinkError> {
        let request = Request::Seating(self.directory.seating());
        let (_, theirs): (_, Option<_>) = self.call(peer, CALL_TIMEOUT, &request).await?;
        self.directory.learn_signed_seating(theirs.as_ref())?;
        Ok(())
    }

    pub(super) async fn to_majority(&self, peer: &Member, era: u64) -> Option<Duration> {
        self.poll(peer, Request::Raft(era, Call::ToMajority)).await?
    }

    /// The replicas that the peer reaches, and itself.
    pub(super) async fn reached_by(&self, peer: &Member, era: u64) -> Option<BTreeSet<Label>> {
        let others: Vec<Label> = self.poll(peer, Request::Raft(era, Call::Reached)).await?;
        Some(others.into_iter().chain([peer.id.clone()]).collect())
    }

    /// Tells the leader that its publish port is out of reach.
    pub(super) async fn complain(&self, leader: &Member, era: u64) {
        let request = Request::Raft(era, Call::NoDetour);
        // The client tries again, and so this does.
        let _ = self.call::<()>(leader, CALL_TIMEOUT, &request).await;
    }

    /// Whether the peer would vote as asked.
    pub(super) async fn would_vote(
        &self,
        peer: &Member,
        era: u64,
        request: VoteRequest<Types>,
    ) -> bool {
        let reply = self.poll(peer, Request::Raft(era, Call::PreVote(request))).await;
        reply.is_some_and(|reply: VoteResponse<Types>| reply.vote_granted)
    }

    /// For a caller that may stop once a majority has answered. The call is finished all the same,
    /// or the link to a distant replica would be closed and opened again each time.
    pub(super) async fn poll<R: DeserializeOwned + Send + 'static>(
        &self,
        peer: &Member,
        request: Request,
    ) -> Option<R> {
        let (peers, peer) = (self.clone(), peer.clone());
        let call = tokio::spawn(async move { peers.call(&peer, CALL_TIMEOUT, &request).await });
        Some(call.await.ok()?.ok()?.1)
    }

    fn enclose<'a>(&self, request: &'a Request) -> Envelope<&'a Request> {
        Envelope { format: FORMAT, sender: self.memory.sender(), request }
    }

    fn open<R>(&self, (sender, reply): (Sender, R)) -> (Incarnation, R) {
        self.memory.hear(&sender);
        (sender.incarnation, reply)
    }

    pub(super) async fn dial(&self, peer: &Member) -> Result<Link, LinkError> {
        let address = self.directory.address_of(peer);
        let link = dial(&self.identity, address, Purpose::Raft).await?;
        if !self.leads_to(&link, peer) {
            return Err(LinkError::Stranger);
        }
        self.levels.lock().insert(peer.id.clone(), link.level());
        self.knows_our_rules(&peer.id, &link).then_some(link).ok_or(LinkError::Closed)
    }

    /// The highest level that this replica is known to have.
    pub(crate) fn level(&self, peer: &Label) -> u8 {
        self.levels.lock().get(peer).copied().unwrap_or(0)
    }

    /// An older version could not apply the log, and may have founded a registry of its own.
    pub(crate) fn knows_our_rules(&self, peer: &Label, link: &Link) -> bool {
        let knows = link.level() >= link_level_for(self.state.ledger().level());
        if !knows {
            OUTGOING
                .warn(format_args!("{peer} runs an older version than the registry: upgrade it"));
        }
        knows
    }

    fn leads_to(&self, link: &Link, peer: &Member) -> bool {
        let found = link.peer().member();
        found.is_some_and(|found| found.id == peer.id && self.directory.admits_replica(found))
    }

    fn keep(&self, peer: &Member, link: Link) {
        let mut idle = self.idle.lock();
        let links = idle.entry(peer.id.clone()).or_default();
        if links.len() < IDLE_LINKS_MAX {
            links.push(link);
        }
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Caller;

    async fn new_client(&mut self, _: Label, peer: &Member) -> Caller {
        Caller { peers: self.clone(), peer: peer.clone() }
    }
}

/// openraft's timeouts are one heartbeat long, too short for a disk or a distant replica, so each
/// call sets its own.
#[derive(Clone)]
pub(crate) struct Caller {
    peers: Peers,
    peer: Member,
}

impl Caller {
    fn request(&self, call: Call) -> Request {
        Request::Raft(self.peers.state.ledger().era, call)
    }

    async fn call<R: DeserializeOwned>(
        &self,
        limit: Duration,
        call: Call,
    ) -> Result<(Incarnation, R), RPCError<Types>> {
        let reply = self.peers.call(&self.peer, limit, &self.request(call)).await;
        reply.map_err(|error| Unreachable::new(&error).into())
    }

    async fn send_entries(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<(Incarnation, AppendResult<Types>), RPCError<Types>> {
        if let Some(short) = ahead::shorten(&self.peers, &self.peer.id, &request).await
            && let (from, Some(reply)) =
                self.call::<Option<Appended>>(TRANSFER_TIMEOUT, short).await?
        {
            return Ok((from, reply.into()));
        }
        self.send_whole(TRANSFER_TIMEOUT, request).await
    }

    async fn send_whole(
        &self,
        limit: Duration,
        request: AppendEntriesRequest<Types>,
    ) -> Result<(Incarnation, AppendResult<Types>), RPCError<Types>> {
        let (from, reply): (_, StreamAppendResult<Types>) =
            self.call(limit, Call::Append(request)).await?;
        Ok((from, reply.map_err(Into::into)))
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: Snapshot,
    ) -> Result<SnapshotResponse<Types>, LinkError> {
        let SnapshotData::Own(ledger) = snapshot.snapshot else {
            return Err(io::Error::other("a replica sends only its own snapshots").into());
        };
        let mut link = self.peers.dial(&self.peer).await?;
        // A seat that has restarted can vouch only for states since then.
        let is_later = |present: &Arc<Ledger>| {
            present.applied > ledger.applied
                && present.applied.as_ref().is_some_and(|last| last.leader_id <= vote.leader_id)
        };
        let present = Some(self.peers.state.ledger()).filter(is_later);
        let mut theirs = None;
        for candidate in [ledger.clone()].into_iter().chain(present) {
            match self.offer(&mut link, &candidate).await? {
                Decision::Send => {
                    let end = candidate.sequence() + 1;
                    let response = self.send_image(&mut link, vote, candidate).await?;
                    // That can take minutes on a slow path, and new entries must not wait for it.
                    tokio::spawn(super::archive::send(self.peers.clone(), self.peer.clone(), end));
                    return Ok(response);
                }
                Decision::NotVouchedFor(applied) => theirs = applied,
            }
        }
        let (theirs, last) = theirs.zip(ledger.applied.clone()).ok_or(LinkError::Closed)?;
        self.send_archived(vote, theirs, last).await
    }

    pub(super) async fn offer(
        &self,
        link: &mut Link,
        ledger: &Ledger,
    ) -> Result<Decision, LinkError> {
        let request = self.request(Call::Offer(Offer::of(ledger)));
        let limit = self.peers.distances.patience(TRANSFER_TIMEOUT);
        Ok(self.peers.open(within(limit, link.call(&self.peers.enclose(&request))).await?).1)
    }

    /// Stands in for a snapshot up to `last`, with the entries after the one that the peer has `reached`.
    async fn send_archived(
        &self,
        vote: Vote,
        mut reached: LogId,
        last: LogId,
    ) -> Result<SnapshotResponse<Types>, LinkError> {
        // The peer takes these entries as following its own, so that must be of this history.
        let log = self.peers.memory.log();
        let index = reached.index;
        let ours = match log.id_at(index) {
            Some(id) => Some(id),
            None => blocking(move || log.archived_id(index)).await?,
        };
        if ours.is_some_and(|ours| ours != reached) {
            return Err(LinkError::Closed);
        }
        while reached.index < last.index {
            let mut log = self.peers.memory.log();
            let next = reached.index + 1;
            let entries = match log.id_at(next) {
                Some(_) => log.limited_get_log_entries(next, last.index + 1).await?,
                None => blocking(move || log.read_archived(next..=u64::MAX)).await?,
            };
            let end = entries.last().ok_or(LinkError::Closed)?.log_id.clone();
            let request = AppendEntriesRequest {
                vote: vote.clone(),
                prev_log_id: Some(reached),
                entries,
                leader_commit: Some(end.clone()),
            };
            match self.send_whole(TRANSFER_TIMEOUT, request).await.map_err(io::Error::other)?.1 {
                Ok(Some(accepted)) if accepted == end => reached = end,
                Err(AppendError::HigherVote(higher)) => return Ok(SnapshotResponse::new(higher)),
                _ => return Err(LinkError::Closed),
            }
        }
        Ok(SnapshotResponse::new(vote))
    }

    pub(super) async fn send_image(
        &self,
        link: &mut Link,
        vote: Vote,
        ledger: Arc<Ledger>,
    ) -> Result<SnapshotResponse<Types>, LinkError> {
        let request = self.request(Call::Snapshot(vote, snapshot_of(ledger.clone()).meta));
        let have = within(TRANSFER_TIMEOUT, link.call(&self.peers.enclose(&request))).await?;
        let limit = install_timeout(ledger.catalogue.size.saturating_sub(have));
        send_image(link, &self.peers.state, ImageWriter::new(ledger, have)).await?;
        // A snapshot holds only what is committed, so this reply decides nothing.
        Ok(self.peers.open(link.meter().while_moving(limit, link.recv()).await?).1)
    }
}

impl RaftNetworkV2<Types> for Caller {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let vote = request.vote.clone();
        let (from, reply) = if request.entries.is_empty() {
            self.send_whole(CALL_TIMEOUT, request).await?
        } else {
            self.peers.headway.carry(&self.peer.id, self.send_entries(request)).await?
        };
        let Ok(reached) = &reply else { return Ok(reply) };
        match self.peers.memory.count(&vote, (&self.peer.id, from), reached.clone()) {
            Verdict::Counts => Ok(reply),
            Verdict::Stale => Err(forgotten()),
            // Only a later vote makes openraft give up a term. This one binds nobody but us.
            Verdict::Spoiled => {
                tracing::warn!("a replica may have lost an entry that is not committed yet");
                let later = Vote::new(vote.leader_id.term + 1, self.peer.id.clone());
                Ok(Err(AppendError::HigherVote(later)))
            }
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let vote = request.vote.clone();
        let (from, reply): (_, VoteResponse<Types>) =
            self.call(TRANSFER_TIMEOUT, Call::Vote(request)).await?;
        let counts = || self.peers.memory.count(&vote, (&self.peer.id, from), None);
        if reply.vote_granted && counts() != Verdict::Counts { Err(forgotten()) } else { Ok(reply) }
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(CALL_TIMEOUT, Call::PreVote(request)).await?.1)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(CALL_TIMEOUT, Call::TakeOver(request)).await?.1)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            sent = self.send_snapshot(vote, snapshot) => {
                sent.map_err(|error| Unreachable::new(&error).into())
            }
        }
    }
}

fn forgotten() -> RPCError<Types> {
    Unreachable::new(&io::Error::other("a replica may have forgotten its reply")).into()
}
