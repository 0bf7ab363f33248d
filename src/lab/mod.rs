//! `ridgeline lab`: load, attackers, bad links, the promise checker and benchmarks.
//!
//! Each subcommand is a file here with `Args` and `run`. A build without the `lab` feature has none.

mod attack;
mod bench;
mod check;
mod link;
mod load;
mod peers;
mod registry;
mod relay;
mod scale;
mod seeds;
mod sim;

use crate::context::Context;
use crate::output::Report;

/// What to run.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Flood one node of a local cluster
    Attack(attack::Args),
    /// Measure downloads through one saturated relay, with and without a flood
    Bench(bench::Args),
    /// Measure one player behind an emulated link, beside curl
    Link(link::Args),
    /// Measure Ridgeline beside nginx, Varnish and iroh-blobs
    Peers(peers::Args),
    /// Measure an overlay of hundreds of relays on this machine
    Scale(scale::Args),
    /// Have players download from an overlay that is already running
    Load(load::Args),
    /// Hold real processes to the promises, under seeded faults
    Check(check::Args),
    /// Hold the lease and miss logic to the promises, in a seeded simulation
    Sim(sim::Args),
    /// Measure the registry while it is filled, flooded and killed
    Registry(registry::Args),
    /// Measure relays with failing parents, millions of trees, or a launch
    Relay(relay::Args),
}

impl Command {
    /// Does it.
    pub fn run(self, context: &Context) -> anyhow::Result<Report> {
        match self {
            Self::Attack(args) => attack::run(args, context),
            Self::Bench(args) => bench::run(args, context),
            Self::Scale(args) => scale::run(args, context),
            Self::Load(args) => load::run(args, context),
            Self::Link(args) => link::run(args, context),
            Self::Peers(args) => peers::run(args, context),
            Self::Check(args) => check::run(args, context),
            Self::Sim(args) => sim::run(args, context),
            Self::Registry(args) => registry::run(args, context),
            Self::Relay(args) => relay::run(args, context),
        }
    }
}
