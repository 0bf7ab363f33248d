//! A file for redb that notices rot. redb reads its own checksums only after a crash, so without
//! this a flipped bit would change what the index says.
//!
//! Each page of [`PAGE`] bytes is stored with a checksum of its number and its bytes after it. A
//! page that fails the check is an [`ErrorKind::InvalidData`].

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use redb::{BackendError, StorageBackend};
use ridgeline_durable::timed_read;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// redb's page size. It writes whole pages, but for its header at the start of the first.
const PAGE: usize = 4096;
const STORED: usize = PAGE + size_of::<u64>();

#[derive(Debug)]
pub(super) struct CheckedPages(pub(super) File);

impl CheckedPages {
    /// The stored form of the pages that hold `length` bytes from `offset` on, unchecked.
    fn stored(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut stored = vec![0; (offset as usize % PAGE + length).div_ceil(PAGE) * STORED];
        let at = offset / PAGE as u64 * STORED as u64;
        match timed_read(|| self.0.read_exact_at(&mut stored, at)) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(damaged()),
            read => read.map(|()| stored),
        }
    }

    fn read_checked(&self, offset: u64, mut out: &mut [u8]) -> io::Result<()> {
        let (stored, mut skip) = (self.stored(offset, out.len())?, offset as usize % PAGE);
        for (number, page) in (offset / PAGE as u64..).zip(stored.as_chunks().0) {
            let bytes = &check(number, page)?[std::mem::take(&mut skip)..];
            let length = bytes.len().min(out.len());
            out.split_off_mut(..length).ok_or_else(damaged)?.copy_from_slice(&bytes[..length]);
        }
        Ok(())
    }

    fn write_checked(&self, offset: u64, mut data: &[u8]) -> io::Result<()> {
        let (first, mut skip) = (offset / PAGE as u64, offset as usize % PAGE);
        let mut stored = match (skip, data.len() % PAGE) {
            (0, 0) => vec![0; data.len() / PAGE * STORED],
            _ => self.stored(offset, data.len())?,
        };
        for (number, page) in (first..).zip(stored.as_chunks_mut::<STORED>().0) {
            // A new checksum must not cover up rot in the part that stays. Zeros were never written.
            if page.iter().any(|&byte| byte != 0) {
                check(number, page)?;
            }
            let (bytes, checksum) = page.split_at_mut(PAGE);
            let (start, rest) = data.split_at(data.len().min(PAGE - skip));
            bytes[std::mem::take(&mut skip)..][..start.len()].copy_from_slice(start);
            checksum.copy_from_slice(&xxh3_64_with_seed(bytes, number).to_le_bytes());
            data = rest;
        }
        self.0.write_all_at(&stored, first * STORED as u64)
    }
}

impl StorageBackend for CheckedPages {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.metadata()?.len().div_ceil(STORED as u64) * PAGE as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.read_checked(offset, out)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        Ok(self.0.set_len(length.div_ceil(PAGE as u64) * STORED as u64)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.0.sync_data()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        Ok(self.write_checked(offset, data)?)
    }
}

fn check(number: u64, page: &[u8; STORED]) -> io::Result<&[u8]> {
    let (bytes, checksum) = page.split_at(PAGE);
    let is_intact = xxh3_64_with_seed(bytes, number).to_le_bytes() == checksum;
    is_intact.then_some(bytes).ok_or_else(damaged)
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "a page of the index fails its checksum")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_reads_back_and_any_flipped_bit_is_noticed() {
        let pages = CheckedPages(tempfile::tempfile().unwrap());
        pages.set_len(3 * PAGE as u64).unwrap();
        let mut model = vec![0; 3 * PAGE];
        for (fill, (at, length)) in (1..).zip([(0, 320), (PAGE, 2 * PAGE), (PAGE - 5, PAGE + 9)]) {
            model[at..at + length].fill(fill);
            pages.write_checked(at as u64, &model[at..at + length]).unwrap();
        }
        let mut read = vec![0; 3 * PAGE - 7];
        pages.read_checked(3, &mut read).unwrap();
        assert!(read == model[3..3 * PAGE - 4]);

        for at in (0..3 * STORED as u64).step_by(7) {
            let mut byte = [0];
            pages.0.read_exact_at(&mut byte, at).unwrap();
            pages.0.write_all_at(&[byte[0] ^ 1], at).unwrap();
            assert!(pages.read_checked(3, &mut read).is_err(), "byte {at}");
            assert!(pages.write_checked(at / STORED as u64 * PAGE as u64, &[0]).is_err());
            pages.0.write_all_at(&byte, at).unwrap();
        }
    }
}
