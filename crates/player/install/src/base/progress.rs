//! Reporting progress, which is also where work on other threads learns that it was cancelled.

use std::fs;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use ridgeline_durable::state_file;
use ridgeline_proof::Hash;
use tokio_util::sync::CancellationToken;

use crate::base::files::create_anew;
use crate::base::limits::{BOOKMARK_EVERY, WORKING_BYTES_MAX};

const BOOKMARK_FORMAT: u8 = 1;

/// What an install is doing. The steps come in this order. They begin again if the channel is rolled
/// back meanwhile, or if a file fails its check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Reading installed files that may have changed.
    Scanning,
    /// Building new files from chunks that are on the disk already.
    Copying,
    /// Fetching the rest. That begins during the step before, so the first report may be far along.
    Downloading,
    /// Checking the new files against the manifest.
    Checking,
}

/// How far a [`Step`] has come, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The step.
    pub step: Step,
    /// Bytes done. It never falls, and is `total` only once the step has ended. After a pause,
    /// `Downloading` goes on from where it was.
    pub done: u64,
    /// Bytes in the step. It grows if some must be read or fetched again.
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
        let meter = self.meter(step, Count::new(0, total, total), None);
        meter.show();
        meter
    }

    /// A meter that only tells of a cancel.
    pub fn unheard(&self) -> Meter {
        self.meter(Step::Copying, Count::new(0, 0, 0), None)
    }

    /// Fails once nobody waits for the result.
    pub fn check(&self) -> io::Result<()> {
        if self.cancelled.is_cancelled() {
            return Err(io::Error::other("the install was cancelled"));
        }
        Ok(())
    }

    /// Begins to download the bytes that are `left`, after earlier calls have stored about `done`.
    /// Nothing is reported until [`Meter::show`].
    pub fn resume(&self, bookmark: Bookmark, done: u64, left: u64) -> Meter {
        let shown = bookmark.read().and_then(|(shown, total)| Count::resumed(shown, total, left));
        let count = shown.unwrap_or(Count::new(done, done.saturating_add(left), left));
        self.meter(Step::Downloading, count, Some(bookmark))
    }

    fn meter(&self, step: Step, count: Count, bookmark: Option<Bookmark>) -> Meter {
        let state = Mutex::new(State { count, bookmark, marked: Instant::now(), is_shown: false });
        Meter { watcher: self.clone(), step, state }
    }
}

/// A file that says how far a download was shown to be. That is further than what it has stored.
pub(crate) struct Bookmark {
    pub path: PathBuf,
    /// Tells this download from others.
    pub subject: Hash,
}

/// Whether the bookmark can be read. A download that has so many bytes `left` goes on from it to its end.
#[cfg(feature = "testing")]
pub(crate) fn follow_bookmark(bookmark: Bookmark, left: u64) -> bool {
    let is_read = bookmark.read().is_some();
    let meter = Watcher::default().resume(bookmark, 0, left);
    meter.count(left / 2);
    meter.count(left);
    meter.finish();
    is_read
}

impl Bookmark {
    fn read(&self) -> Option<(u64, u64)> {
        let (subject, done, total): (Hash, u64, u64) =
            state_file::read(&self.path, BOOKMARK_FORMAT).ok()??;
        (subject == self.subject).then_some((done, total))
    }

    /// It is only a hint, so it is not synced, and a failure does no harm.
    fn write(&self, count: &Count) {
        let bytes = state_file::encode(BOOKMARK_FORMAT, &(self.subject, count.done, count.total));
        let _ = create_anew(&self.path).and_then(|mut file| file.write_all(&bytes));
    }
}

/// Spreads the bytes that are `left` evenly over the way from `done` to `total`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Count {
    done: u64,
    total: u64,
    left: u64,
}

impl Count {
    fn new(done: u64, total: u64, left: u64) -> Self {
        Self { done: done.min(total.saturating_sub(1)), total, left }
    }

    /// `None` if more is `left` than a pause explains, as when the staged files were deleted.
    fn resumed(shown: u64, total: u64, left: u64) -> Option<Self> {
        let stored = total.checked_sub(left)?;
        let lost = shown.saturating_sub(stored);
        (lost <= WORKING_BYTES_MAX).then_some(Self::new(shown.max(stored), total, left))
    }

