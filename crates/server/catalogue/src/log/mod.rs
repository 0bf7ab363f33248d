//! The log: appending, reading, proving, and coming back after a crash.

mod archive;
mod nodes;
mod pages;
mod successor;

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;
use ridgeline_durable::{folder_of, replace, state_file};
use ridgeline_proof::catalogue::compaction::SignedCompaction;
use ridgeline_proof::catalogue::{Entry, EntryProof, Head, leaf};
use ridgeline_proof::limits::ENTRY_BYTES_MAX;
use ridgeline_proof::merkle::{self, Frontier};
use ridgeline_proof::{Hash, NameId, codec, random_bytes};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::checkpoint::{self, Mark};
use crate::files::{Files, Slot};
use crate::index::{Fingerprint, Index};
use crate::layout::Layout;
use crate::limits::{ENTRIES_MAX, NAMES_PER_REREAD, PROOF_NODES, REREADS_MIN};
use crate::packs::Packs;

/// The format of the folder as a whole.
const FORMAT: u8 = 2;
const CHECKPOINT: &str = "checkpoint";

/// The file `synced`: how much of the other files is durable. The rest is dropped on opening.
#[derive(Serialize, Deserialize)]
struct Synced<Checksum = u64> {
    secret: [u8; 16],
    head: Head,
    /// Of the slots: the sum of [`Index::checksum`], or in format 1 their BLAKE3 hash.
    slots: Checksum,
}

/// What the next append builds on.
#[derive(Default)]
struct Tail {
    frontier: Frontier,
    entries_end: u64,
    slots: u64,
    /// The entries since the last checkpoint that opening would have to read.
    rereads: usize,
}

/// The tree after some entries that are not stored yet, and the nodes that they complete.
struct Growth {
    frontier: Frontier,
    nodes: Vec<u8>,
}

impl Growth {
    fn of(frontier: &Frontier, encoded: &[Bytes]) -> Self {
        let mut growth = Self { frontier: frontier.clone(), nodes: Vec::new() };
        encoded.iter().for_each(|bytes| growth.push(0, leaf(bytes)));
        growth
    }

    fn push(&mut self, level: u32, node: Hash) {
        self.frontier.push_subtree(level, node, |_, node| self.nodes.extend(node.0));
    }
}

/// A catalogue in a folder. One thread writes at a time, and readers never wait for it.
pub struct Catalogue {
    synced_path: PathBuf,
    secret: [u8; 16],
    compaction: Option<SignedCompaction>,
    compacted_size: u64,
    layout: Arc<Layout>,
    /// Whether its folder now holds a successor.
    is_replaced: AtomicBool,
    files: Files,
    /// The same files, for threads that may not wait for the disk.
    at_hand: Files,
    /// Only an archive has these.
    packs: Option<RwLock<Packs>>,
    /// Whether its entries are any bytes, and not each an [`Entry`].
    is_opaque: bool,
    /// Checked nodes that were lately needed, by [`Self::truncations`], level and index.
    proof_nodes: Cache<(u64, u32, u64), Hash>,
    truncations: AtomicU64,
    /// A copy of the tail's frontier for readers, which is never held while the disk works.
    peaks: RwLock<Frontier>,
    index: Index,
    size: AtomicU64,
    damaged: AtomicBool,
    tail: Mutex<Tail>,
    /// The size last made durable. Taken before `tail`, and held while the disk syncs.
    synced_size: Mutex<u64>,
}

impl Catalogue {
    /// Opens or creates a catalogue, as it was at its last [`Catalogue::sync`]. Damage is
    /// [`ErrorKind::InvalidData`]: remove the folder and fetch the entries again.
    pub fn open(folder: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(folder)?;
        Self::open_with(folder, None)
    }

