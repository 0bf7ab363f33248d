//! Replacing a key, and keys for build machines.

use std::fs;

use serde_json::json;

use super::start;
use crate::common::{Outcome, Overlay, eventually};

#[test]
fn a_rotation_fails_if_it_would_leave_live_names_behind() {
    let overlay = start();
    let old = overlay.key;
    overlay.build("one");
    overlay.export("builder");
    overlay.on("builder", "publish one /studio/1 --channel /studio/stable").succeeds();
    let new = overlay.add_key("");
    let refused = overlay.line("key resign --all").fails_with(1);
    assert!(refused.contains(&format!("Do not revoke {old}")), "{refused}");
    let refused = overlay.on("builder", "key resign --all").fails_with(1);
    assert!(refused.contains(&format!("later than {new}")), "{refused}");

    overlay.line(&format!("key resign --all --trust {old}")).succeeds();
    // The machine that still has only the former key does not take the names back.
    overlay.on("builder", "publish one /studio/1").succeeds();
    overlay.on("builder", "retire /studio/1/game").fails_with(1);
    let revoked = overlay.on("builder", &format!("key revoke {old}")).succeeds();
    assert_eq!(revoked["offline"], json!({"names": 0, "bytes": 0, "channels": []}));
    assert_eq!(overlay.installed("/studio/stable"), "one");
    overlay.line(&format!("key resign --trust {old}")).fails_with(4);

    // What was taken on trust is in the record from then on.
    overlay.line(&format!("key revoke {new}")).succeeds();
    overlay.add_key("");
    assert_eq!(overlay.line("key resign").succeeds()["skipped"], json!([]));
    assert_eq!(overlay.get("/studio/1/game", &[]).unwrap(), b"one");
}

fn with_key(overlay: &Overlay, key: &str, words: &str) -> Outcome {
    let mut command = overlay.command();
    command.current_dir(overlay.path("")).env("RIDGELINE_KEY", key).args(words.split(' '));
    Outcome::of(command.args(["--config", "server/ridgeline.toml"]))
}

#[test]
fn a_key_for_one_folder_works_from_the_environment_or_exported_alone() {
    let overlay = start();
    overlay.build("one");
    let id = overlay.add_key("--folder /studio/replays");
    overlay.line("key add studio --folder /rival/replays").fails_with(2);
    // The operator's machine goes on signing with the key that may sign everything.
    overlay.line("publish one /studio/1 --channel /studio/stable").succeeds();
    overlay.line("overlay export publisher studio server --no-keys").succeeds();
    let line = overlay.line(&format!("key export {id}")).succeeds()["key"].take();
    let run = |words| with_key(&overlay, line.as_str().unwrap(), words);

    run("publish one/game /studio/replays/1 --channel /studio/replays/latest").succeeds();
    assert_eq!(overlay.get("/studio/replays/1", &[]).unwrap(), b"one");
    assert_eq!(run("ls /studio/replays").succeeds()["names"][0]["key_id"], id);
    for forbidden in [
        "publish one/game /studio/2",
        "publish one/game /studio/replays/2 --channel /studio/stable --allow-kind-change",
        "channel set /studio/stable /studio/replays/1 --allow-kind-change",
        "channel delete /studio/stable",
        "retire /studio/1",
    ] {
        let refused = run(forbidden).fails_with(1);
        assert!(
            refused.contains("limited to names under /studio/replays/"),
            "{forbidden}: {refused}"
        );
    }
    assert_eq!(overlay.names("/studio"), ["/studio/1", "/studio/replays/1"]);

    let damaged = &line.as_str().unwrap()[..100];
    let refused = with_key(&overlay, damaged, "ls").fails_with(1);
    assert!(refused.contains("RIDGELINE_KEY") && !refused.contains(&damaged[40..]), "{refused}");

    overlay.line(&format!("overlay export publisher studio alone --key {id}")).succeeds();
    let files: Vec<_> = fs::read_dir(overlay.path("alone/keys/studio")).unwrap().collect();
    let [Ok(file)] = &files[..] else { panic!("{files:?}") };
    overlay.on("alone", "publish one/game /studio/replays/3").succeeds();
    let revoked =
        with_key(&overlay, &fs::read_to_string(file.path()).unwrap(), &format!("key revoke {id}"));
    revoked.succeeds();
    run("publish one/game /studio/replays/4").fails_with(4);
}

#[test]
fn a_key_that_is_not_found_says_why() {
    let overlay = start();
    overlay.export("studio");
    let (folder, stray) = (overlay.path("studio/keys"), overlay.path("studio/keys/ci.txt"));
    let file = fs::read_dir(folder.join("studio")).unwrap().next().unwrap().unwrap().path();
    fs::rename(file, folder.join("studio/ci.key")).unwrap();
    overlay.on("studio", "key list").succeeds();

    fs::rename(folder.join("studio/ci.key"), stray).unwrap();
    for command in ["key list", "ls /studio", "publish studio/ridgeline.toml /studio/a"] {
        let error = overlay.on("studio", command).fails_with(1);
        assert!(error.contains("ci.txt is a key, but"), "{command}: {error}");
    }
    fs::remove_dir_all(folder).unwrap();
    for command in ["key list", "ls", "key resign", "retire /studio/a"] {
        let error = overlay.on("studio", command).fails_with(1);
        assert!(error.contains("there is no such folder"), "{command}: {error}");
    }
}

