//! A bulletin needs a quorum of seats: gathering their signatures, and giving this seat's own.
//!
//! The replica that issues a bulletin makes sure that it is fresh. Each other seat signs only that it
//! has had exactly this state, and that the state hides no change of keys which it has long known.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use ridgeline_control::OUTGOING;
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
        let ledger = self.trusted_ledger().ok()?;
        let (own, replaced) = self.state.bulletin_at(bulletin.sequence, bulletin.nonces)?;
        let is_old = replaced.is_some_and(|at| Time::now() - at > self.patience(ENDORSED_LAG_MAX));
        let hides_keys = is_old && own.tables.keys != ledger.tables.keys.head();
        if own != *bulletin || hides_keys {
            return None;
        }
        let seating = ledger.seats().in_force.as_ref()?;
        Some(Certificate::endorse(self.identity.secret(), seating, bulletin))
    }
}
