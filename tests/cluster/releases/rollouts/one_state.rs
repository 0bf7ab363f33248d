//! Whatever changes a channel takes its rollout into account.

use super::{channels, publish, start, versions};

const START: &str = "rollout start /studio/stable /studio/2 --percent 10";

#[test]
fn a_rollback_during_a_rollout_takes_its_installs_back_and_a_repeated_move_does_not() {
    let overlay = start();
    publish(&overlay, 3, " --channel /studio/stable");
    overlay.line(START).succeeds();
    publish(&overlay, 3, " --channel /studio/stable");
    overlay.line("channel set /studio/stable /studio/3 --if-at /studio/1").succeeds();
    overlay.line("channel set /studio/stable /studio/3 --if-at /studio/9").fails_with(1);
    assert_eq!(versions(&overlay), "223");

    let report = overlay.line("channel set /studio/stable /studio/3").succeeds();
    assert_eq!(versions(&overlay), "333");
    assert_eq!(report["aborted"], "/studio/2");
}

#[test]
fn a_promotion_finishes_the_rollout_and_can_be_rolled_back() {
    let overlay = start();
    overlay.line(START).succeeds();
    overlay.line("channel set /studio/stable /studio/2").succeeds();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    assert_eq!(versions(&overlay), "111");
}

#[test]
fn a_channel_is_deleted_with_its_rollout() {
    let overlay = start();
    overlay.line(START).succeeds();
    overlay.line("channel delete /studio/stable").succeeds();
    assert_eq!(channels(&overlay), 0);
}

#[test]
fn no_published_name_is_in_a_rollouts_way() {
    let overlay = start();
    for taken in ["rollout", "share/x", "shares/.ridgeline/share-1000"] {
        overlay.publish(&format!("/studio/stable.ridgeline-{taken}"), b"a replay");
    }
    overlay.line(START).succeeds();
    assert_eq!(versions(&overlay), "221");
}

#[test]
fn a_repeated_start_does_not_undo_an_abort() {
    let overlay = start();
    for (option, hint) in [("", "--attempt 2"), (" --attempt 2", "--attempt 3")] {
        overlay.line(&format!("{START}{option}")).succeeds();
        overlay.line("rollout abort /studio/stable").succeeds();
        let refused = overlay.line(&format!("{START}{option}")).fails_with(1);
        assert!(refused.contains(hint), "{refused}");
    }
    assert_eq!(versions(&overlay), "111");
}

#[test]
fn a_repeated_finish_does_not_end_the_next_rollout_at_its_full_share() {
    let overlay = start();
    publish(&overlay, 3, "");
    for step in [
        START,
        "rollout finish /studio/stable",
        "rollout start /studio/stable /studio/3 --percent 100",
    ] {
        overlay.line(step).succeeds();
    }
    assert!(overlay.line("rollout finish /studio/stable").fails_with(2).contains("add /studio/3"));
}

#[test]
fn a_repeated_step_does_not_widen_the_next_rollout() {
    let overlay = start();
    publish(&overlay, 3, "");
    let step = |words: &str| overlay.line(&format!("rollout {words}"));
    step("start /studio/stable /studio/3 --percent 50").succeeds();
    step("finish /studio/stable").succeeds();
    overlay.line(START).succeeds();

    for unnamed in ["finish /studio/stable", "set /studio/stable --percent 50"] {
        assert!(step(unnamed).fails_with(2).contains("add /studio/2"));
    }
    assert_eq!(step("finish /studio/stable /studio/3").succeeds()["release"], "/studio/3");
    for word in ["set --percent 50", "halt", "abort"] {
        step(&format!("{word} /studio/stable /studio/3")).fails_with(1);
    }
    assert_eq!(versions(&overlay), "223");

    step("set /studio/stable --percent 5").succeeds();
    step("halt /studio/stable").succeeds();
    step("finish /studio/stable /studio/2").succeeds();
    assert_eq!(versions(&overlay), "222");
}

#[test]
fn a_repeated_finish_does_not_ship_the_next_attempt_at_its_release() {
    let overlay = start();
    let finish = "rollout finish /studio/stable /studio/2";
    let again = format!("{START} --attempt 2");
    for step in [START, finish, "channel set /studio/stable /studio/1", &again] {
        overlay.line(step).succeeds();
    }
    assert!(overlay.line(finish).fails_with(1).contains("--attempt 2"));
    assert_eq!(versions(&overlay), "221");
}

#[test]
fn a_channel_takes_another_games_release_only_when_asked() {
    let overlay = start();
    publish(&overlay, 3, " --game fern --channel /studio/stable");
    publish(&overlay, 4, " --game moss");
    for words in [
        "channel set /studio/stable /studio/4",
        "rollout start /studio/stable /studio/4 --percent 100",
        "publish build /studio/5 --game moss --channel /studio/stable",
    ] {
        let refused = overlay.line(words).fails_with(1);
        assert!(refused.contains("another game"), "{refused}");
    }
    assert_eq!(versions(&overlay), "333");
    overlay.line("channel set /studio/stable /studio/4 --allow-kind-change").succeeds();
}

/// A key that can only add names may publish one under that file.
#[test]
fn a_channel_that_points_to_a_single_file_has_no_paths() {
    let overlay = start();
    overlay.publish("/studio/setup", b"promoted");
    overlay.publish("/studio/setup/extra", b"never promoted");
    overlay.line("channel set /studio/latest /studio/setup").succeeds();
    assert_eq!(overlay.curl("edge-0", "/studio/latest", &[]).0, 200);
    assert_eq!(overlay.curl("edge-0", "/studio/latest/extra", &[]).0, 404);
}
