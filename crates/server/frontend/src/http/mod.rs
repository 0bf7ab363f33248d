//! HTTP/1.1 on one connection. A request goes from `routes` through `resolve` (names and channels)
//! and `file` (status and headers) to `body`.

mod ask;
mod body;
mod content_type;
mod file;
mod log_line;
mod mirror;
mod range;
mod resolve;
mod resuming;
mod routes;
mod ticket;

use std::cell::Cell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::mem::replace;
use std::pin::Pin;
use std::rc::Rc;

use bytes::BytesMut;
use futures_util::FutureExt;
use hyper::StatusCode;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};

pub use self::range::select as select_ranges;
use crate::connection::Connection;
use crate::limits::{HEAD_BYTES_MAX, TURN_BYTES_MIN};
use crate::metrics::Cut;

/// Serves requests, and gives the stream back. If the last one upgraded it, also gives what has
/// been read past that.
pub(crate) async fn serve<S: AsyncRead + AsyncWrite + Unpin>(
    connection: &Rc<Connection>,
    stream: S,
) -> Result<(S, Option<BytesMut>), Cut> {
    let (upgraded, was_used) = (Cell::new(false), Cell::new(false));
    let service = service_fn(|request| {
        was_used.set(true);
        let response = routes::respond(connection, request).inspect(|response| {
            upgraded.set(response.status() == StatusCode::SWITCHING_PROTOCOLS);
            connection.shared().metrics.responded(response.status());
        });
        Box::pin(response.map(Ok::<_, Infallible>))
    });
    let mut http = http1::Builder::new()
        .max_header_size(HEAD_BYTES_MAX)
        // With this much unwritten, hyper takes no more from a body.
        .max_buf_size(TURN_BYTES_MIN)
        .half_close(true)
        .serve_connection(TokioIo::new(stream), service);
    let mut is_last = false;
    let served = poll_fn(|cx| {
        // The next request is for the node's next process. hyper would drop a first one unread.
        if connection.local.is_closing.get() && was_used.get() && !replace(&mut is_last, true) {
            Pin::new(&mut http).graceful_shutdown();
        }
        http.poll_without_shutdown(cx)
    });
    match served.await {
        Ok(()) => {}
        // The responses before a bad request must still arrive (RFC 9112, section 9.6).
        Err(error) if is_bad_request(&error) && !connection.activity.is_responding.get() => {
            connection.asker.note_refusal();
            connection.shared().metrics.responded(StatusCode::BAD_REQUEST);
        }
        Err(_) => return Err(Cut::Broken),
    }
    let parts = http.into_parts();
    Ok((parts.io.into_inner(), upgraded.get().then(|| parts.read_buf.into())))
}

fn is_bad_request(error: &hyper::Error) -> bool {
    error.is_parse() || error.is_incomplete_message()
}
