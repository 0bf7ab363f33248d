//! Which core a worker runs on, and which worker a connection goes to.

use std::net::TcpStream;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use socket2::SockRef;

/// The core of each worker, or none. Where there is a worker for every core, none can gain by moving,
/// and a scheduler that puts two on one core leaves another idle.
pub(crate) struct Placement(Vec<usize>);

impl Placement {
    pub fn new(workers: usize) -> Self {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
        Self(if cores.len() == workers && workers > 1 { cores } else { Vec::new() })
    }

    /// Keeps the calling thread, and those that it starts, to the core of worker `number`.
    pub fn settle(&self, number: usize) {
        if let Some(&core) = self.0.get(number) {
            let mut own = CpuSet::new();
            own.set(core);
            // Without it the worker only runs wherever it is put.
            let _ = sched_setaffinity(None, &own);
        }
    }

    /// The worker whose core receives the packets of `stream`. Serving it there keeps the socket in
    /// that core's caches, and wakes no other.
    pub fn receiver(&self, stream: &TcpStream) -> Option<usize> {
        let core = (!self.0.is_empty()).then(|| SockRef::from(stream).cpu_affinity())?.ok()?;
        self.0.iter().position(|own| *own == core)
    }
}

/// The worker for a new connection: its `receiver`, unless that has an eighth more than the one with the
/// fewest. Of those, `own` needs no handing over.
pub(crate) fn choose(
    connections: impl Fn(usize) -> usize,
    workers: usize,
    receiver: Option<usize>,
    own: usize,
) -> usize {
    let fewest = (0..workers).min_by_key(|&at| (connections(at), at != own)).unwrap_or(own);
    let most = connections(fewest) + connections(fewest) / 8;
    receiver.filter(|&at| connections(at) <= most).unwrap_or(fewest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_stay_where_they_arrive_as_far_as_the_workers_stay_even() {
        let deal = |receiver: fn(usize) -> usize| {
            let (mut counts, mut stayed) = ([0; 4], 0);
            for number in 0..4000 {
                let chosen = choose(|at| counts[at], 4, Some(receiver(number)), 0);
                counts[chosen] += 1;
                stayed += usize::from(chosen == receiver(number));
            }
            (counts.into_iter().max().unwrap(), stayed)
        };
        let (most, stayed) = deal(|number| number / 5 % 4);
        assert!(most < 1010 && stayed > 3900, "{most} {stayed}");
        let (most, _) = deal(|_| 2);
        assert!(most < 1100, "{most}");
    }
}
