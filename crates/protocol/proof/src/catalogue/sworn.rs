//! The replicas' word on committed entries, which needs no nonce since they never change.
//!
//! One replica issues a statement. Once the overlay has seats, others work out the same statement and
//! sign it too, and it counts only with a quorum of them.

use serde::{Deserialize, Serialize};

use crate::limits::SEATS_MAX;
use crate::{
    Invalid, Member, PublicKey, Record, Role, Seating, SecretKey, Signature, Signed, codec,
};

/// A statement with its issuer's credential.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Sworn<T> {
    pub statement: Signed<T>,
    pub replica: Signed<Member>,
}

impl<T: Record> Sworn<T> {
    pub fn check(
        &self,
        anchor: &PublicKey,
        cosignatures: Option<&Cosignatures>,
    ) -> Result<(T, Signers), Invalid> {
        let issuer = self.replica.open(anchor)?;
        if issuer.role != Role::Registry || issuer.is_expelled() {
            return Err(Invalid::WrongSigner);
        }
        let statement = self.statement.open(&issuer.key)?;
        let mut keys = vec![issuer.key];
        for cosignature in cosignatures.iter().flat_map(|list| &list.0) {
            cosignature.check(&statement)?;
            keys.push(cosignature.key);
        }
        Ok((statement, Signers { issuer, keys }))
    }
}

/// Another replica's signature on a statement. It names no seating, so it outlasts a change of seats.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cosignature {
    key: PublicKey,
    signature: Signature,
}

impl Cosignature {
    /// Signs a statement that the holder of `key` has worked out for itself.
    pub fn sign<T: Record>(key: &SecretKey, statement: &T) -> Self {
        Self { key: key.public(), signature: key.sign_detached(statement) }
    }

    /// Whether the holder of `key` has signed this statement.
    pub fn is_by<T: Record>(&self, key: &PublicKey, statement: &T) -> bool {
        self.key == *key && self.check(statement).is_ok()
    }

    fn check<T: Record>(&self, statement: &T) -> Result<(), Invalid> {
        self.key.verify_detached(statement, &self.signature)
    }
}

/// Those of one statement. They travel as a message's last field, and only to peers that know of seats.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cosignatures(
    #[serde(deserialize_with = "codec::at_most::<SEATS_MAX, _, _>")] pub Vec<Cosignature>,
);

/// Whose signatures on a statement have been checked. Says nothing of their standing now.
#[derive(Debug)]
pub struct Signers {
    /// The replica that issued it.
    pub issuer: Member,
    keys: Vec<PublicKey>,
}

impl Signers {
    /// Whether they are a quorum of these seats. In an overlay without seats, the issuer is enough.
    pub fn suffice(&self, seating: Option<&Seating>) -> bool {
        seating.is_none_or(|seating| {
            let signed = seating.seats.iter().filter(|seat| self.keys.contains(&seat.key));
            signed.count() >= seating.quorum()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalogue::compaction::{SignedCompaction, Statement};
    use crate::testing::{operator, replica, seating, secret};

    /// Issued by the first of `signers`. The others sign the same gaps for a catalogue of `size`.
    fn signed(signers: &[usize], size: u64) -> SignedCompaction {
        let key = |at: usize| secret(replica(at).id.as_str());
        let gaps = vec![0..3, 4..6];
        let statement = Statement::new(0, size, &gaps);
        let others = signers[1..].iter().map(|&at| Cosignature::sign(&key(at), &statement));
        let issuer = (&key(signers[0]), operator().sign(&replica(signers[0])));
        SignedCompaction::sign(issuer, 0, 10, gaps).with(Some(Cosignatures(others.collect())))
    }

    #[test]
    fn only_distinct_seats_count_towards_a_quorum() {
        let seats = seating(0, 1, &[0, 1, 2]);
        let cases: [(&[usize], bool); 7] = [
            (&[0], false),
            (&[0, 0], false),
            (&[0, 3], false),
            (&[3, 1], false),
            (&[3, 1, 1], false),
            (&[3, 1, 2], true),
            (&[2, 0], true),
        ];
        for (signers, is_quorum) in cases {
            let compaction = signed(signers, 10).check(&operator().public()).unwrap();
            assert_eq!(compaction.signers().suffice(Some(&seats)), is_quorum, "{signers:?}");
            assert!(compaction.signers().suffice(None));
            let proof = compaction.prove(1).unwrap();
            assert_eq!(proof.check(&operator().public(), Some(&seats), 0, 1).is_ok(), is_quorum);
        }
    }

    #[test]
    fn a_cosignature_on_another_statement_is_refused() {
        assert!(signed(&[0, 1], 11).check(&operator().public()).is_err());
    }
}
