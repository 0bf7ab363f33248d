//! What edges say that they have served. Cores tell every replica, and each keeps its own sums in
//! `served.redb`. They are no part of the replicated state, so no rule may read them.

mod backup;
mod copying;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use redb::{
    Database, Durability, ReadableDatabase, ReadableTable, Table, TableDefinition, WriteTransaction,
};
use ridgeline_proof::Label;
use ridgeline_registry_client::Total;
use ridgeline_wire::served::{Amount, Item, Served, Stretch};

pub(crate) use self::backup::SumsWriter;
pub(crate) use self::copying::Page;
use super::pages::CheckedPages;
use super::try_redb;
use crate::limits::SERVED_RUNS_KEPT;

/// When a span began, a publisher, and a name or nothing.
type Key = (u64, &'static str, &'static str);
/// Bytes and downloads.
type Value = (i64, i64);

const DAY: u64 = 86_400;

/// Each table, the length of its spans, and the age at which they move on to the next.
const TIERS: [(TableDefinition<Key, Value>, u64, u64); 3] = [
    (TableDefinition::new("minutes/1"), 60, 2 * 3600),
    (TableDefinition::new("hours/1"), 3600, 3 * DAY),
    (TableDefinition::new("days/1"), DAY, 800 * DAY),
];

/// For each core and run, the number that the sums have counted up to, and since what Unix time.
const COUNTED: TableDefinition<(&str, u64), (u64, u64)> = TableDefinition::new("counted/1");

/// Only 0.3.1 kept this table. It is deleted from a file that has it.
const UNHEARD: TableDefinition<&str, ()> = TableDefinition::new("unheard/1");

/// One publisher's rows in one span. Further names count only for the publisher.
const ROWS_MAX: usize = 256;
/// The same for files that are in no release.
const FILE_ROWS_MAX: usize = 64;

const CACHE_BYTES: usize = 8 << 20;

/// The file is opened when first needed. Every method blocks.
pub(crate) struct ServedBook {
    path: PathBuf,
    database: Mutex<Option<Arc<Database>>>,
}

impl ServedBook {
    pub(crate) fn in_folder(folder: &Path) -> Self {
        Self { path: folder.join("served.redb"), database: Mutex::default() }
    }

    /// Takes a report if it goes on from what has been counted, and says how far that now is. The rows
    /// are durable after the next [`ServedBook::tidy`].
    pub(crate) fn add(
        &self,
        now: u64,
        core: &Label,
        stretch: Stretch,
        rows: &[Served],
    ) -> io::Result<u64> {
        self.using(|database| {
            let (mut write, key) = (database.begin_write()?, (core.as_str(), stretch.run));
            write.set_durability(Durability::None)?;
            let mut runs = write.open_table(COUNTED)?;
            let counted = runs.get(key)?.map_or(0, |it| it.value().0);
            if counted != stretch.counted || counted >= stretch.until {
                return Ok(counted);
            }
            if counted == 0 {
                make_room_for_a_run(&mut runs, core.as_str())?;
            }
            runs.insert(key, (stretch.until, now))?;
            drop(runs);
            add_rows(&write, now.saturating_sub(stretch.age_ms / 1000), rows)?;
            write.commit()?;
            Ok(stretch.until)
        })
    }

    /// Merges old spans into longer ones, and syncs.
    pub(crate) fn tidy(&self, now: u64) -> io::Result<()> {
        self.using(|database| {
            let write = begin_durable(database)?;
            for (tier, (definition, _, age)) in TIERS.into_iter().enumerate() {
                let (mut table, end) = (write.open_table(definition)?, now.saturating_sub(age));
                let mut old = Vec::new();
                table.retain_in(..(end, "", ""), |(start, publisher, name), value| {
                    old.push((start, publisher.to_owned(), name.to_owned(), amount(value)));
                    false
                })?;
                let Some(&(definition, span, _)) = TIERS.get(tier + 1) else { break };
                // The largest come first, and so keep their names.
                old.sort_by_key(|row| std::cmp::Reverse(row.3.bytes));
                let (mut next, mut full) = (write.open_table(definition)?, Full::new());
                for (start, publisher, name, amount) in &old {
                    let key = (start - start % span, publisher.as_str(), name.as_str());
                    add(&mut next, &mut full, key, *amount, 4 * ROWS_MAX)?;
                }
            }
            Ok(write.commit()?)
        })
    }

