//! Names whose publish a restore has lost, and the rollouts, labels and purges that concern them.

use std::fs;

use serde_json::json;

use super::before_the_redo::{restored, stable};
use super::{ORIGINS, await_index, restore_with_origins, start};
use crate::common::{Overlay, eventually, noise};
use crate::undo::remains::origin_files_with;

#[test]
fn a_redo_keeps_what_was_published_with_revive_since_the_restore() {
    let jobs = ["publish 3 /studio/purged", "publish 4/game /studio/retired"];
    let overlay =
        restored(&[], &[jobs[0], jobs[1], "retire /studio/purged --now", "retire /studio/retired"]);
    for job in jobs {
        overlay.line(&format!("{job} --revive")).succeeds();
    }
    let redone = overlay.line("registry redo").succeeds();
    for list in ["retired", "deleted", "withdrawn"] {
        assert_eq!(redone[list], json!([]), "{list}");
    }
    for name in ["/studio/purged/game", "/studio/retired"] {
        eventually("the edge serves it", || overlay.get(name, &[]).is_ok());
    }
}

/// The release that is rolled out after `/studio/3` has been published again, and the redo repeated.
fn rollout_after_next_redo(overlay: &Overlay) -> serde_json::Value {
    overlay.line("publish 3 /studio/3").succeeds();
    overlay.line("registry redo").succeeds();
    overlay.line("rollout show /studio/stable").json["release"].clone()
}

const LOST_ROLLOUT: [&str; 2] =
    ["publish 3 /studio/3", "rollout start /studio/stable /studio/3 --percent 10 --no-estimate"];

#[test]
fn a_rollout_that_one_redo_could_not_bring_back_is_brought_back_by_the_next() {
    let [publish, begin] = LOST_ROLLOUT;
    let overlay =
        restored(&[], &["channel set /studio/stable /studio/2 --no-estimate", publish, begin]);
    assert!(overlay.line("registry redo").fails_with(1).contains("/studio/3"));
    assert_eq!(rollout_after_next_redo(&overlay), "/studio/3");
    assert_eq!(stable(&overlay), "/studio/2");
}

#[test]
fn so_is_one_whose_predecessor_a_forced_redo_has_ended() {
    let [publish, begin] = LOST_ROLLOUT;
    let overlay = restored(
        &["rollout start /studio/stable /studio/2 --percent 1 --no-estimate"],
        &["rollout abort /studio/stable", publish, begin],
    );
    overlay.line("registry redo --force").succeeds();
    overlay.line("rollout show /studio/stable").fails_with(3);
    assert_eq!(rollout_after_next_redo(&overlay), "/studio/3");
}

#[test]
fn a_rollout_outlasts_a_redo_that_moves_its_channel_after_delivery_has_resumed() {
    let [publish, begin] = LOST_ROLLOUT;
    let overlay =
        restored(&[], &["publish 4 /studio/4 --channel /studio/stable --no-delta", publish, begin]);
    overlay.line("registry redo --force").succeeds();
    overlay.line("publish 4 /studio/4").succeeds();
    overlay.line("registry redo").fails_with(1);
    assert_eq!(rollout_after_next_redo(&overlay), "/studio/3");
    assert_eq!(stable(&overlay), "/studio/4");
}

#[test]
fn an_abort_that_finds_no_rollout_after_a_forced_redo_outlasts_the_next_one() {
    let [publish, begin] = LOST_ROLLOUT;
    let abort = "rollout abort /studio/stable";
    let overlay = restored(
        &["rollout start /studio/stable /studio/2 --percent 1 --no-estimate"],
        &[abort, publish, begin],
    );
    overlay.line("registry redo --force").succeeds();
    overlay.line(abort).succeeds();
    assert!(rollout_after_next_redo(&overlay).is_null());
}

#[test]
fn a_move_by_hand_between_two_redos_overrules_the_lost_rollout() {
    let [publish, begin] = LOST_ROLLOUT;
    let to_second = "channel set /studio/stable /studio/2 --no-estimate";
    let overlay = restored(&[], &[to_second, publish, begin]);
    overlay.line("registry redo --force").succeeds();
    overlay.line(to_second).succeeds();
    assert!(rollout_after_next_redo(&overlay).is_null());
}

#[test]
fn a_recursive_purge_before_the_redo_misses_no_name_whose_publish_was_lost() {
    let job = "publish 4/game /studio/leaks/lost";
    // The lost retire makes sure that a redo is needed.
    let overlay = restored(&["publish 3/game /studio/leaks/known"], &[job, "retire /studio/2"]);
    let purge = "retire /studio/leaks --recursive --now";
    assert!(overlay.line(purge).fails_with(1).contains("/studio/leaks/lost"));
    assert_eq!(overlay.line("retire /studio/leaks/known --undo").code, 3);
    for step in ["registry redo", job, purge] {
        overlay.line(step).succeeds();
    }
    assert!(overlay.line(job).fails_with(1).contains("--revive"));
}

#[test]
fn a_recursive_purge_after_the_redo_fails_while_origins_keep_a_lost_publish_in_its_folder() {
    let mut overlay = start();
    overlay.publish("/studio/leaks/known", b"known");
    overlay.line("registry backup backup").succeeds();
    let jobs = ["publish 0 /studio/leaks/lost", "publish 1 /studio/leaks-not"];
    for (seed, job) in (0..).zip(jobs) {
        fs::write(overlay.path(&seed.to_string()), noise(seed, 9000)).unwrap();
        overlay.line(job).succeeds();
    }
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo").succeeds();
    let is_stored = |seed| !origin_files_with(&overlay, &noise(seed, 9000)[4000..4064]).is_empty();
    let purge = "retire /studio/leaks --recursive --now";
    let said = overlay.line(purge).fails_with(1);
    assert!(said.contains("/studio/leaks/lost") && !said.contains("leaks-not"), "{said}");
    assert!(is_stored(0));
    overlay.line("publisher abort-uploads studio").succeeds();
    eventually("origins erase it", || !is_stored(0));
    overlay.line(purge).succeeds();
}

#[test]
fn a_redo_asks_for_the_label_of_a_lost_release_that_is_published_again_without_it() {
    let overlay = restored(
        &["publish 3 /studio/3 --channel /studio/beta --game fern"],
        &["publish 4 /studio/4 --channel /studio/beta --no-delta"],
    );
    overlay.line("publish 4 /studio/4").succeeds();
    assert!(overlay.line("registry redo --dry-run").fails_with(1).contains("--game fern"));
    assert!(overlay.line("registry redo").fails_with(1).contains("--game fern"));
    overlay.line("publish 4 /studio/4 --game fern").succeeds();
    overlay.line("registry redo").succeeds();
    overlay.line("publish 2 /studio/other --game other").succeeds();
    let said = overlay.line("channel set /studio/beta /studio/other --no-estimate").fails_with(1);
    assert!(said.contains("another game"), "{said}");
}

#[test]
fn a_redo_asks_for_no_label_of_a_lost_release_that_the_operator_has_overruled() {
    let overlay =
        restored(&[], &["publish 3 /studio/3 --channel /studio/stable --no-delta --game fern"]);
    overlay.line("channel set /studio/stable /studio/2 --no-estimate").succeeds();
    overlay.line("registry redo").succeeds();
    assert_eq!(stable(&overlay), "/studio/2");
}
