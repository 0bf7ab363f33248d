//! The messages of upload and repair links.

use std::time::Duration;

use ridgeline_proof::{
    Binding, Challenge, Hash, Label, Name, PayloadHash, Receipt, Signed, SignedSeating, UploadId,
    Weight,
};
use serde::{Deserialize, Serialize};

use crate::{Layout, Ranges, Sketch};

/// A tree that a publisher is about to send.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offered {
    /// Its root.
    pub root: Hash,
    /// Its content.
    pub sketch: Sketch,
    /// Stored trees that are known to have some of that content. The origin looks for others too.
    pub sources: Vec<Hash>,
}

/// What an origin needs to make a tree that it lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    /// The bytes to send.
    pub ranges: Ranges,
    /// The stored trees that have the rest.
    pub sources: Vec<Hash>,
}

impl Need {
    /// All of a tree of this length.
    pub fn whole(bytes: u32) -> Self {
        Self { ranges: Ranges::whole(bytes), sources: Vec::new() }
    }
}

/// One tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Put {
    /// What the payloads must hash to.
    pub root: Hash,
    /// What they are.
    pub layout: Layout,
    /// Their content.
    pub sketch: Sketch,
    /// Which of their bytes follow, and where the rest are.
    pub sent: Need,
}

impl Put {
    /// Whether its parts agree with each other.
    pub fn is_consistent(&self) -> bool {
        self.sketch.fits(&self.layout) && self.sent.ranges.end() <= self.sketch.bytes()
    }

    /// The memory that checking it takes. A tree that borrows is put together beside the bytes that were sent.
    pub fn memory_bytes(&self) -> usize {
        let (sent, whole) = (self.sent.ranges.bytes() as usize, self.layout.bytes());
        whole + if sent < whole { sent } else { 0 }
    }
}

