//! Rounds, with no sockets or clocks: when to start one, whom to ask, and what to believe.

use std::collections::VecDeque;
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use ridgeline_proof::{Attestation, Budget, Hash, Nonce, NonceTree, Role, Tables, Time};
use ridgeline_wire::follow::{Round, RoundReply, RoundRequest};

use crate::limits::{
    EDGE_ROUND_INTERVAL, EDGE_ROUND_LATE, FLIGHT_TIME_MAX, FLIGHTS_MAX, HOMING_INTERVAL,
    ROUND_INTERVAL, ROUND_LATE, ROUND_LATE_MAX, ROUNDS_PER_SECOND_MAX, SLOW_ROUND_INTERVAL, URGENT_ROUND_LATE_MIN,
};
use crate::parents::{Route, leader_address};
use crate::{Lease, View};

/// How a node spaces its rounds.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// From one start to the next when nobody is waiting.
    interval: Duration,
    /// After this a round that nobody waits for also goes to the next parent.
    late: Duration,
}

impl Pace {
    /// The registry answers at once, so its children set the beat. A core holds an edge's nonce
    /// for its own next round, so an edge asks sooner and is in every one of them.
    pub fn of(role: Role) -> Self {
        match role {
            Role::Edge => Self { interval: EDGE_ROUND_INTERVAL, late: EDGE_ROUND_LATE },
            _ => Self { interval: ROUND_INTERVAL, late: ROUND_LATE },
        }
    }
}

/// One request of one round to one parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    round: u64,
    /// The parent.
    pub parent: SocketAddr,
}

/// Why an [`Attempt`] gave no bulletin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum Failure {
    /// The link failed or timed out.
    Unreachable,
    /// The parent is not the leader, or has no bulletin itself.
    Elsewhere,
    /// The bulletin is replayed or forged.
    BadBulletin,
    /// The table changes do not lead to the bulletin's tables.
    BadTables,
    /// The bulletin is from an earlier era, or from an expelled replica.
    FormerRegistry,
    /// The bulletin is from a second registry that was founded under the same root key.
    OtherFounding,
    /// The bulletin lacks something that an earlier one had.
    WentBack,
}

/// What the driver must do.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "there are a few each second")]
pub enum Action<W> {
    /// Send the request, and report the outcome to [`Rounds::handle_reply`].
    Send(Attempt, RoundRequest),
    /// Answer those who joined a round.
    Finish(Finished<W>),
}

/// A round that has ended.
#[derive(Debug)]
pub struct Finished<W> {
    waiters: Vec<W>,
    tree: NonceTree,
    outcome: Option<(Attestation, View)>,
}

impl<W> Finished<W> {
    /// This round's own state, which may be older than the lease's. `None` if it was given up.
    pub fn view(&self) -> Option<&View> {
        self.outcome.as_ref().map(|outcome| &outcome.1)
    }

