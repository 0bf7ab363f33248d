//! The names that have been freed for other content. A look-up finds only a name's latest entry, so an
//! edge notes these as it reads the catalogue, and keeps them in a file.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::RwLock;
use ridgeline_durable::state_file;
use ridgeline_proof::NameId;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::catalogue::withdrawals::ShortId;

const FILE: &str = "freed";
const FORMAT: u8 = 1;

/// Only the root key can add to it, and publishers at a high price in history, for their deleted channels.
pub struct Freed {
    path: PathBuf,
    names: RwLock<HashSet<ShortId>>,
    has_failed: AtomicBool,
}

impl Freed {
    pub fn load(data_dir: &Path) -> Self {
        let path = data_dir.join(FILE);
        let names = state_file::read(&path, FORMAT).unwrap_or_else(|error| {
            tracing::warn!("resumes of names that were freed will not be refused: {error}");
            None
        });
        Self { path, names: RwLock::new(names.unwrap_or_default()), has_failed: false.into() }
    }

    pub fn contains(&self, name: NameId) -> bool {
        self.names.read().contains(&name.into())
    }

    /// Says whether `entries` free any further name.
    pub fn note(&self, entries: &[Entry]) -> bool {
        let mut has_news = false;
        for entry in entries {
            if let Entry::Free(name) = entry {
                has_news |= self.names.write().insert(name.id().into());
            }
        }
        has_news
    }

    /// It waits for the disk.
    pub fn save(&self) {
        let names = self.names.read().clone();
        let written = state_file::write(&self.path, FORMAT, &names);
        let had_failed = self.has_failed.swap(written.is_err(), Relaxed);
        if !had_failed && let Err(error) = written {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
    }

    /// The same, if the last try has failed.
    pub fn retry_save(&self) {
        if self.has_failed.load(Relaxed) {
            self.save();
        }
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Name;

    use super::*;

    #[test]
    fn a_failed_write_of_the_freed_names_is_made_up_for() {
        let folder = tempfile::tempdir().unwrap();
        let data_dir = folder.path().join("absent");
        let name: Name = "/studio/patch".parse().unwrap();
        let freed = Freed::load(&data_dir);
        freed.note(&[Entry::Free(name.clone())]);
        freed.save();
        std::fs::create_dir(&data_dir).unwrap();
        freed.retry_save();
        assert!(Freed::load(&data_dir).contains(name.id()));
    }
}
