//! `ridgeline up`.

use crate::context::Context;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args, _context: &Context) -> anyhow::Result<Report> {
    anyhow::bail!("`up` is not built yet")
}
