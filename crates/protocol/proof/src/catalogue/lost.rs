//! The retires and moves of channels that a restore or a recovery of the registry has lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Entry;
use crate::{Name, Tables};

/// What one origin had heard beyond the state that the present era began from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostChanges {
    /// How far it had got: the era before this one, and the size of its catalogue.
    pub reached: (u64, u64),
    /// The first entry that was made in the present era.
    pub branch: u64,
    /// The names that were retired or brought back, and whether each was live in the end.
    pub names: BTreeMap<Name, bool>,
    /// Where channels pointed in the end, if they existed.
    pub channels: BTreeMap<Name, Option<Name>>,
    /// Whether every channel that existed is among those. Otherwise only some that moved are.
    pub has_all_channels: bool,
}

impl LostChanges {
    /// The format of the state file that an origin keeps this in, and sends as it is.
    pub const FORMAT: u8 = 1;

    /// Takes what an earlier restore had lost, which came after all that has been noted so far.
    pub fn take_over(&mut self, earlier: Self) {
        self.names.extend(earlier.names);
        if earlier.has_all_channels {
            self.channels.clear();
            self.has_all_channels = true;
        }
        self.channels.extend(earlier.channels);
    }

    /// Whether a registry with these tables may give players something that had been withdrawn.
    pub fn withdraws_from(&self, tables: &Tables) -> bool {
        let has_moved = tables.channels.rows().any(|row| match self.channels.get(&row.channel) {
            Some(target) => target.as_ref() != Some(&row.release),
            None => self.has_all_channels,
        });
        has_moved || self.names.values().any(|is_live| !is_live)
    }

    /// Takes the next of the lost entries.
    pub fn note(&mut self, entry: Entry) {
        match entry {
            Entry::Hold { name, .. } | Entry::Retire(name) | Entry::Free(name) => {
                self.names.insert(name, false);
            }
            Entry::Revive { name, .. } => _ = self.names.insert(name, true),
            Entry::Channel(moved) if moved.from != moved.to => {
                self.channels.insert(moved.channel, moved.to);
            }
            _ => {}
        }
    }
}
