//! What the relay sees of the overlay: a directory and an upstream, both on a launcher's client.

use std::collections::HashSet;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use ridgeline_client::{Client, File, for_caches};
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, GrantedKey, KeyId, Label, Name, NameId, Paywall, Tables, Time};
use ridgeline_relay::{Directory, Fate, Fetched, Listed, Lookup, Relay, Upstream};
use ridgeline_ticket::Held;
use ridgeline_wire::{Ask, Priority, Refusal, WITHDRAWN_LISTED_FOR};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::sleep;

use crate::leases::Leases;
use crate::limits::{
    CONFIRM_AFTER, FIRST_SWEEP_AFTER, NAME_LEASE, SWEEP_EVERY, SWEEP_PAUSE, WITHDRAWALS_EVERY,
};
use crate::loans::Loans;
use crate::metrics::Metrics;
use crate::names::{Known, Names, refusal_for};

/// The relay's workers call it, and its work is done on the cache's own runtime.
#[derive(Clone)]
pub(crate) struct Source {
    pub runtime: Handle,
    pub leases: Arc<Leases>,
    pub loans: Arc<Loans>,
    pub names: Arc<Names>,
    /// Bounds the asks that wait for a binding.
    pub waiting: Arc<Semaphore>,
    pub metrics: Metrics,
}

fn listed(known: &Known, edition: u64) -> Listed {
    // With no position, the relay does not look for a file's neighbours, which a cache may not learn.
    Listed { position: 0, file: for_caches::bound(&known.file).clone(), edition }
}

impl Source {
    /// A name that may be served without asking an edge first.
    fn current(&self, now: Time, name: NameId) -> Option<Listed> {
        let edition = self.names.edition();
        let (known, age) = self.names.get(now, name)?;
        if age >= NAME_LEASE || self.may_use(now, known.file.binding().key).is_err() {
            return None;
        }
        if age >= CONFIRM_AFTER {
            self.doubt(&known, name);
        }
        Some(listed(&known, edition))
    }

    /// Has a name confirmed in the background.
    fn doubt(&self, known: &Known, name: NameId) {
        if !known.is_in_doubt.swap(true, Ordering::Relaxed) {
            let names = self.names.clone();
            self.runtime.spawn(async move { names.confirm(name).await });
        }
    }

    /// Confirms the stored names now and then, for ever. That erases the retired ones.
    pub async fn sweep(self, relay: Arc<Relay>) {
        sleep(FIRST_SWEEP_AFTER).await;
        loop {
            for name in relay.stored_names() {
                if self.names.get(Time::now(), name).is_none_or(|(_, age)| age >= NAME_LEASE) {
                    let _ = self.names.confirm(name).await;
                    sleep(SWEEP_PAUSE).await;
                }
            }
            sleep(SWEEP_EVERY).await;
        }
    }

    /// Confirms at once the stored names that an edge calls withdrawn, for ever.
    pub async fn follow_withdrawals(self, client: Client, relay: Arc<Relay>) {
        let mut pause = WITHDRAWALS_EVERY;
        loop {
            sleep(pause).await;
            let Some(listed) = for_caches::lately_withdrawn(&client).await else {
                pause = (2 * pause).min(WITHDRAWN_LISTED_FOR - WITHDRAWALS_EVERY);
                continue;
            };
            pause = WITHDRAWALS_EVERY;
            if listed.is_empty() {
                continue;
            }
            let listed: HashSet<_> = listed.into_iter().collect();
            for name in relay.stored_names() {
                let is_sure =
                    || self.names.get(Time::now(), name).is_some_and(|(_, age)| age.is_zero());
                if listed.contains(&name.into()) && !is_sure() {
                    let _ = self.names.confirm(name).await;
                }
            }
        }
    }

    async fn read(
        &self,
        file: &BoundFile,
        indexes: Range<u32>,
        to: &mpsc::Sender<Result<Fetched, Refusal>>,
    ) -> Result<(), Refusal> {
        let known = match self.names.get(Time::now(), file.name_id()) {
            Some((known, _)) => known,
            None => self.names.confirm(file.name_id()).await?,
        };
        if self.paywall_over(&file.name).is_none() {
            return self.pass_on(&known.file, indexes, to).await;
        }
        let (folder, client) = self.loans.client_for(&file.name).ok_or(Refusal::Unavailable)?;
        match self.pass_on(&for_caches::move_to(&client, &known.file), indexes, to).await {
            Err(Refusal::NotEntitled) => {
                self.loans.forget(&folder);
                Err(Refusal::Unavailable)
            }
            outcome => outcome,
        }
    }

