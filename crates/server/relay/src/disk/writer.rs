//! The thread that appends to the disk cache, and frees its oldest files.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::unix::fs::OpenOptionsExt;

use ridgeline_proof::{KeyId, Time};

use super::log_file::DIRECT;
use super::purge::Eraser;
use super::record::{Batch, Header, LogId, Scratch};
use super::{Disk, Queue, Unwritten, list};
use crate::Cache;
use crate::limits::{
    GATHER_MAX, INDEX_SHARDS, LOG_BYTES_MAX, LOGS_PER_QUOTA, SWEPT_SHARDS, UPKEEP_EVERY,
    WRITE_BYTES_MAX, WRITE_BYTES_MIN,
};

/// A file that is being appended to.
struct Unfinished {
    log: LogId,
    headers: Vec<Header>,
}

pub struct Writer<'a> {
    disk: &'a Disk,
    /// The file that each key's records go to. Files from before the start are never added to.
    current: HashMap<KeyId, Unfinished>,
    next_number: u32,
    eraser: Eraser,
    /// The index's count of removals when its sweep began, and the shards that are left of that.
    sweep: (u64, std::ops::Range<usize>),
}

impl<'a> Writer<'a> {
    /// It numbers its files after the `earlier` ones, which are in order.
    pub fn new(disk: &'a Disk, earlier: &[LogId]) -> Self {
        let next_number = earlier.last().map_or(0, |log| log.number.wrapping_add(1));
        let (current, eraser, sweep) = Default::default();
        Self { disk, current, next_number, eraser, sweep }
    }

    /// Does all that is due about once a second.
    pub fn keep_up(&mut self, now: Time) {
        let (disk, current) = (self.disk, &self.current);
        self.eraser.erase(disk, now, |log| {
            Some(&current.get(&log.key).filter(|it| it.log == log)?.headers[..])
        });
        disk.timed(|| {
            disk.retry_deletions();
            disk.fit_to_disk();
            disk.make_room(0);
        });
        self.current.retain(|_, it| disk.index.log(it.log.number).is_some());
        let (removals, shards) = &mut self.sweep;
        if shards.start == shards.end && *removals != disk.index.removals() {
            (*removals, *shards) = (disk.index.removals(), 0..INDEX_SHARDS);
        }
        if shards.start < shards.end {
            disk.index.sweep(shards.take(SWEPT_SHARDS));
        }
        disk.note_usage();
    }

    pub fn run(mut self, mut scratch: Scratch, memory: &Cache) {
        let mut next_upkeep = Time::ZERO;
        loop {
            if Time::now() >= next_upkeep {
                next_upkeep = Time::now() + UPKEEP_EVERY;
                self.keep_up(Time::now());
            }
            self.disk.catch_up(Time::now(), memory);
            if self.write_queued(&mut scratch) {
                self.keep_up(Time::now());
                return self.current.into_values().for_each(|it| it.finish(self.disk));
            }
        }
    }

    /// Writes the next of what is offered, and says whether that was the last.
    pub fn write_queued(&mut self, scratch: &mut Scratch) -> bool {
        let (mut records, closed) = self.gather();
        records.sort_by_key(Unwritten::key);
        while let Some(first) = records.first() {
            let of_key = records.iter().take_while(|record| record.key() == first.key()).count();
            let written = self.disk.timed(|| self.write_some(scratch, &records[..of_key]));
            let mut queue = self.disk.queue.lock();
            for record in &records[..written] {
                queue.bytes -= record.weight();
                queue.pieces.remove(record);
            }
            drop(queue);
            records.drain(..written);
        }
        closed
    }

