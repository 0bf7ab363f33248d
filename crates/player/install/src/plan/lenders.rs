//! What the preloads of other releases can lend to this one, as after a late patch.
//!
//! It reads only the disk, so those releases may have been retired or their key revoked. Their
//! manifests say where to look for a chunk and nothing more.

use std::collections::HashSet;
use std::fs;
use std::ops::Range;

use ridgeline_proof::{Hash, Name};
use ridgeline_release::limits::MANIFEST_BYTES_MAX;
use ridgeline_release::{
    DeltaHead, Header, Manifest, Node, Packing, Part, Run, Secret, delta_name, held_runs,
    is_delta_name, total_length,
};

use crate::base::limits::{LENT_MANIFEST_BYTES_MIN, LENT_MANIFEST_FACTOR};
use crate::fetch::fetcher::Origin;
use crate::fetch::piece::{Leg, Piece};
use crate::fetch::wanted::Wanted;
use crate::record::kept::{Base, Kept};
use crate::record::preload::{Blob, Log, Preload};

/// The preloaded pieces of other releases, each after those that make its source.
#[derive(Debug)]
pub(crate) struct Lenders {
    pub legs: Vec<Leg>,
    /// Those that the preloads of other releases hold. Before them is what hotfixes have spared in this
    /// release's own, and after them its deltas from a release that is not installed.
    others: Range<usize>,
    /// Where those of them begin that were downloaded, and not spared.
    downloaded: usize,
}

impl Lenders {
    /// Also gives the last of those releases whose manifest can be read. Blocks.
    pub fn read(
        preload: &Preload,
        kept: &Kept,
        release: &Name,
        secret: Option<&Secret>,
    ) -> (Self, Option<Base>) {
        let mut reader = Reader { preload, kept, secret, legs: Vec::new(), last: None };
        reader.read_spared(&preload.own);
        let first = reader.legs.len();
        for log in &preload.others {
            reader.read_spared(log);
        }
        let downloaded = reader.legs.len();
        for log in &preload.others {
            reader.read(log);
        }
        let others = first..reader.legs.len();
        // After a hotfix, a plan no longer looks for the delta that was preloaded.
        let usual = kept.installed.as_ref().and_then(|it| delta_name(release, Some(&it.name)).ok());
        if usual.is_some_and(|delta| preload.own.part(&delta).is_none()) {
            reader.read_deltas(&preload.own);
        }
        (Self { legs: reader.legs, others, downloaded }, reader.last)
    }

    /// Call it once the preloads of other releases are deleted.
    pub fn forget_others(&mut self) {
        self.legs.drain(std::mem::take(&mut self.others));
        self.downloaded = 0;
    }

    /// Whether at least one in `parts` of their bytes is wanted.
    pub fn lend_one_in(&self, parts: u64, wanted: &Wanted) -> bool {
        let (mut seen, mut all, mut lent) = (HashSet::new(), 0, 0);
        let legs = &self.legs[self.downloaded..self.others.end];
        let chunks = legs.iter().flat_map(|leg| &leg.pieces).flat_map(Piece::target);
        for chunk in chunks.filter(|chunk| seen.insert(chunk.id())) {
            all += u64::from(chunk.length);
            lent += wanted.number(chunk).map_or(0, |_| u64::from(chunk.length));
        }
        lent > 0 && lent * parts >= all
    }
}

struct Reader<'a> {
    preload: &'a Preload,
    kept: &'a Kept,
    secret: Option<&'a Secret>,
    legs: Vec<Leg>,
    last: Option<Base>,
}

