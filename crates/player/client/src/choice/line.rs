//! The player's own line: what it carries, whether it has room, and how much to keep asked for.

use std::time::Duration;

use crate::limits::{
    LINE_FULL, LINE_FULL_IN_A_CROWD, LINE_GUESS, RATE_PERIOD, RATE_ROUND_TRIPS, READ_AHEAD_FIRST,
    READ_AHEAD_MAX, READ_AHEAD_MIN, READ_AHEAD_ROUND_TRIPS, READ_AHEAD_TIME, RECENT_KEPT,
    SAMPLE_BYTES, SLOWNESS_MAX, TRIAL_PAUSE_FIRST, TRIAL_PAUSE_MAX, WARY_FOR, WARY_READ_AHEAD,
};

/// The most bytes a second that the line carries.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Capacity {
    /// Nothing has been downloaded yet.
    #[default]
    Unknown,
    /// It has carried this much, and may carry more.
    Seen(f64),
    /// The program says so.
    Given(f64),
}

/// Bytes, and the time that they took.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    pub time: Duration,
    pub bytes: f64,
}

impl Sample {
    pub fn add(&mut self, more: Self) {
        (self.time, self.bytes) = (self.time + more.time, self.bytes + more.bytes);
    }

    pub fn rate(self) -> f64 {
        self.bytes / self.time.as_secs_f64()
    }
}

#[derive(Debug)]
pub(crate) struct Line {
    pub capacity: Capacity,
    /// Whether nothing was known of it at the start.
    pub is_new: bool,
    /// The round trip to the nearest region.
    pub round_trip: Duration,
    /// The same to the farthest edge that is in use abroad.
    pub reach: Duration,
    /// What has come while some edge was sending throughout, and the rate of the sample before.
    sample: Sample,
    pub rate: f64,
    /// The last few samples, fading.
    recent: Sample,
    /// The bytes that have crossed the line during that sample, and the rate that the one before showed by those.
    arrived: u64,
    shown: f64,
    /// All samples since [`Line::start_lap`].
    lap: Sample,
    /// How much longer it must flow before its capacity is doubted.
    doubt_in: Duration,
    /// What has come in this period of the read-ahead, and the most in an earlier one, fading.
    period: Sample,
    peak: f64,
    /// How much longer asks count as likely to be lost.
    wary_for: Duration,
}

impl Line {
    pub fn new(capacity: Capacity) -> Self {
        let is_unknown = capacity == Capacity::Unknown;
        Self {
            capacity,
            is_new: is_unknown,
            round_trip: Duration::ZERO,
            reach: Duration::ZERO,
            sample: Sample::default(),
            rate: 0.0,
            recent: Sample::default(),
            arrived: 0,
            shown: 0.0,
            lap: Sample::default(),
            doubt_in: if is_unknown { TRIAL_PAUSE_FIRST } else { TRIAL_PAUSE_MAX },
            period: Sample::default(),
            peak: READ_AHEAD_FIRST as f64,
            wary_for: Duration::ZERO,
        }
    }

    /// The bytes that all readers together should keep asked of `width` edges: what arrives in one
    /// period. That is long enough for TCP to repair a few losses and for a cold edge to reach an origin.
    pub fn window(&self, width: usize) -> usize {
        let is_starved = width > 1 && self.is_starved();
        let periods = if self.wary_for.is_zero() || is_starved { 1.0 } else { WARY_READ_AHEAD };
        let bytes = self.peak.max(self.period.bytes) * periods;
        (bytes as usize).clamp(width * READ_AHEAD_MIN, READ_AHEAD_MAX)
    }

    pub fn read_ahead_time(&self) -> Duration {
        READ_AHEAD_TIME + READ_AHEAD_ROUND_TRIPS * self.round_trip.max(self.reach)
    }

    /// An edge has been silent for so long that it may not have got its asks.
    pub fn note_nudge(&mut self) {
        self.wary_for = WARY_FOR;
    }

    fn known_capacity(&self) -> Option<f64> {
        match self.capacity {
            Capacity::Given(capacity) | Capacity::Seen(capacity) => Some(capacity),
            Capacity::Unknown => None,
        }
    }

    /// The most bytes a second that any edge can be expected to bring.
    pub fn ceiling(&self) -> f64 {
        self.known_capacity().unwrap_or(LINE_GUESS)
    }

    /// How long a few segments take at its capacity. No rate shows sooner, and no answer is overdue.
    pub fn slowness(&self) -> Duration {
        let time = self.known_capacity().map_or(0.0, |capacity| SAMPLE_BYTES / capacity);
        Duration::from_secs_f64(time.min(SLOWNESS_MAX.as_secs_f64()))
    }

    /// Whether it is known to have room. An edge that says it `is_full` makes a small gap credible.
    pub fn is_short(&self, is_full: bool) -> bool {
        let share = if is_full { LINE_FULL_IN_A_CROWD } else { LINE_FULL };
        self.known_capacity().is_some_and(|capacity| self.rate < share * capacity)
    }

    /// Whether the edges give less than half of what it is known to carry.
    pub fn is_starved(&self) -> bool {
        self.known_capacity().is_some_and(|capacity| 2.0 * self.rate < capacity)
    }

