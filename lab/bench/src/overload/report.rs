//! What a surge did to the players.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use ridgeline_traffic::load::{Ending, Tally, Visit, percentile};
use serde::Serialize;

/// A download is normal if it takes at most twice the slowest before the surge, plus this.
const NORMAL_MARGIN: Duration = Duration::from_millis(100);

/// Readings of the bytes that players have checked.
pub(super) struct Timeline(Vec<(Instant, u64)>);

impl Timeline {
    pub fn new(began: Instant) -> Self {
        Self(vec![(began, 0)])
    }

    pub fn note(&mut self, bytes: u64) {
        self.0.push((Instant::now(), bytes));
    }

    /// Goodput between the first readings at or after each end of `span`, in MB/s.
    fn goodput(&self, span: Range<Instant>) -> f64 {
        let [(from, before), (to, after)] = [span.start, span.end].map(|moment| {
            self.0[self.0.partition_point(|&(at, _)| at < moment).min(self.0.len() - 1)]
        });
        (after - before) as f64 / 1e6 / (to - from).as_secs_f64().max(f64::EPSILON)
    }

    fn by_second(&self) -> Vec<f64> {
        let (began, second) = (self.0[0].0, Duration::from_secs(1));
        let seconds = (self.0[self.0.len() - 1].0 - began).as_secs() as u32;
        (0..seconds).map(|n| self.goodput(began + second * n..began + second * (n + 1))).collect()
    }
}

pub(super) struct Observed {
    /// In MB/s.
    pub capacity: f64,
    /// While the surge was arriving.
    pub during: Range<Instant>,
    pub timeline: Timeline,
    pub trickle: Tally,
    pub surge: Tally,
}

/// The figures of one surge. Counts and times cover every player, the trickle's too.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Goodput with a few dozen players who never pause.
    capacity_megabytes_per_second: f64,
    /// Goodput from the surge's first arrival until nine tenths of its players have left, or until
    /// its last arrival if that is later.
    percent_of_capacity: f64,
    megabytes_by_second: Vec<f64>,
    players: usize,
    finished: usize,
    /// Those who were told that the server was busy, and when to try again.
    refused: usize,
    slowest_refusal_ms: f64,
    /// Those who failed in any other way before the server began to answer.
    never_begun: usize,
    /// Those who failed after it had.
    broken: usize,
    /// Those who were still going when the run ended.
    unfinished: usize,
    failures: BTreeMap<String, u64>,
    /// Of the downloads that finished.
    p99_ms: f64,
    first_byte_max_ms: f64,
    /// The longest wait for any byte after a download's first.
    stall_max_ms: f64,
    /// From the surge's last arrival until all of its players had left.
    drained_after_seconds: f64,
    /// From that arrival until the last arrival of a player whose download was not normal.
    normal_after_seconds: f64,
}

impl Report {
    pub(super) fn of(observed: Observed) -> Self {
        let Observed { capacity, during, timeline, trickle, surge } = observed;
        let all = || trickle.visits.iter().chain(&surge.visits);
        let ended = |ending| all().filter(move |visit| visit.ending == ending);
        let millis = |time: Option<Duration>| time.unwrap_or_default().as_secs_f64() * 1e3;
        let left = |visit: &Visit| visit.arrived + visit.took;

        let calm = trickle.visits.iter().filter(|visit| left(visit) < during.start);
        let normal = 2 * calm.map(|visit| visit.took).max().unwrap_or_default() + NORMAL_MARGIN;
        let abnormal =
            all().filter(|visit| visit.ending != Ending::Finished || visit.took > normal);
        let abnormal_until = abnormal.map(|visit| visit.arrived - during.end).max();
        let mut leaving = Vec::from_iter(surge.visits.iter().map(|visit| left(visit) - during.end));
        let busy_until = during.end + percentile(&mut leaving, 0.9).unwrap_or_default();
        let mut times = Vec::from_iter(ended(Ending::Finished).map(|visit| visit.took));
        let mut failures = trickle.failures.clone();
        for (cause, count) in &surge.failures {
            *failures.entry(cause.clone()).or_default() += count;
        }
        Self {
            capacity_megabytes_per_second: capacity,
            percent_of_capacity: 100.0 * timeline.goodput(during.start..busy_until) / capacity,
            megabytes_by_second: timeline.by_second(),
            players: all().count(),
            finished: times.len(),
            refused: ended(Ending::Refused).count(),
            slowest_refusal_ms: millis(ended(Ending::Refused).map(|visit| visit.took).max()),
            never_begun: ended(Ending::NeverBegun).count(),
            broken: ended(Ending::Broken).count(),
            unfinished: ended(Ending::Unfinished).count(),
            failures,
            p99_ms: millis(percentile(&mut times, 0.99)),
            first_byte_max_ms: millis(all().map(|visit| visit.first_byte).max()),
            stall_max_ms: millis(all().map(|visit| visit.longest_stall).max()),
            drained_after_seconds: millis(leaving.into_iter().max()) / 1e3,
            normal_after_seconds: millis(abnormal_until) / 1e3,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { players, finished, refused, never_begun, broken, unfinished, .. } = self;
        let (capacity, kept) = (self.capacity_megabytes_per_second, self.percent_of_capacity);
        writeln!(f, "capacity {capacity:.0} MB/s, and {kept:.0}% of it during the surge")?;
        write!(f, "MB in each second:")?;
        self.megabytes_by_second.iter().try_for_each(|megabytes| write!(f, " {megabytes:.0}"))?;
        writeln!(
            f,
            "\n{players} players: {finished} finished, {refused} refused (within {:.0} ms), \
             {never_begun} never begun, {broken} broken, {unfinished} unfinished",
            self.slowest_refusal_ms
        )?;
        for (cause, count) in self.failures.iter().take(3) {
            writeln!(f, "  {count}: {cause}")?;
        }
        let Self { p99_ms, first_byte_max_ms, stall_max_ms, .. } = self;
        writeln!(
            f,
            "p99 {p99_ms:.0} ms, slowest first byte {first_byte_max_ms:.0} ms, \
             longest stall {stall_max_ms:.0} ms"
        )?;
        write!(
            f,
            "after the last arrival: drained in {:.1} s, back to normal in {:.1} s",
            self.drained_after_seconds, self.normal_after_seconds
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_ends_with_the_last_newcomer_who_was_served_badly() {
        let began = Instant::now();
        let at = |seconds| began + Duration::from_secs(seconds);
        let tally = |visits: &[(u64, u64, Ending)]| {
            let visit = |&(arrived, took, ending)| {
                let (took, zero) = (Duration::from_secs(took), Duration::ZERO);
                Visit {
                    player: 0,
                    arrived: at(arrived),
                    first_byte: zero,
                    longest_stall: zero,
                    took,
                    ending,
                }
            };
            Tally { visits: visits.iter().map(visit).collect(), ..Tally::default() }
        };
        let done = Ending::Finished;
        let report = Report::of(Observed {
            capacity: 4.0,
            during: at(3)..at(6),
            timeline: Timeline((0..20).map(|second| (at(second), second * 3_000_000)).collect()),
            trickle: tally(&[(0, 1, done), (7, 0, Ending::Refused), (8, 3, done), (9, 2, done)]),
            surge: tally(&[(4, 6, done), (5, 2, Ending::Broken)]),
        });
        assert_eq!((report.normal_after_seconds, report.drained_after_seconds), (2.0, 4.0));
        assert_eq!((report.finished, report.refused, report.broken), (4, 1, 1));
        assert_eq!(report.percent_of_capacity, 75.0);
    }
}
