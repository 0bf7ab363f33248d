//! Cuts a TCP or UDP send of up to 64 KiB into packets, as the server's card would.
//!
//! A TUN device with offloads puts `struct virtio_net_hdr` before each IP packet, which says how
//! large its segments are. A packet whose checksum is marked as unfinished is taken unchecked.

use std::ops::Range;

use etherparse::Ipv4HeaderSlice;

/// Where things are, from the start of the virtio header. The server sends no IP options.
const GSO_TYPE: usize = 1;
const HEADERS_LENGTH: usize = 2;
const GSO_SIZE: usize = 4;
const IP: usize = 10;
const PROTOCOL: usize = IP + 9;
const TRANSPORT: usize = IP + 20;

const UDP: u8 = 17;
const UDP_HEADER_BYTES: usize = 8;

const FIN_AND_PUSH: u8 = 0x09;

/// What was read from the device.
#[derive(Debug)]
pub struct Send<'a> {
    bytes: &'a [u8],
    /// Where the content starts. For a send that is one packet, it counts as all headers.
    content: usize,
    segment_bytes: usize,
}

impl<'a> Send<'a> {
    /// `None` unless it is IPv4.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        Ipv4HeaderSlice::from_slice(bytes.get(IP..)?).ok()?;
        if bytes[GSO_TYPE] == 0 {
            return Some(Self { bytes, content: bytes.len(), segment_bytes: 1 });
        }
        let content = match bytes[PROTOCOL] {
            UDP => TRANSPORT + UDP_HEADER_BYTES,
            _ => TRANSPORT + 4 * usize::from(bytes.get(TRANSPORT + 12)? >> 4),
        };
        let segment_bytes = u16::from_ne_bytes([bytes[GSO_SIZE], bytes[GSO_SIZE + 1]]).into();
        Some(Self { bytes, content, segment_bytes })
    }

    /// The address that it is for.
    pub fn destination(&self) -> u32 {
        self.word(IP + 16)
    }

    /// The port that it is for, if it is UDP.
    pub fn udp_port(&self) -> Option<u16> {
        (self.bytes[PROTOCOL] == UDP).then(|| self.word(TRANSPORT) as u16)
    }

    /// What follows one packet's UDP header.
    pub fn datagram(&self, packet: usize) -> &'a [u8] {
        match self.bytes[GSO_TYPE] {
            0 => &self.bytes[TRANSPORT + UDP_HEADER_BYTES..],
            _ => self.content_of(packet..packet + 1),
        }
    }

    /// How many packets it makes.
    pub fn packets(&self) -> usize {
        (self.bytes.len() - self.content).div_ceil(self.segment_bytes).max(1)
    }

    /// The length of one packet, with its IP header.
    pub fn packet_bytes(&self, packet: usize) -> usize {
        self.content - IP + self.content_of(packet..packet + 1).len()
    }

    /// Joins neighbouring packets as a player's card would. Their headers are written into `out`,
    /// and what is returned follows those.
    pub fn cut(&self, packets: Range<usize>, out: &mut Vec<u8>) -> &'a [u8] {
        out.clear();
        if packets.len() == self.packets() {
            return self.bytes;
        }
        out.extend_from_slice(&self.bytes[..self.content]);
        let content = self.content_of(packets.clone());
        if packets.len() == 1 {
            out[GSO_TYPE] = 0;
        }
        // The kernel refuses a packet that is shorter than this says.
        out[HEADERS_LENGTH..][..2].copy_from_slice(&((self.content - IP) as u16).to_ne_bytes());
        if self.bytes[PROTOCOL] == UDP {
            let length = (out.len() - TRANSPORT + content.len()) as u16;
            out[TRANSPORT + 4..][..2].copy_from_slice(&length.to_be_bytes());
        } else {
            if packets.end < self.packets() {
                out[TRANSPORT + 13] &= !FIN_AND_PUSH;
            }
            let skipped = (packets.start * self.segment_bytes) as u32;
            let sequence = self.word(TRANSPORT + 4).wrapping_add(skipped);
            out[TRANSPORT + 4..][..4].copy_from_slice(&sequence.to_be_bytes());
        }
        let length = (out.len() - IP + content.len()) as u16;
        out[IP + 2..][..2].copy_from_slice(&length.to_be_bytes());
        let header = Ipv4HeaderSlice::from_slice(&out[IP..]).expect("it was parsed before");
        let checksum = header.to_header().calc_header_checksum();
        out[IP + 10..][..2].copy_from_slice(&checksum.to_be_bytes());
        content
    }

    fn content_of(&self, packets: Range<usize>) -> &'a [u8] {
        let content = &self.bytes[self.content..];
        let end = content.len().min(packets.end * self.segment_bytes);
        &content[packets.start * self.segment_bytes..end]
    }

    fn word(&self, at: usize) -> u32 {
        u32::from_be_bytes(*self.bytes[at..].first_chunk().expect("it is in the headers"))
    }
}

#[cfg(test)]
mod tests {
    use etherparse::{PacketBuilder, SlicedPacket, TransportSlice};

    use super::*;

    #[test]
    fn each_part_has_its_own_bytes_and_sequence_number() {
        let content: Vec<u8> = (0..250).collect();
        let mut bytes = [[1, 1], [0, 0], 100_u16.to_ne_bytes(), [0, 0], [0, 0]].concat();
        let ip = PacketBuilder::ipv4([10, 20, 0, 2], [10, 80, 0, 1], 64);
        ip.tcp(1, 2, u32::MAX - 99, 0).fin().write(&mut bytes, &content).unwrap();
        let (send, mut out) = (Send::parse(&bytes).unwrap(), Vec::new());
        assert_eq!((send.packets(), send.packet_bytes(0), send.packet_bytes(2)), (3, 140, 90));
        for (packets, sequence, part) in [(0..2, u32::MAX - 99, 0..200), (2..3, 100, 200..250)] {
            let rest = send.cut(packets, &mut out);
            out.extend(rest);
            let packet = SlicedPacket::from_ip(&out[IP..]).unwrap();
            let Some(TransportSlice::Tcp(tcp)) = packet.transport else { panic!("{packet:?}") };
            assert_eq!((tcp.sequence_number(), tcp.fin()), (sequence, part.end == 250));
            assert_eq!(tcp.payload(), &content[part]);
        }
    }
}
