//! The disk cache's files. Each is named `KEY-NUMBER.log`, and holds what verified under one key.
//!
//! A file is [`MAGIC`], then records. A record is a [`Header`], a run's proof, padding, some of the
//! run's payloads, and more padding. It has no payloads if they are stored under another name.
//!
//! A finished file ends with a [list](super::list) of its headers.
//!
//! The record of a retired name keeps its header, and the rest of it becomes a hole.
//!
//! Nothing is synced. A crash leaves a torn record, which ends the file, or bytes that do not
//! verify when they are read.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use memmap2::MmapMut;
use ridgeline_proof::limits::{PROOF_BYTES_MAX, RUN_BYTES, RUN_SEGMENTS};
use ridgeline_proof::{Hash, KeyId, NameId};

use super::Unwritten;
use crate::limits::{LARGE_BYTES_MIN, PAGE_BYTES, RECORD_CHARGE_MIN, WRITE_BYTES_MAX};

/// Names the format and its version. A file of any other is deleted, and fetched again.
pub const MAGIC: [u8; 8] = *b"RLCACHE3";

pub const HEADER_BYTES: usize = 64;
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

/// The start of a record: its fields in order, little-endian, and four bytes of their hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Whose run it is, so that it can be erased when the name is retired.
    pub(super) name: NameId,
    /// Finds the proof.
    pub(super) run: u64,
    /// Finds the payloads.
    pub(super) content: u64,
    /// The first payload's place in its run.
    pub(super) first: u8,
    pub(super) count: u8,
    pub(super) proof_bytes: u16,
    /// Where in the record the payloads start.
    pub(super) payloads_at: u32,
    pub(super) record_bytes: u32,
}

impl Header {
    /// What the record counts against the quota, with its place in the file's list.
    pub fn charge(&self) -> u64 {
        (u64::from(self.record_bytes) + HEADER_BYTES as u64).max(RECORD_CHARGE_MIN)
    }

    /// The encoding, with its check.
    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let mut to = &mut bytes[..];
        to.put_slice(&self.name.0);
        to.put_u64_le(self.run);
        to.put_u64_le(self.content);
        to.put_slice(&[self.first, self.count]);
        to.put_u16_le(self.proof_bytes);
        to.put_u32_le(self.payloads_at);
        to.put_u32_le(self.record_bytes);
        let check = Hash::of(&bytes[..CHECKED_BYTES]);
        bytes[CHECKED_BYTES..].copy_from_slice(&check.0[..4]);
        bytes
    }

    /// `None` if it is damaged.
    pub fn decode(bytes: &[u8; HEADER_BYTES]) -> Option<Self> {
        let (name, mut from) = bytes.split_first_chunk()?;
        let header = Self {
            name: NameId(*name),
            run: from.get_u64_le(),
            content: from.get_u64_le(),
            first: from.get_u8(),
            count: from.get_u8(),
            proof_bytes: from.get_u16_le(),
            payloads_at: from.get_u32_le(),
            record_bytes: from.get_u32_le(),
        };
        let sound = usize::from(header.proof_bytes) <= PROOF_BYTES_MAX
            && u32::from(header.first) + u32::from(header.count) <= RUN_SEGMENTS
            && (HEADER_BYTES as u32..=header.record_bytes).contains(&header.payloads_at);
        (sound && header.encode() == *bytes).then_some(header)
    }
}

/// Memory for the parts of a write that are not written from where they lie.
pub struct Scratch(MmapMut);

/// One write: records that fill whole pages, in pieces that are aligned for direct I/O.
pub struct Batch<'a> {
    scratch: &'a [u8],
    /// A stretch of the scratch memory, and whole pages of the pool that follow it.
    pieces: Vec<(Range<usize>, &'a [u8])>,
    pub headers: Vec<Header>,
}

impl Scratch {
    const BYTES: usize = 512 << 10;

