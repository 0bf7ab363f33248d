//! The directory of a real node: its follower, and the catalogue's entries that are in use.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use ridgeline_follower::{Follower, Scope, Signers};
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{
    BoundFile, GrantedKey, Hash, KeyId, Label, Mirrors, Name, NameId, Paywall, Publisher, Role,
    Row, RowProof, Table, Tables, Time, codec, lab,
};
use ridgeline_wire::served::FileCount;
use ridgeline_wire::{Answer, Ask, BINDING_PAGE_BYTES, MEMBERS_PER_PAGE, Priority, Refusal};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::freed::Freed;
use super::lookups::Lookups;
use super::names::{Lack, Latest, Names, Reach};
use super::progress::Progress;
use super::withdrawn::Withdrawn;
use super::{Directory, Lag, Listed, Lookup};
use crate::Metrics;
use crate::limits::{HELD_ASKS_MAX, HOLD_IF_COMPLETE_WITHIN, HOLD_TIME_MAX};

pub(crate) struct Followed {
    pub follower: Follower,
    pub names: Names,
    pub lookups: Lookups<Self>,
    pub freed: Freed,
    withdrawn: Mutex<Withdrawn>,
    edition: AtomicU64,
    progress: Mutex<Progress>,
    is_edge: bool,
    /// Places for asks that wait for the next page.
    held: Arc<Semaphore>,
    this: Weak<Self>,
}