#[test]
fn a_dead_registry_is_named_as_the_cause() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.kill("registry-0").unwrap();
    // At first the edge still has its lease, and then it turns players away.
    eventually("the edge turns players away", || {
        let error = overlay.line("get /studio/a -o a --timeout 4").fails_with(5);
        assert!(error.contains("the registry"), "{error}");
        error.contains("refused the connection")
    });
}

#[test]
fn a_replaced_key_lets_no_name_back_in_front_of_a_channels_file() {
    let overlay = start();
    overlay.publish("/studio/stable/game", b"stray");
    overlay.line("retire /studio/stable/game").succeeds();
    overlay.build("one");
    overlay.export("builder");
    overlay.on("builder", "publish one /studio/1 --channel /studio/stable").succeeds();
    overlay.add_key("");
    overlay.line(&format!("key resign --all --trust {}", overlay.key)).succeeds();
    overlay.revoke_key();
    let refused = overlay.line("retire /studio/stable/game --undo");
    assert!(refused.code != 0 && refused.stderr.contains("would hide a file"), "{refused:?}");
    overlay.line("ls /studio/stable/").fails_with(3);
}

#[test]
fn undoing_a_theft_lets_no_name_back_in_front_of_a_channel_that_stays() {
    let overlay = start();
    overlay.build("one");
    for name in ["/studio/stable/game", "/studio/other"] {
        overlay.publish(name, b"ours");
    }
    overlay.export("thief");
    let since = super::theft::next_second();
    overlay.on("thief", "retire /studio/stable/game").succeeds();
    overlay.on("thief", "retire /studio/other").succeeds();
    let second = overlay.add_key("");
    overlay.export("builder");
    overlay.on("builder", "publish one /studio/1 --channel /studio/stable").succeeds();
    overlay.add_key("");
    overlay.line(&format!("key resign --all --trust {second}")).succeeds();
    overlay.line(&format!("key revoke {second}")).succeeds();
    overlay.revoke_key();
    let left = overlay.line(&format!("key undo {} --since {since}", overlay.key)).fails_with(1);
    assert!(left.contains("would hide a file"), "{left}");
    assert_eq!(overlay.names("--held"), ["/studio/stable/game"]);
}

#[test]
fn a_retire_can_be_undone_after_its_key_was_replaced_on_trust() {
    let overlay = start();
    overlay.build("one");
    overlay.export("server");
    overlay.on("server", "publish one/game /studio/replay").succeeds();
    overlay.line("retire /studio/replay").succeeds();
    overlay.add_key("");
    overlay.line(&format!("key resign --all --trust {}", overlay.key)).succeeds();
    let revoked = overlay.line(&format!("key revoke {}", overlay.key)).succeeds();
    overlay.line("retire /studio/replay --undo").succeeds();
    assert_eq!(overlay.get("/studio/replay", &[]).unwrap(), b"one");
    assert_eq!(revoked["offline"]["held_names"], 1);
}

#[test]
fn an_expiry_outlasts_the_replacement_of_its_key() {
    let overlay = start();
    overlay.export("studio");
    overlay.on("studio", "expire /studio/clips --after 30d").succeeds();
    overlay.line("expire /studio/other --after 30d").succeeds();
    let new = overlay.add_key("");
    overlay.line("key resign --all").succeeds();
    overlay.revoke_key();
    let expiries = overlay.line("expire /studio").succeeds()["expiries"].take();
    assert_eq!([&expiries[0]["key_id"], &expiries[1]["key_id"]], [&json!(new), &json!(null)]);
}

#[test]
fn a_game_servers_key_can_be_kept_from_taking_anything_offline() {
    let overlay = start();
    overlay.build("one");
    overlay.line("expire /studio/replays --after 365d").succeeds();
    for (machine, options) in [("folder", ""), ("server", " --add-only")] {
        let key = overlay.add_key(&format!("--folder /studio/replays{options}"));
        overlay.line(&format!("overlay export publisher studio {machine} --key {key}")).succeeds();
    }
    let refused = overlay.on("folder", "expire /studio/replays --after 60s").fails_with(1);
    assert!(refused.contains("another key has set"), "{refused}");
    for publish in ["one/game /studio/replays/1", "one /studio/replays/2"].repeat(2) {
        overlay.on("server", &format!("publish {publish}")).succeeds();
    }
    for words in ["retire /studio/replays/1", "expire /studio/replays/3 --after 400d"] {
        assert!(overlay.on("server", words).fails_with(1).contains("can only add"));
    }
    let with_channel = "publish one/game /studio/replays/4 --channel /studio/replays/latest";
    let refused = overlay.on("server", with_channel).fails_with(1);
    assert!(refused.contains("can only add") && !refused.contains("moved"), "{refused}");
    assert!(overlay.get("/studio/replays/4", &[]).is_err());
    assert_eq!(overlay.line("key list").succeeds().to_string().matches("add_only").count(), 1);
    assert_eq!(overlay.get("/studio/replays/1", &[]).unwrap(), b"one");
}
