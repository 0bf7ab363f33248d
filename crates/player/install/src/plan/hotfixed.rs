//! What small updates have taken from the release that a preloaded delta starts from.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::ops::Range;

use ridgeline_proof::{Label, Name};
use ridgeline_release::{Chunk, Manifest, Packing, Slot, route};

use crate::base::files::free_space;
use crate::base::limits::PRELOAD_BASE_LOST_ONE_IN;
use crate::record::kept::Kept;
use crate::record::preload::{Blob, Log, Preload};
use crate::survey::local::Local;
use crate::survey::work::Work;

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
        let spared = spared_in(preload);
        let compare = |(name, Blob { digest, length })| {
            let base = Manifest::decode(&preload.read_start(digest, length)?).ok()?;
            let chosen = kept.record.parts.installed.as_ref();
            Self::between(name, [&base, installed.manifest()?], chosen, &spared)
        };
        let mut seen = HashSet::from([installed.name.clone()]);
        let bases = logs.into_iter().flat_map(Log::bases);
        bases.filter(|(name, _)| seen.insert(name.clone())).filter_map(compare).collect()
    }

    /// The install has the `chosen` parts, and its preloads the `spared` chunks.
    fn between(
        name: Name,
        [base, installed]: [&Manifest; 2],
        chosen: Option<&BTreeSet<Label>>,
        spared: &[Chunk],
    ) -> Option<Self> {
        let mut seen = HashSet::<_>::from_iter(chunks(installed).map(Chunk::id));
        if let Some(chosen) = chosen {
            // A file may have moved into a part that the install lacks.
            let select = |manifest: &Manifest| manifest.select(chosen, |_| false).ok();
            for chunk in chunks(&select(base)?) {
                seen.remove(&chunk.id());
            }
            seen.extend(chunks(&select(installed)?).map(Chunk::id));
        }
        seen.extend(spared.iter().map(Chunk::id));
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

/// Keeps in `log` what an update of `paths` takes from the install, if all that the preloads then hold of that is a small
/// share of the game, and leaves the update so much `room`. Blocks.
pub(crate) fn spare(
    work: &Work,
    (preload, log): (&Preload, &Log),
    (local, paths): (&Local, &[String]),
    room: u64,
) -> io::Result<()> {
    let spared = spared_in(preload);
    let leaving = || paths.iter().filter_map(|path| local.content(path)).flat_map(|it| &it.chunks);
    let mut unkept = HashSet::<_>::from_iter(leaving().map(Chunk::id));
    for chunk in chunks(&work.manifest).chain(&spared) {
        unkept.remove(&chunk.id());
    }
    let taken = Vec::from_iter(leaving().filter(|it| unkept.remove(&it.id())).copied());
    let share = bytes(chunks(local.installed())) / PRELOAD_BASE_LOST_ONE_IN;
    let spare_room = free_space(&log.path).saturating_sub(room) / 2;
    let length = bytes(taken.iter());
    if taken.is_empty() || length + bytes(spared.iter()) > share || length > spare_room {
        return Ok(());
    }
    log.spare(&taken, &local.places_of(taken.iter()))
}

fn spared_in(preload: &Preload) -> Vec<Chunk> {
    preload.logs().flat_map(Log::spared).flat_map(|(_, chunks)| chunks).collect()
}

fn chunks(manifest: &Manifest) -> impl Iterator<Item = &Chunk> {
    manifest.files().flat_map(|(_, content)| &content.chunks)
}

fn bytes<'a>(chunks: impl Iterator<Item = &'a Chunk>) -> u64 {
    chunks.map(|chunk| u64::from(chunk.length)).sum()
}