    pub fn new() -> io::Result<Self> {
        // A framed piece cannot be written from where it lies.
        MmapMut::map_anon(Self::BYTES + RUN_BYTES).map(Self)
    }

    /// Lays out the first of `records`, and more while there is room and they are charged less than
    /// `charge_max`. Padding is zeroed, so that no revoked bytes linger in another key's file.
    pub fn batch<'a>(
        &'a mut self,
        starts_file: bool,
        records: &'a [Unwritten],
        charge_max: u64,
    ) -> Batch<'a> {
        let (buffer, mut pieces, mut headers) = (&mut self.0[..], Vec::new(), Vec::<Header>::new());
        let mut put = |end: &mut usize, bytes: &[u8], pad: bool| {
            let start = *end + bytes.len();
            buffer[*end..start].copy_from_slice(bytes);
            *end = if pad { start.next_multiple_of(PAGE_BYTES) } else { start };
            buffer[start..*end].fill(0);
        };
        let (mut end, mut piece_start, mut charged, mut header_places) = (0, 0, 0, Vec::new());
        put(&mut end, if starts_file { &MAGIC } else { &[] }, false);
        for record in records {
            let worst = HEADER_BYTES + PROOF_BYTES_MAX + LARGE_BYTES_MIN + 2 * PAGE_BYTES;
            if charged > charge_max.min(WRITE_BYTES_MAX as u64) || end + worst > Self::BYTES {
                break;
            }
            let proof = record.run.proof().expect("it has verified").encoded();
            let (payloads, start) = (record.run.bytes(&record.indexes), end);
            let is_large = payloads.len() >= LARGE_BYTES_MIN;
            let pages = match payloads {
                Cow::Borrowed(all) if is_large => &all[..all.len() / PAGE_BYTES * PAGE_BYTES],
                _ => &[],
            };
            put(&mut end, &[0; HEADER_BYTES], false);
            put(&mut end, proof, is_large);
            let payloads_at = end - start;
            if is_large {
                pieces.push((std::mem::replace(&mut piece_start, end)..end, pages));
            }
            put(&mut end, &payloads[pages.len()..], false);
            header_places.push(start);
            headers.push(Header {
                name: record.run.file().name_id(),
                run: record.tags.0,
                content: record.tags.1,
                first: (record.indexes.start % RUN_SEGMENTS) as u8,
                count: record.indexes.len() as u8,
                proof_bytes: proof.len() as u16,
                payloads_at: payloads_at as u32,
                record_bytes: (payloads_at + payloads.len()) as u32,
            });
            charged += headers[headers.len() - 1].charge();
        }
        let unpadded = end;
        put(&mut end, &[], true);
        headers.last_mut().expect("any one record fits").record_bytes += (end - unpadded) as u32;
        for (header, mut at) in headers.iter().zip(header_places) {
            put(&mut at, &header.encode(), false);
        }
        pieces.push((piece_start..end, &[]));
        Batch { scratch: &self.0, pieces, headers }
    }
}

impl Batch<'_> {
    pub fn slices(&self) -> Vec<IoSlice<'_>> {
        let both = self.pieces.iter().flat_map(|(own, pages)| [&self.scratch[own.clone()], pages]);
        both.filter(|slice| !slice.is_empty()).map(IoSlice::new).collect()
    }
}

/// The header of each whole record of a file, up to the first that is damaged.
pub fn scan(file: &File) -> io::Result<Vec<Header>> {
    let length = file.metadata()?.len();
    let (mut headers, mut at, mut bytes) = (Vec::new(), MAGIC.len() as u64, [0; HEADER_BYTES]);
    while file.read_exact_at(&mut bytes, at).is_ok()
        && let Some(header) = Header::decode(&bytes)
        && at + u64::from(header.record_bytes) <= length.min(u32::MAX.into())
    {
        headers.push(header);
        at += u64::from(header.record_bytes);
    }
    Ok(headers)
}
