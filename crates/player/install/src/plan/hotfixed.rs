//! What small updates have taken from the release that a preloaded delta starts from.

use std::collections::HashSet;
use std::ops::Range;

use ridgeline_proof::Name;
use ridgeline_release::{Chunk, Manifest, Packing, Slot, route};

use crate::base::limits::PRELOAD_BASE_LOST_ONE_IN;
use crate::record::kept::Kept;
use crate::record::preload::{Blob, Log, Preload};

/// A release that was installed when a preload ran before, and of which nearly all is still there.
pub(crate) struct Hotfixed {
    pub name: Name,
    pub is_secret: bool,
    /// The ranges of its published files that have the rest.
    pub lost: Vec<(Name, Vec<Range<u64>>)>,
}

impl Hotfixed {
    /// Those among the bases of `logs`. Blocks.
    pub fn find<'a>(
        preload: &Preload,
        logs: impl IntoIterator<Item = &'a Log>,
        kept: &Kept,
    ) -> Vec<Self> {
        let Some(installed) = &kept.installed else { return Vec::new() };
        let compare = |(name, Blob { digest, length })| {
            let base = Manifest::decode(&preload.read_start(digest, length)?).ok()?;
            Self::between(name, &base, installed.manifest()?)
        };
        let mut seen = HashSet::from([installed.name.clone()]);
        let bases = logs.into_iter().flat_map(Log::bases);
        bases.filter(|(name, _)| seen.insert(name.clone())).filter_map(compare).collect()
    }

    fn between(name: Name, base: &Manifest, installed: &Manifest) -> Option<Self> {
        let mut seen = HashSet::<_>::from_iter(chunks(installed).map(Chunk::id));
        let is_lost = |slot: &Slot| seen.insert(slot.chunk.id());
        let mut runs = route(base, Packing::Frame, is_lost, &|_| false);
        if bytes(runs.iter().flat_map(|run| &run.chunks[..]))
            > bytes(chunks(base)) / PRELOAD_BASE_LOST_ONE_IN
        {
            return None;
        }
        runs.sort_by_key(|run| (run.part, run.range.start));
        let mut lost = Vec::new();
        for runs in runs.chunk_by(|a, b| a.part == b.part) {
            let ranges = runs.iter().map(|run| run.range.clone()).collect();
            lost.push((base.name_of(&name, runs[0].part).ok()?, ranges));
        }
        Some(Self { name, is_secret: base.layout().secret, lost })
    }
}

fn chunks(manifest: &Manifest) -> impl Iterator<Item = &Chunk> {
    manifest.files().flat_map(|(_, content)| &content.chunks)
}

fn bytes<'a>(chunks: impl Iterator<Item = &'a Chunk>) -> u64 {
    chunks.map(|chunk| u64::from(chunk.length)).sum()
}
