//! Load on an overlay that is already running, wherever its nodes are.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use ridgeline_config::Config;
use ridgeline_proof::Label;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_traffic::library::{Library, PUBLISHER};
use ridgeline_traffic::options::within;
use ridgeline_traffic::publish;
use serde::Serialize;

use crate::scale::Findings;
use crate::scale::arrivals::{self, Step};
use crate::scale::crowd::Crowd;
use crate::scale::processes::{self, Launch, Wish};
use crate::scale::table::Phase;

const FILE_BYTES: u64 = 4 << 20;

/// The options of `lab load`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Publish the files as the publisher `studio`, and download nothing
    #[arg(long)]
    publish: bool,
    /// The files' folder. Another name has other bytes, which no relay has cached
    #[arg(long, value_name = "NAME", default_value = "load")]
    patch: Label,
    /// Files of 4 MiB. File n is asked for in proportion to 1/n
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = within(1, 1024))]
    files: usize,
    /// Players at once
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    players: u16,
    /// How long to measure
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Have new players arrive at these rates in turn, each for one file, without waiting for others
    #[arg(long, value_name = "PER_SECOND:SECONDS", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["publish", "players", "seconds"])]
    arrivals: Vec<Step>,
    /// Draws their times and files. Give each machine its own
    #[arg(long, value_name = "N", default_value_t = 1, requires = "arrivals")]
    seed: u64,
    /// Make each of those players a new process of this `ridgeline`, which may be another version
    #[arg(long, value_name = "PATH", requires = "arrivals")]
    program: Option<PathBuf>,
    /// Instead of the files, a patch of 2 GB and 2,000 replays, for players of 5-100 Mbit/s
    #[arg(long, conflicts_with_all = ["files", "players", "seconds"])]
    launch: bool,
}

/// The figures of a run.
#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum Report {
    /// Of a publish, or of players who never pause.
    Steady(Findings),
    /// Of players who arrive on a schedule.
    Arrivals(arrivals::Report),
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Steady(findings) => findings.fmt(f),
            Self::Arrivals(report) => report.fmt(f),
        }
    }
}

/// Publishes the files, or has players download them from the edges that `config` lists.
pub fn run(args: &Args, config: &Config) -> Result<Report> {
    let library = Arc::new(Library::new(args.patch.as_str(), args.files, &[FILE_BYTES], 1.0));
    let mut findings = Findings::default();
    let launch = args.launch.then(|| Launch::new(args.patch.as_str()));
    if args.publish {
        let libraries = launch.as_ref().map_or(vec![&*library], |it| vec![&it.patch, &it.replays]);
        let (runtime, publishers) = (tokio::runtime::Runtime::new()?, [PUBLISHER.parse()?]);
        for library in &libraries {
            runtime.block_on(publish::as_trees(config, library, &publishers))?;
        }
        let bytes: u64 = libraries.iter().map(|library| library.bytes()).sum();
        findings.add("published", Phase::default().with("bytes", bytes as f64));
        return Ok(Report::Steady(findings));
    }
    if args.launch || args.program.is_some() {
        ensure!(!args.arrivals.is_empty(), "--launch needs --arrivals or --publish");
        let program = args.program.clone().map_or_else(std::env::current_exe, Ok)?;
        let mut rng = fastrand::Rng::with_seed(!args.seed);
        let with_wish = |arrival| match &launch {
            Some(launch) => (arrival, launch.wish(&mut rng)),
            None => (arrival, Wish::popular(&library, &mut rng)),
        };
        let crowd = arrivals::schedule(&args.arrivals, args.seed).into_iter().map(with_wish);
        return processes::run(&program, config.path(), crowd.collect()).map(Report::Arrivals);
    }
    let config = ridgeline_client::Config::of(config)?;
    if !args.arrivals.is_empty() {
        return arrivals::run(config, &library, &args.arrivals, args.seed).map(Report::Arrivals);
    }
    let playing = Crowd { config, library, players: args.players.into(), rate: None }.start()?;
    let window = playing.watch(Duration::from_secs(args.seconds));
    let megabits = window.segments_per_second * SEGMENT_BYTES as f64 * 8e-6;
    findings.add("load", window.figures().with("mbit_per_s", megabits).and(playing.stop()?));
    Ok(Report::Steady(findings))
}
