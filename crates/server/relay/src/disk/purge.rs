//! Removing what must not stay: all of a revoked key, and the records of retired names.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;

use ridgeline_proof::{KeyId, NameId, Time};
use rustix::fs::{FallocateFlags, fallocate};

use super::Disk;
use super::index::Erasure;
use super::record::LogId;
use super::writer::Writer;
use crate::limits::RETIRED_WATCHED_FOR;

/// Knows which names are live.
pub trait Names {
    /// Those of `names` that are not, or `None` if that cannot be told yet. It may wait for a disk.
    fn withdrawn(&self, names: &dyn Fn() -> HashSet<NameId>) -> Option<Vec<NameId>>;
}

/// The names whose records are to be erased.
#[derive(Default)]
pub(super) struct Retired {
    /// When each was retired.
    lately: HashMap<NameId, Time>,
    /// Whether every name on the disk has been looked up, which finds the retires that were missed.
    is_reviewed: bool,
}

impl Disk {
    /// Deletes all that is under these keys, and writes none of it again. It returns when that is
    /// done, or the cache is closed.
    pub fn purge(&self, keys: HashSet<KeyId>) {
        self.change_index(|index| index.revoke(&keys));
        // A retired name's bytes may have been kept for a name under one of these keys.
        self.review_names();
        self.until_done("delete a revoked key's files", || {
            // The folder is listed, because a file from before a restart may not be indexed yet.
            let mut doomed = self.list()?.into_iter().filter(|log| keys.contains(&log.key));
            doomed.try_for_each(|log| self.delete(log))
        });
    }

    /// The keys that have files here, indexed or not.
    pub fn keys(&self) -> io::Result<HashSet<KeyId>> {
        Ok(self.list()?.into_iter().map(|log| log.key).collect())
    }

    pub fn names(&self) -> HashSet<NameId> {
        self.index.read().names()
    }

    /// Has the records of these names erased within a second or so.
    pub fn retire(&self, now: Time, names: &[NameId]) {
        self.retired.lock().lately.extend(names.iter().map(|name| (*name, now)));
    }

    /// Has every name on the disk looked up again.
    pub fn review_names(&self) {
        self.retired.lock().is_reviewed = false;
    }

    fn make_holes(&self, log: LogId, holes: &[Range<u32>]) -> io::Result<()> {
        let file = File::options().write(true).open(self.path(log))?;
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        for hole in holes {
            fallocate(&file, punch, hole.start.into(), hole.len() as u64)?;
        }
        Ok(())
    }
}

impl Writer<'_> {
    /// A file that cannot be given holes is deleted whole.
    pub(super) fn erase_retired(&mut self, now: Time, names: &dyn Names) {
        let retired = self.retired_names(now, names);
        // After a hang, they would be written when their names are no longer watched.
        self.disk.shed_if(|file| retired.contains(&file.name_id()));
        // Looking holds up no reader, as changing the index would.
        if retired.is_empty() || !self.disk.index.read().has_any(&retired) {
            return;
        }
        for erasure in self.disk.change_index(|index| index.retire(|name| retired.contains(name))) {
            match erasure {
                Erasure::Parts(log, holes) if self.disk.make_holes(log, &holes).is_ok() => {}
                Erasure::Parts(log, _) | Erasure::Whole(log) => self.delete(log),
            }
        }
    }

    fn retired_names(&self, now: Time, names: &dyn Names) -> HashSet<NameId> {
        let mut retired = self.disk.retired.lock();
        let mut all: HashSet<NameId> = retired.lately.keys().copied().collect();
        retired.lately.retain(|_, at| now - *at < RETIRED_WATCHED_FOR);
        let must_review = !std::mem::replace(&mut retired.is_reviewed, true);
        drop(retired);
        if must_review {
            match names.withdrawn(&|| self.disk.names()) {
                Some(withdrawn) => all.extend(withdrawn),
                None => self.disk.review_names(),
            }
        }
        all
    }
}
