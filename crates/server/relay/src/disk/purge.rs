//! Removing what must not stay: all of a revoked key, and the records of retired names.
//!
//! A revocation unlinks files. A retire finds its files by their names in memory, reads their lists,
//! and makes holes. Neither holds up a reader.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io;

use parking_lot::Mutex;
use ridgeline_proof::{KeyId, NameId, Time};
use rustix::fs::{FallocateFlags, fallocate};

use super::record::{HEADER_BYTES, Header, LogId, MAGIC};
use super::table::Place;
use super::{Disk, list, threads};
use crate::limits::{RETIRED_WATCHED_FOR, UPKEEP_EVERY};

/// Knows which names are live.
pub trait Names: Sync {
    /// Those of `names` that are not, or `None` if that cannot be told yet. It may wait for a disk.
    fn withdrawn(&self, names: &[NameId]) -> Option<Vec<NameId>>;
}

/// The names whose records are to be erased.
#[derive(Default)]
pub(super) struct Retired {
    /// Those that have yet to be searched for.
    new: BTreeSet<NameId>,
    /// When each was retired. Fetches under way may still bring them.
    lately: HashMap<NameId, Time>,
    /// Whether every name on the disk has been looked up, which finds the retires that were missed.
    is_reviewed: bool,
}

impl Disk {
    /// Deletes all that is under these keys, and writes none of it again. It returns when that is
    /// done, or the cache is closed.
    pub fn purge(&self, keys: HashSet<KeyId>) {
        self.index.revoke(&keys);
        self.note_usage();
        self.until_done("delete a revoked key's files", || {
            // The folder is listed, because a file from before a restart may not be indexed yet.
            let doomed = self.list()?.into_iter().filter(|log| keys.contains(&log.key));
            let outcome = Mutex::new(Ok(()));
            threads::for_each("cache-purge", doomed.collect(), |log| {
                if let Err(error) = self.delete(log) {
                    *outcome.lock() = Err(error);
                }
            });
            outcome.into_inner()
        });
    }

    /// The keys that have files here, indexed or not.
    pub fn keys(&self) -> io::Result<HashSet<KeyId>> {
        Ok(self.list()?.into_iter().map(|log| log.key).collect())
    }

    /// The names that have a record, as far as the folder has been read.
    pub fn names(&self) -> HashSet<NameId> {
        self.index.numbers().into_iter().flat_map(|number| self.index.names_in(number)).collect()
    }

    /// Has the records of these names erased within a second or so.
    pub fn retire(&self, now: Time, names: &[NameId]) {
        let mut retired = self.retired.lock();
        retired.new.extend(names);
        retired.lately.extend(names.iter().map(|name| (*name, now)));
    }

    /// Has every name on the disk looked up again.
    pub fn review_names(&self) {
        self.retired.lock().is_reviewed = false;
    }

    /// Looks the names up whenever that is due, until the cache is closed.
    pub(super) fn keep_reviewing(&self, names: &dyn Names) {
        loop {
            self.review_if_due(names);
            let mut is_closed = self.is_closed.lock();
            self.closing.wait_while_for(&mut is_closed, |is_closed| !*is_closed, UPKEEP_EVERY);
            if *is_closed {
                return;
            }
        }
    }

    pub(super) fn review_if_due(&self, names: &dyn Names) {
        if std::mem::replace(&mut self.retired.lock().is_reviewed, true) {
            return;
        }
        for number in self.index.numbers().into_iter().rev().take_while(|_| !self.is_closed()) {
            match names.withdrawn(&self.index.names_in(number)) {
                Some(withdrawn) => self.retired.lock().new.extend(withdrawn),
                None => return self.review_names(),
            }
        }
    }

    fn make_holes(&self, log: LogId, records: &[Remains]) -> io::Result<()> {
        let file = File::options().write(true).open(self.path(log))?;
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        for record in records {
            let body = u64::from(record.offset) + HEADER_BYTES as u64;
            fallocate(&file, punch, body, u64::from(record.bytes) - HEADER_BYTES as u64)?;
        }
        Ok(())
    }
}

/// The record of a retired name.
struct Remains {
    content: u64,
    offset: u32,
    bytes: u32,
    has_payloads: bool,
}

/// Erases retired names, on the thread that appends.
#[derive(Default)]
pub(super) struct Eraser {
    /// By file, the records whose payloads a live name shares. They stay for as long as it does.
    kept: BTreeMap<u32, Vec<Remains>>,
    /// The index's count of removals when those were last looked at.
    removals: u64,
}

impl Eraser {
    /// `unfinished` gives the headers of a file that is still appended to.
    pub fn erase<'a>(
        &mut self,
        disk: &Disk,
        now: Time,
        unfinished: impl Fn(LogId) -> Option<&'a [Header]>,
    ) {
        let mut retired = disk.retired.lock();
        let new = std::mem::take(&mut retired.new);
        let lately = Vec::from_iter(retired.lately.keys().copied());
        retired.lately.retain(|_, at| now - *at < RETIRED_WATCHED_FOR);
        drop(retired);
        let lately = BTreeSet::from_iter(lately);

        let mut has_found = false;
        if !new.is_empty() || !lately.is_empty() {
            // After a hang, they would be written when their names are no longer watched.
            disk.shed_if(|file| new.contains(&file.name_id()) || lately.contains(&file.name_id()));
            for (number, names) in disk.index.take_names(&new, &lately) {
                let Some(log) = disk.index.log(number) else { continue };
                match unfinished(log) {
                    Some(headers) => self.retire(disk, log, headers, &names),
                    None => self.retire(disk, log, &disk.finish(log).unwrap_or_default(), &names),
                }
                has_found = true;
            }
        }
        let removals = disk.index.removals();
        if std::mem::replace(&mut self.removals, removals) != removals || has_found {
            self.kept.retain(|&number, records| erase_unused(disk, number, records));
        }
    }

    fn retire(&mut self, disk: &Disk, log: LogId, headers: &[Header], names: &BTreeSet<NameId>) {
        // A record that can no longer be found could not be erased.
        if disk.index.length_of(log).is_none_or(|length| list::end_of(headers) < length.into()) {
            return disk.discard(log);
        }
        let mut offset = MAGIC.len() as u32;
        for &Header { name, content, count, record_bytes: bytes, .. } in headers {
            if names.contains(&name) {
                disk.index.retire_record(content, Place { log: log.number, offset });
                let remains = Remains { content, offset, bytes, has_payloads: count > 0 };
                self.kept.entry(log.number).or_default().push(remains);
            }
            offset += bytes;
        }
    }
}

/// Erases those of a file's retired records that no live name needs, and says whether any are left. A
/// file that has nothing else, or cannot be given holes, is deleted whole.
fn erase_unused(disk: &Disk, number: u32, records: &mut Vec<Remains>) -> bool {
    let Some(log) = disk.index.log(number) else { return false };
    let is_unused = |it: &mut Remains| !it.has_payloads || !disk.index.is_in_use(it.content);
    let unused = Vec::from_iter(records.extract_if(.., is_unused));
    for record in &unused {
        disk.index.forget_record(record.content, Place { log: number, offset: record.offset });
    }
    let is_empty = records.is_empty() && !disk.index.has_names_in(number);
    if is_empty || (!unused.is_empty() && disk.make_holes(log, &unused).is_err()) {
        disk.discard(log);
        return false;
    }
    !records.is_empty()
}
