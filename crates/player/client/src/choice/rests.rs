//! What is held against each edge, and how long it rests for that.

use std::time::Duration;

use ridgeline_proof::Time;

use super::crowd::Shortfall;
use super::{Candidate, Choice, doubled, order};
use crate::limits::{
    BUSY_REST, BUSY_REST_MAX, BUSY_SEAT_REFUSALS, LIE_STRIKES, REDIAL_PAUSE, REST_DOUBLINGS_MAX,
    REST_FIRST, STRIKES_FORGOTTEN,
};

/// What an edge did in place of answering.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// It said that it is busy, and perhaps for how long.
    Busy(Duration),
    /// It refused or withheld an answer.
    Unhelpful,
    /// It cannot be reached, or its link broke.
    Failed,
    /// It sent something false.
    Lied,
}

#[derive(Clone, Debug)]
pub(super) struct Edge {
    pub candidate: Candidate,
    /// Its recent setbacks, and when the latest was.
    pub strikes: u32,
    struck: Time,
    /// Until then it is asked only if every edge rests.
    pub rests_until: Time,
    /// Until then the next edge has its seat in the hand.
    pub unseated_until: Time,
    /// How often in a row it has been busy after a rest.
    pub refusals: u32,
    /// When it last lost a trial.
    pub lost: Time,
    /// Until then other edges are preferred for records.
    pub tardy_until: Time,
    /// It has asked not to be dialled before then.
    closed_until: Time,
    pub shortfall: Shortfall,
    /// Whether it has ever been asked for content.
    pub has_served: bool,
}

impl Edge {
    pub fn new(candidate: Candidate) -> Self {
        Self {
            candidate,
            strikes: 0,
            struck: Time::ZERO,
            rests_until: Time::ZERO,
            unseated_until: Time::ZERO,
            refusals: 0,
            lost: Time::ZERO,
            tardy_until: Time::ZERO,
            closed_until: Time::ZERO,
            shortfall: Shortfall::default(),
            has_served: false,
        }
    }

    pub fn end_rest(&mut self, now: Time) {
        (self.rests_until, self.unseated_until) = (now, now);
    }

    /// Rests it for as long as it asks, and longer each time. One that stays busy loses its seat, or
    /// six liars could keep a player from all other edges.
    fn note_busy(&mut self, now: Time, wait: Duration) {
        // Many asks meet the same refusal at once.
        if now >= self.rests_until {
            self.refusals += 1;
        }
        let rest = doubled(BUSY_REST, self.refusals.saturating_sub(1), REST_DOUBLINGS_MAX);
        self.rests_until = self.rests_until.max(now + rest.max(wait).min(BUSY_REST_MAX));
        self.closed_until = now + wait.min(BUSY_REST_MAX);
        if self.refusals > BUSY_SEAT_REFUSALS {
            self.unseated_until = self.rests_until;
        }
    }
}

impl Choice {
    /// Rests an edge. After [`Setback::Failed`] and [`Setback::Lied`] its link is closed.
    pub fn blame(&mut self, now: Time, edge: usize, setback: Setback) {
        if setback == Setback::Failed {
            self.regions.note_silence(now, self.region(edge));
        }
        if self.edges[edge].has_served {
            self.mirroring.note_failure(now, edge);
        }
        if matches!(setback, Setback::Busy(_)) {
            self.mirroring.note_word(now, edge, true);
        }
        let it = &mut self.edges[edge];
        let strikes = match setback {
            Setback::Busy(wait) => return it.note_busy(now, wait),
            // Many asks meet the same refusal at once.
            Setback::Unhelpful if now < it.rests_until && it.strikes > 0 => return,
            Setback::Unhelpful | Setback::Failed => 1,
            Setback::Lied => LIE_STRIKES,
        };
        let earlier = if now < it.rests_until + STRIKES_FORGOTTEN { it.strikes } else { 0 };
        (it.strikes, it.struck) = (earlier.saturating_add(strikes), now);
        it.rests_until = now + doubled(REST_FIRST, it.strikes - 1, REST_DOUBLINGS_MAX);
        it.unseated_until = it.rests_until;
    }

    /// How long a new link to the edge should wait. Unless it has asked for more it is short, because anyone who can inject a
    /// TCP segment can make an honest edge seem to fail or lie.
    pub fn redial_pause(&self, now: Time, edge: usize) -> Duration {
        let Edge { strikes, struck, closed_until, .. } = self.edges[edge];
        // Up to half as long again, so that a crowd does not return at once.
        let spread = 1.0 + order::fraction(self.salt ^ now.as_nanos()) / 2.0;
        let advised = (closed_until - now).mul_f64(spread);
        if strikes == 0 {
            return advised;
        }
        advised.max(struck + doubled(REDIAL_PAUSE, strikes - 1, REST_DOUBLINGS_MAX) - now)
    }

    pub(super) fn is_available(&self, now: Time, edge: usize) -> bool {
        now >= self.edges[edge].rests_until && !self.falters(edge)
    }
}
