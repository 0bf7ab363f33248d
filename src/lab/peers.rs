//! `ridgeline lab peers`: Ridgeline beside nginx, Varnish and iroh-blobs.

pub use ridgeline_bench::peers::Args;

use crate::context::Context;
use crate::output::Report;

pub fn run(args: Args, context: &Context) -> anyhow::Result<Report> {
    let results = ridgeline_bench::peers::run(&args, &context.steps()?)?;
    Ok(Report::new(&results, &results))
}
