//! A small read-only HTTP server, for the admin endpoint and the live page.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::task::AbortHandle;

use super::limits::{ACCEPT_RETRY_PAUSE, CONNECTION_TIME_MAX, CONNECTIONS_MAX, REQUEST_BYTES_MAX};

/// A whole response.
pub type Response = hyper::Response<Full<Bytes>>;

/// The content type of plain text.
pub const PLAIN: &str = "text/plain; charset=utf-8";

/// Answers GET and HEAD with `page`, for ever. `page` is also told who asks.
pub async fn serve(
    listener: TcpListener,
    page: impl Fn(IpAddr, &Request<Incoming>) -> Response + Send + Sync + 'static,
) -> Infallible {
    let page = Arc::new(page);
    let mut open = VecDeque::<AbortHandle>::new();
    loop {
        let (tcp, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an admin connection");
                tokio::time::sleep(ACCEPT_RETRY_PAUSE).await;
                continue;
            }
        };
        open.retain(|task| !task.is_finished());
        if open.len() >= CONNECTIONS_MAX
            && let Some(oldest) = open.pop_front()
        {
            oldest.abort();
        }
        let page = page.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            std::future::ready(Ok::<_, Infallible>(match *request.method() {
                Method::GET | Method::HEAD => page(from.ip().to_canonical(), &request),
                _ => respond(StatusCode::METHOD_NOT_ALLOWED, PLAIN, "only GET and HEAD\n"),
            }))
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(REQUEST_BYTES_MAX)
            .serve_connection(TokioIo::new(tcp), service);
        let task = tokio::spawn(tokio::time::timeout(CONNECTION_TIME_MAX, connection));
        open.push_back(task.abort_handle());
    }
}

/// A response that a browser neither keeps, frames nor lets load anything from elsewhere.
pub fn respond(status: StatusCode, kind: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = status;
    for (name, value) in [
        (header::CONTENT_TYPE, kind),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// The answer for an unknown path.
pub fn not_found() -> Response {
    respond(StatusCode::NOT_FOUND, PLAIN, "not found\n")
}
