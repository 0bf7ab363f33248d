//! The player's own line: how much to keep asked for, and from how many edges.
//!
//! TCP sets the rate, and asks only have to stay ahead of it. A player cannot see whether the edge or
//! its line is the limit, so it adds an edge and keeps it if the total rises.

use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{
    DEPTH_STEP_MAX, EDGES_AT_ONCE_MAX, LINE_FULL, LINE_GUESS, NARROW_AFTER, RATE_PERIOD,
    RATE_ROUND_TRIPS, READ_AHEAD_FIRST, READ_AHEAD_MAX, READ_AHEAD_MIN, READ_AHEAD_ROUND_TRIPS,
    READ_AHEAD_TIME, WARY_FOR, WARY_READ_AHEAD, WIDEN_FIRST_AFTER, WIDEN_GAIN, WIDEN_PAUSE_MAX,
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

/// How things were before more edges were tried.
#[derive(Clone, Copy, Debug)]
struct Trial {
    rate: f64,
    width: usize,
    depth: usize,
    /// The new edges get one sample to start in.
    has_started: bool,
}

#[derive(Debug)]
pub(crate) struct Line {
    pub capacity: Capacity,
    /// How many edges may share one stripe.
    pub width: usize,
    /// How many of a stripe's first edges are passed over, as too crowded. Each halves the crowd.
    pub depth: usize,
    /// What has come while some edge was sending throughout, and the rate of the sample before.
    sample: Sample,
    rate: f64,
    trial: Option<Trial>,
    /// No edge is added before then, and the pause that follows the next one that does not help.
    calm_until: Time,
    pause: Duration,
    /// How much longer it must flow before an edge is added even though the line seems full.
    doubt_in: Duration,
    narrow_at: Time,
    flowed: Time,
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
            width: 1,
            depth: 0,
            sample: Sample::default(),
            rate: 0.0,
            trial: None,
            calm_until: Time::ZERO,
            pause: WIDEN_FIRST_AFTER,
            doubt_in: if is_unknown { WIDEN_FIRST_AFTER } else { WIDEN_PAUSE_MAX },
            narrow_at: Time::ZERO,
            flowed: Time::ZERO,
            period: Sample::default(),
            peak: READ_AHEAD_FIRST as f64,
            wary_for: Duration::ZERO,
        }
    }

    /// The bytes that all readers together should keep asked for: what arrives in one period. That
    /// is long enough for TCP to repair a few losses and for a cold edge to reach an origin.
    pub fn window(&self) -> usize {
        let least = self.width * READ_AHEAD_MIN;
        let periods =
            if self.wary_for.is_zero() || self.is_starved() { 1.0 } else { WARY_READ_AHEAD };
        ((self.peak.max(self.period.bytes) * periods) as usize).clamp(least, READ_AHEAD_MAX)
    }

    /// An edge has been silent for so long that it may not have got its asks.
    pub fn note_nudge(&mut self) {
        self.wary_for = WARY_FOR;
    }

    /// Whether the edges give less than half of what the line is known to carry.
    pub fn is_starved(&self) -> bool {
        let (Capacity::Given(capacity) | Capacity::Seen(capacity)) = self.capacity else {
            return false;
        };
        self.width > 1 && 2.0 * self.rate < capacity
    }

    /// The bytes a second that are thought to be unused.
    pub fn spare(&self) -> f64 {
        match self.capacity {
            Capacity::Given(capacity) => capacity - self.rate,
            Capacity::Seen(capacity) if self.trial.is_none() => capacity - self.rate,
            Capacity::Seen(capacity) => capacity.max(LINE_GUESS) - self.rate,
            Capacity::Unknown => 0.0,
        }
    }

    /// Counts what came while something was asked for.
    pub fn count(&mut self, arrived: Sample, round_trip: Duration) {
        self.period.add(arrived);
        self.wary_for = self.wary_for.saturating_sub(arrived.time);
        if self.period.time >= read_ahead_time(round_trip) {
            self.peak = self.period.bytes.max(self.peak * 0.75).min(READ_AHEAD_MAX as f64);
            self.period = Sample::default();
        }
    }

    /// Takes what came while an edge was sending throughout, or `None` after a break.
    pub fn flow(&mut self, now: Time, arrived: Option<Sample>, round_trip: Duration) {
        if now - self.flowed > NARROW_AFTER {
            (self.width, self.depth, self.trial) = (1, 0, None);
        }
        let Some(arrived) = arrived else {
            self.sample = Sample::default();
            return;
        };
        self.flowed = now;
        self.sample.add(arrived);
        if self.sample.time >= RATE_PERIOD.max(RATE_ROUND_TRIPS * round_trip) {
            let sample = std::mem::take(&mut self.sample);
            self.doubt_in = self.doubt_in.saturating_sub(sample.time);
            self.rate = sample.rate();
            self.judge_trial(now);
            self.adjust(now);
            if self.is_starved() {
                self.peak = self.peak.min(self.rate * read_ahead_time(round_trip).as_secs_f64());
            }
        }
    }

    fn judge_trial(&mut self, now: Time) {
        let Some(trial) = self.trial.take() else { return };
        if !trial.has_started {
            self.trial = Some(Trial { has_started: true, ..trial });
        } else if self.rate >= WIDEN_GAIN * trial.rate {
            (self.pause, self.doubt_in) = (WIDEN_FIRST_AFTER, Duration::ZERO);
        } else {
            (self.width, self.calm_until) = (trial.width, now + self.pause);
            self.pause = (2 * self.pause).min(WIDEN_PAUSE_MAX);
            if self.rate < WIDEN_GAIN.sqrt() * trial.rate {
                self.depth = trial.depth;
            }
            if let Capacity::Seen(capacity) = &mut self.capacity {
                *capacity = (*capacity * self.rate.max(trial.rate)).sqrt();
            }
        }
    }

    fn adjust(&mut self, now: Time) {
        let (capacity, is_doubted) = match &mut self.capacity {
            Capacity::Given(capacity) => (*capacity, false),
            Capacity::Seen(capacity) => {
                // Halfway, since bytes that waited behind a lost packet come in a burst.
                *capacity = capacity.max(capacity.midpoint(self.rate));
                (*capacity, self.doubt_in.is_zero())
            }
            Capacity::Unknown => {
                self.capacity = Capacity::Seen(self.rate);
                return;
            }
        };
        let (is_full, can_widen) =
            (self.rate >= LINE_FULL * capacity, self.width < EDGES_AT_ONCE_MAX);
        if self.trial.is_some() {
            return;
        }
        if now >= self.calm_until && (!is_full || (is_doubted && can_widen)) {
            let Self { rate, width, depth, .. } = *self;
            self.trial = Some(Trial { rate, width, depth, has_started: false });
            // Edges that give an nth of the line need n times as many others to share their crowd.
            let doublings = ((capacity / rate).log2() as usize).min(DEPTH_STEP_MAX);
            self.width += usize::from(can_widen);
            self.depth += doublings.max(1) - usize::from(can_widen);
            (self.doubt_in, self.narrow_at) = (WIDEN_PAUSE_MAX, now + NARROW_AFTER);
        } else if is_full && now >= self.narrow_at {
            match self.width {
                1 => self.depth = self.depth.saturating_sub(1),
                _ => self.width -= 1,
            }
            self.narrow_at = now + NARROW_AFTER;
        }
    }
}

