//! The rounds of one [`Scope`]: when to start one, and whom to ask.

use std::collections::VecDeque;
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use ridgeline_proof::{Attestation, Budget, Hash, Nonce, NonceTree, Role, Tables, Time};
use ridgeline_wire::follow::RoundRequest;

use crate::limits::{
    EDGE_ROUND_INTERVAL, EDGE_ROUND_LATE, FLIGHT_TIME_MAX, FLIGHTS_MAX, HOMING_INTERVAL,
    LOCAL_HOMING_INTERVAL, LOCAL_ROUND_INTERVAL, LOCAL_ROUNDS_PER_SECOND_MAX,
    NONCES_PER_SECOND_MAX, ROUND_FAR, ROUND_INTERVAL, ROUND_LATE, ROUND_LATE_MAX,
    ROUNDS_PER_SECOND_MAX, URGENT_ROUND_LATE_MIN, path_steps_max,
};
use crate::parents::Route;
use crate::{Action, Attempt, Finished, Scope, View};

/// How a node spaces its rounds, and what it takes from them.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// From one start to the next when nobody is waiting.
    interval: Duration,
    /// After this a round that nobody waits for also goes to the next parent.
    late: Duration,
    per_second_max: u32,
    /// How often a preferred parent is tried again.
    homing: Duration,
    pub(crate) path_steps_max: usize,
}

impl Pace {
    /// The same node's pace for local rounds.
    pub(crate) fn local(self) -> Self {
        Self {
            interval: LOCAL_ROUND_INTERVAL,
            late: ROUND_LATE,
            per_second_max: LOCAL_ROUNDS_PER_SECOND_MAX,
            homing: LOCAL_HOMING_INTERVAL,
            ..self
        }
    }

    /// The registry answers at once, so its children set the beat. A core holds an edge's nonce
    /// for its own next round, so an edge asks sooner and is in every one of them.
    pub fn of(role: Role) -> Self {
        let (interval, late) = match role {
            Role::Edge => (EDGE_ROUND_INTERVAL, EDGE_ROUND_LATE),
            _ => (ROUND_INTERVAL, ROUND_LATE),
        };
        Self {
            interval,
            late,
            per_second_max: ROUNDS_PER_SECOND_MAX,
            homing: HOMING_INTERVAL,
            path_steps_max: path_steps_max(role),
        }
    }
}

#[derive(Debug)]
struct Flight<W> {
    round: u64,
    nonce: Nonce,
    tree: NonceTree,
    waiters: Vec<W>,
    urgent: bool,
    /// Parents that have yet to reply.
    asked: Vec<Asked>,
    /// Parents that gave no bulletin. They are asked again only once all others have been.
    failed: Vec<SocketAddr>,
    ask_at: Time,
}

#[derive(Debug)]
pub(crate) struct Asked {
    parent: SocketAddr,
    /// The tables that it was told we have.
    pub base: Tables,
    at: Time,
    hurried: bool,
}

#[derive(Debug)]
pub(crate) struct Lane<W> {
    scope: Scope,
    pace: Pace,
    secret: [u8; 32],
    route: Route,
    budget: Budget,
    started: u64,
    /// When to start a round that nobody waits for. A lane that was never hurried starts none.
    due: Option<Time>,
    /// The last round's nonces have had their time by then.
    rested: Time,
    homing_at: Time,
    /// How often a preferred parent has been tried again.
    homings: usize,
    /// How long the last parent that was told to hurry took.
    latency: Duration,
    /// How long the last one took that was not.
    idle_latency: Duration,
    /// Whether the last bulletin was an origin's. Launchers of version 0.3 take none of those.
    lacks_replica: bool,
    /// A parent nearby that needs no replica. It is also asked for a round that is late and waited for,
    /// since the next in the route may be an ocean away, with no link open.
    shortcut: Option<SocketAddr>,
    /// Whether the next round is late already.
    is_overdue: bool,
    urgent: bool,
    nonces: Vec<Hash>,
    waiters: Vec<W>,
    flights: Vec<Flight<W>>,
    actions: VecDeque<Action<W>>,
}

