//! Who is served next, when a worker cannot serve everyone at once. It has no socket and no clock.
//!
//! There are two rules.
//!
//! 1. Every cost is charged to the [`Payer`] who caused it, and the least served goes next.
//! 2. A payer whose cost is mostly waste is in debt. While the edge is short of anything, debtors
//!    get a small part of it between them. Their new connections are rationed, and let in only as far as
//!    each can have a turn within a bound.
//!
//! A [`Conduct`] tells a connection's waste from its useful cost, the [`Ledger`] adds that up by
//! address and network, and gives the [`Terms`] on which a worker's [`Scheduler`] serves it. The
//! driver calls [`Scheduler::wait`] for a connection that wants to do something, gives out each
//! [`Scheduler::next_turn`], reports what it cost with [`Scheduler::charge`], and calls
//! [`Scheduler::tick`] a few times a second.

mod account;
mod conduct;
mod debtors;
mod ledger;
mod line;
mod payer;
mod standstill;
#[cfg(test)]
mod tests;

use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_relay::limits::READ_AHEAD_BYTES_MAX;
use ridgeline_wire::frame::IN_LINE_FOR;
use slab::Slab;

pub use self::account::{Amount, Refundable, Standing};
pub use self::conduct::{Conduct, Progress};
use self::debtors::{Debtors, Record};
pub use self::ledger::{Admission, Ledger, Ration};
pub use self::line::Places;
use self::line::{Line, Seat};
pub use self::payer::Payer;
use crate::limits::{
    BURST, BYTES_PER_NANOSECOND, DEBT_FORGIVEN_IN, FETCHED_BYTE_COST, MIRROR_PARTS, SMALL_PART,
    TURN_BYTES_MIN, WASTE_ALLOWED,
};

/// How a connection is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// Who pays.
    pub payer: Payer,
    /// Whether it waits with the debtors.
    pub is_debtor: bool,
    /// The workers that serve its network. Each charges for all, so more of them give it no more.
    pub workers: u32,
}

/// What a connection has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// The worker's time.
    pub time: Duration,
    /// Bytes for the uplink.
    pub sent_bytes: u64,
    /// Bytes fetched from a parent or read from a disk, with the memory that they take.
    pub fetched_bytes: u64,
}

/// Whether the worker has other work, such as turns that it has already given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    /// It has, so a network that is ahead of its share waits, even if nobody else does.
    Busy,
    /// It has not, so anyone may have the time.
    Idle,
}

/// A connection that a [`Scheduler`] knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowId(usize);

struct Flow<T> {
    owner: T,
    terms: Terms,
    seat: Seat,
    /// The longest turn that it has a use for.
    wanted: usize,
    /// How long its peer may go without a byte.
    patience: Duration,
    /// What its turns were expected to cost, and have yet to.
    prepaid: Duration,
    /// Bytes that were read ahead for it, and have yet to be charged.
    ahead: u64,
    /// Its latest turn was given because it was overdue.
    is_out_of_turn: bool,
    record: Record,
}

/// The longest wait for a turn, while overdue connections fit their part.
fn wait_max(patience: Duration) -> Duration {
    patience * 3 / 4
}

/// One worker's turns. Each connection has a `T`, by which the driver knows it.
pub struct Scheduler<T> {
    flows: Slab<Flow<T>>,
    players: Line,
    debtors: Debtors,
    /// The uplink's time for a byte, in seconds. Zero if its rate is not known.
    sent_byte_cost: f64,
    /// What overdue connections have cost beyond their part.
    overdue_excess: Duration,
    short_until: Time,
    /// Bytes a second, while a queue stands.
    rate: Option<f64>,
    period: Period,
}

/// What has happened since the last tick.
#[derive(Default)]
struct Period {
    since: Time,
    cost: Duration,
    given_bytes: usize,
    sent_bytes: usize,
    has_emptied: bool,
}

