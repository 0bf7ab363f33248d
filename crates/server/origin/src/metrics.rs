//! What an origin counts.

use ridgeline_metrics::{Counter, Gauge, Labelled, QuotaGauges, count_reason, metrics};

metrics! {
    /// The origin's counters and gauges.
    pub struct Metrics {
        /// Bytes that quotas count, with shared bytes counted once.
        origin_bytes: Gauge,
        /// Those of them that only retired names use.
        origin_held_bytes: Gauge,
        /// How full the quotas of bytes and of held bytes are.
        origin_quota_used_percent: QuotaGauges,
        /// Trees of the first record format, whose bytes cannot be shared yet.
        origin_trees_to_upgrade: Gauge,
        /// Space left on the disk.
        origin_free_bytes: Gauge,
        /// The length of the trees that are arriving in temporary files.
        origin_spooled_bytes: Gauge,
        /// Catalogue entries not yet indexed, and at least 1 until that number is known.
        origin_entries_behind: Gauge,
        /// Live or held trees with no good copy here.
        under_replicated_trees: Gauge,
        /// Those of them that no peer could give in the last pass of repair.
        origin_trees_unobtainable: Gauge,
        /// Trees that only retired names need, and that no origin has.
        origin_held_trees_lost: Gauge,
        /// Catalogue entries, from the first on, whose trees all have a good copy here.
        origin_whole_entries: Gauge,
        /// Trees with a good copy here.
        origin_trees: Gauge,
        /// Payload bytes and parcels from publishers.
        origin_bytes_uploaded: Counter,
        /// Payload bytes of uploads that came by way of a peer.
        origin_bytes_pulled: Counter,
        /// Uploaded trees that were made from a parcel.
        origin_trees_built: Counter,
        /// Payload bytes that publishers did not have to send.
        origin_bytes_shared: Counter,
        /// Payload bytes that repair has copied from peers.
        origin_bytes_repaired: Counter,
        /// Payload bytes that the scrubber read.
        origin_bytes_scrubbed: Counter,
        /// Receipts signed.
        origin_receipts: Counter,
        /// Trees copied from peers.
        origin_trees_repaired: Counter,
        /// Trees read back and checked.
        origin_trees_scrubbed: Counter,
        /// Trees that failed that check.
        origin_trees_damaged: Counter,
        /// Retired and abandoned trees deleted.
        origin_trees_collected: Counter,
        /// Requests refused and links closed.
        origin_refusals: Labelled,
    }
}

impl Metrics {
    pub fn refused(&self, reason: &'static str) {
        count_reason(&self.origin_refusals, reason);
    }
}
