//! Turns a SYN into its SYN-ACK, or a hello into its welcome, in place.

use super::cookie::{self, OWN_WINDOW_SCALE, Options};
use super::options::{
    NO_SCALE, Offer, PADDING, SACK_PERMITTED, SEGMENT_SIZE, TIMESTAMPS, WINDOW_SCALE,
};
use super::packet::{ACK, Frame, Packet, SYN, TCP, UDP};
use super::tables::Slot;
use super::tokens::{SESSION_AT, UDP_BYTES, WELCOME};
use super::word::blurred;

/// The first window, which is never scaled. It is what Linux offers at Ethernet's MTU.
const WINDOW: u32 = 64_240;

const HOPS: u32 = 64;

/// The words of options in a reply: the segment size, then the window scale and SACK, then timestamps.
const SIZE_WORDS: usize = 1;
const SCALE_WORDS: usize = 3;
const TIMESTAMP_WORDS: usize = 5;

/// Gives `None` if the SYN's source is not one host's address. The reply keeps any VLAN tags. It is
/// never longer than the SYN, since some drivers have no room to grow a frame.
#[inline(always)]
pub fn answer_syn(frame: &mut impl Frame, syn: &Packet, slot: &Slot, now: u64) -> Option<()> {
    if !is_from_one_host(syn) {
        return None;
    }
    let offer = Offer::read(frame, syn)?;
    let is_modern = offer.sack && offer.scale != NO_SCALE && offer.words >= SCALE_WORDS;
    let has_timestamps = offer.has_timestamps && slot.sends_timestamps.get() != 0;
    let words = match is_modern {
        true if has_timestamps && offer.words >= TIMESTAMP_WORDS => TIMESTAMP_WORDS,
        true => SCALE_WORDS,
        false => offer.words.min(SIZE_WORDS),
    };
    let scale = blurred(if is_modern { offer.scale } else { NO_SCALE }.into(), 0xf) as u8;
    let words = blurred(words, 7);
    let cookie = cookie::make(slot, syn, Options::new(syn.is_v6, offer.segment_size, scale), now);
    let (ip_bytes, tcp_bytes) = (if syn.is_v6 { 40 } else { 20 }, 20 + 4 * words as u32);
    let tcp_at = syn.ip_at + ip_bytes;
    frame.resize(tcp_at + tcp_bytes as usize)?;

    let addresses = turn_around(frame, syn, TCP, tcp_bytes)?;

    let segment_size = (slot.mtu.get() as u32).wrapping_sub(ip_bytes as u32 + 20) & 0xffff;
    let after_sack = if words == TIMESTAMP_WORDS { [TIMESTAMPS, 10] } else { [PADDING; 2] };
    let options = [
        u32::from_be_bytes([SEGMENT_SIZE, 4, 0, 0]) | segment_size,
        u32::from_be_bytes([PADDING, WINDOW_SCALE, 3, OWN_WINDOW_SCALE]),
        u32::from_be_bytes([SACK_PERMITTED, 2, after_sack[0], after_sack[1]]),
        slot.timestamp(now),
        offer.timestamps[0],
    ];
    let mut total = addresses + u64::from(TCP) + u64::from(tcp_bytes);
    for (index, word) in options.into_iter().enumerate() {
        if index < words {
            frame.put(tcp_at + 20 + 4 * index, word.to_be_bytes())?;
            total += u64::from(word);
        }
    }
    let mut header = [
        u32::from(syn.local_port) << 16 | u32::from(syn.remote_port),
        cookie,
        syn.seq.wrapping_add(1),
        (tcp_bytes / 4) << 28 | u32::from(SYN | ACK) << 16 | WINDOW,
        0,
    ];
    header[4] = checksum(total + sum(header)) << 16;
    put_words(frame, tcp_at, header)
}

