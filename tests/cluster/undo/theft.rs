//! The procedure of docs/runbooks/stolen-key.md.

use std::time::{Duration, SystemTime};

use ridgeline_config::Config;
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::testing::{label, name};
use ridgeline_publisher::{Item, Publisher};
use serde_json::json;

use super::interruptions::block_on;
use super::start;
use crate::common::{Overlay, eventually, noise};

#[test]
fn all_that_a_stolen_key_did_is_undone() {
    let mut overlay = start();
    ["one", "two", "three", "evil"].into_iter().for_each(|build| overlay.build(build));
    for step in [
        "publish one /studio/game/1 --channel /studio/stable",
        "publish two /studio/game/2 --channel /studio/stable",
        "channel set /studio/beta /studio/game/2",
        "publish one/game /studio/withdrawn",
        "retire /studio/withdrawn",
        "publish two/game /studio/withdrawn-too",
        "retire /studio/withdrawn-too",
    ] {
        overlay.line(step).succeeds();
    }
    let (names, channels) = (overlay.names("--all"), overlay.line("channel list").succeeds());
    let live_bytes = overlay.account()["bytes"].take();
    overlay.export("thief");
    for step in [
        "publish evil /studio/game/3 --channel /studio/stable",
        "channel delete /studio/beta",
        "publish evil/game /studio/beta/game",
        "channel set /studio/junk /studio/game/3",
        "channel set /studio/game/4 /studio/game/3",
        "publish evil/game /studio/game/1/planted",
        "publish evil/game /studio/hidden",
        "retire /studio/hidden",
        "retire /studio/game/2",
        "retire /studio/withdrawn --undo",
        "retire /studio/withdrawn-too --undo",
        "retire /studio/withdrawn-too",
    ] {
        overlay.on("thief", step).succeeds();
    }
    assert_eq!(overlay.installed("/studio/stable"), "evil");

    std::fs::write(overlay.path("junk"), noise(1, 1 << 20)).unwrap();
    ["origin-1", "origin-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.on("thief", "publish junk /studio/unfinished --timeout 3").fails_with(5);
    ["origin-1", "origin-2"].iter().for_each(|id| overlay.revive(id));
    assert!(overlay.account()["unfinished_bytes"].as_u64().unwrap() >= 1 << 20);

    let stolen = overlay.key;
    assert!(
        overlay
            .line(&format!("key undo {stolen} --since 1h"))
            .fails_with(1)
            .contains("still valid")
    );
    let offline = overlay.line(&format!("key revoke {stolen}")).succeeds()["offline"].take();
    assert_eq!(offline["channels"], json!(["/studio/game/4", "/studio/junk", "/studio/stable"]));
    assert_eq!(offline["names"], overlay.account()["names"]);
    eventually("its upload is gone", || overlay.account()["unfinished_bytes"] == 0);
    overlay.add_key("");
    let since = overlay.line("channel log /studio/stable").succeeds()["moves"][2]["entry"].take();
    let (undo, uploaded) = (format!("key undo {stolen} --since {since}"), overlay.uploaded());
    let planned = overlay.line(&format!("{undo} --dry-run")).succeeds();
    assert_eq!(planned["channels_deleted"], json!(["/studio/game/4", "/studio/junk"]));
    assert_eq!(overlay.get("/studio/game/1/game", &[]), Err(4));

    // The game is back after the first run. The thief's file still keeps one channel from coming back.
    assert!(overlay.line(&undo).fails_with(1).contains("/studio/beta to /studio/game/2"));
    assert_eq!(overlay.installed("/studio/stable"), "two");
    assert_eq!(overlay.get("/studio/game/3/game", &[]), Err(4));
    overlay.line(&format!("{undo} --discard-under /studio --now")).succeeds();
    assert_eq!(
        (overlay.names("--all"), overlay.line("channel list").succeeds()),
        (names, channels)
    );
    assert_eq!(overlay.names("/studio --held"), ["/studio/withdrawn", "/studio/withdrawn-too"]);
    assert_eq!((overlay.uploaded(), overlay.account()["bytes"].take()), (uploaded, live_bytes));
    let again = overlay.line(&format!("{undo} --discard-under /studio --now")).succeeds();
    assert_eq!((&again["resigned"], &again["unknown"]), (&json!(0), &json!([])));

    // The names that the thief took are the owner's again, also for a player who had the thief's.
    overlay.line("publish three /studio/game/3 --channel /studio/stable").succeeds();
    overlay.line("publish three /studio/game/4").succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "three");
    assert_eq!(overlay.curl("edge-0", "/studio/game/3/game", &[]), (200, b"three".to_vec()));
}

