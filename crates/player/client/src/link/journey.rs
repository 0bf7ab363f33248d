//! A link's life: it travels by datagrams wherever they get through, and otherwise by a connection.
//!
//! A hello leaves first, and a connection follows shortly after unless it is answered. The same race
//! is run again whenever a session is lost, which covers a NAT that changes ports, a change of
//! network, an edge that restarts and a firewall that closes. Open asks carry on where they were.

use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use parking_lot::Mutex;
use ridgeline_proof::Time;
use ridgeline_wire::datagram::CREDENTIAL_BYTES_MAX;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::carry::Carrier;
use super::datagrams::{Ending, Greeted, Pace, greet};
use super::exchange::Exchange;
use super::opening::Opening;
use super::{Plan, Transport};
use crate::limits::{
    DATAGRAMS_FIRST_FOR, DETOUR_FOR, REDIAL_FIRST, SESSIONS_LOST_MAX, STRIKES_CLEARED_BY_BYTES,
    TICK,
};

/// What all of a client's links know about datagrams.
#[derive(Debug, Default)]
pub(crate) struct Datagrams {
    pace: Mutex<Pace>,
    /// Until then they are taken to be blocked, and no connection waits for them.
    blocked_until: Mutex<Time>,
    /// Until then connections are known to do better, and no datagram is sent.
    outgrown_until: Mutex<Time>,
}

impl Datagrams {
    pub fn new(config: &crate::Config) -> Self {
        Self { pace: Mutex::new(Pace::new(config.line_rate)), ..Self::default() }
    }
}

pub(super) struct Journey<'a> {
    pub plan: &'a Plan,
    pub exchange: &'a Arc<Mutex<Exchange>>,
    pub news: &'a Notify,
}

impl Journey<'_> {
    /// Returns once the exchange has ended, or fails if no way leads to the edge.
    pub async fn run(&self) -> io::Result<()> {
        let mut sessions_lost = 0;
        let is_allowed = !self.plan.datagram_ports.is_empty()
            && Time::now() >= *self.plan.datagrams.outgrown_until.lock()
            && self.exchange.lock().ticket.len() <= CREDENTIAL_BYTES_MAX;
        while is_allowed && sessions_lost < SESSIONS_LOST_MAX {
            let Some(greeted) = Box::pin(self.race()).await? else { return Ok(()) };
            let before = self.begin_session(&greeted);
            let began = Time::now();
            let ending = greeted.carry(self.exchange, &self.plan.datagrams.pace).await;
            tracing::debug!(edge = self.plan.edge, "a session of datagrams is over: {ending:?}");
            let exchange = &mut *self.exchange.lock();
            let has_worked = exchange.traffic.received - before >= STRIKES_CLEARED_BY_BYTES;
            if has_worked || Time::now() - began >= DETOUR_FOR {
                sessions_lost = 0;
            }
            match ending {
                Ending::Failed(fault) => {
                    exchange.end(fault);
                    return Ok(());
                }
                Ending::Outgrown => {
                    *self.plan.datagrams.outgrown_until.lock() = Time::now() + DETOUR_FOR;
                    sessions_lost = SESSIONS_LOST_MAX;
                }
                Ending::Flooded if exchange.traffic.received > before => {}
                Ending::Silent if exchange.traffic.received == before => sessions_lost += 2,
                Ending::Silent | Ending::Flooded | Ending::Forgotten => sessions_lost += 1,
            }
            exchange.restart();
        }
        Box::pin(self.connect_and_carry()).await
    }

    /// Uses a connection until a hello is answered. `None` if the exchange has ended meanwhile.
    async fn race(&self) -> io::Result<Option<Greeted>> {
        let in_turn = self.plan.datagram_ports.iter().zip(0..);
        let greetings =
            in_turn.map(|(&port, turn)| Box::pin(self.greet(port, REDIAL_FIRST * turn)));
        let mut greeting = pin!(select_ok(greetings));
        let blocked_until = &self.plan.datagrams.blocked_until;
        let is_blocked = Time::now() < *blocked_until.lock();
        let head_start = if is_blocked { Duration::ZERO } else { DATAGRAMS_FIRST_FOR };
        let mut connection = pin!(self.connect_and_carry());
        let greeted = match timeout(head_start, &mut greeting).await {
            Ok(greeted) => greeted,
            Err(_) => {
                *blocked_until.lock() = Time::now() + DETOUR_FOR;
                tokio::select! {
                    biased;
                    greeted = greeting => greeted,
                    ended = &mut connection => return ended.map(|()| None),
                }
            }
        };
        match greeted {
            Ok((greeted, _)) => {
                *blocked_until.lock() = Time::ZERO;
                Ok(Some(greeted))
            }
            Err(error) => {
                tracing::debug!(edge = self.plan.edge, "datagrams do not get through: {error}");
                connection.await.map(|()| None)
            }
        }
    }

    async fn greet(&self, port: SocketAddr, after: Duration) -> io::Result<Greeted> {
        if !after.is_zero() {
            sleep(after).await;
        }
        greet(port, self.plan.dialler.source).await
    }

    /// Returns the bytes that the link has received so far.
    fn begin_session(&self, greeted: &Greeted) -> u64 {
        let exchange = &mut *self.exchange.lock();
        exchange.restart();
        exchange.begin(Transport::Datagrams);
        exchange.traffic.handshake.get_or_insert(greeted.round_trip);
        self.news.notify_waiters();
        exchange.traffic.received
    }

    async fn connect_and_carry(&self) -> io::Result<()> {
        let opening =
            Opening { dialler: self.plan.dialler, exchange: self.exchange, news: self.news };
        let (transport, stream, input) = tokio::select! {
            opened = Box::pin(opening.run(&self.plan.ways)) => opened?,
            never = self.keep_time() => never,
        };
        self.exchange.lock().begin(transport);
        Carrier::new(stream, input, self.exchange.clone(), self.plan.throttle.clone()).run().await;
        Ok(())
    }

    /// Goes on timing the asks of a link that has lost its session.
    async fn keep_time<T>(&self) -> T {
        while self.exchange.lock().traffic.is_greeted {
            sleep(TICK).await;
            self.exchange.lock().handle_tick(Time::now());
        }
        pending().await
    }
}
