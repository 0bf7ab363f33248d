//! One origin group fails or is emptied, and the other is well.

use std::fs;

use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;

use super::add_origin;
use crate::common::outages::REPLICAS;
use crate::common::{Overlay, eventually, noise};
use crate::publishing::{ORIGINS, block_on, hold_for, start, studio};

const EAST: &str = "origin-3";

fn two_groups() -> Overlay {
    let mut overlay = start(&[hold_for(3600)]);
    add_origin(&mut overlay, EAST, "east");
    overlay
}

#[test]
fn another_publishers_drain_spares_no_unfinished_upload() {
    let mut overlay = two_groups();
    overlay.line("publisher add other --group east").succeeds();
    overlay.publish("/other/game", b"game");
    overlay.upload_to_a_minority("/studio/dead", b"dead", 1);
    ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
    overlay.line("publisher set other --drain-group east=main").succeeds();
    overlay.settle(&ORIGINS[..1], 2);
    assert_eq!(overlay.line("publisher abort-uploads studio").succeeds()["freed_bytes"], 4);
    overlay.settle(&ORIGINS, 1);
}

#[test]
fn an_heir_that_missed_a_drain_does_not_look_whole_before_it_has_copied() {
    let mut overlay = two_groups();
    for trees in 1..=6 {
        overlay.line(&format!("publisher add p{trees} --group main")).succeeds();
        overlay.publish(&format!("/p{trees}/game"), b"game");
        overlay.revive(EAST);
        overlay.settle(&[EAST], trees - 1);
        overlay.kill(EAST).unwrap();
        overlay.line(&format!("publisher set p{trees} --drain-group main=east")).succeeds();
        overlay.restart(EAST).unwrap();
        let began = std::time::Instant::now();
        let when_whole = loop {
            assert!(began.elapsed().as_secs() < 60, "it never became whole");
            let Ok(page) = overlay.metrics(EAST) else { continue };
            let lacks = ["under_replicated_trees", "origin_entries_behind"];
            if lacks.iter().all(|metric| page.get(metric) == Some(0.0)) {
                break page.sum("origin_trees") as u64;
            }
        };
        assert_eq!(when_whole, trees);
    }
}

#[test]
fn an_undo_during_a_drain_does_not_call_content_lost_whose_group_is_down() {
    let mut overlay = two_groups();
    overlay.line("publisher set studio --group east").succeeds();
    overlay.publish("/studio/game", b"game");
    overlay.line("retire /studio/game").succeeds();
    overlay.kill(EAST).unwrap();
    overlay.line("publisher set studio --drain-group east=main").succeeds();
    for id in ORIGINS {
        eventually("the heir lacks it", || overlay.metric(id, "under_replicated_trees") == 1);
    }
    let code = overlay.line("retire /studio/game --undo").code;
    assert_ne!(code, 3, "held content is called lost");
    assert_eq!(code, 5);
}

#[test]
fn downloads_from_one_group_go_on_while_another_is_frozen() {
    let mut overlay = two_groups();
    let east = [EAST, "origin-4", "origin-5"];
    east[1..].iter().for_each(|id| add_origin(&mut overlay, id, "east"));
    let names = Vec::from_iter((0..12).map(|number| format!("/studio/{number}")));
    names.iter().for_each(|name| overlay.publish(name, name.as_bytes()));
    overlay.line("publisher set studio --add-group east").succeeds();
    overlay.revive("core-0");
    eventually("the core is back", || overlay.curl("edge-0", &names[0], &[]).0 == 200);
    for name in &names[1..6] {
        assert_eq!(overlay.curl("edge-0", name, &[]).0, 200);
    }
    east.iter().for_each(|id| overlay.pause(id).unwrap());
    for name in &names[6..] {
        let status = overlay.curl("edge-0", name, &[]).0;
        assert_eq!(status, 200, "a frozen group stops downloads");
    }
}

#[test]
fn an_heir_with_a_compacted_catalogue_serves_while_it_reads_that_again() {
    let mut overlay = Overlay::start();
    add_origin(&mut overlay, EAST, "east");
    overlay.line("publisher add other --group east").succeeds();
    overlay.publish("/other/patch", b"patch");
    overlay.publish_many("/studio/many");
    overlay.line("retire /studio/many --recursive --now").succeeds();
    eventually("the heir compacts", || overlay.has_compacted(EAST));
    overlay.publish("/studio/game", b"game");
    overlay.pause(EAST).unwrap();
    overlay.line("publisher set studio --drain-group main=east").succeeds();
    // This stands for the time that a long catalogue takes.
    REPLICAS.iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.resume(EAST).unwrap();
    eventually("the heir begins again", || {
        fs::read_to_string(overlay.path(&format!("cluster/logs/{EAST}.log")))
            .unwrap()
            .contains("handed over")
    });
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(overlay.get("/studio/game", &[]).unwrap(), b"game");
    let got = overlay.get("/other/patch", &["--timeout", "8"]);
    assert_eq!(got, Ok(b"patch".to_vec()), "an heir stops serving");

    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    overlay.settle(&[EAST], 2);
}

