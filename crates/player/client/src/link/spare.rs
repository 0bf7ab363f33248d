//! Tells a dead path from a late edge.
//!
//! A connection cannot mend itself when the player's address changes, a NAT forgets it, or its path
//! begins to drop large packets. So beside one that falls silent a *spare* is opened, which asks for
//! nothing. If the edge greets that first, the path was dead and the spare takes over. A late edge
//! greets neither, and the old connection keeps its place in line.

use std::future::pending;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::exchange::Exchange;
use super::opening::{Opened, Opening};
use super::{Dialler, Plan, Transport};
use crate::limits::{
    PATIENCE_DOUBLINGS_MAX, RECONNECT_AFTER, RECONNECTS_FADE_EVERY, RECONNECTS_FREE, REVIEW_EVERY,
    ROUND_TRIP_MAX, SILENCE, SILENCE_ROUND_TRIPS,
};

/// The spares that all of a client's links have opened.
#[derive(Debug, Default)]
pub(crate) struct SpareCount(AtomicU64);

impl SpareCount {
    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

pub(super) struct Spares<'a> {
    plan: &'a Plan,
    exchange: &'a Mutex<Exchange>,
    /// Each spare puts this off.
    alarms_fade: Time,
    /// What the link had received when the last was opened, and how many in a row were opened at that.
    received: u64,
    in_vain: u32,
}

/// A connection that the edge has greeted.
pub(super) struct Spare {
    opened: Opened,
    held_for: Duration,
}

impl Spare {
    /// Moves the open asks to it, once the old connection is dropped.
    pub fn take_over(self, exchange: &mut Exchange) -> Opened {
        exchange.restart_after_hello();
        exchange.held_for = self.held_for;
        exchange.connected_at = Some(Time::now());
        self.opened
    }
}

impl<'a> Spares<'a> {
    pub fn new(plan: &'a Plan, exchange: &'a Mutex<Exchange>) -> Self {
        Self { plan, exchange, alarms_fade: Time::ZERO, received: 0, in_vain: 0 }
    }

    /// Returns once the link's connection has turned out to be dead.
    pub async fn next(&mut self) -> Spare {
        let Some(count) = &self.plan.spares else { return pending().await };
        loop {
            self.until_silent(self.exchange).await;
            let in_vain = self.in_vain();
            self.in_vain = in_vain + 1;
            self.received = self.exchange.lock().traffic.received;
            self.alarms_fade = self.alarms_fade.max(Time::now()) + RECONNECTS_FADE_EVERY;
            count.0.fetch_add(1, Ordering::Relaxed);
            tokio::select! {
                biased;
                () = self.until_heard() => {}
                spare = Box::pin(self.open(in_vain > 0)) => match spare {
                    Some(spare) if !self.is_heard() => return spare,
                    _ => {}
                },
            }
        }
    }

    /// `None` if it fails or stays silent too. If the last `was_in_vain`, something on the way may pass
    /// the data port's greetings and drop its content, so the other ports go first.
    async fn open(&self, was_in_vain: bool) -> Option<Spare> {
        let twin = Mutex::new(self.exchange.lock().twin());
        let dialler = Dialler { is_narrow: true, ..self.plan.dialler };
        let mut ways = Vec::from_iter(&self.plan.ways);
        ways.sort_by_key(|way| was_in_vain && way.transport == Transport::Direct);
        let opening = Opening { dialler, exchange: &twin, news: &Notify::new() };
        let opened = tokio::select! {
            opened = opening.run(ways) => opened,
            () = self.until_silent(&twin) => return None,
        };
        let Ok(opened) = opened else {
            sleep(self.patience(true)).await;
            return None;
        };
        Some(Spare { opened, held_for: twin.lock().held_for })
    }

    async fn until_silent(&self, exchange: &Mutex<Exchange>) {
        loop {
            let is_answered = {
                let exchange = exchange.lock();
                exchange.traffic.is_greeted && exchange.transport != Some(Transport::Plain)
            };
            let left = self.patience(is_answered).saturating_sub(silence(&exchange.lock()));
            if left.is_zero() {
                return;
            }
            // Silence is counted in ticks, so it may be longer than it seems.
            sleep((left / 2).clamp(REVIEW_EVERY, SILENCE / 2)).await;
        }
    }

    async fn until_heard(&self) {
        while !self.is_heard() {
            sleep(REVIEW_EVERY).await;
        }
    }

    fn is_heard(&self) -> bool {
        silence(&self.exchange.lock()) < SILENCE
    }

    /// The recent spares since content last came.
    fn in_vain(&self) -> u32 {
        let has_flowed =
            self.exchange.lock().traffic.received >= self.received + SEGMENT_BYTES as u64;
        if has_flowed || Time::now() >= self.alarms_fade { 0 } else { self.in_vain }
    }

    /// It doubles with each spare in vain, since something on the way may hold every answer for a while.
    /// It also does after a few of any kind, so a crowd whose edge is flooded settles down.
    fn patience(&self, is_answered: bool) -> Duration {
        let round_trip = self.exchange.lock().traffic.handshake.unwrap_or_default();
        let wait = SILENCE + SILENCE_ROUND_TRIPS * round_trip.min(ROUND_TRIP_MAX);
        let wait = if is_answered { wait } else { wait + RECONNECT_AFTER };
        let alarms =
            (self.alarms_fade - Time::now()).div_duration_f32(RECONNECTS_FADE_EVERY) as u32;
        let doublings = (alarms + 1).saturating_sub(RECONNECTS_FREE).max(self.in_vain());
        wait * (1 << doublings.min(PATIENCE_DOUBLINGS_MAX))
    }
}

/// How long its connection has been silent. A request that something on the way is slow over does not
/// count, since a spare would only start over.
fn silence(exchange: &Exchange) -> Duration {
    let Some(connected_at) = exchange.connected_at.filter(|_| exchange.requests_open == 0) else {
        return Duration::ZERO;
    };
    let age = Time::now() - connected_at;
    if exchange.traffic.is_greeted { exchange.traffic.silent.min(age) } else { age }
}
