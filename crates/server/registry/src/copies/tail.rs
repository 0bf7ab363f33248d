//! The entries after a checkpoint, in batches that each end with a milestone.
//!
//! Stored or sent, a tail is a run of frames like an image's, each with one [`Batch`].

use ridgeline_proof::Hash;
use serde::{Deserialize, Serialize};

use super::{Digest, Milestone};
use crate::raft::LogEntry;
use crate::state::{Ledger, log_hash_after, read_frame};

#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    pub(crate) entries: Vec<LogEntry>,
    pub(crate) milestone: Milestone,
}

/// How far a copy reaches.
#[derive(Clone)]
pub(crate) struct End {
    pub(crate) milestone: Milestone,
    log_hash: Hash,
}

impl End {
    /// That of a checkpoint with no tail.
    pub(crate) fn of(milestone: Milestone, ledger: &Ledger) -> Self {
        Self { milestone, log_hash: ledger.log_hash() }
    }

    /// Whether the copy has all of this batch already, or has gone on to a later seating.
    pub(crate) fn has_passed(&self, batch: &Batch) -> bool {
        batch.milestone.position() <= self.milestone.position()
            || batch.milestone.position().era == self.milestone.position().era
                && batch.milestone.sequence() <= self.milestone.sequence()
    }

    /// Where `batch` leads, if it continues this very log. It then loses the entries that were here
    /// already. The caller checks the signatures.
    pub(crate) fn after(&self, batch: &mut Batch) -> Option<Self> {
        batch.entries.retain(|entry| entry.log_id.index > self.milestone.sequence());
        let log_hash = batch.entries.iter().fold(self.log_hash, log_hash_after);
        let continues = batch.milestone.position().era == self.milestone.position().era
            && batch.milestone.digest() == Digest::Log(log_hash);
        continues.then(|| Self { milestone: batch.milestone.clone(), log_hash })
    }
}

/// What a run of frames adds to a checkpoint.
pub(crate) struct Tail {
    pub(crate) batches: Vec<Batch>,
    pub(crate) end: End,
    /// The length of the frames, up to the first that is not whole.
    pub(crate) whole_bytes: usize,
}

impl Tail {
    /// The frames may begin before the checkpoint. They end at the first that is not whole, so the caller
    /// must know how far they should reach.
    pub(crate) fn read(frames: &[u8], checkpoint: End) -> Self {
        let mut tail = Self { batches: Vec::new(), end: checkpoint, whole_bytes: 0 };
        let mut rest = frames;
        while let Ok(mut batch) = read_frame::<Batch>(&mut rest) {
            tail.whole_bytes = frames.len() - rest.len();
            if !tail.end.has_passed(&batch)
                && let Some(end) = tail.end.after(&mut batch)
            {
                tail.end = end;
                tail.batches.push(batch);
            }
        }
        tail
    }
}
