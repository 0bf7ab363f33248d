//! One staged file, which is hashed as it is written if it has a [`Guard`], and is otherwise read back.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use rayon::prelude::*;
use ridgeline_durable::if_present;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::guard::Guard;
use crate::base::error::{Error, at};
use crate::base::files::{begin_sync, open_to_write};
use crate::base::limits::{
    BATCH_BYTES, LONG_FILE_BYTES, PARTIAL_SECTIONS_MAX, SECTION_BYTES, WRITE_BACK_BYTES,
};
use crate::base::progress::Meter;
use crate::base::sections::{self, SectionHash, read_range, write_at};
use crate::record::rows::Stamp;
use crate::survey::method::Method;

/// Bounds the memory of every [`Partial::copy`].
static PARTIAL_SECTIONS: Semaphore = Semaphore::const_new(PARTIAL_SECTIONS_MAX);

/// Any thread may write to it, but no byte may be written twice.
pub(crate) struct StagedFile {
    /// The entry of the manifest that it is for.
    pub entry: usize,
    pub path: PathBuf,
    pub method: Method,
    /// The length of that entry's file.
    full_length: u64,
    /// Its own length, once it is complete.
    pub length: u64,
    /// An earlier call left it.
    pub is_resumed: bool,
    /// With [`Method::InPlace`], the hashes of the old file, once that has been read.
    pub old_hashes: OnceLock<Vec<SectionHash>>,
    slots: Mutex<Vec<Slot>>,
    /// The bytes written so far. Writers sleep on this lock, where in the file system they would spin on the file's.
    written: Mutex<u64>,
    access: Mutex<Access>,
}

/// How a staged file is written.
enum Access {
    Unopened,
    Guarded(Guard),
    /// Each writer opens it, and so may any other program.
    Unguarded,
}

/// What is known of one staged section.
enum Slot {
    Empty,
    Partial(Box<Partial>),
    Hashed(SectionHash),
    /// It must be read to be hashed.
    Unseen,
}

struct Partial {
    lacking: usize,
    /// With no memory for this, the section is read back as soon as it is whole.
    copy: Option<(Vec<u8>, SemaphorePermit<'static>)>,
}

impl StagedFile {
    pub fn new(entry: usize, path: PathBuf, method: Method, full_length: u64) -> Self {
        let length = method.staged_length(full_length);
        let slots = Mutex::new((0..sections::count(length)).map(|_| Slot::Empty).collect());
        Self {
            entry,
            path,
            method,
            full_length,
            length,
            is_resumed: false,
            old_hashes: OnceLock::new(),
            slots,
            written: Mutex::new(0),
            access: Mutex::new(Access::Unopened),
        }
    }

    /// Whether it is for a long file, though it may hold little of that.
    pub fn is_long(&self) -> bool {
        self.full_length >= LONG_FILE_BYTES
    }

    /// Opens it for writing. Only the first call makes it, since a cleaner or a virus scanner may delete it.
    pub fn open(&self) -> Result<Arc<File>, Error> {
        let mut access = self.access();
        if let Access::Unopened = *access {
            let file = open_to_write(&self.path).map_err(at(&self.path))?;
            *access = Access::Unguarded;
            if !self.is_long() {
                return Ok(Arc::new(file));
            }
            drop(file);
            *access = Guard::new(&self.path).map_or(Access::Unguarded, Access::Guarded);
        }
        if let Access::Guarded(guard) = &*access {
            return Ok(guard.file.clone());
        }
        drop(access);
        let opened = if_present(File::options().write(true).open(&self.path));
        opened.map_err(at(&self.path))?.map(Arc::new).ok_or_else(|| Error::changed(&self.path))
    }

    /// Says that `range` gets its bytes in another way than by [`StagedFile::write`].
    pub fn skip(&self, range: Range<u64>) {
        let mut slots = self.slots();
        for (slot, _) in sections::cut(range, SECTION_BYTES) {
            slots[slot as usize] = Slot::Unseen;
        }
    }

