//! The client's methods for the ages of names, and for what keeps names from being retired.

use std::time::Duration;

use ridgeline_proof::{Grant, KeyId, Label, Name, Record, Signed};
use serde::{Deserialize, Serialize};

use crate::{Answer, Change, Error, Query, RegistryClient};

/// The operator's word that a key may publish new names, and change nothing else. Only the registry
/// needs to know, so relays are sent the plain grant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddOnlyGrant(pub Signed<Grant>);

impl Record for AddOnlyGrant {
    const DOMAIN: &'static str = "ridgeline/1 add-only grant";
}

/// The operator's word that a key may do all that a publisher can. A plain grant does not show that,
/// since anyone can take one out of an [`AddOnlyGrant`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FullGrant(pub Signed<Grant>);

impl Record for FullGrant {
    const DOMAIN: &'static str = "ridgeline/1 full grant";
}

/// Which entries of the catalogue have some age, in the leading replica's running time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ages {
    /// Every entry before this position is at least so old.
    pub position: u64,
    /// For how long that replica has counted. No entry seems older.
    pub counted: Duration,
}

/// What one publisher's keys and expiries may not do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restrictions {
    /// The keys that can only add names.
    pub add_only_keys: Vec<KeyId>,
    /// The folders whose expiry came from a backup. It may have been lengthened or removed after
    /// that was taken, so it retires nothing until it is set again.
    pub paused_expiries: Vec<Name>,
}

impl RegistryClient {
    /// Adds a key to a publisher that has an account. Where changes must be signed, only a client
    /// that holds the root key can. Any other uses [`RegistryClient::grant_full`].
    pub async fn grant(&self, grant: Signed<Grant>) -> Result<(), Error> {
        let secret = self.identity().secret();
        if secret.public() == *self.identity().anchor() {
            return self.grant_full(secret.sign(&FullGrant(grant))).await;
        }
        self.change(Change::Grant(grant)).await
    }

    /// Adds a key that may do all that its publisher can.
    pub async fn grant_full(&self, grant: Signed<FullGrant>) -> Result<(), Error> {
        self.change(Change::GrantFull(grant)).await
    }

    /// Adds a key that can only add names.
    pub async fn grant_add_only(&self, grant: Signed<AddOnlyGrant>) -> Result<(), Error> {
        self.change(Change::GrantAddOnly(grant)).await
    }

    /// Which entries are at least so old, as expiries count it. No date is involved.
    pub async fn older_than(&self, age: Duration) -> Result<Ages, Error> {
        let seconds = age.as_secs().saturating_add(u64::from(age.subsec_nanos() > 0));
        match self.query(Query::OlderThan(seconds)).await? {
            Answer::Ages(ages) => Ok(ages),
            _ => Err(Error::Unexpected),
        }
    }

    /// What a publisher's keys and expiries may not do.
    pub async fn restrictions(&self, publisher: &Label) -> Result<Restrictions, Error> {
        match self.query(Query::Restrictions(publisher.clone())).await? {
            Answer::Restrictions(restrictions) => Ok(restrictions),
            _ => Err(Error::Unexpected),
        }
    }
}
