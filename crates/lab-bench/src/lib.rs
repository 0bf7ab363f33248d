//! The benchmarks behind `ridgeline lab bench` and `ridgeline lab peers`.
//!
//! Both start their own servers on loopback ports and pin them to cores. They trust none of them:
//! players compare every byte with what was published, and one wrong byte voids the run.

pub mod link;
pub mod main_job;
pub mod peers;
pub mod registry;
pub mod relays;

/// Told of each step before it starts. An error from it ends the benchmark and cleans up.
pub type Steps<'a> = &'a dyn Fn(&str) -> anyhow::Result<()>;
