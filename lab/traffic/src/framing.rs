//! Has a warm edge frame its files for datagrams before a trial.
//!
//! An edge frames only what is asked for by datagram, and a large download from a near edge moves to TCP.
//! A trial after that would measure how fast the host gives the edge new memory.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgeline_client::Client;
use ridgeline_proof::limits::RUN_BYTES;
use tokio::runtime::Runtime;

use crate::library::Library;
use crate::limits::{FRAMING_BEGINS_WITHIN, FRAMING_SETTLED_AFTER};
use crate::native::{self, Habits};
use crate::stage::Stage;

/// Asks for a byte of each run, again and again, until the measured edge frames no more.
/// It fails if the edge frames nothing, unless the files are too short for that.
pub fn warm(stage: &Stage, library: &Library) -> Result<()> {
    let runtime = Runtime::new()?;
    let client = native::players(stage, Habits::default())?(0)?;
    let round = || {
        runtime.block_on(visit_runs(&client, library)).context("cannot warm by datagrams")?;
        Ok(stage.cluster.metrics(stage.target().id.as_str())?.sum("relay_framed_bytes"))
    };
    if (0..library.popular_files()).any(|file| library.length(file) >= RUN_BYTES as u64) {
        await_first_frames(FRAMING_BEGINS_WITHIN, round)?;
    }
    let mut most = 0.0;
    let mut grew = Instant::now();
    while grew.elapsed() < FRAMING_SETTLED_AFTER {
        let framed = round()?;
        if framed > most {
            most = framed;
            grew = Instant::now();
        }
    }
    Ok(())
}

/// `round` visits every run, and gives the bytes that are framed by then.
fn await_first_frames(patience: Duration, round: impl Fn() -> Result<f64>) -> Result<()> {
    let began = Instant::now();
    while round()? == 0.0 {
        ensure!(
            began.elapsed() < patience,
            "the edge has framed nothing in {patience:?}, so it is not warm: \
             check that datagrams reach it, and that relay.memory_mib leaves room"
        );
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edge_that_frames_nothing_is_not_warm() {
        let error = await_first_frames(Duration::from_millis(1), || Ok(0.0)).unwrap_err();
        assert!(error.to_string().contains("has framed nothing"), "{error}");
        await_first_frames(Duration::ZERO, || Ok(1.0)).unwrap();
    }
}
