//! Who runs on which cores, and how much of them a process uses.

use std::fs;
use std::time::Duration;

use anyhow::{Context, ensure};
pub use ridgeline_overlay::local::on_cpus as on;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::Serialize;

/// What a measurement needs cores for.
#[derive(Clone, Copy, Debug)]
pub struct Needs {
    /// The measured server's workers.
    pub server: usize,
    /// The most for attackers.
    pub attackers: usize,
    /// With cached content the upper tiers have little to do, so players use their cores too.
    pub cached: bool,
}

/// The cores of each party. On a small machine all but the measured server's overlap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Layout {
    /// The measured server, alone.
    pub server: Vec<usize>,
    /// On a rig, cores that only receive the server's packets. With none, its own cores do.
    pub receive: Vec<usize>,
    /// On a rig, cores that only receive everyone else's packets. With none, the players' do.
    pub wire: Vec<usize>,
    /// The tier above the server.
    pub parent: Vec<usize>,
    /// Origins and the registry.
    pub backend: Vec<usize>,
    /// Honest players.
    pub players: Vec<usize>,
    /// Attackers.
    pub attackers: Vec<usize>,
}

impl Layout {
    /// A layout for loopback. The arguments are the fields of [`Needs`].
    pub fn new(server: usize, attackers: usize, cached: bool) -> anyhow::Result<Self> {
        Self::of(Needs { server, attackers, cached }, None)
    }

    /// Shares out the cores that this thread may use. A rig has a number of `receive` cores.
    pub fn of(needs: Needs, receive: Option<usize>) -> anyhow::Result<Self> {
        let mask = sched_getaffinity(None)?;
        let mut cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&cpu| mask.is_set(cpu)).collect();
        // A container's quota can be smaller than its mask.
        cores.truncate(std::thread::available_parallelism()?.get());
        let server = needs.server + receive.unwrap_or(0);
        ensure!(
            server < cores.len() || server == 1,
            "a server on {server} cores leaves none of the {} that this process may use",
            cores.len()
        );
        Ok(Self::divide(cores, needs, receive))
    }

    /// The cores that the measured server is charged for.
    pub fn charged(&self) -> usize {
        self.server.len() + self.receive.len()
    }

    /// Trades cores with the players, who keep at least half of theirs.
    pub(crate) fn set_wire_cores(&mut self, wanted: usize) {
        if wanted < self.wire.len() {
            self.players.extend(self.wire.split_off(wanted));
            return;
        }
        let taken = (wanted - self.wire.len()).min(self.players.len() / 2);
        self.wire.extend(self.players.drain(..taken));
        for sharers in [&mut self.parent, &mut self.backend, &mut self.attackers] {
            sharers.retain(|core| !self.wire.contains(core));
        }
    }

    fn divide(mut rest: Vec<usize>, needs: Needs, receive: Option<usize>) -> Self {
        let mut others = rest.len().saturating_sub(needs.server + receive.unwrap_or(0));
        let wire = receive.map_or(0, |_| (others / 5).min(2 * needs.server));
        others -= wire;
        let attackers = needs.attackers.min(others * 2 / 3);
        // Players keep at least one core, and whoever finds none spare shares theirs.
        let mut take = |wanted: usize, keep: usize| -> Vec<usize> {
            rest.drain(..wanted.min(rest.len().saturating_sub(keep))).collect()
        };
        let (parent, backend) =
            if needs.cached { (0, 0) } else { (needs.server, (others - attackers) / 4) };
        let (server, receive) = (take(needs.server, 1), take(receive.unwrap_or(0), 1));
        let wire = take(wire, 1);
        let taken = [server, take(attackers, 1), take(parent, 2), take(backend, 2)];
        let [server, attackers, parent, backend] =
            taken.map(|cores| if cores.is_empty() { rest.clone() } else { cores });
        Self { server, receive, wire, parent, backend, attackers, players: rest }
    }
}

/// The user and system time that a process has used.
pub fn time_used(pid: u32) -> anyhow::Result<Duration> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).context("a server has died")?;
    // Fields 14 and 15 of proc_pid_stat(5). Field 2 is in brackets and may hold spaces.
    Ok(time_of(sum_of_two(stat.rsplit(')').next().unwrap_or_default(), 11)?))
}

/// What `/proc/stat` has counted on some cores, in total.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Times {
    pub idle: Duration,
    /// What a virtual machine's host took from them.
    pub stolen: Duration,
}

pub(crate) fn times(cores: &[usize]) -> anyhow::Result<Times> {
    let stat = fs::read_to_string("/proc/stat")?;
    let mut times = Times::default();
    for core in cores {
        let row = stat.split_once(&format!("\ncpu{core} ")).context("a core is offline")?.1;
        // The columns `idle`, `iowait` and `steal` of proc_stat(5).
        times.idle += time_of(sum_of_two(row, 3)?);
        times.stolen += time_of(row.split_whitespace().nth(7).unwrap_or_default().parse()?);
    }
    Ok(times)
}

/// The processor, and how many of its cores this process may use. A virtual machine may hide the
/// model's name, so this has its numbers too.
pub fn processor() -> anyhow::Result<String> {
    let facts = fs::read_to_string("/proc/cpuinfo")?;
    let fact = |name: &str| {
        let mut pairs = facts.lines().filter_map(|line| line.split_once(": "));
        pairs.find(|(key, _)| key.trim() == name).map_or("unknown", |(_, value)| value)
    };
    Ok(format!(
        "{} cores of {} (family {}, model {})",
        std::thread::available_parallelism()?,
        fact("model name"),
        fact("cpu family"),
        fact("model")
    ))
}

fn sum_of_two(fields: &str, first: usize) -> Result<u64, std::num::ParseIntError> {
    fields.split_whitespace().skip(first).take(2).map(str::parse::<u64>).sum()
}

fn time_of(ticks: u64) -> Duration {
    Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// The bytes that a process has had read from disks.
pub fn disk_read(pid: u32) -> anyhow::Result<u64> {
    // A kernel may be built without these accounts.
    let accounts = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let bytes = accounts.lines().find_map(|line| line.strip_prefix("read_bytes: "));
    Ok(bytes.map_or(Ok(0), str::parse)?)
}

/// The memory that a process has resident, in bytes.
pub fn memory_used(pid: u32) -> anyhow::Result<u64> {
    let statm = fs::read_to_string(format!("/proc/{pid}/statm")).context("a server has died")?;
    let pages: u64 = statm.split_whitespace().nth(1).unwrap_or_default().parse()?;
    Ok(pages * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_server_has_its_cores_to_itself_whenever_there_are_two() {
        let needs = Needs { server: 1, attackers: 12, cached: false };
        for (count, receive) in (2..70).flat_map(|count| [(count, None), (count + 1, Some(1))]) {
            let layout = Layout::divide((0..count).collect(), needs, receive);
            let charged = [&layout.server[..], &layout.receive].concat();
            assert_eq!(charged, Vec::from_iter(0..=receive.unwrap_or(0)));
            for others in [&layout.parent, &layout.backend, &layout.players, &layout.attackers] {
                let apart = |core| !charged.contains(core) && !layout.wire.contains(core);
                assert!(!others.is_empty() && others.iter().all(apart), "{layout:?}");
            }
        }
        assert_eq!(Layout::divide(vec![3], needs, None).server, [3]);
    }
}
