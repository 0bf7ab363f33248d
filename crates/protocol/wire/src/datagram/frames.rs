//! How runs and records are cut into datagrams.
//!
//! A frame names no player and no ask, so an edge can keep a popular run ready-framed and send the
//! same pages to everyone.

use std::ops::Range;

use bytes::BufMut;
use ridgeline_proof::limits::{
    PROOF_HEADER_BYTES, RUN_BYTES, RUN_SEGMENTS, SEGMENT_BYTES, TREE_DEPTH_MAX,
};
use ridgeline_proof::{Invalid, NameId};

use crate::RECORD_BYTES_MAX;
use crate::ask::take;

/// The length of a frame before its payload.
pub const FRAME_HEADER_BYTES: usize = 6;

/// The frames of a whole segment. The last has 8 bytes of padding.
pub const SEGMENT_FRAMES: u16 = 12;

/// The payload of a full frame.
pub const FRAME_PAYLOAD_BYTES: usize = SEGMENT_BYTES.div_ceil(SEGMENT_FRAMES as usize);

/// A full frame. Its packet has 1,400 bytes in IPv4 and 1,420 in IPv6, so it passes PPPoE and WireGuard.
pub const FRAME_BYTES: usize = FRAME_HEADER_BYTES + FRAME_PAYLOAD_BYTES;

/// The index of a run's first frame of content. Its proof comes before that.
pub const PROOF_FRAMES: u16 = 2;

/// The frames of a whole run.
pub const RUN_FRAMES_MAX: u16 = PROOF_FRAMES + RUN_SEGMENTS as u16 * SEGMENT_FRAMES;

/// The frames of the longest record.
pub const RECORD_FRAMES_MAX: u16 = frames_for(COUNT_BYTES + RECORD_BYTES_MAX);

const COUNT_BYTES: usize = 2;
const INDEX_BITS: u32 = 10;
const LABEL_BITS: u32 = 37;

const _: () = assert!(FRAME_BYTES + 28 == 1400 && RUN_FRAMES_MAX <= 1 << INDEX_BITS);

const fn frames_for(bytes: usize) -> u16 {
    bytes.div_ceil(FRAME_PAYLOAD_BYTES) as u16
}

/// 37 bits that tell a player what a frame is part of. Each ask says which label its frames are to have.
///
/// Anyone can forge frames with a run's [common](Label::common) label. So when such a segment or proof
/// fails its check, the player blames nobody, and from then on uses [secret](Label::new) labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Label(u64);

impl Label {
    /// The label with the low bits of `bits`.
    pub const fn new(bits: u64) -> Self {
        Self(bits & ((1 << LABEL_BITS) - 1))
    }

    /// The label under which an edge keeps a run ready-framed. Any other costs the edge a copy.
    pub fn common(name: NameId, run: u32) -> Self {
        let start = name.0.first_chunk().expect("a name's hash has 32 bytes");
        Self::new(u64::from_be_bytes(*start).wrapping_add(run.into()))
    }

    /// Its bits.
    pub fn bits(self) -> u64 {
        self.0
    }

    pub(super) fn encode(self, to: &mut impl BufMut) {
        to.put_uint(self.0, 5);
    }

    pub(super) fn decode(from: &mut &[u8]) -> Result<Self, Invalid> {
        let [high, low @ ..] = take::<5>(from)?;
        let bits = u64::from(high) << 32 | u64::from(u32::from_be_bytes(low));
        if bits >> LABEL_BITS == 0 { Ok(Self(bits)) } else { Err(Invalid::Malformed) }
    }
}

/// One datagram of a run or a record: `0 (1 bit) | label (37 bits) | index (10 bits) | payload`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    /// What it is part of.
    pub label: Label,
    /// Its place in that.
    pub index: u16,
    /// Its bytes, which may be followed by padding.
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// What comes before the payload.
    pub fn header(label: Label, index: u16) -> [u8; FRAME_HEADER_BYTES] {
        let [_, _, header @ ..] = (label.0 << INDEX_BITS | u64::from(index)).to_be_bytes();
        header
    }

    pub(super) fn decode(mut bytes: &'a [u8]) -> Result<Self, Invalid> {
        let mut word = [0; 8];
        word[2..].copy_from_slice(&take::<FRAME_HEADER_BYTES>(&mut bytes)?);
        let word = u64::from_be_bytes(word);
        let index = (word % (1 << INDEX_BITS)) as u16;
        if index >= RUN_FRAMES_MAX || bytes.len() > FRAME_PAYLOAD_BYTES {
            return Err(Invalid::Malformed);
        }
        Ok(Self { label: Label(word >> INDEX_BITS), index, payload: bytes })
    }
}

