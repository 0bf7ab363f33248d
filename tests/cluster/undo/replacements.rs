//! Replacing keys that are limited to a folder, and keys beside those.

use std::fs;
use std::io::Write;

use serde_json::json;

use super::start;
use crate::common::{Overlay, run, text};

const REPLAYS: &str = "--folder /studio/replays";

/// Sets up a machine with a new key and no other. Gives the key's id.
fn equip(overlay: &Overlay, machine: &str, options: &str) -> String {
    let key = overlay.add_key(options);
    overlay.line(&format!("overlay export publisher studio {machine} --key {key}")).succeeds();
    key
}

#[test]
fn a_narrower_key_does_not_call_the_old_one_safe_to_revoke() {
    let overlay = start();
    let old = overlay.key;
    ["/studio/game", "/studio/replays/1"].iter().for_each(|it| overlay.publish(it, b"x"));
    overlay.export("studio");
    overlay.on("studio", "expire /studio/clips --after 30d").succeeds();
    equip(&overlay, "server", REPLAYS);
    for options in [format!("--all --trust {old}"), format!("--from {old}"), "--all".into()] {
        let left = overlay.on("server", &format!("key resign {options}")).fails_with(1);
        for part in ["/studio/game", "/studio/clips", &format!("Do not revoke {old}")] {
            assert!(left.contains(part), "{options}: {left}");
        }
    }
    // Nor can it take over a wider key's expiry inside its folder.
    overlay.on("studio", "expire /studio/replays/old --after 30d").succeeds();
    assert!(overlay.on("server", "key resign --all").fails_with(1).contains("/studio/replays/old"));
}

#[test]
fn a_key_is_replaced_beside_a_folders_key_which_keeps_what_it_has() {
    let overlay = start();
    overlay.build("one");
    overlay.publish("/studio/game", b"game");
    let server = equip(&overlay, "server", REPLAYS);
    for step in ["publish one/game /studio/replays/1", "expire /studio/replays --after 30d"] {
        overlay.on("server", step).succeeds();
    }
    overlay.add_key("");
    let done = overlay.line(&format!("key resign --all --trust {}", overlay.key)).succeeds();
    assert_eq!(done["resigned"], 1);
    assert_eq!(overlay.line("expire /studio").succeeds()["expiries"][0]["key_id"], server);
    // With no key named, the folder's may be the one that is to go.
    assert!(overlay.line("key resign --all").fails_with(1).contains(&server));
}

#[test]
fn a_folders_next_key_takes_over_its_expiry() {
    let overlay = start();
    overlay.publish("/studio/game", b"game");
    equip(&overlay, "old", REPLAYS);
    overlay.on("old", "expire /studio/replays --after 30d").succeeds();
    let new = equip(&overlay, "new", REPLAYS);
    overlay.on("new", "expire /studio/replays --after 1d").fails_with(1);
    overlay.on("new", "key resign --all").succeeds();
    overlay.on("old", "expire /studio/replays --after 30d").fails_with(1);
    assert_eq!(overlay.line("expire /studio").succeeds()["expiries"][0]["key_id"], new);
}

#[test]
fn a_key_that_only_adds_publishes_new_files_beside_those_of_a_revoked_key() {
    let overlay = start();
    let options = format!("{REPLAYS} --add-only");
    let publish = "publish --each out /studio/replays --unchanged-for 0";
    fs::create_dir(overlay.path("out")).unwrap();
    for number in 0..20 {
        fs::write(overlay.path(&format!("out/a{number}")), "old").unwrap();
    }
    let old = equip(&overlay, "old", &options);
    overlay.on("old", publish).succeeds();
    overlay.line(&format!("key revoke {old}")).succeeds();
    equip(&overlay, "new", &options);
    fs::write(overlay.path("out/b"), "new").unwrap();
    let left = overlay.on("new", publish).fails_with(1);
    assert!(left.contains("published 1 files") && left.contains("/a0 is offline"), "{left}");
    assert_eq!(overlay.get("/studio/replays/b", &[]).unwrap(), b"new");
}

