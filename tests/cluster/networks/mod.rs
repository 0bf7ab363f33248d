//! An overlay on real networks: certificates, login services' tickets, ports and addresses.

mod addresses;
mod certificates;
#[cfg(feature = "program-tests")]
mod namespaces;
mod paths;
mod returning;
mod tickets;

use std::fs;
use std::process::Command;

use ridgeline_overlay::local::Plan;

use crate::common::{Overlay, eventually};

pub fn smallest(plan: &mut Plan) {
    (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
}

fn hang_up(overlay: &Overlay, id: &str) {
    let kill = format!("kill -HUP {}", overlay.node(id).unwrap().pid);
    assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
}

#[track_caller]
fn logs(overlay: &Overlay, id: &str, words: &str) {
    let path = overlay.path(&format!("cluster/logs/{id}.log"));
    eventually(&format!("{id} logs {words:?}"), || {
        fs::read_to_string(&path).unwrap().contains(words)
    });
}
