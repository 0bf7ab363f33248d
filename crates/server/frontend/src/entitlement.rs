//! The ticket that an asker has shown, and whether it opens a paid name.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::{BoundFile, Hash, Name, NameId, Paywall, SecretKey, Time, codec, lab};
use ridgeline_ticket::{Held, Keys, Shown, TicketError, unix_time};
use ridgeline_wire::{Refusal, TicketProof};

use crate::session::Session;

/// How long leave to have a name holds, so that the rules are not read for each piece of content.
const LEAVE_HOLDS_FOR: Duration = Duration::from_millis(500);

/// The loans that one session may have made to a cache. The oldest is forgotten.
const LOANS_MAX: usize = 8;

/// A cache asks for a new loan this many seconds before one ends, so that no fetch outlasts it.
const LOAN_MARGIN_SECONDS: u64 = 30;

#[derive(Default)]
pub(crate) struct Entitlement {
    ticket: Option<Box<Ticket>>,
    /// The name that it was last allowed, and until when that holds.
    leave: Option<(NameId, Time)>,
    /// For ordinary HTTP requests: a hash of what the last one showed, and when it came. A response
    /// may outlast its ticket.
    request: Option<(Hash, u64)>,
}

struct Ticket {
    shown: Shown,
    challenge: Option<SecretKey>,
    is_proved: bool,
    loans: Vec<Held>,
    /// The rules that its signature was last checked under, and whether it held.
    verdict: Option<(Arc<Paywall>, bool)>,
}

impl Session {
    /// Takes the ticket of a hello or a request. A bad one counts as none.
    pub fn show_ticket(&self, now: Time, credential: &[u8]) {
        let shown = Shown::parse(credential).ok();
        match &shown {
            Some(shown) if !shown.needs_proof() => self.give_priority(now, shown),
            None if !credential.is_empty() => self.shared().metrics.count_ticket(false),
            _ => {}
        }
        let ticket = shown.filter(|shown| !shown.folders().is_empty()).map(|shown| {
            let is_proved = !shown.needs_proof();
            Box::new(Ticket { shown, challenge: None, is_proved, loans: Vec::new(), verdict: None })
        });
        self.entitlement.replace(Entitlement { ticket, ..Entitlement::default() });
    }

    /// The same for an ordinary HTTP request. Each stands alone, since a proxy may send those of many
    /// players on one connection.
    pub fn show_request(&self, now: Time, credential: &[u8], proof: Option<TicketProof>) {
        if credential.is_empty() && self.entitlement.borrow().request.is_none() {
            return;
        }
        let shown = Hash::of(&codec::encode(&(credential, proof.map(|proof| proof.signature))));
        if self.entitlement.borrow().request.is_none_or(|(last, _)| last != shown) {
            self.asker.count_as_stranger(now, self.peer);
            self.show_ticket(now, credential);
            if let Some(proof) = proof {
                let _ = self.prove_to(now, Some(self.challenge_for_requests()), &proof);
            }
        }
        let entitlement = &mut *self.entitlement.borrow_mut();
        entitlement.request = Some((shown, unix_time()));
        entitlement.leave = None;
    }

    /// Answers `Ask::Challenge`.
    pub fn challenge(&self) -> Result<Bytes, Refusal> {
        let entitlement = &mut *self.entitlement.borrow_mut();
        let ticket = entitlement.ticket.as_mut().ok_or(Refusal::NotEntitled)?;
        let challenge = match entitlement.request {
            Some(_) => self.challenge_for_requests().public(),
            None => ticket.challenge.get_or_insert_with(SecretKey::generate).public(),
        };
        Ok(Bytes::copy_from_slice(&challenge.0))
    }

    /// Requests have no session, so theirs is the same for all that come from one address.
    fn challenge_for_requests(&self) -> SecretKey {
        SecretKey::from_seed(Hash::of(&codec::encode(&(self.shared().challenge_seed, self.peer))).0)
    }

    /// Answers `Ask::Prove`.
    pub fn prove(&self, now: Time, proof: &TicketProof) -> Result<Bytes, Refusal> {
        if self.entitlement.borrow().request.is_none() {
            return self.prove_to(now, None, proof).map(|()| Bytes::new());
        }
        // An ordinary request is proved only by its headers, or the next on its connection would need no seal.
        let is_proved = self.entitlement.borrow().ticket.as_ref().is_some_and(|it| it.is_proved);
        if is_proved { Ok(Bytes::new()) } else { Err(Refusal::NotEntitled) }
    }

