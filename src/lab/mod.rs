//! `ridgeline lab`: load, attackers, bad links, the promise checker and benchmarks.
//!
//! Each subcommand is a module with `Args` and `run`, here or in a lab crate. A build without the
//! `lab` feature has none.

mod attack;
mod check;
mod seeds;
mod sim;

use std::fmt::Display;

use ridgeline_bench::scale::{deployed, local};
use ridgeline_bench::{link, main_job, overload, peers, registry, relays, replays, rows};
use serde::Serialize;
use serde_json::json;

use crate::context::Context;
use crate::output::Report;

/// What to run.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Flood one node of a local cluster
    Attack(attack::Args),
    /// Measure downloads through one saturated relay, with and without a flood
    Bench(Box<main_job::Args>),
    /// Measure named rows with fixed workloads, and fail if one is below its floors
    Rows(rows::Args),
    /// Measure a crowd that arrives faster than it can be served
    Overload(Box<overload::Args>),
    /// Measure one player behind an emulated link, beside curl
    Link(link::Args),
    /// Measure Ridgeline beside nginx, Varnish and iroh-blobs
    Peers(Box<peers::Args>),
    /// Measure a launch: a crowd of launchers takes a new patch over capped links. Needs root
    Launch(Box<ridgeline_launch::Args>),
    /// Measure an overlay of hundreds of relays on this machine
    Scale(local::Args),
    /// Have players download from an overlay that is already running
    Load(deployed::Args),
    /// Hold real processes to the promises, under seeded faults
    Check(check::Args),
    /// Hold the lease and miss logic to the promises, in a seeded simulation
    Sim(sim::Args),
    /// Measure the registry while it is filled, flooded and killed
    Registry(registry::Args),
    /// Measure relays with failing parents or millions of trees
    Relay(relays::Args),
    /// Measure game servers that publish replays and live video
    Replays(replays::Args),
}

impl Command {
    /// Does it.
    pub fn run(self, context: &Context) -> anyhow::Result<Report> {
        match self {
            Self::Attack(args) => attack::run(args, context),
            Self::Bench(args) => report(main_job::run(&args, &context.steps()?)),
            Self::Rows(args) => hold_to_floors(&args, context),
            Self::Overload(args) => report(overload::run(&args, &context.steps()?)),
            Self::Launch(args) => launch(&args),
            Self::Scale(args) => report(local::run(&args, &context.steps()?)),
            Self::Load(args) => report(deployed::run(&args, context.config()?)),
            Self::Link(args) => report(link::run(&args, &context.steps()?)),
            Self::Peers(args) => report(peers::run(&args, &context.steps()?)),
            Self::Check(args) => check::run(args, context),
            Self::Sim(args) => sim::run(args, context),
            Self::Registry(args) => report(registry::run(&args, &context.steps()?)),
            Self::Replays(args) => report(replays::run(&args, &context.steps()?)),
            Self::Relay(args) => report(relays::run(&args, &context.steps()?)),
        }
    }
}

/// Of several machines, only the first has figures to print.
fn launch(args: &ridgeline_launch::Args) -> anyhow::Result<Report> {
    let table = ridgeline_launch::run(args)?;
    Ok(match table {
        Some(table) => Report::new(&table, &table),
        None => Report::new("The first machine has the figures.", json!({"leads": false})),
    })
}

fn hold_to_floors(args: &rows::Args, context: &Context) -> anyhow::Result<Report> {
    let runs = rows::run(args, &context.steps()?)?;
    context.output().report(&Report::new(&runs, &runs))?;
    let unmet = runs.unmet();
    anyhow::ensure!(unmet.is_empty(), "these rows were not met: {}", unmet.join(", "));
    Ok(Report::silent())
}

fn report(figures: anyhow::Result<impl Display + Serialize>) -> anyhow::Result<Report> {
    figures.map(|figures| Report::new(&figures, &figures))
}
