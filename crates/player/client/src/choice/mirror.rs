//! When a mirror is asked in place of an edge.
//!
//! A mirror costs money, and edges are paid for. So a player that has not drawn one as its *first* source
//! keeps its edges as busy as they allow, and the mirror gets only the *overflow*: the part of the line that
//! their stated shares leave empty. That ends with the first word that its edge has room. If edges bring
//! nothing at all, they are *out*, and the mirror has everything until a sample from one comes through.
//! Either takes the word of several edges, so one that lies cannot run up the bill.
//!
//! A first mirror stands in the place of the player's first edge. Edges join it by the usual
//! [trial](super::trial) if it leaves the line short.

use std::collections::BTreeMap;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::RUN_BYTES;

use super::line::Capacity;
use super::links::Watched;
use super::{Choice, Condition, Traffic, Want};
use crate::limits::{
    CRAWL, EDGE_ROOM, LINE_GUESS, MIRROR_KEPT_FOR, MIRROR_PATIENCE_IN_A_CROWD, MIRROR_RACE_EVERY,
    OVERFLOW_BELOW, OVERFLOW_MIN, OVERFLOW_PROBE_GAIN, OVERFLOW_PROBE_TIME, SAMPLE_EVERY,
    SAMPLE_OVERDUE, SHARED_ASK_MIN, SILENCE_ROUND_TRIPS, STALL, TERM, TRIAL_PAUSE_FIRST,
    TRIAL_PAUSE_MAX, WANTING_EDGES, WIDEN_GAIN, WORD_HELD_FOR,
};

/// A mirror that may be asked for some segments. Its number is the driver's own.
#[derive(Clone, Copy, Debug)]
pub struct Mirror {
    /// That number.
    pub place: usize,
    /// Whether this player asks it before edges.
    pub is_first: bool,
}

/// Whom to ask for the next segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The edge that [`Choice::pick`] gives, for so many bytes at most.
    Edge(usize),
    /// The mirror, likewise. Tell [`Choice::engage_mirror`].
    Mirror(usize),
}

/// The bytes a second that are kept for edges, and those that a mirror may bring beside them.
#[derive(Clone, Copy, Debug)]
pub struct Split {
    /// See [`Split`].
    pub edges: f64,
    /// See [`Split`].
    pub mirror: f64,
}

/// What an edge last showed of its load.
#[derive(Clone, Copy, Debug)]
struct Word {
    edge: usize,
    at: Time,
    is_wanting: bool,
}

#[derive(Debug, Default)]
pub(super) struct Mirroring {
    /// The links to mirrors, and the state that each is about to be observed in.
    pub links: Vec<(Watched, Traffic)>,
    /// Until when one counts as being on offer and as being in use, and whether the last was a first one.
    offered_until: Time,
    used_until: Time,
    is_first: bool,
    /// Those of the edges that were heard last, the latest first.
    words: Vec<Word>,
    /// The edges that have failed to bring content since any last did, and when the latest failed.
    failed: Vec<usize>,
    failed_at: Time,
    next_sample: Time,
    /// Until then the line is taken to carry more than it has shown, which was so much when that began.
    probe: (Time, f64),
    /// The longest that a mirror has lately kept a reader waiting, and when that was.
    lag: (Duration, Time),
    /// For each that does, since when it has brought far less than it is to.
    crawls_since: BTreeMap<usize, Time>,
    /// When an edge first raced a mirror that crawled, and when the next may.
    first_race: Option<Time>,
    next_race: Time,
}

impl Mirroring {
    pub fn leads(&self, now: Time) -> bool {
        self.is_first && self.is_in_use(now)
    }

    pub fn is_in_use(&self, now: Time) -> bool {
        now < self.used_until
    }

    pub fn is_offered(&self, now: Time) -> bool {
        now < self.offered_until || self.is_in_use(now)
    }

    /// Takes an edge's word, or what it has done.
    pub fn note_word(&mut self, now: Time, edge: usize, is_wanting: bool) {
        self.words.retain(|word| word.edge != edge);
        self.words.truncate(WANTING_EDGES);
        self.words.insert(0, Word { edge, at: now, is_wanting });
    }

    pub fn note_failure(&mut self, now: Time, edge: usize) {
        self.failed_at = now;
        if !self.failed.contains(&edge) && self.failed.len() < WANTING_EDGES {
            self.failed.push(edge);
        }
    }

    /// An edge has brought a segment.
    pub fn note_content(&mut self) {
        self.failed.clear();
    }

    fn lag(&self, now: Time) -> Duration {
        let (lag, at) = self.lag;
        if now < at + MIRROR_PATIENCE_IN_A_CROWD { lag } else { Duration::ZERO }
    }