    /// Writes through `file`, which [`StagedFile::open`] has given.
    pub fn write(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let length = bytes.len() as u64;
        let mut written = self.written.lock().expect("nothing panics under the lock");
        write_at(file, offset, bytes)?;
        let before = *written;
        *written += length;
        drop(written);
        if matches!(*self.access(), Access::Guarded(_)) {
            for (slot, part) in sections::cut(offset..offset + length, SECTION_BYTES) {
                let bytes = &bytes[(part.start - offset) as usize..(part.end - offset) as usize];
                self.note(file, slot, (part.start % SECTION_BYTES) as usize, bytes)?;
            }
        }
        if before / WRITE_BACK_BYTES != (before + length) / WRITE_BACK_BYTES {
            begin_sync(file);
        }
        Ok(())
    }

    /// The hash of each staged section, and the file's stamp from before they were known. It reads those
    /// that were not seen whole, or all unless a guard has held. `None` if the file has the wrong length.
    pub fn hashes(&self, meter: &Meter) -> io::Result<Option<(Vec<SectionHash>, Stamp)>> {
        let found = self.path.symlink_metadata().ok().filter(|found| found.is_file());
        let stamp = found.map(|found| Stamp::of(&self.path, &found));
        let has_only_our_bytes = match std::mem::replace(&mut *self.access(), Access::Unguarded) {
            Access::Guarded(guard) => guard.has_held(&self.path),
            Access::Unopened | Access::Unguarded => false,
        };
        let Some(stamp) = stamp.filter(|stamp| stamp.length == self.length) else {
            return Ok(None);
        };
        let slots = std::mem::take(&mut *self.slots());
        let mut hashes = vec![SectionHash::default(); slots.len()];
        let mut unseen = Vec::new();
        let mut seen_bytes = 0;
        for ((number, slot), into) in (0..).zip(slots).zip(&mut hashes) {
            let range = sections::range(number, self.length);
            match slot {
                Slot::Hashed(hash) if has_only_our_bytes => {
                    *into = hash;
                    seen_bytes += range.end - range.start;
                }
                _ => unseen.push((number, range, into)),
            }
        }
        meter.add(seen_bytes)?;
        let read_back = |bytes: &mut Vec<u8>, batch: &mut [(u32, Range<u64>, &mut SectionHash)]| {
            let file = File::open(&self.path)?;
            batch.iter_mut().try_for_each(|(number, range, into)| {
                read_range(&file, range.clone(), bytes)?;
                **into = self.hash(*number, bytes);
                meter.add(bytes.len() as u64)
            })
        };
        let mut batches = unseen.chunks_mut((BATCH_BYTES / SECTION_BYTES) as usize);
        if batches.len() > 1 {
            batches.par_bridge().try_for_each_init(Vec::new, read_back)?;
        } else if let Some(batch) = batches.next() {
            read_back(&mut Vec::new(), batch)?;
        }
        Ok(Some((hashes, stamp)))
    }

    /// Takes note of `bytes`, which were written through `file` at `start` within a staged section.
    fn note(&self, file: &File, number: u32, start: usize, bytes: &[u8]) -> io::Result<()> {
        let range = sections::range(number, self.length);
        let length = (range.end - range.start) as usize;
        let hash = if bytes.len() == length {
            self.hash(number, bytes)
        } else {
            let Some(Partial { copy, .. }) =
                self.slots()[number as usize].gather(length, start, bytes)
            else {
                return Ok(());
            };
            let mut whole = copy.map(|(bytes, _memory)| bytes).unwrap_or_default();
            if whole.is_empty() {
                read_range(file, range, &mut whole)?;
            }
            self.hash(number, &whole)
        };
        self.slots()[number as usize] = Slot::Hashed(hash);
        Ok(())
    }

    fn hash(&self, slot: u32, bytes: &[u8]) -> SectionHash {
        let section = self.method.sections().map_or(slot, |sections| sections[slot as usize]);
        sections::hash(section, self.full_length, bytes)
    }

