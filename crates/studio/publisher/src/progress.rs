//! How far a publish has come.

use std::sync::Arc;

/// The part of a publish that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Reading the sources to build their trees.
    Hashing,
    /// Sending trees. Bytes count once a majority of origins has them on disk.
    Uploading,
    /// Making sure that the sources have not changed meanwhile.
    Checking,
    /// Getting receipts, and binding the names.
    Committing,
}

/// One report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// What is being done.
    pub stage: Stage,
    /// The bytes of this stage that are done.
    pub done: u64,
    /// All bytes of this stage.
    pub total: u64,
}

/// Hears reports, on any thread.
pub(crate) type Listener = Arc<dyn Fn(Progress) + Send + Sync>;
