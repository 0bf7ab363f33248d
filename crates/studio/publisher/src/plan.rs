//! The first pass: hashes the sources into signed trees and bindings.
//!
//! Every leaf commits to its file's digest, so no tree can be sent before its files have been read
//! once. The same items always give the same trees, which is what lets an upload resume.

use std::collections::HashSet;
use std::io::{Read, Seek, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rayon::prelude::*;
use ridgeline_proof::limits::{SEGMENT_BYTES, TREE_LEAVES_MAX};
use ridgeline_proof::{
    Binding, Digester, Hash, KeyId, Kind, Label, Name, PayloadHash, SecretKey, SignedRoot,
    payload_bytes, segment_count,
};
use ridgeline_release::is_short_cut;
use ridgeline_upload::limits::PIECE_BYTES;
use ridgeline_upload::{Layout, Refused, Run, Sketch};
use tempfile::SpooledTempFile;

use crate::derivations::Derivations;
use crate::item::Source;
use crate::limits::{HASH_WINDOW_TREES, SHARED_SEGMENTS_MAX};
use crate::{Error, Fault, Progress, Stage};

const WINDOW_SEGMENTS: u32 = HASH_WINDOW_TREES * TREE_LEAVES_MAX;

/// A tree, and where its payloads are.
pub(crate) struct PlannedTree {
    pub(crate) root: Hash,
    pub(crate) layout: Layout,
    /// One for each run of the layout.
    pub(crate) sources: Vec<Arc<Source>>,
    /// Its runs get their chunks only if an origin does not know them whole.
    pub(crate) sketch: Mutex<Sketch>,
}

impl PlannedTree {
    /// The stored tree that has all of its bytes, if it is part of a copy.
    pub(crate) fn original(&self) -> Option<Hash> {
        let original = self.sources[0].original()?;
        let leaf = original.first_leaf + self.layout.runs()[0].first;
        Some(original.trees.get((leaf / TREE_LEAVES_MAX) as usize)?.root)
    }
}

/// What to upload and commit.
#[derive(Default)]
pub(crate) struct Plan {
    /// In the order of their commit.
    pub(crate) bindings: Vec<Binding>,
    pub(crate) trees: Vec<PlannedTree>,
    /// The names that are live already, and that a release among `bindings` may need.
    pub(crate) standing: Vec<Name>,
    /// Whether some names will get their old trees back, so that none may have ours.
    pub(crate) has_spare_trees: bool,
    /// The origin group that has the trees which it signs again, mends or copies.
    pub(crate) group: Option<Label>,
    /// How origins can make some of the trees themselves.
    pub(crate) derivations: Derivations,
    /// Held while runs are cut into chunks.
    pub(crate) cutting: Mutex<()>,
}

impl Plan {
    /// Whether it only signs stored trees again.
    pub(crate) fn signs_again(&self) -> bool {
        self.trees.is_empty()
    }

    pub(crate) fn new(bindings: Vec<Binding>, trees: Vec<PlannedTree>) -> Self {
        Self { bindings, trees, ..Self::default() }
    }

    /// Whether it has a release's manifest.
    pub(crate) fn has_release(&self) -> bool {
        self.bindings.iter().any(|binding| binding.kind == Kind::Release)
    }

    /// Whether an upload has failed since an origin keeps losing trees that it was sent. It does so once
    /// the upload is aborted, so only a new one helps.
    pub(crate) fn has_lost_trees(&self, error: &Error) -> bool {
        let Error::NoMajority { faults, .. } = error else { return false };
        faults.iter().any(|(_, fault)| self.is_lost_tree(fault))
    }

    /// Whether an origin lacks a tree that it was sent. A copy has no bytes to send.
    pub(crate) fn is_lost_tree(&self, fault: &Fault) -> bool {
        let Fault::Refused(Refused::Lacking(root)) = fault else { return false };
        self.trees.iter().any(|tree| tree.root == *root && tree.original().is_none())
    }

    /// The length of all payloads.
    pub(crate) fn bytes(&self) -> u64 {
        self.trees.iter().map(|tree| tree.layout.bytes() as u64).sum()
    }
}

/// The roots of the trees that any of `bindings` lists.
pub(crate) fn roots_of(bindings: &[Binding]) -> HashSet<Hash> {
    bindings.iter().flat_map(|binding| &binding.trees).map(|tree| tree.root).collect()
}

/// Whether small files share trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Packing {
    /// They do, but for a release's short cuts. Their base may be out of reach later, and a tree can be
    /// mended only whole.
    Shared,
    /// All do, as in a tree that is made again.
    Together,
    Separate,
}

