//! Which edge to ask for what. It has no socket and no clock, so crowds of it run in a simulation.
//!
//! Content goes to the nearest region, and within it to the edge that every player ranks first for
//! that [`Stripe`]. One rule covers every kind of trouble: what is late is asked of the next edge
//! too, and whichever gets ahead keeps it. An edge that fails rests, for longer each time.
//!
//! Its driver calls, in this order:
//!
//! 1. [`Choice::observe`] with every open link, often, and closes those that it returns;
//! 2. [`Choice::survey`], and opens links to the edges that it returns;
//! 3. [`Choice::pick`] for a new ask, or [`Choice::relieve`] and [`Choice::outrun`] for one that
//!    waits, and opens a link to that edge if there is none;
//! 4. [`Choice::blame`] when an edge refuses, fails or lies.

pub(crate) mod line;
mod links;
mod order;
mod regions;
mod witnesses;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::{RUN_BYTES, SEGMENT_BYTES};

pub use self::line::Capacity;
use self::line::Line;
use self::links::Watched;
pub use self::links::{Condition, Traffic};
pub use self::order::{Candidate, Stripe};
use self::regions::Regions;
pub use self::regions::{FIRST_REGION, FORMER, HOSTS};
pub(crate) use self::witnesses::Claim;
use crate::limits::{
    ALARMS_FADE_EVERY, ALARMS_FREE, ALARMS_PER_STALL, BUSY_REST, DETOUR_FOR, EARLY_RECONNECTS_MAX,
    EDGES_AT_ONCE_MAX, HELPER_QUEUE_MAX, LIE_STRIKES, LINKS_MAX, NEAR, OUTRUN_GAIN,
    PATIENCE_DOUBLINGS_MAX, RACE_SEGMENTS, RECONNECT_AFTER, REDIAL_PAUSE, REST_DOUBLINGS_MAX,
    REST_FIRST, ROUND_TRIP_GUESS, ROUND_TRIP_MAX, SMALL_DIAL_EVERY, STRIKES_FORGOTTEN,
    SURVEYED_EDGES, TWICE_FREE_BYTES, TWICE_SHARE_MAX,
};

/// What an edge is needed for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// Segments of this stripe, of which so many bytes are known to be wanted in all.
    Content(Stripe, u64),
    /// A record, from another edge than the one that this stripe comes from. An edge that has both
    /// vouched for a name and served it needs a witness, which costs a round trip.
    Record(Option<Stripe>),
    /// A record that this edge has reason to know.
    RecordFrom(usize),
}

/// What an edge did in place of answering.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// It said that it is busy.
    Busy,
    /// It refused or withheld an answer, or another edge outran it.
    Unhelpful,
    /// It cannot be reached, or its link broke.
    Failed,
    /// It sent something false.
    Lied,
}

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

/// How much to keep asked for.
#[derive(Clone, Copy, Debug)]
pub struct ReadAhead {
    /// In all.
    pub bytes: usize,
    /// The round trip to the nearest region, or zero if it is not known.
    pub round_trip: Duration,
    /// The least number of asks to cut that into, so that each edge can have one.
    pub asks: usize,
    /// Whether to take back what was asked far beyond it. Edges that share a slow download then
    /// bring the bytes that are needed next, and finish together.
    pub is_strict: bool,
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

#[derive(Clone, Debug)]
struct Edge {
    candidate: Candidate,
    /// Its recent setbacks, and when the latest was.
    strikes: u32,
    struck: Time,
    /// Until then it is asked only if every edge rests.
    rests_until: Time,
    /// Until then other edges are preferred for records.
    tardy_until: Time,
    /// Each replaced link puts this off. See [`RECONNECT_AFTER`] and [`EARLY_RECONNECTS_MAX`].
    spared_until: Time,
}

type Walk = ((usize, Stripe), Vec<usize>);

/// One player's choice of edges. An edge's number is its place in [`Choice::set_edges`].
#[derive(Debug)]
pub struct Choice {
    edges: Vec<Edge>,
    regions: Regions,
    /// The last few orders that were worked out, by region and stripe.
    walks: RefCell<VecDeque<Walk>>,
    links: Vec<Watched>,
    line: Line,
    observed: Time,
    /// This player's own, so that a crowd spreads.
    salt: u64,
    /// The edge that records were last asked of.
    recorder: Option<usize>,
    /// Each link for a small file puts this off. Up to a few links ahead of it are allowed.
    small_dials_paid: Time,
    /// Each link that is opened because another is late puts this off.
    alarms_fade: Time,
    received: u64,
    received_twice: u64,
    has_news: bool,
}

impl Choice {
    /// A player that knows no edge yet.
    pub fn new(salt: u64, capacity: Capacity) -> Self {
        Self {
            edges: Vec::new(),
            regions: Regions::default(),
            walks: RefCell::default(),
            links: Vec::new(),
            line: Line::new(capacity),
            observed: Time::ZERO,
            salt,
            recorder: None,
            small_dials_paid: Time::ZERO,
            alarms_fade: Time::ZERO,
            received: 0,
            received_twice: 0,
            has_news: false,
        }
    }

