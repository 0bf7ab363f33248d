//! A bulletin needs a quorum of seats: gathering their signatures, and giving this seat's own.
//!
//! The replica that issues a bulletin makes sure that it is fresh. Each other seat signs only that it
//! has had exactly this state, and that the state hides no change which it has long known.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use ridgeline_control::OUTGOING;
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{Bulletin, Certificate, Hash, Label, Seat, Signature, Time};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::freshness;
use crate::limits::{CALL_TIMEOUT, ENDORSED_LAG_MAX, READS_MAX};
use crate::node::{Joined, Node};
use crate::state::Ledger;

/// A state, and the other seats' signatures on its bulletin.
#[derive(Clone)]
pub(crate) struct Certified {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) nonces: Hash,
    /// `None` if the overlay has no seats yet.
    pub(crate) certificate: Option<Certificate>,
}

#[derive(Default)]
pub(crate) struct Certifier {
    /// For local bulletins: the latest state that was certified.
    latest: Mutex<Option<Certified>>,
    /// Bounds the calls that are under way to each seat, since one may be far or frozen.
    calls: Mutex<HashMap<Label, Arc<Semaphore>>>,
}

impl Certifier {
    pub(crate) fn latest(&self) -> Option<Certified> {
        self.latest.lock().clone()
    }
}

impl Node {
    /// A state that has all that was acknowledged before this call, certified for these nonces.
    pub(crate) async fn certify(&self, nonces: Hash) -> Option<Certified> {
        let began = freshness::now();
        let certified = self.read_and_gather(nonces).await?;
        let mut latest = self.certifier.latest.lock();
        latest.take_if(|latest| latest.ledger.sequence() <= certified.ledger.sequence());
        latest.get_or_insert_with(|| certified.clone());
        self.freshness.lock().confirm(began, freshness::now());
        Some(certified)
    }

    /// The seats are asked during the read. That costs no round trip, unless the state changes meanwhile.
    async fn read_and_gather(&self, nonces: Hash) -> Option<Certified> {
        let guess = self.state.ledger();
        let guessed = guess.applied.clone();
        let mut early =
            std::pin::pin!(futures_util::future::maybe_done(self.gather(guess, nonces)));
        let mut read = std::pin::pin!(self.read_current());
        let ledger = tokio::select! {
            biased;
            () = &mut early => read.await,
            ledger = &mut read => ledger,
        };
        let ledger = ledger.ok()?;
        if ledger.applied == guessed {
            early.as_mut().await;
            if let Some(certified) = early.take_output().flatten() {
                return Some(certified);
            }
        }
        let certified = self.gather(ledger, nonces).await;
        if certified.is_none() {
            OUTGOING.warn(format_args!(
                "no quorum of seats has signed a bulletin: too few replicas run and have caught up"
            ));
        }
        certified
    }

    async fn gather(&self, ledger: Arc<Ledger>, nonces: Hash) -> Option<Certified> {
        let Some(seating) = ledger.seats().in_force.clone() else {
            return Some(Certified { ledger, nonces, certificate: None });
        };
        let bulletin = ledger.bulletin(nonces);
        let own_place = seating.seat_of(&self.me);
        let needed = seating.quorum() - usize::from(own_place.is_some());
        let mut answers = FuturesUnordered::new();
        for (place, seat) in seating.seats.iter().enumerate() {
            if seat.id != self.me.id {
                let asking = self.ask_seat(&ledger, seat, bulletin);
                answers.push(async move { (place, asking.await) });
            }
        }
        let mut endorsements = Vec::new();
        while endorsements.len() < needed {
            if let (place, Some(signature)) = answers.next().await?
                && Certificate::is_endorsed(&seating, &bulletin, place, &signature)
            {
                endorsements.push((place as u8, signature));
            }
        }
        drop(answers);
        endorsements.sort_unstable();
        let certificate = Certificate { seating, endorsements, earlier_nonces: None };
        Some(Certified { ledger, nonces, certificate: Some(certificate) })
    }

    async fn ask_seat(
        &self,
        ledger: &Ledger,
        seat: &Seat,
        bulletin: Bulletin,
    ) -> Option<Signature> {
        let replica = ledger.tables.members.get(&seat.id)?;
        let new = || Arc::new(Semaphore::new(READS_MAX));
        let calls = self.certifier.calls.lock().entry(seat.id.clone()).or_insert_with(new).clone();
        let turn = timeout(self.patience(CALL_TIMEOUT), calls.acquire_owned()).await.ok()?.ok()?;
        self.peers.endorsement(replica, bulletin, turn).await
    }

    /// This seat's signature on another replica's bulletin, if that is true.
    pub(crate) async fn endorse(&self, joined: &Joined, bulletin: &Bulletin) -> Option<Signature> {
        let mut reports = joined.raft.metrics();
        let caught_up = async {
            while self.state.ledger().sequence() < bulletin.sequence {
                reports.changed().await.ok()?;
            }
            Some(())
        };
        timeout(self.patience(CALL_TIMEOUT), caught_up).await.ok()??;
        self.sign_if_recent(bulletin, Time::now())
    }

    fn sign_if_recent(&self, bulletin: &Bulletin, now: Time) -> Option<Signature> {
        let ledger = self.trusted_ledger().ok()?;
        let (own, replaced) = self.state.bulletin_at(bulletin.sequence, bulletin.nonces)?;
        let hides_keys = own.tables.keys != ledger.tables.keys.head();
        // An honest replica read its state after the nonces were drawn, so an older one gives no lease.
        let lag_max = if hides_keys { self.patience(ENDORSED_LAG_MAX) } else { LEASE };
        if own != *bulletin || replaced.is_some_and(|at| now > at + lag_max) {
            return None;
        }
        let seating = ledger.seats().in_force.as_ref()?;
        Some(Certificate::endorse(self.identity.secret(), seating, bulletin))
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
