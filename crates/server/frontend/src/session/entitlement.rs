//! The ticket that an asker has shown, and whether it opens a paid name.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::{
    AgreedKey, BoundFile, Hash, Name, NameId, Paywall, PublicKey, SecretKey, Time, codec, lab,
};
use ridgeline_ticket::{Challenge, Held, Keys, Shown, TicketError, unix_time};
use ridgeline_wire::{Refusal, TicketProof, Voucher};

use super::Session;
use crate::scheduler::Payer;
use crate::ticket_ration::Took;

/// How long leave to have a name holds, so that the rules are not read for each piece of content.
const LEAVE_HOLDS_FOR: Duration = Duration::from_millis(500);

/// The loans that one session may have made to a cache. The oldest is forgotten.
const LOANS_MAX: usize = 8;

/// A cache asks for a new loan this many seconds before one ends, so that no fetch outlasts it.
const LOAN_MARGIN_SECONDS: u64 = 30;

#[derive(Default)]
pub(crate) struct Entitlement {
    /// A credential that the [ration](crate::ticket_ration) has had no time for.
    unread: Option<Box<[u8]>>,
    ticket: Option<Rc<RefCell<Ticket>>>,
    /// The name that it was last allowed, and until when that holds.
    leave: Option<(NameId, Time)>,
    /// For ordinary HTTP requests: a hash of what the last one showed, and when it came. A response
    /// may outlast its ticket.
    request: Option<(Hash, u64)>,
}

/// A ticket and the date on which it was shown, or no ticket.
pub(crate) struct Showing(Option<(Rc<RefCell<Ticket>>, u64)>);

impl Showing {
    pub fn has_ticket_of(&self, other: &Self) -> bool {
        let ticket = |showing: &Self| showing.0.as_ref().map(|(ticket, _)| Rc::as_ptr(ticket));
        ticket(self) == ticket(other)
    }
}

struct Ticket {
    shown: Shown,
    challenge: Option<SecretKey>,
    /// Set once the session is challenged. Each ask for a paid name must then have its voucher.
    voucher_key: Option<AgreedKey>,
    is_proved: bool,
    loans: Vec<Held>,
    /// The rules that its signature was last checked under, and whether it held.
    verdict: Option<(Arc<Paywall>, bool)>,
}

impl Session {
    /// Takes the ticket of a hello or a request. A bad one counts as none.
    pub fn show_ticket(&self, now: Time, credential: &[u8]) {
        let unread = (!credential.is_empty()).then(|| credential.into());
        self.entitlement.replace(Entitlement { unread, ..Entitlement::default() });
        // Past its ration the asker is a stranger, until it wants a paid name.
        let _ = self.read_ticket(now);
    }

    /// Does `work` on a ticket, if the ration allows.
    pub fn rationed<T>(&self, now: Time, work: impl FnOnce() -> T) -> Result<T, Refusal> {
        let address = Payer::at(self.peer);
        let ration = &self.local.ticket_ration;
        let is_short = self.local.turns.scheduler().is_short(now);
        let admission =
            ration.borrow().admit(now, address, is_short, self.ticket_admission.get())?;
        self.ticket_admission.set(admission);
        let (outcome, took) = Took::by(work);
        ration.borrow_mut().note(now, address, is_short, took);
        Ok(outcome)
    }

    fn read_ticket(&self, now: Time) -> Result<(), Refusal> {
        let entitlement = &mut *self.entitlement.borrow_mut();
        let Some(credential) = &entitlement.unread else { return Ok(()) };
        let shown = self.rationed(now, || {
            let shown = Shown::parse(credential).ok();
            match &shown {
                Some(shown) if shown.needs_proof() => {}
                Some(shown) => self.give_priority(now, shown),
                None => self.shared().metrics.count_ticket(false),
            }
            shown
        })?;
        entitlement.unread = None;
        entitlement.ticket = shown.filter(|shown| !shown.folders().is_empty()).map(|shown| {
            let is_proved = !shown.needs_proof();
            let ticket = Ticket {
                shown,
                challenge: None,
                voucher_key: None,
                is_proved,
                loans: Vec::new(),
                verdict: None,
            };
            Rc::new(ticket.into())
        });
        Ok(())
    }

