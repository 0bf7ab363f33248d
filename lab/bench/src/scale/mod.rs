//! Measures a whole overlay: hundreds of relays on this machine, or a deployed one from outside.
//!
//! It trusts no node for content, since players compare every byte with what was published. Memory,
//! CPU time and request counts are the nodes' own word.

mod arrivals;
mod census;
mod crowd;
pub mod deployed;
mod limits;
pub mod local;
mod processes;
mod table;

pub use table::Findings;
