//! The handle that a replica or an origin uses.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fmt, io};

use parking_lot::Mutex;
use ridgeline_control::Identity;
use ridgeline_proof::{
    Bulletin, KeyId, KeyRow, Member, PublicKey, Rank, SignedSeating, random_bytes,
};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Metrics;
use crate::calls::Contact;
use crate::head::State;
use crate::limits::URGENCY_MAX;
use crate::memory::Memory;
use crate::store::Store;

/// One node's witness. A node that the seating does not name gives no word, but can gather the others'.
pub struct Witness {
    pub(crate) identity: Identity,
    pub(crate) me: Member,
    /// Change it with [`Witness::update`].
    pub(crate) memory: Mutex<Memory>,
    changed: Notify,
    opened: Instant,
    /// Tells the gossip that there is something to fetch.
    pub(crate) is_behind: Notify,
    pub(crate) store: Arc<Mutex<Store>>,
    pub(crate) contacts: Mutex<BTreeMap<PublicKey, Contact>>,
    /// For each revocation that it was handed, what came of the last poll.
    pub(crate) revocations_taken: Mutex<BTreeMap<KeyId, Arc<tokio::sync::Mutex<crate::Spread>>>>,
    pub(crate) reaches_too_few: AtomicBool,
    pub(crate) metrics: Metrics,
}

impl fmt::Debug for Witness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Witness({})", self.me.id)
    }
}

impl Witness {
    /// The name of its folder inside a node's.
    pub const FOLDER: &str = "witness";

    /// Reads what it has stored. Follow it with [`Witness::run`].
    pub fn open(identity: Identity, data_dir: &Path, metrics: Metrics) -> io::Result<Self> {
        let me = identity.member().ok_or(io::Error::other("the credential is not a node's"))?;
        let folder = data_dir.join(Self::FOLDER);
        let (store, kept, tables) = Store::open(folder)?;
        Ok(Self {
            me: me.clone(),
            memory: Mutex::new(Memory::new(me.key, random_bytes(), kept, tables)),
            changed: Notify::new(),
            opened: Instant::now(),
            is_behind: Notify::new(),
            store: Arc::new(Mutex::new(store)),
            contacts: Mutex::default(),
            revocations_taken: Mutex::default(),
            reaches_too_few: AtomicBool::new(false),
            metrics,
            identity,
        })
    }

    /// Tells it whom to ask before it has heard of this seating. The caller has checked the signature.
    pub fn expect(&self, seating: &SignedSeating) {
        self.update(|memory| memory.expect(seating));
    }

    /// Takes a state whose endorsements the caller has checked.
    pub fn learn(&self, state: State) {
        self.update(|memory| memory.take(state.head, Some(state.tables)));
    }

    /// Takes note that the host has so many entries of this era's catalogue, and can pass them on.
    pub fn note_entries(&self, era: u64, size: u64) {
        self.update(|memory| memory.note_entries(era, size));
    }

    /// Takes note of the era and the last entry of the log that its origin has synced, if it has any.
    pub fn note_log(&self, end: Option<(u64, u64)>) {
        self.update(|memory| memory.log = end);
    }

    /// Whether a version that waits for no copy of the log has run on its folder last.
    pub fn follows_older_version(&self) -> bool {
        self.store.lock().was_of_older_version
    }

    /// Lets it hold states that its origin's copy of the log lacks, or ends that.
    pub fn excuse_from_log(&self, is_excused: bool) {
        self.update(|memory| memory.is_excused_from_log = is_excused);
    }

    /// The last entry that a copy of this era's log must have, so that it lacks nothing that has been
    /// acknowledged on this witness's word. `None` while it cannot tell.
    pub fn owed_entry(&self, era: u64) -> Option<u64> {
        self.memory.lock().owed_entry(era)
    }

    /// Waits until it holds a state of this era.
    pub async fn until_in_era(&self, era: u64) {
        let is_of_era =
            |memory: &Memory| memory.kept().head.as_ref().map(|it| it.bulletin.era) == Some(era);
        self.until(|memory| is_of_era(memory).then_some(())).await;
    }