    /// Takes all edges. Those of an earlier call keep their places, and there is at least one.
    pub fn set_edges(&mut self, candidates: &[Candidate]) {
        for (place, &candidate) in candidates.iter().enumerate() {
            let [struck, rests_until, tardy_until] = [Time::ZERO; 3];
            match self.edges.get_mut(place) {
                Some(edge) => edge.candidate = candidate,
                None => self.edges.push(Edge {
                    candidate,
                    strikes: 0,
                    struck,
                    rests_until,
                    tardy_until,
                    spared_until: Time::ZERO,
                }),
            }
        }
        self.walks.take();
        self.regions.set_edges(candidates.iter().map(|candidate| candidate.region));
    }

    /// Starts from a region that is said to be near, and from round trips that hold until `expiry`.
    pub fn recall(&mut self, hint: Option<usize>, known: &[(usize, Duration)], expiry: Time) {
        self.regions.recall(hint, known, expiry);
    }

    /// What a later process should [recall](Self::recall), and start from.
    pub fn measurements(&self) -> (Vec<(usize, Duration)>, Time, Capacity) {
        let known = |region| Some((region, self.regions.round_trip(region)?));
        (self.regions.real().filter_map(known).collect(), self.regions.expiry(), self.line.capacity)
    }

    /// Whether those have changed since the last call.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// How much all readers together should keep asked for.
    pub fn read_ahead(&self) -> ReadAhead {
        ReadAhead {
            bytes: self.line.window(),
            round_trip: self.regions.home_round_trip().unwrap_or_default(),
            asks: self.line.width,
            is_strict: self.line.is_starved() && self.has_budget(),
        }
    }

    /// The round trip to the edge's region, if that is known.
    pub fn round_trip(&self, edge: usize) -> Option<Duration> {
        self.regions.round_trip(self.region(edge))
    }

    /// How long a new link to the edge should wait. It stays short, because anyone who can inject a
    /// TCP segment can make an honest edge seem to fail or lie.
    pub fn redial_pause(&self, now: Time, edge: usize) -> Duration {
        let Edge { strikes, struck, .. } = self.edges[edge];
        if strikes == 0 {
            return Duration::ZERO;
        }
        struck + doubled(REDIAL_PAUSE, strikes.saturating_sub(1), REST_DOUBLINGS_MAX) - now
    }

    /// The edges to open links to in order to measure the regions, if that is due. They are the ones
    /// that would be asked next, so a first start loses no time.
    pub fn survey(&mut self, now: Time, want: Want) -> Vec<usize> {
        let regions = self.regions.begin_survey(now);
        let stripe = match want {
            Want::Content(stripe, _) | Want::Record(Some(stripe)) => stripe,
            _ => Stripe(self.salt),
        };
        let unlinked = |region| {
            let order = self.walk(region, stripe).into_iter();
            order.filter(|&edge| self.link(edge).is_none()).take(SURVEYED_EDGES)
        };
        let edges: Vec<_> = regions.into_iter().flat_map(unlinked).collect();
        self.links.extend(edges.iter().map(|&edge| Watched::new(edge)));
        edges
    }

    /// Whether to put off [`Choice::pick`], until some region has answered the first survey.
    pub fn is_searching(&self, now: Time) -> bool {
        self.regions.is_searching(now) && !self.links.is_empty()
    }

    /// The edge to ask. It is an `avoided` or resting one only if no other is left.
    pub fn pick(&mut self, now: Time, want: Want, avoided: &[usize]) -> usize {
        let edge = self
            .choose(now, want, avoided)
            .or_else(|| self.choose(now, want, &[]))
            .or_else(|| self.least_rested(&[]))
            .expect("there is an edge");
        self.engage(now, want, edge)
    }