#[test]
fn a_new_replay_passes_over_the_group_of_the_older_ones_while_that_is_down() {
    let mut overlay = two_groups();
    overlay.line("publisher set studio --group east").succeeds();
    fs::create_dir(overlay.path("replays")).unwrap();
    let each = "publish --each replays /studio/replays --unchanged-for 0";
    fs::write(overlay.path("replays/old"), noise(1, 1000)).unwrap();
    overlay.line(each).succeeds();
    overlay.line("publisher set studio --add-group main").succeeds();
    overlay.kill(EAST).unwrap();
    fs::write(overlay.path("replays/new"), noise(2, 1000)).unwrap();
    overlay.line(&format!("{each} --timeout 5")).fails_with(5);
    let got = overlay.get("/studio/replays/new", &[]);
    assert!(got == Ok(noise(2, 1000)), "old files hold up a new one");
}

#[test]
fn only_its_own_publishers_lost_tree_holds_up_a_removal() {
    let mut overlay = two_groups();
    overlay.line("publisher add other --group east").succeeds();
    overlay.publish("/other/lost", b"lost");
    overlay.replace_disk(EAST, None);
    overlay.publish("/other/kept", b"kept");
    overlay.publish("/studio/rotten", &noise(1, 1 << 20));
    overlay.settle(&ORIGINS, 1);
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    ORIGINS.iter().for_each(|id| overlay.rot(id, 1 << 19));
    ORIGINS.iter().for_each(|id| overlay.restart(id).unwrap());
    for id in ORIGINS {
        eventually("it has found the rot", || {
            overlay.metrics(id).is_ok_and(|page| page.get("under_replicated_trees") == Some(1.0))
        });
    }
    overlay.line("publisher set other --drain-group east=main").succeeds();
    for id in ORIGINS {
        eventually("every peer has answered", || {
            overlay.metric(id, "origin_trees_unobtainable") == 2
        });
    }
    overlay.line("publisher set other --remove-group east").fails_with(5);
    overlay.line("retire /other/lost --now").succeeds();
    eventually("it is removed", || {
        overlay.line("publisher set other --remove-group east").code == 0
    });
    overlay.settle(&[EAST], 0);
    assert_eq!(overlay.get("/other/kept", &[]).unwrap(), b"kept");
}

#[test]
fn a_group_that_is_removed_after_a_restore_deletes_its_copies() {
    let mut overlay = two_groups();
    overlay.line("publisher set studio --group east").succeeds();
    overlay.publish("/studio/before", b"before");
    overlay.line("registry backup backup").succeeds();
    overlay.publish("/studio/spared", b"spared");
    overlay.rewind_registry();
    eventually("it delivers", || overlay.get("/studio/before", &[]).is_ok());
    overlay.publish("/studio/after", b"after");
    overlay.line("publisher set studio --drain-group east=main").succeeds();
    eventually("it is removed", || {
        overlay.line("publisher set studio --remove-group east").code == 0
    });
    overlay.settle(&[EAST], 1);
    overlay.settle(&ORIGINS, 2);
    assert_eq!(overlay.get("/studio/after", &[]).unwrap(), b"after");
}

#[test]
fn an_upload_whose_group_is_removed_meanwhile_goes_to_the_heir() {
    let overlay = two_groups();
    overlay.line("publisher set studio --group east").succeeds();
    let remove = || {
        overlay.line("publisher set studio --drain-group east=main").succeeds();
        eventually("it is removed", || {
            overlay.line("publisher set studio --remove-group east").code == 0
        });
        eventually("it has heard of that", || {
            let log = fs::read_to_string(overlay.path(&format!("cluster/logs/{EAST}.log")));
            log.unwrap().contains("has all the names")
        });
    };
    overlay.publish_around(vec![Item::bytes(name("/studio/replay"), "replay")], remove).unwrap();
    assert_eq!(overlay.get("/studio/replay", &[]).unwrap(), b"replay");
}

#[test]
fn calls_that_share_a_batch_fail_only_with_their_own_group() {
    let mut overlay = two_groups();
    overlay.line("publisher set studio --group east").succeeds();
    overlay.publish("/studio/old", b"x");
    overlay.line("publisher set studio --add-group main").succeeds();
    overlay.line("publisher set studio --spread /studio/east=east,east").succeeds();
    overlay.kill(EAST).unwrap();
    let mut names = vec!["/studio/old".to_owned()];
    for number in 0..20 {
        names.extend(["new", "east"].map(|folder| format!("/studio/{folder}/{number}")));
    }
    names.swap(0, 20);
    let outcomes = block_on(async {
        let publisher = studio(&overlay).await.with_patience(std::time::Duration::from_secs(8));
        let calls = names.iter().map(|text| publisher.publish(vec![Item::bytes(name(text), "x")]));
        futures_util::future::join_all(calls).await
    });
    for (name, outcome) in names.iter().zip(outcomes) {
        assert_eq!(outcome.is_ok(), name.contains("new"), "{name}: {:?}", outcome.err());
    }
}
