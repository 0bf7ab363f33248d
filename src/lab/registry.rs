//! `ridgeline lab registry`: the registry under a large catalogue, floods and failures.

pub use ridgeline_bench::registry::Args;

use crate::context::Context;
use crate::output::Report;

pub fn run(args: Args, context: &Context) -> anyhow::Result<Report> {
    let report = ridgeline_bench::registry::run(&args, &context.steps()?)?;
    Ok(Report::new(&report, &report))
}
