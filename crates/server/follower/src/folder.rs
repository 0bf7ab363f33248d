//! The data folder, which a process may leave to its successor while it goes on following.

use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};
use tokio_util::sync::CancellationToken;

use crate::saved::{Saved, Unsaved};

pub(crate) struct Folder {
    pub path: PathBuf,
    pub saved: Mutex<Saved>,
    /// Its lock is never held across a sync.
    pub unsaved: Mutex<Option<Unsaved>>,
    /// Ends the tasks that write here.
    pub leaving: CancellationToken,
    /// Whether the folder is another process's. Whoever writes there holds it shared.
    has_left: RwLock<bool>,
}

impl Folder {
    pub fn new(path: &Path, saved: Saved) -> Self {
        Self {
            path: path.to_owned(),
            saved: Mutex::new(saved),
            unsaved: Mutex::default(),
            leaving: CancellationToken::new(),
            has_left: RwLock::default(),
        }
    }

    /// Does work that writes to the folder, unless that has been left to another process.
    pub fn write<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let has_left = self.has_left.read_recursive();
        if *has_left { None } else { Some(work()) }
    }

    /// Blocks until the writes that are under way have ended, and allows no more.
    pub fn leave(&self) {
        *self.has_left.write() = true;
    }
}
