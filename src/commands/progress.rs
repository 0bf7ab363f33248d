//! `--progress json`: progress for a program that reads stderr.

use std::io::Write;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use ridgeline_install::{Install, Progress, Step};
use ridgeline_proof::Name;
use serde_json::json;

use crate::output::progress_bar;

/// Lines within a step are at least this far apart, but for its last.
pub const PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct ProgressArgs {
    /// Write progress to stderr in this form, also on a pipe
    #[arg(long, value_name = "FORM")]
    progress: Option<Form>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Form {
    /// One object a line, with `step`, `done` and `total`
    Json,
}

impl ProgressArgs {
    pub fn is_json(&self) -> bool {
        self.progress.is_some()
    }

    /// Has `install` report in the form that was asked for, if any was.
    pub fn apply(&self, install: Install) -> Install {
        match self.writer() {
            Some(write) => install.with_progress(write),
            None => install,
        }
    }

    /// Shows the download of one file of `total` bytes in that form, or else as a bar. Call it with the
    /// bytes that are done.
    pub fn of_file(&self, name: &Name, total: u64) -> Box<dyn Fn(u64)> {
        let Some(write) = self.writer() else {
            let bar = progress_bar(name);
            bar.set_length(total);
            return Box::new(move |done| bar.set_position(done));
        };
        let show = move |done| write(Progress { step: Step::Downloading, done, total });
        show(0);
        Box::new(show)
    }

    fn writer(&self) -> Option<impl Fn(Progress) + Send + Sync + use<>> {
        let Form::Json = self.progress?;
        let lines = Mutex::new(Lines::default());
        Some(move |now| {
            let mut lines = lines.lock().expect("nothing panics under the lock");
            if let Some(line) = lines.next(now, Instant::now()) {
                // A reader that has gone must not stop the download.
                let _ = std::io::stderr().write_all(line.as_bytes());
            }
        })
    }
}

/// What was written last, and when.
#[derive(Default)]
struct Lines(Option<(Progress, Instant)>);

impl Lines {
    fn next(&mut self, progress: Progress, now: Instant) -> Option<String> {
        let Progress { step, done, total } = progress;
        let is_due = |(last, then): (Progress, Instant)| {
            last != progress && (last.step != step || done == total || now - then >= PAUSE)
        };
        if !self.0.is_none_or(is_due) {
            return None;
        }
        self.0 = Some((progress, now));
        let step = match step {
            Step::Scanning => "scanning",
            Step::Copying => "copying",
            Step::Downloading => "downloading",
            Step::Checking => "checking",
        };
        Some(format!("{}\n", json!({"step": step, "done": done, "total": total})))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_steps_first_and_last_report_are_written_and_the_rest_are_spaced() {
        let (mut lines, began) = (Lines::default(), Instant::now());
        let reports = [
            (Step::Scanning, 0, 0, true),
            (Step::Scanning, 1, 99, false),
            (Step::Scanning, 2, 100, true),
            (Step::Scanning, 9, 101, true),
            (Step::Scanning, 9, 300, false),
            (Step::Copying, 0, 301, true),
        ];
        for (step, done, millis, is_written) in reports {
            let now = began + Duration::from_millis(millis);
            assert_eq!(lines.next(Progress { step, done, total: 9 }, now).is_some(), is_written);
        }
    }
}
