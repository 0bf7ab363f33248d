//! Names that are retired by themselves.

use serde_json::json;

use super::start;
use crate::common::{Overlay, eventually};

fn names(overlay: &Overlay, options: &str) -> Vec<String> {
    let listed = overlay.line(format!("ls /studio {options}").trim_end()).succeeds();
    let rows = listed["names"].as_array().unwrap();
    rows.iter().map(|row| row["name"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn only_old_names_under_the_folder_expire_and_none_that_is_in_use() {
    let mut overlay = start();
    overlay.export("studio");
    overlay.build("one");
    for name in ["clips/1", "clips-kept/1", "slow/1"] {
        overlay.publish(&format!("/studio/{name}"), b"clip");
    }
    for release in ["old", "new"] {
        overlay
            .line(&format!("publish one /studio/clips/{release} --channel /studio/c"))
            .succeeds();
    }
    overlay.on("studio", "expire /studio/slow --after 1h").succeeds();
    overlay.on("studio", "expire /studio/clips/ --after 1s").succeeds();
    overlay.on("studio", "expire /studio --after 1s").fails_with(2);
    overlay.line("publisher add rival").succeeds();
    overlay.on("studio", "expire /rival/clips --after 1s").fails_with(1);
    overlay.revive("registry-0");

    let left = ["/studio/clips-kept/1", "/studio/clips/new", "/studio/slow/1"];
    eventually("the old ones are retired", || names(&overlay, "") == left);
    assert_eq!(names(&overlay, "--held"), ["/studio/clips/1", "/studio/clips/old"]);
    eventually("the edge has heard", || overlay.get("/studio/clips/1", &[]) == Err(3));
    assert_eq!(overlay.installed("/studio/c"), "one");

    let listed = overlay.on("studio", "expire /studio/clips --never").succeeds();
    assert_eq!(listed, json!({"expiries": []}));
    overlay.line("retire /studio/clips/1 --undo").succeeds();
    assert_eq!(overlay.get("/studio/clips/1", &[]).unwrap(), b"clip");
}

#[test]
fn a_stolen_keys_expiry_ends_with_the_key_and_is_undone_with_its_other_retires() {
    let overlay = start();
    overlay.publish("/studio/clips/1", b"clip");
    overlay.export("thief");
    overlay.on("thief", "expire /studio/clips --after 1s").succeeds();
    eventually("it is retired", || overlay.get("/studio/clips/1", &[]) == Err(3));
    let entry = &overlay.line("ls /studio --held").succeeds()["names"][0]["retired"]["entry"];

    overlay.revoke_key();
    overlay.add_key("");
    assert_eq!(overlay.line("expire /studio").succeeds()["expiries"][0]["stopped"], true);
    overlay.line(&format!("key undo {} --since {entry}", overlay.key)).succeeds();
    assert_eq!(overlay.line("expire /studio").succeeds()["expiries"], json!([]));
    // This one is younger, so the other has had its turn once it has gone.
    overlay.publish("/studio/other/1", b"clip");
    overlay.line("expire /studio/other --after 1s").succeeds();
    eventually("only that is retired", || names(&overlay, "") == ["/studio/clips/1"]);
}

#[test]
fn a_folder_inside_an_expiry_is_not_said_to_have_none() {
    let overlay = start();
    for folder in ["clips", "clips-kept", "clips/long"] {
        overlay.line(&format!("expire /studio/{folder} --after 30d")).succeeds();
    }
    let refused = overlay.line("expire /studio/clips/finals --never").fails_with(1);
    assert!(refused.contains("the expiry of /studio/clips acts"), "{refused}");
    for words in ["clips/finals", "clips/long --never"] {
        let listed = overlay.line(&format!("expire /studio/{words}")).succeeds()["expiries"].take();
        assert_eq!((&listed[0]["folder"], &listed[1]), (&json!("/studio/clips"), &json!(null)));
    }
    overlay.line("expire /studio/clips/finals --after 100years").succeeds();
}

#[test]
fn a_revocation_says_which_expiries_it_stops() {
    let overlay = start();
    overlay.export("studio");
    overlay.on("studio", "expire /studio/clips --after 30d").succeeds();
    overlay.line("expire /studio/other --after 30d").succeeds();
    let revoked = overlay.line(&format!("key revoke {}", overlay.key)).succeeds();
    assert_eq!(revoked["offline"]["expiries"], json!(["/studio/clips"]));
}

/// Else whoever sets the other of the two expiries could have it retired in the owner's name.
#[test]
fn a_release_or_a_file_with_an_expiry_of_its_own_stays() {
    let overlay = start();
    overlay.build("one");
    for (path, name, span) in [("one", "1", "1h"), ("one/game", "2", "1h"), ("one", "3", "1s")] {
        overlay.line(&format!("publish {path} /studio/nightly/{name}")).succeeds();
        overlay.line(&format!("expire /studio/nightly/{name} --after {span}")).succeeds();
    }
    overlay.line("expire /studio/nightly --after 1s").succeeds();
    // These are younger, so each expiry has had its turn once they have gone.
    overlay.publish("/studio/nightly/3/replay", b"replay");
    overlay.publish("/studio/nightly/4", b"the youngest");
    eventually("those are retired", || names(&overlay, "--held --all").len() >= 2);
    assert_eq!(names(&overlay, "--held --all"), ["/studio/nightly/3/replay", "/studio/nightly/4"]);
}

#[test]
fn a_thief_cannot_have_the_owners_expiry_retire_a_folder_that_is_kept() {
    let overlay = start();
    overlay.publish("/studio/clips/finals/1", b"final");
    overlay.publish("/studio/clips/1", b"clip");
    overlay.line("expire /studio/clips/finals --after 100years").succeeds();
    overlay.line("expire /studio/clips --after 1s").succeeds();
    eventually("the clip is retired", || names(&overlay, "") == ["/studio/clips/finals/1"]);

    overlay.export("thief");
    let refused = overlay.on("thief", "expire /studio/clips/finals --never").fails_with(1);
    assert!(refused.contains("--after"), "{refused}");
    overlay.on("thief", "expire /studio/clips/finals --after 1s").succeeds();
    eventually("the final is retired", || names(&overlay, "").is_empty());
    let held = overlay.line("ls /studio/clips/finals --held").succeeds();
    let entry = &held["names"][0]["retired"]["entry"];
    assert_eq!(held["names"][0]["retired"]["key_id"], overlay.key.to_string());

    overlay.revoke_key();
    overlay.add_key("");
    overlay.line(&format!("key undo {} --since {entry}", overlay.key)).succeeds();
    // This one is younger, so the other has had its turn once it has gone.
    overlay.publish("/studio/clips/2", b"clip");
    eventually("only that is retired", || names(&overlay, "") == ["/studio/clips/finals/1"]);
}
