//! A node's admin endpoint: `/metrics` and `/healthz`.
//!
//! It changes nothing and asks for no credential. Anyone may learn whether the node is healthy, as a
//! load balancer must. Only [`Readers`] learn why, or get the metrics.

pub mod http;
mod limits;
#[cfg(unix)]
mod process;
mod readers;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use hyper::StatusCode;
use prometheus_client::encoding::text::encode;
use tokio::net::TcpListener;

use self::http::{PLAIN, Response, not_found, respond};
use self::limits::HEALTH_CHECK_EVERY;
pub use self::readers::Readers;
use crate::{Gauge, Registry, metrics};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// How the answer of a [degraded](Health::Degraded) node begins.
pub const DEGRADED: &str = "degraded: ";

/// The answer of a [drained](Health::Drained) edge.
pub const DRAINED: &str = "drained\n";

/// How much of its job a node can do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Health {
    /// All of it.
    Healthy,
    /// All of it, but the operator wants its work to go elsewhere. It answers 503.
    Drained,
    /// Part of it, and another node would do no better. It answers 200, so that a load balancer
    /// keeps it.
    Degraded(String),
    /// So little that its work should go elsewhere. It answers 503.
    Unhealthy(String),
}

impl Health {
    fn answer(self, may_know_why: bool) -> Response {
        let reason = |why| {
            if may_know_why { why } else { "the reason is for node.metrics_readers".to_owned() }
        };
        match self {
            Self::Healthy => respond(StatusCode::OK, PLAIN, "ok\n"),
            Self::Drained => respond(StatusCode::SERVICE_UNAVAILABLE, PLAIN, DRAINED),
            Self::Degraded(why) => {
                respond(StatusCode::OK, PLAIN, format!("{DEGRADED}{}\n", reason(why)))
            }
            Self::Unhealthy(why) => {
                respond(StatusCode::SERVICE_UNAVAILABLE, PLAIN, reason(why) + "\n")
            }
        }
    }
}

impl From<Result<(), String>> for Health {
    fn from(check: Result<(), String>) -> Self {
        check.map_or_else(Self::Unhealthy, |()| Self::Healthy)
    }
}

metrics! {
    /// What `/healthz` says, for alerts.
    struct Faults {
        /// How long the node has been degraded, or 0.
        degraded_seconds: Gauge<f64, AtomicU64>,
        /// How long the node has been unhealthy, or 0.
        unhealthy_seconds: Gauge<f64, AtomicU64>,
        /// 1 once the node has been healthy. Until then, a fault may be older than it knows.
        has_been_healthy: Gauge,
        /// 1 while it is an edge that could serve, but is drained.
        drained: Gauge,
    }
}

/// Serves the endpoint for ever. It calls `health` for each request, and twice a second besides.
pub async fn serve(
    listener: TcpListener,
    readers: Readers,
    mut metrics: Registry,
    health: impl Fn() -> Health + Send + Sync + 'static,
) -> Infallible {
    #[cfg(unix)]
    process::register(&mut metrics);
    crate::host::register(&mut metrics);
    let health = Arc::new(health);
    let timing = time_faults(Faults::register(&mut metrics), health.clone());
    let serving = http::serve(listener, move |from, request| match request.uri().path() {
        "/healthz" => health().answer(readers.admit(from)),
        "/metrics" if !readers.admit(from) => {
            let why = format!("add {from} to node.metrics_readers to read the metrics\n");
            respond(StatusCode::FORBIDDEN, PLAIN, why)
        }
        "/metrics" => {
            let mut page = String::new();
            match encode(&mut page, &metrics) {
                Ok(()) => respond(StatusCode::OK, OPEN_METRICS, page),
                Err(_) => respond(StatusCode::INTERNAL_SERVER_ERROR, PLAIN, "a metric failed\n"),
            }
        }
        _ => not_found(),
    });
    tokio::select! {
        never = timing => never,
        never = serving => never,
    }
}

/// A fault is timed from the last check that did not find it.
async fn time_faults(faults: Faults, health: Arc<impl Fn() -> Health>) -> Infallible {
    let mut absent_at = [Instant::now(); 2];
    loop {
        let (now, health) = (Instant::now(), health());
        if matches!(health, Health::Healthy | Health::Drained) {
            faults.has_been_healthy.set(1);
        }
        faults.drained.set(matches!(health, Health::Drained).into());
        let found = [
            (&faults.degraded_seconds, matches!(health, Health::Degraded(_))),
            (&faults.unhealthy_seconds, matches!(health, Health::Unhealthy(_))),
        ];
        for ((gauge, is_found), absent_at) in found.into_iter().zip(&mut absent_at) {
            if !is_found {
                *absent_at = now;
            }
            gauge.set((now - *absent_at).as_secs_f64());
        }
        tokio::time::sleep(HEALTH_CHECK_EVERY).await;
    }
}
