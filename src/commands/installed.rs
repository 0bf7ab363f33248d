//! `ridgeline installed`.

use std::path::PathBuf;

use anyhow::Result;

use super::update::failed;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    /// The install's folder
    dir: PathBuf,
}

pub fn run(args: &Args) -> Result<Report> {
    let installed = ridgeline_install::installed(&args.dir).map_err(failed)?;
    let release = &installed.release;
    let text = if installed.is_half_done {
        format!("an update to {release} is half done, so run it again before starting the game")
    } else {
        format!("{release} is installed")
    };
    Ok(Report::new(text, &installed))
}
