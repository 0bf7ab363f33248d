//! How much is let ahead of a reader: in the kernel, and in the write that waits for room there.
//!
//! Both follow the reader's own rate. So a fast one costs few calls, a slow one holds little memory,
//! and neither has a bulletin wait behind data for longer than a lease lasts.

use std::ops::Range;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_relay::limits::SLOW_PAYLOAD_BYTES;

use crate::limits::{TURN_BYTES_MIN, UNSENT_BYTES, UNSENT_TIME};

/// The allowance of a reader who waits for little but the worker, and whose socket may take anything.
const ALLOWANCE_MAX: usize = 4 * RUN_BYTES;

/// The allowances of slow readers, who are handed a whole piece whenever their socket runs low. With
/// less, that would last over three seconds.
const SLOW: Range<usize> = SLOW_PAYLOAD_BYTES / 32..SLOW_PAYLOAD_BYTES / 2;

/// A write lasts this many times as long as what the kernel holds.
const WRITE_RATIO: usize = 4;

#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// A power of two: about what the reader takes in [`UNSENT_TIME`].
    allowance: usize,
    /// What has been written since that was set, and the time spent waiting for room meanwhile.
    bytes: usize,
    waited: Duration,
    /// Since when the socket has had no room.
    full_since: Option<Time>,
}

impl Pace {
    pub const NEW: Self =
        Self { allowance: SLOW.start / 2, bytes: 0, waited: Duration::ZERO, full_since: None };

    /// The bytes that the kernel should hold unsent.
    pub fn unsent_bytes(&self) -> usize {
        let least = if self.is_slow() { SLOW.end } else { UNSENT_BYTES.start };
        self.allowance.clamp(least, UNSENT_BYTES.end)
    }

    /// Whether the reader is handed a whole piece at a time.
    pub fn is_slow(&self) -> bool {
        SLOW.contains(&self.allowance)
    }

    /// How much to write at once.
    pub fn write_bytes(&self) -> usize {
        let least = if self.is_slow() { SLOW_PAYLOAD_BYTES } else { TURN_BYTES_MIN };
        (WRITE_RATIO * self.allowance).clamp(least, RUN_BYTES)
    }

    /// The most that the socket is likely to take now. Lending it more pages would be wasted work.
    pub fn room(&self) -> usize {
        match self.allowance {
            ALLOWANCE_MAX => usize::MAX,
            _ => self.unsent_bytes() + 2 * TURN_BYTES_MIN,
        }
    }

    /// The socket has no room.
    pub fn note_full(&mut self, now: Time) {
        self.full_since.get_or_insert(now);
    }

    /// It has room again.
    pub fn note_room(&mut self, now: Time) {
        self.waited += self.full_since.take().map_or(Duration::ZERO, |since| now - since);
    }

    /// Time that was not spent waiting for the reader says nothing about it, and does not count.
    pub fn note_written(&mut self, now: Time, bytes: usize) {
        self.note_room(now);
        self.bytes += bytes;
        if self.bytes < self.write_bytes() && self.waited < 4 * UNSENT_TIME {
            return;
        }
        let taken = self.bytes as f64 * UNSENT_TIME.div_duration_f64(self.waited);
        let most = (4 * self.allowance.max(UNSENT_BYTES.start)).min(ALLOWANCE_MAX);
        let allowance = 1 << (taken as usize).clamp(Self::NEW.allowance, most).ilog2();
        *self = Self { allowance, ..Self::NEW };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes 16 MiB in pieces to a reader of this rate, with a pause of the writer's own after each.
    fn after(mut pace: Pace, megabits: f64, pause: Duration) -> Pace {
        let mut now = Time::ZERO;
        for _ in 0..256 {
            pace.note_full(now);
            now += Duration::from_secs_f64(TURN_BYTES_MIN as f64 * 8e-6 / megabits);
            pace.note_written(now, TURN_BYTES_MIN);
            now += pause;
        }
        pace
    }

    #[test]
    fn what_is_let_ahead_follows_the_reader_up_and_down() {
        let mut pace = Pace::NEW;
        for (megabits, unsent_kib, write_kib) in
            [(1000.0, 256, 1024), (0.1, 16, 64), (0.5, 64, 128), (8.0, 64, 256)]
        {
            pace = after(pace, megabits, Duration::ZERO);
            assert_eq!(
                (pace.unsent_bytes() >> 10, pace.write_bytes() >> 10),
                (unsent_kib, write_kib)
            );
        }
    }

    #[test]
    fn the_writers_own_pauses_do_not_make_a_reader_slow() {
        assert_eq!(after(Pace::NEW, 100.0, Duration::from_secs(1)).write_bytes(), RUN_BYTES);
    }
}
