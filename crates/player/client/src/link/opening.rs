//! Finding a way to one edge. Each way is sent all requests so far, and the first to answer is kept.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::BytesMut;
use futures_util::FutureExt;
use parking_lot::Mutex;
use ridgeline_proof::Time;
use ridgeline_wire::frame::{HEADER_BYTES, Header};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::dial::{self, Dialled, Dialler, Stream};
use super::exchange::Exchange;
use super::proxy::Proxy;
use super::throttle::Socket;
use super::{plain, tls};
use crate::error::Fault;
use crate::limits::{CONNECT_WITHIN, PLAIN_CONNECT_WITHIN, PLAIN_HELD_MAX, RECONNECT_AFTER};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transport {
    /// UDP to the data port. It is no [`Way`], since it needs no connection.
    Datagrams,
    /// TCP to the data port.
    Direct,
    Http,
    Https,
    /// One ordinary request to the HTTP port for each ask.
    Plain,
    /// The same to a mirror. It is no [`Way`] to an edge.
    Mirror,
}

impl Transport {
    /// What reports call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Datagrams => "udp",
            Self::Direct => "tcp",
            Self::Http | Self::Plain => "http",
            Self::Https => "https",
            Self::Mirror => "mirror",
        }
    }
}

/// A way to connect to an edge.
#[derive(Debug)]
pub(crate) struct Way {
    pub transport: Transport,
    /// Its `host:port`, and the proxy that leads there.
    pub target: String,
    pub proxy: Option<Proxy>,
    /// How long the way before it may go unanswered before this one is tried too.
    pub after: Duration,
}

/// The way that answered, its connection, and what was read from that.
pub(super) type Opened = (Transport, Box<dyn Stream>, BytesMut);

pub(super) struct Opening<'a> {
    pub dialler: Dialler,
    pub exchange: &'a Mutex<Exchange>,
    pub news: &'a Notify,
}

/// Counts among the link's [open requests](Exchange::requests_open) while it lives.
struct OpenRequest<'a>(&'a Mutex<Exchange>);

impl<'a> OpenRequest<'a> {
    fn new(exchange: &'a Mutex<Exchange>) -> Self {
        exchange.lock().requests_open += 1;
        Self(exchange)
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        self.0.lock().requests_open -= 1;
    }
}

impl Opening<'_> {
    /// Fails with the first way's error once all have failed.
    pub async fn run(&self, ways: Vec<&Way>) -> io::Result<Opened> {
        let (mut ways, mut attempts, mut failure) = (ways.into_iter().peekable(), Vec::new(), None);
        let (mut timer, mut began) = (pin!(sleep(Duration::ZERO)), Instant::now());
        poll_fn(|context| {
            loop {
                // An edge that has taken the connection may only be overloaded.
                let is_connected = self.exchange.lock().traffic.handshake.is_some();
                let least = match self.dialler.round_trip {
                    _ if is_connected => RECONNECT_AFTER,
                    round_trip => 2 * round_trip.unwrap_or_default(),
                };
                let is_due = |way: &&Way| {
                    attempts.is_empty() || {
                        timer.as_mut().reset(began + way.after.max(least));
                        timer.as_mut().poll(context).is_ready()
                    }
                };
                if let Some(way) = ways.next_if(is_due) {
                    attempts.push(Box::pin(self.attempt(way)));
                    began = Instant::now();
                    continue;
                }
                if attempts.is_empty() {
                    let none = || io::Error::other("it has no such port");
                    return Poll::Ready(Err(failure.take().unwrap_or_else(none)));
                }
                let mut polled = attempts.iter_mut().map(|it| it.poll_unpin(context)).enumerate();
                match polled.find(|(_, outcome)| outcome.is_ready()) {
                    Some((place, Poll::Ready(Err(error)))) => {
                        drop(attempts.remove(place));
                        failure.get_or_insert(error);
                    }
                    Some((_, opened)) => return opened,
                    None => return Poll::Pending,
                }
            }
        })
        .await
    }

    async fn attempt(&self, way: &Way) -> io::Result<Opened> {
        let unanswered = |_| io::Error::new(io::ErrorKind::TimedOut, Fault::Silent);
        let mut held_for = Duration::ZERO;
        let patience =
            if way.transport == Transport::Plain { PLAIN_CONNECT_WITHIN } else { CONNECT_WITHIN };
        let connected =
            timeout(patience, self.connect(way, &mut held_for)).await.map_err(unanswered)?;
        let (mut stream, mut input) = connected?;
        let mut written = 0;
        poll_fn(|context| {
            let exchange = &mut *self.exchange.lock();
            exchange.writer = Some(context.waker().clone());
            while written < exchange.output.len() {
                let unwritten = &exchange.output[written..];
                written += ready!(Pin::new(&mut stream).poll_write(context, unwritten))?;
            }
            ready!(Pin::new(&mut stream).poll_flush(context))?;
            while input.len() < HEADER_BYTES {
                if ready!(pin!(stream.read_buf(&mut input)).poll(context))? == 0 {
                    return Poll::Ready(Err(io::Error::other(Fault::Closed)));
                }
            }
            if input.first_chunk().is_some_and(|&first| Header::decode(first).is_err()) {
                return Poll::Ready(Err(dial::not_an_edge()));
            }
            exchange.held_for = held_for;
            exchange.output.clear();
            Poll::Ready(Ok(()))
        })
        .await?;
        Ok((way.transport, stream, input))
    }

    /// Sets `held_for` if something on this way may hold answers back.
    async fn connect(
        &self,
        way: &Way,
        held_for: &mut Duration,
    ) -> io::Result<(Box<dyn Stream>, BytesMut)> {
        fn boxed(dialled: Dialled<impl Stream>) -> (Box<dyn Stream>, BytesMut) {
            (Box::new(dialled.stream), dialled.input)
        }
        let (target, proxy) = (&way.target, way.proxy.as_ref());
        let connect = async || {
            let dialled = self.dialler.connect(target, proxy).await?;
            self.exchange.lock().connected_at = Some(Time::now());
            Ok::<_, io::Error>(self.timed(dialled))
        };
        Ok(match way.transport {
            Transport::Datagrams | Transport::Mirror | Transport::Direct => boxed(connect().await?),
            Transport::Http => {
                let stream = connect().await?.stream;
                let _open = OpenRequest::new(self.exchange);
                boxed(dial::upgrade(stream, target).await?)
            }
            Transport::Https => {
                let socket = Socket::new(connect().await?.stream, Vec::new());
                let stream = Box::new(Box::pin(tls::secure(socket, target)).await?);
                boxed(dial::upgrade(stream, target).await?)
            }
            Transport::Plain => {
                let _open = OpenRequest::new(self.exchange);
                let held = self.exchange.lock().held.clone();
                let dialled = Box::pin(plain::open(self.dialler, target, proxy, held)).await?;
                self.exchange.lock().connected_at = Some(Time::now());
                *held_for = dialled.round_trip + PLAIN_HELD_MAX;
                boxed(self.timed(dialled))
            }
        })
    }

    fn timed<S>(&self, dialled: Dialled<S>) -> Dialled<S> {
        self.exchange.lock().traffic.handshake.get_or_insert(dialled.round_trip);
        self.news.notify_waiters();
        dialled
    }
}
