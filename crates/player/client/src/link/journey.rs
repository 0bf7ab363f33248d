//! A link's life: it travels by datagrams wherever they get through, and otherwise by a connection.
//!
//! A hello leaves first, and a connection follows shortly after unless it is answered. The same race
//! is run again whenever a session is lost, which covers a NAT that changes ports, a change of
//! network, an edge that restarts and a firewall that closes. Open asks carry on where they were.
//!
//! Working datagrams are left for a connection only on trial, and taken up again if it disappoints.

use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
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
use super::doubt::{Doubt, Trial};
use super::exchange::Exchange;
use super::opening::{Opened, Opening};
use super::spare::Spares;
use super::{Plan, Transport};
use crate::limits::{
    DATAGRAMS_AGAIN_AFTER, DATAGRAMS_AGAIN_GROWTH, DATAGRAMS_FIRST_FOR, DETOUR_FOR, NUDGE_AFTER,
    RATE_ROUND_TRIPS, REDIAL_FIRST, REPLACEMENT_WITHIN, SESSIONS_LOST_MAX,
    STRIKES_CLEARED_BY_BYTES, TICK, TRIAL_START, TRIAL_TIME,
};

/// What all of a client's links know about datagrams.
#[derive(Debug, Default)]
pub(crate) struct Datagrams {
    pace: Mutex<Pace>,
    /// Until then they are taken to be blocked, and no connection waits for them.
    blocked_until: Mutex<Time>,
    /// Until then connections are known to do better, and are tried first.
    outgrown_until: Mutex<Time>,
    doubt: Mutex<Doubt>,
}

impl Datagrams {
    pub fn new(config: &crate::Config) -> Self {
        Self { pace: Mutex::new(Pace::new(config.line_rate)), ..Self::default() }
    }

    /// Takes note that so many bytes a second of the line are kept free for them.
    pub fn keep_room(&self, rate: f64) {
        self.pace.lock().keep_room(rate);
    }

    fn are_outgrown(&self) -> bool {
        Time::now() < *self.outgrown_until.lock()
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
            && self.exchange.lock().ticket.len() <= CREDENTIAL_BYTES_MAX;
        let mut trial = self.plan.datagrams.are_outgrown().then_some(0.0);
        let mut rest = self.plan.datagrams_after;
        while is_allowed && sessions_lost < SESSIONS_LOST_MAX {
            let greeted = match (rest.take(), trial.take()) {
                (Some(rest), _) => Box::pin(self.connect_for(rest)).await?,
                (None, Some(bar)) => Box::pin(self.try_connection(bar)).await?,
                (None, None) => Box::pin(self.race()).await?,
            };
            let Some(greeted) = greeted else { return Ok(()) };
            let before = self.begin_session(&greeted);
            let began = Time::now();
            let ending = tokio::select! {
                biased;
                never = self.doubt_datagrams() => never,
                ending = greeted.carry(self.exchange, &self.plan.datagrams.pace) => ending,
            };
            tracing::debug!(edge = self.plan.edge, "a session of datagrams is over: {ending:?}");
            let exchange = &mut *self.exchange.lock();
            let has_worked = exchange.traffic.received - before >= STRIKES_CLEARED_BY_BYTES;
            if has_worked || Time::now() - began >= DETOUR_FOR {
                sessions_lost = 0;
            }
            let bar = exchange.trial.take().map(|trial| trial.bar);
            if bar.is_some() && ending == Ending::Outgrown {
                self.plan.datagrams.doubt.lock().dispel(Time::now());
            }
            match ending {
                Ending::Failed(fault) => {
                    exchange.end(fault);
                    return Ok(());
                }
                Ending::Outgrown | Ending::Starved => trial = bar.or(Some(0.0)),
                Ending::Flooded if exchange.traffic.received > before => {}
                Ending::Silent if exchange.traffic.received == before => sessions_lost += 2,
                Ending::Silent | Ending::Flooded | Ending::Forgotten => sessions_lost += 1,
            }
            exchange.restart();
        }
        Box::pin(self.connect_and_carry()).await
    }

