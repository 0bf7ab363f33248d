//! An edge whose conduct a test chooses.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Shutdown, SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use ridgeline_client::{Client, Config, Edge};
use ridgeline_proof::Name;
use ridgeline_proof::testing::{label, operator};
use ridgeline_wire::frame::{
    ALIVE_EVERY, ASKS_PATH, CONNECTION, Header, Kind, Request, decode_hello,
};
use ridgeline_wire::{Advice, Ask, Refusal};
use rustls::pki_types::PrivateKeyDer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::clock;
use crate::overlay::{Answer, End, Overlay, SEGMENT};

/// `None` holds the ask for ever.
pub type Reply = Option<Result<Answer, Refusal>>;

type Conduct = dyn FnMut(&Overlay, &Ask) -> Reply + Send;

/// What a test sets and sees, besides the answers.
#[derive(Default)]
pub struct State {
    /// Refuses new connections.
    pub turn_away: bool,
    /// Sends nothing at all, as if it were stopped.
    pub frozen: bool,
    /// The pause before a connection's greeting.
    pub greets_after: Duration,
    /// The signs of life that it sends, 100 ms apart, before each record. Those then go in order.
    pub dawdles: u32,
    /// The pause before each segment.
    pub pause: Duration,
    /// What it says of its load, before each frame of an answer.
    pub advice: Option<Advice>,
    /// Bytes to slip in before the next segment. With none, the connection is cut there.
    pub inject: Option<Vec<u8>>,
    /// The connection that is next to send a segment falls silent for good, as when the player's
    /// address changes.
    pub loses_path: bool,
    /// The credential of each connection so far.
    pub hellos: Vec<Bytes>,
    pub cancels: usize,
    asks: Vec<Ask>,
}

struct Relay {
    overlay: Overlay,
    conduct: Mutex<Box<Conduct>>,
    state: Mutex<State>,
    stop: CancellationToken,
}

pub struct TestEdge {
    pub edge: Edge,
    relay: Arc<Relay>,
    listeners: Vec<TcpListener>,
    /// Its own, in a test that has none.
    runtime: Option<Runtime>,
}

impl TestEdge {
    pub fn start(overlay: &Overlay, id: &str) -> Self {
        Self::start_on(overlay, id, Ipv4Addr::LOCALHOST.into())
    }

    /// An honest edge, in a region of its own name. It puts an `async` test on the [`clock`].
    pub fn start_on(overlay: &Overlay, id: &str, host: IpAddr) -> Self {
        // The edges of all tests that run at once hold more than the usual limit of 1,024.
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let conduct = Mutex::new(Box::new(honestly) as Box<Conduct>);
        let (state, stop) = Default::default();
        let relay = Arc::new(Relay { overlay: overlay.clone(), conduct, state, stop });
        let own = || Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let runtime = Handle::try_current().is_err().then(own);
        if runtime.is_none() {
            clock::start();
        }
        let handle = runtime.as_ref().map_or_else(Handle::current, |own| own.handle().clone());
        let mut listeners = Vec::new();
        let mut listen = |upgraded: bool, tls: Option<TlsAcceptor>| {
            let listener = listen_on(host);
            let address = listener.local_addr().unwrap();
            listeners.push(listener.try_clone().unwrap());
            let accept = relay.clone().accept(listener, upgraded, tls);
            handle.spawn(relay.stop.clone().run_until_cancelled_owned(accept));
            address
        };
        let (udp, http) = (listen(false, None), listen(true, None));
        let https = Some(listen(true, Some(acceptor())));
        let edge = Edge { id: label(id), region: label(id), udp, http, https };
        Self { edge, relay, listeners, runtime }
    }

    pub fn behave(&self, conduct: impl FnMut(&Overlay, &Ask) -> Reply + Send + 'static) {
        *self.relay.conduct.lock() = Box::new(conduct);
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.relay.state.lock()
    }

    /// The index of each segment that it was asked for since the last call.
    pub fn take_segments(&self) -> Vec<u32> {
        let indexes = |ask| if let Ask::Run { span, .. } = ask { span.indexes() } else { 0..0 };
        self.take_asks().into_iter().flat_map(indexes).collect()
    }

    pub fn take_asks(&self) -> Vec<Ask> {
        std::mem::take(&mut self.state().asks)
    }
}

