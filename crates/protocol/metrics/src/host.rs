//! What the host lacks, for the log and for `status`. A node works without these things, but worse.

use std::fmt::Display;
use std::sync::LazyLock;

use prometheus_client::metrics::family::Family;

use crate::{Gauge, Registry};

/// There is one host, so all components share this.
static LACKS: LazyLock<Family<[(&str, &str); 1], Gauge>> = LazyLock::new(Family::default);

/// Notes that the host lacks `what`, a few plain words such as "BBR". The log gets `remedy`, once.
pub fn lacks(what: &'static str, remedy: impl Display) {
    if LACKS.get_or_create(&[("what", what)]).set(1) == 0 {
        tracing::warn!("this host lacks {what}: {remedy}");
    }
}

/// Takes back [`lacks`].
pub fn has(what: &'static str) {
    if LACKS.remove(&[("what", what)]) {
        tracing::info!("this host now has {what}");
    }
}

/// Adds the gauge `host_lacks`.
pub fn register(metrics: &mut Registry) {
    metrics.register("host_lacks", "1 for each thing that the host lacks", LACKS.clone());
}
