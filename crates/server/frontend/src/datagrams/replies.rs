//! What a worker may send to those who have no session, and so no account that could be charged.

use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{REPLY_PARTS, WIRE_OVERHEAD_BYTES};

/// One kind of reply. Each takes its share of the worker's time or of the uplink, whichever is more.
pub(super) struct Replies {
    interval: Duration,
    /// In seconds. Zero if the uplink's rate is not known.
    byte_interval: f64,
    /// How far ahead of its rate it may get.
    burst: Duration,
    paid_at: Time,
}

impl Replies {
    pub fn new((per_second, at_once): (u32, u32)) -> Self {
        let interval = Duration::from_secs(1) / per_second;
        Self { interval, byte_interval: 0.0, burst: interval * at_once, paid_at: Time::ZERO }
    }

    /// `uplink` is the worker's share, in bytes a second.
    pub fn fit(&mut self, uplink: Option<f64>) {
        self.byte_interval = uplink.map_or(0.0, |rate| f64::from(REPLY_PARTS) / rate);
    }

    /// Whether a reply of this length may be sent. If so, it is counted.
    pub fn take(&mut self, now: Time, bytes: usize) -> bool {
        if self.paid_at - now >= self.burst {
            return false;
        }
        let sending = (bytes + WIRE_OVERHEAD_BYTES) as f64 * self.byte_interval;
        self.paid_at = self.paid_at.max(now) + self.interval.max(Duration::from_secs_f64(sending));
        true
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_wire::datagram::{FRAME_BYTES, HEADER_BYTES};

    use super::*;
    use crate::limits::WELCOMES;

    /// The welcomes in each of the last nine seconds of a flood of hellos.
    fn welcomes(uplink: Option<f64>, bytes: usize) -> f64 {
        let mut replies = Replies::new(WELCOMES);
        replies.fit(uplink);
        let times = (0..1_000_000).map(|step| Time::ZERO + step * Duration::from_micros(10));
        let sent = times.filter(|now| replies.take(*now, bytes));
        sent.filter(|now| *now >= Time::ZERO + Duration::from_secs(1)).count() as f64 / 9.0
    }

    #[test]
    fn welcomes_of_any_length_take_a_thirty_second_of_a_small_uplink() {
        for bytes in [HEADER_BYTES, FRAME_BYTES] {
            let part = welcomes(Some(5e6), bytes) * (bytes + WIRE_OVERHEAD_BYTES) as f64 / 5e6;
            assert!((0.030..0.032).contains(&part), "{bytes} bytes: {part}");
        }
    }

    #[test]
    fn a_large_or_unknown_uplink_leaves_them_the_workers_bound() {
        for uplink in [Some(3e9), None] {
            assert_eq!(welcomes(uplink, FRAME_BYTES).round(), 20_000.0);
        }
    }
}
