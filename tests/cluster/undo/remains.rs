//! `retire --now` says what it has left, also when it is run again.

use std::fs;
use std::time::{Duration, Instant};

use ridgeline_proof::Kind;
use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;
use serde_json::json;

use super::interruptions::block_on;
use super::start;
use crate::common::{Overlay, eventually};

const ORIGINS: [&str; 3] = ["origin-0", "origin-1", "origin-2"];

/// Writes the build `one` with a `game` that is too long to be packed into any shared tree.
fn build_with_a_long_game(overlay: &Overlay) {
    overlay.build("one");
    fs::write(overlay.path("one/game"), "one".repeat(2 << 20)).unwrap();
}

/// It is `/studio/1`, and its file `game` shares no tree with the rest.
fn start_with_a_held_release() -> Overlay {
    let overlay = start();
    build_with_a_long_game(&overlay);
    for step in ["publish one/game /studio/1/game", "publish one /studio/1", "retire /studio/1"] {
        overlay.line(step).succeeds();
    }
    overlay
}

#[test]
fn deleting_a_file_says_which_names_keep_its_bytes() {
    let overlay = start();
    overlay.build("one");
    for step in ["publish one /studio/1", "retire /studio/1", "retire /studio/1/game --undo"] {
        overlay.line(step).succeeds();
    }
    let kept_by = |words| overlay.line(words).succeeds()["bytes_kept_by"].take().to_string();
    assert!(kept_by("retire /studio/1/data/level --now").contains("\"/studio/1/game\""));
    assert_eq!(kept_by("retire /studio/1 --recursive --now"), "[]");
}

#[test]
fn a_file_is_not_called_deleted_while_the_blocks_of_an_unread_release_may_have_it() {
    let mut overlay = start_with_a_held_release();
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    let done = overlay.command().args(["retire", "/studio/1/game", "--now"]).output().unwrap();
    let (said, block) = (String::from_utf8_lossy(&done.stdout), "/studio/1/.ridgeline/block-0");
    assert!(overlay.names("--all --held").iter().any(|it| it == block));
    assert!(said.starts_with("withdrew") && said.contains(block), "{done:?}");
}

#[test]
fn a_file_is_not_called_deleted_while_a_block_that_must_stay_has_it() {
    let (overlay, block) = (start(), "/studio/a/1/.ridgeline/block-0");
    build_with_a_long_game(&overlay);
    overlay.build("outer");
    overlay.line("publish one/game /studio/a/1/game").succeeds();
    overlay.line("publish one /studio/a/1").succeeds();
    overlay.line("retire /studio/a/1").succeeds();
    overlay.line(&format!("retire {block} --undo")).succeeds();
    overlay.line("publish outer /studio/a").succeeds();
    let done = overlay.line("retire /studio/a/1/game --now").succeeds();
    assert!(overlay.names("--all").iter().any(|it| it == block));
    assert_eq!(done["bytes_kept_by"][0], block);
}

#[test]
fn a_rerun_lists_the_names_that_still_keep_the_bytes() {
    let overlay = start();
    overlay.build("one");
    let names = ["/studio/1/game", "/studio/a/x", "/studio/b", "/studio/kept"];
    let items = Vec::from(names.map(|it| Item::bytes(name(it), "one")));
    block_on(async { overlay.studio().await.publish(items).await.unwrap() });
    overlay.line("publish one /studio/1").succeeds();
    let deletions = ["/studio/1", "/studio/a --recursive", "/studio/b"];
    let delete = |what| overlay.line(&format!("retire {what} --now")).succeeds();
    deletions.iter().for_each(|what| _ = delete(what));
    for what in &deletions {
        assert_eq!(delete(what)["bytes_kept_by"], json!(["/studio/kept"]), "{what}");
    }
    delete(&"/studio/kept");
    deletions.iter().for_each(|what| assert_eq!(delete(what)["bytes_kept_by"], json!([])));
}

