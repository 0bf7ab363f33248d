//! Which segments of which files a tree covers.

use std::ops::Range;

use ridgeline_proof::limits::{FILE_BYTES_MAX, SEGMENT_BYTES, TREE_LEAVES_MAX};
use ridgeline_proof::merkle::Tree;
use ridgeline_proof::{
    Binding, FileId, Hash, Invalid, Kind, Label, Name, PayloadHash, SignedRoot, payload_bytes,
    segment_count,
};
use serde::{Deserialize, Serialize};

/// Consecutive segments of one file.
///
/// It spells out all that the file's id commits to, so a root stands for exactly one layout and
/// nobody can store another shape under it first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The file's name.
    pub name: Name,
    /// What its bytes are.
    pub kind: Kind,
    /// Its whole length.
    pub length: u64,
    /// Its digest.
    pub digest: Hash,
    /// The first segment of the run.
    pub first: u32,
    /// The number of segments in the run.
    pub count: u32,
}

impl Run {
    /// Where the run's payloads start in the file.
    pub fn offset(&self) -> u64 {
        u64::from(self.first) * SEGMENT_BYTES as u64
    }

    /// The length of the run's payloads.
    pub fn bytes(&self) -> usize {
        payload_bytes(self.length, self.first, self.count)
    }

    /// Hashes each segment of `payloads`, which must be [`Run::bytes`] long.
    pub fn hash_payloads(&self, mut payloads: &[u8]) -> impl Iterator<Item = PayloadHash> {
        (self.first..self.first + self.count).map(move |index| {
            let payload = payloads.split_off(..payload_bytes(self.length, index, 1));
            PayloadHash::of(self.length, index, payload.expect("the payloads are whole"))
        })
    }

    fn is_in_file(&self) -> bool {
        let end = self.first.checked_add(self.count).filter(|_| self.count > 0);
        self.length <= FILE_BYTES_MAX && end.is_some_and(|end| end <= segment_count(self.length))
    }
}

/// The trees of a well-shaped binding, each with the leaves that its segments take there.
pub fn leaves_of(binding: &Binding) -> impl Iterator<Item = (&SignedRoot, Range<u32>)> {
    let mut first = binding.first_leaf;
    let mut left = binding.segments();
    binding.trees.iter().map(move |tree| {
        let count = left.min(TREE_LEAVES_MAX.saturating_sub(first));
        left -= count;
        let start = std::mem::take(&mut first);
        (tree, start..start + count)
    })
}

/// One leaf's segment.
#[derive(Clone, Copy, Debug)]
pub struct Slot {
    /// The length of its file.
    pub file_length: u64,
    /// Its index in that file.
    pub index: u32,
    /// The length of its payload.
    pub bytes: usize,
}

/// The runs of one tree, in the order of its leaves. All are under one publisher.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Run>")]
pub struct Layout(Vec<Run>);

impl TryFrom<Vec<Run>> for Layout {
    type Error = Invalid;

    fn try_from(runs: Vec<Run>) -> Result<Self, Invalid> {
        let publisher = runs.first().ok_or(Invalid::Malformed)?.name.publisher();
        let leaves: u64 = runs.iter().map(|run| u64::from(run.count)).sum();
        let valid = leaves <= u64::from(TREE_LEAVES_MAX)
            && runs.iter().all(|run| run.is_in_file() && run.name.publisher() == publisher);
        valid.then_some(Self(runs)).ok_or(Invalid::Malformed)
    }
}

impl Layout {
    /// The runs.
    pub fn runs(&self) -> &[Run] {
        &self.0
    }

    /// Whose names the runs have.
    pub fn publisher(&self) -> Label {
        self.0[0].name.publisher()
    }

    /// The number of leaves.
    pub fn leaves(&self) -> usize {
        self.0.iter().map(|run| run.count as usize).sum()
    }

    /// The length of all payloads.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(Run::bytes).sum()
    }

    /// Each run, with its leaves.
    pub fn placed_runs(&self) -> impl Iterator<Item = (&Run, Range<u32>)> {
        self.0.iter().scan(0, |end, run| {
            *end += run.count;
            Some((run, *end - run.count..*end))
        })
    }

    /// Each leaf's segment.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().flat_map(|run| {
            (run.first..run.first + run.count).map(|index| Slot {
                file_length: run.length,
                index,
                bytes: payload_bytes(run.length, index, 1),
            })
        })
    }

    /// Hashes each segment of `payloads`, which must be [`Layout::bytes`] long.
    pub fn hash_payloads(&self, mut payloads: &[u8]) -> Vec<PayloadHash> {
        let mut next = |run: &Run| payloads.split_off(..run.bytes()).expect("they are whole");
        self.0.iter().flat_map(|run| run.hash_payloads(next(run))).collect()
    }

    /// Builds the tree from one hash for each leaf.
    pub fn tree(&self, hashes: &[PayloadHash]) -> Tree {
        let places = self.0.iter().flat_map(|run| {
            let file = FileId::new(&run.name, run.kind, run.length, &run.digest);
            (run.first..run.first + run.count).map(move |index| (file, index))
        });
        Tree::new(places.zip(hashes).map(|((file, index), hash)| file.leaf(index, hash)).collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ridgeline_proof::codec;
    use ridgeline_proof::testing::{TestKey, content, name};

    use super::*;

    fn run(text: &str, length: u64, first: u32, count: u32) -> Run {
        Run { name: name(text), kind: Kind::File, length, digest: Hash::ZERO, first, count }
    }

    #[test]
    fn a_layout_builds_the_tree_that_relays_verify_against() {
        for length in [0, 1, SEGMENT_BYTES, 5 * SEGMENT_BYTES + 7] {
            let bytes = content(1, length);
            let file = TestKey::new("studio", 0).sign_file("/studio/a", &bytes).file;
            let whole = run("/studio/a", file.length, 0, file.segments());
            let layout = Layout::try_from(vec![Run { digest: file.digest, ..whole }]).unwrap();
            assert_eq!(layout.tree(&layout.hash_payloads(&bytes)).root(), file.trees[0].root);
        }
    }

    #[test]
    fn impossible_layouts_do_not_decode() {
        let cases = [
            vec![],
            vec![run("/a/x", 10, 0, 0)],
            vec![run("/a/x", 10, 1, 1)],
            vec![run("/a/x", 10, u32::MAX, 2)],
            vec![run("/a/x", 1 << 30, 0, TREE_LEAVES_MAX + 1)],
            vec![run("/a/x", u64::MAX, 0, 1)],
            vec![run("/a/x", 10, 0, 1), run("/b/x", 10, 0, 1)],
        ];
        for runs in cases {
            assert!(codec::decode::<Layout>(&codec::encode(&runs)).is_err(), "{runs:?}");
        }
    }

    proptest! {
        #[test]
        fn the_slots_of_any_accepted_layout_add_up(
            runs in prop::collection::vec((0..100_000u64, 0..3u32, 0..4u32), 0..3),
        ) {
            let runs: Vec<_> = runs.iter().map(|&(a, b, c)| run("/a/x", a, b, c)).collect();
            if let Ok(layout) = Layout::try_from(runs) {
                let hashes = layout.hash_payloads(&vec![0; layout.bytes()]);
                prop_assert_eq!(hashes.len(), layout.leaves());
                prop_assert_eq!(layout.slots().map(|slot| slot.bytes).sum::<usize>(), layout.bytes());
            }
        }
    }
}
