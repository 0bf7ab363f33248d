//! Keeps a connection to a parent moving while a flood on the parent loses what the child sends.
//!
//! TCP repairs a loss within a round trip only if a later packet gets through. Otherwise it waits for a
//! time-out, of 200 ms before Linux 6.15, and all of the worker's misses wait with it. So while packets
//! are being lost, a silent parent is sent requests that do nothing. Each repeats the child's
//! acknowledgement, and shows up a lost ask.

use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{LOSSY_AFTER, LOSSY_FOR, NUDGE_GAP_MIN, NUDGE_SILENCE_PARTS};

/// When one connection is nudged. A parent times its chasers by the same rule.
pub struct Nudges {
    gap: Duration,
    /// The connection's count of losses when it was last found to be lossy.
    losses: u32,
    lossy_until: Time,
    /// When to look next.
    pub due: Time,
}

impl Nudges {
    /// They are at least `gap` apart.
    pub fn new(gap: Duration) -> Self {
        let gap = gap.max(NUDGE_GAP_MIN);
        Self { gap, losses: 0, lossy_until: Time::ZERO, due: Time::ZERO }
    }

    /// Whether to nudge a parent that has owed an answer, and sent nothing, since `silent_since`. With
    /// no loss it is only waiting for its own parent, and is left alone.
    pub fn is_due(&mut self, now: Time, silent_since: Time, losses: impl FnOnce() -> u32) -> bool {
        let silence = now - silent_since;
        if now < self.due {
            return false;
        }
        if silence < self.gap {
            self.due = silent_since + self.gap;
            return false;
        }
        self.note_losses(now, losses());
        self.due = now + self.gap.max(silence / NUDGE_SILENCE_PARTS);
        self.is_lossy(now)
    }

    /// Takes the connection's count of the packets that it has lost.
    pub fn note_losses(&mut self, now: Time, losses: u32) {
        if losses.saturating_sub(self.losses) >= LOSSY_AFTER {
            (self.losses, self.lossy_until) = (losses, now + LOSSY_FOR);
        }
    }

    /// Whether [`Nudges::due`] is worth waking for. The worker's own tick does otherwise.
    pub fn is_lossy(&self, now: Time) -> bool {
        now < self.lossy_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::SILENCE_MAX;

    /// When a parent that says nothing is nudged, given the losses by each millisecond.
    fn nudged(round_trip_ms: u64, losses: impl Fn(u32) -> u32) -> Vec<u32> {
        let mut nudges = Nudges::new(Duration::from_millis(round_trip_ms));
        let at = |ms: u32| Time::ZERO + Duration::from_millis(ms.into());
        let span = 0..SILENCE_MAX.as_millis() as u32;
        span.filter(|&ms| nudges.is_due(at(ms), at(0), || losses(ms))).collect()
    }

    #[test]
    fn a_silent_parent_is_nudged_long_before_a_time_out_but_only_while_packets_are_lost() {
        let near = nudged(0, |ms| LOSSY_AFTER + ms);
        assert_eq!(near[..8], [1, 2, 3, 4, 5, 6, 7, 8]);
        assert!(near.len() < 120, "{}", near.len());
        assert_eq!(nudged(100, |ms| ms)[..3], [100, 200, 300]);
        // A needless retransmission counts until the parent has reported it.
        assert_eq!(nudged(0, |ms| ms % 2), [0; 0]);
    }
}
