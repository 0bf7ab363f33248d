//! The index of the catalogue and the facts: each name's entries, the logs of channels and retires,
//! aborted uploads, and the fact that each entry came with.
//!
//! Each row stands for one entry or fact and never changes. So the index may be ahead of the two
//! logs after a crash, when readers ignore the rows past their ends, and it can be rebuilt from
//! them at any time. Every page is checked as it is read from the disk.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::path::Path;

use redb::{
    Database, Durability, ReadOnlyTable, ReadTransaction, ReadableDatabase, ReadableTable,
    TableDefinition, TableHandle,
};
use ridgeline_durable::if_present;
use ridgeline_proof::catalogue::{Entry, Head};
use ridgeline_proof::{Hash, Name, UploadId, codec};
use ridgeline_registry_client::{Fact, Log, Span, Topic};
use ridgeline_release::{STATE_FOLDER, is_delta_name};

use super::logs::{Logs, decode_fact};
use super::pages::CheckedPages;
use super::sheets::{self, Effect, Key, Mention, Sheets, Value};
use crate::limits::INDEX_CACHE_BYTES;

const NAMES: TableDefinition<Key, Value> = TableDefinition::new("names/3");
/// One for each [`Log`].
const LOGS: [TableDefinition<Key, Value>; 3] = [
    TableDefinition::new("moves/2"),
    TableDefinition::new("retires/2"),
    TableDefinition::new("secrets/1"),
];
const ABORTS: TableDefinition<[u8; 16], u64> = TableDefinition::new("aborts/1");
/// Entries that are filed under something other than their own name: see [`Reference`].
const REFERENCES: TableDefinition<Key, Value> = TableDefinition::new("references/1");
/// Facts, by the number of a [`Topic`] followed by a name.
const FACTS: TableDefinition<Key, Value> = TableDefinition::new("facts/1");
/// The facts that account for entries, by the position of the first.
const CAUSES: TableDefinition<u64, u64> = TableDefinition::new("causes/1");
/// How many entries are covered. Version 0.3 has another table for this, so its file is gone over
/// once more, which adds the rows that it lacks.
const SIZE: TableDefinition<(), u64> = TableDefinition::new("size/2");
/// How many facts are covered.
const FACTS_SIZE: TableDefinition<(), u64> = TableDefinition::new("facts-size/1");
/// The catalogue's head at the last sync, which shows that the index is of this catalogue.
const HEAD: TableDefinition<(), (u64, [u8; 32])> = TableDefinition::new("head/2");
/// Only the file of version 0.2 has this table.
const OLD_NAMES: &str = "names/2";