    /// Waits a while for records that are worth a write. Also says whether they are the last.
    fn gather(&self) -> (Vec<Unwritten>, bool) {
        let (mut queue, grew) = (self.disk.queue.lock(), &self.disk.queue_grew);
        let is_idle = |queue: &mut Queue| queue.records.is_empty() && !queue.closed;
        if !grew.wait_while_for(&mut queue, is_idle, UPKEEP_EVERY).timed_out() {
            let is_short = |queue: &mut Queue| queue.bytes < WRITE_BYTES_MIN && !queue.closed;
            grew.wait_while_for(&mut queue, is_short, GATHER_MAX);
        }
        // The rest stay where they can be shed, should this write hang.
        let mut bytes = 0;
        let fit = queue.records.iter().take_while(|record| {
            bytes += record.weight();
            bytes <= WRITE_BYTES_MAX + WRITE_BYTES_MIN
        });
        let count = fit.count();
        (queue.records.drain(..count).collect(), queue.closed && queue.records.is_empty())
    }

    /// Writes the first of these records of one key, and as many more as fit. Returns how many.
    fn write_some(&mut self, scratch: &mut Scratch, records: &[Unwritten]) -> usize {
        let (log, is_new) = self.log_for(records[0].key());
        let batch = scratch.batch(is_new, records, self.log_bytes());
        let taken = &records[..batch.headers.len()];
        let charge =
            batch.headers.iter().map(Header::charge).sum::<u64>() + list::FILE_OVERHEAD_BYTES;
        let fits = self.disk.make_room(charge) && !self.disk.index.is_revoked(log.key);
        if fits && !is_new && self.disk.index.log(log.number).is_none() {
            // The room came from this very file.
            return 0;
        }
        if fits && self.append(log, is_new, &batch) {
            taken.iter().for_each(|record| record.run.note_on_disk());
            let bytes = batch.headers.iter().map(|header| u64::from(header.record_bytes));
            self.disk.metrics.disk_written_bytes.inc_by(bytes.sum());
            self.current.entry(log.key).and_modify(|it| it.headers.extend(&batch.headers));
        } else {
            let segments = taken.iter().map(|record| record.indexes.len() as u64);
            self.disk.metrics.disk_writes_skipped.inc_by(segments.sum());
        }
        taken.len()
    }

    /// Says whether the batch is now in the cache.
    fn append(&mut self, log: LogId, is_new: bool, batch: &Batch) -> bool {
        let write = |flags| {
            let mut options = File::options();
            options.append(true).create(is_new).custom_flags(flags);
            write_all(&options.open(self.disk.path(log))?, &mut batch.slices())
        };
        let result = match write(DIRECT) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => write(0),
            result => result,
        };
        if let Err(error) = &result {
            self.disk.note_fault("write to the cache", error);
            // Not every limit on space shows in the file system's own figures.
            if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
                self.disk.discard_oldest();
            }
        }
        // The index refuses a key that was revoked during the write.
        let index = &self.disk.index;
        let kept =
            result.is_ok() && (!is_new || index.open(log, 0)) && index.add(log, &batch.headers);
        if !kept {
            self.disk.discard(log);
        }
        self.disk.note_usage();
        kept
    }

    /// The file to append to, and whether it has yet to be made.
    fn log_for(&mut self, key: KeyId) -> (LogId, bool) {
        let memory_max = self.disk.limit().memory / LOGS_PER_QUOTA;
        if let Some(&Unfinished { log, .. }) = self.current.get(&key)
            && let Some(usage) = self.disk.index.usage_of(log)
            && usage.disk < self.log_bytes()
            && usage.memory < memory_max
        {
            return (log, false);
        }
        let log = LogId { number: self.next_number, key };
        self.next_number = self.next_number.wrapping_add(1);
        if let Some(full) = self.current.insert(key, Unfinished { log, headers: Vec::new() }) {
            full.finish(self.disk);
        }
        (log, true)
    }

    fn log_bytes(&self) -> u64 {
        (self.disk.limit().disk / LOGS_PER_QUOTA).min(LOG_BYTES_MAX)
    }
}

impl Unfinished {
    fn finish(self, disk: &Disk) {
        if disk.index.log(self.log.number).is_some() {
            disk.write_list(self.log, &self.headers);
        }
    }
}

fn write_all(mut file: &File, mut slices: &mut [IoSlice]) -> io::Result<()> {
    while !slices.is_empty() {
        match file.write_vectored(slices)? {
            0 => return Err(ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut slices, written),
        }
    }
    Ok(())
}