    /// The sums over all spans that end after `since`, most bytes first. Each publisher also has
    /// one with no name, for all of its content.
    pub(crate) fn totals(&self, only: Option<&str>, since: u64) -> io::Result<Vec<Total>> {
        if !self.path.exists() {
            return Ok(Vec::new());
        }
        let sums = self.using(|database| {
            let (read, mut sums) = (database.begin_read()?, BTreeMap::<_, Amount>::new());
            for (definition, span, _) in TIERS {
                for row in read.open_table(definition)?.range((since - since % span, "", "")..)? {
                    let (key, value) = row?;
                    let (_, publisher, name) = key.value();
                    if only.is_some_and(|only| only != publisher) {
                        continue;
                    }
                    for name in Some(name).filter(|it| !it.is_empty()).into_iter().chain([""]) {
                        let key = (publisher.to_owned(), name.to_owned());
                        *sums.entry(key).or_default() += amount(value.value());
                    }
                }
            }
            Ok(sums)
        })?;
        let total = |((publisher, name), amount): ((String, String), Amount)| {
            let downloads =
                amount.downloads.max(0) as f64 / ridgeline_wire::served::DOWNLOAD_PARTS as f64;
            let (publisher, bytes) = (publisher.parse().ok()?, amount.bytes.max(0) as u64);
            Some(Total { publisher, name: name.parse().ok(), bytes, downloads })
        };
        let mut totals: Vec<_> = sums.into_iter().filter_map(total).collect();
        totals.sort_by_key(|total| std::cmp::Reverse(total.bytes));
        Ok(totals)
    }

    /// A damaged file is set aside. The replica's next start copies another's sums.
    fn using<T>(&self, work: impl FnOnce(&Database) -> Result<T, redb::Error>) -> io::Result<T> {
        // These follow another call's failure, such as on a full disk, and say nothing of the file.
        let unless_shared = |error| match error {
            redb::Error::PreviousIo | redb::Error::DatabaseClosed => {
                redb::Error::Io(io::Error::other(error))
            }
            error => error,
        };
        let done = self.open().and_then(|it| try_redb(|| work(&it).map_err(unless_shared)));
        if let Err(error) = &done {
            let mut database = self.database.lock();
            *database = None;
            if error.kind() == ErrorKind::InvalidData {
                fs::rename(&self.path, self.path.with_extension("damaged"))?;
            }
        }
        done
    }

    fn open(&self) -> io::Result<Arc<Database>> {
        let mut opened = self.database.lock();
        if let Some(database) = &*opened {
            return Ok(database.clone());
        }
        if !self.path.exists() {
            self.mark_partial()?;
        }
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&self.path)?;
        // Two of them must never have the file at once.
        file.try_lock()?;
        let database = try_redb(|| {
            let mut builder = Database::builder();
            let database =
                builder.set_cache_size(CACHE_BYTES).create_with_backend(CheckedPages(file))?;
            let write = begin_durable(&database)?;
            TIERS.iter().try_for_each(|tier| write.open_table(tier.0).map(drop))?;
            write.open_table(COUNTED)?;
            write.delete_table(UNHEARD)?;
            write.commit()?;
            Ok(database)
        })?;
        Ok(opened.insert(Arc::new(database)).clone())
    }
}

/// Begins a write whose pages are on disk before the header names them. One that a full disk or a power
/// cut had left unwritten would otherwise be read, and taken for rot.
fn begin_durable(database: &Database) -> Result<WriteTransaction, redb::Error> {
    let mut write = database.begin_write()?;
    write.set_two_phase_commit(true);
    Ok(write)
}

