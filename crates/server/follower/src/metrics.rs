//! What the follower counts, and its gauges, which are read when they are scraped.

use std::fmt;
use std::sync::Weak;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use ridgeline_metrics::{Counter, Labelled, Registry, metrics};
use ridgeline_proof::Time;

use crate::follower::{Shared, lease_now};

metrics! {
    /// The follower's counters.
    pub(crate) struct Metrics {
        /// Rounds that gave a bulletin.
        rounds: Counter,
        /// Requests that gave no bulletin, by reason.
        round_failures: Labelled,
        /// Nonces that found the next round full.
        nonces_refused: Counter,
        /// Catalogue pages appended.
        pages: Counter,
        /// Bytes of the entries and hashes in them.
        page_bytes: Counter,
        /// Times that the catalogue was replaced by a compacted one.
        compactions: Counter,
        /// Compactions from a parent that were false or void.
        compactions_refused: Counter,
        /// Requests that gave no valid page.
        page_failures: Counter,
    }
}

/// Exports the counters, and the gauges of `shared`.
pub(crate) fn register(registry: &mut Registry, shared: Weak<Shared>) -> Metrics {
    let registry = registry.sub_registry_with_prefix("follower");
    registry.register_collector(Box::new(Gauges(shared)));
    Metrics::register(registry)
}

#[derive(Debug)]
struct Gauges(Weak<Shared>);

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(shared) = self.0.upgrade() else { return Ok(()) };
        let (now, view) = (lease_now(), shared.published.view());
        let age = now - view.as_ref().map_or(Time::ZERO, |view| view.drawn);
        let size = view.map_or(0, |view| view.bulletin.catalogue.size);
        let (leased, applied) = (shared.published.permits().leased(now), shared.names.applied());
        let catalogue = shared.names.catalogue.current();
        let kept = catalogue.kept(catalogue.size());
        let purged = {
            let lease = &shared.rounds.lock().lease;
            lease.revoked().len() - lease.unpurged().len()
        };
        for (name, help, value) in [
            ("leased", "1 while the lease holds.", f64::from(leased)),
            (
                "lease_age_seconds",
                "Since the latest bulletin's nonce was drawn.",
                age.as_secs_f64(),
            ),
            (
                "link_level",
                "The latest protocol of control links that it knows.",
                ridgeline_control::own_level().into(),
            ),
            ("keys_revoked", "Revoked keys that have been purged.", purged as f64),
            ("catalogue_entries", "Catalogue entries applied.", applied as f64),
            ("catalogue_kept", "Those on disk, which compaction reduces.", kept as f64),
            ("catalogue_lag", "Entries not applied yet.", size.saturating_sub(applied) as f64),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        Ok(())
    }
}