    /// Gives each waiter the attestation of its nonce and that bulletin's tables, or `None`.
    pub fn answer(self, mut answer: impl FnMut(W, Option<(Attestation, &Tables)>)) {
        for (index, waiter) in self.waiters.into_iter().enumerate() {
            let outcome = self.outcome.as_ref();
            answer(
                waiter,
                outcome.map(|(root, view)| (self.tree.attest(index, root), &view.tables)),
            );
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
struct Asked {
    parent: SocketAddr,
    /// The tables that it was told we have.
    base: Tables,
    at: Time,
    hurried: bool,
}

/// One node's rounds. `W` stands for whoever waits for a nonce's attestation.
///
/// After any call, drain [`Rounds::poll_action`], and call it again at [`Rounds::wake_at`].
#[derive(Debug)]
pub struct Rounds<W> {
    /// What the rounds have established.
    pub lease: Lease,
    pace: Pace,
    secret: [u8; 32],
    route: Route,
    budget: Budget,
    started: u64,
    due: Time,
    homing_at: Time,
    /// How often a preferred parent has been tried again.
    homings: usize,
    /// How long the last parent that was told to hurry took.
    latency: Duration,
    /// How long the last one took that was not.
    idle_latency: Duration,
    /// Our tables may be from before a restore, so ask for whole ones.
    resync: bool,
    urgent: bool,
    nonces: Vec<Hash>,
    waiters: Vec<W>,
    flights: Vec<Flight<W>>,
    actions: VecDeque<Action<W>>,
}

impl<W> Rounds<W> {
    /// Nonces are derived from `secret`, which must be unguessable and never used again.
    pub fn new(lease: Lease, pace: Pace, secret: [u8; 32]) -> Self {
        Self {
            lease,
            pace,
            secret,
            route: Route::default(),
            budget: Budget::new(ROUNDS_PER_SECOND_MAX, FLIGHTS_MAX as u32),
            started: 0,
            due: Time::ZERO,
            homing_at: Time::ZERO,
            homings: 0,
            latency: Duration::ZERO,
            idle_latency: Duration::ZERO,
            resync: false,
            urgent: true,
            nonces: Vec::new(),
            waiters: Vec::new(),
            flights: Vec::new(),
            actions: VecDeque::new(),
        }
    }

    /// Whom to ask, best first.
    pub fn set_parents(&mut self, parents: Vec<SocketAddr>) {
        if parents != self.route.parents() {
            self.route.set_parents(parents);
            (self.homing_at, self.homings) = (Time::ZERO, 0);
        }
    }

    pub(crate) fn route(&self) -> &Route {
        &self.route
    }

    /// How many nonces wait for the next round.
    pub fn waiting(&self) -> usize {
        self.nonces.len()
    }

    /// Puts a child's or player's nonce in the next round.
    pub fn join(&mut self, nonce: Hash, waiter: W) {
        self.nonces.push(nonce);
        self.waiters.push(waiter);
    }

    /// Starts the next round as soon as the rate allows. Returns whether that is news.
    pub fn hurry(&mut self) -> bool {
        !mem::replace(&mut self.urgent, true)
    }

    /// Takes a parent's reply, or `None` if the link failed.
    pub fn handle_reply(
        &mut self,
        now: Time,
        attempt: Attempt,
        reply: Option<RoundReply>,
    ) -> Result<(), Failure> {
        let Some((at, Asked { base, at: asked, hurried, .. })) = self.take_attempt(attempt) else {
            return Ok(());
        };
        let (outcome, leader) = match reply {
            Some(Ok(round)) => (self.accept(now, self.flights[at].nonce, &base, round), None),
            Some(Err(elsewhere)) => (Err(Failure::Elsewhere), elsewhere.leader),
            None => (Err(Failure::Unreachable), None),
        };
        let outcome = outcome.inspect_err(|_| {
            let pause = self.route.failed(attempt.parent, leader_address(&self.tables(), leader));
            let flight = &mut self.flights[at];
            flight.failed.push(attempt.parent);
            if self.route.current().is_some_and(|next| !flight.has_asked(next)) {
                flight.ask_at = flight.ask_at.min(now + pause);
            }
        })?;
        self.route.answered(attempt.parent);
        match hurried {
            true => self.latency = now - asked,
            false => self.idle_latency = now - asked,
        }
        self.finish(at, Some(outcome));
        Ok(())
    }

    /// The next thing to do.
    pub fn poll_action(&mut self, now: Time) -> Option<Action<W>> {
        while let Some(at) = self.flights.iter().position(|flight| now >= flight.deadline()) {
            self.finish(at, None);
        }
        if self.start_at(now).is_some_and(|at| now >= at) {
            self.start(now);
        }
        for at in 0..self.flights.len() {
            if now >= self.flights[at].ask_at {
                self.ask_next(now, at);
            }
        }
        self.actions.pop_front()
    }

    /// When to poll again if nothing else happens.
    pub fn wake_at(&self, now: Time) -> Time {
        let flights = self.flights.iter().map(|flight| flight.ask_at.min(flight.deadline()));
        flights.chain(self.start_at(now)).min().expect("a round is under way or due")
    }

    fn start_at(&self, now: Time) -> Option<Time> {
        let allowed = now + self.budget.wait(now);
        match self.flights.len() {
            FLIGHTS_MAX.. => None,
            _ if self.urgent => Some(allowed),
            0 => Some(allowed.max(self.due)),
            _ if self.idle_latency > SLOW_ROUND_INTERVAL => {
                self.flights.last().map(|last| allowed.max(last.nonce.drawn + SLOW_ROUND_INTERVAL))
            }
            _ => None,
        }
    }

    fn start(&mut self, now: Time) {
        self.budget.take(now);
        (self.started, self.due) = (self.started + 1, now + self.pace.interval);
        // Our own nonce makes the root unguessable, whatever the children sent.
        self.nonces.push(Hash::of(&[&self.secret[..], &self.started.to_be_bytes()].concat()));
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
        self.ask_next(now, at);
        // A node drifts back to the parents that it prefers, so that the load stays spread and
        // near. One of them races the current one, so trying it delays nothing.
        let preferred = self.route.preferred();
        if now >= self.homing_at && !preferred.is_empty() {
            let home = preferred[self.homings % preferred.len()];
            (self.homing_at, self.homings) = (now + HOMING_INTERVAL, self.homings + 1);
            self.ask(now, at, home);
        }
    }

    fn ask_next(&mut self, now: Time, at: usize) {
        let flight = &mut self.flights[at];
        let late = match flight.is_pressing() {
            true => URGENT_ROUND_LATE_MIN.max(2 * self.latency),
            false => self.pace.late.max(self.idle_latency * 3 / 2),
        };
        flight.ask_at = now + late.min(ROUND_LATE_MAX);
        let idle = self.route.in_order().filter(|&parent| !flight.has_asked(parent));
        let next =
            idle.min_by_key(|parent| flight.failed.iter().filter(|it| *it == parent).count());
        if let Some(parent) = next {
            self.ask(now, at, parent);
        }
    }

    fn ask(&mut self, now: Time, at: usize, parent: SocketAddr) {
        let base = if self.resync { Tables::default() } else { self.tables() };
        let urgent = self.flights[at].is_pressing();
        let Flight { round, nonce, asked, .. } = &mut self.flights[at];
        let request = RoundRequest { nonce: nonce.value, have: base.head(), urgent };
        asked.push(Asked { parent, base, at: now, hurried: urgent });
        self.actions.push_back(Action::Send(Attempt { round: *round, parent }, request));
    }

    fn take_attempt(&mut self, attempt: Attempt) -> Option<(usize, Asked)> {
        let at = self.flights.iter().position(|flight| flight.round == attempt.round)?;
        let asked = &mut self.flights[at].asked;
        let index = asked.iter().position(|asked| asked.parent == attempt.parent)?;
        Some((at, asked.swap_remove(index)))
    }

    fn accept(
        &mut self,
        now: Time,
        nonce: Nonce,
        base: &Tables,
        Round { attestation, changes }: Round,
    ) -> Result<(Attestation, View), Failure> {
        let confirmed = attestation.check(self.lease.anchor(), &nonce);
        let confirmed = confirmed.map_err(|_| Failure::BadBulletin)?;
        let bulletin = *confirmed.bulletin();
        // A bulletin gives no lease without its tables: a parent could be hiding a revocation.
        let tables = base.apply(changes, &bulletin.tables);
        self.resync = tables.is_err();
        let tables = tables.map_err(|_| Failure::BadTables)?;
        self.lease.install(now, &confirmed, &tables)?;
        Ok((attestation, View { tables, bulletin, drawn: nonce.drawn }))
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

    fn tables(&self) -> Tables {
        self.lease.view().map(|view| view.tables.clone()).unwrap_or_default()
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