fn read_ahead_time(round_trip: Duration) -> Duration {
    READ_AHEAD_TIME + READ_AHEAD_ROUND_TRIPS * round_trip
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nudge_has_readers_ask_further_ahead_for_a_while() {
        let mut line = Line::new(Capacity::Unknown);
        let download = |line: &mut Line, time: Duration| {
            for _ in 0..time.div_duration_f64(READ_AHEAD_TIME) as usize {
                line.count(Sample { time: READ_AHEAD_TIME, bytes: 1e6 }, Duration::ZERO);
            }
            line.window()
        };
        assert_eq!(download(&mut line, WARY_FOR), 1_000_000);
        line.note_nudge();
        assert_eq!(download(&mut line, WARY_FOR / 2), 6_000_000);
        assert_eq!(download(&mut line, WARY_FOR / 2), 1_000_000);
    }

    /// The width after each period of a download that gets `rate` bytes a second at a given width.
    fn widths(rate: impl Fn(usize) -> f64) -> Vec<usize> {
        let mut line = Line::new(Capacity::Unknown);
        let flow = |period: u32| {
            let bytes = rate(line.width) * RATE_PERIOD.as_secs_f64();
            let arrived = Some(Sample { time: RATE_PERIOD, bytes });
            line.flow(Time::ZERO + RATE_PERIOD * period, arrived, Duration::ZERO);
            line.width
        };
        (1..=20).map(flow).collect()
    }

    #[test]
    fn a_further_edge_that_makes_nothing_faster_gets_one_trial() {
        let mut widths = widths(|_| 800_000.0);
        assert_eq!(widths.iter().filter(|&&width| width > 1).count(), 2, "{widths:?}");
        widths.dedup();
        assert_eq!(widths, [1, 2, 1]);
    }

    #[test]
    fn a_further_edge_that_adds_to_the_rate_is_kept() {
        let widths = widths(|width| 800_000.0 * width.min(2) as f64);
        assert!(widths[4..].iter().all(|&width| width >= 2), "{widths:?}");
    }
}