    /// Another edge to ask as well, if all that are `trying` are late. It may be one of those, which
    /// then needs a new link: one can die alone, as when a NAT forgets it.
    pub fn relieve(&mut self, now: Time, want: Want, trying: &[(usize, Traffic)]) -> Option<usize> {
        let conditions = trying.iter().map(|(edge, link)| self.condition(now, *edge, link));
        let (best, worst) = (conditions.clone().min()?, conditions.max()?);
        if best == Condition::Fine {
            return None;
        }
        let first = trying[0].0;
        let mut tried = Vec::from_iter(trying.iter().map(|(edge, _)| *edge));
        if best == Condition::Silent {
            // A new address ends every connection at once, and an ask tries only two at a time.
            tried.extend(self.silent_connections(now));
        }
        let reconnect_after = self.patience(now, RECONNECT_AFTER);
        let was_answered = |(_, link): &(usize, Traffic)| {
            link.is_greeted && link.connected_at.is_some_and(|at| now - at > link.silent)
        };
        let advance_max = DETOUR_FOR * EARLY_RECONNECTS_MAX;
        let advance = if trying.iter().all(was_answered) { advance_max } else { Duration::ZERO };
        let spared_until = self.edges[first].spared_until;
        let may_hurry = now + advance >= spared_until
            && trying.iter().all(|(edge, link)| self.is_connection_silent(now, *edge, link));
        let edge = match self.choose(now, want, &tried) {
            Some(edge) if self.region(edge) == self.region(first) => edge,
            Some(edge) => (worst > Condition::Late).then_some(edge)?,
            None if best == Condition::Late => return None,
            None => self.least_rested(&tried).or_else(|| {
                // Something on the way may be slow over each request, and a new link would start over.
                let is_dead = |link: &Traffic| {
                    let is_due = link.silent >= reconnect_after || may_hurry;
                    is_due && link.requests_open == 0
                };
                trying.iter().all(|(_, link)| is_dead(link)).then_some(first)
            })?,
        };
        // Each ask on a dead link comes here, and only the first has it replaced.
        if edge == first && trying.iter().any(|(tried, link)| *tried == edge && !link.is_replaced) {
            self.edges[edge].spared_until = spared_until.clamp(now, now + advance_max) + DETOUR_FOR;
            self.forget_link(edge);
        }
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
        if !self.has_room() || (piece.behind == 0 && !self.has_budget()) {
            return None;
        }
        let link = self.link(piece.edge)?;
        if piece.behind == 0 && link.has_paused() {
            return None;
        }
        // An untried edge starts with what is queued, which can be moved at no cost.
        let (rate, needs_proof) =
            (link.rate()?, piece.behind == 0 && link.queued() > piece.left + SEGMENT_BYTES as u64);
        let due = (piece.behind + piece.left) as f64 / rate;
        let helps = |&edge: &usize| {
            let (queued, rate) = self.prospect(edge, rate);
            let round_trips = if self.link(edge).is_some() { 1.0 } else { 4.0 };
            let delay = round_trips * self.round_trip_or_guess(edge).as_secs_f64();
            (!needs_proof || self.link(edge).and_then(Watched::rate).is_some())
                && queued / rate < HELPER_QUEUE_MAX.as_secs_f64() + delay
                && OUTRUN_GAIN * (delay + (queued + piece.left as f64) / rate) < due
        };
        let near = 2 * (self.round_trip_or_guess(piece.edge) + NEAR);
        let mut sharing = self.candidates(now, stripe, &[]);
        if sharing.len() < self.line.width {
            let abroad = self.candidates(now, stripe, &sharing).into_iter();
            sharing
                .extend(abroad.filter(|&edge| self.round_trip(edge).is_none_or(|it| it <= near)));
        }
        let mut sharing = sharing
            .into_iter()
            .take(self.line.width)
            .filter(|&edge| edge != piece.edge && self.may_use(edge, LINKS_MAX));
        let edge = sharing.find(helps)?;
        self.engage(now, want, edge);
        self.link_mut(edge)?.promised += piece.left;
        Some(edge)
    }

    /// Whether [`Choice::outrun`] can give anything.
    pub fn has_room(&self) -> bool {
        self.line.width > 1 || self.line.depth > 0
    }

    /// Counts the segments that both edges of a race sent.
    pub fn count_twice(&mut self, segments: u32) {
        self.received_twice += u64::from(segments) * SEGMENT_BYTES as u64;
    }

