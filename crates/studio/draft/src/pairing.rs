//! Groups a release's new chunks into targets, and finds for each the old chunks that resemble it.
//!
//! Resemblance is found from content, by sampling short runs of bytes, so it follows data that has
//! been renamed or moved within a pack. The old file of the same path is a second clue.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

use foldhash::{HashMap, HashSet, HashSetExt};
use rayon::prelude::*;
use ridgeline_proof::{Hash, Label};
use ridgeline_release::limits::{
    CHUNK_BYTES_AVERAGE, CHUNK_BYTES_MAX, PATCH_SOURCE_BYTES_MAX, PATCH_TARGET_BYTES_MAX,
};
use ridgeline_release::{Chunk, ChunkId, Manifest, Parts, Slot, split};

use crate::diff::Care;
use crate::limits::{
    DROPPED_FACTOR, LENT_PERCENT_MIN, NEARBY_SCORE, NOISE_PERCENT_MIN, NOISE_SWITCHES_MAX,
    OWN_PATCH_BYTES, PROBE_ONE_IN, PROBE_RUN_CHUNKS, PROBE_RUNS_MIN, SAMPLE_MATCHES_MAX,
    SAMPLE_SPACING_MIN, SAMPLES_MAX, SHARED_PATCH_BYTES, SHARED_PERCENT_MIN, SOURCE_EXTRA_BYTES,
    SOURCE_FACTOR, SOURCE_PER_SHARED_BYTE,
};
use crate::material::{Material, Spool};
use crate::noise::is_noise;

/// A chunk's number in its manifest's [`Manifest::slots`].
type Number = u32;

/// The chunks that one patch is to make.
#[derive(Clone, Debug, Default)]
pub(crate) struct Target {
    pub numbers: Vec<Number>,
    pub chunks: Vec<Chunk>,
    pub bytes: u64,
    /// How many files they are in.
    pub files: u64,
    /// The old chunks that went from about the same place in the files of the same paths.
    nearby: Vec<Number>,
    /// The optional parts that they are in.
    parts: Vec<Label>,
}

/// What changed between two releases.
pub(crate) struct Changes {
    pub targets: Vec<Target>,
    /// The old release's chunks, each with its entry's number.
    old: Vec<(Chunk, u32)>,
    /// The old chunks that the new release lacks, as far as they are worth downloading.
    gone: Vec<Number>,
    old_parts: Option<Parts>,
}

impl Changes {
    pub fn between(old: &Manifest, new: &Manifest) -> Self {
        let mut gone = Vec::new();
        let mut targets = Vec::new();
        // Short files share a patch only with those of the same parts.
        let mut shared_by_parts = BTreeMap::<Vec<Label>, Target>::new();
        let mut gone_by_path = HashMap::from_iter(lacking(old, new));
        let mut added = lacking(new, old);
        // These are the players' by now, and would spoil each patch that they shared.
        let once = HashSet::from_iter(old.shipped_once().chain(new.shipped_once()));
        gone_by_path.retain(|path, _| !once.contains(path));
        added.retain(|(path, _)| !once.contains(path));
        let added_bytes: u64 = added.iter().map(|(_, slots)| length(slots)).sum();
        for (path, slots) in &added {
            let before = gone_by_path.remove(path).unwrap_or_default();
            let before: Vec<_> = before.iter().map(|(number, _)| *number).collect();
            let bytes = length(slots);
            let parts = new.parts().into_iter().flat_map(|parts| parts.names(slots[0].1.entry));
            let optional_parts = Vec::from_iter(parts.cloned());
            if bytes < OWN_PATCH_BYTES {
                let shared = shared_by_parts.entry(optional_parts.clone()).or_default();
                shared.parts = optional_parts;
                shared.add(slots, &before);
                if shared.bytes >= SHARED_PATCH_BYTES {
                    targets.push(std::mem::take(shared));
                }
            } else {
                let count = bytes.div_ceil(PATCH_TARGET_BYTES_MAX - CHUNK_BYTES_MAX as u64);
                let mut at = 0;
                let mut part_of = |(_, slot): &(Number, Slot)| {
                    at += u64::from(slot.chunk.length);
                    ((at - 1) / bytes.div_ceil(count)) as usize
                };
                let parts: Vec<_> = slots.iter().map(&mut part_of).collect();
                for part in 0..count as usize {
                    let own = parts.partition_point(|&it| it < part)
                        ..parts.partition_point(|&it| it <= part);
                    let mut target = Target { parts: optional_parts.clone(), ..Target::default() };
                    target.add(&slots[own], &before[around(part, count as usize, before.len())]);
                    targets.push(target);
                }
            }
            gone.extend(before);
        }
        targets.extend(shared_by_parts.into_values().filter(|shared| shared.bytes > 0));
        // Short files first: a huge one that was simply deleted must not crowd out renamed ones.
        let mut others: Vec<_> = gone_by_path.into_iter().collect();
        others.sort_by_cached_key(|(path, slots)| (length(slots), *path));
        let mut allowed = added_bytes * DROPPED_FACTOR;
        for (number, slot) in others.into_iter().flat_map(|(_, slots)| slots) {
            let Some(left) = allowed.checked_sub(slot.chunk.length.into()) else { break };
            gone.push(number);
            allowed = left;
        }
        gone.sort_unstable();
        Self {
            targets,
            old: old.slots().map(|it| (it.chunk, it.entry as u32)).collect(),
            gone,
            old_parts: old.parts().cloned(),
        }
    }

