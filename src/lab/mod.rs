//! `ridgeline lab`: load, attackers, bad links, the promise checker and benchmarks.
//!
//! Each subcommand is a file here with `Args` and `run`. A build without the `lab` feature has none.

use crate::context::Context;
use crate::output::Report;

/// What to run.
#[derive(clap::Subcommand)]
pub enum Command {}

impl Command {
    /// Does it.
    pub fn run(self, context: &Context) -> anyhow::Result<Report> {
        let _ = context;
        match self {}
    }
}
