//! The clients of a run. Each records what it sent and what it got.

pub mod command;
pub mod launcher;
pub mod load;
pub mod player;
pub mod publisher;
pub mod witness;
