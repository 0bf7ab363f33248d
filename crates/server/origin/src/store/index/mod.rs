//! The index: a redb database of trees, their hooks, names, aborted uploads and the catalogue cursor.
//!
//! All of it can be rebuilt from the packs and the catalogue, so a corrupt one is thrown away.

mod disputes;
mod edit;
mod eras;
mod handovers;
mod migration;
mod snapshot;
mod traces;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use parking_lot::RwLock;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use ridgeline_durable::{catch_panic, if_present};
use ridgeline_proof::Hash;
use ridgeline_proof::catalogue::Head;

pub use self::disputes::Dispute;
pub use self::edit::{Changes, Edit};
pub use self::eras::Era;
pub use self::handovers::Handovers;
pub use self::snapshot::Snapshot;
pub use self::traces::trace_bytes;
use super::row::TreeRow;
use crate::limits::INDEX_CACHE_BYTES;

type Bytes32 = &'static [u8; 32];

/// A publisher, one of a record's hooks, and that record's address.
type HookKey = (&'static str, u64, u64);

const TREES: TableDefinition<Bytes32, &[u8]> = TableDefinition::new("trees/3");
/// The registry's era, and the place in its catalogue from which on all entries are known to be of
/// that era. That size is zero if no other era came before.
const ERA: TableDefinition<(), (u64, u64)> = TableDefinition::new("era/1");
/// By each era that the index has left since its last rewind, how many entries it had read by then.
const READ_IN: TableDefinition<u64, u64> = TableDefinition::new("read-in/1");
/// The [`Mark`]s that are set.
const MARKS: TableDefinition<u8, ()> = TableDefinition::new("marks/1");
/// The root of each hooked record.
const HOOKS: TableDefinition<HookKey, Bytes32> = TableDefinition::new("hooks/1");
/// By a record's address, its hooks end to end.
const HOOKS_OF: TableDefinition<u64, &[u8]> = TableDefinition::new("hooks-of/1");
/// For each live or held name of this group, the place of its binding in the catalogue. The key is
/// the name and not its hash, so that the names of one release share pages.
const NAMES: TableDefinition<&str, u64> = TableDefinition::new("names/1");
/// By the place of a held name's binding: the place of the hold, and the running time in
/// milliseconds at which it was seen, twice, the second time inverted.
const HOLDS: TableDefinition<u64, (u64, u64, u64)> = TableDefinition::new("holds/1");
const ABORTED: TableDefinition<&[u8; 16], ()> = TableDefinition::new("aborted/1");
const CURSOR: TableDefinition<(), (u64, Bytes32)> = TableDefinition::new("cursor/1");
/// In milliseconds.
const RUNNING_TIME: TableDefinition<(), u64> = TableDefinition::new("running-time/1");

/// The head of an empty catalogue.
const START: Head = Head { size: 0, root: Hash::ZERO };

/// What index operations give.
pub type Indexed<T> = Result<T, redb::Error>;

/// A fact about the index as a whole. The numbers are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// An earlier version wrote the rows, and did not say which leaves their names use.
    LeavesUnknown = 0,
    /// The origin has once had every tree that its peers could give it.
    HasBeenWhole = 1,
    /// A commit may rest on a copy whose row shows no sign of it. That ends once the index has been compared with the registry.
    PinsUnknown = 2,
}

/// Where in the catalogue the entries are that keep a name's trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NamePlace {
    /// Its binding.
    pub binding: u64,
    /// Its hold, if it is retired.
    pub hold: Option<u64>,
}

/// The database.
pub struct Index {
    path: PathBuf,
    /// `None` after a failure, until it opens again.
    database: RwLock<Option<Database>>,
    openings: AtomicU64,
}

impl Index {
    /// An index that has yet to be opened.
    pub fn closed(path: &Path) -> Self {
        Self { path: path.to_owned(), database: RwLock::new(None), openings: AtomicU64::new(0) }
    }

