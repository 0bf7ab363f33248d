//! What a launcher has set for its calls.

use std::path::PathBuf;
use std::sync::Arc;

use ridgeline_client::Client;
use ridgeline_release::Secret;

use crate::base::progress::Progress;
use crate::fetch::rate::RateLimit;
use crate::record::parts::Wish;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Update,
    Download,
    Repair,
    Inspect,
    DryRun,
    Preload,
}

/// What a call believes of the install's files without reading them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    /// One that has its recorded stamp has its recorded content.
    Stamps,
    Nothing,
}

impl Mode {
    pub fn trust(self) -> Trust {
        if self.verifies() { Trust::Nothing } else { Trust::Stamps }
    }

    /// Whether every file is read, whatever its stamp says.
    pub fn verifies(self) -> bool {
        matches!(self, Self::Repair | Self::Inspect)
    }

    /// Whether the installed files are changed.
    pub fn commits(self) -> bool {
        matches!(self, Self::Update | Self::Download | Self::Repair)
    }
}

/// An install, and how its launcher wants it handled.
#[derive(Clone)]
pub(crate) struct Options {
    pub client: Client,
    pub folder: PathBuf,
    pub listener: Arc<dyn Fn(Progress) + Send + Sync>,
    pub before_commit: Arc<dyn Fn() + Send + Sync>,
    pub replacing: bool,
    pub adopting: bool,
    pub launcher: Vec<PathBuf>,
    /// A call keeps only its release's.
    pub secrets: Vec<Secret>,
    pub is_background: bool,
    pub rate: RateLimit,
    pub manifest: Option<Arc<[u8]>>,
    pub parts: Wish,
    pub rollout_id: Option<String>,
}
