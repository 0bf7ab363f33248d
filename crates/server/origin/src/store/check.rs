//! Reads trees back from the disk, and marks those whose bytes no longer lead to their root.

use std::io;

use ridgeline_proof::{Hash, PayloadHash};
use ridgeline_upload::Ranges;

use super::Store;
use super::blocks::Blocks;
use super::coverage::Coverage;
use super::index::{Edit, Indexed};
use super::packs::unless_lost;
use super::record::{Located, bounds, span};
use super::row::Placement;

/// A tree whose header, and those payloads that were asked for, match its root.
pub struct Checked {
    /// The header.
    pub located: Located,
    /// All of the payloads' length. Only the leaves that were asked for are filled in.
    pub payloads: Blocks,
}

/// What a check found wrong.
pub(super) struct Damage {
    /// The bytes of the packs that may be bad.
    bytes: Coverage<1>,
    /// The leaves that failed, or `None` if the header did.
    pub(super) leaves: Option<Ranges>,
}

/// What reading a tree back gave.
pub enum Loaded {
    /// Every byte that was read matches the root.
    Good(Box<Checked>),
    /// The copy failed its check. This many trees, it and those that share the bad bytes, are now
    /// marked for repair.
    Damaged(u64),
    /// There is no copy, or it was marked before.
    Absent,
}

impl Store {
    /// Reads and checks a tree's header, and the leaves that hold the bytes that `wanted` picks.
    pub fn check(
        &self,
        root: &Hash,
        wanted: impl FnOnce(&Located) -> Ranges,
    ) -> io::Result<Loaded> {
        let Some(copy) = self.intact_copy(root)? else { return Ok(Loaded::Absent) };
        let bad = match self.inspect(root, &copy, wanted)? {
            Ok(checked) => return Ok(Loaded::Good(Box::new(checked))),
            Err(damage) => damage.bytes,
        };
        // If it was collected or erased meanwhile, the read met a hole and not damage.
        if self.intact_copy(root)?.as_ref() != Some(&copy) {
            return Ok(Loaded::Absent);
        }
        // All are marked at once, or repair would mend one with the bad bytes of another.
        let mut damaged = self.other_victims(root, &bad)?;
        damaged.push((*root, copy));
        let count = damaged.len() as u64;
        self.change(|edit| damaged.into_iter().try_for_each(|it| mark_damaged(edit, it)))?;
        Ok(Loaded::Damaged(count))
    }

    /// Reads and checks these bytes of a copy that may be damaged elsewhere. It marks nothing.
    pub fn check_part(&self, root: &Hash, wanted: &Ranges) -> io::Result<Option<Checked>> {
        let row = self.read(|index| index.tree(root))?;
        let Some(copy) = row.and_then(|row| row.stored) else { return Ok(None) };
        Ok(self.inspect(root, &copy, |_| wanted.clone())?.ok())
    }

    /// Checks a copy against `root`. Its gaps are not read.
    pub(super) fn inspect(
        &self,
        root: &Hash,
        copy: &Placement,
        wanted: impl FnOnce(&Located) -> Ranges,
    ) -> io::Result<Result<Checked, Damage>> {
        let (packs, mut bad) = (&self.shared.packs, Coverage::default());
        let located =
            Located::read(copy.record, |extent, into| packs.read_from_disk(extent, into))?;
        let Some(located) = located.filter(|it| it.header.root == *root && it.tree(root).is_some())
        else {
            // What took the header may have taken the bytes behind it.
            bad.include(copy.record);
            return Ok(Err(Damage { bytes: bad, leaves: None }));
        };
        let located = located.without(&copy.gaps);
        let (wanted, bounds, header) = (
            wanted(&located).without(&located.lacking_bytes()),
            bounds(&located.header.layout),
            &located.header,
        );
        let leaves = bounds.windows(2).map(|ends| ends[0]..ends[1]);
        let to_read: Ranges = leaves.clone().filter(|leaf| wanted.touch(leaf.clone())).collect();
        let mut payloads = Blocks::new(header.sketch.bytes() as usize);
        for (range, extent) in to_read.iter().flat_map(|range| located.map.locate(range)) {
            if unless_lost(packs.read_from_disk(extent, &mut payloads[span(range)]))?.is_none() {
                bad.include(extent);
            }
        }
        let mut bad_leaves = Vec::new();
        for (((leaf, slot), hash), number) in
            leaves.zip(header.layout.slots()).zip(&header.hashes).zip(0..)
        {
            let payload = &payloads[span(leaf.clone())];
            if to_read.touch(leaf.clone())
                && PayloadHash::of(slot.file_length, slot.index, payload) != *hash
            {
                located.map.locate(leaf).for_each(|(_, extent)| bad.include(extent));
                bad_leaves.push(number..number + 1);
            }
        }
        let is_good = bad.iter().next().is_none();
        Ok(if is_good {
            Ok(Checked { located, payloads })
        } else {
            Err(Damage { bytes: bad, leaves: Some(bad_leaves.into_iter().collect()) })
        })
    }

    /// The other trees that use any of the `bad` bytes, and fail a check of them.
    fn other_victims(&self, root: &Hash, bad: &Coverage<1>) -> io::Result<Vec<(Hash, Placement)>> {
        let (mut users, mut victims) = (Vec::new(), Vec::new());
        if bad.iter().any(|(extent, _)| self.shared.packs.is_shared(extent)) {
            users = self.read(|index| index.users_of(bad))?;
        }
        for (user, copy) in users.into_iter().filter(|(user, _)| user != root) {
            let inspected =
                self.inspect(&user, &copy, |located| located.ranges_where(bad, true))?;
            victims.extend(inspected.is_err().then_some((user, copy)));
        }
        Ok(victims)
    }
}

impl Located {
    /// The payload bytes that are, or are not, `inside` a set of bytes of the packs.
    pub fn ranges_where(&self, set: &Coverage<1>, inside: bool) -> Ranges {
        let parts = self.map.0.iter().flat_map(|&(at, extent)| {
            let chosen = set.parts(extent).filter(move |(_, [count])| (*count > 0) == inside);
            chosen.map(move |(part, _)| {
                let start = at + (part.offset - extent.offset);
                start..start + part.len
            })
        });
        parts.collect()
    }
}

/// Marks a copy, unless a repair or an erasure has changed it meanwhile.
pub(super) fn mark_damaged(edit: &mut Edit, (root, copy): (Hash, Placement)) -> Indexed<()> {
    edit.update(root, |row| {
        let stored = row.as_mut().and_then(|row| row.stored.as_mut());
        if let Some(stored) = stored.filter(|stored| **stored == copy) {
            stored.damaged = true;
        }
    })
}
