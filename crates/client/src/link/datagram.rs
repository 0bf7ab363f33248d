//! Asks over UDP: getting a first pass, and showing that datagrams get through.

use std::io;
use std::pin::pin;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use ridgeline_config::Edge;
use ridgeline_core::{Hash, KeyId, Time};
use ridgeline_pull::{Driver, Entry, Failure, Outcome, Settings};
use ridgeline_wire::Ask;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::{Carrier, Waiter, http};
use crate::Config;
use crate::limits::{CONNECT_WITHIN, PASS_OVER_HTTP_AFTER};

/// Any edge refuses this at once, from memory.
const PING: Ask = Ask::Key { key: KeyId([0; 16]), table: Hash::ZERO };

pub(super) struct Datagrams {
    driver: Driver<Waiter>,
    open: usize,
}

/// Says hello. A flood can drown hellos, so a pass is soon asked for over HTTP as well.
pub(super) async fn open(config: &Config, edge: &Edge) -> io::Result<Datagrams> {
    let Config { source, gro, datagram_bytes_max, .. } = *config;
    let usual = Settings { source, gro, datagram_bytes_max, ..Settings::default() };
    let patient = Settings { silence: CONNECT_WITHIN, ..usual.clone() };
    let driver = Driver::connect(edge.udp, patient, Entry::Hello(config.ticket.clone()))?;
    let mut link = Datagrams { driver, open: 0 };
    let mut pass = pin!(sleep(PASS_OVER_HTTP_AFTER).then(|()| http::pass(config, edge)).fuse());
    std::future::poll_fn(|context| {
        if let Poll::Ready(Ok(pass)) = pass.as_mut().poll(context) {
            link.driver.set_pass(pass);
            link.ask(PING, oneshot::channel().0);
        }
        let answered = link.poll_carry(context, |_, _| {})?.is_ready();
        match link.driver.counts().silences {
            0 if answered || link.driver.rtt().is_some() => Poll::Ready(Ok(())),
            0 => Poll::Pending,
            _ => Poll::Ready(Err(io::Error::other(Failure::Silent))),
        }
    })
    .await?;
    link.driver.set_silence(usual.silence);
    Ok(link)
}

impl Carrier for Datagrams {
    fn ask(&mut self, ask: Ask, waiter: Waiter) {
        self.open += 1;
        self.driver.ask(ask, waiter);
    }

    fn poll_carry(
        &mut self,
        context: &mut Context<'_>,
        mut deliver: impl FnMut(Waiter, Outcome),
    ) -> Poll<io::Result<()>> {
        let ended = self.driver.poll_drive(context, |waiter, outcome| {
            self.open -= 1;
            deliver(waiter, outcome);
        });
        ended.map(Ok)
    }

    fn tidy(&mut self, _now: Time) -> io::Result<usize> {
        let queued = self.driver.queued();
        self.driver.retain_queued(|waiter| !waiter.is_closed());
        self.open -= queued - self.driver.queued();
        Ok(self.open)
    }

    fn appetite(&self) -> usize {
        self.driver.appetite()
    }
}
