//! The handle that the rest of a node uses.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fmt, io};

use arc_swap::{ArcSwap, ArcSwapOption};
use parking_lot::{Mutex, RwLock};
use ridgeline_control::{Admission, Identity, Link, Purpose};
use ridgeline_metrics::Registry;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::catalogue::compaction::{Compaction, GapProof};
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{
    Attestation, Budget, GrantedKey, Hash, KeyId, Label, Member, NameId, Role, SignedSeating,
    Tables, Time, random_bytes,
};
use ridgeline_wire::served::FileCount;
use ridgeline_wire::{Answer, Priority, Refusal, Waiter};
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::completeness::Completeness;
use crate::errands::Errands;
use crate::limits::{BORROW_PAUSE, FLIGHT_TIME_MAX, LATE_REPLIES_MAX, nonces_max};
use crate::metrics::{self, Metrics};
use crate::saved::{self, Saved, Unsaved};
use crate::served::Unreported;
use crate::{
    Borrowed, CatalogueCopy, Lease, Pace, Permits, Rounds, Scope, View, children, compactions,
    driver, pages,
};

/// Hears what a [`Follower`] learns. Each method runs on a thread where it may block.
pub trait Observer: Send + Sync + 'static {
    /// Purges all that is cached under these keys, which are refused already. The lease is not
    /// extended until this returns. After a start it is told of every revoked key again.
    fn revoked(&self, keys: &[KeyId]);

    /// These entries were just appended. Those that were on disk at the start are not repeated.
    fn appended(&self, entries: &[Entry]);

    /// These entries, from position `first` on, came after [`Follower::leave_folder`]. They count as
    /// applied once this returns, though the catalogue will never have them.
    fn overheard(&self, _first: u64, _entries: &[Entry]) {}

    /// The catalogue was emptied, after damage, a restore of the registry or a long absence, and fills again.
    fn rewound(&self);
}

/// The clock that rounds and the lease run on.
pub(crate) fn lease_now() -> Time {
    Time::now().counting_pauses()
}

/// Whose signatures a player wants on its bulletin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signers {
    /// Only the issuing replica's, as launchers up to version 0.3 do.
    One,
    /// The seats' certificate too.
    Quorum,
}

/// Whoever waits for a nonce's attestation.
pub(crate) enum Joined {
    Player(Signers, Waiter),
    Child(oneshot::Sender<(Attestation, Tables)>),
}

pub(crate) struct Shared {
    pub identity: Identity,
    pub me: Member,
    pub data_dir: PathBuf,
    pub seeds: Vec<SocketAddr>,
    pub saved: Mutex<Saved>,
    /// Its lock is never held across a sync.
    pub unsaved: Mutex<Option<Unsaved>>,
    pub catalogue: CatalogueCopy,
    /// The latest that is known, which is at least as late as the catalogue's own.
    pub compaction: ArcSwapOption<Compaction>,
    /// A copy of `saved.era`, whose lock is held across a sync.
    pub era: AtomicU64,
    pub refilling: AtomicBool,
    /// See [`Follower::keep_entries_from`].
    pub needed_from: AtomicU64,
    pub unreported: Unreported,
    pub rounds: Mutex<Rounds<Joined>>,
    /// Tells the driver that `rounds` has something new.
    pub poke: Notify,
    /// See [`LATE_REPLIES_MAX`].
    pub late_replies: Semaphore,
    pub permits: ArcSwap<Permits>,
    pub views: watch::Sender<Option<Arc<View>>>,
    /// Follows each change of `views`. It wakes its waiters in order, as a simulation needs.
    pub viewed: Notify,
    /// One view for each of the latest versions of the tables, newest first.
    pub recent: ArcSwap<VecDeque<Arc<View>>>,
    /// For a core: the round trip to each replica.
    pub distances: Mutex<HashMap<SocketAddr, Duration>>,
    pub member_addresses: ArcSwap<HashSet<IpAddr>>,
    /// One entry for each child that has shown a credential.
    pub child_budgets: Mutex<HashMap<(Label, Purpose), Budget>>,
    /// For a core: its link for pages that only a child needs.
    pub borrowing: tokio::sync::Mutex<pages::KeptLink>,
    pub errands: Errands,
    pub metrics: Metrics,
    pub stopping: CancellationToken,
    /// Ends the tasks that write to the data folder.
    pub leaving: CancellationToken,
    /// Whether the folder is another process's. Whoever writes there holds it shared.
    has_left: RwLock<bool>,
    /// Change it with [`Shared::update_completeness`].
    pub completeness: Mutex<Completeness>,
    /// See [`Follower::withdrawals_foreseen`].
    pub withdrawals_foreseen: AtomicU64,
    /// Copies of what `completeness` says, for readers that take no lock. Zero is no time.
    applied: AtomicU64,
    complete_as_of: AtomicU64,
    withdrawals_as_of: AtomicU64,
    foresees_withdrawals: AtomicBool,
    has_borrowed: AtomicBool,
    applied_changed: Notify,
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl fmt::Debug for Shared {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Follower({})", self.me.id)
    }
}