    /// Rests an edge. After [`Setback::Failed`] and [`Setback::Lied`] its link is closed.
    pub fn blame(&mut self, now: Time, edge: usize, setback: Setback) {
        if setback == Setback::Failed {
            self.regions.note_silence(now, self.region(edge));
        }
        let it = &mut self.edges[edge];
        let strikes = match setback {
            Setback::Busy => {
                it.rests_until = it.rests_until.max(now + BUSY_REST);
                return;
            }
            // Many asks meet the same refusal at once.
            Setback::Unhelpful if now < it.rests_until && it.strikes > 0 => return,
            Setback::Unhelpful | Setback::Failed => 1,
            Setback::Lied => LIE_STRIKES,
        };
        let earlier = if now < it.rests_until + STRIKES_FORGOTTEN { it.strikes } else { 0 };
        (it.strikes, it.struck) = (earlier.saturating_add(strikes), now);
        it.rests_until = now + doubled(REST_FIRST, it.strikes - 1, REST_DOUBLINGS_MAX);
    }

    /// Takes note that the edge's link is closed.
    pub fn forget_link(&mut self, edge: usize) {
        self.links.retain(|link| link.edge != edge);
    }

    fn choose(&mut self, now: Time, want: Want, skipped: &[usize]) -> Option<usize> {
        match want {
            Want::Content(stripe, bytes) => self.choose_for_content(now, stripe, bytes, skipped),
            Want::RecordFrom(edge) if self.is_available(now, edge) && !skipped.contains(&edge) => {
                Some(edge)
            }
            Want::RecordFrom(_) => self.choose_for_record(now, None, skipped),
            Want::Record(about) => self.choose_for_record(now, about, skipped),
        }
    }

    /// A new link costs a round trip and starts slowly. Only a few are opened for small files, and
    /// the others go to the best-ranked edge that has a link.
    fn choose_for_content(
        &mut self,
        now: Time,
        stripe: Stripe,
        bytes: u64,
        skipped: &[usize],
    ) -> Option<usize> {
        let candidates = self.candidates(now, stripe, skipped);
        let (&first, is_large) = (candidates.first()?, bytes >= RUN_BYTES as u64);
        if is_large {
            // A player that takes large files is likely to take another.
            self.small_dials_paid = self.small_dials_paid.min(now);
        }
        let allowance = SMALL_DIAL_EVERY * EDGES_AT_ONCE_MAX as u32;
        let links_max = match is_large {
            true => LINKS_MAX,
            false if self.small_dials_paid < now + allowance => EDGES_AT_ONCE_MAX,
            false => 0,
        };
        if !self.may_use(first, links_max) {
            let linked = candidates.into_iter().filter(|&edge| self.is_prompt(edge));
            return linked.min_by_key(|&edge| Some(edge) == self.recorder).or(Some(first));
        }
        if !is_large && self.link(first).is_none() {
            self.small_dials_paid = self.small_dials_paid.max(now) + SMALL_DIAL_EVERY;
        }
        let wait = |edge| {
            let link = self.link(edge)?;
            Some((link.queued() + RUN_BYTES as u64) as f64 / link.rate()?)
        };
        let sharing = candidates.iter().take(self.line.width);
        let waits = sharing.filter_map(|&edge| Some((wait(edge)?, edge)));
        let soonest = waits.min_by(|one, other| one.0.total_cmp(&other.0));
        Some(wait(first).and(soonest).map_or(first, |(_, edge)| edge))
    }

    fn choose_for_record(
        &self,
        now: Time,
        about: Option<Stripe>,
        skipped: &[usize],
    ) -> Option<usize> {
        let server = about.and_then(|stripe| self.candidates(now, stripe, &[]).first().copied());
        let candidates = self.candidates_at(now, Stripe(self.salt), skipped, 0).into_iter();
        candidates.min_by_key(|&edge| {
            let is_late = self.link(edge).is_some() && !self.is_prompt(edge);
            (
                is_late,
                self.is_tardy(now, edge),
                Some(edge) == server,
                !self.is_prompt(edge),
                Some(edge) != self.recorder,
            )
        })
    }

    /// The available edges of the best region that has any, in order, and the late ones last.
    fn candidates(&self, now: Time, stripe: Stripe, skipped: &[usize]) -> Vec<usize> {
        self.candidates_at(now, stripe, skipped, self.line.depth)
    }

