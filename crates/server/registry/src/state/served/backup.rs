//! The sums in a backup. They follow the [image](crate::state::image), where releases before 0.4.0 stop
//! writing and reading.
//!
//! After [`MAGIC`] come frames like the image's, each with one [`Page`], up to the last. A frame with
//! none says that the sums could not be read, which must not keep the state from being backed up. [`PARTIAL`]
//! may follow the last page.

use std::fmt::Display;
use std::fs;
use std::io::{self, Read};

use ridgeline_durable::if_present;

use super::copying::Original;
use super::{Page, ServedBook};
use crate::state::image::{damaged, frame, read_frame};

const MAGIC: &[u8] = b"ridgeline served 1\n";

/// Ends a backup whose sums were a new disk's, and may lack what was served before.
const PARTIAL: &[u8] = b"ridgeline served partial\n";

/// Makes that part of a backup piece by piece.
pub(crate) enum SumsWriter {
    New,
    Reading { original: Box<Original>, is_partial: bool },
    Unreadable(io::Error),
    Done,
}

impl SumsWriter {
    /// The first piece.
    pub(crate) const START: &[u8] = MAGIC;

    /// Blocks. Partial sums are taken too, since no replica may have better.
    pub(crate) fn next(&mut self, book: &ServedBook) -> Option<Vec<u8>> {
        match std::mem::replace(self, Self::Done) {
            Self::New => {
                let is_partial = book.is_partial();
                *self = match book.open().and_then(Original::of) {
                    Ok(original) => Self::Reading { original: original.into(), is_partial },
                    Err(error) => Self::Unreadable(error),
                };
                Some(Self::START.to_vec())
            }
            Self::Reading { mut original, is_partial } => {
                let page = original.next_page();
                let is_last = page.as_ref().ok().map(Page::is_last);
                let mut piece = Self::piece(page);
                match is_last {
                    Some(false) => *self = Self::Reading { original, is_partial },
                    Some(true) if is_partial => piece.extend(PARTIAL),
                    _ => {}
                }
                Some(piece)
            }
            Self::Unreadable(error) => Some(Self::piece(Err(error))),
            Self::Done => None,
        }
    }

    /// The piece for a page. None may follow that for an error.
    pub(crate) fn piece(page: Result<Page, impl Display>) -> Vec<u8> {
        if let Err(error) = &page {
            tracing::warn!("a backup lacks the figures of `usage`, which cannot be read: {error}");
        }
        frame(&page.ok())
    }
}

impl ServedBook {
    /// Reads what follows a backup's image, and says whether that has whole sums. They take the place of
    /// its own, unless those have counted more, as a file from an old data folder may.
    pub(crate) fn restore(&self, mut rest: impl Read) -> io::Result<bool> {
        let mut magic = Vec::new();
        if rest.by_ref().take(MAGIC.len() as u64).read_to_end(&mut magic)? == 0 {
            return Ok(false);
        }
        if magic != MAGIC {
            return Err(damaged());
        }
        let copy = self.begin_copy()?;
        let has_sums = self.restore_pages(rest, &copy);
        if_present(fs::remove_file(&copy.path))?;
        has_sums
    }

    fn restore_pages(&self, mut rest: impl Read, copy: &Self) -> io::Result<bool> {
        while let Some(page) = read_frame::<Option<Page>>(&mut rest)? {
            copy.take_page(&page)?;
            if page.is_last() {
                let mut end = Vec::new();
                rest.take(PARTIAL.len() as u64).read_to_end(&mut end)?;
                if self.offer().unwrap_or(None) <= copy.bytes()? {
                    self.adopt(copy)?;
                    if end == PARTIAL {
                        self.mark_partial()?;
                    }
                }
                return Ok(end != PARTIAL);
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{label, name};
    use ridgeline_wire::served::{Amount, Item, Stretch};
    use tempfile::TempDir;

    use super::super::DAY;
    use super::*;

    /// Has 500 bytes in 50 rows for each of `hours`.
    fn book(hours: u64) -> (ServedBook, TempDir) {
        let folder = tempfile::tempdir().unwrap();
        let book = ServedBook::in_folder(folder.path());
        let item = |number| Item::Release(name(&format!("/studio/{number}")));
        let row = |number| (label("studio"), item(number), Amount { bytes: 10, downloads: 0 });
        let rows = Vec::from_iter((0..50).map(row));
        for hour in 0..hours {
            let stretch = Stretch { run: 7, counted: hour, until: hour + 1, age_ms: 0 };
            book.add(DAY + hour * 3600, &label("core-0"), stretch, &rows).unwrap();
        }
        (book, folder)
    }

    fn pieces(book: &ServedBook) -> Vec<Vec<u8>> {
        let mut writer = SumsWriter::New;
        std::iter::from_fn(|| writer.next(book)).collect()
    }

    #[test]
    fn a_backup_replaces_only_sums_that_have_counted_less() {
        let [old, empty, behind, ahead] = [50, 0, 1, 51].map(book);
        [&old, &behind, &ahead].iter().for_each(|it| it.0.mark_whole().unwrap());
        let backup = pieces(&old.0).concat();
        for ((new, _), bytes) in [(&empty, 25_000), (&behind, 25_000), (&ahead, 25_500)] {
            assert!(new.restore(&backup[..]).unwrap());
            assert_eq!(new.offer().unwrap(), Some(bytes));
            assert!(!new.path.with_extension("copy").exists());
        }
        assert_eq!(empty.0.totals(None, 0).unwrap(), old.0.totals(None, 0).unwrap());
    }

    #[test]
    fn sums_that_are_cut_short_are_refused_and_absent_ones_are_not() {
        let [old, new] = [1, 0].map(book);
        let pieces = pieces(&old.0);
        for count in 1..pieces.len() {
            new.0.restore(&pieces[..count].concat()[..]).unwrap_err();
        }
        assert!(!new.0.restore(io::empty()).unwrap() && new.0.is_partial());
    }

    #[test]
    fn sums_that_cannot_be_read_are_left_out() {
        let [old, new] = [0, 0].map(book);
        fs::create_dir(&old.0.path).unwrap();
        assert!(!new.0.restore(&pieces(&old.0).concat()[..]).unwrap() && new.0.is_partial());
    }

    #[test]
    fn the_sums_of_a_new_disk_are_not_backed_up_as_whole() {
        let [partial, new] = [1, 0].map(book);
        assert!(partial.0.is_partial());
        assert!(!new.0.restore(&pieces(&partial.0).concat()[..]).unwrap());
        assert!(new.0.is_partial());
        assert_eq!(new.0.bytes().unwrap(), Some(500));
    }

    #[test]
    fn sums_as_0_4_0_stores_them_are_restored() {
        let mut backup = b"ridgeline served 1\n".to_vec();
        for body in [&b"\x01\x00\x02\x01\x3c\x01s\x04/s/a\x0a\x02"[..], b"\x01\x01\x00"] {
            backup.extend((body.len() as u64).to_le_bytes());
            backup.extend(ridgeline_proof::Hash::of(body).0.iter().chain(body));
        }
        let (new, _folder) = book(0);
        assert!(new.restore(&backup[..]).unwrap());
        assert_eq!(new.offer().unwrap(), Some(5));
    }
}
