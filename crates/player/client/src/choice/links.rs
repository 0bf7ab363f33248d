//! What the open links show: which are late, how fast each is, and which are no longer needed.

use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;
use ridgeline_wire::Advice;

use super::line::Sample;
use super::{Choice, Setback};
use crate::limits::{
    EDGES_AT_ONCE_MAX, GREETING, NARROW_AFTER, RATE_PERIOD, ROUND_TRIP_GUESS, ROUND_TRIP_MAX,
    SILENCE, SILENCE_ROUND_TRIPS, STALL, STARTING_GROWTH, STRIKES_CLEARED_BY_BYTES, TICK,
    UNOBSERVED_MAX,
};

/// The state of one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// How long TCP took to connect.
    pub handshake: Option<Duration>,
    /// Whether the edge has sent anything. A frozen edge's kernel still completes handshakes.
    pub is_greeted: bool,
    /// The asks that are open, and the bytes of segments that they may still bring.
    pub asks: usize,
    /// See `asks`.
    pub queued: u64,
    /// How often `queued` has fallen to zero.
    pub drains: u32,
    /// How often its silence has called for a nudge.
    pub nudges: u32,
    /// The bytes of all answers so far.
    pub received: u64,
    /// The segments among those.
    pub segments: u64,
    /// All bytes as they came. Those of answers may first wait for a lost one.
    pub arrived: u64,
    /// The bytes that came for asks that had been cancelled.
    pub discarded: u64,
    /// How long it has been without even a sign of life, while one was due.
    pub silent: Duration,
    /// How long nothing has come for the ask that is first in line.
    pub stalled: Duration,
    /// What its edge last said of its load.
    pub advice: Advice,
}

/// How an edge is treating a link. Worse ones come later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// Nothing is overdue.
    Fine,
    /// Its greeting is overdue, which one lost packet can cause.
    Late,
    /// It is alive, but nothing comes for the ask that is first in line.
    Stalled,
    /// Not even a sign of life comes.
    Silent,
}

#[derive(Debug)]
pub(super) struct Watched {
    pub edge: usize,
    traffic: Traffic,
    /// It stays stalled or silent until something comes.
    condition: Condition,
    /// When it was last picked. A survey's link may never be.
    used: Option<Time>,
    /// The bytes that it was asked for since it was last observed.
    pub promised: u64,
    /// What came while it had a queue, fading.
    sample: Sample,
    /// The same without fading, since the last trial began to measure.
    lap: Sample,
    /// The same since its edge was last held to its word.
    pub term: Sample,
    /// When it was last picked for content.
    pub served: Option<Time>,
}

impl Watched {
    pub fn new(edge: usize) -> Self {
        let (traffic, sample, lap, term) = Default::default();
        Self {
            edge,
            traffic,
            condition: Condition::Fine,
            used: None,
            promised: 0,
            sample,
            lap,
            term,
            served: None,
        }
    }

    pub fn engage(&mut self, now: Time) {
        self.used = Some(now);
        self.traffic.asks += 1;
    }

    pub fn is_in_use(&self) -> bool {
        self.traffic.asks > 0
    }

    pub fn queued(&self) -> u64 {
        self.traffic.queued + self.promised
    }

    /// Whether its first ask has stopped coming. Then it may wait for an origin, as any other edge
    /// would, and its rate says nothing.
    pub fn has_paused(&self) -> bool {
        self.traffic.stalled >= RATE_PERIOD / 4
    }

    /// Bytes a second, and never zero.
    pub fn rate(&self) -> Option<f64> {
        (self.sample.time >= RATE_PERIOD / 2).then(|| self.sample.rate().max(1.0))
    }

    /// Whether it has yet to show a rate, and owes no more than a few times what it has brought.
    pub fn is_starting_well(&self) -> bool {
        self.rate().is_none() && self.queued() <= STARTING_GROWTH * self.traffic.received
    }

    pub fn is_full(&self) -> bool {
        self.traffic.advice.is_full
    }

    /// The bytes a second that its edge says it has for this player.
    pub fn offer(&self) -> f64 {
        let share = || self.traffic.advice.share().or(self.rate()).unwrap_or(0.0);
        if self.is_full() { share() } else { f64::INFINITY }
    }

