//! How one thread's lean players send: by one raw socket, on the route that whole clients take.

use std::net::{SocketAddr, SocketAddrV4};

use anyhow::{Result, ensure};
use etherparse::PacketBuilder;
use socket2::{Domain, Protocol, SockAddr, Socket, Type};

use crate::rig::{self, SERVER};

/// A socket of this protocol takes whole IP packets, and receives nothing.
const IPPROTO_RAW: i32 = 255;

const TIME_TO_LIVE: u8 = 64;

pub(super) struct Uplink {
    socket: Socket,
    server: SockAddr,
    port: u16,
    packet: Vec<u8>,
}

impl Uplink {
    /// It sends only to this port of the rig's server.
    pub fn open(port: u16) -> Result<Self> {
        ensure!(rig::is_entered(), "lean players exist only inside a rig");
        let socket = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::from(IPPROTO_RAW)))?;
        // The socket's address picks the route.
        socket.bind(&SocketAddr::new(rig::player_address(SERVER.into(), 0), 0).into())?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, server: SocketAddr::from((SERVER, 0)).into(), port, packet: Vec::new() })
    }

    pub fn send(&mut self, from: SocketAddrV4, datagram: &[u8]) {
        self.packet.clear();
        let ip = PacketBuilder::ipv4(from.ip().octets(), SERVER.octets(), TIME_TO_LIVE);
        let written = ip.udp(from.port(), self.port).write(&mut self.packet, datagram);
        written.expect("a datagram fits in a packet");
        // A packet that the kernel will not take is one more loss.
        let _ = self.socket.send_to(&self.packet, &self.server);
    }
}
