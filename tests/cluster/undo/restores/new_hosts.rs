//! A registry that is restored where no replica has run before.

use std::thread::sleep;
use std::time::Duration;

use super::{ORIGINS, await_index, start};
use crate::common::{Overlay, eventually};

/// Restores a backup on a new replica, of which no node has heard.
fn restore_elsewhere(overlay: &mut Overlay) {
    overlay.take_the_root_key_offline();
    let place =
        format!("--region region-0 --host 127.0.0.2 --port {}", overlay.claim_ports().unwrap());
    let added = overlay.line(&format!("overlay add registry-1 --role registry {place}")).succeeds();
    overlay.line("overlay expel registry-0 --force").succeeds();
    overlay.line("overlay stopped registry-0").succeeds();
    // The core admits no replica on a new host.
    overlay
        .line("registry restore backup cluster/nodes/registry-1/node.toml --without core-0")
        .succeeds();
    overlay.adopt(&serde_json::from_value(added["member"].clone()).unwrap()).unwrap();
    overlay.wait_until_healthy("registry-1").unwrap();
}

#[test]
fn origins_find_a_registry_that_is_restored_on_a_new_host() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.line("registry backup backup").succeeds();
    overlay.publish("/studio/later", b"later");
    eventually("the edge has that", || overlay.get("/studio/later", &[]).is_ok());
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    overlay.wipe("registry-0");
    restore_elsewhere(&mut overlay);
    let synced = |id| overlay.metrics(id).unwrap().sum("log_copy_checkpoints_total");
    eventually("origins follow it", || ORIGINS.into_iter().all(|id| synced(id) > 1.0));
    eventually("the edge serves", || overlay.get("/studio/later", &[]).is_ok());
}

#[test]
fn origins_leave_no_running_registry_for_a_rehearsed_restore() {
    let mut overlay = start();
    overlay.line("registry backup backup").succeeds();
    restore_elsewhere(&mut overlay);
    // It calls them every 2 s.
    sleep(Duration::from_secs(7));
    for id in ORIGINS {
        assert_eq!(overlay.metrics(id).unwrap().sum("log_copy_checkpoints_total"), 1.0, "{id}");
    }
}
