//! A tree as it lies in a pack.
//!
//! ```text
//! magic (8) | header length (4) | own length (4) | header | own bytes | zeros to a whole block
//! ```
//!
//! The header holds a checksum, the root, the layout, each payload's hash, the sketch, and where the
//! payloads are: among the record's own bytes, or borrowed from earlier records. A record thus
//! describes and checks itself, so the index can be rebuilt from the packs alone.
//!
//! A record is never rewritten. Erasing leaves frees their payloads and keeps the header, and the
//! index notes the gaps. If the index is lost, the gaps are the leaves that fail their check.
//!
//! In format 1 the header ends after the hashes and has no checksum, and nothing is borrowed.

use std::io;
use std::ops::Range;

use ridgeline_proof::merkle::Tree;
use ridgeline_proof::{Hash, PayloadHash, codec};
use ridgeline_upload::limits::TREE_BYTES_MAX;
use ridgeline_upload::{Fingerprint, Layout, Ranges, Sketch};
use serde::{Deserialize, Serialize};

use super::blocks::BLOCK_BYTES;
use super::coverage::Extent;
use super::packs::unless_lost;
use super::row::Placement;
use crate::limits::{PACK_BYTES, RECORD_HEADER_BYTES_MAX};

const MAGIC: &[u8; 7] = b"RLtree\x00";
const FORMAT: u8 = 2;
const PREFIX_BYTES: usize = 16;

/// The next stretch of a tree's payloads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Part {
    /// The next so many of the record's own bytes.
    Own(u32),
    /// Bytes of an earlier record.
    Borrowed(Extent),
}

/// All that a record says of its tree.
#[derive(Serialize, Deserialize)]
pub struct Header {
    /// The root.
    pub root: Hash,
    /// What the payloads are.
    pub layout: Layout,
    /// The hash of each leaf's payload.
    pub hashes: Vec<PayloadHash>,
    /// The content, for later trees to find.
    pub sketch: Sketch,
    /// Where the payloads are.
    pub parts: Vec<Part>,
}

impl Header {
    /// The record up to its own bytes.
    pub fn encode(&self) -> Vec<u8> {
        let header = codec::encode(self);
        let checksum = Fingerprint::of(&header).0;
        let own = self.parts.iter().map(|part| if let Part::Own(len) = part { *len } else { 0 });
        let lengths = [(checksum.len() + header.len()) as u32, own.sum()].map(u32::to_le_bytes);
        [&MAGIC[..], &[FORMAT], lengths.as_flattened(), &checksum, &header].concat()
    }

    fn decode(format: u8, bytes: &[u8]) -> Option<Self> {
        if format == 1 {
            let (root, layout, hashes): (_, Layout, Vec<_>) = codec::decode(bytes).ok()?;
            let sketch =
                (hashes.len() == layout.leaves()).then(|| Sketch::new(&layout, &hashes))?;
            let parts = vec![Part::Own(sketch.bytes())];
            return Some(Self { root, layout, hashes, sketch, parts });
        }
        let (checksum, bytes) = bytes.split_first_chunk()?;
        let header: Self =
            (Fingerprint::of(bytes).0 == *checksum).then(|| codec::decode(bytes))?.ok()?;
        (header.hashes.len() == header.layout.leaves() && header.sketch.fits(&header.layout))
            .then_some(header)
    }
}

/// Where each byte of a tree's payloads is: extents, each with the place of its first byte.
#[derive(Clone, Default)]
pub struct Map(pub Vec<(u32, Extent)>);

impl Map {
    /// Those parts of the extents that hold `range`, each with its own range.
    pub fn locate(&self, range: Range<u32>) -> impl Iterator<Item = (Range<u32>, Extent)> {
        let from = self.0.partition_point(|(at, extent)| at + extent.len <= range.start);
        self.0[from..].iter().map_while(move |&(at, extent)| {
            let (start, end) = (range.start.max(at), range.end.min(at + extent.len));
            let offset = extent.offset + (start - at);
            (start < end).then(|| (start..end, Extent { offset, len: end - start, ..extent }))
        })
    }
}

/// A record whose header has been read.
pub struct Located {
    /// The header.
    pub header: Header,
    /// Where the payloads are.
    pub map: Map,
    /// What the index says of this record.
    pub placement: Placement,
    /// The length of the record up to its own bytes.
    front: u32,
}

