//! Makes a tree from the bytes that were sent and those that are already here, and checks it
//! against its root. The store takes nothing else.

use std::io;

use ridgeline_proof::{Hash, PayloadHash};
use ridgeline_upload::{Chunk, Put, Ranges, Sketch};

use super::blocks::Blocks;
use super::coverage::Extent;
use super::packs::{Retainer, unless_lost};
use super::record::{Header, Map, Part, span};
use super::{Borrower, Store};
use crate::limits::EXTENTS_MAX;

/// A tree that is still arriving.
pub struct Incoming {
    put: Put,
    /// The bytes that are sent, end to end.
    own: Blocks,
    filled: usize,
    gaps: Gaps,
    /// Only a planted bug sets it.
    is_lost: bool,
}

/// Leaves that a tree is stored without. Whatever bytes stand in their place are freed at once.
#[derive(Clone, Default)]
pub struct Gaps {
    /// Which they are.
    pub leaves: Ranges,
    /// The hash of every payload of the tree, of which only theirs are used.
    pub hashes: Vec<PayloadHash>,
}

impl Incoming {
    /// Makes room for the bytes that follow `put`. `None` if its parts contradict each other.
    pub fn new(put: Put) -> Option<Self> {
        put.is_consistent().then(|| Blocks::new(put.sent.ranges.bytes() as usize)).map(|own| Self {
            put,
            own,
            filled: 0,
            gaps: Gaps::default(),
            is_lost: false,
        })
    }

    /// The tree, and which of its bytes these are.
    pub fn put(&self) -> &Put {
        &self.put
    }

    /// Has the tree stored without some leaves.
    pub fn with_gaps(self, gaps: Gaps) -> Self {
        Self { gaps, ..self }
    }

    /// For a planted bug: zeros are stored in place of the bytes that were checked.
    pub fn lost_once_checked(self) -> Self {
        Self { is_lost: true, ..self }
    }

    /// The room for all the bytes that were announced, which the caller must fill.
    pub fn fill(&mut self) -> &mut [u8] {
        self.filled = self.own.len();
        &mut self.own
    }

    /// Adds the next bytes, which must not be more than were announced.
    pub fn push(&mut self, piece: &[u8]) {
        self.own[self.filled..][..piece.len()].copy_from_slice(piece);
        self.filled += piece.len();
    }
}

/// A tree that leads to its root, ready to be written.
pub struct Record {
    pub(super) header: Header,
    pub(super) own: Blocks,
    pub(super) borrowed: Retainer,
    pub(super) gaps: Ranges,
}

/// Why there is no [`Record`].
#[derive(Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The bytes, all of which were sent, do not lead to the root.
    Mismatch,
    /// Bytes that were left out are not here any more, or lie in too many places.
    Gone,
    /// The tree does not lead to its root, and these trees, which lent it bytes, may be to blame.
    Suspect(Vec<Hash>),
}

impl Store {
    /// Completes a tree that has arrived, and checks it.
    pub fn assemble(
        &self,
        incoming: Incoming,
        borrower: Borrower,
    ) -> io::Result<Result<Record, Flaw>> {
        let Incoming { put: Put { root, layout, sketch, sent }, mut own, gaps, is_lost, .. } =
            incoming;
        let found = self.find_in(borrower, &sketch, &sent.sources)?;
        let left_out = sent.ranges.complement(sketch.bytes());
        let Some((parts, borrowed)) = arrange(&sent.ranges, &left_out, &found.map()) else {
            return Ok(Err(Flaw::Gone));
        };
        let extents = borrowed.0.iter().map(|(_, extent)| *extent).collect();
        let Some(retainer) = self.shared.packs.retain(extents) else { return Ok(Err(Flaw::Gone)) };
        let flaw = || match borrowed.0.is_empty() {
            true => Flaw::Mismatch,
            false => Flaw::Suspect(sent.sources.clone()),
        };

        let completed;
        let payloads = if borrowed.0.is_empty() {
            &own
        } else {
            completed = self.complete(&own, &sent.ranges, &borrowed, sketch.bytes())?;
            let Some(whole) = &completed else { return Ok(Err(flaw())) };
            whole
        };
        let (mut hashes, mut chunks) = (Vec::new(), Vec::new());
        let runs = layout.runs().iter().zip(sketch.runs()).zip(sketch.ranges());
        for (number, ((run, given), range)) in runs.enumerate() {
            let bytes = &payloads[span(range.clone())];
            hashes.extend(run.hash_payloads(bytes));
            let stored = found.sketch_of(number).filter(|_| !sent.ranges.touch(range));
            let known = stored.filter(|it| !it.lacks_chunks()).unwrap_or(given);
            let mut cut = known.chunks.clone();
            if known.lacks_chunks() {
                Chunk::cut(bytes, true, &mut cut);
            }
            chunks.push(cut);
        }
        for (leaf, (hash, given)) in (0..).zip(hashes.iter_mut().zip(gaps.hashes)) {
            if gaps.leaves.touch(leaf..leaf + 1) {
                *hash = given;
            }
        }
        if layout.tree(&hashes).root() != root {
            return Ok(Err(flaw()));
        }
        let mut sketch = Sketch::new(&layout, &hashes);
        chunks.into_iter().enumerate().for_each(|(run, chunks)| sketch.set_chunks(run, chunks));
        if is_lost {
            own.fill(0);
        }
        let header = Header { root, layout, hashes, sketch, parts };
        Ok(Ok(Record { header, own, borrowed: retainer, gaps: gaps.leaves }))
    }

    /// All of a tree's payloads. The borrowed ones come from the disk itself, since they may have
    /// rotted since they arrived. `None` if any is lost.
    fn complete(
        &self,
        mut own: &[u8],
        sent: &Ranges,
        borrowed: &Map,
        bytes: u32,
    ) -> io::Result<Option<Blocks>> {
        let mut whole = Blocks::new(bytes as usize);
        for part in sent.iter() {
            let arrived = own.split_off(..part.len()).expect("all that was announced is here");
            whole[span(part)].copy_from_slice(arrived);
        }
        for (part, extent) in borrowed.locate(0..bytes) {
            let read = self.shared.packs.read_from_disk(extent, &mut whole[span(part)]);
            if unless_lost(read)?.is_none() {
                return Ok(None);
            }
        }
        Ok(Some(whole))
    }
}

/// The parts of the record, and where the borrowed ones are. `None` if `found` lacks any, or if
/// they are more than a header holds.
fn arrange(sent: &Ranges, left_out: &Ranges, found: &Map) -> Option<(Vec<Part>, Map)> {
    let mut borrowed: Vec<(u32, Extent)> = Vec::new();
    for (range, extent) in left_out.iter().flat_map(|range| found.locate(range)) {
        match borrowed.last_mut() {
            Some((at, last))
                if (*at + last.len, last.pack, last.end())
                    == (range.start, extent.pack, extent.offset) =>
            {
                last.len += extent.len;
            }
            _ => borrowed.push((range.start, extent)),
        }
        if borrowed.len() > EXTENTS_MAX {
            return None;
        }
    }
    let own = sent.iter().map(|range| (range.start, Part::Own(range.end - range.start)));
    let lent = borrowed.iter().map(|&(at, extent)| (at, Part::Borrowed(extent)));
    let mut parts: Vec<_> = own.chain(lent).collect();
    parts.sort_by_key(|(at, _)| *at);
    let is_whole = borrowed.iter().map(|(_, extent)| extent.len).sum::<u32>() == left_out.bytes();
    is_whole.then(|| (parts.into_iter().map(|(_, part)| part).collect(), Map(borrowed)))
}
