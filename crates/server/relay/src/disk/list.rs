//! The list that ends a finished file: a copy of all its headers, so that one read tells what it holds.
//!
//! It is [`MAGIC`] padded to the length of a header, each header in order, and their count in four
//! bytes, little-endian. Its start is no header, so a scan of the records ends there.
//!
//! A file has none after a crash, or if a release before 0.6.0 wrote it. It is then scanned, and given one.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::record::{self, HEADER_BYTES, Header};

/// Names the list's format and its version. A list of any other is replaced.
const MAGIC: [u8; 8] = *b"RLLIST01";
const COUNT_BYTES: usize = 4;

/// What a finished file has beside its records and their headers' copies.
pub const FILE_OVERHEAD_BYTES: u64 = (record::MAGIC.len() + HEADER_BYTES + COUNT_BYTES) as u64;

/// Where the last of a file's records ends.
pub fn end_of(headers: &[Header]) -> u64 {
    let records = headers.iter().map(|header| u64::from(header.record_bytes));
    record::MAGIC.len() as u64 + records.sum::<u64>()
}

/// Ends a file after these records, which are all of its own.
pub fn write(file: &File, headers: &[Header]) -> io::Result<()> {
    let mut bytes = Vec::from(MAGIC);
    bytes.resize(HEADER_BYTES, 0);
    bytes.extend(headers.iter().flat_map(Header::encode));
    bytes.extend((headers.len() as u32).to_le_bytes());
    file.write_all_at(&bytes, end_of(headers))
}

/// The headers in a file's list, unless it has none, or that is damaged or does not fit the file.
pub fn read(file: &File) -> io::Result<Option<Vec<Header>>> {
    let length = file.metadata()?.len();
    if !(FILE_OVERHEAD_BYTES..=u32::MAX.into()).contains(&length) {
        return Ok(None);
    }
    let (mut count, end) = ([0; COUNT_BYTES], length - COUNT_BYTES as u64);
    file.read_exact_at(&mut count, end)?;
    let list_bytes = (u64::from(u32::from_le_bytes(count)) + 1) * HEADER_BYTES as u64;
    let Some(start) = end.checked_sub(list_bytes) else { return Ok(None) };
    // The count may be anything, so nothing is allocated for it before this.
    let mut magic = [0; MAGIC.len()];
    file.read_exact_at(&mut magic, start)?;
    if magic != MAGIC {
        return Ok(None);
    }
    let mut bytes = vec![0; list_bytes as usize - HEADER_BYTES];
    file.read_exact_at(&mut bytes, start + HEADER_BYTES as u64)?;
    let headers: Option<Vec<_>> = bytes.as_chunks().0.iter().map(Header::decode).collect();
    Ok(headers.filter(|headers| end_of(headers) == start))
}