#[test]
fn a_rerun_deletes_the_copies_that_the_first_run_could_not_find() {
    let mut overlay = start_with_a_held_release();
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    let first = overlay.line("retire /studio/1/game --now").succeeds();
    assert_eq!(first["bytes_may_be_on"], json!(ORIGINS));
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    let second = overlay.line("retire /studio/1/game --now").succeeds();
    assert_eq!(overlay.names("--all --held"), ["/studio/1", "/studio/1/data/level"]);
    // They shared a tree with the block.
    assert_eq!(second["bytes_kept_by"], json!(["/studio/1", "/studio/1/data/level"]));
    let third = overlay.line("retire /studio/1/game --now").succeeds();
    assert_eq!(third["bytes_kept_by"], second["bytes_kept_by"]);
}

#[test]
fn a_file_is_not_called_deleted_while_the_tree_that_it_had_first_is_kept() {
    let overlay = start();
    let item = |it| Item::bytes(name(it), "same");
    let items = vec![item("/studio/kept"), item("/studio/leak")];
    block_on(async { overlay.studio().await.publish(items).await.unwrap() });
    overlay.revoke_key();
    overlay.add_key("");
    overlay.publish("/studio/leak", b"same");
    let done = overlay.line("retire /studio/leak --now").succeeds();
    assert_eq!(done["bytes_kept_by"], json!(["/studio/kept"]));
}

#[test]
fn deleting_a_release_leaves_no_file_of_it_served_in_silence() {
    let overlay = start();
    overlay.build("one");
    overlay.build("inner");
    fs::remove_file(overlay.path("inner/data/level")).unwrap();
    for (outer, is_held) in [("/studio/1", false), ("/studio/2", true)] {
        let level = format!("{outer}/data/level");
        overlay.line(&format!("publish one {outer}")).succeeds();
        overlay.line(&format!("publish inner {outer}/data")).succeeds();
        if is_held {
            assert_eq!(overlay.line(&format!("retire {outer}")).succeeds()["shared_names"], 1);
        }
        let before = overlay.names("--all");
        let refused = overlay.line(&format!("retire {outer} --now")).fails_with(1);
        assert!(refused.contains(&level) && overlay.names("--all") == before, "{refused}");

        overlay.line(&format!("retire {outer}/data")).succeeds();
        overlay.line(&format!("retire {outer} --now")).succeeds();
        assert_eq!(overlay.get(&level, &[]), Err(3));
        overlay.line(&format!("retire {outer}/data --undo")).succeeds();
    }
}

#[test]
fn deleting_a_release_takes_no_file_from_a_held_one_inside_it() {
    let overlay = start();
    overlay.build("one");
    for (outer, is_held) in [("/studio/1", false), ("/studio/2", true)] {
        overlay.line(&format!("publish one {outer}")).succeeds();
        overlay.line(&format!("publish one/data {outer}/data")).succeeds();
        overlay.line(&format!("retire {outer}/data")).succeeds();
        if is_held {
            overlay.line(&format!("retire {outer}")).succeeds();
        }
        let refused = overlay.line(&format!("retire {outer} --now")).fails_with(1);
        assert!(refused.contains(&format!("{outer}/data/level")), "{refused}");
        overlay.line(&format!("retire {outer}/data --undo")).succeeds();
        overlay.line(&format!("retire {outer} --now --recursive")).succeeds();
    }
}

#[test]
fn a_thiefs_release_over_the_owners_is_deleted_with_no_doubt_about_their_files() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    overlay.line("publish good /studio/game/1").succeeds();
    let ours = overlay.names("--all");
    overlay.line("publish evil /studio/game").succeeds();
    overlay.revoke_key();
    overlay.line("retire /studio/game --now").succeeds();
    assert_eq!(overlay.names("--all"), ours);
}

#[test]
fn deleting_by_age_takes_no_old_file_from_a_young_release_that_is_held() {
    let overlay = start();
    overlay.build("one");
    let deleted_by = |seconds: u64| {
        let (release, age) = (format!("/studio/{seconds}/1"), Duration::from_secs(seconds));
        overlay.line(&format!("publish one/game {release}/game")).succeeds();
        overlay.publish(&format!("{release}/notes"), b"old");
        std::thread::sleep(age + Duration::from_secs(1));
        let began = Instant::now();
        overlay.line(&format!("publish one {release}")).succeeds();
        overlay.line(&format!("retire {release}")).succeeds();
        let by_age = |name: &str| {
            let words = format!("retire {name} --recursive --older-than {seconds}s --now");
            overlay.line(&words).succeeds()["names"].take()
        };
        let names = [by_age(&format!("{release}/game")), by_age(&format!("/studio/{seconds}"))];
        (began.elapsed() < age).then_some((names, release))
    };
    let (names, release) =
        [3, 15, 75].into_iter().find_map(deleted_by).expect("it takes under 75 s");
    assert_eq!(names, [0, 1]);
    overlay.line(&format!("retire {release} --undo")).succeeds();
}

