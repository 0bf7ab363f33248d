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
fn a_large_file_of_a_revoked_release_is_retired_with_it_but_not_deleted_on_its_word() {
    let overlay = start();
    overlay.build("evil");
    overlay.export("thief");
    // The catalogue would look the same if the owner had published it a moment earlier.
    fs::write(overlay.path("evil/a"), vec![7; 5 << 20]).unwrap();
    for publish in ["/studio/1", "/studio/2", "/studio/3 --channel /studio/stable"] {
        overlay.on("thief", &format!("publish evil {publish}")).succeeds();
    }
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line("retire /studio/1").succeeds();
    assert!(overlay.line("retire /studio/2 --now").fails_with(1).contains("/studio/2/a"));
    let live = overlay.names("--all");
    assert!(live[0] == "/studio/2/a" && live[1] == "/studio/3", "{live:?}");
    overlay.line("retire /studio/2 --now --recursive").succeeds();

    let since = overlay.line("channel log /studio/stable").succeeds()["moves"][0]["entry"].take();
    let undo = |rest: String| overlay.line(&format!("key undo {} --since {rest}", overlay.key));
    let planned = undo(format!("{since} --dry-run")).succeeds();
    assert!(planned["unknown"].to_string().contains("/studio/3/a"), "{planned}");
    let unsure = undo(format!("{since} --discard")).fails_with(1);
    let (_, entry) = unsure.split_once("/studio/3/a (entry ").unwrap();
    undo(format!("{} --discard --now", entry.split(')').next().unwrap())).succeeds();
    assert_eq!(overlay.names("--all"), [""; 0]);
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
fn a_name_that_is_published_again_or_brought_back_is_young_again() {
    let overlay = start();
    // On a busy machine they may age before the command looks, which calls for a longer span.
    let left_by = |seconds: u64| {
        let (folder, age) = (format!("/studio/{seconds}"), Duration::from_secs(seconds));
        ["a", "b", "c"].iter().for_each(|it| overlay.publish(&format!("{folder}/{it}"), b"x"));
        overlay.line(&format!("retire {folder}/a --now")).succeeds();
        overlay.line(&format!("retire {folder}/b")).succeeds();
        std::thread::sleep(age + Duration::from_secs(1));
        let began = Instant::now();
        overlay.publish(&format!("{folder}/a"), b"x");
        overlay.line(&format!("retire {folder}/b --undo")).succeeds();
        overlay
            .line(&format!("retire {folder} --recursive --older-than {seconds}s --now"))
            .succeeds();
        (began.elapsed() < age).then(|| (overlay.names(&folder), folder))
    };
    let (left, folder) = [3, 15, 75].into_iter().find_map(left_by).expect("they take under 75 s");
    assert_eq!(left, [format!("{folder}/a"), format!("{folder}/b")]);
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

#[test]
#[should_panic(expected = "known issue: the expiry is not put back")]
fn an_expiry_that_the_thief_removed_comes_back() {
    let overlay = start();
    overlay.export("thief");
    overlay.on("thief", "expire /studio/replays --after 30d").succeeds();
    let since = next_second();
    overlay.on("thief", "expire /studio/replays --never").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line(&format!("key undo {} --since {since}", overlay.key)).succeeds();
    let expiries = overlay.line("expire /studio").succeeds().to_string();
    assert!(expiries.contains("/studio/replays"), "known issue: the expiry is not put back");
}

#[test]
fn a_release_that_the_thiefs_move_exposed_comes_back_also_after_a_rollback() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    overlay.export("thief");
    for (release, channel) in [("old", "old"), ("1", "stable"), ("2", "beta")] {
        overlay
            .line(&format!("publish good /studio/game/{release} --channel /studio/{channel}"))
            .succeeds();
    }
    let since = next_second();
    overlay.on("thief", "publish evil /studio/evil --channel /studio/stable").succeeds();
    overlay.on("thief", "channel set /studio/beta /studio/evil --no-estimate").succeeds();
    // The log cannot tell this from an expiry's.
    overlay.line("retire /studio/game/1").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line("key resign").succeeds();
    for channel in ["stable", "beta"] {
        overlay
            .line(&format!("channel set /studio/{channel} /studio/game/old --no-estimate"))
            .succeeds();
    }
    // This one the owner's own move has let go.
    overlay.line("retire /studio/game/2").succeeds();

    overlay.line(&format!("key undo {} --since {since}", overlay.key)).succeeds();
    assert_eq!(overlay.names("--held"), ["/studio/game/2"]);
    overlay.line("channel set /studio/stable /studio/game/1 --no-estimate").succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "good");
}