    /// The old chunks to download.
    pub fn gone(&self) -> Vec<Chunk> {
        self.old_chunks(&self.gone)
    }

    pub fn old_chunks(&self, numbers: &[Number]) -> Vec<Chunk> {
        numbers.iter().map(|&number| self.old[number as usize].0).collect()
    }

    /// Samples the downloaded chunks.
    pub fn sample(&self, downloaded: &Spool) -> Samples {
        let bytes: u64 = self.gone().iter().map(|chunk| u64::from(chunk.length)).sum();
        let spacing = (bytes / SAMPLES_MAX).max(SAMPLE_SPACING_MIN);
        let of_some = |numbers: &[Number]| {
            let mut found = Vec::new();
            for &number in numbers {
                let bytes = downloaded.read(&self.old[number as usize].0).unwrap_or_default();
                found.extend(samples(&bytes, spacing).map(|sample| (sample, number)));
            }
            found
        };
        let mut sorted: Vec<_> = self.gone.par_chunks(256).flat_map_iter(of_some).collect();
        sorted.par_sort_unstable();
        sorted.dedup();
        Samples::new(sorted, spacing)
    }

    /// The source for `target`, whose bytes are given, in ascending order: the old chunks that share
    /// most samples with it, and then their neighbours, until the source is as long as it may be. With
    /// [`Care::Thrifty`] that goes by how much they share, and is nothing if they share little.
    pub fn source(
        &self,
        target: &Target,
        bytes: &[u8],
        old: &Samples,
        material: &Material,
        care: Care,
    ) -> Vec<Number> {
        let (scores, shared_bytes) = self.scores(target, bytes, old);
        let bytes_max = match care {
            Care::Thorough => target.bytes * SOURCE_FACTOR,
            Care::Thrifty if shared_bytes * 100 < target.bytes * SHARED_PERCENT_MIN => {
                return Vec::new();
            }
            Care::Thrifty => {
                (target.bytes * SOURCE_FACTOR).min(shared_bytes * SOURCE_PER_SHARED_BYTE)
            }
        };
        let mut ranked = Vec::from_iter(scores);
        ranked.sort_unstable_by_key(|&(number, score)| (std::cmp::Reverse(score), number));
        let mut left = (bytes_max + SOURCE_EXTRA_BYTES).min(PATCH_SOURCE_BYTES_MAX);
        let mut queue: std::collections::VecDeque<_> = ranked.into_iter().map(|it| it.0).collect();
        let mut chosen = HashSet::default();
        while let Some(number) = queue.pop_front() {
            let (chunk, entry) = self.old[number as usize];
            if u64::from(chunk.length) <= left && material.has(&chunk) && chosen.insert(number) {
                left -= u64::from(chunk.length);
                let in_file =
                    |it: &Number| self.old.get(*it as usize).is_some_and(|it| it.1 == entry);
                queue.extend([number.wrapping_sub(1), number + 1].into_iter().filter(in_file));
            }
        }
        let mut chosen = Vec::from_iter(chosen);
        chosen.sort_unstable();
        chosen
    }