#[test]
fn deleting_by_age_takes_a_folder_of_an_old_release_that_is_held() {
    let overlay = start_with_a_held_release();
    let by_age =
        |age| overlay.line(&format!("retire /studio/1/data --recursive --older-than {age} --now"));
    assert_eq!(by_age("1h").succeeds()["names"], 0);
    std::thread::sleep(Duration::from_secs(3));
    by_age("1s").succeeds();
    assert_eq!(overlay.names("--all --held"), ["/studio/1", "/studio/1/game"]);
}

#[test]
fn a_file_is_not_called_deleted_while_its_release_has_packed_it_once_more() {
    let overlay = start();
    let kept_by = |release: &str, is_listed: bool| {
        let leak = format!("{release}/leak");
        overlay.publish(&leak, b"leak");
        // It has no block, which would have it listed for another reason.
        let mut items = Vec::from_iter(is_listed.then(|| Item::bytes(name(&leak), "leak")));
        items.push(Item::bytes(name(release), "manifest").of_kind(Kind::Release));
        block_on(async { overlay.studio().await.publish(items).await.unwrap() });
        overlay.line(&format!("retire {release} --recursive")).succeeds();
        overlay.line(&format!("retire {leak} --now")).succeeds()["bytes_kept_by"].take()
    };
    assert_eq!(kept_by("/studio/1", true), json!(["/studio/1"]));
    assert_eq!(kept_by("/studio/2", false), json!([]));
}

#[test]
fn the_origins_of_a_publishers_earlier_group_are_asked_too() {
    let mut overlay = start();
    overlay.add_node("origin-b", "--role origin --region region-0 --group second");
    overlay.publish("/studio/leak", b"leak");
    overlay.kill("origin-2").unwrap();
    let may_be_on =
        || overlay.line("retire /studio/leak --now").succeeds()["bytes_may_be_on"].take();
    assert_eq!(may_be_on(), json!(["origin-2"]));
    overlay.line("publisher set studio --group second").succeeds();
    assert_eq!(may_be_on(), json!(["origin-2"]));
}

#[test]
fn a_held_release_that_is_published_again_leaves_no_unfinished_upload() {
    let overlay = start();
    overlay.build("one");
    for step in ["publish one /studio/1", "publish one /studio/2 --delta-from /studio/1"] {
        overlay.line(step).succeeds();
    }
    overlay.line("retire /studio/2").succeeds();
    overlay.line("publish one /studio/2").succeeds();
    std::thread::sleep(Duration::from_secs(5));
    assert_eq!(overlay.account()["unfinished_bytes"], 0, "a tree that no name has");
    overlay.line("get /studio/2 -o install").succeeds();
}

#[test]
fn abort_uploads_reaches_a_publishers_earlier_group() {
    let mut overlay = start();
    overlay.add_node("origin-b", "--role origin --region region-0 --group second");
    ["origin-1", "origin-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    let bytes = |overlay: &Overlay| overlay.metrics("origin-0").unwrap().sum("origin_bytes");
    fs::write(overlay.path("leak"), b"leak").unwrap();
    eventually("one origin has the upload", || {
        overlay.line("publish leak /studio/leak --timeout 2").fails_with(5);
        bytes(&overlay) > 0.0
    });
    ["origin-1", "origin-2"].iter().for_each(|id| overlay.revive(id));
    overlay.line("publisher set studio --group second").succeeds();
    let freed = overlay.line("publisher abort-uploads studio").succeeds();
    assert_ne!(freed["freed_bytes"], 0);
    std::thread::sleep(Duration::from_secs(5));
    assert!(bytes(&overlay) == 0.0, "the earlier group keeps the upload: {freed}");
}
