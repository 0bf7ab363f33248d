//! What is known of the path: its rate, its round trip and its queue. Rates are frames a second.

use std::time::Duration;

use ridgeline_proof::Time;

use super::limits::{
    CYCLE_EPOCHS, FULL_SHARE, QUEUE_FRAMES, QUEUE_TIME, ROUND_TRIP_LIFE, ROUND_TRIP_MIN,
};

#[derive(Debug)]
pub(super) struct Path {
    /// The highest delivery rate in this half of a cycle, and in each of the two before.
    rates: [f64; 3],
    epochs: u32,
    /// The shortest round trip lately, and when one like it was last seen.
    pub least: Duration,
    least_seen: Time,
    /// The latest few, the newest first. Each is less by what has been drained since.
    recent: [Duration; 4],
    /// How far one usually is below the longest of those. Only jitter and rivals shorten one unasked.
    jitter: Duration,
    /// Frames that came right behind another of their burst, the time between those, and its squares. All fade.
    followers: f64,
    following_time: f64,
    following_squares: f64,
}

impl Path {
    pub fn new(now: Time, round_trip: Duration) -> Self {
        Self {
            rates: [0.0; 3],
            epochs: 0,
            least: round_trip,
            least_seen: now,
            recent: [round_trip; 4],
            jitter: Duration::ZERO,
            followers: 0.0,
            following_time: 0.0,
            following_squares: 0.0,
        }
    }

    /// What the player has got at best, lately.
    pub fn rate(&self) -> f64 {
        self.rates.into_iter().fold(1.0, f64::max)
    }

    /// What the line carries for everyone. A burst stays together in a queue, and so leaves at this rate.
    pub fn capacity(&self) -> f64 {
        if self.followers < 8.0 {
            return f64::INFINITY;
        }
        self.rate().max(self.followers / self.following_time)
    }

    /// The same if frames come evenly, and otherwise infinite. Jitter stretches a short burst.
    pub fn sure_capacity(&self) -> f64 {
        let is_even = self.following_squares * self.followers < 2.5 * self.following_time.powi(2);
        if is_even { self.capacity() } else { f64::INFINITY }
    }

    /// The round trip that windows are made for.
    pub fn round_trip(&self) -> Duration {
        (self.least + self.jitter * 2).max(ROUND_TRIP_MIN)
    }

    /// The frames that the path holds with no queue.
    pub fn pipe(&self) -> f64 {
        self.frames_in(self.round_trip())
    }

    pub fn frames_in(&self, time: Duration) -> f64 {
        self.rate() * time.as_secs_f64()
    }

    pub fn time_for(&self, frames: f64) -> Duration {
        Duration::from_secs_f64(frames / self.rate())
    }

    /// The same at the whole line's rate. At a starved player's own, a rival's queue would seem empty.
    pub fn time_on_the_line(&self, frames: f64) -> Duration {
        Duration::from_secs_f64(frames / self.capacity())
    }

    /// How much longer a round trip is than it should be.
    pub fn excess(&self, round_trip: Duration) -> Duration {
        let wanted = self.time_for(QUEUE_FRAMES) + QUEUE_TIME;
        round_trip.saturating_sub(self.least + wanted + (self.jitter * 3).max(self.unevenness()))
    }

    /// The delay that is to be expected of a path that hands a burst over in clumps, as radio links do.
    fn unevenness(&self) -> Duration {
        let usual_gap = self.following_squares / self.following_time;
        let beyond_pairs = usual_gap - 2.0 * self.following_time / self.followers;
        Duration::try_from_secs_f64(12.0 * beyond_pairs).unwrap_or_default().min(self.least / 2)
    }

    /// Whether a round trip is too long for chance.
    pub fn is_queue(&self, round_trip: Duration) -> bool {
        self.excess(round_trip) > self.round_trip() / 16 + self.time_for(2.0)
    }

    /// Whether the player has lately had only a part of the line.
    pub fn is_shared(&self) -> bool {
        self.rate() < FULL_SHARE * self.capacity()
    }

    /// The round trip with the queue that stands now.
    pub fn standing(&self) -> Duration {
        self.recent.into_iter().fold(Duration::MAX, Duration::min)
    }

    /// The longest of the latest round trips.
    pub fn longest_recent(&self) -> Duration {
        self.recent.into_iter().fold(Duration::ZERO, Duration::max)
    }

    /// `drained` is the pause that was made for that purpose since the burst before.
    pub fn note_round_trip(&mut self, now: Time, round_trip: Duration, drained: Duration) {
        self.recent = self.recent.map(|earlier| earlier.saturating_sub(drained));
        self.recent.rotate_right(1);
        self.recent[0] = round_trip;
        let fall = self.longest_recent() - round_trip;
        self.jitter = (self.jitter * 15 + fall) / 16;
        self.least = self.least.min(round_trip + self.jitter * 3);
        if self.excess(round_trip) <= self.least / 32 {
            self.least_seen = now;
        }
    }

    /// Forgets the shortest round trip if it is old, and says so.
    pub fn expire(&mut self, now: Time) -> bool {
        let is_old = now - self.least_seen > ROUND_TRIP_LIFE;
        if is_old {
            self.least = self.recent[0];
            self.least_seen = now;
        }
        is_old
    }

    /// Takes note that round trips are now those of another edge.
    pub fn change_edge(&mut self, old_least: Duration, new_least: Duration) {
        self.least = (self.least + new_least).saturating_sub(old_least);
        self.recent = self.recent.map(|recent| (recent + new_least).saturating_sub(old_least));
    }

    pub fn note_follower(&mut self, after: Duration) {
        self.followers += 1.0;
        self.following_time += after.as_secs_f64();
        self.following_squares += after.as_secs_f64().powi(2);
    }

    pub fn note_rate(&mut self, rate: f64) {
        self.rates[0] = self.rates[0].max(rate);
    }

    /// Forgets all higher rates.
    pub fn set_rate(&mut self, rate: f64) {
        self.rates = [rate; 3];
    }

    /// Lets old measurements fade, after an epoch in which the player wanted all that it could get.
    pub fn age(&mut self, rate: f64) {
        self.epochs += 1;
        if self.epochs.is_multiple_of(CYCLE_EPOCHS / 2) {
            self.rates = [rate, self.rates[0], self.rates[1]];
        }
        if self.followers > 64.0 {
            self.followers *= 0.875;
            self.following_time *= 0.875;
            self.following_squares *= 0.875;
        }
    }
}
