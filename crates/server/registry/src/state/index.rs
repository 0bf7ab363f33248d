//! What the catalogue cannot look up for itself: names in order, retired names, the logs of
//! channels and retires, and aborted uploads.
//!
//! Each row stands for one catalogue entry and never changes. So the index may be ahead of the
//! catalogue after a crash, when readers ignore the rows past its end, and it can be rebuilt from
//! the catalogue at any time. Every page is checked as it is read from the disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use redb::{
    Database, Durability, ReadOnlyTable, ReadTransaction, ReadableDatabase, ReadableTable,
    TableDefinition,
};
use ridgeline_catalogue::Catalogue;
use ridgeline_durable::if_present;
use ridgeline_proof::catalogue::{Entry, Head};
use ridgeline_proof::{Hash, Name, UploadId, codec};
use ridgeline_registry_client::{Log, Span};

use super::pages::CheckedPages;
use crate::limits::INDEX_CACHE_BYTES;

/// A name, and the position of an entry about it.
type Key = (&'static [u8], u64);

/// The value says whether the entry is a binding.
const NAMES: TableDefinition<Key, bool> = TableDefinition::new("names/2");
/// One for each [`Log`]. The value is not used.
const LOGS: [TableDefinition<Key, bool>; 2] =
    [TableDefinition::new("moves/1"), TableDefinition::new("retires/1")];
const ABORTS: TableDefinition<[u8; 16], u64> = TableDefinition::new("aborts/1");
const SIZE: TableDefinition<(), u64> = TableDefinition::new("size/1");
/// The catalogue's head at the last sync, which shows that the index is of this catalogue.
const HEAD: TableDefinition<(), (u64, [u8; 32])> = TableDefinition::new("head/1");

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
        try_redb(|| {
            let mut write = self.0.begin_write()?;
            write.set_durability(Durability::None)?;
            let mut names = write.open_table(NAMES)?;
            let mut logs = [write.open_table(LOGS[0])?, write.open_table(LOGS[1])?];
            let (mut aborts, mut size) = (write.open_table(ABORTS)?, write.open_table(SIZE)?);
            write.open_table(HEAD)?;
            for (position, entry) in (first..).zip(entries) {
                if let Some(name) = entry.name() {
                    names.insert((bytes(name), position), matches!(entry, Entry::Bind(_)))?;
                }
                if let Some((log, name)) = Log::of(entry) {
                    logs[log as usize].insert((bytes(name), position), false)?;
                }
                if let Entry::Abort(upload) = entry {
                    aborts.entry(upload.0)?.or_insert(position)?;
                }
            }
            let before = size.get(())?.map_or(0, |size| size.value());
            size.insert((), before.max(first + entries.len() as u64))?;
            drop((names, logs, aborts, size));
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

    /// The rows for the catalogue's first `size` entries.
    pub(super) fn rows(&self, size: u64) -> io::Result<Rows> {
        try_redb(|| {
            let read = self.0.begin_read()?;
            let (names, aborts) = (read.open_table(NAMES)?, read.open_table(ABORTS)?);
            Ok(Rows { names, aborts, read, size })
        })
    }
}

/// An entry about a name.
#[derive(Clone, Copy)]
pub(super) struct Mention {
    pub(super) position: u64,
    pub(super) is_binding: bool,
}

/// The index at one moment.
pub(super) struct Rows {
    names: ReadOnlyTable<Key, bool>,
    read: ReadTransaction,
    aborts: ReadOnlyTable<[u8; 16], u64>,
    size: u64,
}

impl Rows {
    /// The entries about a name that come before `end`, newest first.
    pub(super) fn history(
        &self,
        name: &Name,
        end: u64,
    ) -> io::Result<impl Iterator<Item = io::Result<Mention>>> {
        let rows = try_redb(|| Ok(self.names.range((bytes(name), 0)..(bytes(name), end))?))?;
        Ok(rows.rev().map(|row| {
            let (key, is_binding) = try_redb(|| Ok(row?))?;
            Ok(Mention { position: key.value().1, is_binding: is_binding.value() })
        }))
    }

    /// The positions of the last `count` entries of a channel's log, newest first.
    pub(super) fn last_moves(&self, channel: &Name, count: usize) -> io::Result<Vec<u64>> {
        try_redb(|| {
            let table = self.read.open_table(LOGS[Log::Channels as usize])?;
            let rows = table.range((bytes(channel), 0)..(bytes(channel), self.size))?;
            rows.rev().take(count).map(|row| Ok(row?.0.value().1)).collect()
        })
    }

    pub(super) fn is_aborted(&self, upload: UploadId) -> io::Result<bool> {
        try_redb(|| Ok(self.aborts.get(upload.0)?.is_some_and(|at| at.value() < self.size)))
    }

    /// The first `count` names of `span` past `after` that the catalogue mentions.
    pub(super) fn names(
        &self,
        span: &Span,
        after: Option<&Name>,
        count: usize,
    ) -> io::Result<Vec<Name>> {
        let mut names = Vec::<Name>::new();
        self.scan(&self.names, span, after.map(|name| (name, u64::MAX)), |name, _| {
            if names.last().is_none_or(|last| last.as_str() != name) {
                names.extend(name.parse());
            }
            names.len() < count
        })?;
        Ok(names)
    }

    /// The positions of the first `count` entries of a log past `after` for the names of `span`.
    pub(super) fn log(
        &self,
        log: Log,
        span: &Span,
        after: Option<(&Name, u64)>,
        count: usize,
    ) -> io::Result<Vec<u64>> {
        let mut positions = Vec::new();
        let table = try_redb(|| Ok(self.read.open_table(LOGS[log as usize])?))?;
        self.scan(&table, span, after, |_, position| {
            positions.push(position);
            positions.len() < count
        })?;
        Ok(positions)
    }

    /// Visits rows in order for as long as `visit` returns true.
    fn scan(
        &self,
        table: &ReadOnlyTable<Key, bool>,
        span: &Span,
        after: Option<(&Name, u64)>,
        mut visit: impl FnMut(&str, u64) -> bool,
    ) -> io::Result<()> {
        let (start, is_exact) = match span {
            Span::One(name) => (bytes(name), true),
            Span::Prefix(prefix) => (prefix.as_bytes(), false),
        };
        let next = after.map(|(name, position)| (bytes(name), position.saturating_add(1)));
        try_redb(|| {
            for row in table.range(next.unwrap_or_default().max((start, 0))..)? {
                let (key, _) = row?;
                let (name, position) = key.value();
                let is_within = if is_exact { name == start } else { name.starts_with(start) };
                if !is_within
                    || position < self.size && !visit(&String::from_utf8_lossy(name), position)
                {
                    break;
                }
            }
            Ok(())
        })
    }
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
