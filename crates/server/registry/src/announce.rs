//! The leader gives each new state to the witnesses. No change is acknowledged before they hold it.

use std::convert::Infallible;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use ridgeline_control::OUTGOING;
use ridgeline_proof::{Time, random_bytes};
use ridgeline_registry_client::ChangeId;
use ridgeline_witness::{Keeping, Spread};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::limits::{
    ANNOUNCEMENTS_MAX, HEARTBEAT, POLL_PAUSE, WITNESSES_ABSENCE_MAX, WITNESSES_LAG_MAX,
};
use crate::node::{Joined, Node};
use crate::state::{Action, Encoded, Ledger, Proposal};

/// How far the witnesses have got with what this replica has announced.
#[derive(Default)]
pub(crate) struct Announcements {
    progress: Mutex<Progress>,
    changed: Notify,
}

#[derive(Default)]
struct Progress {
    /// The last entry of the log that they are known to hold.
    acknowledged: Option<u64>,
    /// Since when no announcement has been acknowledged.
    failing_since: Option<Time>,
    /// Since when each has found too few witnesses.
    too_few_since: Option<Time>,
}

impl Announcements {
    /// The last entry of the log that a client may have been told of.
    pub(crate) fn acknowledged(&self) -> Option<u64> {
        self.progress.lock().acknowledged
    }
}

/// Too few witnesses hold a change. It is in force wherever one of them is heard.
pub(crate) struct Unwitnessed;

impl Node {
    /// Whether it is no use waiting for the witnesses.
    pub(crate) fn are_witnesses_stalled(&self) -> bool {
        let progress = self.announcements.progress.lock();
        let has_lasted = |since: Option<Time>, most| since.is_some_and(|at| self.now() - at > most);
        has_lasted(progress.too_few_since, self.patience(WITNESSES_ABSENCE_MAX))
            || has_lasted(progress.failing_since, WITNESSES_LAG_MAX)
    }

    /// Waits until no lease can be had without all that this leader has applied.
    pub(crate) async fn until_witnessed(&self) -> Result<(), Unwitnessed> {
        let sequence = Some(self.state.ledger().sequence());
        self.wait_for_witnesses(|| self.announcements.acknowledged() >= sequence).await
    }

    /// The same, for its catalogue alone, which an earlier leader may have announced.
    pub(crate) async fn until_names_are_witnessed(&self) -> Result<(), Unwitnessed> {
        let ledger = self.state.ledger();
        let is_done = || self.witness.has_acknowledged(ledger.era, ledger.catalogue.size);
        self.wait_for_witnesses(is_done).await
    }

    async fn wait_for_witnesses(&self, is_done: impl Fn() -> bool) -> Result<(), Unwitnessed> {
        loop {
            let changed = self.announcements.changed.notified();
            if self.state.ledger().seats().in_force.is_none() || is_done() {
                return Ok(());
            }
            let leads = self.joined().is_some_and(|joined| joined.report().state.is_leader());
            if !leads || self.trusted_ledger().is_err() || self.are_witnesses_stalled() {
                return Err(Unwitnessed);
            }
            let _ = tokio::time::timeout(HEARTBEAT, changed).await;
        }
    }

    async fn announce(&self, ledger: Arc<Ledger>) -> (u64, Spread) {
        let bulletin = ledger.bulletin(ridgeline_proof::Hash::ZERO);
        let known = self.witness.latest().filter(|known| known.head.bulletin.era == ledger.era);
        let state = match known {
            Some(known) if known.head.bulletin == bulletin && self.has_milestone_for(&ledger) => {
                Some(known)
            }
            // This replica is deposed, or the registry has lost state.
            Some(known) if known.head.bulletin.sequence > self.state.ledger().sequence() => None,
            _ => self.certify(&ledger).await,
        };
        let keeping = if ledger.hashes_log() { Keeping::StateAndLog } else { Keeping::State };
        let spread = match &state {
            Some(state) => {
                self.certifier.departures.until_left(ledger.sequence()).await;
                self.witness.spread(state, keeping).await
            }
            None => Spread::TooFew,
        };
        self.note_progress(ledger.sequence(), spread);
        if self.are_witnesses_stalled() {
            OUTGOING.warn(format_args!(
                "no change can be acknowledged: too few of the replicas and origins that are \
                 witnesses run and have caught up"
            ));
        }
        if spread == Spread::TooFew {
            sleep(if self.are_witnesses_stalled() { HEARTBEAT } else { POLL_PAUSE }).await;
        }
        (ledger.sequence(), spread)
    }

    fn note_progress(&self, sequence: u64, spread: Spread) {
        let mut progress = self.announcements.progress.lock();
        if progress.acknowledged >= Some(sequence) {
            return;
        }
        progress.failing_since.get_or_insert(self.now());
        match spread {
            Spread::Acknowledged => {
                *progress = Progress { acknowledged: Some(sequence), ..Progress::default() };
            }
            Spread::UnderWay => progress.too_few_since = None,
            Spread::TooFew => _ = progress.too_few_since.get_or_insert(self.now()),
        }
        self.announcements.changed.notify_waiters();
    }
}

/// Announcements overlap, so that a change does not first wait for one that is crossing an ocean.
pub(crate) async fn run(node: &Node, joined: &Joined) -> Infallible {
    let mut reports = joined.raft.metrics();
    let mut under_way = FuturesUnordered::new();
    let mut announced = None;
    let mut entries = None;
    loop {
        let leads = reports.borrow_watched().state.is_leader();
        if let Ok(ledger) = node.trusted_ledger() {
            if entries.replace(ledger.catalogue.size) != Some(ledger.catalogue.size) {
                node.witness.note_entries(ledger.era, ledger.catalogue.size);
            }
            let is_due = ledger.seats().in_force.is_some() && announced < Some(ledger.sequence());
            if leads && is_due && under_way.len() < ANNOUNCEMENTS_MAX {
                announced = Some(ledger.sequence());
                under_way.push(node.announce(ledger));
            }
        }
        if !leads {
            let mut progress = node.announcements.progress.lock();
            *progress = Progress { acknowledged: progress.acknowledged, ..Progress::default() };
        }
        tokio::select! {
            biased;
            Some((sequence, spread)) = under_way.next() => {
                announced.take_if(|last| *last == sequence && spread != Spread::Acknowledged);
            }
            Ok(()) = reports.changed() => {}
            () = sleep(HEARTBEAT) => {}
        }
    }
}

/// Logs the revocations that witnesses were handed, or that a restore has lost.
pub(crate) async fn log_revocations(node: &Node) -> Infallible {
    loop {
        for row in node.witness.unlogged_revocations() {
            let ledger = node.state.ledger();
            let is_lacking = ledger.tables.keys.get(&row.id).is_some_and(|row| !row.is_revoked());
            let Some(revocation) = row.revocation.filter(|_| is_lacking) else { continue };
            let action = Action::Revoke(row.id, revocation);
            let proposal =
                Proposal { id: ChangeId(random_bytes()), key: None, action, lengths_max: None };
            if node.propose(&ledger, Encoded::new(&proposal)).await.is_ok() {
                tracing::info!("a witness has given the registry the revocation of {}", row.id);
            }
        }
        sleep(HEARTBEAT).await;
    }
}
