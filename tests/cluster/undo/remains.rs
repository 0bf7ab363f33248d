//! `retire --now` says what it has left, also when it is run again.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;
use ridgeline_release::delta_name;
use serde_json::json;

use super::interruptions::block_on;
use super::start;
use crate::common::{Overlay, eventually, noise};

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

/// Every file of an origin's that has these bytes.
pub fn origin_files_with(overlay: &Overlay, bytes: &[u8]) -> Vec<PathBuf> {
    let folders = ORIGINS.map(|id| overlay.node(id).unwrap().data_dir.clone());
    let files = folders.into_iter().flat_map(walkdir::WalkDir::new).flatten();
    let has_them = |path: &PathBuf| {
        fs::read(path).is_ok_and(|stored| stored.windows(bytes.len()).any(|part| part == bytes))
    };
    files.map(walkdir::DirEntry::into_path).filter(has_them).collect()
}

/// Deletes something, and requires that nothing is said to be left of it.
fn delete(overlay: &Overlay, what: &str) {
    let done = overlay.line(&format!("retire {what} --now")).succeeds();
    assert_eq!([&done["bytes_kept_by"], &done["bytes_may_be_on"]], [&json!([]); 2], "{what}");
}

#[test]
fn a_deleted_file_leaves_the_origins_and_takes_no_byte_of_the_names_in_its_tree() {
    let overlay = start();
    overlay.build("one");
    let token = noise(1, 64);
    fs::write(overlay.path("one/token"), &token).unwrap();
    // The release's publish packs it once more.
    overlay.line("publish one/token /studio/1/token").succeeds();
    for step in ["publish one /studio/1", "retire /studio/1", "retire /studio/1/game --undo"] {
        overlay.line(step).succeeds();
    }
    assert!(!origin_files_with(&overlay, &token).is_empty());
    delete(&overlay, "/studio/1/token");
    assert_eq!(origin_files_with(&overlay, &token), [""; 0].map(PathBuf::from));
    assert_eq!(overlay.get("/studio/1/game", &[]).unwrap(), b"one");
}

#[test]
fn deleting_a_release_deletes_the_deltas_from_it_and_players_do_without() {
    let overlay = start();
    for number in 1..=3 {
        let build = format!("v{number}");
        overlay.build(&build);
        let mut pack = noise(number, 100_000);
        // Only the same length makes a patch worth while.
        pack.splice(100.., noise(0, 99_900));
        fs::write(overlay.path(&build).join("pack"), pack).unwrap();
        overlay
            .line(&format!("publish {build} /studio/{number} --channel /studio/stable"))
            .succeeds();
        if number == 2 {
            assert_eq!(overlay.installed("/studio/stable"), "v2");
        }
    }
    // A rollback's delta leads away from the release too.
    overlay.line("channel set /studio/old /studio/1 --delta-from /studio/2").succeeds();
    let from_2 =
        ["/studio/1", "/studio/3"].map(|to| delta_name(&name(to), Some(&name("/studio/2"))));
    let from_2 = from_2.map(|delta| delta.unwrap().to_string());
    from_2.iter().for_each(|delta| _ = overlay.get(delta, &[]).unwrap());
    delete(&overlay, "/studio/2");
    for delta in &from_2 {
        eventually("no edge serves the delta", || overlay.get(delta, &[]) == Err(3));
    }
    assert_eq!(overlay.names("--all --held"), [""; 0]);
    assert_eq!(overlay.installed("/studio/stable"), "v3");
    assert_eq!(overlay.installed("/studio/old"), "v1");
}

#[test]
fn a_rerun_lists_the_names_that_still_have_the_same_content() {
    let overlay = start();
    overlay.build("one");
    let names = ["/studio/a/x", "/studio/b", "/studio/kept"];
    let items = Vec::from(names.map(|it| Item::bytes(name(it), "one")));
    block_on(async { overlay.studio().await.publish(items).await.unwrap() });
    overlay.line("publish one /studio/1").succeeds();
    let deletions = ["/studio/1", "/studio/a --recursive", "/studio/b"];
    let kept_by =
        |what| overlay.line(&format!("retire {what} --now")).succeeds()["bytes_kept_by"].take();
    deletions.iter().for_each(|what| _ = kept_by(what));
    for what in &deletions {
        assert_eq!(kept_by(what), json!(["/studio/kept"]), "{what}");
    }
    assert_eq!(overlay.get("/studio/kept", &[]).unwrap(), b"one");
    delete(&overlay, "/studio/kept");
    deletions.iter().for_each(|what| delete(&overlay, what));
}

#[test]
fn a_file_is_not_called_deleted_until_every_origin_has_said_so() {
    let mut overlay = start_with_a_held_release();
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    let first = overlay.command().args(["retire", "/studio/1/game", "--now"]).output().unwrap();
    let said = String::from_utf8_lossy(&first.stdout);
    assert!(
        said.starts_with("withdrew") && ORIGINS.iter().all(|id| said.contains(id)),
        "{first:?}"
    );
    assert_eq!(overlay.names("--all --held"), ["/studio/1", "/studio/1/data/level"]);
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    delete(&overlay, "/studio/1/game");
}

#[test]
fn deleting_a_release_leaves_no_file_of_it_served_in_silence() {
    let overlay = start();
    overlay.build("one");
    for (outer, is_held) in [("/studio/1", false), ("/studio/2", true)] {
        let level = format!("{outer}/data/level");
        overlay.line(&format!("publish one {outer}")).succeeds();
        overlay.line(&format!("publish one/data {outer}/data")).succeeds();
        if is_held {
            assert_eq!(overlay.line(&format!("retire {outer}")).succeeds()["shared_names"], 1);
        }
        let before = overlay.names("--all");
        let refused = overlay.line(&format!("retire {outer} --now")).fails_with(1);
        assert!(refused.contains(&level) && overlay.names("--all") == before, "{refused}");
        overlay.line(&format!("retire {outer} --now --recursive")).succeeds();
        assert_eq!(overlay.get(&level, &[]), Err(3));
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
    overlay.line("publish one /studio/2 --revive").succeeds();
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

#[test]
fn deleting_a_release_leaves_a_held_one_inside_that_needs_none_of_its_files() {
    let overlay = start();
    ["one", "inner"].into_iter().for_each(|build| overlay.build(build));
    for step in [
        "publish one /studio/1",
        "publish inner /studio/1/data",
        "retire /studio/1/data",
        "retire /studio/1 --now",
        "retire /studio/1/data --undo",
    ] {
        overlay.line(step).succeeds();
    }
    eventually("its file is gone", || overlay.get("/studio/1/data/level", &[]) == Err(3));
    assert_eq!(overlay.get("/studio/1/data/game", &[]).unwrap(), b"inner");
}
