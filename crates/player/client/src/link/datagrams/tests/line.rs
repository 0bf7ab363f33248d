//! A player's line, which decides when each packet arrives.

use std::time::Duration;

use ridgeline_proof::Time;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub megabits: f64,
    pub round_trip_ms: u64,
    pub queue_ms: u64,
    /// Each way.
    pub loss_percent: f64,
    pub jitter_ms: u64,
    /// Packets that come a quarter of a round trip late.
    pub reorder_percent: f64,
    /// If not 0, the rate is held by a bucket of so many bytes, on a line that is ten times as fast.
    pub policer_bytes: u32,
    /// Datagrams that a flood displaces on their way into the edge.
    pub request_loss_percent: f64,
    /// Frames that reach the player together, when the last of them is due.
    pub joined: usize,
    /// The steps of the player's timer.
    pub timer_micros: u64,
}

pub struct Line {
    pub shape: Shape,
    pub random: fastrand::Rng,
    free_at: Time,
    bucket_full_at: Time,
    /// The latest arrival each way, which jitter does not let a later packet pass.
    down: Time,
    up: Time,
    pub waits: Vec<Duration>,
    pub overflowed: u32,
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl Line {
    pub fn new(shape: Shape, seed: u64) -> Self {
        Self {
            shape,
            random: fastrand::Rng::with_seed(seed),
            free_at: Time::ZERO,
            bucket_full_at: Time::ZERO,
            down: Time::ZERO,
            up: Time::ZERO,
            waits: Vec::new(),
            overflowed: 0,
        }
    }

    fn strikes(&mut self, percent: f64) -> bool {
        self.random.f64() * 100.0 < percent
    }

    /// Even a clean line has a little, or a smooth flow would always find the place that it left.
    fn jitter(&mut self) -> Duration {
        (millis(self.shape.jitter_ms) + millis(1) / 2).mul_f64(self.random.f64())
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 * 8e-6 / self.shape.megabits)
    }

    /// When a packet for the player has crossed, unless it is lost. The distance is not counted.
    pub fn cross(&mut self, now: Time, bytes: usize) -> Option<Time> {
        let mut time = self.time_for(bytes);
        let wait = self.free_at - now;
        let bucket = self.time_for(self.shape.policer_bytes as usize);
        if wait > millis(self.shape.queue_ms) || self.bucket_full_at - now > bucket {
            self.overflowed += 1;
            return None;
        }
        if !bucket.is_zero() {
            self.bucket_full_at = self.bucket_full_at.max(now) + time;
            time /= 10;
        }
        self.waits.push(wait);
        self.free_at = now + wait + time;
        if self.strikes(self.shape.loss_percent) {
            return None;
        }
        self.down = self.down.max(self.free_at + self.jitter());
        let is_held = self.strikes(self.shape.reorder_percent);
        Some(self.down + millis(if is_held { self.shape.round_trip_ms / 4 } else { 0 }))
    }

    /// The same for a request.
    pub fn cross_back(&mut self, now: Time) -> Option<Time> {
        if self.strikes(self.shape.loss_percent) || self.strikes(self.shape.request_loss_percent) {
            return None;
        }
        self.up = self.up.max(now + self.jitter());
        Some(self.up)
    }
}
