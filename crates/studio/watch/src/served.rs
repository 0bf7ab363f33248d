//! What the live page shows of the bytes and downloads of the last day.

use serde_json::{Value, json};

use crate::probe::printable;
use crate::{Metrics, Overview};

/// Rows that the page is sent.
const ROWS_MAX: usize = 80;

/// The figures of the replica that has counted most, most bytes first. A publisher's own row has an
/// empty name, and the others' are percent-encoded.
pub(crate) fn served(overview: &Overview) -> Value {
    let replicas = overview.readings().filter(|node| node.role == ridgeline_proof::Role::Registry);
    let all = |metrics: &&Metrics| metrics.sum("registry_served_bytes") as u64;
    let Some(metrics) = replicas.filter_map(|node| node.metrics.as_ref()).max_by_key(all) else {
        return json!([]);
    };
    let series = |metric| {
        let publishers = metrics.by_label(metric, "publisher").map(|(publisher, _)| publisher);
        publishers
            .zip(metrics.by_label(metric, "name"))
            .map(|(of, (name, value))| ((of, name), value))
    };
    let downloads: std::collections::HashMap<_, _> = series("registry_served_downloads").collect();
    let mut rows: Vec<_> = series("registry_served_bytes").collect();
    rows.sort_by(|one, other| other.1.total_cmp(&one.1).then(one.0.cmp(&other.0)));
    let row = |(key @ (publisher, name), bytes): ((&str, &str), f64)| {
        let (publisher, name) = (printable(publisher, 64), printable(name, 3072));
        json!({"publisher": publisher, "name": name, "bytes": bytes, "downloads": downloads.get(&key)})
    };
    rows.into_iter().take(ROWS_MAX).map(row).collect()
}