    fn open_with(folder: &Path, packs: Option<RwLock<Packs>>) -> io::Result<Self> {
        let synced_path = folder.join("synced");
        successor::tidy(folder)?;
        let compaction = successor::read(folder)?;
        let (compacted_size, gaps) =
            compaction.as_ref().map_or((0, &[][..]), |it| it.peek_unverified());
        let layout = Arc::new(Layout::new(gaps));
        let files = Files::open(folder, layout.clone(), true)?;
        let synced = match state_file::read(&synced_path, FORMAT) {
            Err(error) if error.kind() == ErrorKind::Unsupported => upgrade(&synced_path, &files)?,
            read => read?,
        };
        let empty = Head::of(&Frontier::default());
        let synced =
            synced.unwrap_or_else(|| Synced { secret: random_bytes(), head: empty, slots: 0 });
        let catalogue = Self {
            synced_path,
            secret: synced.secret,
            files,
            at_hand: Files::open(folder, layout.clone(), false)?,
            packs,
            is_opaque: false,
            compaction,
            compacted_size,
            layout,
            is_replaced: AtomicBool::new(false),
            proof_nodes: Cache::new(PROOF_NODES),
            truncations: AtomicU64::new(0),
            peaks: RwLock::default(),
            index: Index::new(&synced.secret),
            size: AtomicU64::new(synced.head.size),
            damaged: AtomicBool::new(false),
            tail: Mutex::default(),
            synced_size: Mutex::new(synced.head.size),
        };
        catalogue.fit_packs(synced.head.size)?;
        let read = |level, index| catalogue.unchecked_node(level, index, true);
        let frontier = Frontier::load(synced.head.size, read);
        let frontier = frontier.map_err(|error| catalogue.note_damage(error))?;
        if Head::of(&frontier) != synced.head {
            return Err(catalogue.damage());
        }
        let tail = catalogue.load(frontier, synced.slots);
        let tail = tail.map_err(|error| catalogue.note_damage(error))?;
        catalogue.files.truncate(synced.head.size, tail.entries_end)?;
        *catalogue.tail.lock() = tail;
        Ok(catalogue)
    }

    /// The number of entries.
    pub fn size(&self) -> u64 {
        self.size.load(Ordering::Acquire)
    }

    /// The number of entries below `size` that are not in a gap.
    pub fn kept(&self, size: u64) -> u64 {
        self.layout.entries(size)
    }

    /// Whether `position` is outside the gaps.
    pub fn keeps(&self, position: u64) -> bool {
        self.layout.has(&(position..position.saturating_add(1)))
    }

    /// The first position from this one on that is outside the gaps.
    pub fn next_kept(&self, position: u64) -> u64 {
        let gap = self.layout.gaps_from(position).next();
        gap.filter(|gap| gap.start <= position).map_or(position, |gap| gap.end)
    }

    /// What its gaps are from.
    pub fn compaction(&self) -> Option<&SignedCompaction> {
        self.compaction.as_ref()
    }

    /// The size of that compaction, or zero. Below it, look-ups may give wrong answers.
    pub fn compacted_size(&self) -> u64 {
        self.compacted_size
    }

    /// The size and the root. It never waits for the disk.
    pub fn head(&self) -> Head {
        Head::of(&self.peaks.read())
    }

    /// The frontier of the first `size` entries.
    pub fn frontier(&self, size: u64) -> io::Result<Frontier> {
        self.check_within(0..size)?;
        Frontier::load(size, |level, index| self.node(level, index, true))
    }

    /// Whether a read has met damage, or the disk has failed it. [`Catalogue::truncate`] to zero
    /// clears it, but a read that is under way may set it again.
    pub fn is_damaged(&self) -> bool {
        self.damaged.load(Ordering::Relaxed)
    }

    /// False if no entry is about the name. Touches only memory.
    pub fn may_contain(&self, name: &NameId) -> bool {
        self.index.may_contain(self.index.fingerprint(name))
    }

    /// The name's latest entry and its position, if that entry is a binding. Without `wait`, it fails
    /// with [`ErrorKind::WouldBlock`] rather than wait for the disk.
    pub fn lookup(&self, name: &NameId, wait: bool) -> io::Result<Option<(u64, Entry)>> {
        Ok(self.latest(name, wait)?.filter(|(_, entry)| is_binding(entry)))
    }

    /// The same, also if that entry withdraws the name.
    pub fn latest(&self, name: &NameId, wait: bool) -> io::Result<Option<(u64, Entry)>> {
        debug_assert!(self.packs.is_none(), "an archive has no index");
        for position in self.index.candidates(self.index.fingerprint(name)) {
            let entry = decode(&self.read_one(position, wait)?)?;
            if name_of(&entry) == Some(*name) {
                return Ok(Some((position, entry)));
            }
        }
        Ok(None)
    }

