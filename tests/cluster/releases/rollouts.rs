//! Staged rollouts.

mod one_state;
mod races;
mod recoveries;
mod upgrade;

use std::fs;

use ridgeline_release::rollout::Share;
use serde_json::json;

use crate::common::{Overlay, eventually};

fn publish(overlay: &Overlay, version: u8, options: &str) {
    fs::create_dir_all(overlay.path("build")).unwrap();
    fs::write(overlay.path("build/game"), version.to_string()).unwrap();
    overlay.line(&format!("publish build /studio/{version}{options}")).succeeds();
}

/// The channel is at `/studio/1`, and `/studio/2` is published.
pub fn publish_two(overlay: &Overlay) {
    publish(overlay, 1, " --channel /studio/stable");
    publish(overlay, 2, " --delta-from /studio/1");
}

fn start() -> Overlay {
    let overlay = Overlay::start_with(|plan| {
        plan.registries = 1;
        plan.origins = 1;
        plan.cores = 1;
    });
    publish_two(&overlay);
    overlay
}

/// An id whose place in a rollout of `/studio/2` is between these percentages.
pub fn id_between(low: &str, high: &str) -> String {
    let release = "/studio/2".parse().unwrap();
    let is_in =
        |share: &str, id: &str| share.parse::<Share>().unwrap().includes(id.as_bytes(), &release);
    (0..)
        .map(|number| format!("id-{number}"))
        .find(|id| !is_in(low, id) && is_in(high, id))
        .unwrap()
}

/// Updates the installs that are first in at 1%, 10% and 100%, and gives their versions.
fn versions(overlay: &Overlay) -> String {
    let update = |(low, high)| {
        let id = id_between(low, high);
        overlay.line(&format!("update /studio/stable {id} --rollout-id {id}")).succeeds();
        fs::read_to_string(overlay.path(&id).join("game")).unwrap()
    };
    [("0", "1"), ("1", "10"), ("10", "100")].map(update).concat()
}

fn channels(overlay: &Overlay) -> usize {
    overlay.line("channel list").succeeds()["channels"].as_array().unwrap().len()
}

#[test]
fn each_step_is_seen_by_the_next_update() {
    let overlay = start();
    assert_eq!(versions(&overlay), "111");
    for (steps, expected) in [
        (&["start /studio/stable /studio/2 --percent 1"][..], "211"),
        (&["set /studio/stable --percent 10", "halt /studio/stable"], "211"),
        (&["set /studio/stable --percent 10"], "221"),
        (&["set /studio/stable --percent 0"], "221"),
        (&["abort /studio/stable"], "111"),
        (&["start /studio/stable /studio/2 --percent 10 --attempt 2"], "221"),
        (&["finish /studio/stable --attempt 2"], "222"),
    ] {
        assert_eq!(overlay.curl("edge-0", "/studio/stable/game", &[]), (200, b"1".into()));
        for step in steps {
            overlay.line(&format!("rollout {step}")).succeeds();
        }
        assert_eq!(versions(&overlay), expected, "{steps:?}");
    }
    assert_eq!(channels(&overlay), 1);
    eventually("HTTP has it", || overlay.curl("edge-0", "/studio/stable/game", &[]).1 == b"2");
}

#[test]
fn an_install_has_one_place_however_its_folder_is_spelt_and_before_it_exists() {
    let overlay = start();
    overlay.line("rollout start /studio/stable /studio/2 --percent 50").succeeds();
    std::os::unix::fs::symlink(".", overlay.path("link")).unwrap();
    let mut releases = std::collections::BTreeSet::new();
    for number in 0..40 {
        let release = |words: String| overlay.line(&words).succeeds()["release"].to_string();
        let foreseen = release(format!("update /studio/stable link/game-{number}/ --dry-run"));
        assert_eq!(
            release(format!("update /studio/stable game-{number} --download-only")),
            foreseen
        );
        assert_eq!(release(format!("update /studio/stable ./game-{number}")), foreseen);
        releases.insert(foreseen);
        if releases.len() == 2 && number >= 5 {
            return;
        }
    }
    panic!("all of 40 installs got {releases:?}");
}

