//! Binds the commits that publishers have [staged](crate::state::rules::staging), while this replica leads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use ridgeline_control::Peer;
use ridgeline_proof::{KeyId, Label, Name, Role, UploadId, random_bytes};
use ridgeline_registry_client::limits::NAMES_MAX;
use ridgeline_registry_client::{Change, ChangeId, Fenced, Query};
use tokio::time::{sleep, timeout};

use super::requests::{Asker, Desk, Unanswered};
use crate::limits::HEARTBEAT;
use crate::node::NotLeading;
use crate::state::rules::staging::Staging;
use crate::state::{Action, Encoded, Ledger, Names, Proposal, Step};

/// The uploads that a change waits for, if they are binding.
pub(super) enum Awaited {
    Uploads(Vec<UploadId>),
    Under(Name),
    WithReceiptOf(Label),
    All,
}

impl Awaited {
    /// Those that would be dropped for `change`, or have it refused.
    pub(super) fn before(change: &Change, author: &Peer) -> Option<Self> {
        match change {
            Change::Incarnate(_) => Some(Self::WithReceiptOf(author.member()?.id.clone())),
            Change::Abort(upload) => Some(Self::Uploads(vec![*upload])),
            Change::AbortAll(_, uploads) => Some(Self::Uploads(uploads.clone())),
            // A larger group needs more receipts.
            Change::SetMember(signed) if !change.is_urgent() => {
                (signed.peek_unverified().ok()?.role == Role::Origin).then_some(Self::All)
            }
            _ => None,
        }
    }

    /// Those whose names the author of `change` expects to find when it has the reply.
    pub(super) fn after(change: &Change) -> Option<Self> {
        match change {
            Change::Stage(commit, ..) => Some(Self::Uploads(vec![commit.upload])),
            Change::Fence(name, orders) if *orders != Fenced::Channel => {
                Some(Self::Under(name.clone()))
            }
            _ => None,
        }
    }

    fn includes(&self, upload: UploadId, staging: &Staging) -> bool {
        match self {
            Self::Uploads(uploads) => uploads.contains(&upload),
            Self::Under(name) => staging.touches(name),
            Self::WithReceiptOf(origin) => staging.relies_on(origin),
            Self::All => true,
        }
    }
}

/// The names whose states a publisher may rely on after `query`.
pub(super) fn looked_up(query: &Query, asker: &Asker) -> Arc<[Name]> {
    match (query, &asker.peer) {
        (Query::LookUp(names) | Query::Outlook(names), Peer::Publisher(_)) => names[..].into(),
        _ => Arc::default(),
    }
}

/// For each publisher, how many commits this replica has begun to take back.
#[derive(Default)]
pub(super) struct TakingsBack(Mutex<BTreeMap<Label, u64>>);

impl TakingsBack {
    /// The count of the publisher that has these names.
    pub(super) fn of(&self, names: &[Name]) -> Option<u64> {
        self.0.lock().get(&names.first()?.publisher()).copied()
    }
}

impl Desk {
    /// A publish commits no name that it finds live, so it must not find one that may yet be taken back.
    pub(super) async fn settle(
        &self,
        asker: &Asker,
        wanted: &Arc<[Name]>,
    ) -> Result<(), Unanswered> {
        if wanted.is_empty() || self.node.state.ledger().binding().next().is_none() {
            return Ok(());
        }
        let wanted = wanted.clone();
        let find = move |ledger: &Ledger, names: &Names| {
            for (upload, staging) in ledger.binding() {
                for name in wanted.iter() {
                    if staging.has_added(name, names)? {
                        return Ok(Some(upload));
                    }
                }
            }
            Ok(None)
        };
        let Some(upload) = self.read(find).await? else { return Ok(()) };
        self.until_bound(asker, Some(Awaited::Uploads(vec![upload]))).await?;
        // The client asks again.
        Err(NotLeading.into())
    }