impl Located {
    /// Reads the header of the record that starts where `at` does. `None` if there is no such record,
    /// or if it is damaged.
    pub fn read(
        at: Extent,
        read: impl Fn(Extent, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<Option<Self>> {
        let mut front = vec![0; BLOCK_BYTES];
        let first = unless_lost(read(at, &mut front))?;
        let Some((_, header_bytes, _)) = first.and(prefix(&front)) else { return Ok(None) };
        front.resize(BLOCK_BYTES.max(PREFIX_BYTES + header_bytes), 0);
        let rest = Extent { offset: at.offset + BLOCK_BYTES as u32, ..at };
        let is_whole = front.len() == BLOCK_BYTES
            || unless_lost(read(rest, &mut front[BLOCK_BYTES..]))?.is_some();
        Ok(Self::parse(&front, at).filter(|_| is_whole))
    }

    /// Parses the front of the record that starts where `at` does.
    pub fn parse(front: &[u8], at: Extent) -> Option<Self> {
        let (format, header_bytes, own) = prefix(front)?;
        let front = front.get(..PREFIX_BYTES + header_bytes)?;
        let header = Header::decode(format, &front[PREFIX_BYTES..])?;
        let (front, bytes) = (front.len() as u32, header.sketch.bytes());
        let (mut map, mut borrowed, mut placed, mut own_used) = (Vec::new(), Vec::new(), 0, 0);
        for part in &header.parts {
            let extent = match *part {
                Part::Own(len) => Extent { offset: at.offset + front + own_used, len, ..at },
                Part::Borrowed(extent) => extent,
            };
            if extent.len > bytes - placed || extent.offset > 2 * PACK_BYTES {
                return None;
            }
            match part {
                Part::Own(len) => own_used += len,
                Part::Borrowed(_) => borrowed.push(extent),
            }
            map.extend((extent.len > 0).then_some((placed, extent)));
            placed += extent.len;
        }
        if (placed, own_used) != (bytes, own) {
            return None;
        }
        let record = Extent { len: (front + own).next_multiple_of(BLOCK_BYTES as u32), ..at };
        // Borrowing is not quite free, or a quota would not bound the headers. It never costs more
        // than storing the bytes again.
        let uncharged = record.len - own - front.min(bytes - own);
        let placement = Placement {
            record,
            used: [vec![record], borrowed].concat(),
            gaps: Ranges::default(),
            uncharged,
            damaged: false,
            is_old: format < FORMAT,
        };
        Some(Self { header, map: Map(map), placement, front })
    }

    /// The same record without the payloads of these leaves.
    pub fn without(self, leaves: &Ranges) -> Self {
        if leaves.is_empty() { self } else { self.trimmed(leaves) }
    }

    /// The record up to its own bytes.
    pub fn front(&self) -> Extent {
        Extent { len: self.front, ..self.placement.record }
    }

    /// Keeps only the header and the payloads of the other leaves. The padding goes too.
    pub fn trimmed(mut self, leaves: &Ranges) -> Self {
        self.placement.gaps = self.placement.gaps.union(leaves);
        let kept = self.lacking_bytes().complement(self.header.sketch.bytes());
        let parts = kept.iter().flat_map(|range| self.map.locate(range));
        self.map = Map(parts.map(|(range, extent)| (range.start, extent)).collect());
        let payloads = self.map.0.iter().map(|(_, extent)| *extent);
        self.placement.used = std::iter::once(self.front()).chain(payloads).collect();
        self.placement.uncharged = self.placement.uncharged.min(self.front);
        self
    }

    /// Where the gaps are among the tree's payloads.
    pub fn lacking_bytes(&self) -> Ranges {
        let bounds = bounds(&self.header.layout);
        let start_of = |leaf: u32| bounds[(leaf as usize).min(bounds.len() - 1)];
        self.placement.gaps.iter().map(|gap| start_of(gap.start)..start_of(gap.end)).collect()
    }

    /// The leaves that have a part of their payload in a chosen extent.
    pub fn leaves_in(&self, is_chosen: impl Fn(Extent) -> bool) -> Ranges {
        let mut leaves = Vec::new();
        for (leaf, ends) in (0..).zip(bounds(&self.header.layout).windows(2)) {
            if self.map.locate(ends[0]..ends[1]).any(|(_, extent)| is_chosen(extent)) {
                leaves.push(leaf..leaf + 1);
            }
        }
        Ranges::from_iter(leaves)
    }

    /// The Merkle tree, if the hashes lead to `root`.
    pub fn tree(&self, root: &Hash) -> Option<Tree> {
        Some(self.header.layout.tree(&self.header.hashes)).filter(|tree| tree.root() == *root)
    }
}

/// Where each leaf's payload starts, and where the last one ends.
pub fn bounds(layout: &Layout) -> Vec<u32> {
    let ends = layout.slots().scan(0, |end, slot| {
        *end += slot.bytes as u32;
        Some(*end)
    });
    std::iter::once(0).chain(ends).collect()
}

/// The format, the header's length and the length of the own bytes.
fn prefix(bytes: &[u8]) -> Option<(u8, usize, u32)> {
    let (&format, rest) = bytes.strip_prefix(MAGIC)?.split_first()?;
    let (header, rest) = rest.split_first_chunk()?;
    let [header, own] = [header, rest.first_chunk()?].map(|n| u32::from_le_bytes(*n));
    let is_possible = (1..=FORMAT).contains(&format)
        && header as usize <= RECORD_HEADER_BYTES_MAX
        && own as usize <= TREE_BYTES_MAX;
    is_possible.then_some((format, header as usize, own))
}

/// A stored tree without its payloads: enough to find and prove each segment.
pub struct Outline {
    /// The Merkle tree.
    pub tree: Tree,
    /// The hash of each leaf's payload.
    pub hashes: Vec<PayloadHash>,
    bounds: Vec<u32>,
    pub(super) map: Map,
    pub(super) gaps: Ranges,
}

impl Outline {
    /// `None` if the record's hashes do not lead to `root`.
    pub(super) fn check(located: Located, root: &Hash) -> Option<Self> {
        let (tree, bounds) = (located.tree(root)?, bounds(&located.header.layout));
        Some(Self {
            tree,
            bounds,
            hashes: located.header.hashes,
            map: located.map,
            gaps: located.placement.gaps,
        })
    }

    /// Where among the tree's payloads those of these leaves are.
    pub(super) fn payloads(&self, leaves: Range<u32>) -> Option<Range<u32>> {
        let [start, end] = [leaves.start, leaves.end].map(|leaf| self.bounds.get(leaf as usize));
        Some(*start?..*end?).filter(|_| leaves.start <= leaves.end)
    }

    /// Roughly the memory that this takes, with its allocations and its slot in the cache.
    pub(super) fn memory_bytes(&self) -> u64 {
        (1024 + 100 * self.hashes.len() + size_of_val(&self.map.0[..])) as u64
    }
}

/// A range of payloads, as an index into them.
pub fn span(range: Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}
