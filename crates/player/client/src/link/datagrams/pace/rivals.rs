//! Sharing a queue with other flows.
//!
//! A sender has to guess what its rivals get. A receiver sees the whole line's rate in each burst, and
//! so knows its own share. Below half it holds its place in their queue, and above that it gives way.

use std::time::Duration;

use ridgeline_proof::Time;

use super::control::Epoch;
use super::limits::{
    FULL_SHARE, HOLDING_STEP, MODEST_WINDOW_GAIN, OWN_QUEUE_EPOCHS, RIVALLED_WINDOW_GAIN,
    RIVALS_AWAITED_FOR, ROUND_TRIP_LIFE, SHARE_KEPT, SHARE_MAX, SHARE_WANTED, WINDOW_GAIN,
    YIELD_EPOCHS, YIELD_GAIN,
};
use super::path::Path;

#[derive(Debug, Default)]
pub(super) struct Rivals {
    /// Epochs in a row that have had a queue. One in which others had much of the line counts double.
    queued_epochs: u32,
    /// The player's share of the line in those, and whether it lost frames in the last.
    share: f64,
    has_lost: bool,
    crowding: Option<Crowding>,
    /// What keeps the player's share of a long queue.
    window: f64,
    epochs_since_yield: u32,
}

/// A spell in which rivals fill the queue until it overflows.
#[derive(Clone, Copy, Debug)]
struct Crowding {
    overflowed: Time,
    /// When it is over, unless their queue is seen again.
    until: Time,
    /// The line's, when it began.
    capacity: f64,
}

impl Rivals {
    /// Whether there is a queue that is not the player's own.
    pub fn are_there(&self) -> bool {
        self.queued_epochs > if self.crowding.is_some() { 0 } else { OWN_QUEUE_EPOCHS }
    }

    pub fn fill_the_queue(&self) -> bool {
        self.crowding.is_some()
    }

    /// Whether draining the queue would only hand them more of the line than they need.
    pub fn own_the_queue(&self) -> bool {
        self.are_there() && self.share < SHARE_KEPT
    }

    /// Whether they leave the player less than its share.
    pub fn take_most(&self) -> bool {
        self.are_there() && self.share < SHARE_WANTED
    }

    /// The same, if no loss speaks against taking more.
    pub fn can_be_pressed(&self) -> bool {
        self.take_most() && !self.has_lost
    }

    pub fn pace_max(&self, path: &Path) -> f64 {
        let Some(crowding) = self.crowding else { return f64::INFINITY };
        SHARE_MAX * crowding.capacity.max(path.capacity())
    }

    pub fn window(&self, path: &Path) -> f64 {
        let gain = if self.crowding.is_some() {
            RIVALLED_WINDOW_GAIN
        } else if self.are_there() && self.share > SHARE_MAX && path.is_shared() {
            MODEST_WINDOW_GAIN
        } else {
            WINDOW_GAIN
        };
        self.window.max(gain * path.pipe())
    }

    /// `rate` is the epoch's own.
    pub fn end_epoch(&mut self, now: Time, path: &Path, epoch: &Epoch, rate: f64) {
        self.crowding.take_if(|spell| now > spell.until.min(spell.overflowed + ROUND_TRIP_LIFE));
        let Some(round_trip) = epoch.least else { return };
        let share = rate / path.capacity();
        self.share = if self.queued_epochs == 0 { share } else { self.share.midpoint(share) };
        self.has_lost = epoch.lost > 0;
        self.epochs_since_yield = self.epochs_since_yield.saturating_add(1);
        // A player that takes less than the line carries cannot have filled its queue.
        let is_crowded = epoch.cut_off > 0
            && path.is_shared()
            && round_trip > path.least * 9 / 8 + path.time_on_the_line(3.0);
        let has_queue = is_crowded || path.is_queue(round_trip);
        let evidence = match share < FULL_SHARE {
            _ if is_crowded => OWN_QUEUE_EPOCHS,
            true => 2,
            false => 1,
        };
        self.queued_epochs =
            if has_queue { self.queued_epochs.saturating_add(evidence) } else { 0 };
        if !self.are_there() {
            self.window = 0.0;
            return;
        }
        let until = now + RIVALS_AWAITED_FOR + round_trip * 2;
        if let Some(spell) = &mut self.crowding {
            spell.until = until;
        }
        if epoch.cut_off > 0 && path.is_shared() {
            let spell = Crowding { overflowed: now, until, capacity: path.capacity() };
            self.crowding.get_or_insert(spell).overflowed = now;
        }
        self.follow_queue(path, round_trip);
    }

    fn follow_queue(&mut self, path: &Path, round_trip: Duration) {
        // Players alone cannot make so long a queue, and so do not drive each other to fill one.
        let is_long = round_trip > path.round_trip().mul_f64(RIVALLED_WINDOW_GAIN);
        if self.has_lost && self.epochs_since_yield >= YIELD_EPOCHS {
            self.window *= YIELD_GAIN;
            self.epochs_since_yield = 0;
        } else if !self.take_most() || !(is_long || self.crowding.is_some()) {
            self.window *= 1.0 - HOLDING_STEP;
        } else if self.window == 0.0 {
            self.window = path.frames_in(round_trip);
        } else if !self.has_lost {
            self.window = self.window(path) * (1.0 + HOLDING_STEP) + 1.0;
        }
    }
}