    async fn pass_on(
        &self,
        file: &File,
        indexes: Range<u32>,
        to: &mpsc::Sender<Result<Fetched, Refusal>>,
    ) -> Result<(), Refusal> {
        let offset = |index: u32| (u64::from(index) * SEGMENT_BYTES as u64).min(file.len());
        let mut reader =
            file.read(offset(indexes.start)..offset(indexes.end)).map_err(refusal_for)?;
        while let Some(chunk) = reader.next().await.map_err(refusal_for)? {
            self.metrics.fetched_bytes.inc_by(chunk.bytes.len() as u64);
            let proof = for_caches::proof(&reader).ok_or(Refusal::Unavailable)?;
            if to.send(Ok(Fetched { proof, payload: chunk.bytes })).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}

impl Upstream for Source {
    fn fetch(
        &self,
        file: &Arc<BoundFile>,
        indexes: Range<u32>,
    ) -> mpsc::Receiver<Result<Fetched, Refusal>> {
        let (sender, receiver) = mpsc::channel(RUN_SEGMENTS as usize);
        let source = self.clone();
        let file = file.clone();
        self.runtime.spawn(async move {
            if let Err(why) = source.read(&file, indexes, &sender).await {
                if matches!(why, Refusal::NotFound | Refusal::Revoked) {
                    source.note_disputed(file.name_id());
                }
                let _ = sender.send(Err(why)).await;
            }
        });
        receiver
    }
}

impl Directory for Source {
    fn is_ready(&self, now: Time) -> bool {
        self.leases.bulletin(now).is_some()
    }

    fn may_use(&self, now: Time, key: KeyId) -> Result<(), Refusal> {
        self.leases.with_key(now, key, |_| ())
    }

    fn granted(&self, now: Time, key: KeyId) -> Result<GrantedKey, Refusal> {
        self.leases.with_key(now, key, GrantedKey::clone)
    }

    fn tables(&self) -> Option<Tables> {
        None
    }

    fn paywall(&self, publisher: &Label) -> Option<Arc<Paywall>> {
        self.leases.paywall(publisher)
    }

    fn paywall_over(&self, name: &Name) -> Option<Arc<Paywall>> {
        self.leases.paywall_over(name)
    }

    fn borrows_tickets(&self) -> bool {
        true
    }

    fn borrow(&self, ticket: &Held) {
        self.loans.offer(ticket);
    }

    fn file(&self, now: Time, name: NameId) -> Lookup<Listed> {
        self.current(now, name).ok_or(Refusal::Unavailable).into()
    }

    fn file_for(&self, now: Time, name: NameId, asker: IpAddr) -> Lookup<Listed> {
        if let Some(listed) = self.current(now, name) {
            return Ok(listed).into();
        }
        // Asks that can only wait in vain would leave other askers no place.
        let place = self.waiting.clone().try_acquire_owned().ok();
        let Some(place) = place.filter(|_| !self.names.is_past_ration(asker, name)) else {
            self.metrics.rationed.inc();
            return Err(Refusal::Busy).into();
        };
        let (deliver, answer) = oneshot::channel();
        let names = self.names.clone();
        self.runtime.spawn(async move {
            let edition = names.edition();
            let found = names.find_for(asker, name).await;
            let _ = deliver.send(found.map(|known| listed(&known, edition)));
            drop(place);
        });
        Lookup::Later(answer)
    }

    fn binding(&self, now: Time, name: NameId) -> Lookup<Listed> {
        self.file(now, name)
    }

    fn edition(&self, _: Time) -> Result<u64, Refusal> {
        Ok(self.names.edition())
    }

    fn note_disputed(&self, name: NameId) {
        if let Some((known, _)) = self.names.get(Time::now(), name) {
            self.doubt(&known, name);
        }
    }

    /// A binding that was only dropped for room counts as withdrawn too. Its asker then goes to edges.
    fn fate(&self, now: Time, begun: &BoundFile) -> Fate {
        let found = self.names.get(now, begun.name_id()).map(|(known, _)| listed(&known, 0));
        Fate::of(begun, &found.ok_or(Refusal::NotFound))
    }

    fn files_at(&self, _: Range<u64>) -> Lookup<Vec<Arc<BoundFile>>> {
        Ok(Vec::new()).into()
    }

    /// Launchers take every record from edges.
    fn record(&self, _: Time, _: Ask, _: Priority) -> Lookup<Bytes> {
        Err(Refusal::Unavailable).into()
    }

    fn channel(&self, _: NameId) -> Option<Name> {
        None
    }

    fn catch_up(&self) -> BoxFuture<'_, ()> {
        std::future::pending().boxed()
    }
}
