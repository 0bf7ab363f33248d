//! The rules that keep Raft safe when a replica comes back with an empty or old disk. No I/O.
//!
//! Raft counts on a replica to remember the entries it acknowledged and the votes it gave. These
//! rules follow the crash vectors of Michael, Ports, Sharma and Szekeres, "Recovering Shared
//! Objects Without Stable Storage" (DISC 2017):
//!
//! 1. A replica that may have forgotten something takes a new [`Incarnation`], and announces it
//!    while it asks the others for their vote and last entry. [`Answers`] says when it has enough.
//! 2. Every reply carries the [`Incarnations`] that its sender knows.
//! 3. A leader or candidate never combines a reply that knows of a new incarnation with one from
//!    the incarnation before. [`Tally`] checks this.
//!
//! Take a majority that includes a forgotten reply. One of its other members also answered the
//! starting replica. If it joined the majority first, its answer held the entry or the vote. If it
//! joined later, its reply named the new incarnation, and the majority was never counted.

#[cfg(test)]
mod model;
#[cfg(test)]
mod voters_model;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// A span of one replica's life in which it forgot nothing. Later ones compare greater.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Incarnation {
    number: u64,
    /// Random, because a replica that has lost its disk may pick the same number twice.
    draw: u64,
}

impl From<[u64; 2]> for Incarnation {
    fn from([number, draw]: [u64; 2]) -> Self {
        Self { number, draw }
    }
}

impl From<Incarnation> for [u64; 2] {
    fn from(incarnation: Incarnation) -> Self {
        [incarnation.number, incarnation.draw]
    }
}

/// The latest incarnation known of each replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Incarnations<Id: Ord>(BTreeMap<Id, Incarnation>);

impl<Id: Ord + Clone> Incarnations<Id> {
    pub(crate) fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (id, &incarnation) in &other.0 {
            if self.0.get(id).is_none_or(|&known| known < incarnation) {
                self.0.insert(id.clone(), incarnation);
            }
        }
    }

    /// Adds an incarnation of `id` that is later than any known, and returns it.
    pub(crate) fn begin(&mut self, id: &Id, draw: u64) -> Incarnation {
        self.begin_from(0, id, draw)
    }

    /// The same, with at least this `number`.
    pub(crate) fn begin_from(&mut self, number: u64, id: &Id, draw: u64) -> Incarnation {
        let latest = self.0.entry(id.clone()).or_default();
        *latest = Incarnation { number: latest.number.saturating_add(1).max(number), draw };
        *latest
    }

    pub(crate) fn latest(&self, id: &Id) -> Incarnation {
        self.0.get(id).copied().unwrap_or_default()
    }

    /// Whether a later incarnation of `id` is known.
    pub(crate) fn has_ended(&self, id: &Id, incarnation: Incarnation) -> bool {
        self.latest(id) > incarnation
    }
}

/// One replica's answer to a starting one. `T` says how far it has got.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Answer<T> {
    pub(crate) incarnation: Incarnation,
    /// It holds everything that was committed with its help, in any incarnation.
    pub(crate) remembers: bool,
    pub(crate) progress: T,
}

/// The answers that a starting replica has collected, its own included.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Answers<Id, T>(BTreeMap<Id, Answer<T>>);

impl<Id: Ord + Clone, T> Answers<Id, T> {
    pub(crate) fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Adds an answer, and drops those whose senders have lost their memory since: they may have
    /// forgotten our announcement too. `known` must include what came with the answer.
    pub(crate) fn add(&mut self, known: &Incarnations<Id>, from: Id, answer: Answer<T>) {
        self.0.insert(from, answer);
        self.0.retain(|id, answer| !known.has_ended(id, answer.incarnation));
    }

    pub(crate) fn get(&self, id: &Id) -> Option<&Answer<T>> {
        self.0.get(id)
    }

    pub(crate) fn progress(&self) -> impl Iterator<Item = &T> {
        self.0.values().map(|answer| &answer.progress)
    }

