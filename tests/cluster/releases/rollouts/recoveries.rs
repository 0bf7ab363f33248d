//! `key undo` puts a channel back together with its rollout.

use super::{publish, start, versions};
use crate::common::Overlay;

const AS_THIEF: &str = " --config thief/ridgeline.toml";

/// Gives the id of a key whose settings are in `thief/`.
fn steal_key(overlay: &Overlay) -> String {
    let stolen = overlay.line("key add studio").succeeds()["key_id"].take();
    let stolen = stolen.as_str().unwrap();
    overlay.line(&format!("overlay export publisher studio thief --key {stolen}")).succeeds();
    stolen.to_owned()
}

fn take_steps(overlay: &Overlay, steps: &[&str], options: &str) {
    for step in steps {
        overlay.line(&format!("rollout {step}{options}")).succeeds();
    }
}

#[test]
fn an_undo_reopens_no_rollout_over_a_later_release() {
    let overlay = start();
    take_steps(&overlay, &["start /studio/stable /studio/2 --percent 10"], "");
    let stolen = steal_key(&overlay);
    take_steps(&overlay, &["finish /studio/stable"], AS_THIEF);
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    publish(&overlay, 3, " --channel /studio/stable");
    overlay.line(&format!("key undo {stolen} --since 1h")).succeeds();
    assert_eq!(versions(&overlay), "333");
}

#[test]
fn an_undo_gives_no_rollout_the_share_of_another() {
    let overlay = start();
    publish(&overlay, 3, "");
    take_steps(&overlay, &["start /studio/stable /studio/2 --percent 1"], "");
    let stolen = steal_key(&overlay);
    let theft = ["abort /studio/stable", "start /studio/stable /studio/3 --percent 100"];
    take_steps(&overlay, &theft, AS_THIEF);
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    take_steps(&overlay, &["set /studio/stable --percent 10"], "");
    overlay.line(&format!("key undo {stolen} --since 1h")).succeeds();
    let shown = overlay.line("rollout show /studio/stable").succeeds();
    assert_eq!([&shown["release"], &shown["state"]], ["/studio/2", "halted"]);
}

#[test]
fn an_undo_reopens_no_rollout_that_the_owner_has_aborted_after_the_thief() {
    let overlay = start();
    take_steps(&overlay, &["start /studio/stable /studio/2 --percent 10"], "");
    let stolen = steal_key(&overlay);
    take_steps(&overlay, &["abort /studio/stable"], AS_THIEF);
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    take_steps(&overlay, &["abort /studio/stable"], "");
    overlay.line(&format!("key undo {stolen} --since 1h")).succeeds();
    assert_eq!(versions(&overlay), "111");
}

/// The thief runs a command, the owner runs the same, and the theft is undone.
fn undo_after_both_ran(overlay: &Overlay, command: &str) {
    let stolen = steal_key(overlay);
    overlay.line(&format!("{command}{AS_THIEF}")).succeeds();
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    overlay.line(command).succeeds();
    overlay.line(&format!("key undo {stolen} --since 1h")).succeeds();
}

#[test]
fn an_undo_keeps_a_halt_that_the_owner_has_repeated() {
    let overlay = start();
    take_steps(&overlay, &["start /studio/stable /studio/2 --percent 100"], "");
    undo_after_both_ran(&overlay, "rollout halt /studio/stable");
    assert_eq!(versions(&overlay), "111");
}

#[test]
fn an_undo_keeps_a_rollback_that_the_owner_has_repeated() {
    let overlay = start();
    overlay.line("channel set /studio/stable /studio/2").succeeds();
    undo_after_both_ran(&overlay, "channel set /studio/stable /studio/1");
    assert_eq!(versions(&overlay), "111");
}

#[test]
fn an_undo_keeps_a_retire_that_the_owner_has_repeated() {
    let overlay = start();
    undo_after_both_ran(&overlay, "retire /studio/2");
    let is_retired = overlay.line("ls /studio/2").code == 3;
    assert!(is_retired, "a retire that changes nothing leaves no trace");
}

