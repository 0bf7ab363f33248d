//! Writes the patches from one release to another as a delta.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;

use ridgeline_install::Release;
use ridgeline_release::limits::LOOK_UP_BYTES;
use ridgeline_release::{
    Audience, Chunk, ChunkId, DeltaHead, DeltaIndex, DraftError, Manifest, Packing, Part, Patch,
    Run, Secret, Slot, cost, read_cost, route,
};

use crate::blocks::saves;
use crate::disclosure::{Access, BaseUse};
use crate::pairing::ids;
use crate::patching::Made;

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

/// What a delta holds, and what an update by it downloads.
pub(crate) struct Written {
    /// About what it costs to download.
    pub cost: u64,
    /// About what the rest of the update does.
    pub rest_cost: u64,
    /// The blocks whose frames are part of that rest.
    pub frames: BTreeSet<u32>,
    /// Where its packed manifest is, unless it is encrypted.
    pub manifest: Option<Range<usize>>,
    pub patches: Vec<Patch>,
}

/// Writes the delta, with those of `patches` that pay.
pub(crate) fn write(
    [old, new]: [&Manifest; 2],
    mut index: DeltaIndex,
    mut patches: Vec<Made>,
    secret: Option<&Secret>,
    file: File,
) -> io::Result<Written> {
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
    let head = DeltaHead::new(&index, listed, secret).encode();
    file.write_all(&head)?;
    for made in &patches {
        io::copy(&mut File::open(&made.path)?, &mut file)?;
    }
    let length = file.into_inner()?.metadata()?.len();
    let frame = |run: &Run| match run.part {
        Part::Block(number) if run.packing == Packing::Frame => Some(number),
        _ => None,
    };
    Ok(Written {
        cost: read_cost(length, std::iter::once(0..length)),
        rest_cost: cost(&rest, &|_| false),
        frames: rest.iter().filter_map(frame).collect(),
        manifest: secret.is_none().then(|| index.manifest_range(head.len())),
        patches: index.patches([old, new], head.len() as u64..length).unwrap_or_default(),
    })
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
