//! A whole overlay on this machine: one process a node, on loopback ports.
//!
//! ```text
//! DIR/ridgeline.toml   for every command      DIR/data/ID/      each node's state
//! DIR/cluster.json     while it runs          DIR/logs/ID.log
//! ```

mod cluster;
mod folder;
mod plan;
mod ports;
mod process;
mod settings;

pub use cluster::Cluster;
pub use folder::refuse_foreign;
pub use plan::{Plan, Tweak};
pub use process::on_cpus;
