//! Copying one replica's sums to another, as they were at one moment.
//!
//! A new file is *partial*, which the empty file `served.partial` says, until it has had that copy.

use std::fs::{self, File};
use std::io;
use std::ops::Bound;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use redb::{Database, Durability, ReadTransaction, ReadableDatabase, ReadableTable};
use ridgeline_durable::{folder_of, if_present, sync_folder};
use serde::{Deserialize, Serialize};

use super::{COUNTED, ServedBook, TIERS, Value, amount, begin_durable};
use crate::limits::SERVED_PAGE_ROWS;
use crate::state::try_redb;

type OwnedKey = (u64, String, String);

/// A piece of a copy. Backups store these.
#[derive(Serialize, Deserialize)]
pub(crate) enum Page {
    /// Rows of the table with this place in [`TIERS`].
    Sums(usize, Vec<(OwnedKey, Value)>),
    /// The table [`COUNTED`]. It comes last.
    Counted(Vec<((String, u64), (u64, u64))>),
}

impl Page {
    pub(crate) fn is_last(&self) -> bool {
        matches!(self, Self::Counted(_))
    }
}

/// The sums that are being copied, and how far that has got.
pub(crate) struct Original {
    read: ReadTransaction,
    _database: Arc<Database>,
    tier: usize,
    after: OwnedKey,
}

impl Original {
    pub(super) fn of(database: Arc<Database>) -> io::Result<Self> {
        let read = try_redb(|| Ok(database.begin_read()?))?;
        Ok(Self { read, _database: database, tier: 0, after: OwnedKey::default() })
    }

    pub(crate) fn next_page(&mut self) -> io::Result<Page> {
        try_redb(|| {
            let Some((definition, ..)) = TIERS.get(self.tier) else {
                let mut runs = Vec::new();
                for row in self.read.open_table(COUNTED)?.iter()? {
                    let (key, value) = row?;
                    runs.push(((key.value().0.to_owned(), key.value().1), value.value()));
                }
                return Ok(Page::Counted(runs));
            };
            let (tier, after, mut rows) = (self.tier, std::mem::take(&mut self.after), Vec::new());
            let range = (Bound::Excluded(borrowed(&after)), Bound::Unbounded);
            for row in self.read.open_table(*definition)?.range(range)?.take(SERVED_PAGE_ROWS) {
                let (key, value) = row?;
                let (start, publisher, name) = key.value();
                rows.push(((start, publisher.to_owned(), name.to_owned()), value.value()));
            }
            match rows.get(SERVED_PAGE_ROWS - 1) {
                Some((last, _)) => self.after = last.clone(),
                None => self.tier += 1,
            }
            Ok(Page::Sums(tier, rows))
        })
    }
}

fn borrowed((start, publisher, name): &OwnedKey) -> (u64, &str, &str) {
    (*start, publisher, name)
}

impl ServedBook {
    pub(crate) fn is_partial(&self) -> bool {
        !self.path.exists() || self.marker().exists()
    }

    fn marker(&self) -> PathBuf {
        self.path.with_extension("partial")
    }

    pub(super) fn mark_partial(&self) -> io::Result<()> {
        File::create(self.marker())?;
        sync_folder(folder_of(&self.path))
    }

    /// Syncs the sums, and ends their being partial.
    pub(crate) fn mark_whole(&self) -> io::Result<()> {
        self.using(|database| Ok(begin_durable(database)?.commit()?))?;
        if_present(fs::remove_file(self.marker()))?;
        sync_folder(folder_of(&self.path))
    }

    /// All the bytes that it has counted. `None` if it has nothing to offer, being partial or empty.
    pub(crate) fn offer(&self) -> io::Result<Option<i64>> {
        if self.is_partial() {
            return Ok(None);
        }
        self.bytes()
    }

    pub(super) fn bytes(&self) -> io::Result<Option<i64>> {
        self.using(|database| {
            let (read, mut sum) = (database.begin_read()?, None);
            for (definition, ..) in TIERS {
                for row in read.open_table(definition)?.iter()? {
                    *sum.get_or_insert(amount((0, 0))) += amount(row?.1.value());
                }
            }
            Ok(sum.map(|sum| sum.bytes))
        })
    }

    pub(crate) fn original(&self) -> io::Result<Original> {
        let database = self.open()?;
        if self.is_partial() {
            return Err(io::Error::other("these sums are partial"));
        }
        Original::of(database)
    }

    /// An empty book beside this one, to take the pages of a copy.
    pub(crate) fn begin_copy(&self) -> io::Result<Self> {
        let path = self.path.with_extension("copy");
        // A missing file would mark both books as partial.
        if_present(fs::remove_file(&path)).and_then(|_| File::create(&path))?;
        Ok(Self { path, database: Mutex::default() })
    }

