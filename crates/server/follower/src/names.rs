//! The local copy of the catalogue, and how far it can be trusted.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use ridgeline_proof::catalogue::compaction::Compaction;
use ridgeline_proof::{NameId, Role, Time};
use tokio::sync::Notify;

use crate::completeness::Completeness;
use crate::damage::Damage;
use crate::{Borrowed, Catalogue, CatalogueCopy};

pub(crate) struct Names {
    pub catalogue: CatalogueCopy,
    /// The latest that is known, which is at least as late as the catalogue's own.
    pub compaction: ArcSwapOption<Compaction>,
    /// A copy of the saved era, whose lock is held across a sync.
    pub era: AtomicU64,
    pub refilling: AtomicBool,
    pub damage: Mutex<Damage>,
    /// See [`crate::Follower::keep_entries_from`].
    pub needed_from: AtomicU64,
    /// See [`crate::Follower::withdrawals_foreseen`].
    pub withdrawals_foreseen: AtomicU64,
    /// Change it with [`Names::update_completeness`].
    pub completeness: Mutex<Completeness>,
    /// Copies of what `completeness` says, for readers that take no lock. Zero is no time.
    applied: AtomicU64,
    complete_as_of: AtomicU64,
    withdrawals_as_of: AtomicU64,
    foresees_withdrawals: AtomicBool,
    has_borrowed: AtomicBool,
    applied_changed: Notify,
}

impl Names {
    pub fn new(role: Role, era: u64, catalogue: Catalogue, compaction: Option<Compaction>) -> Self {
        Self {
            catalogue: CatalogueCopy::new(catalogue),
            compaction: ArcSwapOption::from_pointee(compaction),
            era: AtomicU64::new(era),
            refilling: AtomicBool::new(false),
            damage: Mutex::default(),
            needed_from: AtomicU64::new(if role == Role::Origin { 0 } else { u64::MAX }),
            withdrawals_foreseen: AtomicU64::new(0),
            completeness: Mutex::default(),
            applied: AtomicU64::new(0),
            complete_as_of: AtomicU64::new(0),
            withdrawals_as_of: AtomicU64::new(0),
            foresees_withdrawals: AtomicBool::new(false),
            has_borrowed: AtomicBool::new(false),
            applied_changed: Notify::new(),
        }
    }

    pub fn applied(&self) -> u64 {
        self.applied.load(Ordering::Acquire)
    }

    pub fn complete_as_of(&self) -> Option<Time> {
        load_time(&self.complete_as_of)
    }

    pub fn withdrawals_as_of(&self) -> Option<Time> {
        load_time(&self.withdrawals_as_of)
    }

    pub fn will_withdraw(&self, name: NameId) -> bool {
        self.foresees_withdrawals.load(Ordering::Acquire)
            && self.completeness.lock().will_withdraw(name.into())
    }

    pub fn borrowed(&self, name: NameId, size: Option<u64>) -> Option<Borrowed> {
        if !self.has_borrowed.load(Ordering::Acquire) {
            return None;
        }
        let known = self.completeness.lock();
        let is_live = known.foresees(size.unwrap_or(0)) && !known.will_withdraw(name.into());
        known.loans.get(name, size).filter(|_| is_live)
    }

    pub fn set_applied(&self, size: u64) {
        self.update_completeness(|completeness| completeness.set_applied(size));
    }

    pub fn update_completeness(&self, update: impl FnOnce(&mut Completeness)) {
        let mut completeness = self.completeness.lock();
        update(&mut completeness);
        let size = completeness.applied();
        let nanos = |time: Option<Time>| time.map_or(0, Time::as_nanos);
        self.foresees_withdrawals.store(completeness.foresees_withdrawals(), Ordering::Release);
        self.has_borrowed.store(!completeness.loans.is_empty(), Ordering::Release);
        self.withdrawals_as_of.store(nanos(completeness.withdrawals_as_of()), Ordering::Release);
        self.complete_as_of.store(nanos(completeness.as_of()), Ordering::Release);
        if self.applied.swap(size, Ordering::AcqRel) != size {
            self.applied_changed.notify_waiters();
        }
    }

    /// Ends at the first change of [`Names::applied`] after this call.
    pub fn applied_changed(&self) -> impl Future<Output = ()> {
        self.applied_changed.notified()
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
}

fn load_time(nanos: &AtomicU64) -> Option<Time> {
    Some(nanos.load(Ordering::Acquire)).filter(|nanos| *nanos > 0).map(Time::from_nanos)
}
