//! The links to edges and mirrors. It opens and closes them as [`Choice`] decides, and tells it what they show.

mod learn;
mod memory;
mod mirrors;
mod roster;

use std::fmt::Display;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use ridgeline_proof::{Hash, Label, NameId, Time};
use ridgeline_wire::{Ask, Refusal};
use tokio::sync::Notify;
use tokio::time::timeout;

pub(crate) use self::learn::{Lesson, fetch_members};
pub use self::memory::Memory;
pub(crate) use self::mirrors::Subject;
use self::roster::Roster;
use crate::choice::{Choice, Claim, Condition, Herd, Piece, ReadAhead, Setback, Stripe, Want};
use crate::error::Fault;
use crate::limits::{OBSERVE_EVERY, REMEMBER_EVERY, REVIEW_EVERY};
use crate::link::{Asked, Datagrams, Dialler, EdgeLink, Plan, SpareCount, Throttle, Transport};
use crate::{Config, Error, Report};

/// It costs an edge nothing, and the answer comes with the edge's advice.
pub(crate) const IDLE_QUESTION: Ask = Ask::Demand { name: NameId([0; 32]) };

#[derive(Debug)]
pub(crate) struct Edges {
    state: Mutex<State>,
    news: Arc<Notify>,
}

#[derive(Debug)]
struct State {
    config: Arc<Config>,
    roster: Roster,
    choice: Choice,
    /// One for each edge at most. A link that leaves this list lives on until its asks are dropped.
    links: Vec<Held>,
    mirrors: Vec<mirrors::Known>,
    throttle: Option<Arc<Throttle>>,
    datagrams: Arc<Datagrams>,
    spares: Arc<SpareCount>,
    news: Arc<Notify>,
    observed: Time,
    connections: u64,
    /// When an edge last said "busy" or sent segments.
    attended: Time,
    /// Whether there are measurements to write down, and when that may next be done.
    has_news: bool,
    next_save: Time,
    /// The root of the table of members that the roster reflects.
    members: Option<Hash>,
    /// When the table may next be fetched. `None` if edges are not to be learned.
    next_lesson: Option<Time>,
    trouble: Option<(Time, String)>,
    outage_reported: Option<Time>,
    /// The region that was asked for, while no edge is known in it. One may be learned.
    unknown_region: Option<Label>,
}

#[derive(Debug)]
struct Held {
    link: Arc<EdgeLink>,
    /// The transport that it tries first, until it has opened.
    expected: Option<Transport>,
    /// A scout's question, whose answer comes with the edge's advice, or a sample of content.
    question: Option<Asked>,
}

impl Edges {
    pub fn new(config: Arc<Config>) -> Result<Self, Error> {
        let (mut roster, news) = (Roster::new(&config)?, Arc::<Notify>::default());
        let state = State {
            unknown_region: config.region.clone().filter(|region| roster.region(region).is_none()),
            choice: config.memory.recall(&config, &mut roster),
            roster,
            links: Vec::new(),
            mirrors: Vec::new(),
            throttle: config.line_rate.map(|rate| Arc::new(Throttle::new(rate))),
            datagrams: Arc::new(Datagrams::new(&config)),
            spares: Arc::default(),
            news: news.clone(),
            observed: Time::ZERO,
            connections: 0,
            attended: Time::ZERO,
            has_news: false,
            next_save: Time::now() + REMEMBER_EVERY,
            members: config.members_known(),
            next_lesson: config.learns().then_some(Time::ZERO),
            trouble: None,
            outage_reported: None,
            config,
        };
        Ok(Self { state: Mutex::new(state), news })
    }

