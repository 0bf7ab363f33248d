//! Bursts of ready frames that are paid for, and wait only for the time that their player has set.
//!
//! Visiting a session costs more than a send, since little of it is in the processor's caches. So one
//! visit accounts for all the bursts of the next half second, and leaves them here, in a slot for each
//! millisecond.
//!
//! Pacing goes by the timetable's own clock, which stands still while the worker is held up for long.
//! Otherwise all of a player's bursts would then leave together, and overflow that player's queue.

use std::ops::Range;
use std::sync::Weak;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_relay::FramedRun;

use super::socket::Route;
use crate::limits::{TIMETABLE_BURSTS_MAX, TIMETABLE_CATCH_UP, TIMETABLE_REACH};

const SLOTS: usize = TIMETABLE_REACH.as_millis() as usize + 2;

/// What a slot keeps of its memory once it is empty.
const SLOT_CAPACITY: usize = 256;

pub(super) struct ReadyBurst {
    pub to: Route,
    /// A run that is purged meanwhile is not sent.
    pub run: Weak<FramedRun>,
    pub frames: Range<u16>,
}

pub(super) struct Timetable<T = ReadyBurst> {
    slots: Vec<Vec<T>>,
    waiting: usize,
    /// The pacing clock, and the real time at which it was last moved on.
    clock: Duration,
    moved_at: Time,
}

impl<T> Timetable<T> {
    pub fn new(now: Time) -> Self {
        let slots = Vec::from_iter((0..SLOTS).map(|_| Vec::new()));
        Self { slots, waiting: 0, clock: Duration::ZERO, moved_at: now }
    }

    pub fn clock(&self) -> Duration {
        self.clock
    }

    /// Whether a burst for this time of the pacing clock is to leave at once.
    pub fn is_due(&self, time: Duration) -> bool {
        millisecond(time) <= millisecond(self.clock)
    }

    pub fn is_full(&self) -> bool {
        self.waiting >= TIMETABLE_BURSTS_MAX
    }

    /// Adds one that is not due, and is within [`TIMETABLE_REACH`].
    pub fn add(&mut self, time: Duration, burst: T) {
        debug_assert!(!self.is_due(time) && time <= self.clock + TIMETABLE_REACH);
        self.slots[millisecond(time) % SLOTS].push(burst);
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
            until = self.next_due().map_or(now, |due| now.min(due + TIMETABLE_CATCH_UP));
        }
        let first = millisecond(self.clock) + 1;
        self.clock += until - self.moved_at;
        self.moved_at = now;
        for at in (first..=millisecond(self.clock)).take(SLOTS) {
            let slot = &mut self.slots[at % SLOTS];
            self.waiting -= slot.len();
            slot.drain(..).for_each(&mut send);
            slot.shrink_to(SLOT_CAPACITY);
        }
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
            timetable.add(Duration::from_millis(at), ());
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
}