#[test]
fn a_player_who_has_the_thiefs_release_gets_the_owners_of_the_same_name() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    overlay.line("publish evil /studio/1 --channel /studio/stable").succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "evil");
    assert_eq!(overlay.curl("edge-0", "/studio/1/game", &[]).1, b"evil");
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line("channel delete /studio/stable").succeeds();
    overlay.line("retire /studio/1 --now --free").succeeds();
    overlay.line("publish good /studio/1 --channel /studio/stable").succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "good");
    assert_eq!(overlay.curl("edge-0", "/studio/1/game", &[]).1, b"good");
}

#[test]
fn a_studio_needs_the_root_key_only_for_its_new_key() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    overlay.export("studio");
    overlay.export("thief");
    overlay.on("studio", "publish good /studio/1").succeeds();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.on("thief", "publish evil /studio/2 --channel /studio/stable").succeeds();
    overlay.on("thief", "retire /studio/1").succeeds();

    let revoked = overlay.on("studio", &format!("key revoke {}", overlay.key)).succeeds();
    assert_eq!(revoked["revoked"], true);
    overlay.add_key("");
    overlay.export("studio");
    let undo = format!("key undo {} --since 1h --discard-under /studio", overlay.key);
    overlay.on("studio", &format!("{undo} --now")).fails_with(1);
    overlay.on("studio", &undo).succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "good");
    assert_eq!(
        [overlay.names("/studio"), overlay.names("/studio --held")],
        [["/studio/1"], ["/studio/2"]]
    );
}

/// A time that is later than all that has been done, and no later than what follows.
pub fn next_second() -> String {
    std::thread::sleep(Duration::from_secs(1));
    humantime::format_rfc3339_seconds(SystemTime::now()).to_string()
}

#[test]
fn names_from_before_the_theft_come_back_with_no_record_and_no_sources() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    ["builder", "thief"].into_iter().for_each(|machine| overlay.export(machine));
    for step in [
        "publish good /studio/1 --channel /studio/stable",
        "publish good/game /studio/withdrawn",
        "retire /studio/withdrawn",
        "publish good/game /studio/replay",
    ] {
        overlay.on("builder", step).succeeds();
    }
    let (names, since) = (overlay.names("--all"), next_second());
    overlay.on("thief", "publish evil/game /studio/planted").succeeds();
    overlay.on("thief", "publish evil /studio/2 --channel /studio/stable").succeeds();
    overlay.on("thief", "retire /studio/1").succeeds();
    overlay.revoke_key();
    overlay.add_key("");

    let uploaded = overlay.uploaded();
    let undo = format!(
        "key undo {} --since {since} --trust-older --discard-under /studio --now",
        overlay.key
    );
    overlay.line(&undo).succeeds();
    assert_eq!((overlay.names("--all"), overlay.uploaded()), (names, uploaded));
    assert_eq!(overlay.names("--held"), ["/studio/withdrawn"]);
    assert_eq!(overlay.installed("/studio/stable"), "good");
    assert_eq!(overlay.get("/studio/replay", &[]).unwrap(), b"good");
}

