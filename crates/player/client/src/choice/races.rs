//! Giving an ask that is late or slow to another edge.

use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;

use super::links::Watched;
use super::{Choice, Condition, Traffic, Want};
use crate::limits::{
    ALARMS_FADE_EVERY, ALARMS_PER_STALL, HELPER_QUEUE_MAX, LINKS_MAX, OUTRUN_GAIN,
    OUTRUN_GAIN_IN_A_CROWD, RACE_SEGMENTS, TWICE_FREE_BYTES, TWICE_SHARE_MAX,
};

/// Segments that one edge is sending, or has in its queue.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    /// The edge.
    pub edge: usize,
    /// Their bytes that have yet to come.
    pub left: u64,
    /// The bytes that the edge sends first.
    pub behind: u64,
}

/// Which of two edges keeps an ask that both have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Winner {
    /// The one that had it first.
    First,
    /// The other.
    Rival,
}

impl Winner {
    /// Takes the segment that each has reached, of those from `began` to `end`.
    pub fn of(first: u32, rival: u32, (began, end): (u32, u32)) -> Option<Self> {
        if rival > first {
            return Some(Self::Rival);
        }
        (first >= end || first >= began + RACE_SEGMENTS).then_some(Self::First)
    }
}

impl Choice {
    /// Another edge to ask as well, if all that are `trying` are late.
    pub fn relieve(&mut self, now: Time, want: Want, trying: &[(usize, Traffic)]) -> Option<usize> {
        let conditions = trying.iter().map(|(edge, link)| self.condition(now, *edge, link));
        let (best, worst) = (conditions.clone().min()?, conditions.max()?);
        if best == Condition::Fine {
            return None;
        }
        let first = trying[0].0;
        let tried = Vec::from_iter(trying.iter().map(|(edge, _)| *edge));
        let edge = match self.choose(now, want, &tried) {
            Some(edge) if self.region(edge) == self.region(first) => edge,
            Some(edge) => (worst > Condition::Late).then_some(edge)?,
            None if best == Condition::Late => return None,
            None => self.least_rested(now, want, &tried).filter(|&edge| !self.falters(edge))?,
        };
        if self.link(edge).is_none() {
            let alarms = if best == Condition::Stalled { ALARMS_PER_STALL } else { 1 };
            self.alarms_fade = self.alarms_fade.max(now) + alarms * ALARMS_FADE_EVERY;
        }
        Some(self.engage(now, want, edge))
    }

    /// An edge that is about to be idle and would bring the piece much sooner, if the line has room
    /// for it and the budget for bytes that come twice is not spent. A piece that is `behind` others
    /// moves there, and one that has begun is raced.
    pub fn outrun(&mut self, now: Time, want: Want, piece: Piece) -> Option<usize> {
        let Want::Content(stripe, _) = want else { return None };
        let link = self.link(piece.edge).filter(|_| self.has_room())?;
        // A slow edge's segments come so seldom that it always seems to have paused.
        if piece.behind == 0 && !self.has_lost(link) && (link.has_paused() || !self.has_budget()) {
            return None;
        }
        let rate = link.rate()?;
        // What a race brings twice from a full edge, its other players go without.
        let is_dear = piece.behind == 0 && link.is_full();
        let gain = if is_dear { OUTRUN_GAIN_IN_A_CROWD } else { OUTRUN_GAIN };
        // An untried edge starts with what is queued, which can be moved at no cost.
        let has_queue = link.queued() > piece.left + SEGMENT_BYTES as u64;
        let needs_proof = is_dear || (piece.behind == 0 && has_queue);
        let due = (piece.behind + piece.left) as f64 / rate;
        let helps = |&edge: &usize| {
            let (queued, rate) = self.prospect(edge, rate);
            let round_trips = if self.link(edge).is_some() { 1.0 } else { 4.0 };
            let delay = round_trips * self.round_trip_or_guess(edge).as_secs_f64();
            (!needs_proof || self.link(edge).and_then(Watched::rate).is_some())
                && queued / rate < HELPER_QUEUE_MAX.as_secs_f64() + delay
                && gain * (delay + (queued + piece.left as f64) / rate) < due
        };
        let sharing = self.candidates(now, stripe, &[]).into_iter().take(self.sharing.width);
        let mut sharing =
            sharing.filter(|&edge| edge != piece.edge && self.may_use(edge, LINKS_MAX));
        let edge = sharing.find(helps)?;
        self.engage(now, want, edge);
        self.link_mut(edge)?.promised += piece.left;
        Some(edge)
    }

    /// Whether [`Choice::outrun`] can give anything.
    pub fn has_room(&self) -> bool {
        self.sharing.width > 1
            || self.links.iter().any(|link| link.queued() > 0 && self.has_lost(link))
    }

    /// Counts the segments that both edges of a race sent.
    pub fn count_twice(&mut self, segments: u32) {
        self.received_twice += u64::from(segments) * SEGMENT_BYTES as u64;
    }

    /// The bytes that the edge has queued, and its rate. One that is untried is taken to be as fast
    /// as `usual`, or to fill the line.
    fn prospect(&self, edge: usize, usual: f64) -> (f64, f64) {
        let link = self.link(edge);
        let rate = link
            .and_then(Watched::rate)
            .unwrap_or(usual.max(self.line.spare(self.sharing.is_on_trial())));
        (link.map_or(0, Watched::queued) as f64, rate)
    }

    /// Whether it has lost a trial since it was last picked for content.
    fn has_lost(&self, link: &Watched) -> bool {
        link.served.is_some_and(|served| served <= self.edges[link.edge].lost)
    }

    pub(super) fn has_budget(&self) -> bool {
        self.received_twice <= TWICE_FREE_BYTES + (TWICE_SHARE_MAX * self.received as f64) as u64
    }
}
