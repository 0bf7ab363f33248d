//! Whether the end of a name is later than its tree's last publish, which a restore may have lost.
//!
//! An entry does not say when it was made, and places in two catalogues cannot be compared. So an end
//! counts in only two cases, and otherwise the tree is kept like any whose name a restore took.
//!
//! 1. It was made in this era.
//! 2. The tree was last taken up in the founding's era, at no later place. Every backup descends from
//!    that era, so what it has beyond a place was made after that era's entry there.

use redb::ReadableTable;
use ridgeline_proof::Hash;
use ridgeline_proof::era::FOUNDINGS;

use super::{Edit, Indexed, READ_IN, Snapshot, corrupt};
use crate::store::row::{Purpose, TreeRow};

/// The era that the index follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Era {
    number: u64,
    /// The entries from this place on were made in it.
    began_at: u64,
}

impl Era {
    /// Whether the entry at `place` is known to have been made in this era. Only such an end erases
    /// leaves from a tree that stays.
    pub fn has_made(self, place: u64) -> bool {
        place >= self.began_at
    }
}

fn is_founding(era: u64) -> bool {
    era < FOUNDINGS.end
}

impl Snapshot {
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
    /// Follows this era, which has made every entry from `began_at` on, unless it does so already.
    pub fn enter_era(&mut self, number: u64, began_at: u64) -> Indexed<Era> {
        let cursor = self.cursor()?;
        let known = self.era.get(())?.map(|era| era.value());
        if let Some((_, began_at)) = known.filter(|it| it.0 == number) {
            return Ok(Era { number, began_at });
        }
        if let Some((before, _)) = known {
            self.read_in.insert(before, cursor.size)?;
        }
        if known.is_none_or(|(before, _)| !is_founding(before)) {
            self.taken_up.retain(|_, _| false)?;
        }
        let is_first = known.is_none() && is_founding(number);
        if is_first {
            // An earlier version kept no places, but none is beyond what it had read.
            for root in self.roots_where(TreeRow::is_needed)? {
                self.taken_up.insert(&root.0, cursor.size)?;
            }
        } else {
            let is_upload =
                |it: &TreeRow| it.purpose() == Purpose::Unfinished && !it.pins.is_empty();
            self.roots_where(is_upload)?.into_iter().try_for_each(|root| self.spare(root))?;
            // Entries of the last era that were never read may have bound any leaf.
            for root in self.roots_where(|row| !row.leaves.unclaimed().is_empty())? {
                self.update(root, |row| row.iter_mut().for_each(|row| row.leaves.doubt_unbound()))?;
            }
        }
        let began_at = if is_first { 0 } else { began_at };
        self.era.insert((), (number, began_at))?;
        Ok(Era { number, began_at })
    }

    /// Keeps a tree whose commit may be among the entries of the last era that were never read.
    pub fn spare(&mut self, root: Hash) -> Indexed<()> {
        self.taken_up.remove(&root.0)?;
        self.update(root, |row| row.iter_mut().for_each(TreeRow::spare))
    }

    /// Notes that the entry at `place` gave a name this tree, which has a row.
    pub fn take_up(&mut self, era: Era, root: &Hash, place: u64) -> Indexed<()> {
        if is_founding(era.number) && self.place_of(root)?.is_none_or(|known| known < place) {
            self.taken_up.insert(&root.0, place)?;
        }
        Ok(())
    }

    /// Whether the entry at `place` is known to be later than this tree's last publish in any other
    /// catalogue.
    pub fn is_news(&self, era: Era, root: &Hash, place: u64) -> Indexed<bool> {
        Ok(era.has_made(place) || self.place_of(root)?.is_some_and(|known| place >= known))
    }

    fn place_of(&self, root: &Hash) -> Indexed<Option<u64>> {
        Ok(self.taken_up.get(&root.0)?.map(|place| place.value()))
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

#[cfg(test)]
mod tests {
    use ridgeline_proof::UploadId;
    use ridgeline_proof::testing::{label, operator};

    use super::super::{CURSOR, Index};
    use super::*;
    use crate::store::Pin;

    /// The origin read an old purge only after a new upload had pinned the tree, and never its commit.
    #[test]
    fn a_dropped_tree_that_is_spared_is_not_ended_again_by_the_old_purge() {
        let (folder, root) = (tempfile::tempdir().unwrap(), Hash::of(b"tree"));
        let index = Index::closed(&folder.path().join("index.redb"));
        index.reopen(None, |_| Ok(())).unwrap();
        let pins = vec![Pin { upload: UploadId([1; 16]), key: Some(operator().public().id()) }];
        let restore = |edit: &mut Edit| {
            let era = edit.enter_era(1, 0)?;
            let dropped = TreeRow { dropped: true, pins, ..TreeRow::new(label("a")) };
            edit.update(root, |row| *row = Some(dropped))?;
            edit.take_up(era, &root, 0)?;
            edit.spare(root)?;
            let era = edit.enter_era(FOUNDINGS.end, 2)?;
            assert!(!edit.is_news(era, &root, 1)?);
            Ok(())
        };
        index.write(restore).unwrap();
        let row = index.read(|it| it.tree(&root)).unwrap().unwrap();
        assert!(!row.dropped && !row.is_only_an_upload());
    }

    #[test]
    fn a_place_is_not_trusted_after_an_earlier_version_has_moved_the_cursor() {
        let (folder, root) = (tempfile::tempdir().unwrap(), Hash::of(b"tree"));
        let index = Index::closed(&folder.path().join("index.redb"));
        index.reopen(None, |_| Ok(())).unwrap();
        let publish = |edit: &mut Edit| {
            let era = edit.enter_era(1, 0)?;
            edit.update(root, |row| *row = Some(TreeRow { names: 1, ..TreeRow::new(label("a")) }))?;
            edit.take_up(era, &root, 5)
        };
        index.write(publish).unwrap();
        // Among those entries, the tree may have been purged and published again.
        let read_on = |database: &redb::Database| {
            let write = database.begin_write()?;
            write.open_table(CURSOR)?.insert((), (50, &[1; 32]))?;
            write.delete_table(redb::TableDefinition::<(), ()>::new("trees/2"))?;
            write.open_table(redb::TableDefinition::<&[u8; 32], &[u8]>::new("trees/2"))?;
            Ok(write.commit()?)
        };
        index.with(read_on).unwrap();
        index.reopen(None, |_| Ok(())).unwrap();

        let restore = |edit: &mut Edit| {
            edit.enter_era(1, 50)?;
            let era = edit.enter_era(FOUNDINGS.end, 60)?;
            assert_eq!([49, 50].map(|at| edit.is_news(era, &root, at).unwrap()), [false, true]);
            Ok(())
        };
        index.write(restore).unwrap();
    }
}
