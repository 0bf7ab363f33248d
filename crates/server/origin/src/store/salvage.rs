//! Looks through pack ranges that the index does not list, left by a crash or a lost index.

use std::io;

use ridgeline_proof::Hash;
use ridgeline_upload::Ranges;

use super::blocks::BLOCK_BYTES;
use super::check::Damage;
use super::coverage::Extent;
use super::packs::{Retainer, unless_lost};
use super::record::{Located, bounds};
use super::{Arrival, Commit, Placement, Store};

impl Store {
    /// Whether there are ranges that [`Store::salvage`] has yet to look through.
    pub fn awaits_salvage(&self) -> bool {
        !self.shared.unlisted.lock().is_empty()
    }

    /// Those of these trees that have no copy here. None while salvage may yet find one.
    pub fn absent(&self, roots: Vec<Hash>) -> io::Result<Vec<Hash>> {
        let was_settled = !self.awaits_salvage();
        let rows = self.rows(&roots)?;
        let is_settled = was_settled && !self.awaits_salvage();
        let absent = roots
            .into_iter()
            .zip(rows)
            .filter(|(_, row)| is_settled && row.as_ref().is_none_or(|row| row.stored.is_none()));
        Ok(absent.map(|(root, _)| root).collect())
    }

    /// Adopts the trees in unlisted ranges and frees the rest. Returns how many it found.
    /// Blocks, for as long as reading those trees takes. One thread at a time may call it.
    pub fn salvage(&self) -> io::Result<usize> {
        let (ranges, mut found) = (self.shared.unlisted.lock().clone(), 0);
        for &range in &ranges {
            found += self.salvage_range(range)?;
        }
        // Only now, since a tree in the last range may borrow from the first.
        self.shared.packs.release(&ranges);
        // Last, since a purge takes this to mean that what a crash left unerased is off the disk.
        self.shared.unlisted.lock().drain(..ranges.len());
        Ok(found)
    }

    fn salvage_range(&self, range: Extent) -> io::Result<usize> {
        let next_data = |offset| unless_lost(self.shared.packs.next_data(range.pack, offset));
        let (mut commits, mut offset) =
            (Vec::new(), range.offset.next_multiple_of(BLOCK_BYTES as u32));
        let mut found = 0;
        while let Some(start) = next_data(offset)?.flatten().filter(|&at| at < range.end()) {
            let at = Extent { offset: start.max(offset), len: BLOCK_BYTES as u32, ..range };
            let (copy, commit) = self.adopt(at)?.unzip();
            commits.extend(commit);
            // A later record may lie where the rest of a torn one would have been.
            let good = copy.filter(|copy| !copy.damaged);
            found += usize::from(good.is_some());
            offset = good.map_or(at, |copy| copy.record).end();
        }
        commits.into_iter().try_for_each(Commit::wait).map(|()| found)
    }

    /// `None` has the block freed, so a read that may succeed later must stay an error.
    fn adopt(&self, at: Extent) -> io::Result<Option<(Placement, Commit)>> {
        let packs = &self.shared.packs;
        let Some(located) = Located::read(at, |extent, into| packs.read(extent, into, true))?
        else {
            return Ok(None);
        };
        let Some((located, retainers)) = self.keep_good_leaves(located)? else { return Ok(None) };
        let Located { header, placement, .. } = located;
        let pack = packs.reopen(placement.record.pack)?;
        let commit = self.list(&header, placement.clone(), Arrival::Salvage, pack, retainers);
        Ok(Some((placement, commit)))
    }

    /// Retains what is good of a record. Only a tree of several files can have had some erased, so a
    /// bad leaf of any other shows a torn write or rot. It is kept as damaged, since no peer may have its good leaves.
    fn keep_good_leaves(
        &self,
        mut located: Located,
    ) -> io::Result<Option<(Located, Vec<Retainer>)>> {
        let Located { header, placement, .. } = &located;
        let packs = &self.shared.packs;
        let mut retainers = Vec::from_iter(packs.retain(placement.used.clone()));
        let mut gaps = Ranges::default();
        let is_retained_whole = !retainers.is_empty();
        if !is_retained_whole {
            // A freed leaf of zeros would pass its check, so each is asked for by itself.
            let mut freed = Vec::new();
            for (ends, leaf) in bounds(&header.layout).windows(2).zip(0..) {
                let extents = located.map.locate(ends[0]..ends[1]).map(|(_, extent)| extent);
                match packs.retain(extents.collect()) {
                    Some(retainer) => retainers.push(retainer),
                    None => freed.push(leaf..leaf + 1),
                }
            }
            let Some(front) = packs.retain(vec![located.front()]) else { return Ok(None) };
            retainers.push(front);
            gaps = freed.into_iter().collect();
        }
        match self.inspect(&header.root, placement, |_| Ranges::whole(header.sketch.bytes()))? {
            Ok(_) => {}
            Err(Damage { leaves: Some(bad), .. }) => gaps = gaps.union(&bad),
            Err(_) => return Ok(None),
        }
        let may_have_gaps = header.layout.runs().len() > 1 && !placement.is_old;
        let has_a_leaf = (gaps.bytes() as usize) < header.layout.leaves();
        if gaps.is_empty() && is_retained_whole {
            return Ok(Some((located, retainers)));
        }
        if may_have_gaps && has_a_leaf {
            return Ok(Some((located.trimmed(&gaps), retainers)));
        }
        if is_retained_whole && has_a_leaf {
            located.placement.damaged = true;
            return Ok(Some((located, retainers)));
        }
        Ok(None)
    }
}
