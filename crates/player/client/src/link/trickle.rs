//! Notices a path that passes every sign of life by datagram, and hardly any content. No socket and no clock.

use std::time::Duration;

use ridgeline_proof::Time;

use super::doubt::Flow;
use crate::limits::{RATE_ROUND_TRIPS, REST_DOUBLINGS_MAX, TICK, TRIAL_TIME, TRICKLE_RATE};

/// What a link waits for at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Awaiting {
    Nothing,
    /// The edge has said why it sends nothing, or the program has set a low rate.
    Explained,
    /// The frames of the ask with this id, which is its oldest.
    Frames(u32),
}

/// It belongs to a link, since such a path may also end one session after another.
#[derive(Debug, Default)]
pub(super) struct Trickle {
    ask: Option<u32>,
    /// For how long that has been awaited, and what all edges' datagrams have brought meanwhile.
    waited: Duration,
    bytes: u64,
    /// The time and the total of the last look.
    looked: (Time, u64),
    /// Each doubles the wait for the next, since the line itself may be that slow.
    alarms: u32,
    /// The trials that a connection has won.
    wins: u32,
    /// Half of the bytes a second that a connection has failed to beat. More than that raises no alarm.
    enough: Option<f64>,
    /// The bytes a second of the last alarm, until a connection has been given its trial.
    pub rate: Option<f64>,
}

impl Trickle {
    /// Says whether datagrams should now make way for a connection.
    pub fn look(&mut self, awaiting: Awaiting, flow: Flow, round_trip: Duration) -> bool {
        let (then, before) = std::mem::replace(&mut self.looked, (flow.at, flow.bytes));
        match awaiting {
            Awaiting::Nothing => self.begin(None),
            Awaiting::Explained => {}
            Awaiting::Frames(ask) if self.ask != Some(ask) => self.begin(Some(ask)),
            Awaiting::Frames(_) => {
                // A pause of this process is not held against the path.
                self.waited += (flow.at - then).min(2 * TICK);
                self.bytes += flow.bytes - before;
            }
        }
        let doubling = 1 << self.alarms.min(REST_DOUBLINGS_MAX);
        if self.waited < (TRIAL_TIME + RATE_ROUND_TRIPS * round_trip) * doubling {
            return false;
        }
        let rate = self.bytes as f64 / self.waited.as_secs_f64();
        self.begin(self.ask);
        if rate > self.enough.unwrap_or(TRICKLE_RATE) {
            return false;
        }
        self.alarms += 1;
        self.rate = Some(rate);
        true
    }

    /// Notes that a connection has done better. Gives how often one had before.
    pub fn note_win(&mut self) -> u32 {
        self.alarms = 0;
        self.enough = None;
        self.wins += 1;
        self.wins - 1
    }

    /// Notes that one has not beaten `rate`. Unless that is next to nothing, it is what the line carries.
    pub fn note_loss(&mut self, rate: f64) {
        self.enough = Some((rate / 2.0).max(TRICKLE_RATE / 20.0));
    }

    fn begin(&mut self, ask: Option<u32>) {
        self.ask = ask;
        self.waited = Duration::ZERO;
        self.bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks of 12 s at which there is an alarm.
    fn alarms(bytes_per_second: u64, awaiting: impl Fn(u32) -> Awaiting) -> Vec<u32> {
        let mut trickle = Trickle::default();
        let is_alarmed = |&tick: &u32| {
            let bytes = u64::from(tick) * bytes_per_second / 10;
            let flow = Flow { at: Time::ZERO + TICK * tick, bytes, ..Flow::default() };
            trickle.look(awaiting(tick), flow, Duration::ZERO)
        };
        (0..120).filter(is_alarmed).collect()
    }

    #[test]
    fn only_a_long_wait_that_nothing_explains_is_a_trickle_and_ever_more_rarely() {
        assert_eq!(alarms(16_000, |_| Awaiting::Frames(1)), [15, 45, 105]);
        assert!(alarms(100_000, |_| Awaiting::Frames(1)).is_empty());
        assert!(alarms(0, |_| Awaiting::Explained).is_empty());
        assert!(alarms(500, |tick| Awaiting::Frames(tick / 5)).is_empty());
    }

    #[test]
    fn a_line_that_is_as_slow_by_tcp_is_left_alone() {
        let mut trickle = Trickle::default();
        trickle.note_loss(16_000.0);
        for tick in 0..600 {
            let flow = Flow {
                at: Time::ZERO + TICK * tick,
                bytes: u64::from(tick) * 1500,
                ..Flow::default()
            };
            assert!(!trickle.look(Awaiting::Frames(1), flow, Duration::ZERO));
        }
    }
}
