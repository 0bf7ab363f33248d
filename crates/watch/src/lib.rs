//! Watching an overlay: each node's admin endpoint, and the tools that read it.
//!
//! The endpoint changes nothing and asks for no credential, so it belongs on a private network.
//! Readers treat what a node reports as untrusted text, since a relay may be in other hands.

pub mod admin;
mod limits;
mod metrics;
pub mod probe;
mod server;

pub use metrics::Metrics;
