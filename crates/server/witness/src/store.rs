//! A witness's folder.
//!
//! | File | Holds |
//! |---|---|
//! | `head` | The head, the seating under which it counts, the digest of the revocations, and the rows that `tables` lacks |
//! | `revocations` | Every revoked key's row |
//! | `tables` | On an origin, the tables of a recent head |
//!
//! The folder may be an old copy, so that seating is believed only if a [`Seal`] matches.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ridgeline_durable::seal::{Seal, Stamp};
use ridgeline_durable::{SpareRoom, folder_of, state_file, sync_folder};
use ridgeline_proof::{Hash, Rank, SignedSeating, Tables, TablesChanges, TablesHead, random_bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::head::Head;
use crate::limits::SPARE_BYTES;
use crate::memory::{Kept, Revocations, digest};

pub(crate) const FORMAT: u8 = 1;

/// That of a `head` in which rows follow the [`HeadFile`]. Version 0.4 wrote none.
const FORMAT_WITH_ROWS: u8 = 2;

/// How stamps begin since version 0.6. An earlier one still reads the file, and draws all of each stamp.
const STAMP_START: &[u8; 6] = b"logged";

#[derive(Serialize, Deserialize)]
pub(crate) struct HeadFile {
    /// Of the write before, and of this one.
    stamps: [Stamp; 2],
    head: Option<Arc<Head>>,
    counted_under: Option<SignedSeating>,
    settled: Rank,
    revocations: Hash,
}

impl HeadFile {
    pub fn of(kept: &Kept, stamps: [Stamp; 2], revocations: Hash) -> Self {
        let Kept { head, counted_under, settled, .. } = kept.clone();
        Self { stamps, head, counted_under, settled, revocations }
    }
}

pub(crate) struct Store {
    folder: PathBuf,
    /// No change is acknowledged unless witnesses store it, so a full disk must not stop that.
    spare: SpareRoom,
    /// With the stamp that it has. `None` until the first write, unless the folder was found sealed.
    seal: Option<(Seal, Stamp)>,
    /// Those in the file, and their digest.
    revocations: (Revocations, Hash),
    /// The era and the head of what `tables` holds, if this process has written it.
    tables: Option<(u64, TablesHead)>,
    /// Whether the folder was last written by a version that waits for no copy of the log.
    pub was_of_older_version: bool,
}

impl Store {
    /// What is damaged counts as forgotten. It writes nothing, so a full disk does not stop it.
    pub fn open(folder: PathBuf) -> io::Result<(Self, Kept, Option<Tables>)> {
        let revocations: Revocations =
            read(&folder.join("revocations"), FORMAT)?.unwrap_or_default();
        let mut kept = Kept { revocations: revocations.clone(), ..Kept::default() };
        let mut store = Self {
            spare: SpareRoom::new(folder.clone(), SPARE_BYTES),
            folder,
            seal: None,
            tables: None,
            was_of_older_version: false,
            revocations: (revocations, digest(&kept.revocations)),
        };
        let Some((file, later_rows)) = read_head(&store.folder.join("head"))? else {
            return Ok((store, kept, None));
        };
        store.was_of_older_version = !file.stamps[1].starts_with(STAMP_START);
        let (seal, found) = Seal::open(&store.folder, file.stamps)?;
        if found.is_some() && file.revocations == store.revocations.1 {
            kept.counted_under = file.counted_under;
            store.seal = Some((seal, file.stamps[1]));
        }
        kept.head = file.head;
        kept.settled = file.settled;
        let rows = read(&store.folder.join("tables"), FORMAT)?.zip(kept.head.as_ref());
        let tables = rows.and_then(|(rows, head)| {
            Tables::default().merge(rows).ok()?.apply(later_rows, &head.bulletin.tables).ok()
        });
        Ok((store, kept, tables))
    }

    /// With the `tables` of the head, delivery resumes after a restart that the registry does not come back from.
    pub fn write(&mut self, kept: &Kept, tables: Option<&Tables>) -> io::Result<()> {
        if !self.folder.exists() {
            std::fs::create_dir(&self.folder)?;
            sync_folder(folder_of(&self.folder))?;
        }
        if kept.revocations != self.revocations.0 {
            let bytes = state_file::encode(FORMAT, &kept.revocations);
            self.spare.replace(&self.folder.join("revocations"), &bytes)?;
            self.revocations = (kept.revocations.clone(), digest(&kept.revocations));
        }
        let mut stamp: Stamp = random_bytes();
        stamp[..STAMP_START.len()].copy_from_slice(STAMP_START);
        let before = self.seal.as_ref().map_or(stamp, |(_, sealed)| *sealed);
        let file = HeadFile::of(kept, [before, stamp], self.revocations.1);
        let rows = match kept.head.as_ref().zip(tables) {
            Some((head, tables)) => self.unwritten_rows(head.bulletin.era, tables),
            None => TablesChanges::default(),
        };
        let bytes = state_file::encode(FORMAT_WITH_ROWS, &(&file, rows));
        self.spare.replace(&self.folder.join("head"), &bytes)?;
        match &mut self.seal {
            Some((seal, sealed)) => {
                seal.update(stamp)?;
                *sealed = stamp;
            }
            None => {
                let (mut seal, _) = Seal::open(&self.folder, file.stamps)?;
                seal.set(Some(Default::default()), stamp)?;
                self.seal = Some((seal, stamp));
            }
        }
        Ok(())
    }

    /// The few rows that the file of tables lacks. If they would be many, it writes that anew.
    fn unwritten_rows(&mut self, era: u64, tables: &Tables) -> TablesChanges {
        if let Some((written_era, written)) = &self.tables
            && *written_era == era
            && !tables.is_far_ahead_of(written)
        {
            return tables.changes_since(written);
        }
        // A disk that has no room for them may still have room for the head.
        let outcome = state_file::write(&self.folder.join("tables"), FORMAT, &tables.all_rows());
        self.tables = outcome.ok().map(|()| (era, tables.head()));
        TablesChanges::default()
    }
}

fn read_head(path: &Path) -> io::Result<Option<(HeadFile, TablesChanges)>> {
    match read(path, FORMAT_WITH_ROWS) {
        Err(error) if error.kind() == ErrorKind::Unsupported => {
            Ok(read(path, FORMAT)?.map(|file| (file, TablesChanges::default())))
        }
        read => read,
    }
}

fn read<T: DeserializeOwned>(path: &Path, format: u8) -> io::Result<Option<T>> {
    match state_file::read(path, format) {
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            tracing::warn!("{error}; asking the other witnesses");
            Ok(None)
        }
        read => read,
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::ChannelRow;
    use ridgeline_proof::limits::FEW_ROWS_MAX;
    use ridgeline_proof::testing::{bulletin, certificate, name, seating};

    use super::*;

    fn kept_with(tables: &Tables) -> Kept {
        let bulletin = bulletin(Hash::ZERO, 1, tables);
        let endorsements = certificate(&bulletin, &seating(0, 1, &[0]), []).endorsements;
        Kept { head: Some(Arc::new(Head { bulletin, endorsements })), ..Kept::default() }
    }

    fn tables_in(folder: &Path) -> Option<TablesHead> {
        Store::open(folder.to_owned()).unwrap().2.map(|tables| tables.head())
    }

    #[test]
    fn each_stored_head_has_its_tables() {
        let folder = tempfile::tempdir().unwrap();
        let (mut store, ..) = Store::open(folder.path().to_owned()).unwrap();
        let mut tables = Tables::default();
        for (turn, moves) in [1, 1, 2, 2 * FEW_ROWS_MAX, 1].into_iter().enumerate() {
            let row = |at| ChannelRow {
                channel: name(&format!("/studio/channel-{at}")),
                release: name(&format!("/studio/{turn}")),
            };
            tables.channels = tables.channels.with_all((0..moves).map(row)).unwrap();
            store.write(&kept_with(&tables), Some(&tables)).unwrap();
            assert_eq!(tables_in(folder.path()), Some(tables.head()), "turn {turn}");
        }
    }

    #[test]
    fn a_folder_of_version_0_4_opens() {
        let folder = tempfile::tempdir().unwrap();
        let tables = Tables::default();
        let head = HeadFile::of(&kept_with(&tables), Default::default(), Hash::ZERO);
        state_file::write(&folder.path().join("head"), 1, &head).unwrap();
        state_file::write(&folder.path().join("tables"), 1, &tables.all_rows()).unwrap();
        assert_eq!(tables_in(folder.path()), Some(tables.head()));

        let open = || Store::open(folder.path().to_owned()).unwrap().0;
        assert!(open().was_of_older_version);
        open().write(&kept_with(&tables), Some(&tables)).unwrap();
        assert!(!open().was_of_older_version);
    }
}
