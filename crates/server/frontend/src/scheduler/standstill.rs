//! The time for which a crowd has got nothing from the edge, as when it is paused or cut off.
//!
//! Players spend that time on connections that they give up, and cannot earn anything. So their credit
//! does not fade meanwhile, and pays for those.

use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{CROWD_EARNINGS, LAP_TIME, STANDSTILL_AFTER};

#[derive(Default)]
pub(super) struct Standstills {
    /// How often anyone had earned something in about a lap, and when that last was.
    earnings: f64,
    earned_at: Time,
    /// The length of those that have ended.
    ended: Duration,
}

impl Standstills {
    /// Notes that someone has taken content.
    pub fn note_earning(&mut self, now: Time) {
        self.ended = self.total(now);
        let kept = (-(now - self.earned_at).div_duration_f64(LAP_TIME)).exp();
        self.earnings = self.earnings * kept + 1.0;
        self.earned_at = self.earned_at.max(now);
    }

    /// The length of all so far.
    pub fn total(&self, now: Time) -> Duration {
        match self.earnings >= CROWD_EARNINGS {
            true => self.ended + (now - self.earned_at).saturating_sub(STANDSTILL_AFTER),
            false => self.ended,
        }
    }
}