    /// One entry.
    pub fn entry(&self, position: u64) -> io::Result<Entry> {
        decode(&self.encoded(position)?)
    }

    /// One entry, encoded.
    pub fn encoded(&self, position: u64) -> io::Result<Bytes> {
        self.read_one(position, true)
    }

    /// Proves an entry against the head of the first `size` entries. `wait` is as for
    /// [`Catalogue::lookup`].
    pub fn prove(&self, position: u64, size: u64, wait: bool) -> io::Result<EntryProof> {
        self.check_within(position.saturating_add(1)..size)?;
        let path =
            merkle::stored_path(position, size, |level, index| self.node(level, index, wait))?;
        let entry = self.read_one(position, wait)?;
        if leaf(&entry) != self.node(0, position, wait)? {
            return Err(self.damage());
        }
        Ok(EntryProof { position, path, entry })
    }

    /// Appends encoded entries. They are durable only after [`Catalogue::sync`].
    pub fn append(&self, encoded: &[Bytes]) -> io::Result<()> {
        let mut tail = self.tail.lock();
        let growth = Growth::of(&tail.frontier, encoded);
        self.store(&mut tail, encoded, growth).map(drop)
    }

    /// Makes every appended entry durable.
    pub fn sync(&self) -> io::Result<()> {
        let mut synced_size = self.synced_size.lock();
        if self.is_replaced.load(Ordering::Relaxed) {
            return Ok(());
        }
        let (synced, checkpoint) = {
            let mut tail = self.tail.lock();
            (self.describe(&tail), self.checkpoint_if_due(&mut tail))
        };
        if synced.head.size != *synced_size {
            self.files.sync()?;
            state_file::write(&self.synced_path, FORMAT, &synced)?;
            *synced_size = synced.head.size;
        }
        // Without it the next start is slower, and no worse.
        let _ = checkpoint.map(|file| replace(&self.synced_path.with_file_name(CHECKPOINT), file));
        Ok(())
    }

    fn checkpoint_if_due(&self, tail: &mut Tail) -> Option<NamedTempFile> {
        let worth_it = || REREADS_MIN.max(self.index.len() / NAMES_PER_REREAD);
        if tail.rereads < REREADS_MIN || tail.rereads < worth_it() || self.is_damaged() {
            return None;
        }
        tail.rereads = 0;
        let mark = Mark {
            head: Head::of(&tail.frontier),
            entries_end: tail.entries_end,
            slots: tail.slots,
        };
        checkpoint::write(folder_of(&self.synced_path), &self.secret, mark, &self.index).ok()
    }

    /// Durably drops every entry from `size` on. Look-ups miss until it returns.
    pub fn truncate(&self, size: u64) -> io::Result<()> {
        let mut synced_size = self.synced_size.lock();
        let mut tail = self.tail.lock();
        if size >= tail.frontier.size() {
            return Ok(());
        }
        if size > 0 {
            self.fit_packs(size)?;
        }
        // Opening may have checked only the slots after a checkpoint that is now of no use.
        let expected = match size {
            0 => 0,
            _ => tail.slots.wrapping_sub(checksum(
                &self.files,
                &self.index,
                size..tail.frontier.size(),
            )?),
        };
        let frontier = self.frontier(size)?;
        // First, so that no dropped node is cached under the new count.
        self.peaks.write().clone_from(&frontier);
        self.size.store(size, Ordering::Release);
        self.truncations.fetch_add(1, Ordering::Release);
        self.index.clear();
        *tail = self.load(frontier, expected)?;
        self.damaged.fetch_and(size > 0, Ordering::Relaxed);
        self.files.sync()?;
        state_file::write(&self.synced_path, FORMAT, &self.describe(&tail))?;
        *synced_size = size;
        self.fit_packs(size)?;
        self.files.truncate(size, tail.entries_end)
    }

