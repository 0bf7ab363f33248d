//! A plain HTTP client, as a browser or curl is: it believes whatever an edge sends.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::header::{HOST, RANGE};
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use tokio::net::TcpSocket;
use tokio::time::timeout;

/// The receive buffer asked of the kernel, which doubles it.
const SOCKET_BYTES: u32 = 64 << 10;
const READ_BYTES_MAX: usize = 16 << 10;

/// The most that the socket and hyper hold of a body that nobody reads.
pub const BUFFERED_BYTES_MAX: u64 = 3 * SOCKET_BYTES as u64 + 4 * READ_BYTES_MAX as u64;

/// Sends one request on a connection of its own. `range` is an offset and a length.
pub async fn request(
    server: SocketAddr,
    method: Method,
    path: &str,
    range: Option<(u64, u64)>,
) -> Result<Response<Incoming>> {
    let socket = if server.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_recv_buffer_size(SOCKET_BYTES)?;
    let stream = TokioIo::new(socket.connect(server).await?);
    let mut http = hyper::client::conn::http1::Builder::new();
    let (mut sender, connection) = http.max_buf_size(READ_BYTES_MAX).handshake(stream).await?;
    tokio::spawn(connection);
    let mut request = Request::builder().method(method).uri(path).header(HOST, server.to_string());
    if let Some((offset, length)) = range {
        request = request.header(RANGE, format!("bytes={offset}-{}", offset + length - 1));
    }
    Ok(sender.send_request(request.body(Empty::<Bytes>::new())?).await?)
}

/// The body of a short, successful response.
pub async fn fetch(server: SocketAddr, method: Method, path: &str) -> Result<Bytes> {
    let exchange = async {
        let response = request(server, method, path, None).await?;
        ensure!(response.status().is_success(), "{server}{path} said {}", response.status());
        Ok(response.into_body().collect().await?.to_bytes())
    };
    timeout(Duration::from_secs(2), exchange).await?
}
