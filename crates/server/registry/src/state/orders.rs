//! A replica makes no change on its leader's word, since that may be stolen.
//!
//! The log holds each change as its author signed it, and every replica puts it through the leader's own
//! [`Checker`]. An expiry has no author, so it carries the word of a quorum of seats on the names' age.

use ridgeline_control::Peer;
use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::limits::ENTRY_BYTES_MAX;
use ridgeline_proof::{Hash, Label, Name, PublicKey, Record, Seating, Signed};
use ridgeline_registry_client::{Change, ChangeId, Event, Moment, Refusal, SignedOrder};
use serde::{Deserialize, Serialize};

use super::rules::{Draft, Failure, vetting};
use super::{Action, Ledger, Names, Proposal, Step};
use crate::limits::RECENT_CHANGES_MAX;
use crate::serve::{Checker, Demand};

/// A seat's word, by its own clock, that every entry of the catalogue before a position has some age.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Age {
    pub(crate) seat: Label,
    pub(crate) era: u64,
    pub(crate) seconds: u64,
    pub(crate) before: u64,
}

impl Record for Age {
    const DOMAIN: &'static str = "ridgeline/1 age";
}

/// Decides a logged change, if somebody who may has asked for it.
pub(super) fn decide<'a>(
    names: &'a Names<'a>,
    ledger: Ledger,
    proposal: Proposal,
    anchor: &PublicKey,
) -> Result<Draft<'a>, Failure> {
    if let Action::Ordered(unix_seconds, order) = proposal.action {
        return obey(
            names,
            ledger,
            (proposal.id, unix_seconds),
            order,
            proposal.lengths_max,
            anchor,
        );
    }
    let is_purge = matches!(proposal.action, Action::Dated(_, Step::Purge(_) | Step::Free(_)));
    let must_sign = ledger.needs_orders() || is_purge && ledger.purges_need_orders();
    if must_sign && !ledger.speaks_for_itself(&proposal) {
        return Err(Refusal::Unsigned.into());
    }
    let id = ledger.mark_of(&proposal);
    Draft::decide(names, ledger, Proposal { id, ..proposal })
}

fn obey<'a>(
    names: &'a Names<'a>,
    ledger: Ledger,
    (id, unix_seconds): (ChangeId, u64),
    signed: SignedOrder,
    lengths_max: Option<u64>,
    anchor: &PublicKey,
) -> Result<Draft<'a>, Failure> {
    let (author, order) = signed.open(anchor).or(Err(Refusal::BadSignature))?;
    if order.id != id || order.redoes.is_some() && ledger.level() < 3 {
        return Err(Refusal::BadSignature.into());
    }
    let mark = id.mark(&order.change);
    if ledger.has_done(mark) {
        let action = Action::Ordered(unix_seconds, signed);
        return Draft::decide(names, ledger, Proposal { id: mark, key: None, action, lengths_max });
    }
    ledger.check_fresh(order.from)?;
    if order.redoes.is_some() && !(author == Peer::Operator && ledger.was_restored()) {
        return Err(Refusal::Forbidden.into());
    }
    ledger.check_not_overtaken(names, &order)?;
    let lengths_max = match Demand::of(&ledger, &author, &order.change) {
        Some(demand) => demand.check_bound(&ledger, names, lengths_max)?,
        None => None,
    };
    let is_purge = matches!(order.change, Change::Purge(_) | Change::Free(_));
    let checker = Checker { anchor, ledger: &ledger, peer: &author, arrival: None, unix_seconds };
    let mut proposal = Proposal { lengths_max, ..checker.change(mark, order.change)? };
    if let Action::Dated(_, Step::EndHolds(positions)) = &mut proposal.action {
        let group = author.member().and_then(|origin| origin.group.as_ref());
        *positions = vetting::holds_of(&ledger, names, group, positions)?;
    }
    let was_refused = ledger.has_done(refusal_of(id));
    let mut draft = Draft::decide(names, ledger, proposal)?;
    // This comes last, so that a retry of a refused order is told the same cause again.
    if was_refused {
        return Err(Refusal::StaleOrder.into());
    }
    if let Some(act) = order.redoes {
        draft.entries.iter_mut().for_each(|entry| attribute(entry, act));
    }
    if is_purge
        && !draft.entries.is_empty()
        && draft.note(Event::PurgeOrdered(signed)) > ENTRY_BYTES_MAX as u64
    {
        return Err(Refusal::Malformed.into());
    }
    Ok(draft)
}