    fn store(&self, tail: &mut Tail, encoded: &[Bytes], growth: Growth) -> io::Result<Vec<Entry>> {
        if growth.frontier.size() > ENTRIES_MAX {
            return Err(io::Error::new(ErrorKind::FileTooLarge, "the catalogue is full"));
        }
        let entries: Vec<_> = if self.is_opaque {
            Vec::new()
        } else {
            encoded.iter().map(|bytes| decode(bytes)).collect::<Result<_, _>>()?
        };
        let (first, mut end, mut slots) = (tail.frontier.size(), tail.entries_end, Vec::new());
        for (number, bytes) in encoded.iter().enumerate() {
            end += bytes.len() as u64;
            let entry = entries.get(number);
            let name = entry.and_then(name_of).map(|name| self.index.fingerprint(&name));
            let withdraws = name.is_some() && !entry.is_some_and(is_binding);
            slots.push(Slot { end, name, withdraws });
        }
        let slot_bytes: Vec<u8> = slots.iter().flat_map(|slot| slot.to_bytes()).collect();
        self.files.append(
            first,
            tail.entries_end,
            [&encoded.concat(), &slot_bytes, &growth.nodes],
        )?;

        self.peaks.write().clone_from(&growth.frontier);
        self.size.store(growth.frontier.size(), Ordering::Release);
        tail.frontier = growth.frontier;
        let mut rest = &slots[..];
        for stretch in self.layout.stretches(first..tail.frontier.size()) {
            let own;
            (own, rest) = rest.split_at((stretch.end - stretch.start) as usize);
            self.index_slots(tail, stretch.start, own)
                .inspect_err(|_| self.damaged.store(true, Ordering::Relaxed))?;
        }
        Ok(entries)
    }

    fn describe(&self, tail: &Tail) -> Synced {
        Synced { secret: self.secret, head: Head::of(&tail.frontier), slots: tail.slots }
    }

    /// Fills the index for the entries under `frontier`: from the checkpoint, and the slots after it,
    /// whose checksum must come to `slots`.
    fn load(&self, frontier: Frontier, slots: u64) -> io::Result<Tail> {
        self.peaks.write().clone_from(&frontier);
        let (size, mut tail) = (frontier.size(), Tail { frontier, ..Tail::default() });
        if self.packs.is_some() {
            let last = self.files.slots(size..size)?.0;
            // A wrong end would cut entries off.
            size.checked_sub(1).map(|last| self.read_one(last, true)).transpose()?;
            return Ok(Tail { entries_end: last, slots, ..tail });
        }
        let fits = |head: &Head| self.frontier(head.size).is_ok_and(|it| Head::of(&it) == *head);
        let (path, mut start) = (self.synced_path.with_file_name(CHECKPOINT), 0);
        if let Some(mark) = checkpoint::read(&path, &self.secret, fits, &self.index) {
            (start, tail.entries_end, tail.slots) = (mark.head.size, mark.entries_end, mark.slots);
        }
        self.files
            .visit_slots(start..size, |first, slots| self.index_slots(&mut tail, first, slots))?;
        if tail.slots == slots { Ok(tail) } else { Err(self.damage()) }
    }

    fn index_slots(&self, tail: &mut Tail, first: u64, slots: &[Slot]) -> io::Result<()> {
        for (position, slot) in (first..).zip(slots) {
            tail.slots = tail.slots.wrapping_add(self.index.checksum(position, *slot));
            tail.entries_end = slot.end;
        }
        for (position, slot) in (first..).zip(slots) {
            let Some(name) = slot.name.filter(|_| self.packs.is_none()) else { continue };
            let earlier = self.earlier_entry(name, position)?;
            tail.rereads += usize::from(earlier.is_some());
            self.index.set(name, earlier, position);
        }
        Ok(())
    }

    /// The indexed entry for the same name as entry `position`. Reads only if fingerprints match.
    fn earlier_entry(&self, name: Fingerprint, position: u64) -> io::Result<Option<u64>> {
        for candidate in self.index.candidates(name) {
            let later = self.entry(position)?;
            if self.entry(candidate)?.name() == later.name() {
                return Ok(Some(candidate));
            }
        }
        Ok(None)
    }

    fn files(&self, wait: bool) -> &Files {
        if wait { &self.files } else { &self.at_hand }
    }

    fn read_one(&self, position: u64, wait: bool) -> io::Result<Bytes> {
        self.check_within(position..position.saturating_add(1))?;
        Ok(self.read(position..position + 1, usize::MAX, wait)?.swap_remove(0))
    }

