//! A file's digest, made from the hashes of its sections.
//!
//! A section is a subtree of BLAKE3's own tree. So sections can be hashed in any order and on any core,
//! and a file that is patched in place gets its digest from the staged ones and the rest of the old file.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

use blake3::hazmat::HasherExt;
use rayon::prelude::*;
use ridgeline_proof::{Digester, Hash, PayloadHash};
use ridgeline_release::Content;

use crate::base::error::Error;
use crate::base::limits::{BATCH_BYTES, SECTION_BYTES};
use crate::base::progress::Meter;

pub(crate) type SectionHash = [u8; 32];

/// How many sections a file of this length has.
pub(crate) fn count(length: u64) -> u32 {
    length.div_ceil(SECTION_BYTES) as u32
}

/// Where a section is in a file of this length. It is empty if the file ends before it.
pub(crate) fn range(section: u32, length: u64) -> Range<u64> {
    let start = u64::from(section) * SECTION_BYTES;
    start..length.clamp(start, start + SECTION_BYTES)
}

/// Cuts `range` at each multiple of `step`, and numbers the parts by those.
pub(crate) fn cut(range: Range<u64>, step: u64) -> impl Iterator<Item = (u32, Range<u64>)> {
    let end = if range.is_empty() { 0 } else { range.end.div_ceil(step) };
    (range.start / step..end).map(move |number| {
        (number as u32, range.start.max(number * step)..range.end.min((number + 1) * step))
    })
}

/// The hash of one section of a file of this length.
pub(crate) fn hash(section: u32, length: u64, bytes: &[u8]) -> SectionHash {
    if length <= SECTION_BYTES {
        return Hash::of(bytes).0;
    }
    let start = range(section, length).start;
    blake3::Hasher::new().set_input_offset(start).update(bytes).finalize_non_root()
}

/// The digest of the file that has these sections.
pub(crate) fn digest(hashes: &[SectionHash]) -> Hash {
    let mut digester = Digester::default();
    for hash in hashes {
        digester.push(PayloadHash(*hash));
    }
    digester.finish()
}

/// Hashes a file on every core. It is read nearly in order, as a spinning disk needs.
pub(crate) fn hash_file(path: &Path, length: u64, meter: &Meter) -> io::Result<Vec<SectionHash>> {
    let mut hashes = vec![SectionHash::default(); count(length) as usize];
    let batches = hashes.chunks_mut((BATCH_BYTES / SECTION_BYTES) as usize);
    let batches = batches.zip(cut(0..length, BATCH_BYTES)).par_bridge();
    batches.try_for_each_init(Vec::new, |bytes, (hashes, (_, range))| {
        let first = (range.start / SECTION_BYTES) as u32;
        read_range(&File::open(path)?, range, bytes)?;
        for ((section, bytes), into) in
            (first..).zip(bytes.chunks(SECTION_BYTES as usize)).zip(hashes)
        {
            *into = hash(section, length, bytes);
        }
        meter.add(bytes.len() as u64)
    })?;
    Ok(hashes)
}

/// Makes `bytes` that range of the file.
pub(crate) fn read_range(file: &File, range: Range<u64>, bytes: &mut Vec<u8>) -> io::Result<()> {
    bytes.resize((range.end - range.start) as usize, 0);
    read_at(file, range.start, bytes)
}

/// Several threads may read through one handle at once.
#[cfg(unix)]
fn read_at(file: &File, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
    std::os::unix::fs::FileExt::read_exact_at(file, bytes, offset)
}

#[cfg(windows)]
fn read_at(file: &File, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
    use std::os::windows::fs::FileExt;
    let mut done = 0;
    while done < bytes.len() {
        match file.seek_read(&mut bytes[done..], offset + done as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read => done += read,
        }
    }
    Ok(())
}

/// Several threads may write through one handle at once.
#[cfg(unix)]
pub(crate) fn write_at(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    std::os::unix::fs::FileExt::write_all_at(file, bytes, offset)
}

#[cfg(windows)]
pub(crate) fn write_at(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    use std::os::windows::fs::FileExt;
    let mut done = 0;
    while done < bytes.len() {
        match file.seek_write(&bytes[done..], offset + done as u64)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => done += written,
        }
    }
    Ok(())
}

/// Reads the file at `path`, and gives its hashes. Fails unless it has this content.
pub(crate) fn of_installed(
    path: &Path,
    content: &Content,
    meter: &Meter,
) -> Result<Vec<SectionHash>, Error> {
    match hash_file(path, content.length(), meter) {
        Ok(hashes) if digest(&hashes) == content.digest => Ok(hashes),
        Ok(_) => Err(Error::changed(path)),
        Err(cause) => Err(Error::Changed { path: path.into(), cause }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sections_of_a_file_give_its_plain_digest() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for sections in [0, 1, 2, 17, 35] {
            for extra in [0, 1, SECTION_BYTES - 1] {
                let length = sections * SECTION_BYTES + extra;
                let bytes = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
                std::fs::write(&file, &bytes).unwrap();
                let hashes = hash_file(file.path(), length, &Meter::unheard()).unwrap();
                assert_eq!(digest(&hashes), Hash::of(&bytes), "{length}");
            }
        }
    }
}
