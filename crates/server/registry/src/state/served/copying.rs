//! Copying one replica's sums to another, a page at a time.
//!
//! A new file is *partial*, which the empty file `served.partial` says, until it has had that copy.

use std::fs::{self, File};
use std::io;
use std::ops::Bound;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use redb::{
    Durability, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition,
    WriteTransaction,
};
use ridgeline_durable::{folder_of, if_present, sync_folder};
use serde::{Deserialize, Serialize};

use super::{ServedBook, TIERS, Value};
use crate::limits::SERVED_PAGE_ROWS;

/// When the last page was taken, in Unix milliseconds.
const COPIED: TableDefinition<(), u64> = TableDefinition::new("copied/1");

type OwnedKey = (u64, String, String);

/// The rows of one page, in order.
pub(crate) type Rows = Vec<(OwnedKey, Value)>;

/// Where a page begins. Days come first and minutes last, so a row that moves to a longer span
/// meanwhile is never copied twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Place {
    tier: usize,
    after: OwnedKey,
}

impl Place {
    pub(crate) fn first() -> Self {
        Self::start_of(TIERS.len() - 1, 0)
    }

    /// Where the minute of this Unix time begins.
    pub(crate) fn minute_of(time: u64) -> Self {
        Self::start_of(0, time - time % TIERS[0].1)
    }

    fn start_of(tier: usize, time: u64) -> Self {
        Self { tier, after: (time, String::new(), String::new()) }
    }

    /// Where the page after these rows begins, if there is one.
    pub(crate) fn next(&self, rows: &Rows) -> Option<Self> {
        match end_of(rows) {
            Some(last) => Some(Self { tier: self.tier, after: last.clone() }),
            None => Some(Self::start_of(self.tier.checked_sub(1)?, 0)),
        }
    }
}

/// `None` if the page reaches to the end of its table.
fn end_of(rows: &Rows) -> Option<&OwnedKey> {
    rows.last().filter(|_| rows.len() >= SERVED_PAGE_ROWS).map(|(key, _)| key)
}

fn borrowed((start, publisher, name): &OwnedKey) -> (u64, &str, &str) {
    (*start, publisher, name)
}

fn unix_millis(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// A copy in the future says only that the clock was set back, and must not bar every report.
pub(super) fn was_copied_since(
    write: &WriteTransaction,
    time: SystemTime,
) -> Result<bool, redb::Error> {
    let copied = write.open_table(COPIED)?.get(())?.map(|it| it.value());
    Ok(copied.is_some_and(|at| (unix_millis(time)..=unix_millis(SystemTime::now())).contains(&at)))
}

impl ServedBook {
    pub(crate) fn is_partial(&self) -> bool {
        !self.path.exists() || self.marker().exists()
    }

    /// Whether it has left out a report since it last took a page.
    pub(crate) fn has_left_out(&self) -> bool {
        self.has_left_out.load(Relaxed)
    }

    fn marker(&self) -> PathBuf {
        self.path.with_extension("partial")
    }

    pub(super) fn mark_partial(&self) -> io::Result<()> {
        File::create(self.marker())?;
        sync_folder(folder_of(&self.path))
    }

    /// Syncs the pages that it has taken, and ends its being partial.
    pub(crate) fn mark_whole(&self) -> io::Result<()> {
        self.using(|database| Ok(database.begin_write()?.commit()?))?;
        if_present(fs::remove_file(self.marker()))?;
        sync_folder(folder_of(&self.path))
    }

    /// `None` if it has nothing to offer, being partial or empty.
    pub(crate) fn page(&self, place: &Place) -> io::Result<Option<Rows>> {
        let Some(tier) = TIERS.get(place.tier).filter(|_| !self.is_partial()) else {
            return Ok(None);
        };
        self.using(|database| {
            let (read, mut rows, mut all) = (database.begin_read()?, Rows::new(), 0);
            for (definition, ..) in TIERS {
                all += read.open_table(definition)?.len()?;
            }
            let range = (Bound::Excluded(borrowed(&place.after)), Bound::Unbounded);
            for row in read.open_table(tier.0)?.range(range)?.take(SERVED_PAGE_ROWS) {
                let (key, value) = row?;
                let (start, publisher, name) = key.value();
                rows.push(((start, publisher.to_owned(), name.to_owned()), value.value()));
            }
            Ok((all > 0).then_some(rows))
        })
    }

    /// Puts another replica's page in the place of the same stretch of its own rows. Cores tell
    /// every replica, so the page includes what those count.
    pub(crate) fn take_page(&self, place: &Place, rows: &Rows) -> io::Result<()> {
        self.using(|database| {
            let mut write = database.begin_write()?;
            write.set_durability(Durability::None)?;
            let mut table = write.open_table(TIERS[place.tier].0)?;
            let end = end_of(rows).map_or(Bound::Unbounded, |last| Bound::Included(borrowed(last)));
            table.retain_in((Bound::Excluded(borrowed(&place.after)), end), |_, _| false)?;
            for (key, value) in rows {
                table.insert(borrowed(key), value)?;
            }
            drop(table);
            self.has_left_out.store(false, Relaxed);
            write.open_table(COPIED)?.insert((), unix_millis(SystemTime::now()))?;
            Ok(write.commit()?)
        })
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{label, name};
    use ridgeline_wire::served::{Amount, Item};

    use super::super::DAY;
    use super::*;

    #[test]
    fn a_copy_has_every_span_and_counts_nothing_twice() {
        let (folders, start) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), 20_000 * DAY);
        let [old, new] = folders.each_ref().map(|folder| ServedBook::in_folder(folder.path()));
        let row = |number| {
            let item = Item::Release(name(&format!("/studio/{number}")));
            (label("studio"), item, Amount { bytes: 10, downloads: 0 })
        };
        let (rows, now) = (Vec::from_iter((0..50).map(row)), start + 99 * 3600);
        for time in (start..=now).step_by(3600) {
            old.add(time, SystemTime::now(), &rows).and_then(|()| old.tidy(time)).unwrap();
        }
        let before = SystemTime::now();
        new.add(now + 60, before, &rows).unwrap();
        assert!(old.page(&Place::first()).unwrap().is_none() && new.is_partial());
        old.mark_whole().unwrap();

        let (mut next, mut pages) = (Some(Place::first()), 0);
        while let Some(place) = next {
            let page = old.page(&place).unwrap().unwrap();
            new.take_page(&place, &page).unwrap();
            (next, pages) = (place.next(&page), pages + 1);
        }
        assert!(pages > TIERS.len());
        new.mark_whole().unwrap();
        drop(new);
        let new = ServedBook::in_folder(folders[1].path());
        new.add(now, before, &rows).unwrap();
        assert!(new.has_left_out());
        let after = SystemTime::now() + std::time::Duration::from_millis(1);
        [&old, &new].iter().for_each(|book| book.add(now, after, &rows).unwrap());
        for since in [0, start + 50 * 3600, now] {
            assert_eq!(new.totals(None, since).unwrap(), old.totals(None, since).unwrap());
        }
    }
}
