//! A stolen replica that runs a changed program, for tests. It leads without an election.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use openraft::raft::{AppendEntriesRequest, StreamAppendResult};
use openraft::{EntryPayload, LogIdOptionExt, RaftNetworkFactory};
use ridgeline_control::{Admission, Identity, Listener};
use ridgeline_metrics::Registry;
use ridgeline_proof::catalogue::{Cosignature, Cosignatures};
use ridgeline_proof::{ChannelRow, KeyRow, Label, Member, Name, random_bytes};
use ridgeline_registry_client::{ChangeId, Confirmation, Finding, Question, SignedOrder};

use super::network::{Call, Request};
use super::restarts::Answer;
use super::startup::Progress;
use super::{Log, LogEntry, LogId, Types, Vote};
use crate::confirm::Matter;
use crate::cosign::Subject;
use crate::limits::CALL_TIMEOUT;
use crate::metrics::Metrics;
use crate::node::Node;
use crate::replica::own_record;
use crate::state::{Action, Encoded, Ledger, Proposal, State, Step};

/// What nobody has asked for.
#[derive(Clone, Debug)]
pub enum Lie {
    /// This name is purged.
    Purge(Name),
    /// A channel is moved.
    Move(ChannelRow),
    /// These are the voters, with these records.
    Voters(Vec<Member>),
    /// The rules are those of a version that does not exist.
    LaterRules,
    /// This grant is a full one.
    FullGrant(KeyRow, Label),
    /// This commit fits a bound of the thief's choice, or needs none.
    Fits(ChangeId, SignedOrder, Option<u64>),
    /// An entry that does nothing has this id.
    Decoy(ChangeId),
}

impl Lie {
    fn entry(self, log_id: LogId) -> LogEntry {
        let id = match self {
            Self::Fits(id, ..) | Self::Decoy(id) => id,
            _ => ChangeId(random_bytes()),
        };
        let lengths_max = if let Self::Fits(.., bound) = self { bound } else { None };
        let action = match self {
            Self::FullGrant(row, publisher) => Action::Grant(row, publisher),
            Self::Fits(_, order, _) => Action::Ordered(0, order),
            Self::Decoy(_) => Action::Raise(0),
            Self::Purge(name) => Action::Dated(0, Step::Purge(vec![name])),
            Self::Move(row) => Action::Dated(0, Step::MoveChannel { row, allow_kind_change: true }),
            Self::LaterRules => Action::Raise(u8::MAX),
            Self::Voters(voters) => {
                let voters =
                    BTreeMap::from_iter(voters.into_iter().map(|voter| (voter.id.clone(), voter)));
                return LogEntry { log_id, payload: EntryPayload::Membership(voters.into()) };
            }
        };
        let proposal = Proposal { lengths_max, id, key: None, action };
        LogEntry { log_id, payload: EntryPayload::Normal(Encoded::new(&proposal)) }
    }
}

/// It has a replica's key and data.
pub struct Thief {
    node: Arc<Node>,
    vote: Vote,
}

impl Thief {
    /// Takes over the folder of a stopped replica.
    pub fn open(identity: Identity, data_dir: &Path) -> io::Result<Self> {
        let me = own_record(&identity)?;
        let log = Log::open(data_dir)?;
        let state = State::open(data_dir, *identity.anchor())?;
        for entry in log.entries(state.ledger().applied.next_index()..) {
            let _ = state.apply(entry)?;
        }
        let term = log.vote().map_or(0, |vote| vote.leader_id.term);
        let vote = Vote::new_committed(term + 1000, me.id.clone());
        let metrics = Metrics::register(&mut Registry::default());
        Ok(Self {
            node: Arc::new(Node::new(identity, me, log, state, metrics, Default::default())?),
            vote,
        })
    }

    /// Answers the others' questions about its state, for as long as the runtime lasts.
    pub async fn listen(&self) -> io::Result<()> {
        let Node { me, identity, .. } = &*self.node;
        let everyone = Admission::members(|_| true);
        let listener = Listener::bind(
            me.addresses.control,
            identity.clone(),
            everyone,
            &mut Registry::default(),
        )
        .await?;
        tokio::spawn(crate::serve::control(self.node.clone(), listener));
        Ok(())
    }