/// What a publisher asks of an origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Gets [`Success::Lacking`]. The requests that follow belong to the same upload.
    Offer {
        /// The upload, or `None` for a dry run, which changes nothing. The operator may ask for that.
        upload: Option<UploadId>,
        /// The serial of the account, as the publisher knows it. An origin that has an older one
        /// catches up first, so that a new quota holds at once.
        serial: u64,
        /// Some of its trees.
        trees: Vec<Offered>,
    },
    /// Gets [`Success::Done`] if the quota and the disk have room for this much more.
    Weigh {
        /// The number of new trees.
        trees: u64,
        /// The bytes that would be sent.
        bytes: u64,
    },
    /// Gets [`Success::Done`] once the tree is on disk. If the origin cannot make it from the bytes
    /// that it has, it gets [`Refused::Lacking`]: send it again, whole.
    Put(Put),
    /// The bindings that the publisher will commit. Gets [`Success::Done`].
    Seal(Vec<Binding>),
    /// Gets [`Success::Receipt`] for the bindings last sealed on this link.
    Sign(Challenge),
    /// Gets [`Success::Hashes`] for these trees of the publisher.
    Hashes(Vec<Hash>),
    /// Gets [`Success::Stored`]. The operator may ask too.
    Stored(Label),
    /// Has a publisher's unfinished uploads aborted and deleted, but for the trees that a backup of
    /// the registry may list. Gets [`Success::Stored`] for what was given up. The operator may ask too.
    Abandon(Label),
    /// Gets [`Success::Bytes`] of a release's manifest, also one that no edge serves. The operator may
    /// ask too. Since level 2.
    Manifest {
        /// The release.
        name: Name,
        /// The tree that has the first byte wanted.
        root: Hash,
        /// Where that byte is in the manifest.
        offset: u64,
    },
    /// No longer sent. It keeps the later variants in their places.
    Unused0,
    /// Has every copy of some content erased that no live or held name is bound to. Gets
    /// [`Success::Kept`] for one page of the publisher's trees. Only the operator may ask. Since level 3.
    Purge {
        /// The publisher.
        publisher: Label,
        /// The content.
        purged: Purged,
        /// Where the page before ended.
        after: Option<Hash>,
    },
    /// Gets [`Success::Gaps`]. The operator may ask too, with no upload. Since level 3.
    Gaps {
        /// If there is one, the trees are read back.
        upload: Option<UploadId>,
        /// The trees.
        roots: Vec<Hash>,
    },
    /// Like [`Request::Abandon`], also for the trees that a backup may list. Only the operator may
    /// ask. Since level 3.
    AbandonSpared(Label),
    /// Gets [`Success::Weight`] for these stored trees. Since level 3.
    Weight(Vec<Hash>),
    /// Like [`Request::Unused0`].
    Unused1,
    /// The same.
    Unused2,
    /// The same.
    Unused3,
    /// Gets [`Success::Keeps`]. The operator may ask too. Since level 3.
    Keeps(Vec<Name>),
    /// Gets [`Success::Uncopied`]. Only the operator may ask. Since level 3.
    Inherited {
        /// Whose names are handed over.
        publisher: Label,
        /// The group that they leave.
        from: Label,
    },
    /// Gets [`Success::Seating`], also while the registry is down. Only the operator may ask. Since level 4.
    Seating,
    /// Like [`Request::Put`], but a parcel follows from which the origin makes the bytes. If they come
    /// out wrong, for whatever reason, it gets [`Refused::Lacking`]. Since level 5.
    Build {
        /// The tree, and the bytes that the parcel stands for.
        put: Put,
        /// The parcel's length.
        parcel_bytes: u32,
    },
    /// Like [`Request::Put`], but the origin fetches the tree from another of its group. If that fails it
    /// gets [`Refused::Lacking`]. Since level 5.
    Pull {
        /// The tree.
        root: Hash,
        /// The origin that has it.
        from: Label,
        /// How long the fetch may take.
        time_max: Duration,
    },
    /// Gets [`Success::Done`]. A publisher times it, to see whether this link is faster than a busy one. Since level 5.
    Ballast(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// Content that the operator has purged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Purged {
    /// The name and digest of each file. A copy under any other name goes too.
    pub files: Vec<(Name, Hash)>,
    /// Folders whose files go whatever their digest, such as the one of a release's blocks and deltas.
    pub folders: Vec<Name>,
    /// Last parts of names, whose files go in any folder. All deltas from one release have the same.
    pub file_names: Vec<String>,
}

/// Why an origin still has purged content. The later ones last longer.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum Kept {
    /// It has begun.
    #[error("is still erasing them")]
    Erasing,
    /// A header does not read, so what its tree holds is unknown.
    #[error("has a damaged tree that may have them, until it is repaired")]
    Unreadable,
    /// Only an origin of 0.4 says this: a peer is older still, or has not been reached.
    #[error("cannot erase part of a tree until it has seen every origin of its group run 0.4")]
    OldPeer,
    /// They are part of a name that a restore of the registry may have taken.
    #[error(
        "has them under another name, which a later backup of the registry may list, until you \
         run `publisher abort-uploads --spared`"
    )]
    Spared,
    /// Freed bytes could neither be punched out nor overwritten.
    #[error("could not write to its disk, and tries again when it is restarted")]
    Disk,
}

/// An origin's answer to one [`Request`].
pub type Reply = Result<Success, Refused>;