impl Followed {
    pub fn new(follower: Follower, data_dir: &Path, metrics: &Metrics) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            held: Arc::new(Semaphore::new(HELD_ASKS_MAX)),
            is_edge: follower.identity().member().is_some_and(|me| me.role == Role::Edge),
            follower,
            names: Names::new(metrics.lookups.clone()),
            lookups: Lookups::default(),
            freed: Freed::load(data_dir),
            withdrawn: Mutex::default(),
            edition: 0.into(),
            progress: Mutex::default(),
        })
    }

    /// Whether the catalogue has been complete since the start, or since it was last emptied.
    pub fn has_caught_up(&self) -> bool {
        self.follower.complete_as_of().is_some()
    }

    /// Looks at how the catalogue keeps up. Call it at least once a second.
    pub fn watch_lag(&self, now: Time) -> Lag {
        let size = self.follower.view().map_or(0, |view| view.acknowledged.size);
        let lag = self.progress.lock().observe(now, self.follower.applied(), size);
        if self.lookups.give_up_late(now) { Lag::Hung } else { lag }
    }

    /// Has all that is being served looked up again. Call it once `names` has the news.
    pub fn note_withdrawals(&self) {
        self.edition.fetch_add(1, AcqRel);
    }

    /// Keeps what players and caches need to know of new entries. It may wait for the disk.
    pub fn note_appended(&self, entries: &[Entry]) {
        if self.is_edge {
            self.withdrawn.lock().note(Time::now(), entries);
            if self.freed.note(entries) {
                self.freed.save();
            } else {
                self.freed.retry_save();
            }
        }
    }

    /// Whether any name may have been retired too long ago. Nodes above an edge may go on, since
    /// edges decide which names players get.
    fn is_barred(&self, now: Time) -> bool {
        self.is_edge && !self.follower.knows_withdrawals(now)
    }

    /// Tries `find` on what memory holds, and queues it for the disk if that does not settle it.
    fn consult<T: Send + 'static>(
        &self,
        now: Time,
        find: impl Fn(&Self, Time, Reach) -> Result<T, Lack> + Send + 'static,
    ) -> Lookup<T> {
        match find(self, now, Reach::Memory) {
            Err(Lack::NotInMemory) => {
                self.lookups.push(move |this| Ok(find(this, Time::now(), Reach::Disk)?))
            }
            found => found.map_err(Refusal::from).into(),
        }
    }

    /// Answers after the next round and its pages, for an asker whose bulletin is a moment ahead of this
    /// edge. A refusal would cost it a pause, and beside a busy publisher the edge would be behind again.
    /// One that is further behind, or holds many asks already, answers at once.
    fn after_next_round(
        &self,
        now: Time,
        answer: impl FnOnce(&Self, Time) -> Lookup<Bytes> + Send + 'static,
    ) -> Lookup<Bytes> {
        let is_recent = |then: Time| now.counting_pauses() < then + HOLD_IF_COMPLETE_WITHIN;
        if self.is_edge
            && self.follower.complete_as_of().is_some_and(is_recent)
            && let (Some(this), Ok(runtime)) = (self.this.upgrade(), Handle::try_current())
            && let Ok(place) = self.held.clone().try_acquire_owned()
        {
            let (deliver, answered) = oneshot::channel();
            runtime.spawn(async move {
                // If the round is late, the asker is refused as it would have been.
                let _ = timeout(HOLD_TIME_MAX, this.follower.catch_up()).await;
                drop((deliver.send(answer(&this, Time::now()).await), place));
            });
            return Lookup::Later(answered);
        }
        answer(self, now)
    }

    fn listed(&self, now: Time, name: &NameId, reach: Reach) -> Result<Listed, Lack> {
        let (listed, usable) = self.bound(now, name, reach)?;
        Ok(usable.map(|()| listed)?)
    }

    /// A name's binding, and whether its key may be used.
    fn bound(
        &self,
        now: Time,
        name: &NameId,
        reach: Reach,
    ) -> Result<(Listed, Result<(), Refusal>), Lack> {
        let (edition, was_refilling) = (self.edition(now), self.follower.is_refilling());
        let borrowed = self.follower.borrowed(*name, None);
        let latest = match self.follower.will_withdraw(*name) {
            true => Err(Refusal::Busy.into()),
            false => self.names.latest(self.follower.catalogue(), name, reach),
        };
        let listed = latest.and_then(|latest| {
            // A catalogue that was emptied meanwhile may have given an entry that is overtaken.
            let edition = self.edition(now).and(edition)?;
            if latest.position >= self.follower.applied() {
                return Err(Refusal::Busy.into());
            }
            let file = latest.file.ok_or(Refusal::NotFound)?;
            Ok(match borrowed {
                Some(it)
                    if it.position > latest.position && self.may_use(now, it.file.key).is_ok() =>
                {
                    Listed { position: it.position, file: it.file, edition }
                }
                _ => Listed { position: latest.position, file, edition },
            })
        });
        let listed = listed.map_err(|lack| match lack {
            _ if !self.follower.leased(now) => Refusal::Unavailable.into(),
            // A catalogue that is filling again lacks names that exist.
            Lack::Refused(_) if was_refilling || self.follower.is_refilling() => {
                Refusal::Busy.into()
            }
            lack => lack,
        })?;
        let usable = self.follower.may_use(now, listed.file.key);
        if usable == Err(Refusal::Revoked) {
            self.follower.borrow(*name, listed.position, None);
        }
        Ok((listed, usable))
    }

    /// Proves a name's latest entry in the catalogue of `size` entries, and says whether it is a
    /// binding. `NotFound` is final (P6).
    fn entry_proof(
        &self,
        now: Time,
        name: &NameId,
        size: u64,
        reach: Reach,
    ) -> Result<(Bytes, bool), Lack> {
        let has_all_entries = || self.follower.applied() >= size || lab::planted("stale-not-found");
        if !self.follower.leased(now) {
            return Err(Refusal::Unavailable.into());
        }
        if self.is_edge && !has_all_entries() {
            return Ok((self.borrowed_proof(now, name, size, reach)?, true));
        }
        // What a process has heard since it left its folder, it cannot prove.
        if !has_all_entries() || self.names.is_beyond_catalogue(size) {
            return Err(Refusal::Busy.into());
        }
        let catalogue = self.follower.catalogue();
        let latest = self.names.latest(catalogue, name, reach);
        // A catalogue that was cut back meanwhile lacks names that exist.
        let latest = if has_all_entries() { latest? } else { Err(Refusal::Busy)? };
        if latest.position >= size {
            return Err(Refusal::Stale.into());
        }
        Ok((self.names.proof(catalogue, (latest.position, size), reach)?, latest.file.is_some()))
    }

    /// The same at an edge that lacks some of those entries, for a name that it knows and that they
    /// leave live. It denies nothing, since a parent could have kept a later binding back.
    fn borrowed_proof(
        &self,
        now: Time,
        name: &NameId,
        size: u64,
        reach: Reach,
    ) -> Result<Bytes, Lack> {
        // A player waits for a busy edge to confirm another's denial.
        let unknown =
            if self.follower.is_current(now) { Refusal::Busy } else { Refusal::Unavailable };
        let borrowed = self.follower.borrowed(*name, Some(size));
        let known = match self.names.latest(self.follower.catalogue(), name, reach) {
            Ok(Latest { position, file: Some(_) }) => position,
            Err(Lack::NotInMemory) => return Err(Lack::NotInMemory),
            _ => return Err(unknown.into()),
        };
        match borrowed {
            _ if self.follower.will_withdraw(*name) => Err(unknown.into()),
            Some(it) if it.position >= known && self.may_use(now, it.file.key).is_ok() => {
                Ok(it.proof)
            }
            _ => {
                self.follower.borrow(*name, known, Some(size));
                Err(Refusal::Busy.into())
            }
        }
    }

    /// Proves a row against a table of a recent bulletin.
    fn row<R: Row>(
        &self,
        table: fn(&Tables) -> &Table<R>,
        root: Hash,
        key: &R::Key,
    ) -> Result<Bytes, Refusal> {
        let view = self.follower.recent_view(|view| table(&view.tables).head().root == root);
        let proof = table(&view.ok_or(Refusal::Stale)?.tables).prove(key);
        Ok(codec::encode(&proof.ok_or(Refusal::NotFound)?).into())
    }

    /// The same for the account of a key's publisher.
    fn account(&self, key: KeyId, root: Hash) -> Result<RowProof<Publisher>, Refusal> {
        let grant = || self.tables()?.keys.get(&key)?.grant.peek_unverified().ok();
        let publisher = grant().ok_or(Refusal::NotFound)?.publisher;
        let view = self.follower.recent_view(|view| view.tables.publishers.head().root == root);
        view.ok_or(Refusal::Stale)?.tables.publishers.prove(&publisher).ok_or(Refusal::NotFound)
    }

    fn attest(
        &self,
        scope: Scope,
        signers: Signers,
        nonce: Hash,
        priority: Priority,
    ) -> Lookup<Bytes> {
        // On a line that pages fill, the link for local rounds may not open.
        let scope = if self.follower.is_current(Time::now()) { scope } else { Scope::Full };
        let (deliver, answer) = oneshot::channel();
        let waiter = |answer| match answer {
            Answer::Record(record) => _ = deliver.send(Ok(record)),
            Answer::Refused(why) => _ = deliver.send(Err(why)),
        };
        self.follower.attest(scope, signers, nonce, priority, Box::new(waiter));
        Lookup::Later(answer)
    }
}