#[test]
fn a_resign_beside_the_old_key_fails_if_the_new_one_is_narrower() {
    let overlay = start();
    overlay.publish("/studio/game", b"game");
    let new = overlay.add_key(REPLAYS);
    assert!(overlay.line("key resign --all").fails_with(1).contains(&new));
    let named = overlay.line(&format!("key resign --from {}", overlay.key));
    assert!(named.fails_with(1).contains(&new));
}

#[test]
fn a_narrower_keys_resign_fails_also_if_its_folder_once_had_another() {
    let overlay = start();
    let wide = overlay.key.to_string();
    overlay.publish("/studio/game", b"x");
    overlay.line(&format!("key revoke {}", overlay.add_key(REPLAYS))).succeeds();
    equip(&overlay, "server", REPLAYS);
    assert!(overlay.on("server", "key resign --all").fails_with(1).contains(&wide));

    // This one replaces the server's. The wider key stays in use, but may have no name in the folder.
    equip(&overlay, "next", REPLAYS);
    assert_eq!(overlay.on("next", "key resign --all").succeeds()["staying"], json!([wide]));
    overlay.publish("/studio/replays/1", b"x");
    assert!(overlay.on("next", "key resign --all").fails_with(1).contains("/studio/replays/1"));
}

#[test]
fn a_folders_key_cannot_shorten_an_expiry_that_it_took_from_a_valid_key() {
    let overlay = start();
    let [first, second, _] = ["first", "second", "third"].map(|machine| {
        let key = equip(&overlay, machine, REPLAYS);
        let set = overlay.on(machine, "expire /studio/replays --after 30d");
        assert_eq!(set.code, i32::from(machine != "first"));
        if machine != "first" {
            overlay.on(machine, "key resign --all").succeeds();
        }
        key
    });
    for earlier in [second, first] {
        for change in [" --after 1h", " --never", "/finals --after 1h"] {
            let refused = overlay.on("third", &format!("expire /studio/replays{change}"));
            assert!(refused.fails_with(1).contains("another key"));
        }
        overlay.on("third", "expire /studio/replays --after 30d").succeeds();
        overlay.line(&format!("key revoke {earlier}")).succeeds();
    }
    overlay.on("third", "expire /studio/replays --after 1h").succeeds();
}

#[test]
fn a_later_key_for_one_folder_does_not_keep_revoked_names_offline() {
    let overlay = start();
    overlay.publish("/studio/game", b"game");
    overlay.revoke_key();
    ["", REPLAYS].iter().for_each(|options| _ = overlay.add_key(options));
    let doubt = overlay.line("key resign --all").fails_with(1);
    assert!(doubt.contains("signed 1 names") && doubt.contains("leave out --all"), "{doubt}");
}

/// The key of `first` has set an expiry, which a later key took over before it was revoked.
fn after_a_replacement_was_given_up() -> Overlay {
    let overlay = start();
    equip(&overlay, "first", REPLAYS);
    overlay.on("first", "expire /studio/replays --after 30d").succeeds();
    let second = equip(&overlay, "second", REPLAYS);
    overlay.on("second", "key resign --all").succeeds();
    overlay.line(&format!("key revoke {second}")).succeeds();
    overlay
}

#[test]
fn a_replacement_ends_with_the_key_that_began_it() {
    let overlay = after_a_replacement_was_given_up();
    overlay.on("first", "expire /studio/replays --after 30d").succeeds();
    equip(&overlay, "third", REPLAYS);
    overlay.on("third", "expire /studio/replays --after 30d").fails_with(1);
}

#[test]
fn an_expiry_goes_back_to_its_valid_key_if_a_replacement_is_given_up() {
    let listed = after_a_replacement_was_given_up().line("expire /studio").succeeds();
    let is_stopped = listed["expiries"][0]["stopped"].as_bool().unwrap();
    assert!(!is_stopped, "it stops with the key that took it over");
}

