//! The links of publishers, origins and the operator: one request at a time.

use std::sync::Arc;
use std::time::SystemTime;

use ridgeline_control::{Link, Peer, Purpose, within};
use ridgeline_durable::blocking;
use ridgeline_proof::{ChannelRow, Time};
use ridgeline_registry_client::limits::{BINDINGS_BYTES_MAX, NAMES_MAX};
use ridgeline_registry_client::{Answer, Change, Query, Refusal, Reply, Request};
use tokio::sync::Semaphore;

use super::checks::{Checker, Stopwatch};
use super::{send_image, served};
use crate::limits::{BACKLOG_NAMES_MAX, CHANGE_COST_NAMES, IDLE_TIMEOUT, TRANSFER_TIMEOUT};
use crate::metrics::DropReason;
use crate::node::{Node, NotLeading};
use crate::state::rules::{Failure, check_channel, check_names};
use crate::state::{Action, Encoded, ImageWriter, Ledger, Names};

/// Why a request has no answer.
enum Unanswered {
    Refused(Refusal),
    NotLeading,
}

impl From<Refusal> for Unanswered {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<NotLeading> for Unanswered {
    fn from(_: NotLeading) -> Self {
        Self::NotLeading
    }
}

pub(super) struct Desk {
    node: Arc<Node>,
    stopwatch: Stopwatch,
    backlog: Semaphore,
}

impl Desk {
    pub(super) fn new(node: Arc<Node>) -> Self {
        Self { node, stopwatch: Stopwatch::new(), backlog: Semaphore::new(BACKLOG_NAMES_MAX) }
    }

    pub(super) async fn serve(self: Arc<Self>, mut link: Link) -> Result<(), DropReason> {
        if link.purpose() != Purpose::Registry {
            return Err(DropReason::NotAdmitted);
        }
        loop {
            if let Peer::Publisher(key) = link.peer()
                && self.node.state.ledger().tables.is_revoked(key.id())
            {
                link.take_only_short_frames();
            }
            let request: Request = within(IDLE_TIMEOUT, link.recv()).await?;
            self.node.metrics.count_request(request.kind());
            let is_backup = matches!(request, Request::Query(Query::Backup));
            let reply = match self.answer(link.peer(), request).await {
                Ok(answer) => Reply::Answered(answer),
                Err(Unanswered::Refused(refusal)) => {
                    self.node.metrics.count_refusal(&refusal);
                    Reply::Refused(refusal)
                }
                Err(Unanswered::NotLeading) => Reply::Elsewhere(
                    self.node.other_leader().and_then(|leader| leader.addresses.publish),
                ),
            };
            within(TRANSFER_TIMEOUT, link.send(&reply)).await?;
            if is_backup && matches!(reply, Reply::Answered(_)) {
                let state = &self.node.state;
                send_image(&mut link, state, ImageWriter::new(state.ledger(), 0)).await?;
            }
        }
    }

    /// Even a refusal needs a current ledger: a deposed leader may not know of a new key.
    async fn answer(self: &Arc<Self>, peer: &Peer, request: Request) -> Result<Answer, Unanswered> {
        if let Request::Query(query @ Query::Served { publisher, since }) = &request {
            // Each replica has figures of its own.
            let ledger = self.node.read_current().await?;
            self.checker(peer, &ledger).query(query)?;
            let totals = served::totals(&self.node, publisher.clone(), *since).await;
            return Ok(Answer::Served(totals.ok_or(NotLeading)?));
        }
        let ledger = self.node.confirm().await?;
        match request {
            Request::Query(query) => self.query(peer, &ledger, query).await,
            Request::Change(id, _) if ledger.has_done(id) => Ok(Answer::Done),
            Request::Change(id, change) if let Some(names) = names_in(&change) => {
                let (desk, peer) = (self.clone(), peer.clone());
                let check = move || {
                    let proposal = desk.checker(&peer, &ledger).change(id, change);
                    proposal.map(|proposal| Encoded::new(&proposal))
                };
                let change = blocking(check).await?;
                // A binding of many trees weighs as much as the names that would fill its bytes.
                let names = names.max(change.len() * NAMES_MAX / BINDINGS_BYTES_MAX);
                let cost = (CHANGE_COST_NAMES + names).min(NAMES_MAX);
                let _in_log = self.backlog.acquire_many(cost as u32).await;
                self.propose(change).await
            }
            Request::Change(id, change) => {
                let proposal = self.checker(peer, &ledger).change(id, change)?;
                match proposal.action {
                    // Anyone may repeat a revocation, so a thief could otherwise fill the log.
                    Action::Revoke(key, _) if ledger.tables.is_revoked(key) => Ok(Answer::Done),
                    _ => self.propose(Encoded::new(&proposal)).await,
                }
            }
        }
    }