/// Hashes and signs on all cores. The bindings are in the order of `sources`. Blocks.
pub(crate) fn build(
    sources: &[Arc<Source>],
    key: &SecretKey,
    packing: Packing,
    report: &(dyn Fn(Progress) + Sync),
) -> Result<Plan, Error> {
    let total = sources.iter().map(|source| source.length).sum();
    let planner = Planner { key, key_id: key.public().id(), hashed: 0.into(), total, report };
    let groups = group(sources, packing);
    let parts = groups.par_iter().map(|group| match group[..] {
        [only] if !is_small(&sources[only]) => planner.own_trees(&sources[only]),
        _ => planner.shared_tree(group.iter().map(|&index| sources[index].clone()).collect()),
    });
    let (mut placed, mut trees) = (Vec::with_capacity(sources.len()), Vec::new());
    for (part, group) in parts.collect::<Result<Vec<_>, _>>()?.into_iter().zip(groups) {
        placed.extend(group.into_iter().zip(part.bindings));
        trees.extend(part.trees);
    }
    placed.sort_unstable_by_key(|(index, _)| *index);
    Ok(Plan::new(placed.into_iter().map(|(_, binding)| binding).collect(), trees))
}

fn is_small(source: &Source) -> bool {
    segment_count(source.length) <= SHARED_SEGMENTS_MAX && source.original().is_none()
}

/// Each group, of places in `sources`, is one large file, one copy, or the small files of one tree.
fn group(sources: &[Arc<Source>], packing: Packing) -> Vec<Vec<usize>> {
    let (mut groups, mut open, mut leaves) = (Vec::new(), Vec::new(), 0);
    let releases = Vec::from_iter(sources.iter().filter(|it| it.item.kind == Kind::Release));
    for (index, source) in sources.iter().enumerate() {
        let may_share = match packing {
            Packing::Shared => {
                !releases.iter().any(|it| is_short_cut(&it.item.name, &source.item.name))
            }
            Packing::Together => true,
            Packing::Separate => false,
        };
        if !may_share || !is_small(source) {
            groups.push(vec![index]);
            continue;
        }
        if leaves + segment_count(source.length) > TREE_LEAVES_MAX {
            groups.push(std::mem::take(&mut open));
            leaves = 0;
        }
        leaves += segment_count(source.length);
        open.push(index);
    }
    groups.extend(Some(open).filter(|open| !open.is_empty()));
    groups
}

struct Planner<'a> {
    key: &'a SecretKey,
    key_id: KeyId,
    hashed: AtomicU64,
    total: u64,
    report: &'a (dyn Fn(Progress) + Sync),
}

