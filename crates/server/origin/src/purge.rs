//! Finds the copies of purged content that the catalogue does not lead to, and says what is left.
//!
//! A file may also be in an unfinished upload, or have been packed once more beside other files
//! while its name kept an earlier tree. Only the operator's word tells such a copy from an upload
//! that is under way, or from one whose name a restore took. The collector does the erasing, so it
//! races no commit, and a leaf that a live or held name is bound to is never touched.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::{Hash, Label, Name};
use ridgeline_upload::limits::PURGED_MAX;
use ridgeline_upload::{Kept, Layout, Purged, Ranges, Reply, Success};
use tokio::sync::{OwnedRwLockReadGuard, RwLock};
use tokio::time::timeout;

use crate::Replica;
use crate::limits::{IN_HAND_TIME_MAX, LISTED_TREES_MAX};
use crate::remnants::nameless_leaves;
use crate::session::{disk, invalid};
use crate::store::{Edit, TreeRow};

/// Trees that are being made or fetched have stored bytes in hand, and no row yet. Each holds its publisher's
/// lock to read, so that a purge can wait for those.
#[derive(Default)]
pub struct InHand(Mutex<HashMap<Label, Arc<RwLock<()>>>>);

impl InHand {
    /// Call it before any stored byte is read, and drop the guard once the tree is listed or given up.
    pub async fn enter(&self, publisher: &Label) -> OwnedRwLockReadGuard<()> {
        self.lock_of(publisher).read_owned().await
    }

    /// Whether all that are under way have ended in time.
    async fn settles(&self, publisher: &Label) -> bool {
        timeout(IN_HAND_TIME_MAX, self.lock_of(publisher).write_owned()).await.is_ok()
    }

    fn lock_of(&self, publisher: &Label) -> Arc<RwLock<()>> {
        self.0.lock().entry(publisher.clone()).or_default().clone()
    }
}

/// Purges one page of a publisher's trees.
pub async fn page(
    replica: &Replica,
    publisher: Label,
    purged: Purged,
    after: Option<Hash>,
) -> Reply {
    if purged.files.len().max(purged.folders.len()).max(purged.file_names.len()) > PURGED_MAX {
        return Err(invalid(format_args!("a purge may name {PURGED_MAX} files")));
    }
    if after.is_none() {
        replica.blocking(Replica::make_room_to_erase).await.map_err(disk)?;
        replica.catch_up().await?;
    }
    replica.until_compared().await?;
    let is_settled = after.is_some() || replica.in_hand.settles(&publisher).await;
    let purge = move |replica: &Replica| {
        // A peer may have sent the bytes just before it erased them. This look comes first, so that a
        // tree which arrives meanwhile is among those below.
        let fetching = Vec::from_iter(replica.fetching.lock().iter().copied());
        let may_bring = |row: &TreeRow| row.publisher == publisher && !row.leaves.are_all_bound();
        let is_arriving = replica.store.rows(&fetching)?.iter().flatten().any(may_bring);
        let roots = replica.store.summary().unbound_after(&publisher, after, LISTED_TREES_MAX);
        let next = roots.last().copied().filter(|_| roots.len() == LISTED_TREES_MAX);
        let mut why = mark(replica, &roots, &Content::new(purged))?;
        if is_arriving || !is_settled {
            why = why.max(Some(Kept::Erasing));
        }
        if next.is_none() && !replica.store.finish_freeing()? {
            why = why.max(Some(Kept::Disk));
        }
        Ok(Success::Kept { why, next })
    };
    replica.blocking(purge).await.map_err(disk)
}

