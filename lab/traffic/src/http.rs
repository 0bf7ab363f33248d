//! A player that uses plain HTTP or HTTPS, as a browser or a launcher without Ridgeline would.
//!
//! It keeps one connection alive and does little but compare bytes, so that a few cores can
//! saturate any server.

use std::cell::RefCell;
use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpSocket;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::limits::STALL_MAX;
use crate::load::{Check, Player, Players, Refused};
use crate::rig;

/// The name that every request and certificate uses.
pub const HOST: &str = "localhost";

thread_local! {
    /// One buffer for all the players on a thread stays in the core's cache.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; 256 * 1024]);
}

/// A self-signed certificate on disk, and a client that trusts only it.
#[derive(Clone, Debug)]
pub struct Certificate {
    /// The certificate's PEM file.
    pub chain: PathBuf,
    /// Its private key's PEM file.
    pub key: PathBuf,
    client: Arc<ClientConfig>,
}

impl Certificate {
    /// Writes both files into `folder`.
    pub fn issue(folder: &Path) -> Result<Self> {
        let issued = rcgen::generate_simple_self_signed([HOST.to_owned()])?;
        let (chain, key) = (folder.join("certificate.pem"), folder.join("certificate.key"));
        std::fs::write(&chain, issued.cert.pem())?;
        std::fs::write(&key, issued.signing_key.serialize_pem())?;
        let mut roots = RootCertStore::empty();
        roots.add(issued.cert.der().clone())?;
        Ok(Self { chain, key, client: tls_config(roots)? })
    }
}

/// TLS 1.3 with AES-128-GCM only, so that every server pays for the same cipher.
pub(crate) fn tls_config(roots: RootCertStore) -> Result<Arc<ClientConfig>> {
    use rustls::crypto::{CryptoProvider, aws_lc_rs};
    let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let provider = CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() };
    let builder = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])?;
    Ok(builder.with_root_certificates(roots).with_no_client_auth().into())
}

pub(crate) fn request(name: &str) -> Vec<u8> {
    request_from(name, 0)
}

fn request_from(name: &str, offset: u64) -> Vec<u8> {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.');
    let path = utf8_percent_encode(name, ESCAPED);
    let range = if offset > 0 { format!("Range: bytes={offset}-\r\n") } else { String::new() };
    format!("GET {path} HTTP/1.1\r\nHost: {HOST}\r\n{range}\r\n").into()
}

trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

/// One connection's worth of player.
pub struct HttpPlayer {
    server: SocketAddr,
    source: IpAddr,
    patience: Duration,
    tls: Option<TlsConnector>,
    stream: Option<Box<dyn Stream>>,
}

/// Players that ask `server`, over TLS if it has a certificate.
pub fn players(server: SocketAddr, certificate: Option<&Certificate>) -> Players<HttpPlayer> {
    players_of(vec![server], certificate, STALL_MAX)
}

/// Players that are dealt out over `servers`, and wait for each byte for as long as `patience`.
pub fn players_of(
    servers: Vec<SocketAddr>,
    certificate: Option<&Certificate>,
    patience: Duration,
) -> Players<HttpPlayer> {
    let tls = certificate.map(|certificate| TlsConnector::from(certificate.client.clone()));
    Arc::new(move |number| {
        let server = servers[number % servers.len()];
        let source = rig::player_address(server.ip(), number);
        Ok(HttpPlayer { server, source, patience, tls: tls.clone(), stream: None })
    })
}

impl HttpPlayer {
    async fn connect(&self) -> Result<Box<dyn Stream>> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((self.source, 0).into())?;
        let tcp = socket.connect(self.server).await?;
        tcp.set_nodelay(true)?;
        Ok(match &self.tls {
            Some(tls) => Box::new(tls.connect(HOST.try_into()?, tcp).await?),
            None => Box::new(tcp),
        })
    }
}

impl Player for HttpPlayer {
    async fn download(&mut self, check: &mut Check<'_>) -> Result<()> {
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => timeout(self.patience, self.connect()).await.context("cannot connect")??,
        };
        stream.write_all(&request_from(check.name().as_str(), check.offset())).await?;
        stream.flush().await?;
        let mut response = Response::default();
        while response.left != Some(0) {
            let has_begun = response.left.is_some();
            let silence = if has_begun { "the download stalled" } else { "no response came" };
            let read = poll_fn(|context| {
                BUFFER.with_borrow_mut(|buffer| {
                    let mut buffer = ReadBuf::new(buffer);
                    ready!(Pin::new(&mut stream).poll_read(context, &mut buffer))?;
                    Poll::Ready(response.take(buffer.filled(), check))
                })
            });
            timeout(self.patience, read).await.context(silence)??;
        }
        self.stream = Some(stream);
        Ok(())
    }
}

#[derive(Default)]
struct Response {
    /// The start of a head that came in several reads.
    head: Vec<u8>,
    /// Bytes of the body still to come, once the head has said.
    left: Option<u64>,
}

impl Response {
    fn take(&mut self, mut bytes: &[u8], check: &mut Check<'_>) -> Result<()> {
        ensure!(!bytes.is_empty(), "the server closed the connection");
        let left = match self.left {
            Some(left) => left,
            None => {
                let earlier = self.head.len();
                self.head.extend_from_slice(&bytes[..bytes.len().min(2048)]);
                let Some((head_bytes, length)) = parse_head(&self.head)? else {
                    ensure!(bytes.len() <= 2048, "the response's head is too long");
                    return Ok(());
                };
                bytes = &bytes[head_bytes - earlier..];
                length
            }
        };
        self.left = Some(left.checked_sub(bytes.len() as u64).context("the body is too long")?);
        check.take(bytes)
    }
}

/// The lengths of the head and of the body, if the whole head is there.
pub(crate) fn parse_head(bytes: &[u8]) -> Result<Option<(usize, u64)>> {
    let mut headers = [httparse::EMPTY_HEADER; 24];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_bytes) = head.parse(bytes)? else { return Ok(None) };
    let header = |name| head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
    ensure!(head.code != Some(503) || header("retry-after").is_none(), Refused);
    ensure!(matches!(head.code, Some(200 | 206)), "status {}", head.code.unwrap_or_default());
    let length = header("content-length").context("the response has no length")?;
    Ok(Some((head_bytes, str::from_utf8(length.value)?.parse()?)))
}
