//! Delivery resumes unasked only if no origin or core has heard of more than was recovered.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use super::{RECOVER, RESTORE, lose_every_disk, start, start_replicas, wait_for_copies};
use crate::common::outages::ORIGINS;
use crate::common::{Overlay, eventually};
use crate::undo::restores::await_index;

/// What a command says once the origins answer.
fn outcome_of(overlay: &Overlay, command: &str) -> Value {
    let mut state = Value::Null;
    eventually("the origins answer", || {
        let mut outcome = overlay.line(command);
        state = outcome.json["state"].take();
        outcome.code == 0
    });
    state
}

/// `origin-2` alone holds the retire of `/studio/a`. Then every replica is lost, and these parts of that
/// origin's folder are rolled back.
fn roll_back_the_only_holder(parts: &[&str], meanwhile: fn(&mut Overlay)) -> Overlay {
    let mut overlay = start(3);
    overlay.publish("/studio/a", b"a");
    wait_for_copies(&overlay, &ORIGINS);
    ORIGINS[..2].iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.stop("origin-2").unwrap();
    let disk = overlay.node("origin-2").unwrap().data_dir.clone();
    fs::create_dir(overlay.path("earlier")).unwrap();
    let earlier = overlay.path("earlier/disk");
    assert!(Command::new("cp").arg("-a").args([&disk, &earlier]).status().unwrap().success());
    overlay.restart("origin-2").unwrap();
    eventually("it witnesses", || overlay.line("retire /studio/a").code == 0);
    meanwhile(&mut overlay);
    lose_every_disk(&mut overlay);
    overlay.stop("origin-2").unwrap();
    for part in parts {
        fs::remove_dir_all(disk.join(part)).unwrap();
        fs::rename(earlier.join(part), disk.join(part)).unwrap();
    }
    ORIGINS.iter().for_each(|id| overlay.restart(id).unwrap());
    overlay
}

#[test]
fn one_of_three_origins_cannot_hide_a_change_that_only_it_held() {
    // Its follower still knows of the retire.
    let overlay = roll_back_the_only_holder(&["registry-log", "witness"], |overlay| {
        overlay.kill("core-0").unwrap();
    });
    let state = outcome_of(&overlay, RECOVER);
    assert_eq!(
        (&state["verdict"], &state["nodes_ahead"]),
        (&json!("rewound"), &json!(["origin-2"]))
    );
    assert_eq!(state["served_again"]["names"], json!(["/studio/a"]));
}

#[test]
fn nor_can_it_with_its_whole_disk_if_a_core_has_heard() {
    let mut overlay = roll_back_the_only_holder(&[""], |overlay| {
        eventually("the edge has heard", || overlay.curl("edge-0", "/studio/a", &[]).0 == 404);
    });
    let state = outcome_of(&overlay, RECOVER);
    assert_eq!((&state["verdict"], &state["nodes_ahead"]), (&json!("rewound"), &json!(["core-0"])));
    start_replicas(&mut overlay);
    assert!(overlay.line("status --check").fails_with(5).contains("registry resume"));
}

#[test]
#[should_panic(expected = "it is called whole")]
fn nor_can_it_if_the_core_that_has_heard_is_down() {
    let overlay = roll_back_the_only_holder(&[""], |overlay| overlay.kill("core-0").unwrap());
    assert_ne!(outcome_of(&overlay, RECOVER)["verdict"], "whole", "it is called whole");
}

/// An overlay whose one replica is lost, and whose core is down.
fn with_a_revocation_that_only_a_core_has_seen(has_crashed: bool) -> Overlay {
    let mut overlay =
        Overlay::start_with(|plan| (plan.registries, plan.cores, plan.edges) = (1, 1, 1));
    overlay.publish("/studio/a", b"a");
    overlay.line("registry backup backup").succeeds();
    for id in ORIGINS {
        await_index(&overlay, id);
        overlay.kill(id).unwrap();
    }
    overlay.revoke_key();
    let kept = overlay.node("core-0").unwrap().data_dir.join("revocations");
    eventually("the core has kept it", || kept.exists());
    if has_crashed {
        overlay.kill("core-0").unwrap();
    } else {
        overlay.stop("core-0").unwrap();
    }
    overlay.wipe("registry-0");
    ORIGINS.iter().for_each(|id| overlay.restart(id).unwrap());
    overlay
}

#[test]
fn delivery_waits_for_a_revocation_that_only_a_core_has_seen() {
    let mut overlay = with_a_revocation_that_only_a_core_has_seen(true);
    let state = outcome_of(&overlay, RESTORE);
    assert_eq!(
        (&state["verdict"], &state["silent_cores"]),
        (&json!("rewound"), &json!(["core-0"]))
    );
    overlay.revive("registry-0");
    assert!(overlay.line("status --check").fails_with(5).contains("registry resume"));

    overlay.restart("core-0").unwrap();
    await_objection(&overlay);
}

fn await_objection(overlay: &Overlay) {
    let log = overlay.path("cluster/logs/core-0.log");
    eventually("the core objects", || {
        fs::read_to_string(&log).unwrap().contains("the recovered registry lacks")
    });
    eventually("it is given back", || overlay.line("key list").json["keys"][0]["revoked"] == true);
    assert!(overlay.line("registry redo").fails_with(1).contains("registry resume"));
    assert_eq!(overlay.line("registry resume").succeeds()["resumed"], true);
}

#[test]
fn a_core_that_comes_back_and_has_heard_of_more_does_not_end_the_wait() {
    let mut overlay = with_a_revocation_that_only_a_core_has_seen(false);
    assert_eq!(outcome_of(&overlay, RESTORE)["awaits_only_cores"], true);
    overlay.revive("registry-0");
    overlay.restart("core-0").unwrap();
    await_objection(&overlay);
}

#[test]
fn it_resumes_by_itself_once_a_silent_core_is_back_and_knows_of_nothing_lost() {
    let mut overlay =
        Overlay::start_with(|plan| (plan.registries, plan.cores, plan.edges) = (1, 1, 1));
    overlay.publish("/studio/a", b"a");
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");
    overlay.stop("core-0").unwrap();
    overlay.kill("registry-0").unwrap();
    assert_eq!(outcome_of(&overlay, RECOVER)["awaits_only_cores"], true);
    overlay.revive("registry-0");
    assert!(overlay.line("status --check").fails_with(5).contains("registry resume"));
    overlay.revive("core-0");
    overlay.publish("/studio/b", b"b");
    eventually("it is served", || overlay.get("/studio/b", &[]).is_ok());
}

#[test]
fn a_core_that_has_started_again_gives_it_back_before_the_era_begins() {
    let mut overlay = with_a_revocation_that_only_a_core_has_seen(true);
    overlay.restart("core-0").unwrap();
    let mut state = Value::Null;
    eventually("the core answers", || {
        state = outcome_of(&overlay, RESTORE);
        overlay.wipe("registry-0");
        state["revoked"] == json!([overlay.key])
    });
    // It cannot tell what else it had heard.
    assert_eq!(
        (&state["verdict"], &state["silent_cores"]),
        (&json!("rewound"), &json!(["core-0"]))
    );
}

#[test]
fn a_dead_core_holds_back_no_delivery_if_the_copies_are_enough() {
    let mut overlay = start(3);
    overlay.publish("/studio/a", b"a");
    wait_for_copies(&overlay, &ORIGINS);
    overlay.kill("core-0").unwrap();
    lose_every_disk(&mut overlay);
    let state = outcome_of(&overlay, RECOVER);
    assert_eq!((&state["verdict"], &state["silent_cores"]), (&json!("whole"), &json!(["core-0"])));
}
