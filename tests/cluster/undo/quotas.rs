//! What a key for one folder can use up.

use std::fs;

use super::start;
use crate::common::{eventually, noise};

#[test]
fn a_folder_key_leaves_room_for_the_next_release() {
    let overlay = start();
    overlay.line("publisher set studio --quota-bytes 4MB --quota-names 40").succeeds();
    let id = overlay.add_key("--folder /studio/replays");
    overlay.line(&format!("overlay export publisher studio server --key {id}")).succeeds();
    let mut count = 0;
    let mut fill = |length| loop {
        count += 1;
        fs::write(overlay.path("replay"), noise(count, length)).unwrap();
        let outcome = overlay.on("server", &format!("publish replay /studio/replays/{count}"));
        if outcome.code != 0 {
            return assert!(outcome.fails_with(1).contains("quota"));
        }
    };
    // What it retires, it can bring back, so that makes no room.
    fill(900_000);
    overlay.on("server", "retire /studio/replays --recursive").succeeds();
    fill(900_000);
    overlay.on("server", "retire /studio/replays --recursive --undo").succeeds();
    fill(10);
    assert_eq!(overlay.account()["names"], 20);

    overlay.build("one");
    fs::write(overlay.path("one/data/level"), noise(0, 1_500_000)).unwrap();
    overlay.line("publish one /studio/game/1 --channel /studio/stable").succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "one");
}

#[test]
fn a_quota_that_is_nearly_full_shows_before_anything_is_refused() {
    let overlay = start();
    overlay.line("publisher set studio --quota-bytes 1MB --quota-names 5").succeeds();
    (0..4)
        .for_each(|number| overlay.publish(&format!("/studio/{number}"), &noise(number, 210_000)));
    let used = |node: &str, role: &str, quota| {
        let metrics = overlay.metrics(node).unwrap();
        metrics.sum_where(&format!("{role}_quota_used_percent"), "quota", quota)
    };
    eventually("the gauges show it", || {
        used("registry-0", "registry", "names") == 80.0
            && used("origin-0", "origin", "bytes") >= 84.0
    });
    overlay.build("one");
    let last = overlay.line("publish one/game /studio/4");
    assert!(last.code == 0 && last.stderr.contains("quota of names is 80% full"), "{last:?}");
}

#[test]
fn a_full_history_does_not_stop_retiring_by_age() {
    let overlay = start();
    overlay.export("builder");
    let folder = overlay.path("many").join("long".repeat(60)).join("long".repeat(60));
    fs::create_dir_all(&folder).unwrap();
    (0..2000).for_each(|at| fs::write(folder.join(at.to_string()), "x").unwrap());
    overlay.on("builder", "publish many /studio/nightly/1").succeeds();
    overlay.line("publisher set studio --quota-bytes 1MB").succeeds();
    let account = overlay.account();
    assert!(account["history_bytes"].as_u64() > account["quota_history_bytes"].as_u64());
    std::thread::sleep(std::time::Duration::from_secs(4));
    let due = overlay.on("builder", "retire /studio/nightly --recursive --older-than 1s");
    assert_ne!(due.succeeds()["names"], 0);
}
