//! Pack files: records laid end to end, written once and freed by punching holes, or by writing zeros
//! where the file system has no holes.
//!
//! A byte stays while the index lists a tree that uses it, or while someone has retained it. Space is
//! never written twice, so whoever has a retainer knows that the bytes have not changed.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use ridgeline_durable::{CachedFile, if_present, sync_folder};
use ridgeline_proof::lab;
use rustix::fs::{FallocateFlags, Mode, OFlags, SeekFrom};

use super::blocks::{BLOCK_BYTES, Blocks};
use super::coverage::{Coverage, Extent};
use crate::limits::{DIRECT_READ_BYTES, OPEN_PACKS_MAX, PACK_BYTES};

const LISTED: usize = 0;
const RETAINED: usize = 1;

/// A pack that has taken writes since this process started.
pub struct Written {
    /// The pack's number.
    pub number: u32,
    file: File,
    failed: AtomicBool,
}

impl Written {
    /// Makes all finished writes durable. Linux reports a lost write to one sync only and lets
    /// the next succeed, so a pack that has failed once stays failed. Only one thread calls this.
    pub fn sync(&self) -> io::Result<()> {
        if self.failed.load(Ordering::Acquire) {
            return Err(io::Error::other("an earlier sync of this pack failed"));
        }
        let synced = match lab::switch("fail-sync") {
            true => Err(rustix::io::Errno::IO.into()),
            false => self.file.sync_data(),
        };
        synced.inspect_err(|_| self.failed.store(true, Ordering::Release))
    }
}

/// Keeps bytes from being freed until it is dropped.
pub struct Retainer {
    packs: Arc<Packs>,
    extents: Vec<Extent>,
}

impl Retainer {
    /// Keeps the bytes until they are given to [`Packs::release`].
    pub fn keep(mut self) -> Vec<Extent> {
        std::mem::take(&mut self.extents)
    }
}

impl Drop for Retainer {
    fn drop(&mut self) {
        self.packs.release(&self.extents);
    }
}

struct Space {
    /// The pack that takes new records, and its length.
    current: Option<(Arc<Written>, u32)>,
    next_number: u32,
    used: Coverage<2>,
}

/// The folder of packs.
pub struct Packs {
    folder: PathBuf,
    space: Mutex<Space>,
    readers: Cache<u32, Arc<CachedFile>>,
    has_failed_to_free: AtomicBool,
}

/// How the packs on disk differ from what the index lists.
#[derive(Default)]
pub struct Survey {
    /// Ranges that the index does not account for. Each is retained until it is released.
    pub unlisted: Vec<Extent>,
    /// Listed bytes whose file is gone or too short.
    pub absent: Coverage<1>,
}

impl Packs {
    /// Opens the folder, given the extents that the index lists. Old packs take no more writes.
    pub fn open(folder: &Path, listed: &[Extent]) -> io::Result<(Arc<Self>, Survey)> {
        let lengths = pack_lengths(folder)?;
        let (mut used, mut survey) = (Coverage::default(), Survey::default());
        for &extent in listed {
            used.add(extent, LISTED);
            let offset = lengths.get(&extent.pack).map_or(0, |len| *len).max(extent.offset);
            if offset < extent.end() {
                survey.absent.include(Extent { offset, len: extent.end() - offset, ..extent });
            }
        }
        for (&pack, &len) in &lengths {
            // An empty file counts as one byte, so that releasing it deletes it.
            survey.unlisted.extend(used.gaps(Extent { pack, offset: 0, len: len.max(1) }));
        }
        survey.unlisted.iter().for_each(|extent| used.add(*extent, RETAINED));
        let next_number = used.iter().last().map_or(0, |(last, _)| last.pack + 1);
        let space = Mutex::new(Space { current: None, next_number, used });
        let readers = Cache::new(OPEN_PACKS_MAX);
        let has_failed_to_free = AtomicBool::new(false);
        Ok((
            Arc::new(Self { folder: folder.to_owned(), space, readers, has_failed_to_free }),
            survey,
        ))
    }

    /// Writes the parts of a record end to end, and pads it to a whole block, without syncing it.
    /// Several threads may write at once.
    pub fn append(
        self: &Arc<Self>,
        parts: [&[u8]; 2],
    ) -> io::Result<(Arc<Written>, Extent, Retainer)> {
        let len: usize = parts.iter().map(|part| part.len()).sum();
        let padding = &[0; BLOCK_BYTES][..len.next_multiple_of(BLOCK_BYTES) - len];
        let (pack, extent) = self.reserve((len + padding.len()) as u32)?;
        let retainer = Retainer { packs: self.clone(), extents: vec![extent] };
        let mut offset = u64::from(extent.offset);
        for part in parts.into_iter().chain([padding]) {
            pack.file.write_all_at(part, offset)?;
            offset += part.len() as u64;
        }
        Ok((pack, extent, retainer))
    }

