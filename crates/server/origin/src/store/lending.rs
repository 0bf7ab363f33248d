//! What a recipe or a peer's description needs of the store: stored bytes to read, and which of a tree's to keep.
//!
//! These reads are not checked. Whatever comes of them is [assembled](Store::assemble), which checks it all.

use std::collections::HashMap;
use std::io;

use ridgeline_proof::Hash;
use ridgeline_recipe::Pantry;
use ridgeline_upload::{Chunk, Put, Ranges};

use super::blocks::Blocks;
use super::record::{Map, bounds, span};
use super::{Borrower, Incoming, Store};

/// The stored trees, as one borrower may read them.
pub struct Lenders<'a> {
    store: &'a Store,
    borrower: Borrower<'a>,
    open: HashMap<Hash, Lender>,
}

struct Lender {
    /// Where each leaf's payload starts.
    starts: Vec<u32>,
    /// The payloads that are here, and that the borrower may read.
    readable: Ranges,
    map: Map,
}

impl Lender {
    fn of(store: &Store, borrower: Borrower, root: &Hash) -> Option<Self> {
        let located = store.describe(root).ok()??;
        let runs = located.header.layout.runs().iter().zip(located.header.sketch.ranges());
        let readable = runs.filter(|(run, _)| borrower.may_read(&run.name)).map(|(_, range)| range);
        let readable = Ranges::from_iter(readable).without(&located.lacking_bytes());
        Some(Self { starts: bounds(&located.header.layout), readable, map: located.map })
    }
}

impl Pantry for Lenders<'_> {
    fn read(&mut self, root: &Hash, leaf: u16, offset: u16, into: &mut [u8]) -> Option<()> {
        if !self.open.contains_key(root) {
            self.open.insert(*root, Lender::of(self.store, self.borrower, root)?);
        }
        let Lender { starts, readable, map } = &self.open[root];
        let start = starts.get(usize::from(leaf))? + u32::from(offset);
        let range = start..start.checked_add(into.len().try_into().ok()?)?;
        if readable.within(range.clone()).next()? != range {
            return None;
        }
        for (part, extent) in map.locate(range) {
            let into = &mut into[span(part.start - start..part.end - start)];
            self.store.shared.packs.read(extent, into, true).ok()?;
        }
        Some(())
    }
}

impl Store {
    /// The trees that a recipe of this borrower may read.
    pub fn lenders<'a>(&'a self, borrower: Borrower<'a>) -> Lenders<'a> {
        Lenders { store: self, borrower, open: HashMap::new() }
    }

    /// A tree's payloads as far as `put` leaves them out, and zeros for the rest. `None` if those have gone.
    pub fn left_out(&self, put: &Put, borrower: Borrower) -> io::Result<Option<Blocks>> {
        let mut payloads = Blocks::new(put.sketch.bytes() as usize);
        // A recipe may read any of it, and it may have held another publisher's tree.
        payloads.fill(0);
        let found = self.find_in(borrower, &put.sketch, &put.sent.sources)?.map();
        let left_out = put.sent.ranges.complement(put.sketch.bytes());
        for (part, extent) in left_out.iter().flat_map(|range| found.locate(range)) {
            if self.shared.packs.read(extent, &mut payloads[span(part)], true).is_err() {
                return Ok(None);
            }
        }
        Ok(Some(payloads))
    }

    /// Cuts the runs that have been made, and keeps of `payloads` only the bytes that no stored tree has.
    /// `None` if the parts of `put` contradict each other.
    pub fn pare(
        &self,
        mut put: Put,
        payloads: &[u8],
        borrower: Borrower,
    ) -> io::Result<Option<Incoming>> {
        for (run, range) in Vec::from_iter(put.sketch.ranges()).into_iter().enumerate() {
            if put.sketch.runs()[run].lacks_chunks() && put.sent.ranges.touch(range.clone()) {
                let mut chunks = Vec::new();
                Chunk::cut(&payloads[span(range)], true, &mut chunks);
                put.sketch.set_chunks(run, chunks);
            }
        }
        put.sent = self.need(borrower, &put.sketch, &put.sent.sources)?;
        let own = put.sent.ranges.clone();
        let Some(mut incoming) = Incoming::new(put) else { return Ok(None) };
        own.iter().for_each(|range| incoming.push(&payloads[span(range)]));
        Ok(Some(incoming))
    }
}
