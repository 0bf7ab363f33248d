//! What the index knows of one tree, and the rules for keeping it.

use ridgeline_proof::{Hash, KeyId, Label, UploadId, codec};
use ridgeline_upload::{Fingerprint, Ranges};
use serde::{Deserialize, Serialize};

use super::coverage::Extent;
use super::leaves::{Leaves, Urgency};
use crate::limits::PINS_KEPT_MAX;

/// This replica's copy of a tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Where the record is.
    pub record: Extent,
    /// All the bytes that it keeps on disk, in that record and in others.
    pub used: Vec<Extent>,
    /// The leaves whose payloads it lacks. Their hashes stay, so the others can still be proved.
    pub gaps: Ranges,
    /// The bytes of the record that no quota counts: its padding, and most often its header.
    pub uncharged: u32,
    /// It failed a check. Its good segments are still served until a peer's copy replaces it.
    pub damaged: bool,
    /// The record has format 1, so later trees cannot find its content yet.
    pub is_old: bool,
}

impl Placement {
    /// All the bytes that it keeps on disk.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.used.iter().copied()
    }

    /// A whole copy that is nowhere.
    #[cfg(test)]
    pub fn sample() -> Self {
        let record = Extent { pack: 0, offset: 0, len: 1 };
        let gaps = Ranges::default();
        Self { record, used: vec![record], gaps, uncharged: 0, damaged: false, is_old: false }
    }

    /// Whether it may take the place of a good copy. It must have every leaf that the other has.
    pub fn improves_on(&self, other: &Self) -> bool {
        other.gaps.cover(&self.gaps) && (self.gaps != other.gaps || other.is_old && !self.is_old)
    }
}

/// An upload's hold on a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The upload.
    pub upload: UploadId,
    /// The key that made it. Format 1 did not record this.
    pub key: Option<KeyId>,
}

/// What an upload may bind of a tree that it pins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wants {
    /// It has offered the whole tree, perhaps to publish ended files again.
    AllLeaves,
    /// It has only named some, so the others need not wait for it to be erased.
    SealedLeaves,
}

/// Why a tree is on disk. Bytes that several trees share count for the first of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// A live name needs it.
    Live,
    /// An upload has yet to commit it.
    Unfinished,
    /// A retired name needs it until its hold ends.
    Held,
    /// It awaits the collector.
    Dropped,
}

/// A tree that this replica has, or should have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeRow {
    /// Whose tree it is.
    pub publisher: Label,
    /// The copy, if there is one.
    pub stored: Option<Placement>,
    /// The number of live names whose binding lists it.
    pub names: u32,
    /// The number of retired names whose binding lists it, and whose hold has not ended.
    pub holds: u32,
    /// It lost its last name, or its upload was given up, so nobody is expected to come back for it.
    pub dropped: bool,
    /// It may have had a name that a restore of the registry took, and a later backup may list it.
    pub spared: bool,
    /// Which of its leaves those names use.
    pub leaves: Leaves,
    /// Uploads that sent or sealed it, and that the catalogue is not known to have aborted.
    ///
    /// Such an upload may hold a receipt and commit at any later time, so the tree must stay. A
    /// commit does not release the pin: two uploads can share a tree, and a catalogue entry does
    /// not say which of them made it.
    pub pins: Vec<Pin>,
}

impl TreeRow {
    /// A tree of which nothing else is known yet.
    pub fn new(publisher: Label) -> Self {
        Self {
            publisher,
            stored: None,
            names: 0,
            holds: 0,
            dropped: false,
            spared: false,
            leaves: Leaves::default(),
            pins: Vec::new(),
        }
    }

    /// The copy, if it is good.
    pub fn intact(&self) -> Option<&Placement> {
        self.stored.as_ref().filter(|stored| !stored.damaged)
    }

    /// Whether a live or a held name needs it.
    pub fn is_needed(&self) -> bool {
        self.names > 0 || self.holds > 0
    }

    /// Why it is on disk.
    pub fn purpose(&self) -> Purpose {
        match self {
            Self { names: 1.., .. } => Purpose::Live,
            Self { holds: 1.., .. } => Purpose::Held,
            Self { dropped: true, .. } => Purpose::Dropped,
            _ => Purpose::Unfinished,
        }
    }

    /// Whether repair should fetch it.
    pub fn is_missing(&self) -> bool {
        self.is_needed() && !self.has(&self.leaves.bound())
    }

    /// Whether there is a good copy with all of these leaves.
    pub fn has(&self, leaves: &Ranges) -> bool {
        self.intact().is_some_and(|copy| !copy.gaps.overlap(leaves))
    }

    /// Whether there is a good copy with no gaps.
    pub fn is_whole(&self) -> bool {
        self.intact().is_some_and(|copy| copy.gaps.is_empty())
    }

    /// The ended leaves whose payloads are still here.
    pub fn to_erase(&self) -> Ranges {
        self.stored.as_ref().map(|copy| self.leaves.ended.without(&copy.gaps)).unwrap_or_default()
    }