impl Planner<'_> {
    fn shared_tree(&self, sources: Vec<Arc<Source>>) -> Result<Plan, Error> {
        let (mut runs, mut hashes) = (Vec::new(), Vec::new());
        for source in &sources {
            let count = segment_count(source.length);
            let mut digester = Digester::default();
            for hash in self.hash_segments(source, 0, count)? {
                digester.push(hash);
                hashes.push(hash);
            }
            runs.push(whole_run(source, digester)?);
        }
        let (tree, signed) = self.sign(runs, &hashes, sources);
        let bindings = tree.layout.runs().iter().scan(0, |next_leaf, run| {
            *next_leaf += run.count;
            Some(self.bind(run, *next_leaf - run.count, vec![signed]))
        });
        Ok(Plan::new(bindings.collect(), vec![tree]))
    }

    fn own_trees(&self, source: &Arc<Source>) -> Result<Plan, Error> {
        let mut spool = SpooledTempFile::new(size_of::<PayloadHash>() * WINDOW_SEGMENTS as usize);
        let whole = self.hash_into(source, &mut spool)?;
        spool.rewind().map_err(Error::Spill)?;
        let mut signed_trees = Vec::new();
        for (start, count) in spans(0, whole.count, WINDOW_SEGMENTS) {
            let mut hashes = vec![[0; 32]; count as usize];
            spool.read_exact(hashes.as_flattened_mut()).map_err(Error::Spill)?;
            let trees = spans(start, count, TREE_LEAVES_MAX).into_par_iter();
            let trees = trees.zip(hashes.par_chunks(TREE_LEAVES_MAX as usize));
            signed_trees.par_extend(trees.map(|((first, count), hashes)| {
                let hashes: Vec<_> = hashes.iter().copied().map(PayloadHash).collect();
                self.sign(
                    vec![Run { first, count, ..whole.clone() }],
                    &hashes,
                    vec![source.clone()],
                )
            }));
        }
        let (trees, signed) = signed_trees.into_iter().unzip();
        Ok(Plan::new(vec![self.bind(&whole, 0, signed)], trees))
    }

    /// Writes out every payload hash of a file, and gives the run that covers it.
    fn hash_into(&self, source: &Source, spool: &mut impl Write) -> Result<Run, Error> {
        let mut digester = Digester::default();
        for (start, count) in spans(0, segment_count(source.length), WINDOW_SEGMENTS) {
            let trees = spans(start, count, TREE_LEAVES_MAX).into_par_iter();
            let trees = trees.map(|(first, count)| self.hash_segments(source, first, count));
            for hashes in trees.collect::<Result<Vec<_>, _>>()? {
                hashes.iter().for_each(|hash| digester.push(*hash));
                let bytes: Vec<_> = hashes.iter().map(|hash| hash.0).collect();
                spool.write_all(bytes.as_flattened()).map_err(Error::Spill)?;
            }
        }
        whole_run(source, digester)
    }

    fn hash_segments(
        &self,
        source: &Source,
        first: u32,
        count: u32,
    ) -> Result<Vec<PayloadHash>, Error> {
        let bytes = payload_bytes(source.length, first, count);
        if let Some(known) = source.hashes.get() {
            self.count_hashed(bytes);
            return Ok(known[first as usize..][..count as usize].to_vec());
        }
        let mut reader = source.read_from(u64::from(first) * SEGMENT_BYTES as u64)?;
        let mut piece = vec![0; PIECE_BYTES.min(bytes)];
        let mut hashes = Vec::with_capacity(count as usize);
        for at in (0..bytes).step_by(PIECE_BYTES) {
            piece.truncate(bytes - at);
            reader.fill(&mut piece)?;
            let payloads = piece.chunks(SEGMENT_BYTES).zip(first + hashes.len() as u32..);
            hashes.extend(payloads.map(|(bytes, at)| PayloadHash::of(source.length, at, bytes)));
        }
        if source.length == 0 {
            hashes.push(PayloadHash::of(0, 0, &[]));
        }
        self.count_hashed(bytes);
        Ok(hashes)
    }

    fn count_hashed(&self, bytes: usize) {
        let done = self.hashed.fetch_add(bytes as u64, Ordering::Relaxed) + bytes as u64;
        (self.report)(Progress { stage: Stage::Hashing, done, total: self.total });
    }

    fn sign(
        &self,
        runs: Vec<Run>,
        hashes: &[PayloadHash],
        sources: Vec<Arc<Source>>,
    ) -> (PlannedTree, SignedRoot) {
        let layout = Layout::try_from(runs).expect("one publisher's runs, grouped to fit");
        let signed = SignedRoot::sign_tree(self.key, &layout.tree(hashes));
        let sketch = Mutex::new(Sketch::new(&layout, hashes));
        (PlannedTree { root: signed.root, layout, sources, sketch }, signed)
    }

    fn bind(&self, run: &Run, first_leaf: u32, trees: Vec<SignedRoot>) -> Binding {
        let Run { name, kind, length, digest, .. } = run.clone();
        Binding { name, kind, length, digest, key: self.key_id, first_leaf, trees }
    }
}

fn whole_run(source: &Source, digester: Digester) -> Result<Run, Error> {
    let (digest, length) = (digester.finish(), source.length);
    source.check_digest(digest)?;
    let (name, kind) = (source.item.name.clone(), source.item.kind);
    Ok(Run { name, kind, length, digest, first: 0, count: segment_count(length) })
}

