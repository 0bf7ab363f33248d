//! A release comes back with all of its files, and with no other name under it.

use serde_json::json;

use super::start;
use crate::common::{Overlay, eventually};

fn assert_whole(overlay: &Overlay, release: &str) {
    overlay.line(&format!("channel set /studio/stable {release} --no-estimate")).succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "one");
}

#[test]
fn undoing_a_releases_retire_neither_needs_nor_revives_a_neighbour() {
    let overlay = start();
    overlay.build("one");
    for (release, now) in [("/studio/1", ""), ("/studio/2", " --now")] {
        overlay.publish(&format!("{release}/notes"), b"notes");
        overlay.line(&format!("publish one {release}")).succeeds();
        let retired = overlay.line(&format!("retire {release}")).succeeds()["names"].take();
        overlay.line(&format!("retire {release}/notes{now}")).succeeds();
        assert_eq!(overlay.line(&format!("retire {release} --undo")).succeeds()["names"], retired);
        assert_whole(&overlay, release);
    }
    assert!(overlay.names("--all").iter().all(|name| !name.ends_with("notes")));
}

#[test]
fn a_publish_records_the_names_that_it_finds_bound() {
    let overlay = start();
    overlay.build("one");
    overlay.export("builder");
    overlay.on("builder", "publish one/game /studio/1/game").succeeds();
    overlay.line("publish one /studio/1").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    assert_eq!(overlay.line("key resign").succeeds()["skipped"], json!([]));
    assert_whole(&overlay, "/studio/1");
}

#[test]
fn a_release_is_not_signed_again_without_a_file_but_is_without_a_neighbour() {
    let overlay = start();
    overlay.build("one");
    overlay.export("thief");
    overlay.on("thief", "publish one/game /studio/2/junk").succeeds();
    (1..=2).for_each(|it| _ = overlay.line(&format!("publish one /studio/{it}")).succeeds());
    let second = overlay.add_key("");
    overlay.export("thief");
    overlay.revoke_key();
    // That binds it to trees which the record does not have.
    overlay.on("thief", "publish one/game /studio/1/game").succeeds();
    overlay.line(&format!("key revoke {second}")).succeeds();
    overlay.add_key("");
    let skipped = overlay.line("key resign").succeeds()["skipped"].take();
    assert_eq!(skipped, json!(["/studio/1/game", "/studio/2/junk", "/studio/1"]));
    assert_eq!(overlay.get("/studio/1", &[]), Err(4));
    assert_whole(&overlay, "/studio/2");
}

#[test]
fn deleting_a_file_of_a_held_release_deletes_the_parts_that_copy_it() {
    let overlay = start();
    overlay.build("one");
    overlay.publish("/studio/1/notes", b"notes");
    overlay.line("publish one /studio/1").succeeds();
    overlay.line("retire /studio/1").succeeds();
    let held = overlay.names("--all --held");
    assert!(held.iter().any(|name| name.contains("/.ridgeline/block-")), "{held:?}");
    overlay.line("retire /studio/1/notes --now").succeeds();
    overlay.line("retire /studio/1/game --now --dry-run").succeeds();
    overlay.line("retire /studio/1/game --now --free").fails_with(1);
    assert_eq!(overlay.names("--all --held"), held);
    overlay.line("retire /studio/1/game --now").succeeds();
    assert_eq!(overlay.names("--all --held"), ["/studio/1", "/studio/1/data/level"]);
}

/// It leads to `/studio/2`, and only that machine has it in its record.
fn start_with_a_delta_by_a_builder() -> Overlay {
    let overlay = start();
    overlay.build("one");
    overlay.export("builder");
    for number in [1, 2] {
        let publish = format!("publish one /studio/{number} --channel /studio/beta");
        overlay.on("builder", &publish).succeeds();
    }
    overlay
}

#[test]
fn a_release_does_without_a_delta_that_is_left_under_a_revoked_key() {
    for was_retired in [false, true] {
        let overlay = start_with_a_delta_by_a_builder();
        overlay.line("channel delete /studio/beta").succeeds();
        if was_retired {
            overlay.line("retire /studio/2").succeeds();
        }
        overlay.revoke_key();
        overlay.add_key("");
        let undo = "retire /studio/2 --undo";
        for step in ["publish one /studio/2 --revive", undo, "retire /studio/2", undo, undo] {
            overlay.line(step).succeeds();
        }
        assert_whole(&overlay, "/studio/2");
    }
}