    async fn query(
        &self,
        peer: &Peer,
        ledger: &Ledger,
        query: Query,
    ) -> Result<Answer, Unanswered> {
        self.checker(peer, ledger).query(&query)?;
        match query {
            Query::Tables => Ok(Answer::Tables(ledger.tables.all_rows())),
            Query::Challenge => Ok(Answer::Challenge(self.stopwatch.challenge(Time::now()))),
            Query::Backup => Ok(Answer::Done),
            Query::Expiries { prefix } => {
                let all = ledger.raised.expiries.iter().map(|(folder, it)| (folder.clone(), *it));
                let is_wanted = |(folder, _): &(_, _)| format!("{folder}/").starts_with(&prefix);
                Ok(Answer::Expiries(all.filter(is_wanted).collect()))
            }
            Query::Usage(publisher) => Ok(ledger
                .account(&publisher)
                .map(|_| Answer::Usage(ledger.balance(&publisher).live))?),
            Query::Balance(publisher) => Ok(ledger
                .account(&publisher)
                .map(|_| Answer::Balance(ledger.balance(&publisher)))?),
            Query::Incarnation => {
                let origin = peer.member().ok_or(Refusal::Forbidden)?;
                Ok(Answer::Incarnation(ledger.incarnation(&origin.id)))
            }
            query => {
                let state = self.node.state.clone();
                let read = move || state.read(|it, names| Failure::split(read(it, names, &query)));
                Ok(blocking(read)
                    .await
                    .map_err(|error| self.node.fail(error))
                    .or(Err(NotLeading))??)
            }
        }
    }

    async fn propose(&self, change: Encoded) -> Result<Answer, Unanswered> {
        self.node.propose(change).await??;
        Ok(Answer::Done)
    }

    fn checker<'a>(&'a self, peer: &'a Peer, ledger: &'a Ledger) -> Checker<'a> {
        let (anchor, stopwatch) = (self.node.identity.anchor(), self.stopwatch);
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        Checker { anchor, ledger, peer, stopwatch, now: Time::now(), unix_seconds }
    }
}

/// How many names a change is about. `None` for the operator's records and an origin's start, which
/// are small and urgent, and wait behind nothing.
fn names_in(change: &Change) -> Option<usize> {
    Some(match change {
        Change::SetPublisher(_)
        | Change::SetMember(_)
        | Change::Grant(_)
        | Change::Revoke(_)
        | Change::Incarnate(_) => return None,
        Change::Commit(commit) | Change::SignAgain(commit) => commit.bindings.len(),
        Change::Retire(names)
        | Change::Restore(names)
        | Change::Purge(names)
        | Change::Free(names)
        | Change::DeleteChannels(names) => names.len(),
        Change::EndHolds(positions) => positions.len(),
        Change::AbortAll(_, uploads) => uploads.len(),
        Change::Abort(_) | Change::Claim(_) | Change::KeepChannel(_) | Change::SetExpiry(..) => 1,
        // A move hashes the whole table of channels again.
        Change::MoveChannel { .. }
        | Change::RepurposeChannel { .. }
        | Change::MoveChannelFrom(_) => NAMES_MAX / 8,
    })
}

/// Answers a query that needs the disk.
fn read(ledger: &Ledger, names: &Names, query: &Query) -> Result<Answer, Failure> {
    Ok(match query {
        Query::LookUp(wanted) => Answer::Names(names.look_up(wanted)?),
        Query::List { prefix, after } => Answer::Listing(names.list(prefix, after.as_ref())?),
        Query::Survey { span, after } => {
            Answer::Survey(names.survey(span, 0..u64::MAX, after.as_ref())?)
        }
        Query::SurveyBetween { entries, span, after } => {
            Answer::Survey(names.survey(span, entries.clone(), after.as_ref())?)
        }
        Query::Log { log, span, after } | Query::LogSince { log, span, after, .. } => {
            let since = if let Query::LogSince { since, .. } = query { *since } else { 0 };
            let after = after.as_ref().map(|(channel, position)| (channel, *position));
            Answer::Log(names.log(*log, (span, since), after)?)
        }
        Query::CheckNames(wanted) => {
            check_names(ledger, names, wanted)?;
            Answer::Done
        }
        Query::CheckChannel { channel, release, kind, allow_kind_change } => {
            let row = ChannelRow { channel: channel.clone(), release: release.clone() };
            check_channel(ledger, names, &row, *kind, *allow_kind_change)?;
            Answer::Done
        }
        _ => return Err(Refusal::Malformed.into()),
    })
}
