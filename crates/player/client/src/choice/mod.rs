//! Which edge to ask for what. It has no socket and no clock, so crowds of it run in a simulation.
//!
//! A player has a *hand* of six edges in the nearest region, and takes content from the first.
//! For cold content all players start with the same edge, and for hot content each with its own.
//!
//! - While the line has room, the next edge gets a *trial*, and the slower goes to the back.
//! - Among full edges, *scouts* ask what each has to give, and only a better one is tried.
//! - What is late is asked of the next edge too, and whichever gets ahead keeps it.
//! - An edge that is busy or fails rests, for longer each time.
//! - A mirror fills what full edges leave of the line, unless the player has drawn it as its first source.
//!
//! Its driver calls, in this order:
//!
//! 1. [`Choice::observe`] with every open link, often, and closes those that it returns;
//! 2. [`Choice::survey`] and [`Choice::scout`], and opens links to the edges that they return;
//! 3. [`Choice::pick`] for a new ask, or [`Choice::relieve`] and [`Choice::outrun`] for one that
//!    waits, and opens a link to that edge if there is none. For content that a mirror has,
//!    [`Choice::source`] comes first;
//! 4. [`Choice::blame`] when an edge refuses, fails or lies.

mod crowd;
mod hand;
pub(crate) mod line;
mod links;
mod mirror;
mod order;
mod races;
mod regions;
mod rests;
mod scouts;
mod trial;
mod witnesses;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::RUN_BYTES;

