//! Ridgeline's formats and their verification. Nothing here touches a socket or a disk.
//!
//! Trust flows one way, and each step has a type that only its check can build:
//!
//! 1. The operator's public key (the *anchor*) opens a [`KeyRow`] into a [`GrantedKey`].
//! 2. That key opens a [`SignedRoot`] into a [`VerifiedRoot`]: one signature check per tree.
//! 3. That root proves a run's payload hashes, as a [`ProvenRun`]: hashes only.
//! 4. That run admits received bytes as [`VerifiedSegments`].
//!
//! A key can be revoked after step 4, so whoever sends a segment on must also hold a
//! [`Confirmed`] bulletin whose lease has not lapsed and whose key table still allows the key.

mod account;
mod addresses;
mod binding;
mod budget;
mod bulletin;
pub mod catalogue;
mod certificate;
pub mod codec;
mod digest;
pub mod era;
mod former;
mod groups;
mod hash;
mod keys;
pub mod lab;
pub mod limits;
pub mod merkle;
mod mirrors;
mod name;
mod public_account;
mod receipt;
mod records;
mod run;
mod seating;
mod table;
mod tables;
#[cfg(feature = "testing")]
pub mod testing;
mod time;
mod witnesses;

pub use account::{Paywall, Publisher};
pub use addresses::Addresses;
pub use binding::{
    Binding, BoundFile, FileId, Kind, Place, SignedRoot, Stretch, payload_bytes, segment_count,
};
pub use budget::Budget;
pub use bulletin::{Attestation, Bulletin, Confirmed, LocalBulletin, Nonce, NoncePath, NonceTree};
pub use certificate::{Audience, Certificate, Endorsements};
pub use digest::{Digester, PayloadHash};
pub use former::FormerPanel;
pub use groups::{Handover, Pool, SpreadFolder};
pub use hash::{Hash, random_bytes};
pub use keys::{AgreedKey, KeyId, PublicKey, Record, SecretKey, Signature, Signed};
pub use mirrors::{Mirror, MirrorAction, MirrorOrder, MirrorUrl, MirrorUrlError, Mirrors};
pub use name::{Label, Name, NameError, NameId};
pub use public_account::PublicAccount;
pub use receipt::{Challenge, Receipt, UploadId, Weight};
pub use records::{ChannelRow, Grant, GrantedKey, KeyRow, Member, Revocation, Role, Standing};
pub use run::{ProvenRun, VerifiedRoot, VerifiedSegments, encode_proof, proof_bytes};
pub use seating::{Branch, Era, EraPermit, EraRequest, Rank, Seat, Seating, Seats, SignedSeating};
pub use table::{Row, RowProof, Table, TableChanges, TableHead};
pub use tables::{Tables, TablesChanges, TablesHead};
pub use time::Time;
pub use witnesses::{Panel, Places, WitnessOrigin, Word};

/// Why received data was not believed. Small and `Copy`, because a flood makes millions.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    strum::IntoStaticStr,
    strum::EnumIter,
    strum::EnumCount,
)]
#[strum(serialize_all = "snake_case")]
pub enum Invalid {
    /// The bytes do not parse, or break a stated limit.
    #[error("the data is malformed")]
    Malformed,
    /// A signature does not match its signer.
    #[error("the signature is false")]
    BadSignature,
    /// The signer has no authority over this name or record.
    #[error("the signer has no authority here")]
    WrongSigner,
    /// The proof names another key than the binding does. An honest peer sends this when one
    /// side has yet to hear that the name was signed again, so it is not proof of forgery.
    #[error("the proof is under another key than its name")]
    OtherKey,
    /// The proof names a root that the binding does not. Nor is this proof of forgery, since the name
    /// may have been purged and published again.
    #[error("the proof names a root that its name is not bound to")]
    UnknownRoot,
    /// The hash path does not lead to the trusted root.
    #[error("the hash path does not lead to the trusted root")]
    BadPath,
    /// A payload does not have the hash that its run's proof gives.
    #[error("the content does not match its proof")]
    BadPayload,
    /// The file has no segment with this index.
    #[error("the index is past the end of the file")]
    PastEnd,
}
