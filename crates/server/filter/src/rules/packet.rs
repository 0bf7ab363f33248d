//! Reads the headers of an Ethernet frame.

use super::limits::{EXTENSION_HEADERS_MAX, VLAN_TAGS_MAX};
use super::word::blurred;

/// The TCP flag that ends a connection.
pub const FIN: u8 = 0x01;
/// The TCP flag that starts a connection.
pub const SYN: u8 = 0x02;
/// The TCP flag that resets a connection.
pub const RST: u8 = 0x04;
/// The TCP flag that gives the acknowledgement number its meaning.
pub const ACK: u8 = 0x10;

/// IP's number for TCP.
pub const TCP: u8 = 6;
/// IP's number for UDP.
pub const UDP: u8 = 17;
const ICMP: u8 = 1;
const ICMP_V6: u8 = 58;

/// Masks that keep any offset of an IP header, and of its payload.
const IP_AT_MASK: usize = (14 + 4 * VLAN_TAGS_MAX + 1).next_power_of_two() - 1;
const PAYLOAD_AT_MASK: usize =
    (IP_AT_MASK + 40 + 2048 * EXTENSION_HEADERS_MAX + 1).next_power_of_two() - 1;

/// The bytes of a frame. Whatever reaches past its end gives `None`.
pub trait Frame {
    /// How many it has.
    fn length(&self) -> usize;
    /// Reads at an offset.
    fn get<const N: usize>(&self, at: usize) -> Option<[u8; N]>;
    /// Writes at an offset.
    fn put<const N: usize>(&mut self, at: usize, bytes: [u8; N]) -> Option<()>;
    /// Cuts the frame short, or adds zeros to it.
    fn resize(&mut self, length: usize) -> Option<()>;
}

/// An IPv6 address, or an IPv4 address mapped into IPv6, as two little-endian words.
#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(test, derive(Debug))]
pub struct Address(pub [u64; 2]);

impl Address {
    const MAPPED: u32 = 0xffff_0000;

    /// From the bytes of an IPv4 address.
    #[inline(always)]
    pub fn v4(bytes: [u8; 4]) -> Self {
        Self([0, u64::from(u32::from_le_bytes(bytes)) << 32 | u64::from(Self::MAPPED)])
    }

    /// From the bytes of an IPv6 address.
    #[inline(always)]
    pub fn v6(bytes: [u8; 16]) -> Self {
        Self([u64::from_le_bytes(part(&bytes, 0)), u64::from_le_bytes(part(&bytes, 8))])
    }

    /// Whether it stands for an IPv4 address.
    #[inline(always)]
    pub fn is_v4(self) -> bool {
        self.0[0] == 0 && self.0[1] as u32 == Self::MAPPED
    }

    /// Whether it ends in the address of an IPv4 host, which may be behind a translator (RFC 6052).
    #[inline(always)]
    pub fn stands_for_v4(self) -> bool {
        const TRANSLATED: u64 = u64::from_le_bytes([0, 0x64, 0xff, 0x9b, 0, 0, 0, 0]);
        self.is_v4() || self.0[0] == TRANSLATED && self.0[1] as u32 == 0
    }

    /// The last four bytes, which are all of an IPv4 address.
    #[inline(always)]
    pub fn v4_bytes(self) -> [u8; 4] {
        ((self.0[1] >> 32) as u32).to_le_bytes()
    }
}

/// What a packet carries.
#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(test, derive(Debug))]
pub enum Kind {
    /// A TCP segment.
    Tcp,
    /// The start of a TCP header, without the rest.
    TruncatedTcp,
    /// A UDP datagram.
    Udp,
    /// An ICMP error that quotes a TCP segment from this host.
    IcmpAboutTcp,
    /// An ICMP error that quotes a UDP datagram from this host.
    IcmpAboutUdp,
    /// A fragment other than the first, which has no ports.
    LaterFragment,
}

/// A packet's headers. For an ICMP error, the addresses, ports and `seq` are those that it quotes.
#[derive(Clone, Copy)]
#[cfg_attr(test, derive(Debug))]
pub struct Packet {
    /// What it carries.
    pub kind: Kind,
    /// Whether it is IPv6.
    pub is_v6: bool,
    /// Whether it is a part of a larger IP packet.
    pub is_fragment: bool,
    /// Whether a segment has a payload.
    pub has_data: bool,
    /// A segment's [`FIN`], [`SYN`], [`RST`] and [`ACK`].
    pub flags: u8,
    /// The peer's address.
    pub remote: Address,
    /// This host's address.
    pub local: Address,
    /// The peer's port.
    pub remote_port: u16,
    /// This host's port.
    pub local_port: u16,
    /// A segment's sequence number.
    pub seq: u32,
    /// A segment's acknowledgement number.
    pub ack: u32,
    /// Where the IP header is in the frame.
    pub ip_at: usize,
    /// Where the TCP or UDP header is.
    pub tcp_at: usize,
}

/// An IP header, with its options or extension headers.
struct Ip {
    source: Address,
    destination: Address,
    protocol: u8,
    /// The fragment's offset, and in the lowest bit whether more follow.
    fragment: u16,
    payload_at: usize,
    end: usize,
}