impl Shared {
    /// Does work that writes to the data folder, unless that has been left to another process.
    pub fn write<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let has_left = self.has_left.read_recursive();
        (!*has_left).then(work)
    }

    pub fn applied(&self) -> u64 {
        self.applied.load(Ordering::Acquire)
    }

    pub fn set_applied(&self, size: u64) {
        self.update_completeness(|it| it.set_applied(size));
    }

    pub fn update_completeness(&self, update: impl FnOnce(&mut Completeness)) {
        let mut completeness = self.completeness.lock();
        update(&mut completeness);
        let (size, as_of) = (completeness.applied(), completeness.as_of());
        let nanos = |time: Option<Time>| time.map_or(0, Time::as_nanos);
        self.foresees_withdrawals.store(completeness.foresees_withdrawals(), Ordering::Release);
        self.has_borrowed.store(!completeness.loans.is_empty(), Ordering::Release);
        self.withdrawals_as_of.store(nanos(completeness.withdrawals_as_of()), Ordering::Release);
        self.complete_as_of.store(nanos(as_of), Ordering::Release);
        if self.applied.swap(size, Ordering::AcqRel) != size {
            self.applied_changed.notify_waiters();
        }
    }

    pub async fn until_applied(&self, size: u64) {
        loop {
            let changed = self.applied_changed.notified();
            if self.applied() >= size {
                return;
            }
            changed.await;
        }
    }

    /// Waits for a view whose round began at `drawn` or later.
    pub async fn view_since(&self, drawn: Time) -> Arc<View> {
        loop {
            let changed = self.viewed.notified();
            if let Some(view) = self.views.borrow().as_ref().filter(|view| view.drawn >= drawn) {
                return view.clone();
            }
            changed.await;
        }
    }

    /// Puts a nonce in the next round, or hands the waiter back if its class has no room.
    pub fn join(
        &self,
        scope: Scope,
        nonce: Hash,
        class: Priority,
        urgent: bool,
        who: Joined,
    ) -> Option<Joined> {
        let mut rounds = self.rounds.lock();
        if rounds.waiting(scope) >= nonces_max(class) {
            self.metrics.nonces_refused.inc();
            return Some(who);
        }
        rounds.join(scope, nonce, who);
        if urgent && rounds.hurry(scope) {
            self.poke.notify_one();
        }
        None
    }
}

/// A node's link to the registry's state. Clones share it.
#[derive(Clone, Debug)]
pub struct Follower(Arc<Shared>);