/// What an entry refers to, beside its own name.
pub(super) enum Reference<'a> {
    /// It binds a delta from the same release as this delta is.
    SameBase(&'a Name),
    /// It moves a channel to this name, or deletes one that was there.
    Target(&'a Name),
}

impl<'a> Reference<'a> {
    fn of(entry: &'a Entry) -> Option<Self> {
        match entry {
            Entry::Bind(binding) if is_delta_name(&binding.name) => {
                Some(Self::SameBase(&binding.name))
            }
            Entry::Channel(moved) => moved.to.as_ref().or(moved.from.as_ref()).map(Self::Target),
            _ => None,
        }
    }

    fn key(&self) -> Vec<u8> {
        match self {
            Self::SameBase(delta) => {
                let file = delta.as_str().rsplit(STATE_FOLDER).next().unwrap_or_default();
                format!("{}{file}", delta.publisher()).into_bytes()
            }
            Self::Target(name) => bytes(name).to_vec(),
        }
    }
}

pub(super) struct Index(Database);

impl Index {
    /// Opens the file and brings it level with `logs`. Fails with [`ErrorKind::InvalidData`]
    /// if it is damaged or of another catalogue.
    pub(super) fn open(path: &Path, logs: &Logs) -> io::Result<Self> {
        let catalogue = &logs.catalogue;
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut builder = Database::builder();
        builder.set_cache_size(INDEX_CACHE_BYTES);
        let index = Self(try_redb(|| Ok(builder.create_with_backend(CheckedPages(file))?))?);
        let is_old = |table: redb::UntypedTableHandle| table.name() == OLD_NAMES;
        if try_redb(|| Ok(index.0.begin_read()?.list_tables()?.any(is_old)))? {
            drop(index);
            return Self::rebuild(path, logs);
        }
        index.add(0, &[])?;
        let (mut size, head) = try_redb(|| {
            let read = index.0.begin_read()?;
            let size = read.open_table(SIZE)?.get(())?.map_or(0, |size| size.value());
            Ok((size, read.open_table(HEAD)?.get(())?.map(|head| head.value())))
        })?;
        if let Some((size, root)) = head
            && (size > catalogue.size() || catalogue.frontier(size)?.root() != Hash(root))
        {
            return Err(io::Error::new(ErrorKind::InvalidData, "it is of another catalogue"));
        }
        while size < catalogue.size() {
            let page = catalogue.page(size, catalogue.size())?.entries;
            let entries: Result<Vec<_>, _> = page.iter().map(|it| codec::decode(it)).collect();
            index.add(size, &entries.map_err(io::Error::other)?)?;
            size += page.len() as u64;
        }
        index.catch_up_with_facts(logs)?;
        Ok(index)
    }

    /// Covers the facts that were appended without [`Index::add_facts`].
    pub(super) fn catch_up_with_facts(&self, logs: &Logs) -> io::Result<()> {
        self.add_facts(0, &[])?;
        let mut size = try_redb(|| {
            let table = self.0.begin_read()?.open_table(FACTS_SIZE)?;
            Ok(table.get(())?.map_or(0, |size| size.value()))
        })?;
        while size < logs.facts.size() {
            let page = logs.facts.page(size, logs.facts.size())?.entries;
            let facts: io::Result<Vec<_>> = page.iter().map(|fact| decode_fact(fact)).collect();
            self.add_facts(size, &facts?)?;
            size += page.len() as u64;
        }
        Ok(())
    }

    /// Replaces the file by one made from `logs`.
    pub(super) fn rebuild(path: &Path, logs: &Logs) -> io::Result<Self> {
        if_present(fs::remove_file(path))?;
        Self::open(path, logs)
    }

    /// Covers entries from position `first` on. They are durable only after [`Index::sync`].
    pub(super) fn add(&self, first: u64, entries: &[Entry]) -> io::Result<()> {
        let (mut names, mut logs) = (Vec::new(), LOGS.map(|_| Vec::new()));
        let mut references = Vec::new();
        for (position, entry) in (first..).zip(entries) {
            references.extend(Reference::of(entry).map(|reference| (reference.key(), position)));
            let mention = |effect| Mention { position, effect };
            let effect = match entry {
                Entry::Bind(_) => Effect::Binds,
                Entry::Hold { .. } => Effect::Holds,
                Entry::Retire(_) => Effect::Retires,
                Entry::Free(_) => Effect::Frees,
                Entry::Abort(_)
                | Entry::Channel(_)
                | Entry::Revive { .. }
                | Entry::Placed { .. } => Effect::None,
            };
            names.extend(entry.name().map(|name| (bytes(name), mention(effect))));
            if let Some((log, name)) = Log::of(entry) {
                logs[log as usize].push((bytes(name), mention(Effect::None)));
            }
        }
        try_redb(|| {
            let mut write = self.0.begin_write()?;
            write.set_durability(Durability::None)?;
            for (table, new) in LOGS.into_iter().zip(logs).chain([(NAMES, names)]) {
                sheets::insert(&mut write.open_table(table)?, new)?;
            }
            sheets::insert(&mut write.open_table(REFERENCES)?, lines(&references))?;
            let (mut aborts, mut size) = (write.open_table(ABORTS)?, write.open_table(SIZE)?);
            write.open_table(HEAD)?;
            for (position, entry) in (first..).zip(entries) {
                if let Entry::Abort(upload) = entry {
                    aborts.entry(upload.0)?.or_insert(position)?;
                }
            }
            let before = size.get(())?.map_or(0, |size| size.value());
            size.insert((), before.max(first + entries.len() as u64))?;
            drop((aborts, size));
            Ok(write.commit()?)
        })
    }

    /// Covers facts from position `first` on.
    pub(super) fn add_facts(&self, first: u64, facts: &[Fact]) -> io::Result<()> {
        try_redb(|| {
            let mut write = self.0.begin_write()?;
            write.set_durability(Durability::None)?;
            let mut causes = write.open_table(CAUSES)?;
            let mut filed = Vec::new();
            for (position, fact) in (first..).zip(facts) {
                if fact.event.entries() > 0 {
                    causes.insert(fact.catalogue_size, position)?;
                }
                for (topic, name) in fact.event.filed_under() {
                    filed.push((fact_key(topic, name.as_str()), position));
                }
            }
            sheets::insert(&mut write.open_table(FACTS)?, lines(&filed))?;
            let mut size = write.open_table(FACTS_SIZE)?;
            let before = size.get(())?.map_or(0, |size| size.value());
            size.insert((), before.max(first + facts.len() as u64))?;
            drop((causes, size));
            Ok(write.commit()?)
        })
    }

    /// Makes the index durable. The catalogue must be durable as far as `head`.
    pub(super) fn sync(&self, head: &Head) -> io::Result<()> {
        try_redb(|| {
            let mut write = self.0.begin_write()?;
            // Without this, redb walks the whole file when it is opened after a crash.
            write.set_quick_repair(true);
            write.open_table(HEAD)?.insert((), (head.size, head.root.0))?;
            Ok(write.commit()?)
        })
    }

    /// The rows for what `logs` hold now.
    pub(super) fn rows(&self, logs: &Logs) -> io::Result<Rows> {
        let size = logs.catalogue.size();
        try_redb(|| {
            let read = self.0.begin_read()?;
            let (names, aborts) = (Sheets(read.open_table(NAMES)?), read.open_table(ABORTS)?);
            Ok(Rows {
                names,
                aborts,
                read,
                size: size.into(),
                facts_size: logs.facts.size().into(),
            })
        })
    }
}

/// The index at one moment.
pub(super) struct Rows {
    names: Sheets,
    read: ReadTransaction,
    aborts: ReadOnlyTable<[u8; 16], u64>,
    size: Cell<u64>,
    facts_size: Cell<u64>,
}

impl Rows {
    /// Ignores the rows past so many entries and facts from now on.
    pub(super) fn rewind(&self, entries: u64, facts: u64) {
        self.size.set(self.size.get().min(entries));
        self.facts_size.set(self.facts_size.get().min(facts));
    }

    /// The entries about a name that come before `end`, newest first, up to the first that `is_last`.
    pub(super) fn history(
        &self,
        name: &Name,
        end: u64,
        mut is_last: impl FnMut(Mention) -> bool,
    ) -> io::Result<Vec<Mention>> {
        let mut mentions = Vec::new();
        self.names.visit_back((bytes(name), end.min(self.size.get())), |mention| {
            mentions.push(mention);
            go_on_if(!is_last(mention))
        })?;
        Ok(mentions)
    }

    /// The positions of the last `count` entries of a channel's log, newest first.
    pub(super) fn last_moves(&self, channel: &Name, count: usize) -> io::Result<Vec<u64>> {
        let mut positions = Vec::new();
        self.table(Log::Channels)?.visit_back((bytes(channel), self.size.get()), |mention| {
            positions.push(mention.position);
            go_on_if(positions.len() < count)
        })?;
        Ok(positions)
    }

    fn table(&self, log: Log) -> io::Result<Sheets> {
        self.sheets(LOGS[log as usize])
    }

    fn sheets(&self, table: TableDefinition<Key<'static>, Value>) -> io::Result<Sheets> {
        try_redb(|| Ok(Sheets(self.read.open_table(table)?)))
    }

    /// The positions of up to `count` entries with this reference, from the position `from` on.
    pub(super) fn referring(
        &self,
        reference: &Reference,
        from: u64,
        count: usize,
    ) -> io::Result<Vec<u64>> {
        let key = reference.key();
        let table = self.sheets(REFERENCES)?;
        positions_in(&table, (&key, from), |other| other == key, self.size.get(), count)
    }

    /// The positions of up to `count` facts past `after` that are filed under the names of `span`.
    pub(super) fn facts(
        &self,
        topic: Topic,
        span: &Span,
        after: Option<(&Name, u64)>,
        count: usize,
    ) -> io::Result<Vec<u64>> {
        let start = match span {
            Span::One(name) => fact_key(topic, name.as_str()),
            Span::Prefix(prefix) => fact_key(topic, prefix),
        };
        let within = |key: &[u8]| match span {
            Span::One(_) => key == start,
            Span::Prefix(_) => key.starts_with(&start),
        };
        let next = after.map(|(name, at)| (fact_key(topic, name.as_str()), at.saturating_add(1)));
        let (key, position) = next.unwrap_or_default().max((start.clone(), 0));
        positions_in(&self.sheets(FACTS)?, (&key, position), within, self.facts_size.get(), count)
    }

    /// The position of the last fact whose entries begin at or before this one.
    pub(super) fn cause_before(&self, entry: u64) -> io::Result<Option<u64>> {
        try_redb(|| {
            let table = self.read.open_table(CAUSES)?;
            let last = table.range(..=entry)?.next_back().transpose()?;
            Ok(last.map(|(_, fact)| fact.value()))
        })
    }

    /// The position of the last entry of a channel's log that comes before `end`.
    pub(super) fn last_move_before(&self, channel: &Name, end: u64) -> io::Result<Option<u64>> {
        let mut last = None;
        self.table(Log::Channels)?.visit_back(
            (bytes(channel), end.min(self.size.get())),
            |mention| {
                last = Some(mention.position);
                ControlFlow::Break(())
            },
        )?;
        Ok(last)
    }

    pub(super) fn is_aborted(&self, upload: UploadId) -> io::Result<bool> {
        try_redb(|| Ok(self.aborts.get(upload.0)?.is_some_and(|at| at.value() < self.size.get())))
    }

    /// Up to `count` names of `span` past `after` that the catalogue mentions, and whether those are
    /// the last. Names that were gone before the position `since` may be left out.
    pub(super) fn names(
        &self,
        (span, since): (&Span, u64),
        after: Option<&Name>,
        count: usize,
    ) -> io::Result<(Vec<Name>, bool)> {
        let (mut names, after) = (Vec::<Name>::new(), after.map(|name| (name, u64::MAX)));
        let is_last = self.scan(&self.names, (span, since), after, |name, _| {
            if names.last().is_none_or(|last| bytes(last) != name) {
                names.extend(String::from_utf8_lossy(name).parse());
            }
            names.len() < count
        })?;
        Ok((names, is_last))
    }

    /// The positions of up to `count` entries of a log past `after` for the names of `span`, and none
    /// only at its end. Those below `since` may be left out.
    pub(super) fn log(
        &self,
        log: Log,
        (span, since): (&Span, u64),
        after: Option<(&Name, u64)>,
        count: usize,
    ) -> io::Result<Vec<u64>> {
        let mut positions = Vec::new();
        self.scan(&self.table(log)?, (span, since), after, |_, position| {
            positions.push(position);
            positions.len() < count
        })?;
        Ok(positions)
    }

    /// Every name of `span` that has an entry in a log.
    pub(super) fn filed_in(&self, log: Log, span: &Span) -> io::Result<Vec<Name>> {
        let mut names = Vec::new();
        self.scan(&self.table(log)?, (span, 0), None, |name, _| {
            names.extend(String::from_utf8_lossy(name).parse());
            true
        })?;
        Ok(names)
    }

    /// Visits rows in order for as long as `visit` returns true, as [`Sheets::visit_from`] does.
    fn scan(
        &self,
        table: &Sheets,
        (span, since): (&Span, u64),
        after: Option<(&Name, u64)>,
        mut visit: impl FnMut(&[u8], u64) -> bool,
    ) -> io::Result<bool> {
        let (start, is_exact) = match span {
            Span::One(name) => (bytes(name), true),
            Span::Prefix(prefix) => (prefix.as_bytes(), false),
        };
        let next = after.map(|(name, position)| (bytes(name), position.saturating_add(1)));
        let within = |name: &[u8]| if is_exact { name == start } else { name.starts_with(start) };
        let from = next.unwrap_or_default().max((start, 0));
        table.visit_from(
            from,
            within,
            since.min(self.size.get()),
            |name, Mention { position, .. }| {
                go_on_if(position >= self.size.get() || visit(name, position))
            },
        )
    }
}

/// Up to `count` positions below `end`, from a table of [`lines`].
fn positions_in(
    table: &Sheets,
    from: Key,
    within: impl Fn(&[u8]) -> bool,
    end: u64,
    count: usize,
) -> io::Result<Vec<u64>> {
    let mut positions = Vec::new();
    table.visit_from(from, within, 0, |_, mention| {
        if mention.position < end {
            positions.push(mention.position);
        }
        go_on_if(positions.len() < count)
    })?;
    Ok(positions)
}

/// Rows that only point to a position.
fn lines(keyed: &[(Vec<u8>, u64)]) -> Vec<(&[u8], Mention)> {
    let line = |position| Mention { position, effect: Effect::None };
    keyed.iter().map(|(key, position)| (&key[..], line(*position))).collect()
}

fn fact_key(topic: Topic, name: &str) -> Vec<u8> {
    [&[topic as u8], name.as_bytes()].concat()
}

fn go_on_if(condition: bool) -> ControlFlow<()> {
    if condition { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
}

fn bytes(name: &Name) -> &[u8] {
    name.as_str().as_bytes()
}

/// Gathers redb's several error types into one.
pub(crate) fn try_redb<T>(work: impl FnOnce() -> Result<T, redb::Error>) -> io::Result<T> {
    work().map_err(|error| match error {
        redb::Error::Io(error) => error,
        redb::Error::DatabaseAlreadyOpen => {
            io::Error::new(ErrorKind::ResourceBusy, "a running replica is using it")
        }
        other => io::Error::new(ErrorKind::InvalidData, other),
    })
}