    /// Whether a majority of `voters` has answered, has state, and remembers.
    pub(crate) fn have_witnesses(
        &self,
        voters: &BTreeSet<Id>,
        has_state: impl Fn(&T) -> bool,
    ) -> bool {
        let is_witness = |answer: &Answer<T>| answer.remembers && has_state(&answer.progress);
        2 * voters.iter().filter(|id| self.get(id).is_some_and(is_witness)).count() > voters.len()
    }

    /// Whether the answers hold everything that was committed while these were the `voters`, and
    /// the change to the next voters if there was one. `reach` is the end of a replica's log, or
    /// `None` if it has no state.
    ///
    /// They do if a majority has answered and remembers. Otherwise the voters may be former ones,
    /// of which most have forgotten that. Only a minority of the replicas may have lost data, so it
    /// takes an answer from the whole `roll`. That lets a whole group start.
    ///
    /// Not even one may be silent. If it took the place of a voter that was drained, old disks on
    /// that voter and one other look just as if it had never been installed.
    pub(crate) fn cover<P: Ord>(
        &self,
        voters: &BTreeSet<Id>,
        roll: &Roll<Id>,
        reach: impl Fn(&T) -> Option<P>,
    ) -> bool {
        if self.have_witnesses(voters, |progress| reach(progress).is_some()) {
            return true;
        }
        let reach = |id: &Id| reach(&self.get(id)?.progress);
        let has_answered = |id: &Id| self.get(id).is_some();
        let others: Vec<_> =
            roll.admitted.union(&roll.rumoured).filter(|id| !voters.contains(id)).collect();
        let all_have_answered = voters.iter().chain(others.iter().copied()).all(has_answered);
        match voters.first() {
            // Its disk may predate every other replica, so it needs the word of one that its disk
            // knows or that has state. And what a learner has beyond its log may be committed.
            Some(only) if voters.len() == 1 => {
                all_have_answered
                    && others.iter().any(|id| roll.admitted.contains(id) || reach(id).is_some())
                    && others.iter().all(|id| reach(id) <= reach(only))
            }
            _ => all_have_answered,
        }
    }
}

/// The replicas that a starting one knows of, but for those that are expelled.
pub(crate) struct Roll<Id> {
    /// Named by the state that it has, or has heard of.
    pub(crate) admitted: BTreeSet<Id>,
    /// Named by its seeds, or by their own calls.
    pub(crate) rumoured: BTreeSet<Id>,
}

/// What a leader or candidate may do with a reply that grants its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Counts,
    /// The sender has lost its memory since. Drop the reply.
    Stale,
    /// Raft has already counted a reply that may be forgotten, and cannot take it back. The term
    /// must be given up.
    Spoiled,
}

/// The replies that Raft has counted in one term or campaign. `P` is a position in the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Tally<Id, P>(BTreeMap<Id, (Incarnation, P)>);

impl<Id: Ord + Clone, P: Ord + Clone> Tally<Id, P> {
    pub(crate) fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Judges a reply that says `from` has `reached` a position. `known` must include what came
    /// with it. Replies about what `is_decided` no longer matter, so a restart costs no election
    /// unless it leaves an entry waiting for its majority.
    pub(crate) fn count(
        &mut self,
        known: &Incarnations<Id>,
        (from, incarnation): (&Id, Incarnation),
        reached: P,
        is_decided: impl Fn(&P) -> bool,
    ) -> Verdict {
        if known.has_ended(from, incarnation) {
            return Verdict::Stale;
        }
        self.0.retain(|_, (_, reached)| !is_decided(reached));
        if self.0.iter().any(|(id, &(counted, _))| known.has_ended(id, counted)) {
            return Verdict::Spoiled;
        }
        if self.0.get(from).is_none_or(|(_, before)| *before < reached) {
            self.0.insert(from.clone(), (incarnation, reached));
        }
        Verdict::Counts
    }
}
