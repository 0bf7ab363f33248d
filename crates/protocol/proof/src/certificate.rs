//! Certificates: seats say that a state is true, and witnesses that it is the latest.

use serde::{Deserialize, Serialize};

use crate::limits::{SEATS_MAX, UNLOGGED_REVOCATIONS_MAX};
use crate::{
    Bulletin, Hash, Invalid, KeyId, KeyRow, Places, PublicKey, Record, Revocation, Seating,
    SecretKey, Signature, Signed, SignedSeating, Word, codec,
};

/// Who may act on a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    /// Every node, and players.
    All,
    /// After a restore, until what that has lost is settled.
    OriginsOnly,
}

/// What a seat signs: that it has had exactly the bulletin's state. The nonces are zero.
#[derive(Serialize, Deserialize)]
struct Endorsement {
    seating: (u64, u64),
    bulletin: Bulletin,
    audience: Audience,
}

impl Record for Endorsement {
    const DOMAIN: &'static str = "ridgeline/1 endorsement";
}

impl Endorsement {
    fn of(seating: &Seating, bulletin: &Bulletin, audience: Audience) -> Self {
        Self {
            seating: seating.rank(),
            bulletin: Bulletin { nonces: Hash::ZERO, ..*bulletin },
            audience,
        }
    }
}

/// The seats' signatures on one state. They hold for any nonces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsements {
    /// Who may sign.
    pub seating: SignedSeating,
    /// Who may act on the state.
    pub audience: Audience,
    /// Each with its signer's place among the seats, in the order of those places.
    #[serde(deserialize_with = "codec::at_most::<SEATS_MAX, _, _>")]
    pub signatures: Vec<(u8, Signature)>,
}

impl Endorsements {
    /// One seat's signature on a bulletin's state.
    pub fn sign(
        seat: &SecretKey,
        seating: &Seating,
        bulletin: &Bulletin,
        audience: Audience,
    ) -> Signature {
        seat.sign_detached(&Endorsement::of(seating, bulletin, audience))
    }

    /// Whether the seat at `place` made this signature.
    pub fn is_by(&self, bulletin: &Bulletin, place: usize, signature: &Signature) -> bool {
        let endorsement = Endorsement::of(&self.seating, bulletin, self.audience);
        let seat = self.seating.seats.get(place);
        seat.is_some_and(|seat| seat.key.verify_detached(&endorsement, signature).is_ok())
    }

    /// Checks that a quorum of seats has had the bulletin's state.
    pub fn check(&self, anchor: &PublicKey, bulletin: &Bulletin) -> Result<(), Invalid> {
        let Self { seating, signatures, .. } = self;
        let are_distinct = signatures.is_sorted_by(|one, next| one.0 < next.0);
        if !seating.covers(bulletin.era) || !are_distinct || signatures.len() < seating.quorum() {
            return Err(Invalid::WrongSigner);
        }
        seating.check(anchor)?;
        for (place, signature) in signatures {
            if !self.is_by(bulletin, usize::from(*place), signature) {
                return Err(Invalid::BadSignature);
            }
        }
        Ok(())
    }
}

/// What makes a bulletin count, whoever has issued it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certificate {
    /// They show that its state is the registry's.
    pub endorsements: Endorsements,
    /// They show that no later one had been acknowledged. They are in the order of their places.
    #[serde(deserialize_with = "codec::at_most::<SEATS_MAX, _, _>")]
    pub words: Vec<Word>,
    /// For the keys that the words name.
    #[serde(deserialize_with = "codec::at_most::<UNLOGGED_REVOCATIONS_MAX, _, _>")]
    pub revocations: Vec<Signed<Revocation>>,
    /// For a local bulletin, the nonces of the full one with the same state, which the words are for.
    pub earlier_nonces: Option<Hash>,
}

impl Certificate {
    pub(crate) fn check(&self, anchor: &PublicKey, bulletin: &Bulletin) -> Result<(), Invalid> {
        self.endorsements.check(anchor, bulletin)?;
        let seating = &self.endorsements.seating;
        if !self.words.is_sorted_by(|one, next| one.place < next.place) {
            return Err(Invalid::WrongSigner);
        }
        if !self.words.iter().all(|word| word.vouches_for(seating, bulletin)) {
            return Err(Invalid::BadSignature);
        }
        let places = Places::from_iter(self.words.iter().map(|word| usize::from(word.place)));
        if seating.panel().gives_lease(places) { Ok(()) } else { Err(Invalid::WrongSigner) }
    }

    /// Whether it has revocations that the bulletin's table lacks.
    pub fn adds_revocations(&self) -> bool {
        !self.revocations.is_empty()
    }

    /// The keys that the words call revoked. Some may come twice.
    pub fn revoked_keys(&self) -> impl Iterator<Item = KeyId> {
        self.words.iter().flat_map(|word| word.revoked.iter().copied())
    }

    /// A row of the bulletin's keys, with the revocation that a witness knows of. Fails if a word calls
    /// the key revoked, and nothing proves it.
    pub(crate) fn complete(&self, row: KeyRow, anchor: &PublicKey) -> Result<KeyRow, Invalid> {
        if row.is_revoked() || self.revoked_keys().all(|key| key != row.id) {
            return Ok(row);
        }
        let is_its_own = |signed: &&Signed<Revocation>| {
            signed.peek_unverified().is_ok_and(|revocation| revocation.key == row.id)
        };
        match self.revocations.iter().find(is_its_own) {
            Some(signed) if row.is_ended_by(signed, anchor) => {
                Ok(KeyRow { revocation: Some(signed.clone()), ..row })
            }
            _ => Err(Invalid::BadSignature),
        }
    }
}
