//! What a command must know of retired content before it deletes that or brings it back.

use ridgeline_proof::{Hash, Kind, Name};
use ridgeline_upload::limits::{PIECE_BYTES, SOUGHT_NAMES_MAX};
use ridgeline_upload::{Layout, Need, Offered, Ranges, Refused, Reply, Success};

use crate::Replica;
use crate::session::{check_count, disk, invalid};
use crate::store::TreeRow;

/// Which of any publisher's trees the index has no good copy of.
pub async fn lacking(replica: &Replica, trees: Vec<Offered>) -> Reply {
    check_count(trees.len())?;
    let roots = Vec::from_iter(trees.iter().map(|tree| tree.root));
    let rows = replica.blocking(move |replica| replica.store.rows(&roots)).await.map_err(disk)?;
    let needs = trees.iter().zip(rows).map(|(tree, row)| {
        let is_lacking = row.is_none_or(|row| !row.has(&row.leaves.bound()));
        is_lacking.then(|| Need::whole(tree.sketch.bytes()))
    });
    Ok(Success::Lacking(needs.collect()))
}

/// Which of these names this origin's group stores.
pub async fn keeps(replica: &Replica, names: Vec<Name>) -> Reply {
    if names.len() > SOUGHT_NAMES_MAX {
        return Err(invalid(format_args!("a request may have {SOUGHT_NAMES_MAX} names")));
    }
    let generation = replica.store.summary().generation;
    replica.catch_up().await?;
    let read = move |replica: &Replica| {
        replica
            .store
            .read(|index| names.iter().map(|name| Ok(index.name(name)?.is_some())).collect())
    };
    let kept = replica.blocking(read).await.map_err(disk)?;
    if replica.store.summary().generation != generation {
        return Err(Refused::Unavailable);
    }
    Ok(Success::Keeps(kept))
}

/// What the good copies in these rows lack.
pub fn gaps(rows: Vec<Option<TreeRow>>) -> Success {
    let gaps = |row: Option<TreeRow>| Some(row?.intact()?.gaps.clone());
    Success::Gaps(rows.into_iter().map(gaps).collect())
}

/// A piece of the manifest `name`, from `offset` on.
pub async fn manifest(replica: &Replica, name: Name, root: Hash, offset: u64) -> Reply {
    let read = move |replica: &Replica| {
        let tree = replica.store.describe(&root).map_err(disk)?;
        let piece = tree.and_then(|it| piece_of(&it.header.layout, &name, offset));
        let piece = piece.ok_or(Refused::Lacking(root))?;
        let wanted = Ranges::from_iter(std::iter::once(piece.start as u32..piece.end as u32));
        let checked = replica.good_bytes(&root, &wanted).map_err(disk)?;
        Ok(Success::Bytes(checked.ok_or(Refused::Lacking(root))?.payloads[piece].to_vec()))
    };
    replica.blocking(read).await
}

/// Where that piece is among a tree's payloads.
fn piece_of(layout: &Layout, name: &Name, offset: u64) -> Option<std::ops::Range<usize>> {
    let runs = layout.runs();
    let at = runs.iter().position(|run| run.name == *name && run.kind == Kind::Release)?;
    let skipped = usize::try_from(offset.checked_sub(runs[at].offset())?).ok()?;
    let left = runs[at].bytes().checked_sub(skipped).filter(|left| *left > 0)?;
    let start = runs[..at].iter().map(|run| run.bytes()).sum::<usize>() + skipped;
    Some(start..start + left.min(PIECE_BYTES))
}