/// What a granted request gives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Success {
    /// For each offered tree, what is needed, or `None` if the origin has it.
    Lacking(Vec<Option<Need>>),
    /// Nothing more.
    Done,
    /// The receipt.
    Receipt(Signed<Receipt>),
    /// The payload hashes of each tree.
    Hashes(Vec<Vec<PayloadHash>>),
    /// What the publisher's trees take.
    Stored(Stored),
    /// Not the reply yet: the origin has stored others' trees lately, and this request is queued.
    Working,
    /// The next bytes, at most [`crate::limits::PIECE_BYTES`].
    Bytes(Vec<u8>),
    /// No longer sent. It keeps the later variants in their places.
    Unused,
    /// What one page of trees has left of purged content.
    Kept {
        /// The most lasting reason why any is left.
        why: Option<Kept>,
        /// What to pass as `after` for the next page. `None` on the last.
        next: Option<Hash>,
    },
    /// For each tree, the leaves that the copy lacks, or `None` if there is no good copy.
    Gaps(Vec<Option<Ranges>>),
    /// The weight.
    Weight(Weight),
    /// The receipt of an origin that has yet to copy its group's earlier trees. Since level 3.
    ReceiptOfNewOrigin(Signed<Receipt>),
    /// For each name, whether it is live or held, and this origin's group must store it.
    Keeps(Vec<bool>),
    /// About how many trees it has yet to copy. Zero only if it has all that were handed over.
    Uncopied(u64),
    /// The latest that the origin has heard of.
    Seating(Option<SignedSeating>),
}

/// What one publisher's trees take on an origin. A byte that several trees share counts once, in
/// the first of these that applies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// Bytes that live names use.
    pub live_bytes: u64,
    /// Bytes of uploads that have not been committed.
    pub unfinished_bytes: u64,
    /// Bytes that retired names use until their hold ends.
    pub held_bytes: u64,
}

/// Why an origin does not do as asked.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Refused {
    /// It has no lease, so it cannot tell whether the key is valid. Try again.
    #[error("it is out of touch with the registry")]
    Unavailable,
    /// The link's key is revoked.
    #[error("the key is revoked")]
    Revoked,
    /// The key is unknown or not for these names, or another group stores this publisher.
    #[error("it does not store these names for this key")]
    NotAllowed,
    /// Stored and unfinished trees together would pass the publisher's quota.
    #[error(
        "the quota is {quota} bytes, stored and unfinished trees take {used}, and {wanted} more \
         do not fit"
    )]
    OverQuota {
        /// The publisher's quota.
        quota: u64,
        /// What its trees take now.
        used: u64,
        /// What it asks to add.
        wanted: u64,
    },
    /// Retired content takes more than its allowance.
    #[error(
        "retired content that is still held takes {held} bytes, and {allowance} are allowed; wait \
         for a hold to end, or end one with `retire --now`"
    )]
    HoldFull {
        /// The allowance.
        allowance: u64,
        /// What only retired names use.
        held: u64,
    },
    /// Too many of the publisher's uploads are unfinished.
    #[error("too many uploads are unfinished; try again when they have been collected")]
    TooManyUnfinished,
    /// The payloads do not hash to this root.
    #[error("the bytes do not match the root {0}")]
    Mismatch(Hash),
    /// The origin has no good copy of this tree, or of bytes that were left out of it.
    #[error("it lacks the tree {0}")]
    Lacking(Hash),
    /// A binding does not hold, or a request is out of order or over a limit.
    #[error("{0}")]
    Invalid(String),
    /// The disk is full, or a write or a sync failed.
    #[error("its disk failed: {0}")]
    Disk(String),
}

/// What an origin asks of a peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fetch {
    /// Gets one [`Described`] for each root.
    Describe(Vec<Hash>),
    /// Gets, for each tree, `true` and then those bytes, or `false` if any of them is not good.
    Read(Vec<(Hash, Ranges)>),
    /// Gets those of the roots of which the peer is sure that it has no copy, good or bad. Since level 2.
    Absent(Vec<Hash>),
    /// Gets, for each tree, the leaves that the peer's copy is known to lack. Since level 3.
    Gaps(Vec<Hash>),
    /// Gets the hash of each of a tree's payloads, also of those that are erased, or `None` if the
    /// peer has no copy with a good header. Since level 3.
    Hashes(Hash),
    /// Gets the reply that [`Request::Inherited`] would, for this publisher and the asker's group. Since
    /// level 3.
    Inherited(Label),
}

/// A tree without its payloads, or `None` if the peer has no copy with a good header.
pub type Described = Option<(Layout, Sketch)>;