    fn ticket(&self, now: Time) -> Result<Rc<RefCell<Ticket>>, Refusal> {
        self.read_ticket(now)?;
        self.entitlement.borrow().ticket.clone().ok_or(Refusal::NotEntitled)
    }

    /// The same for an ordinary HTTP request. Each stands alone, since a proxy may send those of many
    /// players on one connection.
    pub fn show_request(
        &self,
        now: Time,
        credential: &[u8],
        proof: Option<TicketProof>,
    ) -> Result<(), Refusal> {
        if credential.is_empty() && self.entitlement.borrow().request.is_none() {
            return Ok(());
        }
        let answer =
            proof.map(|proof| (proof.signature, self.shared().seals.lock().challenges()[0]));
        let mut shown = Hash::of(&codec::encode(&(credential, answer)));
        let mut outcome = Ok(());
        if self.entitlement.borrow().request.is_none_or(|(last, _)| last != shown) {
            self.asker.count_as_stranger(now, self.peer);
            self.show_ticket(now, credential);
            self.entitlement.borrow_mut().request = Some((shown, unix_time()));
            if proof.is_some_and(|proof| self.take_proof(now, &proof) == Err(Refusal::Busy)) {
                // The same request must be judged afresh if it comes again.
                shown = Hash::ZERO;
                outcome = Err(Refusal::Busy);
            }
        }
        let entitlement = &mut *self.entitlement.borrow_mut();
        entitlement.request = Some((shown, unix_time()));
        entitlement.leave = None;
        outcome
    }

    /// Answers `Ask::StrictChallenge`. An ordinary request has a seal in place of a voucher.
    pub fn challenge(&self, now: Time) -> Result<Bytes, Refusal> {
        let ticket = self.ticket(now)?;
        let key = self.rationed(now, || {
            let ticket = &mut *ticket.borrow_mut();
            if self.entitlement.borrow().request.is_none() && ticket.voucher_key.is_none() {
                let secret = ticket.challenge.get_or_insert_with(SecretKey::generate);
                ticket.voucher_key = ticket.shown.voucher_key(secret);
            }
            self.challenge_key(ticket)
        })?;
        Ok(Challenge { key }.encode().into())
    }

    fn challenge_key(&self, ticket: &mut Ticket) -> PublicKey {
        if self.entitlement.borrow().request.is_some() {
            return self.shared().seals.lock().challenges()[0];
        }
        ticket.challenge.get_or_insert_with(SecretKey::generate).public()
    }

    /// Answers `Ask::Prove`.
    pub fn prove(&self, now: Time, proof: &TicketProof) -> Result<Bytes, Refusal> {
        if self.entitlement.borrow().request.is_none() {
            return self.take_proof(now, proof).map(|()| Bytes::new());
        }
        // An ordinary request is proved only by its headers, or the next on its connection would need no seal.
        let is_proved = self.ticket(now)?.borrow().is_proved;
        if is_proved { Ok(Bytes::new()) } else { Err(Refusal::NotEntitled) }
    }

    fn take_proof(&self, now: Time, proof: &TicketProof) -> Result<(), Refusal> {
        let ticket = self.ticket(now)?;
        self.rationed(now, || self.check_proof(now, &mut ticket.borrow_mut(), proof))?
    }

    fn check_proof(
        &self,
        now: Time,
        ticket: &mut Ticket,
        proof: &TicketProof,
    ) -> Result<(), Refusal> {
        self.shared().metrics.serve.ticket_proofs.inc();
        // A cache could pass an edge's challenge on to a launcher. It then gets a loan, which is no proof here.
        if self.directory().borrows_tickets() {
            let loan =
                ticket.challenge.as_ref().and_then(|secret| ticket.shown.borrow(secret, proof));
            let loan = loan.ok_or(Refusal::NotEntitled)?;
            ticket.loans.truncate(LOANS_MAX - 1);
            ticket.loans.insert(0, loan);
        } else if proof.loan.is_none() && self.answers_challenge(ticket, proof) {
            if !std::mem::replace(&mut ticket.is_proved, true) {
                self.give_priority(now, &ticket.shown);
            }
        } else {
            return Err(Refusal::NotEntitled);
        }
        Ok(())
    }

