//! A link: the asks that go to one edge or mirror, run by a task of its own. Nothing is verified here.

mod buffers;
mod carry;
mod datagrams;
mod dial;
mod doubt;
mod exchange;
mod journey;
mod mirror;
mod opening;
mod pieces;
mod plain;
mod proxy;
mod requests;
mod spare;
mod tally;
mod throttle;
mod tls;
mod trickle;

use std::fmt;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use ridgeline_proof::{BoundFile, Time};
use ridgeline_ticket::Held;
use ridgeline_wire::{Ask, Span};
use tokio::sync::Notify;
use tokio::task::AbortHandle;

#[cfg(feature = "lean")]
pub use self::datagrams::lean;
pub(crate) use self::dial::Dialler;
use self::exchange::Exchange;
use self::journey::Journey;
pub(crate) use self::journey::{Datagrams, rest_from_datagrams};
pub(crate) use self::mirror::Site;
pub(crate) use self::opening::{Transport, Way};
pub(crate) use self::proxy::Proxies;
pub(crate) use self::spare::SpareCount;
pub(crate) use self::tally::Tally;
pub(crate) use self::throttle::Throttle;
use crate::Config;
use crate::choice::Traffic;
use crate::error::Fault;

/// How to open a link.
pub(crate) struct Plan {
    pub edge: usize,
    /// How long to wait first.
    pub pause: Duration,
    /// Where datagrams may be sent, the best first, and the ways that remain if none gets through.
    pub datagram_ports: Vec<SocketAddr>,
    pub ways: Vec<Way>,
    /// If a connection is to be used first, for how long.
    pub datagrams_after: Option<Duration>,
    pub datagrams: Arc<Datagrams>,
    pub dialler: Dialler,
    /// `None` if a silent connection is not worth replacing.
    pub spares: Option<Arc<SpareCount>>,
    pub throttle: Option<Arc<Throttle>>,
    pub tally: Arc<Tally>,
    /// Hears when it has connected or failed.
    pub news: Arc<Notify>,
}

#[derive(Debug)]
pub(crate) struct EdgeLink {
    /// The edge's place in the roster, or that of its cache or mirror among those.
    pub edge: usize,
    pub mirror: Option<Arc<Site>>,
    /// What its hello shows.
    pub ticket: Arc<Held>,
    dialled: Time,
    exchange: Arc<Mutex<Exchange>>,
    /// Why no way got through.
    obstacle: Arc<OnceLock<String>>,
    task: AbortHandle,
    blamed: AtomicBool,
}

/// Whether a reader needs the proof of the segments that it asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Proof {
    Wanted,
    Held,
}

/// Ends the exchange with its task, which is also dropped when its runtime shuts down.
struct Ending(Arc<Mutex<Exchange>>, Arc<Notify>);

impl Drop for Ending {
    fn drop(&mut self) {
        self.0.lock().end(Fault::Closed);
        self.1.notify_waiters();
    }
}

impl EdgeLink {
    /// Begins to connect. Asks can be made at once, and travel with the hello.
    pub fn open(config: &Config, plan: Plan) -> Self {
        let Plan { edge, pause, .. } = plan;
        let ticket = config.current_ticket.get();
        let exchange = Exchange::new(ticket.credential(), config.timeout, plan.tally.clone());
        let exchange = Arc::new(Mutex::new(exchange));
        exchange.lock().held = ticket.clone();
        let obstacle = Arc::new(OnceLock::new());
        let ending = Ending(exchange.clone(), plan.news.clone());
        let failure = obstacle.clone();
        let task = tokio::spawn(async move {
            let Ending(exchange, news) = &ending;
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            if let Err(error) = (Journey { plan: &plan, exchange, news }).run().await {
                let _ = failure.set(error.to_string());
                exchange.lock().end(error.into());
            }
        });
        let (dialled, task) = (Time::now() + pause, task.abort_handle());
        let blamed = AtomicBool::new(false);
        Self { edge, mirror: None, ticket, dialled, exchange, obstacle, task, blamed }
    }

    /// Asks an edge or a mirror for segments of one run. The answer starts with the proof if that is wanted.
    pub fn ask_for(
        self: &Arc<Self>,
        file: &Arc<BoundFile>,
        segments: Range<u32>,
        proof: Proof,
    ) -> Asked {
        let exchange = &mut *self.exchange.lock();
        let id =
            exchange.ask(Ask::Run { name: file.name_id(), span: Span::starting(segments.clone()) });
        if proof == Proof::Held {
            exchange.skip_proof(id);
        }
        exchange.set_file_length(id, file.length);
        if let Some(site) = &self.mirror {
            site.order(id, file, segments);
        }
        Asked { link: self.clone(), id }
    }

    pub fn ask(self: &Arc<Self>, ask: Ask) -> Asked {
        Asked { link: self.clone(), id: self.exchange.lock().ask(ask) }
    }

    pub fn traffic(&self, now: Time) -> Traffic {
        let traffic = self.exchange.lock().traffic;
        if traffic.is_greeted { traffic } else { Traffic { silent: now - self.dialled, ..traffic } }
    }

