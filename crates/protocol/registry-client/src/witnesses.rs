//! Handing a revocation straight to the witnesses, which needs no leader.

use std::net::SocketAddr;

use ridgeline_control::{Identity, LinkError, Purpose, dial, within};
use ridgeline_proof::{PublicKey, Revocation, Role, Signed};
use serde::{Deserialize, Serialize};

use crate::limits::PATIENCE;

/// What a witness has made of a revocation. A later variant says more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Witnessed {
    /// It knows no such key, the signature is false, or too many revocations wait for the registry.
    Refused,
    /// It passes the revocation on, but too few witnesses hold it yet. Relays that hear none of those
    /// still serve the key.
    Held,
    /// Within 10 s no relay serves the key.
    Acknowledged,
}

/// Gives a revocation to the witness that has this publish port. Returns its key with its answer.
pub async fn tell_witness(
    identity: &Identity,
    address: SocketAddr,
    revocation: &Signed<Revocation>,
) -> Result<(PublicKey, Witnessed), LinkError> {
    let mut link = dial(identity, address, Purpose::Revocation).await?;
    match link.peer().member().map(|member| (member.key, member.role)) {
        Some((key, Role::Registry | Role::Origin)) => {
            Ok((key, within(PATIENCE, link.call(revocation)).await?))
        }
        _ => Err(LinkError::Stranger),
    }
}
