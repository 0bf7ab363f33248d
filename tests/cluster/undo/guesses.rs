//! Nothing is deleted, or signed again, on a guess.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;
use ridgeline_registry_client::limits::NAMES_MAX;

use super::interruptions::block_on;
use super::start;
use super::theft::next_second;
use crate::common::Outcome;

#[test]
fn a_start_that_is_later_than_all_that_happened_is_refused() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    overlay.export("thief");
    overlay.on("thief", "publish good /studio/1 --channel /studio/stable").succeeds();
    let since = next_second();
    overlay.on("thief", "publish evil /studio/2 --channel /studio/stable").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    let undo = |since: &str| overlay.line(&format!("key undo {} --since {since}", overlay.key));
    let east = humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_hours(1));
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let mut refused = String::new();
    for late in [east.to_string(), unix_time.to_string(), next_second()] {
        refused = undo(&late).fails_with(1);
        assert!(refused.contains("later than all"), "{refused}");
    }
    let offered = refused.trim_end().rsplit(' ').next().unwrap();
    undo(&format!("{offered} --dry-run")).succeeds();
    undo(&since).succeeds();
    assert_eq!(overlay.get("/studio/2/game", &[]), Err(4));
    assert_eq!(overlay.installed("/studio/stable"), "good");
}

/// Undoes a theft from a moment too late, after which `server` has published a replay.
fn undo_too_late(server: &str) -> Outcome {
    let overlay = start();
    overlay.build("evil");
    overlay.export("thief");
    let key = overlay.add_key("--folder /studio/replays");
    overlay.line(&format!("overlay export publisher studio server --key {key}")).succeeds();
    overlay.on("thief", "publish evil /studio/2 --channel /studio/stable").succeeds();
    let late = next_second();
    overlay.on(server, "publish evil/game /studio/replays/a").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line(&format!("key undo {} --since {late}", overlay.key))
}

#[test]
fn a_start_after_which_only_other_keys_acted_is_refused() {
    assert!(undo_too_late("server").fails_with(1).contains("later than all"));
}

#[test]
#[should_panic(expected = "known issue: a late start passes if the stolen key was used after it")]
fn a_late_start_after_which_the_stolen_key_acted_is_refused() {
    let code = undo_too_late("thief").code;
    assert_ne!(code, 0, "known issue: a late start passes if the stolen key was used after it");
}

#[test]
fn names_that_look_like_a_releases_first_commit_are_not_deleted_with_it() {
    for is_stolen in [false, true] {
        let overlay = start();
        overlay.build("evil");
        // They fill a commit and their trees, and sort before the release's files.
        let replay = |at| Item::bytes(name(&format!("/studio/replays/{at:05}")), "ours");
        let replays = (0..NAMES_MAX).map(replay).collect();
        block_on(async { overlay.studio().await.publish(replays).await.unwrap() });
        overlay.line("publish evil /studio/replays").succeeds();
        if is_stolen {
            overlay.revoke_key();
        } else {
            overlay.line("retire /studio/replays").succeeds();
            overlay.line("retire /studio/replays/00000").succeeds();
        }
        let deleted = overlay.line("retire /studio/replays --now");
        let left = [overlay.names("--all"), overlay.names("--all --held")].concat();
        assert_eq!(left.len(), NAMES_MAX);
        assert_eq!(deleted.code, i32::from(is_stolen));
    }
}

