//! Watching an overlay: reading each node's admin endpoint, judging whether players are being
//! served, and the live page.
//!
//! What a node reports is untrusted text, since a relay may be in other hands.

mod dashboard;
mod discovery;
mod experience;
mod limits;
mod metrics;
mod overview;
pub mod probe;
mod served;
mod survey;
#[cfg(test)]
mod testing;
mod traffic;
mod verdict;
mod witnesses;

pub use dashboard::Dashboard;
pub use discovery::prometheus_targets;
pub use metrics::Metrics;
pub use overview::{Overview, Spread};
pub use survey::{Figures, Reading, in_parallel};
pub use verdict::{Delivery, Verdict};
pub use witnesses::Witnesses;