    /// The state, with a recent look at the links.
    fn current(&self, now: Time) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        if now >= state.observed + OBSERVE_EVERY {
            state.observe(now);
        }
        state
    }

    /// Takes a region as home, unless another is known to be clearly nearer.
    pub fn hint(&self, region: &Label) {
        self.state.lock().hint(region);
    }

    /// The payload bytes from each edge, and how many links were opened.
    pub fn usage(&self) -> (Vec<(String, u64)>, u64) {
        let state = self.state.lock();
        let tallies = state.roster.tallies().into_iter().chain(state.mirror_tallies());
        (tallies.collect(), state.connections + state.spares.get())
    }

    /// Has the next asks made on new links.
    pub fn forget_links(&self) {
        let state = &mut *self.state.lock();
        for held in std::mem::take(&mut state.links) {
            state.choice.forget_link(held.link.edge);
        }
    }

    /// Adds what each edge has sent to a report.
    pub fn add_to(&self, report: &mut Report) {
        let state = self.state.lock();
        state.roster.add_to(report);
        state.add_mirrors_to(report);
    }

    pub fn read_ahead(&self, now: Time) -> ReadAhead {
        self.current(now).choice.read_ahead()
    }

    /// When an edge last showed that waiting is worth while. It said "busy", or sent segments,
    /// which may have to wait for a bulletin or an earlier run before they can be verified.
    pub fn attended(&self) -> Time {
        self.current(Time::now()).attended
    }

    /// When an edge last said that it cannot serve.
    pub fn outage_reported(&self) -> Option<Time> {
        self.state.lock().outage_reported
    }

    /// The link to ask on. At a first start it waits for the nearest region to answer.
    pub async fn find_link(&self, want: Want) -> Arc<EdgeLink> {
        while self.is_searching(want) {
            let mut news = pin!(self.news.notified());
            news.as_mut().enable();
            self.state.lock().observe(Time::now());
            if self.is_searching(want) {
                let _ = timeout(REVIEW_EVERY, news).await;
            }
        }
        self.link(Time::now(), want, &[])
    }

    fn is_searching(&self, want: Want) -> bool {
        let (now, state) = (Time::now(), &mut *self.state.lock());
        state.survey(now, want);
        state.choice.is_searching(now)
    }

    /// The link to ask on, which may still be opening.
    pub fn link(&self, now: Time, want: Want, avoided: &[usize]) -> Arc<EdgeLink> {
        self.current(now).pick(now, want, avoided)
    }

    /// Another link to ask on as well, if all that are `trying` are late.
    pub fn relieve(
        &self,
        now: Time,
        want: Want,
        trying: &[&Arc<EdgeLink>],
    ) -> Option<Arc<EdgeLink>> {
        let state = &mut *self.current(now);
        let look = |link: &&Arc<EdgeLink>| (link.edge, link.traffic(now));
        let traffic = Vec::from_iter(trying.iter().filter(|it| it.mirror.is_none()).map(look));
        if let Some((place, mirror)) = trying.iter().find(|it| it.mirror.is_some()).map(look) {
            if traffic.is_empty() {
                let edge = state.choice.relieve_mirror(now, want, place, &mirror)?;
                return Some(state.link(now, edge));
            }
            if state.choice.mirror_condition(now, place, &mirror) == Condition::Fine {
                return None;
            }
        }
        let edge = state.choice.relieve(now, want, &traffic)?;
        let (first, late) = traffic[0];
        let is_stalled = state.choice.condition(now, first, &late) == Condition::Stalled;
        state.note(now, first, if is_stalled { Fault::Withheld } else { Fault::Silent });
        let link = state.link(now, edge);
        state.survey(now, want);
        Some(link)
    }

    /// Another link to ask on as well, if a question has `waited` too long on this one.
    pub fn overtake(
        &self,
        now: Time,
        want: Want,
        link: &EdgeLink,
        waited: Duration,
    ) -> Option<Arc<EdgeLink>> {
        let state = &mut *self.current(now);
        let edge = state.choice.overtake(now, want, (link.edge, link.traffic(now)), waited)?;
        Some(state.link(now, edge))
    }

    /// A link on which to test a claim, and how long its answer may take.
    pub fn witness(
        &self,
        now: Time,
        claim: Claim,
        claimant: usize,
        skipped: &[usize],
    ) -> Option<(Arc<EdgeLink>, Duration)> {
        let state = &mut *self.current(now);
        state.drop_ended(now);
        let (edge, wait) = state.choice.witness(now, claim, claimant, skipped)?;
        Some((state.link(now, edge), wait))
    }

    /// Opens a link to a second edge, so that a claim can be tested a round trip sooner.
    pub fn ready_a_witness(&self, now: Time) {
        let state = &mut *self.current(now);
        if let Some(edge) = state.choice.ready_a_witness(now) {
            state.link(now, edge);
        }
    }

    pub fn note_tardy(&self, now: Time, edge: usize) {
        self.state.lock().choice.note_tardy(now, edge);
    }

    pub fn herd(&self, now: Time, stripe: Stripe) -> Herd {
        self.current(now).choice.herd(now, stripe)
    }

    /// Whether the line has room for another edge.
    pub fn has_room(&self, now: Time) -> bool {
        self.current(now).choice.has_room()
    }

    /// A link that would bring the piece much sooner.
    pub fn outrun(&self, now: Time, want: Want, piece: Piece) -> Option<Arc<EdgeLink>> {
        let state = &mut *self.current(now);
        let edge = state.choice.outrun(now, want, piece)?;
        Some(state.link(now, edge))
    }

    pub fn condition(&self, now: Time, link: &EdgeLink) -> Condition {
        let (choice, traffic) = (&self.state.lock().choice, link.traffic(now));
        match link.mirror {
            Some(_) => choice.mirror_condition(now, link.edge, &traffic),
            None => choice.condition(now, link.edge, &traffic),
        }
    }

    pub fn count_twice(&self, segments: u32) {
        self.state.lock().choice.count_twice(segments);
    }

    /// Takes note of a fault, and closes the link if it is of no more use.
    pub fn blame(&self, link: &Arc<EdgeLink>, fault: Fault) {
        self.state.lock().blame(Time::now(), link, fault);
    }

    /// Keeps a fault for the message of a call that times out, and does nothing more about it.
    pub fn note(&self, link: &EdgeLink, fault: Fault) {
        self.state.lock().note(Time::now(), link.edge, fault);
    }

    pub fn trouble_since(&self, since: Time) -> String {
        let state = self.state.lock();
        let trouble = state.trouble.as_ref().filter(|&&(at, _)| at >= since);
        // An edge holds an ask for a bulletin for seconds before it says that none has come.
        let silence = match state.links.iter().any(|it| it.link.traffic(Time::now()).is_greeted) {
            true => {
                "an edge is reached, but this network drops its answers, or it waits for the registry or its parents"
            }
            false => "no edge answered",
        };
        let trouble = trouble.map_or(silence, |(_, text)| text);
        match state.roster.proxies.ignored {
            Some(variable) => format!("{variable} is ignored, as it is no proxy's URL; {trouble}"),
            None => trouble.to_owned(),
        }
    }
}