    /// Whether every install that wants the target has this file of the old release.
    fn comes_with(&self, target: &Target, file: u32) -> bool {
        let Some(old) = &self.old_parts else { return true };
        let brings_it = |part: &Label| old.names(file as usize).any(|name| name == part);
        old.group(file as usize).parts.is_empty()
            || (!target.parts.is_empty() && target.parts.iter().all(brings_it))
    }

    /// How many samples each old chunk shares with the target. A patch is of no use to a player who
    /// has changed any file of its source, so files of other paths count only if they add much. Also gives about
    /// how many of the target's bytes any old chunk has.
    fn scores(&self, target: &Target, bytes: &[u8], old: &Samples) -> (HashMap<Number, u64>, u64) {
        let file_of = |number: Number| self.old[number as usize].1;
        let own: HashSet<_> = target.nearby.iter().copied().map(file_of).collect();
        let mut scores: HashMap<_, _> =
            target.nearby.iter().map(|&it| (it, NEARBY_SCORE)).collect();
        let mut lent = HashMap::<u32, u64>::default();
        let (mut all, mut shared) = (0, 0);
        for sample in samples(bytes, old.spacing) {
            let found = old.chunks_with(sample);
            all += 1;
            shared += u64::from(found.clone().next().is_some());
            if found.clone().nth(SAMPLE_MATCHES_MAX).is_none() {
                let found = found.filter(|&number| self.comes_with(target, file_of(number)));
                let is_own = found.clone().any(|number| own.contains(&file_of(number)));
                for number in found.filter(|&number| own.contains(&file_of(number)) == is_own) {
                    *scores.entry(number).or_default() += 1;
                    *lent.entry(file_of(number)).or_default() += old.spacing;
                }
            }
        }
        let adds_much = |file: u32| {
            let chunks = self.old.partition_point(|it| it.1 <= file)
                - self.old.partition_point(|it| it.1 < file);
            lent[&file] * 100
                >= target.bytes.min((chunks * CHUNK_BYTES_AVERAGE) as u64) * LENT_PERCENT_MIN
        };
        scores.retain(|&number, _| own.contains(&file_of(number)) || adds_much(file_of(number)));
        (scores, (target.bytes * shared).checked_div(all).unwrap_or(target.bytes))
    }
}

impl Target {
    /// If it is of one long file, and mostly noise that is either new or moved as it was, gives that noise
    /// and the rest apart, each with its share of `bytes`.
    pub fn split_noise(&self, bytes: &[u8], old: &Samples) -> Option<[(Self, Vec<u8>); 2]> {
        if self.files > 1 || self.bytes < OWN_PATCH_BYTES {
            return None;
        }
        let empty = || {
            (
                Self {
                    files: 1,
                    nearby: self.nearby.clone(),
                    parts: self.parts.clone(),
                    ..Self::default()
                },
                Vec::new(),
            )
        };
        let mut noise = empty();
        let mut rest = empty();
        for (number, (chunk, bytes)) in self.numbers.iter().zip(split(&self.chunks, bytes)) {
            let is_plain_noise = is_noise(bytes) && old.switches(bytes) <= NOISE_SWITCHES_MAX;
            let (target, share) = if is_plain_noise { &mut noise } else { &mut rest };
            target.push(*number, *chunk);
            share.extend_from_slice(bytes);
        }
        if noise.0.bytes * 100 < self.bytes * NOISE_PERCENT_MIN {
            return None;
        }
        Some([noise, rest])
    }

    /// A few of its chunks, evenly spread, with their share of `bytes`.
    pub fn probe(&self, bytes: &[u8]) -> (Self, Vec<u8>) {
        let runs = self.chunks.len().div_ceil(PROBE_RUN_CHUNKS);
        let every = (runs / PROBE_RUNS_MIN).clamp(1, PROBE_ONE_IN);
        let mut probe = Self { numbers: Vec::new(), chunks: Vec::new(), bytes: 0, ..self.clone() };
        let mut share = Vec::new();
        for (at, (chunk, bytes)) in split(&self.chunks, bytes).enumerate() {
            if at / PROBE_RUN_CHUNKS % every == every / 2 {
                probe.push(self.numbers[at], *chunk);
                share.extend_from_slice(bytes);
            }
        }
        (probe, share)
    }

    fn push(&mut self, number: Number, chunk: Chunk) {
        self.numbers.push(number);
        self.chunks.push(chunk);
        self.bytes += u64::from(chunk.length);
    }

