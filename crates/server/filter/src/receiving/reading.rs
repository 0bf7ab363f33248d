//! What the kernel counts of each core's time, and of the packets that the interfaces lose.

use std::time::Instant;
use std::{fs, io};

use rustix::thread::CpuSet;

use super::balance::{Core, Load};

/// Every core's running totals at one moment.
pub(crate) struct Reading {
    at: Instant,
    cores: Vec<Totals>,
    lost: u64,
}

struct Totals {
    number: usize,
    packets: u64,
    ticks: u64,
    spare_ticks: u64,
}

impl Reading {
    /// `judged` gives the packets that a core has judged so far.
    pub fn take(
        judged: impl Fn(usize) -> u64,
        is_filtered: impl Fn(&str) -> bool,
    ) -> io::Result<Self> {
        // The columns are those of proc_stat(5). Later ones are counted in these too.
        let totals = |row: &str| {
            let (number, columns) = row.strip_prefix("cpu")?.split_once(' ')?;
            let number = number.parse().ok()?;
            let columns: Vec<u64> = columns.split(' ').flat_map(str::parse).take(8).collect();
            let [_, nice, _, idle, waiting, ..] = columns[..] else { return None };
            let spare_ticks = nice + idle + waiting;
            Some(Totals {
                number,
                packets: judged(number),
                ticks: columns.iter().sum(),
                spare_ticks,
            })
        };
        let cores = fs::read_to_string("/proc/stat")?.lines().filter_map(totals).collect();
        let lost = lost(&fs::read_to_string("/proc/thread-self/net/dev")?, is_filtered);
        Ok(Self { at: Instant::now(), cores, lost })
    }

    /// What each core has done since `earlier`.
    pub fn since(&self, earlier: &Self, own: &CpuSet) -> Load {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let core = |(now, before): (&Totals, &Totals)| {
            let ticks = now.ticks.saturating_sub(before.ticks).max(1);
            Core {
                number: now.number,
                packets: now.packets.saturating_sub(before.packets) as f64 / seconds,
                spare: now.spare_ticks.saturating_sub(before.spare_ticks) as f64 / ticks as f64,
                is_own: own.is_set(now.number),
            }
        };
        let pairs = self.cores.iter().zip(&earlier.cores);
        let cores = pairs.filter(|(now, before)| now.number == before.number).map(core).collect();
        Load { cores, lost: self.lost.saturating_sub(earlier.lost) as f64 / seconds }
    }
}

/// The packets that the named interfaces had no room for, from the text of `/proc/net/dev`.
fn lost(table: &str, is_wanted: impl Fn(&str) -> bool) -> u64 {
    let rows = table.lines().filter_map(|row| row.split_once(':'));
    let wanted = rows.filter(|(name, _)| is_wanted(name.trim()));
    // The columns `drop` and `fifo`. Drivers differ in which they use.
    let counts = wanted.flat_map(|(_, columns)| columns.split_whitespace().skip(3).take(2));
    counts.flat_map(str::parse::<u64>).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::receiving::own_cores;

    #[test]
    fn every_core_that_this_thread_may_use_is_read() {
        let reading = Reading::take(|_| 0, |_| true).unwrap();
        let is_read = |own| reading.cores.iter().any(|core| core.number == own && core.ticks > 0);
        assert!(own_cores().all(is_read));
    }

    #[test]
    fn only_what_the_named_interface_failed_to_receive_is_lost() {
        let table =
            " face |bytes packets errs drop fifo frame\n  eth0:9 9 9 30 4 9\n    lo: 9 9 9 9 9 9";
        assert_eq!(lost(table, |name| name == "eth0"), 34);
    }
}