fn attribute(entry: &mut Entry, act: Act) {
    match entry {
        Entry::Hold { by, .. } | Entry::Revive { by, .. } => *by = act,
        Entry::Channel(moved) => moved.by = act,
        _ => {}
    }
}

/// What stands among the recent ids for an order that was refused.
fn refusal_of(order: ChangeId) -> ChangeId {
    ChangeId(*Hash::of(&order.0).0.first_chunk().expect("a hash is longer than an id"))
}

impl Ledger {
    pub(crate) fn needs_orders(&self) -> bool {
        self.seats().latest().is_some_and(|seating| seating.signed_changes)
    }

    /// Once there are seats, origins would keep the bytes of a purge that came with no order.
    pub(crate) fn purges_need_orders(&self) -> bool {
        self.seats().latest().is_some()
    }

    pub(crate) fn moment(&self) -> Moment {
        Moment { era: self.era, sequence: self.sequence(), catalogue_size: self.catalogue.size }
    }

    /// An entry adds one id at most, so an order's id is remembered for as long as the order is fresh.
    fn check_fresh(&self, from: Moment) -> Result<(), Refusal> {
        match self.sequence().checked_sub(from.sequence) {
            Some(age) if from.era == self.era && age < RECENT_CHANGES_MAX as u64 => Ok(()),
            _ => Err(Refusal::StaleOrder),
        }
    }

    /// What is remembered of a change that came in no order.
    fn mark_of(&self, Proposal { id, action, .. }: &Proposal) -> ChangeId {
        if self.level() < 2 {
            return *id;
        }
        id.mark(&match action {
            Action::Grant(row, _) => Change::Grant(row.grant.clone()),
            Action::Revoke(key, signed)
                if signed.peek_unverified().is_ok_and(|it| it.key == *key) =>
            {
                Change::Revoke(signed.clone())
            }
            Action::SetSignedMember(signed) => Change::SetMember(signed.clone()),
            Action::SetSignedPublisher(signed) => Change::SetPublisher(signed.clone()),
            Action::OfferSeating(seating) => Change::OfferSeating(seating.clone()),
            // The leader chooses this id, and could choose another change's mark.
            _ if self.needs_orders() => return id.mark(&()),
            _ => return *id,
        })
    }

    /// Its author has been told that it failed, so nobody may log it again when it would succeed.
    pub(super) fn note_refused(&mut self, order: ChangeId) {
        self.recent.widen();
        if !self.has_done(refusal_of(order)) {
            self.recent.push(refusal_of(order));
        }
    }

    /// Whether the order with this id and mark was never done, and never can be.
    pub(crate) fn is_void(&self, order: ChangeId, mark: ChangeId) -> bool {
        self.has_done(refusal_of(order)) && !self.has_done(mark)
    }

    /// Whether the expiry of `folder` is the one that acts on `name`. Only the nearest does, so that the
    /// retire is the doing of that one's key. None acts on a name that has its own.
    pub(crate) fn expires_by(&self, folder: &Name) -> impl Fn(&Name) -> bool {
        let inner =
            Vec::from_iter(self.raised.expiries.keys().filter(|other| other.is_under(folder)));
        move |name| {
            name.is_under(folder) && !inner.iter().any(|other| name.is_within(other.as_str()))
        }
    }

    /// The position before which a quorum of the seats says that every entry is so many seconds old.
    pub(crate) fn agreed_position(
        &self,
        seating: &Seating,
        seconds: u64,
        words: &[Signed<Age>],
    ) -> u64 {
        let mut positions = Vec::new();
        for seat in &seating.seats {
            let is_own =
                |word: &&Signed<Age>| word.peek_unverified().is_ok_and(|age| age.seat == seat.id);
            if let Some(Ok(age)) = words.iter().find(is_own).map(|word| word.open(&seat.key))
                && (age.era, age.seconds) == (self.era, seconds)
            {
                positions.push(age.before);
            }
        }
        positions.sort_unstable();
        positions.into_iter().nth_back(seating.quorum() - 1).unwrap_or(0)
    }

