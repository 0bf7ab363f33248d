//! A witness, which replicas and origins host. It keeps the registry's latest state and every
//! revocation, and says what it holds. So leases need no leader, and outlive the registry.
//!
//! It takes a state only with the seats' endorsements, and a revocation only with its author's
//! signature. It trusts other witnesses to say what they hold.
//!
//! | To | Call | Which needs |
//! |---|---|---|
//! | Answer a round | [`Witness::attest`] | Enough witnesses for a lease |
//! | Acknowledge a change | [`Witness::spread`] | All but too few for a lease |
//! | Count again after a reboot | Nothing: [`Witness::run`] asks the others | Enough for a lease, or all but one |
//!
//! `rule.rs` has those decisions, and `memory.rs` what a witness knows. Neither has a socket or a clock.

mod calls;
#[cfg(feature = "testing")]
pub mod fuzzing;
mod gossip;
mod head;
pub mod limits;
mod line;
mod memory;
mod message;
mod metrics;
mod polls;
mod rule;
mod store;
mod witness;

pub use head::{Head, State};
pub use metrics::Metrics;
pub use polls::{Attested, Keeping, Spread};
pub use rule::Proof;
pub use witness::Witness;

/// The level of control links from which an origin keeps a copy of the registry's log.
pub const LOG_COPIES_LEVEL: u8 = 5;
