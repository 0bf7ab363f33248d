//! What a witness counts.

use ridgeline_metrics::{Counter, Gauge, metrics};

metrics! {
    /// A witness's counters and gauges.
    pub struct Metrics {
        /// The witnesses that the seating names, if this is one of them.
        panel: Gauge,
        /// Those that it hears and whose words count, itself included.
        heard: Gauge,
        /// How many more of those may fail before delivery stops, or -1 if it has stopped.
        spare: Gauge,
        /// 1 while its own word counts.
        counts: Gauge,
        /// 1 while its disk refuses its state. It then helps with leases, but not with changes.
        cannot_store: Gauge,
        /// 1 while it hears enough witnesses for a change to be acknowledged.
        can_acknowledge: Gauge,
        /// Revocations that it holds, of keys that are valid in the registry's latest state.
        unlogged_revocations: Gauge,
        /// Words that it has signed.
        words: Counter,
        /// Writes of its state.
        saves: Counter,
    }
}
