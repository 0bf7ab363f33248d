//! The operator's own signatures on the records of replicas.
//!
//! A row of the table of members rests on the word of the replica that lists it. So when two replicas
//! each list the other as expelled, only such a signature shows which of them is the stolen one.

use std::collections::BTreeMap;

use crate::{Label, Member, PublicKey, Role, Signed, Tables};

/// The newest signed record of each replica.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SignedReplicas(BTreeMap<Label, (Member, Signed<Member>)>);

impl SignedReplicas {
    /// Takes the replicas' records that are newer than its own. A false one ends the list, so a liar
    /// costs one check of a signature.
    pub fn learn(&mut self, anchor: &PublicKey, records: impl IntoIterator<Item = Signed<Member>>) {
        for signed in records {
            let is_news = |it: Member| {
                it.role == Role::Registry
                    && self.0.get(&it.id).is_none_or(|(old, _)| it.is_later_than(old))
            };
            if signed.peek_unverified().is_ok_and(is_news) {
                let Ok(record) = signed.open(anchor) else { return };
                self.0.insert(record.id.clone(), (record, signed));
            }
        }
    }

    /// Whether the operator has expelled this replica, or given it another key.
    pub fn ends(&self, credential: &Member) -> bool {
        self.0.get(&credential.id).is_some_and(|(record, _)| record.ends(credential))
    }

    /// For storing.
    pub fn all(&self) -> Vec<Signed<Member>> {
        self.0.values().map(|(_, signed)| signed.clone()).collect()
    }

    /// For passing on: those that are in force by `tables`. The operator may have signed others that
    /// the registry has refused, or has yet to get.
    pub fn listed_in(&self, tables: &Tables) -> Vec<Signed<Member>> {
        let listed = self.0.values().filter(|(it, _)| tables.members.get(&it.id) == Some(it));
        listed.map(|(_, signed)| signed.clone()).collect()
    }
}

#[cfg(all(test, feature = "testing"))]
mod tests {
    use super::*;
    use crate::Standing;
    use crate::testing::{member, operator, secret};

    #[test]
    fn only_the_operators_latest_word_ends_a_key_and_only_what_is_in_force_is_passed_on() {
        let first = member("registry-0", Role::Registry, ([192, 0, 2, 1], 7000).into());
        let drained = Member { standing: Standing::Draining, serial: 2, ..first.clone() };
        let rotated = Member { key: secret("new").public(), serial: 3, ..first.clone() };
        let expelled = Member { standing: Standing::Expelled, serial: 4, ..rotated.clone() };
        let (mut known, anchor) = (SignedReplicas::default(), operator().public());
        let mut ended_after = |record| {
            known.learn(&anchor, [record]);
            [&first, &rotated].map(|it| known.ends(it))
        };
        assert_eq!(ended_after(secret("registry-1").sign(&expelled)), [false, false]);
        assert_eq!(ended_after(operator().sign(&drained)), [false, false]);
        assert_eq!(ended_after(operator().sign(&rotated)), [true, false]);
        assert_eq!(ended_after(operator().sign(&expelled)), [true, true]);
        assert_eq!(ended_after(operator().sign(&first)), [true, true]);

        let mut tables = Tables::default();
        for (row, passed_on) in [(rotated, vec![]), (expelled, known.all())] {
            tables.members = tables.members.with(row).unwrap();
            assert_eq!(known.listed_in(&tables), passed_on);
        }
    }
}
