//! Which parents are asked for a page.
//!
//! Pages keep their parent until it fails or another beats it. A page that is late goes to a second
//! parent too, and neither transfer is given up while its bytes move. So a slow path loses no page,
//! and a parent that is frozen, or that withholds or trickles pages, holds up only one.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ridgeline_control::{Link, LinkError, OUTGOING, patience};
use ridgeline_proof::Time;
use ridgeline_wire::follow::{CatalogueRequest, SparseReply, SparseRequest};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::follower::Shared;
use crate::limits::{
    PAGE_HOMING_INTERVAL, PAGE_LATE, PAGE_RACE_REST, PAGE_TIME_MAX, PAGE_TIME_MIN,
};
use crate::parents::Route;
use crate::upstream::Caller;

type Outcome = Result<(Link, SparseReply), LinkError>;

/// What one page's race leaves for the next.
#[derive(Default)]
pub(crate) struct Suppliers {
    route: Route,
    pub caller: Caller,
    /// When pages may next go back to a parent that the rounds prefer.
    homing_at: Time,
    /// No second parent is asked before this.
    rested: Time,
}

impl Suppliers {
    /// Asks the first parent. `of_rounds` is where rounds go.
    pub fn race(
        &mut self,
        shared: &Arc<Shared>,
        of_rounds: &Route,
        request: SparseRequest,
    ) -> Race<'_> {
        let (now, proven) = (Time::now(), of_rounds.current());
        if self.route.parents().is_empty() {
            self.route = of_rounds.clone();
        }
        self.route.set_parents(of_rounds.parents().to_vec());
        let home = proven.filter(|it| now >= self.homing_at && self.route.preferred().contains(it));
        if home.is_some() {
            self.homing_at = now + PAGE_HOMING_INTERVAL;
        }
        let mut unasked = VecDeque::new();
        let first = [home, self.route.current(), proven].into_iter().flatten();
        for parent in first.chain(self.route.in_order()) {
            if !unasked.contains(&parent) {
                unasked.push_back(parent);
            }
        }
        let mut race = Race {
            first: unasked.front().copied(),
            suppliers: self,
            shared: shared.clone(),
            request,
            proven,
            unasked,
            asking: JoinSet::new(),
            next_at: now,
            contested_since: None,
        };
        race.ask_next();
        race
    }
}

/// The requests for one page. Dropping it ends those that are under way.
pub(crate) struct Race<'a> {
    suppliers: &'a mut Suppliers,
    shared: Arc<Shared>,
    request: SparseRequest,
    first: Option<SocketAddr>,
    /// The parent of the rounds, which is known to be up.
    proven: Option<SocketAddr>,
    unasked: VecDeque<SocketAddr>,
    asking: JoinSet<(SocketAddr, Outcome)>,
    next_at: Time,
    contested_since: Option<Time>,
}

impl Race<'_> {
    /// The next parent to end its try, with its reply if it gave one. Follow it with [`Race::won`]
    /// or [`Race::failed`]. `None` once no request is under way.
    pub async fn next(&mut self) -> Option<(SocketAddr, Option<SparseReply>)> {
        loop {
            let has_room = self.asking.len() == 1 && !self.unasked.is_empty();
            tokio::select! {
                biased;
                ended = self.asking.join_next() => {
                    let (parent, outcome) = ended?.expect("a request neither panics nor is aborted");
                    let Ok((link, reply)) = outcome else { return Some((parent, None)) };
                    self.suppliers.caller.keep_link(parent, link);
                    return Some((parent, Some(reply)));
                }
                () = sleep(self.next_at - Time::now()), if has_room => {
                    self.contested_since.get_or_insert_with(Time::now);
                    self.ask_next();
                }
            }
        }
    }

    /// Whether another request is still under way.
    pub fn is_contested(&self) -> bool {
        !self.asking.is_empty()
    }

    pub fn won(self, parent: SocketAddr) {
        let (suppliers, now) = (self.suppliers, Time::now());
        suppliers.route.answered(parent);
        if self.first != Some(parent) {
            suppliers.homing_at = now + PAGE_HOMING_INTERVAL;
        } else if let Some(since) = self.contested_since {
            // The slow part may be our own line, which the loser has only shared.
            suppliers.rested = now + (now - since) * PAGE_RACE_REST;
        }
    }

    /// Returns how long to pause, if no other request is under way.
    pub fn failed(&mut self, parent: SocketAddr, leader: Option<SocketAddr>) -> Duration {
        let route = &mut self.suppliers.route;
        self.suppliers.homing_at = Time::now() + PAGE_HOMING_INTERVAL;
        // Only once in a row, or two parents that fail would hide all the others.
        let proven = self.proven.filter(|&it| it != parent && !route.is_failing());
        route.failed(parent, proven.or(leader))
    }

    fn ask_next(&mut self) {
        let Some(parent) = self.unasked.pop_front() else { return };
        let Suppliers { route, caller, rested, .. } = &*self.suppliers;
        let stall = route.doubled(PAGE_TIME_MIN, PAGE_TIME_MAX);
        self.next_at = (Time::now() + patience(PAGE_LATE, caller.round_trip() / 2)).max(*rested);
        let shared = self.shared.clone();
        let request = CatalogueRequest::Page(self.request.clone());
        let kept = self.suppliers.caller.take_link(parent);
        self.asking.spawn(async move {
            let asking = async {
                let mut link = shared.upstream.link(parent, kept).await?;
                let (meter, stall) = (link.meter(), patience(stall, link.round_trip()));
                let reply = meter.while_moving(stall, link.call(&request)).await;
                Ok((link, reply.inspect_err(|error| warn_if_late(parent, error))?))
            };
            (parent, asking.await)
        });
    }
}

pub(crate) fn warn_if_late(parent: SocketAddr, error: &LinkError) {
    if matches!(error, LinkError::TimedOut) {
        OUTGOING.warn(format_args!("no page of the catalogue from {parent}: {error}"));
    }
}