impl Drop for TestEdge {
    fn drop(&mut self) {
        self.relay.stop.cancel();
        drop(self.runtime.take());
        for listener in self.listeners.drain(..) {
            let _ = socket2::SockRef::from(&listener).shutdown(Shutdown::Both);
        }
        // Its ports go on refusing, where another test's edge might have taken them.
        for address in [self.edge.udp, self.edge.http].into_iter().chain(self.edge.https) {
            let hold = |socket: TcpSocket| {
                socket.set_reuseaddr(true).and_then(|()| socket.bind(address)).map(|()| socket)
            };
            std::mem::forget(TcpSocket::new_v4().and_then(hold));
        }
    }
}

/// A TCP port whose UDP twin refuses for good. Another program might hold that, and leave hellos unanswered.
fn listen_on(host: IpAddr) -> TcpListener {
    loop {
        let listener = TcpListener::bind((host, 0)).unwrap();
        let address = listener.local_addr().unwrap();
        if let Ok(twin) = UdpSocket::bind(address) {
            twin.connect(address).unwrap();
            std::mem::forget(twin);
            return listener;
        }
    }
}

/// Replaces `address` by that of a socket that answers nothing.
pub fn block(address: &mut SocketAddr) -> TcpListener {
    let wall = listen_on(address.ip());
    *address = wall.local_addr().unwrap();
    wall
}

