//! Follows the bytes of an ended name into the unfinished uploads that share them, or have a copy.
//!
//! Such a file has another name and digest, so once the name's tree is gone nothing leads to it. Its
//! leaves are therefore marked as ended in the same commit. The mark erases nothing by itself, and a
//! commit of the upload clears it. It tells a [purge](crate::purge) that the upload must go.
//!
//! That misses an upload which comes later, or has none of the bytes among its hooks. So the fingerprints
//! of what is erased are kept for a while, and a purge compares every upload with those *traces*.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::sync::LazyLock;

use ridgeline_proof::{Hash, Label};
use ridgeline_upload::limits::CHUNK_BYTES_MAX;
use ridgeline_upload::{Chunk, Fingerprint, Ranges, RunSketch};

use crate::limits::{TRACES_BYTES_MAX, TRACES_ROOM_FACTOR};
use crate::store::{
    Coverage, Edit, Extent, Indexed, Located, Placement, Purpose, Store, TreeRow, bounds,
    trace_bytes,
};

/// A root, with its row before and after.
type Change = (Hash, TreeRow, Option<TreeRow>);

/// A file's digest, and its chunks in one tree.
type Trace = (Hash, RunSketch);

/// What long stretches of one byte are cut into. Unrelated files have them, and they tell nothing of any.
static PADDING: LazyLock<HashSet<Fingerprint>> = LazyLock::new(|| {
    let mut chunks = Vec::new();
    for byte in 0..=u8::MAX {
        Chunk::cut(&vec![byte; CHUNK_BYTES_MAX], false, &mut chunks);
    }
    chunks.iter().map(|chunk| chunk.id).collect()
});

/// What is left of erased files.
pub struct Remnants {
    /// The leaves of each tree that keep such bytes.
    leaves: Vec<(Hash, Ranges)>,
    traces: Vec<Trace>,
}

impl Remnants {
    /// What the collector's `changes` would leave behind. Blocks.
    pub fn of(store: &Store, changes: &[Change]) -> io::Result<Self> {
        let ended = Vec::from_iter(changes.iter().filter(|(_, row, _)| row.leaves.count > 0));
        let nameless = nameless_bytes(store, &ended);
        let mut remnants = Vec::new();
        let mut traces = Vec::new();
        for change @ (_, row, _) in &ended {
            let erased = erased_by(store, change);
            remnants.extend(copies_of(store, &row.publisher, &erased)?);
            traces.extend(erased.into_iter().filter(|(_, run)| !run.chunks.is_empty()));
        }
        keep_what_fits(&mut traces, store.free_bytes().unwrap_or(0));
        if nameless.iter().next().is_none() {
            return Ok(Self { leaves: remnants, traces });
        }
        let is_nameless = |extent| nameless.parts(extent).any(|(_, [users])| users > 0);
        for publisher in BTreeSet::from_iter(ended.iter().map(|(_, row, _)| &row.publisher)) {
            let roots = store.summary().unbound_after(publisher, None, usize::MAX);
            for root in roots {
                let copy = uncommitted_copy(store, &root)?;
                if let Some(copy) = copy.filter(|copy| copy.extents().any(is_nameless))
                    && let Some(located) = store.header_of(&root, &copy)?
                {
                    remnants.push((root, located.leaves_in(is_nameless)));
                }
            }
        }
        Ok(Self { leaves: remnants, traces })
    }

    /// Marks them, but not in a tree that has been committed meanwhile.
    pub fn mark(self, edit: &mut Edit) -> Indexed<()> {
        for (digest, run) in self.traces {
            let chunks = Vec::from_iter(run.chunks.iter().map(|chunk| chunk.id));
            edit.trace(digest, &chunks, TRACES_BYTES_MAX)?;
        }
        for (root, leaves) in self.leaves {
            edit.update(root, |row| {
                if let Some(row) = row.as_mut().filter(|row| row.leaves.count == 0) {
                    row.leaves.ended = row.leaves.ended.union(&leaves);
                }
            })?;
        }
        Ok(())
    }
}

/// The commit that has the traces also frees the room, so they must not fail it on a full disk.
fn keep_what_fits(traces: &mut Vec<Trace>, free_bytes: u64) {
    let mut room = free_bytes / TRACES_ROOM_FACTOR;
    traces.retain(|(_, run)| {
        let left = room.checked_sub(trace_bytes(run.chunks.len()));
        room = left.unwrap_or(room);
        left.is_some()
    });
}

/// The files that a change erases. A tree whose header does not read must go all the same.
fn erased_by(store: &Store, (root, before, after): &Change) -> Vec<Trace> {
    let Some(copy) = &before.stored else { return Vec::new() };
    let Ok(Some(Located { header, .. })) = store.header_of(root, copy) else { return Vec::new() };
    let erased = match after.as_ref().and_then(|row| row.stored.as_ref()) {
        Some(left) => left.gaps.without(&copy.gaps),
        None => Ranges::from(0..before.leaves.count).without(&copy.gaps),
    };
    let runs = header.layout.placed_runs().zip(header.sketch.runs());
    let runs = runs.filter(|((_, leaves), _)| erased.touch(leaves.clone()));
    runs.map(|((run, _), sketch)| (run.digest, sketch.clone())).collect()
}

