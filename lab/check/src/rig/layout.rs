//! The rig's nodes and their settings.

use std::time::Duration;

use ridgeline_proof::Role;

use crate::limits::HOLD;

/// The edge whose data port is an impostor's.
pub const DISHONEST_EDGE: &str = "edge-2";

/// Every node whose data port is an impostor's.
pub const DISHONEST: [&str; 3] = ["origin-2", "core-1", DISHONEST_EDGE];

/// Less memory than a run publishes, so that the disk cache is used too.
pub const SMALL_CACHES: &str = "relay = { memory_mib = 16, disk_mib = 256 }";

/// How long a run's origins keep what has no live name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keeping {
    /// What is retired.
    pub hold: Duration,
    /// What was never named.
    pub abandon: Duration,
}

/// Origins collect within a run, and not days later.
pub const HASTY: Keeping = Keeping { hold: HOLD, abandon: Duration::from_secs(2) };

impl Keeping {
    /// Origins also scrub within a run.
    pub fn settings(self) -> String {
        let [hold, abandon] = [self.hold, self.abandon].map(|it| it.as_secs());
        let times = format!("abandon_after_seconds = {abandon}, hold_seconds = {hold}");
        format!("origin = {{ {times}, scrub_interval_seconds = 5 }}")
    }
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