    /// Those that begin to bind meanwhile are not waited for.
    pub(super) async fn until_bound(
        &self,
        asker: &Asker,
        awaited: Option<Awaited>,
    ) -> Result<(), NotLeading> {
        let Some(awaited) = awaited else { return Ok(()) };
        let uploads = {
            let ledger = self.node.state.ledger();
            let found = ledger.binding().filter(|(upload, it)| awaited.includes(*upload, it));
            Vec::from_iter(found.map(|(upload, _)| upload))
        };
        for upload in uploads {
            self.has_staged.notify_one();
            loop {
                let ended = self.has_bound.notified();
                if !self.node.state.ledger().is_binding(upload) {
                    break;
                }
                self.node.leads().then_some(()).ok_or(NotLeading)?;
                let _ = asker.wait(timeout(HEARTBEAT, ended)).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn bind_staged(self: Arc<Self>) {
        let asker = Asker::of_replica(&self.node.me);
        let mut under_way = FuturesUnordered::new();
        let mut uploads = BTreeSet::new();
        loop {
            if self.node.leads() {
                let ledger = self.node.state.ledger();
                let new = ledger.binding().filter(|(upload, _)| uploads.insert(*upload));
                under_way.extend(new.map(|(upload, _)| self.bind_all(&asker, upload)));
            }
            tokio::select! {
                biased;
                Some(upload) = under_way.next() => {
                    uploads.remove(&upload);
                    self.has_bound.notify_waiters();
                }
                _ = timeout(HEARTBEAT, self.has_staged.notified()) => {}
            }
        }
    }

    /// Ends when they are bound or dropped, or this replica has lost the lead.
    async fn bind_all(&self, asker: &Asker, upload: UploadId) -> UploadId {
        loop {
            let ledger = self.node.state.ledger();
            let Some((_, staging)) = ledger.binding().find(|(other, _)| *other == upload) else {
                return upload;
            };
            let outcome = match staging.is_dropped {
                true => self.drop_next(&ledger, upload, staging).await,
                false => self.bind_next(asker, &ledger, upload, staging).await,
            };
            let has_gone_on = match outcome {
                Err(Unanswered::Refused(refusal)) if !staging.is_dropped => {
                    tracing::warn!("a publish of {} is taken back: {refusal}", staging.publisher);
                    self.drop_next(&ledger, upload, staging).await.is_ok()
                }
                outcome => outcome.is_ok(),
            };
            if !has_gone_on {
                sleep(HEARTBEAT).await;
                return upload;
            }
        }
    }

    async fn drop_next(
        &self,
        ledger: &Ledger,
        upload: UploadId,
        staging: &Staging,
    ) -> Result<(), Unanswered> {
        // As for any retire.
        let _alone = self.node.publishers.alone(staging.publisher.clone()).await;
        let _in_log = self.backlog.enter(Some(staging.publisher.clone()), NAMES_MAX).await;
        *self.takings_back.0.lock().entry(staging.publisher.clone()).or_default() += 1;
        let dropping = Encoded::new(&proposal(None, Step::DropStaged(upload)));
        Ok(self.node.propose(ledger, dropping).await??)
    }

    async fn bind_next(
        &self,
        asker: &Asker,
        ledger: &Ledger,
        upload: UploadId,
        staging: &Staging,
    ) -> Result<(), Unanswered> {
        let reading = staging.clone();
        let (stored, terms, since) =
            self.read(move |_, names| Ok(reading.next_commit(names)?)).await?;
        let names = stored.bindings.len();
        let work = self.node.state.time_to_apply(names);
        self.backlog.pace(&staging.publisher, names, work).await;
        let mut commit = proposal(Some(staging.key), Step::Publish(stored, terms));
        let _in_line = self.vet_all(asker, &mut commit, Some(since)).await?;
        let _in_log = self.backlog.enter(Some(staging.publisher.clone()), names).await;
        let binding = proposal(Some(staging.key), Step::BindStaged(upload, staging.bound));
        Ok(self.node.propose(ledger, Encoded::new(&binding)).await??)
    }
}

fn proposal(key: Option<KeyId>, step: Step) -> Proposal {
    let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let action = Action::Dated(unix_seconds, step);
    Proposal { id: ChangeId(random_bytes()), key, action, lengths_max: None }
}
