//! Merkle trees. Segment trees, tables, nonce trees and the catalogue all have this one shape:
//! nodes pair up from the left, and an odd one out moves up a level unchanged.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::hash::Domain;
use crate::{Hash, Invalid};

const INNER: Domain = Domain::new("ridgeline/1 inner node");

/// The hash of an inner node.
pub fn parent(left: &Hash, right: &Hash) -> Hash {
    INNER.hash([left.0, right.0].as_flattened())
}

/// The side that a sibling is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    /// The sibling covers earlier leaves.
    Left,
    /// The sibling covers later leaves.
    Right,
}

impl Side {
    /// The parent of `node` and a sibling on this side.
    pub fn join(self, node: &Hash, sibling: &Hash) -> Hash {
        match self {
            Self::Left => parent(sibling, node),
            Self::Right => parent(node, sibling),
        }
    }
}

/// Where one hash of a path sits. Leaves are level 0.
#[derive(Clone, Copy, Debug)]
pub struct Sibling {
    /// Its height.
    pub level: u32,
    /// Its place in that level.
    pub index: u64,
    /// Its side.
    pub side: Side,
}

/// The siblings of leaf `index` in a tree of `size` leaves, from the bottom up.
pub fn siblings(index: u64, size: u64) -> impl Iterator<Item = Sibling> {
    let last = size.saturating_sub(1);
    (0..u64::BITS - last.leading_zeros()).filter_map(move |level| {
        let index = (index >> level) ^ 1;
        let side = if index & 1 == 0 { Side::Left } else { Side::Right };
        (index <= last >> level).then_some(Sibling { level, index, side })
    })
}

/// Checks that `leaf` is leaf `index` of the `size` leaves under `root`.
pub fn check_path(
    leaf: Hash,
    index: u64,
    size: u64,
    path: impl IntoIterator<Item = Hash>,
    root: &Hash,
) -> Result<(), Invalid> {
    let mut path = path.into_iter();
    let top =
        siblings(index, size).try_fold(leaf, |node, at| Some(at.side.join(&node, &path.next()?)));
    let valid = index < size && path.next().is_none() && top == Some(*root);
    valid.then_some(()).ok_or(Invalid::BadPath)
}

/// How many hashes [`Tree::range_path`] lists for these of `size` leaves.
pub fn range_path_length(mut leaves: Range<u32>, mut size: u32) -> usize {
    let mut length = 0;
    while size > 1 {
        length += usize::from(leaves.start % 2 == 1);
        length += usize::from(leaves.end % 2 == 1 && leaves.end < size);
        (leaves, size) = (leaves.start / 2..leaves.end.div_ceil(2), size.div_ceil(2));
    }
    length
}

/// The root of a tree of `size` leaves in which `nodes` are the leaves from `first` on, given the
/// hashes that [`Tree::range_path`] lists. `None` if the leaves do not fit or `path` runs out.
pub fn range_root(
    mut nodes: Vec<Hash>,
    mut first: u32,
    mut size: u32,
    path: &mut impl Iterator<Item = Hash>,
) -> Option<Hash> {
    if nodes.is_empty() || nodes.len() > size.checked_sub(first)? as usize {
        return None;
    }
    while size > 1 {
        let end = first + nodes.len() as u32;
        if first % 2 == 1 {
            nodes.insert(0, path.next()?);
        }
        if end % 2 == 1 && end < size {
            nodes.push(path.next()?);
        }
        let above = nodes.len().div_ceil(2);
        for at in 0..above {
            nodes[at] = join(nodes[2 * at..].iter().take(2));
        }
        nodes.truncate(above);
        (first, size) = (first / 2, size.div_ceil(2));
    }
    nodes.pop()
}

/// The node above a pair, or above an odd one out.
fn join<'a>(mut below: impl Iterator<Item = &'a Hash>) -> Hash {
    let left = below.next().expect("one or two nodes");
    below.next().map_or(*left, |right| parent(left, right))
}