impl Directory for Followed {
    fn is_ready(&self, now: Time) -> bool {
        let knows_names = if self.is_edge { !self.is_barred(now) } else { self.has_caught_up() };
        self.follower.leased(now) && knows_names
    }

    fn may_use(&self, now: Time, key: KeyId) -> Result<(), Refusal> {
        self.follower.may_use(now, key)
    }

    fn granted(&self, now: Time, key: KeyId) -> Result<GrantedKey, Refusal> {
        self.follower.granted(now, key)
    }

    fn tables(&self) -> Option<Tables> {
        Some(self.follower.view()?.tables.clone())
    }

    fn paywall(&self, publisher: &Label) -> Option<Arc<Paywall>> {
        self.follower.view()?.tables.publishers.get(publisher)?.paywall.clone()
    }

    fn mirrors(&self) -> Mirrors {
        self.follower.mirrors()
    }

    fn file(&self, now: Time, name: NameId) -> Lookup<Listed> {
        self.consult(now, move |this, now, reach| this.listed(now, &name, reach))
    }

    fn binding(&self, now: Time, name: NameId) -> Lookup<Listed> {
        self.consult(now, move |this, now, reach| match this.bound(now, &name, reach)? {
            (listed, Ok(()) | Err(Refusal::Revoked)) => Ok(listed),
            (_, Err(why)) => Err(why.into()),
        })
    }

    fn edition(&self, now: Time) -> Result<u64, Refusal> {
        if self.is_barred(now) {
            return Err(Refusal::Busy);
        }
        Ok(self.edition.load(Acquire) + self.follower.withdrawals_foreseen())
    }

    fn was_freed(&self, name: NameId) -> bool {
        self.freed.contains(name)
    }

    fn will_withdraw(&self, name: NameId) -> bool {
        self.follower.will_withdraw(name)
    }

    fn may_be_replaced(&self, now: Time, key: KeyId) -> bool {
        self.is_edge && self.follower.may_be_replaced(now, key)
    }

    fn note_disputed(&self, name: NameId) {
        if let Ok(known) = self.names.latest(self.follower.catalogue(), &name, Reach::Memory) {
            self.follower.borrow(name, known.position, None);
        }
    }

