//! A worker's connection to one parent: the socket behind the [`Fetcher`](crate::fetch::Fetcher).

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use ridgeline_control::{connect_with, explain_reset};
use ridgeline_proof::{Member, Time};
use ridgeline_tcp::{losses, make_room_to_receive, round_trip};
use ridgeline_wire::frame::{CONNECTION, LEVEL, Request, encode_hello};
use socket2::SockRef;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use crate::fetch::ParentId;
use crate::limits::{DIAL_PAUSE, RECEIVE_BYTES_PER_TURN, RECEIVE_WINDOW_BYTES, REDIAL_EVERY};
use crate::nudges::Nudges;
use crate::{Worker, credential};

/// Wakes the task that keeps one parent's connection.
#[derive(Default)]
pub(crate) struct ParentLink {
    waker: Cell<Option<Waker>>,
    /// Stay connected while idle, so that a miss waits for no handshake, and a fault shows.
    pub eager: Cell<bool>,
}

impl ParentLink {
    pub fn wake(&self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// Connects whenever there is a reason to, until the parent leaves the member table.
    pub async fn keep(self: Rc<Self>, worker: Rc<Worker>, id: ParentId) {
        let mut last_error = String::new();
        loop {
            // One that could not be reached is called now and then, or it would never be used again.
            let redial = !worker.fetcher.borrow().is_reachable(id);
            let needed = poll_fn(|cx| self.poll_needed(cx, &worker, id, !redial));
            match redial {
                true => _ = timeout(REDIAL_EVERY, needed).await,
                false => needed.await,
            }
            let Some(parent) = worker.fetcher.borrow().member(id).cloned() else { return };
            let Err(error) = self.converse(&worker, id, &parent).await.map_err(explain_reset);
            worker.drive(|fetcher| fetcher.handle_closed(Time::now(), id));
            worker.count_parents(Time::now());
            if !worker.fetcher.borrow().is_reachable(id) && last_error != error.to_string() {
                tracing::warn!("cannot fetch from {}: {error}", parent.id);
            }
            last_error = error.to_string();
            sleep(DIAL_PAUSE).await;
        }
    }

    fn poll_needed(&self, cx: &Context, worker: &Worker, id: ParentId, if_eager: bool) -> Poll<()> {
        self.waker.set(Some(cx.waker().clone()));
        let fetcher = worker.fetcher.borrow();
        let needed = fetcher.silent_since(id).is_some() || (if_eager && self.eager.get());
        if needed || fetcher.member(id).is_none() { Poll::Ready(()) } else { Poll::Pending }
    }

    #[tracing::instrument("fetches", level = "debug", skip_all, fields(parent = %parent.id), err(level = "debug"))]
    async fn converse(
        &self,
        worker: &Rc<Worker>,
        id: ParentId,
        parent: &Member,
    ) -> io::Result<std::convert::Infallible> {
        let port = parent.addresses.udp.expect("a parent has a data port");
        let address = parent.addresses.port_for(port, &worker.relay.member().addresses);
        let time = worker.fetcher.borrow().patience(id).to_connect();
        let dscp = worker.relay.parent_dscp;
        let mark = |socket: SockRef| dscp.map_or(Ok(()), |dscp| dscp.mark(&socket));
        let mut stream =
            timeout(time, connect_with(&worker.relay.identity, address, mark)).await??;
        let round_trip = round_trip(&stream).unwrap_or_default();
        worker.fetcher.borrow_mut().handle_opened(id, round_trip);
        stream.set_nodelay(true)?;
        make_room_to_receive(&stream, RECEIVE_WINDOW_BYTES)?;
        if let Some(name) = worker.relay.congestion_control {
            // The frontend reports a host that refuses it.
            let _ = SockRef::from(&stream).set_tcp_congestion(name.as_bytes());
        }
        let _guard = worker.relay.filter.guard(stream.local_addr()?);
        let mut hello = Vec::new();
        encode_hello(&credential(&worker.relay.identity, parent), &mut hello);
        Request::Level(LEVEL).encode(&mut hello);
        stream.write_all(&hello).await?;
        let greeted = Time::now();
        let (mut nudges, mut timer) = (Nudges::new(round_trip), pin!(sleep(Duration::ZERO)));
        poll_fn(|cx| {
            self.waker.set(Some(cx.waker().clone()));
            let now = Time::now();
            let reading = self.poll_read(cx, worker, id, &stream, now)?;
            let silent_since = worker.fetcher.borrow().silent_since(id);
            if let Some(since) = silent_since {
                if nudges.is_due(now, since, || losses(&stream)) {
                    Request::Cancel(CONNECTION).encode(worker.fetcher.borrow_mut().output(id));
                }
                if nudges.is_lossy(now) {
                    timer.as_mut().reset(Instant::now() + (nudges.due - now));
                    if timer.as_mut().poll(cx).is_ready() {
                        cx.waker().wake_by_ref();
                    }
                }
            }
            self.poll_write(cx, worker, id, &stream)?;
            let fetcher = worker.fetcher.borrow();
            if reading.is_pending() && fetcher.is_overdue(now, id, greeted) {
                return Poll::Ready(Err(io::Error::other("it does not answer")));
            }
            match fetcher.member(id) {
                Some(_) => Poll::Pending,
                None => Poll::Ready(Err(io::Error::other("it has left the overlay"))),
            }
        })
        .await
    }

    /// Pending once the socket is empty. Ready if it stopped to let other tasks run.
    fn poll_read(
        &self,
        cx: &mut Context,
        worker: &Rc<Worker>,
        id: ParentId,
        stream: &TcpStream,
        now: Time,
    ) -> Poll<io::Result<()>> {
        let mut bytes = 0;
        while bytes < RECEIVE_BYTES_PER_TURN {
            ready!(stream.poll_read_ready(cx))?;
            let read = |into: &mut [io::IoSliceMut]| {
                Ok(rustix::io::readv(stream, into).inspect(|count| bytes += count)?)
            };
            // A short read has emptied the socket, so no second call is needed to learn that.
            let received = stream.try_io(Interest::READABLE, || {
                let more = worker.drive(|fetcher| fetcher.receive(now, id, read))?;
                more.then_some(()).ok_or(io::ErrorKind::WouldBlock.into())
            });
            unless_blocked(received)?;
        }
        cx.waker().wake_by_ref();
        Poll::Ready(Ok(()))
    }

    fn poll_write(
        &self,
        cx: &mut Context,
        worker: &Worker,
        id: ParentId,
        stream: &TcpStream,
    ) -> io::Result<()> {
        let mut fetcher = worker.fetcher.borrow_mut();
        let output = fetcher.output(id);
        while !output.is_empty() && stream.poll_write_ready(cx)?.is_ready() {
            unless_blocked(stream.try_write(output).map(|written| drop(output.drain(..written))))?;
        }
        Ok(())
    }
}

fn unless_blocked(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| (error.kind() == io::ErrorKind::WouldBlock).then_some(()).ok_or(error))
}
