//! What an origin must know of an era after a restore, and cannot read from a compacted catalogue.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::Path;

use ridgeline_catalogue::Catalogue;
use ridgeline_durable::state_file;
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_proof::{Branch, Label, Name, Role, TableHead, Tables};
use serde::{Deserialize, Serialize};

use super::{kept_entries, unless_unreadable};
use crate::limits::{DELETED_MOVES_KEPT, DELETED_NAMES_KEPT, MOVES_KEPT};

const FILE: &str = "checkpoint";
const FORMAT: u8 = 1;

/// A checkpoint is due whenever this changes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Occasion {
    pub era: u64,
    pub members: TableHead,
    /// The size of the latest compaction that is known.
    pub compaction: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub(super) era: u64,
    /// What that began from.
    pub(super) branch: Option<Branch>,
    /// The size of the catalogue that the rest goes with.
    pub(super) size: u64,
    pub(super) channels: BTreeMap<Name, Channel>,
    pub(super) origins: Vec<Label>,
    /// The last moves of channels that no longer exist, by position.
    pub(super) deleted_moves: BTreeMap<u64, ChannelMove>,
    /// The names that were last deleted, oldest first.
    pub(super) deleted_names: VecDeque<Name>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Channel {
    pub target: Name,
    /// Its last moves with their positions, oldest first.
    pub moves: Vec<(u64, ChannelMove)>,
}

impl Checkpoint {
    /// For the `tables` that go with a catalogue of `size` entries.
    pub(crate) fn new(era: u64, branch: Option<Branch>, size: u64, tables: &Tables) -> Self {
        let channels = tables.channels.rows().map(|row| {
            (row.channel.clone(), Channel { target: row.release.clone(), moves: Vec::new() })
        });
        let origins = tables.serving_as(Role::Origin).map(|origin| origin.id.clone());
        Self {
            era,
            branch,
            size,
            channels: channels.collect(),
            origins: origins.collect(),
            deleted_moves: BTreeMap::new(),
            deleted_names: VecDeque::new(),
        }
    }

    pub(super) fn read(folder: &Path) -> io::Result<Option<Self>> {
        state_file::read(&folder.join(FILE), FORMAT)
    }

    /// Replaces the stored one. Blocks.
    pub(crate) fn save(mut self, folder: &Path, catalogue: &Catalogue) -> io::Result<()> {
        let last = unless_unreadable(Self::read(folder));
        let last = last.filter(|last| last.era == self.era && last.size <= self.size);
        let unread = last.as_ref().map_or(0, |last| last.size)..self.size;
        for (position, moved) in last.iter().flat_map(Self::moves) {
            self.note(position, moved);
        }
        self.deleted_names = last.map(|last| last.deleted_names).unwrap_or_default();
        for read in kept_entries(catalogue, unread) {
            match read? {
                (position, Entry::Channel(moved)) => self.note(position, moved),
                (_, Entry::Retire(name)) => self.deleted_names.push_back(name),
                _ => {}
            }
            if self.deleted_names.len() > DELETED_NAMES_KEPT {
                self.deleted_names.pop_front();
            }
        }
        // A catalogue that a crash leaves shorter would not go with it.
        catalogue.sync()?;
        state_file::write(&folder.join(FILE), FORMAT, &self)
    }

    /// All that it has kept, with their positions.
    pub(super) fn moves(&self) -> impl Iterator<Item = (u64, ChannelMove)> {
        let of_existing = self.channels.values().flat_map(|channel| channel.moves.clone());
        of_existing.chain(self.deleted_moves.clone())
    }

    fn note(&mut self, position: u64, moved: ChannelMove) {
        if moved.from == moved.to {
            return;
        }
        let Some(channel) = self.channels.get_mut(&moved.channel) else {
            self.deleted_moves.insert(position, moved);
            if self.deleted_moves.len() > DELETED_MOVES_KEPT {
                self.deleted_moves.pop_first();
            }
            return;
        };
        channel.moves.push((position, moved));
        if channel.moves.len() > MOVES_KEPT {
            channel.moves.remove(0);
        }
    }
}
