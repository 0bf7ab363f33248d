//! Who is at the other end of a connection, and what it is charged.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_wire::Priority;

use crate::limits::{CONNECTION_COST, LAP_TIME, PROMPT_TURNS, REQUEST_BYTES, WASTE_ALLOWED};
use crate::local::Local;
use crate::scheduler::{Conduct, Cost, FlowId, Payer, Progress, Refundable, Standing, Terms};
use crate::shares::LastServed;
use crate::suspicion::Suspicion;
use crate::turns::Credit;

pub(crate) struct Asker {
    local: Rc<Local>,
    flow: FlowId,
    credit: Rc<Credit>,
    terms: Cell<Terms>,
    conduct: RefCell<Conduct>,
    refundable: RefCell<Refundable>,
    suspicion: RefCell<Suspicion>,
    /// Whether the gauge of bots includes it.
    is_shown_as_bot: Cell<bool>,
    /// The content that it has been handed.
    content: Cell<u64>,
    last_served: Cell<LastServed>,
    /// Whether it has done anything since it was last settled.
    has_run: Cell<bool>,
    /// What it was last settled with, and until when there is no need to do that again.
    settled: Cell<(Progress, Time)>,
    opened_at: Time,
    requests: Cell<u32>,
    is_ipv6: bool,
}

impl Asker {
    pub fn new(local: Rc<Local>, now: Time, peer: IpAddr) -> Self {
        let (terms, credit) = (local.terms(now, Payer::at(peer), Standing::Unknown), Rc::default());
        let flow = local.turns.scheduler_mut().open(terms, Rc::clone(&credit));
        let cost = Cost { time: CONNECTION_COST, ..Cost::default() };
        local.turns.scheduler_mut().charge(now, flow, cost);
        local.shared.metrics.serve.debtors.inc_by(terms.is_debtor.into());
        let (conduct, content, has_run) = Default::default();
        Self {
            local,
            flow,
            credit,
            terms: terms.into(),
            conduct,
            refundable: RefCell::default(),
            suspicion: RefCell::default(),
            is_shown_as_bot: Cell::default(),
            content,
            last_served: Cell::default(),
            has_run,
            settled: (Progress::UnderWay, now).into(),
            opened_at: now,
            requests: Cell::new(0),
            is_ipv6: peer.is_ipv6(),
        }
    }

    /// Checks the credential of a hello at a core or an origin, which serve only their children.
    pub fn is_child(&self, now: Time, credential: &[u8]) -> bool {
        let shared = &self.local.shared;
        let Some(child) = shared.relay.child(credential) else { return false };
        self.review(now, Payer::Child(shared.hasher.hash_one(child.as_str())));
        true
    }

    /// From now on it is charged to the player that its ticket names.
    pub fn count_as_player(&self, now: Time, player: &str) {
        self.review(now, Payer::Ticket(self.local.shared.hasher.hash_one(player)));
    }

    /// From now on it is charged to its address again, if it was to a player.
    pub fn count_as_stranger(&self, now: Time, peer: IpAddr) {
        if matches!(self.payer(), Payer::Ticket(_)) {
            self.review(now, Payer::at(peer));
        }
    }

    /// From now on it is charged to the mirrors, or is not.
    pub fn count_as_mirror(&self, now: Time, peer: IpAddr, is_mirror: bool) {
        let own = Payer::at(peer);
        let payer = match is_mirror {
            true => Payer::Mirror(self.local.shared.hasher.hash_one(own.network())),
            false if self.payer().is_mirror() => own,
            false => return,
        };
        if payer != self.payer() {
            self.review(now, payer);
        }
    }

    /// Until its next request it is charged to [`Payer::Repeats`].
    pub fn count_as_repeat(&self, now: Time) {
        self.review(now, Payer::Repeats);
    }

    /// Whether it fetches for a crowd of its own, as a child relay or a mirror does.
    pub fn is_cache(&self) -> bool {
        matches!(self.payer(), Payer::Child(_) | Payer::Mirror(_))
    }

    pub fn payer(&self) -> Payer {
        self.terms.get().payer
    }

    pub fn is_member(&self) -> bool {
        matches!(self.terms.get().payer, Payer::Child(_))
    }

    pub fn is_debtor(&self) -> bool {
        self.terms.get().is_debtor
    }