    pub fn is_greeted(&self) -> bool {
        self.traffic.is_greeted
    }

    /// Whether content has come since [`Self::start_lap`].
    pub fn has_sample(&self) -> bool {
        self.lap.bytes > 0.0
    }

    pub fn start_lap(&mut self) {
        self.lap = Sample::default();
    }

    /// Bytes a second since then, or before if it has had nothing to bring.
    pub fn lap_rate(&self) -> f64 {
        if self.lap.time >= RATE_PERIOD / 2 { self.lap.rate() } else { self.rate().unwrap_or(0.0) }
    }

    /// Takes its state after `time`. Gives the state before, and whether content has flowed throughout.
    fn follow(&mut self, time: Duration, traffic: Traffic) -> (Traffic, bool) {
        let arrived = Sample { time, bytes: (traffic.received - self.traffic.received) as f64 };
        // Nobody looked for so long that this process was paused, and the time says nothing of the link.
        let flows = self.flows(&traffic) && time < UNOBSERVED_MAX;
        if flows {
            let kept = (-time.div_duration_f64(2 * RATE_PERIOD)).exp();
            self.sample.time = self.sample.time.mul_f64(kept);
            self.sample.bytes *= kept;
            self.sample.add(arrived);
            self.lap.add(arrived);
            self.term.add(arrived);
        }
        self.promised = 0;
        (std::mem::replace(&mut self.traffic, traffic), flows)
    }

    /// Whether the edge has begun to send content, and has had more to send ever since `self.traffic`.
    fn flows(&self, next: &Traffic) -> bool {
        let Traffic { queued, received, drains, .. } = self.traffic;
        queued > 0 && received >= SEGMENT_BYTES as u64 && drains == next.drains
    }
}

impl Choice {
    /// Takes the state of every open link, and returns the edges whose links are to be closed.
    pub fn observe(&mut self, now: Time, links: &[(usize, Traffic)]) -> Vec<usize> {
        let time = now - std::mem::replace(&mut self.observed, now);
        let (mut bytes, mut flows) = (0.0, false);
        let all = self.links.iter().chain(self.mirroring.links.iter().map(|(link, _)| link));
        let was_asking = all.clone().any(|link| link.traffic.queued > 0);
        let is_idle = !all.clone().any(|link| link.flows(&link.traffic));
        for (link, traffic) in &mut self.mirroring.links {
            let (before, has_flowed) = link.follow(time, *traffic);
            flows |= has_flowed;
            bytes += (traffic.received - before.received) as f64;
            self.line.note_arrival(traffic.arrived - before.arrived);
        }
        for &(edge, traffic) in links {
            let (condition, region) = (self.condition(now, edge, &traffic), self.region(edge));
            let Some(link) = self.link_mut(edge) else { continue };
            let (before, has_flowed) = link.follow(time, traffic);
            flows |= has_flowed;
            bytes += (traffic.received - before.received) as f64;
            self.line.note_arrival(traffic.arrived - before.arrived);
            self.received_twice += traffic.discarded - before.discarded;
            if traffic.nudges != before.nudges {
                self.line.note_nudge();
            }
            if let (None, Some(handshake)) = (before.handshake, traffic.handshake) {
                self.regions.measure(now, region, handshake, is_idle);
                self.has_news = true;
            }
            let has_answered =
                traffic.received > before.received || traffic.is_greeted != before.is_greeted;
            if has_answered {
                self.regions.note_answer(region);
            }
            if traffic.received / SEGMENT_BYTES as u64 > before.received / SEGMENT_BYTES as u64 {
                self.edges[edge].refusals = 0;
            }
            if traffic.segments > before.segments {
                self.mirroring.note_content();
            }
            if before.received / STRIKES_CLEARED_BY_BYTES
                < traffic.received / STRIKES_CLEARED_BY_BYTES
            {
                self.edges[edge].strikes = 0;
            }
            self.judge(now, edge, condition, has_answered);
        }
        self.received += bytes as u64;
        let round_trip = self.regions.home_round_trip().unwrap_or(ROUND_TRIP_GUESS);
        self.line.round_trip = round_trip.min(ROUND_TRIP_MAX);
        self.line.reach = self.reach();
        let asking = if was_asking { time.min(TICK) } else { Duration::ZERO };
        self.line.count(Sample { time: asking, bytes });
        let capacity = self.line.capacity;
        // With one edge there is nothing to add, and a smaller window would only expose more asks to loss.
        let flows = flows && (self.regions.real_edges() > 1 || self.mirroring.is_offered(now));
        if now - self.flowed > NARROW_AFTER {
            self.sharing.stand_down();
        }
        if flows {
            self.flowed = now;
        }
        if self.line.flow(flows.then_some(Sample { time, bytes })) {
            self.reconsider(now);
            if self.is_starved_on_several() {
                self.line.shorten_read_ahead();
            }
        }
        if flows && self.line.rate > 0.0 {
            self.direct_scouts(now);
        }
        self.has_news |= self.line.capacity != capacity;
        self.shed_links()
    }

