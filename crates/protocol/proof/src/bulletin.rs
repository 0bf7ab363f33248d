//! Bulletins: the registry's signed state, shown to be fresh by a Merkle tree of nonces.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::{LEASE, LOCAL_AGE_MAX, NONCE_PATH_STEPS_MAX};
use crate::merkle::{Side, Tree};
use crate::{
    Certificate, Hash, Invalid, KeyId, KeyRow, Member, PublicKey, Record, Role, SecretKey, Signed,
    SignedSeating, TablesHead, Time, catalogue, codec,
};

/// The registry's state, as it was at some moment after every nonce under `nonces` was drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    /// The root of this round's nonce tree.
    pub nonces: Hash,
    /// Which registry this is: see [`crate::era`]. Only in a new era can the tables or the
    /// catalogue go back.
    pub era: u64,
    /// Within an era, grows with every change.
    pub sequence: u64,
    /// The tables.
    pub tables: TablesHead,
    /// The catalogue.
    pub catalogue: catalogue::Head,
}

impl Record for Bulletin {
    const DOMAIN: &'static str = "ridgeline/1 bulletin";
}

/// A bulletin whose table of keys lacks revocations that its certificate has. It is signed under another
/// label, so that nobody takes it without the certificate.
#[derive(Serialize, Deserialize)]
struct IncompleteBulletin(Bulletin);

impl Record for IncompleteBulletin {
    const DOMAIN: &'static str = "ridgeline/1 incomplete bulletin";
}

impl Bulletin {
    /// Signs it as the issuer, for an [`Attestation`] with this certificate.
    pub fn sign(&self, issuer: &SecretKey, certificate: Option<&Certificate>) -> Signed<Self> {
        match certificate.is_some_and(Certificate::adds_revocations) {
            true => issuer.sign(&IncompleteBulletin(*self)).cast(),
            false => issuer.sign(self),
        }
    }
}

/// A bulletin from a replica that asked no other for it. It is as good as a full one whose nonces
/// were drawn `age` earlier.
///
/// It is longer than a [`Bulletin`] and signed under another label, so nothing takes it for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalBulletin {
    /// The replica's state.
    pub bulletin: Bulletin,
    /// On the replica's clock, from before it last asked the leader to after the nonces arrived.
    pub age: Duration,
}

impl Record for LocalBulletin {
    const DOMAIN: &'static str = "ridgeline/1 local bulletin";
}

impl LocalBulletin {
    /// A bulletin of this age, for a nonce from `drawn`, has all that was acknowledged before the
    /// time returned. The signer's clock may be 1% slow, and ours 1% fast.
    pub fn as_of(drawn: Time, age: Duration) -> Option<Time> {
        (age <= LOCAL_AGE_MAX).then(|| drawn.checked_sub(age + age / 32))?
    }

    /// Signs it for [`Attestation::bulletin`].
    pub fn sign(&self, replica: &SecretKey) -> Signed<Bulletin> {
        replica.sign(self).cast()
    }
}

/// An unguessable value, and a time no later than when anyone else could first see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Nonce {
    /// The value.
    pub value: Hash,
    /// When it was drawn.
    pub drawn: Time,
}

/// The hashes that lead from one nonce up to a bulletin, through each relay's tree on the way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoncePath(Vec<(Side, Hash)>);

impl NoncePath {
    /// Its length.
    pub fn steps(&self) -> usize {
        self.0.len()
    }
}

/// One node's nonces for one round. Only the root goes upward, as a nonce in the parent's tree.
#[derive(Clone, Debug)]
pub struct NonceTree(Tree);

impl NonceTree {
    /// Builds the tree over at least one nonce.
    pub fn new(nonces: Vec<Hash>) -> Self {
        Self(Tree::new(nonces))
    }

    /// What goes upward.
    pub fn root(&self) -> Hash {
        self.0.root()
    }

    /// Turns the attestation of the root into one of nonce number `index`.
    pub fn attest(&self, index: usize, of_root: &Attestation) -> Attestation {
        let steps = self.0.sided_path(index).chain(of_root.path.0.iter().copied());
        Attestation { path: NoncePath(steps.collect()), ..of_root.clone() }
    }
}

/// A bulletin with all that is needed to trust it, given only the anchor and one's own nonce.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// Signed by `replica`. For one who asked for that, it may be a [`LocalBulletin`].
    pub bulletin: Signed<Bulletin>,
    /// The signer's credential. With a certificate, that may also be an origin.
    pub replica: Signed<Member>,
    /// From the receiver's nonce to [`Bulletin::nonces`].
    pub path: NoncePath,
    /// `None` if the overlay has no seats yet. It travels as a message's last field, and only to
    /// those who know of it: see [`Attestation::encode`].
    #[serde(skip)]
    pub certificate: Option<Arc<Certificate>>,
}

/// An attestation as a player gets it.
#[derive(Serialize, Deserialize)]
struct ForPlayer {
    attestation: Attestation,
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "codec::tail")]
    certificate: Option<Arc<Certificate>>,
}

impl Attestation {
    /// For a player, with the certificate if there is one.
    pub fn encode(self) -> Vec<u8> {
        codec::encode(&ForPlayer { certificate: self.certificate.clone(), attestation: self })
    }

