//! Fills a relay's disk before a trial. One pass is not enough, since it skips writes while the disk is behind.

use anyhow::{Result, bail};
use ridgeline_proof::limits::SEGMENT_BYTES;

use crate::limits::DISK_WARMING_PASSES_MAX;
use crate::load::{Player, Players};
use crate::options::Steps;
use crate::stage::Stage;
use crate::trial::Trial;

/// Reads the library until a pass makes the measured relay fetch under a hundredth of it.
pub fn warm_disk<P: Player>(
    stage: &Stage,
    trial: &Trial,
    players: &Players<P>,
    step: Steps<'_>,
) -> Result<()> {
    let mut fetched = 0.0;
    for _ in 0..DISK_WARMING_PASSES_MAX {
        let before = fetched_and_delivered(stage)?[0];
        trial.warm_once(players)?;
        fetched = (fetched_and_delivered(stage)?[0] - before) / trial.library.bytes() as f64;
        step(&format!("warming the disk: {:.1}% was fetched", 100.0 * fetched))?;
        if fetched < 0.01 {
            return Ok(());
        }
    }
    bail!("the relay still fetches {:.0}% of the files: see relay.disk_mib", 100.0 * fetched)
}

/// In bytes, by the measured relay's own count.
pub fn fetched_and_delivered(stage: &Stage) -> Result<[f64; 2]> {
    let metrics = stage.cluster.metrics(stage.target().id.as_str())?;
    let fetched = metrics.sum("relay_upstream_segments") * SEGMENT_BYTES as f64;
    Ok([fetched, metrics.sum("serve_content_bytes")])
}
