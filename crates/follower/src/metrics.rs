//! What the follower counts, and its gauges, which are read when they are scraped.

use std::fmt;
use std::sync::Weak;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use ridgeline_core::Time;

use crate::follower::Shared;

#[derive(Debug, Default)]
pub(crate) struct Metrics {
    pub rounds: Counter,
    pub round_failures: Family<[(&'static str, &'static str); 1], Counter>,
    pub nonces_refused: Counter,
    pub pages: Counter,
    pub page_failures: Counter,
}

impl Metrics {
    pub fn register(registry: &mut Registry, shared: Weak<Shared>) -> Self {
        let (this, registry) = (Self::default(), registry.sub_registry_with_prefix("follower"));
        let failures = this.round_failures.clone();
        registry.register("round_failures", "Requests that gave no bulletin, by reason", failures);
        for (name, help, counter) in [
            ("rounds", "Rounds that gave a bulletin", &this.rounds),
            ("nonces_refused", "Nonces that found the next round full", &this.nonces_refused),
            ("pages", "Catalogue pages appended", &this.pages),
            ("page_failures", "Requests that gave no valid page", &this.page_failures),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register_collector(Box::new(Gauges(shared)));
        this
    }
}

#[derive(Debug)]
struct Gauges(Weak<Shared>);

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(shared) = self.0.upgrade() else { return Ok(()) };
        let (now, view) = (Time::now(), shared.views.borrow().clone());
        let age = now - view.as_ref().map_or(Time::ZERO, |view| view.drawn);
        let size = view.map_or(0, |view| view.bulletin.catalogue.size);
        let (leased, applied) = (shared.permits.load().leased(now), shared.applied());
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
            ("keys_revoked", "Revoked keys that have been purged.", purged as f64),
            ("catalogue_entries", "Catalogue entries applied.", applied as f64),
            ("catalogue_lag", "Entries not applied yet.", size.saturating_sub(applied) as f64),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        Ok(())
    }
}
