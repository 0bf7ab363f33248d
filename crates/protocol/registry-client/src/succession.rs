//! How `key resign` tells running publishers that their key is being replaced.

use ridgeline_proof::{KeyId, Label};
use serde::{Deserialize, Serialize};

use crate::limits::NAMES_MAX;
use crate::{Answer, Change, Error, Query, Refusal, RegistryClient};

/// What the registry knows of one of a publisher's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyStanding {
    /// The key.
    pub key: KeyId,
    /// A later key's is higher. `None` once it is revoked.
    pub rank: Option<u64>,
    /// Whether it is for one folder.
    pub is_limited: bool,
    /// Whether it can only add names.
    pub is_add_only: bool,
    /// Whether a later key, which is still valid, has begun to replace it.
    pub is_replaced: bool,
}

impl RegistryClient {
    /// See [`Change::Replace`].
    pub async fn begin_replacing(&self, keys: &[KeyId]) -> Result<(), Error> {
        for keys in keys.chunks(NAMES_MAX) {
            match self.change(Change::Replace(keys.to_vec())).await {
                // Such a key replaces no other.
                Err(Error::Refused(Refusal::AddOnly(_))) => {}
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// How those of `keys` stand that have been granted to `publisher`, in the same order.
    pub async fn key_standings(
        &self,
        publisher: &Label,
        keys: Vec<KeyId>,
    ) -> Result<Vec<KeyStanding>, Error> {
        match self.query(Query::KeyStandings(publisher.clone(), keys)).await? {
            Answer::KeyStandings(standings) => Ok(standings),
            _ => Err(Error::Unexpected),
        }
    }
}
