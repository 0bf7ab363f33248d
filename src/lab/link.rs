//! `ridgeline lab link`: one player behind an emulated link.

pub use ridgeline_bench::link::Args;

use crate::context::Context;
use crate::output::Report;

pub fn run(args: Args, context: &Context) -> anyhow::Result<Report> {
    let report = ridgeline_bench::link::run(&args, &context.steps()?)?;
    Ok(Report::new(&report, &report))
}