impl<T> Scheduler<T> {
    /// `uplink` is in bytes a second.
    pub fn new(now: Time, uplink: Option<f64>) -> Self {
        Self {
            flows: Slab::new(),
            players: Line::default(),
            debtors: Debtors::new(now),
            sent_byte_cost: uplink.map_or(0.0, f64::recip),
            overdue_excess: Duration::ZERO,
            short_until: now,
            rate: None,
            period: Period { since: now, ..Period::default() },
        }
    }

    /// Follows a change of the uplink's rate.
    pub fn set_uplink(&mut self, uplink: Option<f64>) {
        self.sent_byte_cost = uplink.map_or(0.0, f64::recip);
    }

    /// Adds a connection.
    pub fn open(&mut self, terms: Terms, owner: T) -> FlowId {
        let id = self.flows.vacant_key();
        let seat = self.line_mut(terms).join(terms.payer, id);
        let (wanted, prepaid, ahead, is_out_of_turn) = Default::default();
        FlowId(self.flows.insert(Flow {
            owner,
            terms,
            seat,
            wanted,
            patience: IN_LINE_FOR,
            prepaid,
            ahead,
            is_out_of_turn,
            record: Record::default(),
        }))
    }

    /// Removes one.
    pub fn close(&mut self, id: FlowId) {
        let Flow { terms, seat, ahead, .. } = self.flows.remove(id.0);
        if !terms.is_debtor {
            self.players.charge(seat, self.total(Cost { fetched_bytes: ahead, ..Cost::default() }));
        }
        self.line_mut(terms).leave(seat);
    }

    /// Sets how long a connection's peer may go without a byte. The longer it may, the longer and rarer
    /// its turns are, which is cheaper.
    pub fn set_patience(&mut self, id: FlowId, patience: Duration) {
        self.flows[id.0].patience = patience;
    }

    /// Notes that a connection has asked for what is not there. In debt, one that keeps on is never overdue.
    pub fn note_waste(&mut self, id: FlowId) {
        let record = &mut self.flows[id.0].record;
        record.refusals = record.refusals.saturating_add(1);
    }

    /// Changes a connection's terms. If it waits, it goes on waiting.
    pub fn set_terms(&mut self, now: Time, id: FlowId, terms: Terms) {
        let flow = &mut self.flows[id.0];
        let (before, seat) = (std::mem::replace(&mut flow.terms, terms), flow.seat);
        if (before.payer, before.is_debtor) != (terms.payer, terms.is_debtor) {
            let was_waiting = self.line_mut(before).leave(seat);
            let seat = self.line_mut(terms).join(terms.payer, id.0);
            self.flows[id.0].seat = seat;
            if was_waiting {
                self.wait(now, id, self.flows[id.0].wanted);
            }
        }
    }

    /// Puts a connection in line for a turn of up to `wanted` bytes.
    pub fn wait(&mut self, now: Time, id: FlowId, wanted: usize) {
        self.flows[id.0].wanted = wanted;
        let Flow { terms, seat, patience, ref mut record, .. } = self.flows[id.0];
        let usually = now + wait_max(patience);
        let due = if terms.is_debtor { record.due(now, usually) } else { Some(usually) };
        self.line_mut(terms).wait(due, seat);
    }

    /// Whose turn it is, and the bytes that it may send.
    pub fn next_turn(&mut self, now: Time, load: Load) -> Option<(&T, usize)> {
        let (id, bytes) = self.choose(now, load)?;
        // The charge comes at once, or one payer's connections would take all turns before it did.
        let time = Duration::from_nanos((bytes / BYTES_PER_NANOSECOND) as u64);
        let expected = self.total(Cost { time, sent_bytes: bytes as u64, fetched_bytes: 0 });
        let unused = std::mem::replace(&mut self.flows[id].prepaid, expected);
        if self.flows[id].terms.is_debtor {
            self.debtors.note_turn(&mut self.flows[id].record, expected);
        }
        self.bill(now, id, expected.saturating_sub(unused));
        self.period.given_bytes += bytes;
        Some((&self.flows[id].owner, bytes))
    }

    /// Whether a new connection of this debtor's would have a turn within the bound.
    pub fn has_room_for_debtor(&self, payer: Payer) -> bool {
        self.debtors.has_room_for(payer)
    }

