//! Tells a read that hangs from work that is only long, by timing each call to the disk.

use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// When each read that is under way in this process began.
static BEGUN: Mutex<Vec<Instant>> = Mutex::new(Vec::new());

fn begun() -> MutexGuard<'static, Vec<Instant>> {
    BEGUN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes one call that reads a file, for [`longest_read`] to see.
pub fn timed_read(read: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let began = Instant::now();
    begun().push(began);
    let (outcome, mut all) = (read(), begun());
    if let Some(at) = all.iter().position(|it| *it == began) {
        all.swap_remove(at);
    }
    outcome
}

/// How long the oldest [`timed_read`] that is under way has taken so far.
pub fn longest_read() -> Option<Duration> {
    begun().iter().min().map(Instant::elapsed)
}
