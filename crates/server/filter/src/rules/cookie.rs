//! The SYN cookie: the sequence number in a SYN-ACK, by which its answer is known without any state.
//!
//! | Bits | |
//! |---|---|
//! | 31-8 | A keyed hash of the addresses, the ports, the SYN's sequence number, the period and the bits below |
//! | 7 | Whether the period is odd |
//! | 6-0 | The SYN's [`Options`] |
//!
//! The kernel's own cookies keep the window scale and SACK only for peers that send TCP timestamps.
//! These keep them for all, and the timestamps too.

use super::limits::COOKIE_PERIOD;
use super::options::NO_SCALE;
use super::packet::Packet;
use super::tables::Slot;

/// The window scale that a SYN-ACK with a cookie announces. It allows a window of 64 MiB.
pub const OWN_WINDOW_SCALE: u8 = 10;

/// The segment sizes that a cookie can hold, for IPv4 and IPv6. The least is the least that the
/// kernel takes. The others are those of tunnels, VPNs, PPPoE and Ethernet.
const SEGMENT_SIZES: [[u16; 8]; 2] = [
    [536, 1024, 1200, 1240, 1320, 1360, 1400, 1460],
    [1220, 1240, 1280, 1320, 1340, 1360, 1400, 1440],
];

/// What a SYN asked for: a choice of segment size in bits 6-4, and the window scale. A peer that has
/// a scale also has SACK, and one that lacks either gets neither.
#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(test, derive(Debug))]
pub struct Options(u8);

impl Options {
    /// The segment size is rounded down to one that a cookie can hold.
    #[inline(always)]
    pub(super) fn new(is_v6: bool, segment_size: u16, scale: u8) -> Self {
        // A subtraction, since each comparison would double the paths that the verifier follows.
        let is_above = |size: &u16| u32::from(segment_size).wrapping_sub((*size).into()) >> 31;
        let above: u32 = SEGMENT_SIZES[usize::from(is_v6)][1..].iter().map(is_above).sum();
        Self((7 - above as u8) << 4 | scale & 15)
    }

    /// The largest payload that the peer takes.
    #[inline(always)]
    pub fn segment_size(self, is_v6: bool) -> u16 {
        SEGMENT_SIZES[usize::from(is_v6)][usize::from(self.0 >> 4 & 7)]
    }

    /// The peer's window scale, if it has one and takes selective acknowledgements.
    #[inline(always)]
    pub fn window_scale(self) -> Option<u8> {
        Some(self.0 & 15).filter(|&scale| scale != NO_SCALE)
    }
}

/// The cookie for a SYN.
#[inline(always)]
pub fn make(slot: &Slot, syn: &Packet, options: Options, now: u64) -> u32 {
    seal(slot, syn, syn.seq, options, now / COOKIE_PERIOD)
}

/// The options in the cookie that this segment returns, if it is the first after the SYN and the
/// cookie is true and recent.
#[inline(always)]
pub fn check(slot: &Slot, segment: &Packet, now: u64) -> Option<Options> {
    let (cookie, period) = (segment.ack.wrapping_sub(1), now / COOKIE_PERIOD);
    let made_in = period.wrapping_sub((period ^ u64::from(cookie >> 7)) & 1);
    let options = Options(cookie as u8 & 0x7f);
    let expected = seal(slot, segment, segment.seq.wrapping_sub(1), options, made_in);
    (cookie == expected).then_some(options)
}

#[inline(always)]
fn seal(slot: &Slot, packet: &Packet, syn_seq: u32, options: Options, period: u64) -> u32 {
    let ([remote_high, remote_low], [local_high, local_low]) = (packet.remote.0, packet.local.0);
    let hash = slot.hash([
        remote_high,
        remote_low,
        // Each slot has its own key, and most have one address, so a fold of it is enough.
        local_high ^ local_low ^ (period << 8 | u64::from(options.0)),
        packet.ports() << 32 | u64::from(syn_seq),
    ]);
    (hash as u32) << 8 | (period as u32 & 1) << 7 | u32::from(options.0)
}
