//! Things that are due at set times, sorted only as far as the tick in which they fall.

use std::collections::VecDeque;
use std::time::Duration;

use ridgeline_proof::Time;

/// Items, by the tick in which they fall due.
pub struct Calendar<T> {
    tick: Duration,
    /// When the first of `ticks` ends.
    next: Time,
    ticks: VecDeque<Vec<T>>,
}

impl<T> Calendar<T> {
    /// An empty one, whose first tick begins `now`.
    pub fn new(now: Time, tick: Duration) -> Self {
        Self { tick, next: now + tick, ticks: VecDeque::from([Vec::new()]) }
    }

    /// When more can be due.
    pub fn next(&self) -> Time {
        self.next
    }

    /// An item that is overdue comes with the next tick.
    pub fn add(&mut self, due: Time, item: T) {
        let ahead = (due - self.next).as_nanos() as u64;
        let place = ahead.div_ceil(self.tick.as_nanos() as u64) as usize;
        if self.ticks.len() <= place {
            self.ticks.resize_with(place + 1, Vec::new);
        }
        self.ticks[place].push(item);
    }

    /// The items of the oldest tick that is over, in the order in which they were added.
    pub fn take(&mut self, now: Time) -> Option<impl Iterator<Item = T>> {
        if now < self.next {
            return None;
        }
        self.next += self.tick;
        self.ticks.rotate_left(1);
        Some(self.ticks.back_mut()?.drain(..))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_comes_early_or_more_than_a_tick_late() {
        let at = |millis| Time::ZERO + Duration::from_millis(millis);
        let mut calendar = Calendar::new(at(0), Duration::from_millis(10));
        for due in [35, 0, 10, 11, 31] {
            calendar.add(at(due), due);
        }
        let mut taken = Vec::new();
        for now in 0..50 {
            taken.extend(calendar.take(at(now)).into_iter().flatten().map(|due| (due, now)));
        }
        assert_eq!(taken, [(0, 10), (10, 10), (11, 20), (35, 40), (31, 40)]);
    }
}
