//! Opens the indexes of earlier versions.
//!
//! The table of each earlier format is replaced by one of the same name and other types, so that a
//! version that knows only that format refuses to start. It would take today's records for junk,
//! and free them.

use redb::{ReadableTable, TableDefinition, TableError, WriteTransaction};
use ridgeline_proof::Hash;
use ridgeline_upload::Ranges;

use super::{Bytes32, CURSOR, ERA, Edit, Indexed, MARKS, Mark, TREES, corrupt, get_cursor};
use crate::store::leaves::{Leaves, Urgency};
use crate::store::row::TreeRow;

/// The root of the cursor as version 0.3.1 left it. Version 0.3.0 moved the cursor alone.
const OWN_CURSOR: TableDefinition<(), Bytes32> = TableDefinition::new("own-cursor/1");

pub(super) fn migrate(transaction: &WriteTransaction) -> Indexed<()> {
    let is_first = rewrite(transaction, "trees/1", |_, row| TreeRow::decode_first_format(row))?;
    let is_second = rewrite(transaction, "trees/2", TreeRow::decode_second_format)?;
    drop_guesses(transaction)?;
    if !is_first && !is_second {
        return Ok(());
    }
    let mut marks = transaction.open_table(MARKS)?;
    marks.insert(Mark::LeavesUnknown as u8, ())?;
    marks.insert(Mark::HasBeenWhole as u8, ())?;
    marks.insert(Mark::PinsUnknown as u8, ())?;

    // If 0.3.0 ran on the index last, it may have missed publishes and eras.
    let cursor = get_cursor(&transaction.open_table(CURSOR)?)?;
    let own_cursor = transaction.open_table(OWN_CURSOR)?;
    if own_cursor.get(())?.is_none_or(|root| *root.value() != cursor.root.0) {
        transaction.open_table(ERA)?.remove(())?;
    }
    transaction.delete_table(own_cursor)?;
    Ok(())
}

/// Versions 0.4 and 0.5 noted where each tree was last bound, and the fingerprints of erased files. They also marked
/// leaves of uploads that had some of those bytes, which would now have them erased.
fn drop_guesses(transaction: &WriteTransaction) -> Indexed<()> {
    let mut had_any = false;
    for name in ["taken-up/1", "traces/1", "trace-order/1"] {
        had_any |= transaction.delete_table(TableDefinition::<(), ()>::new(name))?;
    }
    if !had_any {
        return Ok(());
    }
    // It may have been reading the catalogue again.
    transaction.open_table(MARKS)?.insert(Mark::PinsUnknown as u8, ())?;
    let mut edit = Edit::new(transaction)?;
    let is_marked = |row: &TreeRow| {
        let Leaves { count, ended, urgency, .. } = &row.leaves;
        *count == 0 && !ended.is_empty() && *urgency == Urgency::Postponed
    };
    for root in edit.roots_where(is_marked)? {
        edit.update(root, |row| {
            row.iter_mut().for_each(|row| row.leaves.ended = Ranges::default())
        })?;
    }
    Ok(())
}

/// Moves the rows of an earlier format into today's table. Returns whether their table was there.
fn rewrite(
    transaction: &WriteTransaction,
    name: &str,
    decode: fn(&Hash, &[u8]) -> Option<TreeRow>,
) -> Indexed<bool> {
    let barred = TableDefinition::<(), ()>::new(name);
    match transaction.open_table(barred) {
        Err(TableError::TableTypeMismatch { .. }) => {}
        opened => return Ok(opened.map(|_| false)?),
    }
    let old = transaction.open_table(TableDefinition::<Bytes32, &[u8]>::new(name))?;
    let mut new = transaction.open_table(TREES)?;
    for entry in old.iter()? {
        let (root, row) = entry?;
        let root = Hash(*root.value());
        let row = decode(&root, row.value()).ok_or_else(corrupt)?;
        new.insert(&root.0, &row.encode(&root)[..])?;
    }
    transaction.delete_table(old)?;
    transaction.open_table(barred)?;
    Ok(true)
}
