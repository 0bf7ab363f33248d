//! `ridgeline watch`: the live page.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use ridgeline_watch::Dashboard;
use serde_json::json;
use tokio::time::sleep;

use crate::context::{Context, INTERRUPT_POLL};
use crate::fleet::Fleet;
use crate::output::Report;

/// How often the overlay is asked for its members.
const LEARN_EVERY: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// Where to serve the page. It asks for no password
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7380")]
    listen: SocketAddr,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let interrupted = context.catch_interrupts()?;
    let fleet = Fleet::new(context)?;
    let watched = fleet.clone();
    let page = Dashboard::start(args.listen, move || watched.members())?;
    let text = format!("The page is at {}. Ctrl-C closes it.", page.url());
    context.output().report(&Report::new(text, json!({"url": page.url()})))?;
    let learning = async {
        loop {
            fleet.learn().await;
            sleep(LEARN_EVERY).await;
        }
    };
    let waiting = async {
        while !interrupted() {
            sleep(INTERRUPT_POLL).await;
        }
    };
    context.block_on(async {
        tokio::select! { () = learning => Ok(()), () = waiting => Ok(()) }
    })?;
    Ok(Report::silent())
}