    /// Gives a hello a head start over a connection. `None` if the exchange has ended before any session.
    async fn race(&self) -> io::Result<Option<Greeted>> {
        let mut greeting = pin!(self.greet_any());
        let blocked_until = &self.plan.datagrams.blocked_until;
        let is_blocked = Time::now() < *blocked_until.lock();
        let head_start = if is_blocked { Duration::ZERO } else { DATAGRAMS_FIRST_FOR };
        let connection = pin!(self.connect_and_carry());
        let again = || Box::pin(self.greet_after(rest_from_datagrams(0)));
        match timeout(head_start, &mut greeting).await {
            Ok(Some(greeted)) => Ok(Some(greeted)),
            Ok(None) => until_greeted(connection, again()).await,
            Err(_) => {
                *blocked_until.lock() = Time::now() + DETOUR_FOR;
                let greeting = async {
                    match greeting.await {
                        None => again().await,
                        greeted => greeted,
                    }
                };
                until_greeted(connection, greeting).await
            }
        }
    }

    /// Like [`Self::race`], but no hello leaves before the `rest` is over.
    async fn connect_for(&self, rest: Duration) -> io::Result<Option<Greeted>> {
        until_greeted(pin!(self.connect_and_carry()), self.greet_after(rest)).await
    }

    /// Says hello after a `rest`, and then ever more rarely until it is answered.
    async fn greet_after(&self, mut rest: Duration) -> Option<Greeted> {
        loop {
            sleep(rest).await;
            if let greeted @ Some(_) = self.greet_any().await {
                return greeted;
            }
            rest = rest.checked_mul(DATAGRAMS_AGAIN_GROWTH)?;
        }
    }

    /// Like [`Self::race`], but no hello leaves if a connection opens and brings `bar` bytes a second.
    async fn try_connection(&self, bar: f64) -> io::Result<Option<Greeted>> {
        let mut connection = pin!(self.connect_and_carry());
        let before = self.exchange.lock().traffic.received;
        let ended = tokio::select! {
            biased;
            ended = &mut connection => Some(ended),
            () = self.disappointment(bar) => None,
        };
        let has_worked = self.exchange.lock().traffic.received - before >= STRIKES_CLEARED_BY_BYTES;
        if ended.is_none() || !has_worked {
            *self.plan.datagrams.outgrown_until.lock() = Time::ZERO;
        }
        self.exchange.lock().has_tried_connection = true;
        match ended {
            Some(Ok(())) => Ok(None),
            Some(Err(_)) => Box::pin(self.race()).await,
            None => until_greeted(connection, self.greet_any()).await,
        }
    }

    /// Returns only if the connection that is being opened is late, or brings less than `bar`.
    async fn disappointment(&self, bar: f64) {
        let traffic = || (Time::now(), self.exchange.lock().traffic);
        let round_trip = traffic().1.handshake.or(self.plan.dialler.round_trip).unwrap_or_default();
        let trickle = self.exchange.lock().trickle.rate.take();
        if let Some(rate) = trickle {
            return self.disappointment_after_trickle(rate, round_trip).await;
        }
        let mut ways = self.exchange.lock().sessions.subscribe();
        if timeout(REPLACEMENT_WITHIN + 3 * round_trip, ways.changed()).await.is_err() {
            return;
        }
        if bar > 0.0 {
            sleep(TRIAL_START + RATE_ROUND_TRIPS * round_trip).await;
            let (began, before) = traffic();
            sleep(TRIAL_TIME).await;
            let (now, after) = traffic();
            let rate = (after.received - before.received) as f64 / (now - began).as_secs_f64();
            tracing::debug!(edge = self.plan.edge, rate, bar, "a connection has had its trial");
            if rate < bar {
                return;
            }
        }
        // A path may pass a connection's greeting and drop its content.
        let before = traffic().1;
        sleep(REPLACEMENT_WITHIN + 3 * round_trip).await;
        let after = traffic().1;
        if after.received > before.received {
            *self.plan.datagrams.outgrown_until.lock() = Time::now() + DETOUR_FOR;
            if bar > 0.0 {
                *self.plan.datagrams.doubt.lock() = Doubt::default();
            }
        } else if after.silent > NUDGE_AFTER {
            return;
        }
        pending().await
    }

