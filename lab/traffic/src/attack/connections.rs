//! Floods of TCP connections, spread over every data, HTTP, HTTPS, control and publish port of a node.
//!
//! A connection is opened, sent its opening bytes and never read. It is reset once the flood holds
//! [`CONNECTIONS_HELD_MAX`] newer ones.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ridgeline_config::ClusterNode;
use ridgeline_control::{Identity, Purpose};
use ridgeline_proof::limits::RUN_SEGMENTS;
use ridgeline_proof::{Name, Role, SecretKey};
use ridgeline_wire::frame::{self, Request};
use rustix::process::{Resource, getrlimit};
use rustls::RootCertStore;
use socket2::{Domain, Socket, Type};
use tokio::io::AsyncReadExt;

use super::{Kind, Plan, Progress, Sources, own, packets};
use crate::http;
use crate::limits::{CONNECTIONS_HELD_MAX, CONNECTIONS_PER_CORE};

/// How long a connection is given to open. On a rig that is not over when the call returns.
const HANDSHAKE_TIME: Duration = Duration::from_millis(5);

/// The threads that a flood of this rate needs.
pub(super) fn threads_for(rate: u64, plan: &Plan) -> usize {
    (rate.div_ceil(CONNECTIONS_PER_CORE) as usize).min(plan.threads)
}

/// The connections that one kind of attack may hold open.
pub(super) fn held_max() -> usize {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
    CONNECTIONS_HELD_MAX.min(descriptors / 2)
}

/// What is sent on a new connection.
#[derive(Clone, Debug)]
enum Opening {
    Fixed(Vec<u8>),
    RequestFor(Vec<Name>),
    RequestForNothing,
    AskFor(Vec<Name>),
}

/// One kind of flood, aimed at one node.
#[derive(Clone, Debug)]
pub(super) struct Connections(Vec<(SocketAddrV4, Opening)>, Sources);

impl Connections {
    pub fn aim(
        kind: Kind,
        node: &ClusterNode,
        names: &[Name],
        sources: Sources,
    ) -> anyhow::Result<Self> {
        // An edge has no children, so it does not listen for control links.
        let control =
            [(node.role != Role::Edge).then_some(node.control), node.publish].into_iter().flatten();
        let (control_hello, https_hello) = (control_hello()?, https_hello()?);
        let hellos = control.map(|port| (port, &control_hello[..]));
        let hellos = hellos.chain(node.https.map(|port| (port, &https_hello[..])));
        let tls = |length: fn(&[u8]) -> usize| {
            hellos.map(move |(port, hello)| (port, Opening::Fixed(hello[..length(hello)].into())))
        };
        let http = |opening| node.http.map(|port| (port, opening));
        let data = |opening| node.udp.map(|port| (port, opening));
        let mut half_hello = Vec::new();
        frame::encode_hello(&[0; 512], &mut half_hello);
        half_hello.truncate(256);
        let unfinished = Opening::Fixed(b"GET / HTTP/1.1\r\nHost: ".into());
        let ports: Vec<_> = match kind {
            Kind::Handshakes | Kind::Scattered => tls(<[u8]>::len)
                .chain(http(unfinished))
                .chain(data(Opening::Fixed(half_hello)))
                .collect(),
            Kind::SlowReaders => {
                ensure!(node.http.is_none() || !names.is_empty(), "slow readers need a real name");
                tls(|hello| hello.len() / 2)
                    .chain(http(Opening::RequestFor(names.into())))
                    .chain(node.http.and(data(Opening::AskFor(names.into()))))
                    .collect()
            }
            Kind::MissingUrls => {
                vec![http(Opening::RequestForNothing).context("it has no HTTP port")?]
            }
            _ => tls(|_| 0)
                .chain(http(Opening::Fixed(Vec::new())))
                .chain(data(Opening::Fixed(Vec::new())))
                .collect(),
        };
        let checked = ports.into_iter().map(|(port, opening)| Ok((own(port)?, opening)));
        let sources = if kind == Kind::Scattered { Sources::Scattered } else { sources };
        Ok(Self(checked.collect::<anyhow::Result<_>>()?, sources))
    }

