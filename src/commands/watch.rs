//! `ridgeline watch`: the live page.

use std::net::SocketAddr;

use anyhow::Result;
use ridgeline_watch::Dashboard;
use serde_json::json;

use super::status;
use crate::context::{Context, INTERRUPT_POLL};
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    /// Where to serve the page. It asks for no password
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7380")]
    listen: SocketAddr,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let interrupted = context.catch_interrupts()?;
    let (config, first) = (context.config()?.clone(), status::members(context)?);
    // Read afresh each time, so that nodes appear as they are added.
    let members = move || config.members().unwrap_or_else(|_| first.clone());
    let page = Dashboard::start(args.listen, members)?;
    let text = format!("The page is at {}. Ctrl-C closes it.", page.url());
    context.output().report(&Report::new(text, json!({"url": page.url()})))?;
    while !interrupted() {
        std::thread::sleep(INTERRUPT_POLL);
    }
    Ok(Report::silent())
}
