//! The registry's word on which names a stretch of the catalogue withdraws.
//!
//! It is short however much the stretch binds. So an edge that has yet to copy the stretch can tell
//! which of the names that it knows are still live.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::catalogue::sworn::Sworn;
use crate::catalogue::{Cosignatures, Head, Signers};
use crate::{Hash, Invalid, Member, NameId, PublicKey, Record, SecretKey, Signed, codec};

/// The start of a name's hash. A name that shares it with a withdrawn one only waits for the entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShortId([u8; 8]);

impl From<NameId> for ShortId {
    fn from(name: NameId) -> Self {
        Self(*name.0.first_chunk().expect("a hash is longer"))
    }
}

/// What a replica signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawals {
    /// The catalogue that it speaks of.
    pub head: Head,
    /// The entries that it speaks of.
    pub positions: Range<u64>,
    /// The root over all before them.
    pub root_before: Hash,
    /// Every name that one of them withdraws, or brings back.
    pub names: Vec<ShortId>,
}

impl Record for Withdrawals {
    const DOMAIN: &'static str = "ridgeline/1 withdrawals";
}

/// [`Withdrawals`] as they are sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedWithdrawals {
    sworn: Sworn<Withdrawals>,
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "codec::tail")]
    cosignatures: Option<Cosignatures>,
}

impl SignedWithdrawals {
    /// Signs them as `replica`.
    pub fn sign((key, replica): (&SecretKey, Signed<Member>), withdrawals: &Withdrawals) -> Self {
        Self { sworn: Sworn { statement: key.sign(withdrawals), replica }, cosignatures: None }
    }

    /// The same with these signatures of other seats, or with none for a peer that knows of no seats.
    pub fn with(self, cosignatures: Option<Cosignatures>) -> Self {
        Self { cosignatures, ..self }
    }

    /// Checks that they are signed, for entries from `from` on of the catalogue at `head`.
    /// The caller must see whether the signers suffice.
    pub fn check(
        &self,
        anchor: &PublicKey,
        from: u64,
        head: &Head,
    ) -> Result<(Withdrawals, Signers), Invalid> {
        let (withdrawals, signers) = self.sworn.check(anchor, self.cosignatures.as_ref())?;
        let Range { start, end } = withdrawals.positions;
        let is_asked =
            withdrawals.head == *head && start == from && start < end && end <= head.size;
        is_asked.then_some((withdrawals, signers)).ok_or(Invalid::Malformed)
    }
}