    /// Without a `challenge`, it is the session's own.
    fn prove_to(
        &self,
        now: Time,
        challenge: Option<SecretKey>,
        proof: &TicketProof,
    ) -> Result<(), Refusal> {
        self.shared().metrics.serve.ticket_proofs.inc();
        let mut entitlement = self.entitlement.borrow_mut();
        let ticket = entitlement.ticket.as_mut().ok_or(Refusal::NotEntitled)?;
        let challenge =
            challenge.or_else(|| ticket.challenge.clone()).ok_or(Refusal::NotEntitled)?;
        // A cache could pass an edge's challenge on to a launcher. It then gets a loan, which is no proof here.
        if self.directory().borrows_tickets() {
            let loan = ticket.shown.borrow(&challenge, proof).ok_or(Refusal::NotEntitled)?;
            ticket.loans.truncate(LOANS_MAX - 1);
            ticket.loans.insert(0, loan);
        } else if proof.loan.is_none() && ticket.shown.is_proved_by(&challenge.public(), proof) {
            if !std::mem::replace(&mut ticket.is_proved, true) {
                self.give_priority(now, &ticket.shown);
            }
        } else {
            return Err(Refusal::NotEntitled);
        }
        Ok(())
    }

    /// A ticket buys priority by the keys in its publisher's account, or by those of this edge.
    fn give_priority(&self, now: Time, shown: &Shown) {
        if shown.signer().is_some() {
            return;
        }
        let by_account = || {
            let publisher = shown.publisher()?;
            let keys = Keys::of_account(&self.directory().paywall(&publisher)?.keys);
            Some(format!("/{publisher}/{}", shown.check(&keys, unix_time()).ok()?))
        };
        let player = by_account()
            .or_else(|| shown.check(&self.shared().ticket_keys.load(), unix_time()).ok());
        self.shared().metrics.count_ticket(player.is_some());
        if let Some(player) = player {
            self.asker.count_as_player(now, &player);
        }
    }

    /// Refuses a paid name, unless the asker is a child relay or its ticket opens the name.
    pub fn check_entitled(&self, now: Time, file: &BoundFile) -> Result<(), Refusal> {
        let entitlement = &mut *self.entitlement.borrow_mut();
        let has_leave = |(name, until)| name == file.name_id() && now < until;
        if entitlement.leave.is_some_and(has_leave) || self.asker.is_member() {
            return Ok(());
        }
        let publisher = file.name.publisher();
        let paywall = self.directory().paywall(&publisher).filter(|rules| rules.covers(&file.name));
        if let Some(paywall) = paywall.filter(|_| !lab::planted("free-for-all")) {
            let date = entitlement.request.map_or_else(unix_time, |(_, came)| came);
            let ticket = entitlement.ticket.as_mut().ok_or(Refusal::NotEntitled)?;
            let loan = ticket.loan_for(&file.name, date);
            let is_open = (ticket.is_proved || loan.is_some())
                && date < ticket.shown.expires()
                && ticket.shown.covers(&file.name)
                && self.is_signed(now, date, ticket, &paywall, &file.name);
            if !is_open {
                return Err(Refusal::NotEntitled);
            }
            if let Some(place) = loan {
                self.directory().borrow(&ticket.loans[place]);
            }
        }
        entitlement.leave = Some((file.name_id(), now + LEAVE_HOLDS_FOR));
        Ok(())
    }

    /// Whether the publisher's login service signed the ticket, or a valid key that may publish `name`.
    fn is_signed(
        &self,
        now: Time,
        date: u64,
        ticket: &mut Ticket,
        paywall: &Arc<Paywall>,
        name: &Name,
    ) -> bool {
        let mut own_key = None;
        if let Some(key) = ticket.shown.signer() {
            match self.directory().granted(now, key) {
                Ok(granted) if granted.may_sign(name) => own_key = Some(*granted.public()),
                _ => return false,
            }
        }
        match &ticket.verdict {
            Some((rules, holds)) if Arc::ptr_eq(rules, paywall) => *holds,
            _ => {
                let keys = match own_key {
                    Some(key) => Keys::ed25519(&[key]),
                    None => Keys::of_account(&paywall.keys),
                };
                let verdict = ticket.shown.check(&keys, date);
                if verdict != Err(TicketError::Early) {
                    ticket.verdict = Some((paywall.clone(), verdict.is_ok()));
                }
                verdict.is_ok()
            }
        }
    }
}

impl Ticket {
    /// The place of a loan with which a cache can still fetch `name`.
    fn loan_for(&self, name: &Name, date: u64) -> Option<usize> {
        let needed_until = (date + LOAN_MARGIN_SECONDS).min(self.shown.expires());
        let fits = |lent: &Shown| lent.covers(name) && lent.expires() >= needed_until;
        self.loans.iter().position(|loan| loan.claims().is_some_and(fits))
    }
}
