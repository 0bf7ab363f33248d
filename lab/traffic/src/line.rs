//! One direction of a line: a rate limit behind a queue, with random loss.

use std::time::Duration;

use ridgeline_proof::Time;

/// It decides each packet's fate, and holds none.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    megabits: f64,
    queue: Duration,
    loss_percent: f64,
    /// When the rate limit has passed all that it has accepted.
    free_at: Time,
    policer: Option<Policer>,
}

/// A token bucket, counted in time.
#[derive(Clone, Copy, Debug)]
struct Policer {
    megabits: f64,
    depth: Duration,
    full_at: Time,
}

impl Policer {
    fn admits(&mut self, now: Time, bytes: usize) -> bool {
        let has_tokens = self.full_at - now <= self.depth;
        if has_tokens {
            self.full_at = self.full_at.max(now) + time_on_line(bytes, self.megabits);
        }
        has_tokens
    }
}

impl Line {
    /// The rate counts IP headers. A packet that would wait for longer than `queue` is dropped.
    pub fn new(megabits: f64, queue: Duration, loss_percent: f64) -> Self {
        Self { megabits, queue, loss_percent, free_at: Time::ZERO, policer: None }
    }

    /// Unless `bucket_bytes` is 0, makes it ten times as fast, and holds it to its rate by dropping
    /// what overdraws a bucket of that size.
    pub fn policed(self, bucket_bytes: usize) -> Self {
        if bucket_bytes == 0 {
            return self;
        }
        let depth = time_on_line(bucket_bytes, self.megabits);
        let policer = Policer { megabits: self.megabits, depth, full_at: Time::ZERO };
        Self { megabits: 10.0 * self.megabits, policer: Some(policer), ..self }
    }

    /// When a packet of `bytes` will have crossed, unless it is lost.
    pub fn cross(
        &mut self,
        now: Time,
        bytes: usize,
        random: &mut fastrand::Rng,
        tally: &mut Tally,
    ) -> Option<Time> {
        let wait = self.free_at - now;
        if wait > self.queue
            || self.policer.as_mut().is_some_and(|policer| !policer.admits(now, bytes))
        {
            tally.overflowed += 1;
            return None;
        }
        tally.count_wait(wait.as_millis() as usize, 1);
        self.free_at = now + wait + time_on_line(bytes, self.megabits);
        // As on a radio link, a packet that is lost has used its share of the rate.
        if strikes(random, self.loss_percent) {
            tally.lost += 1;
            return None;
        }
        Some(self.free_at)
    }
}

/// How long `bytes` take at a rate.
pub fn time_on_line(bytes: usize, megabits: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 * 8e-6 / megabits)
}

/// True this often.
pub fn strikes(random: &mut fastrand::Rng, percent: f64) -> bool {
    random.f64() * 100.0 < percent
}

/// What lines have done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Packets lost at random.
    pub lost: u64,
    /// Packets dropped at a full queue.
    pub overflowed: u64,
    /// How many packets waited in a queue for each whole number of milliseconds.
    waits: Vec<u64>,
}

impl Tally {
    /// The packets that were offered.
    pub fn packets(&self) -> u64 {
        self.overflowed + self.waits.iter().sum::<u64>()
    }

    /// The wait in the queue that this share of packets stayed within, to the millisecond.
    pub fn queue_wait(&self, share: f64) -> Duration {
        let mut left = share * self.waits.iter().sum::<u64>() as f64;
        let reached = self.waits.iter().position(|&packets| {
            left -= packets as f64;
            left <= 0.0
        });
        Duration::from_millis(reached.unwrap_or(0) as u64)
    }

    /// Adds another to it.
    pub fn absorb(&mut self, other: Self) {
        self.lost += other.lost;
        self.overflowed += other.overflowed;
        for (millis, packets) in other.waits.into_iter().enumerate() {
            self.count_wait(millis, packets);
        }
    }

    fn count_wait(&mut self, millis: usize, packets: u64) {
        if self.waits.len() <= millis {
            self.waits.resize(millis + 1, 0);
        }
        self.waits[millis] += packets;
    }
}
