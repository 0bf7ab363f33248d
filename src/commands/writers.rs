//! Tells files that are still being written from finished ones, since a name keeps its first content.

#[cfg(unix)]
mod processes;
mod system;

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use ridgeline_publisher::Opened;
use ridgeline_release::Stamp;

use self::system::{Writer, writer_of};

/// A file that nobody has open for writing is finished once it has not changed for this long.
pub const STILL_TIME: Duration = Duration::from_secs(2);

/// What is to be done with a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Publish it.
    Finished,
    /// Look again after this long. That is short, or else a later run would know no more than this one.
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
    /// A file that may have an unseen writer must have been `unchanged_for` so long.
    fn verdict(self, unchanged_for: Duration) -> Verdict {
        let needed = match self.writer {
            Writer::Present => return Verdict::Unfinished,
            Writer::Absent | Writer::MayHaveMapped => STILL_TIME,
            Writer::Unknown => STILL_TIME.max(unchanged_for),
        };
        match needed.saturating_sub(self.watched.max(self.age.unwrap_or_default())) {
            Duration::ZERO => Verdict::Finished,
            _ if self.has_changed => Verdict::Unfinished,
            left if left <= STILL_TIME || self.age.is_none() => Verdict::Wait(left),
            _ => Verdict::Unfinished,
        }
    }
}

struct Sighting {
    stamp: Stamp,
    since: Instant,
    has_changed: bool,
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
            let look = self.look(file);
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

    /// Forgets all but these files.
    pub fn keep_only(&mut self, files: impl Iterator<Item = PathBuf>) {
        self.0 = files.filter_map(|file| self.0.remove_entry(&file)).collect();
    }

    fn look(&mut self, file: &Opened) -> Look {
        let now =
            |has_changed| Sighting { stamp: file.stamp(), since: Instant::now(), has_changed };
        let seen = self.0.entry(file.path().to_owned()).or_insert_with(|| now(false));
        if !seen.stamp.is_like(&file.stamp()) {
            *seen = now(true);
        }
        Look {
            writer: writer_of(file.file(), file.path()),
            age: age(file),
            watched: seen.since.elapsed(),
            has_changed: seen.has_changed,
        }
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
        for (writer, age, watched, has_changed, expected) in [
            (Writer::Present, Some(900), 900, false, Unfinished),
            (Writer::Absent, Some(2), 0, false, Finished),
            (Writer::Absent, Some(1), 0, false, Wait(seconds(1))),
            (Writer::Absent, Some(1), 0, true, Unfinished),
            (Writer::Absent, None, 2, true, Finished),
            (Writer::Unknown, Some(60), 0, false, Unfinished),
            (Writer::Unknown, Some(600), 0, false, Finished),
            (Writer::Unknown, None, 60, false, Wait(seconds(540))),
            (Writer::Unknown, None, 60, true, Unfinished),
            (Writer::Unknown, None, 600, true, Finished),
        ] {
            let look =
                Look { writer, age: age.map(seconds), watched: seconds(watched), has_changed };
            assert_eq!(look.verdict(seconds(600)), expected, "{look:?}");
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
