//! The origins' copies of the registry's log, and what relays keep in a new era.

use std::time::Duration;
use std::{fs, thread};

use crate::common::outages::{ORIGINS, REPLICAS};
use crate::common::{Overlay, eventually};

fn start() -> Overlay {
    Overlay::start_with(|plan| (plan.cores, plan.edges) = (1, 2))
}

fn metric(overlay: &Overlay, node: &str, name: &str) -> f64 {
    overlay.metrics(node).unwrap().sum(name)
}

/// Publishes so many empty files as one release. Each name is longer by `padding` folders of 200 bytes.
fn publish_names(overlay: &Overlay, release: &str, count: usize, padding: usize) {
    let folder = overlay.path(release).join(format!("{}/", "x".repeat(200)).repeat(padding));
    fs::create_dir_all(&folder).unwrap();
    (0..count).for_each(|number| fs::write(folder.join(number.to_string()), "").unwrap());
    overlay.line(&format!("publish {release} /studio/{release}")).succeeds();
}

#[test]
fn no_change_is_acknowledged_until_an_origin_has_it_in_its_copy() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.stop("origin-0").unwrap();
    let data = overlay.node("origin-0").unwrap().data_dir.clone();
    fs::remove_dir_all(data.join("registry-log")).unwrap();
    // A new copy is put together in a folder of this name.
    fs::write(data.join("registry-log.new"), "").unwrap();
    overlay.restart("origin-0").unwrap();
    eventually("it is a witness again", || {
        overlay.metrics("origin-0").is_ok_and(|metrics| metrics.sum("witness_counts") == 1.0)
    });
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());

    let entries = || metric(&overlay, "origin-0", "follower_catalogue_entries");
    let before = entries();
    let mut command = overlay.command();
    let mut moving = command.args(["channel", "set", "/studio/new", "/studio/a"]).spawn().unwrap();
    eventually("its catalogue has the move", || entries() > before);
    thread::sleep(Duration::from_secs(1));
    assert_eq!(moving.try_wait().unwrap(), None);
    fs::remove_file(data.join("registry-log.new")).unwrap();
    assert!(moving.wait().unwrap().success());
}

#[test]
fn copies_follow_new_leaders_lost_disks_and_long_logs() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    let leader = overlay.leader(&REPLICAS);
    overlay.kill(leader).unwrap();
    overlay.wipe("origin-0");
    overlay.publish("/studio/b", b"b");
    [leader, "origin-0"].iter().for_each(|id| overlay.revive(id));
    overlay.wait_for_copies(&REPLICAS, &ORIGINS);

    // One is away while more is logged than a tail holds.
    overlay.kill("origin-2").unwrap();
    (0..6).for_each(|number| publish_names(&overlay, &format!("long-{number}"), 3500, 4));
    overlay.revive("origin-2");
    overlay.wait_for_copies(&REPLICAS, &ORIGINS);
    for origin in ORIGINS {
        let tail = overlay.node(origin).unwrap().data_dir.join("registry-log/tail");
        eventually("a checkpoint has cut the tail", || tail.metadata().unwrap().len() < 16 << 20);
    }
}

#[test]
fn relays_fetch_only_the_entries_that_they_lack_after_a_recovery() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    publish_names(&overlay, "many", 2000, 0);
    for edge in ["edge-0", "edge-1"] {
        eventually("it has the names", || overlay.curl(edge, "/studio/many/7", &[]).0 == 200);
    }
    overlay.stop("edge-1").unwrap();
    overlay.publish("/studio/b", b"b");
    eventually("it has the last name", || overlay.curl("edge-0", "/studio/b", &[]).0 == 200);
    assert_eq!(overlay.curl("edge-0", "/studio/a", &[]).0, 200);
    let fetched = |overlay: &Overlay, id| metric(overlay, id, "follower_page_bytes_total");
    let before = ["origin-0", "core-0", "edge-0"].map(|id| (id, fetched(&overlay, id)));
    assert!(before[2].1 > 100_000.0);

    let leader = overlay.leader(&REPLICAS);
    REPLICAS.iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.line(&format!("registry recover cluster/nodes/{leader}/node.toml --force")).succeeds();
    REPLICAS.iter().filter(|id| **id != leader).for_each(|id| overlay.wipe(id));
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    REPLICAS.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    overlay.publish("/studio/c", b"c");
    overlay.revive("edge-1");
    for edge in ["edge-0", "edge-1"] {
        eventually("it is in the new era", || overlay.curl(edge, "/studio/c", &[]).0 == 200);
        assert_eq!(overlay.curl(edge, "/studio/many/1999", &[]).0, 200);
    }
    for (id, before) in before.into_iter().chain([("edge-1", 0.0)]) {
        let since = fetched(&overlay, id) - before;
        assert!(since < 10_000.0, "{id} has fetched {since} bytes");
    }
    overlay.wait_for_copies(&REPLICAS, &ORIGINS);
}
