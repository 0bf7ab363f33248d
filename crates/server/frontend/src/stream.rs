//! A connection as a byte stream, which checks the lease and the undelivered content before each write.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use ridgeline_proof::Time;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::connection::Connection;

pub(crate) struct Wire(pub Rc<Connection>);

impl AsyncRead for Wire {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        to: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.sender.poll_read(cx, to)
    }
}

impl AsyncWrite for Wire {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let (connection, now) = (&*self.0, Time::now());
        if let Err(reason) = ready!(connection.sender.poll_leave(cx, now)) {
            connection.cut(reason);
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        let count = ready!(connection.sender.poll_write(cx, now, slices))?;
        if connection.is_established() {
            connection.sender.fit_unsent(connection.is_http.get());
        }
        Poll::Ready(connection.wrote(now, count).map(|()| count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Callers, hyper and rustls among them, flush only once they have written all that they hold.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.sender.note_flushed();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.sender.poll_shutdown(cx)
    }
}
