//! How lately the catalogue had every entry of the registry's, and what those that it lacks withdraw.
//!
//! A busy catalogue is never level with the newest bulletin, so this keeps the sizes of several.

use std::collections::{HashMap, VecDeque};

use ridgeline_proof::Time;
use ridgeline_proof::catalogue::Head;
use ridgeline_proof::catalogue::withdrawals::{ShortId, Withdrawals};
use ridgeline_proof::limits::LEASE;

use crate::borrowed::Loans;
use crate::limits::{WITHDRAWALS_KEPT_MAX, WITHDRAWALS_LAG};

#[derive(Debug, Default)]
pub(crate) struct Completeness {
    applied: u64,
    as_of: Option<Time>,
    /// The sizes that it has yet to reach, each with its bulletin's time. Oldest first.
    owed: VecDeque<(u64, Time)>,
    /// The entries from `applied` up to this withdraw only names in `withdrawn`.
    foreseen: u64,
    /// Each with a size that the catalogue reaches only after that entry.
    withdrawn: HashMap<ShortId, u64>,
    /// Whether a replica has said that its catalogue begins with this one.
    is_vouched_for: bool,
    /// Whether it has been empty since the start.
    has_been_empty: bool,
    /// They are dropped once it is level.
    pub loans: Loans,
}

impl Completeness {
    /// The catalogue has all that was acknowledged before this time.
    pub fn as_of(&self) -> Option<Time> {
        self.as_of
    }

    pub fn applied(&self) -> u64 {
        self.applied
    }

    /// Every withdrawal that was acknowledged before this time is applied or foreseen.
    pub fn withdrawals_as_of(&self) -> Option<Time> {
        let foreseen = self.owed.iter().take_while(|(size, _)| *size <= self.foreseen).last();
        self.as_of.max(foreseen.map(|&(_, drawn)| drawn))
    }

    pub fn foresees_withdrawals(&self) -> bool {
        !self.withdrawn.is_empty()
    }

    /// Whether an entry that is not applied yet may withdraw this name.
    pub fn will_withdraw(&self, name: ShortId) -> bool {
        self.withdrawn.contains_key(&name)
    }

    /// Whether every withdrawal among the first `size` entries is applied or foreseen.
    pub fn foresees(&self, size: u64) -> bool {
        size <= self.foreseen
    }

    /// Whether the catalogue is far enough behind a bulletin from `drawn` to ask about what it lacks.
    /// One that fills from nothing has too little to serve, and too much to ask about.
    pub fn is_behind(&self, drawn: Time) -> bool {
        match self.as_of {
            Some(as_of) => as_of + WITHDRAWALS_LAG <= drawn,
            None => self.applied > 0 && !self.has_been_empty,
        }
    }

    /// The first entry of which nothing is known, if it is time to ask.
    pub fn unforeseen(&self, drawn: Time) -> Option<u64> {
        let has_room = self.withdrawn.len() < WITHDRAWALS_KEPT_MAX;
        (self.is_behind(drawn) && has_room).then_some(self.foreseen)
    }

    /// Takes the registry's word on entries of the catalogue's era, and says whether it did. `ours` is
    /// the catalogue's head when it asked. One that was read from disk may not be the registry's.
    pub fn foresee(&mut self, withdrawals: Withdrawals, ours: Head) -> bool {
        let Withdrawals { positions, root_before, names, .. } = withdrawals;
        let continues_ours = match ours.size == positions.start {
            true => ours.root == root_before,
            false => self.is_vouched_for || self.as_of.is_some(),
        };
        let is_filling = self.as_of.is_none() && self.has_been_empty;
        if !continues_ours || is_filling || !positions.contains(&self.foreseen) {
            return false;
        }
        self.withdrawn.extend(names.into_iter().map(|name| (name, positions.end)));
        (self.foreseen, self.is_vouched_for) = (positions.end, true);
        true
    }

    /// Takes a bulletin of the catalogue's era, whose nonce was drawn at `drawn`.
    pub fn heard(&mut self, size: u64, drawn: Time) {
        if self.owed.back().is_none_or(|&(_, last)| last < drawn) {
            self.owed.push_back((size, drawn));
        }
        self.settle();
        // Reaching one of these would show nothing that is still of use.
        while self.owed.pop_front_if(|(_, then)| drawn - *then > LEASE).is_some() {}
    }

