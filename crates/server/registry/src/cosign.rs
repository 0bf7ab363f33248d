//! A compaction or a list of withdrawals needs a quorum of seats: gathering their signatures, and giving
//! this seat's own.
//!
//! The asker only says which entries it speaks of. Each seat signs what it finds in its own catalogue.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::compaction::Statement;
use ridgeline_proof::catalogue::{Cosignature, Cosignatures};
use ridgeline_proof::{Hash, Label, Record, Seat, Seating};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::confirm::Matter;
use crate::copies::{self, Digest, Milestone};
use crate::limits::{BULK_THREADS, COSIGN_CALLS_MAX};
use crate::node::Node;
use crate::state::Ledger;

/// What another seat is asked to sign.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Subject {
    /// The gaps of the catalogue at this size. A scan takes long, so the first answers are empty.
    Compaction { size: u64 },
    /// What these entries withdraw, in the catalogue at this size.
    Withdrawals { positions: Range<u64>, size: u64 },
    /// What a client is told, by the state after this entry or a later one.
    Finding { sequence: u64, matter: Matter },
    /// The whole state after this entry. Since level 5.
    Checkpoint { sequence: u64 },
}

pub(crate) struct Cosigner {
    /// The size at which each other replica last asked for a compaction, and what the scan gave.
    scans: Mutex<BTreeMap<Label, (u64, Option<Statement>)>>,
    /// Bounds the calls that are under way to each seat, since one may be far or frozen.
    calls: Mutex<HashMap<Label, Arc<Semaphore>>>,
    readers: Semaphore,
}

impl Default for Cosigner {
    fn default() -> Self {
        Self {
            scans: Mutex::default(),
            calls: Mutex::default(),
            readers: Semaphore::new(BULK_THREADS),
        }
    }
}

impl Cosigner {
    /// The sizes at which other replicas wait for a scan, smallest first.
    pub(crate) fn wanted_scans(&self) -> Vec<u64> {
        let scans = self.scans.lock();
        let waiting = scans.values().filter(|(_, found)| found.is_none());
        let mut sizes = Vec::from_iter(waiting.map(|(size, _)| *size));
        sizes.sort_unstable();
        sizes
    }

    /// Takes what a scan at `size` has found.
    pub(crate) fn note_scan(&self, size: u64, statement: Statement) {
        for (_, found) in self.scans.lock().values_mut().filter(|(wanted, _)| *wanted == size) {
            *found = Some(statement);
        }
    }

    fn ask_for_scan(&self, asker: &Label, size: u64) -> Option<Statement> {
        let mut scans = self.scans.lock();
        let scan = scans.entry(asker.clone()).or_insert((size, None));
        if scan.0 != size {
            *scan = (size, None);
        }
        scan.1
    }
}

impl Node {
    /// The other seats' signatures on `statement`, if they make a quorum with this replica's.
    pub(crate) async fn gather_cosignatures<T: Record>(
        &self,
        seating: &Seating,
        subject: &Subject,
        statement: &T,
    ) -> Option<Cosignatures> {
        let needed = seating.quorum() - usize::from(seating.seat_of(&self.me).is_some());
        let mut answers = FuturesUnordered::new();
        for seat in seating.seats.iter().filter(|seat| seat.id != self.me.id) {
            answers.push(async move { (seat, self.ask_to_cosign(seat, subject).await) });
        }
        let mut cosignatures = Vec::new();
        while cosignatures.len() < needed {
            let (seat, answer) = answers.next().await?;
            cosignatures.extend(answer.filter(|answer| answer.is_by(&seat.key, statement)));
        }
        Some(Cosignatures(cosignatures))
    }

    async fn ask_to_cosign(&self, seat: &Seat, subject: &Subject) -> Option<Cosignature> {
        let ledger = self.state.ledger();
        let replica = ledger.tables.members.get(&seat.id)?;
        let new = || Arc::new(Semaphore::new(COSIGN_CALLS_MAX));
        let calls = self.cosigner.calls.lock().entry(seat.id.clone()).or_insert_with(new).clone();
        let turn = calls.try_acquire_owned().ok()?;
        self.peers.cosignature(replica, ledger.era, subject.clone(), turn).await
    }

    /// Has a quorum of the seats in force sign the whole of a state that this replica has applied.
    pub(crate) async fn certify_checkpoint(&self, ledger: &Ledger) -> Option<Milestone> {
        let seating = ledger.seats().in_force.clone()?;
        let sequence = ledger.sequence();
        let statement = self.checkpoint_at(sequence).await?;
        let subject = Subject::Checkpoint { sequence };
        let Cosignatures(mut all) =
            self.gather_cosignatures(&seating, &subject, &statement).await?;
        if seating.seat_of(&self.me).is_some() {
            all.push(Cosignature::sign(self.identity.secret(), &statement));
        }
        Some(Milestone::new(seating, statement, all))
    }

    async fn checkpoint_at(&self, sequence: u64) -> Option<copies::Statement> {
        let state = self.state.clone();
        let fingerprint = blocking(move || state.fingerprint_at(sequence)).await?;
        let (bulletin, ..) = self.state.bulletin_at(sequence, Hash::ZERO)?;
        let seating = self.state.ledger().seats().in_force.clone()?;
        Some(copies::Statement::of(&seating, &bulletin, Digest::State(fingerprint)))
    }

    /// This seat's signature on what it finds for `subject`.
    pub(crate) async fn cosign(&self, asker: &Label, subject: Subject) -> Option<Cosignature> {
        let own_size = self.trusted_ledger().ok()?.catalogue.size;
        match subject {
            Subject::Compaction { size } if size <= own_size => {
                let statement = self.cosigner.ask_for_scan(asker, size)?;
                Some(Cosignature::sign(self.identity.secret(), &statement))
            }
            Subject::Withdrawals { positions, size } if size <= own_size => {
                let _reading = self.cosigner.readers.acquire().await;
                let state = self.state.clone();
                let read = move || state.catalogue().withdrawals_of(positions, size);
                Some(Cosignature::sign(self.identity.secret(), &blocking(read).await.ok()?))
            }
            Subject::Finding { sequence, matter } => self.sign_finding(sequence, matter).await,
            Subject::Checkpoint { sequence } => {
                self.catch_up(&self.joined()?, sequence).await?;
                Some(Cosignature::sign(
                    self.identity.secret(),
                    &self.checkpoint_at(sequence).await?,
                ))
            }
            _ => None,
        }
    }
}
