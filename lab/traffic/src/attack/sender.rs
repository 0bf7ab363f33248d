//! The two ways in which a blind flood is sent.
//!
//! Packets go out one by one, without segmentation offload: with it, a receiver that has GRO would
//! take dozens at once, which no real flood allows.

use std::io::{self, IoSlice};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::time::Instant;

use etherparse::{IpHeaders, IpNumber, Ipv4Header, PacketBuilder, TcpHeader, TcpOptionElement};
use fastrand::Rng;
use nix::libc::{in_addr, in_pktinfo};
use nix::sys::socket::{ControlMessage, LinkAddr, MsgFlags, MultiHeaders, SockaddrIn, sendmmsg};
use socket2::{Domain, Socket, Type};

use super::inject::{Injector, NOBODY_BLOCK};
use super::scout::Ends;
use super::{BATCH, Kind, connections, source};
use crate::limits::PLAIN_CONNECTION_EVERY;
use crate::rig;

const SYN_OPTIONS: [TcpOptionElement; 5] = [
    TcpOptionElement::MaximumSegmentSize(1460),
    TcpOptionElement::SelectiveAcknowledgementPermitted,
    TcpOptionElement::Timestamp(1, 0),
    TcpOptionElement::Noop,
    TcpOptionElement::WindowScale(7),
];

/// The ports that are flooded, and the target's connections when they were last looked up.
#[derive(Debug)]
pub(super) struct Targets {
    pub ports: Vec<SocketAddrV4>,
    pub parents: Vec<Ends>,
    pub askers: Vec<Ends>,
}

/// What a forged packet passes itself off as.
#[derive(Clone, Copy)]
enum Guise {
    /// A segment with the true addresses and ports of a connection to a parent.
    Parent,
    /// The same, of a player's or a child's connection.
    Asker,
    /// A segment from an address that has no connection.
    Stranger,
    Syn,
    Datagram,
}

impl Guise {
    /// A kind's packets take these with equal chance.
    fn mix(kind: Kind) -> [Self; 8] {
        use Guise::{Asker, Datagram, Parent, Stranger, Syn};
        match kind {
            Kind::Hellos => [Syn, Syn, Syn, Syn, Syn, Syn, Syn, Datagram],
            Kind::FalseTokens | Kind::UdpHellos => [Datagram; 8],
            Kind::MissingNames => {
                [Asker, Asker, Asker, Stranger, Stranger, Stranger, Syn, Datagram]
            }
            _ => [Parent, Parent, Parent, Parent, Asker, Stranger, Syn, Datagram],
        }
    }
}

/// Forges whole frames, for a rig's server. It knows everything but the sequence numbers.
pub(super) struct Spoofer {
    injector: Injector,
    headers: MultiHeaders<LinkAddr>,
    frames: Vec<Vec<u8>>,
    rng: Rng,
}

impl Spoofer {
    pub fn new(injector: Injector) -> Self {
        let headers = MultiHeaders::preallocate(BATCH, None);
        Self { injector, headers, frames: vec![Vec::new(); BATCH], rng: Rng::new() }
    }

    pub fn send(&mut self, kind: Kind, to: &Targets, payloads: &[Vec<u8>]) -> io::Result<usize> {
        for (frame, payload) in self.frames.iter_mut().zip(payloads) {
            frame.clear();
            let guise = Guise::mix(kind)[self.rng.usize(..8)];
            wrap(payload, guise, to, &mut self.rng, frame).map_err(io::Error::other)?;
        }
        self.injector.send(&mut self.headers, &self.frames[..payloads.len()])
    }
}

fn wrap(
    payload: &[u8],
    guise: Guise,
    to: &Targets,
    rng: &mut Rng,
    frame: &mut Vec<u8>,
) -> anyhow::Result<()> {
    let known = match guise {
        Guise::Parent => rng.choice(&to.parents),
        Guise::Asker => rng.choice(&to.askers),
        _ => None,
    };
    let Ends { peer, target } = known.copied().unwrap_or_else(|| {
        let nobody = rig::source(rig::SERVER.into(), NOBODY_BLOCK, rng.u16(..).into());
        let target = to.ports[rng.usize(..to.ports.len())];
        Ends { peer: SocketAddrV4::new(nobody, rng.u16(1024..)), target }
    });
    let mut header =
        Ipv4Header::new(0, 64, IpNumber::TCP, peer.ip().octets(), target.ip().octets())?;
    if matches!(guise, Guise::Parent) {
        // A relay may mark its links to parents, and the mark has to be guessed.
        header.dscp = rng.u8(..64).try_into()?;
    }
    let ip = PacketBuilder::ethernet2(rig::WORLD_MAC, rig::SERVER_MAC)
        .ip(IpHeaders::Ipv4(header, Default::default()));
    let mut tcp = TcpHeader::new(peer.port(), target.port(), rng.u32(..), u16::MAX);
    match guise {
        Guise::Datagram => return Ok(ip.udp(peer.port(), target.port()).write(frame, payload)?),
        Guise::Syn => {
            tcp.syn = true;
            tcp.set_options(&SYN_OPTIONS)?;
        }
        _ => (tcp.ack, tcp.psh, tcp.acknowledgment_number) = (true, true, rng.u32(..)),
    }
    Ok(ip.tcp_header(tcp).write(frame, payload)?)
}

/// Does what needs no privilege: datagrams at the data port, and now and then a real connection.
pub(super) struct Plain {
    socket: Socket,
    headers: MultiHeaders<SockaddrIn>,
    connected: Instant,
    rng: Rng,
}

impl Plain {
    pub fn new() -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        if !rig::is_entered() {
            socket.bind_device(Some(b"lo"))?;
        }
        socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)).into())?;
        let headers = MultiHeaders::preallocate(BATCH, Some(nix::cmsg_space!(in_pktinfo)));
        Ok(Self { socket, headers, connected: Instant::now(), rng: Rng::new() })
    }

    /// The attackers' addresses are all local, so `IP_PKTINFO` can choose any of them.
    pub fn send(
        &mut self,
        kind: Kind,
        to: SocketAddrV4,
        payloads: &[Vec<u8>],
    ) -> io::Result<usize> {
        let from = source(to, &mut self.rng);
        if self.connected.elapsed() >= PLAIN_CONNECTION_EVERY {
            self.connected = Instant::now();
            let mut opening = Vec::new();
            if kind != Kind::Hellos {
                ridgeline_wire::frame::encode_hello(&[], &mut opening);
            }
            opening.extend(&payloads[0]);
            return Ok(connections::open(from, to)?.send(&opening).is_ok().into());
        }
        let slices: Vec<_> = payloads.iter().map(|payload| [IoSlice::new(payload)]).collect();
        let address = |address: Ipv4Addr| in_addr { s_addr: address.to_bits().to_be() };
        let (ipi_spec_dst, ipi_addr) = (address(from), address(Ipv4Addr::UNSPECIFIED));
        let source = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr };
        let (control, targets) =
            ([ControlMessage::Ipv4PacketInfo(&source)], [Some(to.into()); BATCH]);
        let (socket, headers) = (self.socket.as_raw_fd(), &mut self.headers);
        Ok(sendmmsg(socket, headers, &slices, targets, control, MsgFlags::empty())?.count())
    }
}
