//! Holds links to a rate by how fast they read: all of a client's to [`crate::Config::line_rate`], and a
//! mirror's to the overflow. TCP's window then has the sender follow.

use std::io;
use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::limits::SEGMENT_BYTES;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::limits::READ_AHEAD_FIRST;

/// What one read may take of the line. Time that was not used is kept for as long, since timers are
/// coarse.
const TURN: Duration = Duration::from_millis(20);

/// The reads that a throttled socket's buffer holds. With a few sockets, that fills a round trip of 200 ms.
const TURNS_BUFFERED: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct Throttle {
    /// In bytes a second, and zero for none.
    rate: AtomicU64,
    paid_until: Mutex<Option<Instant>>,
}

impl Throttle {
    pub fn new(rate: NonZeroU64) -> Self {
        Self { rate: rate.get().into(), paid_until: Mutex::default() }
    }

    pub(super) fn set_rate(&self, rate: Option<NonZeroU64>) {
        self.rate.store(rate.map_or(0, NonZeroU64::get), Ordering::Relaxed);
    }

    fn rate(&self) -> f64 {
        NonZeroU64::new(self.rate.load(Ordering::Relaxed))
            .map_or(f64::INFINITY, |it| it.get() as f64)
    }

    pub(super) fn read_bytes(&self) -> usize {
        ((self.rate() * TURN.as_secs_f64()) as usize).max(SEGMENT_BYTES)
    }

    /// Says when the link that has read `bytes` may read again.
    pub(super) fn pay(&self, bytes: usize) -> Instant {
        let (paid_until, now) = (&mut *self.paid_until.lock(), Instant::now());
        let start = paid_until.map_or(now, |paid| paid.max(now.checked_sub(TURN).unwrap_or(now)));
        *paid_until.insert(start + Duration::from_secs_f64(bytes as f64 / self.rate()))
    }
}

/// A socket that is read no faster than any of some throttles allows. It writes only with `send`, since `writev`
/// raises SIGPIPE once the peer has closed, and that kills a launcher that is not written in Rust.
pub(super) struct Socket {
    stream: TcpStream,
    throttles: Vec<Arc<Throttle>>,
    wait: Option<Pin<Box<Sleep>>>,
    /// The receive buffer that it has asked the system for, if it has.
    buffer: Option<usize>,
}

impl Socket {
    pub fn new(stream: TcpStream, throttles: Vec<Arc<Throttle>>) -> Self {
        Self { stream, throttles, wait: None, buffer: None }
    }

    /// A buffer that holds a whole response would let the sender run ahead of any pace. Once it is set, the
    /// system no longer sizes it.
    fn fit_buffer(&mut self, read_bytes: usize) {
        let wanted = read_bytes.saturating_mul(TURNS_BUFFERED).min(READ_AHEAD_FIRST);
        let is_due = match self.buffer {
            None => read_bytes < usize::MAX,
            Some(buffer) => 2 * buffer.max(wanted) > 3 * buffer.min(wanted),
        };
        if is_due {
            self.buffer = Some(wanted);
            // If it is refused, the sender only sends in longer bursts.
            let _ = socket2::SockRef::from(&self.stream).set_recv_buffer_size(wanted);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let most = self.throttles.iter().map(|it| it.read_bytes()).min().unwrap_or(usize::MAX);
        self.fit_buffer(most);
        let Self { stream, throttles, wait, .. } = &mut *self;
        if most == usize::MAX {
            return Pin::new(stream).poll_read(context, into);
        }
        if let Some(wait) = wait {
            ready!(wait.as_mut().poll(context));
        }
        let mut part = ReadBuf::new(into.initialize_unfilled_to(most.min(into.remaining())));
        ready!(Pin::new(stream).poll_read(context, &mut part))?;
        let read = part.filled().len();
        into.advance(read);
        let next = throttles.iter().map(|throttle| throttle.pay(read)).max();
        *wait = next.filter(|&next| next > Instant::now()).map(|next| Box::pin(sleep_until(next)));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
