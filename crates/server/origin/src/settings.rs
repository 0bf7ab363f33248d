//! What an operator can set.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// The `[origin]` section of a node file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Disk space that trees must leave free, in MiB, so that the index and the catalogue can
    /// still grow and a retire can still be carried out.
    pub reserve_mib: u64,
    /// How long an unfinished upload may be resumed before it is aborted and deleted.
    pub abandon_after_seconds: u64,
    /// How long the trees of a retired name are kept, so that the retire can be undone. Only time
    /// that the origin runs counts, and the shortest setting in a group decides.
    pub hold_seconds: u64,
    /// How fast the scrubber reads, in MiB a second.
    pub scrub_mib_per_second: NonZeroU64,
    /// The time from the start of one scrub to the next. The first starts with the origin.
    pub scrub_interval_seconds: NonZeroU64,
    /// What the node has found its host to have. It is not in the file.
    #[serde(skip)]
    pub host_memory_bytes: Option<u64>,
}

impl Default for Settings {
    fn default() -> Self {
        const DAY: u64 = 24 * 60 * 60;
        Self {
            reserve_mib: 256,
            abandon_after_seconds: DAY,
            hold_seconds: 7 * DAY,
            scrub_mib_per_second: const { NonZeroU64::new(16).unwrap() },
            scrub_interval_seconds: const { NonZeroU64::new(7 * DAY).unwrap() },
            host_memory_bytes: None,
        }
    }
}
