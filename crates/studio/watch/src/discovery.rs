//! Lists of nodes for other programs: Prometheus, and jobs that steer DNS or a load balancer.

use ridgeline_proof::{Member, Role, Standing};
use serde_json::{Value, json};

use crate::Overview;
use crate::overview::Node;

/// The nodes that are not expelled, as Prometheus's service discovery reads them from a file or URL.
pub fn prometheus_targets(members: &[Member]) -> Value {
    let target = |Member { id, role, region, addresses, .. }: &Member| {
        let labels = json!({"node": id, "role": role, "region": region});
        json!({"targets": [addresses.admin], "labels": labels})
    };
    members.iter().filter(|member| !member.is_expelled()).map(target).collect()
}

/// The edges that players should be sent to, each with its load.
pub(crate) fn edges_in_service(overview: &Overview) -> Value {
    let is_in_service = |node: &&Node| {
        let reading = &node.reading;
        (reading.role, reading.standing) == (Role::Edge, Standing::Active) && reading.serves()
    };
    let edge = |Node { reading, rates, .. }: &Node| {
        json!({
            "id": reading.id,
            "region": reading.region,
            "hosts": Vec::from_iter(reading.addresses.hosts()),
            "http": reading.addresses.http,
            "https": reading.addresses.https,
            "bytes_per_second": rates.content_bytes.round(),
            "turned_away_per_second": rates.turned_away,
        })
    };
    json!({"edges": Value::from_iter(overview.nodes().iter().filter(is_in_service).map(edge))})
}