    /// One thread's share. Only connections that the node's kernel completed count as sent.
    pub fn run(&self, rate: f64, plan: &Plan, progress: &Progress) -> io::Result<()> {
        let held_max = held_max();
        let (started, mut rng, mut held) = (Instant::now(), fastrand::Rng::new(), VecDeque::new());
        let mut opening_soon = VecDeque::new();
        for (number, (port, opening)) in self.0.iter().cycle().enumerate() {
            let due = Duration::from_secs_f64(number as f64 / rate);
            if started.elapsed().max(due) >= plan.duration || progress.stop.load(Ordering::Relaxed)
            {
                break;
            }
            std::thread::sleep(due.saturating_sub(started.elapsed()));
            let socket = open(self.1.address(*port, rng.u16(..)), *port)?;
            socket.set_recv_buffer_size(4096)?;
            opening_soon.push_back((Instant::now(), socket, opening));
            while let Some((_, socket, opening)) =
                opening_soon.pop_front_if(|(since, ..)| since.elapsed() >= HANDSHAKE_TIME)
            {
                // A connection that was reset had been completed. Any other failure means that the
                // handshake is not over, as when the listener's queue is full.
                let sent = socket.send(&opening.bytes(&mut rng)).map_err(|error| error.kind());
                if matches!(sent, Ok(_) | Err(ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)) {
                    progress.sent.fetch_add(1, Ordering::Relaxed);
                }
                held.push_back(socket);
                if progress.held.fetch_add(1, Ordering::Relaxed) >= held_max {
                    held.pop_front();
                    progress.held.fetch_sub(1, Ordering::Relaxed);
                }
            }
        }
        Ok(())
    }
}

impl Opening {
    fn bytes(&self, rng: &mut fastrand::Rng) -> Vec<u8> {
        match self {
            Self::Fixed(bytes) => bytes.clone(),
            Self::RequestFor(names) => http::request(names[rng.usize(..names.len())].as_str()),
            Self::RequestForNothing => http::request(&format!("/studio/{:x}", rng.u128(..))),
            Self::AskFor(names) => {
                let (name, mut bytes) = (names[rng.usize(..names.len())].id(), Vec::new());
                frame::encode_hello(&[], &mut bytes);
                Request::Ask(1, packets::run(name, 0, RUN_SEGMENTS)).encode(&mut bytes);
                bytes
            }
        }
    }
}

/// Starts to connect. Closing the socket resets the connection.
pub(super) fn open(source: impl Into<IpAddr>, port: SocketAddrV4) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
    socket.set_linger(Some(Duration::ZERO))?;
    // Ports are scarce only within one address, but the search for one is slow without this.
    nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
    socket.bind(&SocketAddr::new(source.into(), 0).into())?;
    // It reports that it is in progress. Any other failure shows when the socket is written to.
    let _ = socket.connect(&port.into());
    Ok(socket)
}

/// The first flight of a real control link, dialled by the operator of another overlay. Each replay
/// costs the node a key exchange and a signature, and the attacker nothing.
fn control_hello() -> anyhow::Result<Vec<u8>> {
    let stranger = Identity::operator(SecretKey::generate());
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let dial = ridgeline_control::dial(&stranger, listener.local_addr()?, Purpose::Rounds);
        let record = async {
            let mut hello = Vec::with_capacity(16 * 1024);
            listener.accept().await?.0.read_buf(&mut hello).await?;
            Ok(hello)
        };
        tokio::join!(dial, record).1
    })
}

fn https_hello() -> anyhow::Result<Vec<u8>> {
    let (config, mut hello) = (http::tls_config(RootCertStore::empty())?, Vec::new());
    rustls::ClientConnection::new(config, http::HOST.try_into()?)?.write_tls(&mut hello)?;
    Ok(hello)
}
