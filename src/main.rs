//! The `ridgeline` command. Each subcommand is a file under `commands/` with `Args` and `run`.

mod commands;
mod context;
mod exit;
mod fleet;
mod identity;
#[cfg(all(unix, feature = "lab"))]
mod lab;
mod listing;
mod logging;
mod mirror_check;
mod output;
mod registry;
mod scratch;
mod submit;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;
use crate::context::Context;
use crate::exit::Exit;

/// Fetches game patches and video by name, through relays that verify them at every hop.
#[derive(Parser)]
#[command(version, after_help = exit::HELP)]
struct Cli {
    /// The overlay's settings
    #[arg(long, global = true, value_name = "FILE", env = "RIDGELINE_CONFIG")]
    #[arg(default_value = ".ridgeline/ridgeline.toml")]
    config: PathBuf,
    /// Print one JSON object on stdout
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) => return refuse_usage(&error),
    };
    logging::start();
    warn_of_switches();
    #[cfg(unix)]
    raise_open_files_limit();
    let context = Context::new(cli.config, cli.json);
    let outcome = cli.command.run(&context).and_then(|report| context.output().report(&report));
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => context.output().fail(&error),
    }
}

/// Prints help, the version, or what is wrong with the arguments.
fn refuse_usage(error: &clap::Error) -> ExitCode {
    // The arguments did not parse, so `--json` has to be looked for.
    let json = std::env::args_os().take_while(|word| word != "--").any(|word| word == "--json");
    if json && error.use_stderr() {
        let text = error.render().to_string();
        let cause = anyhow::anyhow!("{}", text.trim().trim_start_matches("error: "));
        return output::Output::new(json).fail(&Exit::Usage.because(cause));
    }
    error.exit()
}

/// A switch that was left in a host's environment must not go unnoticed.
fn warn_of_switches() {
    use ridgeline_proof::lab::{HAS_SWITCHES, switches};
    match switches().trim_matches(',') {
        "" => {}
        on if HAS_SWITCHES => {
            tracing::warn!("RIDGELINE_LAB is set to {on:?}: this process may break its promises");
        }
        on => tracing::warn!("RIDGELINE_LAB is set to {on:?}, which only planted-bugs builds obey"),
    }
}

/// The usual soft limit of 1,024 is below what an edge or a large local cluster needs.
#[cfg(unix)]
fn raise_open_files_limit() {
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}
