//! Which of a mirror's fetches fill its cache, and which only repeat one that did. It has no clock.

use quick_cache::unsync::Cache;
use ridgeline_proof::Time;

use crate::limits::{FILL_TRIES, FILLED_FOR, FILLS_REMEMBERED};

/// For each host and run, when it was first fetched and how often since.
pub(crate) struct Fills(Cache<u64, (Time, u8)>);

impl Default for Fills {
    fn default() -> Self {
        Self(Cache::new(FILLS_REMEMBERED))
    }
}

impl Fills {
    /// Counts a fetch. `key` is a hash of the mirror's host and the run's address.
    pub fn is_repeat(&mut self, now: Time, key: u64) -> bool {
        let earlier = self.0.get(&key).copied().filter(|(first, _)| now - *first < FILLED_FOR);
        let (first, count) = earlier.unwrap_or((now, 0));
        self.0.insert(key, (first, count.saturating_add(1)));
        count >= FILL_TRIES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_may_be_tried_again_once_and_filled_anew_later() {
        let mut fills = Fills::default();
        let (soon, later) = (Time::ZERO + FILLED_FOR / 2, Time::ZERO + FILLED_FOR);
        let fetches = [(Time::ZERO, 1), (soon, 1), (soon, 1), (soon, 2), (later, 1)];
        let repeats = fetches.map(|(now, key)| fills.is_repeat(now, key));
        assert_eq!(repeats, [false, false, true, false, false]);
    }
}
