//! Which files the disk cache has, and what is in them. Kept in memory, and rebuilt at each start.
//!
//! | Part | Who uses it | Its lock is held for |
//! |---|---|---|
//! | The files | Readers and the writer | One look-up, or one file's coming or going |
//! | The [`Table`] of records | The same | One look-up, or the sweep of a thousandth |
//! | Each file's names | The search for retired names, and no reader | That search |

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

use foldhash::fast::RandomState;
use parking_lot::{Mutex, RwLock};
use ridgeline_proof::limits::RUN_SEGMENTS;
use ridgeline_proof::{KeyId, NameId};

use super::list;
use super::record::{Header, LogId, MAGIC};
use super::table::{Entry, Place, Table};
use crate::limits::{FADING_PARTS, INDEX_BYTES_PER_NAME, INDEX_BYTES_PER_RECORD};

/// What files count against the cache's two limits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub disk: u64,
    /// The index's memory.
    pub memory: u64,
}

impl Usage {
    /// Whether it is within all but one part in `parts` of `limit`.
    fn leaves_a_part(self, limit: Self, parts: u64) -> bool {
        self.disk < limit.disk - limit.disk / parts
            && self.memory < limit.memory - limit.memory / parts
    }
}

struct Log {
    key: KeyId,
    /// The end of its last record that is in the table.
    length: u32,
    usage: Usage,
    /// Its length, until its records are in the table.
    unread: u64,
}

#[derive(Default)]
struct Logs {
    by_number: BTreeMap<u32, Log>,
    revoked: HashSet<KeyId>,
    usage: Usage,
    unread: u64,
    removals: u64,
}

impl Logs {
    fn remove(&mut self, number: u32) {
        let Some(log) = self.by_number.remove(&number) else { return };
        self.usage.disk -= log.usage.disk;
        self.usage.memory -= log.usage.memory;
        self.unread -= log.unread;
        self.removals += 1;
    }

    fn has(&self, entry: &Entry) -> bool {
        self.by_number.contains_key(&entry.place.log)
    }
}

/// The names in one file, less those that have been erased.
#[derive(Default)]
struct LogNames {
    names: BTreeSet<NameId>,
    /// Whether it has gained records since the last search.
    has_grown: bool,
}

/// Tags are short, so two may collide. That costs one read that does not verify.
#[derive(Default)]
pub struct Index {
    logs: RwLock<Logs>,
    table: Table,
    names: Mutex<BTreeMap<u32, LogNames>>,
}

impl Index {
    /// What all the files count for, read or not.
    pub fn usage(&self) -> Usage {
        let logs = self.logs.read();
        Usage { disk: logs.usage.disk + logs.unread, ..logs.usage }
    }

    /// What those that have been read count for, and the bytes of the others.
    pub fn progress(&self) -> (Usage, u64) {
        let logs = self.logs.read();
        (logs.usage, logs.unread)
    }

    /// What a file that has been read counts for, unless it is gone.
    pub fn usage_of(&self, log: LogId) -> Option<Usage> {
        self.logs.read().by_number.get(&log.number).map(|log| log.usage)
    }

    /// The end of a file's last record, unless it is gone.
    pub fn length_of(&self, log: LogId) -> Option<u32> {
        self.logs.read().by_number.get(&log.number).map(|log| log.length)
    }

    /// Grows with each file that goes.
    pub fn removals(&self) -> u64 {
        self.logs.read().removals
    }

    pub fn is_revoked(&self, key: KeyId) -> bool {
        self.logs.read().revoked.contains(&key)
    }

    pub fn log(&self, number: u32) -> Option<LogId> {
        self.logs.read().by_number.get(&number).map(|log| LogId { number, key: log.key })
    }

    pub fn oldest(&self) -> Option<LogId> {
        let logs = self.logs.read();
        logs.by_number.first_key_value().map(|(&number, log)| LogId { number, key: log.key })
    }

    /// The place and length of a run's newest proof.
    pub fn proof(&self, (run, content): (u64, u64)) -> Option<(Place, u16)> {
        let logs = self.logs.read();
        self.table.newest(content, |entry| entry.proof(run).filter(|_| logs.has(entry)))
    }

    /// The place of the newest copy of the first of `indexes`, and how many of them follow there.
    pub fn payloads(&self, content: u64, indexes: &Range<u32>) -> Option<(Place, u32)> {
        let (logs, segment) = (self.logs.read(), (indexes.start % RUN_SEGMENTS) as u8);
        let pick = |entry: &Entry| entry.payloads(segment).filter(|_| logs.has(entry));
        let (place, count) = self.table.newest(content, pick)?;
        Some((place, count.min(indexes.len() as u32)))
    }

    /// Whether a name that is not retired has a record of this content.
    pub fn is_in_use(&self, content: u64) -> bool {
        let logs = self.logs.read();
        let pick = |entry: &Entry| (!entry.is_retired() && logs.has(entry)).then_some(());
        self.table.newest(content, pick).is_some()
    }

    /// Whether `place` is outside the part of a full cache that goes next.
    pub fn will_keep(&self, place: Place, limit: Usage) -> bool {
        if self.usage().leaves_a_part(limit, FADING_PARTS.into()) {
            return true;
        }
        let logs = self.logs.read();
        let (mut numbers, log) = (logs.by_number.keys().copied(), place.log);
        let (Some(oldest), Some(newest)) = (numbers.next(), numbers.next_back()) else {
            return true;
        };
        log.saturating_sub(oldest) >= (newest - oldest) / FADING_PARTS
    }

