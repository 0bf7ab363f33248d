//! Accepts links, while a flood of connections gets a capped share of CPU and memory.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use ridgeline_metrics::{Labelled, Registry, count_reason};
use ridgeline_proof::{Budget, Time};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use crate::limits::{
    ACCEPT_QUEUE_MAX, ACCEPT_RETRY_PAUSE, ADDRESS_HANDSHAKES_PER_SECOND, BACKLOG_MAX,
    FAMILIAR_ADDRESSES_MAX, FAMILIAR_HANDSHAKES_PER_SECOND, HANDSHAKES_MAX, RESERVE_ADDRESSES_MAX,
    RESERVE_HANDSHAKES_PER_ADDRESS, RESERVE_HANDSHAKES_PER_SECOND, RESERVE_SPAN,
    STRANGER_HANDSHAKES_PER_SECOND,
};
use crate::slots::Slots;
use crate::warnings::warn_unlisted;
use crate::{Identity, Link, LinkError, link, warn_refused};

/// Which addresses may start a handshake.
#[derive(Clone)]
pub struct Admission {
    is_member: Arc<dyn Fn(IpAddr) -> bool + Send + Sync>,
    admits_strangers: Arc<dyn Fn() -> bool + Send + Sync>,
    on_refusal: Option<Arc<dyn Fn(SocketAddr) + Send + Sync>>,
}

impl Admission {
    /// Admits the addresses for which `is_member` holds, and resets others unread. It runs once
    /// for each connection.
    pub fn members(is_member: impl Fn(IpAddr) -> bool + Send + Sync + 'static) -> Self {
        Self {
            is_member: Arc::new(is_member),
            admits_strangers: Arc::new(|| false),
            on_refusal: None,
        }
    }

    /// Whether `address` is a member's.
    pub fn is_member(&self, address: IpAddr) -> bool {
        (self.is_member)(address)
    }

    /// Whether `address` may use a core's or origin's data port. If not, the log says so.
    pub fn admits_to_data_port(&self, address: IpAddr) -> bool {
        let is_member = self.is_member(address);
        if !is_member {
            warn_unlisted("data", address);
        }
        is_member
    }

    /// Admits every other address too: for the port that publishers use. Until it has shown a
    /// credential, an address shares one small budget with every flood.
    pub fn and_strangers(self) -> Self {
        self.and_strangers_while(|| true)
    }

    /// The same, for as long as `is_open` holds.
    pub fn and_strangers_while(self, is_open: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { admits_strangers: Arc::new(is_open), ..self }
    }

    /// Tells `note` of each peer that is not a member, just before it is reset.
    pub fn on_refusal(self, note: impl Fn(SocketAddr) + Send + Sync + 'static) -> Self {
        Self { on_refusal: Some(Arc::new(note)), ..self }
    }
}

#[derive(Clone, Copy, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
enum DropReason {
    NotMember,
    OverBudget,
    OverShare,
    Displaced,
    BadHandshake,
    TooManyLinks,
}

/// Where to listen for an advertised address. Behind NAT it is not this host's, and every interface
/// stands in for it.
pub fn local_address(advertised: SocketAddr) -> SocketAddr {
    if is_foreign(advertised.ip()) {
        (any(advertised.ip()), advertised.port()).into()
    } else {
        advertised
    }
}

/// Whether an address is known not to be this host's. A host may let programs bind any address, so that
/// alone proves nothing. But IPv4 has no route from a foreign one, and IPv6 calls an own one from itself.
/// No packet is sent.
pub(crate) fn is_foreign(address: IpAddr) -> bool {
    use io::ErrorKind::{AddrNotAvailable, NetworkUnreachable};
    const DISCARD_PORT: u16 = 9;
    let source = || {
        let socket = UdpSocket::bind((if address.is_ipv4() { address } else { any(address) }, 0))?;
        socket.connect((address, DISCARD_PORT))?;
        socket.local_addr()
    };
    !address.is_unspecified()
        && match source() {
            Ok(source) => source.ip() != address,
            Err(error) => matches!(error.kind(), AddrNotAvailable | NetworkUnreachable),
        }
}

