//! Frees some leaves of a tree that stays. A new record borrows the bytes of the others, and keeps every
//! hash. Whatever then has no user is freed like any deleted tree's bytes.

use std::io;

use super::index::Edit;
use super::record::{Header, Located, Part, payloads_of};
use super::row::TreeRow;
use super::{Commit, Store, hooks};

impl Store {
    /// Erases the ended leaves of `copy`, if its row is still as it was `judged`: a new pin or name since
    /// then saves them. It may use the disk's reserve.
    pub fn trim(&self, judged: TreeRow, copy: Located) -> io::Result<Option<Commit>> {
        let Located { header, map, placement } = copy;
        let (root, erased) = (header.root, header.erased.with(&judged.ended));
        let kept = payloads_of(&header.layout, &erased).complement(header.sketch.bytes());
        let extents = Vec::from_iter(kept.iter().flat_map(|it| map.locate(it)).map(|it| it.1));
        let parts = extents.iter().copied().map(Part::Borrowed).collect();
        let is_judged = judged.intact().is_some_and(|it| it.record == placement.record);
        let Some(borrowed) = self.shared.packs.retain(extents).filter(|_| is_judged) else {
            return Ok(None);
        };
        let header = Header { parts, erased, ..header };
        let (pack, mut placement, retainer) = self.append(&header.encode(), &[])?;
        // A purge must not raise what counts against the quota.
        placement.uncharged = placement.record.len;
        let change = move |edit: &mut Edit| {
            let (record, mut is_new) = (placement.record, false);
            edit.update(root, |row| {
                if let Some(row) = row.as_mut().filter(|row| **row == judged) {
                    (row.stored, is_new) = (Some(placement), true);
                }
            })?;
            match is_new {
                true => edit.hook(&judged.publisher, record, root, &hooks(&header.sketch)),
                false => Ok(()),
            }
        };
        Ok(Some(self.submit(Some(pack), vec![retainer, borrowed], Box::new(change))))
    }
}
