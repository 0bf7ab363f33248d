//! A relay on free ports, and a client small enough to misbehave with.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ridgeline_control::{Credential, Identity};
use ridgeline_filter::{Filter, TokenKey};
use ridgeline_frontend::{Frontend, HttpSettings, Ports, ServeSettings, StartError};
use ridgeline_metrics::Registry;
use ridgeline_proof::Role;
use ridgeline_proof::testing::{content, member, operator, secret};
use ridgeline_relay::{Metrics, Relay};
use socket2::{Domain, Socket, Type};

use crate::shelf::Shelf;

pub const PATIENCE: Duration = Duration::from_secs(30);

/// The smallest memory cache that there is.
const MEMORY_MIB_MIN: u64 = 16;

pub struct Edge {
    pub shelf: Arc<Shelf>,
    pub frontend: Frontend,
    pub relay: Arc<Relay>,
    registry: Registry,
}

impl Edge {
    pub fn start() -> Self {
        Self::start_with("127.0.0.1:0", &ServeSettings::default())
    }

    pub fn start_with(address: &str, serve: &ServeSettings) -> Self {
        Self::start_on(Role::Edge, address, (serve, &HttpSettings::default()), MEMORY_MIB_MIN)
    }

    pub fn start_with_memory(memory_mib: u64) -> Self {
        let settings = (&ServeSettings::default(), &HttpSettings::default());
        Self::start_on(Role::Edge, "127.0.0.1:0", settings, memory_mib)
    }

    /// It has an HTTPS port too if `http` names a certificate.
    pub fn start_as(role: Role, address: &str, http: &HttpSettings) -> Self {
        Self::start_on(role, address, (&ServeSettings::default(), http), MEMORY_MIB_MIN)
    }

    /// The kernel picks a port that is free for TCP, and another test may be using it for UDP.
    fn start_on(
        role: Role,
        address: &str,
        settings: (&ServeSettings, &HttpSettings),
        memory_mib: u64,
    ) -> Self {
        loop {
            match Self::try_start(role, address, settings, memory_mib) {
                Err(StartError::Listen(at, error))
                    if address.ends_with(":0")
                        && at.port() != 0
                        && error.kind() == ErrorKind::AddrInUse => {}
                started => return started.unwrap(),
            }
        }
    }

    fn try_start(
        role: Role,
        address: &str,
        (serve, http): (&ServeSettings, &HttpSettings),
        memory_mib: u64,
    ) -> Result<Self, StartError> {
        // As a node does. The usual limit of 1,024 is below what some tests hold.
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let (shelf, mut registry) = (Arc::new(Shelf::default()), Registry::default());
        let (address, folder): (SocketAddr, _) =
            (address.parse().unwrap(), tempfile::tempdir().unwrap());
        let parts = ridgeline_relay::Parts {
            congestion_control: None,
            identity: identity("node", role),
            data_dir: folder.path(),
            settings: &ridgeline_relay::Settings { memory_mib, ..Default::default() },
            store: Some(shelf.clone()),
            filter: Filter::default(),
        };
        let relay = Relay::start_on(shelf.clone(), parts, Metrics::default()).unwrap();
        let filter = if role == Role::Edge {
            let data = (&[][..], TokenKey::new([7; 16]));
            Filter::start_for_edge(&Default::default(), data, &[], &mut registry).unwrap()
        } else {
            Filter::default()
        };
        let https = http.certificate.as_ref().map(|_| address);
        let parts = ridgeline_frontend::Parts {
            ports: Ports { data: address, http: Some(address), https, second_host: None },
            relay: relay.clone(),
            admits: Box::new(|_| true),
            filter,
            shared_bytes: None,
            serve,
            http,
        };
        Ok(Self { shelf, frontend: Frontend::start(parts, &mut registry)?, relay, registry })
    }

    pub fn http(&self) -> SocketAddr {
        self.frontend.ports().http.unwrap()
    }

    /// Publishes `length` bytes, and returns them.
    pub fn publish(&self, name: &str, length: usize) -> Vec<u8> {
        let bytes = content(length as u64, length);
        self.shelf.state().publish(name, &bytes);
        bytes
    }

    pub fn connect(&self) -> Client<TcpStream> {
        Client::over(dial(self.http()))
    }

