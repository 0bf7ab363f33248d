//! Disks fill up before the revocation, and stay full until after its window.

use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use futures_util::future::try_join_all;

use crate::faults::TARGET;
use crate::limits::STORY;
use crate::rig::Rig;

/// One of each role.
pub const NODES: [&str; 4] = [TARGET, "core-0", "origin-1", "registry-1"];

pub async fn play(rig: &Rig, mut random: Rng) -> Result<()> {
    let fill = |id| rig.fill_disk(id, STORY + Duration::from_millis(random.u64(..3000)));
    try_join_all(NODES.map(fill)).await.map(drop)
}
