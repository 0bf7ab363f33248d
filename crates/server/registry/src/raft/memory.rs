//! What this replica can vouch for, and what it knows of the others' restarts.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::{Label, lab};
use serde::{Deserialize, Serialize};

use super::restarts::{Answer, Incarnation, Incarnations, Tally, Verdict};
use super::{Log, LogId, Vote};
use crate::state::State;

/// Goes with every request and reply between replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sender {
    pub(super) incarnation: Incarnation,
    pub(super) known: Incarnations<Label>,
}

/// Applies the rules of [`super::restarts`] to a running replica.
pub(crate) struct Memory {
    me: Label,
    log: Log,
    state: Arc<State>,
    own: Mutex<Own>,
    /// For the latest campaign or term in which this replica got a reply.
    tally: Mutex<Option<Counted>>,
}

type Counted = (Vote, Tally<Label, Option<LogId>>);

struct Own {
    incarnation: Incarnation,
    remembers: bool,
    floor: Option<LogId>,
}

impl Memory {
    pub(crate) fn new(me: Label, log: Log, state: Arc<State>) -> Self {
        // The seal covers the log alone.
        let sealed = log.sealed().filter(|_| state.ledger().applied.is_some());
        let own = Own { incarnation: sealed.unwrap_or_default(), remembers: true, floor: None };
        let memory = Self { me, log, state, own: Mutex::new(own), tally: Mutex::default() };
        if sealed.is_none() {
            memory.begin_anew();
        }
        memory
    }

    pub(super) fn log(&self) -> Log {
        self.log.clone()
    }

    /// Whether this replica holds everything that was committed with its help.
    pub(crate) fn remembers(&self) -> bool {
        self.own.lock().remembers
    }

    /// While this is set, the replica votes for no log that ends before it.
    pub(crate) fn floor(&self) -> Option<LogId> {
        self.own.lock().floor.clone()
    }

    pub(super) fn set_floor(&self, floor: Option<LogId>) {
        self.own.lock().floor = floor;
    }

    /// Gives up all claim to remember, and takes a new incarnation.
    pub(super) fn begin_anew(&self) {
        self.log.seal(None);
        let incarnation = self.next_incarnation();
        *self.own.lock() = Own { incarnation, remembers: false, floor: None };
    }

    /// Makes up an incarnation to announce. Replies do not use it before [`Memory::adopt`].
    pub(super) fn next_incarnation(&self) -> Incarnation {
        let mut known = self.log.incarnations();
        let next = known.begin(&self.me, fastrand::u64(..));
        self.log.learn(&known);
        next
    }

    pub(super) fn adopt(&self, incarnation: Incarnation) {
        let mut own = self.own.lock();
        own.incarnation = incarnation;
        self.log.seal(own.remembers.then_some(incarnation));
    }

    /// Call this once the log has reached the floor.
    pub(super) fn caught_up(&self) {
        let mut own = self.own.lock();
        (own.remembers, own.floor) = (true, None);
        self.log.seal(Some(own.incarnation));
    }

    /// Whether another replica knows a later incarnation of this one.
    pub(super) fn is_outdated(&self) -> bool {
        let Sender { incarnation, known } = self.sender();
        known.has_ended(&self.me, incarnation)
    }

    pub(super) fn sender(&self) -> Sender {
        Sender { incarnation: self.own.lock().incarnation, known: self.log.incarnations() }
    }

    pub(super) fn hear(&self, sender: &Sender) {
        self.log.learn(&sender.known);
    }

    /// Answers a starting replica, once its announcement is on disk.
    pub(super) async fn answer<T>(&self, progress: impl FnOnce() -> T) -> io::Result<Answer<T>> {
        self.log.sync_incarnations().await?;
        let Own { incarnation, remembers, .. } = *self.own.lock();
        Ok(Answer { incarnation, remembers, progress: progress() })
    }

    /// Judges a reply that grants `vote`. For a leader, it also says how far the sender's log is.
    pub(super) fn count(
        &self,
        vote: &Vote,
        from: (&Label, Incarnation),
        reached: Option<LogId>,
    ) -> Verdict {
        if lab::planted("count-forgotten-replies") {
            return Verdict::Counts;
        }
        let mut latest = self.tally.lock();
        latest.take_if(|(counted, _)| *counted < *vote);
        let (counted, tally) = latest.get_or_insert_with(|| (vote.clone(), Tally::new()));
        if counted != vote {
            return Verdict::Stale;
        }
        let ledger = self.state.ledger();
        let is_decided = |reached: &Option<LogId>| vote.committed && *reached <= ledger.applied;
        tally.count(&self.log.incarnations(), from, reached, is_decided)
    }
}