    fn link(&self, place: usize) -> Option<&Watched> {
        self.links.iter().map(|(link, _)| link).find(|link| link.edge == place)
    }
}

impl Choice {
    /// Takes the state of a mirror's link, just before [`Choice::observe`].
    pub fn observe_mirror(&mut self, now: Time, place: usize, traffic: Traffic) {
        if traffic.queued > 0 {
            self.mirroring.used_until = now + MIRROR_KEPT_FOR;
        }
        let rate = self.mirroring.link(place).and_then(Watched::rate).unwrap_or(0.0);
        let crawls = traffic.queued > 0 && rate < CRAWL * self.rate_due(now);
        let mirroring = &mut self.mirroring;
        let since = mirroring.crawls_since.remove(&place).unwrap_or(now);
        mirroring.crawls_since.extend(crawls.then_some((place, since)));
        if traffic.stalled >= mirroring.lag(now) {
            mirroring.lag = (traffic.stalled, now);
        }
        let links = self.mirroring.links.iter_mut();
        links.filter(|(link, _)| link.edge == place).for_each(|(_, next)| *next = traffic);
    }

    /// Takes note that a mirror's link is closed.
    pub fn forget_mirror(&mut self, place: usize) {
        self.mirroring.crawls_since.remove(&place);
        self.mirroring.links.retain(|(link, _)| link.edge != place);
    }

    /// Whom to ask next for content that this mirror has too. `None` if both have enough to do, and the reader
    /// `may_wait` since it has something on its way.
    pub fn source(
        &mut self,
        now: Time,
        want: Want,
        mirror: Mirror,
        may_wait: bool,
    ) -> Option<Source> {
        self.mirroring.offered_until = now + MIRROR_KEPT_FOR;
        self.mirroring.is_first = mirror.is_first;
        if mirror.is_first || self.are_edges_out(now) {
            if !self.are_edges_out(now) && self.helps_first_mirror(now, want, mirror.place) {
                return Some(Source::Edge(usize::MAX));
            }
            // Its requests run side by side, so a long queue would slow the one that is needed next.
            let rate = self.mirroring.link(mirror.place).and_then(Watched::rate).unwrap_or(0.0);
            let has_room = self.has_short_queue(now, mirror.place, rate.max(self.line.ceiling()))
                || self.mirroring.link(mirror.place).is_some_and(Watched::is_starting_well);
            return (has_room || !may_wait).then_some(Source::Mirror(usize::MAX));
        }
        let overflow = self.overflow(now);
        if overflow.is_none() && !self.mirroring.is_in_use(now) {
            return Some(Source::Edge(usize::MAX));
        }
        // An edge that has room for a moment gets no long queue either.
        let edge = self.choose(now, want, &[]).and_then(|edge| self.link(edge));
        let Some(edge) = edge else { return Some(Source::Edge(SHARED_ASK_MIN)) };
        let period = self.line.read_ahead_time().as_secs_f64();
        let ask = |rate: f64| ((rate * period) as usize).max(SHARED_ASK_MIN);
        let rate = self.hoped(now, edge);
        match overflow {
            _ if edge.queued() as f64 <= rate * period => Some(Source::Edge(ask(rate / 2.0))),
            Some(rate) if self.has_short_queue(now, mirror.place, rate) => {
                Some(Source::Mirror(ask(rate)))
            }
            _ => (!may_wait).then_some(Source::Edge(SHARED_ASK_MIN)),
        }
    }

    /// How the line is shared while a mirror brings overflow. Left to itself, TCP would fill the line's queue and
    /// push the edges' frames out.
    pub fn split(&self, now: Time) -> Option<Split> {
        if !self.mirroring.is_in_use(now) || self.mirroring.is_first || self.are_edges_out(now) {
            return None;
        }
        let line = self.line_wanted(now);
        let room = |link: &Watched| {
            let offer = if link.is_full() { link.offer() } else { OVERFLOW_MIN * line };
            offer.max(EDGE_ROOM * link.rate().unwrap_or(0.0))
        };
        let edges = self.serving().filter(|link| link.queued() > 0).map(room).sum::<f64>();
        Some(Split { edges: edges.min(line), mirror: (line - edges).max(OVERFLOW_MIN * line) })
    }

    /// Whether segments that an edge has not begun should go to the mirror instead. It has `queued` bytes to
    /// send before their end.
    pub fn spills(&mut self, now: Time, mirror: Mirror, edge: usize, queued: u64) -> bool {
        if self.are_edges_out(now) {
            return true;
        }
        let Some(overflow) = self.overflow(now).filter(|_| !mirror.is_first) else { return false };
        let patience = 3.0 * self.line.read_ahead_time().as_secs_f64();
        let is_far_off =
            |link| queued as f64 > patience * self.hoped(now, link) + 2.0 * SHARED_ASK_MIN as f64;
        self.link(edge).is_some_and(is_far_off) && self.has_short_queue(now, mirror.place, overflow)
    }

