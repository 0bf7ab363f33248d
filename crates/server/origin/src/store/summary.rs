//! Totals and work lists that follow from the index, kept in memory.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;

use ridgeline_proof::catalogue::Head;
use ridgeline_proof::{Hash, Label, Time};
use ridgeline_upload::Stored;

use super::coverage::{Coverage, Extent};
use super::index::Mark;
use super::missing::Missing;
use super::row::{Placement, Purpose, TreeRow};

const PURPOSES: usize = Purpose::Dropped as usize + 1;

/// What one publisher's good copies take on this replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    bytes: [i64; PURPOSES],
    /// Trees that no name has yet been bound to.
    pub unfinished_trees: i64,
}

impl Usage {
    /// The bytes that are on disk for this purpose, and for none before it.
    pub fn bytes(&self, purpose: Purpose) -> u64 {
        self.bytes[purpose as usize].max(0) as u64
    }

    /// The same, as publishers and the operator are told.
    pub fn stored(&self) -> Stored {
        Stored {
            live_bytes: self.bytes(Purpose::Live),
            unfinished_bytes: self.bytes(Purpose::Unfinished),
            held_bytes: self.bytes(Purpose::Held),
        }
    }
}

/// The state of the whole store, as of its last commit.
#[derive(Debug)]
pub struct Summary {
    /// Rises each time that the index may have lost what it knew.
    pub generation: u64,
    /// How many of those times it only began again to follow a handover.
    pub handovers: u64,
    /// How much of the catalogue the index reflects.
    pub cursor: Head,
    /// The number of good copies.
    pub trees: i64,
    /// Trees that names need, and of which there is no good copy.
    pub missing: Missing,
    /// Good copies in the first record format.
    pub old: BTreeSet<Hash>,
    /// Trees for the collector to look at, and when each last changed or the store was opened.
    pub to_review: BTreeMap<Hash, Time>,
    /// Copies that may have bytes which no name needs, and which a purge must therefore look into.
    unbound: BTreeSet<(Label, Hash)>,
    marks: BTreeSet<Mark>,
    /// By publisher.
    pub usage: HashMap<Label, Usage>,
    used: Coverage<PURPOSES>,
}

impl Summary {
    pub(super) fn new(cursor: Head) -> Self {
        let (missing, old, to_review, unbound, marks, usage, used) = Default::default();
        Self {
            generation: 0,
            handovers: 0,
            cursor,
            trees: 0,
            missing,
            old,
            to_review,
            unbound,
            marks,
            usage,
            used,
        }
    }

    /// Whether the index has this mark.
    pub fn has_mark(&self, mark: Mark) -> bool {
        self.marks.contains(&mark)
    }

    pub(super) fn set_mark(&mut self, mark: Mark, is_set: bool) {
        match is_set {
            true => self.marks.insert(mark),
            false => self.marks.remove(&mark),
        };
    }

    /// The next of a publisher's copies that may have bytes which no name needs, in order.
    pub fn unbound_after(&self, publisher: &Label, after: Option<Hash>, count: usize) -> Vec<Hash> {
        let start = match after {
            Some(root) => Bound::Excluded((publisher.clone(), root)),
            None => Bound::Included((publisher.clone(), Hash::ZERO)),
        };
        let own = self
            .unbound
            .range((start, Bound::Unbounded))
            .take_while(|(owner, _)| owner == publisher);
        own.take(count).map(|(_, root)| *root).collect()
    }

    /// The bytes of these copies that no tree of the given purposes uses, each counted once.
    pub fn bytes_beyond(&self, copies: &[Placement], purposes: &[Purpose]) -> u64 {
        let mut beyond = Coverage::<1>::default();
        let mut uncharged = 0;
        for copy in copies {
            uncharged += u64::from(copy.uncharged);
            for (part, users) in copy.extents().flat_map(|extent| self.used.parts(extent)) {
                if purposes.iter().all(|&purpose| users[purpose as usize] == 0) {
                    beyond.include(part);
                }
            }
        }
        beyond.iter().map(|(part, _)| u64::from(part.len)).sum::<u64>().saturating_sub(uncharged)
    }