    /// The same where datagrams brought only `rate` bytes a second, so that a late connection loses little.
    async fn disappointment_after_trickle(&self, rate: f64, round_trip: Duration) {
        let time = TRIAL_START + TRIAL_TIME + RATE_ROUND_TRIPS * round_trip;
        let before = self.exchange.lock().traffic.received;
        sleep(time).await;
        let after = self.exchange.lock().traffic;
        let bar = if after.asks == 0 { 0.0 } else { crate::limits::ROUTINE_TRIAL_BAR * rate };
        if (after.received - before) as f64 <= bar * time.as_secs_f64() {
            return self.exchange.lock().trickle.note_loss(rate);
        }
        // The trickle may pass, so datagrams get further chances, ever more rarely.
        let rest = rest_from_datagrams(self.exchange.lock().trickle.note_win());
        *self.plan.datagrams.outgrown_until.lock() = Time::now() + rest.min(DETOUR_FOR);
        sleep(rest).await;
    }

    /// Tells the session when a connection is to have a trial.
    async fn doubt_datagrams<T>(&self) -> T {
        let Datagrams { pace, doubt, .. } = &*self.plan.datagrams;
        let look = || {
            let traffic = self.exchange.lock().traffic;
            (traffic, pace.lock().flow(Time::now()))
        };
        loop {
            let (before, flow_before) = look();
            sleep(TRIAL_TIME).await;
            let (after, flow) = look();
            let is_hungry = before.drains == after.drains && after.queued > 0;
            let trial = if !is_hungry || pace.lock().has_reached_limit() {
                None
            } else if self.plan.datagrams.are_outgrown() {
                Some(Trial::default())
            } else {
                doubt.lock().weigh(flow_before, flow)
            };
            self.exchange.lock().trial = trial;
        }
    }

    /// `None` if datagrams do not get through.
    async fn greet_any(&self) -> Option<Greeted> {
        let in_turn = self.plan.datagram_ports.iter().zip(0..);
        let greetings =
            in_turn.map(|(&port, turn)| Box::pin(self.greet(port, REDIAL_FIRST * turn)));
        match select_ok(greetings).await {
            Ok((greeted, _)) => {
                *self.plan.datagrams.blocked_until.lock() = Time::ZERO;
                Some(greeted)
            }
            Err(error) => {
                tracing::debug!(edge = self.plan.edge, "datagrams do not get through: {error}");
                None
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
        // A session with nothing to ask sends nothing, so the welcome is all that it will hear.
        exchange.traffic.is_greeted |= exchange.traffic.asks == 0;
        self.news.notify_waiters();
        exchange.traffic.received
    }

    /// Opens a connection, and a [spare](Spares) whenever the one that it has is dead.
    async fn connect_and_carry(&self) -> io::Result<()> {
        let mut spares = Spares::new(self.plan, self.exchange);
        self.exchange.lock().connected_at = None;
        let mut opened = None;
        loop {
            let spare = tokio::select! {
                biased;
                ended = self.carry(opened) => return ended,
                spare = Box::pin(spares.next()) => spare,
            };
            tracing::debug!(edge = self.plan.edge, "a dead connection is replaced");
            opened = Some(spare.take_over(&mut self.exchange.lock()));
        }
    }

    async fn carry(&self, opened: Option<Opened>) -> io::Result<()> {
        let opening =
            Opening { dialler: self.plan.dialler, exchange: self.exchange, news: self.news };
        let (transport, stream, input) = match opened {
            Some(opened) => opened,
            None => tokio::select! {
                opened = Box::pin(opening.run(self.plan.ways.iter().collect())) => opened?,
                never = self.keep_time() => never,
            },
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

/// How long to keep to a connection, if returns to datagrams have come to nothing `failures` times.
pub(crate) fn rest_from_datagrams(failures: u32) -> Duration {
    DATAGRAMS_AGAIN_AFTER.mul_f64(1.0 + fastrand::f64())
        * DATAGRAMS_AGAIN_GROWTH.saturating_pow(failures)
}

/// Uses a connection until a hello is answered. `None` if the exchange has ended meanwhile.
async fn until_greeted(
    connection: Pin<&mut impl Future<Output = io::Result<()>>>,
    greeting: impl Future<Output = Option<Greeted>>,
) -> io::Result<Option<Greeted>> {
    tokio::select! {
        biased;
        Some(greeted) = greeting => Ok(Some(greeted)),
        ended = connection => ended.map(|()| None),
    }
}
