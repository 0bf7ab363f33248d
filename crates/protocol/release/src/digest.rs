//! Hashing a file on every core.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use blake3::hazmat::HasherExt;
use rayon::prelude::*;
use ridgeline_proof::{Digester, Hash, PayloadHash};

use crate::limits::HASHED_PIECE_BYTES;

/// Reads a file from a place of its own, so that many threads can share one handle.
pub struct ReadAt<'a> {
    /// What it reads.
    pub file: &'a File,
    /// Where the next read begins.
    pub offset: u64,
}

impl Read for ReadAt<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        #[cfg(unix)]
        let count = std::os::unix::fs::FileExt::read_at(self.file, into, self.offset)?;
        #[cfg(windows)]
        let count = std::os::windows::fs::FileExt::seek_read(self.file, into, self.offset)?;
        self.offset += count as u64;
        Ok(count)
    }
}

/// The digest of the first `length` bytes of a file, which must have so many. Blocks.
pub fn file_digest(path: &Path, length: u64) -> io::Result<Hash> {
    open_file_digest(&File::open(path)?, length)
}

/// The same for a file that is open.
pub fn open_file_digest(file: &File, length: u64) -> io::Result<Hash> {
    if length <= HASHED_PIECE_BYTES {
        let mut bytes = vec![0; length as usize];
        ReadAt { file, offset: 0 }.read_exact(&mut bytes)?;
        return Ok(Hash::of(&bytes));
    }
    // Each piece is a subtree of BLAKE3's own tree, as a segment is.
    let hash_piece = |buffer: &mut Vec<u8>, number: usize| {
        let start = number as u64 * HASHED_PIECE_BYTES;
        buffer.resize(HASHED_PIECE_BYTES.min(length - start) as usize, 0);
        ReadAt { file, offset: start }.read_exact(buffer)?;
        let hash = blake3::Hasher::new().set_input_offset(start).update(buffer).finalize_non_root();
        Ok(PayloadHash(hash))
    };
    let pieces = (0..length.div_ceil(HASHED_PIECE_BYTES) as usize).into_par_iter();
    let hashes = pieces.with_min_len(4).map_init(Default::default, hash_piece);
    let mut digester = Digester::default();
    hashes.collect::<io::Result<Vec<_>>>()?.into_iter().for_each(|hash| digester.push(hash));
    Ok(digester.finish())
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::content;

    use super::*;

    #[test]
    fn hashing_in_pieces_gives_the_plain_digest() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for pieces in [0, 1, 2, 17, 19] {
            for extra in [0, 1, HASHED_PIECE_BYTES - 1] {
                let bytes = content(1, (pieces * HASHED_PIECE_BYTES + extra) as usize);
                std::fs::write(&file, &bytes).unwrap();
                assert_eq!(file_digest(file.path(), bytes.len() as u64).unwrap(), Hash::of(&bytes));
            }
        }
    }
}
