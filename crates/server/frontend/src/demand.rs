//! How many players have lately wanted each name, for `Ask::Demand`. It has no socket and no clock.
//!
//! The table has a fixed size, so a false name costs no state. A name that finds its place taken wears the
//! holder's count down by one, and gets the place once none is left. So the hottest name keeps it.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use ridgeline_proof::{NameId, Time};
use ridgeline_wire::DEMAND_COUNTED_FOR;

use crate::limits::DEMAND_PLACES;

pub(crate) struct Demand {
    places: Box<[Place]>,
    /// It is secret, so that nobody can aim at another name's place.
    hasher: RandomState,
}

#[derive(Clone, Copy, Default)]
struct Place {
    tag: u32,
    /// The number of a period that is half as long as an ask counts.
    period: u32,
    /// The asks in that period, and in the one before.
    counts: [u8; 2],
}

impl Place {
    fn at(self, now: Time) -> Self {
        let period = (now.as_nanos() / (DEMAND_COUNTED_FOR / 2).as_nanos() as u64) as u32;
        match period.saturating_sub(self.period) {
            0 => self,
            1 => Self { period, counts: [0, self.counts[0]], ..self },
            _ => Self { period, counts: [0, 0], ..self },
        }
    }

    fn total(self) -> u8 {
        self.counts[0].saturating_add(self.counts[1])
    }
}

impl Default for Demand {
    fn default() -> Self {
        Self {
            places: vec![Place::default(); DEMAND_PLACES].into(),
            hasher: RandomState::default(),
        }
    }
}

impl Demand {
    /// The asks for `name` that still count.
    pub fn of(&self, now: Time, name: NameId) -> u8 {
        let (index, tag) = self.locate(name);
        let place = self.places[index].at(now);
        if place.tag == tag { place.total() } else { 0 }
    }

    pub fn add(&mut self, now: Time, name: NameId) {
        let (index, tag) = self.locate(name);
        let mut place = self.places[index].at(now);
        if place.tag != tag
            && let Some(oldest) = place.counts.iter_mut().rfind(|count| **count > 0)
        {
            *oldest -= 1;
        }
        if place.tag == tag || place.total() == 0 {
            place.tag = tag;
            place.counts[0] = place.counts[0].saturating_add(1);
        }
        self.places[index] = place;
    }

    fn locate(&self, name: NameId) -> (usize, u32) {
        let hash = self.hasher.hash_one(name);
        (hash as usize % self.places.len(), (hash >> 32) as u32)
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Hash;

    use super::*;

    fn name(number: usize) -> NameId {
        NameId(Hash::of(&number.to_be_bytes()).0)
    }

    #[test]
    fn an_ask_counts_for_half_of_the_stated_time_at_least_and_never_for_longer() {
        for tenths in 0..20 {
            let mut demand = Demand::default();
            let asked = Time::ZERO + DEMAND_COUNTED_FOR * tenths / 10;
            for _ in 0..300 {
                demand.add(asked, name(0));
            }
            assert_eq!(demand.of(asked + DEMAND_COUNTED_FOR / 2, name(0)), u8::MAX);
            assert_eq!(demand.of(asked + DEMAND_COUNTED_FOR, name(0)), 0);
        }
    }

    #[test]
    fn a_sweep_of_other_names_neither_hides_a_hot_one_nor_seems_hot() {
        let mut demand = Demand::default();
        for _ in 0..50 {
            demand.add(Time::ZERO, name(0));
        }
        for number in 1..2 * DEMAND_PLACES {
            demand.add(Time::ZERO, name(number));
        }
        assert!(demand.of(Time::ZERO, name(0)) >= 25);
        assert!((1..1000).all(|number| demand.of(Time::ZERO, name(number)) <= 1));
    }
}
