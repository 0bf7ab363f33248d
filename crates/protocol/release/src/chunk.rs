//! Content-defined chunks: cuts that follow the bytes, so an insert moves no later cut.

use std::io::{self, Read};

use fastcdc::v2020::FastCDC;
use rayon::prelude::*;
use ridgeline_proof::Hash;
use serde::{Deserialize, Serialize};

use crate::limits::{CHUNK_BYTES_AVERAGE, CHUNK_BYTES_MAX, CHUNK_BYTES_MIN, STRETCH_BYTES};

/// The start of a chunk's BLAKE3 hash. It only finds candidates: the file's digest decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkHash([u8; 8]);

impl ChunkHash {
    /// Hashes a chunk.
    pub fn of(bytes: &[u8]) -> Self {
        Self(*Hash::of(bytes).0.first_chunk().expect("a hash is longer"))
    }

    /// The hash as a number.
    pub fn number(self) -> u64 {
        u64::from_le_bytes(self.0)
    }
}

/// A piece of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The hash of its plain bytes.
    pub hash: ChunkHash,
    /// Its length in the file.
    pub length: u16,
    /// Its length in its block, before encryption: zero if absent, and `length` if uncompressed.
    /// Offsets are sums of these, so an edit changes no other chunk's record.
    pub packed: u16,
}

/// What tells one chunk's bytes from another's.
pub type ChunkId = (ChunkHash, u16);

impl Chunk {
    /// The chunk with these bytes, which is not packed.
    pub fn of(bytes: &[u8]) -> Self {
        Self { hash: ChunkHash::of(bytes), length: bytes.len() as u16, packed: 0 }
    }

    /// The same for equal bytes, however they are packed.
    pub fn id(&self) -> ChunkId {
        (self.hash, self.length)
    }

    /// The bytes that it takes to download alone, without the rest of its segments.
    pub fn cost(&self) -> u64 {
        u64::from(if self.packed > 0 { self.packed } else { self.length })
    }

    /// Whether these are its bytes.
    pub fn is(&self, bytes: &[u8]) -> bool {
        Self::of(bytes).id() == self.id()
    }
}

/// Each chunk with its offset from the first.
pub fn placed(chunks: &[Chunk]) -> impl Iterator<Item = (u64, &Chunk)> + Clone {
    chunks
        .iter()
        .scan(0, |end, chunk| Some((std::mem::replace(end, *end + u64::from(chunk.length)), chunk)))
}

/// Each chunk with its share of `bytes`, which must be all of theirs, end to end.
pub fn split<'a>(
    chunks: &'a [Chunk],
    bytes: &'a [u8],
) -> impl Iterator<Item = (&'a Chunk, &'a [u8])> {
    placed(chunks).map(|(at, chunk)| (chunk, &bytes[at as usize..][..chunk.length.into()]))
}

/// The length of all these chunks.
pub fn total_length(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.length)).sum()
}

/// What is in a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// The plain BLAKE3 hash of the file.
    pub digest: Hash,
    /// The file, in order.
    pub chunks: Vec<Chunk>,
}

impl Content {
    /// The file's length.
    pub fn length(&self) -> u64 {
        total_length(&self.chunks)
    }

    /// Cuts bytes that are too few to share among cores.
    pub fn of_short(bytes: &[u8]) -> Self {
        let digest = Hash::of(bytes);
        let chunks = match pieces(bytes)[..] {
            [_] => {
                let hash = ChunkHash(*digest.0.first_chunk().expect("a hash is longer"));
                vec![Chunk { hash, length: bytes.len() as u16, packed: 0 }]
            }
            ref several => several.iter().map(|bytes| Chunk::of(bytes)).collect(),
        };
        Self { digest, chunks }
    }

    /// Reads and cuts a file.
    pub fn of(mut file: impl Read) -> io::Result<Self> {
        let (mut hasher, mut chunks, mut buffer) = (blake3::Hasher::new(), Vec::new(), Vec::new());
        loop {
            let kept = buffer.len();
            let last =
                file.by_ref().take(STRETCH_BYTES as u64).read_to_end(&mut buffer)? < STRETCH_BYTES;
            let (_, mut pieces) =
                rayon::join(|| hasher.update(&buffer[kept..]), || pieces(&buffer));
            if !last {
                // The buffer's end made this cut, not the content.
                pieces.pop();
            }
            chunks.par_extend(pieces.par_iter().with_min_len(32).map(|bytes| Chunk::of(bytes)));
            if last {
                chunks.shrink_to_fit();
                return Ok(Self { digest: hasher.finalize().into(), chunks });
            }
            let used: usize = pieces.iter().map(|bytes| bytes.len()).sum();
            buffer.drain(..used);
        }
    }
}

pub(crate) fn pieces(bytes: &[u8]) -> Vec<&[u8]> {
    cuts(bytes).map(|cut| &bytes[cut.offset..][..cut.length]).collect()
}

/// The chunk that `bytes` begin with. They must be as long as any chunk, or all the rest of a file.
pub(crate) fn first_chunk(bytes: &[u8]) -> Chunk {
    let (_, end) = cuts(bytes).cut(0, bytes.len());
    Chunk::of(&bytes[..end])
}

fn cuts(bytes: &[u8]) -> FastCDC<'_> {
    FastCDC::new(bytes, CHUNK_BYTES_MIN, CHUNK_BYTES_AVERAGE, CHUNK_BYTES_MAX)
}
