//! Honest players and attackers for a local cluster, and what they measure. The benchmarks and
//! `ridgeline demo` are built from it.
//!
//! It trusts no server: every byte that a player gets is compared with what was published. It
//! sends only to nodes of the cluster that it is given, on loopback or in namespaces of its own.

pub mod attack;
pub mod cores;
pub mod filling;
pub mod framing;
pub mod http;
pub mod library;
pub mod limits;
pub mod line;
pub mod load;
pub mod loss;
pub mod meter;
pub mod native;
pub mod options;
pub mod pipelined;
pub mod publish;
pub mod real_players;
mod reserve;
pub mod rig;
pub mod scratch;
pub mod stage;
pub mod trial;
pub mod verdict;
