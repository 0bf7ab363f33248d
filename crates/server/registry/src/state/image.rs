//! The state as a stream of bytes, which is a snapshot and the first part of a backup.
//!
//! After [`MAGIC`] come frames of `length (8, little-endian) | BLAKE3 (32) | value`. The first is
//! the ledger and a position. The rest are pages of the catalogue, from there to the ledger's head.
//! From level 2 on the first has a position in the log of facts too, whose pages come last.

use std::io::{self, ErrorKind, Read};
use std::sync::Arc;

use bytes::Bytes;
use ridgeline_catalogue::Catalogue;
use ridgeline_catalogue::limits::PAGE_BYTES;
use ridgeline_proof::catalogue::{Entry, Head, Page};
use ridgeline_proof::limits::ENTRY_BYTES_MAX;
use ridgeline_proof::{Hash, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Ledger, LedgerV1, Logs, Raised, Sections};
use crate::limits::UNPACKED_ENTRIES_MAX;

const MAGIC: &[u8] = b"ridgeline registry image 2\n";
/// Its first frame ends with [`Raised`], and its pages are in zstd.
const MAGIC_RAISED: &[u8] = b"ridgeline registry image 4\n";
/// Its first frame goes on with [`Sections`] and the position of the first fact.
const MAGIC_SECTIONS: &[u8] = b"ridgeline registry image 5\n";
const MAGIC_V1: &[u8] = b"ridgeline registry image 1\n";

/// Makes an image piece by piece.
pub(crate) struct ImageWriter {
    ledger: Arc<Ledger>,
    next_entry: u64,
    /// `None` until the first frame is made.
    next_fact: Option<u64>,
}

impl ImageWriter {
    /// For a reader whose ledger has the catalogue's first `have` entries.
    pub(crate) fn new(ledger: Arc<Ledger>, have: u64) -> Self {
        Self { next_entry: have.min(ledger.catalogue.size), ledger, next_fact: None }
    }

    pub(crate) fn next(&mut self, logs: &Logs) -> io::Result<Option<Vec<u8>>> {
        let ledger = &self.ledger;
        let facts = ledger.sections.facts.size;
        let Some(next_fact) = &mut self.next_fact else {
            let first_fact = logs.facts_before(self.next_entry, facts)?;
            self.next_fact = Some(first_fact);
            return Ok(Some(first_frame(ledger, self.next_entry, first_fact)));
        };
        let (log, next, size) = if self.next_entry < ledger.catalogue.size {
            (&logs.catalogue, &mut self.next_entry, ledger.catalogue.size)
        } else if *next_fact < facts {
            (&logs.facts, next_fact, facts)
        } else {
            return Ok(None);
        };
        let page = log.page(*next, size)?;
        *next += page.entries.len() as u64;
        Ok(Some(match ledger.level() {
            0 => frame(&page),
            _ => frame(&Bytes::from(zstd::bulk::compress(&codec::encode(&page), 1)?)),
        }))
    }
}

impl Ledger {
    /// The beginning of an image, which [`read_image_ledger`] turns back into this ledger.
    pub(crate) fn to_image_start(&self) -> Vec<u8> {
        first_frame(self, 0, 0)
    }
}

fn first_frame(ledger: &Ledger, first_entry: u64, first_fact: u64) -> Vec<u8> {
    let Ledger { raised, sections, .. } = ledger;
    match ledger.level() {
        0 => [MAGIC, &frame(&(ledger, first_entry))].concat(),
        1 => [MAGIC_RAISED, &frame(&(ledger, first_entry, raised))].concat(),
        _ => {
            [MAGIC_SECTIONS, &frame(&(ledger, first_entry, raised, sections, first_fact))].concat()
        }
    }
}

/// Reads an image, appends what `logs` lack, and tells `appended` of the catalogue's new entries and
/// of their position. Each log must reach at least as far as its first page in the image.
pub(super) fn read(
    mut from: impl Read,
    logs: &Logs,
    appended: impl FnMut(u64, Vec<Entry>) -> io::Result<()>,
) -> io::Result<Ledger> {
    let (ledger, first_entry, first_fact) = read_first_frame(&mut from)?;
    let level = ledger.level();
    read_log(&mut from, level, &logs.catalogue, first_entry, &ledger.catalogue, appended)?;
    read_log(&mut from, level, &logs.facts, first_fact, &ledger.sections.facts, |_, _| Ok(()))?;
    Ok(ledger)
}

