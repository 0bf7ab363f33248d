//! `channel set` says what players will download, and makes the delta that they lack.

use ridgeline_proof::testing::name;
use ridgeline_release::delta_name;

use super::{assert_near, program};
use crate::releases::{MIB, downloaded, file, make, small};

#[test]
fn a_rollback_and_a_promotion_can_be_as_small_as_an_update() {
    for secret in ["", " --secret secret"] {
        let overlay = small();
        overlay.line("secret new secret").succeeds();
        let run = |words: &str| overlay.line(&format!("{words}{secret}")).succeeds();
        let update = |folder: &str| downloaded(&run(&format!("update /studio/stable {folder}")));
        let mut forward = 0;
        for (version, channel) in [(1, "stable"), (2, "stable"), (3, "beta")] {
            let things = [("game", program(1, version)), ("same", program(2, 1))];
            make(&overlay.path(&version.to_string()), &things);
            run(&format!("publish {version} /studio/{version} --channel /studio/{channel}"));
            forward = forward.max(if version == 2 { update("game") } else { 0 });
            update("game");
            update("other");
        }

        let back = run("channel set /studio/stable /studio/1");
        assert!(back["bytes_to_download"].as_u64().unwrap() > MIB as u64, "{back}");
        assert_near(&back["bytes_to_download"], update("other"));
        run("channel set /studio/stable /studio/1 --delta-from /studio/2");
        assert!(update("game") < forward * 5 / 4);
        overlay.assert_installed("1");

        let promoted = run("channel set /studio/stable /studio/3 --delta");
        let bytes = update("game");
        assert!(bytes < forward * 5 / 4, "{bytes} {forward}");
        assert_near(&promoted["bytes_to_download"], bytes);
        overlay.assert_installed("3");
    }
}

#[test]
fn a_channel_moves_without_an_estimate_but_not_without_a_delta_that_was_asked_for() {
    let mut overlay = small();
    overlay.release("1", &[("game", program(1, 1))]);
    overlay.release("2", &[("game", program(1, 2))]);
    overlay.line("channel set /studio/stable /studio/1 --delta-from /studio/none").fails_with(3);
    assert_eq!(overlay.line("channel show /studio/stable").succeeds()["release"], "/studio/2");
    overlay.kill("edge-0").unwrap();
    let moved = overlay.line("channel set /studio/stable /studio/1").succeeds();
    assert!(moved["release"] == "/studio/1" && moved["bytes_to_download"].is_null(), "{moved}");
}

#[test]
fn no_delta_shows_a_secret_build_to_those_who_lack_its_secret() {
    let overlay = small();
    make(&overlay.path("build"), &[("game", program(1, 1))]);
    for words in [
        "secret new old",
        "secret new new",
        "publish build /studio/public",
        "publish build /studio/new --secret new",
        "publish build /studio/old --secret old --channel /studio/stable",
    ] {
        overlay.line(words).succeeds();
    }
    let names = || overlay.line("publisher list").succeeds()["publishers"][0]["names"].take();
    let before = names();
    for words in ["public --delta", "public --delta-from /studio/old", "new --delta"] {
        let line = format!("channel set /studio/stable /studio/{words} --secret old --secret new");
        assert!(overlay.line(&line).fails_with(2).contains("would show"));
    }
    assert_eq!(names(), before);
    assert_eq!(overlay.line("channel show /studio/stable").succeeds()["release"], "/studio/old");
}

#[test]
fn a_release_that_is_published_again_gets_its_delta_back() {
    let overlay = small();
    overlay.release("1", &[("game", program(1, 1))]);
    overlay.release("2", &[("game", program(1, 2))]);
    let run = |words: &str| overlay.line(words).succeeds();
    let cost = || {
        run("channel set /studio/stable /studio/1 --no-estimate");
        let moved = run("channel set /studio/stable /studio/2 --delta");
        run("channel set /studio/stable /studio/1 --no-estimate");
        moved["bytes_to_download"].as_u64().unwrap()
    };
    let first = cost();
    for retire in ["retire /studio/2", "retire /studio/2 --now"] {
        run(retire);
        run("publish 2 /studio/2 --delta-from /studio/1 --revive");
        assert_eq!(cost(), first, "{retire}");
    }
    overlay.revoke_key();
    run("key add studio");
    run("publish 1 /studio/1");
    run("publish 2 /studio/2 --delta-from /studio/1");
    assert_eq!(cost(), first);
}

#[test]
fn a_delta_whose_name_has_other_bytes_does_not_stop_a_release_from_being_published_again() {
    let overlay = small();
    overlay.release("1", &[("game", program(1, 1))]);
    make(&overlay.path("2"), &[("game", program(1, 2))]);
    overlay.line("publish 2 /studio/2").succeeds();
    let delta = delta_name(&name("/studio/2"), Some(&name("/studio/1"))).unwrap();
    overlay.publish(delta.as_str(), b"by another version");
    overlay.line("retire /studio/2").succeeds();
    let again = overlay.line("publish 2 /studio/2 --delta-from /studio/1 --revive");
    assert!(again.stderr.contains("no delta from /studio/1"), "{}", again.stderr);
    assert_eq!(again.succeeds()["downloads"]["updates"], serde_json::json!([]));
}

#[test]
fn deltas_that_were_made_by_promotions_form_a_chain() {
    let overlay = small();
    overlay.release("1", &[("game", program(1, 1))]);
    overlay.update();
    for version in [2, 3] {
        make(&overlay.path(&version.to_string()), &[("game", program(1, version))]);
        overlay.line(&format!("publish {version} /studio/{version}")).succeeds();
        overlay.line(&format!("channel set /studio/stable /studio/{version} --delta")).succeeds();
    }
    assert!(downloaded(&overlay.update()) < MIB / 8);
    overlay.assert_installed("3");
}

#[test]
fn one_build_can_be_published_to_two_channels_at_once() {
    let overlay = small();
    let publish = |version: u32, channel: &str| {
        overlay.line(&format!("publish {version} /studio/{version} --channel /studio/{channel}"))
    };
    for version in 0..6 {
        make(&overlay.path(&version.to_string()), &[("game", file(&version.to_string()))]);
    }
    for first in [0, 3] {
        publish(first, "stable").succeeds();
        publish(first + 1, "beta").succeeds();
        // The edge can then give each its base, and neither commits before both have their lists.
        for channel in ["stable", "beta"] {
            overlay.line(&format!("update /studio/{channel} {channel}")).succeeds();
        }
        overlay.pause("origin-0").unwrap();
        std::thread::scope(|scope| {
            let both = ["stable", "beta"].map(|it| scope.spawn(move || publish(first + 2, it)));
            std::thread::sleep(std::time::Duration::from_secs(1));
            overlay.resume("origin-0").unwrap();
            both.into_iter().for_each(|it| _ = it.join().unwrap().succeeds());
        });
    }
}
