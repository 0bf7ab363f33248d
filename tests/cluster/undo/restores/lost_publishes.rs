//! Names whose publish a restore has lost, and the rollouts and labels that concern them.

use serde_json::json;

use super::before_the_redo::{restored, stable};
use crate::common::{Overlay, eventually};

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
fn a_repeated_abort_of_an_earlier_rollout_keeps_no_lost_one_away() {
    let [publish, begin] = LOST_ROLLOUT;
    let abort = "rollout abort /studio/stable /studio/2";
    let overlay = restored(
        &["rollout start /studio/stable /studio/2 --percent 1 --no-estimate", abort],
        &[publish, begin],
    );
    overlay.line("registry redo --force").succeeds();
    overlay.line(abort).succeeds();
    assert_eq!(rollout_after_next_redo(&overlay), "/studio/3");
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
