//! Makes the patches from one release to another.
//!
//! Each target gets a quick patch, and the slow methods are tried on a few of its chunks. The [`budget`] then
//! says which patches are worth making again.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rayon::prelude::*;
use ridgeline_release::limits::LOOK_UP_BYTES;
use ridgeline_release::patch::quickly;
use ridgeline_release::{Chunk, DraftError, Patch, PatchEntry, Secret, Selection, total_length};

use crate::blocks::saves;
use crate::budget::{self, Offer};
use crate::diff::{self, Care, Method, Quick};
use crate::disclosure::BaseUse;
use crate::draft::Gauge;
use crate::limits::THOROUGH_BYTES_MAX;
use crate::material::Material;
use crate::pairing::{Changes, Samples, Target};

/// A patch that waits in a file of its own.
pub(crate) struct Made {
    pub entry: PatchEntry,
    /// The numbers of its target's chunks.
    pub target: Vec<u32>,
    pub path: PathBuf,
}

/// A patch, and what is needed to make it again.
struct Attempt {
    target: Target,
    source: Vec<u32>,
    path: PathBuf,
    length: u64,
    offers: Vec<Offer<Method>>,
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
    let bytes: u64 = changes.targets.iter().map(|target| target.bytes).sum();
    let samples = changes.sample(material.downloaded);
    let care = if bytes <= THOROUGH_BYTES_MAX { Care::Thorough } else { Care::Thrifty };
    let patcher = Patcher { changes, samples, material, secret, base_use, scratch, care };

    // Longest first, so that the cores finish together.
    let mut targets = Vec::from_iter(&changes.targets);
    targets.sort_by_key(|target| Reverse(target.bytes));
    let begin = |target: &Target| patcher.begin(target).inspect(|_| gauge.add(target.bytes / 2));
    let begun: Vec<_> = targets.into_iter().par_bridge().map(begin).collect::<Result<_, _>>()?;
    let mut attempts = Vec::from_iter(begun.into_iter().flatten());
    attempts.sort_unstable_by_key(|attempt| attempt.target.numbers[0]);

    let mut offers = Vec::new();
    for (number, attempt) in attempts.iter().enumerate() {
        let numbered =
            |&Offer { subject, gain, cost }| Offer { subject: (number, subject), gain, cost };
        offers.extend(attempt.offers.iter().map(numbered));
    }
    let mut chosen = budget::choose(offers, attempts.iter().map(|attempt| attempt.length).sum());
    chosen.sort_by_key(|offer| Reverse(offer.cost));
    let left = bytes - changes.targets.iter().map(|target| target.bytes / 2).sum::<u64>();
    let share = left / (chosen.len() as u64 + 1);
    let improve = |&Offer { subject: (number, method), .. }: &Offer<(usize, Method)>| {
        let stored = patcher.again(&attempts[number], method)?;
        gauge.add(share);
        Ok(stored.map(|(path, length)| (number, length, path)))
    };
    let better: Vec<_> =
        chosen.iter().par_bridge().map(improve).collect::<Result<_, DraftError>>()?;
    let mut better = Vec::from_iter(better.into_iter().flatten());
    better.sort_unstable();
    for (number, length, path) in better {
        let attempt = &mut attempts[number];
        if length < attempt.length {
            let _ = fs::remove_file(std::mem::replace(&mut attempt.path, path));
            attempt.length = length;
        }
    }
    gauge.add(left - share * chosen.len() as u64);
    Ok(attempts.into_iter().filter_map(Attempt::finish).collect())
}

impl Attempt {
    /// `None` if it is longer than its target, which players refuse.
    fn finish(self) -> Option<Made> {
        let Self { target, source, path, length, .. } = self;
        let entry = PatchEntry {
            source: Selection::of(&source),
            target: Selection::of(&target.numbers),
            length: length as u32,
        };
        (length <= target.bytes).then_some(Made { entry, target: target.numbers, path })
    }
}

struct Patcher<'a> {
    changes: &'a Changes,
    samples: Samples,
    material: &'a Material<'a>,
    secret: Option<&'a Secret>,
    base_use: BaseUse,
    scratch: &'a Path,
    care: Care,
}

