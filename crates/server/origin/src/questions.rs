//! What a command must know of retired content before it deletes that or brings it back.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;

use ridgeline_durable::if_present;
use ridgeline_proof::{Hash, Kind, Label, Name};
use ridgeline_upload::limits::{PIECE_BYTES, SOUGHT_NAMES_MAX};
use ridgeline_upload::{Layout, Need, Offered, Ranges, Refused, Reply, Success};

use crate::Replica;
use crate::limits::{LISTED_FILES_MAX, LISTED_TREES_MAX};
use crate::session::{check_count, disk, invalid};
use crate::store::{Purpose, TreeRow};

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

/// A page of the files in a publisher's unfinished uploads, and in the trees whose names a restore took.
pub async fn unfinished(replica: &Replica, publisher: Label, after: Option<Hash>) -> Reply {
    if after.is_none() {
        replica.catch_up().await?;
    }
    let read = move |replica: &Replica| {
        let batch = replica.store.summary().review_after(after, LISTED_TREES_MAX);
        let roots = Vec::from_iter(batch.into_iter().map(|(root, _)| root));
        let (mut files, mut next) = (Vec::new(), None);
        for (root, row) in roots.iter().zip(replica.store.rows(&roots)?) {
            if row
                .is_some_and(|it| it.publisher == publisher && it.purpose() == Purpose::Unfinished)
                && let Some(tree) = replica.store.describe(root)?
            {
                files.extend(
                    tree.header.layout.runs().iter().map(|it| (it.name.clone(), it.digest)),
                );
            }
            next = Some(*root);
            if files.len() >= LISTED_FILES_MAX {
                break;
            }
        }
        Ok(Success::Files { files, next })
    };
    replica.blocking(read).await.map_err(disk)
}

/// A piece of the file of lost changes, from `offset` on.
pub async fn lost_changes(replica: &Replica, era: u64, offset: u64) -> Reply {
    let path = crate::restores::lost_changes_file(replica, era).await?;
    piece_of_file(replica, path, offset).await
}

/// A piece of one of the origin's files, from `offset` on. An absent file is empty.
pub async fn piece_of_file(replica: &Replica, path: PathBuf, offset: u64) -> Reply {
    let read = move |_: &Replica| {
        let mut piece = Vec::new();
        if let Some(mut file) = if_present(File::open(path))? {
            file.seek(SeekFrom::Start(offset))?;
            file.take(PIECE_BYTES as u64).read_to_end(&mut piece)?;
        }
        Ok(Success::Bytes(piece))
    };
    replica.blocking(read).await.map_err(disk)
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
