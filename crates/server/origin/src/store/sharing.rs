//! Finds the bytes of a new tree among a publisher's stored trees.
//!
//! An index of every chunk would outgrow memory, and then cost a seek for each 16 KiB. But content
//! repeats in long stretches. So the index lists only a sample of each tree's fingerprints, its
//! *hooks*. A hook leads to a stored tree, whose header then gives all of that tree's fingerprints.

use std::collections::{HashMap, HashSet};
use std::io;

use ridgeline_proof::{GrantedKey, Hash, Label, Name};
use ridgeline_upload::limits::SOURCES_MAX;
use ridgeline_upload::{Fingerprint, Need, Piece, Ranges, RunSketch, Sketch};

use super::Store;
use super::coverage::Extent;
use super::record::{Located, Map};
use crate::limits::{EXTENTS_MAX, HOOK_EVERY, HOOKS_AT_EACH_END, HOOKS_MAX, RUN_HOOK_BYTES_MIN};

/// The fingerprints by which a tree is found. Most are chosen by their value, so that another tree
/// with the same content chooses the same ones. Those at the ends find short overlaps.
pub fn hooks(sketch: &Sketch) -> Vec<Fingerprint> {
    let pieces: Vec<_> = sketch.pieces().filter(|piece| !piece.range.is_empty()).collect();
    let inner = HOOKS_AT_EACH_END..pieces.len().saturating_sub(HOOKS_AT_EACH_END);
    let is_hook = |(at, piece): &(usize, &Piece)| {
        !inner.contains(at)
            || piece.id.0[0].is_multiple_of(HOOK_EVERY)
            || piece.is_run && piece.range.len() >= RUN_HOOK_BYTES_MIN
    };
    let (ids, mut seen) = (pieces.iter().enumerate().filter(is_hook), HashSet::new());
    ids.map(|(_, piece)| piece.id).filter(|id| seen.insert(*id)).take(HOOKS_MAX).collect()
}

/// For whom bytes are looked for. Whoever borrows bytes can read them under the new name, and needs only
/// their hashes to do so. So they come only from files that the borrower may read anyway.
#[derive(Clone, Copy)]
pub enum Borrower<'a> {
    /// An upload with this key, which may use the names that the key may sign.
    Key(&'a GrantedKey),
    /// The origin itself, which may use all of this publisher's names to copy a tree that has a name.
    Origin(&'a Label),
}

impl Borrower<'_> {
    fn publisher(&self) -> &Label {
        match self {
            Self::Key(key) => key.publisher(),
            Self::Origin(publisher) => publisher,
        }
    }

    pub(super) fn may_read(self, name: &Name) -> bool {
        match self {
            Self::Key(key) => key.may_sign(name),
            Self::Origin(publisher) => name.publisher() == *publisher,
        }
    }
}

/// What two pieces must have in common for one to stand for the other. Publishers choose the
/// fingerprints, so nothing else keeps a chunk from passing for a whole run.
type Likeness = (Fingerprint, usize, bool);

fn likeness(piece: &Piece) -> Likeness {
    (piece.id, piece.range.len(), piece.is_run)
}

/// What has been found of one tree.
pub struct Found {
    pieces: Vec<Piece>,
    /// The pieces that have not been found.
    open: HashMap<Likeness, Vec<usize>>,
    /// For each piece, where its bytes are.
    extents: Vec<Vec<Extent>>,
    extent_count: usize,
    /// For each run that was found whole: the source, and the run there.
    runs: Vec<Option<(usize, usize)>>,
    sources: Vec<Located>,
    tried: HashSet<Hash>,
}

impl Found {
    fn new(sketch: &Sketch) -> Self {
        let pieces: Vec<_> = sketch.pieces().filter(|piece| !piece.range.is_empty()).collect();
        let mut open = HashMap::<_, Vec<_>>::new();
        for (at, piece) in pieces.iter().enumerate() {
            open.entry(likeness(piece)).or_default().push(at);
        }
        let (extents, runs) = (vec![Vec::new(); pieces.len()], vec![None; sketch.runs().len()]);
        let (extent_count, sources, tried) = Default::default();
        Self { pieces, open, extents, extent_count, runs, sources, tried }
    }

