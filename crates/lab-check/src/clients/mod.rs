//! The clients of a run. Each records what it sent and what it got.

pub mod load;
pub mod player;
pub mod publisher;
pub mod witness;
