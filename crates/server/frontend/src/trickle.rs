//! Whether a reader takes its responses more slowly than any line would carry them.
//!
//! It goes by what the peer acknowledges, since what is handed to a socket can last for minutes. Only
//! time in which bytes waited for the peer counts, and a new request does not start it again.

use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{PATIENCE, TRICKLE_BYTES, TRICKLE_SAMPLE_EVERY};

/// One connection's record. Positions are bytes since it opened.
#[derive(Clone, Copy)]
pub(crate) struct Trickle {
    sampled_at: Time,
    /// What the peer must acknowledge next.
    goal: u64,
    /// How long bytes have waited for it since it reached the last goal.
    waited: Duration,
}

impl Trickle {
    pub fn new(now: Time) -> Self {
        Self { sampled_at: now, goal: TRICKLE_BYTES, waited: Duration::ZERO }
    }

    /// Takes a sample, if one is due.
    pub fn sampled(self, now: Time, written: u64, acknowledged: impl FnOnce() -> u64) -> Self {
        let elapsed = now - self.sampled_at;
        if elapsed < TRICKLE_SAMPLE_EVERY {
            return self;
        }
        let acknowledged = acknowledged();
        if acknowledged >= self.goal {
            return Self { goal: acknowledged + TRICKLE_BYTES, ..Self::new(now) };
        }
        let waited = if acknowledged < written { self.waited + elapsed } else { self.waited };
        Self { sampled_at: now, waited, ..self }
    }

    pub fn is_too_slow(self, acknowledged: impl FnOnce() -> u64) -> bool {
        self.waited > PATIENCE && acknowledged() < self.goal
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST_RATE: u64 = TRICKLE_BYTES / PATIENCE.as_secs();

    /// The first second at which a reader is too slow. `positions` gives what has been written and
    /// what has been acknowledged by each.
    fn too_slow_at(positions: impl Fn(u64) -> (u64, u64)) -> Option<u64> {
        let mut trickle = Trickle::new(Time::ZERO);
        (0..300).find(|&second| {
            let (written, acknowledged) = positions(second);
            let now = Time::ZERO + Duration::from_secs(second);
            trickle = trickle.sampled(now, written, || acknowledged);
            trickle.is_too_slow(|| acknowledged)
        })
    }

    #[test]
    fn the_stated_rate_is_the_dividing_line_however_much_is_written_ahead() {
        assert_eq!(too_slow_at(|second| (1 << 30, second * LEAST_RATE)), None);
        assert_eq!(too_slow_at(|second| (1 << 30, second * LEAST_RATE * 7 / 8)), Some(22));
    }

    #[test]
    fn short_responses_that_are_each_left_unread_add_up() {
        let one_each_15_seconds = |second| ((second / 15 + 1) * 20_000, second / 15 * 20_000);
        assert_eq!(too_slow_at(one_each_15_seconds), Some(22));
    }

    #[test]
    fn a_reader_who_has_taken_all_that_was_written_is_not_to_blame() {
        assert_eq!(too_slow_at(|second| (second, second)), None);
    }
}