impl Patcher<'_> {
    /// The first patch for `target`, or one for its noise and one for the rest.
    fn begin(&self, target: &Target) -> Result<Vec<Attempt>, DraftError> {
        let bytes = self.gather(&target.chunks)?;
        if let Some([(noise, noise_bytes), (rest, rest_bytes)]) =
            target.split_noise(&bytes, &self.samples)
        {
            let (source, source_bytes) = self.source(&noise, &noise_bytes)?;
            if let Some(patch) = diff::of_noise(&source_bytes, &noise_bytes) {
                let noise = self.attempt(noise, source, patch, Vec::new())?;
                return Ok([noise].into_iter().chain(self.first(rest, &rest_bytes)?).collect());
            }
        }
        Ok(Vec::from_iter(self.first(target.clone(), &bytes)?))
    }

    fn first(&self, target: Target, bytes: &[u8]) -> Result<Option<Attempt>, DraftError> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let (mut source, mut source_bytes) = self.source(&target, bytes)?;
        let cost = target.bytes + target.files * LOOK_UP_BYTES;
        let Some(mut quick) = diff::quick(&source_bytes, bytes, cost, self.base_use, self.care)
        else {
            return Ok(None);
        };
        if !quick.uses_source {
            source.clear();
            source_bytes.clear();
        }
        let mut offers = Vec::new();
        if self.care == Care::Thorough {
            for (_, patch) in diff::slow(&source_bytes, bytes, &quick.methods, quick.patch.len()) {
                quick.patch = std::cmp::min_by_key(quick.patch, patch, Vec::len);
            }
        } else if !quick.methods.is_empty() {
            offers = self.offers(&target, bytes, &source, &quick)?;
        }
        self.attempt(target, source, quick.patch, offers).map(Some)
    }

    /// What each slow method would save beyond those before it, to judge by a probe.
    fn offers(
        &self,
        target: &Target,
        bytes: &[u8],
        source: &[u32],
        quick: &Quick,
    ) -> Result<Vec<Offer<Method>>, DraftError> {
        let (probe, probe_bytes) = target.probe(bytes);
        let mut probe_source = Vec::new();
        if quick.uses_source {
            probe_source = self.source(&probe, &probe_bytes)?.1;
        }
        let trial = quickly(&probe_source, &probe_bytes).len();
        let source_length = total_length(&self.changes.old_chunks(source));
        let length = quick.patch.len() as u64;
        let mut offers = Vec::new();
        let mut shortest = length;
        for (subject, patch) in diff::slow(&probe_source, &probe_bytes, &quick.methods, trial) {
            // The quick method misses more in a long source than in the probe's, and the probe's source may
            // lack what the long one has. So either way to scale it can understate the gain.
            let patch = patch.len() as u64;
            let expected = (patch * length / trial as u64).min(patch * target.bytes / probe.bytes);
            if saves(expected, shortest) {
                let cost = subject.cost([source_length, target.bytes, length]);
                offers.push(Offer { subject, gain: shortest - expected, cost });
                shortest = expected;
            }
        }
        Ok(offers)
    }

    /// Makes the patch by a slow method, and gives its file and its length.
    fn again(&self, first: &Attempt, method: Method) -> Result<Option<(PathBuf, u64)>, DraftError> {
        let source = self.gather(&self.changes.old_chunks(&first.source))?;
        let patch = method.patch(&source, &self.gather(&first.target.chunks)?);
        let path = first.path.with_extension(format!("{method:?}"));
        patch.map(|patch| Ok((path.clone(), self.store(&path, patch)?))).transpose()
    }

    fn attempt(
        &self,
        target: Target,
        source: Vec<u32>,
        patch: Vec<u8>,
        offers: Vec<Offer<Method>>,
    ) -> Result<Attempt, DraftError> {
        // No two targets share a chunk.
        let path = self.scratch.join(target.numbers[0].to_string());
        Ok(Attempt { length: self.store(&path, patch)?, target, source, path, offers })
    }

    fn store(&self, path: &Path, patch: Vec<u8>) -> Result<u64, DraftError> {
        let stored = Patch::store(patch, self.secret);
        fs::write(path, &stored).map_err(DraftError::Temporary)?;
        Ok(stored.len() as u64)
    }

    /// The numbers of the old chunks to make `target` from, and their bytes.
    fn source(&self, target: &Target, bytes: &[u8]) -> Result<(Vec<u32>, Vec<u8>), DraftError> {
        let source = self.changes.source(target, bytes, &self.samples, self.material, self.care);
        let source_bytes = self.gather(&self.changes.old_chunks(&source))?;
        Ok((source, source_bytes))
    }

    fn gather(&self, chunks: &[Chunk]) -> Result<Vec<u8>, DraftError> {
        let changed = || io::Error::other("a file of the build changed meanwhile");
        self.material.gather(chunks).ok_or_else(|| DraftError::Read(self.scratch.into(), changed()))
    }
}
