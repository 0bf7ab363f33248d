//! A replica heals from its peers, and can then serve everything alone.

use std::fs;

use ridgeline_overlay::local::Tweak;

use super::{ORIGINS, THREE_TREES, start};
use crate::common::{eventually, noise};

#[test]
fn after_downtime_and_again_with_an_empty_disk() {
    let (mut overlay, bytes) = (start(&[]), noise(1, THREE_TREES));
    overlay.kill("origin-0").unwrap();
    overlay.publish("/studio/a", &bytes);
    overlay.revive("origin-0");
    overlay.settle(&ORIGINS, 3);

    overlay.replace_disk("origin-0", None);
    overlay.settle(&ORIGINS, 3);
    overlay.assert_serves_alone("/studio/a", &bytes);
}

#[test]
fn with_an_old_disk_it_fetches_what_is_new_and_drops_what_was_retired() {
    let mut overlay = start(&[]);
    overlay.publish("/studio/old", b"old");
    overlay.settle(&ORIGINS, 1);
    let copy = overlay.copy_disk("origin-0");

    let bytes = noise(1, THREE_TREES);
    overlay.publish("/studio/new", &bytes);
    overlay.ridgeline(&["retire", "/studio/old", "--now"]).succeeds();
    overlay.replace_disk("origin-0", Some(&copy));
    eventually("the old tree goes", || overlay.metric("origin-0", "origin_trees_collected") == 1);
    overlay.settle(&ORIGINS, 3);
    overlay.assert_serves_alone("/studio/new", &bytes);
}

#[test]
fn the_scrubber_finds_rot_that_nobody_reads() {
    let scrub = "origin = { scrub_interval_seconds = 1, scrub_mib_per_second = 100 }";
    let (mut overlay, bytes) = (start(&[Tweak::settings("origin-0", scrub)]), noise(1, 1 << 20));
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 1);
    overlay.rot("origin-0", 500_000);
    eventually("it is found", || overlay.metric("origin-0", "origin_trees_damaged") == 1);
    eventually("it is mended", || overlay.metric("origin-0", "origin_trees_repaired") >= 1);
    overlay.assert_serves_alone("/studio/a", &bytes);
}

#[test]
fn rot_that_a_reader_meets_is_never_served_and_counts_as_under_replicated() {
    let (mut overlay, bytes) = (start(&[]), noise(1, 1 << 20));
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 1);
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.rot("origin-0", 500_000);
    assert_eq!(overlay.get("/studio/a", &["--timeout", "3"]), Err(5));
    eventually("it is counted", || overlay.metric("origin-0", "under_replicated_trees") == 1);

    overlay.revive("origin-1");
    overlay.settle(&["origin-0"], 1);
    overlay.assert_serves_alone("/studio/a", &bytes);
}

#[test]
fn a_lost_index_is_rebuilt_from_the_packs_with_no_peer() {
    let (mut overlay, bytes) = (start(&[]), noise(1, THREE_TREES));
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 3);
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    fs::write(overlay.store("origin-0").join("index.redb"), noise(2, 100_000)).unwrap();
    overlay.revive("origin-0");
    overlay.settle(&["origin-0"], 3);
    overlay.assert_serves_alone("/studio/a", &bytes);
}

#[test]
fn publishing_again_mends_what_every_origin_has_lost() {
    let (mut overlay, bytes) = (start(&[]), noise(1, 1 << 20));
    overlay.publish("/studio/a", &bytes);
    for id in ORIGINS {
        overlay.kill(id).unwrap();
        fs::remove_dir_all(overlay.store(id)).unwrap();
    }
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    eventually("it is counted", || overlay.metric("origin-0", "under_replicated_trees") == 1);
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 1);
    overlay.assert_serves_alone("/studio/a", &bytes);
}

#[test]
fn other_rot_on_each_origin_is_mended_from_what_is_good_on_the_rest() {
    let (mut overlay, bytes) = (start(&[]), noise(1, 12 << 20));
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 1);
    // The first loses its header, and so all of its copy.
    for (id, offset) in ORIGINS.into_iter().zip([100, 5 << 20, (5 << 20) + (16 << 10)]) {
        overlay.rot(id, offset);
    }
    overlay.revoke_key();
    overlay.line("key add studio").succeeds();
    overlay.line("key resign").succeeds();
    for id in ORIGINS {
        eventually("it is mended", || overlay.metric(id, "origin_trees_repaired") >= 1);
    }
    overlay.assert_serves_alone("/studio/a", &bytes);
}

#[test]
fn an_origin_with_an_empty_disk_makes_no_majority_until_it_is_whole() {
    let mut overlay = start(&[]);
    overlay.kill("origin-1").unwrap();
    overlay.publish("/studio/old", b"old");
    overlay.kill("origin-2").unwrap();
    overlay.replace_disk("origin-0", None);
    overlay.revive("origin-1");
    std::fs::write(overlay.path("new"), "new").unwrap();
    let refused = overlay.line("publish new /studio/new --timeout 3").fails_with(5);
    assert!(refused.contains("origin-0 is new"), "{refused}");

    overlay.revive("origin-2");
    overlay.settle(&["origin-0"], 2);
    overlay.kill("origin-2").unwrap();
    overlay.line("publish new /studio/new").succeeds();
}