/// A new path stands in for a container's new host name, which only root could give.
#[test]
fn an_install_keeps_its_place_in_a_rollout_wherever_it_turns_up() {
    let overlay = start();
    overlay.line("rollout start /studio/stable /studio/2 --percent 50").succeeds();
    let stays_behind = |folder: &String| {
        let report = overlay.line(&format!("update /studio/stable {folder}")).succeeds();
        report["release"] == "/studio/1"
    };
    let mut folder = (0..40).map(|number| format!("game-{number}")).find(stays_behind).unwrap();
    for number in 0..12 {
        let next = format!("moved-{number}");
        fs::rename(overlay.path(&folder), overlay.path(&next)).unwrap();
        assert!(stays_behind(&next), "it has drawn again at {next}");
        folder = next;
    }
}

#[test]
fn nothing_that_a_rollout_needs_is_retired_and_its_channel_does_not_move_past_it() {
    let overlay = start();
    overlay.line("rollout start /studio/stable /studio/2 --percent 2.5").succeeds();
    for release in ["/studio/1", "/studio/2", "/studio/2 --now"] {
        overlay.line(&format!("retire {release}")).fails_with(1);
    }
    publish(&overlay, 3, "");
    for words in [
        "channel set /studio/stable /studio/3",
        "publish build /studio/4 --channel /studio/stable",
        "rollout start /studio/stable /studio/3 --percent 1",
    ] {
        let refused = overlay.line(words).fails_with(1);
        assert!(refused.contains("has a rollout of /studio/2"), "{refused}");
    }
    let shown = json!({
        "channel": "/studio/stable", "release": "/studio/2", "previous": "/studio/1", "state": "running",
        "percent": 2.5,
    });
    assert_eq!(overlay.line("rollout show /studio/stable").succeeds(), shown);

    overlay.line("channel set /studio/stable /studio/2").succeeds();
    assert_eq!(versions(&overlay), "222");
    assert!(
        overlay.line("rollout abort /studio/stable").fails_with(1).contains("had been finished")
    );
    assert_eq!(channels(&overlay), 1);
}

#[test]
fn a_bad_step_is_refused_and_leaves_no_rollout() {
    let overlay = start();
    overlay.publish("/studio/file", b"x");
    overlay.line("secret new secret").succeeds();
    publish(&overlay, 3, " --secret secret");
    for (words, code, cause) in [
        ("start /studio/stable /studio/2 --percent 101", 2, "from 0 to 100"),
        ("start /studio/beta /studio/2 --percent 1", 3, "no channel /studio/beta"),
        ("start /studio/stable /studio/9 --percent 1", 3, "not published"),
        ("start /studio/stable /studio/1 --percent 1", 1, "already"),
        ("start /studio/stable /studio/file --percent 1", 1, "single file"),
        ("start /studio/stable /studio/3 --percent 1", 1, "needs a secret"),
        ("set /studio/stable --percent 1", 3, "has no rollout"),
        ("halt /studio/stable", 3, "has no rollout"),
        ("abort /studio/stable", 3, "has no rollout"),
        ("finish /studio/stable", 3, "has no rollout"),
    ] {
        let refused = overlay.line(&format!("rollout {words}")).fails_with(code);
        assert!(refused.contains(cause), "{words}: {refused}");
        assert_eq!(channels(&overlay), 1, "{words}");
    }
}

#[test]
fn key_undo_takes_back_a_thiefs_rollout_and_brings_back_the_owners() {
    let overlay = start();
    overlay.line("rollout start /studio/stable /studio/2 --percent 1").succeeds();
    assert_eq!(versions(&overlay), "211");
    let stolen = overlay.line("key add studio").succeeds()["key_id"].take();
    let stolen = stolen.as_str().unwrap();
    overlay.line(&format!("overlay export publisher studio thief --key {stolen}")).succeeds();
    publish(&overlay, 6, " --config thief/ridgeline.toml");
    for step in ["finish /studio/stable", "start /studio/stable /studio/6 --percent 100"] {
        overlay.line(&format!("rollout {step} --config thief/ridgeline.toml")).succeeds();
    }
    assert_eq!(versions(&overlay), "666");

    overlay.line(&format!("key revoke {stolen}")).succeeds();
    overlay.line(&format!("key undo {stolen} --since 1h --discard-under /studio")).succeeds();
    assert_eq!(overlay.line("rollout show /studio/stable").succeeds()["percent"], 1.0);
    assert_eq!(versions(&overlay), "211");
}
