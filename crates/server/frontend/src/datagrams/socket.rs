//! One worker's UDP socket on the data port, and reading it.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, recvmmsg,
};
use ridgeline_filter::rules::tokens::{HELLO, REQUESTS, UDP_BYTES};
use ridgeline_wire::datagram::FRAME_BYTES;
use socket2::{Domain, SockFilter, Socket, Type};

use crate::limits::{BATCH, DATAGRAM_RECEIVE_BYTES, DATAGRAM_SEND_BYTES};

/// Where a datagram came from, and so where its answers go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub peer: SocketAddr,
    /// The address that the player wrote to, if the socket listens on all of them.
    pub own: Option<IpAddr>,
}

/// Binds one of the sockets among which the kernel shares out players, by their addresses and ports.
/// Those of the node's previous process are among them until it stops.
pub(crate) fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_reuse_port(true)?;
    socket.set_recv_buffer_size(DATAGRAM_RECEIVE_BYTES)?;
    socket.set_send_buffer_size(DATAGRAM_SEND_BYTES)?;
    socket.attach_filter(&only_hellos_and_requests())?;
    // Frames are never fragmented, and no forged ICMP error can stop them.
    set_option(&socket, libc::SOL_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE)?;
    if address.is_ipv6() {
        set_option(&socket, libc::SOL_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_PROBE)?;
        set_option(&socket, libc::SOL_IPV6, libc::IPV6_DONTFRAG, 1)?;
    }
    match address.ip() {
        own if !own.is_unspecified() => {}
        IpAddr::V4(_) => set_option(&socket, libc::SOL_IP, libc::IP_PKTINFO, 1)?,
        IpAddr::V6(_) => set_option(&socket, libc::SOL_IPV6, libc::IPV6_RECVPKTINFO, 1)?,
    }
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// A classic BPF program, which needs no privilege. It sees a datagram from its UDP header on.
fn only_hellos_and_requests() -> [SockFilter; 5] {
    const LOAD: u16 = (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS) as u16;
    const IF_EQUAL: u16 = (libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K) as u16;
    const KEEP: u16 = (libc::BPF_RET | libc::BPF_K) as u16;
    [
        SockFilter::new(LOAD, 0, 0, UDP_BYTES as u32),
        SockFilter::new(IF_EQUAL, 2, 0, u32::from_be_bytes(HELLO)),
        SockFilter::new(IF_EQUAL, 1, 0, u32::from_be_bytes(REQUESTS)),
        SockFilter::new(KEEP, 0, 0, 0),
        SockFilter::new(KEEP, 0, 0, u32::MAX),
    ]
}

#[expect(unsafe_code, reason = "no socket library wraps all of these options")]
pub(super) fn set_option(
    socket: &impl AsRawFd,
    level: i32,
    name: i32,
    value: i32,
) -> io::Result<()> {
    let length = size_of_val(&value) as libc::socklen_t;
    let value = (&raw const value).cast();
    // SAFETY: the kernel reads `length` bytes, which is the size of `value`.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The memory of the datagrams that it has sent, and that have yet to leave the card.
#[expect(unsafe_code, reason = "no socket library wraps this request")]
pub(super) fn unsent_bytes(socket: &UdpSocket) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: for this request the kernel writes one `int`, or nothing if it fails.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes.try_into().unwrap_or(0)
}

/// Headers for a batch. Where the socket listens on every address, each has room to name one.
pub(super) fn batch_headers(socket: &UdpSocket) -> MultiHeaders<SockaddrStorage> {
    let room = match socket.local_addr().map(|address| address.ip()) {
        Ok(IpAddr::V4(own)) if own.is_unspecified() => Some(nix::cmsg_space!(libc::in_pktinfo)),
        Ok(IpAddr::V6(own)) if own.is_unspecified() => Some(nix::cmsg_space!(libc::in6_pktinfo)),
        _ => None,
    };
    MultiHeaders::preallocate(BATCH, room)
}

/// The buffers into which a batch is read.
pub(super) struct Inbox {
    headers: MultiHeaders<SockaddrStorage>,
    buffers: Box<[[u8; FRAME_BYTES]; BATCH]>,
    received: Vec<Option<(Route, usize)>>,
}

impl Inbox {
    pub fn new(socket: &UdpSocket) -> Self {
        let buffers = Box::new([[0; FRAME_BYTES]; BATCH]);
        Self { headers: batch_headers(socket), buffers, received: Vec::new() }
    }

    /// Reads what has come, up to [`BATCH`] datagrams. One that is too long to be true is `None`.
    pub fn receive(
        &mut self,
        socket: &UdpSocket,
    ) -> impl Iterator<Item = Option<(Route, &[u8])>> + Clone {
        self.received.clear();
        let mut slices = self.buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let flags = MsgFlags::empty();
        let messages = recvmmsg(socket.as_raw_fd(), &mut self.headers, &mut slices, flags, None);
        for message in messages.into_iter().flatten() {
            let route = route_of(&message).filter(|_| !message.flags.contains(MsgFlags::MSG_TRUNC));
            self.received.push(route.map(|route| (route, message.bytes)));
        }
        self.received
            .iter()
            .zip(self.buffers.iter())
            .map(|(received, buffer)| received.map(|(route, length)| (route, &buffer[..length])))
    }
}

fn route_of(message: &RecvMsg<SockaddrStorage>) -> Option<Route> {
    let address = message.address.as_ref()?;
    let peer = match address.as_sockaddr_in() {
        Some(&v4) => SocketAddr::from(v4),
        None => SocketAddr::from(*address.as_sockaddr_in6()?),
    };
    let own = message.cmsgs().ok()?.find_map(|control| match control {
        ControlMessageOwned::Ipv4PacketInfo(info) => {
            Some(Ipv4Addr::from(info.ipi_spec_dst.s_addr.to_ne_bytes()).into())
        }
        ControlMessageOwned::Ipv6PacketInfo(info) => Some(info.ipi6_addr.s6_addr.into()),
        _ => None,
    });
    Some(Route { peer, own })
}
