//! Who is at each end of a link.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ridgeline_proof::{Grant, GrantedKey, Invalid, Member, PublicKey, SecretKey, Signed};
use serde::{Deserialize, Serialize};

use crate::local_address;
use crate::tls::Tls;

/// The operator's word for a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Credential {
    /// A node's record.
    Node(Signed<Member>),
    /// A publisher's grant.
    Publisher(Signed<Grant>),
    /// The key is the anchor itself.
    Operator,
}

impl Credential {
    /// Checks that the operator issued this credential for `key`.
    pub(crate) fn check(&self, anchor: &PublicKey, key: &PublicKey) -> Result<Peer, Invalid> {
        let (peer, issued_for) = self.open(anchor)?;
        if issued_for == *key { Ok(peer) } else { Err(Invalid::WrongSigner) }
    }

    /// Checks that the operator issued it. Says to whom, and for which key.
    pub fn open(&self, anchor: &PublicKey) -> Result<(Peer, PublicKey), Invalid> {
        let peer = match self {
            Self::Node(member) => Peer::Node(member.open(anchor)?),
            Self::Publisher(grant) => Peer::Publisher(GrantedKey::check(grant, anchor)?),
            Self::Operator => Peer::Operator,
        };
        let key = match &peer {
            Peer::Node(member) if member.is_expelled() => return Err(Invalid::WrongSigner),
            Peer::Node(member) => member.key,
            Peer::Publisher(granted) => *granted.public(),
            Peer::Operator => *anchor,
        };
        Ok((peer, key))
    }
}

/// A checked [`Credential`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "there is one for each link")]
pub enum Peer {
    /// A node.
    Node(Member),
    /// The holder of a publisher's key.
    Publisher(GrantedKey),
    /// The holder of the root key.
    Operator,
}

impl Peer {
    /// The record, if this is a node.
    pub fn member(&self) -> Option<&Member> {
        match self {
            Self::Node(member) => Some(member),
            _ => None,
        }
    }
}

/// A key and a credential that do not belong together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityError {
    /// The anchor did not sign the credential.
    #[error("the credential was not issued by this overlay's operator")]
    NotIssued,
    /// The credential is not for this secret key.
    #[error("the credential is for another key, or for an expelled node")]
    OtherKey,
}

/// Our own key and credential, and the anchor that peers' credentials must come from.
#[derive(Clone)]
pub struct Identity(Arc<Inner>, Option<IpAddr>);

struct Inner {
    anchor: PublicKey,
    secret: SecretKey,
    credential: Credential,
    peer: Peer,
    tls: Tls,
}

impl Identity {
    /// Checks that peers will accept these.
    pub fn new(
        anchor: PublicKey,
        secret: SecretKey,
        credential: Credential,
    ) -> Result<Self, IdentityError> {
        let peer =
            credential.check(&anchor, &secret.public()).map_err(|invalid| match invalid {
                Invalid::WrongSigner => IdentityError::OtherKey,
                _ => IdentityError::NotIssued,
            })?;
        Ok(Self(Arc::new(Inner { tls: Tls::new(&secret), anchor, secret, credential, peer }), None))
    }

    /// The holder of the root key.
    pub fn operator(root: SecretKey) -> Self {
        Self::new(root.public(), root, Credential::Operator).expect("the key is the anchor")
    }

    /// Has a node use `bind`, an address of this host, in place of the first in its record.
    pub fn bound_to(self, bind: Option<IpAddr>) -> Self {
        Self(self.0, bind)
    }

    /// Where to listen for a port in our record.
    pub fn listen_address(&self, listed: SocketAddr) -> SocketAddr {
        self.1.map_or_else(|| local_address(listed), |bind| (bind, listed.port()).into())
    }

    /// Where else to listen, on the same ports. A socket on `::` covers it already.
    pub fn second_listen_host(&self) -> Option<IpAddr> {
        let is_covered = self.1.is_some_and(|bind| bind.is_ipv6());
        self.member()?.addresses.ipv6.filter(|_| !is_covered).map(IpAddr::V6)
    }

    /// The addresses to call from, best first. Some may be a gateway's, and not this host's.
    pub(crate) fn sources(&self) -> impl Iterator<Item = IpAddr> {
        let listed = self.member().into_iter().flat_map(|member| member.addresses.sources());
        listed.chain(self.1)
    }

    /// The operator's public key.
    pub fn anchor(&self) -> &PublicKey {
        &self.0.anchor
    }

    /// Our key.
    pub fn secret(&self) -> &SecretKey {
        &self.0.secret
    }

    /// Our credential.
    pub fn credential(&self) -> &Credential {
        &self.0.credential
    }

    /// How others see us.
    pub fn peer(&self) -> &Peer {
        &self.0.peer
    }

    /// Our record, if we are a node.
    pub fn member(&self) -> Option<&Member> {
        self.0.peer.member()
    }

    pub(crate) fn tls(&self) -> &Tls {
        &self.0.tls
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Identity").field(self.peer()).finish()
    }
}