impl Follower {
    /// Opens the state in `data_dir`. `seeds` are the control addresses to ask until the member
    /// table is known: cores for an edge, and registry replicas for any other node.
    pub fn open(
        identity: Identity,
        data_dir: &Path,
        seeds: Vec<SocketAddr>,
        metrics: &mut Registry,
    ) -> io::Result<Self> {
        let me = identity.member().ok_or(io::Error::other("the credential is not a node's"))?;
        let (saved, catalogue) = Saved::open(data_dir, *identity.anchor())?;
        let (catalogue, compaction) = compactions::reopen(catalogue, &saved)?;
        let mut lease = Lease::new(saved.anchor, saved.mark, saved.revoked.clone());
        lease.seats = saved.seats.clone();
        let mut rounds = Rounds::new(lease, Pace::of(me.role), random_bytes());
        rounds.set_parents(driver::with_seeds(saved.parents.clone(), &seeds));
        Ok(Self(Arc::new_cyclic(|shared| Shared {
            me: me.clone(),
            identity: identity.clone(),
            data_dir: data_dir.to_owned(),
            seeds,
            era: AtomicU64::new(saved.era),
            refilling: AtomicBool::new(false),
            needed_from: AtomicU64::new(if me.role == Role::Origin { 0 } else { u64::MAX }),
            unreported: Unreported::default(),
            saved: Mutex::new(saved),
            unsaved: Mutex::default(),
            catalogue: CatalogueCopy::new(catalogue),
            compaction: ArcSwapOption::from_pointee(compaction),
            permits: ArcSwap::from_pointee(rounds.lease.permits().clone()),
            rounds: Mutex::new(rounds),
            poke: Notify::new(),
            late_replies: Semaphore::new(LATE_REPLIES_MAX),
            views: watch::Sender::default(),
            viewed: Notify::new(),
            recent: ArcSwap::default(),
            distances: Mutex::default(),
            member_addresses: ArcSwap::default(),
            child_budgets: Mutex::default(),
            borrowing: Default::default(),
            errands: Errands::default(),
            metrics: metrics::register(metrics, shared.clone()),
            stopping: CancellationToken::new(),
            leaving: CancellationToken::new(),
            has_left: RwLock::default(),
            completeness: Mutex::default(),
            applied: AtomicU64::new(0),
            complete_as_of: AtomicU64::new(0),
            withdrawals_as_of: AtomicU64::new(0),
            foresees_withdrawals: AtomicBool::new(false),
            has_borrowed: AtomicBool::new(false),
            withdrawals_foreseen: AtomicU64::new(0),
            applied_changed: Notify::new(),
            thread: Mutex::default(),
        })))
    }

    /// See [`Lease::require`].
    pub fn require(&self, seating: &SignedSeating) {
        self.0.rounds.lock().lease.require(seating);
    }