    /// The parts of `extent`, each with how many copies use it for each [`Purpose`].
    pub fn users_of(&self, extent: Extent) -> impl Iterator<Item = (Extent, [u32; PURPOSES])> {
        self.used.parts(extent)
    }

    /// `anew`, as the successor of `old`. An index that has lost nothing stays in its generation.
    pub(super) fn succeeding(old: &Self, anew: Self) -> Self {
        let has_lost = (anew.cursor, anew.trees) != (old.cursor, old.trees);
        Self { generation: old.generation + u64::from(has_lost), handovers: old.handovers, ..anew }
    }

    /// What one publisher's trees take.
    pub fn usage_of(&self, publisher: &Label) -> Usage {
        self.usage.get(publisher).copied().unwrap_or_default()
    }

    /// The next trees of the first format in order.
    pub fn old_after(&self, after: Option<Hash>, count: usize) -> Vec<Hash> {
        self.old.range(past(after)).take(count).copied().collect()
    }

    /// The next trees to review in order.
    pub fn review_after(&self, after: Option<Hash>, count: usize) -> Vec<(Hash, Time)> {
        self.to_review.range(past(after)).take(count).map(|(root, at)| (*root, *at)).collect()
    }

    /// Counts a row, but for [`Summary::missing`].
    pub(super) fn add(&mut self, root: Hash, row: &TreeRow, now: Time) {
        self.tally(row, 1);
        self.list(root, row, now);
    }

    /// Puts a row on the lists of work that it needs.
    pub(super) fn list(&mut self, root: Hash, row: &TreeRow, now: Time) {
        if row.intact().is_some_and(|copy| copy.is_old) {
            self.old.insert(root);
        }
        if row.has_unbound_leaves() {
            self.unbound.insert((row.publisher.clone(), root));
        }
        if row.needs_review() {
            self.to_review.insert(root, now);
        }
    }

    /// Undoes [`Summary::add`].
    pub(super) fn remove(&mut self, root: Hash, row: &TreeRow) {
        self.tally(row, -1);
        self.old.remove(&root);
        self.unbound.remove(&(row.publisher.clone(), root));
        self.to_review.remove(&root);
    }

    fn tally(&mut self, row: &TreeRow, sign: i32) {
        let Some(copy) = row.intact() else { return };
        self.count_bytes(&row.publisher, row.purpose(), &copy.used, sign);
        let sign = i64::from(sign);
        self.count_trees(&row.publisher, row.purpose(), sign, sign * i64::from(copy.uncharged));
    }

    /// Adds or takes away one user of each extent.
    pub(super) fn count_bytes(
        &mut self,
        publisher: &Label,
        purpose: Purpose,
        extents: &[Extent],
        sign: i32,
    ) {
        let usage = self.usage.entry(publisher.clone()).or_default();
        for &extent in extents {
            self.used.edit(extent, |part, users| {
                let mut count = |users: &[u32], bytes: i64| {
                    let first = users.iter().position(|&count| count > 0);
                    first.into_iter().for_each(|first| usage.bytes[first] += bytes);
                };
                count(users, -i64::from(part.len));
                users[purpose as usize] = users[purpose as usize].saturating_add_signed(sign);
                count(users, part.len.into());
            });
        }
    }

    /// Adds so many good copies, of whose bytes so many are `uncharged`.
    pub(super) fn count_trees(
        &mut self,
        publisher: &Label,
        purpose: Purpose,
        trees: i64,
        uncharged: i64,
    ) {
        let usage = self.usage.entry(publisher.clone()).or_default();
        self.trees += trees;
        usage.bytes[purpose as usize] -= uncharged;
        usage.unfinished_trees += trees * i64::from(purpose == Purpose::Unfinished);
    }
}

pub(super) fn past(after: Option<Hash>) -> (Bound<Hash>, Bound<Hash>) {
    (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
}
