//! One wait for progress: its deadline, and what it does while an edge is late or after a setback.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{Hash, Time};
use ridgeline_wire::{Ask, Refusal};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::choice::{Claim, Want};
use crate::client::Shared;
use crate::error::Fault;
use crate::limits::{
    OWN_PAUSE_MIN, PAUSE_FIRST, PAUSE_MAX, RECOVERED_AFTER, REVIEW_EVERY, STALE_ANSWERS_MAX,
    TIMEOUTS_IN_A_CROWD,
};
use crate::link::{Asked, EdgeLink};
use crate::timing::{Activity, Timer};

#[derive(Debug)]
pub(crate) struct Effort<'a> {
    pub shared: &'a Arc<Shared>,
    /// What its edge is chosen for.
    pub want: Want,
    began: Time,
    /// The same moment on the [clock for leases](crate::inquiry::lease_clock).
    pub called: Time,
    /// How much a denial matters to the caller.
    pub denial: Claim,
    /// Whether the first denial ends the call, whatever its bulletin's age.
    pub takes_first_denial: bool,
    /// How long edges may be unable to prove a binding, before its name counts as absent.
    pub busy_wait_max: Option<Duration>,
    /// The edge whose answer was accepted last.
    pub answered_by: Option<usize>,
    /// Each edge that has proved or denied a channel, and the root of the table that it spoke of.
    pub channel_words: Vec<(usize, Hash)>,
    /// It may be queued behind all the segments that its reader has asked for.
    pub awaits_content: bool,
    stale_answers: u32,
    pause: Pause,
    /// When its present series of setbacks began, and when the latest was.
    setbacks: Option<(Time, Time)>,
    /// It has been told "busy".
    is_crowded: bool,
    /// An ask that was sent before it was needed, to save a round trip.
    pub early: Option<(Ask, Asked)>,
    _timer: Timer,
}

/// When a race takes in another edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timing {
    /// Only when the link is late. This suits a bulletin, for which every edge waits alike.
    ByLink,
    /// Also when the whole answer is, however busily its parts come.
    FromStart,
}

/// The wait before the next try, which grows with each.
#[derive(Debug, Default)]
pub(crate) struct Pause(Duration);

impl Pause {
    /// From half of the pause to one and a half times it, so that a crowd does not act in step.
    pub fn take(&mut self) -> Duration {
        self.0 = (2 * self.0).clamp(PAUSE_FIRST, PAUSE_MAX);
        self.0.mul_f32(0.5 + fastrand::f32())
    }
}

impl<'a> Effort<'a> {
    pub fn new(shared: &'a Arc<Shared>) -> Self {
        let began = Time::now();
        Self {
            shared,
            want: Want::Record(None),
            began,
            called: began.counting_pauses(),
            denial: Claim::Denial,
            takes_first_denial: false,
            busy_wait_max: None,
            answered_by: None,
            channel_words: Vec::new(),
            awaits_content: false,
            stale_answers: 0,
            pause: Pause::default(),
            setbacks: None,
            is_crowded: false,
            early: None,
            _timer: Timer::start(&shared.timesheet, began, Activity::Waiting),
        }
    }