    fn access(&self) -> MutexGuard<'_, Access> {
        self.access.lock().expect("nothing panics under the lock")
    }

    fn slots(&self) -> MutexGuard<'_, Vec<Slot>> {
        self.slots.lock().expect("nothing panics under the lock")
    }
}

impl Slot {
    /// Adds a part to a section of this length, and gives the section if that completes it.
    fn gather(&mut self, length: usize, start: usize, part: &[u8]) -> Option<Partial> {
        let mut partial = match std::mem::replace(self, Self::Unseen) {
            Self::Empty => {
                let memory = PARTIAL_SECTIONS.try_acquire().ok();
                Box::new(Partial { lacking: length, copy: memory.map(|it| (vec![0; length], it)) })
            }
            Self::Partial(partial) => partial,
            Self::Hashed(_) | Self::Unseen => return None,
        };
        partial.lacking = partial.lacking.checked_sub(part.len())?;
        if let Some((bytes, _)) = &mut partial.copy {
            bytes[start..][..part.len()].copy_from_slice(part);
        }
        if partial.lacking == 0 {
            return Some(*partial);
        }
        *self = Self::Partial(partial);
        None
    }
}

/// Writes chunks, without a system call for each while they follow one another in one file.
#[derive(Default)]
pub(crate) struct Sink<'a> {
    open: Option<(&'a StagedFile, Arc<File>)>,
    offset: u64,
    gathered: Vec<u8>,
    /// How many times it has gone on to another file.
    pub opened: usize,
}

impl<'a> Sink<'a> {
    pub fn write(&mut self, to: &'a StagedFile, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        let is_open = self.open.as_ref().is_some_and(|(open, _)| open.entry == to.entry);
        let gathered = self.gathered.len() as u64;
        if !is_open || offset != self.offset + gathered || gathered >= BATCH_BYTES {
            self.flush()?;
            self.offset = offset;
        }
        if !is_open {
            self.open = Some((to, to.open()?));
            self.opened += 1;
        }
        self.gathered.extend_from_slice(bytes);
        Ok(())
    }

    pub fn flush(&mut self) -> Result<(), Error> {
        if let Some((staged, file)) = &self.open {
            staged.write(file, self.offset, &self.gathered).map_err(at(&staged.path))?;
        }
        self.gathered.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Hash;

    use super::*;

    #[test]
    fn parts_that_come_in_any_order_or_by_another_way_give_the_digest_of_what_is_on_the_disk() {
        let folder = tempfile::tempdir().unwrap();
        for seed in 0..50 {
            let _no_memory =
                PARTIAL_SECTIONS.try_acquire_many(PARTIAL_SECTIONS_MAX as u32 * (seed % 2) as u32);
            let mut random = fastrand::Rng::with_seed(seed);
            let mut bytes = vec![0; random.usize(1..400_000)];
            random.fill(&mut bytes);
            let length = bytes.len() as u64;
            let staged =
                StagedFile::new(0, folder.path().join(seed.to_string()), Method::Whole, length);
            open_to_write(&staged.path).unwrap();
            *staged.access() = Guard::new(&staged.path).map_or(Access::Unguarded, Access::Guarded);
            let file = staged.open().unwrap();
            let mut parts = Vec::from_iter(sections::cut(0..length, random.u64(3000..150_000)));
            random.shuffle(&mut parts);
            for (_, range) in parts {
                let part = &bytes[range.start as usize..range.end as usize];
                if random.u8(..8) == 0 {
                    write_at(&file, range.start, part).unwrap();
                } else {
                    staged.write(&file, range.start, part).unwrap();
                }
            }
            let (hashes, _) = staged.hashes(&Meter::unheard()).unwrap().unwrap();
            assert_eq!(sections::digest(&hashes), Hash::of(&bytes), "seed {seed}");
        }
    }
}
