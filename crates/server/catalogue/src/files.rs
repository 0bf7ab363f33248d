//! The three append-only files of a catalogue.
//!
//! | File | Holds |
//! |---|---|
//! | `entries` | The encoded entries, end to end |
//! | `slots` | For each entry, where it ends (8 bytes, the top bit set if it withdraws its name) and its name's fingerprint or zero (8), little-endian |
//! | `nodes` | Every complete node of the Merkle tree (32 bytes), in the order of completion |
//!
//! None holds anything from inside a gap; [`Layout`] says where the rest is. In an archive, they
//! have a hole in place of what is packed.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use ridgeline_durable::{CachedFile, timed_read};
use ridgeline_proof::Hash;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use crate::index::Fingerprint;
use crate::layout::Layout;
use crate::limits::SLOTS_PER_READ;

const SLOT_BYTES: u64 = 16;
pub(crate) const NODE_BYTES: u64 = 32;
const WITHDRAWS: u64 = 1 << 63;

/// What `slots` says of one entry.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub(crate) end: u64,
    pub(crate) name: Option<Fingerprint>,
    /// Whether the entry is about a name and is no binding. Format 1 never set this.
    pub(crate) withdraws: bool,
}

impl Slot {
    pub(crate) fn to_bytes(self) -> [u8; SLOT_BYTES as usize] {
        let name = self.name.map_or(0, |name| name.0.get());
        let end = if self.withdraws { self.end | WITHDRAWS } else { self.end };
        (u128::from(name) << 64 | u128::from(end)).to_le_bytes()
    }

    fn from_bytes(bytes: &[u8; SLOT_BYTES as usize]) -> Self {
        let both = u128::from_le_bytes(*bytes);
        let (end, name) = (both as u64, ((both >> 64) as u64).try_into().ok().map(Fingerprint));
        Self { end: end & !WITHDRAWS, name, withdraws: end & WITHDRAWS != 0 }
    }
}

pub(crate) struct Files {
    entries: CachedFile,
    slots: CachedFile,
    nodes: CachedFile,
    layout: Arc<Layout>,
    /// Without it, a read of what is not in the page cache fails with `WouldBlock`.
    wait: bool,
}

impl Files {
    pub(crate) fn open(folder: &Path, layout: Arc<Layout>, wait: bool) -> io::Result<Self> {
        let open = |name| open_file(folder, name).map(CachedFile::from);
        Ok(Self {
            entries: open("entries")?,
            slots: open("slots")?,
            nodes: open("nodes")?,
            layout,
            wait,
        })
    }

    /// Where the first of these entries starts, and their slots. None may be in a gap.
    pub(crate) fn slots(&self, positions: Range<u64>) -> io::Result<(u64, Vec<Slot>)> {
        if !self.layout.has(&positions) {
            return Err(in_gap());
        }
        let first = self.layout.entries(positions.start);
        let end = first + (positions.end - positions.start);
        let bytes =
            self.read(&self.slots, first.saturating_sub(1) * SLOT_BYTES..end * SLOT_BYTES)?;
        let mut slots = bytes.as_chunks().0.iter().map(Slot::from_bytes);
        let start = if first > 0 { slots.next().map_or(0, |slot| slot.end) } else { 0 };
        Ok((start, slots.collect()))
    }

    /// Reads a few thousand slots at a time, and gives each batch with its first position.
    pub(crate) fn visit_slots(
        &self,
        positions: Range<u64>,
        mut visit: impl FnMut(u64, &[Slot]) -> io::Result<()>,
    ) -> io::Result<()> {
        for stretch in self.layout.stretches(positions) {
            for first in stretch.clone().step_by(SLOTS_PER_READ as usize) {
                visit(first, &self.slots(first..stretch.end.min(first + SLOTS_PER_READ))?.1)?;
            }
        }
        Ok(())
    }

    pub(crate) fn entry_bytes(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.read(&self.entries, range).map(Bytes::from)
    }

    /// A node whose leaves all exist.
    pub(crate) fn node(&self, level: u32, index: u64) -> io::Result<Hash> {
        let at = self.layout.node(level, index).ok_or_else(in_gap)?;
        let mut hash = Hash::ZERO;
        self.read_into(&self.nodes, &mut hash.0, at * NODE_BYTES).map(|()| hash)
    }

    /// The leaves of consecutive entries.
    pub(crate) fn leaves(&self, positions: Range<u64>) -> io::Result<Vec<Hash>> {
        let (start, first) = (positions.start, self.layout.nodes(positions.start));
        let end = self.layout.nodes(positions.end);
        let bytes = self.read(&self.nodes, first * NODE_BYTES..end * NODE_BYTES)?;
        let nodes = bytes.as_chunks().0;
        let written = |size: u64| 2 * size - u64::from(size.count_ones());
        Ok(positions.map(|at| Hash(nodes[(written(at) - written(start)) as usize])).collect())
    }

    /// Writes after the first `size` entries, which end at `entries_end`.
    pub(crate) fn append(
        &self,
        size: u64,
        entries_end: u64,
        [entries, slots, nodes]: [&[u8]; 3],
    ) -> io::Result<()> {
        self.entries.file().write_all_at(entries, entries_end)?;
        self.slots.file().write_all_at(slots, self.layout.entries(size) * SLOT_BYTES)?;
        self.nodes.file().write_all_at(nodes, self.layout.nodes(size) * NODE_BYTES)
    }

    pub(crate) fn truncate(&self, size: u64, entries_end: u64) -> io::Result<()> {
        self.entries.file().set_len(entries_end)?;
        self.slots.file().set_len(self.layout.entries(size) * SLOT_BYTES)?;
        self.nodes.file().set_len(self.layout.nodes(size) * NODE_BYTES)
    }

    /// Gives back the room of the first `size` entries, where the file system can. The last one's slot
    /// stays, since it says where the next begins.
    pub(crate) fn release(&self, size: u64) -> io::Result<()> {
        let ends = [
            (&self.entries, self.slots(size..size)?.0),
            (&self.slots, (self.layout.entries(size) - 1) * SLOT_BYTES),
            (&self.nodes, self.layout.nodes(size) * NODE_BYTES),
        ];
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        ends.into_iter().try_for_each(|(all, end)| match fallocate(all.file(), punch, 0, end) {
            Err(Errno::OPNOTSUPP) => Ok(()),
            punched => Ok(punched?),
        })
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        [&self.entries, &self.slots, &self.nodes].iter().try_for_each(|all| all.file().sync_data())
    }

    fn read(&self, file: &CachedFile, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.read_into(file, &mut bytes, range.start).map(|()| bytes)
    }

    fn read_into(&self, file: &CachedFile, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let mut read = || file.read_exact_at(bytes, offset, self.wait);
        if self.wait { timed_read(read) } else { read() }
    }
}

pub(crate) fn open_file(folder: &Path, name: &str) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(folder.join(name))
}

fn in_gap() -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, "the catalogue has only a hash in that place")
}
