//! Follows the bytes of an ended name into the unfinished uploads that share them.
//!
//! Such a file has another name and digest, so once the name's tree is gone nothing leads to it. Its
//! leaves are therefore marked as ended in the same commit. The mark erases nothing by itself, and a
//! commit of the upload clears it. It tells a [purge](crate::purge) that the upload must go.

use std::collections::BTreeSet;
use std::io;

use ridgeline_proof::Hash;
use ridgeline_upload::Ranges;

use crate::store::{Coverage, Edit, Extent, Indexed, Purpose, Store, TreeRow};

/// A root, with its row before and after.
type Change = (Hash, TreeRow, Option<TreeRow>);

/// The leaves of each tree that keep such bytes.
pub struct Remnants(Vec<(Hash, Ranges)>);

impl Remnants {
    /// What the collector's `changes` would leave behind. Blocks.
    pub fn of(store: &Store, changes: &[Change]) -> io::Result<Self> {
        let ended = Vec::from_iter(changes.iter().filter(|(_, row, _)| row.leaves.count > 0));
        let nameless = nameless_bytes(store, &ended);
        let mut remnants = Vec::new();
        if nameless.iter().next().is_none() {
            return Ok(Self(remnants));
        }
        let is_nameless = |extent| nameless.parts(extent).any(|(_, [users])| users > 0);
        for publisher in BTreeSet::from_iter(ended.iter().map(|(_, row, _)| &row.publisher)) {
            let roots = store.summary().unbound_after(publisher, None, usize::MAX);
            for root in roots {
                let row = store.read(|index| index.tree(&root))?;
                let copy = row.filter(|row| row.leaves.count == 0).and_then(|row| row.stored);
                if let Some(copy) = copy.filter(|copy| copy.extents().any(is_nameless))
                    && let Some(located) = store.header_of(&root, &copy)?
                {
                    remnants.push((root, located.leaves_in(is_nameless)));
                }
            }
        }
        Ok(Self(remnants))
    }

    /// Marks them, but not in a tree that has been committed meanwhile.
    pub fn mark(self, edit: &mut Edit) -> Indexed<()> {
        for (root, leaves) in self.0 {
            edit.update(root, |row| {
                if let Some(row) = row.as_mut().filter(|row| row.leaves.count == 0) {
                    row.leaves.ended = row.leaves.ended.union(&leaves);
                }
            })?;
        }
        Ok(())
    }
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