impl State {
    fn hint(&mut self, region: &Label) {
        let (_, expiry, _) = self.choice.measurements();
        let known = self.roster.region(region);
        self.choice.recall(known, &[], expiry);
        self.unknown_region = if known.is_none() { Some(region.clone()) } else { None };
    }

    fn observe(&mut self, now: Time) {
        self.observed = now;
        self.drop_ended(now);
        let mut traffic = Vec::with_capacity(self.links.len());
        let mut refusals = Vec::new();
        for Held { link, expected, question } in &mut self.links {
            if let Some(asked) = question.take_if(|asked| asked.outcome().is_some())
                && let Some(Err(fault)) = asked.outcome().filter(|_| self.choice.are_edges_out(now))
            {
                refusals.push((link.clone(), fault));
            }
            traffic.push((link.edge, link.traffic(now)));
            self.attended = self.attended.max(link.flowed());
            if let Some(transport) = link.transport()
                && expected.take().is_some_and(|expected| expected != transport)
            {
                self.roster.note_detour(now, transport);
            }
        }
        self.observe_mirrors(now);
        let surplus = self.choice.observe(now, &traffic);
        self.split_line(now);
        refusals.into_iter().for_each(|(link, fault)| self.blame(now, &link, fault));
        self.links.retain(|held| !surplus.contains(&held.link.edge));
        self.send_scouts(now);
        if self.choice.take_news() {
            self.has_news |= self.config.memory.update(&self.choice, &self.roster);
        }
        if self.has_news && now >= self.next_save {
            (self.has_news, self.next_save) = (false, now + REMEMBER_EVERY);
            let memory = self.config.memory.clone();
            tokio::task::spawn_blocking(move || memory.save());
        }
    }

    fn drop_ended(&mut self, now: Time) {
        let ended = |held: &Held| Some((held.link.clone(), held.link.ended()?));
        while let Some((link, (fault, was_needed))) = self.links.iter().find_map(ended) {
            if was_needed {
                self.blame(now, &link, fault);
            }
            self.drop_link(&link);
        }
    }

    fn drop_link(&mut self, link: &Arc<EdgeLink>) {
        if let Some(place) = self.links.iter().position(|held| Arc::ptr_eq(&held.link, link)) {
            self.links.swap_remove(place);
            self.choice.forget_link(link.edge);
        }
    }