    /// Takes the number of entries that are applied. A fall means that the catalogue is emptied.
    pub fn set_applied(&mut self, applied: u64) {
        if applied < self.applied {
            (self.as_of, self.foreseen, self.withdrawn) = Default::default();
            self.loans = Loans::default();
        }
        self.has_been_empty |= applied == 0;
        if applied > self.applied {
            self.withdrawn.retain(|_, size| *size > applied);
            self.withdrawn.shrink_to(2 * self.withdrawn.len());
        }
        (self.applied, self.foreseen) = (applied, self.foreseen.max(applied));
        self.settle();
    }

    fn settle(&mut self) {
        while let Some((_, drawn)) = self.owed.pop_front_if(|(size, _)| *size <= self.applied) {
            self.as_of = self.as_of.max(Some(drawn));
        }
        if self.owed.is_empty() {
            self.loans.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ridgeline_proof::Hash;
    use ridgeline_proof::testing::name;

    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn a_catalogue_that_is_never_level_is_as_recent_as_the_last_size_that_it_reached() {
        let mut it = Completeness::default();
        for second in 1..100 {
            it.heard(10 * second, at(second));
            it.set_applied((10 * second).saturating_sub(15));
            assert_eq!(it.as_of(), (second > 2).then(|| at(second - 2)));
        }
    }

    #[test]
    fn one_that_grows_without_reaching_a_bulletin_gets_no_newer() {
        let mut it = Completeness::default();
        it.set_applied(5);
        it.heard(5, at(1));
        for second in 2..100 {
            it.heard(1000 + second, at(second));
            it.set_applied(5 * second);
        }
        assert_eq!((it.as_of(), it.owed.len()), (Some(at(1)), 9));
    }

    #[test]
    fn withdrawals_are_known_as_far_as_they_are_foreseen_without_a_gap() {
        let (gone, head) = (name("/a/gone").id().into(), Head { size: 30, root: Hash::ZERO });
        let of = |positions, names| Withdrawals { head, positions, root_before: Hash::ZERO, names };
        let (mut it, ours) = (Completeness::default(), Head { size: 10, root: Hash::ZERO });
        it.set_applied(10);
        it.foresee(of(10..30, vec![]), Head { root: Hash([1; 32]), ..ours });
        [(10, 1), (20, 2), (30, 3)].into_iter().for_each(|(size, then)| it.heard(size, at(then)));
        it.foresee(of(11..30, vec![]), ours);
        assert_eq!((it.withdrawals_as_of(), it.unforeseen(at(3))), (Some(at(1)), Some(10)));

        it.foresee(of(10..25, vec![gone]), ours);
        assert_eq!((it.as_of(), it.withdrawals_as_of()), (Some(at(1)), Some(at(2))));
        it.set_applied(24);
        assert!(it.will_withdraw(gone));
        it.foresee(of(25..30, vec![]), ours);
        it.set_applied(25);
        assert_eq!((it.will_withdraw(gone), it.withdrawals_as_of()), (false, Some(at(3))));
        it.set_applied(0);
        assert_eq!((it.withdrawals_as_of(), it.unforeseen(at(3))), (None, None));
    }

    #[test]
    fn one_from_disk_is_served_from_only_once_a_replica_has_vouched_for_it() {
        let (ours, head) =
            (Head { size: 10, root: Hash::ZERO }, Head { size: 30, root: Hash::ZERO });
        let of =
            |positions, root_before| Withdrawals { head, positions, root_before, names: vec![] };
        let mut it = Completeness::default();
        it.heard(30, at(1));
        it.set_applied(10);
        assert_eq!(it.unforeseen(at(1)), Some(10));
        assert!(!it.foresee(of(10..30, Hash([1; 32])), ours));
        assert!(!it.foresee(of(9..30, Hash::ZERO), ours));
        assert_eq!(it.withdrawals_as_of(), None);
        assert!(it.foresee(of(10..20, Hash::ZERO), ours));
        assert!(it.foresee(of(20..30, Hash([2; 32])), ours));
        assert_eq!((it.as_of(), it.withdrawals_as_of()), (None, Some(at(1))));

        it.set_applied(0);
        it.set_applied(10);
        assert!(!it.foresee(of(10..30, Hash::ZERO), ours));
        assert_eq!((it.withdrawals_as_of(), it.unforeseen(at(1))), (None, None));
    }

    #[test]
    fn an_emptied_one_is_complete_only_once_it_has_filled_again() {
        let mut it = Completeness::default();
        it.heard(5, at(1));
        it.set_applied(5);
        it.set_applied(0);
        it.heard(5, at(2));
        assert_eq!(it.as_of(), None);
        it.set_applied(5);
        assert_eq!(it.as_of(), Some(at(2)));
    }
}
