//! What is known of a path: its rate and its round trip, from acknowledgements alone.

use super::Ack;
use super::limits::{CYCLE_EPOCHS, ROUND_TRIP_LIFE};

/// Packets in 2^24 microseconds, which spans a modem and a terabit.
#[derive(Clone, Copy, Default)]
pub struct Rate(pub u32);

impl Rate {
    #[inline(always)]
    pub fn of(packets: u32, micros: u32) -> Self {
        Self(clip((u64::from(packets) << 24) / u64::from(micros.max(1))))
    }

    #[inline(always)]
    pub fn packets_in(self, micros: u32) -> u32 {
        clip((u64::from(self.0) * u64::from(micros)) >> 24)
    }

    #[inline(always)]
    pub fn time_for(self, packets: u32) -> u32 {
        clip((u64::from(packets) << 24) / u64::from(self.0.max(1)))
    }

    #[inline(always)]
    pub fn bytes_per_second(self, packet_bytes: u32) -> u64 {
        (u64::from(self.0) * u64::from(packet_bytes) * 15_625) >> 18
    }
}

/// `gain` is a percentage.
#[inline(always)]
pub fn scale(value: u32, gain: u32) -> u32 {
    clip(u64::from(value) * u64::from(gain) / 100)
}

/// The bound leaves room to add a few such values.
#[inline(always)]
fn clip(value: u64) -> u32 {
    value.min(1 << 30) as u32
}

/// A round trip's worth of acknowledgements, summed up.
pub struct Epoch {
    pub delivered: u32,
    pub lost: u32,
    /// How much longer its round trips were, on average, than those of the best epoch lately.
    pub queue: u32,
}

#[derive(Clone, Copy, Default)]
pub struct Path {
    /// The highest delivery rate in this half of a cycle, and in each of the two before.
    rates: [u32; 3],
    /// The shortest lately.
    pub round_trip: u32,
    round_trip_seen: u32,
    /// The mean of the last epoch.
    pub mean: u32,
    /// The least mean of an epoch. On a jittery path it is far above the shortest round trip.
    best_mean: u32,
    /// This epoch's round trips, in units of 16 microseconds.
    sum: u32,
    samples: u16,
    epochs: u8,
    /// The connection's totals when this epoch began.
    delivered: u32,
    lost: u32,
}

impl Path {
    #[inline(always)]
    pub fn new(now: u32, round_trip: u32, delivered: u32, lost: u32) -> Self {
        let (round_trip_seen, best_mean) = (now, u32::MAX);
        Self { round_trip, round_trip_seen, best_mean, delivered, lost, ..Self::default() }
    }

    #[inline(always)]
    pub fn rate(&self) -> Rate {
        Rate(self.rates[0].max(self.rates[1]).max(self.rates[2]))
    }

    /// The packets that it holds with no queue.
    #[inline(always)]
    pub fn pipe(&self) -> u32 {
        self.rate().packets_in(self.best_mean.min(2 * self.round_trip))
    }

    /// Forgets the round trip if it is old, and says so.
    #[inline(always)]
    pub fn expire(&mut self, ack: &Ack) -> bool {
        let is_old = ack.now.wrapping_sub(self.round_trip_seen) > ROUND_TRIP_LIFE;
        if !is_old || ack.round_trip == 0 {
            return false;
        }
        (self.round_trip, self.round_trip_seen) = (ack.round_trip, ack.now);
        self.best_mean = u32::MAX;
        true
    }

    #[inline(always)]
    pub fn learn(&mut self, ack: &Ack) {
        if ack.round_trip == 0 {
            return;
        }
        if ack.round_trip <= self.round_trip + self.round_trip / 32 {
            self.round_trip = self.round_trip.min(ack.round_trip);
            self.round_trip_seen = ack.now;
        }
        if self.samples < 4096 {
            self.sum = self.sum.saturating_add(ack.round_trip / 16);
            self.samples += 1;
        }
    }

    #[inline(always)]
    pub fn note_rate(&mut self, ack: &Ack) {
        self.rates[0] = self.rates[0].max(ack.rate.0);
    }

    /// An epoch lasts a round trip: it ends when a packet that was sent after it began is acknowledged.
    #[inline(always)]
    pub fn end_epoch(&mut self, ack: &Ack) -> Option<Epoch> {
        if ack.rate.0 == 0 || (ack.delivered_at_send.wrapping_sub(self.delivered) as i32) < 0 {
            return None;
        }
        let mut queue = 0;
        if self.samples > 0 {
            self.mean = (self.sum / u32::from(self.samples)).saturating_mul(16);
            // On a slow line even the first epoch has a long queue.
            self.best_mean = self.best_mean.min(self.mean).min(self.round_trip / 2 * 3);
            queue = self.mean - self.best_mean;
        }
        // One sample an epoch is enough. The highest of many would be the most distorted.
        self.note_rate(ack);
        // A sender with too little to send learns nothing of what the path could carry.
        self.epochs += u8::from(!ack.is_app_limited);
        if self.epochs == CYCLE_EPOCHS / 2 {
            (self.rates, self.epochs) = ([ack.rate.0, self.rates[0], self.rates[1]], 0);
        }
        let delivered = ack.delivered.wrapping_sub(self.delivered);
        let lost = ack.lost.wrapping_sub(self.lost);
        (self.delivered, self.lost, self.sum, self.samples) = (ack.delivered, ack.lost, 0, 0);
        Some(Epoch { delivered, lost, queue })
    }
}
