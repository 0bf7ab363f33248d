//! A replica of the registry: the one Raft group that orders keys, members, names and channels,
//! and signs the bulletins that relays' leases rest on.
//!
//! | Module | Job |
//! |---|---|
//! | `state` | What the log's entries do, and how the result is stored. No network, no clock. |
//! | `raft` | openraft's log and links, the start-up rule, and the choice of voters |
//! | `serve` | Rounds, catalogue pages and requests, with the checks of who asks and who signed |
//! | [`recovery`] | The operator's ways back from a lost majority |
//!
//! A replica trusts the operator's signature, other replicas and origins' receipts. It does not
//! trust publishers, relays, or that its own disk is as new as when it stopped.

mod directory;
pub mod limits;
mod metrics;
mod node;
mod raft;
pub mod recovery;
mod replica;
mod serve;
mod state;

#[cfg(feature = "testing")]
pub use raft::fuzzing;
pub use replica::{Replica, Settings};

/// Runs disk or CPU work where it holds up no link.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