#[test]
fn an_undo_keeps_the_return_of_a_name_that_the_owner_has_repeated() {
    let overlay = start();
    overlay.line("retire /studio/2").succeeds();
    undo_after_both_ran(&overlay, "retire /studio/2 --undo");
    let is_live = overlay.line("ls /studio/2").code == 0;
    assert!(is_live, "an undo that changes nothing leaves no trace");
}

#[test]
fn an_add_only_key_can_find_a_name_live_that_another_has_brought_back() {
    let overlay = start();
    let name = "/studio/replays/1";
    overlay.publish(name, b"1");
    let key = overlay.line("key add studio --folder /studio/replays --add-only").succeeds();
    let key = key["key_id"].as_str().unwrap();
    overlay.line(&format!("overlay export publisher studio server --key {key}")).succeeds();
    steal_key(&overlay);
    overlay.line(&format!("retire {name}")).succeeds();
    overlay.line(&format!("retire {name} --undo{AS_THIEF}")).succeeds();
    overlay.line(&format!("retire {name} --undo --config server/ridgeline.toml")).succeeds();
}

#[test]
fn a_rollout_that_an_undo_has_put_back_goes_on_as_the_same_attempt() {
    let overlay = start();
    take_steps(&overlay, &["start /studio/stable /studio/2 --percent 10"], "");
    let stolen = steal_key(&overlay);
    take_steps(&overlay, &["abort /studio/stable"], AS_THIEF);
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    overlay.line(&format!("key undo {stolen} --since 1h")).succeeds();
    take_steps(&overlay, &["set /studio/stable /studio/2 --percent 50"], "");
}

#[test]
fn an_undo_forgets_no_attempt_that_the_owner_has_ended() {
    let overlay = start();
    let stolen = steal_key(&overlay);
    let begin = "start /studio/stable /studio/2 --percent 10";
    let second = format!("{begin} --attempt 2");
    take_steps(&overlay, &[begin, "abort /studio/stable", &second], "");
    take_steps(&overlay, &["finish /studio/stable /studio/2 --attempt 2"], AS_THIEF);
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    for _ in 0..2 {
        overlay.line(&format!("key undo {stolen} --since 1h")).succeeds();
    }
    let set = "rollout set /studio/stable /studio/2 --percent 50";
    assert!(overlay.line(set).fails_with(1).contains("--attempt 2"));
    overlay.line(&format!("{set} --attempt 2")).succeeds();
    take_steps(&overlay, &["abort /studio/stable"], "");
    assert!(overlay.line(&format!("rollout {second}")).fails_with(1).contains("--attempt 3"));
}

#[test]
fn an_undo_brings_back_all_but_the_folder_that_the_owner_has_retired_again() {
    let overlay = start();
    for name in ["old/1", "old/2", "new/1"] {
        overlay.publish(&format!("/studio/replays/{name}"), name.as_bytes());
    }
    let stolen = steal_key(&overlay);
    overlay.line(&format!("retire /studio/replays --recursive{AS_THIEF}")).succeeds();
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    overlay.line("retire /studio/replays/old --recursive").succeeds();
    let undone = overlay.line(&format!("key undo {stolen} --since 1h")).succeeds();
    assert_eq!(undone["restored"], serde_json::json!(["/studio/replays/new/1"]));
    assert_eq!(undone["left_alone"], 2);
}

#[test]
fn a_rollout_can_be_stopped_while_its_channels_release_is_under_a_revoked_key() {
    let overlay = start();
    let stolen = steal_key(&overlay);
    publish(&overlay, 6, &format!(" --channel /studio/stable{AS_THIEF}"));
    take_steps(&overlay, &["start /studio/stable /studio/2 --percent 100"], AS_THIEF);
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    take_steps(&overlay, &["halt /studio/stable", "abort /studio/stable"], "");
}

#[test]
fn a_thiefs_secret_that_was_freed_makes_no_publish_need_a_flag() {
    let overlay = start();
    let stolen = steal_key(&overlay);
    overlay.line("secret new secret").succeeds();
    overlay.line(&format!("publish build/game /studio/x --secret secret{AS_THIEF}")).succeeds();
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    assert!(overlay.line("publish build /studio/3").fails_with(1).contains("--public"));
    overlay.line(&format!("key undo {stolen} --since 1h --discard-under /studio --now")).succeeds();
    publish(&overlay, 3, "");
}
