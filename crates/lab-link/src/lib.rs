//! Bad links: delay, jitter, loss, reordering, a rate limit with its queue, and a small MTU.
//!
//! A [`Wire`] is one direction of such a link, with no clock, so tests can run it on virtual time.

mod wire;

pub use wire::{Shape, Tally, Wire};
