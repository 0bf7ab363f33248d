//! Builds what is new of each changed file beside the install.
//!
//! The [`Layout`] says how much of each file is staged. [`Stage::plan`] finds which of those bytes the
//! install has, and lists the rest as [`Gaps`]. [`Stage::copy`] then runs beside the download, and
//! [`Stage::check`] compares the result with the manifest.

mod copy;
mod file;
mod guard;
mod layout;
mod reflink;
#[cfg(target_os = "linux")]
mod snapshots;
mod trees;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::prelude::*;
use ridgeline_durable::if_present;
use ridgeline_release::{Chunk, ChunkReader, Content, Places, placed};

pub(crate) use self::copy::{Copies, Earlier};
pub(crate) use self::file::{Sink, StagedFile};
use self::layout::Job;
pub(crate) use self::layout::Layout;
pub(crate) use self::trees::Trees;
use crate::base::error::{Error, at};
use crate::base::files::create_anew;
use crate::base::limits::{CLOCK_TICK, LONG_FILE_BYTES, SECTION_BYTES};
use crate::base::progress::{Meter, Step};
use crate::base::sections::{self, SectionHash};
use crate::fetch::wanted::Wanted;
use crate::record::rows::Stamp;
use crate::record::syncing::sync_disks_for;
use crate::survey::local::Local;
use crate::survey::method::{Method, overwritten};
use crate::survey::work::Work;

/// The staged files, in the manifest's order, and what each takes from the install.
pub(crate) struct Stage {
    files: Vec<(StagedFile, Copies)>,
    pub local: Arc<Local>,
    pub trees: Trees,
    /// About how many files the download has written since [`Stage::write_back`] last did anything.
    unsynced_files: AtomicUsize,
}

/// What the staged files lack, and what the folder has that a delta could make it from.
pub(crate) struct Gaps {
    /// Its files are numbered as those of the [`Stage`].
    pub wanted: Wanted,
    pub local: Arc<Local>,
    /// The entry of the first file that lacks something.
    pub first: Option<usize>,
    /// The disk space that the update has yet to take.
    pub room: u64,
    /// What it would take if there were no more.
    pub least_room: u64,
    /// What earlier attempts have fetched, as a multiple of what is missing.
    pub fetched_per_missing: f64,
}

/// A staged file that has passed [`Stage::check`]. A commit takes no other.
pub(crate) struct Sound {
    pub entry: usize,
    pub path: PathBuf,
    pub method: Method,
    /// While it has this stamp, it has the bytes that were checked. With [`Method::InTurn`] the digest is
    /// checked only when the whole file is built.
    pub stamp: Stamp,
    /// With [`Method::InPlace`], the hashes of the staged sections.
    pub hashes: Vec<SectionHash>,
    /// With [`Method::InPlace`], those of the sections that are [`overwritten`].
    pub old_hashes: Vec<SectionHash>,
    _checked: (),
}

/// Where one file's bytes come from, as far as that is known.
struct Sources {
    file: StagedFile,
    copies: Copies,
    /// For each chunk, whether it has no source yet.
    is_missing: Vec<bool>,
    /// The bytes that earlier calls have staged, and that the old file lacks.
    fetched: u64,
}

impl Stage {
    /// Reads only what earlier calls have staged, and writes nothing.
    pub fn plan(work: &Work, layout: &Layout, local: Arc<Local>) -> Result<(Self, Gaps), Error> {
        let jobs = &layout.jobs;
        let all = jobs.iter().map(|job| Sources::in_own_path(work, job));
        let mut all = all.collect::<Result<Vec<_>, _>>()?;
        let missing = all.iter().zip(jobs).flat_map(|(sources, job)| sources.missing(job));
        let elsewhere = local.places_of(missing.map(|(_, chunk)| chunk));
        all.par_iter_mut().zip(jobs).for_each(|(sources, job)| sources.borrow(job, &elsewhere));

        let missing = || all.iter().zip(jobs).map(|(sources, job)| sources.missing(job));
        let missing_bytes: u64 =
            missing().flatten().map(|(_, chunk)| u64::from(chunk.length)).sum();
        let fetched: u64 = all.iter().map(|sources| sources.fetched).sum();
        let first = all.iter().find(|sources| sources.is_missing.contains(&true));
        let gaps = Gaps {
            wanted: Wanted::new(Places::new(missing().map(|chunks| (PathBuf::new(), chunks)))),
            local: local.clone(),
            first: first.map(|sources| sources.file.entry),
            room: layout.room(work),
            least_room: layout.least_room(work),
            fetched_per_missing: fetched as f64 / missing_bytes.max(1) as f64,
        };
        let files = all.into_iter().map(|sources| (sources.file, sources.copies)).collect();
        Ok((Self { files, local, trees: layout.trees.clone(), unsynced_files: 0.into() }, gaps))
    }

