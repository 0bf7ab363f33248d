//! A replica takes no record of the operator's on its leader's word, since that may be stolen.
//!
//! A leader changes the others' state by entries and by snapshots. Both are judged by what differs
//! between two ledgers, once the overlay has seats.

use std::collections::BTreeMap;
use std::sync::Arc;

use ridgeline_proof::{KeyRow, Label, Member, PublicKey, Publisher, Record, Row, Signed, Table};
use ridgeline_registry_client::Refusal;
use serde::{Deserialize, Serialize};

use super::Ledger;

/// The operator's signatures on the rows that have changed at level 2 of the rules.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Signatures {
    members: BTreeMap<Label, Signed<Member>>,
    publishers: BTreeMap<Label, Signed<Publisher>>,
}

impl Ledger {
    pub(super) fn set_signed_member(&mut self, signed: Signed<Member>) -> Result<(), Refusal> {
        let member = signed.peek_unverified().or(Err(Refusal::Malformed))?;
        if self.tables.members.get(&member.id) != Some(&member) {
            Arc::make_mut(&mut self.sections.signatures).members.insert(member.id.clone(), signed);
        }
        self.set_member(member)
    }

    pub(super) fn set_signed_publisher(
        &mut self,
        signed: Signed<Publisher>,
    ) -> Result<(), Refusal> {
        let account = signed.peek_unverified().or(Err(Refusal::Malformed))?;
        if self.tables.publishers.get(&account.name) != Some(&account) {
            let signatures = Arc::make_mut(&mut self.sections.signatures);
            signatures.publishers.insert(account.name.clone(), signed);
        }
        self.set_publisher(account)
    }

    /// Whether the members, publishers, keys, mirrors and seats of `next` follow from ours by signed records.
    pub(crate) fn authorises(&self, next: &Self, anchor: &PublicKey) -> bool {
        let signatures = &next.sections.signatures;
        let is_member = |old: Option<&Member>, new: &Member| {
            old.is_none_or(|old| old.serial < new.serial)
                && is_signed(signatures.members.get(&new.id), new, anchor)
        };
        let is_publisher = |old: Option<&Publisher>, new: &Publisher| {
            old.is_none_or(|old| old.serial < new.serial)
                && is_signed(signatures.publishers.get(&new.name), new, anchor)
        };
        let is_key = |old: Option<&KeyRow>, new: &KeyRow| {
            old.is_none_or(|old| old.grant == new.grant && !old.is_revoked())
                && new.open(anchor).is_ok()
                && new.is_revoked() == new.proved_revocation(anchor).is_some()
        };
        let are_tables_signed = || {
            follows(&self.tables.members, &next.tables.members, is_member)
                && follows(&self.tables.publishers, &next.tables.publishers, is_publisher)
        };
        // What a release has logged must be applied as it was then, and none had seats.
        let is_before_seats = self.applied.is_some() && self.seats().in_force.is_none();
        // With no seats yet, or no state, rows from before signatures were kept cannot be told from false ones.
        self.authorises_seats(next, anchor)
            && self.authorises_mirrors(next, anchor)
            && (is_before_seats || follows(&self.tables.keys, &next.tables.keys, is_key))
            && (self.seats().in_force.is_none() || are_tables_signed())
    }

    fn authorises_seats(&self, next: &Self, anchor: &PublicKey) -> bool {
        let new = next.seats();
        if self.applied.is_some() && self.era != next.era {
            return false;
        }
        if self.seats() == new {
            return true;
        }
        let goes_back = self
            .seats()
            .in_force
            .as_ref()
            .is_some_and(|old| old.is_later_than(new.in_force.as_ref()));
        let mut seatings = new.in_force.iter().chain(&new.offered);
        !goes_back
            && (next.needs_orders() || !self.needs_orders())
            && seatings.all(|seating| seating.covers(next.era) && seating.check(anchor).is_ok())
    }
}

fn is_signed<R: Record + PartialEq>(
    signed: Option<&Signed<R>>,
    row: &R,
    anchor: &PublicKey,
) -> bool {
    signed.is_some_and(|signed| signed.open(anchor).is_ok_and(|opened| opened == *row))
}

/// Whether `next` has every row of `table`, and each that differs `may_replace` the one before.
fn follows<R: Row + PartialEq>(
    table: &Table<R>,
    next: &Table<R>,
    may_replace: impl Fn(Option<&R>, &R) -> bool,
) -> bool {
    let is_valid = |new: &R| {
        let old = table.get(&new.key());
        old == Some(new) || may_replace(old, new)
    };
    table.head() == next.head()
        || table.rows().all(|old| next.get(&old.key()).is_some()) && next.rows().all(is_valid)
}

#[cfg(test)]
pub(super) mod tests {
    use openraft::EntryPayload;
    use ridgeline_proof::testing::{TestKey, label, operator, replica, seating, secret};
    use ridgeline_proof::{Revocation, Seating, SignedSeating, Standing, random_bytes};
    use ridgeline_registry_client::{Change, ChangeId, FullGrant, SignedOrder};

    use super::*;
    use crate::raft::founding::first_ledger;
    use crate::raft::{LogEntry, LogId};
    use crate::state::{Action, Encoded, Outcome, Proposal, State};