    /// Its rank when a round has little room left for nonces.
    pub fn priority(&self) -> Priority {
        match self.terms.get().payer {
            _ if self.is_debtor() => Priority::Newcomer,
            Payer::Child(_) => Priority::Member,
            Payer::Ticket(_) | Payer::Mirror(_) => Priority::Ticketed,
            Payer::Prefix(..) if self.content() > 0 => Priority::Proven,
            Payer::Prefix(..) | Payer::Repeats => Priority::Newcomer,
        }
    }

    pub fn content(&self) -> u64 {
        self.content.get()
    }

    /// The bytes that it may send before others get a turn.
    pub fn poll_credit(&self, cx: &Context, now: Time) -> Poll<usize> {
        self.local.turns.poll_credit(cx, now, self.flow, &self.credit)
    }

    /// Whether its next ask may be read. A player needs three records, one after the other, before it
    /// can use any content, and another every few seconds. So a few asks do not wait for a turn.
    pub fn may_ask(&self, cx: &Context, now: Time) -> bool {
        !(self.is_debtor() || self.credit.is_overdrawn()) || self.poll_credit(cx, now).is_ready()
    }

    /// Sets how long the peer may go without a byte.
    pub fn set_patience(&self, patience: Duration) {
        self.local.turns.scheduler_mut().set_patience(self.flow, patience);
    }

    /// Uses up part of its turn.
    pub fn spend(&self, bytes: usize) {
        self.credit.spend(bytes);
    }

    /// Whether it is owed its first content out of turn. On a full worker, opening a download costs as
    /// much as seconds of its share, and it would otherwise have to wait those out.
    pub fn may_start_out_of_turn(&self, now: Time) -> bool {
        let turns = &self.local.turns;
        self.content() < 2 * SEGMENT_BYTES as u64
            && !self.credit.is_awaited()
            && !turns.is_uplink_full(now)
            && turns.scheduler().is_hardly_ahead(self.flow)
    }

    /// What is left of its turn.
    pub fn credit(&self) -> &Credit {
        &self.credit
    }

    pub fn note_request(&self) {
        self.spend(REQUEST_BYTES);
        self.requests.update(|requests| requests.saturating_add(1));
        self.conduct.borrow_mut().note_request();
    }

    /// Notes that a request was for something that is there, or may be.
    pub fn note_found(&self) {
        if self.is_debtor() {
            self.local.shared.metrics.serve.excess_asks.inc();
            self.suspect(Suspicion::note_junk);
        }
    }

    /// Notes that it is given the proof of a name or a channel.
    pub fn note_look_up(&self) {
        self.conduct.borrow_mut().note_look_up();
    }

    /// Notes that it asks for a lease.
    pub fn note_renewal(&self) {
        self.conduct.borrow_mut().note_renewal();
    }

    /// Notes that a request was for something that is not there.
    pub fn note_refusal(&self) {
        self.conduct.borrow_mut().note_refusal();
        self.suspect(Suspicion::note_junk);
        self.local.turns.scheduler_mut().note_waste(self.flow);
    }

    /// Notes that the node could not answer a request just now. With no lease, or no parent that
    /// delivers, that is its own fault.
    pub fn note_failure(&self) {
        self.note_found();
        let mut conduct = self.conduct.borrow_mut();
        if conduct.awaits_fetch() || !self.can_be_served(Time::now()) {
            conduct.excuse();
        } else if self.is_debtor() {
            self.local.shared.metrics.serve.debtor_refusals.inc();
        }
    }

    pub fn note_content(&self, bytes: usize) {
        self.credit.spend_on_content(bytes);
        if !matches!(self.payer(), Payer::Mirror(_)) {
            let shares = &self.local.turns.shares;
            self.last_served.update(|last| shares.borrow_mut().note_content(last, bytes));
        }
        self.content.update(|content| content + bytes as u64);
        self.conduct.borrow_mut().note_content(bytes as u64);
    }

    pub fn charge(&self, now: Time, mut cost: Cost) {
        if !self.is_debtor() {
            // Time is read off the wall, so the little that is far too long was another thread's.
            let sending = Duration::from_nanos(cost.sent_bytes / 2);
            cost.time = cost.time.min(WASTE_ALLOWED / 2 + sending);
        }
        if self.is_ipv6 {
            // Its headers are 20 bytes longer, for each 1,428 of payload.
            self.local.turns.uplink.note_sent(now, cost.sent_bytes as usize * 20 / 1428);
        }
        self.has_run.set(true);
        self.conduct.borrow_mut().note_cost(cost.time, cost.fetched_bytes);
        self.local.turns.scheduler_mut().charge(now, self.flow, cost);
    }

    /// The bytes a second that a full worker has for each player, with this one among them.
    pub fn share(&self) -> f64 {
        self.local.turns.shares.borrow().of(self.last_served.get())
    }

