//! What runs found, and how much they did.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use ridgeline_sim::Tally;
use serde::Serialize;

use crate::aims::Aim;
use crate::faults::Scenario;
use crate::history::{self, Event, Failure, What};
use crate::judge::{Promise, Violation, judge};
use crate::limits::VIOLATIONS_SHOWN_MAX;

/// One judged history.
#[derive(Debug, Default, Serialize)]
pub struct Run {
    /// What repeats its faults and its load.
    pub seed: u64,
    /// Its revocation scenario, on a local cluster.
    pub scenario: Option<Scenario>,
    /// What it was aimed at.
    pub aim: Option<Aim>,
    /// Where its history and logs are, unless they were removed.
    pub dir: PathBuf,
    /// Operations by kind and outcome.
    pub operations: Tally,
    /// Faults by kind.
    pub faults: Tally,
    /// Asks that reached a dishonest node while it was lying.
    pub lies: u64,
    /// The number of violations of each promise.
    pub broken: BTreeMap<Promise, usize>,
    /// The first few of each.
    pub violations: Vec<Violation>,
    /// Why the run could not be finished.
    pub error: Option<String>,
}

impl Run {
    /// Judges the history in `dir`, of a run that ended with `outcome`.
    pub fn judge(
        seed: u64,
        scenario: Option<Scenario>,
        dir: &Path,
        outcome: anyhow::Result<()>,
    ) -> Self {
        let mut run = Self { seed, scenario, dir: dir.into(), ..Self::default() };
        let judged = history::load(dir).map(|events| {
            events.iter().for_each(|event| run.count(event));
            judge(&events).into_iter().for_each(|violation| run.list(violation));
        });
        Self { error: outcome.and(judged).err().map(|error| format!("{error:#}")), ..run }
    }

    /// Whether it ran to its end with every promise kept.
    pub fn passed(&self) -> bool {
        self.broken.is_empty() && self.error.is_none()
    }

    fn list(&mut self, violation: Violation) {
        let count = self.broken.entry(violation.promise).or_default();
        *count += 1;
        self.violations.extend((*count <= VIOLATIONS_SHOWN_MAX).then_some(violation));
    }

    fn count(&mut self, event: &Event) {
        fn ending<T>(result: &Result<T, Failure>) -> &'static str {
            result.as_ref().map_or_else(Into::into, |_| "ok")
        }
        let outcome = match &event.what {
            What::Publish { acked, .. }
            | What::Revoke { acked, .. }
            | What::Resign { acked, .. }
            | What::Ship { acked, .. }
            | What::Retire { acked, .. }
            | What::MirrorOrder { acked, .. }
            | What::Move { acked, .. } => {
                if *acked {
                    "ok"
                } else {
                    "unacknowledged"
                }
            }
            What::Install(install) if install.is_patched() => "patched",
            What::Install(install) => (&install.ending).into(),
            What::Read(read) => ending(&read.ending),
            What::Resolve { found, .. } => ending(found),
            What::Probe { answer, .. } => ending(answer),
            What::MirrorAsked { had: true, .. } => "hit",
            What::MirrorAsked { had: false, .. } => "miss",
            What::Scan { .. } | What::MirrorGiven { .. } | What::Sale { .. } => "ok",
            What::Fault { kind, .. } => return self.faults.add(kind, 1),
            What::Lied { answers, .. } => return self.lies += answers,
            What::Demand { promise, .. } => {
                return self.operations.add(&format!("demand {promise:?}"), 1);
            }
            What::SplitRetire { .. } | What::Mended { .. } | What::Absent { .. } | What::Healed => {
                return;
            }
        };
        let kind: &str = (&event.what).into();
        self.operations.add(&format!("{kind} {outcome}"), 1);
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scenario = self.scenario.map(|scenario| format!(" ({scenario})")).unwrap_or_default();
        let (operations, faults) = (self.operations.total(), self.faults.total());
        let aim = self.aim.map(|aim| format!(", {aim}")).unwrap_or_default();
        write!(f, "seed {}{aim}{scenario}: {operations} operations, {faults} faults: ", self.seed)?;
        if self.passed() {
            return write!(f, "passed");
        }
        write!(f, "FAILED {:?}, see {}", self.broken, self.dir.display())?;
        for Violation { promise, at, detail } in &self.violations {
            write!(f, "\n  {promise:?} at {:.3} s: {detail}", *at as f64 / 1e6)?;
        }
        self.error.iter().try_for_each(|error| write!(f, "\n  not finished: {error}"))
    }
}

/// Several runs, added up.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    /// How many.
    pub runs: usize,
    /// Operations by kind and outcome.
    pub operations: Tally,
    /// Faults by kind.
    pub faults: Tally,
    /// Asks that reached a dishonest node while it was lying.
    pub lies: u64,
    /// The runs that did not pass.
    pub failed: Vec<Run>,
}

impl FromIterator<Run> for Summary {
    fn from_iter<I: IntoIterator<Item = Run>>(runs: I) -> Self {
        let mut sum = Self::default();
        for run in runs {
            sum.operations.absorb(&run.operations);
            sum.faults.absorb(&run.faults);
            sum.runs += 1;
            sum.lies += run.lies;
            sum.failed.extend((!run.passed()).then_some(run));
        }
        sum
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "operations: {}\nfaults: {}", self.operations, self.faults)?;
        writeln!(f, "asks answered by a liar: {}", self.lies)?;
        writeln!(f, "{} runs, {} failed", self.runs, self.failed.len())
    }
}
