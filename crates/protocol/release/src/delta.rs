//! A delta: patches that make a release's new chunks out of the chunks of another, its base.
//!
//! As a file it is `format (1) | head length (4) | head | patches`. The head is never encrypted as
//! a whole, so that a player without the secret can tell what to preload.

use std::ops::Range;

use ridgeline_proof::{Hash, codec};
use serde::{Deserialize, Serialize};

use crate::encoding::{prefixed, split_prefixed};
use crate::limits::{BORROWED_CHUNKS_FACTOR, PATCH_SOURCE_BYTES_MAX, PATCH_TARGET_BYTES_MAX};
use crate::secret::{Purpose, decrypt, encrypt};
use crate::{Chunk, Manifest, Secret, pack_manifest, patch, total_length, unpack_manifest};

/// Some of a manifest's chunks, by their numbers in [`Manifest::slots`]: so many are skipped, then
/// so many are taken, and so on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection(Vec<(u32, u32)>);

impl Selection {
    /// Selects `numbers`, which must ascend.
    pub fn of(numbers: &[u32]) -> Self {
        let mut end = 0;
        let pair = |run: &[u32]| {
            let count = run.len() as u32;
            (run[0] - std::mem::replace(&mut end, run[0] + count), count)
        };
        Self(numbers.chunk_by(|a, b| a + 1 == *b).map(pair).collect())
    }

    /// `None` if it reaches beyond `all`, or takes more chunks than are `allowed`.
    fn pick(&self, all: &Numbered, allowed: &mut usize) -> Option<Vec<Chunk>> {
        let mut picked = Vec::new();
        let mut end = 0_usize;
        for &(skip, take) in &self.0 {
            *allowed = allowed.checked_sub(take as usize)?;
            let start = end.checked_add(skip as usize)?;
            end = start.checked_add(take as usize).filter(|end| *end <= all.count)?;
            picked.extend((start..end).map(|number| all.get(number)));
        }
        Some(picked)
    }
}

/// A manifest's chunks by their numbers, with no copy of them.
struct Numbered<'a> {
    /// Each file's chunks, with the number of the first.
    files: Vec<(usize, &'a [Chunk])>,
    count: usize,
}

impl<'a> Numbered<'a> {
    fn new(manifest: &'a Manifest) -> Self {
        let mut numbered = Self { files: Vec::new(), count: 0 };
        for (_, content) in manifest.files() {
            numbered.files.push((numbered.count, &content.chunks));
            numbered.count += content.chunks.len();
        }
        numbered
    }

    fn get(&self, number: usize) -> Chunk {
        let (first, chunks) =
            self.files[self.files.partition_point(|(first, _)| *first <= number) - 1];
        chunks[number - first]
    }
}

/// What a delta's index says of one patch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PatchEntry {
    /// The base's chunks that, end to end, are its source.
    pub source: Selection,
    /// The release's chunks that, end to end, are its target.
    pub target: Selection,
    /// Its length in the file.
    pub length: u32,
}

/// A patch of a delta, checked against both manifests.
#[derive(Clone, Debug)]
pub struct Patch {
    /// The chunks that it needs.
    pub source: Vec<Chunk>,
    /// The chunks that it claims to make.
    pub target: Vec<Chunk>,
    /// Where it is in the delta's file.
    pub range: Range<u64>,
}

impl Patch {
    /// A patch from [`crate::patch`], as a delta's file holds it.
    pub fn store(patch: Vec<u8>, secret: Option<&Secret>) -> Vec<u8> {
        encrypt(secret, Purpose::Patch, patch).into_owned()
    }

    /// The target's bytes, which the caller must still check. `None` if the patch is unsound.
    pub fn apply(&self, source: &[u8], stored: &[u8], secret: Option<&Secret>) -> Option<Vec<u8>> {
        let patch = decrypt(secret, Purpose::Patch, stored)?;
        patch::apply(source, &patch, total_length(&self.target) as usize)
    }
}

/// The part of a delta's head that a secret protects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeltaIndex {
    /// The hash of the base's manifest, as an install keeps it. Nothing has the empty hash.
    base: Hash,
    manifest_length: u32,
    /// The release's manifest, compressed with the base's as the prefix.
    #[serde(with = "serde_bytes")]
    manifest: Vec<u8>,
    patches: Vec<PatchEntry>,
}

impl DeltaIndex {
    /// `base` and `manifest` are encoded manifests.
    pub fn new(base: &[u8], manifest: &[u8], patches: Vec<PatchEntry>) -> Self {
        Self {
            base: Hash::of(base),
            manifest_length: manifest.len() as u32,
            manifest: pack_manifest(base, manifest),
            patches,
        }
    }

    /// Where the packed manifest is in a delta that is not encrypted, and whose head has so many bytes.
    pub fn manifest_range(&self, head_bytes: usize) -> Range<usize> {
        let end = head_bytes - codec::encode(&self.patches).len();
        end - self.manifest.len()..end
    }

    /// The same index with other patches.
    pub fn with_patches(self, patches: Vec<PatchEntry>) -> Self {
        Self { patches, ..self }
    }

