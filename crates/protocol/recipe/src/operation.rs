//! What a step can do to its input: each way in which a release packs bytes, or unpacks them.

use ridgeline_release::limits::{
    CHUNK_BYTES_MAX, FRAME_LEVEL, PATCH_TARGET_BYTES_MAX, SMALL_MANIFEST_BYTES,
};
use ridgeline_release::{
    Filter, filtered_frame, pack_chunk, pack_manifest, patch, plain_of_frame, unpack_manifest,
};
use serde::{Deserialize, Serialize};

use crate::limits::{INPUT_BYTES_MAX, PLAIN_BYTES_MAX};

/// The work of beginning a packed chunk, however short it is.
const CHUNK_WORK: u64 = 10_000;

/// Turns some bytes into others. Those that pack may come out otherwise under another version of zstd.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Applies a patch, which follows its source.
    Patch {
        /// The source's length.
        source: u32,
        /// The target's length.
        length: u32,
    },
    /// Unpacks a frame.
    UnpackFrame {
        /// The result's length.
        length: u32,
    },
    /// Unpacks a delta's manifest, which follows that of its base.
    UnpackManifest {
        /// The length of the base's.
        base: u32,
        /// The result's length.
        length: u32,
    },
    /// Makes a frame.
    PackFrame(Filter),
    /// Cuts chunks of these lengths, and packs each alone. Those of negative length are left out.
    PackChunks(Vec<i32>),
    /// Packs a manifest as the delta from nothing does.
    PackManifest,
}

impl Operation {
    /// Whether its result depends on the compressor's version.
    pub fn packs(&self) -> bool {
        matches!(self, Self::PackFrame(_) | Self::PackChunks(_) | Self::PackManifest)
    }

    /// Its work on so many bytes, and about the most that it makes. `None` if it is beyond the limits.
    pub fn weigh(&self, input: usize) -> Option<(u64, usize)> {
        let (work, made, made_max) = match self {
            // LZMA's time goes by what it reads.
            Self::Patch { source, length } => {
                let stored = input.saturating_sub(*source as usize) as u64;
                let work = 16 * u64::from(*length) + 60 * stored;
                (work, *length as usize, PATCH_TARGET_BYTES_MAX as usize)
            }
            Self::UnpackFrame { length } | Self::UnpackManifest { length, .. } => {
                (2 * u64::from(*length), *length as usize, PLAIN_BYTES_MAX)
            }
            Self::PackChunks(lengths) => {
                (14 * input as u64 + CHUNK_WORK * lengths.len() as u64, input, PLAIN_BYTES_MAX)
            }
            Self::PackManifest if input <= SMALL_MANIFEST_BYTES => {
                (400 * input as u64, input, PLAIN_BYTES_MAX)
            }
            Self::PackFrame(_) | Self::PackManifest => (25 * input as u64, input, PLAIN_BYTES_MAX),
        };
        (input <= INPUT_BYTES_MAX && made <= made_max).then_some((work, made))
    }

    /// `None` if the input does not fit it. The caller has [weighed](Self::weigh) it.
    pub(crate) fn apply(&self, mut input: &[u8]) -> Option<Vec<u8>> {
        match self {
            Self::Patch { source, length } => {
                let (source, stored) = input.split_at_checked(*source as usize)?;
                patch::apply(source, stored, *length as usize)
            }
            Self::UnpackFrame { length } => plain_of_frame(input, *length as usize),
            Self::UnpackManifest { base, length } => {
                let (base, packed) = input.split_at_checked(*base as usize)?;
                unpack_manifest(base, packed, *length as usize)
            }
            Self::PackFrame(filter) => Some(filtered_frame(input, *filter, FRAME_LEVEL)),
            Self::PackChunks(lengths) => {
                let mut packed = Vec::new();
                for &length in lengths {
                    let chunk = input.split_off(..length.unsigned_abs() as usize)?;
                    if chunk.len() > CHUNK_BYTES_MAX {
                        return None;
                    }
                    if length > 0 {
                        packed.extend_from_slice(&pack_chunk(chunk, None).1);
                    }
                }
                Some(packed)
            }
            Self::PackManifest => Some(pack_manifest(&[], input)),
        }
    }
}