#[test]
fn a_release_is_signed_again_without_a_delta_that_is_left_under_a_revoked_key() {
    let overlay = start_with_a_delta_by_a_builder();
    overlay.revoke_key();
    let second = overlay.add_key("");
    overlay.line("publish one /studio/2").succeeds();
    let third = overlay.add_key("");
    overlay.line(&format!("key resign --all --trust {second}")).succeeds();
    overlay.line(&format!("key revoke {second}")).succeeds();
    assert_eq!(overlay.line("ls /studio/2").succeeds()["names"][0]["key_id"], third);
    overlay.line(&format!("key revoke {third}")).succeeds();
    overlay.add_key("");
    overlay.line("key resign").succeeds();
    eventually("it is served", || overlay.get("/studio/2/game", &[]).is_ok());
    assert_whole(&overlay, "/studio/2");
}

#[test]
fn a_free_that_is_refused_deletes_no_part_of_the_release() {
    let overlay = start();
    overlay.build("one");
    overlay.line("publish one /studio/1").succeeds();
    let second = overlay.add_key("");
    for step in ["key resign --all", "retire /studio/1", &format!("key revoke {second}")] {
        overlay.line(step).succeeds();
    }
    let held = overlay.names("--all --held");
    overlay.line("retire /studio/1/game --now --free").fails_with(1);
    assert_eq!(overlay.names("--all --held"), held);
}

#[test]
fn a_file_that_was_freed_alone_and_published_again_still_goes_and_comes_with_its_release() {
    let overlay = start();
    overlay.build("one");
    overlay.line("publish one /studio/1").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    for step in [
        "retire /studio/1 --now",
        "retire /studio/1/game --now --free",
        "publish one /studio/1 --revive",
    ] {
        overlay.line(step).succeeds();
    }
    let all = overlay.names("--all");
    overlay.line("retire /studio/1/game").fails_with(1);
    overlay.line("retire /studio/1").succeeds();
    assert_eq!(overlay.names("--all"), [""; 0]);
    overlay.line("retire /studio/1 --undo").succeeds();
    assert_eq!(overlay.names("--all"), all);
    overlay.line("retire /studio/1 --now").succeeds();
    assert_eq!([overlay.names("--all"), overlay.names("--all --held")].concat(), [""; 0]);
}

/// A file of the build `one` whose path ends as a delta's does, as in a copy of another release.
const LIKE_A_DELTA: &str = "data/.ridgeline/delta-1";

fn start_with_a_file_like_a_delta() -> (Overlay, String) {
    let overlay = start();
    overlay.build("one");
    std::fs::create_dir(overlay.path("one/data/.ridgeline")).unwrap();
    std::fs::write(overlay.path("one").join(LIKE_A_DELTA), "the studio's own").unwrap();
    (overlay, format!("/studio/1/{LIKE_A_DELTA}"))
}

/// In the release `/studio/1`, a thief has bound that file to trees which the record does not have.
fn start_with_that_file_offline() -> (Overlay, String) {
    let (overlay, file) = start_with_a_file_like_a_delta();
    overlay.line("publish one /studio/1").succeeds();
    let second = overlay.add_key("");
    overlay.export("thief");
    overlay.revoke_key();
    overlay.on("thief", &format!("publish one/{LIKE_A_DELTA} {file}")).succeeds();
    overlay.line(&format!("key revoke {second}")).succeeds();
    overlay.add_key("");
    (overlay, file)
}

#[test]
fn a_release_does_not_come_back_without_a_file_that_is_named_like_a_delta() {
    let (overlay, file) = start_with_that_file_offline();
    overlay.line("retire /studio/1 --recursive").succeeds();
    assert!(overlay.line("retire /studio/1 --undo").fails_with(4).contains(&file));
    assert_eq!(overlay.names("--all"), [""; 0]);
}

