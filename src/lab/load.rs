//! `ridgeline lab load`: honest players on an overlay that is already running.

pub use ridgeline_scale::deployed::Args;

use crate::context::Context;
use crate::output::Report;

pub fn run(args: Args, context: &Context) -> anyhow::Result<Report> {
    let findings = ridgeline_scale::deployed::run(&args, context.config()?)?;
    Ok(Report::new(&findings, &findings))
}
