//! A replica of the registry: the one Raft group that orders keys, members, names and channels,
//! and signs the bulletins that relays' leases rest on.
//!
//! | Module | Job |
//! |---|---|
//! | `state` | What the log's entries do, and how the result is stored. No network, no clock. |
//! | `raft` | openraft's log and links, the start-up rule, and the choice of voters |
//! | `serve` | Rounds, catalogue pages and requests, with the checks of who asks and who signed |
//! | `reads`, `freshness` | How a replica knows that its state is current, or how old it is |
//! | `compare` | Checking the state against the other replicas' |
//! | `certify` | Gathering the seats' signatures on a bulletin, and giving its own |
//! | `cosign` | The same for compactions and withdrawals |
//! | [`copies`] | The origins' copies of the log: feeding them, and an origin's side |
//! | `directory` | What a replica knows of the others when its disk is old or empty |
//! | [`recovery`] | The operator's ways back from a lost majority |
//!
//! A replica trusts the operator's signature, a quorum of seats and origins' receipts. It does not
//! trust its leader, publishers, relays, or that its own disk is as new as when it stopped.

mod allocator;
mod announce;
mod attest;
mod certify;
mod compare;
mod confirm;
pub mod copies;
mod cosign;
mod directory;
mod freshness;
mod introduce;
pub mod limits;
mod metrics;
mod node;
mod raft;
mod reads;
pub mod recovery;
mod replica;
mod serve;
#[cfg(feature = "testing")]
pub mod simulated;
mod state;
mod transfer;

#[cfg(feature = "testing")]
pub use raft::{fuzzing, thief};
pub use replica::{Replica, Settings};
