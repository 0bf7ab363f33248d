//! A replica's word on committed entries, which needs no nonce since they never change.

use serde::{Deserialize, Serialize};

use crate::{Invalid, Member, PublicKey, Record, Role, Signed};

/// A statement with its signer's credential.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Sworn<T> {
    pub statement: Signed<T>,
    pub replica: Signed<Member>,
}

impl<T: Record> Sworn<T> {
    pub fn check(&self, anchor: &PublicKey) -> Result<(T, Member), Invalid> {
        let replica = self.replica.open(anchor)?;
        if replica.role != Role::Registry || replica.is_expelled() {
            return Err(Invalid::WrongSigner);
        }
        Ok((self.statement.open(&replica.key)?, replica))
    }
}