    /// Opens or creates it, which redb needs again after any `failure`. Checks every page, and gives
    /// what `survey` reads. If any of the three shows damage, it starts an empty index.
    pub fn reopen<T>(
        &self,
        failure: Option<&io::Error>,
        survey: impl Fn(&Snapshot) -> Indexed<T>,
    ) -> io::Result<T> {
        let mut database = self.database.write();
        // Dropping a broken database may panic as its reads do, and it must be closed either way.
        catch_panic(|| drop(database.take()));
        let open = || {
            let opened = open_checked(&self.path)?;
            Ok((survey(&Snapshot(opened.begin_read()?))?, opened))
        };
        let opened = match failure.filter(|error| is_corruption(error)) {
            Some(error) => Err(super::committer::copy_of(error)),
            None => guarded(open),
        };
        let (surveyed, opened) = match opened {
            Err(error) if is_corruption(&error) => {
                tracing::error!(%error, "the tree index is corrupt and will be rebuilt");
                if_present(fs::remove_file(&self.path))?;
                guarded(open)?
            }
            opened => opened?,
        };
        *database = Some(opened);
        self.openings.fetch_add(1, Ordering::Relaxed);
        Ok(surveyed)
    }

    /// How often it has been opened.
    pub fn openings(&self) -> u64 {
        self.openings.load(Ordering::Relaxed)
    }

    /// Reads from the last commit.
    pub fn read<T>(&self, read: impl FnOnce(&Snapshot) -> Indexed<T>) -> io::Result<T> {
        self.with(|database| read(&Snapshot(database.begin_read()?)))
    }

    /// Makes changes that are all on disk when this succeeds.
    pub fn write(&self, change: impl FnOnce(&mut Edit) -> Indexed<()>) -> io::Result<Changes> {
        self.with(|database| {
            let transaction = database.begin_write()?;
            let mut edit = Edit::new(&transaction)?;
            change(&mut edit)?;
            let changes = edit.finish();
            transaction.commit()?;
            Ok(changes)
        })
    }

    fn with<T>(&self, action: impl FnOnce(&Database) -> Indexed<T>) -> io::Result<T> {
        let database = self.database.read();
        let database = database.as_ref().ok_or_else(|| io::Error::other("the index is closed"))?;
        guarded(|| action(database))
    }
}

fn open_checked(path: &Path) -> Indexed<Database> {
    let mut builder = Database::builder();
    builder.set_cache_size(INDEX_CACHE_BYTES).set_check_integrity_on_open(true);
    let database = builder.create(path)?;
    let transaction = database.begin_write()?;
    migration::migrate(&transaction)?;
    drop(Edit::new(&transaction)?);
    transaction.commit()?;
    Ok(database)
}

/// redb checks its checksums only when it opens, and may panic on a page that rotted since.
fn guarded<T>(action: impl FnOnce() -> Indexed<T>) -> io::Result<T> {
    match catch_panic(action).unwrap_or_else(|| Err(corrupt())) {
        Ok(value) => Ok(value),
        Err(redb::Error::Io(error)) => Err(error),
        Err(redb::Error::Corrupted(why)) => Err(io::Error::new(io::ErrorKind::InvalidData, why)),
        Err(other) => Err(io::Error::other(other)),
    }
}

fn corrupt() -> redb::Error {
    redb::Error::Corrupted("a page of the tree index is unreadable".to_owned())
}

fn is_corruption(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

fn get_row(
    trees: &impl ReadableTable<Bytes32, &'static [u8]>,
    root: &Hash,
) -> Indexed<Option<TreeRow>> {
    trees
        .get(&root.0)?
        .map(|row| TreeRow::decode(root, row.value()).ok_or_else(corrupt))
        .transpose()
}

fn get_cursor(table: &impl ReadableTable<(), (u64, Bytes32)>) -> Indexed<Head> {
    let head = |(size, root): (u64, &[u8; 32])| Head { size, root: Hash(*root) };
    Ok(table.get(())?.map_or(START, |cursor| head(cursor.value())))
}
