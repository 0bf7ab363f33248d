//! The catalogue's format: an append-only Merkle log whose head is in every bulletin.

pub mod compaction;
mod sworn;
pub mod withdrawals;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::sworn::{Cosignature, Cosignatures, Signers};
use crate::hash::Domain;
use crate::limits::ENTRY_BYTES_MAX;
use crate::merkle::{self, Frontier};
use crate::{Binding, BoundFile, Hash, Invalid, KeyId, Label, Name, NameId, UploadId, codec};

const ENTRY: Domain = Domain::new("ridgeline/1 catalogue entry");

/// One entry. For a name, the latest entry holds. Catalogues store a variant by its position, so
/// new ones go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// Binds a name. A later binding of it has the same content, unless [`Entry::Free`] came
    /// between.
    Bind(Binding),
    /// Withdraws a live or held name, and lets origins delete its trees.
    Retire(Name),
    /// Bars an upload's commit, so that origins can delete what it left.
    Abort(UploadId),
    /// Withdraws a name. Origins keep its trees until an [`Entry::Retire`] ends the hold, so until
    /// then its binding can be appended again.
    Hold {
        /// The name.
        name: Name,
        /// Who withdrew it.
        by: Act,
    },
    /// Lets a retired name be bound to other content. Only revoked keys had signed it.
    Free(Name),
    /// Records a change of the channel table.
    Channel(ChannelMove),
    /// Records who brought a retired name back. Its [`Entry::Bind`] follows.
    Revive {
        /// The name.
        name: Name,
        /// Who undid the retire, or published the name again.
        by: Act,
    },
    /// Says which origin group stores the bindings among the next entries. Only a publisher with a
    /// [`crate::Pool`] has these, and only origins need them.
    Placed {
        /// The group that gave the receipts, or `None` if the names stay where they were held.
        group: Option<Label>,
        /// How many entries it covers. They are of the same change.
        entries: u32,
    },
}

impl Entry {
    /// The published name whose state it sets.
    pub fn name(&self) -> Option<&Name> {
        match self {
            Self::Bind(Binding { name, .. })
            | Self::Retire(name)
            | Self::Hold { name, .. }
            | Self::Free(name) => Some(name),
            Self::Abort(_) | Self::Channel(_) | Self::Revive { .. } | Self::Placed { .. } => None,
        }
    }

    /// The name that it leaves with no binding.
    pub fn withdrawn(&self) -> Option<&Name> {
        self.name().filter(|_| !matches!(self, Self::Bind(_)))
    }
}

/// Who made a change, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Act {
    /// The publisher's key, or `None` for the root key.
    pub key: Option<KeyId>,
    /// What the registry leader's clock showed. It is for people to read: no rule depends on it.
    pub unix_seconds: u64,
}

/// One line of a channel's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelMove {
    /// The channel.
    pub channel: Name,
    /// Where it pointed, or `None` if this move made it.
    pub from: Option<Name>,
    /// Where it then pointed, or `None` if this move deleted it.
    pub to: Option<Name>,
    /// Who moved it.
    pub by: Act,
}

/// The leaf for an encoded [`Entry`].
pub fn leaf(encoded: &[u8]) -> Hash {
    ENTRY.hash(encoded)
}

/// The catalogue at one size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The number of entries.
    pub size: u64,
    /// The root over them.
    pub root: Hash,
}

impl Head {
    /// The head of the entries that `frontier` covers.
    pub fn of(frontier: &Frontier) -> Self {
        Self { size: frontier.size(), root: frontier.root() }
    }
}

/// Consecutive encoded entries, as a parent sends them to a follower.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// At least one entry.
    #[serde(deserialize_with = "codec::at_most::<{ crate::limits::PAGE_ENTRIES_MAX }, _, _>")]
    pub entries: Vec<Bytes>,
    /// The path of the last entry, at the size that the follower named.
    pub path: Vec<Hash>,
}

impl Page {
    /// Checks that these entries are the ones that follow `frontier` in the catalogue at `head`.
    /// It is the plain twin of the check that a stored catalogue makes while it appends them.
    pub fn check(&self, frontier: &Frontier, head: &Head) -> Result<(), Invalid> {
        let (last, earlier) = self.entries.split_last().ok_or(Invalid::Malformed)?;
        let mut frontier = frontier.clone();
        for entry in earlier {
            frontier.push(leaf(entry), |_, _| {});
        }
        frontier.check_next(leaf(last), head.size, &self.path, &head.root)
    }
}

/// One encoded entry and its path, as an edge sends it to a player.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryProof {
    /// The entry's place in the log.
    pub position: u64,
    /// Its path, at the size that the player named.
    pub path: Vec<Hash>,
    /// The encoded [`Entry`].
    pub entry: Bytes,
}

impl EntryProof {
    /// The longest encoding.
    pub const ENCODED_BYTES_MAX: usize = ENTRY_BYTES_MAX + 4096;

    /// The length of the encoding that begins with `start`, which must reach the entry's first byte.
    pub fn encoded_length(start: &[u8]) -> Result<usize, Invalid> {
        let fields = postcard::take_from_bytes::<(u64, Vec<Hash>, usize)>(start);
        let ((_position, _path, entry_bytes), rest) = fields.or(Err(Invalid::Malformed))?;
        let length = (start.len() - rest.len()).saturating_add(entry_bytes);
        (length <= Self::ENCODED_BYTES_MAX).then_some(length).ok_or(Invalid::Malformed)
    }

    /// Checks that the catalogue at `head` holds this entry, and that it binds `name`.
    pub fn check(&self, name: &NameId, head: &Head) -> Result<BoundFile, Invalid> {
        self.check_any(name, head)?.ok_or(Invalid::Malformed)
    }

    /// The same for an entry that may also withdraw `name`, which gives `None`.
    pub fn check_any(&self, name: &NameId, head: &Head) -> Result<Option<BoundFile>, Invalid> {
        let path = self.path.iter().copied();
        merkle::check_path(leaf(&self.entry), self.position, head.size, path, &head.root)?;
        let entry: Entry = codec::decode(&self.entry)?;
        if entry.name().ok_or(Invalid::Malformed)?.id() != *name {
            return Err(Invalid::BadPath);
        }
        let Entry::Bind(binding) = entry else { return Ok(None) };
        BoundFile::new(binding).map(Some)
    }
}