    /// Starts following, on a thread of its own. Call it once.
    pub fn start(&self, observer: Arc<dyn Observer>) -> io::Result<()> {
        let run = driver::run(self.0.clone(), observer);
        if ridgeline_durable::is_single_threaded() {
            tokio::spawn(run);
            return Ok(());
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = std::thread::Builder::new().name("rounds".into());
        *self.0.thread.lock() = Some(thread.spawn(move || runtime.block_on(run))?);
        Ok(())
    }

    /// Syncs the data folder, and writes to it no more. Rounds, the lease and purges go on, and new
    /// entries go only to [`Observer::overheard`]. Blocks until that is so.
    pub fn leave_folder(&self) {
        self.0.leaving.cancel();
        saved::save(&self.0);
        *self.0.has_left.write() = true;
    }

    /// Stops following and syncs the catalogue. Blocks until that is done.
    pub fn stop(&self) {
        self.0.stopping.cancel();
        if let Some(thread) = self.0.thread.lock().take() {
            // A panic there has been printed already.
            let _ = thread.join();
        }
    }

    /// What is wrong with the data folder, if its syncs have long failed or hung.
    pub fn disk_fault(&self, now: Time) -> Option<String> {
        self.0.unsaved.lock().as_ref()?.fault(now)
    }

    /// On an origin, the file with the changes that were lost when this era began. There is one only
    /// if a restore or a recovery began it. `None` until the catalogue is of the latest view's era.
    pub fn lost_changes_file(&self) -> Option<PathBuf> {
        let era = self.view()?.bulletin.era;
        let has_switched = era == self.0.era.load(Ordering::Acquire);
        has_switched.then(|| crate::lost::path(&self.0.data_dir, era))
    }

    /// The node's key and credential.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// The newest state known, however old that is.
    pub fn view(&self) -> Option<Arc<View>> {
        self.0.views.borrow().clone()
    }

    /// Changes with every round.
    pub fn watch(&self) -> watch::Receiver<Option<Arc<View>>> {
        self.0.views.subscribe()
    }

    /// The newest of the last few versions of the tables that `wanted` accepts. Takes no lock.
    pub fn recent_view(&self, wanted: impl Fn(&View) -> bool) -> Option<Arc<View>> {
        self.0.recent.load().iter().find(|view| wanted(view)).cloned()
    }

    /// Waits for the first round after a start.
    pub async fn first_view(&self) -> Arc<View> {
        self.0.view_since(Time::ZERO).await
    }

    /// Whether the lease holds. `now` is a recent [`Time::now`]. Reads the wall clock, and takes no
    /// lock.
    pub fn leased(&self, now: Time) -> bool {
        self.0.permits.load().leased(now.counting_pauses())
    }

    /// Whether the lease holds and `key` is valid; see [`Permits::granted`]. Takes no lock.
    pub fn may_use(&self, now: Time, key: KeyId) -> Result<(), Refusal> {
        self.0.permits.load().granted(now.counting_pauses(), key).map(drop)
    }

    /// Like [`Follower::may_use`], and gives the key.
    pub fn granted(&self, now: Time, key: KeyId) -> Result<GrantedKey, Refusal> {
        self.0.permits.load().granted(now.counting_pauses(), key).cloned()
    }

    /// The local copy of the catalogue. Trust it only up to [`Follower::applied`].
    pub fn catalogue(&self) -> &CatalogueCopy {
        &self.0.catalogue
    }

    /// For an origin: says how far it has read the catalogue, so that no compaction drops what it has
    /// yet to read. If one already has, the catalogue is fetched again, whole.
    pub fn keep_entries_from(&self, position: u64) {
        self.0.needed_from.store(position, Ordering::Relaxed);
    }

    /// Takes what an edge has served of each file, to be reported to the registry.
    pub fn count_served(&self, served: Vec<(Arc<ridgeline_proof::BoundFile>, FileCount)>) {
        self.0.unreported.add_files(served);
    }

    /// Proves that the entry at `position` is overtaken, if a compaction says so.
    pub fn prove_gap(&self, position: u64) -> Option<GapProof> {
        self.0.compaction.load().as_ref()?.prove(position)
    }

    /// How many entries are known to be the registry's and have been seen by the observer.
    ///
    /// It falls to zero before the catalogue is emptied, so to call a name absent, check this both
    /// before and after the look-up.
    pub fn applied(&self) -> u64 {
        self.0.applied()
    }

    /// The catalogue has every entry that was acknowledged before this time, which is on the clock of
    /// [`Time::counting_pauses`]. `None` until it catches up after a start, or after it was emptied.
    /// Takes no lock.
    pub fn complete_as_of(&self) -> Option<Time> {
        let nanos = self.0.complete_as_of.load(Ordering::Acquire);
        (nanos > 0).then(|| Time::from_nanos(nanos))
    }

    /// Whether that time is less than a [`LEASE`] before `now`, a recent [`Time::now`]. If so, the
    /// catalogue lists no name that was retired longer ago.
    pub fn is_current(&self, now: Time) -> bool {
        self.complete_as_of().is_some_and(|then| now.counting_pauses() < then + LEASE)
    }

    /// Whether each name that was withdrawn over a [`LEASE`] before `now` is so in the catalogue, or is
    /// one that it [will withdraw](Follower::will_withdraw). Takes no lock.
    pub fn knows_withdrawals(&self, now: Time) -> bool {
        let nanos = self.0.withdrawals_as_of.load(Ordering::Acquire);
        nanos > 0 && now.counting_pauses() < Time::from_nanos(nanos) + LEASE
    }

    /// Whether an edge has heard that an entry which it has yet to apply withdraws this name. Ask before
    /// looking the name up. Takes a lock only while there is some such name.
    pub fn will_withdraw(&self, name: NameId) -> bool {
        self.0.foresees_withdrawals.load(Ordering::Acquire)
            && self.0.completeness.lock().will_withdraw(name.into())
    }

    /// A count that rises just after [`Follower::will_withdraw`] has become true of a name.
    pub fn withdrawals_foreseen(&self) -> u64 {
        self.0.withdrawals_foreseen.load(Ordering::Acquire)
    }

    /// Has a relay that is behind fetch a name's latest binding ahead of its pages, proved against a recent
    /// bulletin's catalogue of `size` entries, or else against the latest. It has one at position `known`.
    pub fn borrow(&self, name: NameId, known: u64, size: Option<u64>) {
        let mut completeness = self.0.completeness.lock();
        if !completeness.will_withdraw(name.into()) {
            completeness.loans.want((name, known), size);
        }
    }

    /// What came of that, unless a later entry withdraws the name. With a `size`, that is known of
    /// every entry up to it. Ask before looking the name up, and believe it only if the catalogue has a
    /// binding that is no later. Takes a lock only while something is borrowed.
    pub fn borrowed(&self, name: NameId, size: Option<u64>) -> Option<Borrowed> {
        let known =
            self.0.has_borrowed.load(Ordering::Acquire).then(|| self.0.completeness.lock())?;
        let is_live = known.foresees(size.unwrap_or(0)) && !known.will_withdraw(name.into());
        known.loans.get(name, size).filter(|_| is_live)
    }

    /// Whether entries that have yet to come may sign this revoked key's names again, while it was
    /// known to be valid less than a [`LEASE`] ago.
    pub fn may_be_replaced(&self, now: Time, key: KeyId) -> bool {
        self.0.permits.load().was_lately_valid(now.counting_pauses(), key) && !self.caught_up()
    }

    /// Whether the catalogue has been emptied and has yet to catch up, so that it may lack names
    /// that it had when [`Follower::fresh`] returned.
    pub fn is_refilling(&self) -> bool {
        self.0.refilling.load(Ordering::Acquire)
    }

    /// Whether the lease holds and the catalogue is as long as the latest bulletin says.
    pub fn caught_up(&self) -> bool {
        let whole = |view: Arc<View>| self.applied() >= view.bulletin.catalogue.size;
        self.leased(Time::now()) && self.view().is_some_and(whole)
    }

    /// A view from a round that began after this call, with the catalogue applied up to it. What
    /// it lacks was not acknowledged before the call. Many calls share one round.
    pub async fn catch_up(&self) -> Arc<View> {
        let view = self.next_view().await;
        self.0.until_applied(view.bulletin.catalogue.size).await;
        view
    }

    /// The same, but it is enough to know which names the missing entries [will
    /// withdraw](Follower::will_withdraw).
    pub async fn foresee(&self) {
        let size = self.next_view().await.bulletin.catalogue.size;
        while !self.0.completeness.lock().foresees(size) {
            tokio::time::sleep(BORROW_PAUSE).await;
        }
    }

    async fn next_view(&self) -> Arc<View> {
        let asked = lease_now();
        if self.0.rounds.lock().hurry(Scope::Full) {
            self.0.poke.notify_one();
        }
        self.0.view_since(asked).await
    }

    /// [`Follower::catch_up`], for as long as one round may take.
    pub async fn fresh(&self) -> Result<Arc<View>, Refusal> {
        tokio::time::timeout(FLIGHT_TIME_MAX, self.catch_up()).await.or(Err(Refusal::Unavailable))
    }

    /// Puts a player's nonce in the next round. `waiter` gets the encoded attestation or a refusal.
    pub fn attest(
        &self,
        scope: Scope,
        signers: Signers,
        nonce: Hash,
        priority: Priority,
        waiter: Waiter,
    ) {
        if let Some(Joined::Player(_, waiter)) =
            self.0.join(scope, nonce, priority, true, Joined::Player(signers, waiter))
        {
            waiter(Answer::Refused(Refusal::Busy));
        }
    }

    /// Answers a child's link for rounds or pages until it ends.
    pub async fn serve(&self, link: Link) {
        self.0.stopping.run_until_cancelled(children::serve(&self.0, link)).await;
    }

    /// Admits the addresses of members that are not expelled, and none before the first round.
    pub fn admission(&self) -> Admission {
        let shared = self.0.clone();
        Admission::members(move |ip| shared.member_addresses.load().contains(&ip.to_canonical()))
    }
}
