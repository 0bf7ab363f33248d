//! `ridgeline lab relay`: relays with failing parents, millions of trees, or a launch.

pub use ridgeline_bench::relays::Args;

use crate::context::Context;
use crate::output::Report;

pub fn run(args: Args, context: &Context) -> anyhow::Result<Report> {
    let table = ridgeline_bench::relays::run(&args, &context.steps()?)?;
    Ok(Report::new(&table, &table))
}
