//! A witness's folder.
//!
//! | File | Holds |
//! |---|---|
//! | `head` | The head, the seating under which it counts, and the digest of the revocations |
//! | `revocations` | Every revoked key's row |
//! | `tables` | On an origin, the tables of a recent head |
//!
//! The folder may be an old copy, so that seating is believed only if a [`Seal`] matches.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ridgeline_durable::seal::{Seal, Stamp};
use ridgeline_durable::{folder_of, state_file, sync_folder};
use ridgeline_proof::{Hash, Rank, SignedSeating, Tables, random_bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::head::Head;
use crate::memory::{Kept, Revocations, digest};

pub(crate) const FORMAT: u8 = 1;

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
    /// With the stamp that it has. `None` until the first write, unless the folder was found sealed.
    seal: Option<(Seal, Stamp)>,
    /// Those in the file, and their digest.
    revocations: (Revocations, Hash),
}

impl Store {
    /// What is damaged counts as forgotten. It writes nothing, so a full disk does not stop it.
    pub fn open(folder: PathBuf) -> io::Result<(Self, Kept, Option<Tables>)> {
        let revocations: Revocations = read(&folder.join("revocations"))?.unwrap_or_default();
        let mut kept = Kept { revocations: revocations.clone(), ..Kept::default() };
        let mut store =
            Self { folder, seal: None, revocations: (revocations, digest(&kept.revocations)) };
        let Some(file) = read::<HeadFile>(&store.folder.join("head"))? else {
            return Ok((store, kept, None));
        };
        let (seal, found) = Seal::open(&store.folder, file.stamps)?;
        if found.is_some() && file.revocations == store.revocations.1 {
            kept.counted_under = file.counted_under;
            store.seal = Some((seal, file.stamps[1]));
        }
        kept.head = file.head;
        kept.settled = file.settled;
        let rows = read(&store.folder.join("tables"))?.zip(kept.head.as_ref());
        let tables =
            rows.and_then(|(rows, head)| Tables::default().apply(rows, &head.bulletin.tables).ok());
        Ok((store, kept, tables))
    }

    pub fn write(&mut self, kept: &Kept) -> io::Result<()> {
        if !self.folder.exists() {
            std::fs::create_dir(&self.folder)?;
            sync_folder(folder_of(&self.folder))?;
        }
        if kept.revocations != self.revocations.0 {
            state_file::write(&self.folder.join("revocations"), FORMAT, &kept.revocations)?;
            self.revocations = (kept.revocations.clone(), digest(&kept.revocations));
        }
        let stamp = random_bytes();
        let before = self.seal.as_ref().map_or(stamp, |(_, sealed)| *sealed);
        let file = HeadFile::of(kept, [before, stamp], self.revocations.1);
        state_file::write(&self.folder.join("head"), FORMAT, &file)?;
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
}

pub(crate) fn write_tables(folder: &Path, tables: &Tables) -> io::Result<()> {
    state_file::write(&folder.join("tables"), FORMAT, &tables.all_rows())
}

fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match state_file::read(path, FORMAT) {
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            tracing::warn!("{error}; asking the other witnesses");
            Ok(None)
        }
        read => read,
    }
}
