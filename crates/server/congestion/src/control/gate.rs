//! Pacing without a timer: an acknowledgement releases each burst that has come due.

use super::limits::ROUND_TRIP_MIN;
use super::{Ack, Order};

#[derive(Clone, Copy)]
pub struct Gate {
    /// When the next burst may leave.
    due: u32,
    /// The time and the total sent at the last acknowledgement.
    heard: u32,
    sent: u32,
    /// When the latest long gap between acknowledgements ended.
    gap_ended: u32,
}

impl Gate {
    #[inline(always)]
    pub fn new(ack: &Ack) -> Self {
        Self { due: ack.now, heard: ack.now, sent: ack.sent, gap_ended: ack.now }
    }

    /// The packets that may leave now, in whole bursts. It is no `Option`, since older verifiers
    /// refuse a program that might compute with an unset one.
    #[inline(always)]
    pub fn release(&mut self, ack: &Ack, order: &Order, burst: u32) -> u32 {
        let burst = burst.min(order.window / 2).max(1);
        let late_max = order.pace.time_for(burst).clamp(ROUND_TRIP_MIN, 1 << 29);
        if ack.now.wrapping_sub(self.heard) > late_max / 4 * 3 {
            self.gap_ended = ack.now;
        }
        let due = self.due.wrapping_add(order.pace.time_for(ack.sent.wrapping_sub(self.sent)));
        let late =
            (ack.now.wrapping_sub(due) as i32).min(late_max as i32).max(-2 * late_max as i32);
        (self.due, self.heard, self.sent) = (ack.now.wrapping_sub(late as u32), ack.now, ack.sent);
        let earned = if late < 0 { 0 } else { burst + order.pace.packets_in(late as u32) };
        earned.min(order.window.saturating_sub(ack.in_flight)) / burst * burst
    }

    /// Whether acknowledgements have lately come evenly enough to keep time. They do not when the
    /// line is much faster than this flow.
    #[inline(always)]
    pub fn keeps_time(&self, round_trip: u32) -> bool {
        self.heard.wrapping_sub(self.gap_ended) / 2 >= round_trip
    }
}