    fn add(&mut self, slots: &[(Number, Slot)], nearby: &[Number]) {
        self.numbers.extend(slots.iter().map(|(number, _)| number));
        self.chunks.extend(slots.iter().map(|(_, slot)| slot.chunk));
        self.bytes += length(slots);
        self.files += 1;
        self.nearby.extend(nearby);
    }
}

/// Samples of old chunks, each with its chunk.
pub(crate) struct Samples {
    sorted: Vec<(u32, Number)>,
    /// For each value of a sample's first bits, where those begin. A search of them all would miss the cache at each step.
    starts: Vec<u32>,
    spacing: u64,
}

impl Samples {
    fn new(sorted: Vec<(u32, Number)>, spacing: u64) -> Self {
        let mut samples = Self { sorted, starts: Vec::new(), spacing };
        for (&(sample, _), at) in samples.sorted.iter().zip(0..) {
            samples.starts.resize(samples.bucket(sample) + 1, at);
        }
        samples
    }

    fn bucket(&self, sample: u32) -> usize {
        ((u64::from(sample) * (self.sorted.len() as u64 / 8)) >> 32) as usize
    }

    fn chunks_with(&self, sample: u32) -> impl Iterator<Item = Number> + Clone {
        let start_of =
            |bucket| self.starts.get(bucket).map_or(self.sorted.len(), |at: &u32| *at as usize);
        let bucket = self.bucket(sample);
        let near = &self.sorted[start_of(bucket)..start_of(bucket + 1)];
        let from = &near[near.partition_point(|it| it.0 < sample)..];
        from.iter().take_while(move |it| it.0 == sample).map(|it| it.1)
    }

    /// How often `bytes` go from what old chunks have to what they lack, or back.
    fn switches(&self, bytes: &[u8]) -> usize {
        let is_old = |sample| self.chunks_with(sample).next().is_some();
        let are_old = Vec::from_iter(samples(bytes, self.spacing).map(is_old));
        are_old.windows(2).filter(|pair| pair[0] != pair[1]).count()
    }
}

/// The chunks of `manifest`, in a set that has room for as many as `other` has if that is more.
pub(crate) fn ids(manifest: &Manifest, other: &Manifest) -> HashSet<ChunkId> {
    let mut ids = HashSet::with_capacity(manifest.chunk_count().max(other.chunk_count()));
    ids.extend(manifest.slots().map(|slot| slot.chunk.id()));
    ids
}

/// For each file of `one`, the chunks that `other` lacks. A chunk is listed where it first comes.
fn lacking<'a>(one: &'a Manifest, other: &Manifest) -> Vec<(&'a str, Vec<(Number, Slot)>)> {
    let mut seen = ids(other, one);
    let slots: Vec<_> =
        (0..).zip(one.slots()).filter(|(_, it)| seen.insert(it.chunk.id())).collect();
    let files = slots.chunk_by(|a, b| a.1.entry == b.1.entry);
    files.map(|slots| (one.entries()[slots[0].1.entry].path.as_str(), slots.to_vec())).collect()
}

fn length(slots: &[(Number, Slot)]) -> u64 {
    slots.iter().map(|(_, slot)| u64::from(slot.chunk.length)).sum()
}

/// Share `part` of `count` equal shares of `length` things, with half a share more on each side.
fn around(part: usize, count: usize, length: usize) -> Range<usize> {
    (2 * part).saturating_sub(1) * length / (2 * count)
        ..(2 * part + 3).min(2 * count) * length / (2 * count)
}

/// The hashes of some runs of 32 bytes, one in `spacing` on average. The hash itself picks them, so
/// equal bytes give equal samples wherever they are.
fn samples(bytes: &[u8], spacing: u64) -> impl Iterator<Item = u32> {
    static RANDOM: LazyLock<[u64; 256]> = LazyLock::new(|| {
        std::array::from_fn(|byte| {
            u64::from_le_bytes(*Hash::of(&[byte as u8]).0.first_chunk().expect("a hash is longer"))
        })
    });
    let (random, threshold, mut hash, mut last) = (&*RANDOM, u64::MAX / spacing, 0_u64, 0);
    bytes.iter().filter_map(move |&byte| {
        hash = (hash << 2).wrapping_add(random[usize::from(byte)]);
        (hash < threshold && std::mem::replace(&mut last, hash) != hash)
            .then_some((hash >> 24) as u32 ^ hash as u32)
    })
}