impl Packet {
    /// Gives `None` for anything that cannot be aimed at a TCP or UDP port.
    #[inline(always)]
    pub fn parse(frame: &impl Frame) -> Option<Self> {
        let (ip_at, is_v6) = find_ip(frame)?;
        let ip_at = blurred(ip_at, IP_AT_MASK);
        let mut ip =
            if is_v6 { Ip::v6(frame, ip_at, EXTENSION_HEADERS_MAX) } else { Ip::v4(frame, ip_at) }?;
        ip.payload_at = blurred(ip.payload_at, PAYLOAD_AT_MASK);
        let mut packet = Self {
            kind: Kind::LaterFragment,
            is_v6,
            is_fragment: ip.fragment != 0,
            has_data: false,
            flags: 0,
            remote: ip.source,
            local: ip.destination,
            remote_port: 0,
            local_port: 0,
            seq: 0,
            ack: 0,
            ip_at,
            tcp_at: ip.payload_at,
        };
        if ip.fragment > 1 {
            return Some(packet);
        }
        let start: [u8; 4] = frame.get(ip.payload_at)?;
        (packet.remote_port, packet.local_port) = (be16(&start, 0), be16(&start, 2));
        match (ip.protocol, is_v6, start[0]) {
            (TCP, ..) => packet.read_tcp(frame, ip.end),
            (UDP, ..) => packet.kind = Kind::Udp,
            // Unreachable, too big, time exceeded and parameter problem.
            (ICMP, false, 3 | 11 | 12) => {
                packet.read_quote(frame, Ip::v4(frame, ip.payload_at + 8)?)?
            }
            (ICMP_V6, true, 1..=4) => {
                packet.read_quote(frame, Ip::v6(frame, ip.payload_at + 8, 0)?)?
            }
            _ => return None,
        }
        Some(packet)
    }

    /// The peer's port and this host's, in the order of a TCP header.
    #[inline(always)]
    pub fn ports(&self) -> u64 {
        u64::from(self.remote_port) << 16 | u64::from(self.local_port)
    }

    #[inline(always)]
    fn read_tcp(&mut self, frame: &impl Frame, end: usize) {
        let Some(header) = frame.get::<20>(self.tcp_at) else {
            self.kind = Kind::TruncatedTcp;
            return;
        };
        self.kind = Kind::Tcp;
        self.seq = u32::from_be_bytes(part(&header, 4));
        self.ack = u32::from_be_bytes(part(&header, 8));
        self.flags = header[13] & (FIN | SYN | RST | ACK);
        self.has_data = end != self.tcp_at + usize::from(header[12] >> 4) * 4;
    }

    #[inline(always)]
    fn read_quote(&mut self, frame: &impl Frame, quoted: Ip) -> Option<()> {
        self.kind = match quoted.protocol {
            TCP => Kind::IcmpAboutTcp,
            UDP => Kind::IcmpAboutUdp,
            _ => return None,
        };
        let start: [u8; 8] = frame.get(quoted.payload_at)?;
        (self.local, self.remote) = (quoted.source, quoted.destination);
        (self.local_port, self.remote_port) = (be16(&start, 0), be16(&start, 2));
        self.seq = u32::from_be_bytes(part(&start, 4));
        Some(())
    }
}

/// Where the IP header is, and whether it is IPv6.
#[inline(always)]
fn find_ip(frame: &impl Frame) -> Option<(usize, bool)> {
    for tags in 0..VLAN_TAGS_MAX + 1 {
        let at = 12 + 4 * tags;
        match u16::from_be_bytes(frame.get(at)?) {
            0x0800 => return Some((at + 2, false)),
            0x86dd => return Some((at + 2, true)),
            0x8100 | 0x88a8 => {}
            _ => break,
        }
    }
    None
}

impl Ip {
    #[inline(always)]
    fn v4(frame: &impl Frame, at: usize) -> Option<Self> {
        let header: [u8; 20] = frame.get(at)?;
        let fragment = be16(&header, 6);
        Some(Self {
            source: Address::v4(part(&header, 12)),
            destination: Address::v4(part(&header, 16)),
            protocol: header[9],
            fragment: (fragment & 0x1fff) << 3 | fragment >> 13 & 1,
            payload_at: at + usize::from(header[0] & 0xf) * 4,
            end: at + usize::from(be16(&header, 2)),
        })
    }

    #[inline(always)]
    fn v6(frame: &impl Frame, at: usize, extensions_max: usize) -> Option<Self> {
        const HOP_BY_HOP: u8 = 0;
        const ROUTING: u8 = 43;
        const FRAGMENT: u8 = 44;
        const DESTINATION: u8 = 60;

        let header: [u8; 40] = frame.get(at)?;
        let mut ip = Self {
            source: Address::v6(part(&header, 8)),
            destination: Address::v6(part(&header, 24)),
            protocol: header[6],
            fragment: 0,
            payload_at: at + 40,
            end: at + 40 + usize::from(be16(&header, 4)),
        };
        for _ in 0..extensions_max {
            if ip.fragment > 1
                || !matches!(ip.protocol, HOP_BY_HOP | ROUTING | FRAGMENT | DESTINATION)
            {
                break;
            }
            let extension: [u8; 4] = frame.get(ip.payload_at)?;
            if ip.protocol == FRAGMENT {
                ip.fragment |= be16(&extension, 2) & 0xfff9;
            } else {
                ip.payload_at += usize::from(extension[1]) * 8;
            }
            (ip.protocol, ip.payload_at) = (extension[0], ip.payload_at + 8);
        }
        Some(ip)
    }
}

/// `at` is always a constant, so this never panics.
#[inline(always)]
fn part<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    bytes[at..].first_chunk().copied().unwrap_or([0; N])
}

#[inline(always)]
fn be16(bytes: &[u8], at: usize) -> u16 {
    u16::from_be_bytes(part(bytes, at))
}