#[test]
fn a_thief_with_two_keys_is_undone_together_or_in_turn() {
    let overlay = start();
    let (first, second) = (overlay.key.to_string(), overlay.add_key(""));
    for (machine, id) in [("first", &first), ("second", &second)] {
        overlay.line(&format!("overlay export publisher studio {machine} --key {id}")).succeeds();
    }
    overlay.publish("/studio/a", b"a");
    let since = next_second();
    overlay.on("first", "retire /studio/a").succeeds();
    overlay.on("second", "retire /studio/a --undo").succeeds();
    overlay.on("second", "retire /studio/a").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    let undo = |keys: &str| overlay.line(&format!("key undo {keys} --since {since}"));
    assert_eq!(undo(&first).succeeds()["left_alone"], 1);
    overlay.line(&format!("key revoke {second}")).succeeds();
    assert!(undo(&second).fails_with(1).contains(&first));

    let planned = undo(&format!("{first} --dry-run")).succeeds();
    let done = undo(&format!("{first} {second}")).succeeds();
    assert_eq!([&planned["restored"], &done["restored"]], [&json!(["/studio/a"]); 2]);
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");
}

#[test]
fn a_name_under_the_channel_does_not_keep_it_from_going_back() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    overlay.line("publish good /studio/1").succeeds();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.export("thief");
    overlay.on("thief", "channel delete /studio/stable").succeeds();
    overlay.on("thief", "publish evil/game /studio/stable/x --channel /studio/stable").succeeds();
    overlay.on("thief", "publish evil/data/level /studio/kept").succeeds();
    overlay.line("channel set /studio/owners /studio/kept").succeeds();
    overlay.revoke_key();
    overlay.add_key("");

    let undo = format!("key undo {} --since 1h --discard-under /studio --now", overlay.key);
    let report = overlay.line(&undo).fails_with(1);
    let (done, not_done) = report.split_once("are not put right").unwrap();
    assert!(done.contains("/studio/stable/x") && !done.contains("/studio/kept"), "{report}");
    assert!(not_done.contains("while channel /studio/owners points to it"), "{report}");
    assert_eq!(overlay.names("/studio"), ["/studio/1", "/studio/kept"]);
    assert_eq!(overlay.installed("/studio/stable"), "good");
}

#[test]
fn a_name_that_a_thief_put_on_another_channel_is_published_afresh_after_a_hotfix() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    overlay.line("publish good /studio/1 --channel /studio/stable").succeeds();
    overlay.line("publish evil /studio/2 --channel /studio/beta").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line("channel delete /studio/beta").succeeds();
    overlay.line("retire /studio/2 --now --free").succeeds();
    for release in ["/studio/1.1", "/studio/2"] {
        overlay
            .line(&format!("publish good {release} --channel /studio/stable --no-delta"))
            .succeeds();
    }
    let moves = overlay.line("channel log /studio/stable").succeeds();
    assert_eq!(moves["moves"][2]["release"], "/studio/2", "{moves}");
}

#[test]
fn a_release_whose_file_a_channel_keeps_out_comes_back_once_that_is_deleted() {
    let overlay = start();
    overlay.build("good");
    overlay.line("publish good /studio/1").succeeds();
    overlay.line("publish good/game /studio/replay").succeeds();
    let names = overlay.names("--all");
    overlay.export("thief");
    overlay.on("thief", "retire /studio/1").succeeds();
    overlay.on("thief", "retire /studio/replay").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line("publish good/data /studio/other").succeeds();
    overlay.line("channel set /studio/1/data /studio/other --no-estimate").succeeds();

    let undo = format!("key undo {} --since 1h", overlay.key);
    let report = overlay.line(&undo).fails_with(1);
    let (done, not_done) = report.split_once("are not put right").unwrap();
    assert!(done.contains("/studio/replay") && not_done.contains("/studio/1/data"), "{report}");
    assert_eq!(overlay.names("/studio"), ["/studio/other", "/studio/replay"]);
    overlay.line("channel delete /studio/1/data").succeeds();
    overlay.line("retire /studio/other").succeeds();
    assert_eq!(overlay.line(&undo).succeeds()["left_alone"], 0);
    assert_eq!(overlay.names("--all"), names);
}