#[test]
fn a_release_is_not_signed_again_without_a_file_that_is_named_like_a_delta() {
    let (overlay, file) = start_with_that_file_offline();
    assert_eq!(overlay.line("key resign").succeeds()["skipped"], json!([file, "/studio/1"]));
}

#[test]
fn an_undo_names_a_file_like_a_delta_that_it_leaves_retired() {
    let (overlay, file) = start_with_a_file_like_a_delta();
    overlay.export("builder");
    overlay.on("builder", &format!("publish one/{LIKE_A_DELTA} {file}")).succeeds();
    overlay.line(&format!("retire {file}")).succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    assert!(overlay.line("retire /studio/1 --recursive --undo").fails_with(4).contains(&file));
}

#[test]
fn an_undo_signs_no_release_whose_file_stays_offline() {
    let (overlay, file) = start_with_that_file_offline();
    assert!(overlay.line("retire /studio/1 --undo").fails_with(4).contains(&file));
    assert_eq!(overlay.line("ls /studio/1").succeeds()["names"][0]["revoked"], true);
}

#[test]
fn a_delta_that_is_left_under_a_revoked_key_can_be_retired_from_a_live_release() {
    let overlay = start_with_a_delta_by_a_builder();
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line("publish one /studio/2").succeeds();
    let is_left = |name: &String| name.starts_with("/studio/2/.ridgeline/delta-");
    let delta = overlay.names("--all").into_iter().find(is_left).unwrap();
    overlay.line(&format!("retire {delta}")).succeeds();
    assert_whole(&overlay, "/studio/2");
}

#[test]
fn an_undo_of_a_live_release_takes_no_retired_neighbour_for_a_file() {
    let mut overlay = start();
    overlay.build("one");
    overlay.publish("/studio/1/leak", b"leak");
    overlay.line("retire /studio/1/leak").succeeds();
    overlay.line("publish one /studio/1").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    // So the manifest cannot be read.
    ["origin-0", "origin-1", "origin-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    let names = overlay.line("retire /studio/1 --undo --dry-run").succeeds()["names"].take();
    assert_eq!(names, overlay.names("--all").len());
}

#[test]
fn a_name_that_cannot_be_signed_here_keeps_no_other_retired() {
    let overlay = start();
    overlay.publish("/studio/clips/offline", b"offline");
    overlay.revoke_key();
    overlay.add_key("");
    overlay.publish("/studio/clips/held", b"held");
    overlay.line("retire /studio/clips/held").succeeds();
    std::fs::remove_dir_all(overlay.path("cluster/keys")).unwrap();
    let left = overlay.line("retire /studio/clips --recursive --undo").fails_with(4);
    assert!(left.contains("/studio/clips/offline"), "{left}");
    assert_eq!(overlay.names("--held"), [""; 0]);
}

#[test]
fn an_undo_of_a_deleted_release_fails_and_brings_back_no_neighbour() {
    let mut overlay = start();
    overlay.build("one");
    overlay.publish("/studio/1/notes", b"notes");
    overlay.line("publish one /studio/1").succeeds();
    for step in ["retire /studio/1", "retire /studio/1/notes", "retire /studio/1 --now"] {
        overlay.line(step).succeeds();
    }
    // An origin can give the manifest for as long as it has that tree.
    ["origin-0", "origin-1", "origin-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.line("retire /studio/1 --undo").fails_with(3);
    assert!(overlay.names("--all").is_empty());
}

#[test]
fn ls_counts_only_the_files_that_a_release_lists() {
    let overlay = start();
    overlay.build("one");
    overlay.publish("/studio/1/notes", b"notes");
    overlay.line("publish one /studio/1").succeeds();
    let listed = overlay.line("ls").succeeds();
    assert_eq!(listed["names"][0]["name"], "/studio/1");
    assert_eq!(listed["names"][0]["files"], 2);
    overlay.publish("/studio/1/later", b"later");
    assert_eq!(overlay.line("ls").succeeds()["names"][0]["files"], 2);
    assert_eq!(overlay.names(""), ["/studio/1", "/studio/1/later", "/studio/1/notes"]);
}
