//! Many small files at once, for one client at the far end of the link.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use ridgeline_client::{Client, Config};
use ridgeline_traffic::library::Library;
use serde::Serialize;

/// The files that are under way together.
const IN_FLIGHT: usize = 64;

/// The time before counting begins, in which connections open and their windows grow.
const WARM_UP: Duration = Duration::from_secs(2);

#[derive(Debug, Serialize)]
pub(super) struct SmallFiles {
    pub per_second: f64,
    pub connections: u64,
    pub fetched_twice_percent: f64,
}

/// Fetches the library's files in turn, over and over, and checks each.
pub(super) fn fetch(config: Config, library: &Library, window: Duration) -> Result<SmallFiles> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (client, start) = (Client::new(config)?, Instant::now() + WARM_UP);
    let in_turn = async |first: usize| {
        let mut done = 0_u32;
        for file in (first..).step_by(IN_FLIGHT).map(|number| number % library.files()) {
            let bytes = client.get(&library.names()[file]).await?.to_vec().await?;
            let is_whole = bytes.len() as u64 == library.length(file);
            ensure!(is_whole && library.holds(file, 0, &bytes), "a file had wrong bytes");
            if Instant::now() >= start + window {
                break;
            }
            done += u32::from(Instant::now() >= start);
        }
        Ok(done)
    };
    let done: u32 = runtime.block_on(try_join_all((0..IN_FLIGHT).map(in_turn)))?.iter().sum();
    let usage = client.usage();
    let received: u64 = usage.by_edge.iter().map(|(_, bytes)| bytes).sum();
    Ok(SmallFiles {
        per_second: f64::from(done) / window.as_secs_f64(),
        connections: usage.connections,
        fetched_twice_percent: 100.0 * usage.fetched_twice as f64 / received as f64,
    })
}