    /// A stage of empty files for these entries, which takes nothing from the install.
    pub fn afresh(&self, work: &Work, entries: &[usize]) -> Result<Self, Error> {
        let mut files = Vec::new();
        for &entry in entries {
            let (path, content) = work.file(entry);
            let staged = self.trees.staged(path).unwrap_or_else(|| work.site.staged(path));
            let _ = std::fs::remove_file(&self.file(entry).path);
            create_anew(&staged).map_err(at(&staged))?;
            files.push((
                StagedFile::new(entry, staged, Method::Whole, content.length()),
                Copies::default(),
            ));
        }
        Ok(Self {
            files,
            local: self.local.clone(),
            trees: self.trees.clone(),
            unsynced_files: 0.into(),
        })
    }

    pub fn file_count(&self) -> usize {
        self.files.len()
    }

    /// The staged file of an entry that has one.
    pub fn file(&self, entry: usize) -> &StagedFile {
        let found = self.files.binary_search_by_key(&entry, |(file, _)| file.entry);
        &self.files[found.expect("the entry is staged")].0
    }

    /// Reports that copying begins.
    pub fn begin_copying(&self, work: &Work) -> Meter {
        let bytes = |(file, copies): &(StagedFile, Copies)| {
            copies.bytes() + self.unread_base(work, file).map_or(0, Content::length)
        };
        work.watcher.begin(Step::Copying, self.files.iter().map(bytes).sum())
    }

    /// What the survey has taken the old file for by its stamp, if that is to be patched in place.
    fn unread_base(&self, work: &Work, file: &StagedFile) -> Option<&Content> {
        let (path, _) = work.file(file.entry);
        match file.method {
            Method::InPlace(_) if !self.local.hashes.contains_key(path) => self.local.content(path),
            _ => None,
        }
    }

    /// Writes all that the install can lend, and reads the files that are to be patched in place.
    pub fn copy(&self, work: &Work, meter: Meter) -> Result<(), Error> {
        let copy = |(file, copies): &(StagedFile, Copies)| {
            let is_too_long = || file.path.metadata().is_ok_and(|found| found.len() > file.length);
            if file.length == 0 || (file.is_resumed && is_too_long()) {
                file.open()?.set_len(file.length).map_err(at(&file.path))?;
            }
            copies.make(file, &meter)?;
            // The survey may have taken a long file by its stamp, which rot does not change.
            let (path, _) = work.file(file.entry);
            if let Some(old) = self.unread_base(work, file) {
                let hashes = sections::of_installed(&work.site.root.join(path), old, &meter)?;
                file.old_hashes.get_or_init(|| hashes);
            }
            match self.local.content(path) {
                Some(old) if file.method == Method::Whole && old.length() >= LONG_FILE_BYTES => {
                    copies.check_the_rest(&work.site.root.join(path), old, &meter)
                }
                _ => Ok(()),
            }
        };
        // Long files go one after another, so that a spinning disk need not seek between them.
        let (long, short): (Vec<_>, Vec<_>) =
            self.files.iter().partition(|(file, _)| file.is_long());
        short.into_par_iter().try_for_each(copy)?;
        long.into_iter().try_for_each(copy)?;
        meter.finish();
        Ok(())
    }

    /// Writes those of `chunks` that are `wanted`, and that `bytes` really holds. Says whether it held
    /// all of them.
    pub fn receive(&self, wanted: &Wanted, chunks: &[Chunk], bytes: &[u8]) -> Result<bool, Error> {
        let mut sink = Sink::default();
        let held_all = wanted.receive(chunks, bytes, |chunk, bytes| {
            let mut places = wanted.places(chunk);
            places.try_for_each(|(file, offset)| sink.write(&self.files[file].0, offset, bytes))
        })?;
        self.unsynced_files.fetch_add(sink.opened, Ordering::Relaxed);
        sink.flush().map(|()| held_all)
    }

