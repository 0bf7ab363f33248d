//! The operator's commands, where they could do harm or tell less than the truth.

mod departures;
mod folders;
mod outbox;

use std::fs;

use crate::common::Overlay;

/// So many replicas, origins, cores and edges.
fn start([registries, origins, cores, edges]: [usize; 4]) -> Overlay {
    Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) =
            (registries, origins, cores, edges);
    })
}

impl Overlay {
    /// From now on, changes wait in `cluster/outbox`.
    pub fn take_the_root_key_offline(&self) {
        let settings = fs::read_to_string(self.config_path()).unwrap();
        fs::write(self.config_path(), format!("outbox = 'outbox'\n{settings}")).unwrap();
    }
}
