//! Frames for tests, written and read by another library than the filter's own code.

use std::net::{IpAddr, SocketAddr};

use etherparse::{
    IpHeaders, PacketBuilder, PacketBuilderStep, SlicedPacket, TcpHeader, TcpOptionElement,
    TransportSlice,
};

use crate::rules::packet::{ACK, FIN, RST, SYN};
use ridgeline_wire::datagram::{Header, Kind};

pub const ETHERNET_BYTES: usize = 14;

/// What Windows puts in a SYN. It has no timestamps.
pub const OPTIONS: &[TcpOptionElement] = &[
    TcpOptionElement::MaximumSegmentSize(1452),
    TcpOptionElement::Noop,
    TcpOptionElement::WindowScale(8),
    TcpOptionElement::Noop,
    TcpOptionElement::Noop,
    TcpOptionElement::SelectiveAcknowledgementPermitted,
];

/// What Linux puts in one.
pub const WITH_TIMESTAMPS: &[TcpOptionElement] = &[
    TcpOptionElement::MaximumSegmentSize(1240),
    TcpOptionElement::SelectiveAcknowledgementPermitted,
    TcpOptionElement::Timestamp(77, 0),
    TcpOptionElement::Noop,
    TcpOptionElement::WindowScale(7),
];

#[derive(Clone, Copy, Debug)]
pub struct Segment {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub flags: u8,
    pub seq: u32,
    pub ack: u32,
    pub payload: usize,
}

impl Segment {
    pub fn syn(from: SocketAddr, to: SocketAddr) -> Self {
        Self { from, to, flags: SYN, seq: u32::MAX, ack: 0, payload: 0 }
    }

    /// What the sender of this SYN would send on getting `reply`.
    pub fn after(self, reply: &[u8]) -> Self {
        let ack = checked_header(reply).sequence_number.wrapping_add(1);
        Self { flags: ACK, seq: self.seq.wrapping_add(1), ack, ..self }
    }

    pub fn frame(self) -> Vec<u8> {
        self.frame_with(if self.flags & SYN != 0 { OPTIONS } else { &[] })
    }

    pub fn frame_with(self, options: &[TcpOptionElement]) -> Vec<u8> {
        let mut header = TcpHeader::new(self.from.port(), self.to.port(), self.seq, 1000);
        [header.fin, header.syn, header.rst, header.ack] =
            [FIN, SYN, RST, ACK].map(|flag| self.flags & flag != 0);
        header.acknowledgment_number = self.ack;
        header.set_options(options).unwrap();
        let mut frame = Vec::new();
        ip(self.from.ip(), self.to.ip())
            .tcp_header(header)
            .write(&mut frame, &vec![7; self.payload])
            .unwrap();
        frame
    }
}

pub fn datagram(from: SocketAddr, to: SocketAddr) -> Vec<u8> {
    udp(from, to, &[7; 40])
}

/// A datagram of the data port with this kind and token, cut or padded to `length`.
pub fn message(
    from: SocketAddr,
    to: SocketAddr,
    (kind, token): (Kind, u64),
    length: usize,
) -> Vec<u8> {
    let mut payload = Vec::new();
    Header { kind, token, ..Header::hello(0x0102_0304_0506_0708) }.encode(&mut payload);
    payload.resize(length, 0);
    udp(from, to, &payload)
}

fn udp(from: SocketAddr, to: SocketAddr, payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    ip(from.ip(), to.ip()).udp(from.port(), to.port()).write(&mut frame, payload).unwrap();
    frame
}

/// An error from `router` that says that `quoted`, which `host` sent, was too big.
pub fn too_big(router: IpAddr, host: IpAddr, quoted: &[u8]) -> Vec<u8> {
    let (kind, mtu) = if host.is_ipv4() { ([3, 4], 68) } else { ([2, 0], 1280) };
    icmp_error(router, host, kind, mtu, quoted)
}

/// `kind` is the type and the code.
pub fn icmp_error(
    router: IpAddr,
    host: IpAddr,
    kind: [u8; 2],
    detail: u32,
    quoted: &[u8],
) -> Vec<u8> {
    let (mut frame, quoted, detail) = (Vec::new(), &quoted[ETHERNET_BYTES..], detail.to_be_bytes());
    match host {
        IpAddr::V4(_) => {
            ip(router, host).icmpv4_raw(kind[0], kind[1], detail).write(&mut frame, quoted)
        }
        IpAddr::V6(_) => {
            ip(router, host).icmpv6_raw(kind[0], kind[1], detail).write(&mut frame, quoted)
        }
    }
    .unwrap();
    frame
}

pub fn with_vlan_tag(mut frame: Vec<u8>) -> Vec<u8> {
    frame.splice(12..12, [0x81, 0, 0, 7]);
    frame
}

/// Marks an untagged frame as a fragment, `eighths` times 8 bytes into its packet.
pub fn as_fragment(mut frame: Vec<u8>, eighths: u16) -> Vec<u8> {
    if is_v4(&frame) {
        frame[20..22].copy_from_slice(&(0x2000 | eighths).to_be_bytes());
        return frame;
    }
    let [high, low] = (eighths << 3 | 1).to_be_bytes();
    with_extension(frame, 44, [0, high, low])
}

/// Adds IPv4 options, or an IPv6 extension header, to an untagged frame.
pub fn with_ip_options(mut frame: Vec<u8>) -> Vec<u8> {
    if !is_v4(&frame) {
        return with_extension(frame, 60, [0, 1, 4]);
    }
    (frame[14], frame[17]) = (frame[14] + 1, frame[17].wrapping_add(4));
    frame.splice(34..34, [1; 4]);
    frame
}

fn with_extension(mut frame: Vec<u8>, kind: u8, [a, b, c]: [u8; 3]) -> Vec<u8> {
    let next = std::mem::replace(&mut frame[20], kind);
    frame[19] = frame[19].wrapping_add(8);
    frame.splice(54..54, [next, a, b, c, 0, 0, 0, 0]);
    frame
}

fn is_v4(frame: &[u8]) -> bool {
    frame[ETHERNET_BYTES] >> 4 == 4
}

/// The TCP header of a frame with no payload, whose lengths and checksums must be right.
pub fn checked_header(frame: &[u8]) -> TcpHeader {
    let packet = SlicedPacket::from_ethernet(frame).unwrap();
    let Some(TransportSlice::Tcp(tcp)) = packet.transport else { panic!("not TCP: {packet:?}") };
    let (tcp, net) = (tcp.to_header(), packet.net.unwrap());
    let checksum = match net.ipv4_ref().map(|ip| ip.header().to_header()) {
        Some(ip) => {
            assert_eq!(ip.header_checksum, ip.calc_header_checksum());
            tcp.calc_checksum_ipv4(&ip, &[])
        }
        None => tcp.calc_checksum_ipv6(&net.ipv6_ref().unwrap().header().to_header(), &[]),
    };
    assert_eq!(tcp.checksum, checksum.unwrap());
    tcp
}

fn ip(from: IpAddr, to: IpAddr) -> PacketBuilderStep<IpHeaders> {
    let link = PacketBuilder::ethernet2([2, 0, 0, 0, 0, 1], [2, 0, 0, 0, 0, 2]);
    match (from, to) {
        (IpAddr::V4(from), IpAddr::V4(to)) => link.ipv4(from.octets(), to.octets(), 64),
        (IpAddr::V6(from), IpAddr::V6(to)) => link.ipv6(from.octets(), to.octets(), 64),
        _ => panic!("{from} cannot send to {to}"),
    }
}
