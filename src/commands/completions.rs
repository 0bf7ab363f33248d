//! `ridgeline completions`.

use clap::CommandFactory;
use clap_complete::Shell;
use serde_json::json;

use crate::context::Context;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    /// The shell
    shell: Shell,
}

pub fn run(args: Args, _: &Context) -> anyhow::Result<Report> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "ridgeline", &mut script);
    let script = String::from_utf8(script)?;
    Ok(Report::new(&script, json!({"script": script})))
}