/// Hands what these trees have of the content to the collector. Blocks.
fn mark(replica: &Replica, roots: &[Hash], content: &Content) -> io::Result<Option<Kept>> {
    let mut why = None;
    let mut changes = Vec::new();
    let mut settled = Vec::new();
    let rows = replica.store.rows(roots)?;
    let mut traces = HashSet::new();
    if rows.iter().flatten().any(|row| row.leaves.count == 0) {
        traces = replica.store.read(|index| index.traces_of(&content.digests))?;
    }
    for (&root, row) in roots.iter().zip(rows) {
        let Some(row) = row else { continue };
        let Some(copy) = &row.stored else { continue };
        let located = replica.store.header_of(&root, copy)?;
        let layout = located.as_ref().map(|located| &located.header.layout);
        if layout.is_none() {
            replica.suspects.report(root);
        }
        let disputes = replica.store.read(|index| index.disputes(&root))?;
        settled.extend(
            disputes.into_iter().filter(|dispute| content.has(&dispute.name, dispute.digest)),
        );
        let mut marked = row.clone();
        if let Some(upload) = located.as_ref().filter(|_| row.leaves.count == 0) {
            let remnants = nameless_leaves(&replica.store, upload, &traces);
            marked.leaves.ended = marked.leaves.ended.union(&remnants);
        }
        why = why.max(content.mark(&mut marked, layout));
        if marked != row {
            changes.push((root, row, Some(marked)));
        }
    }
    if !changes.is_empty() || !settled.is_empty() {
        // A row that has changed meanwhile is looked at again, since the answer is that bytes are left.
        let replace = crate::collector::replace;
        replica.store.change(move |edit: &mut Edit| {
            settled.iter().try_for_each(|dispute| edit.settle(dispute))?;
            changes.into_iter().try_for_each(|change| replace(edit, change))
        })?;
    }
    Ok(why)
}

/// What is purged.
struct Content {
    digests: HashSet<Hash>,
    files: HashSet<(Name, Hash)>,
    folders: HashSet<Name>,
    file_names: HashSet<String>,
}

impl Content {
    fn new(purged: Purged) -> Self {
        Self {
            digests: purged.files.iter().map(|(_, digest)| *digest).collect(),
            files: purged.files.into_iter().collect(),
            folders: purged.folders.into_iter().collect(),
            file_names: purged.file_names.into_iter().collect(),
        }
    }

    /// Whether this file is purged, or is a copy of one that is.
    fn has(&self, name: &Name, digest: Hash) -> bool {
        self.digests.contains(&digest) || self.names(name, digest)
    }

    /// Whether the operator has named this very file, and not only its bytes.
    fn names(&self, name: &Name, digest: Hash) -> bool {
        self.files.contains(&(name.clone(), digest))
            || name.folders().any(|folder| self.folders.contains(&folder))
            || name
                .as_str()
                .rsplit_once('/')
                .is_some_and(|(_, last)| self.file_names.contains(last))
    }

