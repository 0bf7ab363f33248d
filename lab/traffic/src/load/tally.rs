//! What happened to the downloads of a load.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// One player's first download, timed from when the player was due to arrive.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    /// The player's number.
    pub player: usize,
    /// When it was due.
    pub arrived: Instant,
    /// How long it waited for its first byte, or until the end if none came.
    pub first_byte: Duration,
    /// Its longest wait for a later byte.
    pub longest_stall: Duration,
    /// How long all of it took.
    pub took: Duration,
    /// How it ended.
    pub ending: Ending,
}

/// How a download ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Every byte came.
    Finished,
    /// The server said that it was busy, and when to try again.
    Refused,
    /// It failed in some other way before it had begun.
    NeverBegun,
    /// It failed after the server had begun to answer.
    Broken,
    /// It was still going when the load ended.
    Unfinished,
}

/// What happened to the downloads of one load.
#[derive(Debug, Default)]
pub struct Tally {
    /// How long each complete download took.
    pub finished: Vec<Duration>,
    /// How long each download that was still moving at the end had taken by then.
    pub unfinished: Vec<Duration>,
    /// Failed downloads, by cause.
    pub failures: BTreeMap<String, u64>,
    /// The bytes that each player got.
    pub shares: Vec<u64>,
    /// Each player's first download.
    pub visits: Vec<Visit>,
}

impl Tally {
    /// The number of failed downloads.
    pub fn failed(&self) -> u64 {
        self.failures.values().sum()
    }

    /// The time within which this share of downloads ended well. A failure never does, so it is
    /// `None` if too many failed.
    pub fn percentile(&self, share: f64) -> Option<Duration> {
        let never = vec![Duration::MAX; self.failed() as usize];
        let mut times = [&self.finished[..], &self.unfinished, &never].concat();
        percentile(&mut times, share).filter(|&time| time != Duration::MAX)
    }

    pub(super) fn absorb(&mut self, other: Self) {
        self.finished.extend(other.finished);
        self.unfinished.extend(other.unfinished);
        self.shares.extend(other.shares);
        self.visits.extend(other.visits);
        for (cause, count) in other.failures {
            *self.failures.entry(cause).or_default() += count;
        }
    }
}

/// The least of `times` that this share of them does not exceed. `None` if there are none.
pub fn percentile(times: &mut [Duration], share: f64) -> Option<Duration> {
    let rank = (share * times.len() as f64).ceil() as usize;
    rank.checked_sub(1).map(|at| *times.select_nth_unstable(at).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_count_against_the_percentile() {
        let finished = (1..=99).map(Duration::from_millis).collect();
        let mut tally = Tally { finished, ..Tally::default() };
        tally.failures.insert("timed out".into(), 1);
        assert_eq!(tally.percentile(0.99), Some(Duration::from_millis(99)));
        tally.failures.insert("refused".into(), 1);
        assert_eq!(tally.percentile(0.99), None);
    }
}
