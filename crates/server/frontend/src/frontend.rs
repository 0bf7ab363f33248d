//! Starting and stopping the listeners and their workers.

use std::net::{IpAddr, SocketAddr, TcpListener};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Duration;
use std::{io, thread};

use arc_swap::ArcSwap;
use foldhash::quality::RandomState;
use parking_lot::Mutex;
use ridgeline_filter::Filter;
use ridgeline_metrics::Registry;
use ridgeline_proof::Time;
use ridgeline_relay::Relay;
use rustix::process::{Resource, getrlimit};
use tokio::sync::watch;

use crate::access_log::AccessLog;
use crate::door::Door;
use crate::limits::{CONNECTIONS_MAX, SMALL_PART};
use crate::metrics::Metrics;
use crate::placement::Placement;
use crate::protocol::Protocol;
use crate::settings::{HttpSettings, ServeSettings};
use crate::shared::{Inbox, Shared};
use crate::start_error::StartError;
use crate::tls::Certificate;
use crate::turns::Uplink;
use crate::waiters::Waiters;
use crate::worker::Worker;
use crate::{datagrams, socket};

/// Where a node listens for askers.
#[derive(Clone, Copy, Debug)]
pub struct Ports {
    /// For Ridgeline's own protocol.
    pub data: SocketAddr,
    /// For HTTP, on an edge.
    pub http: Option<SocketAddr>,
    /// For HTTPS, on an edge.
    pub https: Option<SocketAddr>,
    /// A second address, which has the same ports.
    pub second_host: Option<IpAddr>,
}

/// What a frontend is made from.
pub struct Parts<'a> {
    /// Where to listen.
    pub ports: Ports,
    /// What it serves from.
    pub relay: Arc<Relay>,
    /// Whose connections are accepted.
    pub admits: Box<dyn Fn(IpAddr) -> bool + Send + Sync>,
    /// Holds debtors to their rations in the kernel.
    pub filter: Filter,
    /// The memory that its connections share with the relay's cache, which gives way to them.
    pub shared_bytes: Option<u64>,
    /// The operator's settings for every port.
    pub serve: &'a ServeSettings,
    /// Those for HTTP.
    pub http: &'a HttpSettings,
}

/// Running listeners and workers. Dropping it resets whatever is still open.
pub struct Frontend {
    ports: Ports,
    serve: ServeSettings,
    certificate: Option<Arc<Certificate>>,
    shared: Arc<Shared>,
    stop_by: watch::Sender<Option<Time>>,
    listeners: Vec<TcpListener>,
    workers: Vec<JoinHandle<()>>,
}

impl Frontend {
    /// Listens, and serves from threads of its own.
    pub fn start(parts: Parts, registry: &mut Registry) -> Result<Self, StartError> {
        Self::start_on(Vec::new(), parts, registry)
    }

