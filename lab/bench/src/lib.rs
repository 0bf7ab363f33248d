//! The benchmarks behind `ridgeline lab`, a module for each command.
//!
//! They start their own servers, on loopback or on a rig. They trust none of them:
//! players compare every byte with what was published, and one wrong byte voids the run.

pub mod link;
pub mod main_job;
pub mod overload;
pub mod peers;
pub mod registry;
pub mod relays;
pub mod replays;
pub mod rows;
pub mod scale;
