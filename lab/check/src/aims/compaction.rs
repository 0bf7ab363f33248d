//! Wide nightlies come and go between the load's names, so relays compact their catalogues while
//! they serve, fail and lose their disks.

use std::fs;

use anyhow::{Result, ensure};
use tokio::task::block_in_place;
use tokio::time::Instant;

use crate::clients::load::Load;
use crate::faults::{TARGET, node};
use crate::history::What;
use crate::limits::WRITE_PATIENCE;
use crate::rig::Rig;

/// Enough for each nightly to be worth a compaction.
const FILES: usize = 600;

/// The story ends when the target has compacted so often.
const COMPACTIONS: usize = 3;

pub async fn play(rig: &Rig, load: &Load) -> Result<()> {
    let (build, target) = (tempfile::tempdir_in(&rig.scene.dir)?, rig.node(&node(TARGET))?);
    (0..FILES).try_for_each(|file| fs::write(build.path().join(file.to_string()), "a tile"))?;
    let (folder, deadline) = (build.path().to_string_lossy(), Instant::now() + 2 * WRITE_PATIENCE);
    // The count starts again with the process.
    let (mut seen, mut last) = (0, 0.0);
    for number in 0.. {
        let nightly = load.studio.name_for(&format!("nightly-{number}"));
        load.studio.insist(&["publish", &folder, nightly.as_str(), "--public"]).await?;
        load.studio.insist(&["retire", nightly.as_str(), "--recursive", "--now"]).await?;
        let page = block_in_place(|| ridgeline_watch::probe::metrics(target.admin));
        let count = page.map_or(last, |page| page.sum("follower_compactions"));
        if count > std::mem::replace(&mut last, count) {
            rig.scene.recorder.note(What::Fault { kind: "compaction".into(), node: node(TARGET) });
            seen += 1;
        }
        if seen == COMPACTIONS {
            break;
        }
        ensure!(Instant::now() < deadline, "{TARGET} compacted only {seen} times");
    }
    Ok(())
}