/// The ledger that an image leads to.
pub(crate) fn read_image_ledger(image: impl Read) -> io::Result<Ledger> {
    read_first_frame(image).map(|(ledger, ..)| ledger)
}

/// The ledger, and the positions of the first entry and the first fact.
fn read_first_frame(mut from: impl Read) -> io::Result<(Ledger, u64, u64)> {
    let mut first_fact = 0;
    let (ledger, first_entry): (Ledger, u64) = match take(&mut from, MAGIC.len() as u64).as_deref()
    {
        Ok(MAGIC) => read_frame(&mut from)?,
        Ok(MAGIC_RAISED) => {
            let (ledger, position, raised): (Ledger, _, Raised) = read_frame(&mut from)?;
            (ledger.with(raised)?, position)
        }
        Ok(MAGIC_SECTIONS) => {
            let (ledger, position, raised, sections, fact): (Ledger, _, Raised, Sections, _) =
                read_frame(&mut from)?;
            first_fact = fact;
            (ledger.with(raised)?.with_sections(sections), position)
        }
        Ok(MAGIC_V1) => read_frame(&mut from).map(|(old, at): (LedgerV1, _)| (old.into(), at))?,
        _ => {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                "it is not a backup of this version",
            ));
        }
    };
    Ok((ledger, first_entry, first_fact))
}

/// Reads the pages of one log, from `position` to `head`.
fn read_log(
    from: &mut impl Read,
    level: u8,
    log: &Catalogue,
    mut position: u64,
    head: &Head,
    mut appended: impl FnMut(u64, Vec<Entry>) -> io::Result<()>,
) -> io::Result<()> {
    // After a crash, the log must be cut back to where it is now.
    let may_pack = level >= 1 && log.size() == 0;
    while position < head.size {
        let mut page = read_page(from, level)?;
        let size = log.size();
        let known = size.checked_sub(position).ok_or_else(damaged)? as usize;
        position += page.entries.len() as u64;
        if known < page.entries.len() {
            page.entries.drain(..known);
            appended(size, log.append_page(&page, head)?.or(Err(damaged()))?)?;
        }
        if may_pack && log.size() / UNPACKED_ENTRIES_MAX > size / UNPACKED_ENTRIES_MAX {
            log.sync().and_then(|()| log.pack(log.size()))?;
        }
    }
    Ok(())
}

fn read_page(from: &mut impl Read, level: u8) -> io::Result<Page> {
    if level == 0 {
        return read_frame(from);
    }
    let packed: Bytes = read_frame(from)?;
    let bytes = zstd::bulk::decompress(&packed, 2 * (PAGE_BYTES + ENTRY_BYTES_MAX));
    bytes.ok().and_then(|bytes| codec::decode(&bytes).ok()).ok_or_else(damaged)
}

pub(crate) fn frame(value: &impl Serialize) -> Vec<u8> {
    let body = codec::encode(value);
    [&(body.len() as u64).to_le_bytes()[..], &Hash::of(&body).0, &body].concat()
}

pub(crate) fn read_frame<T: DeserializeOwned>(from: &mut impl Read) -> io::Result<T> {
    let header = take(from, 8 + 32)?;
    let (length, checksum) = header.split_first_chunk().ok_or_else(damaged)?;
    let body = take(from, u64::from_le_bytes(*length))?;
    codec::decode(&body).ok().filter(|_| Hash::of(&body).0 == checksum).ok_or_else(damaged)
}

/// Allocates only for bytes that are there, whatever a damaged length says.
fn take(from: &mut impl Read, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    from.take(length).read_to_end(&mut bytes)?;
    (bytes.len() as u64 == length).then_some(bytes).ok_or_else(damaged)
}

pub(super) fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it is damaged or cut short")
}
