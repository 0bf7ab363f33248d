//! Dropped trees whose end may be older than their last upload.
//!
//! An origin may read a purge only after the same bytes have been sent again. The commit that follows
//! mends that, unless a restore loses it.

use std::collections::{HashMap, HashSet};

use ridgeline_proof::{Hash, Time};

use super::row::TreeRow;

#[derive(Debug, Default)]
pub struct Doubts {
    /// When each tree was pinned, while an end from before that may be unread. On the lease's clock.
    pinned: HashMap<Hash, Time>,
    dropped: HashSet<Hash>,
}

impl Doubts {
    /// The trees.
    pub fn roots(&self) -> Vec<Hash> {
        self.dropped.iter().copied().collect()
    }

    /// The index has every entry from before this time.
    pub fn settle(&mut self, drawn: Time) {
        self.pinned.retain(|_, at| *at >= drawn);
    }

    /// Follows a change of a row.
    pub(super) fn change(
        &mut self,
        root: Hash,
        (before, after): (Option<&TreeRow>, Option<&TreeRow>),
        now: Time,
    ) {
        let is_new = |upload| before.is_none_or(|row| !row.is_pinned_by(upload));
        if after.is_some_and(|row| row.pins.iter().any(|pin| is_new(pin.upload))) {
            self.pinned.insert(root, now);
        }
        if after.is_none_or(|row| !row.dropped) {
            self.dropped.remove(&root);
        } else if self.pinned.contains_key(&root) {
            self.dropped.insert(root);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ridgeline_proof::UploadId;
    use ridgeline_proof::testing::label;

    use super::super::row::Pin;
    use super::*;

    #[test]
    fn an_end_is_in_doubt_only_if_the_index_was_not_level_since_the_pin() {
        let (root, at) = (Hash::of(b"tree"), |second| Time::ZERO + Duration::from_secs(second));
        let pins = vec![Pin { upload: UploadId([1; 16]), key: None }];
        let pinned = TreeRow { pins, ..TreeRow::new(label("studio")) };
        let dropped = TreeRow { dropped: true, ..pinned.clone() };
        for (level_as_of, in_doubt) in [(1, vec![root]), (3, vec![])] {
            let mut doubts = Doubts::default();
            doubts.change(root, (None, Some(&pinned)), at(2));
            doubts.settle(at(level_as_of));
            doubts.change(root, (Some(&pinned), Some(&dropped)), at(4));
            doubts.settle(at(5));
            assert_eq!(doubts.roots(), in_doubt);
            doubts.change(root, (Some(&dropped), None), at(6));
            assert_eq!(doubts.roots(), []);
        }
    }
}
