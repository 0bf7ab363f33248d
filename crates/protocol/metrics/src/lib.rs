//! How a component declares what it counts. It owns no metric and trusts nothing: each crate lists
//! its own in a `metrics.rs`, a node serves them on its admin endpoint, and `ridgeline-watch` reads
//! them.

#[cfg(feature = "endpoint")]
pub mod endpoint;
pub mod host;

pub use prometheus_client::metrics::counter::Counter;
pub use prometheus_client::metrics::family::Family;
pub use prometheus_client::metrics::gauge::Gauge;
pub use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
pub use prometheus_client::registry::Registry;

/// Counters told apart by one label. Its values are fixed text, so no peer can add a series.
pub type Labelled<C = Counter> = Family<[(&'static str, &'static str); 1], C>;

/// How full each publisher's quotas are. Only the operator can add a publisher, and so a series.
pub type QuotaGauges = Family<[(&'static str, String); 2], Gauge>;

/// Says how full one quota is.
pub fn set_quota(gauges: &QuotaGauges, publisher: &str, quota: &'static str, percent: u64) {
    let labels = [("publisher", publisher.to_owned()), ("quota", quota.to_owned())];
    gauges.get_or_create(&labels).set(percent as i64);
}

/// Counts one event under the label `reason`.
pub fn count_reason(counters: &Labelled, reason: impl Into<&'static str>) {
    counters.get_or_create(&[("reason", reason.into())]).inc();
}

/// Declares a struct of metrics. A field's name is its metric's, and its one line of docs is the
/// help text.
///
/// ```
/// use ridgeline_metrics::{Counter, Registry, metrics};
///
/// metrics! {
///     /// What the door counts.
///     struct Metrics {
///         /// Knocks heard.
///         knocks: Counter,
///     }
/// }
///
/// let mut registry = Registry::default();
/// Metrics::register(registry.sub_registry_with_prefix("door")).knocks.inc();
///
/// let mut page = String::new();
/// prometheus_client::encoding::text::encode(&mut page, &registry).unwrap();
/// assert!(page.contains("# HELP door_knocks Knocks heard.\n"));
/// assert!(page.contains("door_knocks_total 1\n"));
/// ```
#[macro_export]
macro_rules! metrics {
    (
        $(#[$docs:meta])*
        $visibility:vis struct $metrics:ident {
            $(#[doc = $help:literal] $name:ident: $kind:ty,)*
        }
    ) => {
        $(#[$docs])*
        #[derive(Clone, Debug, Default)]
        $visibility struct $metrics {
            $(#[doc = $help] pub $name: $kind,)*
        }

        impl $metrics {
            /// New metrics, exported through `registry`. Clones share them.
            pub fn register(registry: &mut $crate::Registry) -> Self {
                let metrics = Self::default();
                $(
                    let help = $help.trim_matches([' ', '.']);
                    registry.register(stringify!($name), help, metrics.$name.clone());
                )*
                metrics
            }
        }
    };
}
