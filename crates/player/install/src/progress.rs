//! Reporting progress, which is also where work on other threads learns that it was cancelled.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio_util::sync::CancellationToken;

/// What an install is doing. The steps come in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Reading installed files that may have changed.
    Scanning,
    /// Building new files from chunks that are on the disk already.
    Copying,
    /// Fetching the rest.
    Downloading,
    /// Checking the new files against the manifest.
    Checking,
}

/// How far a [`Step`] has come, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The step.
    pub step: Step,
    /// Bytes done. After a pause, `Downloading` goes on from about where it was.
    pub done: u64,
    /// Bytes in the step.
    pub total: u64,
}

#[derive(Clone)]
pub(crate) struct Watcher {
    pub listener: Arc<dyn Fn(Progress) + Send + Sync>,
    pub cancelled: CancellationToken,
}

impl Default for Watcher {
    fn default() -> Self {
        Self { listener: Arc::new(|_| {}), cancelled: CancellationToken::new() }
    }
}

impl Watcher {
    pub fn begin(&self, step: Step, total: u64) -> Meter {
        self.resume(step, 0, total)
    }

    /// Begins a step of which an earlier call has `done` a part.
    pub fn resume(&self, step: Step, done: u64, left: u64) -> Meter {
        let total = done.saturating_add(left);
        (self.listener)(Progress { step, done, total });
        Meter { watcher: self.clone(), step, total, done: AtomicU64::new(done) }
    }
}

pub(crate) struct Meter {
    watcher: Watcher,
    step: Step,
    total: u64,
    done: AtomicU64,
}

impl Meter {
    /// Fails once nobody waits for the result.
    pub fn add(&self, bytes: u64) -> io::Result<()> {
        if self.watcher.cancelled.is_cancelled() {
            return Err(io::Error::other("the install was cancelled"));
        }
        self.count(bytes);
        Ok(())
    }

    /// For async code, which is cancelled by being dropped.
    pub fn count(&self, bytes: u64) {
        if bytes == 0 {
            return;
        }
        let done = (self.done.fetch_add(bytes, Ordering::Relaxed) + bytes).min(self.total);
        (self.watcher.listener)(Progress { step: self.step, done, total: self.total });
    }

    /// Counts what is read.
    pub fn reading(&self, from: impl Read) -> impl Read {
        Metered { meter: self, from }
    }
}

struct Metered<'a, R> {
    meter: &'a Meter,
    from: R,
}

impl<R: Read> Read for Metered<'_, R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.from.read(into)?;
        self.meter.add(bytes as u64).map(|()| bytes)
    }
}