pub use self::line::Capacity;
use self::line::Line;
use self::links::Watched;
pub use self::links::{Condition, Traffic};
use self::mirror::Mirroring;
pub use self::mirror::{Mirror, Source, Split};
pub use self::order::{Candidate, Stripe};
pub use self::races::{Piece, Winner};
use self::regions::Regions;
pub use self::regions::{FIRST_REGION, FORMER, HOSTS};
use self::rests::Edge;
pub use self::rests::Setback;
use self::scouts::Scouting;
use self::trial::Sharing;
pub(crate) use self::witnesses::Claim;
use crate::limits::{
    ALARMS_FADE_EVERY, ALARMS_FREE, EDGES_AT_ONCE_MAX, HAND_EDGES_MIN, LINKS_MAX,
    OVERFLOW_READ_AHEAD, PATIENCE_DOUBLINGS_MAX, READ_AHEAD_MAX, ROUND_TRIP_GUESS, ROUND_TRIP_MAX,
    SMALL_DIAL_EVERY, SURVEYED_EDGES,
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

impl Want {
    /// What edges are ranked for. Records come from the player's own edges, as hot content does.
    fn stripe(self) -> Stripe {
        match self {
            Self::Content(stripe, _) | Self::Record(Some(stripe)) => stripe,
            Self::Record(None) | Self::RecordFrom(_) => Stripe::Hot,
        }
    }
}

/// Whether all who take some content as cold would open a link to the same edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Herd {
    /// No, or the regions are so small that trials soon spread them.
    Harmless,
    /// Only for a large file.
    Later,
    /// With the first ask.
    AtOnce,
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

/// A region and a cold stripe, and the edges that all players ask first.
type FirstEdges = ((usize, u64), [Option<usize>; 2]);

/// One player's choice of edges. An edge's number is its place in [`Choice::set_edges`].
#[derive(Debug)]
pub struct Choice {
    edges: Vec<Edge>,
    regions: Regions,
    /// Each region's edges in this player's own order.
    own_orders: Vec<Vec<usize>>,
    /// The last few that were worked out.
    first_edges: RefCell<VecDeque<FirstEdges>>,
    links: Vec<Watched>,
    line: Line,
    sharing: Sharing,
    scouting: Scouting,
    mirroring: Mirroring,
    /// What content was last wanted of.
    stripe: Stripe,
    observed: Time,
    /// When content last flowed.
    flowed: Time,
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
            own_orders: Vec::new(),
            first_edges: RefCell::default(),
            links: Vec::new(),
            line: Line::new(capacity),
            sharing: Sharing::default(),
            scouting: Scouting::default(),
            mirroring: Mirroring::default(),
            stripe: Stripe::Hot,
            observed: Time::ZERO,
            flowed: Time::ZERO,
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
            match self.edges.get_mut(place) {
                Some(edge) => edge.candidate = candidate,
                None => self.edges.push(Edge::new(candidate)),
            }
        }
        self.first_edges.take();
        self.regions.set_edges(candidates.iter().map(|candidate| candidate.region));
        let own_order = |region| {
            let edges = self.regions.edges(region).iter();
            order::ranked(edges.map(|&edge| (edge, candidates[edge])), self.salt)
        };
        self.own_orders = (0..self.regions.count()).map(own_order).collect();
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
        let overflows =
            self.mirroring.is_in_use(self.observed) && !self.mirroring.leads(self.observed);
        let sources = self.sharing.width + usize::from(overflows);
        let window = self.line.window(sources);
        let bytes =
            if overflows { OVERFLOW_READ_AHEAD * window + self.mirror_lead() } else { window };
        ReadAhead {
            bytes: bytes.min(READ_AHEAD_MAX),
            round_trip: self.regions.home_round_trip().unwrap_or_default(),
            asks: sources,
            is_strict: self.is_starved_on_several() && self.has_budget(),
        }
    }

    /// The round trip to the edge's region, if that is known.
    pub fn round_trip(&self, edge: usize) -> Option<Duration> {
        self.regions.round_trip(self.region(edge))
    }

    /// The edges to open links to in order to measure the regions, if that is due. They are the ones
    /// that would be asked next, so a first start loses no time.
    pub fn survey(&mut self, now: Time, want: Want) -> Vec<usize> {
        let regions = self.regions.begin_survey(now);
        let unlinked = |region| {
            let stripe = if self.is_large(region) { Stripe::Hot } else { want.stripe() };
            let order = self.walk(region, stripe);
            order.filter(|&edge| self.link(edge).is_none()).take(SURVEYED_EDGES)
        };
        let edges: Vec<_> = regions.into_iter().flat_map(unlinked).collect();
        self.links.extend(edges.iter().map(|&edge| Watched::new(edge)));
        edges
    }

    /// What would follow if a whole crowd took this stripe as cold.
    pub(crate) fn herd(&self, now: Time, stripe: Stripe) -> Herd {
        if stripe == Stripe::Hot || !self.regions.real().any(|region| self.is_large(region)) {
            return Herd::Harmless;
        }
        match self.candidates(now, stripe, &[]).first() {
            Some(&edge) if self.link(edge).is_some() => Herd::Later,
            Some(&edge) if !self.may_use(edge, self.small_links_max(now)) => Herd::Later,
            _ => Herd::AtOnce,
        }
    }

    /// Whether a player would leave most of a region's edges alone.
    fn is_large(&self, region: usize) -> bool {
        self.regions.edges(region).len() > EDGES_AT_ONCE_MAX
    }

    /// Whether to put off [`Choice::pick`], until some region has answered the first survey.
    pub fn is_searching(&self, now: Time) -> bool {
        self.regions.is_searching(now) && !self.links.is_empty()
    }

    /// The edge to ask. It is a resting one only if no other is left, and after that an `avoided` one.
    pub fn pick(&mut self, now: Time, want: Want, avoided: &[usize]) -> usize {
        let edge = self
            .choose(now, want, avoided)
            .or_else(|| self.least_rested(now, want, avoided).filter(|_| !avoided.is_empty()))
            .or_else(|| self.choose(now, want, &[]))
            .or_else(|| self.least_rested(now, want, &[]))
            .expect("there is an edge");
        self.engage(now, want, edge)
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
        let links_max = if is_large { LINKS_MAX } else { self.small_links_max(now) };
        if !self.may_use(first, links_max) {
            let linked = candidates.into_iter().filter(|&edge| self.is_prompt(edge));
            return linked.min_by_key(|&edge| Some(edge) == self.recorder).or(Some(first));
        }
        if !is_large && self.link(first).is_none() {
            self.small_dials_paid = self.small_dials_paid.max(now) + SMALL_DIAL_EVERY;
        }
        let ask = (self.line.window(self.sharing.width) / self.sharing.width).min(RUN_BYTES);
        let wait = |edge| {
            let link = self.link(edge)?;
            Some((link.queued() + ask as u64) as f64 / link.rate()?)
        };
        let sharing = candidates.iter().take(self.sharing.width);
        let waits = sharing.filter_map(|&edge| Some((wait(edge)?, edge)));
        let soonest = waits.min_by(|one, other| one.0.total_cmp(&other.0));
        Some(wait(first).and(soonest).map_or(first, |(_, edge)| edge))
    }

    fn small_links_max(&self, now: Time) -> usize {
        let allowance = SMALL_DIAL_EVERY * EDGES_AT_ONCE_MAX as u32;
        if self.small_dials_paid < now + allowance { EDGES_AT_ONCE_MAX } else { 0 }
    }

    fn choose_for_record(
        &self,
        now: Time,
        about: Option<Stripe>,
        skipped: &[usize],
    ) -> Option<usize> {
        let server = about.and_then(|stripe| self.candidates(now, stripe, &[]).first().copied());
        let hand = self.nearest_hand(now, Stripe::Hot, skipped);
        let server_if_hot = hand.first().copied();
        hand.into_iter().min_by_key(|&edge| {
            (
                self.is_late(edge),
                self.is_tardy(now, edge),
                Some(edge) == server,
                !self.is_prompt(edge),
                Some(edge) != self.recorder,
                Some(edge) == server_if_hot,
            )
        })
    }

    /// The edge to ask though all rest. One that is only busy has kept its seat, and comes first.
    fn least_rested(&self, now: Time, want: Want, skipped: &[usize]) -> Option<usize> {
        let home =
            self.regions.ranked(now).into_iter().find(|&it| !self.regions.edges(it).is_empty());
        let seated = Vec::from_iter(self.seated(now, home?, want.stripe()));
        let edges = (0..self.edges.len()).filter(|edge| !skipped.contains(edge));
        edges.min_by_key(|&edge| {
            let is_stranger = seated.len() >= HAND_EDGES_MIN && !seated.contains(&edge);
            (self.falters(edge), is_stranger, self.edges[edge].rests_until)
        })
    }

    fn engage(&mut self, now: Time, want: Want, edge: usize) -> usize {
        if self.link(edge).is_none() {
            self.links.push(Watched::new(edge));
        }
        let link = self.link_mut(edge).expect("it was just added");
        link.engage(now);
        match want {
            Want::Content(stripe, _) => {
                link.served = Some(now);
                self.edges[edge].has_served = true;
                self.stripe = stripe;
            }
            Want::Record(_) => self.recorder = Some(edge),
            Want::RecordFrom(_) => {}
        }
        edge
    }

    fn is_starved_on_several(&self) -> bool {
        self.sharing.width > 1 && self.line.is_starved()
    }

    fn may_use(&self, edge: usize, links_max: usize) -> bool {
        let in_use = self.links.iter().filter(|link| link.is_in_use()).count();
        self.link(edge).is_some() || in_use < links_max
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
mod tests;