    /// The rate of the last few samples. A connection hands nothing on while it repairs a loss, and then all at once.
    pub fn steady_rate(&self) -> f64 {
        self.recent.rate()
    }

    /// Whether it is time to find out if it carries more than it has shown.
    pub fn is_doubted(&self) -> bool {
        matches!(self.capacity, Capacity::Seen(_)) && self.doubt_in.is_zero()
    }

    pub fn doubt(&mut self) {
        self.doubt_in = Duration::ZERO;
    }

    pub fn note_trial(&mut self) {
        self.doubt_in = TRIAL_PAUSE_MAX;
    }

    /// A further edge has not brought more than `rate`, so the line may be slower than it was.
    pub fn note_no_gain(&mut self, rate: f64) {
        if let Capacity::Seen(capacity) = &mut self.capacity {
            *capacity = (*capacity * rate).sqrt();
        }
    }

    /// The bytes a second that are thought to be unused.
    pub fn spare(&self, is_on_trial: bool) -> f64 {
        match self.capacity {
            Capacity::Seen(capacity) if is_on_trial => capacity.max(LINE_GUESS) - self.rate,
            Capacity::Given(capacity) | Capacity::Seen(capacity) => capacity - self.rate,
            Capacity::Unknown => 0.0,
        }
    }

    pub fn note_arrival(&mut self, bytes: u64) {
        self.arrived += bytes;
    }

    /// Counts what came while something was asked for.
    pub fn count(&mut self, arrived: Sample) {
        self.period.add(arrived);
        self.wary_for = self.wary_for.saturating_sub(arrived.time);
        if self.period.time >= self.read_ahead_time() {
            self.peak = self.period.bytes.max(self.peak * 0.75).min(READ_AHEAD_MAX as f64);
            self.period = Sample::default();
        }
    }

    /// Takes what came while an edge was sending throughout, or `None` after a break. Says whether
    /// that gives a new rate.
    pub fn flow(&mut self, arrived: Option<Sample>) -> bool {
        let Some(arrived) = arrived else {
            (self.sample, self.arrived) = (Sample::default(), 0);
            return false;
        };
        self.sample.add(arrived);
        let Sample { time, bytes } = self.sample;
        let is_telling = match self.capacity {
            Capacity::Unknown => bytes > 0.0 || time >= SLOWNESS_MAX,
            _ => bytes >= SAMPLE_BYTES || time >= self.slowness(),
        };
        if !is_telling || time < RATE_PERIOD.max(RATE_ROUND_TRIPS * self.round_trip) {
            return false;
        }
        let sample = std::mem::take(&mut self.sample);
        self.lap.add(sample);
        self.doubt_in = self.doubt_in.saturating_sub(sample.time);
        self.rate = sample.rate();
        self.recent = Sample {
            time: self.recent.time.mul_f64(RECENT_KEPT),
            bytes: self.recent.bytes * RECENT_KEPT,
        };
        self.recent.add(sample);
        // Bytes that waited behind a lost packet come in a burst. TCP hides that, so it takes two samples.
        let crossed = Sample { bytes: std::mem::take(&mut self.arrived) as f64, ..sample };
        let before = std::mem::replace(&mut self.shown, self.rate.min(crossed.rate()));
        match &mut self.capacity {
            Capacity::Given(_) => {}
            Capacity::Seen(capacity) => *capacity = capacity.max(before.min(self.shown)),
            Capacity::Unknown => self.capacity = Capacity::Seen(self.rate),
        }
        true
    }

    /// Brings the read-ahead down to the present rate at once.
    pub fn shorten_read_ahead(&mut self) {
        self.peak = self.peak.min(self.rate * self.read_ahead_time().as_secs_f64());
    }

    pub fn start_lap(&mut self) {
        self.lap = Sample::default();
    }

    pub fn lap_rate(&self) -> f64 {
        self.lap.rate()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_that_waited_for_a_lost_frame_do_not_make_the_line_seem_faster() {
        let capacity_after = |arrived| {
            let mut line = Line::new(Capacity::Seen(1e6));
            for _ in 0..3 {
                line.note_arrival(arrived);
                line.flow(Some(Sample { time: Duration::from_secs(1), bytes: 3e6 }));
            }
            line.ceiling()
        };
        assert_eq!([capacity_after(1_000_000), capacity_after(3_000_000)], [1e6, 3e6]);
    }

    #[test]
    fn a_nudge_has_readers_ask_further_ahead_for_a_while() {
        let mut line = Line::new(Capacity::Unknown);
        let download = |line: &mut Line, time: Duration| {
            for _ in 0..time.div_duration_f64(READ_AHEAD_TIME) as usize {
                line.count(Sample { time: READ_AHEAD_TIME, bytes: 1e6 });
            }
            line.window(1)
        };
        assert_eq!(download(&mut line, WARY_FOR), 1_000_000);
        line.note_nudge();
        assert_eq!(download(&mut line, WARY_FOR / 2), 6_000_000);
        assert_eq!(download(&mut line, WARY_FOR / 2), 1_000_000);
    }
}