fn add_rows(write: &WriteTransaction, time: u64, rows: &[Served]) -> Result<(), redb::Error> {
    let ((definition, span, _), mut full) = (TIERS[0], Full::new());
    let mut table = write.open_table(definition)?;
    for (publisher, item, amount) in rows {
        let (name, most) = match item {
            Item::Release(name) => (name.as_str(), ROWS_MAX),
            Item::File(name) => (name.as_str(), FILE_ROWS_MAX),
            Item::Other => ("", 0),
        };
        add(&mut table, &mut full, (time - time % span, publisher.as_str(), name), *amount, most)?;
    }
    Ok(())
}

/// Drops the run of `core` that has been silent for longest, if it has too many to take another.
fn make_room_for_a_run(
    runs: &mut Table<(&str, u64), (u64, u64)>,
    core: &str,
) -> Result<(), redb::Error> {
    let mut known = Vec::new();
    for row in runs.range((core, 0)..=(core, u64::MAX))? {
        let (key, value) = row?;
        known.push((value.value().1, key.value().1));
    }
    if let Some((_, run)) = known.iter().min().filter(|_| known.len() >= SERVED_RUNS_KEPT) {
        runs.remove((core, *run))?;
    }
    Ok(())
}

/// How many rows each span and publisher has, once they have been counted.
type Full<'a> = BTreeMap<(u64, &'a str), usize>;

/// Adds to a row, or to the publisher's own if that would be a new one past the `most`.
fn add<'a>(
    table: &mut Table<Key, Value>,
    counts: &mut Full<'a>,
    (start, publisher, mut name): (u64, &'a str, &'a str),
    more: Amount,
    most: usize,
) -> Result<(), redb::Error> {
    if !name.is_empty() && table.get((start, publisher, name))?.is_none() {
        // Every name starts with a slash, and `0` is the next character.
        let rows = table.range((start, publisher, "/")..(start, publisher, "0"))?;
        let count = counts.entry((start, publisher)).or_insert_with(|| rows.count());
        match *count < most {
            true => *count += 1,
            false => name = "",
        }
    }
    let mut sum =
        table.get((start, publisher, name))?.map_or(Amount::default(), |it| amount(it.value()));
    sum += more;
    table.insert((start, publisher, name), (sum.bytes, sum.downloads))?;
    Ok(())
}