    /// Like [`Frontend::start`], but uses those of an earlier process's listeners that fit.
    pub fn start_on(
        mut inherited: Vec<TcpListener>,
        parts: Parts,
        registry: &mut Registry,
    ) -> Result<Self, StartError> {
        let Parts { mut ports, relay, admits, filter, shared_bytes, serve, http } = parts;
        let (mut listeners, metrics) = (Vec::new(), Metrics::register(registry));
        let second_host = ports.second_host;
        let mut listen = |address: &mut SocketAddr, protocol: Protocol| {
            for host in [address.ip()].into_iter().chain(second_host) {
                let at = SocketAddr::new(host, address.port());
                let is_edge = relay.member().role == ridgeline_proof::Role::Edge;
                let same = inherited.extract_if(.., |it| it.local_addr().ok() == Some(at)).next();
                let listener = same.map_or_else(|| socket::listen(at, is_edge), Ok);
                let listener = listener.map_err(|error| StartError::Listen(at, error))?;
                address.set_port(listener.local_addr()?.port());
                listeners.push((listener, protocol.clone()));
            }
            Ok::<_, StartError>(())
        };
        listen(&mut ports.data, Protocol::Asks)?;
        if let Some(address) = &mut ports.http {
            listen(address, Protocol::Http)?;
        }
        let expiry = metrics.http.certificate_expiry_timestamp_seconds.clone();
        let certificate = ports.https.map(|_| Certificate::load(http, expiry)).transpose()?;
        if let Some((address, certificate)) = ports.https.as_mut().zip(certificate.clone()) {
            listen(address, Protocol::Https(certificate.acceptor()?))?;
        }
        let workers = serve.workers;
        let (inboxes, handed): (Vec<_>, Vec<_>) = (0..workers).map(|_| Inbox::new()).unzip();
        let start_log = |path: &PathBuf| {
            AccessLog::start(path, metrics.serve.access_log_dropped.clone())
                .map_err(|error| StartError::AccessLog(path.clone(), error))
        };
        let is_edge = relay.member().role == ridgeline_proof::Role::Edge;
        let access_log =
            serve.access_log.as_ref().filter(|_| is_edge).map(start_log).transpose()?;
        let hosts = [ports.data.ip()].into_iter().chain(second_host);
        let hosts = Vec::from_iter(hosts.filter(|_| filter.token_key().is_some()));
        let bind = |&host| {
            let address = SocketAddr::new(host, ports.data.port());
            datagrams::bind(address).map_err(|error| StartError::Listen(address, error))
        };
        let sockets = (0..workers).map(|_| hosts.iter().map(bind).collect());
        let sockets: Vec<Vec<_>> = sockets.collect::<Result<_, _>>()?;
        let shared = Arc::new(Shared {
            access_log,
            relay,
            admits,
            filter,
            ticket_keys: ArcSwap::from_pointee(serve.read_ticket_keys()?),
            seals: Mutex::default(),
            ledger: Mutex::default(),
            demand: Mutex::default(),
            fills: Default::default(),
            uplink: Arc::new(Uplink::new(serve.uplink_mbit)),
            inboxes,
            placement: Placement::new(workers),
            capacity: connections_max(serve).div_ceil(workers),
            spare_places: connections_max(serve)
                .min(CONNECTIONS_MAX)
                .div_ceil(workers * SMALL_PART as usize),
            sessions_max: serve.connections_max.div_ceil(workers).max(1),
            shared_bytes: shared_bytes.into(),
            round_waiters: Waiters::new(connections_max(serve).div_ceil(SMALL_PART as usize)),
            hasher: RandomState::default(),
            has_successor: false.into(),
            metrics,
        });
        let mut frontend = Self {
            ports,
            serve: serve.clone(),
            certificate,
            shared,
            stop_by: watch::Sender::new(None),
            listeners: Vec::new(),
            workers: Vec::new(),
        };
        for (number, (handed, sockets)) in handed.into_iter().zip(sockets).enumerate() {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .thread_name("read")
                .max_blocking_threads(ridgeline_relay::limits::READERS_PER_WORKER)
                .enable_all()
                .build()?;
            let own = listeners.iter().map(|(listener, protocol)| {
                let _inside = runtime.enter();
                Door::new(listener.try_clone()?, protocol.clone())
            });
            let own = own.collect::<io::Result<_>>()?;
            let (shared, stop_by) = (frontend.shared.clone(), frontend.stop_by.subscribe());
            let thread = thread::Builder::new().name(format!("worker-{number}")).spawn(move || {
                shared.placement.settle(number);
                let work = async {
                    Worker::new(shared, number).run((own, sockets), handed, stop_by).await
                };
                tokio::task::LocalSet::new().block_on(&runtime, work);
                // A read that hangs on a bad disk must not hang the shutdown.
                runtime.shutdown_background();
            });
            frontend.workers.push(thread?);
        }
        frontend.listeners = listeners.into_iter().map(|(listener, _)| listener).collect();
        Ok(frontend)
    }

    /// Copies of the listeners, for the node's next process. A drain then leaves that one all but
    /// the HTTP responses that are under way.
    pub fn share_listeners(&self) -> io::Result<Vec<TcpListener>> {
        self.shared.has_successor.store(true, Ordering::Relaxed);
        self.listeners.iter().map(TcpListener::try_clone).collect()
    }

    /// Where it listens.
    pub fn ports(&self) -> Ports {
        self.ports
    }

    /// Reads the certificate and the ticket keys again. What cannot be read stays as it was.
    pub fn reload(&self) {
        let (keys, errors) = self.shared.ticket_keys.load().reloaded(&self.serve.ticket_key_files);
        self.shared.ticket_keys.store(Arc::new(keys));
        let certificate = self.certificate.as_ref().and_then(|it| it.reload().err());
        for error in errors.into_iter().map(StartError::from).chain(certificate) {
            tracing::warn!("{error}; keeping what was read before");
        }
    }

    /// Follows a change of the host: takes the place of `uplink_mbit`, and of [`Parts::shared_bytes`].
    pub fn refit(&self, uplink_mbit: Option<NonZeroU32>, shared_bytes: Option<u64>) {
        self.shared.uplink.set(uplink_mbit);
        *self.shared.shared_bytes.lock() = shared_bytes;
    }

    /// Stops accepting, and blocks until the responses under way have ended or `limit` has passed.
    pub fn drain(mut self, limit: Duration) {
        self.stop(limit);
    }

    fn stop(&mut self, limit: Duration) {
        self.listeners.clear();
        self.stop_by.send_replace(Some(Time::now() + limit));
        for worker in self.workers.drain(..) {
            if worker.join().is_err() {
                tracing::error!("a worker panicked");
            }
        }
    }
}

impl Drop for Frontend {
    fn drop(&mut self) {
        self.stop(Duration::ZERO);
    }
}

/// Leaves descriptors to control links, parents and disks, whatever floods these ports.
fn connections_max(settings: &ServeSettings) -> usize {
    let spare = |limit: u64| (limit - (limit / 2).min(4096)) as usize;
    settings
        .connections_max
        .min(getrlimit(Resource::Nofile).current.map_or(usize::MAX, spare))
        .max(1)
}
