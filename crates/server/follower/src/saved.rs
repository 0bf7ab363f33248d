//! What a follower keeps across restarts, beside the catalogue. None of it gives a lease.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use ridgeline_catalogue::Catalogue;
use ridgeline_durable::{blocking, state_file};
use ridgeline_proof::{KeyId, PublicKey, Seats, Time};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::follower::Shared;
use crate::limits::{SAVE_WAIT_MAX, SYNC_INTERVAL, UNSAVED_TIME_MAX};
use crate::{Mark, seatings};

const FORMAT: u8 = 2;
const FILE: &str = "follower";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub anchor: PublicKey,
    /// The era that the catalogue on disk belongs to.
    pub era: u64,
    pub revoked: BTreeSet<KeyId>,
    /// The seeds in the node's file may all have left by the next start.
    pub parents: Vec<SocketAddr>,
    pub mark: Option<Mark>,
    /// These have a file of their own.
    #[serde(skip)]
    pub seats: Seats,
}

impl Saved {
    /// Opens a node's state. What is damaged is dropped, since the registry has it all.
    pub fn open(data_dir: &Path, anchor: PublicKey) -> io::Result<(Self, Catalogue)> {
        let saved = unless_damaged(read(&data_dir.join(FILE)))?.flatten();
        if saved.as_ref().is_some_and(|saved| saved.anchor != anchor) {
            let message = format!("{} holds another overlay's state", data_dir.display());
            return Err(io::Error::other(message));
        }
        let folder = data_dir.join("catalogue");
        let catalogue = match unless_damaged(Catalogue::open(&folder))? {
            Some(catalogue) => catalogue,
            None => std::fs::remove_dir_all(&folder).and_then(|()| Catalogue::open(&folder))?,
        };
        if saved.is_none() {
            // Entries of an unknown era may not be the start of today's catalogue.
            catalogue.truncate(0)?;
        }
        let mut saved = saved.unwrap_or_else(|| Self::new(anchor, 0, BTreeSet::new(), Vec::new()));
        saved.seats = unless_damaged(seatings::read(data_dir, &anchor))?.unwrap_or_default();
        // The file is written now and then, or is of format 1. Each entry was in some bulletin.
        if catalogue.size() > 0 {
            let mark = saved.mark.get_or_insert(Mark {
                era: saved.era,
                sequence: 0,
                catalogue_size: 0,
                replicas: 0,
            });
            if mark.era == saved.era {
                mark.catalogue_size = mark.catalogue_size.max(catalogue.size());
            }
        }
        Ok((saved, catalogue))
    }

    fn new(
        anchor: PublicKey,
        era: u64,
        revoked: BTreeSet<KeyId>,
        parents: Vec<SocketAddr>,
    ) -> Self {
        Self { anchor, era, revoked, parents, mark: None, seats: Seats::default() }
    }

    /// Changes it durably, if `update` changes anything.
    pub fn update(&mut self, data_dir: &Path, update: impl FnOnce(Self) -> Self) -> io::Result<()> {
        let next = update(self.clone());
        if next != *self {
            if next.seats != self.seats {
                seatings::write(data_dir, &next.seats)?;
            }
            state_file::write(&data_dir.join(FILE), FORMAT, &next)?;
            *self = next;
        }
        Ok(())
    }
}

/// The saves that have been tried since the last that worked.
pub(crate) struct Unsaved {
    since: Time,
    error: Option<io::Error>,
}

impl Unsaved {
    /// What is wrong with the disk, once it has been so for too long.
    pub fn fault(&self, now: Time) -> Option<String> {
        (now >= self.since + UNSAVED_TIME_MAX).then(|| match &self.error {
            Some(error) if error.kind() != ErrorKind::TimedOut => {
                format!("it cannot save its state: {error}")
            }
            _ => "a sync of its disk hangs".to_owned(),
        })
    }
}

/// Syncs what the rounds have established. It gives up if an earlier call is stuck on the disk.
pub(crate) fn save_learned(shared: &Shared) -> Option<io::Error> {
    let learned = |saved| {
        let rounds = shared.rounds.lock();
        let (lease, parents) = (&rounds.lease, rounds.route().parents().to_vec());
        let revoked = lease.revoked().clone();
        Saved { revoked, parents, mark: lease.mark(), seats: lease.seats.clone(), ..saved }
    };
    try_to_save(shared, || {
        let mut saved =
            shared.folder.saved.try_lock_for(SAVE_WAIT_MAX).ok_or(ErrorKind::TimedOut)?;
        saved.update(&shared.folder.path, learned)
    })
}

/// Syncs that and the catalogue.
pub(crate) fn save(shared: &Shared) {
    let since = shared
        .folder
        .unsaved
        .lock()
        .get_or_insert(Unsaved { since: Time::now(), error: None })
        .since;
    let errors =
        [save_learned(shared), try_to_save(shared, || shared.names.catalogue.current().sync())];
    let error = errors.into_iter().flatten().next();
    *shared.folder.unsaved.lock() = error.is_some().then_some(Unsaved { since, error });
}

pub(crate) async fn keep_saved(shared: &Arc<Shared>) {
    loop {
        sleep(SYNC_INTERVAL).await;
        let shared = shared.clone();
        blocking(move || save(&shared)).await;
    }
}

fn try_to_save(shared: &Shared, work: impl FnOnce() -> io::Result<()>) -> Option<io::Error> {
    let error = shared.folder.write(work)?.err()?;
    tracing::error!("cannot save the state in {}: {error}", shared.folder.path.display());
    Some(error)
}

fn read(path: &Path) -> io::Result<Option<Saved>> {
    match state_file::read(path, FORMAT) {
        Err(error) if error.kind() == ErrorKind::Unsupported => {
            let first = |(anchor, era, revoked, parents)| Saved::new(anchor, era, revoked, parents);
            Ok(state_file::read(path, 1)?.map(first))
        }
        read => read,
    }
}

fn unless_damaged<T>(opened: io::Result<T>) -> io::Result<Option<T>> {
    match opened {
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            tracing::warn!("{error}; fetching it again");
            Ok(None)
        }
        opened => opened.map(Some),
    }
}
