//! Named measurements with fixed workloads, each held to its floors.
//!
//! A row is one or two other commands of `ridgeline lab`, which run as processes of their own. It
//! is met only if every trial in it is valid and every figure is within its bound.

mod figures;
mod row;
mod table;

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use ridgeline_traffic::cores;
use ridgeline_traffic::options::{Steps, within};
use serde::Serialize;
use serde_json::Value;

use self::row::{Judged, Outcome, Row};

/// Which rows to run, and how often.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Rows, or groups of them such as `target` or `half` [default: all]
    #[arg(value_name = "ROW")]
    names: Vec<String>,
    /// Print each row's commands and floors, and run nothing
    #[arg(long)]
    list: bool,
    /// Also run each row with this older build of ridgeline as the relays; it is held to no floor
    #[arg(long, value_name = "FILE")]
    beside: Option<PathBuf>,
    /// Runs of each row; every one must meet the floors
    #[arg(long, value_name = "N", value_parser = within(1, 100), default_value_t = 3)]
    repeats: usize,
    /// More options for every command, to try something out; such a run is marked as changed
    #[arg(last = true, value_name = "OPTIONS")]
    options: Vec<String>,
}

/// Every run, in order.
#[derive(Debug, Serialize)]
pub struct Report {
    processor: String,
    /// Options that were added to the rows' own.
    changed_by: Vec<String>,
    /// With `--list`, each row's commands and floors.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    listed: Vec<String>,
    runs: Vec<Run>,
}

#[derive(Debug, Serialize)]
struct Run {
    row: String,
    /// Whether the relays were the older program.
    older: bool,
    #[serde(flatten)]
    judged: Judged,
    /// What each of the row's commands printed.
    reports: Vec<Value>,
}

impl Report {
    /// The rows that this program did not meet in every run.
    pub fn unmet(&self) -> Vec<&str> {
        let unmet = self.runs.iter().filter(|run| !run.older && run.judged.outcome != Outcome::Met);
        let mut names = Vec::from_iter(unmet.map(|run| run.row.as_str()));
        names.sort_unstable();
        names.dedup();
        names
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.listed.is_empty() {
            return f.write_str(&self.listed.join("\n"));
        }
        writeln!(f, "{}", self.processor)?;
        if !self.changed_by.is_empty() {
            writeln!(f, "changed by {}", self.changed_by.join(" "))?;
        }
        self.runs.iter().try_for_each(|run| writeln!(f, "{run}"))
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let whose = if self.older { " (older)" } else { "" };
        write!(f, "{}{whose} {}", self.row, self.judged)
    }
}

/// Runs `ridgeline lab rows`.
pub fn run(args: &Args, step: Steps<'_>) -> Result<Report> {
    let rows = choose(&args.names)?;
    let mut report = Report {
        processor: cores::processor()?,
        changed_by: args.options.clone(),
        listed: Vec::new(),
        runs: Vec::new(),
    };
    if args.list {
        report.listed = rows.iter().map(Row::to_string).collect();
        return Ok(report);
    }
    if let Some(older) = &args.beside {
        ensure!(older.is_file(), "there is no program at {}", older.display());
    }
    for _ in 0..args.repeats {
        for row in &rows {
            for relays in args.beside.as_deref().map(Some).into_iter().chain([None]) {
                step(&format!("running {}", row.name))?;
                let run = measure(row, relays, &args.options);
                step(&run.to_string())?;
                report.runs.push(run);
            }
        }
    }
    Ok(report)
}

fn choose(names: &[String]) -> Result<Vec<Row>> {
    let mut rows = table::rows();
    for name in names {
        let is_known = rows.iter().any(|row| row.is_called(name));
        ensure!(is_known, "no row or group is called {name}: see --list");
    }
    rows.retain(|row| names.is_empty() || names.iter().any(|name| row.is_called(name)));
    Ok(rows)
}

fn measure(row: &Row, relays: Option<&Path>, options: &[String]) -> Run {
    let reports = row.commands.iter().map(|command| lab(command, relays, options));
    let (judged, reports) = match reports.collect::<Result<Vec<_>>>() {
        Ok(reports) => (row.judge(&reports), reports),
        Err(error) => (Judged::broken(&error), Vec::new()),
    };
    Run { row: row.name.clone(), older: relays.is_some(), judged, reports }
}

fn lab(words: &str, relays: Option<&Path>, options: &[String]) -> Result<Value> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["lab"]).args(words.split_whitespace()).arg("--json").args(options);
    if let Some(program) = relays {
        command.arg("--relay-program").arg(program);
    }
    // The other nodes stand for other machines, and must not all wait for this one's disk.
    command.env("TMPDIR", "/dev/shm").stdin(Stdio::null());
    let output = command.output().context("cannot run this program again")?;
    let complaints = String::from_utf8_lossy(&output.stderr);
    if !output.status.success() {
        let cause = complaints.lines().rfind(|line| line.starts_with("error"));
        bail!("{}", cause.map_or_else(|| output.status.to_string(), str::to_owned));
    }
    serde_json::from_slice(&output.stdout).context("the command printed no report")
}
