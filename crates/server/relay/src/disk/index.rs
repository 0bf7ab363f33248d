//! Where on disk each proof and payload is. Kept in memory, and rebuilt from the files at each start.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use foldhash::fast::RandomState;
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{KeyId, NameId};
use smallvec::SmallVec;

use super::record::{HEADER_BYTES, Header, LogId, MAGIC};
use crate::limits::FADING_PARTS;

/// Bytes in a file.
#[derive(Clone, Copy)]
pub struct Place {
    pub log: u32,
    pub offset: u32,
}

/// The payloads in one record.
#[derive(Clone, Copy)]
struct Payloads {
    place: Place,
    first: u8,
    count: u8,
}

struct Log {
    key: KeyId,
    length: u32,
    /// What it counts against the quota.
    charge: u64,
    records: Vec<Record>,
}

struct Record {
    name: NameId,
    run: u64,
    content: u64,
    /// What follows its header.
    body: Range<u32>,
    is_retired: bool,
}

/// What is to be erased of one file.
pub enum Erasure {
    Whole(LogId),
    Parts(LogId, Vec<Range<u32>>),
}

/// Tags are short, so two may collide. That costs one read that does not verify.
#[derive(Default)]
pub struct Index {
    proofs: HashMap<u64, (Place, u16), RandomState>,
    /// Oldest record first.
    payloads: HashMap<u64, SmallVec<[Payloads; 1]>, RandomState>,
    logs: BTreeMap<u32, Log>,
    revoked: HashSet<KeyId>,
    charge: u64,
}

impl Index {
    /// What all the files count against the quota.
    pub fn charge(&self) -> u64 {
        self.charge
    }

    /// What a file counts against the quota, unless it is gone.
    pub fn charge_of(&self, log: LogId) -> Option<u64> {
        self.logs.get(&log.number).map(|log| log.charge)
    }

    pub fn is_revoked(&self, key: KeyId) -> bool {
        self.revoked.contains(&key)
    }

    pub fn log(&self, number: u32) -> Option<LogId> {
        self.logs.get(&number).map(|log| LogId { number, key: log.key })
    }

    /// The place and length of a run's newest proof.
    pub fn proof(&self, run: u64) -> Option<(Place, u16)> {
        self.proofs.get(&run).copied()
    }

    /// The place of the newest copy of the first of `indexes`, and how many of them follow there.
    pub fn payloads(&self, content: u64, indexes: &Range<u32>) -> Option<(Place, u32)> {
        let wanted = (indexes.start % RUN_SEGMENTS) as u8;
        let has_it = |held: &&Payloads| (held.first..held.first + held.count).contains(&wanted);
        let Payloads { place, first, count } =
            *self.payloads.get(&content)?.iter().rfind(has_it)?;
        let offset = place.offset + u32::from(wanted - first) * SEGMENT_BYTES as u32;
        Some((
            Place { offset, ..place },
            u32::from(first + count - wanted).min(indexes.len() as u32),
        ))
    }

    /// Whether `place` is outside the part of a full cache that goes next.
    pub fn will_keep(&self, place: Place, quota: u64) -> bool {
        let mut numbers = self.logs.keys().copied();
        let (Some(oldest), Some(newest)) = (numbers.next(), numbers.next_back()) else {
            return true;
        };
        self.charge < quota - quota / u64::from(FADING_PARTS)
            || place.log - oldest >= (newest - oldest) / FADING_PARTS
    }

