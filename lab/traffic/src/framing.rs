//! Has a warm edge frame its files for datagrams before a trial.
//!
//! An edge frames only what is asked for by datagram, and a large download from a near edge moves to TCP.
//! A trial after that would measure how fast the host gives the edge new memory.

use std::time::Instant;

use anyhow::{Context, Result};
use ridgeline_client::Client;
use ridgeline_proof::limits::RUN_BYTES;
use tokio::runtime::Runtime;

use crate::library::Library;
use crate::limits::FRAMING_SETTLED_AFTER;
use crate::native::{self, Habits};
use crate::stage::Stage;

/// Asks for a byte of each run, again and again, until the measured relay frames no more.
pub fn warm(stage: &Stage, library: &Library) -> Result<()> {
    let runtime = Runtime::new()?;
    let client = native::players(stage, Habits::default())?(0)?;
    let mut most = 0.0;
    let mut grew = Instant::now();
    while grew.elapsed() < FRAMING_SETTLED_AFTER {
        runtime.block_on(visit_runs(&client, library)).context("cannot warm by datagrams")?;
        let framed = stage.cluster.metrics(stage.target().id.as_str())?.sum("relay_framed_bytes");
        if framed > most {
            most = framed;
            grew = Instant::now();
        }
    }
    Ok(())
}

async fn visit_runs(client: &Client, library: &Library) -> Result<()> {
    for (number, name) in library.names()[..library.popular_files()].iter().enumerate() {
        let file = client.open(name).await?;
        for offset in (0..library.length(number)).step_by(RUN_BYTES) {
            file.read(offset..offset + 1)?.to_vec().await?;
        }
    }
    Ok(())
}
