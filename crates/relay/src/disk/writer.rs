//! The thread that reads the disk cache's folder at the start, and then appends to it.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, IoSlice, Write};

use ridgeline_core::{KeyId, Time};

use super::Disk;
use super::backlog::Gathered;
use super::index::charge;
use super::record::{self, Header, LogId, MAGIC};
use crate::limits::{GATHER_MAX, LOG_BYTES_MAX, LOGS_PER_QUOTA};

pub struct Writer<'a> {
    disk: &'a Disk,
    /// The file that each key's records go to. Files from before the start are never added to.
    current: HashMap<KeyId, LogId>,
    next_number: u32,
    failing: bool,
}

impl<'a> Writer<'a> {
    /// Indexes the files that an earlier run left.
    pub fn load(disk: &'a Disk) -> Self {
        let logs = disk.list();
        let next_number = logs.last().map_or(0, |log| log.number.wrapping_add(1));
        for log in logs {
            let scan = |file: File| record::scan(&file, file.metadata()?.len());
            let headers = File::open(disk.path(log)).and_then(scan).unwrap_or_default();
            if headers.is_empty() || !disk.change_index(|index| index.add(log, &headers)) {
                disk.delete(log);
            }
        }
        let writer = Self { disk, current: HashMap::new(), next_number, failing: false };
        writer.make_room(0);
        writer
    }

    pub fn run(mut self) {
        loop {
            let mut backlog = self.disk.backlog.lock();
            let grew = &self.disk.backlog_grew;
            grew.wait_while(&mut backlog, |backlog| backlog.is_empty() && !backlog.closed);
            grew.wait_while_for(&mut backlog, |backlog| !backlog.is_ripe(), GATHER_MAX);
            let (stripes, closed) = (backlog.take(Time::now()), backlog.closed);
            drop(backlog);
            self.write(stripes);
            if closed {
                return;
            }
        }
    }

    pub fn write(&mut self, mut stripes: Vec<Gathered>) {
        stripes.sort_by_key(|stripe| stripe.key);
        for mut rest in stripes.chunk_by(|a, b| a.key == b.key) {
            while !rest.is_empty() {
                rest = &rest[self.write_some(rest)..];
            }
        }
    }

    /// Writes the first of these stripes of one key, and as many more as fit its current file.
    fn write_some(&mut self, stripes: &[Gathered]) -> usize {
        let (mut headers, mut bytes) = (Vec::new(), 0);
        for stripe in stripes {
            headers.push(Header::new(stripe.stripe, stripe.slots, &stripe.segments));
            bytes += headers.last().map_or(0, charge);
            if bytes >= self.log_bytes() {
                break;
            }
        }
        let (key, stripes) = (stripes[0].key, &stripes[..headers.len()]);
        let written = self.make_room(bytes + MAGIC.len() as u64)
            && !self.disk.index.read().is_revoked(key)
            && self.append(key, &headers, stripes);
        if !written {
            let segments = stripes.iter().map(|stripe| stripe.segments.len() as u64);
            self.disk.metrics.disk_writes_skipped.inc_by(segments.sum());
        }
        headers.len()
    }

    /// Says whether the records are now in the cache.
    fn append(&mut self, key: KeyId, headers: &[Header], stripes: &[Gathered]) -> bool {
        let (log, is_new) = self.log_for(key);
        let encoded: Vec<_> = headers.iter().map(Header::encode).collect();
        let mut pieces = Vec::from_iter(is_new.then(|| IoSlice::new(&MAGIC)));
        for (header, stripe) in encoded.iter().zip(stripes) {
            pieces.push(IoSlice::new(header));
            pieces.extend(record::body(&stripe.segments));
        }
        let file = File::options().append(true).create_new(is_new).open(self.disk.path(log));
        let result = file.and_then(|file| write_all(file, &mut pieces));
        if let (Err(error), false) =
            (&result, std::mem::replace(&mut self.failing, result.is_err()))
        {
            tracing::warn!(%error, folder = %self.disk.folder.display(), "cannot write to the cache");
        }
        // The index refuses a key that was revoked during the write.
        let kept = result.is_ok() && self.disk.change_index(|index| index.add(log, headers));
        if !kept {
            self.disk.delete(log);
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

    /// Deletes the oldest files until `bytes` more fit the quota. Says whether they do.
    fn make_room(&self, bytes: u64) -> bool {
        let Some(limit) = self.disk.quota.checked_sub(bytes) else { return false };
        loop {
            let index = self.disk.index.read();
            let Some(oldest) = index.oldest().filter(|_| index.charge() > limit) else {
                return true;
            };
            drop(index);
            self.disk.delete(oldest);
        }
    }

    fn log_bytes(&self) -> u64 {
        (self.disk.quota / LOGS_PER_QUOTA).min(LOG_BYTES_MAX)
    }
}

fn write_all(mut file: File, mut pieces: &mut [IoSlice<'_>]) -> io::Result<()> {
    while !pieces.is_empty() {
        match file.write_vectored(pieces)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut pieces, written),
        }
    }
    Ok(())
}
