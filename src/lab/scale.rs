//! `ridgeline lab scale`: the overlay at full size, on this machine.

pub use ridgeline_scale::local::Args;

use crate::context::Context;
use crate::output::Report;

pub fn run(args: Args, context: &Context) -> anyhow::Result<Report> {
    let findings = ridgeline_scale::local::run(&args, &context.steps()?)?;
    Ok(Report::new(&findings, &findings))
}
