//! The disk cache's files. Each is named `KEY-NUMBER.log`, and holds one key's segments.
//!
//! A file is [`MAGIC`], then records. A record is part or all of one stripe: `name (32) |
//! stripe (4) | slots (8) | body length (4) | check (4)`, then a body with one encoded segment for
//! each bit of `slots`. All but the last are padded to [`STRIDE`]. Numbers are little-endian.
//!
//! Nothing is synced. A crash leaves a torn record, which ends the file, or a body that does not
//! verify when it is read.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use ridgeline_core::limits::SEGMENT_ENCODED_BYTES_MAX;
use ridgeline_core::{Hash, KeyId, NameId, VerifiedSegment};

use crate::id::StripeId;

/// Names the format and its version. A file that starts otherwise is deleted.
pub const MAGIC: [u8; 8] = *b"RLCACHE1";

pub const STRIDE: usize = SEGMENT_ENCODED_BYTES_MAX;
pub const HEADER_BYTES: usize = 52;
const CHECKED_BYTES: usize = HEADER_BYTES - 4;

/// One file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogId {
    /// Later files have higher numbers.
    pub number: u32,
    pub key: KeyId,
}

impl LogId {
    pub fn file_name(self) -> String {
        format!("{}-{}.log", self.key, self.number)
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        let (key, number) = file_name.strip_suffix(".log")?.split_once('-')?;
        Some(Self { number: number.parse().ok()?, key: key.parse().ok()? })
    }
}

/// The start of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub(super) stripe: StripeId,
    pub(super) slots: u64,
    body_bytes: u32,
}

impl Header {
    /// The header for `segments`, which are in the order of their `slots`.
    pub(super) fn new(stripe: StripeId, slots: u64, segments: &[VerifiedSegment]) -> Self {
        let last = segments.last().map_or(0, |last| last.encoded().len());
        Self {
            stripe,
            slots,
            body_bytes: (segments.len().saturating_sub(1) * STRIDE + last) as u32,
        }
    }

    /// The length of the whole record.
    pub fn record_bytes(&self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.body_bytes)
    }

    /// The encoding, with its check.
    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let mut to = &mut bytes[..];
        to.put_slice(&self.stripe.name.0);
        to.put_u32_le(self.stripe.number);
        to.put_u64_le(self.slots);
        to.put_u32_le(self.body_bytes);
        let check = Hash::of(&bytes[..CHECKED_BYTES]);
        bytes[CHECKED_BYTES..].copy_from_slice(&check.0[..4]);
        bytes
    }

    /// `None` if it is damaged.
    pub fn decode(bytes: &[u8; HEADER_BYTES]) -> Option<Self> {
        let (name, mut rest) = bytes.split_first_chunk()?;
        let stripe = StripeId { name: NameId(*name), number: rest.get_u32_le() };
        let header = Self { stripe, slots: rest.get_u64_le(), body_bytes: rest.get_u32_le() };
        (header.encode() == *bytes).then_some(header)
    }
}

/// The pieces of a record's body, without a copy.
pub fn body(segments: &[VerifiedSegment]) -> impl Iterator<Item = IoSlice<'_>> {
    static ZEROS: [u8; STRIDE] = [0; STRIDE];
    let padded = segments.iter().flat_map(|segment| {
        let bytes = &segment.encoded()[..];
        [bytes, &ZEROS[bytes.len()..]]
    });
    let pieces = padded.take((2 * segments.len()).saturating_sub(1));
    pieces.filter(|piece| !piece.is_empty()).map(IoSlice::new)
}

/// The header of each whole record of a file of `length` bytes, up to the first that is damaged.
pub fn scan(file: &File, length: u64) -> io::Result<Vec<Header>> {
    let mut magic = [0; MAGIC.len()];
    file.read_exact_at(&mut magic, 0)?;
    if magic != MAGIC {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let (mut headers, mut at, mut bytes) = (Vec::new(), MAGIC.len() as u64, [0; HEADER_BYTES]);
    while file.read_exact_at(&mut bytes, at).is_ok()
        && let Some(header) = Header::decode(&bytes)
        && at + header.record_bytes() <= length
    {
        headers.push(header);
        at += header.record_bytes();
    }
    Ok(headers)
}
