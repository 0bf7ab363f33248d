//! The index of the catalogue: each name's entries, the logs of channels and retires, and aborted
//! uploads.
//!
//! Each row stands for one catalogue entry and never changes. So the index may be ahead of the
//! catalogue after a crash, when readers ignore the rows past its end, and it can be rebuilt from
//! the catalogue at any time. Every page is checked as it is read from the disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::path::Path;

use redb::{
    Database, Durability, ReadOnlyTable, ReadTransaction, ReadableDatabase, ReadableTable,
    TableDefinition, TableHandle,
};
use ridgeline_catalogue::Catalogue;
use ridgeline_durable::if_present;
use ridgeline_proof::catalogue::{Entry, Head};
use ridgeline_proof::{Hash, Name, UploadId, codec};
use ridgeline_registry_client::{Log, Span};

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
const SIZE: TableDefinition<(), u64> = TableDefinition::new("size/1");
/// The catalogue's head at the last sync, which shows that the index is of this catalogue.
const HEAD: TableDefinition<(), (u64, [u8; 32])> = TableDefinition::new("head/2");
/// Where version 0.2 has that. It now holds a head that fits no catalogue, so that 0.2 rebuilds the file.
const OLD_HEAD: TableDefinition<(), (u64, [u8; 32])> = TableDefinition::new("head/1");
const OLD_NAMES: &str = "names/2";

pub(super) struct Index(Database);

impl Index {
    /// Opens the file and brings it level with `catalogue`. Fails with [`ErrorKind::InvalidData`]
    /// if it is damaged or of another catalogue.
    pub(super) fn open(path: &Path, catalogue: &Catalogue) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut builder = Database::builder();
        builder.set_cache_size(INDEX_CACHE_BYTES);
        let index = Self(try_redb(|| Ok(builder.create_with_backend(CheckedPages(file))?))?);
        let is_old = |table: redb::UntypedTableHandle| table.name() == OLD_NAMES;
        if try_redb(|| Ok(index.0.begin_read()?.list_tables()?.any(is_old)))? {
            drop(index);
            return Self::rebuild(path, catalogue);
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
        Ok(index)
    }

    /// Replaces the file by one made from `catalogue`.
    pub(super) fn rebuild(path: &Path, catalogue: &Catalogue) -> io::Result<Self> {
        if_present(fs::remove_file(path))?;
        Self::open(path, catalogue)
    }

    /// Covers entries from position `first` on. They are durable only after [`Index::sync`].
    pub(super) fn add(&self, first: u64, entries: &[Entry]) -> io::Result<()> {
        let (mut names, mut logs) = (Vec::new(), LOGS.map(|_| Vec::new()));
        for (position, entry) in (first..).zip(entries) {
            let mention = |effect| Mention { position, effect };
            let effect = match entry {
                Entry::Bind(_) => Effect::Binds,
                Entry::Hold { .. } => Effect::Holds,
                Entry::Retire(_) => Effect::Retires,
                Entry::Free(_) => Effect::Frees,
                Entry::Abort(_) | Entry::Channel(_) | Entry::Revive { .. } => Effect::None,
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

    /// Makes the index durable. The catalogue must be durable as far as `head`.
    pub(super) fn sync(&self, head: &Head) -> io::Result<()> {
        try_redb(|| {
            let mut write = self.0.begin_write()?;
            // Without this, redb walks the whole file when it is opened after a crash.
            write.set_quick_repair(true);
            write.open_table(HEAD)?.insert((), (head.size, head.root.0))?;
            write.open_table(OLD_HEAD)?.insert((), (u64::MAX, [0; 32]))?;
            Ok(write.commit()?)
        })
    }

    /// The rows for the catalogue's first `size` entries.
    pub(super) fn rows(&self, size: u64) -> io::Result<Rows> {
        try_redb(|| {
            let read = self.0.begin_read()?;
            let (names, aborts) = (Sheets(read.open_table(NAMES)?), read.open_table(ABORTS)?);
            Ok(Rows { names, aborts, read, size })
        })
    }
}

/// The index at one moment.
pub(super) struct Rows {
    names: Sheets,
    read: ReadTransaction,
    aborts: ReadOnlyTable<[u8; 16], u64>,
    size: u64,
}

impl Rows {
    /// The entries about a name that come before `end`, newest first, up to the first that `is_last`.
    pub(super) fn history(
        &self,
        name: &Name,
        end: u64,
        mut is_last: impl FnMut(Mention) -> bool,
    ) -> io::Result<Vec<Mention>> {
        let mut mentions = Vec::new();
        self.names.visit_back((bytes(name), end.min(self.size)), |mention| {
            mentions.push(mention);
            go_on_if(!is_last(mention))
        })?;
        Ok(mentions)
    }

    /// The positions of the last `count` entries of a channel's log, newest first.
    pub(super) fn last_moves(&self, channel: &Name, count: usize) -> io::Result<Vec<u64>> {
        let mut positions = Vec::new();
        self.table(Log::Channels)?.visit_back((bytes(channel), self.size), |mention| {
            positions.push(mention.position);
            go_on_if(positions.len() < count)
        })?;
        Ok(positions)
    }

    fn table(&self, log: Log) -> io::Result<Sheets> {
        try_redb(|| Ok(Sheets(self.read.open_table(LOGS[log as usize])?)))
    }

    pub(super) fn is_aborted(&self, upload: UploadId) -> io::Result<bool> {
        try_redb(|| Ok(self.aborts.get(upload.0)?.is_some_and(|at| at.value() < self.size)))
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
        table.visit_from(from, within, since.min(self.size), |name, Mention { position, .. }| {
            go_on_if(position >= self.size || visit(name, position))
        })
    }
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