    fn reserve(&self, len: u32) -> io::Result<(Arc<Written>, Extent)> {
        let mut space = self.space.lock();
        let usable = |(pack, end): &(Arc<Written>, u32)| {
            *end < PACK_BYTES && !pack.failed.load(Ordering::Acquire)
        };
        let (pack, offset) = match space.current.take().filter(usable) {
            Some(current) => current,
            None => {
                space.next_number += 1;
                (Arc::new(self.create(space.next_number - 1)?), 0)
            }
        };
        space.current = Some((pack.clone(), offset + len));
        let extent = Extent { pack: pack.number, offset, len };
        space.used.add(extent, RETAINED);
        Ok((pack, extent))
    }

    fn create(&self, number: u32) -> io::Result<Written> {
        let file = File::create_new(self.path(number))?;
        sync_folder(&self.folder)?;
        Ok(Written { number, file, failed: AtomicBool::new(false) })
    }

    /// A pack to sync, for a record that was found in it.
    pub fn reopen(&self, number: u32) -> io::Result<Arc<Written>> {
        let file = File::open(self.path(number))?;
        Ok(Arc::new(Written { number, file, failed: AtomicBool::new(false) }))
    }

    /// Retains these extents. `None` if any of their bytes has been freed.
    pub fn retain(self: &Arc<Self>, extents: Vec<Extent>) -> Option<Retainer> {
        let used = &mut self.space.lock().used;
        if extents.iter().any(|extent| used.gaps(*extent).next().is_some()) {
            return None;
        }
        extents.iter().for_each(|extent| used.add(*extent, RETAINED));
        Some(Retainer { packs: self.clone(), extents })
    }

    /// Ends retainers that were kept.
    pub fn release(&self, extents: &[Extent]) {
        self.leave(extents, RETAINED);
    }

    /// Counts extents that the index has just listed. They must be retained or listed already.
    pub fn list(&self, extents: &[Extent]) {
        let used = &mut self.space.lock().used;
        extents.iter().for_each(|extent| used.add(*extent, LISTED));
    }

    /// Undoes [`Packs::list`].
    pub fn unlist(&self, extents: &[Extent]) {
        self.leave(extents, LISTED);
        if lab::planted("free-shared-bytes") {
            extents.iter().for_each(|extent| self.punch(*extent));
        }
    }

    /// Starts again from an index that may have lost rows. Retains and returns what only they used.
    pub fn relist(&self, listed: &[Extent]) -> Vec<Extent> {
        let (mut used, mut unlisted) = (Coverage::default(), Vec::new());
        listed.iter().for_each(|extent| used.add(*extent, LISTED));
        let mut space = self.space.lock();
        for (extent, before) in space.used.iter() {
            used.edit(extent, |part, users| {
                let is_lost = before[LISTED] > 0 && users[LISTED] == 0;
                users[RETAINED] = before[RETAINED] + u32::from(is_lost);
                unlisted.extend(is_lost.then_some(part));
            });
        }
        space.used = used;
        unlisted
    }

    /// Whether the index lists any byte of `extent` more than once.
    pub fn is_shared(&self, extent: Extent) -> bool {
        self.space.lock().used.parts(extent).any(|(_, users)| users[LISTED] > 1)
    }

    /// Takes one user from each extent, and frees the bytes and the packs that have none left.
    fn leave(&self, extents: &[Extent], kind: usize) {
        let (mut space, mut freed) = (self.space.lock(), Vec::new());
        for &extent in extents {
            space.used.edit(extent, |part, users| {
                users[kind] -= 1;
                freed.extend((*users == Coverage::UNUSED).then_some(part));
            });
        }
        // A block is given back only by a hole that spans it, so each hole grows to its blocks' ends.
        let around = |part: &Extent| space.used.gaps(part.rounded_out(BLOCK_BYTES as u32));
        let mut holes: Vec<_> = freed.iter().flat_map(around).collect();
        let emptied = holes.extract_if(.., |hole| !space.used.uses_pack(hole.pack));
        let mut emptied: Vec<_> = emptied.map(|hole| hole.pack).collect();
        space.current.take_if(|(current, _)| emptied.contains(&current.number));
        drop(space);
        holes.into_iter().for_each(|hole| self.punch(hole));
        emptied.dedup();
        for pack in emptied {
            self.readers.remove(&pack);
            self.note_freeing(pack, fs::remove_file(self.path(pack)));
        }
    }

    /// Frees a range. Where the file system cannot, the bytes are overwritten, and the space returns
    /// with the whole pack.
    fn punch(&self, extent: Extent) {
        let punch = |file: File| {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let punched = !lab::switch("no-holes")
                && rustix::fs::fallocate(&file, flags, extent.offset.into(), extent.len.into())
                    .is_ok();
            if punched { Ok(()) } else { write_zeros(&file, extent) }
        };
        let file = File::options().read(true).write(true).open(self.path(extent.pack));
        self.note_freeing(extent.pack, file.and_then(punch));
    }

