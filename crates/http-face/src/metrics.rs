//! What the face counts.

use hyper::StatusCode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use ridgeline_wire::Refusal;

/// Why the face ended a connection that its peer had not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Cut {
    /// It held bytes under a key that was revoked.
    Revoked,
    /// It held bytes when the lease lapsed.
    NoLease,
    /// Nothing was sent on it for too long.
    TimedOut,
    /// The table was full.
    Evicted,
    /// Its TLS handshake failed.
    Handshake,
    /// The relay could not get a segment in mid-body.
    NoSegment,
    /// A request did not parse, or the socket failed.
    Broken,
}

impl Cut {
    /// The reason for a connection whose bytes `Service::may_send` has barred.
    pub fn barred(why: Refusal) -> Self {
        if why == Refusal::Revoked { Self::Revoked } else { Self::NoLease }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Metrics {
    pub accepted: Counter,
    pub open: Gauge,
    pub sent_bytes: Counter,
    pub asks: Counter,
    pub round_waiters_refused: Counter,
    responses: Family<[(&'static str, u16); 1], Counter>,
    cuts: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let Self { accepted, open, sent_bytes, asks, round_waiters_refused, responses, cuts } =
            metrics.clone();
        let registry = registry.sub_registry_with_prefix("http");
        registry.register("accepted", "Connections accepted", accepted);
        registry.register("connections", "Connections open", open);
        registry.register("sent_bytes", "Bytes written to connections", sent_bytes);
        registry.register("asks", "Asks received on upgraded connections", asks);
        registry.register(
            "round_waiters_refused",
            "Requests refused because too many were waiting for a round",
            round_waiters_refused,
        );
        registry.register("responses", "Responses, by status", responses);
        registry.register("cuts", "Connections that the face ended, by reason", cuts);
        metrics
    }

    pub fn responded(&self, status: StatusCode) {
        self.responses.get_or_create(&[("status", status.as_u16())]).inc();
    }

    pub fn cut(&self, reason: Cut) {
        self.cuts.get_or_create(&[("reason", reason.into())]).inc();
    }
}