    /// Notes records that were appended to a file. Returns false if its key is revoked.
    #[must_use]
    pub fn add(&mut self, id: LogId, headers: &[Header]) -> bool {
        if self.is_revoked(id.key) {
            return false;
        }
        let empty =
            || Log { key: id.key, length: MAGIC.len() as u32, charge: 0, records: Vec::new() };
        let log = self.logs.entry(id.number).or_insert_with(empty);
        for header in headers {
            let place = |within: u32| Place { log: id.number, offset: log.length + within };
            self.proofs.insert(header.run, (place(HEADER_BYTES as u32), header.proof_bytes));
            let Header { first, count, payloads_at, .. } = *header;
            if count > 0 {
                let payloads = Payloads { place: place(payloads_at), first, count };
                self.payloads.entry(header.content).or_default().push(payloads);
            }
            let Header { name, run, content, .. } = *header;
            let body = log.length + HEADER_BYTES as u32..log.length + header.record_bytes;
            log.records.push(Record { name, run, content, body, is_retired: false });
            log.length += header.record_bytes;
            log.charge += header.charge();
            self.charge += header.charge();
        }
        true
    }

    /// Forgets every record of a run. Damage seldom stops at one segment.
    pub fn forget(&mut self, (run, content): (u64, u64)) {
        self.proofs.remove(&run);
        self.payloads.remove(&content);
    }

    pub fn oldest(&self) -> Option<LogId> {
        self.log(*self.logs.keys().next()?)
    }

    pub fn remove(&mut self, number: u32) {
        let Some(log) = self.logs.remove(&number) else { return };
        self.charge -= log.charge;
        log.records.iter().for_each(|record| self.unlist(number, record));
    }

    fn unlist(&mut self, log: u32, record: &Record) {
        let is_within = |place: Place| place.log == log && record.body.contains(&place.offset);
        if self.proof(record.run).is_some_and(|(place, _)| is_within(place)) {
            self.proofs.remove(&record.run);
        }
        let Some(held) = self.payloads.get_mut(&record.content) else { return };
        // The payloads of an empty file start where their record ends.
        held.retain(|held| !is_within(Place { offset: held.place.offset - 1, ..held.place }));
        if held.is_empty() {
            self.payloads.remove(&record.content);
        }
    }

    /// The names that have a record.
    pub fn names(&self) -> HashSet<NameId> {
        self.records().map(|record| record.name).collect()
    }

    /// Whether retiring `names` may free anything. Bytes may have stayed for one whose own record has gone since.
    pub fn has_any(&self, names: &HashSet<NameId>) -> bool {
        self.records().any(|record| record.is_retired || names.contains(&record.name))
    }

    fn records(&self) -> impl Iterator<Item = &Record> {
        self.logs.values().flat_map(|log| &log.records)
    }

    /// Forgets the records of these names, and says what to erase. Bytes that a live name shares
    /// stay for as long as that name does.
    pub fn retire(&mut self, is_retired: impl Fn(&NameId) -> bool) -> Vec<Erasure> {
        let mut doomed = HashSet::<u64, RandomState>::default();
        for record in self.logs.values_mut().flat_map(|log| &mut log.records) {
            record.is_retired |= is_retired(&record.name);
            if record.is_retired {
                doomed.insert(record.content);
            }
        }
        if doomed.is_empty() {
            return Vec::new();
        }
        for live in self.records().filter(|record| !record.is_retired) {
            doomed.remove(&live.content);
        }
        let (mut erasures, mut gone) = (Vec::new(), Vec::new());
        for (&number, log) in &mut self.logs {
            let (id, before) = (LogId { number, key: log.key }, gone.len());
            let erased = log.records.extract_if(.., |record| doomed.contains(&record.content));
            gone.extend(erased.map(|record| (number, record)));
            if log.records.is_empty() {
                erasures.push(Erasure::Whole(id));
            } else if gone.len() > before {
                let bodies = gone[before..].iter().map(|(_, record)| record.body.clone());
                erasures.push(Erasure::Parts(id, bodies.collect()));
            }
        }
        gone.iter().for_each(|(log, record)| self.unlist(*log, record));
        erasures
    }

    /// Forgets these keys' files, and refuses them from now on.
    pub fn revoke(&mut self, keys: &HashSet<KeyId>) {
        self.revoked.extend(keys);
        let doomed = self.logs.iter().filter(|(_, log)| keys.contains(&log.key));
        for number in doomed.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.remove(number);
        }
    }
}
