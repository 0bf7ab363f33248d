//! A replica makes no change on its leader's word, since that may be stolen.
//!
//! The log holds each change as its author signed it, and every replica puts it through the leader's own
//! [`Checker`]. An expiry has no author, so it carries the word of a quorum of seats on the names' age.

use ridgeline_proof::limits::ENTRY_BYTES_MAX;
use ridgeline_proof::{Hash, Label, Name, PublicKey, Record, Seating, Signed};
use ridgeline_registry_client::{Change, ChangeId, Event, Moment, Refusal, SignedOrder};
use serde::{Deserialize, Serialize};

use super::rules::{Draft, Failure, vetting};
use super::{Action, Ledger, Names, Proposal, Step};
use crate::limits::RECENT_CHANGES_MAX;
use crate::serve::Checker;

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
    if ledger.has_done(proposal.id) {
        return Draft::decide(names, ledger, proposal);
    }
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
    if ledger.needs_orders() && !ledger.speaks_for_itself(&proposal) {
        return Err(Refusal::Unsigned.into());
    }
    Draft::decide(names, ledger, proposal)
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
    if order.id != id {
        return Err(Refusal::BadSignature.into());
    }
    ledger.check_fresh(order.from)?;
    let is_purge = matches!(order.change, Change::Purge(_) | Change::Free(_));
    let checker = Checker { anchor, ledger: &ledger, peer: &author, arrival: None, unix_seconds };
    let mut proposal = Proposal { lengths_max, ..checker.change(id, order.change)? };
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
    if is_purge
        && !draft.entries.is_empty()
        && draft.note(Event::PurgeOrdered(signed)) > ENTRY_BYTES_MAX as u64
    {
        return Err(Refusal::Malformed.into());
    }
    Ok(draft)
}

/// What stands among the recent ids for an order that was refused.
fn refusal_of(order: ChangeId) -> ChangeId {
    ChangeId(*Hash::of(&order.0).0.first_chunk().expect("a hash is longer than an id"))
}

impl Ledger {
    pub(crate) fn needs_orders(&self) -> bool {
        self.seats().latest().is_some_and(|seating| seating.signed_changes)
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

    /// Its author has been told that it failed, so nobody may log it again when it would succeed.
    pub(super) fn note_refused(&mut self, order: ChangeId) {
        self.recent.widen();
        if !self.has_done(refusal_of(order)) {
            self.recent.push(refusal_of(order));
        }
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
            Action::Grant(..)
            | Action::Revoke(..)
            | Action::SetSignedMember(_)
            | Action::SetSignedPublisher(_)
            | Action::OfferSeating(_)
            | Action::Raise(_) => true,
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
