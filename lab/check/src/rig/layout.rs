//! The rig's nodes and their settings.

use std::time::Duration;

use ridgeline_proof::Role;

/// The edge whose data port is an impostor's.
pub const DISHONEST_EDGE: &str = "edge-2";

/// Every node whose data port is an impostor's.
pub const DISHONEST: [&str; 3] = ["origin-2", "core-1", DISHONEST_EDGE];

/// Less memory than a run publishes, so that the disk cache is used too.
pub const SMALL_CACHES: &str = "relay = { memory_mib = 16, disk_mib = 256 }";

/// Origins collect and scrub within a run, and not days later.
pub fn hasty_origins(hold: Duration) -> String {
    let hold = format!("hold_seconds = {}", hold.as_secs());
    format!("origin = {{ abandon_after_seconds = 2, {hold}, scrub_interval_seconds = 5 }}")
}

/// How many nodes a run has. There are always three origins and three edges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Three or five.
    pub registries: usize,
    /// Each has two cores. Nodes are dealt out over them by their numbers.
    pub regions: usize,
}

impl Shape {
    /// Seeds alternate between a small and a large shape, and each scenario meets both.
    pub fn of_seed(seed: u64) -> Self {
        match (seed ^ seed >> 3) & 1 {
            0 => Self { registries: 3, regions: 1 },
            _ => Self { registries: 5, regions: 2 },
        }
    }

    /// How many nodes have this role.
    pub fn count(self, role: Role) -> usize {
        match role {
            Role::Registry => self.registries,
            Role::Core => 2 * self.regions,
            Role::Origin | Role::Edge => 3,
        }
    }
}