    /// Whether it has forgotten no change that was acknowledged on its word.
    pub fn counts(&self) -> bool {
        self.memory.lock().counts()
    }

    /// That of the state which it holds, without nonces.
    pub fn held_bulletin(&self) -> Option<Bulletin> {
        self.memory.lock().kept().head.as_ref().map(|head| head.bulletin)
    }

    /// The latest seating that it knows to have been in force.
    pub fn seating_in_force(&self) -> Option<SignedSeating> {
        self.memory.lock().kept().head.as_ref().map(|head| head.seating().clone())
    }

    /// The row of each key whose revocation it has ever seen.
    pub fn revocations(&self) -> Vec<KeyRow> {
        self.memory.lock().kept().revocations.values().cloned().collect()
    }

    /// Whether `seating` names it, and it is about to count. Its host should not look healthy until then,
    /// or the operator would go on to the next node. That ends after a moment, since others may be down.
    pub fn is_starting(&self, seating: &SignedSeating) -> bool {
        self.opened.elapsed() < URGENCY_MAX
            && seating.witness_place(&self.me.key).is_some()
            && self.memory.lock().stored.counted_under.is_none()
    }

    /// Whether those that have answered it lately are too few to acknowledge a change.
    pub fn reaches_too_few(&self) -> bool {
        self.reaches_too_few.load(Ordering::Relaxed)
    }

    /// Whether it has seen a state that seats have endorsed.
    pub fn has_head(&self) -> bool {
        self.memory.lock().kept().head.is_some()
    }

    /// The latest state that it knows. The host may lack its entries.
    pub fn latest(&self) -> Option<State> {
        self.memory.lock().latest()
    }

    /// Waits until [`Witness::latest`] is another state than `known`.
    pub async fn later_than(&self, known: Option<&State>) -> State {
        let known = known.map(|state| state.head.position());
        self.until(|memory| memory.latest().filter(|state| Some(state.head.position()) != known))
            .await
    }

    /// Whether so many entries of this era are known to be acknowledged.
    pub fn has_acknowledged(&self, era: u64, size: u64) -> bool {
        let acknowledged = self.memory.lock().acknowledged();
        size == 0 || acknowledged.era == era && acknowledged.catalogue_size >= size
    }

    /// The latest seating under which something is known to have been acknowledged.
    pub fn settled(&self) -> Rank {
        self.memory.lock().kept().settled
    }

    /// The revocations that it holds, of keys that are valid in its state.
    pub fn unlogged_revocations(&self) -> Vec<KeyRow> {
        self.memory.lock().unlogged().cloned().collect()
    }

    /// Whether it has ever seen this key's revocation.
    pub fn is_revoked(&self, key: KeyId) -> bool {
        self.memory.lock().kept().revocations.contains_key(&key)
    }

    /// Whether another witness may call from this address. The host may have no table of members yet.
    pub fn is_peer(&self, address: IpAddr) -> bool {
        let memory = self.memory.lock();
        let state = memory.held();
        let mut witnesses = memory.seating().into_iter().flat_map(|seating| seating.witnesses());
        witnesses.any(|witness| {
            let row = state.as_ref().and_then(|state| state.tables.members.get(&witness.id));
            let mut sources = row.into_iter().flat_map(|row| row.addresses.sources());
            witness.address.ip() == address || sources.any(|source| source == address)
        })
    }

    pub(crate) fn update<T>(&self, change: impl FnOnce(&mut Memory) -> T) -> T {
        let mut memory = self.memory.lock();
        let seating =
            |memory: &Memory| memory.kept().head.as_ref().map(|head| head.position().rank);
        let before = seating(&memory);
        let outcome = change(&mut memory);
        if seating(&memory) != before {
            self.is_behind.notify_one();
        }
        drop(memory);
        self.changed.notify_waiters();
        outcome
    }

    pub(crate) async fn until<T>(&self, find: impl Fn(&Memory) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = find(&self.memory.lock()) {
                return found;
            }
            changed.await;
        }
    }
}