    /// Whether any connection waits that is not a debtor's.
    pub fn has_waiting(&self) -> bool {
        self.players.waiting() > 0
    }

    /// Whether its network is no further ahead than the start of one download explains.
    pub fn is_hardly_ahead(&self, id: FlowId) -> bool {
        let Flow { terms, seat, .. } = self.flows[id.0];
        !terms.is_debtor && self.players.lead_of(seat) <= 2 * WASTE_ALLOWED
    }

    /// When a debtor that waits will be due a turn.
    pub fn wake_at(&mut self) -> Option<Time> {
        Some(self.debtors.next_turn_at()?.min(self.short_until))
    }

    /// Charges a connection's payer. What is read ahead is charged as it is sent, since all of it at
    /// once would stall a download for many laps.
    pub fn charge(&mut self, now: Time, id: FlowId, cost: Cost) {
        let Flow { terms, ahead, record, .. } = &mut self.flows[id.0];
        if cost.sent_bytes >= SEGMENT_BYTES as u64 {
            record.refusals = 0;
        }
        // A small miss costs as much as a segment.
        let owed = *ahead + cost.fetched_bytes.next_multiple_of(SEGMENT_BYTES as u64);
        let ahead_max = if terms.is_debtor { 0 } else { READ_AHEAD_BYTES_MAX as u64 };
        *ahead = owed
            .saturating_sub(cost.sent_bytes.next_multiple_of(SEGMENT_BYTES as u64))
            .min(ahead_max);
        let sent_bytes = cost.sent_bytes as usize;
        let fetched_bytes = owed - *ahead;
        let cost = self.total(Cost { fetched_bytes, ..cost });
        let prepaid = &mut self.flows[id.0].prepaid;
        let covered = cost.min(*prepaid);
        *prepaid -= covered;
        self.period.cost += cost;
        self.period.sent_bytes += sent_bytes;
        if cost > covered {
            self.bill(now, id.0, cost - covered);
        }
    }

    /// Counts time that no open connection can be charged for.
    pub fn note_overhead(&mut self, time: Duration) {
        self.period.cost += time;
    }

    /// Takes stock. `has_backlog` says that misses queue for a parent, the disk or memory.
    pub fn tick(&mut self, now: Time, has_backlog: bool) {
        let has_emptied = self.players.waiting() == 0;
        let next = Period { since: now, has_emptied, ..Period::default() };
        let period = std::mem::replace(&mut self.period, next);
        let elapsed = now - period.since;
        let has_stood = !(period.has_emptied || has_emptied) && period.given_bytes > 0;
        // While a crowd uses up turns that it was given earlier, few new ones are given.
        let bytes = period.given_bytes.max(period.sent_bytes);
        self.rate = has_stood.then(|| bytes as f64 / elapsed.as_secs_f64());
        if has_stood || has_backlog || period.cost > elapsed / 2 {
            // Holding debtors back ends the shortage, so it counts for as long as a debt does.
            self.short_until = now + DEBT_FORGIVEN_IN;
        }
        self.debtors.tick(now);
        self.players.forgive_if_idle();
        self.players.tidy();
    }

    /// Whether a queue stood for all the time between the last two ticks.
    pub fn has_stood(&self) -> bool {
        self.rate.is_some()
    }

    /// Whether something has lately been scarce.
    pub fn is_short(&self, now: Time) -> bool {
        now < self.short_until
    }

    /// How long a connection would wait between turns, if they were the shortest.
    pub fn expected_wait(&self, id: FlowId) -> Duration {
        let Flow { terms, seat, .. } = self.flows[id.0];
        let Some(rate) = self.rate else { return Duration::ZERO };
        // Debt must not be a way in for one who would be turned away.
        let lap = if terms.is_debtor { self.players.waiting() } else { self.players.lap(seat) };
        let in_turn = lap.saturating_mul(TURN_BYTES_MIN);
        let overdue = self.players.waiting() * SMALL_PART as usize * SEGMENT_BYTES;
        Duration::from_secs_f64(in_turn.min(overdue) as f64 / rate)
    }

