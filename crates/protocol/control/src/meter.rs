//! Counts the bytes that cross a link, so that a transfer is given up only when they stop.

use std::io;
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Buf;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsStream;

#[cfg(target_os = "linux")]
use crate::brake::{self, Brake};
use crate::limits::{METER_LOOKS, TRANSFER_BYTES_PER_SECOND_MIN};
#[cfg(target_os = "linux")]
use crate::thin::Suited;
use crate::{LinkError, within};

/// Watches one link, both ways, and does not keep it open.
#[derive(Clone, Debug, Default)]
pub struct Meter(Weak<Mutex<Counted>>);

impl Meter {
    /// The bytes that have been received, and those that the peer has acknowledged. It is `None` if
    /// the link is gone or has no socket.
    pub fn bytes(&self) -> Option<u64> {
        let stream = self.0.upgrade()?;
        let stream = stream.lock();
        Some(stream.received + stream.delivered())
    }

    /// Runs a transfer on the link, for as long as its bytes move. It fails with
    /// [`LinkError::TimedOut`] once they have stopped for `stall`, or have fallen that far behind
    /// [`TRANSFER_BYTES_PER_SECOND_MIN`]. For a short message this is [`within`].
    pub async fn while_moving<T>(
        &self,
        stall: Duration,
        transfer: impl Future<Output = Result<T, LinkError>>,
    ) -> Result<T, LinkError> {
        let Some(mut counted) = self.bytes() else { return within(stall, transfer).await };
        let (mut transfer, mut deadline) = (pin!(transfer), Instant::now() + stall);
        loop {
            let look = deadline.min(Instant::now() + stall / METER_LOOKS);
            if let Ok(outcome) = timeout_at(look, &mut transfer).await {
                return outcome;
            }
            let (now, bytes) = (Instant::now(), self.bytes().unwrap_or(counted));
            let earned = Duration::from_secs(bytes.saturating_sub(counted));
            deadline = (deadline + earned / TRANSFER_BYTES_PER_SECOND_MIN).min(now + stall);
            counted = bytes;
            if deadline <= now {
                return Err(LinkError::TimedOut);
            }
        }
    }
}

#[derive(Debug)]
struct Counted {
    tls: TlsStream<TcpStream>,
    /// Counted after TLS, so that padding is no progress.
    received: u64,
    written: u64,
    /// Only a link of rounds has it.
    #[cfg(target_os = "linux")]
    suited: Option<Suited>,
    /// Only a catalogue link has it.
    #[cfg(target_os = "linux")]
    brake: Option<Brake>,
}

impl Counted {
    /// The kernel takes megabytes at once, long before they have crossed a slow path.
    #[cfg(target_os = "linux")]
    fn delivered(&self) -> u64 {
        ridgeline_tcp::acknowledged(self.tls.get_ref().0)
    }

    #[cfg(not(target_os = "linux"))]
    fn delivered(&self) -> u64 {
        self.written
    }
}

/// A link's connection, which its two halves share.
#[derive(Clone, Debug)]
pub(crate) struct Stream(Arc<Mutex<Counted>>);

impl Stream {
    pub(crate) fn new(tls: TlsStream<TcpStream>) -> Self {
        Self(Arc::new(Mutex::new(Counted {
            tls,
            received: 0,
            written: 0,
            #[cfg(target_os = "linux")]
            suited: None,
            #[cfg(target_os = "linux")]
            brake: None,
        })))
    }

    /// Notes that it carries rounds.
    #[cfg(target_os = "linux")]
    pub(crate) fn carry_rounds(&self) {
        self.0.lock().suited = Some(Suited::ToLong);
    }

    /// Call it before each frame is sent.
    #[cfg(target_os = "linux")]
    fn suit_to_frame(&self, bytes: usize) {
        let Counted { tls, suited, .. } = &mut *self.0.lock();
        *suited = suited.map(|suited| suited.to_frame(tls.get_ref().0, bytes));
    }

    /// Notes that it carries pages of the catalogue.
    #[cfg(target_os = "linux")]
    pub(crate) fn carry_pages(&self) {
        self.0.lock().brake = Some(Brake::default());
    }

    /// Notes that it carries trees between origins. It asks for BBR again, since a route that names a
    /// congestion control overrides what a socket chose before it was connected.
    #[cfg(target_os = "linux")]
    pub(crate) fn carry_trees(&self) {
        let _ = socket2::SockRef::from(self.0.lock().tls.get_ref().0).set_tcp_congestion(b"bbr");
    }

    /// Writes and flushes a frame with its length, in which `flags` are set.
    pub(crate) async fn write_frame(&mut self, frame: &[u8], flags: u32) -> io::Result<()> {
        let length = (frame.len() as u32 | flags).to_be_bytes();
        let mut rest = length.chain(frame);
        #[cfg(target_os = "linux")]
        {
            self.suit_to_frame(frame.len());
            self.write_braked(&mut rest).await?;
        }
        self.write_all_buf(&mut rest).await?;
        self.flush().await
    }

    /// Writes a long frame as the link's brake allows, if it has one, and watches until most of it has
    /// arrived. It leaves the rest once the connection is closing.
    #[cfg(target_os = "linux")]
    async fn write_braked(&mut self, rest: &mut impl Buf) -> io::Result<()> {
        use crate::limits::OUTSTANDING_BYTES_MIN;

        match &mut self.0.lock().brake {
            Some(brake) if rest.remaining() > OUTSTANDING_BYTES_MIN => brake.begin(),
            _ => return Ok(()),
        }
        let began = Instant::now();
        while let Some((room, outstanding)) = self.look() {
            if !rest.has_remaining() && outstanding <= OUTSTANDING_BYTES_MIN as u64 {
                break;
            }
            self.write_all_buf(&mut rest.take(room)).await?;
            self.flush().await?;
            tokio::time::sleep(brake::pause(began.elapsed())).await;
        }
        Ok(())
    }

    /// The room that the brake gives, and the bytes that are outstanding.
    #[cfg(target_os = "linux")]
    fn look(&self) -> Option<(usize, u64)> {
        let Counted { tls, brake, .. } = &mut *self.0.lock();
        let flow = ridgeline_tcp::flow(tls.get_ref().0)?;
        Some((brake.as_mut()?.room(Instant::now(), flow), flow.outstanding))
    }

    pub(crate) fn meter(&self) -> Meter {
        Meter(Arc::downgrade(&self.0))
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut stream, before) = (self.0.lock(), into.filled().len());
        let outcome = Pin::new(&mut stream.tls).poll_read(context, into);
        stream.received += (into.filled().len() - before) as u64;
        outcome
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut stream = self.0.lock();
        let outcome = Pin::new(&mut stream.tls).poll_write_vectored(context, parts);
        if let Poll::Ready(Ok(bytes)) = outcome {
            stream.written += bytes as u64;
        }
        outcome
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().tls).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().tls).poll_shutdown(context)
    }
}

#[cfg(all(test, target_os = "linux"))]
impl Meter {
    pub(crate) fn congestion_control(&self) -> Vec<u8> {
        let stream = self.0.upgrade().unwrap();
        let name = socket2::SockRef::from(stream.lock().tls.get_ref().0).tcp_congestion().unwrap();
        name.into_iter().take_while(|&byte| byte != 0).collect()
    }
}
