//! How every task but the rounds asks a parent.
//!
//! The rounds find out which parent is up. A [`Caller`] begins with that one, and moves down the list
//! when its task is not content with an answer.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_control::{Identity, Link, LinkError, Purpose, dial, patience};
use ridgeline_proof::{Member, Tables};
use ridgeline_wire::follow::CatalogueRequest;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::limits::{
    ERRAND_LINKS_MAX, ERRAND_REDIAL_PAUSE, PAGE_LINKS_KEPT, PAGE_TIME_MAX, PAGE_TIME_MIN,
    PARENTS_MAX, WITHDRAWALS_PAUSE,
};
use crate::parents::Route;
use crate::{nearness, parents_of};

/// A node's parents.
pub(crate) struct Upstream {
    identity: Identity,
    seeds: Vec<SocketAddr>,
    /// A copy of where full rounds go.
    route: Mutex<Route>,
    /// For a core: the round trip to each replica.
    distances: Mutex<HashMap<SocketAddr, Duration>>,
    /// For the questions that it passes on for its children.
    errands: Semaphore,
    idle_callers: Mutex<Vec<Caller>>,
}

impl Upstream {
    pub fn new(identity: Identity, seeds: Vec<SocketAddr>) -> Self {
        Self {
            identity,
            seeds,
            route: Mutex::default(),
            distances: Mutex::default(),
            errands: Semaphore::new(ERRAND_LINKS_MAX),
            idle_callers: Mutex::default(),
        }
    }

    /// These parents, and then the seeds.
    pub fn with_seeds(&self, mut parents: Vec<SocketAddr>) -> Vec<SocketAddr> {
        for seed in &self.seeds {
            if !parents.contains(seed) {
                parents.push(*seed);
            }
        }
        parents
    }

    /// Takes the parents from the table of members, and then the seeds.
    ///
    /// After a restore the table may predate the parents that are running. So if it does not offer the one
    /// that answers, the former parents that it has never heard of stay too.
    pub fn choose(&self, me: &Member, tables: &Tables, former: &Route) -> Vec<SocketAddr> {
        let mut parents = nearness::nearest_first(parents_of(me, tables), &self.distances.lock());
        if former.current().is_some_and(|current| !parents.contains(&current)) {
            let address = |row: &Member| row.addresses.control_for(&me.addresses);
            let listed = HashSet::<_>::from_iter(tables.members.rows().map(address));
            let unlisted = former.in_order().filter(|parent| !listed.contains(parent));
            parents.extend(unlisted.take(PARENTS_MAX));
        }
        self.with_seeds(parents)
    }

    pub fn set_distances(&self, distances: HashMap<SocketAddr, Duration>) {
        *self.distances.lock() = distances;
    }

    pub fn route(&self) -> Route {
        self.route.lock().clone()
    }

    pub fn follow(&self, of_rounds: &Route) {
        self.route.lock().clone_from(of_rounds);
    }

    /// Takes the link that was `kept`, or else opens one.
    pub async fn link(&self, parent: SocketAddr, kept: Option<Link>) -> Result<Link, LinkError> {
        match kept {
            Some(link) => Ok(link),
            None => dial(&self.identity, parent, Purpose::Catalogue).await,
        }
    }

    /// Asks the parent of the rounds for a child, which checks the reply itself.
    pub async fn pass_on<R: DeserializeOwned>(&self, request: &CatalogueRequest) -> Option<R> {
        let _turn = self.errands.acquire().await;
        let mut caller = self.idle_callers.lock().pop().unwrap_or_default();
        let reply = caller.ask(self, request).await;
        caller.start_over();
        self.idle_callers.lock().push(caller);
        reply
    }
}

/// One task's place among the parents, with its links.
pub(crate) struct Caller {
    /// Idle links, the last used first.
    links: VecDeque<(SocketAddr, Link)>,
    /// The parent whose link it has stood by on. Trying others does not cost it that link.
    usual: Option<SocketAddr>,
    round_trip: Duration,
    /// How many places after the parent of the rounds the one that is asked comes.
    places: usize,
    /// How long a parent may be silent over a question at first.
    stall: Duration,
    /// That doubles each time that it has not been enough, since a core is silent while it fetches
    /// the answer over its own line.
    silences: u32,
}

