//! One wait for progress: its deadline, and what it does while an edge is late or after a setback.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use ridgeline_proof::Time;
use ridgeline_wire::{Ask, Refusal};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::choice::Want;
use crate::client::Shared;
use crate::error::Fault;
use crate::limits::{
    OTHER_EDGE_WITHIN, PAUSE_FIRST, PAUSE_MAX, REVIEW_EVERY, STALE_ANSWERS_MAX, TIMEOUTS_IN_A_CROWD,
};
use crate::link::{Asked, EdgeLink};

#[derive(Debug)]
pub(crate) struct Effort<'a> {
    pub shared: &'a Arc<Shared>,
    /// What its edge is chosen for.
    pub want: Want,
    began: Time,
    /// The same moment on the [clock for leases](crate::inquiry::lease_clock).
    pub called: Time,
    /// Edges that have denied this call a name, and until when it tries to hear others instead.
    avoided: Vec<usize>,
    avoided_until: Time,
    stale_answers: u32,
    pause: Duration,
    first_setback: Option<Time>,
    /// It has been told "busy".
    is_crowded: bool,
    /// An ask that was sent before it was needed, to save a round trip.
    pub early: Option<(Ask, Asked)>,
}

impl<'a> Effort<'a> {
    pub fn new(shared: &'a Arc<Shared>) -> Self {
        let began = Time::now();
        Self {
            shared,
            want: Want::Record(None),
            began,
            called: began.counting_pauses(),
            avoided: Vec::new(),
            avoided_until: Time::ZERO,
            stale_answers: 0,
            pause: PAUSE_FIRST,
            first_setback: None,
            is_crowded: false,
            early: None,
        }
    }

    /// Runs `work` until the whole client has gone without progress for the time-out. An ask that
    /// queues behind those of other calls is not stuck, and one that is stuck ends as a setback.
    pub async fn bounded<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let expiry = async {
            loop {
                sleep(self.time_left(Time::now())?).await;
            }
        };
        tokio::select! {
            biased;
            done = work => Ok(done),
            expired = expiry => expired,
        }
    }

    /// Fails if there is none.
    pub fn time_left(&self, now: Time) -> Result<Duration, Error> {
        let timeout = self.shared.config.timeout;
        let mut left = timeout.saturating_sub(now - self.began);
        if left.is_zero() {
            let heard = self.shared.progressed().max(self.shared.edges.attended());
            left = timeout.saturating_sub(now - heard);
        }
        if left.is_zero() { Err(self.timed_out()) } else { Ok(left) }
    }

    /// The link to ask on next.
    pub async fn link(&self) -> Result<Arc<EdgeLink>, Error> {
        let avoided = if Time::now() < self.avoided_until { &self.avoided[..] } else { &[] };
        self.bounded(self.shared.edges.find_link(self.want, avoided)).await
    }

    /// Does `work` on the best link, and on another too while that is late. The first link keeps its
    /// place in its edge's queue. Returns the first outcome, unless that is a fault of one of two.
    pub async fn race<T, Work: Future<Output = Result<T, Fault>>>(
        &self,
        mut work: impl FnMut(Arc<EdgeLink>) -> Work,
    ) -> Result<(Arc<EdgeLink>, Result<T, Fault>), Error> {
        let mut start = |link: Arc<EdgeLink>| (link.clone(), Box::pin(work(link)));
        let (edges, mut runners) = (&self.shared.edges, vec![start(self.link().await?)]);
        let mut review = pin!(sleep(REVIEW_EVERY));
        poll_fn(|context| {
            loop {
                let polled = runners.iter_mut().map(|(_, work)| work.poll_unpin(context));
                if let Some((place, Poll::Ready(outcome))) =
                    polled.enumerate().find(|(_, outcome)| outcome.is_ready())
                {
                    let (link, _) = runners.remove(place);
                    match outcome {
                        Err(fault) if !runners.is_empty() && !fault.is_answer() => {
                            edges.blame(&link, fault);
                            continue;
                        }
                        outcome => return Poll::Ready(Ok((link, outcome))),
                    }
                }
                std::task::ready!(review.as_mut().poll(context));
                review.as_mut().reset(Instant::now() + REVIEW_EVERY);
                let (now, trying) = (Time::now(), Vec::from_iter(runners.iter().map(|it| &it.0)));
                self.time_left(now)?;
                if let Some(link) = edges.relieve(now, self.want, &trying) {
                    runners.truncate(1);
                    runners.push(start(link));
                }
            }
        })
        .await
    }

    /// Takes note of a fault, and waits as long as is polite before the next try.
    pub async fn setback(&mut self, link: &Arc<EdgeLink>, fault: Fault) -> Result<(), Error> {
        let troubled_since = *self.first_setback.get_or_insert_with(Time::now);
        if fault == Fault::Refused(Refusal::Stale) && self.stale_answers < STALE_ANSWERS_MAX {
            self.stale_answers += 1;
            self.shared.edges.note(link, fault);
        } else {
            self.shared.edges.blame(link, fault);
        }
        // From half of the pause to one and a half times it, so that a crowd does not act in step.
        sleep(self.pause.mul_f32(0.5 + fastrand::f32())).await;
        self.pause = (2 * self.pause).min(PAUSE_MAX);
        // Neither other calls nor unverified bytes keep alive one that only ever fails.
        self.is_crowded |=
            matches!(fault, Fault::Refused(Refusal::Busy) | Fault::TurnedAway(Refusal::Busy));
        let timeouts = if self.is_crowded { TIMEOUTS_IN_A_CROWD } else { 1 };
        let now = Time::now();
        if now - troubled_since >= self.shared.config.timeout.saturating_mul(timeouts) {
            return Err(self.timed_out());
        }
        self.time_left(now).map(drop)
    }

    /// Turns to other edges for a while.
    pub fn avoid(&mut self, link: &EdgeLink) {
        self.avoided.push(link.edge);
        self.avoided_until = Time::now() + OTHER_EDGE_WITHIN;
    }

    fn timed_out(&self) -> Error {
        let cause = self.shared.edges.trouble_since(self.began);
        Error::Unavailable { waited: self.shared.config.timeout, cause }
    }
}
