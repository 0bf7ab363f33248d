//! Parts of a tree's payloads.

use std::ops::Range;

use ridgeline_proof::Invalid;
use serde::{Deserialize, Serialize};

/// Ranges of bytes, or of leaves, in rising order. None is empty, and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Range<u32>>")]
pub struct Ranges(Vec<Range<u32>>);

impl TryFrom<Vec<Range<u32>>> for Ranges {
    type Error = Invalid;

    fn try_from(ranges: Vec<Range<u32>>) -> Result<Self, Invalid> {
        let valid = ranges.iter().all(|range| !range.is_empty())
            && ranges.is_sorted_by(|first, next| first.end < next.start);
        valid.then_some(Self(ranges)).ok_or(Invalid::Malformed)
    }
}

/// Takes ranges in the order of their starts, and joins those that touch.
impl FromIterator<Range<u32>> for Ranges {
    fn from_iter<I: IntoIterator<Item = Range<u32>>>(ranges: I) -> Self {
        let mut joined: Vec<Range<u32>> = Vec::new();
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            match joined.last_mut() {
                Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
                _ => joined.push(range),
            }
        }
        Self(joined)
    }
}

impl From<Range<u32>> for Ranges {
    fn from(range: Range<u32>) -> Self {
        std::iter::once(range).collect()
    }
}

impl Ranges {
    /// All of the first `bytes`.
    pub fn whole(bytes: u32) -> Self {
        Self::from(0..bytes)
    }

    /// The ranges.
    pub fn iter(&self) -> impl Iterator<Item = Range<u32>> {
        self.0.iter().cloned()
    }

    /// Their total length.
    pub fn bytes(&self) -> u32 {
        self.iter().map(|range| range.end - range.start).sum()
    }

    /// The first byte after them all.
    pub fn end(&self) -> u32 {
        self.0.last().map_or(0, |last| last.end)
    }

    /// Their parts that lie inside `window`.
    pub fn within(&self, window: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let from = self.0.partition_point(|range| range.end <= window.start);
        let clip = move |it: &Range<u32>| it.start.max(window.start)..it.end.min(window.end);
        self.0[from..].iter().map(clip).take_while(|range| !range.is_empty())
    }

    /// Whether any of them has a byte inside `window`.
    pub fn touch(&self, window: Range<u32>) -> bool {
        self.within(window).next().is_some()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What is in these or in `other`.
    pub fn union(&self, other: &Self) -> Self {
        let mut all = Vec::from_iter(self.iter().chain(other.iter()));
        all.sort_by_key(|range| range.start);
        all.into_iter().collect()
    }

    /// What is in both these and `other`.
    pub fn intersection(&self, other: &Self) -> Self {
        self.iter().flat_map(|range| other.within(range)).collect()
    }

    /// What is in these and not in `other`.
    pub fn without(&self, other: &Self) -> Self {
        self.intersection(&other.complement(self.end().max(other.end())))
    }

    /// Whether anything is in both these and `other`.
    pub fn overlap(&self, other: &Self) -> bool {
        self.iter().any(|range| other.touch(range))
    }

    /// Whether all of `other` is in these.
    pub fn cover(&self, other: &Self) -> bool {
        other.without(self).is_empty()
    }

    /// The rest of the first `bytes`, which must include them all.
    pub fn complement(&self, bytes: u32) -> Self {
        let starts = std::iter::once(0).chain(self.iter().map(|range| range.end));
        let ends = self.iter().map(|range| range.start).chain([bytes]);
        starts.zip(ends).map(|(start, end)| start..end).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn ranges_combine_as_sets_do(one in any::<u16>(), other in any::<u16>()) {
            let of = |bits: u16| -> Ranges {
                (0..16).filter(|at| bits >> at & 1 == 1).map(|at| at..at + 1).collect()
            };
            prop_assert_eq!(of(one).union(&of(other)), of(one | other));
            prop_assert_eq!(of(one).intersection(&of(other)), of(one & other));
            prop_assert_eq!(of(one).without(&of(other)), of(one & !other));
            prop_assert_eq!(of(one).overlap(&of(other)), one & other != 0);
            prop_assert!(of(one | other).cover(&of(other)));
        }

        #[test]
        fn ranges_and_their_complement_hold_each_byte_once(bits in any::<u64>()) {
            let is_set = |at: &u32| bits >> at & 1 == 1;
            let ranges: Ranges = (0..64).filter(is_set).map(|at| at..at + 1).collect();
            let rest = ranges.complement(64);
            prop_assert_eq!(Ranges::try_from(rest.0.clone()), Ok(rest.clone()));
            prop_assert_eq!(ranges.bytes() + rest.bytes(), 64);
            for at in 0..64 {
                let found = (ranges.touch(at..at + 1), rest.touch(at..at + 1));
                prop_assert_eq!(found, (is_set(&at), !is_set(&at)));
            }
        }
    }
}
