//! Tells a disk that keeps damaging the catalogue from one that did so once.
//!
//! A small catalogue is fetched again in milliseconds, so its state between two failed reads looks sound.

use ridgeline_proof::Time;

use crate::limits::DAMAGE_MEMORY;

/// When the catalogue was last found damaged, and the time before that.
#[derive(Default)]
pub(crate) struct Damage {
    latest: Option<Time>,
    previous: Option<Time>,
}

impl Damage {
    pub fn note(&mut self, now: Time) {
        self.previous = self.latest.replace(now);
    }

    pub fn recurs(&self, now: Time) -> bool {
        self.previous.is_some_and(|at| now < at + DAMAGE_MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_damage_counts_and_only_for_a_while() {
        let (mut damage, later) = (Damage::default(), Time::ZERO + DAMAGE_MEMORY);
        for now in [Time::ZERO, later] {
            damage.note(now);
            assert!(!damage.recurs(now));
        }
        damage.note(later);
        assert!(damage.recurs(later + DAMAGE_MEMORY / 2));
        assert!(!damage.recurs(later + DAMAGE_MEMORY));
    }
}
