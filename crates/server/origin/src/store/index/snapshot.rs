//! Reading the index.

use std::collections::{BTreeSet, HashSet};
use std::ops::{Bound, RangeInclusive};
use std::time::Duration;

use redb::{ReadTransaction, ReadableTable};
use ridgeline_proof::catalogue::Head;
use ridgeline_proof::{Hash, Label, Name};
use ridgeline_upload::Fingerprint;

use super::{
    ABORTED, CURSOR, HOLDS, HOOKS, Indexed, MARKS, Mark, NAMES, NamePlace, RUNNING_TIME, TREES,
    corrupt, get_cursor, get_row,
};
use crate::store::coverage::Coverage;
use crate::store::row::{Pin, Placement, TreeRow};

/// The index as of one commit.
pub struct Snapshot(pub(super) ReadTransaction);

impl Snapshot {
    /// One tree's row.
    pub fn tree(&self, root: &Hash) -> Indexed<Option<TreeRow>> {
        get_row(&self.0.open_table(TREES)?, root)
    }

    /// Visits at most `count` rows in order, starting after `after`.
    pub fn scan(
        &self,
        after: Option<Hash>,
        count: usize,
        visit: impl FnMut(Hash, TreeRow),
    ) -> Indexed<()> {
        let start = after.as_ref().map_or(Bound::Unbounded, |root| Bound::Excluded(&root.0));
        self.scan_between((start, Bound::Unbounded), count, visit)
    }

    /// Visits the rows whose roots begin with one of these bytes.
    pub fn scan_share(
        &self,
        first_bytes: RangeInclusive<u8>,
        visit: impl FnMut(Hash, TreeRow),
    ) -> Indexed<()> {
        let [mut start, mut end] = [[0; 32], [u8::MAX; 32]];
        (start[0], end[0]) = first_bytes.into_inner();
        self.scan_between((Bound::Included(&start), Bound::Included(&end)), usize::MAX, visit)
    }

    fn scan_between(
        &self,
        roots: (Bound<&[u8; 32]>, Bound<&[u8; 32]>),
        count: usize,
        mut visit: impl FnMut(Hash, TreeRow),
    ) -> Indexed<()> {
        let trees = self.0.open_table(TREES)?;
        for entry in trees.range(roots)?.take(count) {
            let (root, row) = entry?;
            let root = Hash(*root.value());
            visit(root, TreeRow::decode(&root, row.value()).ok_or_else(corrupt)?);
        }
        Ok(())
    }

    /// Each good copy that uses any of these bytes. Reads every row.
    pub(in crate::store) fn users_of(
        &self,
        bytes: &Coverage<1>,
    ) -> Indexed<Vec<(Hash, Placement)>> {
        let is_among = |extent| bytes.parts(extent).any(|(_, [count])| count > 0);
        let mut users = Vec::new();
        self.scan(None, usize::MAX, |root, row| {
            let user = row.intact().filter(|copy| copy.extents().any(is_among));
            users.extend(user.map(|copy| (root, copy.clone())));
        })?;
        Ok(users)
    }

    /// Every good copy of this publisher's that has any of these hooks.
    pub fn all_hooked(
        &self,
        publisher: &Label,
        wanted: &HashSet<Fingerprint>,
    ) -> Indexed<BTreeSet<Hash>> {
        let hooks = self.0.open_table(HOOKS)?;
        let mut roots = BTreeSet::new();
        for hook in wanted {
            let key = |address| (publisher.as_str(), u64::from_le_bytes(hook.0), address);
            for entry in hooks.range(key(0)..=key(u64::MAX))? {
                roots.insert(Hash(*entry?.1.value()));
            }
        }
        Ok(roots)
    }

    /// The newest good copy, among this publisher's, that has this hook.
    pub fn hooked(&self, publisher: &Label, hook: Fingerprint) -> Indexed<Option<Hash>> {
        let key = |address| (publisher.as_str(), u64::from_le_bytes(hook.0), address);
        let hooks = self.0.open_table(HOOKS)?;
        let newest = hooks.range(key(0)..=key(u64::MAX))?.next_back().transpose()?;
        Ok(newest.map(|(_, root)| Hash(*root.value())))
    }

    /// Where the entries of a live or held name are.
    pub fn name(&self, name: &Name) -> Indexed<Option<NamePlace>> {
        let names = self.0.open_table(NAMES)?;
        let Some(binding) = names.get(name.as_str())? else { return Ok(None) };
        let hold = self.0.open_table(HOLDS)?.get(binding.value())?.map(|hold| hold.value().0);
        Ok(Some(NamePlace { binding: binding.value(), hold }))
    }

    /// At most `count` live or held names in order, starting after `after`.
    pub fn names_after(
        &self,
        after: Option<&Name>,
        count: usize,
    ) -> Indexed<Vec<(Name, NamePlace)>> {
        let start = after.map_or(Bound::Unbounded, |name| Bound::Excluded(name.as_str()));
        let mut names = Vec::new();
        for entry in self.0.open_table(NAMES)?.range((start, Bound::Unbounded))?.take(count) {
            let name: Name = entry?.0.value().parse().map_err(|_| corrupt())?;
            names.extend(self.name(&name)?.map(|place| (name, place)));
        }
        Ok(names)
    }

    /// Whether the index has this mark.
    pub fn has_mark(&self, mark: Mark) -> Indexed<bool> {
        Ok(self.0.open_table(MARKS)?.get(mark as u8)?.is_some())
    }

    /// Visits each hold: its place in the catalogue, and the running time at which it was seen.
    pub fn holds(&self, mut visit: impl FnMut(u64, Duration)) -> Indexed<()> {
        for entry in self.0.open_table(HOLDS)?.iter()? {
            match entry?.1.value() {
                (place, seen, check) if seen == !check => visit(place, Duration::from_millis(seen)),
                _ => return Err(corrupt()),
            }
        }
        Ok(())
    }

    /// The running time that was last saved.
    pub fn running_time(&self) -> Indexed<Duration> {
        let saved = self.0.open_table(RUNNING_TIME)?.get(())?.map(|millis| millis.value());
        Ok(Duration::from_millis(saved.unwrap_or(0)))
    }

    /// Those of `pins` whose commit the catalogue has not barred.
    pub fn not_aborted(&self, pins: &[Pin]) -> Indexed<Vec<Pin>> {
        let (aborted, mut live) = (self.0.open_table(ABORTED)?, Vec::new());
        for pin in pins {
            if aborted.get(&pin.upload.0)?.is_none() {
                live.push(*pin);
            }
        }
        Ok(live)
    }

    /// How much of the catalogue the rows reflect.
    pub fn cursor(&self) -> Indexed<Head> {
        get_cursor(&self.0.open_table(CURSOR)?)
    }
}