    /// Marks in a row what must go of its copy, and says why any of the content is still there.
    /// `layout` is `None` if the header does not read.
    fn mark(&self, row: &mut TreeRow, layout: Option<&Layout>) -> Option<Kept> {
        let is_upload = !row.is_needed() && !row.spared;
        let Some(layout) = layout else {
            row.dropped |= is_upload;
            return Some(if row.dropped { Kept::Erasing } else { Kept::Unreadable });
        };
        let gaps = &row.stored.as_ref()?.gaps;
        let unbound =
            Ranges::from(0..layout.leaves() as u32).without(gaps).without(&row.leaves.bound());
        let mut why = None;
        let mut doomed = Vec::new();
        let mut spared = Vec::new();
        for (run, leaves) in layout.placed_runs() {
            let is_named = self.names(&run.name, run.digest);
            let is_remnant = row.leaves.count == 0 && row.leaves.ended.touch(leaves.clone());
            let is_copy = is_remnant || self.has(&run.name, run.digest);
            if !is_copy || run.length == 0 || !unbound.touch(leaves.clone()) {
                continue;
            }
            let is_spared =
                row.spared || row.is_needed() && row.leaves.doubted.touch(leaves.clone());
            match is_spared && !is_named {
                true => {
                    why = Some(Kept::Spared);
                    spared.push(leaves);
                }
                false => doomed.push(leaves),
            }
        }
        let doomed = Ranges::from_iter(doomed);
        if doomed.is_empty() {
            return why;
        }
        if is_upload || !row.is_needed() && doomed.cover(&unbound) {
            row.dropped = true;
            row.spared = false;
            return Some(Kept::Erasing);
        }
        // A remnant's mark would now have it erased too.
        row.leaves.ended = row.leaves.ended.without(&Ranges::from_iter(spared));
        row.leaves.purge(&doomed);
        why.max(Some(Kept::Erasing))
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Kind;
    use ridgeline_proof::testing::{label, name};

    use ridgeline_upload::Run;

    use super::*;
    use crate::store::{Fate, Placement};

    /// One leaf for each file, which has the digest of the given text.
    fn layout(files: &[(&str, &str)]) -> Layout {
        let run = |(path, text): &(&str, &str)| Run {
            name: name(path),
            kind: Kind::File,
            length: 1,
            digest: Hash::of(text.as_bytes()),
            first: 0,
            count: 1,
        };
        Vec::from_iter(files.iter().map(run)).try_into().unwrap()
    }

    fn unfinished() -> TreeRow {
        TreeRow { stored: Some(Placement::sample()), ..TreeRow::new(label("a")) }
    }

    fn spared() -> TreeRow {
        TreeRow { spared: true, ..unfinished() }
    }

    fn spared_remnant() -> TreeRow {
        let mut row = spared();
        row.leaves.ended = (0..1).into();
        row
    }

    fn first_is_live() -> TreeRow {
        let mut row = TreeRow { names: 1, ..unfinished() };
        row.leaves.set(&(0..1).into(), Fate::Live);
        row
    }

    fn second_is_doubted() -> TreeRow {
        let mut row = first_is_live();
        row.leaves.set(&(1..2).into(), Fate::Doubted);
        row
    }

    #[test]
    fn a_purge_takes_every_unbound_copy_and_nothing_that_another_name_may_need() {
        let content = Content::new(Purged {
            files: vec![(name("/a/leak"), Hash::of(b"leak"))],
            folders: vec![name("/a/parts")],
            file_names: vec!["delta-1".into()],
        });
        let leak = ("/a/leak", "leak");
        let copy = ("/a/copy", "leak");
        let other = ("/a/other", "other");
        let erasing = Some(Kept::Erasing);
        // The row and its files, then the answer, whether the tree is dropped, and the ended leaves.
        let cases = [
            (unfinished(), vec![other], None, false, 0..0),
            (unfinished(), vec![other, copy], erasing, true, 0..0),
            (unfinished(), vec![("/a/parts/block", "block")], erasing, true, 0..0),
            (unfinished(), vec![("/a/next/delta-1", "delta")], erasing, true, 0..0),
            (first_is_live(), vec![other, leak], erasing, false, 1..2),
            (first_is_live(), vec![copy, leak], erasing, false, 1..2),
            (first_is_live(), vec![leak, other], None, false, 0..0),
            (second_is_doubted(), vec![other, leak], erasing, false, 1..2),
            (second_is_doubted(), vec![other, copy], Some(Kept::Spared), false, 0..0),
            (spared(), vec![leak], erasing, true, 0..0),
            (spared(), vec![other, leak], erasing, false, 1..2),
            (spared(), vec![copy, leak], Some(Kept::Spared), false, 1..2),
            (spared_remnant(), vec![other, leak], Some(Kept::Spared), false, 1..2),
            (spared(), vec![("/a/leak", "other")], None, false, 0..0),
        ];
        for (mut row, files, why, is_dropped, ended) in cases {
            assert_eq!(content.mark(&mut row, Some(&layout(&files))), why, "{files:?}");
            assert_eq!((row.dropped, row.leaves.ended), (is_dropped, ended.into()), "{files:?}");
        }
        assert_eq!(content.mark(&mut spared(), None), Some(Kept::Unreadable));
    }
}
