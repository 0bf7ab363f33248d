//! Several origin groups, and a group whose members change.

mod faults;

use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;

use super::evidence::TIME_TO_COLLECT;
use super::{ORIGINS, block_on, hold_for, start, studio};
use crate::common::{Overlay, eventually, noise};

pub(super) fn add_origin(overlay: &mut Overlay, id: &str, group: &str) {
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
    overlay.rewind_registry();
    ORIGINS.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(2));
    overlay.publish_purged("/studio/back", b"back");
    std::thread::sleep(TIME_TO_COLLECT);
    overlay.settle(&ORIGINS, 1);
}

/// `main` has three origins, `b` has two and `c` one.
fn three_groups() -> Overlay {
    let mut overlay = start(&[hold_for(3600)]);
    for (id, group) in [("origin-3", "b"), ("origin-4", "b"), ("origin-5", "c")] {
        add_origin(&mut overlay, id, group);
    }
    overlay
}

const SPREAD: &str = "publisher set studio --spread /studio/r=main,b,c";

#[test]
fn a_spread_folder_has_each_name_in_one_group_until_it_is_emptied_and_the_groups_removed() {
    let mut overlay = three_groups();
    let replay = |number| format!("/studio/r/{number}");
    block_on(async {
        // It has read the account before the change.
        let publisher = studio(&overlay).await;
        overlay.line(SPREAD).succeeds();
        let items = (0..90).map(|number| Item::bytes(name(&replay(number)), noise(number, 10_000)));
        let published = publisher.publish(items.collect()).await.unwrap();
        assert!(
            published
                .bindings
                .iter()
                .map(|binding| binding.name.to_string())
                .eq((0..90).map(replay))
        );
        assert_eq!(published.new_names, 90);
    });
    let one_of_each = ["origin-0", "origin-3", "origin-5"];
    overlay.settle(&one_of_each, 1);
    let bytes = one_of_each.map(|id| overlay.metric(id, "origin_bytes"));
    assert!(bytes.iter().all(|bytes| (200_000..400_000).contains(bytes)), "{bytes:?}");
    assert_eq!([bytes.iter().sum(), overlay.listed("bytes")], [900_000; 2]);

    // Repair, a lost index, signing again and undoing a retire each stay inside a group.
    overlay.replace_disk("origin-3", None);
    overlay.settle(&["origin-3"], 1);
    overlay.kill("origin-5").unwrap();
    std::fs::remove_file(overlay.store("origin-5").join("index.redb")).unwrap();
    overlay.revive("origin-5");
    overlay.line("key add studio").succeeds();
    overlay.line("key resign studio --all").succeeds();
    overlay.revoke_key();
    for _live_and_then_held in 0..2 {
        for change in ["--no-spread /studio/r", "--spread /studio/r=main,b"] {
            let refused = overlay.line(&format!("publisher set studio {change}")).fails_with(1);
            assert!(refused.contains("live or held"), "{refused}");
        }
        overlay.line("retire /studio/r --recursive").succeeds();
    }
    overlay.line("retire /studio/r --recursive --undo").succeeds();
    overlay.line("publisher set studio --quota-names 1000").succeeds();
    assert_ne!(overlay.line("overlay expel origin-5").code, 0);
    for number in (0..90).step_by(7) {
        assert_eq!(overlay.get(&replay(number), &[]).unwrap(), noise(number, 10_000));
    }

    overlay.publish("/studio/game", b"game");
    overlay.line("retire /studio/r --recursive --now").succeeds();
    eventually("the groups are empty", || {
        overlay.disk_bytes("origin-3") + overlay.disk_bytes("origin-5") == 0
    });
    overlay.line("publisher set studio --no-spread /studio/r").succeeds();
    overlay.line("overlay expel origin-5").succeeds();
    overlay.publish("/studio/r/new", b"new");
    assert_eq!(overlay.get("/studio/game", &[]).unwrap(), b"game");
}

#[test]
fn releases_in_a_spread_folder_update_from_group_to_group_and_none_lies_across_it() {
    let overlay = three_groups();
    overlay.publish("/studio/old/1", b"old");
    overlay.line("publisher set studio --spread /studio/old=b").fails_with(1);
    overlay.line("publisher set studio --spread /studio/r=b,d").fails_with(2);
    overlay.line(SPREAD).succeeds();
    std::fs::create_dir(overlay.path("build")).unwrap();
    for number in 0..9 {
        std::fs::write(
            overlay.path(&format!("build/{number}")),
            format!("{number}").repeat(50_000),
        )
        .unwrap();
    }
    for version in 0..6 {
        std::fs::write(overlay.path("build/version"), noise(version, 100)).unwrap();
        overlay
            .line(&format!("publish build /studio/r/{version} --channel /studio/stable"))
            .succeeds();
        overlay.line("update /studio/stable install").succeeds();
        assert_eq!(std::fs::read(overlay.path("install/version")).unwrap(), noise(version, 100));
    }
    assert!(["origin-3", "origin-5"].iter().any(|id| overlay.metric(id, "origin_trees") > 0));
    let names = overlay.listed("names");
    assert!(overlay.line("publisher set studio --spread /studio/s=b,c").code == 0);
    assert!(
        overlay.line("publish build /studio/s").fails_with(1).contains("several origin groups")
    );
    assert_eq!(overlay.listed("names"), names);
}
