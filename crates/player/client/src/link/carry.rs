//! A link's task: writes its asks, reads its frames and keeps its time.

use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use parking_lot::Mutex;
use ridgeline_proof::Time;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, Sleep, sleep};

use super::buffers;
use super::exchange::Exchange;
use super::throttle::Throttle;
use crate::error::Fault;
use crate::limits::TICK;

pub(super) struct Carrier<S> {
    stream: S,
    input: BytesMut,
    output: BytesMut,
    exchange: Arc<Mutex<Exchange>>,
    /// The line's rate, if it is given, and the wait that the last read has earned.
    throttle: Option<(Arc<Throttle>, Pin<Box<Sleep>>)>,
    tick: Pin<Box<Sleep>>,
    ticking: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Carrier<S> {
    pub fn new(
        stream: S,
        input: BytesMut,
        exchange: Arc<Mutex<Exchange>>,
        throttle: Option<Arc<Throttle>>,
    ) -> Self {
        let (output, tick) = (BytesMut::new(), Box::pin(sleep(TICK)));
        let throttle = throttle.map(|throttle| (throttle, Box::pin(sleep(Duration::ZERO))));
        Self { stream, input, output, exchange, throttle, tick, ticking: true }
    }

    pub async fn run(mut self) {
        self.exchange.lock().count_wire_bytes(self.input.len());
        let Err(fault) = match self.handle_input() {
            Ok(()) => std::future::poll_fn(|context| self.poll(context)).await,
            Err(fault) => Err(fault),
        };
        self.exchange.lock().end(fault);
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<Result<Infallible, Fault>> {
        // A full socket must not stop the reading, or both ends would wait for each other.
        let _ = self.poll_write(context)?;
        let read = self.poll_read(context)?;
        buffers::release(&mut self.input);
        while self.ticking && self.tick.as_mut().poll(context).is_ready() {
            let is_held_back = self.throttle.as_ref().is_some_and(|(_, wait)| !wait.is_elapsed());
            self.ticking = false;
            if is_held_back || self.exchange.lock().handle_tick(Time::now()) {
                self.start_ticking();
            }
        }
        if read.is_ready() {
            // Readers get their turn first, and verify the bytes while those are in the cache.
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn start_ticking(&mut self) {
        if !std::mem::replace(&mut self.ticking, true) {
            self.tick.as_mut().reset(Instant::now() + TICK);
        }
    }

    /// Writes all the requests that have gathered since the last poll in one call.
    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Fault>> {
        {
            let exchange = &mut *self.exchange.lock();
            exchange.writer.get_or_insert_with(|| context.waker().clone());
            self.output.extend_from_slice(&exchange.output);
            exchange.output.clear();
        }
        while !self.output.is_empty() {
            self.start_ticking();
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.output))? {
                0 => return Poll::Ready(Err(Fault::Closed)),
                written => self.output.advance(written),
            }
        }
        Pin::new(&mut self.stream).poll_flush(context).map_err(Fault::from)
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Fault>> {
        let mut most = usize::MAX;
        if let Some((throttle, wait)) = &mut self.throttle {
            ready!(wait.as_mut().poll(context));
            most = throttle.read_bytes();
        }
        buffers::make_room(&mut self.input);
        let (held, capacity) = (self.input.len(), self.input.capacity());
        let limit = self.exchange.lock().read_limit(held, capacity - held).min(most);
        let room = &mut (&mut self.input).limit(limit);
        Poll::Ready(match ready!(pin!(self.stream.read_buf(room)).poll(context))? {
            0 => Err(Fault::Closed),
            read => {
                if let Some((throttle, wait)) = &mut self.throttle {
                    wait.as_mut().reset(throttle.pay(read));
                }
                self.exchange.lock().count_wire_bytes(read);
                self.handle_input()
            }
        })
    }

    fn handle_input(&mut self) -> Result<(), Fault> {
        self.exchange.lock().handle_input(&mut self.input)
    }
}