    fn answers_challenge(&self, ticket: &mut Ticket, proof: &TicketProof) -> bool {
        if self.entitlement.borrow().request.is_some() {
            let challenges = self.shared().seals.lock().challenges();
            return challenges.iter().any(|key| ticket.shown.is_proved_by(key, proof));
        }
        let key = self.challenge_key(ticket);
        ticket.voucher_key.is_some() && ticket.shown.is_proved_by(&key, proof)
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
        let has_leave = |(name, until)| name == file.name_id() && now < until;
        if self.entitlement.borrow().leave.is_some_and(has_leave) {
            return Ok(());
        }
        if let Some(paywall) = self.paywall_of(file) {
            self.read_ticket(now)?;
            let lend = |loan: &Held| self.directory().borrow(loan);
            self.check_opens(now, &self.showing(), (&paywall, &file.name), lend)?;
        }
        self.entitlement.borrow_mut().leave = Some((file.name_id(), now + LEAVE_HOLDS_FOR));
        Ok(())
    }

    /// Refuses a challenged session's ask for a paid name, unless it has the voucher that `make` gives.
    pub fn check_voucher(
        &self,
        file: &BoundFile,
        voucher: Option<Voucher>,
        make: impl FnOnce(&AgreedKey) -> Voucher,
    ) -> Result<(), Refusal> {
        if let Some(ticket) = &self.entitlement.borrow().ticket
            && let Some(key) = &ticket.borrow().voucher_key
            && !voucher.is_some_and(|voucher| voucher.matches(make(key)))
            && self.paywall_of(file).is_some()
        {
            return Err(Refusal::NotEntitled);
        }
        Ok(())
    }

    /// What the asker shows at this moment.
    pub fn showing(&self) -> Showing {
        let entitlement = self.entitlement.borrow();
        let date = || entitlement.request.map_or_else(unix_time, |(_, came)| came);
        Showing(entitlement.ticket.clone().map(|ticket| (ticket, date())))
    }

    /// Whether today's rules would have refused `file` to that.
    pub fn is_barred(&self, now: Time, file: &BoundFile, showing: &Showing) -> bool {
        self.paywall_of(file).is_some_and(|paywall| {
            self.check_opens(now, showing, (&paywall, &file.name), |_| {}).is_err()
        })
    }

    /// The rules under which this asker needs a ticket for `file`, if it does.
    fn paywall_of(&self, file: &BoundFile) -> Option<Arc<Paywall>> {
        if self.asker.is_member() || lab::planted("free-for-all") {
            return None;
        }
        self.directory().paywall_over(&file.name)
    }

    /// On a cache, `lend` is given the loan that opens the name.
    fn check_opens(
        &self,
        now: Time,
        showing: &Showing,
        (paywall, name): (&Arc<Paywall>, &Name),
        lend: impl FnOnce(&Held),
    ) -> Result<(), Refusal> {
        let Showing(Some((ticket, date))) = showing else { return Err(Refusal::NotEntitled) };
        let ticket = &mut *ticket.borrow_mut();
        let loan = ticket.loan_for(name, *date);
        let is_open = (ticket.is_proved || loan.is_some())
            && *date < ticket.shown.expires()
            && ticket.shown.covers(name)
            && self.is_signed(now, *date, ticket, paywall, name)?;
        if !is_open {
            return Err(Refusal::NotEntitled);
        }
        if let Some(place) = loan {
            lend(&ticket.loans[place]);
        }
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
    ) -> Result<bool, Refusal> {
        let mut own_key = None;
        if let Some(key) = ticket.shown.signer() {
            match self.directory().granted(now, key) {
                Ok(granted) if granted.may_sign(name) => own_key = Some(*granted.public()),
                _ => return Ok(false),
            }
        }
        let has_held = match &ticket.verdict {
            Some((rules, holds)) if Arc::ptr_eq(rules, paywall) || rules.keys == paywall.keys => {
                return Ok(*holds);
            }
            earlier => matches!(earlier, Some((_, true))),
        };
        let check = || {
            let keys = match own_key {
                Some(key) => Keys::ed25519(&[key]),
                None => Keys::of_account(&paywall.keys),
            };
            ticket.shown.check(&keys, date)
        };
        // New keys are the operator's doing, and must not cut off the buyers behind one address.
        let verdict = if has_held { check() } else { self.rationed(now, check)? };
        let is_final = verdict != Err(TicketError::Early);
        ticket.verdict = is_final.then(|| (paywall.clone(), verdict.is_ok()));
        Ok(verdict.is_ok())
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
