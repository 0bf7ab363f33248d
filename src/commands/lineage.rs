//! A release's list of ancestors, and its word on which earlier releases were the studio's own.
//!
//! A file that is shipped once outlasts its release. When that is retired and its key revoked, only this
//! word tells a player's launcher the file from a thief's.

use anyhow::Result;
use ridgeline_install::Release;
use ridgeline_publisher::{Grounds, Publisher};
use ridgeline_registry_client::NameState;
use ridgeline_release::ancestors::{Mark, mark};
use ridgeline_release::{Manifest, ancestors_name};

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

/// Notes the studio's own releases in the signing record. A read-only key folder stops no rerun.
pub async fn record(publisher: &Publisher, own: Vec<Mark>) {
    if let Err(error) = publisher.record_releases(own).await {
        tracing::warn!("{error}, so a later key will not vouch for this release");
    }
}

/// Vouches for those under a new key. It comes before their names are signed again, after which players update.
/// A failure must not keep those offline.
pub async fn vouch(publisher: &Publisher) {
    let why = match publisher.vouch_for_releases().await.as_deref() {
        Ok([]) => return,
        Ok(left @ [first, ..]) => format!(
            "it cannot publish {} names such as {first}. That needs a key for the whole publisher, and a name \
             that is not retired and has no other content",
            left.len()
        ),
        Err(error) => error.to_string(),
    };
    tracing::warn!(
        "this key does not vouch for every earlier release, so some players may get today's defaults in \
         their `once` files: {why}"
    );
}

/// How many of the `marks` [after](marks_after) `base` this machine can vouch for. A valid key shows nothing,
/// since it may be stolen, and a thief can give one of the studio's releases a list.
pub async fn count_own(marks: &[Mark], base: &Release, publisher: &Publisher) -> Result<usize> {
    if marks.is_empty() {
        return Ok(0);
    }
    let Ok(record) = publisher.vouched().await else { return Ok(0) };
    let is_own = |binding| record.grounds(binding) == Some(Grounds::Own);
    let list = publisher.registry().look_up(&[ancestors_name(base.name())?]).await;
    let list = list.map_err(crate::registry::failed)?;
    Ok(match &list[..] {
        _ if !is_own(base.binding()) => 0,
        [NameState::Bound(list)] if is_own(list) => marks.len(),
        _ => 1,
    })
}
