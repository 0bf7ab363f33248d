//! `ridgeline verify`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use ridgeline_install::Install;

use super::get::PlayerArgs;
use super::progress::ProgressArgs;
use super::update::{carry_out, failed};
use crate::context::Context;
use crate::output::Report;

/// Damaged paths named in an error. The rest are counted.
const PATHS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// The install's folder
    dir: PathBuf,
    /// Repair nothing, and fail if there is damage
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    progress: ProgressArgs,
    #[command(flatten)]
    player: PlayerArgs,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let (client, secrets) = (args.player.client(context)?, args.player.secrets()?);
    let verify = async |install: Install| {
        let install = args.progress.apply(install).with_secrets(secrets);
        if args.dry_run { install.inspect().await } else { install.repair().await }.map_err(failed)
    };
    let done = context.block_on(carry_out(&client, &args.dir, verify))?;
    let wrong: Vec<_> = done.outcome.changed.iter().chain(&done.outcome.removed).collect();
    if args.dry_run && !wrong.is_empty() {
        let (release, shown) = (&done.outcome.release, &wrong[..wrong.len().min(PATHS_SHOWN)]);
        bail!("{} paths differ from {release}, among them {shown:?}", wrong.len());
    }
    Ok(if args.dry_run { done.report("repaired") } else { done.announce("repaired", context) })
}