    pub fn get(&self, path: &str, headers: &[&str]) -> Reply {
        self.connect().fetch("GET", path, headers)
    }

    /// The value of one line of the metrics, or 0 if there is none.
    pub fn metric(&self, series: &str) -> u64 {
        let mut page = String::new();
        prometheus_client::encoding::text::encode(&mut page, &self.registry).unwrap();
        let value = page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value.map_or(0, |value| value.parse().unwrap())
    }

    /// Runs `work` while no cut with a new reason can be counted: reading the counts locks them. A
    /// cut must have been counted for the reason `known`.
    pub fn while_cuts_are_read(&self, known: &str, work: impl FnOnce()) {
        struct Page<'a, Work>(String, &'a str, Option<Work>);
        impl<Work: FnOnce()> std::fmt::Write for Page<'_, Work> {
            fn write_str(&mut self, text: &str) -> std::fmt::Result {
                self.0.push_str(text);
                self.2.take_if(|_| self.0.ends_with(self.1)).into_iter().for_each(|work| work());
                Ok(())
            }
        }
        let line = format!("http_cuts_total{{reason=\"{known}");
        let mut page = Page(String::new(), &line, Some(work));
        prometheus_client::encoding::text::encode(&mut page, &self.registry).unwrap();
        assert!(page.2.is_none(), "no cut was counted as {known}");
    }

    pub fn cuts(&self, reason: &str) -> u64 {
        self.metric(&format!("http_cuts_total{{reason=\"{reason}\"}}"))
    }
}

pub fn identity(id: &str, role: Role) -> Identity {
    let record = operator().sign(&member(id, role, ([127, 0, 0, 1], 1).into()));
    Identity::new(operator().public(), secret(id), Credential::Node(record)).unwrap()
}

/// A connection whose kernel takes about `buffer` bytes before its owner reads.
pub fn dial_with_buffer(address: SocketAddr, buffer: usize) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(buffer).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.connect(&address.into()).unwrap();
    socket.into()
}

/// A connection from `source`, which is another loopback address.
pub fn dial_from(source: [u8; 4], address: SocketAddr) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((source, 0)).into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.connect(&address.into()).unwrap();
    socket.into()
}

pub fn dial(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "it never came true");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub struct Client<S>(pub BufReader<S>);

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    headers: Vec<(String, String)>,
    pub body: Vec<u8>,
}

impl Reply {
    /// The header's value, or nothing.
    pub fn header(&self, name: &str) -> &str {
        self.headers.iter().find(|header| header.0 == name).map_or("", |header| &header.1)
    }
}

impl<S: Read + Write> Client<S> {
    pub fn over(stream: S) -> Self {
        Self(BufReader::new(stream))
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.0.get_mut().write_all(bytes).unwrap();
    }

    pub fn send(&mut self, method: &str, path: &str, headers: &[&str]) {
        let headers: String = headers.iter().map(|header| format!("{header}\r\n")).collect();
        self.write(format!("{method} {path} HTTP/1.1\r\nHost: edge\r\n{headers}\r\n").as_bytes());
    }

    /// Reads a status and headers, and leaves the body unread.
    pub fn head(&mut self) -> Reply {
        let mut lines = self.0.by_ref().lines().map(Result::unwrap);
        let status = lines.next().expect("a status line")[9..12].parse().unwrap();
        let headers = lines.map_while(|line| {
            line.split_once(": ").map(|(name, value)| (name.to_owned(), value.to_owned()))
        });
        Reply { status, headers: headers.collect(), body: Vec::new() }
    }

    pub fn reply(&mut self) -> Reply {
        let mut reply = self.head();
        reply.body = vec![0; reply.header("content-length").parse().unwrap_or(0)];
        self.0.read_exact(&mut reply.body).unwrap();
        reply
    }

    pub fn fetch(&mut self, method: &str, path: &str, headers: &[&str]) -> Reply {
        self.send(method, path, headers);
        if method == "HEAD" { self.head() } else { self.reply() }
    }

    /// Reads to a reset, and returns what came before it.
    #[track_caller]
    pub fn expect_reset(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        let error = self.0.read_to_end(&mut bytes).expect_err("it was closed in order");
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
        bytes
    }
}