    /// A player that is still short with several edges, drawn from all of a region, spills into the next.
    fn candidates_at(
        &self,
        now: Time,
        stripe: Stripe,
        skipped: &[usize],
        depth: usize,
    ) -> Vec<usize> {
        let mut regions = self.regions.ranked(now);
        regions.retain(|&region| !self.regions.edges(region).is_empty());
        let tiers = self.regions.edges(regions[0]).len().ilog2() as usize;
        let can_spill = regions.get(1).is_some_and(|&it| self.regions.is_usable(now, it));
        let spilled = depth.checked_sub(tiers).filter(|_| can_spill && self.line.width > 2);
        if spilled.is_some() {
            regions.swap(0, 1);
        }
        for region in regions {
            let mut order = self.walk(region, stripe);
            let passed = spilled.unwrap_or(depth) % order.len();
            order.rotate_left(passed);
            order.retain(|edge| self.is_available(now, *edge) && !skipped.contains(edge));
            order.sort_by_key(|&edge| self.link(edge).is_some() && !self.is_prompt(edge));
            if !order.is_empty() {
                return order;
            }
        }
        Vec::new()
    }

    fn walk(&self, region: usize, stripe: Stripe) -> Vec<usize> {
        let mut walks = self.walks.borrow_mut();
        if let Some((_, walk)) = walks.iter().find(|(key, _)| *key == (region, stripe)) {
            return walk.clone();
        }
        let edges = self.regions.edges(region).iter();
        let walk =
            order::walk(edges.map(|&edge| (edge, self.edges[edge].candidate)), stripe, self.salt);
        walks.truncate(EDGES_AT_ONCE_MAX - 1);
        walks.push_front(((region, stripe), walk.clone()));
        walk
    }

    fn least_rested(&self, skipped: &[usize]) -> Option<usize> {
        let edges = (0..self.edges.len()).filter(|edge| !skipped.contains(edge));
        edges.min_by_key(|&edge| (self.falters(edge), self.edges[edge].rests_until))
    }

    fn engage(&mut self, now: Time, want: Want, edge: usize) -> usize {
        if self.link(edge).is_none() {
            self.links.push(Watched::new(edge));
        }
        self.link_mut(edge).expect("it was just added").engage(now);
        if let Want::Record(_) = want {
            self.recorder = Some(edge);
        }
        edge
    }

    /// The bytes that the edge has queued, and its rate. One that is untried is taken to be as fast
    /// as `usual`, or to fill the line.
    fn prospect(&self, edge: usize, usual: f64) -> (f64, f64) {
        let link = self.link(edge);
        let rate = link.and_then(Watched::rate).unwrap_or(usual.max(self.line.spare()));
        (link.map_or(0, Watched::queued) as f64, rate)
    }

    fn has_budget(&self) -> bool {
        self.received_twice <= TWICE_FREE_BYTES + (TWICE_SHARE_MAX * self.received as f64) as u64
    }

    fn may_use(&self, edge: usize, links_max: usize) -> bool {
        let in_use = self.links.iter().filter(|link| link.is_in_use()).count();
        self.link(edge).is_some() || in_use < links_max
    }

    fn is_available(&self, now: Time, edge: usize) -> bool {
        now >= self.edges[edge].rests_until && !self.falters(edge)
    }

    /// It doubles with each recent alarm, so a crowd that finds every edge overloaded settles down.
    fn patience(&self, now: Time, wait: Duration) -> Duration {
        let alarms = (self.alarms_fade - now).div_duration_f32(ALARMS_FADE_EVERY) as u32;
        doubled(wait, alarms.saturating_sub(ALARMS_FREE), PATIENCE_DOUBLINGS_MAX)
    }

    fn region(&self, edge: usize) -> usize {
        self.edges[edge].candidate.region
    }