impl<W> Lane<W> {
    pub fn new(scope: Scope, pace: Pace, secret: [u8; 32]) -> Self {
        Self {
            scope,
            pace,
            secret,
            route: Route::default(),
            budget: Budget::new(pace.per_second_max, FLIGHTS_MAX as u32 / 2),
            started: 0,
            due: None,
            rested: Time::ZERO,
            homing_at: Time::ZERO,
            homings: 0,
            latency: Duration::ZERO,
            idle_latency: Duration::ZERO,
            lacks_replica: false,
            shortcut: None,
            is_overdue: false,
            urgent: false,
            nonces: Vec::new(),
            waiters: Vec::new(),
            flights: Vec::new(),
            actions: VecDeque::new(),
        }
    }

    pub fn set_parents(&mut self, parents: &[SocketAddr]) {
        if parents != self.route.parents() {
            self.route.set_parents(parents.to_vec());
            (self.homing_at, self.homings) = (Time::ZERO, 0);
        }
    }

    pub fn set_shortcut(&mut self, parent: Option<SocketAddr>) {
        self.shortcut = parent;
    }

    pub fn note_overdue(&mut self) {
        self.is_overdue = true;
    }

    /// Whether its rounds cross a long path.
    pub fn is_far(&self) -> bool {
        self.latency.max(self.idle_latency) > ROUND_FAR
    }

    pub fn route(&self) -> &Route {
        &self.route
    }

    pub fn waiting(&self) -> usize {
        self.nonces.len()
    }

    pub fn join(&mut self, nonce: Hash, waiter: W) {
        self.nonces.push(nonce);
        self.waiters.push(waiter);
    }

    pub fn hurry(&mut self) -> bool {
        !mem::replace(&mut self.urgent, true)
    }

    /// The request of an attempt that has had its reply, unless its round is over. Call
    /// [`Lane::failed`] or [`Lane::answered`] next.
    pub fn take(&mut self, attempt: Attempt) -> Option<Asked> {
        let at = self.flight_of(attempt)?;
        let asked = &mut self.flights[at].asked;
        let index = asked.iter().position(|asked| asked.parent == attempt.parent)?;
        Some(asked.swap_remove(index))
    }

    pub fn failed(&mut self, now: Time, attempt: Attempt, leader: Option<SocketAddr>) {
        let Some(at) = self.flight_of(attempt) else { return };
        let (pause, flight) = (self.route.failed(attempt.parent, leader), &mut self.flights[at]);
        flight.failed.push(attempt.parent);
        if self.route.current().is_some_and(|next| !flight.has_asked(next)) {
            flight.ask_at = flight.ask_at.min(now + pause);
        }
    }

    pub fn answered(
        &mut self,
        now: Time,
        attempt: Attempt,
        asked: &Asked,
        outcome: (Attestation, View),
    ) {
        let Some(at) = self.flight_of(attempt) else { return };
        self.route.answered(attempt.parent);
        self.lacks_replica = !outcome.0.is_by_replica();
        if self.lacks_replica {
            self.homing_at = self.homing_at.min(now + LOCAL_HOMING_INTERVAL);
        }
        match asked.hurried {
            true => self.latency = now - asked.at,
            false => self.idle_latency = now - asked.at,
        }
        self.finish(at, Some(outcome));
    }

    /// Whether a true reply from this parent should win it the next rounds, even if it comes too late.
    pub fn is_way_home(&self, parent: SocketAddr) -> bool {
        self.lacks_replica && self.route.preferred().contains(&parent)
    }

    pub fn go_home(&mut self, parent: SocketAddr) {
        self.route.answered(parent);
    }

    /// `base` is the tables to tell a parent of.
    pub fn poll_action(&mut self, now: Time, base: &Tables) -> Option<Action<W>> {
        while let Some(at) = self.flights.iter().position(|flight| now >= flight.deadline()) {
            self.finish(at, None);
        }
        if self.start_at(now).is_some_and(|at| now >= at) {
            self.start(now, base);
        }
        for at in 0..self.flights.len() {
            if now >= self.flights[at].ask_at {
                self.ask_next(now, at, base);
                self.ask_shortcut(now, at, base);
            }
        }
        self.actions.pop_front()
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        let flights = self.flights.iter().map(|flight| flight.ask_at.min(flight.deadline()));
        flights.chain(self.start_at(now)).min()
    }

    fn flight_of(&self, attempt: Attempt) -> Option<usize> {
        self.flights.iter().position(|flight| flight.round == attempt.round)
    }

