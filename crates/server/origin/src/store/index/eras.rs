//! What a restore of the registry casts doubt on.
//!
//! A restore may lose commits, and a later backup may bring them back. A commit rests on receipts, and an origin
//! gives one only to an upload that pins the tree. So bytes with no name are in doubt only if an *open* upload pins
//! them: one that the catalogue had not aborted when the new era began. That is judged once the index has read that
//! far, so an origin that was down or behind judges as one that was level. Every other end of a name counts.
//!
//! An index that [lacks some pins](Mark::PinsUnknown) doubts all such bytes.

use redb::ReadableTable;
use ridgeline_proof::Hash;
use ridgeline_proof::era::FOUNDINGS;

use super::{ERA, Edit, Indexed, Mark, READ_IN, Snapshot, corrupt};
use crate::store::row::TreeRow;

/// The era that the index follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Era {
    /// Its number.
    pub number: u64,
    /// The entries from this place on were made in it.
    pub began_at: u64,
}

fn get(table: &impl ReadableTable<(), (u64, u64)>) -> Indexed<Option<Era>> {
    Ok(table.get(())?.map(|era| era.value()).map(|(number, began_at)| Era { number, began_at }))
}

fn is_founding(era: u64) -> bool {
    era < FOUNDINGS.end
}

impl Snapshot {
    /// `None` until it has followed any.
    pub fn era(&self) -> Indexed<Option<Era>> {
        get(&self.0.open_table(ERA)?)
    }

    /// Earlier eras, each with how many of the present catalogue's entries had been read by its end.
    pub fn read_in_earlier_eras(&self) -> Indexed<Vec<(u64, u64)>> {
        let mut read = Vec::new();
        for entry in self.0.open_table(READ_IN)?.iter()? {
            let (era, entries) = entry?;
            read.push((era.value(), entries.value()));
        }
        Ok(read)
    }
}

impl Edit<'_> {
    /// `None` until it has followed any.
    pub fn era(&self) -> Indexed<Option<Era>> {
        get(&self.era)
    }

    /// Follows an era that began from the state of its `parent`, unless it does so already.
    pub fn enter_era(&mut self, new: Era, parent: Option<u64>) -> Indexed<Era> {
        let (known, read) = (self.era()?, self.cursor()?.size);
        if let Some(known) = known.filter(|known| known.number == new.number) {
            return Ok(known);
        }
        if known.is_none() && is_founding(new.number) {
            self.set_mark(Mark::PinsUnknown, true)?;
            self.era.insert((), (new.number, 0))?;
            return Ok(Era { began_at: 0, ..new });
        }
        if let Some(known) = known {
            self.read_in.insert(known.number, read)?;
        }
        let left = known.filter(|known| read >= known.began_at).map(|known| known.number);
        let is_from_parent = left.is_some() && left == parent;
        // Every backup descends from the founding's era. Any other may be no part of the new history.
        if !is_from_parent && !left.is_some_and(is_founding) {
            self.set_mark(Mark::PinsUnknown, true)?;
        }
        for root in self.roots_where(|row| row.leaves.count == 0 && !row.is_needed())? {
            if self.has_open_upload(&root)? {
                self.doubt(root)?;
            }
        }
        // The unread aborts may be of an era between the two, and so later than a loss.
        if read >= new.began_at || !is_from_parent {
            self.doubt_unbound()?;
        }
        self.era.insert((), (new.number, new.began_at))?;
        Ok(new)
    }

    /// Keeps what a lost commit may have bound of the trees that the catalogue lists. Call it when the index has
    /// read the entries before the era, and no others.
    pub fn doubt_unbound(&mut self) -> Indexed<()> {
        let doubts_all = self.has_mark(Mark::PinsUnknown)?;
        let has_unbound = |row: &TreeRow| row.leaves.count > 0 && row.has_unbound_leaves();
        for root in self.roots_where(has_unbound)? {
            if doubts_all || self.has_open_upload(&root)? {
                self.doubt(root)?;
            }
        }
        Ok(())
    }

    fn doubt(&mut self, root: Hash) -> Indexed<()> {
        self.update(root, |row| {
            if let Some(row) = row {
                row.leaves.doubt_unbound();
                row.spare();
            }
        })
    }

    pub(super) fn roots_where(&self, is_wanted: impl Fn(&TreeRow) -> bool) -> Indexed<Vec<Hash>> {
        let mut roots = Vec::new();
        for entry in self.trees.iter()? {
            let (root, row) = entry?;
            let root = Hash(*root.value());
            let row = TreeRow::decode(&root, row.value()).ok_or_else(corrupt)?;
            roots.extend(is_wanted(&row).then_some(root));
        }
        Ok(roots)
    }
}