    /// How a link to this edge is doing. The waits follow its round trip.
    pub fn condition(&self, now: Time, edge: usize, link: &Traffic) -> Condition {
        let round_trip = link.handshake.unwrap_or(self.round_trip_or_guess(edge));
        let round_trip = round_trip.min(ROUND_TRIP_MAX);
        let wait = |least| self.patience(now, least + SILENCE_ROUND_TRIPS * round_trip);
        if link.silent >= wait(SILENCE) {
            Condition::Silent
        } else if link.stalled >= wait(STALL.max(2 * self.line.slowness())) {
            Condition::Stalled
        } else if !link.is_greeted && link.silent >= wait(GREETING + round_trip) {
            Condition::Late
        } else {
            Condition::Fine
        }
    }

    /// Rests an edge that begins to falter, and ends its rest if it recovers.
    fn judge(&mut self, now: Time, edge: usize, condition: Condition, has_answered: bool) {
        let faltered = self.falters(edge);
        match condition {
            Condition::Silent if !faltered => self.blame(now, edge, Setback::Failed),
            Condition::Stalled if !faltered => self.blame(now, edge, Setback::Unhelpful),
            Condition::Fine if faltered && has_answered => self.edges[edge].end_rest(now),
            Condition::Fine | Condition::Late if faltered => return,
            Condition::Late if self.is_prompt(edge) => {
                self.regions.note_late(now, self.region(edge))
            }
            _ => {}
        }
        self.link_mut(edge).into_iter().for_each(|link| link.condition = condition);
    }

    /// Drops idle links that falter, and keeps the few of the others that were used last. One that
    /// has yet to be greeted stays, to show whether its edge is there.
    fn shed_links(&mut self) -> Vec<usize> {
        self.links.sort_by_key(|link| std::cmp::Reverse((link.is_in_use(), link.used)));
        let near = self.regions.ranked(self.observed).first().copied();
        let is_surplus = |(place, link): &(usize, &Watched)| {
            let is_far = link.used.is_none() && Some(self.region(link.edge)) != near;
            let is_spare = link.traffic.is_greeted && (*place >= EDGES_AT_ONCE_MAX || is_far);
            !link.is_in_use() && (is_spare || link.condition > Condition::Late)
        };
        let surplus = self.links.iter().enumerate().filter(is_surplus);
        let edges: Vec<_> = surplus.map(|(_, link)| link.edge).collect();
        self.links.retain(|link| !edges.contains(&link.edge));
        edges
    }

    pub(super) fn link(&self, edge: usize) -> Option<&Watched> {
        self.links.iter().find(|link| link.edge == edge)
    }

    pub(super) fn link_mut(&mut self, edge: usize) -> Option<&mut Watched> {
        self.links.iter_mut().find(|link| link.edge == edge)
    }

    /// Whether the edge has a link on which nothing is overdue.
    pub(super) fn is_prompt(&self, edge: usize) -> bool {
        self.link(edge).is_some_and(|link| link.condition == Condition::Fine)
    }

    /// Whether it has a link on which something is.
    pub(super) fn is_late(&self, edge: usize) -> bool {
        self.link(edge).is_some() && !self.is_prompt(edge)
    }

    pub(super) fn falters(&self, edge: usize) -> bool {
        self.link(edge).is_some_and(|link| link.condition > Condition::Late)
    }
}