    /// A pack that is gone has nothing left to free.
    fn note_freeing(&self, pack: u32, outcome: io::Result<()>) {
        if let Err(error) = if_present(outcome) {
            tracing::warn!(pack, %error, "cannot erase freed bytes; the next start tries again");
            self.has_failed_to_free.store(true, Ordering::Release);
        }
    }

    /// Whether any freed bytes may still be on the disk.
    pub fn has_failed_to_free(&self) -> bool {
        self.has_failed_to_free.load(Ordering::Acquire)
    }

    /// Fills `into` from the start of `extent`. Without `wait`, it fails with
    /// [`io::ErrorKind::WouldBlock`] rather than wait for the disk.
    pub fn read(&self, extent: Extent, into: &mut [u8], wait: bool) -> io::Result<()> {
        let reader = match wait {
            true => self.reader(extent.pack)?,
            false => self.readers.get(&extent.pack).ok_or(io::ErrorKind::WouldBlock)?,
        };
        reader.read_exact_at(into, extent.offset.into(), wait)
    }

    /// Like [`Packs::read`], but from the disk itself, so that a check sees what a restart would find
    /// and evicts nothing.
    pub fn read_from_disk(&self, extent: Extent, into: &mut [u8]) -> io::Result<()> {
        let offsets = (extent.offset..).step_by(DIRECT_READ_BYTES);
        let mut steps = into.chunks_mut(DIRECT_READ_BYTES).zip(offsets);
        steps.try_for_each(|(into, offset)| self.read_directly(Extent { offset, ..extent }, into))
    }

    fn read_directly(&self, extent: Extent, into: &mut [u8]) -> io::Result<()> {
        let around = Extent { len: into.len() as u32, ..extent }.rounded_out(BLOCK_BYTES as u32);
        let (path, mut blocks) = (self.path(extent.pack), Blocks::new(around.len as usize));
        let mut read = |flags| {
            let file = File::from(rustix::fs::open(&path, flags | OFlags::CLOEXEC, Mode::empty())?);
            file.read_exact_at(&mut blocks, around.offset.into())
        };
        match read(OFlags::RDONLY | OFlags::DIRECT) {
            // The file system has no direct I/O, or only in blocks larger than ours.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => read(OFlags::RDONLY)?,
            outcome => outcome?,
        }
        into.copy_from_slice(&blocks[(extent.offset - around.offset) as usize..][..into.len()]);
        Ok(())
    }

    /// The first block at or after `offset` that is not in a hole.
    pub fn next_data(&self, pack: u32, offset: u32) -> io::Result<Option<u32>> {
        match rustix::fs::seek(self.reader(pack)?.file(), SeekFrom::Data(offset.into())) {
            Ok(found) => Ok(u32::try_from(found - found % BLOCK_BYTES as u64).ok()),
            Err(rustix::io::Errno::NXIO) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// The space that is left on the disk.
    pub fn free_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.folder)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// A file with no name on their disk.
    pub fn temporary_file(&self) -> io::Result<File> {
        tempfile::tempfile_in(&self.folder)
    }

    fn reader(&self, pack: u32) -> io::Result<Arc<CachedFile>> {
        self.readers.get_or_insert_with(&pack, || Ok(Arc::new(File::open(self.path(pack))?.into())))
    }

    fn path(&self, pack: u32) -> PathBuf {
        self.folder.join(format!("{pack:08}.pack"))
    }
}

/// Overwrites what the file has of `extent`. Each start frees every unused range again, so zeros
/// are not written twice.
pub(super) fn write_zeros(file: &File, extent: Extent) -> io::Result<()> {
    let end = file.metadata()?.len().min(extent.end().into());
    let mut buffer = vec![0; DIRECT_READ_BYTES.min(extent.len as usize)];
    for offset in (u64::from(extent.offset)..end).step_by(DIRECT_READ_BYTES) {
        let piece = &mut buffer[..DIRECT_READ_BYTES.min((end - offset) as usize)];
        let was_read = file.read_exact_at(piece, offset).is_ok();
        if !was_read || piece.iter().any(|&byte| byte != 0) {
            piece.fill(0);
            file.write_all_at(piece, offset)?;
        }
    }
    Ok(())
}

/// `None` if a failed read says that the bytes are lost. A process that is only short of something,
/// such as descriptors, keeps its error.
pub fn unless_lost<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    let is_loss = |error: &io::Error| {
        matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
            || rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
    };
    read.map(Some).or_else(|error| if is_loss(&error) { Ok(None) } else { Err(error) })
}

fn pack_lengths(folder: &Path) -> io::Result<HashMap<u32, u32>> {
    let mut lengths = HashMap::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name();
        if let Some(number) = name.to_str().and_then(|it| it.strip_suffix(".pack")?.parse().ok()) {
            lengths.insert(number, entry.metadata()?.len().min(u64::from(2 * PACK_BYTES)) as u32);
        }
    }
    Ok(lengths)
}
