//! Counting the content that players' hosts have acknowledged, by file. A send costs a few additions,
//! and a connection with content under way asks the kernel once a second.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::RandomState;
use ridgeline_proof::{BoundFile, Time};
use ridgeline_wire::served::FileCount;

/// An edge that is killed loses what it has served since then.
const COUNT_EVERY: Duration = Duration::from_secs(1);

/// Stretches of one connection that wait to be acknowledged. The oldest then counts as if it were.
const STRETCHES_MAX: usize = 256;

type Counted = (Arc<BoundFile>, FileCount);

/// A worker's counts since its last sweep, by the address of each file's binding.
#[derive(Default)]
pub(crate) struct Counts(RefCell<HashMap<*const BoundFile, Counted, RandomState>>);

impl Counts {
    pub fn take(&self) -> Vec<Counted> {
        self.0.borrow_mut().drain().map(|(_, counted)| counted).collect()
    }

    /// Counts bytes of `file`. `sends_notices` says that their asker tells of each finished download.
    pub fn add(&self, file: &Arc<BoundFile>, bytes: u64, sends_notices: bool) {
        if bytes == 0 {
            return;
        }
        let bytes = bytes as i64;
        let bytes_without_notice = if sends_notices { 0 } else { bytes };
        let mut counts = self.0.borrow_mut();
        let new = || (file.clone(), FileCount::default());
        let (_, count) = counts.entry(Arc::as_ptr(file)).or_insert_with(new);
        *count += FileCount { bytes, bytes_without_notice, notices: 0 };
    }
}

/// Bytes of one file that a connection has been handed in a row, and that are not counted yet.
struct Stretch {
    file: Arc<BoundFile>,
    /// Whether their asker says so when it has downloaded a release.
    sends_notices: bool,
    bytes: u64,
    /// Where they end in the connection's stream, but for headers that were not written by then.
    end: u64,
}

/// What one connection has been handed.
#[derive(Default)]
pub(crate) struct Meter {
    /// Oldest first. The last one stays, for the bytes that follow.
    stretches: RefCell<VecDeque<Stretch>>,
    /// When to count next. `None` while everything is counted.
    due: Cell<Option<Time>>,
    sends_notices: Cell<bool>,
}

impl Meter {
    /// Says whether the asker is our own client. A proxy may put different askers' requests on one
    /// connection, so it holds only for the files that follow.
    pub fn set_sends_notices(&self, sends_notices: bool) {
        self.sends_notices.set(sends_notices);
    }

    /// The bytes that follow are of `file`.
    pub fn turn_to(&self, file: &Arc<BoundFile>, counts: &Counts) {
        let mut stretches = self.stretches.borrow_mut();
        let sends_notices = self.sends_notices.get();
        let end = match stretches.back() {
            Some(last) if Arc::ptr_eq(&last.file, file) && last.sends_notices == sends_notices => {
                return;
            }
            last => last.map_or(0, |last| last.end),
        };
        let is_full = stretches.len() == STRETCHES_MAX;
        if let Some(oldest) = stretches.pop_front_if(|it| is_full || it.bytes == 0) {
            counts.add(&oldest.file, oldest.bytes, oldest.sends_notices);
        }
        stretches.push_back(Stretch { file: file.clone(), sends_notices, bytes: 0, end });
    }

    /// Takes bytes that will follow the `written` ones in the stream.
    pub fn add(&self, now: Time, bytes: usize, written: u64) {
        if let Some(last) = self.stretches.borrow_mut().back_mut() {
            last.bytes += bytes as u64;
            last.end = last.end.max(written) + bytes as u64;
            self.due.set(self.due.get().or(Some(now + COUNT_EVERY)));
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.due.get().is_some_and(|due| due <= now)
    }

    /// Counts what lies in the part of the stream that is `acknowledged`.
    pub fn count(&self, now: Time, acknowledged: impl FnOnce() -> u64, counts: &Counts) {
        if self.due.take().is_none() {
            return;
        }
        let (mut stretches, acknowledged) = (self.stretches.borrow_mut(), acknowledged());
        loop {
            let is_last = stretches.len() == 1;
            let Some(first) = stretches.front_mut() else { return };
            let left = first.bytes.min(first.end.saturating_sub(acknowledged));
            counts.add(&first.file, first.bytes - left, first.sends_notices);
            first.bytes = left;
            if left > 0 || is_last {
                return self.due.set((left > 0).then_some(now + COUNT_EVERY));
            }
            stretches.pop_front();
        }
    }
}

/// The file of each ask that is open on a connection, oldest first.
#[derive(Default)]
pub(crate) struct AskedFiles(VecDeque<(u32, Arc<BoundFile>)>);

impl AskedFiles {
    pub fn open(&mut self, id: u32, file: Arc<BoundFile>) {
        self.0.push_back((id, file));
    }

    pub fn get(&self, id: u32) -> Option<&Arc<BoundFile>> {
        self.0.iter().find(|(open, _)| *open == id).map(|(_, file)| file)
    }

    /// One ask has had its last part.
    pub fn finish(&mut self, id: u32) {
        self.0.iter().position(|(open, _)| *open == id).and_then(|at| self.0.remove(at));
    }

    /// A peer may have used one id for many asks, and they all end.
    pub fn cancel(&mut self, id: u32) {
        self.0.retain(|(open, _)| *open != id);
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::TestKey;

    use super::*;

    #[test]
    fn only_what_is_acknowledged_counts_and_for_its_own_file() {
        let key = TestKey::new("studio", 0);
        let files = ["/studio/a", "/studio/b"].map(|it| Arc::new(key.sign_file(it, b"").file));
        let (meter, counts) = (Meter::default(), Counts::default());
        // Each response has a header of 100 bytes.
        for (file, written) in files.iter().cycle().zip([100, 1200, 2300]) {
            meter.turn_to(file, &counts);
            meter.add(Time::ZERO, 1000, written);
        }
        let counted = |acknowledged| {
            meter.count(Time::ZERO, || acknowledged, &counts);
            let taken = counts.take();
            let of =
                |file| taken.iter().find(|it| Arc::ptr_eq(&it.0, file)).map_or(0, |it| it.1.bytes);
            [of(&files[0]), of(&files[1])]
        };
        assert_eq!(counted(1500), [1000, 300]);
        assert_eq!(counted(1500), [0, 0]);
        assert_eq!(counted(3300), [1000, 700]);
        assert!(!meter.is_due(Time::ZERO + 9 * COUNT_EVERY));
    }

    #[test]
    fn askers_who_share_a_connection_are_counted_each_by_its_own_kind() {
        let file = Arc::new(TestKey::new("studio", 0).sign_file("/studio/a", b"").file);
        let meter = Meter::default();
        let counts = Counts::default();
        for (sends_notices, bytes) in [(true, 1), (false, 10), (false, 100), (true, 1000)] {
            meter.set_sends_notices(sends_notices);
            meter.turn_to(&file, &counts);
            meter.add(Time::ZERO, bytes, 0);
        }
        meter.count(Time::ZERO, || 1111, &counts);
        let expected = FileCount { bytes: 1111, bytes_without_notice: 110, notices: 0 };
        assert_eq!(counts.take(), [(file, expected)]);
    }
}
