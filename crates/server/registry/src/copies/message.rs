//! What a replica and an origin's copy say to each other.

use ridgeline_control::{Link, LinkError, within};
use ridgeline_proof::catalogue::Head;
use ridgeline_proof::limits::KEYS_MAX;
use ridgeline_proof::{
    KeyId, KeyRow, Member, Name, Revocation, Role, Signed, SignedSeating, TablesChanges, codec,
};
use serde::{Deserialize, Serialize};

use super::{Milestone, Position};
use crate::limits::{LATER_NAMES_MAX, TRANSFER_TIMEOUT};
use crate::raft::LogEntry;

/// From the replica. An origin that cannot do as asked closes the link.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Gets [`Holdings`].
    Holdings,
    /// The next committed entries. There is no reply.
    Entries(Vec<LogEntry>),
    /// The seats' word on the entries so far. [`Holdings`] come once it is synced, unless they come for a later one.
    Milestone(Box<Milestone>),
    /// For this era. Gets the [`Base`], and then an [`Offer`] and its image get [`Holdings`].
    Checkpoint(u64),
    /// Gets a [`Description`].
    Describe,
    /// Gets the checkpoint's milestone, its image, and the tail.
    Fetch,
    /// Gets what has come [`Later`] than this catalogue.
    Later(Head),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Holdings {
    /// `None` if it has no copy, or one that the log does not continue.
    pub(crate) end: Option<Position>,
    pub(crate) has_long_tail: bool,
}

/// The heads of the catalogue and the facts in the origin's checkpoint, if an image may build on those.
pub(crate) type Base = Option<[Head; 2]>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Offer {
    pub(crate) milestone: Milestone,
    /// Whether the image builds on nothing.
    pub(crate) is_whole: bool,
}

/// All that a recovery needs in order to choose among copies.
#[derive(Serialize, Deserialize)]
pub(crate) struct Description {
    /// The end of its copy, if it has one.
    pub(crate) end: Option<Milestone>,
    /// Whether that copy has every change that was acknowledged on its word.
    pub(crate) is_whole: bool,
    /// Whether its witness counts, and so has heard of every such change.
    pub(crate) counts: bool,
    /// How far it has followed the registry, if at all.
    pub(crate) heard: Option<Heard>,
    /// The latest that its witness knows to have been in force.
    pub(crate) seating: Option<SignedSeating>,
    /// Its witness's, which the log may lack.
    #[serde(deserialize_with = "codec::at_most::<KEYS_MAX, _, _>")]
    pub(crate) revocations: Vec<KeyRow>,
}

/// How far a node knows the registry to have got. Nobody has signed this.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heard {
    /// The era.
    pub era: u64,
    /// The last entry of the log.
    pub sequence: u64,
    /// The size of the catalogue.
    pub catalogue_size: u64,
}

/// What a core sends a replica that calls it as it would an origin's copy.
#[derive(Serialize, Deserialize)]
pub struct Hearsay {
    /// How far it has followed the registry. `None` if it cannot tell, which counts as silence.
    pub heard: Option<Heard>,
    /// The latest that it knows to have been in force.
    pub seating: Option<SignedSeating>,
    /// The keys that it refuses.
    #[serde(deserialize_with = "codec::at_most::<KEYS_MAX, _, _>")]
    pub revoked: Vec<KeyId>,
    /// The revocations of those that it has seen in the log.
    #[serde(deserialize_with = "codec::at_most::<KEYS_MAX, _, _>")]
    pub revocations: Vec<Signed<Revocation>>,
}

impl Hearsay {
    /// Sends it, if the caller is a replica. Gives that one, if it then says that its era waits for this core.
    pub async fn tell(&self, link: &mut Link) -> Result<Member, LinkError> {
        let replica = link.peer().member().filter(|peer| peer.role == Role::Registry).cloned();
        let replica = replica.ok_or(LinkError::Stranger)?;
        within(TRANSFER_TIMEOUT, link.send(self)).await?;
        within(TRANSFER_TIMEOUT, link.recv()).await.map(|IsAwaited(_)| replica)
    }
}

/// A running leader's reply to [`Hearsay`], with its era. The core closes the link once it has answered for that.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsAwaited(pub(crate) u64);

/// What an origin has followed since a state that the registry goes back to. Nobody has signed it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Later {
    /// The names that were deleted, and those that were retired and have not come back. Each with whether it was freed.
    #[serde(deserialize_with = "codec::at_most::<LATER_NAMES_MAX, _, _>")]
    pub(crate) withdrawn: Vec<(Name, bool)>,
    /// False if there are more, or a compaction may have dropped some.
    pub(crate) is_whole: bool,
    /// Every row of its latest tables.
    pub(crate) tables: Option<TablesChanges>,
}
