//! Fetching runs from parents, as a state machine with no sockets or clocks.
//!
//! A fetch has no deadline. It moves to another parent when its own fails, forges or refuses, or
//! when another has shown that it is faster. So overload makes queues longer and adds no work.
//!
//! A driver keeps one connection for each parent, and:
//!
//! 1. feeds in [`Fetcher::set_tables`], [`Fetcher::fetch`] and [`Fetcher::handle_timeout`];
//! 2. writes [`Fetcher::output`], reads through [`Fetcher::receive`], and reports a
//!    connection's start and end with [`Fetcher::handle_opened`] and [`Fetcher::handle_closed`];
//! 3. carries out what [`Fetcher::poll_event`] gives.
//!
//! The same inputs give the same outputs in the same order.

mod backlog;
mod parents;
mod patience;
mod receive;
mod stalls;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ridgeline_proof::{BoundFile, Member, Tables, Time};
use ridgeline_wire::frame::{ASKS_OPEN_MAX, Request};
use ridgeline_wire::{Ask, BindingTag, Refusal, Span};
use smallvec::SmallVec;

use self::backlog::Backlog;
pub use self::parents::ParentId;
use self::parents::{Parent, Parents};
pub use self::patience::Patience;
use crate::limits::{ATTEMPTS_MAX, BACKLOG_TIME_MAX, RECEIVE_BUFFER_BYTES};
use crate::{Claim, Metrics, RunRoots};

/// Something for the driver to do.
pub enum Event {
    /// This parent has [`Fetcher::output`] where it had none.
    Output(ParentId),
    /// A parent has sent all that it was asked for. If the claim [is in place](Claim::is_in_place),
    /// that was only the proof, and the payloads have yet to be checked.
    Fetched(Claim, RunRoots),
}

/// A claim that is with a parent.
struct Fetch {
    claim: Claim,
    roots: RunRoots,
    /// Parents that will not be asked again, unless it is stuck at the last one.
    tried: SmallVec<[ParentId; 2]>,
    attempts: u32,
    asked_at: Time,
    /// The current parent's proof has verified.
    proven: bool,
    /// A parent has another binding of the name, so one of the two is behind.
    is_disputed: bool,
}

/// An ask for a proof alone, which shows cheaply whether a parent answers.
struct Probe {
    file: Arc<BoundFile>,
    number: u32,
    roots: RunRoots,
    asked_at: Time,
    /// The parent and the ask that it races.
    rival: Option<(ParentId, u32)>,
}

enum Asked {
    Fetch(Fetch),
    Probe(Probe),
}

/// One worker's fetches, and what it knows of its parents.
pub struct Fetcher {
    me: Member,
    parents: Parents,
    last_id: u32,
    events: VecDeque<Event>,
    backlog: Backlog,
    /// For frames, and for payloads that cannot be read straight into their runs.
    buffer: Vec<u8>,
    metrics: Metrics,
}

impl Fetcher {
    /// A machine for the node `me`, with no parents yet.
    pub fn new(me: Member, metrics: Metrics) -> Self {
        Self {
            me,
            parents: Parents::default(),
            last_id: 0,
            events: VecDeque::new(),
            backlog: Backlog::default(),
            buffer: vec![0; RECEIVE_BUFFER_BYTES],
            metrics,
        }
    }

    /// Takes the parents from the latest tables, and says whether they may have changed.
    pub fn set_tables(&mut self, now: Time, tables: &Tables) -> bool {
        let changed = self.parents.update(&self.me, tables);
        for at in (0..self.parents.all.len()).filter(|_| changed) {
            if !self.parents.all[at].current {
                self.move_all(now, ParentId(at), true);
            }
        }
        changed
    }

    /// The current parents, each with whether it is one of this node's own region.
    pub fn parents(&self) -> impl Iterator<Item = (ParentId, &Member, bool)> {
        let current = self.parents.all.iter().enumerate().filter(|(_, parent)| parent.current);
        current.map(|(at, parent)| (ParentId(at), &parent.member, !parent.foreign))
    }