    /// Whether the copy has a file that a later backup of the registry may list.
    pub fn has_doubted_leaves(&self) -> bool {
        self.stored.as_ref().is_some_and(|copy| !copy.gaps.cover(&self.leaves.doubted))
    }

    /// Whether the copy may have bytes that no live or held name needs.
    pub fn has_unbound_leaves(&self) -> bool {
        let all = Ranges::from(0..self.leaves.count);
        let Some(copy) = &self.stored else { return false };
        !self.is_needed() || !self.leaves.bound().union(&copy.gaps).cover(&all)
    }

    /// Whether the collector should look at it.
    pub fn needs_review(&self) -> bool {
        !self.is_needed()
            || self.pins.len() > PINS_KEPT_MAX
            || !self.to_erase().is_empty()
            || self.has_doubted_leaves()
    }

    /// Whether it is on any of the [summary's](super::Summary) lists.
    pub fn needs_attention(&self) -> bool {
        let is_old = self.intact().is_some_and(|copy| copy.is_old);
        is_old || self.is_missing() || self.has_unbound_leaves() || self.needs_review()
    }

    /// Whether this upload keeps it.
    pub fn is_pinned_by(&self, upload: UploadId) -> bool {
        self.pins.iter().any(|pin| pin.upload == upload)
    }

    /// Keeps the tree for an upload, even if it was dropped.
    pub fn pin(&mut self, pin: Pin, wants: Wants) {
        self.dropped = false;
        if wants == Wants::AllLeaves {
            self.leaves.urgency = Urgency::Postponed;
        }
        if !self.is_pinned_by(pin.upload) {
            self.pins.push(pin);
        }
    }

    /// Notes that it may have had a name that a restore took, so that the end of its uploads, or of
    /// their keys, says nothing of it. The pins stay, since those uploads may still commit.
    pub fn spare(&mut self) {
        self.dropped = false;
        self.spared = !self.is_needed();
    }

    /// Whether it is known to be here only for uploads, if no name needs it.
    pub fn is_only_an_upload(&self) -> bool {
        !self.spared && !self.pins.is_empty()
    }

    /// The row, after a checksum of it and its key. redb checks pages only when it opens, and a bit
    /// that flipped since must not get a tree deleted.
    pub fn encode(&self, root: &Hash) -> Vec<u8> {
        let row = codec::encode(self);
        [&checksum(root, &row)[..], &row].concat()
    }

    /// The inverse of [`TreeRow::encode`].
    pub fn decode(root: &Hash, bytes: &[u8]) -> Option<Self> {
        let (sum, row) = bytes.split_first_chunk()?;
        codec::decode(row).ok().filter(|_| checksum(root, row) == *sum)
    }

    /// Reads a row of format 1.
    pub fn decode_first_format(bytes: &[u8]) -> Option<Self> {
        type Row = (Label, Option<(Extent, u32, bool)>, u32, bool, Vec<UploadId>);
        let (publisher, stored, names, dropped, uploads): Row = codec::decode(bytes).ok()?;
        let stored = stored.map(|(record, bytes, damaged)| {
            (record, Vec::new(), record.len.saturating_sub(bytes), damaged, true)
        });
        let pins = uploads.into_iter().map(|upload| Pin { upload, key: None }).collect();
        Some(Self::from_second_format((publisher, stored, names, 0, dropped, pins)))
    }

    /// Reads a row of format 2.
    pub fn decode_second_format(root: &Hash, bytes: &[u8]) -> Option<Self> {
        let (sum, row) = bytes.split_first_chunk()?;
        codec::decode(row)
            .ok()
            .filter(|_| checksum(root, row) == *sum)
            .map(Self::from_second_format)
    }

    /// Its leaves are unknown. It marked a spared tree by having no pins, or pins with no key.
    fn from_second_format((publisher, stored, names, holds, dropped, pins): SecondRow) -> Self {
        let stored = stored.map(|(record, mut used, uncharged, damaged, is_old)| {
            used.insert(0, record);
            Placement { record, used, gaps: Ranges::default(), uncharged, damaged, is_old }
        });
        let is_upload = !pins.is_empty() && pins.iter().all(|pin| pin.key.is_some());
        let mut row = Self { stored, names, holds, dropped, pins, ..Self::new(publisher) };
        row.spared = row.purpose() == Purpose::Unfinished && !is_upload;
        row
    }
}

/// A record, what it borrows, its uncharged bytes, and whether it is damaged and of format 1.
type SecondPlacement = (Extent, Vec<Extent>, u32, bool, bool);

/// A publisher, a copy, the numbers of names and of holds, whether it is dropped, and the pins.
type SecondRow = (Label, Option<SecondPlacement>, u32, u32, bool, Vec<Pin>);

fn checksum(root: &Hash, row: &[u8]) -> [u8; 8] {
    Fingerprint::of(&[&root.0[..], row].concat()).0
}
