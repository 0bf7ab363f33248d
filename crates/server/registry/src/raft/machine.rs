//! The state machine as openraft sees it.

use std::fs::File;
use std::io::{self, BufReader};
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{RaftSnapshotBuilder, alias};
use ridgeline_durable::blocking;

use super::{LogEntry, LogId, StoredMembership, Types};
use crate::state::{Ledger, Outcome, State};

pub(super) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(super) type Snapshot = alias::SnapshotOf<Types, SnapshotData>;

/// The catalogue only grows, so a snapshot copies none of it until it is sent, and then only the
/// part that the receiver lacks.
pub(crate) enum SnapshotData {
    Own(Arc<Ledger>),
    /// An image, in a nameless file.
    Received(File),
}

pub(crate) struct Machine {
    pub(super) state: Arc<State>,
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let ledger = self.state.ledger();
        Ok((ledger.applied.clone(), ledger.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let state = self.state.clone();
            let outcome = blocking(move || apply(&state, entry)).await?;
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        Builder { state: self.state.clone(), ledger: self.state.ledger() }
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, data: SnapshotData) -> io::Result<()> {
        let SnapshotData::Received(image) = data else {
            return Err(io::Error::other("a replica is never behind its own snapshot"));
        };
        let state = self.state.clone();
        blocking(move || state.replace(state.load_image(BufReader::new(image))?)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(Some(self.state.saved()).filter(|saved| saved.applied.is_some()).map(snapshot_of))
    }
}

/// A change of the replicas is saved at once. A start trusts the saved ledger to say who they are,
/// before it knows how much of the log is committed.
fn apply(state: &State, entry: LogEntry) -> io::Result<Outcome> {
    let before = state.ledger();
    let (outcome, after) = (state.apply(entry)?, state.ledger());
    if before.membership.log_id() != after.membership.log_id()
        || replicas_differ(&before, &after)
        || before.seats() != after.seats()
    {
        state.save(after)?;
    }
    Ok(outcome)
}

fn replicas_differ(one: &Ledger, other: &Ledger) -> bool {
    one.tables.members.head() != other.tables.members.head() && !one.replicas().eq(other.replicas())
}

pub(crate) struct Builder {
    state: Arc<State>,
    ledger: Arc<Ledger>,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (state, ledger) = (self.state.clone(), self.ledger.clone());
        blocking(move || state.save(ledger)).await?;
        Ok(snapshot_of(self.ledger.clone()))
    }
}

pub(super) fn snapshot_of(ledger: Arc<Ledger>) -> Snapshot {
    let (last_log_id, last_membership) = (ledger.applied.clone(), ledger.membership.clone());
    Snapshot {
        meta: SnapshotMeta { last_log_id, last_membership },
        snapshot: SnapshotData::Own(ledger),
    }
}