fn amount((bytes, downloads): Value) -> Amount {
    Amount { bytes, downloads }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{label, name};

    use super::*;

    impl ServedBook {
        /// Adds rows as the first report of a new run of a core.
        fn add_anew(&self, now: u64, core: &Label, rows: &[Served]) -> io::Result<()> {
            let run = u64::from_le_bytes(ridgeline_proof::random_bytes());
            self.add(now, core, Stretch { run, counted: 0, until: 1, age_ms: 0 }, rows).map(drop)
        }
    }

    #[test]
    fn sums_survive_aging_and_a_restart_and_names_are_bounded() {
        let (folder, start) = (tempfile::tempdir().unwrap(), 20_000 * DAY);
        let row = |item| (label("studio"), item, Amount { bytes: 10, downloads: 0 });
        let files = (0..1000).map(|number| Item::File(name(&format!("/studio/replay/{number}"))));
        let rows: Vec<_> = files.chain([Item::Release(name("/studio/1"))]).map(row).collect();
        let book = ServedBook::in_folder(folder.path());
        for hour in 0..100 {
            book.add_anew(start + hour * 3600, &label("core-0"), &rows).unwrap();
            book.tidy(start + hour * 3600).unwrap();
        }
        drop(book);

        let book = ServedBook::in_folder(folder.path());
        let since = |hour: u64| book.totals(Some("studio"), start + hour * 3600).unwrap();
        let release = since(0).into_iter().find(|it| it.name == Some(name("/studio/1")));
        assert_eq!((since(0).len(), release.unwrap().bytes), (FILE_ROWS_MAX + 2, 1000));
        assert_eq!([0, 90, 99].map(|hour| since(hour)[0].bytes), [1_001_000, 100_100, 10_010]);
        assert!(since(100).is_empty() && book.totals(Some("other"), 0).unwrap().is_empty());
    }

    /// Runs the calling test in a process of its own, in which this returns false.
    fn has_run_alone() -> bool {
        const ALONE: &str = "RIDGELINE_TEST_ALONE";
        if std::env::var_os(ALONE).is_some() {
            return false;
        }
        let mut alone = std::process::Command::new("sh");
        alone.args(["-c", r#"trap "" XFSZ; exec "$0" --exact "$1""#]).env(ALONE, "1");
        alone.arg(std::env::current_exe().unwrap()).arg(std::thread::current().name().unwrap());
        let output = alone.output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(said.contains("ok. 1 passed"), "{said}");
        true
    }

    /// redb answers so to all who share the file with a call that has met a full disk. This runs alone,
    /// since a child that another test is starting would hold the file's lock for a moment.
    #[test]
    fn sums_outlast_a_call_that_follows_a_failed_write() {
        if has_run_alone() {
            return;
        }
        let folder = tempfile::tempdir().unwrap();
        let book = ServedBook::in_folder(folder.path());
        let rows = [(label("studio"), Item::Other, Amount { bytes: 10, downloads: 0 })];
        book.add_anew(DAY, &label("core-0"), &rows).unwrap();
        book.tidy(DAY).unwrap();
        for error in [redb::Error::PreviousIo, redb::Error::DatabaseClosed] {
            book.using(|_| Err::<(), _>(error)).unwrap_err();
            assert_eq!(
                Vec::from_iter(book.totals(None, 0).unwrap().iter().map(|it| it.bytes)),
                [10]
            );
        }
    }

    /// A limit on the length of files stands in for the disk. It holds for a whole process, so the test
    /// runs in one of its own.
    #[test]
    fn sums_outlast_a_disk_that_fills_during_a_commit() {
        if has_run_alone() {
            return;
        }
        let (now, core) = (20_000 * DAY, label("core-0"));
        let rows = [(label("studio"), Item::Other, Amount { bytes: 10, downloads: 0 })];
        let (usual, most) = rlimit::Resource::FSIZE.get().unwrap();
        let mut failures = 0;
        for room in (2..32).map(|blocks| blocks * 4096) {
            let folder = tempfile::tempdir().unwrap();
            let book = ServedBook::in_folder(folder.path());
            let count = || book.add_anew(now, &core, &rows).and_then(|()| book.tidy(now));
            count().unwrap();
            rlimit::Resource::FSIZE.set(room, most).unwrap();
            failures += (0..3).filter(|_| count().is_err()).count();
            rlimit::Resource::FSIZE.set(usual, most).unwrap();
            let totals = book.totals(None, 0);
            let bytes = totals.iter().flatten().map(|it| it.bytes).sum::<u64>();
            assert!(bytes >= 10, "with room for {room} bytes: {totals:?}");
        }
        assert!(failures > 0);
    }

    /// The fixture has 10 bytes in each length of span, from three reports of `core-0`.
    #[test]
    fn the_stored_tables_keep_their_sums_and_count_nothing_twice() {
        let (folder, start) = (tempfile::tempdir().unwrap(), 20_000 * DAY);
        let fixture =
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/fixtures/served-1.redb.gz");
        let unpacked = std::process::Command::new("gzip").args(["-dc", fixture]).output().unwrap();
        fs::write(folder.path().join("served.redb"), unpacked.stdout).unwrap();
        let book = ServedBook::in_folder(folder.path());
        let rows = [(label("studio"), Item::Other, Amount { bytes: 1, downloads: 0 })];
        let again = Stretch { run: 7, counted: 0, until: 1, age_ms: 0 };
        assert_eq!(book.add(start, &label("core-0"), again, &rows).unwrap(), 3);
        let since = |time| book.totals(None, time).unwrap()[0].bytes;
        assert_eq!([0, start - DAY, start].map(since), [30, 20, 10]);
    }
}
