//! `ridgeline lab check`.

use std::env::current_exe;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser};
use ridgeline_bench::link::world::{Place, World};
use ridgeline_check::timing::{self, Victim};
use ridgeline_check::{Aim, Bug, Episode, NEAR_PORTS, Options, Run, Scenario, Summary};
use ridgeline_durable::other_users::{Way, is_root};
use ridgeline_overlay::local::Plan;
use ridgeline_traffic::options::or_all;
use serde_json::json;
use tempfile::TempDir;

use super::seeds::Seeds;
use crate::context::Context;
use crate::output::{Report, table};

const CORES_PER_RUN: usize = 2;

/// All of them, since a rig shares out every core.
const CORES_PER_NIC_RUN: usize = usize::MAX;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    other: Option<Other>,
    #[command(flatten)]
    seeds: Seeds,
    /// Only these faults [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Episode>,
    /// Add a story that aims at one mechanism. Consecutive seeds take those named, or all, in turn
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    aim: Option<Vec<Aim>>,
    /// The round trip between regions, and with odd seeds to players and publishers too. It needs root
    #[arg(long, value_name = "MS", value_parser = 1..=400)]
    apart: Option<i64>,
    /// Another `ridgeline` for launchers to run, such as the last release
    #[arg(long, value_name = "PROGRAM")]
    launcher: Option<PathBuf>,
    /// What hides the revocation [default: consecutive seeds take each in turn]
    #[arg(long)]
    scenario: Option<Scenario>,
    /// Registry replicas [default: seeds alternate between 3 and 5]
    #[arg(long, value_parser = PossibleValuesParser::new(["3", "5"]).try_map(|n| n.parse::<usize>()))]
    registries: Option<usize>,
    /// Regions, each with two cores [default: seeds alternate between 1 and 2]
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(1..=3))]
    regions: Option<usize>,
    /// The percentage of packets to lose on every data link, or with --apart on all links. It needs
    /// root and `nft`
    #[arg(long, default_value_t = 0.0, value_name = "PERCENT")]
    loss: f64,
    /// Also flood an edge of each cluster, with this many packets a second
    #[arg(long, value_name = "PER_SECOND")]
    flood: Option<u32>,
    /// Also have an honest, a stale and a lying mirror, which the operator keeps changing
    #[arg(long, conflicts_with = "launcher")]
    mirrors: bool,
    /// Plant these bugs, to see them caught
    #[arg(long, value_delimiter = ',')]
    plant: Vec<Bug>,
    /// Keep every run's history and logs here [default: only failed runs', in a temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Other {
    /// Run the clients and the judge against the overlay of the operator's config file
    ///
    /// It adds two publishers and injects no faults. End yours within the given time: every
    /// acknowledged name is then read back.
    Deployed {
        /// How long to publish and play
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        /// Where the history goes
        #[arg(long)]
        dir: PathBuf,
    },
    /// Run those clients against a cluster with one edge behind a stand-in for a network card
    ///
    /// That edge filters with XDP, while the other nodes are killed and frozen. It needs root.
    Nic {
        #[command(flatten)]
        seeds: Seeds,
        /// Flood that edge with this many forged frames a second
        #[arg(long, value_name = "PER_SECOND")]
        flood: Option<u32>,
    },
    /// Upgrade an older program's overlay node by node, under its publishers' and launchers' load
    Upgrade {
        /// The older `ridgeline`
        old: PathBuf,
        #[command(flatten)]
        seeds: Seeds,
    },
    /// Upload through gateways while origin groups are added and emptied, and kill gateways and origins
    Replays {
        #[command(flatten)]
        seeds: Seeds,
        /// Plant these bugs, to see them caught
        #[arg(long, value_delimiter = ',')]
        plant: Vec<Bug>,
    },
    /// Judge the history that a run left in a folder
    Judge {
        /// The run's folder
        dir: PathBuf,
    },
    /// Time how long revocations take to reach connected relays
    Revocations {
        /// How many keys to revoke
        #[arg(long, default_value_t = 200)]
        keys: usize,
    },
    /// Time how long downloads stall when a node is killed at full load
    Stalls {
        /// Whom to kill [default: each in turn]
        #[arg(long, value_delimiter = ',')]
        victims: Vec<Victim>,
        /// Trials of each, every one on a new cluster
        #[arg(long, default_value_t = 3)]
        trials: usize,
        /// Freeze the node instead, so that it dies as a machine without power does
        #[arg(long)]
        silent: bool,
    },
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let runs = match &args.other {
        None => local_runs(&args)?,
        Some(Other::Nic { seeds, flood }) => {
            each_run(seeds, CORES_PER_NIC_RUN, None, |seed, dir| {
                ridgeline_check::check_behind_nic(*flood, seed, dir)
            })?
        }
        Some(Other::Upgrade { old, seeds }) => {
            each_run(seeds, CORES_PER_RUN, None, |seed, dir| {
                ridgeline_check::check_upgrade(old, &current_exe()?, seed, dir)
            })?
        }
        Some(Other::Replays { seeds, plant }) => {
            each_run(seeds, CORES_PER_RUN, None, |seed, dir| {
                ridgeline_check::check_replays(&current_exe()?, plant, seed, dir)
            })?
        }
        Some(Other::Deployed { seconds, dir }) => {
            check_folder(dir)?;
            let (config, span) = (context.config()?.clone(), Duration::from_secs(*seconds));
            let (binary, seed) = (current_exe()?, fastrand::u32(..).into());
            vec![announce(
                context
                    .block_on(ridgeline_check::check_deployed(config, &binary, dir, seed, span))?,
            )]
        }
        Some(Other::Judge { dir }) => vec![announce(Run::judge(0, None, dir, Ok(())))],
        Some(Other::Revocations { keys }) => return revocations(*keys),
        Some(Other::Stalls { victims, trials, silent }) => {
            return stalls(victims, *trials, *silent);
        }
    };
    let summary: Summary = runs.into_iter().collect();
    context.output().report(&Report::new(&summary, &summary))?;
    ensure!(summary.failed.is_empty(), "{} of {} runs failed", summary.failed.len(), summary.runs);
    Ok(Report::silent())
}

