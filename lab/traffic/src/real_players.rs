//! How players behind lines of their own fared in a trial.

use std::fmt;

use serde::Serialize;

use crate::load::{Visit, percentile};
use crate::rig::{Carried, Doors, Lines};

/// What a trial adds for them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LineFigures {
    /// Checked bytes, as a share of the content that all the lines could carry.
    pub line_percent: f64,
    /// The same for the player at the 5th percentile.
    pub line_percent_p5: f64,
    /// A packet's median wait in its line's queue.
    pub queue_p50_ms: u128,
    /// The 99th percentile.
    pub queue_p99_ms: u128,
    /// The share of packets that met a full queue.
    pub queue_overflow_percent: f64,
    /// The packets that the server handed to its card at once, on average.
    pub packets_per_send: f64,
    /// How late the rig delivered packets, on average. Above 1, it was short of cores.
    pub rig_late_ms: f64,
    /// The longest that it held one up, also while the players arrived. Their first bytes include that.
    pub rig_stall_ms: u128,
}

impl LineFigures {
    /// `rates` has the bytes a second that each player got.
    pub(crate) fn new(lines: &Lines, rates: &[f64], carried: &Carried) -> Self {
        let rates: Vec<f64> = rates.chunks(lines.line_players).map(|it| it.iter().sum()).collect();
        let capacities = (0..rates.len()).map(|player| lines.capacity(player));
        let mut shares = Vec::from_iter(rates.iter().zip(capacities.clone()).map(|(a, b)| a / b));
        shares.sort_by(f64::total_cmp);
        let packets = carried.tally.packets() as f64;
        Self {
            line_percent: 100.0 * rates.iter().sum::<f64>() / capacities.sum::<f64>(),
            line_percent_p5: 100.0 * shares[shares.len() / 20],
            queue_p50_ms: carried.tally.queue_wait(0.5).as_millis(),
            queue_p99_ms: carried.tally.queue_wait(0.99).as_millis(),
            queue_overflow_percent: 100.0 * carried.tally.overflowed as f64 / packets,
            packets_per_send: packets / carried.sends as f64,
            rig_late_ms: carried.lateness.as_secs_f64() * 1e3 / carried.parts as f64,
            rig_stall_ms: carried.stall.as_millis(),
        }
    }
}

impl fmt::Display for LineFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1}% of line rate (p5 {:.0}%), ", self.line_percent, self.line_percent_p5)?;
        write!(f, "queue p50 {} and p99 {} ms, ", self.queue_p50_ms, self.queue_p99_ms)?;
        write!(f, "{:.2}% overflowed, ", self.queue_overflow_percent)?;
        write!(f, "{:.1} packets a send", self.packets_per_send)
    }
}

/// The whole clients of a lean crowd beside its lean players, on one kind of line.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Likeness {
    /// Whether that kind is `--other-lines`.
    pub is_other: bool,
    /// The whole clients.
    pub whole: Sample,
    /// The rest.
    pub lean: Sample,
}

/// How some players fared.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Sample {
    /// How many they were.
    pub players: usize,
    /// The mean of their shares of their lines.
    pub line_percent: f64,
    /// The standard deviation of those.
    pub line_percent_deviation: f64,
    /// Their median wait for a first byte, if any was timed.
    pub first_byte_p50_ms: Option<f64>,
}

impl Likeness {
    pub(crate) fn of_each_kind(lines: &Lines, rates: &[f64], visits: &[Visit]) -> Vec<Self> {
        let sample = |is_other: bool, is_whole: bool| {
            let belongs = |player: usize| {
                lines.is_other(player) == is_other && Doors::is_whole(player) == is_whole
            };
            let players = (0..rates.len()).filter(|&player| belongs(player));
            let shares = players.map(|player| 100.0 * rates[player] / lines.capacity(player));
            let own = visits.iter().filter(|visit| belongs(visit.player));
            Sample::of(&Vec::from_iter(shares), own)
        };
        let kind = |is_other| Self {
            is_other,
            whole: sample(is_other, true),
            lean: sample(is_other, false),
        };
        let kinds = [false, true].map(kind).into_iter();
        kinds.filter(|kind| kind.lean.players > 0).collect()
    }
}

impl Sample {
    fn of<'a>(shares: &[f64], visits: impl Iterator<Item = &'a Visit>) -> Self {
        let count = shares.len().max(1) as f64;
        let mean = shares.iter().sum::<f64>() / count;
        let variance = shares.iter().map(|share| (share - mean).powi(2)).sum::<f64>() / count;
        let first_byte = percentile(&mut Vec::from_iter(visits.map(|visit| visit.first_byte)), 0.5);
        Self {
            players: shares.len(),
            line_percent: mean,
            line_percent_deviation: variance.sqrt(),
            first_byte_p50_ms: first_byte.map(|time| time.as_secs_f64() * 1e3),
        }
    }
}

impl fmt::Display for Likeness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} whole clients got {}, ", self.whole.players, self.whole)?;
        write!(f, "and {} lean players {}", self.lean.players, self.lean)
    }
}

impl fmt::Display for Sample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1}% of their lines", self.line_percent)?;
        self.first_byte_p50_ms.map_or(Ok(()), |ms| write!(f, " after {ms:.0} ms"))
    }
}