    fn add(&mut self, bytes: u64) {
        let bytes = bytes.min(self.left);
        let way = u128::from(self.total - self.done);
        let step = way * u128::from(bytes) / u128::from(self.left.max(1));
        *self = Self::new(self.done + step as u64, self.total, self.left - bytes);
    }
}

pub(crate) struct Meter {
    watcher: Watcher,
    step: Step,
    /// It is held while the listener runs, so that reports from several threads come in order.
    state: Mutex<State>,
}

struct State {
    count: Count,
    bookmark: Option<Bookmark>,
    marked: Instant,
    is_shown: bool,
}

impl Drop for State {
    fn drop(&mut self) {
        if let Some(bookmark) = &self.bookmark {
            bookmark.write(&self.count);
        }
    }
}

impl Meter {
    /// For work that nobody follows, and that cannot be cancelled.
    pub fn unheard() -> Self {
        Watcher::default().unheard()
    }

    /// Reports how far the step has come, now and from now on.
    pub fn show(&self) {
        let state = &mut *self.state();
        state.is_shown = true;
        self.report(state.count.done, state.count.total);
    }

    /// Fails once nobody waits for the result.
    pub fn add(&self, bytes: u64) -> io::Result<()> {
        self.watcher.check()?;
        self.count(bytes);
        Ok(())
    }

    /// For async code, which is cancelled by being dropped.
    pub fn count(&self, bytes: u64) {
        if bytes == 0 {
            return;
        }
        let state = &mut *self.state();
        state.count.add(bytes);
        // A kill drops nothing.
        if let Some(bookmark) = &state.bookmark
            && state.marked.elapsed() >= BOOKMARK_EVERY
        {
            bookmark.write(&state.count);
            state.marked = Instant::now();
        }
        if state.is_shown {
            self.report(state.count.done, state.count.total);
        }
    }

    /// Adds bytes to the step that were not foreseen.
    pub fn extend(&self, bytes: u64) {
        let count = &mut self.state().count;
        count.total = count.total.saturating_add(bytes);
        count.left = count.left.saturating_add(bytes);
    }

    /// Reports that the step has ended.
    pub fn finish(self) {
        let state = &mut *self.state();
        if let Some(bookmark) = state.bookmark.take() {
            let _ = fs::remove_file(bookmark.path);
        }
        if state.count.total > 0 {
            self.report(state.count.total, state.count.total);
        }
    }

    fn report(&self, done: u64, total: u64) {
        (self.watcher.listener)(Progress { step: self.step, done, total });
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives each `done` and `total` that `work` reports.
    fn heard(work: impl FnOnce(&Watcher)) -> Vec<(u64, u64)> {
        let (reports, heard) = std::sync::mpsc::channel();
        let listener = Arc::new(move |now: Progress| reports.send((now.done, now.total)).unwrap());
        work(&Watcher { listener, ..Watcher::default() });
        heard.try_iter().collect()
    }

    #[test]
    fn a_step_is_complete_only_once_it_has_ended_though_bytes_come_twice() {
        let reports = heard(|watcher| {
            let meter = watcher.begin(Step::Downloading, 100);
            meter.count(100);
            meter.extend(50);
            meter.count(25);
            meter.count(500);
            meter.finish();
        });
        assert_eq!(reports, [(0, 100), (99, 100), (124, 150), (149, 150), (150, 150)]);
    }

    #[test]
    fn a_download_goes_on_from_what_was_shown_though_less_was_stored() {
        let folder = tempfile::tempdir().unwrap();
        let bookmark =
            |subject: &[u8]| Bookmark { path: folder.path().join("b"), subject: Hash::of(subject) };
        let reports = heard(|watcher| {
            let resume = |subject, done, left| {
                let meter = watcher.resume(bookmark(subject), done, left);
                meter.show();
                meter
            };
            resume(b"a", 0, 100).count(60);
            resume(b"a", 20, 80).count(40);
            resume(b"another", 0, 80).finish();
        });
        assert_eq!(reports, [(0, 100), (60, 100), (60, 100), (80, 100), (0, 80), (80, 80)]);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
