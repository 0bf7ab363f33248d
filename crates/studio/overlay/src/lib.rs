//! Makes overlays: the operator's folder, each node's identity and settings, and a cluster of
//! local processes.
//!
//! Nothing here talks to the registry, so the root key can stay on a machine with no network. It
//! trusts the folder that it is given, and checks each record in it against the anchor.

mod difference;
mod eras;
mod export;
mod hazard;
#[cfg(unix)]
pub mod local;
mod operator;
mod place;
mod quorums;
mod redundancy;
mod seats;
mod spec;
mod unstarted;

pub use difference::{Step, difference, pace};
pub use eras::{ERA_MAX, EraTerms};
pub use hazard::{Condition, Departure, stand_ins};
pub use operator::Operator;
pub use place::{Hosts, Ports};
pub use quorums::{Quorums, Service};
pub use redundancy::weak_points;
pub use spec::{FIRST_PORT_DEFAULT, NodeSpec, PORTS_PER_NODE, read_layout};