    /// Runs `work` until the whole client has gone without progress for the time-out. An ask that
    /// queues behind those of other calls is not stuck, and one that is stuck ends as a setback.
    pub async fn bounded<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let expiry = async {
            loop {
                sleep(self.time_left(Time::now())?.min(OWN_PAUSE_MIN / 4)).await;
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
        let began = self.began.max(self.shared.pauses.resumed(now));
        let mut left = timeout.saturating_sub(now - began);
        if left.is_zero() {
            let progressed = self.shared.progressed().max(began);
            left = timeout.saturating_sub(now - progressed.max(self.shared.edges.attended()));
            // What an edge says, or sends unverified, puts off the end only so far.
            if !self.awaits_content {
                left = left.min(self.crowd_timeout().saturating_sub(now - progressed));
            }
        }
        if left.is_zero() {
            left = self.outage_left(now, self.shared.progressed().max(began));
        }
        if left.is_zero() { Err(self.timed_out()) } else { Ok(left) }
    }

    /// Fails if it has `waited` for longer than even a crowd explains, whatever other calls have got.
    pub fn outlasts_a_crowd(&self, waited: Duration) -> Result<(), Error> {
        if waited >= self.crowd_timeout() { Err(self.timed_out()) } else { Ok(()) }
    }

    /// What is left of the wait for an outage that began at `since`, if edges still report one. One may
    /// hold an ask for up to a lease before it does.
    fn outage_left(&self, now: Time, since: Time) -> Duration {
        let config = &self.shared.config;
        match self.shared.edges.outage_reported() {
            Some(reported) if now - reported < config.timeout.max(LEASE) => {
                config.timeout.saturating_add(config.outage_wait).saturating_sub(now - since)
            }
            _ => Duration::ZERO,
        }
    }

    fn crowd_timeout(&self) -> Duration {
        self.shared.config.timeout.saturating_mul(TIMEOUTS_IN_A_CROWD)
    }

    /// The link to ask on next.
    pub async fn link(&self) -> Result<Arc<EdgeLink>, Error> {
        self.bounded(self.shared.edges.find_link(self.want)).await
    }

    /// Does `work` on the best link, and on another too while that is late. The first link keeps its
    /// place in its edge's queue. Returns the first outcome, unless that is a fault of one of two.
    pub async fn race<T, Work: Future<Output = Result<T, Fault>>>(
        &self,
        timing: Timing,
        mut work: impl FnMut(Arc<EdgeLink>) -> Work,
    ) -> Result<(Arc<EdgeLink>, Result<T, Fault>), Error> {
        let mut start = |link: Arc<EdgeLink>| (link.clone(), Time::now(), Box::pin(work(link)));
        let (edges, mut runners) = (&self.shared.edges, vec![start(self.link().await?)]);
        let mut review = pin!(sleep(REVIEW_EVERY));
        poll_fn(|context| {
            loop {
                let polled = runners.iter_mut().map(|(.., work)| work.poll_unpin(context));
                if let Some((place, Poll::Ready(outcome))) =
                    polled.enumerate().find(|(_, outcome)| outcome.is_ready())
                {
                    let (link, ..) = runners.remove(place);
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
                let other = edges.relieve(now, self.want, &trying).or_else(|| match &runners[..] {
                    [(link, asked, _)] if timing == Timing::FromStart => {
                        edges.overtake(now, self.want, link, now - *asked)
                    }
                    _ => None,
                });
                if let Some(link) = other {
                    runners.truncate(1);
                    runners.push(start(link));
                }
            }
        })
        .await
    }

    /// Takes note of a fault, and waits as long as is polite before the next try.
    pub async fn setback(&mut self, link: &Arc<EdgeLink>, fault: Fault) -> Result<(), Error> {
        let first_setback = self.note_setback(Time::now(), fault);
        if fault == Fault::Refused(Refusal::Stale) && self.stale_answers < STALE_ANSWERS_MAX {
            self.stale_answers += 1;
            self.shared.edges.note(link, fault);
        } else {
            self.shared.edges.blame(link, fault);
        }
        sleep(self.pause.take()).await;
        // Neither other calls nor unverified bytes keep alive one that only ever fails.
        self.is_crowded |= fault.is_busy();
        let most = if self.is_crowded { self.crowd_timeout() } else { self.shared.config.timeout };
        let now = Time::now();
        let troubled_since = first_setback.max(self.shared.pauses.resumed(now));
        if now - troubled_since >= most && self.outage_left(now, troubled_since).is_zero() {
            return Err(self.timed_out());
        }
        self.time_left(now).map(drop)
    }

    /// Gives the start of the series that this setback belongs to. A lost link begins a new one if
    /// it had been delivering to the asks ahead of this one, since it says nothing of this ask.
    fn note_setback(&mut self, now: Time, fault: Fault) -> Time {
        let is_link_lost = matches!(fault, Fault::Closed | Fault::Broken(_) | Fault::Left);
        let has_delivered = |latest: Time| self.shared.progressed() >= latest + RECOVERED_AFTER;
        let first = match self.setbacks {
            Some((first, latest)) if !(is_link_lost && has_delivered(latest)) => first,
            _ => now,
        };
        self.setbacks = Some((first, now));
        first
    }

    fn timed_out(&self) -> Error {
        let cause = self.shared.edges.trouble_since(self.began);
        Error::Unavailable { waited: self.shared.config.timeout, cause }
    }
}