    fn survey(&mut self, now: Time, want: Want) {
        for edge in self.choice.survey(now, want) {
            self.link(now, edge);
        }
    }

    fn send_scouts(&mut self, now: Time) {
        while let Some(edge) = self.choice.scout(now) {
            self.question(now, edge, |link| link.ask(IDLE_QUESTION));
        }
    }

    /// Makes an ask that no call waits for.
    fn question(&mut self, now: Time, edge: usize, ask: impl FnOnce(&Arc<EdgeLink>) -> Asked) {
        let question = ask(&self.link(now, edge));
        let held = self.links.iter_mut().find(|held| held.link.edge == edge);
        held.expect("it was just opened").question = Some(question);
    }

    fn pick(&mut self, now: Time, want: Want, avoided: &[usize]) -> Arc<EdgeLink> {
        self.drop_ended(now);
        self.survey(now, want);
        let edge = self.choice.pick(now, want, avoided);
        self.link(now, edge)
    }

    fn link(&mut self, now: Time, edge: usize) -> Arc<EdgeLink> {
        if let Some(held) = self.links.iter().find(|held| held.link.edge == edge) {
            return held.link.clone();
        }
        tracing::debug!(edge = self.roster.name(edge), "connecting");
        let ways = self.roster.ways(now, edge);
        let expected = ways.first().map(|way| way.transport);
        let plan = Plan {
            edge,
            pause: self.choice.redial_pause(now, edge),
            datagram_ports: self.roster.datagram_ports(edge),
            datagrams_after: self.roster.datagrams_after(edge),
            ways,
            datagrams: self.datagrams.clone(),
            dialler: Dialler {
                source: self.config.source,
                round_trip: self.choice.round_trip(edge),
                // A connection has fallen silent, as on a path that drops large packets.
                is_narrow: self.spares.get() > 0,
            },
            spares: Some(self.spares.clone()),
            throttle: self.throttle.clone(),
            tally: self.roster.tally(edge),
            news: self.news.clone(),
        };
        let link = Arc::new(EdgeLink::open(&self.config, plan));
        crate::ticket::prove_soon(&link);
        self.links.push(Held { link: link.clone(), expected, question: None });
        self.connections += 1;
        link
    }

    fn blame(&mut self, now: Time, link: &Arc<EdgeLink>, fault: Fault) {
        if link.mirror.is_some() {
            return self.leave_mirror(now, link, fault);
        }
        if let Fault::Refused(Refusal::Unavailable) | Fault::TurnedAway(Refusal::Unavailable) =
            fault
        {
            self.outage_reported = Some(now);
        }
        let setback = match fault {
            Fault::Left => return,
            _ if fault.is_busy() => Setback::Busy(link.traffic(now).advice.wait()),
            Fault::Refused(_) | Fault::Withheld | Fault::Slow | Fault::Superseded => {
                Setback::Unhelpful
            }
            Fault::TurnedAway(_) | Fault::Closed | Fault::Broken(_) | Fault::Silent => {
                Setback::Failed
            }
            Fault::Lied(_) => Setback::Lied,
        };
        match link.obstacle() {
            Some(obstacle) => self.note(now, link.edge, obstacle),
            None => self.note(now, link.edge, fault),
        }
        if fault.is_busy() {
            self.attended = now;
        }
        if !matches!(fault, Fault::Refused(_) | Fault::Withheld | Fault::Slow | Fault::Superseded) {
            self.drop_link(link);
            if !link.close() {
                return;
            }
            if link.transport().is_some() && !matches!(fault, Fault::TurnedAway(_)) {
                self.roster.note_death(link.edge, fault);
            }
        }
        self.choice.blame(now, link.edge, setback);
    }

    fn note(&mut self, now: Time, edge: usize, what: impl Display) {
        let text = format!("{}: {what}", self.roster.name(edge));
        tracing::debug!("{text}");
        self.trouble = Some((now, text));
    }
}

/// A short process ends before any write is due.
impl Drop for State {
    fn drop(&mut self) {
        tracing::debug!(
            connections = self.connections,
            "content came from {:?}",
            self.roster.tallies()
        );
        let now = Time::now();
        let traffic = self.links.iter().map(|held| (held.link.edge, held.link.traffic(now)));
        self.choice.observe(now, &Vec::from_iter(traffic));
        if self.config.memory.update(&self.choice, &self.roster) || self.has_news {
            self.config.memory.save();
        }
    }
}