fn local_runs(args: &Args) -> Result<Vec<Run>> {
    let options = Options {
        binary: current_exe()?,
        launcher: args.launcher.clone(),
        aims: args.aim.as_deref().map(or_all).unwrap_or_default().to_vec(),
        apart: args.apart.map(|ms| Duration::from_millis(ms as u64)),
        faults: or_all(&args.faults).to_vec(),
        scenario: args.scenario,
        registries: args.registries,
        regions: args.regions,
        loss: if args.apart.is_some() { 0.0 } else { args.loss },
        flood: args.flood,
        mirrors: args.mirrors,
        plant: args.plant.clone(),
    };
    let check = |seed, dir: &Path| {
        let _world = args.apart.map(|ms| enter_world(ms as u64, args.loss, seed)).transpose()?;
        ridgeline_check::check(&options, seed, dir)
    };
    each_run(&args.seeds, CORES_PER_RUN, args.dir.as_deref(), check)
}

/// With an even seed users are near every node, so that they see a stale answer as early as anyone
/// could. With an odd one they are far from all, and lose no packets: TCP would otherwise need
/// minutes for a run's files.
fn enter_world(apart_ms: u64, loss_percent: f64, seed: u64) -> Result<World> {
    let [near, far] = [2, apart_ms].map(Duration::from_millis);
    let world =
        World::enter_with(move |from: Place, to: Place| match from.is_user || to.is_user {
            true if seed.is_multiple_of(2) => (near, loss_percent),
            true => (far, 0.0),
            false => (if from.region == to.region { near } else { far }, loss_percent),
        })?;
    let ports = format!("{}-{}", NEAR_PORTS.start(), NEAR_PORTS.end());
    for end in ["sport", "dport"] {
        let rule = ["rule", "add", "pref", "1", end, &ports, "lookup", "local"];
        ensure!(Command::new("ip").args(rule).status()?.success(), "ip {rule:?} failed");
    }
    Ok(world)
}

/// Gives each run a folder in `dir`. Without one, only failed runs' folders are kept.
fn each_run(
    seeds: &Seeds,
    cores_per_run: usize,
    dir: Option<&Path>,
    check: impl Fn(u64, &Path) -> Result<Run> + Sync,
) -> Result<Vec<Run>> {
    let folder = dir.map_or_else(|| Ok(scratch()?.keep()), std::path::absolute)?;
    check_folder(&folder)?;
    std::fs::create_dir_all(&folder)?;
    let runs = seeds.each(cores_per_run, |seed| {
        let run = announce(check(seed, &folder.join(seed.to_string()))?);
        if run.passed() && dir.is_none() {
            std::fs::remove_dir_all(&run.dir)?;
        }
        Ok(run)
    });
    // This fails, as it should, if any run is left in it.
    _ = std::fs::remove_dir(folder);
    runs.into_iter().collect()
}

/// Root's updates there would be refused, and the judge would take that for a broken promise.
fn check_folder(folder: &Path) -> Result<()> {
    ensure!(
        !(is_root() && Way::to(folder)?.can_be_swapped()),
        "another user owns or may write a folder on the way to {}, so root's players could install \
         nothing there. Give a folder that only root controls, with --dir or TMPDIR",
        folder.display()
    );
    Ok(())
}

fn announce(run: Run) -> Run {
    eprintln!("{run}");
    run
}

fn revocations(keys: usize) -> Result<Report> {
    let spread = timing::revocation_spread(plan(scratch()?.path())?, keys)?;
    let timing::Spread { samples, p50_ms, p99_ms, max_ms } = spread;
    let text =
        format!("{samples} samples: median {p50_ms} ms, p99 {p99_ms} ms, longest {max_ms} ms");
    Ok(Report::new(text, spread))
}

fn stalls(victims: &[Victim], trials: usize, silent: bool) -> Result<Report> {
    let victims = or_all(victims).iter().flat_map(|&victim| std::iter::repeat_n(victim, trials));
    let stalls = victims.map(|victim| timing::stall(plan(scratch()?.path())?, victim, silent));
    let stalls = stalls.inspect(|stall| stall.iter().for_each(|stall| tracing::info!("{stall:?}")));
    let stalls = stalls.collect::<Result<Vec<_>>>()?;
    let rows = stalls.iter().map(|stall| {
        [
            stall.victim.to_string(),
            format!("{:.1}", stall.gbit_per_second),
            stall.downloads.to_string(),
            stall.failures.values().sum::<u64>().to_string(),
            format!("{} ms", stall.longest_ms),
        ]
    });
    let text = table(["KILLED", "GBIT/S", "DOWNLOADS", "FAILED", "LONGEST STALL"], rows);
    Ok(Report::new(text, json!({ "trials": stalls })))
}

fn scratch() -> std::io::Result<TempDir> {
    tempfile::Builder::new().prefix("ridgeline-check-").tempdir()
}

fn plan(dir: &Path) -> Result<Plan> {
    Ok(Plan::new(current_exe()?, dir))
}