    /// Takes note that an edge is asked for so many bytes, which it will show only when it is next observed.
    pub fn note_ask(&mut self, edge: usize, bytes: u64) {
        self.link_mut(edge).into_iter().for_each(|link| link.promised += bytes);
    }

    /// Takes note that the mirror is asked for so many bytes.
    pub fn engage_mirror(&mut self, now: Time, place: usize, bytes: u64) {
        let mirroring = &mut self.mirroring;
        mirroring.used_until = now + MIRROR_KEPT_FOR;
        if mirroring.link(place).is_none() {
            mirroring.links.push((Watched::new(place), Traffic::default()));
        }
        let links = mirroring.links.iter_mut().filter(|(link, _)| link.edge == place);
        links.for_each(|(link, _)| link.promised += bytes);
    }

    /// How a mirror is treating its link. One that crawls is late.
    pub fn mirror_condition(&self, now: Time, place: usize, link: &Traffic) -> Condition {
        if self.is_crowded(now) && !self.mirroring.is_first {
            // A launch finds a mirror cold, and full edges fill it slowly. They would be slower still in its place.
            let is_too_long = |time| time >= MIRROR_PATIENCE_IN_A_CROWD;
            return match self.mirroring.crawls_since.get(&place).copied() {
                _ if is_too_long(link.stalled) => Condition::Stalled,
                Some(since) if is_too_long(now - since) => Condition::Late,
                _ => Condition::Fine,
            };
        }
        let patience =
            STALL.max(2 * self.line.slowness()) + SILENCE_ROUND_TRIPS * self.line.round_trip;
        if link.stalled >= patience {
            return Condition::Stalled;
        }
        let measured = self.mirroring.link(place).filter(|link| link.term.time >= TERM);
        let Some(rate) = measured.and_then(Watched::rate) else { return Condition::Fine };
        // Until an edge has been tried, all that is known of the line may be what this mirror has brought.
        let is_suspect = self.mirroring.leads(now)
            && self.mirroring.first_race.is_none_or(|began| now < began + STALL)
            && link.queued as f64 > rate * (2 * patience).as_secs_f64();
        if rate < CRAWL * self.rate_due(now) || is_suspect {
            Condition::Late
        } else {
            Condition::Fine
        }
    }

    /// An edge to ask as well, if the mirror is late. Whichever gets ahead keeps the ask.
    pub fn relieve_mirror(
        &mut self,
        now: Time,
        want: Want,
        place: usize,
        link: &Traffic,
    ) -> Option<usize> {
        match self.mirror_condition(now, place, link) {
            Condition::Late if now >= self.mirroring.next_race => {
                self.mirroring.first_race.get_or_insert(now);
                self.mirroring.next_race = now + MIRROR_RACE_EVERY;
            }
            Condition::Fine | Condition::Late => return None,
            Condition::Stalled | Condition::Silent => {}
        }
        Some(self.pick(now, want, &[]))
    }

    /// Whether several edges in a row have failed to bring content.
    pub fn are_edges_out(&self, now: Time) -> bool {
        let Mirroring { failed, failed_at, .. } = &self.mirroring;
        failed.len() >= self.witnesses_needed() && now < *failed_at + WORD_HELD_FOR
    }

    /// How much further readers are to ask ahead, for what a mirror first has to fetch.
    pub(super) fn mirror_lead(&self) -> usize {
        (2.0 * self.mirroring.lag(self.observed).as_secs_f64() * self.line.ceiling()) as usize
    }

    /// Whether any is known to be full or to have failed.
    pub fn are_edges_wanting(&self, now: Time) -> bool {
        self.is_crowded(now) || !self.mirroring.failed.is_empty()
    }

    /// An edge to ask for a segment that no reader waits for, to see whether edges are still out.
    pub fn sample(&mut self, now: Time, want: Want) -> Option<usize> {
        if !self.are_edges_out(now) || now < self.mirroring.next_sample {
            return None;
        }
        // Rests grow to minutes, and all that time is paid for.
        let is_overdue = now >= self.mirroring.next_sample + SAMPLE_OVERDUE;
        let resting = self.least_rested(now, want, &[]).filter(|_| is_overdue);
        let edge = self.choose(now, want, &[]).or(resting)?;
        self.mirroring.next_sample = now + SAMPLE_EVERY;
        Some(self.engage(now, want, edge))
    }

    /// Whether scouts are needed in a crowd though the line seems full: the mirror fills it, or may.
    pub(super) fn needs_words(&self, now: Time) -> bool {
        self.mirroring.is_in_use(now) || self.lacks_words(now)
    }

