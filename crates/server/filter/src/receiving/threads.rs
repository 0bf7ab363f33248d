//! Keeps the node's threads off cores that are full of receiving.
//!
//! The kernel likes to wake a thread on the core that received its packet. Receiving comes first
//! there, so the thread can wait for most of a second while other cores are idle.

use std::{fs, io};

use rustix::process::{Pid, getpid};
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

/// Moves each thread that may run on just the cores `from`. Others were placed on purpose.
pub(super) fn move_all(from: &CpuSet, to: &CpuSet) -> io::Result<()> {
    for entry in fs::read_dir("/proc/self/task")? {
        let id = entry?.file_name().to_string_lossy().parse().ok().and_then(Pid::from_raw);
        if id != Some(getpid()) && sched_getaffinity(id).as_ref() == Ok(from) {
            // It fails if the thread has ended meanwhile.
            let _ = sched_setaffinity(id, to);
        }
    }
    Ok(())
}
