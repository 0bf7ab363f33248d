//! Decides what an update downloads: which pieces of which deltas and preloads, and which runs for
//! the rest.

use std::collections::HashSet;
use std::ops::Range;
use std::path::{Path, PathBuf};

use ridgeline_proof::{Hash, codec};
use ridgeline_release::limits::CHAIN_LINKS_MAX;
use ridgeline_release::{
    Chunk, ChunkId, Packing, Places, Run, Secret, cost, read_cost, total_length,
};

use crate::base::error::Error;
use crate::base::files::free_space;
use crate::base::limits::CHAIN_WORTH_BYTES_MIN;
use crate::fetch::deltas::{self, Delta};
use crate::fetch::download::{Job, Source};
use crate::fetch::piece::{Leg, Piece};
use crate::fetch::release::Release;
use crate::record::kept::{Base, Kept};
use crate::stage::Gaps;

/// A piece to apply.
pub(crate) struct Application {
    pub piece: Piece,
    pub secret: Option<Secret>,
    /// Where its whole target is kept, if a later delta of the chain needs some of it.
    pub keep: Option<PathBuf>,
}

/// What to download, in this order.
#[derive(Default)]
pub(crate) struct Plan {
    pub pieces: Vec<Source<Application>>,
    pub runs: Vec<Source<Run>>,
    /// The targets that are kept for later deltas, including those that an earlier call left.
    pub kept: Vec<(PathBuf, Vec<Chunk>)>,
    /// Where the install has the chunks that the pieces need.
    pub local: Places,
    /// About how many bytes all that takes.
    pub cost: u64,
}

impl Plan {
    /// The cheapest plan: with no delta, or with those from one of the install's bases. Each takes
    /// what it can from the `lent` pieces. `scratch` is the folder for kept targets.
    pub async fn make(
        release: &Release,
        kept: &Kept,
        lent: &[Leg],
        gaps: &Gaps,
        scratch: &Path,
    ) -> Result<Self, Error> {
        if gaps.first.is_none() {
            return Ok(Self::default());
        }
        let with = |deltas| Self::with_legs(release, lent, deltas, gaps, scratch);
        // It is made again if it wins, so that it is never in memory beside another.
        let without = || match with(Vec::new())? {
            plan if plan.fits(release, gaps, scratch) => Ok(plan),
            _ => Self::with_legs(release, &[], Vec::new(), gaps, scratch),
        };
        if kept.bases().next().is_none() {
            return without();
        }
        let (mut best, mut cost) = (None, without()?.cost);
        for base in kept.bases() {
            let deltas = deltas_from(base, release, cost).await?;
            if !deltas.is_empty()
                && let plan = with(deltas)?
                && plan.cost < cost
                && plan.fits(release, gaps, scratch)
            {
                (cost, best) = (plan.cost, Some(plan));
            }
        }
        best.map_or_else(without, Ok)
    }