    /// Whether it needs no order. [`super::authority`] checks the operator's records.
    fn speaks_for_itself(&self, proposal: &Proposal) -> bool {
        match &proposal.action {
            // It may have been taken out of an add-only grant.
            Action::Grant(row, _) => self.tables.keys.get(&row.id).is_some(),
            Action::Revoke(..)
            | Action::SetSignedMember(_)
            | Action::SetSignedPublisher(_)
            | Action::OfferSeating(_)
            | Action::Raise(_) => true,
            // Their rules go on only with what the publisher has ordered.
            Action::Dated(_, Step::BindStaged(..) | Step::DropStaged(_)) => true,
            Action::Aged(_, Step::Expire { of: (folder, expiry), before, names }, words) => {
                let seating = self.seats().in_force.as_ref();
                let agreed =
                    seating.map(|seating| self.agreed_position(seating, expiry.seconds, words));
                proposal.key == expiry.key
                    && Some(*before) <= agreed
                    && names.iter().all(self.expires_by(folder))
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_control::{Credential, Identity};
    use ridgeline_proof::testing::{name, operator, replica, secret};
    use ridgeline_registry_client::Expiry;

    use super::*;
    use crate::state::authority::tests::{founded, log};
    use crate::state::{Outcome, State};

    fn order(
        state: &State,
        author: &Identity,
        number: u8,
        from: Moment,
        change: Change,
    ) -> Outcome {
        let id = ChangeId([number; 16]);
        let action = Action::Ordered(0, SignedOrder::sign(author, id, from, change));
        log(state, Proposal { lengths_max: None, id, key: None, action })
    }

    fn expiry(seconds: u64) -> Change {
        Change::SetExpiry(name("/studio/replays"), Some(seconds))
    }

    #[test]
    fn an_order_counts_once_while_it_is_fresh_and_only_from_one_who_may() {
        let folder = tempfile::tempdir().unwrap();
        let state = &founded(folder.path());
        let root = &Identity::operator(operator());
        let credential = Credential::Node(operator().sign(&replica(1)));
        let thief = &Identity::new(operator().public(), secret("registry-1"), credential).unwrap();
        let false_root = &Identity::operator(secret("registry-1"));
        let now = state.ledger().moment();
        let ahead = Moment { sequence: now.sequence + 4, ..now };
        let other_era = Moment { era: now.era + 1, ..now };
        for (author, number, from, expected) in [
            (root, 1, now, Ok(())),
            (root, 2, now, Ok(())),
            (root, 3, ahead, Err(Refusal::StaleOrder)),
            (root, 4, other_era, Err(Refusal::StaleOrder)),
            (thief, 5, now, Err(Refusal::Forbidden)),
            (false_root, 6, now, Err(Refusal::BadSignature)),
            // It would succeed by now, but its author was told that it had failed.
            (root, 3, ahead, Err(Refusal::StaleOrder)),
            (root, 1, now, Ok(())),
        ] {
            assert_eq!(
                order(state, author, number, from, expiry(number.into())),
                expected,
                "{number}"
            );
        }
        let action = Action::Ordered(0, SignedOrder::sign(root, ChangeId([1; 16]), now, expiry(1)));
        let with_another_id =
            Proposal { lengths_max: None, id: ChangeId([9; 16]), key: None, action };
        assert_eq!(log(state, with_another_id), Err(Refusal::BadSignature));
        assert!(state.ledger().raised.expiries.values().map(|expiry| expiry.seconds).eq([2]));

        let mut later = Ledger::clone(&state.ledger());
        later.applied.as_mut().unwrap().index = now.sequence + RECENT_CHANGES_MAX as u64;
        assert_eq!(later.check_fresh(now), Err(Refusal::StaleOrder));
    }

    #[test]
    fn an_expiry_needs_the_clocks_of_a_quorum() {
        let folder = tempfile::tempdir().unwrap();
        let state = &founded(folder.path());
        let era = state.ledger().era;
        let word = |seat: usize, signer: usize, seconds, before| {
            secret(replica(signer).id.as_str()).sign(&Age {
                seat: replica(seat).id,
                era,
                seconds,
                before,
            })
        };
        let own = || word(0, 0, 60, 9);
        for (other, wanted, expected) in [
            (word(1, 1, 60, 9), "/studio/replays/a", true),
            (word(1, 1, 60, 9), "/studio/game", false),
            (word(1, 1, 60, 8), "/studio/replays/a", false),
            (word(1, 1, 1, 9), "/studio/replays/a", false),
            (word(1, 0, 60, 9), "/studio/replays/a", false),
            (own(), "/studio/replays/a", false),
        ] {
            let of = (name("/studio/replays"), Expiry { seconds: 60, key: None });
            let step = Step::Expire { of, before: 9, names: vec![name(wanted)] };
            let action = Action::Aged(0, step, vec![own(), other]);
            let proposal = Proposal { lengths_max: None, id: ChangeId([1; 16]), key: None, action };
            assert_eq!(state.ledger().speaks_for_itself(&proposal), expected, "{proposal:?}");
        }
    }
}