fn any(of_version: IpAddr) -> IpAddr {
    if of_version.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// A listening port. Handshakes run in the background, on the runtime that bound it.
#[derive(Debug)]
pub struct Listener {
    address: SocketAddr,
    links: mpsc::Receiver<Link>,
    tasks: Vec<AbortHandle>,
}

impl Listener {
    /// Starts listening.
    pub async fn bind(
        address: SocketAddr,
        identity: Identity,
        admission: Admission,
        metrics: &mut Registry,
    ) -> io::Result<Self> {
        let drops = Self::register((admission.admits_strangers)(), metrics);
        Self::bind_counting(address, identity, admission, drops).await
    }

    /// The counters of a port that admits strangers, or of one that does not.
    pub fn register(admits_strangers: bool, metrics: &mut Registry) -> Labelled {
        let drops = Labelled::default();
        let name = if admits_strangers { "publish_port_drops" } else { "control_port_drops" };
        metrics.register(name, "Connections turned away", drops.clone());
        drops
    }

    /// Like [`Listener::bind`], for a port that may be bound more than once.
    pub async fn bind_counting(
        address: SocketAddr,
        identity: Identity,
        admission: Admission,
        drops: Labelled,
    ) -> io::Result<Self> {
        let first = listen(identity.listen_address(address))?;
        let address = first.local_addr()?;
        let second = identity.second_listen_host().map(|host| (host, address.port()).into());
        let sockets = [first].into_iter().chain(second.map(listen).transpose()?);

        let (accepted, links) = mpsc::channel(ACCEPT_QUEUE_MAX);
        let familiar = quick_cache::sync::Cache::new(FAMILIAR_ADDRESSES_MAX);
        let door = Arc::new(Door { identity, accepted, familiar, open: Slots::default(), drops });
        let run = |socket| tokio::spawn(door.clone().run(socket, admission.clone())).abort_handle();
        Ok(Self { address, links, tasks: sockets.map(run).collect() })
    }

    /// A listener with no socket, and the way to hand it links.
    #[cfg(feature = "testing")]
    pub fn simulated(address: SocketAddr) -> (mpsc::Sender<Link>, Self) {
        let (accepted, links) = mpsc::channel(ACCEPT_QUEUE_MAX);
        (accepted, Self { address, links, tasks: Vec::new() })
    }

    /// The address that it listens on.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Waits for the next peer with a credential. Safe to cancel.
    pub async fn accept(&mut self) -> Link {
        match self.links.recv().await {
            Some(link) => link,
            // The runtime that bound the port is shutting down.
            None => std::future::pending().await,
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = link::socket_for(address, true)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    })?;
    socket.listen(BACKLOG_MAX)
}

/// Leaves descriptors to links and disks, whatever floods the port.
fn handshakes_max() -> usize {
    #[cfg(unix)]
    if let Ok(files) = rlimit::Resource::NOFILE.get_soft() {
        return (files / crate::limits::OPEN_FILES_PER_HANDSHAKE).min(HANDSHAKES_MAX as u64)
            as usize;
    }
    HANDSHAKES_MAX
}

/// The handshakes of one class of address.
struct Queue {
    budget: Budget,
    under_way: VecDeque<AbortHandle>,
}

impl Queue {
    fn new(per_second: u32) -> Self {
        Self { budget: Budget::new(per_second, per_second), under_way: VecDeque::new() }
    }
}

/// Each familiar address's part of their common budget.
struct Shares(quick_cache::unsync::Cache<IpAddr, Budget>);

impl Shares {
    fn take(&mut self, now: Time, from: IpAddr) -> bool {
        let fresh =
            || Budget::new(ADDRESS_HANDSHAKES_PER_SECOND, 2 * ADDRESS_HANDSHAKES_PER_SECOND);
        let mut share = self.0.get(&from).copied().unwrap_or_else(fresh);
        let granted = share.take(now);
        self.0.insert(from, share);
        granted
    }
}

/// Handshakes for addresses that have lately had few of them, while a flood has spent the others.
struct Reserve {
    queue: Queue,
    /// When each address's span began, and how many it has had since.
    taken: quick_cache::unsync::Cache<IpAddr, (Time, u32)>,
}

impl Reserve {
    fn new() -> Self {
        let taken = quick_cache::unsync::Cache::new(RESERVE_ADDRESSES_MAX);
        Self { queue: Queue::new(RESERVE_HANDSHAKES_PER_SECOND), taken }
    }

    fn take(&mut self, now: Time, from: IpAddr) -> bool {
        let from = match from {
            IpAddr::V4(_) => from,
            IpAddr::V6(host) => Ipv6Addr::from_bits(host.to_bits() >> 80 << 80).into(),
        };
        let taken = self.taken.get(&from).filter(|(since, _)| now - *since < RESERVE_SPAN);
        let (since, count) = taken.copied().unwrap_or((now, 0));
        let granted = count < RESERVE_HANDSHAKES_PER_ADDRESS && self.queue.budget.take(now);
        if granted {
            self.taken.insert(from, (since, count + 1));
        }
        granted
    }
}

struct Door {
    identity: Identity,
    accepted: mpsc::Sender<Link>,
    familiar: quick_cache::sync::Cache<IpAddr, ()>,
    open: Slots,
    drops: Labelled,
}

impl Door {
    async fn run(self: Arc<Self>, listener: TcpListener, admission: Admission) {
        let mut familiar = Queue::new(FAMILIAR_HANDSHAKES_PER_SECOND);
        let mut strangers = Queue::new(STRANGER_HANDSHAKES_PER_SECOND);
        let mut shares = Shares(quick_cache::unsync::Cache::new(FAMILIAR_ADDRESSES_MAX));
        let mut reserve = Reserve::new();
        loop {
            let (tcp, peer, from) = match listener.accept().await {
                Ok((tcp, peer)) => (tcp, peer, peer.ip().to_canonical()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a control connection");
                    tokio::time::sleep(ACCEPT_RETRY_PAUSE).await;
                    continue;
                }
            };
            let admits_strangers = (admission.admits_strangers)();
            if (admission.is_member)(from) || admits_strangers && self.familiar.get(&from).is_some()
            {
                if shares.take(Time::now(), from) {
                    self.start(&mut familiar, &mut reserve, tcp, from);
                } else {
                    self.reset(&tcp, DropReason::OverShare);
                }
            } else if admits_strangers {
                self.start(&mut strangers, &mut reserve, tcp, from);
            } else {
                admission.on_refusal.iter().for_each(|note| note(peer));
                warn_unlisted("control", from);
                self.reset(&tcp, DropReason::NotMember);
            }
        }
    }

    fn start(
        self: &Arc<Self>,
        usual: &mut Queue,
        reserve: &mut Reserve,
        tcp: TcpStream,
        from: IpAddr,
    ) {
        let queue = if usual.budget.take(Time::now()) {
            usual
        } else if reserve.take(Time::now(), from) {
            &mut reserve.queue
        } else {
            return self.reset(&tcp, DropReason::OverBudget);
        };
        queue.under_way.retain(|task| !task.is_finished());
        if queue.under_way.len() >= handshakes_max()
            && let Some(oldest) = queue.under_way.pop_front()
        {
            oldest.abort();
            self.count(DropReason::Displaced);
        }
        queue.under_way.push_back(tokio::spawn(self.clone().handshake(tcp, from)).abort_handle());
    }

    async fn handshake(self: Arc<Self>, tcp: TcpStream, from: IpAddr) {
        let mut link = match link::answer(&self.identity, tcp).await {
            Ok(link) => link,
            Err(error) => {
                if matches!(error, LinkError::Stranger) {
                    warn_refused("control or publish", from, error);
                }
                return self.count(DropReason::BadHandshake);
            }
        };
        self.familiar.insert(from, ());
        let Some(slot) = self.open.take(link.key, from) else {
            return self.count(DropReason::TooManyLinks);
        };
        link.reader().occupy(slot);
        // This fails only when the listener is gone, and then nobody wants the link.
        let _ = self.accepted.send(link).await;
    }

    /// A reset leaves no TIME_WAIT entry for a flood to pile up.
    fn reset(&self, tcp: &TcpStream, reason: DropReason) {
        let _ = socket2::SockRef::from(tcp).set_linger(Some(Duration::ZERO));
        self.count(reason);
    }

    fn count(&self, reason: DropReason) {
        count_reason(&self.drops, reason);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_loopback_address_is_this_hosts_and_one_that_is_kept_for_documents_is_not() {
        for (address, expected) in
            [("127.0.0.1", false), ("127.9.8.7", false), ("0.0.0.0", false), ("203.0.113.77", true)]
        {
            assert_eq!(is_foreign(address.parse().unwrap()), expected, "{address}");
        }
    }

    #[test]
    fn one_ipv6_network_cannot_spend_the_reserve() {
        let (mut reserve, now) = (Reserve::new(), Time::now());
        let host = |network, subnet| IpAddr::from([0x2001, 0xdb8, network, subnet, 0, 0, 0, 1]);
        (0..=u16::MAX).for_each(|subnet| _ = reserve.take(now, host(1, subnet)));
        assert!(reserve.take(now, host(2, 0)));
    }
}
