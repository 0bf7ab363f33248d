//! When a launcher leaves a cache or a mirror, and when it goes back. No socket and no clock.

use std::num::NonZeroU64;
use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{
    CACHE_PATIENCE, CACHE_PROBE_AFTER, CACHE_RATE_MIN, CACHE_REST_FIRST, CACHE_REST_MAX,
    CACHE_STALL_EARNED_BY,
};

/// How far one cache is relied on.
#[derive(Debug)]
pub(crate) struct Trust {
    state: State,
    /// How long its last rest was, and when that ends.
    rest: Duration,
    rested: Time,
    /// The content that it had sent by its last failure.
    sent: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    InUse,
    Resting,
    OnTrial,
}

/// What to do with a cache.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Use,
    /// Ask it for something that no reader waits for, and report how that went.
    Try,
    PassOver,
}

impl Trust {
    pub fn in_use() -> Self {
        Self { state: State::InUse, ..Self::untried() }
    }

    pub fn untried() -> Self {
        Self { state: State::Resting, rest: Duration::ZERO, rested: Time::ZERO, sent: 0 }
    }

    pub fn is_in_use(&self) -> bool {
        self.state == State::InUse
    }

    pub fn next_step(&mut self, now: Time) -> Step {
        match self.state {
            State::InUse => Step::Use,
            State::Resting if now >= self.rested => {
                self.state = State::OnTrial;
                Step::Try
            }
            State::Resting | State::OnTrial => Step::PassOver,
        }
    }

    pub fn note_passed(&mut self) {
        self.state = State::InUse;
    }

    /// A cache that has been slow needs no rest if it has `sent` enough since its last failure to make up
    /// for the wait. While it rests, each of its launchers pulls a copy through their line.
    pub fn note_slow(&mut self, now: Time, sent: u64) {
        let is_earned = sent - std::mem::replace(&mut self.sent, sent) >= CACHE_STALL_EARNED_BY;
        if is_earned && self.is_in_use() {
            *self = Self { rested: now, sent, ..Self::untried() };
        } else {
            self.note_failure(now);
        }
    }

    /// Brings the rest that has just begun within these bounds.
    pub fn bound_rest(&mut self, now: Time, least: Duration, most: Duration) {
        self.rest = self.rest.clamp(least, most);
        self.rested = now + self.rest;
    }

    /// Forgets its failures if it has been in use for so much `time` since the last.
    pub fn forgive_after(&mut self, now: Time, time: Duration) {
        if self.is_in_use() && now - self.rested > time {
            self.rest = Duration::ZERO;
        }
    }

    /// A failure that has kept a reader waiting lengthens the rest more than a failed trial does.
    pub fn note_failure(&mut self, now: Time) {
        self.forgive_after(now, CACHE_REST_MAX);
        let factor = if self.is_in_use() { 8 } else { 2 };
        self.rest = (self.rest * factor).clamp(CACHE_REST_FIRST, CACHE_REST_MAX);
        self.rested = now + self.rest;
        self.state = State::Resting;
    }
}

/// One reader's wait for one ask.
#[derive(Debug, Default)]
pub(crate) struct Wait {
    /// Where the ask ends, which tells it from the next.
    ask: Option<u32>,
    waited: Duration,
    /// What the link had received when the count began.
    received: u64,
}

impl Wait {
    /// Counts `more` time, and says whether the cache is too slow. It goes by all that the link has
    /// `received`, since the ask may be queued behind those of other readers.
    pub fn is_too_long(
        &mut self,
        ask: u32,
        more: Duration,
        received: u64,
        line_rate: Option<NonZeroU64>,
    ) -> bool {
        let rate = line_rate.map_or(CACHE_RATE_MIN, |rate| CACHE_RATE_MIN.min(rate.get() / 2));
        let enough = (rate as f64 * CACHE_PATIENCE.as_secs_f64()) as u64;
        if self.ask != Some(ask) || received > self.received + enough {
            *self = Self { ask: Some(ask), waited: Duration::ZERO, received };
        }
        self.waited += more;
        self.waited >= CACHE_PATIENCE
    }

    /// Whether it is time to find out if an edge would be any faster.
    pub fn is_long(&self) -> bool {
        self.waited >= CACHE_PROBE_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::REVIEW_EVERY;

    /// How long a reader stays with a cache that sends this many bytes a second, up to a minute.
    fn stays(rate: u64, line_rate: u64) -> Option<Duration> {
        let mut wait = Wait::default();
        (1..1500).map(|ticks| REVIEW_EVERY * ticks).find(|time| {
            let received = (rate as f64 * time.as_secs_f64()) as u64;
            wait.is_too_long(1, REVIEW_EVERY, received, NonZeroU64::new(line_rate))
        })
    }

    #[test]
    fn a_reader_leaves_a_slow_cache_within_a_second_and_stays_with_a_crowded_one() {
        for rate in [0, 1000, 200_000] {
            assert!(stays(rate, 0).unwrap() < Duration::from_secs(1), "{rate}");
        }
        // A two-hundredth of 1 Gbit/s.
        assert_eq!(stays(590_000, 0), None);
        assert_eq!(stays(100_000, 100_000), None);
    }

    #[test]
    fn a_cache_that_passes_each_trial_only_to_stall_costs_little_in_an_hour() {
        let mut trust = Trust::in_use();
        let mut stalls = 0;
        for second in 0..3600 {
            let now = Time::ZERO + Duration::from_secs(second);
            match trust.next_step(now) {
                Step::Use => {
                    stalls += 1;
                    trust.note_failure(now);
                }
                Step::Try => trust.note_passed(),
                Step::PassOver => {}
            }
        }
        assert!(CACHE_PATIENCE * stalls < Duration::from_secs(12), "{stalls}");
    }

    #[test]
    fn a_cache_that_delivers_between_its_stalls_is_tried_again_at_once() {
        let mut trust = Trust::in_use();
        for stalls in 1..10 {
            trust.note_slow(Time::ZERO, stalls * CACHE_STALL_EARNED_BY);
            assert_eq!(trust.next_step(Time::ZERO), Step::Try);
            trust.note_passed();
        }
        trust.note_slow(Time::ZERO, 10 * CACHE_STALL_EARNED_BY - 1);
        assert_eq!(trust.next_step(Time::ZERO), Step::PassOver);
    }

    #[test]
    fn a_cache_that_failed_is_used_again_only_after_a_rest_and_a_trial() {
        let mut trust = Trust::in_use();
        trust.note_failure(Time::ZERO);
        assert_eq!(trust.next_step(Time::ZERO), Step::PassOver);
        let later = Time::ZERO + CACHE_REST_FIRST;
        assert_eq!(trust.next_step(later), Step::Try);
        assert_eq!(trust.next_step(later), Step::PassOver);
        trust.note_passed();
        assert_eq!(trust.next_step(later), Step::Use);
    }
}