    /// Whether a mirror might help, if more edges were heard.
    pub(super) fn lacks_words(&self, now: Time) -> bool {
        self.mirroring.is_offered(now) && self.is_crowded(now) && !self.are_edges_full(now)
    }

    /// Whether an edge that shares the download would bring the next ask sooner.
    fn helps_first_mirror(&mut self, now: Time, want: Want, place: usize) -> bool {
        if !self.mirroring.leads(now) {
            // New connections start slowly.
            self.sharing.keep_calm(now + TRIAL_PAUSE_FIRST);
        }
        let edge = if self.sharing.width > 1 { self.choose(now, want, &[]) } else { None };
        let Some((edge, mirror)) = edge.zip(self.mirroring.link(place)) else { return false };
        let due = |link: &Watched| Some((link.queued() + RUN_BYTES as u64) as f64 / link.rate()?);
        self.link(edge).is_none_or(|link| match due(link).zip(due(mirror)) {
            Some((edge, mirror)) => edge < mirror,
            None => link.queued() < mirror.queued().min(RUN_BYTES as u64),
        })
    }

    /// The bytes a second that a mirror is to bring, if edges are full and leave so much of the line empty.
    fn overflow(&mut self, now: Time) -> Option<f64> {
        let are_wanting = self.serving().next().is_some() && self.serving().all(Watched::is_full);
        if !are_wanting || !self.is_crowded(now) || !self.are_edges_full(now) {
            return None;
        }
        self.probe_line(now);
        // A line that edges fill needs no mirror, whatever they state.
        let brought = if self.mirroring.is_in_use(now) {
            0.0
        } else {
            self.line.rate.max(self.line.steady_rate())
        };
        let is_short = self.offers().max(brought) < OVERFLOW_BELOW * self.line_wanted(now);
        is_short
            .then(|| self.split(now).map_or(self.line_wanted(now) - self.offers(), |it| it.mirror))
    }

    /// What a line has carried in a crowd may be only its share. So it is now and then taken to carry more, for
    /// as long as that turns out true.
    fn probe_line(&mut self, now: Time) {
        let Capacity::Seen(capacity) = self.line.capacity else { return };
        let (until, shown) = self.mirroring.probe;
        // Edges that fill a line which is remembered give no reason to pay for finding out.
        let is_doubtful = self.line.is_new || self.offers() < OVERFLOW_BELOW * capacity;
        let is_due = until == Time::ZERO || now >= until + TRIAL_PAUSE_MAX;
        if is_doubtful && (is_due || capacity >= WIDEN_GAIN * shown) {
            self.mirroring.probe = (now + OVERFLOW_PROBE_TIME, capacity);
        }
    }

    fn line_wanted(&self, now: Time) -> f64 {
        let line = self.line.ceiling();
        if now < self.mirroring.probe.0 {
            (OVERFLOW_PROBE_GAIN * line).max(LINE_GUESS)
        } else {
            line
        }
    }

    /// The bytes a second that a mirror is to bring.
    fn rate_due(&self, now: Time) -> f64 {
        self.split(now).map_or(self.line.ceiling(), |split| split.mirror)
    }

    /// The bytes a second that an edge is asked for beside a mirror. It may have more than the share that it states.
    fn hoped(&self, now: Time, link: &Watched) -> f64 {
        self.expected(now, link).max(EDGE_ROOM * link.rate().unwrap_or(0.0))
    }

    /// A mirror that has to fetch what it is asked for is asked further ahead, so that it fetches side by side.
    fn has_short_queue(&self, now: Time, place: usize, rate: f64) -> bool {
        let queued = self.mirroring.link(place).map_or(0, Watched::queued);
        let time = 2 * self.line.read_ahead_time() + 2 * self.mirroring.lag(now);
        queued as f64 <= rate * time.as_secs_f64()
    }

    /// What the edges that bring content say they have for this player, or have brought if that is more. That they have
    /// brought less shows nothing, since the mirror takes the line from them.
    fn offers(&self) -> f64 {
        self.serving().map(|link| link.offer().max(link.rate().unwrap_or(0.0))).sum()
    }

    pub(super) fn is_wanting(&self, now: Time, link: &Watched) -> bool {
        link.is_full() || self.has_fallen_short(now, link.edge)
    }

    /// Whether enough of the edges that were heard last are wanting.
    fn are_edges_full(&self, now: Time) -> bool {
        let words = self.mirroring.words.iter().filter(|word| now < word.at + WORD_HELD_FOR);
        words.filter(|word| word.is_wanting).count() >= self.witnesses_needed()
    }

    fn witnesses_needed(&self) -> usize {
        self.regions.real_edges().clamp(1, WANTING_EDGES)
    }
}
