//! Lets an upload count on trees that were here before it.
//!
//! A receipt says that the bytes are good now, and any stored byte may have rotted. So an upload
//! pins only what was hashed for it: a tree that it brought, or one that is read back here.

use std::collections::HashSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_proof::{GrantedKey, Hash};
use ridgeline_upload::limits::TREE_BYTES_MAX;
use ridgeline_upload::{Layout, Refused};

use crate::Replica;
use crate::limits::{INTAKE_BYTES_PER_PUBLISHER_MAX, PINS_MAX};
use crate::session::disk;
use crate::store::{Pin, TreeRow, Wants};

/// Gives the row of each root of which the key's publisher has a good copy here, which `pin` then
/// keeps. The copy may have gaps. With no pin nothing is promised, so the index's word is taken.
pub async fn pin_those_here(
    replica: &Replica,
    key: &GrantedKey,
    roots: &[Hash],
    pin: Option<(Pin, Wants)>,
) -> Result<Vec<Option<TreeRow>>, Refused> {
    let is_ours = |row: &TreeRow| row.intact().is_some() && row.publisher == *key.publisher();
    let is_kept = |row: &TreeRow| pin.is_none_or(|(pin, _)| row.is_pinned_by(pin.upload));
    let mut rows = read_rows(replica, roots).await?;
    let mut unpinned = Vec::new();
    for (root, row) in roots.iter().zip(&rows) {
        match row.as_ref().filter(|row| is_ours(row) && !is_kept(row)) {
            Some(_) if !may_use(replica, key, *root).await? => {}
            Some(row) if row.pins.len() >= PINS_MAX => return Err(Refused::TooManyUnfinished),
            Some(_) => unpinned.push(*root),
            None => {}
        }
    }
    if let Some((pin, wants)) = pin.filter(|_| !unpinned.is_empty()) {
        read_all_back(replica, key, unpinned.clone()).await?;
        replica
            .blocking(move |replica| replica.store.pin(unpinned, pin, wants))
            .await
            .map_err(disk)?;
        rows = read_rows(replica, roots).await?;
    }
    Ok(rows.into_iter().map(|row| row.filter(|row| is_ours(row) && is_kept(row))).collect())
}

/// The same for a question about names that are bound already. Their trees need no pin, and one would
/// keep their ended neighbours from being erased.
pub async fn check_those_here(
    replica: &Replica,
    key: &GrantedKey,
    roots: &[Hash],
) -> Result<Vec<Option<TreeRow>>, Refused> {
    let mut readable = HashSet::new();
    for (root, row) in roots.iter().zip(pin_those_here(replica, key, roots, None).await?) {
        if row.is_some() && may_use(replica, key, *root).await? {
            readable.insert(*root);
        }
    }
    read_all_back(replica, key, readable.iter().copied().collect()).await?;
    let rows = roots.iter().zip(pin_those_here(replica, key, roots, None).await?);
    Ok(rows.map(|(root, row)| row.filter(|_| readable.contains(root))).collect())
}

async fn read_all_back(
    replica: &Replica,
    key: &GrantedKey,
    roots: Vec<Hash>,
) -> Result<(), Refused> {
    let checks = stream::iter(roots).map(|root| read_back(replica, key, root));
    checks.buffer_unordered(INTAKE_BYTES_PER_PUBLISHER_MAX / TREE_BYTES_MAX).try_collect().await
}

/// A key for a folder may keep only trees that have a file of that folder.
/// A header that does not read is left for the next check to find.
async fn may_use(replica: &Replica, key: &GrantedKey, root: Hash) -> Result<bool, Refused> {
    if key.folder().is_none() {
        return Ok(true);
    }
    let tree =
        replica.blocking(move |replica| replica.store.describe(&root)).await.map_err(disk)?;
    Ok(tree.is_none_or(|tree| has_file_of(&tree.header.layout, key)))
}

pub fn has_file_of(layout: &Layout, key: &GrantedKey) -> bool {
    layout.runs().iter().any(|run| key.may_sign(&run.name))
}

pub async fn read_rows(replica: &Replica, roots: &[Hash]) -> Result<Vec<Option<TreeRow>>, Refused> {
    let roots = roots.to_vec();
    replica.blocking(move |replica| replica.store.rows(&roots)).await.map_err(disk)
}

/// A bad copy is marked as damaged, and so no longer counts as here.
async fn read_back(replica: &Replica, key: &GrantedKey, root: Hash) -> Result<(), Refused> {
    let room = replica.intake.admit(key, TREE_BYTES_MAX).await;
    let check = move |replica: &Replica| {
        let _room = room;
        replica.recheck(&root).inspect(|()| replica.store.note_progress())
    };
    replica.blocking(check).await.map_err(disk)
}
