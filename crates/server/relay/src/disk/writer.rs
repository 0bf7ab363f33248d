//! The thread that reads the disk cache's folder at the start, and then appends to it.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::atomic::Ordering::Relaxed;

use ridgeline_proof::{KeyId, Time};

use super::log_file::DIRECT;
use super::record::{self, Batch, Header, LogId, MAGIC, Scratch};
use super::{Disk, Names, Queue, Unwritten};
use crate::limits::{
    GATHER_MAX, LOG_BYTES_MAX, LOGS_PER_QUOTA, UPKEEP_EVERY, WRITE_BYTES_MAX, WRITE_BYTES_MIN,
};

pub struct Writer<'a> {
    pub(super) disk: &'a Disk,
    /// The file that each key's records go to. Files from before the start are never added to.
    current: HashMap<KeyId, LogId>,
    next_number: u32,
    /// Files that are out of use and could not be deleted yet.
    pub(super) undeleted: Vec<LogId>,
}

impl<'a> Writer<'a> {
    /// Indexes the files that an earlier run left.
    pub fn load(disk: &'a Disk) -> Self {
        let logs = disk.until_done("read the cache", || disk.list()).unwrap_or_default();
        let next_number = logs.last().map_or(0, |log| log.number.wrapping_add(1));
        let mut writer = Self { disk, current: HashMap::new(), next_number, undeleted: Vec::new() };
        for log in logs {
            if !load(disk, log).unwrap_or(false) {
                writer.delete(log);
            }
        }
        writer
    }

    pub fn run(mut self, mut scratch: Scratch, names: &dyn Names) {
        let mut next_upkeep = Time::ZERO;
        loop {
            if Time::now() >= next_upkeep {
                next_upkeep = Time::now() + UPKEEP_EVERY;
                self.keep_up(names);
            }
            let (mut records, closed) = self.gather();
            records.sort_by_key(Unwritten::key);
            while let Some(first) = records.first() {
                let of_key =
                    records.iter().take_while(|record| record.key() == first.key()).count();
                let written = self.disk.timed(|| self.write_some(&mut scratch, &records[..of_key]));
                let mut queue = self.disk.queue.lock();
                for record in &records[..written] {
                    queue.bytes -= record.weight();
                    queue.pieces.remove(record);
                }
                drop(queue);
                records.drain(..written);
            }
            if closed {
                return self.keep_up(names);
            }
        }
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
        let charge = batch.headers.iter().map(Header::charge).sum::<u64>() + MAGIC.len() as u64;
        let fits = self.make_room(charge) && !self.disk.index.read().is_revoked(log.key);
        if fits && !is_new && self.disk.index.read().charge_of(log).is_none() {
            // The room came from this very file.
            return 0;
        }
        if fits && self.append(log, is_new, &batch) {
            taken.iter().for_each(|record| record.run.note_on_disk());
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
                self.delete_oldest();
            }
        }
        // The index refuses a key that was revoked during the write.
        let kept = result.is_ok() && self.disk.change_index(|index| index.add(log, &batch.headers));
        if !kept {
            self.delete(log);
        }
        kept
    }

    /// The file to append to, and whether it has yet to be made.
    fn log_for(&mut self, key: KeyId) -> (LogId, bool) {
        let has_room = |log: &&LogId| {
            self.disk.index.read().charge_of(**log).is_some_and(|bytes| bytes < self.log_bytes())
        };
        if let Some(&log) = self.current.get(&key).filter(has_room) {
            return (log, false);
        }
        let log = LogId { number: self.next_number, key };
        self.next_number = self.next_number.wrapping_add(1);
        self.current.insert(key, log);
        (log, true)
    }

    /// Deletes the oldest files until `bytes` more fit the limit. Says whether they do.
    pub(super) fn make_room(&mut self, bytes: u64) -> bool {
        let Some(limit) = self.disk.limit.load(Relaxed).checked_sub(bytes) else { return false };
        while self.disk.index.read().charge() > limit {
            self.delete_oldest();
        }
        true
    }

    fn delete_oldest(&mut self) {
        let oldest = self.disk.index.read().oldest();
        oldest.into_iter().for_each(|log| self.delete(log));
    }

    pub(super) fn delete(&mut self, log: LogId) {
        match self.disk.delete(log) {
            // A read-only file system refuses even to delete what is not there.
            Err(error) if self.disk.path(log).try_exists().unwrap_or(true) => {
                self.disk.note_fault("delete from the cache", &error);
                self.undeleted.push(log);
            }
            _ => {}
        }
    }

    fn log_bytes(&self) -> u64 {
        (self.disk.limit.load(Relaxed) / LOGS_PER_QUOTA).min(LOG_BYTES_MAX)
    }
}

/// Indexes one file, and says whether it is of any use.
fn load(disk: &Disk, log: LogId) -> io::Result<bool> {
    let (mut file, mut magic) = (File::open(disk.path(log))?, [0; MAGIC.len()]);
    file.read_exact(&mut magic)?;
    let headers = if magic == MAGIC { record::scan(&file)? } else { Vec::new() };
    let records: u64 = headers.iter().map(|header| u64::from(header.record_bytes)).sum();
    // Bytes that belong to no record could not be erased with their name.
    let length = MAGIC.len() as u64 + records;
    if file.metadata()?.len() > length {
        File::options().write(true).open(disk.path(log))?.set_len(length)?;
    }
    Ok(!headers.is_empty() && disk.change_index(|index| index.add(log, &headers)))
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
