//! TCP flows that share the line. Every packet is acknowledged, and a loss is noticed when its
//! acknowledgement would have come.

use std::time::Duration;

use ridgeline_proof::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    /// After RFC 9438.
    Cubic,
    /// After BBR's first version, without its pauses to measure the round trip.
    Bbr,
}

/// What is noted with a packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packet {
    sent: Time,
    delivered: u32,
    delivered_at: Time,
}

#[derive(Debug)]
pub struct Rival {
    control: Control,
    pub delivered: u32,
    delivered_at: Time,
    in_flight: u32,
    window: f64,
    least: Duration,
    pub due: Time,
    /// CUBIC's window before its last loss, and when that was.
    peak: Option<(f64, Time)>,
    reno_window: f64,
    /// BBR's highest rate in each of the last rounds, in packets a second.
    rates: [f64; 10],
    round: usize,
    round_began: u32,
    plateau: f64,
    flat_rounds: u32,
}

impl Rival {
    pub fn new(control: Control, least: Duration) -> Self {
        Self {
            control,
            delivered: 0,
            delivered_at: Time::ZERO,
            in_flight: 0,
            window: 10.0,
            least,
            due: Time::ZERO,
            peak: None,
            reno_window: 0.0,
            rates: [10.0 / least.as_secs_f64(); 10],
            round: 0,
            round_began: 0,
            plateau: 0.0,
            flat_rounds: 0,
        }
    }

    fn rate(&self) -> f64 {
        self.rates.into_iter().fold(1.0, f64::max)
    }

    pub fn has_room(&self) -> bool {
        f64::from(self.in_flight) < self.window
    }

    pub fn send(&mut self, now: Time) -> Packet {
        if self.control == Control::Bbr {
            let gain = match (now - Time::ZERO).div_duration_f64(self.least) as u32 % 8 {
                _ if self.flat_rounds < 3 => 2.89,
                0 => 1.25,
                1 => 0.75,
                _ => 1.0,
            };
            self.due = now + Duration::from_secs_f64(1.0 / (gain * self.rate()));
        }
        self.in_flight += 1;
        Packet { sent: now, delivered: self.delivered, delivered_at: self.delivered_at }
    }

    pub fn lose(&mut self, now: Time, packet: Packet) {
        self.in_flight -= 1;
        if self.control == Control::Cubic && self.peak.is_none_or(|(_, at)| packet.sent > at) {
            self.peak = Some((self.window, now));
            self.window = (0.7 * self.window).max(2.0);
            self.reno_window = self.window;
        }
    }

    pub fn acknowledge(&mut self, now: Time, packet: Packet) {
        self.in_flight -= 1;
        self.delivered += 1;
        self.delivered_at = now;
        let wanted = match (self.control, self.peak) {
            (Control::Cubic, None) => f64::MAX,
            (Control::Cubic, Some((peak, at))) => {
                self.reno_window += 0.53 / self.window;
                let past_peak = (now - at).as_secs_f64() - (peak * 0.3 / 0.4).cbrt();
                (peak + 0.4 * past_peak.powi(3)).max(self.reno_window)
            }
            (Control::Bbr, _) => {
                self.measure(now, packet);
                let gain = if self.flat_rounds < 3 { 2.89 } else { 2.0 };
                gain * self.rate() * self.least.as_secs_f64() + 4.0
            }
        };
        self.window = wanted.min(self.window + 1.0);
    }

    fn measure(&mut self, now: Time, packet: Packet) {
        if packet.delivered >= self.round_began {
            self.round_began = self.delivered;
            self.flat_rounds += 1;
            if self.flat_rounds <= 3 && self.rate() > 1.25 * self.plateau {
                self.plateau = self.rate();
                self.flat_rounds = 0;
            }
            self.round = (self.round + 1) % self.rates.len();
            self.rates[self.round] = 0.0;
        }
        let time = (now - packet.delivered_at).as_secs_f64();
        let rate = f64::from(self.delivered - packet.delivered) / time;
        self.rates[self.round] = self.rates[self.round].max(rate);
    }
}