impl Default for Caller {
    fn default() -> Self {
        Self {
            links: VecDeque::new(),
            usual: None,
            round_trip: Duration::ZERO,
            places: 0,
            stall: PAGE_TIME_MIN,
            silences: 0,
        }
    }
}

impl Caller {
    /// One for questions that nothing urgent waits for.
    pub fn patient() -> Self {
        Self { stall: PAGE_TIME_MAX, ..Self::default() }
    }

    /// Whom it would ask now.
    pub fn parent(&self, upstream: &Upstream) -> Option<SocketAddr> {
        let route = upstream.route.lock();
        route.in_order().nth(self.places % route.parents().len().max(1))
    }

    /// Has the next question go to the parent so many `places` further on.
    pub fn move_on(&mut self, places: usize) {
        self.places += places;
    }

    /// Goes back to the parent of the rounds, and to its first patience.
    pub fn start_over(&mut self) {
        self.places = 0;
        self.silences = 0;
    }

    /// `None` if the parent gives no reply.
    pub async fn ask<R: DeserializeOwned>(
        &mut self,
        upstream: &Upstream,
        request: &CatalogueRequest,
    ) -> Option<R> {
        let parent = self.parent(upstream)?;
        let reply = self.ask_at(upstream, parent, request).await;
        reply.inspect_err(|error| tracing::debug!("no answer from {parent}: {error}")).ok()
    }

    /// Asks a given parent, and waits for as long as bytes move.
    pub async fn ask_at<R: DeserializeOwned>(
        &mut self,
        upstream: &Upstream,
        parent: SocketAddr,
        request: &CatalogueRequest,
    ) -> Result<R, LinkError> {
        let mut link = upstream.link(parent, self.take_link(parent)).await?;
        let stall = self.stall.saturating_mul(2_u32.saturating_pow(self.silences));
        let stall = patience(stall.min(PAGE_TIME_MAX), link.round_trip());
        let reply = link.meter().while_moving(stall, link.call(request)).await;
        self.silences += u32::from(matches!(reply, Err(LinkError::TimedOut)));
        let reply = reply?;
        self.keep_link(parent, link);
        Ok(reply)
    }

    /// Makes sure of a link to `parent`.
    pub async fn open(&mut self, upstream: &Upstream, parent: SocketAddr) -> Result<(), LinkError> {
        let link = upstream.link(parent, self.take_link(parent)).await?;
        self.keep_link(parent, link);
        Ok(())
    }

    /// Keeps a link to the parent of the rounds open for a moment. A task does so until it has a question,
    /// since a handshake may not get through a line that pages fill.
    pub async fn stand_by(&mut self, upstream: &Upstream) {
        self.start_over();
        let parent = self.parent(upstream);
        self.usual = parent;
        self.links.retain(|(address, _)| Some(*address) == parent);
        if let Some(parent) = parent
            && let Ok(mut link) = upstream.link(parent, self.take_link(parent)).await
            // Nothing comes unasked but the link's end.
            && timeout(WITHDRAWALS_PAUSE, link.recv_bytes()).await.is_err()
        {
            self.keep_link(parent, link);
        } else {
            sleep(ERRAND_REDIAL_PAUSE).await;
        }
    }

    /// To the parent that last answered.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn take_link(&mut self, parent: SocketAddr) -> Option<Link> {
        let place = self.links.iter().position(|(address, _)| *address == parent)?;
        self.links.remove(place).map(|(_, link)| link)
    }

    pub fn keep_link(&mut self, parent: SocketAddr, link: Link) {
        self.round_trip = link.round_trip();
        self.links.push_front((parent, link));
        if self.links.len() > PAGE_LINKS_KEPT {
            let oldest = self.links.iter().rposition(|(address, _)| Some(*address) != self.usual);
            self.links.remove(oldest.unwrap_or(PAGE_LINKS_KEPT));
        }
    }
}