/// A whole tree in memory.
#[derive(Clone, Debug)]
pub struct Tree {
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    /// Builds the tree over `leaves`.
    pub fn new(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves];
        while let Some(below) = levels.last().filter(|level| level.len() > 1) {
            levels.push(below.chunks(2).map(|pair| join(pair.iter())).collect());
        }
        Self { levels }
    }

    /// The root, or [`Hash::ZERO`] with no leaves.
    pub fn root(&self) -> Hash {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(Hash::ZERO)
    }

    /// The leaves, in order.
    pub fn leaves(&self) -> &[Hash] {
        &self.levels[0]
    }

    /// The path of leaf `index`, which must exist, with each hash's side.
    pub fn sided_path(&self, index: usize) -> impl Iterator<Item = (Side, Hash)> {
        siblings(index as u64, self.leaves().len() as u64)
            .map(|at| (at.side, self.levels[at.level as usize][at.index as usize]))
    }

    /// The path of leaf `index`, which must exist.
    pub fn path(&self, index: usize) -> impl Iterator<Item = Hash> {
        self.sided_path(index).map(|(_, hash)| hash)
    }

    /// The path that these leaves share: from the bottom up, the node on their left and the node on
    /// their right, wherever one is needed. The leaves must exist.
    pub fn range_path(&self, mut leaves: Range<usize>) -> Vec<Hash> {
        let mut path = Vec::new();
        for level in &self.levels {
            if leaves.start % 2 == 1 {
                path.push(level[leaves.start - 1]);
            }
            path.extend(level.get(leaves.end).filter(|_| leaves.end % 2 == 1));
            leaves = leaves.start / 2..leaves.end.div_ceil(2);
        }
        path
    }
}

/// The right edge of a growing tree: enough to append leaves and to know the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    size: u64,
    /// The roots of the complete subtrees, largest first: one for each set bit of `size`.
    peaks: Vec<Hash>,
}

impl Frontier {
    /// The frontier of the first `size` leaves of a stored tree. `complete(level, index)` reads a
    /// node whose leaves all exist.
    pub fn load<E>(
        size: u64,
        complete: impl FnMut(u32, u64) -> Result<Hash, E>,
    ) -> Result<Self, E> {
        Ok(Self { size, peaks: peaks_below(u64::BITS, size, complete)? })
    }

    /// The number of leaves.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The root, or [`Hash::ZERO`] with no leaves.
    pub fn root(&self) -> Hash {
        fold(&self.peaks)
    }

    /// The node at this place, if it is one of the peaks.
    pub fn peak(&self, level: u32, index: u64) -> Option<Hash> {
        let complete = self.size.checked_shr(level)?;
        let is_peak = complete % 2 == 1 && index == complete - 1;
        is_peak.then(|| self.peaks[index.count_ones() as usize])
    }

    /// Appends a leaf. `completed(level, hash)` hears of it and of each node that it completes.
    pub fn push(&mut self, leaf: Hash, completed: impl FnMut(u32, &Hash)) {
        self.push_subtree(0, leaf, completed);
    }

    /// The same for the root of a complete subtree, whose number of leaves divides the size.
    pub fn push_subtree(&mut self, height: u32, root: Hash, mut completed: impl FnMut(u32, &Hash)) {
        let mut node = root;
        completed(height, &node);
        for level in height + 1..=height + (self.size >> height).trailing_ones() {
            node = parent(&self.peaks.pop().expect("a peak for each set bit"), &node);
            completed(level, &node);
        }
        self.peaks.push(node);
        self.size += 1 << height;
    }

    /// Checks that these leaves and then `next` begin the tree of `size` leaves under `root`,
    /// given the path of `next` in that tree. Its left siblings must be this frontier's peaks.
    pub fn check_next(
        &self,
        next: Hash,
        size: u64,
        path: &[Hash],
        root: &Hash,
    ) -> Result<(), Invalid> {
        check_path(next, self.size, size, path.iter().copied(), root)?;
        let left = siblings(self.size, size).zip(path).filter(|(at, _)| at.side == Side::Left);
        left.map(|(_, hash)| hash).eq(self.peaks.iter().rev()).then_some(()).ok_or(Invalid::BadPath)
    }
}

/// The path of leaf `index` among the first `size` leaves of a stored tree, which may have grown
/// since. `complete` is as in [`Frontier::load`].
pub fn stored_path<E>(
    index: u64,
    size: u64,
    mut complete: impl FnMut(u32, u64) -> Result<Hash, E>,
) -> Result<Vec<Hash>, E> {
    siblings(index, size)
        .map(|at| {
            if at.index < size >> at.level {
                complete(at.level, at.index)
            } else {
                peaks_below(at.level, size, &mut complete).map(|peaks| fold(&peaks))
            }
        })
        .collect()
}

fn peaks_below<E>(
    level: u32,
    size: u64,
    mut complete: impl FnMut(u32, u64) -> Result<Hash, E>,
) -> Result<Vec<Hash>, E> {
    let levels = (0..level).rev().filter(|level| (size >> level) & 1 == 1);
    levels.map(|level| complete(level, (size >> level) - 1)).collect()
}

fn fold(peaks: &[Hash]) -> Hash {
    peaks.iter().rev().copied().reduce(|right, left| parent(&left, &right)).unwrap_or(Hash::ZERO)
}
