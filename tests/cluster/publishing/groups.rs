//! Several origin groups, and a group whose members change.

use super::evidence::TIME_TO_COLLECT;
use super::{ORIGINS, hold_for, start};
use crate::common::{Overlay, noise};

fn add_origin(overlay: &mut Overlay, id: &str, group: &str) {
    overlay.add_node(id, &format!("--role origin --region region-0 --group {group}"));
}

#[test]
fn each_group_stores_only_its_own_publishers_and_outlives_the_other() {
    let mut overlay = start(&[]);
    add_origin(&mut overlay, "origin-3", "second");
    overlay.ridgeline(&["publisher", "add", "indie", "--group", "second"]).succeeds();
    overlay.publish("/studio/a", b"a");
    overlay.publish("/indie/a", b"b");
    overlay.publish("/indie/b", b"c");
    overlay.settle(&ORIGINS, 1);
    overlay.settle(&["origin-3"], 2);
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");

    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.publish("/indie/c", b"d");
    assert_eq!(overlay.get("/indie/a", &[]).unwrap(), b"b");
    assert_eq!(overlay.get("/indie/c", &[]).unwrap(), b"d");
}

#[test]
fn a_new_origin_fills_itself_and_can_take_over() {
    let (mut overlay, bytes) = (start(&[]), noise(1, 1 << 20));
    overlay.publish("/studio/a", &bytes);
    add_origin(&mut overlay, "origin-3", "main");
    overlay.settle(&["origin-3"], 1);
    for id in ORIGINS {
        overlay.ridgeline(&["overlay", "expel", id]).succeeds();
        overlay.kill(id).unwrap();
    }
    overlay.publish("/studio/b", b"b");
    assert!(overlay.get("/studio/a", &[]).unwrap() == bytes);
}

#[test]
fn an_origin_that_reads_a_purge_after_its_publisher_has_left_the_group_deletes_the_bytes() {
    let mut overlay = start(&[hold_for(3600)]);
    add_origin(&mut overlay, "origin-3", "second");
    overlay.publish("/studio/leak", b"leaked");
    overlay.settle(&ORIGINS, 1);
    overlay.kill("origin-0").unwrap();
    std::fs::remove_file(overlay.store("origin-0").join("index.redb")).unwrap();
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.line("publisher set studio --group second").succeeds();
    overlay.publish("/studio/kept", b"kept");

    overlay.revive("origin-0");
    overlay.settle(&ORIGINS, 0);
    overlay.settle(&["origin-3"], 1);
    assert_eq!(overlay.get("/studio/kept", &[]).unwrap(), b"kept");
}

#[test]
fn a_publisher_that_comes_back_to_a_group_keeps_what_it_publishes_again() {
    let mut overlay = start(&[hold_for(3600)]);
    add_origin(&mut overlay, "origin-3", "second");
    overlay.line("publisher set studio --group second").succeeds();
    overlay.publish("/studio/back", b"back");
    overlay.line("retire /studio/back --now").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.line("publisher set studio --group main").succeeds();
    overlay.publish_purged("/studio/back", b"back");
    overlay.settle(&ORIGINS, 1);

    // No binding in the other group, old or new, says anything of a publish that the restore has lost.
    overlay.restore_registry();
    ORIGINS.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(2));
    overlay.publish_purged("/studio/back", b"back");
    std::thread::sleep(TIME_TO_COLLECT);
    overlay.settle(&ORIGINS, 1);
}
