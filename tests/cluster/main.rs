//! Tests that drive the `ridgeline` command against clusters of real processes.
//!
//! They are one program because cargo runs programs one after another, and most of these tests spend
//! their time waiting. The other programs under `tests/` flood the machine, need root, or need
//! ports that no other cluster takes while theirs is down. To run one part, name its module:
//! `cargo test --test cluster releases::`.

mod caches;
mod cancelled;
#[path = "../common/mod.rs"]
mod common;
mod deployment;
mod diagnose;
mod end_to_end;
mod failing_syncs;
mod get;
mod launcher;
mod log_copies;
mod mirror_orders;
mod networks;
mod operating;
#[cfg(feature = "lab")]
mod outages;
mod paid;
#[cfg(feature = "lab")]
mod partitions;
#[cfg(feature = "lab")]
mod promises;
mod proxies;
mod publishing;
mod registry;
#[cfg(feature = "program-tests")]
mod registry_disks;
mod registry_recovery;
mod relay;
mod relay_disks;
mod releases;
mod replay;
mod seats;
mod stolen_relays;
mod stolen_replicas;
mod succession;
mod undo;
mod usage;
mod usage_outages;
mod watching;
mod withdrawal;
