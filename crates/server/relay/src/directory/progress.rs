//! Whether the catalogue keeps up. One that does not lacks new names, and still has retired ones.

use ridgeline_proof::Time;

use crate::limits::BEHIND_MAX;

/// How far a catalogue is behind the registry's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lag {
    /// No further than after any publish.
    None,
    /// It has long lacked some entries, but is growing, as after a very large publish.
    Long,
    /// It has long lacked some, and has not grown: its disk is full, or no parent gives them.
    Stuck,
    /// A read of it has not returned.
    Hung,
}

#[derive(Default)]
pub(super) struct Progress {
    applied: u64,
    grew_at: Time,
    /// A size that it has yet to reach, and since when.
    owed: Option<(u64, Time)>,
}

impl Progress {
    /// Takes the entries that are applied, and those that the latest bulletin names.
    pub fn observe(&mut self, now: Time, applied: u64, size: u64) -> Lag {
        if std::mem::replace(&mut self.applied, applied) != applied {
            self.grew_at = now;
        }
        // A restored registry may have fewer entries than were owed.
        let owed = self.owed.filter(|(owed, _)| applied < size.min(*owed));
        self.owed = owed.or((applied < size).then_some((size, now)));
        match self.owed {
            Some((_, since)) if now - since.max(self.grew_at) >= BEHIND_MAX => Lag::Stuck,
            Some((_, since)) if now - since >= BEHIND_MAX => Lag::Long,
            _ => Lag::None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The lag after each (second, applied, size).
    fn lags<const N: usize>(steps: [(u64, u64, u64); N]) -> [Lag; N] {
        let mut progress = Progress::default();
        steps.map(|(second, applied, size)| {
            progress.observe(Time::ZERO + Duration::from_secs(second), applied, size)
        })
    }

    #[test]
    fn steady_publishing_is_no_lag() {
        assert_eq!(lags([(0, 0, 5), (6, 5, 9), (12, 9, 14), (18, 14, 20)]), [Lag::None; 4]);
    }

    #[test]
    fn only_a_catalogue_that_does_not_grow_is_stuck() {
        let steps = [(0, 5, 5), (60, 5, 99), (69, 6, 99), (78, 6, 99), (79, 99, 99)];
        assert_eq!(lags(steps), [Lag::None, Lag::None, Lag::Long, Lag::Stuck, Lag::None]);
    }
}
