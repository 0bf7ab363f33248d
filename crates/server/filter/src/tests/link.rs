//! A link between two namespaces, with the kernel's TCP at both ends.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::fd::OwnedFd;
use std::thread;
use std::time::{Duration, Instant};

use nix::net::if_::if_nametoindex;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use socket2::{Domain, SockRef, Type};

use super::frames::{ETHERNET_BYTES, Segment};
use super::model::NODE;
use super::network::{Namespace, run};
use crate::bpf::{self, Hook};
use crate::rules::Verdict;
use crate::{Filter, Settings};

pub const PATIENCE: Duration = Duration::from_secs(20);
const NODE_MAC: &str = "02:00:00:00:00:02";
pub const PEER: [&str; 2] = ["10.20.0.1", "fd20::1"];

/// The thread that made it is left in the node's namespace.
pub struct Veth {
    outside: Namespace,
    inside: Namespace,
    /// A veth takes the frames that XDP sends back only if its far end has a program too.
    far_program: Mutex<Option<OwnedFd>>,
}

impl Veth {
    pub fn new() -> Self {
        Self::to(Namespace::enter_new())
    }

    /// The same, with a given namespace as the node's.
    pub fn to(inside: Namespace) -> Self {
        let link = Self { inside, outside: Namespace::enter_new(), far_program: Mutex::default() };
        link.lay();
        link
    }

    /// Makes the pair of interfaces.
    pub fn lay(&self) {
        let Self { inside, outside, .. } = self;
        outside.enter();
        let up = |name, [v4, v6]: [&str; 2]| {
            run(&format!(
                "ip address add {v4}/8 dev {name}; ip address add {v6}/8 dev {name} nodad; ip link set {name} up"
            ));
            // The kernel starts to receive at an IPv6 address a little later, from a work queue.
            eventually(|| run("ip -6 route show table local").contains(&format!("local {v6} ")));
        };
        run(&format!(
            "ip link add wan type veth peer nic address {NODE_MAC} netns {}",
            inside.path()
        ));
        run("ethtool -K wan tx off");
        up("wan", PEER);
        // A burst that had to wait for ARP would overflow its queue.
        for host in NODE {
            run(&format!("ip neighbour add {host} lladdr {NODE_MAC} dev wan"));
        }
        inside.enter();
        up("nic", NODE);
        self.take_replies();
    }

    pub fn take_replies(&self) {
        *self.far_program.lock() = Some(self.outside(|| pass_all("wan")));
    }

    /// Makes it a veth as it comes.
    pub fn lose_replies(&self) {
        self.far_program.lock().take();
        self.outside(|| run("ethtool -K wan tx on"));
    }

    pub fn outside<T>(&self, work: impl FnOnce() -> T) -> T {
        self.outside.enter();
        let result = work();
        self.inside.enter();
        result
    }

    /// The peer's end and the node's.
    pub fn connect(&self, listener: &TcpListener) -> [TcpStream; 2] {
        let address = listener.local_addr().unwrap();
        let peer = self.outside(|| TcpStream::connect_timeout(&address, PATIENCE).unwrap());
        SockRef::from(listener).set_read_timeout(Some(PATIENCE)).unwrap();
        [peer, listener.accept().unwrap().0]
    }

    /// Sends false SYNs until the filter sees a flood.
    pub fn flood(&self, filter: &Filter, to: SocketAddr) {
        let nobody = if to.is_ipv4() { "10.67.0.1" } else { "fd67::1" };
        let answered = || counted(filter, Verdict::Cookie) + counted(filter, Verdict::FloodSyn);
        let (before, mut ports) = (answered(), 1..u16::MAX);
        while answered() < before + 100 {
            assert!(!ports.is_empty());
            self.forge(ports.by_ref().take(100).map(|it| Segment::syn(address(nobody, it), to)));
        }
    }

    /// Sends segments under any source address.
    pub fn forge(&self, segments: impl Iterator<Item = Segment>) {
        let mut segments = segments.peekable();
        if let Some(to) = segments.peek().map(|first| first.to) {
            self.send_frames(to, segments.map(Segment::frame));
        }
    }

    pub fn send_frame(&self, to: SocketAddr, frame: &[u8]) {
        self.send_frames(to, [frame.to_vec()].into_iter());
    }

    fn send_frames(&self, to: SocketAddr, frames: impl Iterator<Item = Vec<u8>>) {
        let raw = || {
            socket2::Socket::new(Domain::for_address(to), Type::RAW, Some(libc::IPPROTO_RAW.into()))
        };
        let (raw, to) = (self.outside(raw).unwrap(), SocketAddr::new(to.ip(), 0));
        for frame in frames {
            // A full queue is not an error here.
            let sent = raw.send_to(&frame[ETHERNET_BYTES..], &to.into());
            assert!(sent.err().is_none_or(|error| error.raw_os_error() == Some(libc::ENOBUFS)));
        }
    }

    pub fn send_datagram(&self, to: SocketAddr) {
        self.outside(|| UdpSocket::bind("[::]:0").unwrap()).send_to(b"datagram", to).unwrap();
    }
}

/// Attaches an XDP program that does nothing.
pub fn pass_all(interface: &str) -> OwnedFd {
    let program = bpf::load_xdp(&[2 << 32 | 0xb7, 0x95]).unwrap();
    bpf::attach(program, if_nametoindex(interface).unwrap(), Hook::Driver).unwrap()
}

pub fn address(host: &str, port: u16) -> SocketAddr {
    SocketAddr::new(host.parse().unwrap(), port)
}

pub fn start(data: SocketAddr) -> Filter {
    Filter::start(&Settings::default(), data, &[], &mut Registry::default()).unwrap()
}

pub fn counted(filter: &Filter, verdict: Verdict) -> u64 {
    filter.0.tenants.read().iter().map(|tenant| tenant.counted(verdict)).sum()
}

pub fn has_program() -> bool {
    run("ip link show nic").contains("xdp")
}

#[track_caller]
pub fn eventually(condition: impl Fn() -> bool) {
    eventually_some(|| condition().then_some(()));
}

#[track_caller]
pub fn eventually_some<T>(attempt: impl Fn() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(started.elapsed() < PATIENCE);
        thread::sleep(Duration::from_millis(5));
    }
}

/// Sends 4 MiB each way at once, closes, and checks what arrived.
pub fn exchange(ends: &[TcpStream; 2]) {
    let sent: Vec<_> = (0..1 << 20_u32).flat_map(u32::to_le_bytes).collect();
    thread::scope(|scope| {
        for mut end in ends {
            let sent = &sent;
            scope.spawn(move || {
                end.write_all(sent).and_then(|()| end.shutdown(Shutdown::Write)).unwrap()
            });
            scope.spawn(move || {
                let mut received = Vec::new();
                end.set_read_timeout(Some(PATIENCE)).unwrap();
                end.read_to_end(&mut received).unwrap();
                assert!(received == *sent);
            });
        }
    });
}
