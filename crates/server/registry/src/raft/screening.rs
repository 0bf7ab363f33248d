//! The entries that a replica does not even log, since they would do harm before any rule could refuse them.
//!
//! Raft obeys a change of voters as soon as it is logged. So a replica first works out the operator's
//! records as of that entry, and takes the change only if it follows them.

use std::collections::BTreeSet;

use openraft::raft::AppendEntriesRequest;
use openraft::{EntryPayload, LogIdOptionExt, Membership};
use ridgeline_control::OUTGOING;
use ridgeline_proof::{Label, Member, PublicKey, Role, Standing};

use super::{LogEntry, Types};
use crate::node::Node;
use crate::state::{Action, LEVEL, Ledger};

type Voters = Membership<Label, Member>;

/// Cuts the request off before the first entry that no honest leader would have logged.
pub(super) fn screen(
    node: &Node,
    mut request: AppendEntriesRequest<Types>,
) -> AppendEntriesRequest<Types> {
    let ledger = node.state.ledger();
    if ledger.seats().in_force.is_none() || !request.entries.iter().any(needs_a_look) {
        return request;
    }
    let next = ledger.applied.next_index();
    let logged = node.log.entries(next..request.prev_log_id.next_index().max(next));
    let mut records = Ledger::clone(&ledger);
    let mut voters = ledger.membership.membership();
    let mut refused = None;
    for entry in logged.iter().chain(&request.entries).filter(|entry| entry.log_id.index >= next) {
        let is_sound = match &entry.payload {
            EntryPayload::Blank => true,
            EntryPayload::Membership(new) => {
                follows_records(std::mem::replace(&mut voters, new), new, &records)
            }
            EntryPayload::Normal(_) => {
                note_record(&mut records, entry, node.identity.anchor());
                !needs_a_look(entry)
            }
        };
        if !is_sound {
            refused = Some(entry.log_id.index);
            break;
        }
    }
    if let Some(refused) = refused {
        // Otherwise entries are missing in between, and Raft asks for those.
        if node.log.last() >= request.prev_log_id {
            let leader = &request.vote.leader_id.node_id;
            OUTGOING.warn(format_args!(
                "refusing entry {refused} from {leader}: the operator's records do not call for it"
            ));
        }
        let sound = request.entries.iter().take_while(|entry| entry.log_id.index < refused).count();
        request.entries.truncate(sound);
    }
    request
}

/// Whether it changes the voters, or raises the rules beyond this version's, which would stop it for good.
fn needs_a_look(entry: &LogEntry) -> bool {
    matches!(entry.payload, EntryPayload::Membership(_))
        || matches!(short_action(entry), Some(Action::Raise(level)) if level > LEVEL)
}

fn short_action(entry: &LogEntry) -> Option<Action> {
    match &entry.payload {
        EntryPayload::Normal(change) if !super::ahead::is_long(change) => {
            Some(change.decode().ok()?.action)
        }
        _ => None,
    }
}

/// A record that is refused changes nothing, here as in the log.
fn note_record(records: &mut Ledger, entry: &LogEntry, anchor: &PublicKey) {
    match short_action(entry) {
        Some(Action::SetSignedMember(signed)) => {
            if let Ok(member) = signed.open(anchor) {
                let _ = records.set_member(member);
            }
        }
        Some(Action::OfferSeating(seating)) if seating.check(anchor).is_ok() => {
            let _ = records.offer_seating(seating);
        }
        _ => {}
    }
}

/// No record is made up, no active replica loses its vote, and only one with a seat gains a vote.
fn follows_records(old: &Voters, new: &Voters, records: &Ledger) -> bool {
    let row = |id: &Label| records.tables.members.get(id).filter(|row| row.role == Role::Registry);
    let is_true = |(id, node): (&Label, &Member)| {
        let is_or_was = |row: &Member| row == node || node.id == *id && node.serial < row.serial;
        old.get_node(id) == Some(node) || row(id).is_some_and(is_or_was)
    };
    let is_active = |id: &&Label| row(id).is_some_and(|row| row.standing == Standing::Active);
    let may_vote = |id: &Label| {
        let seat =
            row(id).zip(records.seats().latest()).and_then(|(row, seating)| seating.seat_of(row));
        seat.is_some() || old.voter_ids().any(|voter| voter == *id)
    };
    let before = old.get_joint_config();
    let is_sound = |set: &BTreeSet<Label>| {
        let keeps_active =
            before.last().into_iter().flatten().filter(is_active).all(|id| set.contains(id));
        before.contains(set) || keeps_active && !set.is_empty() && set.iter().all(may_vote)
    };
    let sets = new.get_joint_config();
    !sets.is_empty()
        && sets.iter().all(is_sound)
        && new.nodes().all(is_true)
        && new.voter_ids().all(|id| new.get_node(&id).is_some())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ridgeline_proof::testing::{replica, seating};

    use super::*;
    use crate::raft::founding::first_ledger;

    #[test]
    fn the_voters_change_only_as_the_operators_records_say() {
        let drained = Member { standing: Standing::Draining, serial: 2, ..replica(2) };
        let seats = Some(seating(0, 1, &[0, 1, 3]));
        let mut records = first_ledger(&replica(0), &[0, 1, 2].map(replica), seats).unwrap();
        for member in [drained.clone(), replica(3), replica(4)] {
            records.set_member(member).unwrap();
        }
        let slandered = Member { standing: Standing::Expelled, serial: 9, ..replica(1) };
        for (voters, expected) in [
            (vec![replica(0), replica(1), drained], true),
            (vec![replica(0), replica(1)], true),
            (vec![replica(0), replica(1), replica(3)], true),
            (vec![replica(0)], false),
            (vec![replica(0), replica(1), replica(4)], false),
            (vec![replica(0), replica(1), replica(7)], false),
            (vec![replica(0), slandered], false),
        ] {
            let new =
                BTreeMap::from_iter(voters.iter().map(|voter| (voter.id.clone(), voter.clone())));
            let outcome = follows_records(records.membership.membership(), &new.into(), &records);
            assert_eq!(outcome, expected, "{voters:?}");
        }
    }
}