    /// Whether a connection's next turn may be more than `wait` away.
    pub fn may_wait_over(&self, id: FlowId, wait: Duration) -> bool {
        let Flow { terms, seat, wanted, .. } = self.flows[id.0];
        let lap_bytes = || self.players.lap(seat).saturating_mul(wanted) as f64;
        terms.is_debtor || self.rate.is_some_and(|rate| lap_bytes() > rate * wait.as_secs_f64())
    }

    /// The connections that this one's network has here, of those with its standing.
    pub fn neighbours(&self, id: FlowId) -> usize {
        let Flow { terms, seat, .. } = self.flows[id.0];
        if terms.is_debtor { &self.debtors.line } else { &self.players }.neighbours(seat)
    }

    /// The connections that `payer` and its network have here, of any standing.
    pub fn places(&self, payer: Payer) -> Places {
        let (own, owing) = (self.players.places(payer), self.debtors.line.places(payer));
        Places { network: own.network + owing.network, address: own.address + owing.address }
    }

    fn choose(&mut self, now: Time, load: Load) -> Option<(usize, usize)> {
        if let Some(turn) = self.debtors.take_next(now) {
            return Some(turn);
        }
        // However many share its address, a download that has begun keeps moving.
        if self.overdue_excess < BURST
            && let Some(id) = self.players.take_overdue(now)
        {
            self.flows[id].is_out_of_turn = true;
            return Some((id, SEGMENT_BYTES));
        }
        if let Some(lead) = self.players.lead() {
            // Players of small files, or on slow lines, spend most of a turn outside the line. So
            // unless most are in it, the clock goes by an equal share of all that is charged.
            let slack = if self.players.is_crowded() { Duration::ZERO } else { WASTE_ALLOWED };
            if load == Load::Busy && !slack.is_zero() && lead > slack {
                return None;
            }
            let id = self.players.take_least_served(slack)?;
            self.flows[id].is_out_of_turn = false;
            return Some((id, self.turn_bytes(&self.flows[id])));
        }
        self.period.has_emptied = true;
        if self.is_short(now) { None } else { self.debtors.take_least_served() }
    }

    /// Long turns are cheaper, so they are as long as lets it have one in half of its patience.
    fn turn_bytes(&self, flow: &Flow<T>) -> usize {
        let seconds = flow.patience.as_secs_f64() / 2.0;
        let fits = |rate: f64| rate * seconds / self.players.lap(flow.seat) as f64;
        self.rate
            .map_or(usize::MAX, |rate| fits(rate) as usize)
            .min(flow.wanted)
            .max(TURN_BYTES_MIN)
    }

    /// All costs are times, so whichever resource is scarce weighs the most.
    fn total(&self, Cost { time, sent_bytes, fetched_bytes }: Cost) -> Duration {
        let sending = sent_bytes as f64 * self.sent_byte_cost;
        let fetching = fetched_bytes as f64 * FETCHED_BYTE_COST.as_secs_f64();
        time + Duration::from_nanos(((sending + fetching) * 1e9) as u64)
    }

    fn bill(&mut self, now: Time, id: usize, cost: Duration) {
        let Flow { terms, seat, is_out_of_turn, .. } = self.flows[id];
        if terms.is_debtor {
            let rivals = terms.workers * self.players.networks().max(1) as u32;
            return self.debtors.charge(now, (seat, &mut self.flows[id].record), cost, rivals);
        }
        let weight = match terms.payer {
            Payer::Mirror(_) => (self.players.weight() / (MIRROR_PARTS - 1)).max(1),
            payer => payer.weight(),
        };
        self.players.charge(seat, cost * terms.workers / weight);
        if !self.players.is_crowded() {
            self.players.advance(cost / self.players.networks() as u32);
        }
        self.overdue_excess = match is_out_of_turn {
            true => self.overdue_excess + cost,
            false => self.overdue_excess.saturating_sub(cost / (SMALL_PART - 1)),
        };
    }

    fn line_mut(&mut self, terms: Terms) -> &mut Line {
        if terms.is_debtor { &mut self.debtors.line } else { &mut self.players }
    }
}