    fn lacks(&self, at: usize) -> bool {
        self.extents[at].is_empty() && self.runs[self.pieces[at].run].is_none()
    }

    fn take_from(&mut self, source: Located, borrower: Borrower) {
        let before = self.extent_count;
        let lacking = source.lacking_bytes();
        let runs = source.header.layout.runs().iter();
        let is_readable = Vec::from_iter(runs.map(|run| borrower.may_read(&run.name)));
        for theirs in source.header.sketch.pieces() {
            if !is_readable[theirs.run] || lacking.touch(theirs.range.clone()) {
                continue;
            }
            for at in self.open.remove(&likeness(&theirs)).unwrap_or_default() {
                let located = source.map.locate(theirs.range.clone());
                let extents: Vec<_> = located.map(|(_, extent)| extent).collect();
                if !self.lacks(at) || self.extent_count + extents.len() > EXTENTS_MAX {
                    continue;
                }
                self.extent_count += extents.len();
                self.extents[at] = extents;
                if self.pieces[at].is_run {
                    self.runs[self.pieces[at].run] = Some((self.sources.len(), theirs.run));
                }
            }
        }
        if self.extent_count > before {
            self.sources.push(source);
        }
    }

    /// Where the bytes that were found are.
    pub(super) fn map(&self) -> Map {
        let mut map = Vec::new();
        for (piece, extents) in self.pieces.iter().zip(&self.extents) {
            let mut at = piece.range.start;
            for &extent in extents.iter().filter(|_| piece.is_run || self.runs[piece.run].is_none())
            {
                map.push((at, extent));
                at += extent.len;
            }
        }
        Map(map)
    }

    /// The sketch of the stored run in which this run was found whole.
    pub(super) fn sketch_of(&self, run: usize) -> Option<&RunSketch> {
        self.runs[run].map(|(source, run)| &self.sources[source].header.sketch.runs()[run])
    }

    fn need(&self, bytes: u32) -> Need {
        let found: Ranges = self.map().0.iter().map(|(at, extent)| *at..at + extent.len).collect();
        let sources = self.sources.iter().map(|source| source.header.root).collect();
        Need { ranges: found.complement(bytes), sources }
    }
}

impl Store {
    /// Says which bytes of a tree the borrower has to bring. It looks in `sources` first.
    pub fn need(&self, borrower: Borrower, sketch: &Sketch, sources: &[Hash]) -> io::Result<Need> {
        let mut found = self.find_in(borrower, sketch, sources)?;
        let hooks: HashSet<_> = hooks(sketch).into_iter().collect();
        self.follow(borrower, &mut found, |id| hooks.contains(id))?;
        // What lies beside known content is worth a closer look. A tree of all new content is not.
        if !found.sources.is_empty() {
            self.follow(borrower, &mut found, |id| !hooks.contains(id))?;
        }
        Ok(found.need(sketch.bytes()))
    }

    /// Looks for a tree's bytes in these trees only.
    pub(super) fn find_in(
        &self,
        borrower: Borrower,
        sketch: &Sketch,
        sources: &[Hash],
    ) -> io::Result<Found> {
        let mut found = Found::new(sketch);
        sources.iter().try_for_each(|root| self.try_source(borrower, &mut found, root))?;
        Ok(found)
    }

    /// Looks up the chosen pieces that are still lacking, and tries the trees that they lead to.
    fn follow(
        &self,
        borrower: Borrower,
        found: &mut Found,
        is_chosen: impl Fn(&Fingerprint) -> bool,
    ) -> io::Result<()> {
        for at in 0..found.pieces.len() {
            let id = found.pieces[at].id;
            if found.lacks(at)
                && is_chosen(&id)
                && let Some(root) = self.read(|index| index.hooked(borrower.publisher(), id))?
            {
                self.try_source(borrower, found, &root)?;
            }
        }
        Ok(())
    }

    fn try_source(&self, borrower: Borrower, found: &mut Found, root: &Hash) -> io::Result<()> {
        if found.tried.len() < SOURCES_MAX
            && found.tried.insert(*root)
            && let Some(source) = self.describe(root)?
        {
            found.take_from(source, borrower);
        }
        Ok(())
    }
}
