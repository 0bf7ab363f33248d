//! What `ridgeline publish` shows of its phases: a bar for each, or with `--progress json` a line now and then.

use std::io::Write;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use indicatif::{MultiProgress, ProgressBar};
use serde_json::json;

use super::progress::PAUSE;
use crate::output::progress_bar;

/// The phases so far. Some run side by side. Clones share them, and the last one clears the bars.
#[derive(Clone)]
pub struct Phases(Arc<Mutex<Shown>>);

struct Shown {
    /// `None` for JSON.
    bars: Option<MultiProgress>,
    began: Instant,
    phases: Vec<Phase>,
}

struct Phase {
    name: &'static str,
    bar: Option<ProgressBar>,
    /// When it was first heard of, and the bytes that were done then.
    first: (Instant, u64),
    /// The same for its last line.
    last: Option<(Instant, u64)>,
}

impl Phases {
    /// For a publish that `began` then.
    pub fn new(as_json: bool, began: Instant) -> Self {
        let bars = (!as_json).then(MultiProgress::new);
        Self(Arc::new(Mutex::new(Shown { bars, began, phases: Vec::new() })))
    }

    /// Hears how many bytes of a phase are done.
    pub fn show(&self, name: &'static str, done: u64, total: u64) {
        let mut shown = self.0.lock().expect("nothing panics under the lock");
        if let Some(line) = shown.note(name, (done, total), Instant::now()) {
            // A reader that has gone must not stop the publish.
            let _ = writeln!(std::io::stderr(), "{line}");
        }
    }
}

impl Shown {
    /// Gives the line to write, if one is due.
    fn note(
        &mut self,
        name: &'static str,
        (done, total): (u64, u64),
        now: Instant,
    ) -> Option<serde_json::Value> {
        let known = self.phases.iter().position(|phase| phase.name == name);
        let at = known.unwrap_or_else(|| {
            let bar = self.bars.as_ref().map(|bars| bars.add(progress_bar(format!("{name:11}"))));
            self.phases.push(Phase { name, bar, first: (now, done), last: None });
            self.phases.len() - 1
        });
        let phase = &mut self.phases[at];
        // It begins again, as for a second base.
        if done == 0 {
            phase.first = (now, 0);
            phase.bar.iter().for_each(ProgressBar::reset);
        }
        if let Some(bar) = &phase.bar {
            bar.set_length(total);
            bar.set_position(done);
            return None;
        }
        let is_due = |(then, before)| before != done && (done == total || now - then >= PAUSE);
        if !phase.last.is_none_or(is_due) {
            return None;
        }
        phase.last = Some((now, done));
        let (since, first) = phase.first;
        let share_left = total.saturating_sub(done) as f64 / done.saturating_sub(first) as f64;
        let left = Duration::try_from_secs_f64((now - since).as_secs_f64() * share_left).ok();
        let seconds = |time: Duration| time.as_millis() as f64 / 1000.0;
        Some(json!({
            "step": name, "done": done, "total": total,
            "seconds": seconds(now - self.began), "seconds_left": left.map(seconds),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_phase_tells_its_start_its_end_and_the_time_that_is_left() {
        let began = Instant::now();
        let mut shown = Shown { bars: None, began, phases: Vec::new() };
        let mut left = |name, done, millis| {
            let line = shown.note(name, (done, 1000), began + Duration::from_millis(millis));
            line.map(|line| line["seconds_left"].clone())
        };
        // What origins had already says nothing of the pace.
        assert_eq!(left("uploading", 500, 0), Some(json!(null)));
        assert_eq!(left("uploading", 510, 10), None);
        assert_eq!(left("comparing", 0, 20), Some(json!(null)));
        assert_eq!(left("uploading", 600, 2000), Some(json!(8.0)));
        assert_eq!(left("uploading", 1000, 2001), Some(json!(0.0)));
        assert_eq!(left("uploading", 1000, 3000), None);
    }
}