#[test]
fn a_thiefs_name_is_found_after_its_key_was_replaced_on_trust() {
    let overlay = start();
    overlay.build("evil");
    overlay.publish("/studio/game", b"ours");
    overlay.export("thief");
    let since = next_second();
    overlay.on("thief", "publish evil/game /studio/setup").succeeds();
    overlay.add_key("");
    overlay.line(&format!("key resign --all --trust {}", overlay.key)).succeeds();
    overlay.revoke_key();
    let undo = format!("key undo {} --since {since}", overlay.key);
    assert!(overlay.line(&undo).fails_with(1).contains("/studio/setup (entry"));
    let discarded = overlay.line(&format!("{undo} --discard-under /studio --now")).succeeds();
    assert_eq!(discarded["not_freed"], json!(["/studio/setup"]));
    assert_eq!([overlay.names("--all"), overlay.names("--held")].concat(), ["/studio/game"]);
}

#[test]
fn a_discard_takes_no_name_that_may_be_from_another_machine_of_the_owners() {
    let overlay = start();
    ["good", "evil"].into_iter().for_each(|build| overlay.build(build));
    ["server", "thief"].into_iter().for_each(|machine| overlay.export(machine));
    overlay.on("thief", "publish evil/game /studio/evil").succeeds();
    overlay.on("server", "publish good/game /studio/replays/1").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    let undo = |options| overlay.line(&format!("key undo {} --since 1h {options}", overlay.key));
    assert!(undo("--discard --now").fails_with(1).contains("--discard-under"));
    assert_eq!(overlay.names("--all"), ["/studio/evil", "/studio/replays/1"]);
    undo("--keep /studio/replays --discard-under /studio").succeeds();
    assert_eq!(overlay.names("--held"), ["/studio/evil"]);
    assert_eq!(overlay.get("/studio/replays/1", &[]).unwrap(), b"good");
    // What was kept is in the record from then on.
    undo("--discard-under /studio").succeeds();
    assert_eq!(overlay.names("--all"), ["/studio/replays/1"]);
}

#[test]
fn a_discard_that_names_nothing_takes_nothing_from_a_new_machine_of_the_owners() {
    let overlay = start();
    overlay.build("good");
    overlay.export("server");
    // The thief has published nothing, or has done so from this very machine.
    overlay.on("server", "publish good/game /studio/replays/1").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    let undo = |options| overlay.line(&format!("key undo {} --since 1h {options}", overlay.key));
    for options in ["--discard", "--discard --now"] {
        let outcome = undo(options);
        assert_eq!(overlay.names("--all"), ["/studio/replays/1"], "{options}");
        assert!(outcome.fails_with(1).contains("Give --discard-under"), "{options}");
    }
    // No name is left that it would have discarded.
    assert_eq!(undo("--keep /studio/replays --discard").succeeds()["discarded"], false);
    assert_eq!(overlay.get("/studio/replays/1", &[]).unwrap(), b"good");
}

#[test]
fn a_newer_name_that_the_thief_retired_does_not_wait_for_its_hold_to_end() {
    let overlay = start();
    overlay.build("good");
    ["server", "thief"].into_iter().for_each(|machine| overlay.export(machine));
    overlay.on("server", "publish good/game /studio/replays/1").succeeds();
    overlay.on("thief", "retire /studio/replays --recursive").succeeds();
    overlay.revoke_key();
    overlay.add_key("");
    overlay.line(&format!("key undo {} --since 1h", overlay.key)).succeeds();
    assert_eq!(overlay.names("--all"), ["/studio/replays/1"]);
    assert_eq!(overlay.get("/studio/replays/1", &[]), Err(4));
}