    /// Claims a later term than any that the others can have reached meanwhile.
    pub fn raise_term(&mut self) {
        self.vote.leader_id.term += 1000;
    }

    /// Appends a lie to the victim's log as committed, or with none sends a heartbeat. Says whether it was logged.
    pub async fn append(&self, victim: &Member, lie: Option<Lie>) -> bool {
        let answer = self.node.peers.poll::<Answer<Progress>>(victim, Request::Progress).await;
        let Some(last) = answer.and_then(|answer| answer.progress.last) else { return false };
        let next = LogId::new(self.vote.leader_id.clone(), last.index + 1);
        let entries = Vec::from_iter(lie.map(|lie| lie.entry(next)));
        let end = entries.last().map_or(&last, |entry| &entry.log_id).clone();
        let request = AppendEntriesRequest {
            vote: self.vote.clone(),
            prev_log_id: Some(last),
            entries,
            leader_commit: Some(end.clone()),
        };
        let request = Request::Raft(self.node.state.ledger().era, Call::Append(request));
        let reply =
            self.node.peers.call::<StreamAppendResult<Types>>(victim, CALL_TIMEOUT, &request).await;
        matches!(reply, Ok((_, Ok(Some(reached)))) if reached == end)
    }

    /// Makes a lie part of its own state, far ahead of the others' logs.
    pub fn believe(&self, lie: Lie) -> io::Result<()> {
        let state = &self.node.state;
        let next = || LogId::new(self.vote.leader_id.clone(), state.ledger().sequence() + 1000);
        let mut unguarded = Ledger::clone(&state.ledger());
        let seats = std::mem::take(&mut unguarded.sections.seats);
        state.replace(unguarded)?;
        state.apply(lie.entry(next()))?.map_err(io::Error::other)?;
        let mut forged = Ledger::clone(&state.ledger());
        forged.sections.seats = seats;
        state.replace(forged)
    }

    /// Signs a false finding, and asks the others to. One that is no change's answers `question`.
    pub async fn confirm(
        &self,
        finding: Finding,
        question: Option<Question>,
    ) -> Option<Confirmation> {
        let matter = match &finding {
            Finding::Done(marks) => Matter::Done(marks.clone()),
            Finding::Answer(_) => Matter::Question(question?),
        };
        let seating = self.node.state.ledger().seats().in_force.clone()?;
        let subject = Subject::Finding { sequence: 0, matter };
        let others = self.node.gather_cosignatures(&seating, &subject, &finding).await;
        let own = Cosignature::sign(self.node.identity.secret(), &finding);
        let mut signatures = others.unwrap_or(Cosignatures(vec![own.clone()]));
        signatures.0.push(own);
        Some(Confirmation { finding, seating, signatures })
    }

    /// Sends a lie as the entry just before those on the victim's disk. Says whether it was taken.
    pub async fn archive(&self, victim: &Member, lie: Lie) -> Option<bool> {
        let Node { peers, state, .. } = &*self.node;
        let request = |call| Request::Raft(state.ledger().era, call);
        let (_, start) = peers
            .call::<Option<u64>>(victim, CALL_TIMEOUT, &request(Call::ArchiveStart))
            .await
            .ok()?;
        let entry = lie.entry(LogId::new(self.vote.leader_id.clone(), start?.checked_sub(1)?));
        let call = request(Call::Archive(vec![entry]));
        Some(peers.call(victim, crate::limits::TRANSFER_TIMEOUT, &call).await.ok()?.1)
    }

    /// Offers its state as a snapshot, and sends it whatever the answer. Says whether it was taken.
    pub async fn send_snapshot(&self, victim: &Member) -> io::Result<bool> {
        let ledger = self.node.state.ledger();
        let caller = self.node.peers.clone().new_client(victim.id.clone(), victim).await;
        let mut link = self.node.peers.dial(victim).await.map_err(io::Error::other)?;
        caller.offer(&mut link, &ledger).await.map_err(io::Error::other)?;
        Ok(caller.send_image(&mut link, self.vote.clone(), ledger).await.is_ok())
    }
}