#[test]
fn a_held_release_whose_manifest_no_origin_gives_loses_no_file_on_a_guess() {
    let mut overlay = start();
    overlay.build("one");
    overlay.export("builder");
    overlay.line("publish one /studio/1").succeeds();
    overlay.line("retire /studio/1").succeeds();
    overlay.line("retire /studio/1/game --undo").succeeds();
    assert_eq!(overlay.on("builder", "retire /studio/1").succeeds()["names"], 1);
    ["origin-0", "origin-1", "origin-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    assert!(overlay.line("retire /studio/1 --now").fails_with(1).contains("/studio/1/game"));
    overlay.line("retire /studio/1 --now --recursive").succeeds();
    assert_eq!(overlay.names("--all --held"), [""; 0]);
}

#[test]
fn freeing_a_thiefs_release_leaves_the_older_names_under_it() {
    let overlay = start();
    overlay.build("evil");
    overlay.export("thief");
    overlay.publish("/studio/replays/a", b"ours");
    overlay.on("thief", "publish evil /studio/replays").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line("retire /studio/replays").succeeds();
    assert_eq!(overlay.names("--all"), ["/studio/replays/a"]);
    let left = overlay.line("retire /studio/replays --now --free").fails_with(1);
    assert!(left.contains("/studio/replays/a"), "{left}");
    overlay.line("key resign").succeeds();
    assert_eq!(overlay.get("/studio/replays/a", &[]).unwrap(), b"ours");
    overlay.publish("/studio/replays/game", b"the thief's names are free");
}

#[test]
fn an_older_name_that_a_thiefs_manifest_lists_is_not_deleted_with_it() {
    let overlay = start();
    overlay.build("evil");
    overlay.publish("/studio/replays/a", b"ours");
    fs::write(overlay.path("evil/a"), "ours").unwrap();
    overlay.line("publish evil /studio/replays").succeeds();
    overlay.revoke_key();
    assert!(overlay.line("retire /studio/replays --now").fails_with(1).contains("replays/a"));
    assert_eq!(overlay.names("--all"), ["/studio/replays/a"]);
}

#[test]
fn discarding_a_thiefs_first_release_leaves_the_older_names_under_it() {
    let overlay = start();
    overlay.build("evil");
    fs::write(overlay.path("replay"), "ours").unwrap();
    ["server", "thief"].into_iter().for_each(|machine| overlay.export(machine));
    overlay.on("server", "publish replay /studio/replays/a").succeeds();
    overlay.on("thief", "publish evil /studio/replays --channel /studio/stable").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    let since = overlay.line("channel log /studio/stable").succeeds()["moves"][0]["entry"].take();
    let undo =
        |since| overlay.line(&format!("key undo {} --since {since} --discard --now", overlay.key));
    let unsure = undo(since.as_u64().unwrap()).fails_with(1);
    assert_eq!(overlay.get("/studio/replays/a", &[]), Err(4));
    let (_, entry) = unsure.split_once("/studio/replays/a (entry ").unwrap();
    undo(entry.split(')').next().unwrap().parse::<u64>().unwrap() + 1).succeeds();
    assert_eq!(overlay.names("--all"), ["/studio/replays/a"]);
    assert_eq!(overlay.get("/studio/replays/a", &[]).unwrap(), b"ours");
}

#[test]
fn deleting_a_held_release_leaves_the_holds_of_its_neighbours() {
    let overlay = start();
    overlay.build("one");
    overlay.publish("/studio/1/before", b"before");
    overlay.line("publish one /studio/1").succeeds();
    overlay.publish("/studio/1/later", b"later");
    for name in ["/studio/1", "/studio/1/before", "/studio/1/later"] {
        overlay.line(&format!("retire {name}")).succeeds();
    }
    assert_eq!(overlay.line("retire /studio/1 --now").succeeds()["other_names"], 2);
    overlay.line("retire /studio/1 --recursive --undo").succeeds();
    assert_eq!(overlay.names("--all"), ["/studio/1/before", "/studio/1/later"]);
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
    let mut overlay = start();
    overlay.build("one");
    // So it shares no tree with the release.
    overlay.line("publish one/game /studio/1/game").succeeds();
    overlay.line("publish one /studio/1").succeeds();
    overlay.line("retire /studio/1").succeeds();
    ["origin-0", "origin-1", "origin-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    let done = overlay.command().args(["retire", "/studio/1/game", "--now"]).output().unwrap();
    let (said, block) = (String::from_utf8_lossy(&done.stdout), "/studio/1/.ridgeline/block-0");
    assert!(overlay.names("--all --held").iter().any(|it| it == block));
    assert!(said.starts_with("withdrew") && said.contains(block), "{done:?}");
}

#[test]
fn a_file_is_not_called_deleted_while_a_block_that_must_stay_has_it() {
    let (overlay, block) = (start(), "/studio/a/1/.ridgeline/block-0");
    ["one", "outer"].into_iter().for_each(|build| overlay.build(build));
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
fn a_name_that_is_published_again_or_brought_back_is_young_again() {
    let overlay = start();
    ["a", "b", "c"].iter().for_each(|it| overlay.publish(&format!("/studio/replays/{it}"), b"x"));
    overlay.line("retire /studio/replays/a --now").succeeds();
    overlay.line("retire /studio/replays/b").succeeds();
    std::thread::sleep(Duration::from_secs(4));
    let began = Instant::now();
    overlay.publish("/studio/replays/a", b"x");
    overlay.line("retire /studio/replays/b --undo").succeeds();
    overlay.line("retire /studio/replays --recursive --older-than 3s --now").succeeds();
    // On a busy machine they may have aged by now.
    if began.elapsed() < Duration::from_secs(3) {
        assert_eq!(overlay.names("--all"), ["/studio/replays/a", "/studio/replays/b"]);
    }
}

#[cfg(feature = "program-tests")]
#[test]
fn ages_go_by_the_registrys_clock_if_this_machines_is_ahead() {
    let overlay = start();
    overlay.publish("/studio/replays/a", b"a");
    let folders = fs::read_dir("/usr/lib").unwrap().map(|it| it.unwrap().path());
    let mut libraries = folders.map(|it| it.join("faketime/libfaketimeMT.so.1"));
    let library = libraries.find(|it| it.exists()).expect("libfaketime is installed");
    let retire = |age| {
        let mut command = overlay.command();
        command.env("LD_PRELOAD", &library).env("FAKETIME", "+31d").env("DONT_FAKE_MONOTONIC", "1");
        command.args(["retire", "/studio/replays", "--recursive", "--now", "--older-than", age]);
        Outcome::of(&mut command).succeeds()["names"].take()
    };
    assert_eq!(retire("30d"), 0);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(retire("1s"), 1);
}

#[test]
fn an_older_file_that_the_thief_bound_to_other_trees_comes_back() {
    let overlay = start();
    overlay.build("good");
    overlay.line("publish good /studio/1 --channel /studio/stable").succeeds();
    let second = overlay.add_key("");
    overlay.export("thief");
    let since = next_second();
    overlay.on("thief", "publish good/game /studio/junk").succeeds();
    overlay.revoke_key();
    overlay.on("thief", "publish good/game /studio/1/game").succeeds();
    overlay.line(&format!("key revoke {second}")).succeeds();
    overlay.add_key("");
    overlay.line(&format!("key undo {} {second} --since {since}", overlay.key)).succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "good");
}

#[test]
fn a_release_that_expired_after_the_thief_moved_its_channel_comes_back() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    ["builder", "thief"].into_iter().for_each(|machine| overlay.export(machine));
    overlay.on("builder", "publish good /studio/game/1 --channel /studio/stable").succeeds();
    overlay.line("expire /studio/game --after 1s").succeeds();
    let since = next_second();
    overlay.on("thief", "publish evil /studio/evil --channel /studio/stable").succeeds();
    crate::common::eventually("it expires", || overlay.names("--held") == ["/studio/game/1"]);
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line("expire /studio/game --never").succeeds();
    let undo = ["key", "undo", &overlay.key.to_string(), "--since", &since];
    let done = overlay.command().args(undo).output().unwrap();
    assert!(done.status.success(), "{done:?}");
    assert_eq!(overlay.installed("/studio/stable"), "good");
    assert!(String::from_utf8_lossy(&done.stdout).contains("Expiries keep no log"));
}