    fn start_at(&self, now: Time) -> Option<Time> {
        let wanted = match self.flights.last() {
            _ if self.flights.len() >= FLIGHTS_MAX => return None,
            _ if self.urgent => now,
            None => self.due?,
            Some(last) if self.idle_latency > ROUND_LATE => last.nonce.drawn + ROUND_INTERVAL,
            Some(_) => return None,
        };
        Some(wanted.max(now + self.budget.wait(now)).max(self.rested))
    }

    fn start(&mut self, now: Time, base: &Tables) {
        self.budget.take(now);
        (self.started, self.due) = (self.started + 1, Some(now + self.pace.interval));
        self.rested = now + Duration::from_secs(self.nonces.len() as u64) / NONCES_PER_SECOND_MAX;
        // Our own nonce makes the root unguessable, whatever the children sent.
        let own = [&self.secret[..], &[self.scope as u8], &self.started.to_be_bytes()];
        self.nonces.push(Hash::of(&own.concat()));
        let tree = NonceTree::new(mem::take(&mut self.nonces));
        self.flights.push(Flight {
            round: self.started,
            nonce: Nonce { value: tree.root(), drawn: now },
            tree,
            waiters: mem::take(&mut self.waiters),
            urgent: mem::take(&mut self.urgent),
            asked: Vec::new(),
            failed: Vec::new(),
            ask_at: now,
        });
        let at = self.flights.len() - 1;
        self.ask_next(now, at, base);
        if mem::take(&mut self.is_overdue) {
            self.ask_shortcut(now, at, base);
        }
        // A node drifts back to the parents that it prefers, so that the load stays spread and
        // near. One of them races the current one, so trying it delays nothing.
        let preferred = self.route.preferred();
        if now >= self.homing_at && !preferred.is_empty() {
            let home = preferred[self.homings % preferred.len()];
            (self.homing_at, self.homings) = (now + self.pace.homing, self.homings + 1);
            self.ask(now, at, home, base);
        }
    }

    fn ask_next(&mut self, now: Time, at: usize, base: &Tables) {
        let flight = &mut self.flights[at];
        let late = match flight.is_pressing() {
            true if self.shortcut.is_some() => URGENT_ROUND_LATE_MIN.max(self.latency * 3 / 2),
            true => URGENT_ROUND_LATE_MIN.max(2 * self.latency),
            false => self.pace.late.max(self.idle_latency * 3 / 2),
        };
        flight.ask_at = now + late.min(ROUND_LATE_MAX);
        let idle = self.route.in_order().filter(|&parent| !flight.has_asked(parent));
        let next =
            idle.min_by_key(|parent| flight.failed.iter().filter(|it| *it == parent).count());
        if let Some(parent) = next {
            self.ask(now, at, parent, base);
        }
    }

    fn ask_shortcut(&mut self, now: Time, at: usize, base: &Tables) {
        let flight = &self.flights[at];
        if let Some(parent) = self.shortcut
            && flight.urgent
            && !flight.has_asked(parent)
            && !flight.failed.contains(&parent)
        {
            self.ask(now, at, parent, base);
        }
    }

    fn ask(&mut self, now: Time, at: usize, parent: SocketAddr, base: &Tables) {
        let urgent = self.flights[at].is_pressing();
        let Flight { round, nonce, asked, .. } = &mut self.flights[at];
        let request = RoundRequest { nonce: nonce.value, have: base.head(), urgent };
        asked.push(Asked { parent, base: base.clone(), at: now, hurried: urgent });
        let attempt = Attempt { round: *round, nonce: *nonce, parent, scope: self.scope };
        self.actions.push_back(Action::Send(attempt, request));
    }

    fn finish(&mut self, at: usize, outcome: Option<(Attestation, View)>) {
        let Flight { waiters, tree, asked, .. } = self.flights.remove(at);
        if outcome.is_none() {
            for Asked { parent, .. } in asked {
                self.route.failed(parent, None);
            }
        }
        self.actions.push_back(Action::Finish(Finished { waiters, tree, outcome }));
    }
}

impl<W> Flight<W> {
    /// A round that is already late should not also wait for the next parent's beat.
    fn is_pressing(&self) -> bool {
        self.urgent || !self.asked.is_empty()
    }

    fn has_asked(&self, parent: SocketAddr) -> bool {
        self.asked.iter().any(|asked| asked.parent == parent)
    }

    fn deadline(&self) -> Time {
        self.nonce.drawn + FLIGHT_TIME_MAX
    }
}