    fn with_legs(
        release: &Release,
        lent: &[Leg],
        deltas: Vec<Leg>,
        gaps: &Gaps,
        scratch: &Path,
    ) -> Result<Self, Error> {
        let mut legs: Vec<_> = lent.iter().cloned().chain(deltas).collect();
        let local =
            gaps.local.places_of(legs.iter().flat_map(|leg| &leg.pieces).flat_map(Piece::source));
        drop_impossible(&mut legs, &local);
        let mut is_lent = vec![false; gaps.wanted.capacity()];
        for piece in legs[..lent.len()].iter().flat_map(|leg| &leg.pieces) {
            for number in piece.target().iter().filter_map(|chunk| gaps.wanted.number(chunk)) {
                is_lent[number] = true;
            }
        }
        let (mut plan, mut covered) = (Self::default(), vec![false; gaps.wanted.capacity()]);
        // Going backwards: the chunks that chosen pieces need, and that are not on the disk.
        let mut owed = HashSet::<ChunkId>::new();
        for Leg { origin, length, pieces, secret } in legs.into_iter().rev() {
            let is_held = |range: &Range<u64>| release.fetcher.holds(&origin, range.clone());
            let (mut jobs, mut needs) = (Vec::new(), Vec::new());
            for piece in pieces {
                let (range, target) = (piece.range(), piece.target());
                let numbered = target.iter().filter_map(|it| Some((gaps.wanted.number(it)?, it)));
                let gives: Vec<_> = numbered.filter(|&(number, _)| !covered[number]).collect();
                let is_owed = target.iter().filter(|it| owed.remove(&it.id())).count() > 0;
                let keep = is_owed.then(|| kept_path(scratch, target));
                plan.kept.extend(keep.clone().map(|path| (path, target.to_vec())));
                let made = total_length(target);
                let is_kept = |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() == made);
                let saves = gives.iter().filter(|&&(number, _)| !is_lent[number]);
                let is_worth = (is_held(&range) && !gives.is_empty())
                    || pays(&range, saves.map(|&(_, chunk)| chunk));
                if !is_worth && keep.as_ref().is_none_or(is_kept) {
                    continue;
                }
                for (number, _) in gives {
                    covered[number] = true;
                }
                needs.extend(piece.source().iter().filter(|it| !local.has(it)).map(Chunk::id));
                jobs.push(Job {
                    range,
                    working_bytes: total_length(piece.source()) + 2 * made,
                    purpose: Application { piece, secret: secret.clone(), keep },
                });
            }
            owed.extend(needs);
            let to_fetch = jobs.iter().map(|job| job.range.clone()).filter(|it| !is_held(it));
            plan.cost += read_cost(length, to_fetch);
            if !jobs.is_empty() {
                plan.pieces.push(Source { origin, jobs });
            }
        }
        plan.pieces.reverse();
        plan.local = local;
        plan.finish(release, gaps, covered)
    }

    /// Adds runs for the wanted chunks that are not `covered` by pieces.
    fn finish(mut self, release: &Release, gaps: &Gaps, covered: Vec<bool>) -> Result<Self, Error> {
        let runs = release.route(&gaps.wanted, Packing::Frame, covered);
        self.cost += cost(&runs, &|run| release.is_preloaded(run));
        self.runs = release.sources(runs)?;
        Ok(self)
    }

    /// Whether the disk has room for the kept targets beside the staged files. The releases of a
    /// chain may be a stranger's, so they must also be in proportion to the one that is wanted.
    fn fits(&self, release: &Release, gaps: &Gaps, scratch: &Path) -> bool {
        let whole: u64 = release.manifest().files().map(|(_, content)| content.length()).sum();
        let kept = self.kept_bytes();
        let has_room = || kept + gaps.room <= free_space(scratch);
        kept == 0 || (kept <= whole * CHAIN_LINKS_MAX as u64 && has_room())
    }

    /// The disk space for its kept targets.
    pub fn kept_bytes(&self) -> u64 {
        self.kept.iter().map(|(_, chunks)| total_length(chunks)).sum()
    }

    /// The length of all that it reads, downloaded or preloaded.
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(Source::bytes).chain(self.runs.iter().map(Source::bytes)).sum()
    }
}

/// The deltas that lead from `base` to `release`, if they may save on a plan of `cost` bytes.
async fn deltas_from(base: &Base, release: &Release, cost: u64) -> Result<Vec<Leg>, Error> {
    let (fetcher, secret) = (&release.fetcher, release.given_secret.as_ref());
    if let Some(delta) = release.delta.as_ref().filter(|it| it.is_from(release.name(), &base.name))
    {
        let base = base.manifest();
        let leg = base.and_then(|it| delta.clone().into_leg([it, release.manifest()], secret));
        return Ok(Vec::from_iter(leg));
    }
    let is_preloaded = Delta::is_preloaded(fetcher, release.name(), Some(&base.name));
    if cost == 0 || (cost < CHAIN_WORTH_BYTES_MIN && !is_preloaded) {
        return Ok(Vec::new());
    }
    deltas::chain(fetcher, release.bound.file(), base, secret, cost).await
}

/// Drops each piece with a source chunk that is not on the disk, and that no earlier leg makes.
fn drop_impossible(legs: &mut [Leg], local: &Places) {
    let (mut made, count) = (HashSet::new(), legs.len());
    for (number, leg) in (1..).zip(legs) {
        let is_there = |chunk: &Chunk| local.has(chunk) || made.contains(&chunk.id());
        leg.pieces.retain(|piece| piece.source().iter().all(is_there));
        if number < count {
            made.extend(leg.pieces.iter().flat_map(Piece::target).map(Chunk::id));
        }
    }
}

/// Whether a piece costs less than the chunks that it `saves` would, one by one. An eighth is added
/// to those for the rest of their segments.
fn pays<'a>(piece: &Range<u64>, saves: impl Iterator<Item = &'a Chunk>) -> bool {
    let singly: u64 = saves.map(Chunk::cost).sum();
    piece.end - piece.start < singly + singly / 8
}

fn kept_path(scratch: &Path, target: &[Chunk]) -> PathBuf {
    scratch.join(&Hash::of(&codec::encode(target)).to_string()[..32])
}