impl Reader<'_> {
    fn read_spared(&mut self, log: &Log) {
        for (list, chunks) in log.spared() {
            let range = list.length..list.length + total_length(&chunks);
            let length = range.end;
            let (part, packing) = (Part::Pack, Packing::Plain);
            let run = Run { part, part_length: length, range, packing, chunks, start: (0, 0) };
            let origin = Origin::Preloaded(list.digest);
            self.legs.push(Leg { origin, length, pieces: vec![Piece::Run(run)], secret: None });
        }
    }

    /// Gives the manifest that the last of them makes.
    fn read_deltas(&mut self, log: &Log) -> Option<Vec<u8>> {
        let mut deltas = log.notes(|notes| {
            let deltas = notes.parts.iter().filter(|(name, _)| is_delta_name(name));
            Vec::from_iter(deltas.map(|(_, &place_and_blob)| place_and_blob))
        });
        // A chain is looked up from its end.
        deltas.sort_by_key(|&(place, _)| std::cmp::Reverse(place));
        let mut made = None;
        for (_, delta) in deltas {
            made = self.read_delta(log, delta, made.as_deref()).or(made);
        }
        made
    }

    fn read(&mut self, log: &Log) -> Option<()> {
        let name = log.subject()?.name;
        let made = self.read_deltas(log);
        let encoded = self.preload.manifest_in(log).or(made)?;
        let manifest = Manifest::decode(&encoded).ok()?;
        if !manifest.layout().secret || log.subject()?.secret == self.secret.map(Secret::id) {
            self.read_runs(&[log], &name, &manifest);
            self.last = Some(Base::new(name, encoded));
        }
        Some(())
    }

    /// Adds a delta's preloaded patches, and gives the manifest that it makes. The delta before it
    /// in its chain has made `previous`.
    fn read_delta(&mut self, log: &Log, delta: Blob, previous: Option<&[u8]>) -> Option<Vec<u8>> {
        let Blob { digest, length } = delta;
        let start = self.preload.read_record(digest, 0)?.1;
        let head_length = Header::length_of(&start).ok()? as u64;
        let head = DeltaHead::decode(&self.preload.read_start(digest, head_length)?)?;
        let index = head.index(self.secret).or_else(|| head.index(None))?;

        let last = self.last.as_ref().map(|base| base.kept.encoded());
        let installed = self.kept.installed_manifest();
        let at_hand = [previous, last.as_ref().map(|last| &last[..]), Some(&installed), Some(&[])];
        let on_disk = self.kept.others.iter().filter_map(|path| fs::read(path).ok());
        let noted = log.bases();
        let preloaded =
            noted.iter().filter_map(|(_, blob)| self.preload.read_start(blob.digest, blob.length));
        let at_hand = at_hand.into_iter().flatten().map(<[u8]>::to_vec);
        let mut bases = at_hand.chain(on_disk).chain(preloaded);
        let make = |base: Vec<u8>| {
            let in_proportion =
                base.len() as u64 + LENT_MANIFEST_FACTOR * head_length + LENT_MANIFEST_BYTES_MIN;
            Some((index.manifest(&base, in_proportion.min(MANIFEST_BYTES_MAX))?, base))
        };
        let (made, base) = bases.find_map(make)?;
        drop(bases);
        let is_base =
            |blob: &Blob| blob.length == base.len() as u64 && blob.digest == Hash::of(&base);
        let base_name = noted.into_iter().find(|(_, blob)| is_base(blob));

        if let (Ok(base), Ok(release)) = (Manifest::decode(&base), Manifest::decode(&made)) {
            // What a hotfix has taken from the patches' sources. A later build's preload may have fetched it.
            if let Some((name, _)) = base_name {
                let logs = Vec::from_iter([log].into_iter().chain(self.preload.logs()));
                self.read_runs(&logs, &name, &base);
            }
            let mut patches = index.patches([&base, &release], head_length..length)?;
            patches.retain(|patch| self.preload.holds(digest, patch.range.clone()));
            self.add(delta, patches.into_iter().map(Piece::Patch).collect(), &release);
        }
        Some(made)
    }

    /// The first of `logs` that knows one of the release's names says what it is bound to.
    fn read_runs(&mut self, logs: &[&Log], name: &Name, manifest: &Manifest) {
        let blocks = (0..manifest.layout().blocks.len() as u32).map(Part::Block);
        let noted = |part| {
            let name = manifest.name_of(name, part).ok()?;
            logs.iter().find_map(|log| log.part(&name)).map(|it| it.digest)
        };
        let (blocks, pack) = (Vec::from_iter(blocks.map(noted)), noted(Part::Pack));
        let digest_of = |part| match part {
            Part::Block(number) => blocks[number as usize],
            Part::Pack => pack,
            Part::File(entry) => match &manifest.entries()[entry].node {
                Node::File { content, .. } => Some(content.digest),
                _ => None,
            },
        };
        let is_held = |part, range| digest_of(part).is_some_and(|it| self.preload.holds(it, range));
        let mut runs = held_runs(manifest, &is_held);
        runs.sort_by_key(|run| (run.part, run.range.start));
        for runs in runs.chunk_by(|a, b| a.part == b.part) {
            let digest = digest_of(runs[0].part).expect("the part is held");
            let blob = Blob { digest, length: runs[0].part_length };
            self.add(blob, runs.iter().cloned().map(Piece::Run).collect(), manifest);
        }
    }

    fn add(&mut self, Blob { digest, length }: Blob, pieces: Vec<Piece>, release: &Manifest) {
        let secret = self.secret.filter(|_| release.layout().secret).cloned();
        self.legs.push(Leg { origin: Origin::Preloaded(digest), length, pieces, secret });
    }
}