    pub(crate) fn take_page(&self, page: &Page) -> io::Result<()> {
        self.using(|database| {
            let mut write = database.begin_write()?;
            write.set_durability(Durability::None)?;
            match page {
                Page::Sums(tier, rows) => {
                    let tier = TIERS.get(*tier).ok_or_else(|| io::Error::other("an odd page"))?;
                    let mut table = write.open_table(tier.0)?;
                    for (key, value) in rows {
                        table.insert(borrowed(key), value)?;
                    }
                }
                Page::Counted(runs) => {
                    let mut table = write.open_table(COUNTED)?;
                    for ((core, run), value) in runs {
                        table.insert((core.as_str(), *run), value)?;
                    }
                }
            }
            Ok(write.commit()?)
        })
    }

    /// Puts a finished copy in the place of its own sums. The cores tell again what it lacks.
    pub(crate) fn adopt(&self, copy: &Self) -> io::Result<()> {
        copy.using(|database| Ok(begin_durable(database)?.commit()?))?;
        let mut database = self.database.lock();
        fs::rename(&copy.path, &self.path)?;
        *database = copy.database.lock().take();
        drop(database);
        sync_folder(folder_of(&self.path))?;
        self.mark_whole()
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::codec;
    use ridgeline_proof::testing::{label, name};
    use ridgeline_wire::served::{Amount, Item, Served, Stretch};

    use super::super::DAY;
    use super::*;
    use crate::limits::SERVED_RUNS_KEPT;

    const START: u64 = 20_000 * DAY;

    fn rows(count: usize) -> Vec<Served> {
        let item = |number| Item::Release(name(&format!("/studio/{number}")));
        let row = |number| (label("studio"), item(number), Amount { bytes: 10, downloads: 0 });
        (0..count).map(row).collect()
    }

    fn stretch(counted: u64) -> Stretch {
        Stretch { run: 7, counted, until: counted + 1, age_ms: 0 }
    }

    fn copy(mut original: Original, to: &ServedBook, mut between_pages: impl FnMut()) {
        let copy = to.begin_copy().unwrap();
        loop {
            let page = original.next_page().unwrap();
            copy.take_page(&page).unwrap();
            if page.is_last() {
                return to.adopt(&copy).unwrap();
            }
            between_pages();
        }
    }

    #[test]
    fn a_copy_has_every_span_and_counts_nothing_twice() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [old, new] = folders.each_ref().map(|folder| ServedBook::in_folder(folder.path()));
        let (rows, core, now) = (rows(50), label("core-0"), START + 99 * 3600);
        for (hour, time) in (0..).zip((START..=now).step_by(3600)) {
            old.add(time, &core, stretch(hour), &rows).and_then(|_| old.tidy(time)).unwrap();
        }
        new.add(now + 60, &core, stretch(0), &rows).unwrap();
        assert!(old.offer().unwrap().is_none() && old.original().is_err() && new.is_partial());
        old.mark_whole().unwrap();
        assert_eq!(old.offer().unwrap(), Some(50_000));

        let mut counted = 100;
        copy(old.original().unwrap(), &new, || {
            counted = old.add(now, &core, stretch(counted), &rows).unwrap();
        });
        assert!(counted > 100 + TIERS.len() as u64 && !new.is_partial());
        drop(new);
        let new = ServedBook::in_folder(folders[1].path());
        for number in [1, 99, 101] {
            assert_eq!(new.add(now, &core, stretch(number), &rows).unwrap(), 100);
        }
        (100..counted).for_each(|number| _ = new.add(now, &core, stretch(number), &rows).unwrap());
        for since in [0, START + 50 * 3600, now] {
            assert_eq!(new.totals(None, since).unwrap(), old.totals(None, since).unwrap());
        }
    }

    #[test]
    fn a_late_report_is_filed_under_its_time_and_a_core_has_few_runs() {
        let folder = tempfile::tempdir().unwrap();
        let (book, core) = (ServedBook::in_folder(folder.path()), label("core-0"));
        for run in 0..20 {
            let late = Stretch { run, age_ms: 600_000, ..stretch(0) };
            book.add(START + run, &core, late, &rows(1)).unwrap();
        }
        assert_eq!(book.totals(None, START - 600).unwrap()[0].bytes, 200);
        assert!(book.totals(None, START - 500).unwrap().is_empty());

        book.mark_whole().unwrap();
        let mut original = book.original().unwrap();
        let last = std::iter::repeat_with(|| original.next_page().unwrap()).find(Page::is_last);
        let Some(Page::Counted(runs)) = last else { unreachable!() };
        assert!(runs.iter().map(|((_, run), _)| *run).eq(20 - SERVED_RUNS_KEPT as u64..20));
    }

    #[test]
    fn pages_keep_their_bytes() {
        let sums = Page::Sums(2, vec![((60, "s".to_owned(), "/s/a".to_owned()), (5, 1))]);
        assert_eq!(codec::encode(&sums), b"\x00\x02\x01\x3c\x01s\x04/s/a\x0a\x02");
        let counted = Page::Counted(vec![(("c".to_owned(), 7), (3, 60))]);
        assert_eq!(codec::encode(&counted), b"\x01\x01\x01c\x07\x03\x3c");
    }
}