    /// The way that got through.
    pub fn transport(&self) -> Option<Transport> {
        self.exchange.lock().transport
    }

    /// Why no way did.
    pub fn obstacle(&self) -> Option<&str> {
        Some(self.obstacle.get()?)
    }

    /// When segments that were asked for last came, verified or not.
    pub fn flowed(&self) -> Time {
        self.exchange.lock().flowed
    }

    /// Why it has ended, if it has, and whether it was needed then.
    pub fn ended(&self) -> Option<(Fault, bool)> {
        let exchange = self.exchange.lock();
        exchange.ended.map(|fault| (fault, exchange.was_needed))
    }

    /// Fails every open ask. Only the first caller gets `true`, so that a link is blamed once.
    pub fn close(&self) -> bool {
        self.exchange.lock().end(Fault::Left);
        self.task.abort();
        !self.blamed.swap(true, Ordering::Relaxed)
    }
}

impl Drop for EdgeLink {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// An ask that was made. Dropping it cancels what is left of it.
#[derive(Debug)]
pub(crate) struct Asked {
    pub link: Arc<EdgeLink>,
    id: u32,
}

impl Asked {
    /// Waits for the next unverified part: a record, or a proof and then whole segments.
    pub async fn part(&mut self) -> Result<Bytes, Fault> {
        std::future::poll_fn(|context| self.poll_part(context)).await
    }

    pub fn poll_part(&mut self, context: &Context<'_>) -> Poll<Result<Bytes, Fault>> {
        self.link.exchange.lock().poll_part(self.id, context.waker())
    }

    /// Gives an ask for a run its file's length. By datagrams no part comes before that.
    pub fn set_file_length(&self, length: u64) {
        self.link.exchange.lock().set_file_length(self.id, length);
    }

    /// Says whether false bytes in its answer may be a third party's. If so, later asks on the link
    /// take only frames that no third party can make.
    pub fn suspect_forgery(&self) -> bool {
        let exchange = &mut *self.link.exchange.lock();
        let may_be_forged = exchange.may_be_forged(self.id);
        exchange.suspects_forgery |= may_be_forged;
        may_be_forged
    }

    /// How many of its segments have come.
    pub fn segments(&self) -> u32 {
        self.link.exchange.lock().segments(self.id)
    }

    /// The same, with those that datagrams are about to bring. A connection does not tell.
    pub fn begun(&self) -> u32 {
        self.link.exchange.lock().begun(self.id)
    }

    /// Cancels all but so many segments that have [begun](Self::begun). Those can still be taken.
    pub fn cut(&self, count: u32) {
        self.link.exchange.lock().cut(self.id, count);
    }

    /// Has it go before any of these that its link would answer first.
    pub fn go_before<'a>(&self, mut others: impl Iterator<Item = &'a Self>) {
        let is_in_the_way = |other: &Self| {
            Arc::ptr_eq(&other.link, &self.link) && other.id < self.id && other.outcome().is_none()
        };
        if others.any(is_in_the_way) {
            self.link.exchange.lock().hurry(self.id);
        }
    }

    /// The next part if it has come, without taking it.
    pub fn peek(&self) -> Option<Bytes> {
        self.link.exchange.lock().peek_part(self.id)
    }

    /// Drops what has come, and ends the ask with `fault`.
    pub fn fail(&mut self, fault: Fault) {
        self.link.exchange.lock().fail(self.id, fault);
    }

    /// How the ask ended, if it has. Parts may be left to take either way.
    pub fn outcome(&self) -> Option<Result<(), Fault>> {
        self.link.exchange.lock().outcome(self.id)
    }
}

impl fmt::Display for Asked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.link.mirror.is_some() { "mirror" } else { "edge" };
        write!(f, "{kind} {} as #{}", self.link.edge, self.id % 1000)
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        self.link.exchange.lock().forget(self.id);
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_wire::datagram::{FRAME_BYTES, Kind};

    use super::*;

    #[tokio::test]
    async fn a_link_that_asks_nothing_is_greeted_by_its_welcome() {
        let edge = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let config = Config::new(ridgeline_proof::testing::operator().public(), Vec::new());
        let plan = Plan {
            edge: 0,
            pause: Duration::ZERO,
            datagram_ports: vec![edge.local_addr().unwrap()],
            ways: Vec::new(),
            datagrams_after: None,
            datagrams: Arc::default(),
            dialler: Dialler { source: None, round_trip: None, is_narrow: false },
            spares: None,
            throttle: None,
            tally: Arc::default(),
            news: Arc::default(),
        };
        let link = EdgeLink::open(&config, plan);
        let mut sessions = link.sessions();
        let mut hello = [0; FRAME_BYTES];
        let (_, player) = edge.recv_from(&mut hello).await.unwrap();
        hello[0] = Kind::Welcome as u8;
        edge.send_to(&hello, player).await.unwrap();
        sessions.changed().await.unwrap();
        let traffic = link.traffic(Time::now() + Duration::from_secs(5));
        assert!(traffic.is_greeted && traffic.silent.is_zero());
    }
}
