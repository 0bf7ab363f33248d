//! The trees that names need, and of which there is no good copy with all of their leaves.

use std::collections::BTreeMap;

use ridgeline_proof::Hash;

use super::row::TreeRow;
use super::summary::past;

/// What is known of the other origins' copies of a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Peers {
    /// Some peer has not answered, or may be able to give it.
    MayHaveIt,
    /// All have answered, and their good parts do not add up.
    HaveTooLittle,
    /// Each is sure to have nothing of what is lacking.
    HaveNothing,
}

#[derive(Clone, Copy, Debug)]
struct Lack {
    /// So many entries of the catalogue are known not to need the tree.
    since: u64,
    /// Only retired names need what is lacking, and no part of that is here.
    is_only_held: bool,
    /// And no other origin has any of it either.
    is_gone: bool,
    peers: Peers,
}

/// Those trees. One that is gone is still asked for, but no longer counts as lacking: a restore of
/// the registry brings back holds that had ended.
#[derive(Debug, Default)]
pub struct Missing {
    trees: BTreeMap<Hash, Lack>,
    /// How many are lacking, by [`Lack::since`].
    lacking: BTreeMap<u64, usize>,
    gone: usize,
}

impl Missing {
    /// How many repair should ask for.
    pub fn wanted(&self) -> usize {
        self.trees.len()
    }

    /// How many of those are not gone.
    pub fn lacking(&self) -> usize {
        self.trees.len() - self.gone
    }

    /// How many are gone.
    pub fn gone(&self) -> usize {
        self.gone
    }

    /// Whether repair should ask for it.
    pub fn is_wanted(&self, root: &Hash) -> bool {
        self.trees.contains_key(root)
    }

    /// Whether it is wanted, and not gone.
    pub fn is_lacking(&self, root: &Hash) -> bool {
        self.trees.get(root).is_some_and(|lack| !lack.is_gone)
    }

    /// The next wanted trees in order.
    pub fn after(&self, after: Option<Hash>, count: usize) -> Vec<Hash> {
        self.trees.range(past(after)).take(count).map(|(root, _)| *root).collect()
    }

    /// How many of the `indexed` entries, from the first on, lack no tree.
    pub fn whole_entries(&self, indexed: u64) -> u64 {
        self.lacking.first_key_value().map_or(indexed, |(&since, _)| since.min(indexed))
    }

    /// Notes whether every other origin has none of it. Returns whether it is newly gone.
    pub fn note_peers(&mut self, root: Hash, none_has_it: bool) -> bool {
        let Some(before) = self.remove(&root) else { return false };
        let is_gone = none_has_it && before.is_only_held;
        let peers = if none_has_it { Peers::HaveNothing } else { Peers::MayHaveIt };
        self.insert(root, Lack { is_gone, peers, ..before });
        is_gone && !before.is_gone
    }

    /// Notes that every other origin has answered, and that their copies cannot mend it.
    pub fn note_beyond_repair(&mut self, root: Hash) {
        self.trees.entry(root).and_modify(|lack| lack.peers = Peers::HaveTooLittle);
    }

    /// Whether it is lacking, and some peer may yet give it.
    pub fn may_come(&self, root: &Hash) -> bool {
        self.trees.get(root).is_some_and(|lack| lack.peers == Peers::MayHaveIt)
    }

    /// The lacking trees that the first `entries` may need.
    pub fn uncopied(&self, entries: u64) -> impl Iterator<Item = Hash> {
        let is_due = move |lack: &Lack| lack.since < entries && !lack.is_gone;
        self.trees.iter().filter(move |(_, lack)| is_due(lack)).map(|(root, _)| *root)
    }

    /// Follows a change of a row, in an index that had `indexed` entries before it.
    pub(super) fn change(
        &mut self,
        root: Hash,
        (before, after): (Option<&TreeRow>, Option<&TreeRow>),
        indexed: u64,
    ) {
        let known = self.remove(&root);
        let Some(row) = after.filter(|row| row.is_missing()) else { return };
        let since = match known {
            Some(lack) => lack.since,
            // Its copy has been lost, and any entry may be the first that needs it.
            None if before.is_some_and(TreeRow::is_needed) => 0,
            None => indexed,
        };
        let is_only_held = match row.stored {
            Some(_) => row.has(&row.leaves.live),
            None => row.names == 0,
        };
        let is_gone = is_only_held && known.is_some_and(|lack| lack.is_gone);
        let peers = if is_gone { Peers::HaveNothing } else { Peers::MayHaveIt };
        self.insert(root, Lack { since, is_only_held, is_gone, peers });
    }

    fn insert(&mut self, root: Hash, lack: Lack) {
        self.trees.insert(root, lack);
        *if lack.is_gone { &mut self.gone } else { self.lacking.entry(lack.since).or_default() } +=
            1;
    }

    fn remove(&mut self, root: &Hash) -> Option<Lack> {
        let lack = self.trees.remove(root)?;
        if lack.is_gone {
            self.gone -= 1;
        } else if let Some(count @ 2..) = self.lacking.remove(&lack.since) {
            self.lacking.insert(lack.since, count - 1);
        }
        Some(lack)
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::label;

    use super::super::row::Placement;
    use super::*;

    fn row(names: u32, holds: u32, damaged: Option<bool>) -> TreeRow {
        let copy = |damaged| Placement { damaged, ..Placement::sample() };
        TreeRow { names, holds, stored: damaged.map(copy), ..TreeRow::new(label("studio")) }
    }

    #[test]
    fn entries_are_whole_only_below_every_lacking_tree_and_rot_voids_them_all() {
        let ([old, new], mut missing) =
            ([b"old", b"new"].map(|it| Hash::of(it)), Missing::default());
        let (absent, good, rotten) =
            (row(1, 0, None), row(1, 0, Some(false)), row(1, 0, Some(true)));
        missing.change(old, (None, Some(&absent)), 10);
        missing.change(new, (None, Some(&absent)), 20);
        missing.change(old, (Some(&absent), Some(&row(2, 0, None))), 30);
        assert_eq!(missing.whole_entries(40), 10);
        missing.change(old, (Some(&absent), Some(&good)), 40);
        assert_eq!(missing.whole_entries(40), 20);
        missing.change(old, (Some(&good), Some(&rotten)), 40);
        assert_eq!(missing.whole_entries(40), 0);
        missing.change(old, (Some(&rotten), Some(&good)), 40);
        missing.change(new, (Some(&absent), None), 40);
        assert_eq!((missing.whole_entries(40), missing.lacking()), (40, 0));
    }

    #[test]
    fn only_a_held_tree_that_is_nowhere_stops_counting_and_only_while_that_is_so() {
        let (root, mut missing, held) = (Hash::of(b"tree"), Missing::default(), row(0, 1, None));
        for kept in [row(1, 1, None), row(0, 1, Some(true))] {
            missing.change(root, (None, Some(&held)), 0);
            assert!(missing.note_peers(root, true) && !missing.note_peers(root, true));
            assert_eq!((missing.lacking(), missing.wanted(), missing.whole_entries(9)), (0, 1, 9));
            missing.change(root, (Some(&held), Some(&kept)), 9);
            assert!(!missing.note_peers(root, true));
            assert_eq!((missing.lacking(), missing.whole_entries(9)), (1, 0));
        }
        missing.change(root, (None, Some(&held)), 0);
        [true, false].into_iter().for_each(|is_gone| _ = missing.note_peers(root, is_gone));
        assert!(missing.is_lacking(&root));
    }
}