    /// The release's encoded manifest, which the caller must still check. `None` if the delta is for
    /// another `base`, or would make more than `length_max` bytes.
    pub fn manifest(&self, base: &[u8], length_max: u64) -> Option<Vec<u8>> {
        let sound = self.base == Hash::of(base) && u64::from(self.manifest_length) <= length_max;
        unpack_manifest(base, sound.then_some(&self.manifest)?, self.manifest_length as usize)
    }

    /// The patches, which fill `body` of the delta's file. `None` if one is beyond the limits, or if
    /// together they would make more than the release holds.
    pub fn patches(&self, [base, release]: [&Manifest; 2], body: Range<u64>) -> Option<Vec<Patch>> {
        let [old, new] = [base, release].map(Numbered::new);
        let mut sources_left = (old.count + new.count) * BORROWED_CHUNKS_FACTOR;
        let mut targets_left = new.count;
        let mut bytes_left: u64 = release.files().map(|(_, content)| content.length()).sum();
        let mut at = body.start;
        let check = |entry: &PatchEntry| {
            let source = entry.source.pick(&old, &mut sources_left)?;
            let target = entry.target.pick(&new, &mut targets_left)?;
            let (made, length) = (total_length(&target), u64::from(entry.length));
            bytes_left = bytes_left.checked_sub(made)?;
            at += length;
            let sound = total_length(&source) <= PATCH_SOURCE_BYTES_MAX
                && (1..=made).contains(&length)
                && made <= PATCH_TARGET_BYTES_MAX;
            sound.then_some(Patch { source, target, range: at - length..at })
        };
        let patches = self.patches.iter().map(check).collect::<Option<_>>()?;
        (at == body.end).then_some(patches)
    }
}

/// The start of a delta's file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeltaHead {
    /// For a secret release, what the update needs besides this file: blocks, and ranges of them.
    pub rest: Vec<(u32, Range<u64>)>,
    #[serde(with = "serde_bytes")]
    index: Vec<u8>,
}

impl DeltaHead {
    /// Encrypts the index if there is a secret.
    pub fn new(index: &DeltaIndex, rest: Vec<(u32, Range<u64>)>, secret: Option<&Secret>) -> Self {
        Self {
            rest,
            index: encrypt(secret, Purpose::DeltaIndex, codec::encode(index)).into_owned(),
        }
    }

    /// The longest head of a delta to a release whose manifest has `manifest_length` bytes.
    pub fn length_max(manifest_length: u64) -> u64 {
        2 * manifest_length + (1 << 20)
    }

    /// The bytes that come before the patches.
    pub fn encode(&self) -> Vec<u8> {
        prefixed(&codec::encode(self), &[])
    }

    /// Reads the head, given the file's first [`crate::Header::length_of`] bytes or more.
    pub fn decode(start: &[u8]) -> Option<Self> {
        codec::decode(split_prefixed(start).ok()?.0).ok()
    }

    /// `None` if the secret is not the release's, or the index is malformed.
    pub fn index(&self, secret: Option<&Secret>) -> Option<DeltaIndex> {
        codec::decode(&decrypt(secret, Purpose::DeltaIndex, &self.index)?).ok()
    }
}

/// The list of releases that came before one, latest first, as it is published.
pub mod ancestors {
    use ridgeline_proof::limits::NAME_BYTES_MAX;
    use ridgeline_proof::{Hash, Name, codec};

    use crate::encoding::{prefixed, split_prefixed};
    use crate::limits::CHAIN_LINKS_MAX;

    /// No list is longer.
    pub const BYTES_MAX: u64 = ((CHAIN_LINKS_MAX + 1) * (NAME_BYTES_MAX + 2)) as u64;

    /// Stands for an earlier release that the publisher vouches for as its own, and no thief's.
    pub type Mark = [u8; 16];

    /// Every player of a game with files that are shipped once downloads them: up to 8 KiB.
    const MARKS_MAX: usize = 512;

    /// The mark of the release that is bound with this digest.
    pub fn mark(digest: Hash) -> Mark {
        std::array::from_fn(|at| digest.0[at])
    }

    /// Keeps the first [`CHAIN_LINKS_MAX`].
    pub fn encode(names: &[Name]) -> Vec<u8> {
        prefixed(&codec::encode(&names[..names.len().min(CHAIN_LINKS_MAX)]), &[])
    }

    /// The same, followed by as many of the first `marks` as fit.
    pub fn encode_with_marks(names: &[Name], marks: &[Mark]) -> Vec<u8> {
        let mut bytes = encode(names);
        let room = (BYTES_MAX as usize).saturating_sub(bytes.len()) / size_of::<Mark>();
        bytes.extend(marks.iter().take(room.min(MARKS_MAX)).flatten());
        bytes
    }

    /// The marks that follow a list.
    pub fn marks(bytes: &[u8]) -> &[Mark] {
        split_prefixed(bytes).map_or(&[], |(_, rest)| rest.as_chunks().0)
    }

    /// `None` if the list is malformed or too long.
    pub fn decode(bytes: &[u8]) -> Option<Vec<Name>> {
        let names: Vec<Name> = codec::decode(split_prefixed(bytes).ok()?.0).ok()?;
        (names.len() <= CHAIN_LINKS_MAX).then_some(names)
    }
}
