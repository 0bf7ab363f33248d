//! A release's list of ancestors, and its word on which earlier releases were the studio's own.
//!
//! A file that is shipped once outlasts its release. When that is retired and its key revoked, only this
//! word tells a player's launcher the file from a thief's.

use anyhow::Result;
use ridgeline_install::Release;
use ridgeline_publisher::{Grounds, Publisher};
use ridgeline_release::Manifest;
use ridgeline_release::ancestors::{Mark, mark};

use super::update;

/// What a release with this manifest would vouch for, if `base` is the studio's own. It is nothing unless
/// one of the two ships a file once.
pub async fn marks_after(base: &Release, manifest: &Manifest) -> Result<Vec<Mark>> {
    if manifest.shipped_once().chain(base.manifest().shipped_once()).next().is_none() {
        return Ok(Vec::new());
    }
    let earlier = base.own_ancestors().await.map_err(update::failed)?;
    Ok([vec![mark(base.binding().digest)], earlier].concat())
}

/// Whether this machine published `base`. A valid key shows nothing, since it may be stolen.
pub async fn is_own(base: &Release, publisher: &Publisher) -> bool {
    let record = publisher.vouched().await;
    record.is_ok_and(|record| record.grounds(base.binding()) == Some(Grounds::Own))
}
