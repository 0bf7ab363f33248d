//! The handle that the rest of a node uses.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fmt, io};

use parking_lot::Mutex;
use ridgeline_control::{Admission, Identity, Link};
use ridgeline_metrics::Registry;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::catalogue::compaction::GapProof;
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{
    Attestation, GrantedKey, Hash, KeyId, Label, Member, Mirrors, NameId, Revocation, Role, Signed,
    SignedSeating, Tables, Time, random_bytes,
};
use ridgeline_wire::served::FileCount;
use ridgeline_wire::{Answer, Priority, Refusal, Waiter};
use ridgeline_witness::Witness;
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::children::{self, Children};
use crate::folder::Folder;
use crate::limits::{
    BORROW_PAUSE, FLIGHT_TIME_MAX, LATE_REPLIES_MAX, WITHDRAWALS_PAUSE, nonces_max,
};
use crate::metrics::{self, Metrics};
use crate::names::Names;
use crate::published::Published;
use crate::saved::{self, Saved};
use crate::served::Unreported;
use crate::upstream::{Caller, Upstream};
use crate::{Borrowed, CatalogueCopy, Lease, Pace, Rounds, Scope, View, compactions, driver};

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

    /// The catalogue has lost entries, after damage, a restore of the registry or a long absence, and fills again.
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
    pub folder: Folder,
    pub names: Names,
    pub upstream: Upstream,
    pub rounds: Mutex<Rounds<Joined>>,
    /// Tells the driver that `rounds` has something new.
    pub poke: Notify,
    /// See [`LATE_REPLIES_MAX`].
    pub late_replies: Semaphore,
    pub published: Published,
    pub children: Children,
    /// Only an origin has one.
    pub witness: Option<Witness>,
    /// Replicas that have called this origin, and that it may not know of.
    pub newcomers: Mutex<BTreeMap<Label, Member>>,
    pub unreported: Unreported,
    pub metrics: Metrics,
    pub stopping: CancellationToken,
    /// See [`crate::eras::take_stop`].
    pub was_stopped: bool,
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl fmt::Debug for Shared {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Follower({})", self.me.id)
    }
}

