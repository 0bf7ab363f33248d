//! An *archive*: the catalogue of one who keeps every entry for good. It packs the older ones, and has
//! no index of names, so it opens at once whatever its size.

use std::fs;
use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use parking_lot::RwLock;
use ridgeline_durable::if_present;
use ridgeline_proof::Hash;

use super::{CHECKPOINT, Catalogue};
use crate::limits::{PACKED_ENTRIES_MIN, PACKED_LEVEL, SLOTS_PER_READ};
use crate::packs::Packs;

impl Catalogue {
    /// Like [`Catalogue::open`], for an archive. It cannot look up names.
    pub fn open_archive(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        Self::open_with(folder, Some(RwLock::new(Packs::open(folder)?)))
    }

    /// An archive of any byte strings that are no longer than an entry. It decodes none, so read
    /// them with [`Catalogue::encoded`] or [`Catalogue::page`].
    pub fn open_opaque_archive(folder: &Path) -> io::Result<Self> {
        Ok(Self { is_opaque: true, ..Self::open_archive(folder)? })
    }

    /// Packs an archive's entries below `size` that are synced, if there are enough of them. It can
    /// then be truncated among those only to zero, and version 0.2 cannot open it.
    pub fn pack(&self, size: u64) -> io::Result<()> {
        let (synced_size, Some(lock)) = (self.synced_size.lock(), &self.packs) else {
            return Ok(());
        };
        let (size, packs) = (size.min(*synced_size) >> PACKED_LEVEL << PACKED_LEVEL, lock.read());
        if size < packs.size() + PACKED_ENTRIES_MIN {
            return Ok(());
        }
        let read = |Range { start, end }: Range<u64>, bytes_wanted| {
            self.read_unpacked(start..end.min(start + SLOTS_PER_READ), bytes_wanted, true)
        };
        let added = packs.write(size, read, |level, index| self.files.node(level, index))?;
        drop(packs);
        lock.write().extend(added);
        if_present(fs::remove_file(self.synced_path.with_file_name(CHECKPOINT)))?;
        self.files.release(size)
    }

    /// Reads and checks the first of these entries, and stops after the one that reaches `bytes_wanted`.
    pub(super) fn read(
        &self,
        positions: Range<u64>,
        bytes_wanted: usize,
        wait: bool,
    ) -> io::Result<Vec<Bytes>> {
        // Held throughout, so that nothing is released under the read.
        match &self.packs.as_ref().map(RwLock::read) {
            Some(packs) if positions.start < packs.size() => {
                packs.read(positions, bytes_wanted).map_err(|error| self.note_damage(error))
            }
            _ => self.read_unpacked(positions, bytes_wanted, wait),
        }
    }

    /// A node whose leaves all exist, as the disk has it.
    pub(super) fn unchecked_node(&self, level: u32, index: u64, wait: bool) -> io::Result<Hash> {
        match &self.packs.as_ref().map(RwLock::read) {
            Some(packs) if (index + 1) << level <= packs.size() => packs.node(level, index),
            _ => self.files(wait).node(level, index),
        }
    }

    /// Fits the packs to a catalogue of `size` entries.
    pub(super) fn fit_packs(&self, size: u64) -> io::Result<()> {
        match self.packs.as_ref().map(RwLock::write) {
            Some(mut packs) if size == 0 => packs.clear(),
            Some(packs) if size < packs.size() => Err(self.damage()),
            _ => Ok(()),
        }
    }
}
