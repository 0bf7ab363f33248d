//! The handovers under which the index has read the catalogue: see [`crate::handovers`].

use std::collections::{BTreeMap, BTreeSet};

use redb::{ReadableTable, TableDefinition};
use ridgeline_proof::{Hash, Label, codec};
use serde::{Deserialize, Serialize};

use super::{Bytes32, Edit, Indexed, Snapshot, corrupt};

/// The encoded [`Handovers`], after their hash.
pub(super) const HANDOVERS: TableDefinition<(), (Bytes32, &[u8])> =
    TableDefinition::new("handovers/1");

/// How this origin's names differ from those that were uploaded to its group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handovers {
    /// By a publisher and another group, the place in the catalogue before which it has their names too.
    pub inherited: BTreeMap<(Label, Label), u64>,
    /// The publishers whose names it has given up.
    pub given_up: BTreeSet<Label>,
}

fn get(table: &impl ReadableTable<(), (Bytes32, &'static [u8])>) -> Indexed<Handovers> {
    let Some(stored) = table.get(())? else { return Ok(Handovers::default()) };
    let (hash, bytes) = stored.value();
    codec::decode(bytes).ok().filter(|_| Hash::of(bytes).0 == *hash).ok_or_else(corrupt)
}

impl Snapshot {
    /// Those that the rows reflect.
    pub fn handovers(&self) -> Indexed<Handovers> {
        get(&self.0.open_table(HANDOVERS)?)
    }
}

impl Edit<'_> {
    /// Those that the rows reflect.
    pub fn handovers(&self) -> Indexed<Handovers> {
        get(&self.handovers)
    }

    /// Gives up a publisher's names, all of which the heir has. So their trees need not be spared, as
    /// trees with no name otherwise are after a restore.
    pub fn give_up(&mut self, publisher: Label) -> Indexed<()> {
        let copied = self.roots_where(|row| {
            row.publisher == publisher && row.is_needed() && !row.has_doubted_leaves()
        })?;
        self.change_handovers(|stored| _ = stored.given_up.insert(publisher))?;
        for root in copied {
            self.update(root, |row| {
                if let Some(row) = row.as_mut().filter(|row| !row.is_needed()) {
                    row.dropped = true;
                    row.spared = false;
                }
            })?;
        }
        Ok(())
    }

    /// If that changes anything, the catalogue is read again from its start.
    pub fn change_handovers(&mut self, change: impl FnOnce(&mut Handovers)) -> Indexed<()> {
        let before = self.handovers()?;
        let mut after = before.clone();
        change(&mut after);
        if after == before {
            return Ok(());
        }
        let bytes = codec::encode(&after);
        self.handovers.insert((), (&Hash::of(&bytes).0, &bytes[..]))?;
        self.rewind_for_handover()
    }
}