    fn files_at(&self, positions: Range<u64>) -> Lookup<Vec<Arc<BoundFile>>> {
        self.lookups.push(move |this| {
            let (catalogue, now) = (this.follower.catalogue(), Time::now());
            let current = |position| {
                let name = catalogue.entry(position).ok()?.name()?.id();
                let listed = this.listed(now, &name, Reach::Disk).ok()?;
                (listed.position == position).then_some(listed.file)
            };
            Ok((positions.start..positions.end.min(this.follower.applied()).min(catalogue.size()))
                .filter_map(current)
                .collect())
        })
    }

    fn record(&self, now: Time, ask: Ask, priority: Priority) -> Lookup<Bytes> {
        match ask {
            Ask::Binding { name, catalogue_size, page }
            | Ask::Entry { name, catalogue_size, page } => {
                let answer = move |this: &Self, now| {
                    this.consult(now, move |this, now, reach| {
                        let (proof, binds) = this.entry_proof(now, &name, catalogue_size, reach)?;
                        if !binds && matches!(ask, Ask::Binding { .. }) {
                            return Err(Refusal::NotFound.into());
                        }
                        let start = usize::from(page) * BINDING_PAGE_BYTES;
                        let end = proof.len().min(start + BINDING_PAGE_BYTES);
                        Ok((start <= end)
                            .then(|| proof.slice(start..end))
                            .ok_or(Refusal::PastEnd)?)
                    })
                };
                match catalogue_size > self.follower.applied() {
                    true => self.after_next_round(now, answer),
                    false => answer(self, now),
                }
            }
            Ask::Bulletin { nonce } => self.attest(Scope::Full, Signers::One, nonce, priority),
            Ask::LocalBulletin { nonce } => {
                self.attest(Scope::Local, Signers::One, nonce, priority)
            }
            Ask::Certified { nonce, may_be_local } => {
                let scope = if may_be_local { Scope::Local } else { Scope::Full };
                self.attest(scope, Signers::Quorum, nonce, priority)
            }
            Ask::Key { key, table } => self.row(|tables| &tables.keys, table, &key).into(),
            Ask::Channel { channel, table } => {
                self.row(|tables| &tables.channels, table, &channel).into()
            }
            Ask::PublicAccount { key, table } => {
                let encode = |proof: RowProof<Publisher>| match proof
                    .of_view(|it| it.salt.map(|_| it.public()))
                {
                    Some(public) => codec::encode(&public).into(),
                    None => codec::encode(&proof).into(),
                };
                self.account(key, table).map(encode).into()
            }
            Ask::Withdrawn { page } => {
                let names = self.withdrawn.lock().page(now, page);
                Ok(codec::encode(&names).into()).into()
            }
            Ask::Members { table, page } => {
                let view =
                    self.follower.recent_view(|view| view.tables.members.head().root == table);
                let page = view.map(|view| view.tables.members.page(page.into(), MEMBERS_PER_PAGE));
                page.map(|page| codec::encode(&page).into()).ok_or(Refusal::Stale).into()
            }
            Ask::Gap { position } => {
                let proof = self.follower.prove_gap(position).ok_or(Refusal::NotFound);
                proof.map(|proof| codec::encode(&proof.without_cosignatures()).into()).into()
            }
            Ask::CertifiedGap { position } => {
                let proof = self.follower.prove_gap(position).ok_or(Refusal::NotFound);
                proof.map(|proof| codec::encode(&proof).into()).into()
            }
            Ask::Downloaded { release } => self.consult(now, move |this, now, reach| {
                let file = this.listed(now, &release, reach)?.file;
                if this.is_edge {
                    let notice = FileCount { notices: 1, ..FileCount::default() };
                    this.count_served(vec![(file, notice)]);
                }
                Ok(Bytes::new())
            }),
            Ask::Demand { .. } => Err(Refusal::Unavailable).into(),
            Ask::StrictChallenge | Ask::Prove(_) => Err(Refusal::NotEntitled).into(),
            Ask::Run { .. } | Ask::RunOf { .. } | Ask::VouchedRun { .. } => {
                unreachable!("a run is not a record")
            }
        }
    }

    fn channel(&self, channel: NameId) -> Option<Name> {
        Some(self.follower.view()?.tables.channels.get(&channel)?.release.clone())
    }

    fn count_served(&self, served: Vec<(Arc<BoundFile>, FileCount)>) {
        self.follower.count_served(served);
    }

    fn catch_up(&self) -> BoxFuture<'_, ()> {
        if lab::planted("stale-not-found") {
            return std::future::ready(()).boxed();
        }
        self.follower.catch_up().map(drop).boxed()
    }

    fn foresee(&self) -> BoxFuture<'_, ()> {
        self.follower.foresee().boxed()
    }
}