#[test]
fn an_expiry_goes_back_from_keys_for_the_whole_publisher() {
    let overlay = start();
    let first = equip(&overlay, "first", REPLAYS);
    overlay.on("first", "expire /studio/replays --after 30d").succeeds();
    let mut holder = first.clone();
    let later = ["second", "third"].map(|machine| {
        let key = equip(&overlay, machine, "");
        overlay.on(machine, &format!("key resign --from {holder}")).succeeds();
        holder.clone_from(&key);
        key
    });
    for key in later {
        overlay.line(&format!("key revoke {key}")).succeeds();
    }
    let expiry = overlay.line("expire /studio").succeeds()["expiries"][0].take();
    assert_eq!([&expiry["key_id"], &expiry["stopped"]], [&json!(first), &json!(false)]);
    overlay.on("first", "expire /studio/replays --after 60d").succeeds();
}

#[test]
fn a_release_that_comes_back_after_a_resign_outlasts_the_old_key() {
    let overlay = start();
    overlay.build("one");
    overlay.line("publish one /studio/1").succeeds();
    overlay.line("retire /studio/1").succeeds();
    overlay.add_key("");
    overlay.line(&format!("key resign --from {}", overlay.key)).succeeds();
    overlay.line("retire /studio/1 --undo").succeeds();
    assert_revocation_takes_nothing(&overlay);
    assert_eq!(overlay.get("/studio/1/game", &[]).unwrap(), b"one");
}

#[test]
fn an_undo_that_cannot_leave_a_replaced_key_fails_and_can_be_run_again() {
    let overlay = start();
    overlay.export("old");
    overlay.publish("/studio/replays/1", b"one");
    overlay.line("retire /studio/replays/1").succeeds();
    equip(&overlay, "stranger", "");
    overlay.line(&format!("key resign --from {}", overlay.key)).succeeds();
    let undo = "retire /studio/replays --recursive --undo";
    // One lacks the new key, and the other the record.
    for machine in ["old", "stranger"] {
        let left = overlay.on(machine, undo).fails_with(1);
        assert!(left.contains("key resign") && left.contains("/studio/replays/1"), "{left}");
    }
    overlay.line(undo).succeeds();
    assert_revocation_takes_nothing(&overlay);
}

#[test]
fn a_name_that_a_thief_had_retired_during_a_resign_outlasts_the_old_key() {
    let overlay = start();
    overlay.publish("/studio/game", b"game");
    let stolen = equip(&overlay, "thief", "");
    overlay.on("thief", "retire /studio/game").succeeds();
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    overlay.add_key("");
    overlay.line(&format!("key resign --from {}", overlay.key)).succeeds();
    let undone = overlay.line(&format!("key undo {stolen} --since 1h")).succeeds();
    assert_eq!(undone["restored"], json!(["/studio/game"]));
    assert_revocation_takes_nothing(&overlay);
}

#[track_caller]
fn assert_revocation_takes_nothing(overlay: &Overlay) {
    let revoked = overlay.line(&format!("key revoke {}", overlay.key)).succeeds();
    assert_eq!(revoked["offline"]["names"], 0);
}

#[test]
fn a_publish_whose_key_is_revoked_before_its_upload_goes_on_with_the_next() {
    let overlay = start();
    overlay.build("one");
    let pipe = overlay.path("parts.toml");
    run("mkfifo", &[text(&pipe)]);
    let parts = "once = ['game']";
    let publish = "publish one /studio/1 --channel /studio/stable --parts parts.toml";
    std::thread::scope(|scope| {
        let publishing = scope.spawn(|| overlay.line(publish));
        // This returns once the publish has chosen its key, and waits for the file.
        let mut writer = fs::File::options().write(true).open(&pipe).unwrap();
        let new = overlay.add_key("");
        overlay.revoke_key();
        fs::remove_file(&pipe).unwrap();
        fs::write(&pipe, parts).unwrap();
        writer.write_all(parts.as_bytes()).unwrap();
        drop(writer);
        assert_eq!(publishing.join().unwrap().succeeds()["key_id"], new);
    });
    assert_eq!(overlay.installed("/studio/stable"), "one");
}
