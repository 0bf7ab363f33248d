//! What a follower asks its parent over control links. Registries and cores answer alike.

use std::ops::Range;
use std::sync::Arc;

use ridgeline_proof::catalogue::EntryProof;
use ridgeline_proof::catalogue::compaction::{Compaction, Gap, SignedCompaction, SparsePage};
use ridgeline_proof::catalogue::withdrawals::SignedWithdrawals;
use ridgeline_proof::{
    Attestation, Certificate, Hash, Label, NameId, SignedSeating, TablesChanges, TablesHead, codec,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Joins the parent's next round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundRequest {
    /// The root of the child's nonce tree.
    pub nonce: Hash,
    /// The tables that the child holds.
    pub have: TablesHead,
    /// Someone waits for this round, so the parent should start one as soon as it may.
    pub urgent: bool,
}

/// A finished round.
#[derive(Clone, Debug)]
pub struct Round {
    /// The attestation of the request's nonce.
    pub attestation: Attestation,
    /// What turns the child's tables into exactly those of the bulletin.
    pub changes: TablesChanges,
}

/// A round as it is sent. The certificate comes last, so that it can be left out.
#[derive(Serialize, Deserialize)]
struct SentRound<A, C> {
    attestation: A,
    changes: C,
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "codec::tail")]
    certificate: Option<Arc<Certificate>>,
}

impl Serialize for Round {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { attestation, changes } = self;
        SentRound { attestation, changes, certificate: attestation.certificate.clone() }
            .serialize(to)
    }
}

impl<'de> Deserialize<'de> for Round {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let SentRound { attestation, changes, certificate } = Deserialize::deserialize(from)?;
        Ok(Self { attestation: Attestation { certificate, ..attestation }, changes })
    }
}

/// The reply to a [`RoundRequest`].
pub type RoundReply = Result<Round, Elsewhere>;

/// Names the catalogue entries whose withdrawals are wanted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageRequest {
    /// The first entry wanted.
    pub from: u64,
    /// The catalogue's size in the child's bulletin, which the page is proved against.
    pub size: u64,
}

/// The parent cannot answer now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Elsewhere {
    /// The registry's leader, if the parent knows it.
    pub leader: Option<Label>,
}

/// Asks for catalogue entries, but for those in some gaps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SparseRequest {
    /// The entries wanted.
    pub positions: Range<u64>,
    /// Those of them for which hashes will do.
    pub gaps: Vec<Gap>,
    /// As in [`PageRequest`].
    pub size: u64,
}

/// The reply to a [`SparseRequest`].
pub type SparseReply = Result<SparsePage, Elsewhere>;

/// The parent's latest compaction, if it is later than the child's.
pub type CompactionReply = Option<SignedCompaction>;

/// Encodes a [`CompactionReply`].
pub fn encode_compaction(reply: Option<&SignedCompaction>) -> Vec<u8> {
    codec::encode(&reply.map(SignedCompaction::first_page))
}

/// Encodes the reply to [`CatalogueRequest::Gaps`].
pub fn encode_gaps(latest: Option<&Compaction>, size: u64, skipped: usize) -> Vec<u8> {
    let same = latest.filter(|latest| latest.size() == size);
    codec::encode(same.map_or(&[][..], |same| same.signed().page_from(skipped)))
}

/// The names that the first of the wanted entries withdraw, if a replica in reach has those.
pub type WithdrawalsReply = Option<SignedWithdrawals>;

/// The most names in a [`BindingsRequest`].
pub const BINDINGS_MAX: usize = 64;

/// Asks for the latest bindings of some names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BindingsRequest {
    /// As in [`PageRequest`].
    pub size: u64,
    /// The names, each with the position of the binding that the child has. A replica goes by that.
    #[serde(deserialize_with = "codec::at_most::<BINDINGS_MAX, _, _>")]
    pub names: Vec<(NameId, u64)>,
}

/// For each of the first names that were asked for, the proof of its latest binding. If the name is withdrawn, it
/// is of the child's binding, so an honest parent nearly always has one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BindingsReply(
    #[serde(deserialize_with = "codec::at_most::<BINDINGS_MAX, _, _>")] pub Vec<Option<EntryProof>>,
);

/// What an origin tells each replica, again and again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SeatingReport {
    /// The latest seating that it has heard of.
    pub latest: Option<SignedSeating>,
    /// Whether that is on its disk.
    pub is_stored: bool,
}

/// The latest seating that the registry has been given.
pub type SeatingReply = Option<SignedSeating>;

/// What a catalogue link carries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogueRequest {
    /// Asks for a [`SparseReply`].
    Page(SparseRequest),
    /// Asks for a [`CompactionReply`].
    Compaction {
        /// The size of the latest that the child knows, or zero.
        after: u64,
    },
    /// Asks for a [`WithdrawalsReply`].
    Withdrawals(PageRequest),
    /// Asks for a [`BindingsReply`].
    Bindings(BindingsRequest),
    /// Only version 0.3.1 sent this. It keeps the places of the later requests.
    Replicas,
    /// From level 3 on: asks for a [`SeatingReply`].
    Seating(SeatingReport),
    /// From level 3 on: asks for the next gaps of a compaction whose reply had only the first. It gets
    /// none if that is no longer the parent's latest.
    Gaps {
        /// The compaction's size.
        size: u64,
        /// How many of its gaps the child has.
        skipped: usize,
    },
}
