//! The ends of names that this origin does not act on yet: see [`crate::disputes`].

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use redb::{ReadableTable, TableDefinition};
use ridgeline_proof::{Hash, Name, codec};
use serde::{Deserialize, Serialize};

use super::{Bytes32, Edit, Indexed, NamePlace, Snapshot, corrupt, get_row};

/// By a tree's root and the place of the entry that ended a name in it, an encoded [`Dispute`].
pub(super) const DISPUTES: TableDefinition<(Bytes32, u64), &[u8]> =
    TableDefinition::new("disputes/1");

/// The size of the shortest catalogue that seats have certified to this origin.
pub(super) const SEATED_BY: TableDefinition<(), u64> = TableDefinition::new("seated-by/1");

/// The catalogue has ended a name before this origin's clock ended its hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dispute {
    /// One of the name's trees.
    pub root: Hash,
    /// Its leaves there.
    pub leaves: Range<u32>,
    /// The name.
    pub name: Name,
    /// That of its content.
    pub digest: Hash,
    /// The place of its binding in the catalogue.
    pub bound_at: u64,
    /// The place of the entry that ended it.
    pub ended_at: u64,
    /// The running time at which the hold is over.
    pub until: Duration,
}

pub(super) fn keys_of(root: &Hash) -> RangeInclusive<(&[u8; 32], u64)> {
    (&root.0, 0)..=(&root.0, u64::MAX)
}

impl Snapshot {
    /// The place in the catalogue from which on this origin knows by itself that there were seats.
    pub fn seated_by(&self) -> Indexed<Option<u64>> {
        Ok(self.0.open_table(SEATED_BY)?.get(())?.map(|size| size.value()))
    }

    /// The disputes about one tree.
    pub fn disputes(&self, root: &Hash) -> Indexed<Vec<Dispute>> {
        let table = self.0.open_table(DISPUTES)?;
        let mut disputes = Vec::new();
        for entry in table.range(keys_of(root))? {
            disputes.push(codec::decode(entry?.1.value()).map_err(|_| corrupt())?);
        }
        Ok(disputes)
    }
}

impl Edit<'_> {
    /// Notes that seats have certified a catalogue of this size.
    pub fn note_seats(&mut self, size: u64) -> Indexed<()> {
        if self.seated_by.get(())?.is_none_or(|known| size < known.value()) {
            self.seated_by.insert((), size)?;
        }
        Ok(())
    }

    /// The running time at which this very hold was seen, if an earlier commit has noted it.
    pub fn held_since(&self, place: NamePlace) -> Indexed<Option<Duration>> {
        let hold = self.holds.get(place.binding)?.map(|hold| hold.value());
        let hold = hold.filter(|&(at, seen, check)| Some(at) == place.hold && seen == !check);
        Ok(hold.map(|(_, seen, _)| Duration::from_millis(seen)))
    }

    /// Notes a dispute, if there is a copy of its tree.
    pub fn dispute(&mut self, dispute: &Dispute) -> Indexed<()> {
        if get_row(&self.trees, &dispute.root)?.is_some_and(|row| row.stored.is_some()) {
            self.disputes
                .insert((&dispute.root.0, dispute.ended_at), &codec::encode(dispute)[..])?;
        }
        Ok(())
    }

    /// Lets the collector have the leaves.
    pub fn settle(&mut self, dispute: &Dispute) -> Indexed<()> {
        self.disputes.remove((&dispute.root.0, dispute.ended_at))?;
        Ok(())
    }
}
