//! What the index knows of one tree, and the rules for keeping it.

use ridgeline_proof::{Hash, KeyId, Label, UploadId, codec};
use ridgeline_upload::Fingerprint;
use serde::{Deserialize, Serialize};

use super::coverage::Extent;
use crate::limits::PINS_KEPT_MAX;

/// This replica's copy of a tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Where the record is.
    pub record: Extent,
    /// The bytes of other records that it uses.
    pub borrowed: Vec<Extent>,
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
        std::iter::once(self.record).chain(self.borrowed.iter().copied())
    }
}

/// An upload's hold on a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The upload.
    pub upload: UploadId,
    /// The key that made it. Format 1 did not record this, and [`TreeRow::spare`] forgets it.
    pub key: Option<KeyId>,
}

/// Why a tree is on disk. Bytes that several trees share count for the first of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
        Self { publisher, stored: None, names: 0, holds: 0, dropped: false, pins: Vec::new() }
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
        self.is_needed() && self.intact().is_none()
    }

    /// Whether the collector should look at it.
    pub fn needs_review(&self) -> bool {
        !self.is_needed() || self.pins.len() > PINS_KEPT_MAX
    }

    /// Whether this upload keeps it.
    pub fn is_pinned_by(&self, upload: UploadId) -> bool {
        self.pins.iter().any(|pin| pin.upload == upload)
    }

    /// Keeps the tree for an upload, even if it was dropped.
    pub fn pin(&mut self, pin: Pin) {
        self.dropped = false;
        if !self.is_pinned_by(pin.upload) {
            self.pins.push(pin);
        }
    }

    /// Notes that it may have had a name that a restore took, so that the end of its uploads, or of
    /// their keys, says nothing of it. The pins stay, since those uploads may still commit.
    pub fn spare(&mut self) {
        self.dropped = false;
        self.pins.iter_mut().for_each(|pin| pin.key = None);
    }

    /// Whether it is known to be here only for uploads, if no name needs it.
    pub fn is_only_an_upload(&self) -> bool {
        !self.pins.is_empty() && self.pins.iter().all(|pin| pin.key.is_some())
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
        let stored = stored.map(|(record, bytes, damaged)| Placement {
            record,
            borrowed: Vec::new(),
            uncharged: record.len.saturating_sub(bytes),
            damaged,
            is_old: true,
        });
        let pins = uploads.into_iter().map(|upload| Pin { upload, key: None }).collect();
        Some(Self { publisher, stored, names, holds: 0, dropped, pins })
    }
}

fn checksum(root: &Hash, row: &[u8]) -> [u8; 8] {
    Fingerprint::of(&[&root.0[..], row].concat()).0
}
