//! The state as a stream of bytes, which is both a snapshot and a backup.
//!
//! After [`MAGIC`] come frames of `length (8, little-endian) | BLAKE3 (32) | value`. The first is
//! the ledger and a position. The rest are pages of the catalogue, from there to the ledger's head.

use std::io::{self, ErrorKind, Read};
use std::sync::Arc;

use bytes::Bytes;
use ridgeline_catalogue::Catalogue;
use ridgeline_catalogue::limits::PAGE_BYTES;
use ridgeline_proof::catalogue::{Entry, Page};
use ridgeline_proof::limits::ENTRY_BYTES_MAX;
use ridgeline_proof::{Hash, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Ledger, LedgerV1, Raised};
use crate::limits::UNPACKED_ENTRIES_MAX;

const MAGIC: &[u8] = b"ridgeline registry image 2\n";
/// Its first frame ends with [`Raised`], and its pages are in zstd.
const MAGIC_RAISED: &[u8] = b"ridgeline registry image 4\n";
const MAGIC_V1: &[u8] = b"ridgeline registry image 1\n";

/// Makes an image piece by piece.
pub(crate) struct ImageWriter {
    ledger: Arc<Ledger>,
    next: u64,
    begun: bool,
}

impl ImageWriter {
    /// For a reader that has the catalogue's first `have` entries.
    pub(crate) fn new(ledger: Arc<Ledger>, have: u64) -> Self {
        Self { next: have.min(ledger.catalogue.size), ledger, begun: false }
    }

    pub(super) fn next(&mut self, catalogue: &Catalogue) -> io::Result<Option<Vec<u8>>> {
        if !std::mem::replace(&mut self.begun, true) {
            return Ok(Some(match self.ledger.level() {
                0 => [MAGIC, &frame(&(&self.ledger, self.next))].concat(),
                _ => {
                    [MAGIC_RAISED, &frame(&(&self.ledger, self.next, &self.ledger.raised))].concat()
                }
            }));
        }
        if self.next == self.ledger.catalogue.size {
            return Ok(None);
        }
        let page = catalogue.page(self.next, self.ledger.catalogue.size)?;
        self.next += page.entries.len() as u64;
        Ok(Some(match self.ledger.level() {
            0 => frame(&page),
            _ => frame(&Bytes::from(zstd::bulk::compress(&codec::encode(&page), 1)?)),
        }))
    }
}

/// Reads an image, appends the entries that `catalogue` lacks, and tells `appended` of them and of
/// their position. The catalogue must reach at least as far as the image's first page.
pub(super) fn read(
    mut from: impl Read,
    catalogue: &Catalogue,
    mut appended: impl FnMut(u64, Vec<Entry>) -> io::Result<()>,
) -> io::Result<Ledger> {
    let (ledger, mut position): (Ledger, u64) = match take(&mut from, MAGIC.len() as u64).as_deref()
    {
        Ok(MAGIC) => read_frame(&mut from)?,
        Ok(MAGIC_RAISED) => {
            let (ledger, position, raised): (Ledger, _, Raised) = read_frame(&mut from)?;
            (ledger.with(raised)?, position)
        }
        Ok(MAGIC_V1) => read_frame(&mut from).map(|(old, at): (LedgerV1, _)| (old.into(), at))?,
        _ => {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                "it is not a backup of this version",
            ));
        }
    };
    // After a crash, the catalogue must be cut back to where it is now.
    let may_pack = ledger.level() >= 1 && catalogue.size() == 0;
    while position < ledger.catalogue.size {
        let (mut page, size) = (read_page(&mut from, ledger.level())?, catalogue.size());
        let known = size.checked_sub(position).ok_or_else(damaged)? as usize;
        position += page.entries.len() as u64;
        if known < page.entries.len() {
            page.entries.drain(..known);
            appended(size, catalogue.append_page(&page, &ledger.catalogue)?.or(Err(damaged()))?)?;
        }
        if may_pack && catalogue.size() / UNPACKED_ENTRIES_MAX > size / UNPACKED_ENTRIES_MAX {
            catalogue.sync().and_then(|()| catalogue.pack(catalogue.size()))?;
        }
    }
    Ok(ledger)
}

fn read_page(from: &mut impl Read, level: u8) -> io::Result<Page> {
    if level == 0 {
        return read_frame(from);
    }
    let packed: Bytes = read_frame(from)?;
    let bytes = zstd::bulk::decompress(&packed, 2 * (PAGE_BYTES + ENTRY_BYTES_MAX));
    bytes.ok().and_then(|bytes| codec::decode(&bytes).ok()).ok_or_else(damaged)
}

fn frame(value: &impl Serialize) -> Vec<u8> {
    let body = codec::encode(value);
    [&(body.len() as u64).to_le_bytes()[..], &Hash::of(&body).0, &body].concat()
}

fn read_frame<T: DeserializeOwned>(from: &mut impl Read) -> io::Result<T> {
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

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it is damaged or cut short")
}