/// Appends the `wanted` frames of one segment, counted proof or counted record, whose own first frame
/// has the index `first`. A frame is padded only once another is put behind it, so those that follow
/// `to[..start]` can be sent as one.
pub fn encode_frames(
    label: Label,
    (first, bytes): (u16, &[u8]),
    wanted: &Range<u16>,
    (to, start): (&mut Vec<u8>, usize),
) {
    for (index, payload) in (first..).zip(bytes.chunks(FRAME_PAYLOAD_BYTES)) {
        if wanted.contains(&index) {
            to.resize(start + (to.len() - start).next_multiple_of(FRAME_BYTES), 0);
            to.extend_from_slice(&Frame::header(label, index));
            to.extend_from_slice(payload);
        }
    }
}

/// Which frames a run has, and what is in each.
///
/// Frames 0 and 1 have the [counted](encode_counted) proof. A run of up to 21 segments has it all in
/// frame 1, and no frame 0. Then each segment has [`SEGMENT_FRAMES`], or the file's last as few as it
/// needs. An empty file has none. A proof is followed by zeros, so that none of its frames is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunLayout {
    run: u32,
    bytes: u32,
}

impl RunLayout {
    /// That of run `run` in a file of `file_length` bytes, if the file has such a run.
    pub fn new(file_length: u64, run: u32) -> Option<Self> {
        let left = file_length.checked_sub(u64::from(run) * RUN_BYTES as u64)?;
        if left == 0 && run > 0 {
            return None;
        }
        Some(Self { run, bytes: left.min(RUN_BYTES as u64) as u32 })
    }

    /// All of its frames.
    pub fn frames(self) -> Range<u16> {
        let bytes = self.bytes as usize;
        let whole = (bytes / SEGMENT_BYTES) as u16 * SEGMENT_FRAMES;
        self.proof_frames().start..PROOF_FRAMES + whole + frames_for(bytes % SEGMENT_BYTES)
    }

    /// The frames of its proof. Two are enough, since the paths beside 64 leaves have at most 19 nodes.
    pub fn proof_frames(self) -> Range<u16> {
        let hashes = (self.bytes as usize).div_ceil(SEGMENT_BYTES) + 2 * TREE_DEPTH_MAX;
        let frames = frames_for(COUNT_BYTES + PROOF_HEADER_BYTES + 32 * hashes);
        PROOF_FRAMES.saturating_sub(frames)..PROOF_FRAMES
    }

    /// The payloads of [`RunLayout::proof_frames`], joined.
    pub fn counted_proof(self, proof: &[u8]) -> Vec<u8> {
        let mut counted = encode_counted(proof);
        let least = (self.proof_frames().len() - 1) * FRAME_PAYLOAD_BYTES + 1;
        counted.resize(counted.len().max(least), 0);
        counted
    }

    /// The frames of these segments of the run, which are counted from the file's start.
    pub fn frames_of(self, segments: Range<u32>) -> Range<u16> {
        let end = self.frames().end;
        let first_frame = |segment: u32| {
            let within = segment.saturating_sub(self.run * RUN_SEGMENTS).min(RUN_SEGMENTS);
            end.min(PROOF_FRAMES + within as u16 * SEGMENT_FRAMES)
        };
        first_frame(segments.start)..first_frame(segments.end)
    }

    /// The segments, counted from the file's start, of which these frames of the run have a part.
    pub fn segments_of(self, frames: Range<u16>) -> Range<u32> {
        let first = self.run * RUN_SEGMENTS;
        let start = frames.start.saturating_sub(PROOF_FRAMES) / SEGMENT_FRAMES;
        let end = frames.end.saturating_sub(PROOF_FRAMES).div_ceil(SEGMENT_FRAMES);
        first + u32::from(start)..first + u32::from(end)
    }

    /// Where the content of these frames is, counted from the run's start.
    pub fn bytes_of(self, frames: Range<u16>) -> Range<usize> {
        let offset = |frame: u16| {
            let frame = frame.saturating_sub(PROOF_FRAMES);
            let segment = usize::from(frame / SEGMENT_FRAMES) * SEGMENT_BYTES;
            let within = usize::from(frame % SEGMENT_FRAMES) * FRAME_PAYLOAD_BYTES;
            (segment + within).min(self.bytes as usize)
        };
        offset(frames.start)..offset(frames.end)
    }
}

/// A proof or a record as it is cut into frames: its length (2), and then its bytes.
pub fn encode_counted(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

/// The proof or record in the joined payloads of its frames.
pub fn decode_counted(mut joined: &[u8]) -> Result<&[u8], Invalid> {
    let length = usize::from(u16::from_be_bytes(take(&mut joined)?));
    joined.get(..length).filter(|_| length <= RECORD_BYTES_MAX).ok_or(Invalid::Malformed)
}

/// How many frames a record has, from the payload of its first.
pub fn frames_of_counted(mut first: &[u8]) -> Result<u16, Invalid> {
    match usize::from(u16::from_be_bytes(take(&mut first)?)) {
        length @ ..=RECORD_BYTES_MAX => Ok(frames_for(COUNT_BYTES + length)),
        _ => Err(Invalid::Malformed),
    }
}
