//! Published ranges that yield chunks: the patches of a delta, and the runs of a preloaded release.

use std::ops::Range;

use ridgeline_release::{Chunk, Patch, Run, Secret};

use crate::fetch::fetcher::Origin;

/// One step on the way to a release: the pieces of one published file, in ascending order.
#[derive(Clone, Debug)]
pub(crate) struct Leg {
    pub origin: Origin,
    pub length: u64,
    pub pieces: Vec<Piece>,
    /// The secret, if the file's release is secret.
    pub secret: Option<Secret>,
}

#[derive(Clone, Debug)]
pub(crate) enum Piece {
    Patch(Patch),
    Run(Run),
}

impl Piece {
    /// The chunks that it needs.
    pub fn source(&self) -> &[Chunk] {
        match self {
            Self::Patch(patch) => &patch.source,
            Self::Run(_) => &[],
        }
    }

    /// The chunks that it claims to make.
    pub fn target(&self) -> &[Chunk] {
        match self {
            Self::Patch(patch) => &patch.target,
            Self::Run(run) => &run.chunks,
        }
    }

    /// Where it is in its file.
    pub fn range(&self) -> Range<u64> {
        match self {
            Self::Patch(patch) => patch.range.clone(),
            Self::Run(run) => run.range.clone(),
        }
    }

    /// The target's bytes, which the caller must still check. `None` if the piece is unsound.
    pub fn make(&self, source: &[u8], stored: &[u8], secret: Option<&Secret>) -> Option<Vec<u8>> {
        match self {
            Self::Patch(patch) => patch.apply(source, stored, secret),
            Self::Run(run) => run.unpack(stored.to_vec(), secret),
        }
    }
}