    /// How long it would wait between turns, at the least.
    pub fn expected_wait(&self) -> Duration {
        self.local.turns.scheduler().expected_wait(self.flow)
    }

    /// Whether its turn is over, and the next may be more than `wait` away.
    pub fn may_wait_over(&self, wait: Duration) -> bool {
        self.credit.is_spent() && self.local.turns.scheduler().may_wait_over(self.flow, wait)
    }

    /// The connections that its network has on this worker.
    pub fn neighbours(&self) -> usize {
        self.local.turns.scheduler().neighbours(self.flow)
    }

    /// Whether a sweep can pass it over. One that only waits, or never reads, is settled once a lap.
    pub fn is_settled(&self, now: Time) -> bool {
        !self.has_run.get() && now < self.settled.get().1
    }

    /// Settles one that stays open. A player asks for its first records one after the other, so it is
    /// idle for a round trip after each. That is no stall.
    pub fn sweep(&self, now: Time, progress: Progress) {
        let is_opening = progress == Progress::Stalled
            && self.content() == 0
            && (1..=PROMPT_TURNS).contains(&self.requests.get())
            && now - self.opened_at < LAP_TIME;
        self.settle(now, if is_opening { Progress::UnderWay } else { progress });
    }

    /// Posts what it has earned or wasted to its payer's accounts, and takes the terms that follow.
    pub fn settle(&self, now: Time, progress: Progress) {
        match progress {
            Progress::Taken => self.suspect(Suspicion::note_taken),
            Progress::Moving => self.suspect(Suspicion::note_moving),
            _ => {}
        }
        if self.has_run.get() && !self.can_be_served(now) {
            self.conduct.borrow_mut().excuse();
        }
        let payer = self.payer();
        let ledger = || self.local.shared.ledger.lock();
        let judged = self.conduct.borrow_mut().with_look_ups(now, progress, payer, ledger);
        let amount = self.conduct.borrow_mut().settle(now, judged);
        let has_amount = amount.total() != 0.0;
        if has_amount {
            ledger().post_refundable(now, payer, amount, &mut self.refundable.borrow_mut());
        }
        let has_run = self.has_run.take();
        let is_still = progress == Progress::Taken || !has_run && progress == self.settled.get().0;
        self.settled.set((progress, if is_still { now + LAP_TIME } else { now }));
        if has_run || has_amount || self.credit.is_spent() {
            self.review(now, payer);
        }
    }

    /// Adds to what is known against it, and brings the metrics of bots up to date.
    pub fn suspect(&self, note: impl FnOnce(&mut Suspicion)) {
        let metrics = &self.local.shared.metrics.serve;
        let mut suspicion = self.suspicion.borrow_mut();
        note(&mut suspicion);
        if let asks @ 1.. = suspicion.take_bot_asks() {
            metrics.bot_asks.inc_by(asks);
        }
        let is_shown = suspicion.is_bot() && self.is_debtor();
        if self.is_shown_as_bot.replace(is_shown) != is_shown {
            metrics.bots.inc_by(if is_shown { 1 } else { -1 });
        }
    }

    fn can_be_served(&self, now: Time) -> bool {
        self.local.shared.relay.directory().is_ready(now)
    }

    fn review(&self, now: Time, payer: Payer) {
        let own = self.conduct.borrow_mut().standing(now);
        let terms = self.local.terms(now, payer, own);
        let before = self.terms.replace(terms);
        // Time alone can put it in debt, since that is read off the wall of a host that may be busy.
        let drops_fetches = own == Standing::Debtor && self.conduct.borrow().has_dropped_fetch();
        self.suspect(|suspicion| {
            if drops_fetches {
                suspicion.note_dropped_fetch();
            }
        });
        if terms.is_debtor && !before.is_debtor {
            self.credit.forfeit();
        }
        if terms != before {
            let change = i64::from(terms.is_debtor) - i64::from(before.is_debtor);
            self.local.shared.metrics.serve.debtors.inc_by(change);
            self.local.turns.set_terms(now, self.flow, terms);
        }
    }
}

impl Drop for Asker {
    fn drop(&mut self) {
        self.local.turns.scheduler_mut().close(self.flow);
        self.local.turns.shares.borrow_mut().leave(self.last_served.get());
        self.local.shared.metrics.serve.debtors.dec_by(self.is_debtor().into());
        self.local.shared.metrics.serve.bots.dec_by(self.is_shown_as_bot.get().into());
    }
}