    /// Notes a file that has `unread` bytes from before the start. Returns false if its key is revoked,
    /// or its number is taken.
    #[must_use]
    pub fn open(&self, id: LogId, unread: u64) -> bool {
        let mut logs = self.logs.write();
        if logs.revoked.contains(&id.key) || logs.by_number.contains_key(&id.number) {
            return false;
        }
        let log = Log { key: id.key, length: MAGIC.len() as u32, usage: Usage::default(), unread };
        logs.by_number.insert(id.number, log);
        logs.unread += unread;
        true
    }

    /// Notes the next records of a file. Returns false if that has gone. Only one thread may add to a file.
    #[must_use]
    pub fn add(&self, id: LogId, headers: &[Header]) -> bool {
        let Some(start) = self.length_of(id) else { return false };
        let mut offset = start;
        for header in headers {
            self.table.insert(Entry::new(Place { log: id.number, offset }, header));
            offset += header.record_bytes;
        }
        let new_names = self.add_names(id, headers.iter().map(|header| header.name).collect());
        let fixed = if start as usize == MAGIC.len() { list::FILE_OVERHEAD_BYTES } else { 0 };
        let disk = fixed + headers.iter().map(Header::charge).sum::<u64>();
        let memory =
            headers.len() as u64 * INDEX_BYTES_PER_RECORD + new_names as u64 * INDEX_BYTES_PER_NAME;

        let Logs { by_number, usage, unread, removals, .. } = &mut *self.logs.write();
        let Some(log) = by_number.get_mut(&id.number) else {
            // Its entries came too late for the sweep that its going has caused.
            *removals += 1;
            return false;
        };
        log.length = offset;
        *unread -= std::mem::take(&mut log.unread);
        for usage in [&mut log.usage, usage] {
            usage.disk += disk;
            usage.memory += memory;
        }
        true
    }

    /// Gives how many were new to the file.
    fn add_names(&self, id: LogId, added: BTreeSet<NameId>) -> usize {
        let mut all = self.names.lock();
        let log = all.entry(id.number).or_default();
        let before = log.names.len();
        match before {
            0 => log.names = added,
            _ => log.names.extend(added),
        }
        log.has_grown = true;
        log.names.len() - before
    }

    /// Forgets every record of this content. Damage seldom stops at one segment.
    pub fn forget(&self, content: u64) {
        self.table.remove(content, |_| true);
    }

    /// Has a record's proof found no more, and its payloads only for other names.
    pub fn retire_record(&self, content: u64, place: Place) {
        self.table.change(content, place, Entry::retire);
    }

    pub fn forget_record(&self, content: u64, place: Place) {
        self.table.remove(content, |entry| entry.place == place);
    }

    /// Its entries stay until they are [swept](Self::sweep), and are not found meanwhile.
    pub fn remove(&self, id: LogId) {
        let mut logs = self.logs.write();
        if logs.by_number.get(&id.number).is_some_and(|log| log.key == id.key) {
            logs.remove(id.number);
        }
    }

    /// Forgets these keys' files, and refuses them from now on.
    pub fn revoke(&self, keys: &HashSet<KeyId>) {
        let mut logs = self.logs.write();
        logs.revoked.extend(keys);
        let doomed = logs.by_number.iter().filter(|(_, log)| keys.contains(&log.key));
        for number in doomed.map(|(&number, _)| number).collect::<Vec<_>>() {
            logs.remove(number);
        }
    }

    /// Frees the memory of files that have gone: their names, and their entries in these shards. Call it
    /// on the thread that opens files.
    pub fn sweep(&self, shards: impl Iterator<Item = usize>) {
        let numbers = self.numbers().into_iter().collect::<HashSet<_, RandomState>>();
        self.names.lock().retain(|number, _| numbers.contains(number));
        for shard in shards {
            self.table.sweep(shard, |number| numbers.contains(&number));
        }
    }

    /// The files, oldest first.
    pub fn numbers(&self) -> Vec<u32> {
        self.logs.read().by_number.keys().copied().collect()
    }

    /// The names that a file has records of.
    pub fn names_in(&self, number: u32) -> Vec<NameId> {
        let names = self.names.lock();
        names.get(&number).map(|log| log.names.iter().copied().collect()).unwrap_or_default()
    }

    pub fn has_names_in(&self, number: u32) -> bool {
        self.names.lock().get(&number).is_some_and(|log| !log.names.is_empty())
    }

    /// Forgets these names, and gives each file that had any of them, with those that it had. `earlier`
    /// ones have been searched for before, so only files that have grown since can have them.
    pub fn take_names(
        &self,
        new: &BTreeSet<NameId>,
        earlier: &BTreeSet<NameId>,
    ) -> Vec<(u32, BTreeSet<NameId>)> {
        let mut found = Vec::new();
        for (&number, log) in self.names.lock().iter_mut() {
            let mut had: BTreeSet<_> = log.names.intersection(new).copied().collect();
            if std::mem::take(&mut log.has_grown) {
                had.extend(log.names.intersection(earlier));
            }
            if !had.is_empty() {
                had.iter().for_each(|name| _ = log.names.remove(name));
                found.push((number, had));
            }
        }
        found
    }

    #[cfg(test)]
    pub fn entries(&self) -> usize {
        self.table.len()
    }
}
