//! How far the cases with millions of names go.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use ridgeline_overlay::local::Cluster;
use ridgeline_traffic::library::PUBLISHER;

/// The names of one publish.
pub(super) const NAMES_PER_CALL: u64 = 4000;

/// So that a stall is measured, and does not end the run.
pub(super) const PATIENCE: Duration = Duration::from_mins(10);

#[derive(Clone, Copy, clap::Args)]
pub(super) struct Filling {
    /// The names that are published
    #[arg(long, value_name = "N", default_value_t = 5_000_000)]
    pub(super) names: u64,
    /// Begin no publish after this long, and measure with the names so far
    #[arg(long, value_name = "N", default_value_t = 600)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    pub(super) seconds: u64,
}

impl Filling {
    /// Lets the publisher have so many names, with room to spare.
    pub(super) fn raise_quota(self, cluster: &Cluster) -> Result<()> {
        let quota = (2 * self.names).to_string();
        cluster.run(&["publisher", "set", PUBLISHER, "--quota-names", &quota]).map(drop)
    }

    /// The numbers of each publish's files, while there is time.
    pub(super) fn calls(self) -> impl Iterator<Item = Range<u64>> {
        let began = Instant::now();
        let firsts = (0..self.names).step_by(NAMES_PER_CALL as usize);
        let firsts = firsts.take_while(move |_| began.elapsed().as_secs() < self.seconds);
        firsts.map(move |first| first..self.names.min(first + NAMES_PER_CALL))
    }
}
