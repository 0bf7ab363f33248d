//! Tells files that are still being written from finished ones, since a name keeps its first content.
//!
//! A closed file that will grow looks like a finished one. So every file must rest for as long as the
//! user says that a writer may pause, and one that is open for writing is never finished.

#[cfg(unix)]
mod processes;
mod system;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use ridgeline_publisher::Opened;
use ridgeline_release::Stamp;

use self::system::{Writer, writer_of};

/// The shortest rest after which a file is finished, whatever the user allows.
pub const STILL_TIME: Duration = Duration::from_secs(2);

/// What is to be done with a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Publish it.
    Finished,
    /// It is finished unless it changes within this time.
    Wait(Duration),
    /// Leave it to a later run.
    Unfinished,
}

/// What one look at a file shows.
#[derive(Clone, Copy, Debug)]
struct Look {
    writer: Writer,
    /// The time since its last change, if this host's clock dated that.
    age: Option<Duration>,
    /// For how long this process has seen it as it is.
    watched: Duration,
    /// Whether this process has seen it otherwise.
    has_changed: bool,
}

impl Look {
    /// For how much longer it must stay as it is.
    fn rest_left(self, unchanged_for: Duration) -> Duration {
        let rested = self.watched.max(self.age.unwrap_or_default());
        unchanged_for.max(STILL_TIME).saturating_sub(rested)
    }

    fn verdict(self, unchanged_for: Duration) -> Verdict {
        let left = self.rest_left(unchanged_for);
        // Another user's young file is likely to be open, and a later run can read its age.
        let may_be_open = self.writer == Writer::Unknown && self.age.is_some() && left > STILL_TIME;
        if self.writer == Writer::Present {
            Verdict::Unfinished
        } else if left.is_zero() {
            Verdict::Finished
        } else if self.has_changed || may_be_open {
            Verdict::Unfinished
        } else {
            Verdict::Wait(left)
        }
    }
}

struct Sighting {
    stamp: Stamp,
    since: Instant,
    has_changed: bool,
    /// When its rest ends.
    due: Instant,
}

/// Watches the files that are not yet finished.
#[derive(Default)]
pub struct Watch(HashMap<PathBuf, Sighting>);

impl Watch {
    /// Gives a verdict on each. Blocks.
    pub fn judge(&mut self, files: &[&Opened], unchanged_for: Duration) -> Vec<Verdict> {
        let has_seen_writer = seen_writers(files);
        let mut verdicts = Vec::new();
        for &file in files {
            let look = self.look(file, unchanged_for);
            let mut verdict = look.verdict(unchanged_for);
            if verdict == Verdict::Finished {
                let is_open = look.writer != Writer::Absent && has_seen_writer(file);
                if is_open || !file.is_unchanged().unwrap_or(false) {
                    verdict = Verdict::Unfinished;
                }
            }
            verdicts.push(verdict);
        }
        verdicts
    }

    /// Whether the file is as it was, and too young to be worth another look.
    pub fn is_resting(&self, path: &Path, now: &Stamp) -> bool {
        self.0.get(path).is_some_and(|seen| seen.stamp.is_like(now) && Instant::now() < seen.due)
    }

    /// Stops watching a file that has been dealt with. Says whether it was watched.
    pub fn forget(&mut self, path: &Path) -> bool {
        self.0.remove(path).is_some()
    }

    /// Stops watching the files that are gone, and gives them.
    pub fn take_gone(&mut self, is_gone: impl Fn(&Path) -> bool) -> Vec<PathBuf> {
        self.0.extract_if(|path, _| is_gone(path)).map(|(path, _)| path).collect()
    }

    fn look(&mut self, file: &Opened, unchanged_for: Duration) -> Look {
        let now = Instant::now();
        let new = |has_changed| Sighting { stamp: file.stamp(), since: now, has_changed, due: now };
        let seen = self.0.entry(file.path().to_owned()).or_insert_with(|| new(false));
        if !seen.stamp.is_like(&file.stamp()) {
            *seen = new(true);
        }
        let look = Look {
            writer: writer_of(file.file(), file.path()),
            age: age(file),
            watched: now - seen.since,
            has_changed: seen.has_changed,
        };
        seen.due = now + look.rest_left(unchanged_for);
        look
    }
}

/// It goes by the inode's time, which no writer can set. A file server's clock may be anywhere.
#[cfg(unix)]
fn age(file: &Opened) -> Option<Duration> {
    use std::os::unix::fs::MetadataExt;

    if !system::is_on_local_disk(file.file()) {
        return None;
    }
    let found = file.file().metadata().ok()?;
    let changed = Duration::new(found.ctime().try_into().ok()?, found.ctime_nsec() as u32);
    (std::time::UNIX_EPOCH + changed).elapsed().ok()
}

#[cfg(windows)]
fn age(_: &Opened) -> Option<Duration> {
    None
}

#[cfg(unix)]
fn seen_writers(files: &[&Opened]) -> impl Fn(&Opened) -> bool {
    let written = std::cell::LazyCell::new(|| processes::Written::search(files));
    move |file| written.contains(file)
}

/// On Windows, [`writer_of`] always knows.
#[cfg(windows)]
fn seen_writers(_: &[&Opened]) -> impl Fn(&Opened) -> bool {
    |_| false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_finished_once_this_hosts_clock_has_seen_it_rest() {
        use Verdict::{Finished, Unfinished, Wait};
        let seconds = Duration::from_secs;
        for (unchanged_for, writer, age, watched, has_changed, expected) in [
            (0, Writer::Present, Some(900), 900, false, Unfinished),
            (0, Writer::Absent, Some(2), 0, false, Finished),
            (0, Writer::Absent, Some(1), 0, false, Wait(seconds(1))),
            (0, Writer::Absent, Some(1), 0, true, Unfinished),
            (0, Writer::Absent, None, 2, true, Finished),
            (0, Writer::Unknown, Some(1), 0, false, Wait(seconds(1))),
            (600, Writer::Present, Some(900), 900, false, Unfinished),
            (600, Writer::Absent, Some(60), 0, false, Wait(seconds(540))),
            (600, Writer::Absent, Some(60), 60, true, Unfinished),
            (600, Writer::Absent, Some(600), 0, false, Finished),
            (600, Writer::MayHaveMapped, Some(60), 0, false, Wait(seconds(540))),
            (600, Writer::Unknown, Some(60), 0, false, Unfinished),
            (600, Writer::Unknown, Some(600), 0, false, Finished),
            (600, Writer::Unknown, None, 60, false, Wait(seconds(540))),
            (600, Writer::Unknown, None, 60, true, Unfinished),
            (600, Writer::Unknown, None, 600, true, Finished),
        ] {
            let look =
                Look { writer, age: age.map(seconds), watched: seconds(watched), has_changed };
            assert_eq!(look.verdict(seconds(unchanged_for)), expected, "{look:?}");
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_file_that_is_dated_back_is_not_old_and_an_open_one_is_seen() {
        let folder = tempfile::tempdir().unwrap();
        let paths = ["open", "closed"].map(|name| folder.path().join(name));
        let writer = std::fs::File::create(&paths[0]).unwrap();
        writer.set_modified(std::time::UNIX_EPOCH).unwrap();
        std::fs::write(&paths[1], "").unwrap();
        let files = paths.map(|path| Opened::at(&path).unwrap());
        let files = files.each_ref();
        assert!(age(files[0]).unwrap_or_default() < Duration::from_hours(1));
        assert_eq!(files.map(seen_writers(&files)), [true, false]);
    }
}
