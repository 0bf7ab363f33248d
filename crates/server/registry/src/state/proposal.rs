//! What the log holds: changes that the leader has checked. Every replica checks their authors
//! again: see [`super::authority`] and [`super::orders`].

use std::{fmt, io};

use bytes::Bytes;
use ridgeline_proof::{
    Binding, ChannelRow, Hash, KeyId, KeyRow, Label, Member, MirrorOrder, Name, Publisher,
    Revocation, Signed, SignedSeating, UploadId, codec,
};
use ridgeline_registry_client::{
    ChangeId, ChannelStart, Deletion, Expiry, Move, Part, SignedOrder, StateChange, Statement,
    Terms, UploadClaim,
};
use serde::{Deserialize, Serialize};

use super::orders::Age;

/// A change on its way through the log. Whatever depends on the order of changes is checked again
/// when it is applied.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub(crate) id: ChangeId,
    /// The publisher's key that it rests on, which must not be revoked by then.
    pub(crate) key: Option<KeyId>,
    pub(crate) action: Action,
    /// For a commit, the most that the lengths of the publisher's names may then count for. It is the
    /// quota, or more if the receipts say that names share bytes.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "codec::tail")]
    pub(crate) lengths_max: Option<u64>,
}

/// Logs hold these by their position, so new variants go at the end.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Action {
    SetPublisher(Publisher),
    Grant(KeyRow, Label),
    Revoke(KeyId, Signed<Revocation>),
    SetMember(Member),
    CommitV1(Stored<Label>),
    AbortV1(UploadId),
    RetireV1(Vec<Name>),
    MoveChannelV1 {
        channel: Name,
        release: Name,
    },
    SignAgainV1(Stored<Label>),
    /// With the leader's clock, in seconds since 1970.
    Dated(u64, Step),
    /// Puts the rules of this level in force, unless later ones are.
    Raise(u8),
    GrantAddOnly(KeyRow, Label),
    OfferSeating(SignedSeating),
    /// From level 2 on, in place of `SetMember`.
    SetSignedMember(Signed<Member>),
    /// From level 2 on, in place of `SetPublisher`.
    SetSignedPublisher(Signed<Publisher>),
    /// A change as its author signed it, with the leader's clock. Each replica works out the action.
    Ordered(u64, SignedOrder),
    /// Like `Dated`, for a [`Step::Expire`], with the word of a quorum of seats on the names' age.
    Aged(u64, Step, Vec<Signed<Age>>),
    Mirror(Signed<MirrorOrder>),
}

/// A change to names, channels or uploads. New variants go at the end.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    Commit(Stored),
    SignAgain(Stored),
    Claim(Label, UploadClaim),
    Abort(Option<Label>, Vec<UploadId>),
    Incarnate(Label, u64),
    Hold(Vec<Name>),
    Restore(Vec<Name>),
    Purge(Vec<Name>),
    Free(Vec<Name>),
    EndHolds(Vec<u64>),
    MoveChannel {
        row: ChannelRow,
        allow_kind_change: bool,
    },
    DeleteChannels(Vec<Name>),
    MoveChannelFrom(Move),
    KeepChannel(Name),
    SetExpiry(Name, Option<u64>),
    Expire {
        of: (Name, Expiry),
        before: u64,
        names: Vec<Name>,
    },
    Publish(Stored, Terms),
    ListFiles {
        upload: UploadId,
        statement: Statement,
        names: Vec<Name>,
    },
    Begin(Name, ChannelStart),
    ClaimWithin(Label, UploadClaim, u64),
    SettleEra {
        era: u64,
        origin: Option<Label>,
    },
    DeleteChannelsIf(Deletion),
    SetChannelState(StateChange),
    Fence(Name, ridgeline_registry_client::Fenced),
    Bar(Vec<Name>),
    Replace(Label, Vec<KeyId>),
    /// With the bytes that its receipts say it adds.
    Stage(Stored, Terms, Part, u64),
    /// The leader's, for the commit with this number.
    BindStaged(UploadId, u32),
    /// The leader's, after a commit that cannot be bound.
    DropStaged(UploadId),
    PublishVersion(Stored, Terms),
}

impl Step {
    /// The names that it publishes or stages.
    pub(crate) fn commit(&self) -> Option<&Stored> {
        match self {
            Self::Commit(stored) => Some(stored),
            _ => self.commit_with_terms().map(|(stored, _)| stored),
        }
    }

    /// The same, unless it comes with no terms.
    pub(crate) fn commit_with_terms(&self) -> Option<(&Stored, &Terms)> {
        match self {
            Self::Publish(stored, terms)
            | Self::Stage(stored, terms, ..)
            | Self::PublishVersion(stored, terms) => Some((stored, terms)),
            _ => None,
        }
    }
}

/// Distinct names of one publisher, and the origins that gave good receipts for them, each with
/// its incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stored<Origin = (Label, u64)> {
    pub(crate) publisher: Label,
    pub(crate) upload: UploadId,
    pub(crate) bindings: Vec<Binding>,
    pub(crate) origins: Vec<Origin>,
}

/// An encoded [`Proposal`], so that Raft's thread never copies or parses thousands of bindings.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Encoded(Bytes);

impl Encoded {
    pub(crate) fn new(proposal: &Proposal) -> Self {
        Self(codec::encode(proposal).into())
    }

    pub(crate) fn decode(&self) -> io::Result<Proposal> {
        codec::decode(&self.0)
            .map_err(|_| io::Error::other("the log holds a change from a later version"))
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn hash(&self) -> Hash {
        Hash::of(&self.0)
    }
}

impl fmt::Display for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a change of {} bytes", self.len())
    }
}

impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
