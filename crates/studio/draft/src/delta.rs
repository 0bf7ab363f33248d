//! Makes the patches from one release to another, and writes them as a delta.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use ridgeline_install::Release;
use ridgeline_release::limits::LOOK_UP_BYTES;
use ridgeline_release::{
    Audience, Chunk, ChunkId, DeltaHead, DeltaIndex, DraftError, Manifest, Packing, Part, Patch,
    PatchEntry, Run, Secret, Selection, Slot, cost, read_cost, route,
};

use crate::blocks::saves;
use crate::diff;
use crate::disclosure::{Access, BaseUse};
use crate::draft::Gauge;
use crate::material::Material;
use crate::pairing::{Changes, Target, ids};

/// A patch that waits in a file of its own.
pub(crate) struct Made {
    entry: PatchEntry,
    /// The numbers of its target's chunks.
    target: Vec<u32>,
    path: PathBuf,
}

impl Made {
    /// Writes the patch to `scratch`. `None` if it is longer than its target, which players refuse.
    fn store(
        target: &Target,
        patch: Vec<u8>,
        source: &[u32],
        scratch: &Path,
    ) -> Result<Option<Self>, DraftError> {
        if patch.len() as u64 > target.bytes {
            return Ok(None);
        }
        let entry = PatchEntry {
            source: Selection::of(source),
            target: Selection::of(&target.numbers),
            length: patch.len() as u32,
        };
        // No two targets share a chunk.
        let path = scratch.join(target.numbers[0].to_string());
        fs::write(&path, patch).map_err(DraftError::Temporary)?;
        Ok(Some(Self { entry, target: target.numbers.clone(), path }))
    }
}

/// How a delta to a release with this `secret` may use `base`. Fails if there may be none.
pub(crate) fn allowed_use(
    base: &Release,
    access: Access,
    secret: Option<&Secret>,
) -> Result<BaseUse, DraftError> {
    match BaseUse::between(base.secret(), secret) {
        BaseUse::Forbidden => Err(DraftError::SecretBase(base.name().clone())),
        BaseUse::Any if access == Access::Paid => Ok(BaseUse::CopyOnly),
        allowed => Ok(allowed),
    }
}

/// Makes a patch for each target that may gain by one. `material` has the chunks of the new release,
/// and the old ones that [`Changes::gone`] names.
pub(crate) fn patches(
    changes: &Changes,
    material: &Material,
    secret: Option<&Secret>,
    base_use: BaseUse,
    scratch: &Path,
    gauge: &Gauge,
) -> Result<Vec<Made>, DraftError> {
    let samples = changes.sample(material.downloaded);
    let changed = || {
        DraftError::Read(scratch.into(), io::Error::other("a file of the build changed meanwhile"))
    };
    let source_of = |target: &Target, bytes: &[u8]| {
        let source = changes.source(target, bytes, &samples, material);
        let source_bytes = material.gather(&changes.old_chunks(&source)).ok_or_else(changed)?;
        Ok::<_, DraftError>((source, source_bytes))
    };
    let store = |target: &Target, patch, source: &[u32]| {
        Made::store(target, Patch::store(patch, secret), source, scratch)
    };
    let thorough = |target: &Target, bytes: &[u8]| {
        if bytes.is_empty() {
            return Ok(None);
        }
        let (source, source_bytes) = source_of(target, bytes)?;
        let cost = target.bytes + target.files * LOOK_UP_BYTES;
        match diff::best(&source_bytes, bytes, cost, base_use) {
            Some((patch, uses_source)) => {
                store(target, patch, if uses_source { &source } else { &[] })
            }
            None => Ok(None),
        }
    };
    let one = |target: &Target| {
        let bytes = material.gather(&target.chunks).ok_or_else(changed)?;
        if let Some([(noise, noise_bytes), (rest, rest_bytes)]) =
            target.split_noise(&bytes, &samples)
        {
            let (source, source_bytes) = source_of(&noise, &noise_bytes)?;
            if let Some(patch) = diff::of_noise(&source_bytes, &noise_bytes) {
                return Ok([store(&noise, patch, &source)?, thorough(&rest, &rest_bytes)?]);
            }
        }
        Ok([thorough(target, &bytes)?, None])
    };
    // Longest first, so that the cores finish together.
    let mut targets = Vec::from_iter(&changes.targets);
    targets.sort_by_key(|target| std::cmp::Reverse(target.bytes));
    let made = targets
        .into_iter()
        .par_bridge()
        .map(|target| one(target).inspect(|_| gauge.add(target.bytes)));
    let made = made.collect::<Result<Vec<_>, DraftError>>()?;
    let mut made = Vec::from_iter(made.into_iter().flatten().flatten());
    made.sort_unstable_by_key(|made| made.target[0]);
    Ok(made)
}