    /// The parent's record, unless it has been expelled or has moved.
    pub fn member(&self, id: ParentId) -> Option<&Member> {
        Some(&self.parents.all[id.0]).filter(|parent| parent.current).map(|parent| &parent.member)
    }

    /// Whether the last connection to the parent worked.
    pub fn is_reachable(&self, id: ParentId) -> bool {
        self.parents.all[id.0].reachable
    }

    /// How many origin groups that are in use have no reachable origin. All cores count as one group.
    pub fn lost_groups(&self) -> usize {
        let current = || self.parents.all.iter().filter(|parent| parent.current);
        let lost = current().filter(|parent| !parent.reachable);
        let mut groups: BTreeSet<_> = lost.map(|parent| &parent.member.group).collect();
        for parent in current().filter(|parent| parent.reachable) {
            groups.remove(&parent.member.group);
        }
        groups.retain(|group| group.as_ref().is_none_or(|group| self.parents.uses_group(group)));
        groups.len()
    }

    /// Since when the parent has owed an answer and sent nothing at all.
    pub fn silent_since(&self, id: ParentId) -> Option<Time> {
        let parent = &self.parents.all[id.0];
        (!parent.asked.is_empty()).then_some(parent.heard_at)
    }

    /// Whether the parent has been quiet for so long that its connection, which opened at `opened`,
    /// must be closed. It owes a greeting, the answers to open asks, and heartbeats.
    pub fn is_overdue(&self, now: Time, id: ParentId, opened: Time) -> bool {
        let parent = &self.parents.all[id.0];
        let has_begun = !parent.asked.is_empty() || parent.incoming.was_admitted();
        let since = if has_begun { parent.heard_at } else { opened };
        now - since > parent.patience.before_closing()
    }

    /// Whether [`Fetcher::handle_timeout`] has anything to watch.
    pub fn is_busy(&self) -> bool {
        self.parents.all.iter().any(|parent| !parent.asked.is_empty())
    }

    /// Whether a new fetch would wait so long that a download had better not begin here.
    pub fn is_overloaded(&self) -> bool {
        self.backlog() > BACKLOG_TIME_MAX
    }

    /// How long a new fetch would wait behind the others. Zero unless a queue stands.
    pub fn backlog(&self) -> Duration {
        self.backlog.time()
    }

    /// Has `claim` filled by a parent, or fails it: as `Stale` if the name seems to have been bound
    /// again.
    pub fn fetch(&mut self, now: Time, claim: Claim, roots: RunRoots) {
        self.backlog.add(claim.bytes_left());
        let fetch = Fetch {
            claim,
            roots,
            tried: SmallVec::new(),
            attempts: 0,
            asked_at: now,
            proven: false,
            is_disputed: false,
        };
        self.route(now, fetch);
    }

    /// The requests to write to a parent. The driver drains what it has written.
    pub fn output(&mut self, id: ParentId) -> &mut Vec<u8> {
        &mut self.parents.all[id.0].output
    }

    /// How long to wait for the parent.
    pub fn patience(&self, id: ParentId) -> Patience {
        self.parents.all[id.0].patience
    }

    /// A connection has opened, and its handshake measured this round trip.
    pub fn handle_opened(&mut self, id: ParentId, round_trip: Duration) {
        self.parent(id).patience = Patience::new(round_trip);
    }

    /// The connection has ended, or could not be made. The next one starts afresh.
    pub fn handle_closed(&mut self, now: Time, id: ParentId) {
        let was_overdue = self.is_overdue(now, id, now);
        let parent = &mut self.parents.all[id.0];
        let worked = std::mem::take(&mut parent.incoming).was_admitted();
        parent.silent |=
            !parent.asked.is_empty() && now - parent.heard_at >= parent.patience.to_connect();
        // A parent may close a connection that is idle.
        let was_idle = worked && parent.asked.is_empty() && !was_overdue;
        if !was_idle && std::mem::replace(&mut parent.reachable, false) {
            tracing::warn!("lost the connection to {}", parent.member.id);
            self.metrics.failovers.inc();
        }
        let fetches = self.take_all(id);
        self.parents.all[id.0].output.clear();
        for mut fetch in fetches {
            self.metrics.count_drop("parent_unreachable");
            fetch.tried.extend((!worked).then_some(id));
            self.route(now, fetch);
        }
    }