/// Cuts `count` segments from `start` on into spans of at most `step`: each one's start and count.
fn spans(start: u32, count: u32, step: u32) -> Vec<(u32, u32)> {
    (0..count).step_by(step as usize).map(|at| (start + at, step.min(count - at))).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ridgeline_proof::testing::{TestKey, content, label, name};
    use ridgeline_upload::limits::TREE_BYTES_MAX;

    use super::*;
    use crate::Item;

    fn plan(items: impl IntoIterator<Item = Item>, packing: Packing) -> Result<Plan, Error> {
        let sources: Vec<_> = items.into_iter().map(|it| Source::new(it).unwrap().into()).collect();
        build(&sources, &TestKey::new("studio", 0).secret, packing, &|_| {})
    }

    #[test]
    fn only_the_loss_of_a_tree_that_was_sent_calls_for_a_new_upload() {
        let plan = plan([Item::bytes(name("/studio/a"), "a")], Packing::Shared).unwrap();
        let cases = [
            (Refused::Lacking(plan.trees[0].root), true),
            (Refused::Lacking(Hash::of(b"a tree that is only signed again")), false),
            (Refused::Unavailable, false),
        ];
        for (refused, expected) in cases {
            let faults = vec![(label("origin-0"), refused.into())];
            let error = Error::NoMajority { needed: 1, origins: 1, faults };
            assert_eq!(plan.has_lost_trees(&error), expected, "{error}");
        }
    }

    #[test]
    fn a_file_gets_the_binding_that_the_reference_signer_gives() {
        for length in [0, 1, SEGMENT_BYTES, PIECE_BYTES + 1, TREE_BYTES_MAX, 2 * TREE_BYTES_MAX + 7]
        {
            let bytes = content(1, length);
            let expected = TestKey::new("studio", 0).sign_file("/studio/a", &bytes).file;
            let plan = plan([Item::bytes(name("/studio/a"), bytes)], Packing::Shared).unwrap();
            assert_eq!(plan.bindings, [Binding::clone(&expected)], "{length} bytes");
        }
    }

    #[test]
    fn a_file_whose_hashes_spill_to_disk_gets_its_true_digest_and_roots() {
        let length = (HASH_WINDOW_TREES as usize + 1) * TREE_BYTES_MAX + 5;
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(length as u64).unwrap();
        let plan = plan([Item::path(name("/studio/a"), file.path())], Packing::Shared).unwrap();
        // Untouched zero pages take no memory.
        let zeros = vec![0; length];
        assert_eq!(plan.bindings[0].digest, Hash::of(&zeros));
        for PlannedTree { root, layout, .. } in &plan.trees[HASH_WINDOW_TREES as usize - 1..] {
            assert_eq!(layout.tree(&layout.hash_payloads(&zeros[..layout.bytes()])).root(), *root);
        }
    }

    #[test]
    fn a_delta_has_its_own_tree_unless_an_older_tree_is_made_again() {
        let items = || {
            let file = |path| Item::bytes(name(&format!("/studio/2{path}")), "x");
            [file("/game"), file("/.ridgeline/delta-1"), file("").of_kind(Kind::Release)]
        };
        let trees = |packing| plan(items(), packing).unwrap().trees.len();
        assert_eq!([Packing::Shared, Packing::Together].map(trees), [2, 1]);
    }

    #[test]
    fn bytes_without_the_expected_digest_are_refused() {
        let item = Item::bytes(name("/studio/a"), "new").expecting(Hash::of(b"old"));
        assert!(matches!(plan([item], Packing::Shared), Err(Error::Changed(_))));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]
        #[test]
        fn packed_files_keep_their_order_and_sit_where_their_bindings_say(
            lengths in prop::collection::vec(prop_oneof![0..40_000usize, 3_000_000..5_000_000usize], 1..16),
        ) {
            let names: Vec<_> = (0..lengths.len()).map(|n| name(&format!("/studio/{n}"))).collect();
            let items = names.iter().zip(&lengths).map(|(name, &n)| Item::bytes(name.clone(), vec![7; n]));
            let plan = plan(items, Packing::Shared).unwrap();
            prop_assert_eq!(plan.bytes(), lengths.iter().sum::<usize>() as u64);
            for (binding, name) in plan.bindings.iter().zip(&names) {
                prop_assert_eq!((&binding.name, binding.check_shape()), (name, Ok(())));
                let tree = plan.trees.iter().find(|tree| tree.root == binding.trees[0].root).unwrap();
                let before = tree.layout.runs().iter().take_while(|run| run.name != *name);
                prop_assert_eq!(before.map(|run| run.count).sum::<u32>(), binding.first_leaf);
            }
        }
    }
}
