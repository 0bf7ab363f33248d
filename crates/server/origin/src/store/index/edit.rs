//! Changing the index.

use std::time::Duration;

use redb::{ReadableTable, Table, WriteTransaction};
use ridgeline_proof::catalogue::Head;
use ridgeline_proof::{Hash, Label, Name, UploadId};
use ridgeline_upload::Fingerprint;

use super::disputes::{DISPUTES, SEATED_BY, keys_of};
use super::handovers::HANDOVERS;
use super::traces::{TRACE_ORDER, TRACES};
use super::{
    ABORTED, Bytes32, CURSOR, ERA, HOLDS, HOOKS, HOOKS_OF, HookKey, Indexed, MARKS, Mark, NAMES,
    NamePlace, READ_IN, RUNNING_TIME, START, TREES, get_cursor, get_row,
};
use crate::store::coverage::Extent;
use crate::store::row::TreeRow;

/// What one commit did.
#[derive(Default)]
pub struct Changes {
    /// Each changed row's root, with the row before and after.
    pub rows: Vec<(Hash, Option<TreeRow>, Option<TreeRow>)>,
    /// The cursor, if it moved.
    pub cursor: Option<Head>,
    /// Whether it forgot the catalogue.
    pub is_rewound: bool,
    /// Whether that was only to follow a handover.
    pub is_handover: bool,
    /// The marks that it set or cleared.
    pub marks: Vec<(Mark, bool)>,
}

/// A commit in the making.
pub struct Edit<'a> {
    pub(super) trees: Table<'a, Bytes32, &'static [u8]>,
    pub(super) era: Table<'a, (), (u64, u64)>,
    pub(super) read_in: Table<'a, u64, u64>,
    pub(super) traces: Table<'a, (Bytes32, u64), &'static [u8]>,
    pub(super) trace_order: Table<'a, u64, Bytes32>,
    marks: Table<'a, u8, ()>,
    hooks: Table<'a, HookKey, Bytes32>,
    hooks_of: Table<'a, u64, &'static [u8]>,
    names: Table<'a, &'static str, u64>,
    pub(super) disputes: Table<'a, (Bytes32, u64), &'static [u8]>,
    pub(super) seated_by: Table<'a, (), u64>,
    pub(super) handovers: Table<'a, (), (Bytes32, &'static [u8])>,
    pub(super) holds: Table<'a, u64, (u64, u64, u64)>,
    aborted: Table<'a, &'static [u8; 16], ()>,
    cursor: Table<'a, (), (u64, Bytes32)>,
    running_time: Table<'a, (), u64>,
    changes: Changes,
}

impl<'a> Edit<'a> {
    pub(super) fn new(transaction: &'a WriteTransaction) -> Indexed<Self> {
        Ok(Self {
            trees: transaction.open_table(TREES)?,
            era: transaction.open_table(ERA)?,
            read_in: transaction.open_table(READ_IN)?,
            traces: transaction.open_table(TRACES)?,
            trace_order: transaction.open_table(TRACE_ORDER)?,
            marks: transaction.open_table(MARKS)?,
            hooks: transaction.open_table(HOOKS)?,
            hooks_of: transaction.open_table(HOOKS_OF)?,
            names: transaction.open_table(NAMES)?,
            disputes: transaction.open_table(DISPUTES)?,
            seated_by: transaction.open_table(SEATED_BY)?,
            handovers: transaction.open_table(HANDOVERS)?,
            holds: transaction.open_table(HOLDS)?,
            aborted: transaction.open_table(ABORTED)?,
            cursor: transaction.open_table(CURSOR)?,
            running_time: transaction.open_table(RUNNING_TIME)?,
            changes: Changes::default(),
        })
    }

    /// Changes, creates or deletes one tree's row. A copy that goes or is damaged loses its hooks.
    pub fn update(&mut self, root: Hash, change: impl FnOnce(&mut Option<TreeRow>)) -> Indexed<()> {
        let before = get_row(&self.trees, &root)?;
        let mut after = before.clone();
        change(&mut after);
        if after == before {
            return Ok(());
        }
        match &after {
            Some(row) => self.trees.insert(&root.0, &row.encode(&root)[..])?,
            None => self.trees.remove(&root.0)?,
        };
        if after.is_none() {
            self.disputes.retain_in(keys_of(&root), |_, _| false)?;
        }
        if let Some(row) = &before
            && let Some(copy) = row.intact()
            && after.as_ref().and_then(TreeRow::intact).is_none_or(|now| now.record != copy.record)
        {
            self.unhook(&row.publisher, copy.record)?;
        }
        self.changes.rows.push((root, before, after));
        Ok(())
    }

