//! `key undo` of a thief's acts that a redo could not replay as they were.

use super::before_the_redo::stable;
use super::{restore_with_origins, start};
use crate::common::Overlay;

/// The backup has two releases in `/studio/g` with the channel at the second, one that is retired, and a beta.
/// It lacks the `theft`, and the revocation. Gives the stolen key too.
fn robbed(theft: &[&str]) -> (Overlay, String) {
    let mut overlay = start();
    ["1", "2", "3", "4"].into_iter().for_each(|build| overlay.build(build));
    overlay.export("studio");
    let stolen = overlay.line("key add studio").succeeds()["key_id"].take();
    let stolen = stolen.as_str().unwrap().to_owned();
    overlay.export("thief");
    for step in [
        "publish 1 /studio/g/1",
        "publish 2 /studio/g/2 --channel /studio/stable",
        "publish 4/game /studio/old/1",
        "retire /studio/old/1",
    ] {
        overlay.on("studio", step).succeeds();
    }
    overlay.line("registry backup backup").succeeds();
    overlay.on("studio", "publish 3 /studio/beta").succeeds();
    for step in theft {
        overlay.on("thief", step).succeeds();
    }
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    restore_with_origins(&mut overlay, "backup");
    (overlay, stolen)
}

const MOVE_AND_RETIRE: [&str; 2] =
    ["channel set /studio/stable /studio/beta --no-estimate", "retire /studio/g --recursive"];

fn assert_is_undone(overlay: &Overlay, stolen: &str) {
    assert_eq!(stable(overlay), "/studio/beta");
    overlay.on("studio", &format!("key undo {stolen} --since 0")).succeeds();
    assert_eq!(overlay.names("--held"), ["/studio/old/1"]);
    assert_eq!(stable(overlay), "/studio/g/2");
}

#[test]
fn a_thiefs_retire_stays_the_thiefs_though_one_of_its_names_is_still_in_use() {
    let (overlay, stolen) = robbed(&MOVE_AND_RETIRE);
    assert!(overlay.line("registry redo").fails_with(1).contains("/studio/g/1"));
    overlay.on("studio", "publish 3 /studio/beta").succeeds();
    overlay.line("registry redo").succeeds();
    assert_is_undone(&overlay, &stolen);
}

#[test]
fn what_a_redo_makes_for_a_thief_after_a_forced_one_stays_the_thiefs() {
    let (overlay, stolen) = robbed(&MOVE_AND_RETIRE);
    overlay.line("registry redo --force").succeeds();
    overlay.on("studio", "publish 3 /studio/beta").succeeds();
    overlay.on("studio", &format!("key undo {stolen} --since 0")).succeeds();
    let said = overlay.line("registry redo").fails_with(1);
    assert!(said.contains("key undo") && said.contains(&stolen), "{said}");
    assert_is_undone(&overlay, &stolen);
    overlay.line("registry redo").succeeds();
    assert_eq!(stable(&overlay), "/studio/g/2");
}

#[test]
#[should_panic(expected = "known issue: the redo makes the thief's move after the undo")]
fn a_redo_after_key_undo_gives_players_no_choice_of_the_thiefs() {
    let (overlay, stolen) = robbed(&MOVE_AND_RETIRE);
    overlay.line("registry redo --force").succeeds();
    overlay.on("studio", "publish 3 /studio/beta").succeeds();
    overlay.on("studio", &format!("key undo {stolen} --since 0")).succeeds();
    overlay.line("registry redo");
    assert!(
        stable(&overlay) == "/studio/g/2",
        "known issue: the redo makes the thief's move after the undo"
    );
}