/// Gives `None` if the hello's source is not one host's address, or its IP header has options. The
/// welcome has the hello's length and padding. Its checksum is right if that padding is zeros.
#[inline(always)]
pub fn answer_hello(
    frame: &mut impl Frame,
    hello: &Packet,
    token: u64,
    lost_percent: u8,
) -> Option<()> {
    let udp_at = hello.ip_at + if hello.is_v6 { 40 } else { 20 };
    if !is_from_one_host(hello) || hello.tcp_at != udp_at {
        return None;
    }
    let udp_bytes = u32::from(u16::from_be_bytes(frame.get(udp_at + 4)?));
    let session = u64::from_be_bytes(frame.get(udp_at + UDP_BYTES + SESSION_AT)?);
    let addresses = turn_around(frame, hello, UDP, udp_bytes)?;
    let mut words = [
        u32::from(hello.local_port) << 16 | u32::from(hello.remote_port),
        udp_bytes << 16,
        u32::from_be_bytes(WELCOME),
        lost_percent.into(),
        (session >> 32) as u32,
        session as u32,
        (token >> 32) as u32,
        token as u32,
    ];
    // In UDP a checksum of zero means that there is none.
    words[1] |= match checksum(addresses + u64::from(UDP) + u64::from(udp_bytes) + sum(words)) {
        0 => 0xffff,
        other => other,
    };
    put_words(frame, udp_at, words)
}

#[inline(always)]
fn is_from_one_host(packet: &Packet) -> bool {
    match (packet.is_v6, packet.remote.0[0], packet.remote.v4_bytes()) {
        (true, leading, _) => leading != 0 && leading as u8 != 0xff,
        (false, _, bytes) => {
            !matches!(bytes, [0, 0, 0, 0] | [127 | 224..240, ..] | [255, 255, 255, 255])
        }
    }
}

/// Writes the Ethernet and IP headers of a reply that has `bytes` after them. Returns the sum of the
/// addresses, for the checksum of those bytes.
#[inline(always)]
fn turn_around(frame: &mut impl Frame, packet: &Packet, protocol: u8, bytes: u32) -> Option<u64> {
    let own_mac = frame.get::<6>(0)?;
    let peer_mac = frame.get::<6>(6)?;
    frame.put(0, peer_mac)?;
    frame.put(6, own_mac)?;
    match packet.is_v6 {
        true => write_v6(frame, packet, protocol, bytes),
        false => write_v4(frame, packet, protocol, bytes),
    }
}

#[inline(always)]
fn write_v4(frame: &mut impl Frame, packet: &Packet, protocol: u8, bytes: u32) -> Option<u64> {
    const DONT_FRAGMENT: u32 = 0x4000;
    let from = u32::from_be_bytes(packet.local.v4_bytes());
    let to = u32::from_be_bytes(packet.remote.v4_bytes());
    let mut header = [
        0x4500_0000 | (20 + bytes),
        DONT_FRAGMENT,
        HOPS << 24 | u32::from(protocol) << 16,
        from,
        to,
    ];
    header[2] |= checksum(sum(header));
    put_words(frame, packet.ip_at, header)?;
    Some(sum([from, to]))
}

#[inline(always)]
fn write_v6(frame: &mut impl Frame, packet: &Packet, protocol: u8, bytes: u32) -> Option<u64> {
    put_words(frame, packet.ip_at, [6 << 28, bytes << 16 | u32::from(protocol) << 8 | HOPS])?;
    let mut total = 0;
    let halves = [packet.local.0[0], packet.local.0[1], packet.remote.0[0], packet.remote.0[1]];
    for (index, half) in halves.into_iter().enumerate() {
        frame.put(packet.ip_at + 8 + 8 * index, half.to_le_bytes())?;
        total += sum([(half as u32).swap_bytes(), ((half >> 32) as u32).swap_bytes()]);
    }
    Some(total)
}

#[inline(always)]
fn put_words<const N: usize>(frame: &mut impl Frame, at: usize, words: [u32; N]) -> Option<()> {
    for (index, word) in words.into_iter().enumerate() {
        frame.put(at + 4 * index, word.to_be_bytes())?;
    }
    Some(())
}

#[inline(always)]
fn sum<const N: usize>(words: [u32; N]) -> u64 {
    words.into_iter().map(u64::from).sum()
}

/// The Internet checksum (RFC 1071) of fewer than 65,536 words with this sum.
#[inline(always)]
fn checksum(sum: u64) -> u32 {
    let fold = |sum: u64| (sum & 0xffff) + (sum >> 16);
    !fold(fold(fold(fold(sum)))) as u32 & 0xffff
}
