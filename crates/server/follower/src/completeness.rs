//! How lately the catalogue had every entry of the registry's.
//!
//! A busy catalogue is never level with the newest bulletin, so this keeps the sizes of several.

use std::collections::VecDeque;

use ridgeline_proof::Time;
use ridgeline_proof::limits::LEASE;

#[derive(Debug, Default)]
pub(crate) struct Completeness {
    applied: u64,
    as_of: Option<Time>,
    /// The sizes that it has yet to reach, each with its bulletin's time. Oldest first.
    owed: VecDeque<(u64, Time)>,
}

impl Completeness {
    /// The catalogue has all that was acknowledged before this time.
    pub fn as_of(&self) -> Option<Time> {
        self.as_of
    }

    pub fn applied(&self) -> u64 {
        self.applied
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
            self.as_of = None;
        }
        self.applied = applied;
        self.settle();
    }

    fn settle(&mut self) {
        while let Some((_, drawn)) = self.owed.pop_front_if(|(size, _)| *size <= self.applied) {
            self.as_of = self.as_of.max(Some(drawn));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
