//! Builds each changed file beside the install from chunks that are on the disk, and lists the rest.

use std::fs::{self, File};
use std::path::PathBuf;

use rayon::prelude::*;
use ridgeline_durable::if_present;
use ridgeline_release::{Chunk, ChunkReader, Content, Node, Places, placed};

use crate::error::{Error, at};
use crate::found::Disk;
use crate::limits::BLOCK_BYTES;
use crate::ownership::open_to_write;
use crate::progress::{Meter, Step};
use crate::site::create_anew;
use crate::survey::digest;
use crate::wanted::{Sink, Wanted};
use crate::work::Work;

/// A file to build.
struct Job<'a> {
    entry: usize,
    content: &'a Content,
    staged: PathBuf,
    /// An earlier attempt left a staged file.
    resumed: bool,
}

/// Chunks, with their offsets in a file.
type Missing<'a> = Vec<(u64, &'a Chunk)>;

/// What the staged files lack, and what the folder has that a delta could make it from.
pub(crate) struct Gaps {
    pub wanted: Wanted,
    pub local: Places,
    /// The entry of the first file that lacks something.
    pub first: Option<usize>,
    /// The disk space that the staged files have yet to take, before any is copied.
    pub room: u64,
    /// What earlier attempts have fetched, as a multiple of what is missing.
    pub fetched_per_missing: f64,
}

/// Finds what the changed files lack. If it may `write`, it fills them as far as the disk allows.
/// The update needs `other_bytes` of room besides.
pub(crate) fn copy(work: &Work, disk: &Disk, other_bytes: u64, write: bool) -> Result<Gaps, Error> {
    let jobs = plan(work, disk, write)?;
    if jobs.is_empty() {
        let (wanted, local) = (Wanted::new(Places::default()), Places::default());
        return Ok(Gaps {
            wanted,
            local,
            first: None,
            room: other_bytes,
            fetched_per_missing: 0.0,
        });
    }
    let room = other_bytes + jobs.iter().map(Job::space_needed).sum::<u64>();
    if write {
        check_room(work, &jobs, other_bytes)?;
    }
    let local = disk.places(&work.site.root);
    let meter =
        work.watcher.begin(Step::Copying, jobs.iter().map(|job| job.content.length()).sum());
    let filled = jobs.par_iter().map(|job| job.fill(&local, write, &meter));
    let (missing, fetched): (Vec<_>, Vec<u64>) = filled.collect::<Result<_, _>>()?;
    meter.finish();
    let missing_bytes: u64 = missing.iter().flatten().map(|(_, it)| u64::from(it.length)).sum();
    let fetched_per_missing = fetched.iter().sum::<u64>() as f64 / missing_bytes.max(1) as f64;
    let first = jobs.iter().zip(&missing).find(|(_, it)| !it.is_empty()).map(|(job, _)| job.entry);
    let wanted = Wanted::new(Places::new(jobs.iter().map(|job| job.staged.clone()).zip(missing)));
    Ok(Gaps { wanted, local, first, room, fetched_per_missing })
}

/// Deletes the staged files that nobody wants, and fails if the wanted ones have no room even so.
pub(crate) fn make_room(work: &Work, disk: &Disk) -> Result<(), Error> {
    check_room(work, &plan(work, disk, true)?, 0)
}

fn check_room(work: &Work, jobs: &[Job], other_bytes: u64) -> Result<(), Error> {
    let beside_our_own = work.site.first_volume().stage().join("other");
    let staged = jobs.iter().map(|job| (job.staged.as_path(), job.space_needed()));
    work.site.make_room(staged.chain([(beside_our_own.as_path(), other_bytes)]))
}

/// Says that [`check`] found each staged file to have its digest. A commit needs one.
pub(crate) struct Sound(());

/// Empties each of these entries' staged files that lacks its digest. The inner error lists those.
pub(crate) fn check(work: &Work, entries: &[usize]) -> Result<Result<Sound, Vec<usize>>, Error> {
    let total = entries.iter().map(|&entry| work.file(entry).1.length()).sum();
    let meter = work.watcher.begin(Step::Checking, total);
    let wrong = entries.par_iter().map(|&entry| {
        let (path, content) = work.file(entry);
        let staged = work.site.staged(path);
        let read = File::open(&staged).and_then(|file| digest(meter.reading(file)));
        if if_present(read).map_err(at(&staged))? == Some(content.digest) {
            return Ok(None);
        }
        create_anew(&staged).map(|_| Some(entry)).map_err(at(&staged))
    });
    let wrong: Vec<_> = wrong.filter_map(Result::transpose).collect::<Result<_, _>>()?;
    if !wrong.is_empty() {
        return Ok(Err(wrong));
    }
    meter.finish();
    Ok(Ok(Sound(())))
}

/// The files that the folder lacks. If it may `write`, deletes staged files that nobody wants.
fn plan<'a>(work: &'a Work, disk: &Disk, write: bool) -> Result<Vec<Job<'a>>, Error> {
    let (mut leftovers, mut jobs) = (work.site.staged_files()?, Vec::new());
    for (index, entry) in work.manifest.entries().iter().enumerate() {
        if let Node::File { content, .. } = &entry.node
            && !disk.has(entry)
        {
            let staged = work.site.staged(&entry.path);
            // Writing to a staged file would change the file that it is a hard link to.
            let is_linked = || staged.metadata().is_ok_and(|found| crate::inode::is_linked(&found));
            let resumed = leftovers.contains(&staged) && !is_linked() && leftovers.remove(&staged);
            jobs.push(Job { entry: index, content, staged, resumed });
        }
    }
    if write {
        leftovers.iter().try_for_each(|path| fs::remove_file(path).map_err(at(path)))?;
    }
    Ok(jobs)
}

impl<'a> Job<'a> {
    fn space_needed(&self) -> u64 {
        let allocated = || fs4::FileExt::allocated_size(&File::open(&self.staged).ok()?).ok();
        let taken = self.resumed.then(allocated).flatten().unwrap_or(0);
        self.content.length().next_multiple_of(BLOCK_BYTES).saturating_sub(taken)
    }

    /// Returns the chunks that are not on the disk, and the bytes that earlier attempts have fetched.
    fn fill(
        &self,
        local: &Places,
        write: bool,
        meter: &Meter,
    ) -> Result<(Missing<'a>, u64), Error> {
        let staged = &self.staged;
        if write && (self.resumed || self.content.chunks.is_empty()) {
            open_to_write(staged)
                .and_then(|file| file.set_len(self.content.length()))
                .map_err(at(staged))?;
        }
        let (mut kept, mut source) = (ChunkReader::default(), ChunkReader::default());
        let (mut sink, mut missing, mut fetched) = (Sink::default(), Vec::new(), 0);
        for (offset, chunk) in placed(&self.content.chunks) {
            let is_staged = self.resumed && kept.read(staged, offset, chunk).is_some();
            if is_staged && !local.has(chunk) {
                fetched += u64::from(chunk.length);
            } else if is_staged || (!write && local.has(chunk)) {
                // There is nothing to fetch.
            } else if let Some(bytes) = source.find(local, chunk) {
                sink.write(staged, offset, bytes)?;
            } else {
                missing.push((offset, chunk));
            }
            meter.add(chunk.length.into()).map_err(at(staged))?;
        }
        sink.flush().map(|()| (missing, fetched))
    }
}
