//! `key undo` and `registry redo` put a channel back together with its rollout.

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
