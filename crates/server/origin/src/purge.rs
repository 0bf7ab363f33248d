//! Erases the copies of purged content that the catalogue does not lead to, and says what is left.
//!
//! A file may have been packed once more beside other files, while its name kept an earlier tree. Such a copy is
//! known by its digest. But an unfinished upload may have any part of the file, in any form. So a purge does not look
//! into uploads. It outlasts all of the publisher's that began before it: it deletes those that have
//! no link, and waits for the others to commit or die.
//!
//! The collector does the erasing, so it races no commit, and a leaf that a live or held name is bound to is never touched.

use std::collections::HashSet;
use std::io;

use ridgeline_proof::{Hash, Label, Name, Time, UploadId};
use ridgeline_upload::limits::PURGED_MAX;
use ridgeline_upload::{Kept, Layout, Purged, Ranges, Reply, Success};

use crate::Replica;
use crate::limits::{LISTED_TREES_MAX, REVIEW_BATCH, UPLOAD_SILENCE_MAX};
use crate::session::{disk, invalid};
use crate::store::{Edit, Pin, TreeRow, Urgency};

/// What an operator's link has begun. The command asks on it until nothing is left.
#[derive(Default)]
pub struct Purge {
    /// The publisher, and its uploads that may have some of the content.
    earlier: Option<(Label, HashSet<UploadId>)>,
    /// Those that had a link before the index caught up. A commit of any other has been read.
    linked: HashSet<UploadId>,
}

impl Purge {
    /// Purges one page of a publisher's trees.
    pub async fn page(
        &mut self,
        replica: &Replica,
        publisher: Label,
        purged: Purged,
        after: Option<Hash>,
    ) -> Reply {
        if purged.files.len().max(purged.folders.len()).max(purged.file_names.len()) > PURGED_MAX {
            return Err(invalid(format_args!("a purge may name {PURGED_MAX} files")));
        }
        if after.is_none() {
            self.linked = linked(replica, &publisher).collect();
            replica.blocking(Replica::make_room_to_erase).await.map_err(disk)?;
            replica.catch_up().await?;
        }
        replica.until_compared().await?;
        let is_settled = after.is_some() || replica.under_way.settles(&publisher).await;
        let mut purge = std::mem::take(self);
        let page = move |replica: &Replica| {
            let (why, next) = purge.mark_page(replica, publisher, &Content::new(purged), after)?;
            let mut why = why.max((!is_settled).then_some(Kept::Erasing));
            if next.is_none() && !replica.store.finish_freeing()? {
                why = why.max(Some(Kept::Disk));
            }
            Ok((purge, Success::Kept { why, next }))
        };
        let reply;
        (*self, reply) = replica.blocking(page).await.map_err(disk)?;
        Ok(reply)
    }

    /// Hands what a page of trees may have of the content to the collector. Says why any may be left, and where the
    /// page ends. Blocks.
    fn mark_page(
        &mut self,
        replica: &Replica,
        publisher: Label,
        content: &Content,
        after: Option<Hash>,
    ) -> io::Result<(Option<Kept>, Option<Hash>)> {
        // A peer may have sent the bytes just before it erased them. This look comes first, so that a
        // tree which arrives meanwhile is among those below.
        let fetching = Vec::from_iter(replica.fetching.lock().iter().copied());
        let may_bring = |row: &TreeRow| row.publisher == publisher && !row.leaves.are_all_bound();
        let mut why =
            replica.store.rows(&fetching)?.iter().flatten().any(may_bring).then_some(Kept::Erasing);
        self.linked.extend(linked(replica, &publisher));
        let earlier = match self.earlier.take().filter(|(whose, _)| *whose == publisher) {
            Some((_, earlier)) => earlier,
            None => unfinished(replica, &publisher, self.linked.clone())?,
        };

        let roots = replica.store.summary().unbound_after(&publisher, after, LISTED_TREES_MAX);
        let next = roots.last().copied().filter(|_| roots.len() == LISTED_TREES_MAX);
        let mut changes = Vec::new();
        let mut settled = Vec::new();
        for (&root, row) in roots.iter().zip(replica.store.rows(&roots)?) {
            let Some(row) = row else { continue };
            let Some(copy) = &row.stored else { continue };
            let located = replica.store.header_of(&root, copy)?;
            let layout = located.as_ref().map(|located| &located.header.layout);
            if layout.is_none() {
                replica.suspects.report(root);
            }
            let (disputes, open) = replica
                .store
                .read(|index| Ok((index.disputes(&root)?, index.not_aborted(&row.pins)?)))?;
            let mut marked = row.clone();
            let mut kept = content.mark(&mut marked, layout);
            if disputes.is_empty() {
                let is_linked = open.iter().any(|pin| self.linked.contains(&pin.upload));
                kept =
                    kept.max(outlast(&mut marked, |pin| earlier.contains(&pin.upload), is_linked));
            }
            why = why.max(kept);
            settled.extend(disputes.into_iter().filter(|it| content.has(&it.name, it.digest)));
            if marked != row {
                changes.push((root, row, Some(marked)));
            }
        }
        self.earlier = Some((publisher, earlier));
        if !changes.is_empty() || !settled.is_empty() {
            // A row that has changed meanwhile is looked at again, since the answer is that bytes are left.
            let replace = crate::collector::replace;
            replica.store.change(move |edit: &mut Edit| {
                settled.iter().try_for_each(|dispute| edit.settle(dispute))?;
                changes.into_iter().try_for_each(|change| replace(edit, change))
            })?;
        }
        Ok((why, next))
    }
}

