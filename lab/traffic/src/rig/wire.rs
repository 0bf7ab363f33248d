//! The queues of the cores that receive what the server sends. Those cores never rest, so only their
//! queues show whether they keep up.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;

/// No tick of the kernel's or the lines' divides it.
const SAMPLE_EVERY: Duration = Duration::from_micros(9700);

/// Of some cores together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Backlog {
    /// The packets that found a queue full, so far.
    pub overflowed: u64,
    /// Those that wait now, besides the one that keeps each core polling.
    waiting: u64,
}

impl Backlog {
    pub fn of(cores: &[usize]) -> Result<Self> {
        Self::parse(&fs::read_to_string("/proc/net/softnet_stat")?, cores)
    }

    /// The table has a row for each core, in hexadecimal.
    fn parse(table: &str, cores: &[usize]) -> Result<Self> {
        const OVERFLOWED: usize = 1;
        const WAITING: usize = 11;
        const CORE: usize = 12;
        let mut backlog = Self::default();
        for row in table.lines() {
            let column = |at| u64::from_str_radix(row.split(' ').nth(at).unwrap_or_default(), 16);
            if cores.contains(&(column(CORE)? as usize)) {
                backlog.overflowed += column(OVERFLOWED)?;
                backlog.waiting += column(WAITING)?.saturating_sub(1);
            }
        }
        Ok(backlog)
    }
}

/// Takes `time`.
pub(super) fn mean_backlog(cores: &[usize], time: Duration) -> Result<f64> {
    let end = Instant::now() + time;
    let mut waiting = 0;
    for samples in 1.. {
        waiting += Backlog::of(cores)?.waiting;
        let left = end.saturating_duration_since(Instant::now());
        sleep(left.min(SAMPLE_EVERY));
        if left <= SAMPLE_EVERY {
            return Ok(waiting as f64 / f64::from(samples));
        }
    }
    unreachable!("the samples end with the time")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_given_cores_count() {
        let table =
            "9 1 0 0 0 0 0 0 0 0 0 7 0\n9 a 0 0 0 0 0 0 0 0 0 11 1\n9 2 0 0 0 0 0 0 0 0 0 0 b";
        let backlog = Backlog::parse(table, &[1, 11]).unwrap();
        assert_eq!(backlog, Backlog { overflowed: 12, waiting: 16 });
    }
}
