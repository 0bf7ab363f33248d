//! Every run's figures, and the Markdown tables made from them.

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use anyhow::{Context, Result};
use ridgeline_traffic::trial::Figures;
use ridgeline_traffic::{cores, rig};
use serde::Serialize;

use super::chart::Chart;
use super::work::{GOALS, Server, Work};

/// What a whole benchmark measured.
#[derive(Debug, Serialize)]
pub struct Results {
    machine: String,
    pub(super) rows: Vec<Row>,
}

#[derive(Debug, Serialize)]
pub(super) struct Row {
    pub work: Work,
    pub server: Server,
    /// From the slowest to the fastest.
    runs: Vec<Run>,
}

/// One server's turn at one kind of work.
#[derive(Debug, Serialize)]
pub(super) struct Run {
    #[serde(flatten)]
    pub figures: Figures,
    /// Of what a Ridgeline edge fetched, the share that it did not write to its disk cache.
    pub writes_skipped_percent: Option<f64>,
}

impl Row {
    /// The median run's speed, in [`Row::unit`].
    pub fn speed(&self) -> f64 {
        speed(self.work, self.median())
    }

    pub fn unit(&self) -> &'static str {
        match self.work {
            work if work.is_judged_by_cost() => "MB/processor s",
            work if work.is_small() => "files/s",
            _ => "MB/s",
        }
    }

    fn median(&self) -> &Run {
        &self.runs[(self.runs.len() - 1) / 2]
    }
}

fn speed(work: Work, Run { figures, .. }: &Run) -> f64 {
    match work {
        work if work.is_judged_by_cost() => 1e3 / figures.cpu_seconds_per_gb,
        work if work.is_small() => figures.downloads_per_second,
        _ => figures.megabytes_per_second,
    }
}

impl Results {
    pub(super) fn new(rig: rig::Kind) -> Result<Self> {
        let network = if rig == rig::Kind::Loopback { "over loopback" } else { "on the rig" };
        let machine = format!("{}, {network}", cores::processor()?);
        Ok(Self { machine, rows: Vec::new() })
    }

    pub(super) fn add(&mut self, work: Work, server: Server, run: Run) {
        let Some(at) = self.position(work, server) else {
            return self.rows.push(Row { work, server, runs: vec![run] });
        };
        self.rows[at].runs.push(run);
        self.rows[at].runs.sort_by(|a, b| speed(work, a).total_cmp(&speed(work, b)));
    }

    fn position(&self, work: Work, server: Server) -> Option<usize> {
        self.rows.iter().position(|row| (row.work, row.server) == (work, server))
    }

    fn write_rows(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "| Work | Server | Median | Range | p99 ms | Failed | Cores: own + receiving ")?;
        writeln!(f, "| Notes |\n|---|---|--:|--:|--:|--:|--:|--:|")?;
        for row @ Row { work, server, runs } in &self.rows {
            let [least, most] = [0, runs.len() - 1].map(|at| speed(*work, &runs[at]));
            let Run { figures, writes_skipped_percent } = row.median();
            let Figures { p99_ms, server_cores, receive_cores, .. } = figures;
            let p99 = p99_ms.map_or("never".into(), |ms| format!("{ms:.1}"));
            let failed: u64 = runs.iter().map(|run| run.figures.failed).sum();
            let skipped =
                writes_skipped_percent.map(|percent| format!("{percent:.0}% of writes skipped "));
            let notes = figures.lines.as_ref().map(|lines| format!("{lines} ")).or(skipped);
            write!(f, "| {work} | {server} | {:.0} {} ", row.speed(), row.unit())?;
            write!(f, "| {least:.0}-{most:.0} | {p99} | {failed} ")?;
            write!(f, "| {server_cores:.2} + {receive_cores:.2} ")?;
            writeln!(f, "| {}|", notes.unwrap_or_default())?;
        }
        Ok(())
    }

    fn write_goals(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "| Work | Comparison | Goal | Measured | |\n|---|---|--:|--:|---|")?;
        for (work, ours, goal, theirs) in GOALS.iter().copied() {
            let speed = |server| Some(self.rows[self.position(work, server)?].speed());
            if let Some(ratio) = speed(ours).zip(speed(theirs)).map(|(ours, theirs)| ours / theirs)
            {
                let verdict = if ratio >= goal { "met" } else { "**missed**" };
                writeln!(f, "| {work} | {ours} / {theirs} | {goal}x | {ratio:.2}x | {verdict} |")?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_goals(f)?;
        writeln!(f)?;
        self.write_rows(f)?;
        let runs = self.rows.first().map_or(0, |row| row.runs.len());
        write!(f, "\nMeasured on {}. Runs of each server: {runs}.", self.machine)?;
        match self.position(Work::Large, Server::Flooded).map(|at| self.rows[at].median()) {
            Some(run) => {
                write!(
                    f,
                    " The flood delivered {:.2} million packets/s.",
                    run.figures.attack_per_second / 1e6
                )
            }
            None => Ok(()),
        }
    }
}

const BEGIN: &str = "<!-- begin figures -->";
const END: &str = "<!-- end figures -->";

/// A Markdown file, split around the section that the benchmark writes.
pub(super) struct Page {
    path: PathBuf,
    before: String,
    after: String,
}

impl Page {
    pub fn open(path: &Path) -> Result<Self> {
        let shown = path.display();
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {shown}"))?;
        let parts = text.split_once(BEGIN).and_then(|(a, b)| Some((a, b.split_once(END)?.1)));
        let (before, after) = parts.with_context(|| format!("{shown} lacks {BEGIN} and {END}"))?;
        Ok(Self { path: path.to_owned(), before: before.into(), after: after.into() })
    }

    pub fn write(self, results: &Results) -> Result<()> {
        let Self { path, before, after } = self;
        fs::write(path.with_extension("svg"), Chart(&results.rows).to_string())?;
        Ok(fs::write(path, format!("{before}{BEGIN}\n{results}\n{END}{after}"))?)
    }
}
