//! How long the fetches that are under way will take, at the rate that parents deliver.

use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{BACKLOG_AGE_MIN, BACKLOG_MEASURED_OVER, BACKLOG_TIME_MAX};

#[derive(Default)]
pub(super) struct Backlog {
    /// Bytes asked for and not received.
    owed: usize,
    /// Since when some have been owed, or the rate was last worked out.
    since: Option<Time>,
    received: usize,
    /// Bytes a second. Unknown until parents have been busy for a while.
    rate: Option<f64>,
    longest_wait: Duration,
}

impl Backlog {
    pub fn add(&mut self, bytes: usize) {
        self.owed += bytes;
    }

    pub fn note_received(&mut self, bytes: usize) {
        self.owed = self.owed.saturating_sub(bytes);
        self.received += bytes;
    }

    /// Takes a count of what is owed, and how long the oldest ask has waited.
    pub fn measure(&mut self, now: Time, owed: usize, longest_wait: Duration) {
        (self.owed, self.longest_wait) = (owed, longest_wait);
        // With no queue, the rate says what was asked for and not what parents can do.
        if longest_wait < BACKLOG_MEASURED_OVER / 2 {
            (self.since, self.rate) = (None, None);
            return;
        }
        let elapsed = self.since.map(|since| now - since);
        if elapsed.is_none_or(|elapsed| elapsed >= BACKLOG_MEASURED_OVER) {
            self.rate = elapsed.map(|elapsed| self.received as f64 / elapsed.as_secs_f64());
            (self.since, self.received) = (Some(now), 0);
        }
    }

    /// Zero unless a queue stands. One that has only just formed may be a hiccup, so it counts for less.
    pub fn time(&self) -> Duration {
        let seconds = self.rate.map_or(0.0, |rate| self.owed as f64 / rate.max(1.0));
        let doubt = BACKLOG_TIME_MAX.div_duration_f64(BACKLOG_AGE_MIN);
        Duration::from_secs_f64(seconds.min(self.longest_wait.as_secs_f64() * doubt))
    }
}