/// Writes the delta, with those of `patches` that pay. Returns about what it costs to download, and
/// what the rest of the update does.
pub(crate) fn write(
    [old, new]: [&Manifest; 2],
    mut index: DeltaIndex,
    mut patches: Vec<Made>,
    secret: Option<&Secret>,
    file: File,
) -> io::Result<(u64, u64)> {
    let mut have = ids(old, new);
    for chunk in for_more_players(old, new) {
        have.remove(&chunk);
    }
    if !patches.is_empty() {
        let slots: Vec<_> = new.slots().map(|slot| (slot.chunk, slot.entry as u32)).collect();
        let target = |made: &Made| Vec::from_iter(made.target.iter().map(|&it| slots[it as usize]));
        patches.retain(|made| saves(made.entry.length.into(), cost_singly(&target(made))));
        if secret.is_some() {
            // A preload without the secret must also serve those who lack the old file.
            let is_for_more = |&(_, entry): &(Chunk, u32)| {
                let path = &new.entries()[entry as usize].path;
                let was = old.entries().binary_search_by(|it| it.path.cmp(path));
                was.is_ok_and(|was| old.audience(was) < new.audience(entry as usize))
            };
            patches.retain(|made| !target(made).iter().any(is_for_more));
        }
        index = index.with_patches(patches.iter().map(|made| made.entry.clone()).collect());
        let body = patches.iter().map(|made| u64::from(made.entry.length)).sum();
        // Players refuse patches that borrow the same tiny chunks over and over.
        if index.patches([old, new], 0..body).is_none() {
            patches.clear();
            index = index.with_patches(Vec::new());
        }
        have.extend(patches.iter().flat_map(target).map(|(chunk, _)| chunk.id()));
    }
    let rest = route(new, Packing::Frame, |slot: &Slot| have.insert(slot.chunk.id()), &|_| false);
    let listed = if secret.is_some() { block_ranges(&rest) } else { Vec::new() };

    let mut file = BufWriter::new(file);
    file.write_all(&DeltaHead::new(&index, listed, secret).encode())?;
    for made in &patches {
        io::copy(&mut File::open(&made.path)?, &mut file)?;
    }
    let length = file.into_inner()?.metadata()?.len();
    Ok((read_cost(length, std::iter::once(0..length)), cost(&rest, &|_| false)))
}

/// The chunks of `old` that players who lack them need for `new`, as when a part becomes required.
fn for_more_players(old: &Manifest, new: &Manifest) -> Vec<ChunkId> {
    let mut audiences = HashMap::new();
    for slot in old.parts().into_iter().flat_map(|_| old.slots()) {
        let widest = audiences.entry(slot.chunk.id()).or_insert(Audience::Askers);
        *widest = old.audience(slot.entry).max(*widest);
    }
    let is_widened = |slot: &Slot| {
        audiences.get(&slot.chunk.id()).is_some_and(|was| *was < new.audience(slot.entry))
    };
    new.slots().filter(is_widened).map(|slot| slot.chunk.id()).collect()
}

/// What chunks cost without a patch. Each is given with its file's entry.
fn cost_singly(chunks: &[(Chunk, u32)]) -> u64 {
    let files = chunks.chunk_by(|a, b| a.1 == b.1);
    let plain_files = files.filter(|file| file.iter().any(|(chunk, _)| chunk.packed == 0)).count();
    chunks.iter().map(|(chunk, _)| chunk.cost()).sum::<u64>() + plain_files as u64 * LOOK_UP_BYTES
}

/// The runs of a secret release, joined where they touch, so that they do not show files' lengths.
fn block_ranges(runs: &[Run]) -> Vec<(u32, Range<u64>)> {
    let mut ranges: Vec<(u32, Range<u64>)> = Vec::new();
    for Run { part, range, .. } in runs {
        let Part::Block(block) = *part else { unreachable!("a secret release has only blocks") };
        match ranges.last_mut() {
            Some((last, joined)) if (*last, joined.end) == (block, range.start) => {
                joined.end = range.end
            }
            _ => ranges.push((block, range.clone())),
        }
    }
    ranges
}