/// The uploads that may yet commit. A link that is kept for later still names its last one.
fn linked(replica: &Replica, publisher: &Label) -> impl Iterator<Item = UploadId> + use<> {
    let (uploads, now) = (replica.under_way.uploads(publisher), Time::now());
    uploads
        .into_iter()
        .filter(move |(_, asked)| now < *asked + UPLOAD_SILENCE_MAX)
        .map(|(id, _)| id)
}

/// Adds to `uploads` those that pin bytes of the publisher which no name has. Blocks.
fn unfinished(
    replica: &Replica,
    publisher: &Label,
    mut uploads: HashSet<UploadId>,
) -> io::Result<HashSet<UploadId>> {
    let roots = replica.store.summary().unbound_after(publisher, None, usize::MAX);
    for roots in roots.chunks(REVIEW_BATCH) {
        let rows = replica.store.rows(roots)?;
        uploads.extend(rows.iter().flatten().flat_map(|row| &row.pins).map(|pin| pin.upload));
    }
    Ok(uploads)
}

/// Gives up what earlier uploads have left unbound in a row, unless it `is_linked` to one that may yet commit it.
/// Says why some of that is still there.
fn outlast(row: &mut TreeRow, is_earlier: impl Fn(&Pin) -> bool, is_linked: bool) -> Option<Kept> {
    if row.spared {
        // It may be an upload's, or the only copy of a name that a restore took.
        return (row.leaves.count == 0).then_some(Kept::Spared);
    }
    let has_unclaimed = !row.to_erase().is_empty() && row.leaves.urgency != Urgency::Soon;
    if !row.pins.iter().any(is_earlier) || row.is_needed() && !has_unclaimed {
        return None;
    }
    if !is_linked {
        row.dropped = !row.is_needed();
        row.leaves.urgency = Urgency::Now;
    }
    Some(Kept::Erasing)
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
        for (run, leaves) in layout.placed_runs() {
            let is_named = self.names(&run.name, run.digest);
            if !self.has(&run.name, run.digest) || run.length == 0 || !unbound.touch(leaves.clone())
            {
                continue;
            }
            let is_spared =
                row.spared || row.is_needed() && row.leaves.doubted.touch(leaves.clone());
            match is_spared && !is_named {
                true => why = Some(Kept::Spared),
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
            (spared(), vec![("/a/leak", "other")], None, false, 0..0),
        ];
        for (mut row, files, why, is_dropped, ended) in cases {
            assert_eq!(content.mark(&mut row, Some(&layout(&files))), why, "{files:?}");
            assert_eq!((row.dropped, row.leaves.ended), (is_dropped, ended.into()), "{files:?}");
        }
        assert_eq!(content.mark(&mut spared(), None), Some(Kept::Unreadable));
    }

    #[test]
    fn a_purge_outlasts_earlier_uploads_and_aborts_none_that_has_a_link() {
        let pinned =
            |row| TreeRow { pins: vec![Pin { upload: UploadId([1; 16]), key: None }], ..row };
        let mut half_bound = first_is_live();
        half_bound.leaves.count = 2;
        half_bound.leaves.end_unclaimed();
        let erasing = Some(Kept::Erasing);
        // The row, whether its upload is earlier and has a link, then the answer and whether it is given up.
        let cases = [
            (unfinished(), true, false, erasing, true),
            (unfinished(), true, true, erasing, false),
            (unfinished(), false, false, None, false),
            (half_bound.clone(), true, false, erasing, true),
            (half_bound, true, true, erasing, false),
            (first_is_live(), true, false, None, false),
            (second_is_doubted(), true, false, None, false),
            (spared(), true, false, Some(Kept::Spared), false),
        ];
        for (number, (row, is_earlier, is_linked, why, is_given_up)) in
            cases.into_iter().enumerate()
        {
            let mut marked = pinned(row.clone());
            assert_eq!(outlast(&mut marked, |_| is_earlier, is_linked), why, "{number}");
            assert_eq!(marked != pinned(row), is_given_up, "{number}");
        }
    }
}