impl Shared {
    /// Waits until the catalogue is behind, for `pause` at least, and gives the view that shows it.
    pub async fn until_behind(&self, caller: &mut Caller, pause: Duration) -> Arc<View> {
        sleep(pause).await;
        loop {
            match self.published.view() {
                Some(view) if self.names.completeness.lock().is_behind(view.drawn) => return view,
                Some(view) if lease_now() < view.drawn + LEASE => {
                    caller.stand_by(&self.upstream).await;
                }
                _ => sleep(WITHDRAWALS_PAUSE).await,
            }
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
        match crate::unseated::read(data_dir, &saved.anchor) {
            Ok(replicas) => lease.stored_replicas = replicas,
            Err(error) => tracing::warn!("{error}; learning the replicas' records again"),
        }
        let mut rounds = Rounds::new(lease, Pace::of(me.role), random_bytes());
        let upstream = Upstream::new(identity.clone(), seeds);
        rounds.set_parents(upstream.with_seeds(saved.parents.clone()));
        upstream.follow(rounds.route());
        let mut witness = None;
        if me.role == Role::Origin {
            let metrics =
                ridgeline_witness::Metrics::register(metrics.sub_registry_with_prefix("witness"));
            witness = Some(Witness::open(identity.clone(), data_dir, metrics)?);
        }
        let published = Published::new(rounds.lease.permits().clone());
        if me.role == Role::Core {
            // A replica that recovers the registry asks what it has heard.
            published.admit(rounds.route().parents().iter().map(SocketAddr::ip));
        }
        let was_stopped = crate::eras::take_stop(data_dir)?;
        Ok(Self(Arc::new_cyclic(|shared| Shared {
            was_stopped,
            witness,
            me: me.clone(),
            identity: identity.clone(),
            names: Names::new(me.role, saved.era, catalogue, compaction),
            folder: Folder::new(data_dir, saved),
            upstream,
            published,
            rounds: Mutex::new(rounds),
            poke: Notify::new(),
            late_replies: Semaphore::new(LATE_REPLIES_MAX),
            children: Children::default(),
            newcomers: Mutex::default(),
            unreported: Unreported::default(),
            metrics: metrics::register(metrics, shared.clone()),
            stopping: CancellationToken::new(),
            thread: Mutex::default(),
        })))
    }

    /// See [`Lease::require`].
    pub fn require(&self, seating: &SignedSeating) {
        let has_saved_parents = !self.0.folder.saved.lock().parents.is_empty();
        let mut rounds = self.0.rounds.lock();
        rounds.lease.require(seating);
        if rounds.lease.mark().is_none() || !has_saved_parents {
            // It has only its seeds so far, and the registry may be down.
            driver::choose_parents(&self.0, &mut rounds, &Tables::default());
        }
        if let Some(witness) = &self.0.witness {
            witness.expect(seating);
        }
    }

    /// The latest seating that it has heard of. The registry may not have it in force.
    pub fn latest_seating(&self) -> Option<SignedSeating> {
        self.0.rounds.lock().lease.seats.latest().cloned()
    }

    /// Takes note of a replica that has shown its credential. An origin calls it if no other answers.
    pub fn meet_replica(&self, replica: &Member) {
        if self.view().is_none_or(|view| view.tables.admits(replica)) {
            self.0.newcomers.lock().insert(replica.id.clone(), replica.clone());
        }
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
        self.0.folder.leaving.cancel();
        saved::save(&self.0);
        self.0.folder.leave();
        crate::served::backlog::forget(&self.0);
    }

    /// Stops following and syncs the catalogue. Blocks until that is done.
    pub fn stop(&self) {
        self.0.stopping.cancel();
        if let Some(thread) = self.0.thread.lock().take() {
            // A panic there has been printed already.
            if thread.join().is_ok() {
                crate::eras::note_stop(&self.0);
            }
        }
    }

    /// What is wrong with the data folder, if its syncs have long failed or hung.
    pub fn disk_fault(&self, now: Time) -> Option<String> {
        self.0.folder.unsaved.lock().as_ref()?.fault(now)
    }

    /// How far the registry is known to have got, also from before this node's start.
    pub fn mark(&self) -> Option<crate::Mark> {
        self.0.rounds.lock().lease.mark()
    }

    /// An origin's witness.
    pub fn witness(&self) -> Option<&Witness> {
        self.0.witness.as_ref()
    }

    /// See [`Witness::is_starting`].
    pub fn is_witness_starting(&self) -> bool {
        let seating = self.view().and_then(|view| view.seating.clone());
        self.0
            .witness
            .as_ref()
            .zip(seating)
            .is_some_and(|(witness, seating)| witness.is_starting(&seating))
    }

    /// The node's key and credential.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// The newest state known, however old that is.
    pub fn view(&self) -> Option<Arc<View>> {
        self.0.published.view()
    }

    /// Changes with every round.
    pub fn watch(&self) -> watch::Receiver<Option<Arc<View>>> {
        self.0.published.watch()
    }

    /// The newest of the last few versions of the tables that `wanted` accepts. Takes no lock.
    pub fn recent_view(&self, wanted: impl Fn(&View) -> bool) -> Option<Arc<View>> {
        self.0.published.recent_view(wanted)
    }

    /// Waits for the first round after a start.
    pub async fn first_view(&self) -> Arc<View> {
        self.0.published.view_since(Time::ZERO).await
    }

    /// Whether the lease holds. `now` is a recent [`Time::now`]. Reads the wall clock, and takes no
    /// lock.
    pub fn leased(&self, now: Time) -> bool {
        self.0.published.permits().leased(now.counting_pauses())
    }

    /// Whether the lease holds and `key` is valid; see [`crate::Permits::granted`]. Takes no lock.
    pub fn may_use(&self, now: Time, key: KeyId) -> Result<(), Refusal> {
        self.0.published.permits().granted(now.counting_pauses(), key).map(drop)
    }

    /// Like [`Follower::may_use`], and gives the key.
    pub fn granted(&self, now: Time, key: KeyId) -> Result<GrantedKey, Refusal> {
        self.0.published.permits().granted(now.counting_pauses(), key).cloned()
    }

    /// The mirrors in force at the last round. Takes no lock.
    pub fn mirrors(&self) -> Mirrors {
        self.0.published.permits().mirrors().clone()
    }

    /// The local copy of the catalogue. Trust it only up to [`Follower::applied`].
    pub fn catalogue(&self) -> &CatalogueCopy {
        &self.0.names.catalogue
    }

    /// For an origin: says how far it has read the catalogue, so that no compaction drops what it has
    /// yet to read. If one already has, the catalogue is fetched again, whole.
    pub fn keep_entries_from(&self, position: u64) {
        self.0.names.needed_from.store(position, Ordering::Relaxed);
    }

    /// Takes what an edge has served of each file, to be reported to the registry.
    pub fn count_served(&self, served: Vec<(Arc<ridgeline_proof::BoundFile>, FileCount)>) {
        self.0.unreported.add_files(served);
    }

    /// Proves that the entry at `position` is overtaken, if a compaction says so.
    pub fn prove_gap(&self, position: u64) -> Option<GapProof> {
        self.0.names.compaction.load().as_ref()?.prove(position)
    }

    /// How many entries are known to be the registry's and have been seen by the observer.
    ///
    /// It falls to zero before the catalogue is emptied, so to call a name absent, check this both
    /// before and after the look-up.
    pub fn applied(&self) -> u64 {
        self.0.names.applied()
    }

    /// The catalogue has every entry that was acknowledged before this time, which is on the clock of
    /// [`Time::counting_pauses`]. `None` until it catches up after a start, or after it was emptied.
    /// Takes no lock.
    pub fn complete_as_of(&self) -> Option<Time> {
        self.0.names.complete_as_of()
    }

    /// Whether that time is less than a [`LEASE`] before `now`, a recent [`Time::now`]. If so, the
    /// catalogue lists no name that was retired longer ago.
    pub fn is_current(&self, now: Time) -> bool {
        self.complete_as_of().is_some_and(|then| now.counting_pauses() < then + LEASE)
    }

    /// Whether each name that was withdrawn over a [`LEASE`] before `now` is so in the catalogue, or is
    /// one that it [will withdraw](Follower::will_withdraw). Takes no lock.
    pub fn knows_withdrawals(&self, now: Time) -> bool {
        self.0.names.withdrawals_as_of().is_some_and(|then| now.counting_pauses() < then + LEASE)
    }

    /// Whether an edge has heard that an entry which it has yet to apply withdraws this name. Ask before
    /// looking the name up. Takes a lock only while there is some such name.
    pub fn will_withdraw(&self, name: NameId) -> bool {
        self.0.names.will_withdraw(name)
    }

    /// A count that rises just after [`Follower::will_withdraw`] has become true of a name.
    pub fn withdrawals_foreseen(&self) -> u64 {
        self.0.names.withdrawals_foreseen.load(Ordering::Acquire)
    }

    /// Has a relay that is behind fetch a name's latest binding ahead of its pages, proved against a recent
    /// bulletin's catalogue of `size` entries, or else against the latest. It has one at position `known`.
    pub fn borrow(&self, name: NameId, known: u64, size: Option<u64>) {
        let mut completeness = self.0.names.completeness.lock();
        if !completeness.will_withdraw(name.into()) {
            completeness.loans.want((name, known), size);
        }
    }

    /// What came of that, unless a later entry withdraws the name. With a `size`, that is known of
    /// every entry up to it. Ask before looking the name up, and believe it only if the catalogue has a
    /// binding that is no later. Takes a lock only while something is borrowed.
    pub fn borrowed(&self, name: NameId, size: Option<u64>) -> Option<Borrowed> {
        self.0.names.borrowed(name, size)
    }

    /// Whether entries that have yet to come may sign this revoked key's names again, while it was
    /// known to be valid less than a [`LEASE`] ago.
    pub fn may_be_replaced(&self, now: Time, key: KeyId) -> bool {
        self.0.published.permits().was_lately_valid(now.counting_pauses(), key) && !self.caught_up()
    }

    /// Whether the catalogue has been emptied and has yet to catch up, so that it may lack names
    /// that it had when [`Follower::fresh`] returned.
    pub fn is_refilling(&self) -> bool {
        self.0.names.refilling.load(Ordering::Acquire)
    }

    /// Whether the catalogue has lately been damaged again after it was fetched anew.
    pub fn damage_recurs(&self, now: Time) -> bool {
        self.0.names.damage.lock().recurs(now)
    }

    /// Whether the lease holds and the catalogue is as long as the latest bulletin says.
    pub fn caught_up(&self) -> bool {
        let whole = |view: Arc<View>| self.applied() >= view.acknowledged.size;
        self.leased(Time::now()) && self.view().is_some_and(whole)
    }

    /// A view from a round that began after this call, with the catalogue applied up to it. What
    /// it lacks was not acknowledged before the call. Many calls share one round.
    pub async fn catch_up(&self) -> Arc<View> {
        let view = self.next_view().await;
        self.0.names.until_applied(view.acknowledged.size).await;
        view
    }

    /// The same, but it is enough to know which names the missing entries [will
    /// withdraw](Follower::will_withdraw).
    pub async fn foresee(&self) {
        let size = self.next_view().await.acknowledged.size;
        while !self.0.names.completeness.lock().foresees(size) {
            sleep(BORROW_PAUSE).await;
        }
    }

    async fn next_view(&self) -> Arc<View> {
        let asked = lease_now();
        if self.0.rounds.lock().hurry(Scope::Full) {
            self.0.poke.notify_one();
        }
        self.0.published.view_since(asked).await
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

    /// Answers a link for rounds, pages or the witness until it ends.
    pub async fn serve(&self, link: Link) {
        self.0.stopping.run_until_cancelled(children::serve(&self.0, link)).await;
    }

    /// Every key that it knows to be revoked, and the signed revocations that it has stored.
    pub async fn revocations(&self) -> (Vec<KeyId>, Vec<Signed<Revocation>>) {
        let stored = crate::revocations::stored(&self.0).await;
        let keys = self.0.rounds.lock().lease.revoked().iter().copied().collect();
        (keys, stored.into_values().collect())
    }

    /// Whether a core's [mark](Self::mark) covers all that it has passed on, which after a crash it may not.
    pub fn is_mark_whole(&self) -> bool {
        crate::eras::is_mark_whole(&self.0)
    }

    /// Answers a replica whose era waits for this core's word that it knows of nothing lost.
    pub async fn vouch_for_era(&self, replica: &Member) {
        if let Err(error) = crate::eras::vouch(&self.0, replica).await {
            tracing::debug!(%error, "cannot answer for the registry's era");
        }
    }

    /// Admits the addresses of members that are not expelled, and before the first round only witnesses, or a core's parents.
    pub fn admission(&self) -> Admission {
        let shared = self.0.clone();
        Admission::members(move |ip| {
            let is_peer = |witness: &Witness| witness.is_peer(ip.to_canonical());
            shared.published.is_member(ip) || shared.witness.as_ref().is_some_and(is_peer)
        })
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_control::Credential;
    use ridgeline_proof::Seating;
    use ridgeline_proof::testing::{member, operator, replica, secret};

    use super::*;
    use crate::Mark;

    /// A node saves its mark before it first saves its parents, and may be killed between the two.
    #[test]
    fn a_core_that_saved_no_parents_knows_the_witnessing_origins() {
        let core = member("core-0", Role::Core, ([127, 0, 0, 1], 2).into());
        let origin = member("origin-0", Role::Origin, ([127, 0, 0, 1], 3).into());
        let members = [replica(0), replica(1), replica(2), origin.clone()];
        let seating = Seating::of(None, 1, &members).with_witnesses(&members, None);
        let folder = tempfile::tempdir().unwrap();
        let mark = Some(Mark { era: 1, sequence: 1, catalogue_size: 0, replicas: 0 });
        let (mut saved, _) = Saved::open(folder.path(), operator().public()).unwrap();
        saved.update(folder.path(), |saved| Saved { mark, ..saved }).unwrap();

        let credential = Credential::Node(operator().sign(&core));
        let identity = Identity::new(operator().public(), secret("core-0"), credential);
        let seeds = vec![replica(0).addresses.control];
        let follower =
            Follower::open(identity.unwrap(), folder.path(), seeds, &mut Registry::default());
        let follower = follower.unwrap();
        follower.require(&SignedSeating::sign(&operator(), seating));
        assert!(follower.0.rounds.lock().route().parents().contains(&origin.addresses.control));
    }
}
