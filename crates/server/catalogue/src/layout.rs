//! Where entries and nodes are in the files of a catalogue with gaps.
//!
//! The files hold what the tree was built from, in order: each entry outside the gaps, and each of a
//! gap's subtrees. Both are *pieces*. With no gaps, an entry's number is its position.

use std::ops::Range;

use ridgeline_proof::catalogue::compaction::{Gap, subtrees};

/// A gap, and how many entries and pieces come before it.
struct Placed {
    gap: Gap,
    entries: u64,
    pieces: u64,
    /// The pieces up to its end.
    pieces_after: u64,
}

pub(crate) struct Layout(Vec<Placed>);

impl Layout {
    /// The gaps must be in order.
    pub(crate) fn new(gaps: &[Gap]) -> Self {
        let (mut end, mut entries, mut pieces_after) = (0, 0, 0);
        let place = |gap: &Gap| {
            let pieces = pieces_after + (gap.start - end);
            entries += gap.start - end;
            (end, pieces_after) = (gap.end, pieces + subtrees(gap).count() as u64);
            Placed { gap: gap.clone(), entries, pieces, pieces_after }
        };
        Self(gaps.iter().map(place).collect())
    }

    /// The last gap that starts below `position`.
    fn below(&self, position: u64) -> Option<&Placed> {
        self.0[..self.0.partition_point(|it| it.gap.start < position)].last()
    }

    /// The gaps that end past `position`.
    pub(crate) fn gaps_from(&self, position: u64) -> impl Iterator<Item = &Gap> {
        self.0[self.0.partition_point(|it| it.gap.end <= position)..].iter().map(|it| &it.gap)
    }

    /// Whether none of these positions is in a gap.
    pub(crate) fn has(&self, positions: &Range<u64>) -> bool {
        self.gaps_from(positions.start).next().is_none_or(|gap| gap.start >= positions.end)
    }

    /// The stretches of `positions` that are outside the gaps.
    pub(crate) fn stretches(&self, positions: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        stretches(self.gaps_from(positions.start), positions)
    }

    /// The number of entries that are kept below `position`.
    pub(crate) fn entries(&self, position: u64) -> u64 {
        self.below(position).map_or(position, |it| it.entries + position.saturating_sub(it.gap.end))
    }

    /// The number of nodes that are stored for the first `size` positions, which end with a piece.
    /// Each piece is a node, and so is each join of two, of which all but the peaks' have been made.
    pub(crate) fn nodes(&self, size: u64) -> u64 {
        let pieces = match self.below(size) {
            None => size,
            Some(it) if size >= it.gap.end => it.pieces_after + (size - it.gap.end),
            Some(it) => it.pieces + subtrees(&it.gap).take_while(|it| it.1 < size).count() as u64,
        };
        2 * pieces - u64::from(size.count_ones())
    }

    /// The number of a complete node, unless it lies inside a piece. It was written right after the
    /// last piece under it.
    pub(crate) fn node(&self, level: u32, index: u64) -> Option<u64> {
        let end = (index + 1) << level;
        let (piece_level, first) = match self.below(end).filter(|it| end <= it.gap.end) {
            Some(it) => subtrees(&it.gap).find(|(level, first)| first + (1 << level) == end)?,
            None => (0, end - 1),
        };
        Some(self.nodes(first) + u64::from(level.checked_sub(piece_level)?))
    }
}

/// The stretches of `positions` between these gaps, which are in order.
pub(crate) fn stretches<'a>(
    mut gaps: impl Iterator<Item = &'a Gap>,
    mut positions: Range<u64>,
) -> impl Iterator<Item = Range<u64>> {
    let next = move || {
        let (start, end) = (positions.start, positions.end);
        let gap = gaps.next().cloned().unwrap_or(end..end);
        positions.start = gap.end;
        (start < end).then(|| start..gap.start.min(end))
    };
    std::iter::from_fn(next).filter(|stretch| !stretch.is_empty())
}