    fn read_unpacked(
        &self,
        positions: Range<u64>,
        bytes_wanted: usize,
        wait: bool,
    ) -> io::Result<Vec<Bytes>> {
        let files = self.files(wait);
        let read = || {
            let (start, slots) = files.slots(positions.clone())?;
            let (mut lengths, mut end) = (Vec::new(), start);
            for slot in slots {
                let length =
                    slot.end.checked_sub(end).filter(|&length| length <= ENTRY_BYTES_MAX as u64);
                lengths.push(length.ok_or_else(|| self.damage())? as usize);
                end = slot.end;
                if end - start >= bytes_wanted as u64 {
                    break;
                }
            }
            let mut bytes = files.entry_bytes(start..end)?;
            let entries: Vec<_> =
                lengths.into_iter().map(|length| bytes.split_to(length)).collect();
            let leaves = files.leaves(positions.start..positions.start + entries.len() as u64)?;
            let intact = entries.iter().map(|entry| leaf(entry)).eq(leaves);
            if intact { Ok(entries) } else { Err(self.damage()) }
        };
        read().map_err(|error| self.note_damage(error))
    }

    fn check_within(&self, range: Range<u64>) -> io::Result<()> {
        if range.start <= range.end && range.end <= self.size() {
            return Ok(());
        }
        Err(io::Error::new(ErrorKind::InvalidInput, "the catalogue has no such entry"))
    }

    fn note_damage(&self, error: io::Error) -> io::Error {
        match error.kind() {
            ErrorKind::UnexpectedEof | ErrorKind::InvalidData => self.damage(),
            // Bad sectors, and the failed checksums of ext4 and XFS.
            _ if matches!(
                Errno::from_io_error(&error),
                Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN)
            ) =>
            {
                io::Error::new(ErrorKind::InvalidData, format!("{}: {error}", self.damage()))
            }
            _ => error,
        }
    }

    fn damage(&self) -> io::Error {
        self.damaged.store(true, Ordering::Relaxed);
        damaged(&self.synced_path)
    }
}

/// Checks the slots of format 1 against their hash, and gives what format 2 would have stored.
fn upgrade(path: &Path, files: &Files) -> io::Result<Option<Synced>> {
    let Some(Synced::<Hash> { secret, head, slots }) = state_file::read(path, 1)? else {
        return Ok(None);
    };
    let mut hasher = blake3::Hasher::new();
    let hashed = files.visit_slots(0..head.size, |_, slots| {
        hasher.update(&Vec::from_iter(slots.iter().flat_map(|slot| slot.to_bytes())));
        Ok(())
    });
    if hashed.is_err() || Hash::from(hasher.finalize()) != slots {
        return Err(damaged(path));
    }
    Ok(Some(Synced { secret, head, slots: checksum(files, &Index::new(&secret), 0..head.size)? }))
}

fn checksum(files: &Files, index: &Index, positions: Range<u64>) -> io::Result<u64> {
    let mut sum = 0_u64;
    files.visit_slots(positions, |first, slots| {
        let each = (first..).zip(slots).map(|(position, slot)| index.checksum(position, *slot));
        sum = each.fold(sum, u64::wrapping_add);
        Ok(())
    })?;
    Ok(sum)
}

fn damaged(synced_path: &Path) -> io::Error {
    let folder = synced_path.with_file_name("");
    io::Error::new(
        ErrorKind::InvalidData,
        format!("the catalogue in {} is damaged", folder.display()),
    )
}

fn is_binding(entry: &Entry) -> bool {
    matches!(entry, Entry::Bind(_))
}

fn decode(encoded: &[u8]) -> io::Result<Entry> {
    let entry = codec::decode(encoded).ok().filter(|_| encoded.len() <= ENTRY_BYTES_MAX);
    entry.ok_or_else(|| io::Error::new(ErrorKind::InvalidInput, "not a catalogue entry"))
}

fn name_of(entry: &Entry) -> Option<NameId> {
    entry.name().map(|name| name.id())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A follower asks on the thread that keeps its lease.
    #[test]
    fn the_head_is_known_while_a_write_hangs() {
        let folder = tempfile::tempdir().unwrap();
        let catalogue = Arc::new(Catalogue::open(folder.path()).unwrap());
        let (reader, (tell, told)) = (catalogue.clone(), std::sync::mpsc::channel());
        let _writing = catalogue.tail.lock();
        std::thread::spawn(move || tell.send(reader.head().size));
        assert_eq!(told.recv_timeout(std::time::Duration::from_secs(30)), Ok(0));
    }
}
