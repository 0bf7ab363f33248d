//! The disk cache: append-only files, one key to a file, freed oldest first.
//!
//! A revocation is thus an unlink. No lock is held while the disk works, and a writer that falls
//! behind at worst loses what it was to write, so a slow or full disk holds up nothing else.
//!
//! | Thread | Does |
//! |---|---|
//! | Workers and their readers | Look up, read, and offer what they have verified |
//! | `cache-write` | Appends, frees the oldest files, and erases retired names |
//! | `cache-load` | Reads the files' lists at the start, and then looks for retires that were missed |
//! | The follower's | Deletes a revoked key's files |

mod budget;
mod index;
mod list;
mod loading;
mod log_file;
mod pieces;
mod purge;
mod queue;
mod record;
mod table;
mod threads;
mod upkeep;
mod writer;

use std::fs;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use quick_cache::sync::Cache;
use ridgeline_durable::{if_present, space};
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, payload_bytes};
use ridgeline_wire::Span;
use rustix::process::setpriority_process;
use rustix::thread::gettid;

use self::budget::WriteBudget;
use self::index::{Index, Usage};
use self::log_file::LogFile;
pub use self::log_file::Pages;
pub use self::purge::Names;
use self::purge::Retired;
use self::queue::{Queue, Unwritten};
pub use self::record::Header;
use self::record::{LogId, Scratch};
use self::table::Place;
use self::upkeep::Condition;
use self::writer::Writer;
use crate::id::{RunId, content_tag};
use crate::limits::{
    INDEX_BYTES_MIN, INDEX_PARTS, LARGE_BYTES_MIN, OPEN_LOGS_MAX, PASSED_RUNS_PER_MIB,
    UNWRITTEN_BYTES_MAX, WRITER_NICENESS,
};
use crate::{Metrics, Store};

/// What a disk cache may take, in bytes.
#[derive(Clone, Copy)]
pub struct Limits {
    /// Of the disk.
    pub quota: u64,
    /// The size of the memory cache, by which its index and its queue are sized.
    pub memory: u64,
    /// By default the size of the file system, or the quota if that is more.
    pub writes_per_day: Option<u64>,
}

pub struct Disk {
    folder: PathBuf,
    quota: u64,
    /// The quota, or less if the file system has no room for it.
    limit: AtomicU64,
    index: Index,
    index_bytes_max: u64,
    budget: Mutex<WriteBudget>,
    open: Cache<u32, Arc<LogFile>>,
    queue: Mutex<Queue>,
    queue_bytes_max: usize,
    postponed_max: usize,
    queue_grew: Condvar,
    is_closed: Mutex<bool>,
    closing: Condvar,
    retired: Mutex<Retired>,
    condition: Mutex<Condition>,
    metrics: Metrics,
}

fn tags(file: &BoundFile, number: u32) -> (u64, u64) {
    (RunId::of(file, number).tag(), content_tag(file, number))
}

impl Disk {
    /// A cache that is empty until [`Disk::run`] has read the folder. With no quota there is none,
    /// and what an earlier one left is deleted, since no revocation would reach it.
    pub fn open(folder: &Path, limits: Limits, metrics: Metrics) -> io::Result<Option<Arc<Self>>> {
        let Limits { quota, memory, writes_per_day } = limits;
        let explain = |verb, error: io::Error| {
            io::Error::new(error.kind(), format!("cannot {verb} {}: {error}", folder.display()))
        };
        if quota > 0 {
            fs::create_dir_all(folder).map_err(|error| explain("make", error))?;
        }
        let whole_disk = || space(folder).map_or(0, |space| space.total).max(quota);
        let index_bytes_max = (memory / INDEX_PARTS).max(INDEX_BYTES_MIN);
        // They take eight bytes each, and no more than an eighth as much as the index.
        let passed_runs = ((quota >> 20) * PASSED_RUNS_PER_MIB).min(index_bytes_max / 64);
        let budget =
            WriteBudget::new(writes_per_day.unwrap_or_else(whole_disk), passed_runs as usize);
        let disk = Self {
            folder: folder.to_owned(),
            quota,
            limit: quota.into(),
            index: Index::default(),
            index_bytes_max,
            budget: budget.into(),
            open: Cache::new(OPEN_LOGS_MAX),
            queue: Mutex::default(),
            queue_bytes_max: (memory / 4).min(UNWRITTEN_BYTES_MAX as u64) as usize,
            postponed_max: memory as usize / LARGE_BYTES_MIN,
            queue_grew: Condvar::new(),
            is_closed: false.into(),
            closing: Condvar::new(),
            retired: Mutex::default(),
            condition: Mutex::default(),
            metrics,
        };
        if quota == 0 {
            let emptied =
                disk.list().and_then(|logs| logs.into_iter().try_for_each(|log| disk.delete(log)));
            emptied.map_err(|error| explain("empty", error))?;
            return Ok(None);
        }
        Ok(Some(Arc::new(disk)))
    }

    /// Reads the folder, and meanwhile writes what is offered, until [`Disk::close`].
    pub fn run(&self, names: &dyn Names, memory: &crate::Cache) {
        // On a busy core, sending comes first. Without this the two only share the core equally.
        let _ = setpriority_process(Some(gettid()), WRITER_NICENESS);
        let outcome = Scratch::new().and_then(|scratch| {
            let logs = self.open_logs();
            let writer = Writer::new(self, &logs);
            std::thread::scope(|scope| {
                std::thread::Builder::new().name("cache-load".into()).spawn_scoped(
                    scope,
                    || {
                        self.load(logs);
                        self.keep_reviewing(names);
                    },
                )?;
                writer.run(scratch, memory);
                Ok(())
            })
        });
        if let Err(error) = outcome {
            tracing::error!(%error, "the disk cache is not in use");
        }
    }

