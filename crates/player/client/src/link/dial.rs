//! Making connections: the TCP handshake, a tunnel through a proxy, and the HTTP upgrade.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http_body_util::Empty;
use hyper::client::conn::http1;
use hyper::header::{CONNECTION, HOST, PROXY_AUTHENTICATE, UPGRADE};
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use ridgeline_wire::frame::{ASKS_PATH, ASKS_PROTOCOL};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::{Instant, timeout};

use super::proxy::Proxy;
use crate::limits::{DIALS_MAX, HOST_ADDRESSES_MAX, REDIAL_FIRST, REDIAL_MIN, RESPONSE_BYTES_MAX};

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> Stream for S {}

/// A connection, at some step of being set up.
pub(super) struct Dialled<S> {
    pub stream: S,
    /// How long the last step took.
    pub round_trip: Duration,
    /// What was read along with an HTTP response.
    pub input: BytesMut,
}

/// What every connection to one edge is made with.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Dialler {
    pub source: Option<IpAddr>,
    /// The round trip to expect, if one is known.
    pub round_trip: Option<Duration>,
    /// Whether to ask for small segments. Windows has no such option.
    #[cfg_attr(not(unix), expect(dead_code))]
    pub is_narrow: bool,
}

impl Dialler {
    /// Connects to `target`, which is `host:port`, through the proxy if there is one.
    pub(super) async fn connect(
        self,
        target: &str,
        proxy: Option<&Proxy>,
    ) -> io::Result<Dialled<TcpStream>> {
        let Some(proxy) = proxy else { return self.handshake(target).await };
        let stream = proxy.reach(self).await.map_err(|error| proxy.blame(error))?;
        let tunnel = |request| take_over(stream, request, |status| status.is_success());
        Box::pin(proxy.authorised(Request::connect(target).header(HOST, target), tunnel)).await
    }

    pub(super) async fn handshake(self, target: &str) -> io::Result<Dialled<TcpStream>> {
        let attempt = |address: SocketAddr| async move {
            let socket =
                if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
            if let Some(source) = self.source {
                socket.bind((source, 0).into())?;
            }
            socket.set_nodelay(true)?;
            #[cfg(unix)]
            if self.is_narrow {
                let _ = socket2::SockRef::from(&socket)
                    .set_tcp_mss(crate::limits::NARROW_SEGMENT_BYTES);
            }
            #[cfg(target_os = "linux")]
            ridgeline_tcp::retransmit_promptly(&socket);
            let began = Instant::now();
            let stream = socket.connect(address).await?;
            Ok(Dialled { stream, round_trip: began.elapsed(), input: BytesMut::new() })
        };
        self.race(in_turn(lookup_host(target).await?.collect()), attempt).await
    }

    /// The kernel repeats a lost SYN only after a second, so further attempts start until one
    /// succeeds. They take the addresses in turn, and one that has failed is not tried again.
    async fn race<T, Attempt: Future<Output = io::Result<T>>>(
        self,
        mut addresses: VecDeque<SocketAddr>,
        attempt: impl Fn(SocketAddr) -> Attempt,
    ) -> io::Result<T> {
        let known = self.round_trip.map(|round_trip| (round_trip * 3 / 2).max(REDIAL_MIN));
        let mut waits = [known.unwrap_or(REDIAL_FIRST)].into_iter();
        let (mut attempts, mut left) = (FuturesUnordered::new(), addresses.len().max(DIALS_MAX));
        let mut failure = io::Error::other("the host name has no address");
        while let Some(&address) = addresses.front() {
            if left > 0 {
                attempts.push(attempt(address).map(move |outcome| (address, outcome)));
                addresses.rotate_left(1);
                left -= 1;
            }
            match timeout(waits.next().or(known).unwrap_or(REDIAL_MIN), attempts.next()).await {
                Ok(Some((_, Ok(connected)))) => return Ok(connected),
                Ok(Some((failed, Err(error)))) => {
                    addresses.retain(|&address| address != failed);
                    failure = error;
                }
                Ok(None) => break,
                Err(_) => {}
            }
        }
        Err(failure)
    }
}

/// A host's addresses in random order, with the two families taking turns (RFC 8305, section 4).
fn in_turn(mut addresses: Vec<SocketAddr>) -> VecDeque<SocketAddr> {
    let prefers_ipv4 = addresses.first().is_some_and(SocketAddr::is_ipv4);
    fastrand::shuffle(&mut addresses);
    let mut counts = [0, 0];
    let turn = |address: SocketAddr| {
        let family = usize::from(address.is_ipv4() != prefers_ipv4);
        counts[family] += 1;
        (counts[family], family, address)
    };
    let turns: BTreeSet<_> = addresses.into_iter().map(turn).collect();
    turns.into_iter().take(HOST_ADDRESSES_MAX).map(|(.., address)| address).collect()
}

