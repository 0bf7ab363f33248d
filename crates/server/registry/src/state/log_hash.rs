//! The running hash of the log. Whoever has a state and the seats' word on a later hash can check the
//! entries in between, without applying them.

use openraft::EntryPayload;
use ridgeline_proof::{Hash, codec};

use super::Ledger;
use crate::raft::LogEntry;

/// The hash of a log that had the hash `before`, and has grown by `entry`.
pub(crate) fn log_hash_after(before: Hash, entry: &LogEntry) -> Hash {
    let (change, other) = match &entry.payload {
        EntryPayload::Normal(change) => (Some(change.hash()), None),
        other => (None, Some(other)),
    };
    Hash::of(&codec::encode(&("ridgeline/1 log", before, &entry.log_id, change, other)))
}

impl Ledger {
    pub(crate) fn hashes_log(&self) -> bool {
        self.level() >= 4
    }

    pub(crate) fn log_hash(&self) -> Hash {
        self.sections.log_hash
    }

    /// Call this after each entry.
    pub(super) fn hash_entry(&mut self, entry: &LogEntry) {
        if self.hashes_log() {
            self.sections.log_hash = log_hash_after(self.log_hash(), entry);
        }
    }
}
