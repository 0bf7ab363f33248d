//! `ridgeline lab bench`: the main job, with and without a flood.

pub use ridgeline_bench::main_job::Args;

use crate::context::Context;
use crate::output::Report;

pub fn run(args: Args, context: &Context) -> anyhow::Result<Report> {
    let report = ridgeline_bench::main_job::run(&args, &context.steps()?)?;
    Ok(Report::new(&report, &report))
}