    /// The inverse of [`Attestation::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, Invalid> {
        let ForPlayer { attestation, certificate } = codec::decode(bytes)?;
        Ok(Self { certificate, ..attestation })
    }

    /// Whether a node of this role may be given it.
    pub fn is_for(&self, role: Role) -> bool {
        let audience =
            self.certificate.as_ref().map(|certificate| certificate.endorsements.audience);
        role == Role::Origin || audience != Some(crate::Audience::OriginsOnly)
    }

    /// Whether it is of use without its certificate, as a launcher of version 0.3 gets it.
    pub fn stands_alone(&self) -> bool {
        self.is_by_replica() && !self.is_incomplete()
    }

    fn is_incomplete(&self) -> bool {
        self.certificate.as_deref().is_some_and(Certificate::adds_revocations)
    }

    /// Whether it shows a replica's credential, and not an origin's.
    pub fn is_by_replica(&self) -> bool {
        self.replica.peek_unverified().is_ok_and(|issuer| issuer.role == Role::Registry)
    }

    /// Checks that a replica signed this full bulletin after `nonce` was drawn, and that its
    /// certificate holds if it has one. The caller must also ask [`Confirmed::meets`].
    pub fn check(&self, anchor: &PublicKey, nonce: &Nonce) -> Result<Confirmed, Invalid> {
        let replica = self.signer(anchor, nonce, &self.bulletin.peek_unverified()?)?;
        let bulletin = match self.is_incomplete() {
            true => self.bulletin.clone().cast::<IncompleteBulletin>().open(&replica.key)?.0,
            false => self.bulletin.open(&replica.key)?,
        };
        let certificate = self.certificate.clone();
        if let Some(certificate) = &certificate {
            certificate.check(anchor, &bulletin)?;
        }
        Ok(Confirmed { bulletin, replica, certificate, drawn: nonce.drawn, is_local: false })
    }

    /// Like [`Attestation::check`], and also takes a [`LocalBulletin`]. A quorum has certified its
    /// state, but its age rests on one seat's word.
    pub fn check_local(&self, anchor: &PublicKey, nonce: &Nonce) -> Result<Confirmed, Invalid> {
        let signed = self.bulletin.clone().cast::<LocalBulletin>();
        let Ok(unverified) = signed.peek_unverified() else { return self.check(anchor, nonce) };
        let replica = self.signer(anchor, nonce, &unverified.bulletin)?;
        let LocalBulletin { bulletin, age } = signed.open(&replica.key)?;
        let drawn = LocalBulletin::as_of(nonce.drawn, age).ok_or(Invalid::Malformed)?;
        let certificate = self.certificate.clone();
        if let Some(certificate) = &certificate {
            let nonces = certificate.earlier_nonces.ok_or(Invalid::Malformed)?;
            certificate.check(anchor, &Bulletin { nonces, ..bulletin })?;
            certificate.endorsements.seating.seat_of(&replica).ok_or(Invalid::WrongSigner)?;
        }
        Ok(Confirmed { bulletin, replica, certificate, drawn, is_local: true })
    }

    /// The replica that must have signed `bulletin`, if that holds `nonce`.
    fn signer(
        &self,
        anchor: &PublicKey,
        nonce: &Nonce,
        bulletin: &Bulletin,
    ) -> Result<Member, Invalid> {
        if self.path.0.len() > NONCE_PATH_STEPS_MAX {
            return Err(Invalid::Malformed);
        }
        // Hashes come before signatures, so that a replayed bulletin is cheap to refuse.
        let top = self.path.0.iter().fold(nonce.value, |node, (side, hash)| side.join(&node, hash));
        if bulletin.nonces != top {
            return Err(Invalid::BadPath);
        }
        let replica = self.replica.open(anchor)?;
        let is_certified_origin = replica.role == Role::Origin && self.certificate.is_some();
        if replica.role != Role::Registry && !is_certified_origin || replica.is_expelled() {
            return Err(Invalid::WrongSigner);
        }
        Ok(replica)
    }
}

/// A bulletin whose age is known from one of our own nonces.
#[derive(Clone, Debug)]
pub struct Confirmed {
    bulletin: Bulletin,
    replica: Member,
    certificate: Option<Arc<Certificate>>,
    drawn: Time,
    is_local: bool,
}

impl Confirmed {
    /// The registry's state.
    pub fn bulletin(&self) -> &Bulletin {
        &self.bulletin
    }

    /// The replica that signed it, or the origin that stood in for the replicas.
    pub fn replica(&self) -> &Member {
        &self.replica
    }

    /// The seating that it is certified under, if it is.
    pub fn seating(&self) -> Option<&SignedSeating> {
        Some(&self.certificate()?.endorsements.seating)
    }

    /// Its certificate, if it has one.
    pub fn certificate(&self) -> Option<&Certificate> {
        self.certificate.as_deref()
    }

    /// The keys that witnesses call revoked, though the bulletin's table may not. Some may come twice.
    pub fn revoked_keys(&self) -> impl Iterator<Item = KeyId> {
        self.certificate().into_iter().flat_map(Certificate::revoked_keys)
    }

    /// A row of the bulletin's keys, with the revocation that a witness knows of. Trust no row without
    /// this. It fails if a witness calls the key revoked, and nothing proves that.
    pub fn complete(&self, row: KeyRow, anchor: &PublicKey) -> Result<KeyRow, Invalid> {
        match self.certificate() {
            Some(certificate) => certificate.complete(row, anchor),
            None => Ok(row),
        }
    }

    /// Whether it is good enough for one who knows that the seating `known` has been in force.
    pub fn meets(&self, known: Option<&SignedSeating>) -> bool {
        known.is_none_or(|known| !known.is_later_than(self.seating()))
    }

    /// Whether it was a [`LocalBulletin`].
    pub fn is_local(&self) -> bool {
        self.is_local
    }

    /// The bulletin reflects everything that was acknowledged before this time: when the nonce was
    /// drawn, less a local bulletin's age.
    pub fn drawn(&self) -> Time {
        self.drawn
    }

    /// From this time on, the bulletin's key table may not be relied on.
    pub fn lease_end(&self) -> Time {
        self.drawn + LEASE
    }
}
