//! Bursts that are paid for, and wait only for the time that their player has set.
//!
//! Visiting a session costs more than a send, since little of it is in the processor's caches. So one
//! visit accounts for all the bursts of the next half second, and leaves them here, in a slot for each
//! millisecond.
//!
//! Pacing goes by the timetable's own clock, which stands still while the worker is held up for long.
//! Otherwise all of a player's bursts would then leave together, and overflow that player's queue.

use std::time::Duration;

use ridgeline_proof::Time;

use super::burst::Burst;
use super::socket::Route;
use crate::limits::{
    THROTTLED_EVERY, TIMETABLE_CATCH_UP, TIMETABLE_REACH, TIMETABLE_SLOT_COST_MAX,
    TIMETABLE_THROTTLED_CATCH_UP,
};

const SLOTS: usize = TIMETABLE_REACH.as_millis() as usize + 2;

/// It bounds the memory, however cheap sends seem to be.
const SLOT_BURSTS_MAX: usize = 512;

pub(super) struct Timetable<T = (Route, Burst)> {
    slots: Vec<Vec<T>>,
    /// What the bursts of each slot will cost to send.
    costs: Vec<Duration>,
    waiting: usize,
    /// The pacing clock, and the real time at which it was last moved on.
    clock: Duration,
    moved_at: Time,
    /// When the last two times that the worker was held up ended, the later first.
    held_up: [Option<Time>; 2],
}

impl<T> Timetable<T> {
    pub fn new(now: Time) -> Self {
        let slots = Vec::from_iter((0..SLOTS).map(|_| Vec::new()));
        let costs = vec![Duration::ZERO; SLOTS];
        Self { slots, costs, waiting: 0, clock: Duration::ZERO, moved_at: now, held_up: [None; 2] }
    }

    pub fn clock(&self) -> Duration {
        self.clock
    }

    /// Whether a burst for this time of the pacing clock is to leave at once.
    pub fn is_due(&self, time: Duration) -> bool {
        millisecond(time) <= millisecond(self.clock)
    }

    /// Whether a burst can be added for this time, which is within [`TIMETABLE_REACH`].
    pub fn has_room(&self, time: Duration) -> bool {
        let at = millisecond(time) % SLOTS;
        self.costs[at] < TIMETABLE_SLOT_COST_MAX && self.slots[at].len() < SLOT_BURSTS_MAX
    }

    /// Adds one that is not due, and is within [`TIMETABLE_REACH`].
    pub fn add(&mut self, time: Duration, burst: T, cost: Duration) {
        debug_assert!(!self.is_due(time) && time <= self.clock + TIMETABLE_REACH);
        self.slots[millisecond(time) % SLOTS].push(burst);
        self.costs[millisecond(time) % SLOTS] += cost;
        self.waiting += 1;
    }

    /// The real time at which the next burst is due.
    pub fn next_due(&self) -> Option<Time> {
        if self.waiting == 0 {
            return None;
        }
        let due = (millisecond(self.clock) + 1..).find(|at| !self.slots[at % SLOTS].is_empty())?;
        Some(self.moved_at + (Duration::from_millis(due as u64) - self.clock))
    }

    /// Moves the clock on, and hands `send` the bursts that are then due, in their order.
    pub fn advance(&mut self, now: Time, mut send: impl FnMut(T)) {
        let mut until = now;
        if now - self.moved_at > TIMETABLE_CATCH_UP {
            until = self.next_due().map_or(now, |due| now.min(due + self.catch_up(now, due)));
        }
        let first = millisecond(self.clock) + 1;
        self.clock += until - self.moved_at;
        self.moved_at = now;
        for at in (first..=millisecond(self.clock)).take(SLOTS) {
            let slot = &mut self.slots[at % SLOTS];
            self.waiting -= slot.len();
            slot.drain(..).for_each(&mut send);
            self.costs[at % SLOTS] = Duration::ZERO;
        }
    }

    /// How much to make up for, if the worker has not run since a burst was `due`.
    fn catch_up(&mut self, now: Time, due: Time) -> Duration {
        if now - due <= TIMETABLE_CATCH_UP {
            return TIMETABLE_CATCH_UP;
        }
        let [last, before] = self.held_up;
        self.held_up = [Some(now), last];
        let is_throttled = before.is_some_and(|before| now - before <= 2 * THROTTLED_EVERY);
        if is_throttled { TIMETABLE_THROTTLED_CATCH_UP } else { TIMETABLE_CATCH_UP }
    }
}

fn millisecond(time: Duration) -> usize {
    time.as_millis() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which bursts for 20, 40 and 60 leave, if the worker runs at these.
    fn departures(runs: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut timetable = Timetable::new(Time::ZERO);
        for at in [20, 40, 60] {
            timetable.add(Duration::from_millis(at), (), Duration::ZERO);
        }
        let mut left = Vec::new();
        for at in runs {
            timetable.advance(Time::ZERO + Duration::from_millis(at), |()| left.push(at));
        }
        left
    }

    #[test]
    fn bursts_leave_on_time_and_only_a_short_stall_is_made_up_for() {
        assert_eq!(departures(0..100), [20, 40, 60]);
        assert_eq!(departures([21, 42, 61].into_iter()), [21, 42, 61]);
        assert_eq!(departures(35..100), [35, 40, 60]);
        assert_eq!(departures(500..600), [500, 500, 515]);
    }

    #[test]
    fn a_worker_that_is_throttled_makes_up_for_more_than_one_that_is_seldom_held_up() {
        for (period, gained) in [(100, 50), (1000, 25)] {
            let mut timetable = Timetable::new(Time::ZERO);
            let mut at_once = 0;
            for now in (0..10 * period).filter(|now| now % period < period - 75) {
                let clock = timetable.clock();
                timetable.add(clock + Duration::from_millis(1), (), Duration::ZERO);
                timetable.advance(Time::ZERO + Duration::from_millis(now), drop);
                if now % period == 0 {
                    at_once = (timetable.clock() - clock).as_millis();
                }
            }
            assert_eq!(at_once, 1 + gained, "every {period} ms");
        }
    }

    #[test]
    fn a_millisecond_takes_no_more_than_can_be_sent_in_it() {
        let mut timetable = Timetable::new(Time::ZERO);
        let time = Duration::from_millis(20);
        for _ in 0..10 {
            assert!(timetable.has_room(time));
            timetable.add(time, (), TIMETABLE_SLOT_COST_MAX / 10);
        }
        assert!(!timetable.has_room(time) && timetable.has_room(2 * time));
        timetable.advance(Time::ZERO + time, drop);
        assert!(timetable.has_room(time + Duration::from_millis(SLOTS as u64)));
    }
}