#[test]
fn what_a_thiefs_expiry_retired_after_the_next_key_took_it_over_comes_back() {
    let overlay = start();
    overlay.export("thief");
    overlay.on("thief", "expire /studio/replays --after 1s").succeeds();
    overlay.add_key("");
    overlay.line(&format!("key resign --all --trust {}", overlay.key)).succeeds();
    overlay.revoke_key();
    overlay.publish("/studio/replays/1", b"ours");
    eventually("it expires", || overlay.names("--held") == ["/studio/replays/1"]);
    let undo = format!("key undo {} --since 1h", overlay.key);
    overlay.line(&undo).succeeds();
    assert_eq!(overlay.names("--all"), ["/studio/replays/1"]);
    // What is retired from then on is the owner's doing.
    overlay.line("retire /studio/replays/1").succeeds();
    assert_eq!(overlay.line(&undo).succeeds()["restored"], json!([]));
}

#[test]
fn a_part_that_a_thief_adds_to_a_release_does_not_keep_it_offline() {
    let overlay = start();
    overlay.build("good");
    overlay.line("publish good /studio/1 --channel /studio/stable").succeeds();
    let names = overlay.names("--all");
    overlay.export("thief");
    let since = next_second();
    block_on(async {
        let config = Config::load(&overlay.path("thief/ridgeline.toml")).unwrap();
        let thief = Publisher::connect(&config, &label("studio")).await.unwrap();
        thief.publish(vec![Item::bytes(name("/studio/1/.ridgeline/junk"), "junk")]).await.unwrap();
    });
    overlay.revoke_key();
    overlay.add_key("");
    let undo = format!("key undo {} --since {since}", overlay.key);
    overlay.line(&undo).succeeds();
    assert_eq!(overlay.installed("/studio/stable"), "good");
    overlay.line(&format!("{undo} --discard-under /studio")).succeeds();
    assert_eq!(overlay.names("--all"), names);
    overlay.line("retire /studio/1/.ridgeline/junk --now").succeeds();
    for step in ["channel delete /studio/stable", "retire /studio/1", "retire /studio/1 --undo"] {
        overlay.line(step).succeeds();
    }
}

/// Nothing may be published under a secret release, and a thief can aim that rule at an undo.
#[test]
fn a_thiefs_secret_release_or_name_under_one_keeps_nothing_from_coming_back() {
    let overlay = start();
    overlay.build("one");
    for step in [
        "secret new secret",
        "publish one/game /studio/replays/1",
        "publish one /studio/game --channel /studio/stable --secret secret",
    ] {
        overlay.line(step).succeeds();
    }
    overlay.export("thief");
    for step in [
        "channel delete /studio/stable",
        "retire /studio/game",
        "retire /studio/replays/1",
        "publish one/game /studio/game/planted --public",
        "publish one /studio/replays --secret secret",
    ] {
        overlay.on("thief", step).succeeds();
    }
    let stolen = overlay.key;
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    overlay.add_key("");
    let since = overlay.line("channel log /studio/stable").succeeds()["moves"][1]["entry"].take();
    overlay.line(&format!("key undo {stolen} --since {since}")).succeeds();
    overlay.line("update /studio/stable install --secret secret").succeeds();
    assert_eq!(overlay.get("/studio/replays/1", &[]), Ok(b"one".into()));
    assert_eq!(overlay.get("/studio/game/planted", &[]), Err(4));
}

#[test]
fn an_undo_fails_while_a_name_that_the_thief_retired_is_not_back() {
    let overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.cores, plan.edges) = (1, 1, 1);
        plan.tweaks = vec![Tweak::settings("origin", "origin.hold_seconds = 1")];
    });
    overlay.publish("/studio/lost", b"lost");
    overlay.export("thief");
    overlay.on("thief", "retire /studio/lost").succeeds();
    eventually("the hold ends", || overlay.names("--held").is_empty());
    overlay.revoke_key();
    overlay.add_key("");

    let undo = format!("key undo {} --since 1", overlay.key);
    let planned = overlay.line(&format!("{undo} --dry-run")).succeeds();
    assert_eq!(planned["not_restored"], json!(["/studio/lost"]));
    assert!(overlay.line(&undo).fails_with(1).contains("/studio/lost"));
    overlay.publish_purged("/studio/lost", b"lost");
    overlay.line(&undo).succeeds();
}
