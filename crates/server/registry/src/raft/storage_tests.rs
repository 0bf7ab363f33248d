//! The log and the state machine, against what openraft expects of them.

use std::io::{self, Seek, Write};
use std::path::Path;
use std::sync::Arc;

use futures_util::Stream;
use openraft::entry::RaftEntry;
use openraft::storage::{EntryResponder, RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{StorageError, StorageHelper};
use ridgeline_control::{Credential, Identity};
use ridgeline_metrics::Registry;
use ridgeline_proof::testing::{label, member, operator, secret};
use ridgeline_proof::{Member, Role, Standing};
use tempfile::TempDir;

use super::founding::first_ledger;
use super::machine::{Builder, Machine, Snapshot, SnapshotData, SnapshotMeta};
use super::{Log, LogEntry, LogId, StoredMembership, Types, Vote};
use crate::metrics::Metrics;
use crate::node::Node;
use crate::recovery::inspect;
use crate::state::{ImageWriter, Ledger, State};

fn me() -> Member {
    member("registry-0", Role::Registry, ([127, 0, 0, 1], 7000).into())
}

fn identity() -> Identity {
    let credential = Credential::Node(operator().sign(&me()));
    Identity::new(operator().public(), secret("registry-0"), credential).unwrap()
}

/// A replica that has opened its folder, and done nothing else.
pub(crate) fn open_node(folder: &Path) -> Node {
    let (log, state) =
        (Log::open(folder).unwrap(), State::open(folder, operator().public()).unwrap());
    let metrics = Metrics::register(&mut Registry::default());
    Node::new(identity(), me(), log, state, metrics, Default::default()).unwrap()
}

#[tokio::test]
async fn new_rules_wait_for_a_replica_that_has_yet_to_join_after_a_recovery() {
    let folder = tempfile::tempdir().unwrap();
    let (node, mut ledger) = (open_node(folder.path()), Ledger::default());
    let (report, address) = (super::Report::new_initial(me().id), me().addresses.control);
    ledger.set_member(me()).unwrap();
    assert!(node.all_are_upgraded(&report, &ledger));
    let other = member("registry-1", Role::Registry, address);
    ledger.set_member(other.clone()).unwrap();
    assert!(!node.all_are_upgraded(&report, &ledger));
    ledger.set_member(Member { standing: Standing::Expelled, serial: 9, ..other }).unwrap();
    assert!(node.all_are_upgraded(&report, &ledger));
}

/// The machine, with its snapshots as the receiver gets them.
struct Sending(Machine);

impl RaftStateMachine<Types> for Sending {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        self.0.applied_state().await
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        self.0.apply(entries).await
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        self.0.get_snapshot_builder().await
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        self.0.install_snapshot(meta, data).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let Some(Snapshot { meta, snapshot: SnapshotData::Own(ledger) }) =
            self.0.get_current_snapshot().await?
        else {
            return Ok(None);
        };
        let (mut image, mut file) = (ImageWriter::new(ledger, 0), tempfile::tempfile()?);
        while let Some(piece) = self.0.state.image_piece(&mut image)? {
            file.write_all(&piece)?;
        }
        file.rewind()?;
        Ok(Some(Snapshot { meta, snapshot: SnapshotData::Received(file) }))
    }
}

struct Folders;

impl StoreBuilder<Types, Log, Sending, TempDir> for Folders {
    async fn build(&self) -> Result<(TempDir, Log, Sending), StorageError<Types>> {
        let folder = tempfile::tempdir().unwrap();
        let (log, state) = (
            Log::open(folder.path()).unwrap(),
            State::open(folder.path(), operator().public()).unwrap(),
        );
        Ok((folder, log, Sending(Machine { state: Arc::new(state) })))
    }
}

#[tokio::test]
async fn the_storage_passes_openrafts_own_tests() {
    Suite::test_all(Folders).await.unwrap();
}

fn id(term: u64, index: u64) -> LogId {
    LogId::new(Vote::new(term, label("registry-0")).leader_id, index)
}

/// The log has entries 1 to 9 of `logged_term`, which lost. The state was saved at `applied`, and
/// the replica crashed before the log was cut.
async fn crashed_before_the_cut(logged_term: u64, applied: &LogId) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let Node { mut log, state, .. } = open_node(folder.path());
    state.replace(first_ledger(&me(), &[], None).unwrap()).unwrap();
    log.purge(id(0, 0)).await.unwrap();
    log.blocking_append((1..10).map(|at| LogEntry::new_blank(id(logged_term, at)))).await.unwrap();
    state.apply(LogEntry::new_blank(applied.clone())).unwrap().unwrap();
    state.save(state.ledger()).unwrap();
    folder
}

#[tokio::test]
async fn a_replica_starts_although_its_log_has_entries_that_its_saved_state_overtook() {
    for (logged_term, applied) in [(1, id(2, 5)), (1, id(2, 9)), (1, id(2, 20)), (3, id(2, 20))] {
        let folder = crashed_before_the_cut(logged_term, &applied).await;
        let Node { mut log, state, .. } = open_node(folder.path());
        let mut machine = Machine { state };
        let mut start = StorageHelper::new(&mut log, &mut machine).with_id(me().id);
        start.get_initial_state().await.unwrap();
        assert_eq!(log.last(), Some(applied));
    }
}

#[tokio::test]
async fn a_recovery_applies_no_entry_that_the_saved_state_overtook() {
    for (applied, kept) in [(id(2, 5), (2, 5)), (id(1, 5), (1, 9))] {
        let folder = crashed_before_the_cut(1, &applied).await;
        let seen = inspect(&identity(), folder.path()).unwrap();
        assert_eq!((seen.term, seen.sequence), kept);
    }
}

/// As in a copy that was made, file by file, while the replica ran.
#[tokio::test]
async fn a_recovery_refuses_a_log_that_begins_after_the_saved_state() {
    let folder = crashed_before_the_cut(1, &id(1, 2)).await;
    Log::open(folder.path()).unwrap().purge(id(1, 5)).await.unwrap();
    let error = inspect(&identity(), folder.path()).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}
