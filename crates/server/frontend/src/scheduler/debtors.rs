//! The line of those who are in debt, which has a small part of a busy worker.
//!
//! Players share addresses and networks with bots, and look the same until they have taken content. So the
//! line promises each connection a turn within a bound, and takes in only as many as it can keep that for.
//!
//! - Only turns use up the part, so nothing that bots do between turns can stop the line.
//! - A connection keeps its place in the queue for its first few turns, so that it can earn its way out.
//! - Every other turn goes to the least served network, once that has sat out its pause.

use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;

use super::Payer;
use super::line::{Line, Seat};
use crate::limits::{
    BURST, DEBTORS_PLACES_MIN, DEBTORS_TURN_COST_MAX, FEW_PLACES, LAP_TIME, PROMPT_TURNS,
    REFUSALS_ALLOWED, SMALL_PART, TURN_BYTES_MIN, TURN_WITHIN,
};

/// What the line knows of one connection.
#[derive(Clone, Copy, Default)]
pub(super) struct Record {
    /// How often it has asked for what is not there, since it was last sent a segment's worth at once.
    pub refusals: u32,
    /// The turns that it has had in debt.
    turns: u32,
    /// When it first waited in debt.
    joined_at: Option<Time>,
    /// How much more of its cost its latest turn answers for.
    covered: Duration,
}

impl Record {
    /// When it is owed a turn, if it would `usually` be. One that keeps asking for false names never is.
    pub fn due(&mut self, now: Time, usually: Time) -> Option<Time> {
        let joined_at = *self.joined_at.get_or_insert(now);
        let due = if self.turns <= PROMPT_TURNS { joined_at } else { usually };
        (self.refusals <= REFUSALS_ALLOWED).then_some(due)
    }

    fn is_prompt(self) -> bool {
        (1..=PROMPT_TURNS).contains(&self.turns)
    }
}

pub(super) struct Debtors {
    /// Its clock keeps real time, and each network is charged the pause that it has earned.
    pub line: Line,
    clock_moved_at: Time,
    /// When they will have had no more than their part.
    paid_at: Time,
    /// Whether the latest turn went to a connection that was owed one.
    was_owed: bool,
    /// How long their part has lately taken to pay for all turns, and how many of those moved the queue on.
    /// Both fade.
    paying: Duration,
    moves: f64,
    faded_at: Time,
}

impl Debtors {
    pub fn new(now: Time) -> Self {
        Self {
            line: Line::default(),
            clock_moved_at: now,
            paid_at: now,
            was_owed: false,
            paying: Duration::ZERO,
            moves: 0.0,
            faded_at: now,
        }
    }

    /// Whether a new connection would have its turn within the bound. Twice as many may wait if it is from a
    /// network that has few here, so that a flood from some networks shuts out no other.
    pub fn has_room_for(&self, payer: Payer) -> bool {
        if self.paying.is_zero() {
            return true;
        }
        let places =
            (self.moves * TURN_WITHIN.div_duration_f64(self.paying)).max(DEBTORS_PLACES_MIN);
        let has_few = self.line.places(payer).network < FEW_PLACES;
        (self.line.owed_a_turn() as f64) < if has_few { 2.0 * places } else { places }
    }

    /// When the next turn can be given, if anyone waits.
    pub fn next_turn_at(&mut self) -> Option<Time> {
        let in_turn = self.clock_moved_at + self.line.lead()?;
        let first = self.line.first_due().map_or(in_turn, |due| due.min(in_turn));
        Some(self.paid_at.max(first))
    }

    /// The connection whose turn it is, and its bytes, if their part has room.
    pub fn take_next(&mut self, now: Time) -> Option<(usize, usize)> {
        self.move_clock(now);
        if self.next_turn_at()? > now {
            return None;
        }
        let has_network_waited = self.line.lead() == Some(Duration::ZERO);
        if !(has_network_waited && self.was_owed)
            && let Some(id) = self.line.take_overdue(now)
        {
            self.was_owed = true;
            return Some((id, SEGMENT_BYTES));
        }
        self.was_owed = false;
        self.take_least_served()
    }

    /// The same, whatever their part has left.
    pub fn take_least_served(&mut self) -> Option<(usize, usize)> {
        Some((self.line.take_least_served(Duration::ZERO)?, TURN_BYTES_MIN))
    }

    /// Notes that a connection has been given a turn.
    pub fn note_turn(&mut self, record: &mut Record, expected_cost: Duration) {
        if !record.is_prompt() && record.refusals <= REFUSALS_ALLOWED {
            self.moves += 1.0;
        }
        record.turns = record.turns.saturating_add(1);
        record.covered = expected_cost + DEBTORS_TURN_COST_MAX;
    }

    /// Charges a connection. `rivals` is the players' networks, times the workers that serve its own.
    pub fn charge(
        &mut self,
        now: Time,
        (seat, record): (Seat, &mut Record),
        cost: Duration,
        rivals: u32,
    ) {
        // Its network gets a small part of a player's share, so that debt is never the better place,
        // however few are in it. But no debt stops anyone for long.
        let room = TURN_WITHIN.saturating_sub(self.line.lead_of(seat));
        self.line.charge(seat, (cost * SMALL_PART * rivals).min(room));

        let covered = cost.min(record.covered);
        record.covered -= covered;
        let idle_since = Time::ZERO + (now - Time::ZERO).saturating_sub(BURST);
        self.paid_at = (self.paid_at.max(idle_since) + covered * SMALL_PART).min(now + TURN_WITHIN);
        self.paying += covered * SMALL_PART;
    }

    pub fn tick(&mut self, now: Time) {
        self.move_clock(now);
        self.line.tidy();
        let kept = (-(now - self.faded_at).div_duration_f64(2 * LAP_TIME)).exp();
        self.faded_at = now;
        self.paying = self.paying.mul_f64(kept);
        self.moves *= kept;
    }

    fn move_clock(&mut self, now: Time) {
        self.line.advance(now - self.clock_moved_at);
        self.clock_moved_at = self.clock_moved_at.max(now);
    }
}
