//! Sharing a queue with flows that fill it until it overflows, as CUBIC does.
//!
//! Loss beside a standing queue is taken as an overflow, and answered as those flows answer it. Loss
//! without one is taken as noise. So is loss that giving way does not stop.

use super::limits::{
    DEAF_EPOCHS, OWN_QUEUE_EPOCHS, WINDOW_MIN, YIELD_EPOCHS, YIELD_GAIN, YIELDS_MAX,
};
use super::path::scale;

#[derive(Clone, Copy)]
pub struct Rivals {
    /// The most to have in flight.
    pub window: u32,
    /// Whether the queue that stands now has overflowed. Flows of this kind alone do not fill one.
    pub fill_the_queue: bool,
    /// Epochs in a row that have had a queue.
    queued: u8,
    /// Epochs since it last gave way.
    epochs: u8,
    /// Times in a row that it has given way.
    yields: u8,
    /// Epochs for which it goes on ignoring loss.
    deaf: u8,
}

impl Rivals {
    pub const NONE: Self = Self {
        window: u32::MAX,
        fill_the_queue: false,
        queued: 0,
        epochs: u8::MAX,
        yields: 0,
        deaf: 0,
    };

    /// Whether the last epoch had a queue.
    #[inline(always)]
    pub fn saw_queue(&self) -> bool {
        self.queued > 0
    }

    /// Whether a queue has stood for longer than one of our own would.
    #[inline(always)]
    pub fn are_there(&self) -> bool {
        self.queued > OWN_QUEUE_EPOCHS
    }

    /// Whether it is losses that limit the sender, as they do its rivals, and not its pace.
    #[inline(always)]
    pub fn set_the_window(&self) -> bool {
        self.are_there() && self.deaf == 0
    }

    #[inline(always)]
    pub fn end_epoch(&mut self, has_queue: bool, has_loss: bool, may_yield: bool, in_flight: u32) {
        self.epochs = self.epochs.saturating_add(1);
        self.deaf = self.deaf.saturating_sub(1);
        if self.epochs > 4 * YIELD_EPOCHS {
            self.yields = 0;
        }
        self.queued = if has_queue { self.queued.saturating_add(1) } else { 0 };
        self.fill_the_queue = self.are_there() && (self.fill_the_queue || has_loss);
        if !has_queue {
            self.window = self.window.saturating_add(self.window / 8 + 1);
        } else if !has_loss
            || !may_yield
            || !self.are_there()
            || self.deaf > 0
            || self.epochs < YIELD_EPOCHS
        {
            self.window = self.window.saturating_add(u32::from(self.epochs % 2));
        } else if self.yields == YIELDS_MAX {
            (self.window, self.deaf) = (u32::MAX, DEAF_EPOCHS);
        } else {
            self.window = scale(self.window.min(in_flight), YIELD_GAIN).max(WINDOW_MIN);
            (self.epochs, self.yields) = (0, self.yields + 1);
        }
    }
}
