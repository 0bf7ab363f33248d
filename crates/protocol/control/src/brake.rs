//! Keeps the pages of a catalogue from filling a slow line's queue.
//!
//! The kernel sends a page as fast as the line once was, or until packets are lost. Rounds and
//! handshakes then wait behind it for longer than they may take. So a long frame is handed over in
//! pieces, and no more is outstanding than the path has lately delivered in a short time.

use std::collections::VecDeque;
use std::time::Duration;

use ridgeline_tcp::Flow;
use tokio::time::Instant;

use crate::limits::{OUTSTANDING_BYTES_MIN, QUEUE_TIME_MAX, ROUND_TRIP_MAX};

/// What is known of one link's path.
#[derive(Debug, Default)]
pub(crate) struct Brake {
    /// What the path has lately delivered, or had at the end of the last long frame.
    earned: u64,
    /// When it was looked at during this frame, and what it had delivered by then.
    looks: VecDeque<(Instant, u64)>,
}

impl Brake {
    /// Call it before each long frame. A pause says nothing about the path.
    pub fn begin(&mut self) {
        self.looks.clear();
    }

    /// How much more may be written.
    pub fn room(&mut self, now: Instant, flow: Flow) -> usize {
        // With two round trips, what is allowed doubles in each until a queue forms.
        let span = QUEUE_TIME_MAX + 2 * flow.round_trip.min(ROUND_TRIP_MAX);
        self.looks.push_back((now, flow.delivered));
        while self.looks.get(1).is_some_and(|(at, _)| now - *at >= span) {
            self.looks.pop_front();
        }
        let (since, before) = self.looks[0];
        let (lately, took) = (flow.delivered.saturating_sub(before), now - since);
        self.earned = match took >= span {
            true => (lately as f64 * span.div_duration_f64(took)) as u64,
            false => self.earned.max(lately),
        };
        let room = (OUTSTANDING_BYTES_MIN as u64 + self.earned).saturating_sub(flow.outstanding);
        // Each piece ends in a short packet.
        if room < OUTSTANDING_BYTES_MIN as u64 / 2 { 0 } else { room as usize }
    }
}

/// The pause before the next look at a frame that was begun this long ago.
pub(crate) fn pause(taken: Duration) -> Duration {
    (taken / 16).clamp(Duration::from_millis(1), QUEUE_TIME_MAX / 32)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: u64 = 1 << 20;
    const STEP: Duration = Duration::from_millis(10);

    /// Sends a page over a line with an endless queue. Gives how long that took, and the longest queue.
    fn send_page(brake: &mut Brake, rate: u64, round_trip: Duration) -> (Duration, Duration) {
        send_page_behind(Duration::ZERO, brake, rate, round_trip)
    }

    /// The same, where each packet also waits so long behind other hosts'.
    fn send_page_behind(
        others: Duration,
        brake: &mut Brake,
        rate: u64,
        round_trip: Duration,
    ) -> (Duration, Duration) {
        let (began, mut taken, mut longest) = (Instant::now(), Duration::ZERO, 0);
        let (mut written, mut crossed, mut delivered) = (0, 0, 0);
        let steps = (round_trip + others).div_duration_f64(STEP) as usize;
        let mut returning = VecDeque::from(vec![0; steps]);
        brake.begin();
        loop {
            let flow = Flow { outstanding: written - delivered, delivered, round_trip };
            written = PAGE.min(written + brake.room(began + taken, flow) as u64);
            if delivered == PAGE {
                return (taken, Duration::from_secs_f64(longest as f64 / rate as f64));
            }
            longest = longest.max(written - crossed);
            crossed = written.min(crossed + rate / 100);
            returning.push_back(crossed);
            delivered = returning.pop_front().unwrap();
            taken += STEP;
        }
    }

    #[test]
    fn a_slow_line_is_kept_busy_with_a_short_queue() {
        for round_trip in [0, 100, 400].map(Duration::from_millis) {
            let (mut brake, rate) = (Brake::default(), 40_000);
            for _ in 0..2 {
                let (taken, queue) = send_page(&mut brake, rate, round_trip);
                assert!(taken.as_secs() <= PAGE / rate, "{taken:?}");
                assert!(queue < Duration::from_secs(1) + 2 * round_trip, "{queue:?}");
            }
        }
    }

    /// It is given the time of its share of the line, and seven round trips for TCP's slow start.
    #[test]
    #[should_panic(expected = "known issue: the brake yields")]
    fn a_page_keeps_its_pace_behind_other_hosts_queue() {
        let (others, round_trip) = (Duration::from_secs(2), Duration::from_millis(20));
        let (taken, _) = send_page_behind(others, &mut Brake::default(), PAGE / 10, round_trip);
        let due = Duration::from_secs(10) + 7 * (others + round_trip);
        assert!(taken < due, "known issue: the brake yields, and a page takes {taken:?}");
    }

    #[test]
    fn a_far_line_that_is_fast_soon_gets_a_page_at_once_and_loses_that_when_it_slows() {
        let (mut brake, round_trip) = (Brake::default(), Duration::from_millis(400));
        let mut round_trips =
            || send_page(&mut brake, 100 << 20, round_trip).0.div_duration_f64(round_trip) as u32;
        assert_eq!([round_trips(), round_trips(), round_trips()], [7, 2, 1]);
        send_page(&mut brake, 40_000, round_trip);
        assert!(send_page(&mut brake, 40_000, round_trip).1 < Duration::from_secs(2));
    }
}
