//! Reads the options in a TCP header.

use super::limits::SYN_OPTIONS_MAX;
use super::packet::{Frame, Packet};
use super::word::blurred;

/// The kinds of option (RFC 9293, 7323 and 2018).
const END: u8 = 0;
pub(super) const PADDING: u8 = 1;
pub(super) const SEGMENT_SIZE: u8 = 2;
pub(super) const WINDOW_SCALE: u8 = 3;
pub(super) const SACK_PERMITTED: u8 = 4;
pub(super) const SACK: u8 = 5;
pub(super) const TIMESTAMPS: u8 = 8;

/// Stands for the window scale of a peer that has none. Real ones go up to 14.
pub(super) const NO_SCALE: u8 = 15;

/// What a segment's options say.
pub(super) struct Offer {
    /// The room that they take.
    pub words: usize,
    pub segment_size: u16,
    pub sack: bool,
    pub scale: u8,
    pub has_timestamps: bool,
    /// The sender's clock, and the one that it echoes.
    pub timestamps: [u32; 2],
}

impl Offer {
    #[inline(always)]
    pub fn read(frame: &impl Frame, segment: &Packet) -> Option<Self> {
        let [length] = frame.get(segment.tcp_at + 12)?;
        let (mut at, end) = (20, usize::from(length >> 4) * 4);
        let (mut segment_size, mut sack, mut scale) = (0, 0, usize::from(NO_SCALE));
        let mut timestamps_at = 0;
        for _ in 0..SYN_OPTIONS_MAX {
            (at, segment_size) = (blurred(at, 0x1ff), blurred(segment_size, 0xffff));
            (sack, scale) = (blurred(sack, 1), blurred(scale, 0xf));
            timestamps_at = blurred(timestamps_at, 0x3f);
            if at >= end {
                break;
            }
            let byte = |offset| frame.get(segment.tcp_at + at + offset).map_or(END, |[byte]| byte);
            let kind = byte(0);
            match kind {
                END => break,
                SEGMENT_SIZE => segment_size = u16::from_be_bytes([byte(2), byte(3)]).into(),
                WINDOW_SCALE => scale = byte(2).min(14).into(),
                SACK_PERMITTED => sack = 1,
                TIMESTAMPS => timestamps_at = at,
                _ => {}
            }
            at += if kind == PADDING { 1 } else { usize::from(byte(1)) };
        }
        let timestamps_at = blurred(timestamps_at, 0x3f);
        let both = frame.get(segment.tcp_at + timestamps_at + 2).map_or(0, u64::from_be_bytes);
        Some(Self {
            words: blurred(usize::from(length >> 4).saturating_sub(5), 0xf),
            segment_size: blurred(segment_size, 0xffff) as u16,
            sack: blurred(sack, 1) != 0,
            scale: blurred(scale, 0xf) as u8,
            has_timestamps: timestamps_at != 0,
            timestamps: [(both >> 32) as u32, both as u32],
        })
    }
}
