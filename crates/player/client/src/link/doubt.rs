//! When a download tries a connection in place of datagrams, in case the network slows only those down.
//!
//! A policer gives itself away by loss, as does a rival that squeezes bursts out of a short queue. Those
//! are tested within seconds. A queue that only datagrams wait in looks like a slow line, so every long
//! download is tested now and then.

use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{
    POLICED_TRIAL_BAR, POLICED_TRIAL_EVERY, POLICER_QUEUE_MAX, ROUTINE_TRIAL_AFTER,
    ROUTINE_TRIAL_BAR, ROUTINE_TRIAL_EVERY,
};

/// Running totals of what has come by datagrams, from all edges.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Flow {
    pub at: Time,
    pub bytes: u64,
    pub lost_bytes: u64,
    /// Whether the line carries a burst far faster than that.
    pub is_held_down: bool,
    /// The longest that a frame has lately waited on its way.
    pub queue: Duration,
    /// Whether an edge keeps the player in line, which explains any rate.
    pub is_crowded: bool,
}

/// A trial that is due.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Trial {
    /// The bytes a second that the connection must bring.
    pub bar: f64,
    /// Whether the path drops so much that datagrams spare not even an overloaded edge any work.
    pub is_urgent: bool,
}

#[derive(Debug)]
pub(super) struct Doubt {
    /// For how much longer datagrams must flow before a trial that nothing calls for.
    routine_in: Duration,
    was_policed: bool,
    policed_trial_at: Time,
}

impl Default for Doubt {
    fn default() -> Self {
        Self {
            // The players of a crowd must not all try together.
            routine_in: ROUTINE_TRIAL_AFTER.mul_f64(1.0 + fastrand::f64()),
            was_policed: false,
            policed_trial_at: Time::ZERO,
        }
    }
}

impl Doubt {
    /// Takes a time in which a download wanted all that it could get.
    pub fn weigh(&mut self, before: Flow, now: Flow) -> Option<Trial> {
        let time = now.at - before.at;
        let bytes = now.bytes - before.bytes;
        let lost = now.lost_bytes - before.lost_bytes;
        let is_lossy = lost * 50 > bytes.max(1 << 19);
        // A quarter of all frames. That needs no estimate of the line, which a busy host can spoil.
        // A line that has sagged loses as much, but from a full queue, in which a connection would starve.
        let is_wasteful = lost * 3 > bytes.max(1 << 18) && now.queue < POLICER_QUEUE_MAX;
        let is_policed = is_wasteful || (now.is_held_down && is_lossy);
        let was_policed = std::mem::replace(&mut self.was_policed, is_policed);
        if !now.is_crowded {
            self.routine_in = self.routine_in.saturating_sub(time);
        }
        let bar = if is_policed && was_policed && now.at >= self.policed_trial_at {
            POLICED_TRIAL_BAR
        } else if self.routine_in.is_zero() {
            ROUTINE_TRIAL_BAR
        } else {
            return None;
        };
        Some(Trial { bar: bar * bytes as f64 / time.as_secs_f64(), is_urgent: is_wasteful })
    }

    /// Puts the next trial off as one begins, so that it is not repeated however it ends.
    pub fn dispel(&mut self, now: Time) {
        self.routine_in = ROUTINE_TRIAL_EVERY;
        self.policed_trial_at = now + POLICED_TRIAL_EVERY;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of a download of 1 MB/s at which trials are made, if each fails.
    fn trials(lost_per_second: u64, is_held_down: bool) -> Vec<u64> {
        let flow = |second| Flow {
            at: Time::ZERO + Duration::from_secs(second),
            bytes: second * 1_000_000,
            lost_bytes: second * lost_per_second,
            is_held_down,
            ..Flow::default()
        };
        let mut doubt = Doubt::default();
        let is_tried = |&second: &u64| {
            let bar = doubt.weigh(flow(second - 1), flow(second));
            bar.inspect(|_| doubt.dispel(flow(second).at)).is_some()
        };
        (1..400).filter(is_tried).collect()
    }

    #[test]
    fn a_policer_is_tested_at_once_and_any_other_line_seldom() {
        assert_eq!(trials(30_000, true), [2, 122, 242, 362]);
        for (lost, is_held_down) in [(0, false), (30_000, false), (1000, true)] {
            assert!(matches!(trials(lost, is_held_down)[..], [60..=120]));
        }
    }

    #[test]
    fn time_in_an_edges_line_brings_no_trial_nearer() {
        let flow = |second| Flow {
            at: Time::ZERO + Duration::from_secs(second),
            is_crowded: true,
            ..Flow::default()
        };
        let mut doubt = Doubt::default();
        assert!((1..400).all(|second| doubt.weigh(flow(second - 1), flow(second)).is_none()));
    }

    #[test]
    fn a_path_that_drops_a_quarter_is_tested_at_once_however_slow_its_line_seems() {
        assert_eq!(trials(350_000, false), [2, 122, 242, 362]);
    }
}
