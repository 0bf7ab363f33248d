//! Keeps the node's threads off cores that are full of receiving.
//!
//! The kernel likes to wake a thread on the core that received its packet. Receiving comes first
//! there, so the thread can wait for most of a second while other cores are idle.

use std::{fs, io};

use rustix::process::{Pid, getpid, getpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The cores that the node was given. Its main thread always keeps them all, since it may start the node afresh.
pub(super) fn given() -> CpuSet {
    sched_getaffinity(Some(getpid())).unwrap_or_default()
}

/// Their numbers.
pub(crate) fn own_cores() -> impl Iterator<Item = usize> {
    let given = given();
    (0..CpuSet::MAX_CPU).filter(move |&core| given.is_set(core))
}

/// Every thread of the node but its main one.
pub(super) fn all_but_main() -> io::Result<Vec<Pid>> {
    let mut threads = Vec::new();
    for entry in fs::read_dir("/proc/self/task")? {
        let id = entry?.file_name().to_string_lossy().parse().ok().and_then(Pid::from_raw);
        threads.extend(id.filter(|&id| id != getpid()));
    }
    Ok(threads)
}

/// Whether a thread has lowered its priority. Its work can wait, so it may use what time any core has left.
pub(super) fn gives_way(thread: Pid) -> bool {
    getpriority_process(Some(thread)).ok() > getpriority_process(Some(getpid())).ok()
}

/// The sets of cores to which threads may have been moved. A thread that has any other, and not all
/// of the node's cores, was placed on purpose.
#[derive(Default)]
pub(super) struct Refuges(Vec<CpuSet>);

impl Refuges {
    /// Whether every thread is known to be back on all cores.
    pub fn are_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Moves each thread to its cores. A thread that starts meanwhile inherits its parent's old
    /// cores, so those are remembered until a call finds nobody to move.
    pub fn move_to(&mut self, places: &[(Pid, CpuSet)], given: &CpuSet) {
        let mut has_moved = false;
        for &(thread, ref wanted) in places {
            // Both calls fail if the thread has ended.
            let Ok(cores) = sched_getaffinity(Some(thread)) else { continue };
            if cores != *wanted && (cores == *given || self.0.contains(&cores)) {
                has_moved |= sched_setaffinity(Some(thread), wanted).is_ok();
            }
        }
        if !has_moved {
            self.0.clear();
        }
        for (_, wanted) in places {
            if wanted != given && !self.0.contains(wanted) {
                self.0.push(*wanted);
            }
        }
    }
}

/// The set of these cores.
pub(super) fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    for &core in cores {
        set.set(core);
    }
    set
}

/// The part of `cores` that worker `number` has to itself. Beside the kernel's helping threads, two
/// workers that may share a core often stay on it, while another is half idle.
pub(super) fn share_of(cores: &[usize], number: usize, workers: usize) -> CpuSet {
    set_of(&cores[number * cores.len() / workers..(number + 1) * cores.len() / workers])
}

#[cfg(test)]
mod tests {
    use std::thread;

    use rustix::thread::gettid;

    use super::*;

    /// Runs `test` on a thread of its own, with all the node's cores and with two single ones.
    fn with_cores(test: impl FnOnce([CpuSet; 3]) + Send) {
        let [first, second, ..] = Vec::from_iter(own_cores())[..] else { return };
        let sets = [given(), set_of(&[first]), set_of(&[second])];
        thread::scope(|scope| drop(scope.spawn(|| test(sets))));
    }

    fn own() -> CpuSet {
        sched_getaffinity(None).unwrap()
    }

    #[test]
    fn each_worker_has_cores_of_its_own_and_none_is_left_over() {
        let shares = [0, 1, 2].map(|number| share_of(&[1, 4, 5, 9], number, 3));
        assert_eq!(shares, [set_of(&[1]), set_of(&[4]), set_of(&[5, 9])]);
    }

    #[test]
    fn a_thread_follows_the_refuge_and_comes_back() {
        with_cores(|[all, first, second]| {
            let mut refuges = Refuges::default();
            for wanted in [first, first, second, all, all] {
                refuges.move_to(&[(gettid(), wanted)], &all);
                assert_eq!(own(), wanted);
            }
            assert!(refuges.are_empty());
        });
    }

    #[test]
    fn a_thread_that_was_placed_on_purpose_stays() {
        with_cores(|[all, first, second]| {
            sched_setaffinity(None, &second).unwrap();
            let mut refuges = Refuges::default();
            for wanted in [first, all] {
                refuges.move_to(&[(gettid(), wanted)], &all);
                assert_eq!(own(), second);
            }
        });
    }

    #[test]
    fn a_thread_that_starts_during_a_move_is_moved_by_the_next() {
        with_cores(|[all, first, _]| {
            let mut refuges = Refuges::default();
            let parent = gettid();
            for wanted in [first, all] {
                let child = || {
                    refuges.move_to(&[(parent, wanted)], &all);
                    assert_ne!(own(), wanted);
                    refuges.move_to(&[(parent, wanted), (gettid(), wanted)], &all);
                    assert_eq!(own(), wanted);
                };
                thread::scope(|scope| drop(scope.spawn(child)));
            }
        });
    }
}
