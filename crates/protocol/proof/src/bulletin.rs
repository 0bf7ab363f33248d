//! Bulletins: the registry's signed state, shown to be fresh by a Merkle tree of nonces.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::{LEASE, LOCAL_AGE_MAX, NONCE_PATH_STEPS_MAX};
use crate::merkle::{Side, Tree};
use crate::{
    Hash, Invalid, Member, PublicKey, Record, Role, SecretKey, Signed, TablesHead, Time, catalogue,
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
        Attestation {
            bulletin: of_root.bulletin.clone(),
            replica: of_root.replica.clone(),
            path: NoncePath(steps.collect()),
        }
    }
}

/// A bulletin with all that is needed to trust it, given only the anchor and one's own nonce.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// Signed by `replica`. For one who asked for that, it may be a [`LocalBulletin`].
    pub bulletin: Signed<Bulletin>,
    /// The signer's credential.
    pub replica: Signed<Member>,
    /// From the receiver's nonce to [`Bulletin::nonces`].
    pub path: NoncePath,
}

impl Attestation {
    /// Checks that a registry replica signed this full bulletin after `nonce` was drawn.
    pub fn check(&self, anchor: &PublicKey, nonce: &Nonce) -> Result<Confirmed, Invalid> {
        let replica = self.signer(anchor, nonce, &self.bulletin.peek_unverified()?)?;
        let bulletin = self.bulletin.open(&replica.key)?;
        Ok(Confirmed { bulletin, replica, drawn: nonce.drawn, is_local: false })
    }

    /// Like [`Attestation::check`], and also takes a [`LocalBulletin`].
    pub fn check_local(&self, anchor: &PublicKey, nonce: &Nonce) -> Result<Confirmed, Invalid> {
        let signed = self.bulletin.clone().cast::<LocalBulletin>();
        let Ok(unverified) = signed.peek_unverified() else { return self.check(anchor, nonce) };
        let replica = self.signer(anchor, nonce, &unverified.bulletin)?;
        let LocalBulletin { bulletin, age } = signed.open(&replica.key)?;
        let drawn = LocalBulletin::as_of(nonce.drawn, age).ok_or(Invalid::Malformed)?;
        Ok(Confirmed { bulletin, replica, drawn, is_local: true })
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
        if replica.role != Role::Registry || replica.is_expelled() {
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
    drawn: Time,
    is_local: bool,
}

impl Confirmed {
    /// The registry's state.
    pub fn bulletin(&self) -> &Bulletin {
        &self.bulletin
    }

    /// The replica that signed it.
    pub fn replica(&self) -> &Member {
        &self.replica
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