    pub fn close(&self) {
        self.queue.lock().closed = true;
        self.queue_grew.notify_one();
        *self.is_closed.lock() = true;
        self.closing.notify_all();
    }

    fn is_closed(&self) -> bool {
        *self.is_closed.lock()
    }

    fn limit(&self) -> Usage {
        Usage { disk: self.limit.load(Relaxed), memory: self.index_bytes_max }
    }

    /// Whether the first payload of `span` is here.
    pub fn has(&self, file: &BoundFile, span: Span) -> bool {
        self.index.payloads(content_tag(file, span.run()), &span.indexes()).is_some()
    }

    /// Where the first of `indexes` lie, if that is on whole pages of a file that is open.
    pub fn pages(&self, file: &BoundFile, indexes: &Range<u32>) -> Option<Pages> {
        let content = content_tag(file, indexes.start / RUN_SEGMENTS);
        let (place, count) = self.index.payloads(content, indexes)?;
        let bytes = payload_bytes(file.length, indexes.start, count);
        self.open.get(&place.log)?.pages(place.offset.into(), bytes)
    }

    /// Has `span` written when it is next fetched, even past the budget of writes.
    pub fn expect(&self, file: &BoundFile, span: Span) {
        self.budget.lock().note_fetched(content_tag(file, span.run()), &span.indexes());
    }

    fn note_usage(&self) {
        let (usage, unread) = self.index.progress();
        self.metrics.disk_cache_bytes.set(usage.disk as i64);
        self.metrics.disk_index_bytes.set(usage.memory as i64);
        self.metrics.disk_unread_bytes.set(unread as i64);
    }

    fn path(&self, log: LogId) -> PathBuf {
        self.folder.join(log.file_name())
    }

    /// Our files, oldest first. Anything else in the folder is left alone.
    fn list(&self) -> io::Result<Vec<LogId>> {
        let mut logs = Vec::new();
        for entry in if_present(fs::read_dir(&self.folder))?.into_iter().flatten() {
            logs.extend(entry?.file_name().to_str().and_then(LogId::parse));
        }
        logs.sort_by_key(|log| log.number);
        Ok(logs)
    }

    /// The file is out of use even if this fails.
    fn delete(&self, log: LogId) -> io::Result<()> {
        self.index.remove(log);
        self.note_usage();
        self.open.remove(&log.number);
        if_present(fs::remove_file(self.path(log))).map(drop)
    }

    /// False if the file has gone meanwhile. Opening one may block, so it needs `wait`.
    fn read(&self, place: Place, into: &mut [u8], wait: bool) -> io::Result<bool> {
        let file = match self.open.get(&place.log) {
            Some(file) => file,
            None if !wait => return Err(io::ErrorKind::WouldBlock.into()),
            None => {
                let Some(log) = self.index.log(place.log) else { return Ok(false) };
                let opened = if_present(LogFile::open(&self.path(log)))?;
                let Some(file) = opened.map(Arc::new) else { return Ok(false) };
                self.open.insert(place.log, file.clone());
                // A file that was deleted meanwhile must not stay open.
                if self.index.log(place.log).is_none() {
                    self.open.remove(&place.log);
                }
                file
            }
        };
        file.read_exact_at(into, place.offset.into(), wait).map(|()| true)
    }
}

impl Store for Disk {
    fn proof(&self, file: &BoundFile, number: u32, wait: bool) -> io::Result<Option<Bytes>> {
        let Some((place, length)) = self.index.proof(tags(file, number)) else { return Ok(None) };
        let mut proof = vec![0; length.into()];
        Ok(self.read(place, &mut proof, wait)?.then(|| proof.into()))
    }

    fn payloads(
        &self,
        file: &BoundFile,
        mut indexes: Range<u32>,
        mut into: &mut [u8],
        wait: bool,
    ) -> io::Result<bool> {
        let content = content_tag(file, indexes.start / RUN_SEGMENTS);
        while !indexes.is_empty() {
            let waiting = self.queue.lock().pieces.find(content, &indexes);
            if let Some((run, held)) = waiting {
                let bytes = run.bytes(&held);
                let Some(room) = into.split_off_mut(..bytes.len()) else { return Ok(false) };
                room.copy_from_slice(&bytes);
                indexes.start = held.end;
                continue;
            }
            let found = self.index.payloads(content, &indexes);
            let Some((place, count)) = found else { return Ok(false) };
            let length = into.len().min(count as usize * SEGMENT_BYTES);
            if !self.read(place, into.split_off_mut(..length).expect("within it"), wait)? {
                return Ok(false);
            }
            indexes.start += count;
        }
        Ok(true)
    }

    fn held(&self, file: &BoundFile, indexes: Range<u32>) -> usize {
        let content = content_tag(file, indexes.start / RUN_SEGMENTS);
        let mut rest = indexes.clone();
        while !rest.is_empty() {
            // A piece is in the index before it leaves the queue.
            let waiting = self.queue.lock().pieces.find(content, &rest);
            let written = || Some(self.index.payloads(content, &rest)?.1);
            let Some(count) = waiting.map(|(_, held)| held.len() as u32).or_else(written) else {
                break;
            };
            rest.start += count;
        }
        indexes.len() - rest.len()
    }

    fn damaged(&self, file: &BoundFile, number: u32) {
        self.index.forget(content_tag(file, number));
    }
}

#[cfg(test)]
mod tests;