pub fn acceptor() -> TlsAcceptor {
    let made = rcgen::generate_simple_self_signed(["edge.example".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let config = rustls::ServerConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_no_client_auth();
    Arc::new(config.with_single_cert(vec![made.cert.der().clone()], key).unwrap()).into()
}

pub fn honestly(overlay: &Overlay, ask: &Ask) -> Reply {
    Some(overlay.answer(ask, true))
}

/// Answers honestly up to segment `stop` of any file, and from there on with `end`.
pub fn until(stop: u32, end: End) -> impl FnMut(&Overlay, &Ask) -> Reply {
    move |overlay, ask| match (ask, honestly(overlay, ask)) {
        (Ask::Run { span, .. }, Some(Ok(Answer::Run { proof, mut payloads, .. })))
            if span.indexes().end > stop =>
        {
            payloads.truncate(stop.saturating_sub(span.indexes().start) as usize * SEGMENT);
            Some(Ok(Answer::Run { proof, payloads, end }))
        }
        (_, reply) => reply,
    }
}

/// Settings for a player that tries the first of these edges first.
pub fn config(edges: &[&TestEdge]) -> Config {
    let listed = edges.iter().map(|edge| edge.edge.clone()).collect();
    let mut config = Config::new(operator().public(), listed);
    config.region = Some(edges[0].edge.region.clone());
    config.proxy = Some(String::new());
    config
}

pub fn client(edges: &[&TestEdge]) -> Client {
    Client::new(config(edges)).unwrap()
}

/// A player for a test that expects it to time out.
pub fn impatient(edges: &[&TestEdge]) -> Client {
    let mut config = config(edges);
    config.timeout = Duration::from_secs(2);
    Client::new(config).unwrap()
}

pub async fn fetch(client: &Client, name: &Name) -> Result<Vec<u8>, ridgeline_client::Error> {
    client.get(name).await?.to_vec().await
}

/// The frames that are still to be sent, records first.
type Queue = std::collections::VecDeque<(Header, Bytes)>;

impl Relay {
    async fn accept(self: Arc<Self>, from: TcpListener, upgraded: bool, tls: Option<TlsAcceptor>) {
        from.set_nonblocking(true).unwrap();
        let listener = tokio::net::TcpListener::from_std(from).unwrap();
        while let Ok((stream, _)) = listener.accept().await {
            let (relay, tls) = (self.clone(), tls.clone());
            tokio::spawn(self.stop.clone().run_until_cancelled_owned(async move {
                stream.set_nodelay(true)?;
                match tls {
                    Some(tls) => relay.serve(tls.accept(stream).await?, upgraded).await,
                    None => relay.serve(stream, upgraded).await,
                }
            }));
        }
    }

    async fn serve(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        upgraded: bool,
    ) -> io::Result<()> {
        let (mut input, mut queue) = (BytesMut::new(), Queue::new());
        if upgraded {
            while !input.ends_with(b"\r\n\r\n") {
                read(&mut stream, &mut input).await?;
            }
            assert!(input.split().starts_with(format!("GET {ASKS_PATH} ").as_bytes()));
            let head = "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\n\r\n";
            stream.write_all(head.as_bytes()).await?;
        }
        let hello = loop {
            match decode_hello(&mut input).unwrap() {
                Some(hello) => break hello,
                None => read(&mut stream, &mut input).await?,
            }
        };
        self.state.lock().hellos.push(hello);
        if self.state.lock().turn_away {
            let refusal = Header::refused(CONNECTION, Refusal::Unavailable);
            return self.send(&mut stream, refusal, &[]).await;
        }
        let greets_after = self.state.lock().greets_after;
        if !greets_after.is_zero() {
            sleep(greets_after).await;
        }
        self.send(&mut stream, Header::ALIVE, &[]).await?;
        loop {
            while let Some(request) = Request::decode(&mut input).unwrap() {
                self.handle(request, &mut queue);
            }
            if let Some((header, body)) = queue.pop_front() {
                let dawdles =
                    if header.kind == Kind::Record { self.state.lock().dawdles } else { 0 };
                for _ in 0..dawdles {
                    sleep(Duration::from_millis(100)).await;
                    self.send(&mut stream, Header::ALIVE, &[]).await?;
                }
                let advice = self.state.lock().advice;
                if let Some(advice) = advice {
                    self.send(&mut stream, Header::advice(advice), &[]).await?;
                }
                self.send(&mut stream, header, &body).await?;
                read(&mut stream, &mut input).now_or_never().transpose()?;
                continue;
            }
            match timeout(ALIVE_EVERY, read(&mut stream, &mut input)).await {
                Ok(read) => read?,
                Err(_) => self.send(&mut stream, Header::ALIVE, &[]).await?,
            }
        }
    }

    fn handle(&self, request: Request, queue: &mut Queue) {
        let (id, ask) = match request {
            // This edge gives every player the certificate.
            Request::Ask(id, Ask::Certified { nonce, may_be_local: true }) => {
                (id, Ask::LocalBulletin { nonce })
            }
            Request::Ask(id, Ask::Certified { nonce, .. }) => (id, Ask::Bulletin { nonce }),
            Request::Ask(id, ask) => (id, ask),
            Request::Level(_) => return queue.push_back((Header::greeting(), Bytes::new())),
            Request::Unknown(_) => return,
            Request::Cancel(id) => {
                self.state.lock().cancels += 1;
                return queue.retain(|(header, _)| header.id != id);
            }
        };
        self.state.lock().asks.push(ask);
        let frame = |kind, body: Bytes, last| (Header { id, kind, length: body.len(), last }, body);
        let refusal = |why| (Header::refused(id, why), Bytes::new());
        match (self.conduct.lock())(&self.overlay, &ask) {
            None => {}
            Some(Err(why)) => queue.push_front(refusal(why)),
            Some(Ok(Answer::Record(record))) if self.state.lock().dawdles > 0 => {
                queue.push_back(frame(Kind::Record, record, true));
            }
            Some(Ok(Answer::Record(record))) => queue.push_front(frame(Kind::Record, record, true)),
            Some(Ok(Answer::Run { proof, mut payloads, end })) => {
                queue.push_back(frame(Kind::Proof, proof, false));
                // Frames of one segment and of many, as a relay sends on slow and fast links.
                let sizes = if self.state.lock().pause.is_zero() { [1, 40] } else { [1, 1] };
                for segments in sizes.into_iter().cycle() {
                    let part = payloads.split_to(payloads.len().min(segments * SEGMENT));
                    queue.push_back(frame(
                        Kind::Data,
                        part,
                        payloads.is_empty() && end == End::Done,
                    ));
                    if payloads.is_empty() {
                        break;
                    }
                }
                queue.extend(if let End::Refused(why) = end { Some(refusal(why)) } else { None });
            }
        }
    }

    async fn send(
        &self,
        to: &mut (impl AsyncWrite + Unpin),
        header: Header,
        body: &[u8],
    ) -> io::Result<()> {
        while self.state.lock().frozen {
            sleep(Duration::from_millis(10)).await;
        }
        if header.kind == Kind::Data && std::mem::take(&mut self.state.lock().loses_path) {
            return std::future::pending().await;
        }
        let (pause, injected) = match (header.kind, &mut *self.state.lock()) {
            (Kind::Data, state) => (state.pause, state.inject.take()),
            _ => (Duration::ZERO, None),
        };
        if !pause.is_zero() {
            sleep(pause).await;
        }
        if injected.as_ref().is_some_and(Vec::is_empty) {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        to.write_all(&[&injected.unwrap_or_default(), &header.encode()[..], body].concat()).await?;
        to.flush().await
    }
}

async fn read(from: &mut (impl AsyncRead + Unpin), into: &mut BytesMut) -> io::Result<()> {
    into.reserve(4096);
    match from.read_buf(into).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    }
}
