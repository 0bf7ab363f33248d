//! Shows that no other program has written to a staged file, so that it need not be read back.
//!
//! Windows refuses other writers. Linux tells us of any program that opens the file, which is then let in.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::base::exclusive::system;
use crate::base::inode::{Identity, identity};
use crate::base::limits::GUARDED_FILES_MAX;

static GUARDED_FILES: Semaphore = Semaphore::const_new(GUARDED_FILES_MAX);

pub(super) struct Guard {
    /// All our own writes must go through this handle.
    pub file: Arc<File>,
    identity: Identity,
    _permit: SemaphorePermit<'static>,
}

impl Guard {
    /// `None` if the file is open already, if the system cannot guard it, or if too many are guarded.
    pub fn new(path: &Path) -> Option<Self> {
        let _permit = GUARDED_FILES.try_acquire().ok()?;
        let identity = identity(path)?;
        Some(Self { file: system::open_as_only_writer(path)?, identity, _permit })
    }

    /// Ends the guard. Says whether `path` is still its file, and has had no write but ours.
    pub fn has_held(self, path: &Path) -> bool {
        system::is_undisturbed(&self.file) && identity(path) == Some(self.identity)
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        system::release(&self.file);
    }
}
