//! The two ways in which a block holds chunks: each compressed alone, or many in one frame.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io::{Read, Write};

use lzma_rust2::filter::bcj::{BcjReader, BcjWriter};
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::compress::{unzstd, zstd};
use crate::limits::{CHUNK_LEVEL, FRAME_LEVEL, PATCH_LEVEL, SMALL_MANIFEST_BYTES};
use crate::secret::{Purpose, Secret, TAG_BYTES, decrypt, encrypt};
use crate::{Chunk, total_length};

/// What is done to a frame's bytes before zstd sees them. It is the frame's first byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Filter {
    /// Nothing.
    None = 0,
    /// The relative addresses of x86 calls become absolute ones, so that they repeat.
    X86 = 1,
}

impl Filter {
    /// The one that makes the shorter frame of `plain`.
    pub fn best_for(plain: &[u8]) -> Self {
        let is_better = estimate_frame(&Self::X86.apply(plain)) < estimate_frame(plain);
        if is_better { Self::X86 } else { Self::None }
    }

    /// That of a frame which is not encrypted.
    pub fn of_frame(frame: &[u8]) -> Option<Self> {
        [Self::None, Self::X86].into_iter().find(|filter| frame.first() == Some(&(*filter as u8)))
    }

    fn apply(self, plain: &[u8]) -> Cow<'_, [u8]> {
        if self == Self::None {
            return plain.into();
        }
        let mut filter = BcjWriter::new_x86(Vec::with_capacity(plain.len()), 0);
        let filtered = filter.write_all(plain).and_then(|()| filter.finish());
        filtered.expect("memory takes any write").into()
    }
}

/// One chunk as a block holds it, with the value for [`Chunk::packed`].
pub fn pack_chunk<'a>(plain: &'a [u8], secret: Option<&Secret>) -> (u16, Cow<'a, [u8]>) {
    thread_local! {
        static COMPRESSOR: RefCell<Compressor<'static>> =
            RefCell::new(Compressor::new(CHUNK_LEVEL).expect("the level is valid"));
    }
    let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(plain));
    let shorter = frame.ok().filter(|it| it.len() < plain.len()).map_or(plain.into(), Cow::Owned);
    (shorter.len() as u16, encrypt(secret, Purpose::Chunk, shorter))
}

/// The plain bytes of consecutive packed `chunks`. `None` if `stored` does not fit them.
pub fn unpack_chunks(
    chunks: &[Chunk],
    mut stored: &[u8],
    secret: Option<&Secret>,
) -> Option<Vec<u8>> {
    thread_local! {
        static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    }
    let tag = if secret.is_some() { TAG_BYTES } else { 0 };
    let mut plain = vec![0; total_length(chunks) as usize];
    let mut rest = &mut plain[..];
    for chunk in chunks {
        let from = stored.split_off(..usize::from(chunk.packed) + tag)?;
        let from = decrypt(secret, Purpose::Chunk, from)?;
        let into = rest.split_off_mut(..chunk.length.into())?;
        if from.len() == into.len() {
            into.copy_from_slice(&from);
        } else if DECOMPRESSOR.with_borrow_mut(|it| it.decompress_to_buffer(&from, into)).ok()?
            != into.len()
        {
            return None;
        }
    }
    Some(plain)
}

/// About how long [`pack_frame`] would make these bytes, found several times faster.
pub fn estimate_frame(plain: &[u8]) -> usize {
    zstd(&[], plain, 1).len()
}

/// Many chunks' bytes as one frame.
pub fn pack_frame(plain: &[u8], secret: Option<&Secret>) -> Vec<u8> {
    let frame = filtered_frame(plain, Filter::best_for(plain), FRAME_LEVEL);
    encrypt(secret, Purpose::Frame, frame).into_owned()
}

/// A frame that is not encrypted, with this filter and at this level of zstd.
pub fn filtered_frame(plain: &[u8], filter: Filter, level: i32) -> Vec<u8> {
    [&[filter as u8], &zstd(&[], &filter.apply(plain), level)[..]].concat()
}

/// The plain bytes of a frame that holds `chunks`. `None` if `stored` does not fit them.
pub fn unpack_frame(chunks: &[Chunk], stored: &[u8], secret: Option<&Secret>) -> Option<Vec<u8>> {
    plain_of_frame(&decrypt(secret, Purpose::Frame, stored)?, total_length(chunks) as usize)
}

/// Undoes [`filtered_frame`]. `None` unless the result has exactly `length` bytes.
pub fn plain_of_frame(frame: &[u8], length: usize) -> Option<Vec<u8>> {
    let filter = Filter::of_frame(frame)?;
    let bytes = unzstd(&[], &frame[1..], length)?;
    if filter == Filter::None {
        return Some(bytes);
    }
    let mut plain = vec![0; bytes.len()];
    BcjReader::new_x86(&bytes[..], 0).read_exact(&mut plain).ok().map(|()| plain)
}

/// An encoded manifest as a delta holds it: compressed, with that of the `base` as the prefix.
pub fn pack_manifest(base: &[u8], manifest: &[u8]) -> Vec<u8> {
    let level = if manifest.len() <= SMALL_MANIFEST_BYTES { PATCH_LEVEL } else { FRAME_LEVEL };
    zstd(base, manifest, level)
}

/// Undoes [`pack_manifest`]. `None` unless the result has exactly `length` bytes.
pub fn unpack_manifest(base: &[u8], packed: &[u8], length: usize) -> Option<Vec<u8>> {
    unzstd(base, packed, length)
}
