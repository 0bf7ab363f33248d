//! Counters and gauges.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::{Metric, Registry};

type ByReason = Family<[(&'static str, &'static str); 1], Counter>;

pub struct Metrics {
    pub trees: Gauge,
    pub bytes: Gauge,
    pub free_bytes: Gauge,
    pub missing: Gauge,
    pub entries_behind: Gauge,
    pub bytes_uploaded: Counter,
    pub receipts: Counter,
    pub repaired: Counter,
    pub scrubbed: Counter,
    pub damaged: Counter,
    pub collected: Counter,
    refusals: ByReason,
}

impl Metrics {
    pub fn register(to: &mut Registry) -> Self {
        Self {
            trees: new(to, "origin_trees", "Trees with a good copy here"),
            bytes: new(to, "origin_bytes", "The payloads of those trees"),
            free_bytes: new(to, "origin_free_bytes", "Space left on the disk"),
            missing: new(to, "under_replicated_trees", "Live trees with no good copy here"),
            entries_behind: new(to, "origin_entries_behind", "Catalogue entries not yet indexed"),
            bytes_uploaded: new(to, "origin_bytes_uploaded", "Payload bytes from publishers"),
            receipts: new(to, "origin_receipts", "Receipts signed"),
            repaired: new(to, "origin_trees_repaired", "Trees copied from peers"),
            scrubbed: new(to, "origin_trees_scrubbed", "Trees read back and checked"),
            damaged: new(to, "origin_trees_damaged", "Trees that failed that check"),
            collected: new(to, "origin_trees_collected", "Retired and abandoned trees deleted"),
            refusals: new(to, "origin_refusals", "Requests refused and links closed"),
        }
    }

    pub fn refused(&self, reason: &'static str) {
        self.refusals.get_or_create(&[("reason", reason)]).inc();
    }
}

fn new<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}
