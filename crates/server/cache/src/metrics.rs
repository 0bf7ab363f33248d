//! The cache's own counters. The relay and the frontend have theirs.

use ridgeline_metrics::{Counter, metrics};

metrics! {
    /// Exported under `cache`.
    pub(crate) struct Metrics {
        /// Names that edges were asked about
        lookups: Counter,
        /// Asks for unknown names that were refused without asking an edge
        rationed: Counter,
        /// Bytes of content that came from edges
        fetched_bytes: Counter,
    }
}
