//! Keeps another thread's time off a download's account.
//!
//! A download's time is read off the wall, since the thread's own clock costs a system call. But the
//! kernel's receiving takes a worker's core for milliseconds at once. Whoever was being served just then
//! would pay for twenty turns, and wait for seconds. It is only for work that read nothing, which a peer cannot
//! make dear.

use std::cell::Cell;
use std::time::Duration;

use crate::limits::CONNECTION_COST;

/// About the longest that one connection has lately taken at once.
pub(crate) struct UsualTime(Cell<Duration>);

impl Default for UsualTime {
    fn default() -> Self {
        Self(CONNECTION_COST.into())
    }
}

impl UsualTime {
    /// The part of a reading that is believed. One that keeps coming is soon believed in full.
    pub fn temper(&self, reading: Duration) -> Duration {
        let usual = self.0.get();
        let believed = reading.min(2 * usual + CONNECTION_COST / 4);
        self.0.set(believed.max(usual - usual / 8));
        believed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn last_micros(readings: impl Iterator<Item = u64>) -> u128 {
        let usual = UsualTime::default();
        readings
            .map(|micros| usual.temper(Duration::from_micros(micros)))
            .last()
            .unwrap()
            .as_micros()
    }

    #[test]
    fn one_long_reading_counts_for_little_and_a_dear_connection_pays_in_full() {
        let download = || [25, 2].into_iter().cycle().take(20);
        assert_eq!(last_micros(download().chain([25])), 25);
        assert!(last_micros(download().chain([4000])) < 60);
        assert_eq!(last_micros(download().chain([400, 2].repeat(5)).chain([400])), 400);
    }
}
