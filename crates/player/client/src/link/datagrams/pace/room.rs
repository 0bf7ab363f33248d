//! How much the line's queue holds, which shows when it cuts off the end of a burst.

use std::time::Duration;

use super::limits::{
    BURST_MAX, BURST_MIN, BURST_SLOW, BURST_TIME, BURST_TIME_MIN, ROOM_REGROWS_EVERY,
};
use super::path::Path;

#[derive(Debug)]
pub(super) struct Room {
    /// How long the last burst that was cut off had to wait, and how many of its frames fitted.
    wait: Duration,
    fitted: f64,
    /// The longest burst that has lately found room beside what stands in the queue.
    left_free: u32,
    calm_epochs: u32,
}

impl Default for Room {
    fn default() -> Self {
        Self {
            wait: Duration::ZERO,
            fitted: f64::INFINITY,
            left_free: BURST_MAX,
            calm_epochs: u32::MAX,
        }
    }
}

impl Room {
    fn frames(&self, path: &Path) -> f64 {
        path.frames_in(self.wait) + self.fitted
    }

    /// The frames to request at once.
    pub fn burst(&self, path: &Path) -> u32 {
        let wanted = BURST_SLOW.max(path.frames_in(BURST_TIME) as u32);
        let least = path.frames_in(BURST_TIME_MIN).max(path.pipe() / 128.0) as u32;
        wanted
            .min((0.8 * self.frames(path)) as u32)
            .min(self.left_free)
            .max(least)
            .clamp(BURST_MIN, BURST_MAX)
    }

    /// The frames that it holds beside a burst.
    pub fn spare(&self, path: &Path) -> f64 {
        self.frames(path) - f64::from(self.burst(path))
    }

    /// Whether it has never overflowed.
    pub fn is_unbounded(&self) -> bool {
        self.fitted.is_infinite()
    }

    /// Whether it has not overflowed in the last so many epochs.
    pub fn is_calm(&self, epochs: u32) -> bool {
        self.calm_epochs > epochs
    }

    pub fn note_overflow(&mut self, path: &Path, wait: Duration, fitted: u32) {
        self.left_free = self.left_free.min(fitted.max(self.burst(path) * 2 / 3));
        self.wait = wait;
        self.fitted = fitted.into();
        self.calm_epochs = 0;
    }

    pub fn end_epoch(&mut self) {
        if self.calm_epochs > 0 {
            self.left_free = BURST_MAX.min(self.left_free + 1 + self.left_free / 8);
        }
        self.calm_epochs = self.calm_epochs.saturating_add(1);
        if self.calm_epochs.is_multiple_of(ROOM_REGROWS_EVERY) {
            self.fitted += f64::from(self.calm_epochs / ROOM_REGROWS_EVERY);
        }
    }
}
