//! Nothing is deleted, or signed again, on a guess.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use ridgeline_proof::Kind;
use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;
use ridgeline_registry_client::limits::NAMES_MAX;
use serde_json::{Value, json};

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
    undo(&format!("{since} --trust-older")).succeeds();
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
    let outcome = overlay.line(&format!("key undo {} --since {late}", overlay.key));
    assert_eq!(overlay.get("/studio/2/game", &[]), Err(4));
    outcome
}

#[test]
fn a_start_after_which_only_other_keys_acted_is_refused() {
    assert!(undo_too_late("server").fails_with(1).contains("later than all"));
}

#[test]
fn a_late_start_after_which_the_stolen_key_acted_is_refused() {
    assert!(undo_too_late("thief").fails_with(1).contains("/studio/2/game (entry"));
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
        overlay.line("retire /studio/replays --now").succeeds();
        let left = [overlay.names("--all"), overlay.names("--all --held")].concat();
        assert_eq!(left.len(), NAMES_MAX);
    }
}

#[test]
fn a_large_file_of_a_revoked_release_goes_with_it_only_if_its_publish_bound_it() {
    let overlay = start();
    overlay.build("evil");
    overlay.export("thief");
    fs::write(overlay.path("evil/a"), vec![7; 5 << 20]).unwrap();
    // The catalogue looks the same for both releases.
    overlay.on("thief", "publish evil /studio/1").succeeds();
    overlay.line("publish evil/a /studio/2/a").succeeds();
    overlay.on("thief", "publish evil /studio/2").succeeds();
    overlay.revoke_key();
    overlay.line("retire /studio/1 --now").succeeds();
    assert!(overlay.line("retire /studio/2 --now").fails_with(1).contains("/studio/2/a"));
    assert_eq!(overlay.names("--all"), ["/studio/2/a"]);
}

#[test]
fn a_release_with_no_statement_whose_manifest_no_origin_gives_loses_no_name_on_a_guess() {
    let mut overlay = start();
    overlay.publish("/studio/1/notes", b"notes");
    let manifest = Item::bytes(name("/studio/1"), "manifest").of_kind(Kind::Release);
    block_on(async { overlay.studio().await.publish(vec![manifest]).await.unwrap() });
    ["origin-0", "origin-1", "origin-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    for words in ["retire /studio/1", "retire /studio/1 --now"] {
        assert!(overlay.line(words).fails_with(1).contains("/studio/1/notes"));
        assert_eq!(overlay.names("--all"), ["/studio/1/notes"]);
    }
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
    assert_eq!(overlay.line("retire /studio/replays --now --free").succeeds()["other_names"], 1);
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
    let undo = format!("key undo {} --since {since} --discard-under /studio --now", overlay.key);
    assert!(overlay.line(&undo).fails_with(1).contains("/studio/replays/a (entry "));
    assert_eq!(overlay.get("/studio/replays/a", &[]), Err(4));
    overlay.line(&format!("{undo} --trust-older")).succeeds();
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
        fs::write(overlay.path("x"), "x").unwrap();
        overlay.line(&format!("publish x {folder}/a --revive")).succeeds();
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
fn ages_go_by_no_date_of_the_registrys_or_of_this_machines() {
    use ridgeline_overlay::local::Tweak;

    let folders = fs::read_dir("/usr/lib").unwrap().map(|it| it.unwrap().path());
    let mut libraries = folders.map(|it| it.join("faketime/libfaketimeMT.so.1"));
    let library = libraries.find(|it| it.exists()).expect("libfaketime is installed");
    let faked = |offset| {
        [
            ("LD_PRELOAD", library.to_str().unwrap()),
            ("FAKETIME", offset),
            ("DONT_FAKE_MONOTONIC", "1"),
        ]
    };
    let mut overlay = start();
    for (offset, name) in [("-400d", "behind"), ("+400d", "ahead"), ("+0d", "right")] {
        for (variable, value) in faked(offset) {
            overlay.tweak(&Tweak::env("registry", variable, value)).unwrap();
        }
        overlay.revive("registry-0");
        overlay.publish(&format!("/studio/replays/{name}"), name.as_bytes());
    }
    let retire = |age, offset| {
        let mut command = overlay.command();
        command.envs(faked(offset));
        command.args(["retire", "/studio/replays", "--recursive", "--now", "--older-than", age]);
        Outcome::of(&mut command).succeeds()["names"].take()
    };
    assert_eq!([retire("30d", "+0d"), retire("30d", "+31d")], [0, 0]);
    crate::common::eventually("all three are due", || {
        retire("1s", "+0d");
        overlay.names("--all").is_empty()
    });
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
    overlay.line(&format!("key undo {} --since {since} --trust-older", overlay.key)).succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "good");
}

#[test]
fn an_expiry_that_the_thief_removed_comes_back() {
    let overlay = start();
    overlay.export("thief");
    overlay.on("thief", "expire /studio/replays --after 30d").succeeds();
    overlay.line("expire /studio/clips --after 7d").succeeds();
    let since = next_second();
    for change in ["replays --never", "clips --after 1h", "game --after 1h"] {
        overlay.on("thief", &format!("expire /studio/{change}")).succeeds();
    }
    overlay.revoke_key();
    overlay.add_key("");
    let running = || {
        let listed = overlay.line("expire /studio").succeeds()["expiries"].take();
        let row = |row: &Value| json!([row["folder"], row["seconds"], row["stopped"]]);
        Vec::from_iter(listed.as_array().unwrap().iter().map(row))
    };
    let clips = json!(["/studio/clips", 7 * 86_400, false]);
    // The stolen key set that one, so it may be the thief's too.
    let undo = format!("key undo {} --since {since}", overlay.key);
    assert!(overlay.line(&undo).fails_with(1).contains("/studio/replays: 30d"));
    assert_eq!(running(), std::slice::from_ref(&clips));
    overlay.line(&format!("{undo} --trust-older")).succeeds();
    assert_eq!(running(), [clips, json!(["/studio/replays", 30 * 86_400, false])]);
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