    /// Lets later trees of this publisher find a record by these fingerprints.
    pub(in crate::store) fn hook(
        &mut self,
        publisher: &Label,
        record: Extent,
        root: Hash,
        hooks: &[Fingerprint],
    ) -> Indexed<()> {
        let hooks: Vec<_> = hooks.iter().map(|hook| hook.0).collect();
        for &hook in &hooks {
            let key = (publisher.as_str(), u64::from_le_bytes(hook), record.address());
            self.hooks.insert(key, &root.0)?;
        }
        self.hooks_of.insert(record.address(), hooks.as_flattened())?;
        Ok(())
    }

    fn unhook(&mut self, publisher: &Label, record: Extent) -> Indexed<()> {
        let Some(hooks) = self.hooks_of.remove(record.address())? else { return Ok(()) };
        for &hook in hooks.value().as_chunks().0 {
            self.hooks.remove((publisher.as_str(), u64::from_le_bytes(hook), record.address()))?;
        }
        Ok(())
    }

    /// Says where a name's entries are, or that it needs no trees. A hold is timed from `now`.
    pub fn place_name(&mut self, name: &Name, to: Option<NamePlace>, now: Duration) -> Indexed<()> {
        let earlier = match to {
            Some(place) => self.names.insert(name.as_str(), place.binding)?,
            None => self.names.remove(name.as_str())?,
        };
        if let Some(binding) = earlier {
            self.holds.remove(binding.value())?;
        }
        if let Some(NamePlace { binding, hold: Some(hold) }) = to {
            let seen = now.as_millis() as u64;
            self.holds.insert(binding, (hold, seen, !seen))?;
        }
        Ok(())
    }

    /// Saves the running time, for the next start to go on from.
    pub fn set_running_time(&mut self, now: Duration) -> Indexed<()> {
        self.running_time.insert((), now.as_millis() as u64)?;
        Ok(())
    }

    /// Whether the index has this mark.
    pub fn has_mark(&self, mark: Mark) -> Indexed<bool> {
        Ok(self.marks.get(mark as u8)?.is_some())
    }

    /// Sets or clears a mark.
    pub fn set_mark(&mut self, mark: Mark, is_set: bool) -> Indexed<()> {
        match is_set {
            true => self.marks.insert(mark as u8, ())?,
            false => self.marks.remove(mark as u8)?,
        };
        self.changes.marks.push((mark, is_set));
        Ok(())
    }

    /// Remembers an abort for good, since a slow publisher may pin trees even after it.
    pub fn abort(&mut self, upload: &UploadId) -> Indexed<()> {
        self.aborted.insert(&upload.0, ())?;
        Ok(())
    }

    /// Whether an upload pins this tree that is not known to be aborted.
    pub(super) fn has_open_upload(&self, root: &Hash) -> Indexed<bool> {
        for pin in get_row(&self.trees, root)?.iter().flat_map(|row| &row.pins) {
            if self.aborted.get(&pin.upload.0)?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// How much of the catalogue the rows reflect.
    pub fn cursor(&self) -> Indexed<Head> {
        get_cursor(&self.cursor)
    }

    /// Moves the cursor.
    pub fn set_cursor(&mut self, cursor: Head) -> Indexed<()> {
        self.cursor.insert((), (cursor.size, &cursor.root.0))?;
        self.changes.cursor = Some(cursor);
        Ok(())
    }

    /// Forgets all that came from the catalogue, to follow it from its start. Pins go too, as with a
    /// lost index: their uploads may have been committed, so their end says nothing of a tree.
    pub fn rewind(&mut self) -> Indexed<()> {
        self.rewind_but(|_| false)
    }

    fn rewind_but(&mut self, stays: impl Fn(&TreeRow) -> bool) -> Indexed<()> {
        self.names.retain(|_, _| false)?;
        self.disputes.retain(|_, _| false)?;
        self.read_in.retain(|_, _| false)?;
        self.holds.retain(|_, _| false)?;
        self.aborted.retain(|_, ()| false)?;
        let roots = self.trees.iter()?.map(|entry| Ok(Hash(*entry?.0.value())));
        for root in roots.collect::<Indexed<Vec<_>>>()? {
            self.update(root, |row| {
                if row.as_ref().is_some_and(&stays) {
                    return;
                }
                let unnamed = |row: TreeRow| TreeRow {
                    stored: row.stored,
                    spared: true,
                    ..TreeRow::new(row.publisher)
                };
                *row = row.take().filter(|row| row.stored.is_some()).map(unnamed);
            })?;
        }
        self.changes.is_rewound = true;
        self.changes.is_handover = false;
        self.set_mark(Mark::LeavesUnknown, false)?;
        self.set_mark(Mark::PinsUnknown, true)?;
        self.set_cursor(START)
    }

    /// The same, though nothing that it knew is in doubt. So an unfinished upload stays one.
    pub(super) fn rewind_for_handover(&mut self) -> Indexed<()> {
        let is_only_cause = !self.changes.is_rewound || self.changes.is_handover;
        self.rewind_but(|row| row.leaves.count == 0 && !row.is_needed())?;
        self.changes.is_handover = is_only_cause;
        Ok(())
    }

    pub(super) fn finish(self) -> Changes {
        self.changes
    }
}