    /// The next thing to do.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Gives the fetch to the best parent that it has not tried.
    fn route(&mut self, now: Time, mut fetch: Fetch) {
        // A parent can fail after its last byte has verified.
        if fetch.claim.is_done() {
            return self.events.push_back(Event::Fetched(fetch.claim, fetch.roots));
        }
        let (file, number) = (fetch.claim.run().file(), fetch.claim.run().number());
        let is_left = |id, parent: &Parent| !parent.silent && !fetch.tried.contains(&id);
        let best = self.parents.choose(now, (file, number), &fetch.tried, is_left);
        let Some(id) = best.filter(|_| fetch.attempts < ATTEMPTS_MAX) else {
            self.metrics.fetches_failed.inc();
            let why = if fetch.is_disputed { Refusal::Stale } else { Refusal::Unavailable };
            return fetch.claim.fail(why);
        };
        self.probe_suspect(now, &fetch, id);
        fetch.attempts += 1;
        self.parents.all[id.0].queued.push_back(fetch);
        self.ask_queued(now, id);
    }

    fn ask_queued(&mut self, now: Time, id: ParentId) {
        while self.parents.all[id.0].asked.len() < ASKS_OPEN_MAX
            && let Some(fetch) = self.parents.all[id.0].queued.pop_front()
        {
            self.metrics.upstream_asks.inc();
            self.ask(now, id, Asked::Fetch(Fetch { asked_at: now, proven: false, ..fetch }));
        }
    }

    fn ask(&mut self, now: Time, id: ParentId, asked: Asked) {
        let (file, indexes) = match &asked {
            Asked::Fetch(Fetch { claim, .. }) => {
                let rest = claim.rest();
                (
                    claim.run().file(),
                    if claim.is_in_place() { rest.start..rest.start } else { rest },
                )
            }
            Asked::Probe(Probe { file, number, .. }) => {
                let first = file.run_indexes(*number).start;
                (file, first..first)
            }
        };
        self.last_id = self.last_id.checked_add(1).unwrap_or(1);
        let name = file.name_id();
        let span = Span::starting(indexes);
        let ask = Ask::RunOf { name, span, binding: BindingTag::of(file, span.run()) };
        self.request(id, Request::Ask(self.last_id, ask));
        let parent = &mut self.parents.all[id.0];
        if parent.asked.is_empty() {
            (parent.heard_at, parent.progress_at) = (now, now);
        }
        parent.asked.insert(self.last_id, asked);
    }

    fn request(&mut self, id: ParentId, request: Request) {
        let output = &mut self.parents.all[id.0].output;
        if output.is_empty() {
            self.events.push_back(Event::Output(id));
        }
        request.encode(output);
    }

    /// Closes an ask, and gives its fetch if it was one.
    fn cancel(&mut self, id: ParentId, ask: u32) -> Option<Fetch> {
        let asked = self.parents.all[id.0].asked.remove(&ask)?;
        self.request(id, Request::Cancel(ask));
        if let Asked::Fetch(fetch) = asked { Some(fetch) } else { None }
    }

    fn take_all(&mut self, id: ParentId) -> Vec<Fetch> {
        let asks: Vec<u32> = self.parents.all[id.0].asked.keys().copied().collect();
        let mut fetches: Vec<_> = asks.into_iter().filter_map(|ask| self.cancel(id, ask)).collect();
        fetches.extend(self.parents.all[id.0].queued.drain(..));
        fetches
    }

    fn move_all(&mut self, now: Time, id: ParentId, for_good: bool) {
        for mut fetch in self.take_all(id) {
            fetch.tried.extend(for_good.then_some(id));
            self.route(now, fetch);
        }
    }

    fn parent(&mut self, id: ParentId) -> &mut Parent {
        &mut self.parents.all[id.0]
    }
}

#[cfg(test)]
mod tests;