    /// Syncs the disks if the download has written very many files. A long file sees to that itself.
    pub fn write_back(&self, work: &Work) -> Result<(), Error> {
        let files = self.unsynced_files.load(Ordering::Relaxed);
        if sync_disks_for(&work.site, files.min(self.files.len()))? {
            self.unsynced_files.fetch_sub(files, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Gives the files that have their digests, and the entries of those that do not. Call it once.
    pub fn check(&self, work: &Work) -> Result<(Vec<Sound>, Vec<usize>), Error> {
        let total = self.files.iter().map(|(file, _)| file.length).sum();
        let meter = work.watcher.begin(Step::Checking, total);
        if !self.files.is_empty() {
            // Another program's write in the same tick as our last would leave a stamp as it is.
            std::thread::sleep(CLOCK_TICK);
        }
        let checked = self.files.par_iter().map(|(file, _)| self.check_one(work, file, &meter));
        let checked: Vec<_> = checked.collect::<Result<_, _>>()?;
        let wrong = self.files.iter().zip(&checked).filter(|(_, sound)| sound.is_none());
        let wrong = Vec::from_iter(wrong.map(|((file, _), _)| file.entry));
        if wrong.is_empty() {
            meter.finish();
        }
        Ok((checked.into_iter().flatten().collect(), wrong))
    }

    fn check_one(
        &self,
        work: &Work,
        file: &StagedFile,
        meter: &Meter,
    ) -> Result<Option<Sound>, Error> {
        let (path, new) = work.file(file.entry);
        let node = &work.manifest.entries()[file.entry].node;
        if_present(work.site.volume(path).give_mode(&file.path, node)).map_err(at(&file.path))?;
        let Some((mut hashes, stamp)) = file.hashes(meter).map_err(at(&file.path))? else {
            return Ok(None);
        };
        let mut old_hashes = Vec::new();
        let is_sound = match &file.method {
            Method::Whole => sections::digest(&std::mem::take(&mut hashes)) == new.digest,
            Method::InTurn(_) => true,
            Method::InPlace(changed) => {
                let old = self.local.content(path).expect("only a file that is there is patched");
                let all = file.old_hashes.get().or(self.local.hashes.get(path));
                let mut all = all.expect("the survey or the copy has read it").clone();
                let lost = overwritten(changed, old.length(), new.length());
                old_hashes = lost.map(|section| all[section as usize]).collect();
                all.resize(sections::count(new.length()) as usize, SectionHash::default());
                for (section, hash) in changed.iter().zip(&hashes) {
                    all[*section as usize] = *hash;
                }
                sections::digest(&all) == new.digest
            }
        };
        if !is_sound {
            return Ok(None);
        }
        let StagedFile { entry, path, method, .. } = file;
        Ok(Some(Sound {
            entry: *entry,
            path: path.clone(),
            method: method.clone(),
            stamp,
            hashes,
            old_hashes,
            _checked: (),
        }))
    }
}

impl Sources {
    /// Looks in the staged file, and in the old file of the same path.
    fn in_own_path(work: &Work, job: &Job) -> Result<Self, Error> {
        let Job { entry, new, method, staged, .. } = job;
        let mut file = StagedFile::new(*entry, staged.clone(), method.clone(), new.length());
        file.is_resumed = job.is_resumed;
        let is_staged = staged_before(work, job)?;
        let mut sources =
            Self { file, copies: Copies::default(), is_missing: Vec::new(), fetched: 0 };
        let old_path = work.site.root.join(work.file(*entry).0);
        let mut earlier = Earlier::new(job.old);
        for ((offset, chunk), is_staged) in placed(&new.chunks).zip(is_staged) {
            let length = u64::from(chunk.length);
            let found = earlier.find(chunk);
            sources.is_missing.push(found.is_none() && !is_staged);
            if found.is_none() && is_staged {
                sources.fetched += length;
            }
            for (_, part) in sections::cut(offset..offset + length, SECTION_BYTES) {
                let Some(start) = method.staged_offset(part.start) else { continue };
                let to = start..start + (part.end - part.start);
                if is_staged {
                    sources.file.skip(to);
                } else if let Some(from) = found {
                    sources.copies.add(&old_path, from + (part.start - offset), to);
                }
            }
        }
        Ok(sources)
    }

    /// Takes missing chunks from other files.
    fn borrow(&mut self, job: &Job, elsewhere: &Places) {
        for ((offset, chunk), is_missing) in placed(&job.new.chunks).zip(&mut self.is_missing) {
            if *is_missing && let Some(place) = elsewhere.find(chunk).next() {
                let (path, from) = elsewhere.get(place);
                let to = offset_of_missing(job, offset);
                self.copies.add(path, from, to..to + u64::from(chunk.length));
                *is_missing = false;
            }
        }
    }

    /// The missing chunks, with their offsets in the staged file.
    fn missing<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = (u64, &'a Chunk)> {
        let chunks = placed(&job.new.chunks).zip(&self.is_missing);
        let missing = chunks.filter(|(_, is_missing)| **is_missing);
        missing.map(|((offset, chunk), _)| (offset_of_missing(job, offset), chunk))
    }
}

fn offset_of_missing(job: &Job, offset: u64) -> u64 {
    job.method.staged_offset(offset).expect("every method stages what the old file lacks")
}

/// For each chunk, whether an earlier call has staged it.
fn staged_before(work: &Work, job: &Job) -> Result<Vec<bool>, Error> {
    let mut is_staged = vec![false; job.new.chunks.len()];
    if !job.is_resumed {
        return Ok(is_staged);
    }
    let chunks = Vec::from_iter(placed(&job.new.chunks));
    chunks.par_chunks(4096).zip(is_staged.par_chunks_mut(4096)).try_for_each(
        |(chunks, is_staged)| {
            let mut reader = ChunkReader::default();
            for ((offset, chunk), is_staged) in chunks.iter().zip(is_staged) {
                let end = offset + u64::from(chunk.length);
                let start =
                    job.method.staged_offset(end - 1).and(job.method.staged_offset(*offset));
                *is_staged =
                    start.is_some_and(|start| reader.read(&job.staged, start, chunk).is_some());
            }
            work.watcher.check().map_err(at(&job.staged))
        },
    )?;
    Ok(is_staged)
}