    fn apply(state: &State, action: Action) -> Outcome {
        log(state, Proposal { id: ChangeId(random_bytes()), key: None, action, lengths_max: None })
    }

    pub(in crate::state) fn log(state: &State, proposal: Proposal) -> Outcome {
        let last = state.ledger().applied.clone().unwrap();
        let payload = EntryPayload::Normal(Encoded::new(&proposal));
        state
            .apply(LogEntry { log_id: LogId::new(last.leader_id, last.index + 1), payload })
            .unwrap()
    }

    fn account(serial: u64) -> Publisher {
        Publisher {
            name: label("studio"),
            group: label("main"),
            quota_bytes: 9,
            quota_names: 9,
            serial,
            paywall: None,
            spread: Vec::new(),
            pool: Default::default(),
            salt: None,
        }
    }

    pub(in crate::state) fn founded(folder: &std::path::Path) -> State {
        let state = State::open(folder, operator().public()).unwrap();
        let seats = Some(seating(0, 1, &[0, 1, 2]));
        state.replace(first_ledger(&replica(0), &[0, 1, 2].map(replica), seats).unwrap()).unwrap();
        apply(&state, Action::SetSignedPublisher(operator().sign(&account(1)))).unwrap();
        let grant = operator().sign(&FullGrant(TestKey::new("studio", 0).row.grant));
        let root = ridgeline_control::Identity::operator(operator());
        let id = ChangeId(random_bytes());
        let order = SignedOrder::sign(&root, id, state.ledger().moment(), Change::GrantFull(grant));
        let action = Action::Ordered(0, order);
        log(&state, Proposal { id, key: None, action, lengths_max: None }).unwrap();
        state
    }

    #[test]
    fn no_entry_changes_the_operators_records_without_its_signature() {
        let folder = tempfile::tempdir().unwrap();
        let state = founded(folder.path());
        let thief = secret("registry-1");
        let expelled = Member { standing: Standing::Expelled, serial: 2, ..replica(2) };
        let key = TestKey::new("studio", 0).row;
        let new_key = TestKey::new("studio", 1).row;
        let grant = thief.sign(&new_key.grant.peek_unverified().unwrap());
        let departed = seating(0, 1, &[0, 2]).seats.clone();
        let alone = Seating { departed, ..Seating::clone(&seating(0, 9, &[1])) };
        let before = state.ledger().digest();
        for forged in [
            Action::SetMember(expelled.clone()),
            Action::SetSignedMember(thief.sign(&expelled)),
            Action::SetSignedMember(thief.sign(&replica(7))),
            Action::SetPublisher(account(2)),
            Action::SetSignedPublisher(thief.sign(&account(2))),
            Action::Grant(KeyRow { grant, ..new_key }, label("studio")),
            Action::Revoke(key.id, thief.sign(&Revocation { key: key.id })),
            Action::OfferSeating(SignedSeating::sign(&thief, alone)),
        ] {
            let shown = format!("{forged:?}");
            let outcome = apply(&state, forged);
            assert!(matches!(outcome, Err(Refusal::BadSignature | Refusal::Unsigned)), "{shown}");
        }
        assert_eq!(state.ledger().digest(), before);
        apply(&state, Action::SetSignedMember(operator().sign(&expelled))).unwrap();
    }

    #[test]
    fn an_empty_replica_takes_no_key_that_the_operator_did_not_sign() {
        let folder = tempfile::tempdir().unwrap();
        let mut invented = Ledger::clone(&founded(folder.path()).ledger());
        assert!(Ledger::default().authorises(&invented, &operator().public()));
        let key = TestKey::new("studio", 1).row;
        let grant = secret("registry-1").sign(&key.grant.peek_unverified().unwrap());
        invented.grant(KeyRow { grant, ..key }, &label("studio")).unwrap();
        assert!(!Ledger::default().authorises(&invented, &operator().public()));
    }

    #[test]
    fn a_snapshot_may_skip_signed_records_and_takes_none_back() {
        let folder = tempfile::tempdir().unwrap();
        let state = founded(folder.path());
        let anchor = operator().public();
        let key = TestKey::new("studio", 0).row.id;
        let mut ledgers = vec![state.ledger()];
        for action in [
            Action::SetSignedMember(operator().sign(&replica(3))),
            Action::SetSignedMember(operator().sign(&Member { serial: 2, ..replica(3) })),
            Action::SetSignedPublisher(operator().sign(&account(2))),
            Action::Revoke(key, operator().sign(&Revocation { key })),
            Action::OfferSeating(seating(0, 2, &[0, 1, 2])),
        ] {
            apply(&state, action).unwrap();
            ledgers.push(state.ledger());
        }
        for (at, own) in ledgers.iter().enumerate() {
            for (other, snapshot) in ledgers.iter().enumerate() {
                assert_eq!(own.authorises(snapshot, &anchor), other >= at, "{at} to {other}");
            }
        }
        let mut invented = Ledger::clone(&state.ledger());
        invented.set_member(replica(7)).unwrap();
        assert!(!ledgers[0].authorises(&invented, &anchor));
        let mut of_another_era = Ledger::clone(&state.ledger());
        of_another_era.era += 1;
        assert!(!ledgers[0].authorises(&of_another_era, &anchor));
    }
}