pub(super) fn http() -> http1::Builder {
    let mut settings = http1::Builder::new();
    // `writev` raises SIGPIPE on a closed socket, which kills a launcher that is not in Rust.
    settings.writev(false);
    settings
}

/// The error for a first answer that no edge would give.
pub(super) fn not_an_edge() -> io::Error {
    io::Error::other("something else answers in its place, such as this network's login page")
}

/// The error for an unwelcome status.
pub(super) fn refused(status: StatusCode) -> io::Error {
    io::Error::other(Refusal { status, is_passed_on: false })
}

/// The same for a response that a proxy may have had from the edge. A proxy's own 407 has a
/// challenge, which it removes from what it passes on (RFC 9110, section 11.7.1).
pub(super) fn refused_by_either<Body>(response: &Response<Body>) -> io::Error {
    let is_passed_on = !response.headers().contains_key(PROXY_AUTHENTICATE);
    io::Error::other(Refusal { status: response.status(), is_passed_on })
}

#[derive(Debug, thiserror::Error)]
#[error("it answers with HTTP status {status}")]
struct Refusal {
    status: StatusCode,
    is_passed_on: bool,
}

/// Whether the proxy seems to have refused the password.
pub(super) fn is_wrong_password(error: &io::Error) -> bool {
    let refusal = error.get_ref().and_then(|cause| cause.downcast_ref::<Refusal>());
    refusal.is_some_and(|it| {
        it.status == StatusCode::PROXY_AUTHENTICATION_REQUIRED && !it.is_passed_on
    })
}

/// Turns an HTTP connection into one of asks and frames.
pub(super) async fn upgrade<S: Stream>(stream: S, target: &str) -> io::Result<Dialled<S>> {
    let request = Request::get(ASKS_PATH).header(HOST, target);
    let request = request.header(CONNECTION, "upgrade").header(UPGRADE, ASKS_PROTOCOL);
    Box::pin(take_over(stream, request, |status| status == StatusCode::SWITCHING_PROTOCOLS)).await
}

/// Sends a request after whose response the connection no longer carries HTTP.
async fn take_over<S: Stream>(
    stream: S,
    request: hyper::http::request::Builder,
    agrees: fn(StatusCode) -> bool,
) -> io::Result<Dialled<S>> {
    let (began, mut settings) = (Instant::now(), http());
    settings.max_buf_size(RESPONSE_BYTES_MAX);
    let request = request.body(Empty::<Bytes>::new()).map_err(io::Error::other)?;
    let (mut sender, connection) =
        settings.handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
    let exchange = async {
        let response = sender.send_request(request).await.map_err(io::Error::other)?;
        match response.status() {
            status if agrees(status) => {
                hyper::upgrade::on(response).await.map_err(io::Error::other)
            }
            status => Err(refused(status)),
        }
    };
    let carry = async { connection.with_upgrades().await.map_err(io::Error::other) };
    let (upgraded, ()) = tokio::try_join!(exchange, carry)?;
    let parts = upgraded.downcast::<TokioIo<S>>().expect("the stream that was given");
    let (stream, input) = (parts.io.into_inner(), parts.read_buf[..].into());
    Ok(Dialled { stream, round_trip: began.elapsed(), input })
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// The addresses that SYNs go to, for a player with IPv4 only that is 220 ms from the host.
    async fn syns(round_trip: Option<Duration>, addresses: &[&str]) -> Vec<SocketAddr> {
        let sent = RefCell::new(Vec::new());
        let attempt = async |address: SocketAddr| {
            if address.is_ipv6() {
                return Err(io::ErrorKind::NetworkUnreachable.into());
            }
            sent.borrow_mut().push(address);
            tokio::time::sleep(Duration::from_millis(220)).await;
            Ok(())
        };
        let addresses = in_turn(addresses.iter().map(|text| text.parse().unwrap()).collect());
        Dialler { source: None, round_trip, is_narrow: false }
            .race(addresses, attempt)
            .await
            .unwrap();
        sent.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_cannot_be_reached_does_not_fail_a_slow_one() {
        let near = Some(Duration::from_millis(1));
        assert!(!syns(near, &["[2001:db8::1]:80", "192.0.2.1:80"]).await.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_far_edge_gets_one_syn_and_a_near_one_that_is_silent_gets_more() {
        for (expected_ms, count) in [(None, 1), (Some(220), 1), (Some(20), 3)] {
            let sent = syns(expected_ms.map(Duration::from_millis), &["192.0.2.1:80"]).await;
            assert_eq!(sent.len(), count);
        }
    }
}