/// The leaves of uploads that have stored anew some chunks which are erased. An upload does that
/// if its key may not borrow them, or if both arrived at once. It is found as a lender would be, by its hooks.
fn copies_of(
    store: &Store,
    publisher: &Label,
    erased: &[Trace],
) -> io::Result<Vec<(Hash, Ranges)>> {
    if store.summary().usage_of(publisher).unfinished_trees <= 0 {
        return Ok(Vec::new());
    }
    let mut ids = HashSet::new();
    for (_, run) in erased.iter().filter(|(_, run)| run.bytes > 0) {
        ids.insert(run.id);
        ids.extend(run.chunks.iter().map(|chunk| chunk.id));
    }

    let mut copies = Vec::new();
    for root in store.read(|index| index.all_hooked(publisher, &ids))? {
        if let Some(copy) = uncommitted_copy(store, &root)?
            && let Some(upload) = store.header_of(&root, &copy)?
        {
            copies.push((root, nameless_leaves(store, &upload, &ids)));
        }
    }
    Ok(copies)
}

fn uncommitted_copy(store: &Store, root: &Hash) -> io::Result<Option<Placement>> {
    let row = store.read(|index| index.tree(root))?;
    Ok(row.filter(|row| row.leaves.count == 0).and_then(|row| row.stored))
}

/// The leaves that have any of these pieces other than padding, in bytes that no live or held name uses.
pub fn nameless_leaves(store: &Store, tree: &Located, ids: &HashSet<Fingerprint>) -> Ranges {
    let is_nameless = |(_, extent)| {
        store
            .summary()
            .users_of(extent)
            .any(|(_, users)| users[Purpose::Live as usize] + users[Purpose::Held as usize] == 0)
    };
    let pieces = tree.header.sketch.pieces();
    let alike = pieces.filter(|piece| ids.contains(&piece.id) && !PADDING.contains(&piece.id));
    let mut bytes = Ranges::default();
    for piece in alike.filter(|piece| tree.map.locate(piece.range.clone()).any(is_nameless)) {
        bytes = bytes.union(&piece.range.into());
    }
    let bounds = bounds(&tree.header.layout);
    let leaves = (0..).zip(bounds.windows(2)).filter(|(_, ends)| bytes.touch(ends[0]..ends[1]));
    leaves.map(|(leaf, _)| leaf..leaf + 1).collect()
}

/// The bytes that lose their last name by these changes, and that an unfinished upload keeps.
fn nameless_bytes(store: &Store, changes: &[&Change]) -> Coverage<1> {
    // For each byte, how many trees give it up: those that no name needs, and those that one does.
    let mut released = Coverage::<2>::default();
    for (_, before, after) in changes {
        let mut kept = Coverage::<1>::default();
        after.iter().flat_map(extents).for_each(|extent| kept.include(extent));
        for extent in extents(before).flat_map(|extent| kept.gaps(extent)) {
            released.add(extent, before.is_needed().into());
        }
    }
    let summary = store.summary();
    let mut nameless = Coverage::<1>::default();
    for (extent, [_, named]) in released.iter() {
        for (part, users) in summary.users_of(extent) {
            let count = |purpose: Purpose| users[purpose as usize];
            if count(Purpose::Unfinished) > 0
                && count(Purpose::Live) + count(Purpose::Held) <= named
            {
                nameless.include(part);
            }
        }
    }
    nameless
}

fn extents(row: &TreeRow) -> impl Iterator<Item = Extent> {
    row.stored.iter().flat_map(|copy| copy.extents())
}

#[cfg(test)]
mod tests {
    use ridgeline_upload::Chunk;

    use super::*;
    use crate::limits::{PURGE_ROOM_BYTES_MAX, REVIEW_BATCH};

    #[test]
    fn the_traces_of_a_large_purge_leave_a_full_disk_room_to_commit_it() {
        let id = Fingerprint::of(b"chunk");
        let run = RunSketch { id, bytes: 8 << 20, chunks: vec![Chunk { id, bytes: 1 << 14 }; 512] };
        let kept_with = |free_bytes| {
            let mut traces = vec![(Hash::of(b"file"), run.clone()); REVIEW_BATCH];
            keep_what_fits(&mut traces, free_bytes);
            traces.len() as u64
        };
        assert!(kept_with(PURGE_ROOM_BYTES_MAX) * trace_bytes(512) < PURGE_ROOM_BYTES_MAX / 4);
        assert_eq!(kept_with(1 << 30), REVIEW_BATCH as u64);
    }
}
