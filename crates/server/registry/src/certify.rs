//! A state needs a quorum of seats: gathering their signatures, and giving this seat's own.
//!
//! Each seat signs only that it has had exactly this state, and that the state hides no change which
//! it has long known. In the same call it signs the log up to that state, for the origins' copies.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use ridgeline_proof::catalogue::Cosignature;
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{Bulletin, Endorsements, Hash, Label, Seat, Signature, Time};
use ridgeline_witness::{Head, State};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use crate::copies::feed::Departures;
use crate::copies::{Digest, Milestone, Statement};
use crate::limits::{CALL_TIMEOUT, ENDORSED_LAG_MAX, READS_MAX};
use crate::node::{Joined, Node};
use crate::state::Ledger;

#[derive(Default)]
pub(crate) struct Certifier {
    /// Bounds the calls that are under way to each seat, since one may be far or frozen.
    calls: Mutex<HashMap<Label, Arc<Semaphore>>>,
    /// The latest point of the log that this replica has had the seats sign.
    pub(crate) milestone: watch::Sender<Option<Arc<Milestone>>>,
    pub(crate) departures: Departures,
}

/// One seat's signatures on a state.
#[derive(Serialize, Deserialize)]
pub(crate) struct Endorsement {
    pub(crate) state: Signature,
    /// `None` under rules that do not hash the log.
    pub(crate) log: Option<Cosignature>,
}

impl Node {
    /// Has a quorum of the seats in force endorse a state that this replica has applied.
    pub(crate) async fn certify(&self, ledger: &Ledger) -> Option<State> {
        let seating = ledger.seats().in_force.clone()?;
        let bulletin = ledger.bulletin(Hash::ZERO);
        let audience = ledger.audience();
        let statement = Statement::of(&seating, &bulletin, Digest::Log(ledger.log_hash()));
        let mut endorsements =
            Endorsements { seating: seating.clone(), audience, signatures: Vec::new() };
        let mut on_log = Vec::new();
        let mut answers = FuturesUnordered::new();
        for (place, seat) in seating.seats.iter().enumerate() {
            if seat.key == self.me.key {
                let own = Endorsements::sign(self.identity.secret(), &seating, &bulletin, audience);
                endorsements.signatures.push((place as u8, own));
                on_log.push(Cosignature::sign(self.identity.secret(), &statement));
            } else if seat.id != self.me.id {
                answers.push(async move { (place, self.ask_seat(ledger, seat).await) });
            }
        }
        while endorsements.signatures.len() < seating.quorum() {
            let (place, Some(Endorsement { state, log })) = answers.next().await? else { continue };
            let log = log.filter(|log| log.is_by(&seating.seats[place].key, &statement));
            if endorsements.is_by(&bulletin, place, &state) && log.is_some() == ledger.hashes_log()
            {
                endorsements.signatures.push((place as u8, state));
                on_log.extend(log);
            }
        }
        drop(answers);
        if ledger.hashes_log() {
            self.note_milestone(Milestone::new(seating, statement, on_log));
        }
        endorsements.signatures.sort_unstable();
        let head = Head { bulletin, endorsements };
        Some(State { head: Arc::new(head), tables: ledger.tables.clone() })
    }

    fn note_milestone(&self, new: Milestone) {
        self.certifier.milestone.send_if_modified(|latest| {
            let is_later = latest.as_ref().is_none_or(|old| old.position() < new.position());
            if is_later {
                *latest = Some(Arc::new(new));
            }
            is_later
        });
    }

    /// Whether the origins' copies can be brought up to this state without asking the seats again.
    pub(crate) fn has_milestone_for(&self, ledger: &Ledger) -> bool {
        let latest = self.certifier.milestone.borrow();
        !ledger.hashes_log() || latest.as_ref().is_some_and(|it| it.sequence() >= ledger.sequence())
    }

    async fn ask_seat(&self, ledger: &Ledger, seat: &Seat) -> Option<Endorsement> {
        let replica = ledger.tables.members.get(&seat.id)?;
        let new = || Arc::new(Semaphore::new(READS_MAX));
        let calls = self.certifier.calls.lock().entry(seat.id.clone()).or_insert_with(new).clone();
        let turn = timeout(self.patience(CALL_TIMEOUT), calls.acquire_owned()).await.ok()?.ok()?;
        self.peers.endorsement(replica, ledger, turn).await
    }

    /// This seat's signature on another replica's bulletin, if that is true.
    pub(crate) async fn endorse(
        &self,
        joined: &Joined,
        bulletin: &Bulletin,
    ) -> Option<Endorsement> {
        self.catch_up(joined, bulletin.sequence).await?;
        self.sign_if_recent(bulletin, Time::now())
    }

    /// Waits a moment for this entry to be applied.
    pub(crate) async fn catch_up(&self, joined: &Joined, sequence: u64) -> Option<()> {
        let mut reports = joined.raft.metrics();
        let caught_up = async {
            while self.state.ledger().sequence() < sequence {
                reports.changed().await.ok()?;
            }
            Some(())
        };
        timeout(self.patience(CALL_TIMEOUT), caught_up).await.ok()?
    }

    fn sign_if_recent(&self, bulletin: &Bulletin, now: Time) -> Option<Endorsement> {
        let ledger = self.trusted_ledger().ok()?;
        let (own, audience, replaced) =
            self.state.bulletin_at(bulletin.sequence, bulletin.nonces)?;
        let hides_keys = own.tables.keys != ledger.tables.keys.head();
        // An honest replica read its state after the nonces were drawn, so an older one gives no lease.
        let lag_max = if hides_keys { self.patience(ENDORSED_LAG_MAX) } else { LEASE };
        if own != *bulletin || replaced.is_some_and(|at| now > at + lag_max) {
            return None;
        }
        let seating = ledger.seats().in_force.as_ref()?;
        let secret = self.identity.secret();
        let log_hash = self.state.log_hash_at(bulletin.sequence).filter(|_| ledger.hashes_log());
        let statement = log_hash.map(|hash| Statement::of(seating, bulletin, Digest::Log(hash)));
        Some(Endorsement {
            state: Endorsements::sign(secret, seating, bulletin, audience),
            log: statement.map(|statement| Cosignature::sign(secret, &statement)),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use openraft::EntryPayload;
    use ridgeline_proof::testing::seating;

    use super::*;
    use crate::compare::Verdict;
    use crate::raft::founding::first_ledger;
    use crate::raft::storage_tests::open_node;
    use crate::raft::{LogEntry, LogId};

    /// Otherwise one stolen replica could hide retires and moves of channels for as long as it liked.
    #[tokio::test]
    async fn a_seat_signs_no_state_that_it_left_over_a_lease_ago() {
        let folder = tempfile::tempdir().unwrap();
        let node = open_node(folder.path());
        node.verdict.send_replace(Verdict::Agreed);
        let seats = Some(seating(0, 1, &[0, 1, 2]));
        node.state.replace(first_ledger(&node.me, &[], seats).unwrap()).unwrap();
        let earlier = node.state.ledger();
        let last = earlier.applied.clone().unwrap();
        let log_id = LogId::new(last.leader_id, last.index + 1);
        let before = Time::now();
        node.state.apply(LogEntry { log_id, payload: EntryPayload::Blank }).unwrap().unwrap();

        let signs =
            |ledger: &Ledger, now| node.sign_if_recent(&ledger.bulletin(Hash::ZERO), now).is_some();
        let late = Time::now() + LEASE + Duration::from_millis(1);
        assert!(signs(&earlier, before + LEASE));
        assert!(!signs(&earlier, late));
        assert!(signs(&node.state.ledger(), late));
    }
}
