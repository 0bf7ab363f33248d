//! Opens the indexes of earlier versions.
//!
//! The table of each earlier format is replaced by one of the same name and other types, so that a
//! version that knows only that format refuses to start. It would take today's records for junk,
//! and free them.

use redb::{ReadableTable, TableDefinition, TableError, WriteTransaction};
use ridgeline_proof::Hash;

use super::{Bytes32, CURSOR, ERA, Indexed, MARKS, Mark, TREES, corrupt, get_cursor};
use crate::store::row::TreeRow;

/// The root of the cursor as version 0.3.1 left it. Version 0.3.0 moved the cursor alone.
const OWN_CURSOR: TableDefinition<(), Bytes32> = TableDefinition::new("own-cursor/1");

pub(super) fn migrate(transaction: &WriteTransaction) -> Indexed<()> {
    let is_first = rewrite(transaction, "trees/1", |_, row| TreeRow::decode_first_format(row))?;
    let is_second = rewrite(transaction, "trees/2", TreeRow::decode_second_format)?;
    // Up to 0.5 it noted where each tree was last bound. That version may have been reading the catalogue again.
    if transaction.delete_table(TableDefinition::<(), ()>::new("taken-up/1"))? {
        transaction.open_table(MARKS)?.insert(Mark::PinsUnknown as u8, ())?;
    }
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