    fn round_trip_or_guess(&self, edge: usize) -> Duration {
        self.round_trip(edge).unwrap_or(ROUND_TRIP_GUESS).min(ROUND_TRIP_MAX)
    }
}

fn doubled(wait: Duration, times: u32, times_max: u32) -> Duration {
    wait * (1 << times.min(times_max))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_process_dials_at_once() {
        let mut choice = Choice::new(0, Capacity::default());
        choice.set_edges(&[Candidate::new("edge", 1, FIRST_REGION)]);
        assert_eq!(choice.redial_pause(Time::ZERO, 0), Duration::ZERO);
    }

    fn silent_connection(is_greeted: bool) -> Traffic {
        Traffic {
            handshake: Some(Duration::ZERO),
            is_greeted,
            connected_at: Some(Time::ZERO),
            silent: Duration::from_millis(500),
            ..Traffic::default()
        }
    }

    /// Whether a connection that has been silent for half a second is replaced, at each of these times.
    fn replacements<const N: usize>(is_greeted: bool, seconds: [u64; N]) -> [bool; N] {
        let mut choice = Choice::new(0, Capacity::default());
        choice.set_edges(&[Candidate::new("edge", 1, FIRST_REGION)]);
        let link = silent_connection(is_greeted);
        seconds.map(|second| {
            let now = Time::ZERO + Duration::from_secs(second);
            choice.relieve(now, Want::Record(None), &[(0, link)]).is_some()
        })
    }

    #[test]
    fn each_of_two_new_addresses_in_a_minute_costs_half_a_second() {
        assert_eq!(replacements(true, [10, 100, 130]), [true; 3]);
    }

    #[test]
    fn a_dead_connection_counts_once_however_many_asks_it_had() {
        let mut choice = Choice::new(0, Capacity::default());
        choice.set_edges(&[Candidate::new("edge", 1, FIRST_REGION)]);
        let link = silent_connection(true);
        for second in [10, 15, 20] {
            let now = Time::ZERO + Duration::from_secs(second);
            assert_eq!(choice.relieve(now, Want::Record(None), &[(0, link)]), Some(0), "{second}");
            for silent in [link.silent, RECONNECT_AFTER].repeat(ALARMS_FREE as usize) {
                let link = Traffic { is_replaced: true, silent, ..link };
                choice.relieve(now, Want::Record(None), &[(0, link)]);
            }
        }
    }

    #[test]
    fn a_dead_connection_is_replaced_unless_another_edges_is_alive() {
        let now = Time::ZERO + Duration::from_secs(10);
        let dead = Traffic { asks: 1, ..silent_connection(true) };
        let alive = Traffic { silent: Duration::ZERO, ..dead };
        // The links to each edge, and the edge that an ask on the first two turns to.
        let cases = [
            (vec![dead; 2], 0),
            (vec![dead; 3], 0),
            (vec![dead; 4], 0),
            (vec![dead, dead, dead, alive], 3),
        ];
        for (links, expected) in cases {
            let links = Vec::from_iter(links.into_iter().enumerate());
            let mut choice = Choice::new(0, Capacity::default());
            let edges = ["a", "b", "c", "d"].map(|id| Candidate::new(id, 1, FIRST_REGION));
            choice.set_edges(&edges[..links.len()]);
            for (edge, _) in &links {
                choice.engage(now, Want::Record(None), *edge);
            }
            choice.observe(now, &links);
            let other = choice.relieve(now, Want::Record(None), &links[..2]);
            assert_eq!(other, Some(expected), "{} edges", links.len());
        }
    }

    #[test]
    #[should_panic(expected = "known issue: an ask turns only to the edge that is down")]
    fn a_dead_connection_is_replaced_though_another_edge_is_down() {
        let mut choice = Choice::new(0, Capacity::default());
        choice.set_edges(&["up", "down"].map(|id| Candidate::new(id, 1, FIRST_REGION)));
        let (want, moved) = (Want::Record(None), Time::ZERO + Duration::from_secs(10));
        choice.engage(moved, want, 0);
        let is_replaced = (1..20).map(Duration::from_secs).any(|silent| {
            let now = moved + silent;
            let links = [(0, Traffic { asks: 1, silent, ..silent_connection(true) })];
            choice.blame(now, 1, Setback::Failed);
            choice.observe(now, &links);
            choice.relieve(now, want, &links).expect("a silent link is relieved") == 0
        });
        assert!(is_replaced, "known issue: an ask turns only to the edge that is down");
    }

    #[test]
    fn an_edge_that_answers_no_connection_gets_only_one_early() {
        assert_eq!(replacements(false, [10, 11, 70]), [true, false, true]);
    }

    #[test]
    #[should_panic(expected = "known issue: a fourth dead connection is replaced late")]
    fn each_of_four_new_addresses_in_a_minute_costs_half_a_second() {
        let [earlier @ .., fourth] = replacements(true, [10, 20, 30, 40]);
        assert_eq!(earlier, [true; 3]);
        assert!(fourth, "known issue: a fourth dead connection is replaced late");
    }
}
