//! Receipts: an origin's word that it holds an upload on disk.

use serde::{Deserialize, Serialize};

use crate::codec::{self, hex_array};
use crate::hash::Domain;
use crate::{Binding, Hash, Label, Record};

hex_array! {
    /// Drawn by the publisher. Origins keep an upload's trees until the catalogue aborts it.
    UploadId, 16
}

/// A reading of the registry leader's clock. A receipt that repeats a recent one is recent too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    /// Names the clock: drawn anew by each leader.
    pub clock: u64,
    /// The reading, in milliseconds.
    pub issued_ms: u64,
}

impl Challenge {
    /// The clock of a leader that reads [weights](Receipt::weight) starts here. Publishers of version
    /// 0.3.1 carry challenges to origins, and would not carry another field.
    pub const WEIGHING_EPOCH_MS: u64 = 1 << 62;

    /// Whether the receipt is to have a weight.
    pub fn asks_for_weight(self) -> bool {
        self.issued_ms >= Self::WEIGHING_EPOCH_MS
    }
}

/// What a commit would do to a publisher's quota of bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weight {
    /// What committed names count for.
    pub used: u64,
    /// The bytes of the commit's trees that are not among those.
    pub added: u64,
}

/// Signed by an origin that, after seeing `challenge`, had every tree of these bindings synced to
/// disk, and had checked their signatures, their leaves and each file's digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The signer.
    pub origin: Label,
    /// Which run of the signer this is, as the registry counts them. A later run may have another
    /// disk, so it voids the receipts of earlier ones.
    pub incarnation: u64,
    /// The upload.
    pub upload: UploadId,
    /// Shows the receipt's age.
    pub challenge: Challenge,
    /// See [`Receipt::hash_bindings`].
    pub bindings: Hash,
    /// The commit's weight, and the number of catalogue entries whose names that counts as committed.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "codec::tail")]
    pub weight: Option<(Weight, u64)>,
}

impl Receipt {
    /// The hash by which a receipt names the bindings of one commit, in order.
    pub fn hash_bindings(bindings: &[Binding]) -> Hash {
        const BINDINGS: Domain = Domain::new("ridgeline/1 receipt bindings");
        BINDINGS.hash(&codec::encode(bindings))
    }
}

impl Record for Receipt {
    const DOMAIN: &'static str = "ridgeline/2 receipt";
}
