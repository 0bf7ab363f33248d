//! What an operator can set.

use serde::{Deserialize, Serialize};

/// The relay's section of a node file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The size of the memory cache, in MiB. Memory is taken only as the cache fills.
    pub memory_mib: u64,
    /// The size of the disk cache, in MiB. Zero turns it off. Origins have none.
    pub disk_mib: u64,
    /// How many verified roots to keep: one for each live tree is enough.
    pub verified_roots: usize,
    /// The most root signatures to check in a second. Each takes about 40 µs.
    pub signature_checks_per_second: u32,
    /// Whether the kernel may hand over a parent's datagrams in batches (GRO).
    pub offload: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            memory_mib: 1024,
            disk_mib: 4096,
            verified_roots: 2_200_000,
            signature_checks_per_second: 16_000,
            offload: true,
        }
    }
}
