//! `ridgeline lab sim`.

use anyhow::{Result, ensure};
use ridgeline_sim::{
    Summary, simulate, simulate_crowd, simulate_history, simulate_origins, simulate_registry,
};
use tracing::subscriber::{NoSubscriber, set_default};

use super::seeds::Seeds;
use crate::context::Context;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    seeds: Seeds,
    /// Simulate the registry's replicas, and not the relays
    #[arg(long)]
    registry: bool,
    /// Simulate origins whose names share bytes, and not the relays
    #[arg(long, conflicts_with = "registry")]
    origins: bool,
    /// Simulate an edge's scheduler among players and bots, and not the relays
    #[arg(long, conflicts_with_all = ["registry", "origins"])]
    crowd: bool,
    /// Simulate the compaction of relays' catalogues
    #[arg(long, conflicts_with_all = ["registry", "origins", "crowd"])]
    history: bool,
    /// Print every fault, change and answer on stderr
    #[arg(long)]
    trace: bool,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let simulate = match args {
        Args { registry: true, .. } => simulate_registry,
        Args { origins: true, .. } => simulate_origins,
        Args { crowd: true, .. } => simulate_crowd,
        Args { history: true, .. } => simulate_history,
        _ => simulate,
    };
    let runs = args.seeds.each(1, |seed| {
        let mut print = |line| eprintln!("{line}");
        // The simulated nodes would warn of every fault.
        let _quiet = (!args.trace).then(|| set_default(NoSubscriber::new()));
        simulate(seed, args.trace.then_some(&mut print))
    });
    let summary: Summary = runs.into_iter().collect();
    context.output().report(&Report::new(&summary, &summary))?;
    ensure!(summary.failed.is_empty(), "replay a failed run with `--seed SEED --trace`");
    Ok(Report::silent())
}
