//! What edges have served, on its way through a core to every replica of the registry.
//!
//! On a link of `Purpose::Served`, an edge sends [`Report`]s, each answered with `()`. A core
//! sends [`NumberedReport`]s, each answered with the number that the replica has then counted up to.

use std::collections::BTreeMap;

use ridgeline_proof::limits::PUBLISHERS_MAX;
use ridgeline_proof::{Label, Name, codec};
use serde::{Deserialize, Serialize};

/// The most rows with a name in one report. Further names count only for their publisher.
pub const ROWS_MAX: usize = 4096;

/// The same for files that are in no release, so that replays cannot crowd releases out.
const FILE_ROWS_MAX: usize = ROWS_MAX / 4;

/// Downloads are counted in this many parts.
pub const DOWNLOAD_PARTS: i64 = 1_000_000;

/// What content is counted under, within its publisher.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    /// A release, with its files, blocks and deltas.
    Release(Name),
    /// A file that is in no release.
    File(Name),
    /// Whatever got no row of its own.
    Other,
}

/// An amount served. No honest one is negative, and in a sum such a one counts as nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    /// Bytes of content.
    pub bytes: i64,
    /// In [`DOWNLOAD_PARTS`].
    pub downloads: i64,
}

impl std::ops::AddAssign for Amount {
    fn add_assign(&mut self, more: Self) {
        self.bytes = self.bytes.max(0).saturating_add(more.bytes.max(0));
        self.downloads = self.downloads.max(0).saturating_add(more.downloads.max(0));
    }
}

/// What an edge has counted of one file, before it looks up which release the file is in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileCount {
    /// Bytes of content.
    pub bytes: i64,
    /// Those of them that went to askers who send no [`Ask::Downloaded`](crate::Ask::Downloaded):
    /// plain HTTP clients, and launchers of a level below 2.
    pub bytes_without_notice: i64,
    /// How many players have sent that notice for it.
    pub notices: i64,
}

impl std::ops::AddAssign for FileCount {
    fn add_assign(&mut self, more: Self) {
        self.bytes += more.bytes;
        self.bytes_without_notice += more.bytes_without_notice;
        self.notices += more.notices;
    }
}

/// One row of a report.
pub type Served = (Label, Item, Amount);

/// The rows of a [`Tally`], as they are received.
#[derive(Debug, Deserialize)]
pub struct Report(
    #[serde(deserialize_with = "codec::at_most::<{ ROWS_MAX + PUBLISHERS_MAX }, _, _>")]
    pub  Vec<Served>,
);

/// A report, and where it lies among all that its core has to tell.
#[derive(Debug, Deserialize)]
pub struct NumberedReport(pub Report, pub Stretch);

/// A stretch of the numbers that a core gives to what it is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// Drawn anew whenever the core starts, and its numbers with it.
    pub run: u64,
    /// A replica takes the report only if it has counted up to exactly here.
    pub counted: u64,
    /// It has then counted up to here.
    pub until: u64,
    /// For how long the core has kept the oldest of it.
    pub age_ms: u64,
}

/// Rows that are being added up. It has at most [`ROWS_MAX`], and one more for each publisher.
#[derive(Debug, Default)]
pub struct Tally(BTreeMap<(Label, Item), Amount>);

impl Tally {
    /// A copy of the rows.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = Served> {
        self.0.iter().map(|((publisher, item), amount)| (publisher.clone(), item.clone(), *amount))
    }

    /// Takes the rows out.
    pub fn take(&mut self) -> Vec<Served> {
        let rows = std::mem::take(&mut self.0).into_iter();
        rows.map(|((publisher, item), amount)| (publisher, item, amount)).collect()
    }
}

impl Extend<Served> for Tally {
    fn extend<Rows: IntoIterator<Item = Served>>(&mut self, rows: Rows) {
        for (publisher, item, amount) in rows {
            let most = if matches!(item, Item::File(_)) { FILE_ROWS_MAX } else { ROWS_MAX };
            let mut key = (publisher, item);
            if self.0.len() >= most && !self.0.contains_key(&key) {
                key.1 = Item::Other;
            }
            *self.0.entry(key).or_default() += amount;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_numbered_report_keeps_its_encoding_and_is_no_plain_one() {
        let frame = [1, 1, b's', 2, 10, 0, 9, 3, 4, 0xe8, 7];
        let amount = Amount { bytes: 5, downloads: 0 };
        let rows: Vec<Served> = vec![("s".parse().unwrap(), Item::Other, amount)];
        let stretch = Stretch { run: 9, counted: 3, until: 4, age_ms: 1000 };
        assert_eq!(codec::encode(&(&rows, stretch)), frame);
        let NumberedReport(Report(read), at) = codec::decode(&frame).unwrap();
        assert_eq!((read, at), (rows, stretch));
        assert!(codec::decode::<Report>(&frame).is_err());
        assert!(codec::decode::<NumberedReport>(&frame[..6]).is_err());
    }

    #[test]
    fn many_files_lose_no_byte_and_leave_room_for_a_release() {
        let (studio, one): (Label, _) =
            ("studio".parse().unwrap(), Amount { bytes: 1, downloads: 0 });
        let name = |number: usize| format!("/studio/{number}").parse().unwrap();
        let files = (0..3 * ROWS_MAX).map(|number| Item::File(name(number)));
        let mut tally = Tally::default();
        tally.extend(files.chain([Item::Release(name(0))]).map(|item| (studio.clone(), item, one)));
        let rows = tally.take();
        assert_eq!((rows.len(), &rows[0].1), (FILE_ROWS_MAX + 2, &Item::Release(name(0))));
        assert_eq!(rows.iter().map(|row| row.2.bytes).sum::<i64>(), 3 * ROWS_MAX as i64 + 1);
    }
}
