//! Commands and jobs that come between a restore and the end of its redo, or just after.

use ridgeline_durable::state_file;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::catalogue::lost::{LostChanges, act_of};

use super::{ORIGINS, await_index, restore_with_origins, start};
use crate::common::{Overlay, eventually};

/// The backup has releases 1 and 2, with the channel at the first. Builds 3 and 4 are at hand.
pub(super) fn restored(before_backup: &[&str], lost: &[&str]) -> Overlay {
    let mut overlay = start();
    ["1", "2", "3", "4"].into_iter().for_each(|build| overlay.build(build));
    let first = ["publish 1 /studio/1 --channel /studio/stable", "publish 2 /studio/2"];
    for step in [&first, before_backup, &["registry backup backup"], lost].concat() {
        overlay.line(step).succeeds();
    }
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore_with_origins(&mut overlay, "backup");
    overlay
}

pub(super) fn stable(overlay: &Overlay) -> serde_json::Value {
    overlay.line("channel show /studio/stable").succeeds()["release"].take()
}

#[test]
fn a_command_that_the_redo_would_reverse_does_not_succeed_before_it() {
    let overlay = restored(
        &["publish 3 /studio/3", "publish 4 /studio/4", "retire /studio/4"],
        &[
            "channel set /studio/stable /studio/2 --no-estimate",
            "retire /studio/3",
            "retire /studio/4 --undo",
        ],
    );
    let reversals = [
        "channel set /studio/stable /studio/1 --no-estimate",
        "retire /studio/3 --undo",
        "publish 3 /studio/3 --revive",
        "retire /studio/4",
    ];
    for step in reversals {
        assert!(overlay.line(step).fails_with(5).contains("registry redo"), "{step}");
    }
    overlay.line("registry redo").succeeds();
    for step in reversals {
        overlay.line(step).succeeds();
    }
    overlay.line("registry redo").succeeds();
    assert_eq!(stable(&overlay), "/studio/1");
    assert_eq!(overlay.names("--held")[0], "/studio/4");
}

#[test]
fn no_step_goes_on_from_a_rollout_whose_abort_was_lost() {
    let overlay = restored(
        &["rollout start /studio/stable /studio/2 --percent 1 --no-estimate"],
        &["rollout abort /studio/stable"],
    );
    overlay.export("studio");
    overlay.line("rollout finish /studio/stable /studio/2").fails_with(5);
    let said =
        overlay.on("studio", "channel set /studio/stable /studio/2 --no-estimate").fails_with(5);
    assert!(said.contains("registry redo"), "{said}");
    overlay.line("registry redo").succeeds();
    assert_eq!(stable(&overlay), "/studio/1");
}

#[test]
fn a_second_redo_leaves_what_was_published_with_revive_after_the_first() {
    let overlay = restored(
        &[],
        &[
            "publish 3 /studio/3",
            "retire /studio/3",
            "publish 4 /studio/4 --channel /studio/stable",
        ],
    );
    assert!(overlay.line("registry redo").fails_with(1).contains("--revive"));
    overlay.line("publish 3 /studio/3 --revive").succeeds();
    overlay.line("publish 4 /studio/4").succeeds();
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.names("--held"), [""; 0]);
}

#[test]
fn a_job_that_is_run_again_ships_no_lost_release_that_was_rolled_back_or_aborted() {
    let jobs = ["publish 3 /studio/3 --channel /studio/stable --no-delta", "publish 4 /studio/4"];
    let overlay = restored(
        &[],
        &[
            jobs[0],
            "channel set /studio/stable /studio/1 --no-estimate",
            jobs[1],
            "rollout start /studio/stable /studio/4 --percent 1 --no-estimate",
            "rollout abort /studio/stable",
        ],
    );
    let redone = overlay.line("registry redo").succeeds();
    assert_eq!(redone["withdrawn"], serde_json::json!(["/studio/3", "/studio/4"]));
    for job in jobs {
        assert!(overlay.line(job).fails_with(1).contains("--revive"), "{job}");
    }
    assert_eq!(stable(&overlay), "/studio/1");
}

#[test]
fn a_move_that_only_the_second_redo_can_make_keeps_its_author() {
    let overlay =
        restored(&[], &["publish 3 /studio/3 --channel /studio/stable", "retire /studio/2"]);
    overlay.line("registry redo").fails_with(1);
    overlay.line("publish 3 /studio/3").succeeds();
    overlay.line("registry redo").succeeds();
    let log = overlay.command().args(["channel", "log", "/studio/stable"]).output().unwrap();
    let log = String::from_utf8(log.stdout).unwrap();
    assert!(log.contains("/studio/3") && !log.contains("root key"), "{log}");
}

#[test]
fn a_start_and_an_abort_of_the_same_second_are_both_made_again() {
    let start = "rollout start /studio/stable /studio/2 --percent 1 --no-estimate";
    let overlay = restored(&[], &[start, "rollout abort /studio/stable"]);
    super::await_answers(&overlay);
    for id in ORIGINS {
        let path = super::origins_file(&overlay, id, "lost-changes-").unwrap();
        let mut lost: LostChanges = state_file::read(&path, LostChanges::FORMAT).unwrap().unwrap();
        let (_, first) = act_of(&lost.acts[0]).unwrap();
        for entry in &mut lost.acts {
            if let Entry::Channel(moved) = entry {
                moved.by = first;
            }
        }
        state_file::write(&path, LostChanges::FORMAT, &lost).unwrap();
    }
    overlay.line("registry redo").succeeds();
    assert!(overlay.line(start).fails_with(1).contains("--attempt 2"));
}

#[test]
fn a_finished_rollout_is_no_rollback_but_a_move_to_any_release_of_the_backup_is() {
    let overlay = restored(
        &[],
        &[
            "publish 3 /studio/3",
            "rollout start /studio/stable /studio/3 --percent 1 --no-estimate",
            "rollout finish /studio/stable /studio/3",
            "publish 4 /studio/4 --channel /studio/stable",
            "channel set /studio/stable /studio/2 --no-estimate",
        ],
    );
    let redone = overlay.line("registry redo").succeeds();
    assert_eq!(redone["withdrawn"], serde_json::json!(["/studio/4"]));
}

#[test]
fn a_failed_redos_way_back_is_nobodys_decision() {
    let overlay = restored(
        &[],
        &[
            "channel set /studio/stable /studio/2 --no-estimate",
            "publish 3 /studio/3 --channel /studio/stable",
            "publish 4 /studio/4",
            "rollout start /studio/stable /studio/4 --percent 1 --no-estimate",
        ],
    );
    overlay.line("registry redo").fails_with(1);
    for step in ["publish 3 /studio/3", "publish 4 /studio/4", "registry redo"] {
        overlay.line(step).succeeds();
    }
    assert_eq!(stable(&overlay), "/studio/3");
}

#[test]
fn a_purged_name_that_is_published_again_before_the_redo_is_deleted_again() {
    let overlay = restored(&[], &["publish 3/game /studio/leak", "retire /studio/leak --now"]);
    overlay.line("publish 3/game /studio/leak").succeeds();
    assert_eq!(overlay.line("registry redo").succeeds()["deleted"][0], "/studio/leak");
    assert_ne!(overlay.line("retire /studio/leak --undo").code, 0);
}

#[test]
fn a_rerun_after_a_restore_overwrites_no_later_lost_release() {
    let jobs =
        [3, 4].map(|at| format!("publish {at} /studio/{at} --channel /studio/stable --no-delta"));
    let overlay = restored(&[], &[&jobs[0], &jobs[1]]);
    overlay.line("publish 4 /studio/4").succeeds();
    overlay.line("registry redo").succeeds();
    eventually("the edge follows the restore", || overlay.get("/studio/4/game", &[]).is_ok());
    assert!(overlay.line(&jobs[0]).fails_with(1).contains("stays where it is"));
    overlay.line(&jobs[1]).succeeds();
    assert_eq!(stable(&overlay), "/studio/4");
}

#[test]
fn a_rollback_after_a_forced_redo_outlasts_the_next_one_and_the_next_restore() {
    let mut overlay = restored(&[], &["publish 3 /studio/3 --channel /studio/stable"]);
    for step in [
        "registry redo --force",
        "channel set /studio/stable /studio/1 --no-estimate",
        "publish 3 /studio/3",
        "registry redo",
        "registry backup later",
    ] {
        overlay.line(step).succeeds();
    }
    assert_eq!(stable(&overlay), "/studio/1");
    restore_with_origins(&mut overlay, "later");
    overlay.line("registry redo").succeeds();
    assert_eq!(stable(&overlay), "/studio/1");
}

#[test]
fn a_lost_release_that_was_rolled_back_is_not_called_deleted() {
    let job = "publish 3 /studio/3 --channel /studio/stable --no-delta";
    let overlay = restored(&[], &[job, "channel set /studio/stable /studio/1 --no-estimate"]);
    overlay.line("registry redo").succeeds();
    let said = overlay.line(job).fails_with(1);
    assert!(said.contains("rolled back") && !said.contains("retire --now"), "{said}");
}

#[test]
fn a_dry_run_notices_that_a_channels_release_was_lost() {
    let overlay =
        restored(&[], &["publish 3 /studio/3 --channel /studio/stable", "retire /studio/1"]);
    let foreseen = overlay.line("registry redo --dry-run").fails_with(1);
    assert!(foreseen.contains("/studio/3, which must be published again"), "{foreseen}");
    assert!(!foreseen.contains("Retired:") && !foreseen.contains("moved:"), "{foreseen}");
    overlay.line("publish 3 /studio/3").succeeds();
    let mut planned = overlay.line("registry redo --dry-run").succeeds();
    assert_eq!(stable(&overlay), "/studio/1");
    let mut made = overlay.line("registry redo").succeeds();
    for field in ["channels", "retired"] {
        assert_eq!(planned[field].take(), made[field].take());
    }
}

#[test]
fn a_publish_that_is_told_to_wait_for_the_redo_moves_its_channel_after_it() {
    let overlay = restored(&[], &["channel set /studio/stable /studio/2 --no-estimate"]);
    let job = "publish 3 /studio/3 --channel /studio/stable --no-delta";
    assert!(overlay.line(&format!("{job} --timeout 15")).fails_with(5).contains("registry redo"));
    overlay.line("registry redo").succeeds();
    eventually("the edge follows the restore", || overlay.get("/studio/2/game", &[]).is_ok());
    overlay.line(job).succeeds();
    assert_eq!(stable(&overlay), "/studio/3");
}

#[test]
fn a_redo_notices_that_it_brings_a_name_back_under_a_replaced_key() {
    let overlay = restored(
        &["retire /studio/2", "key add studio", "key resign --all"],
        &["retire /studio/2 --undo"],
    );
    let said = overlay.line("registry redo").fails_with(1);
    assert!(said.contains("key resign") && said.contains("Delivery resumes"), "{said}");
    overlay.line(&format!("key resign studio --from {}", overlay.key)).succeeds();
    overlay.line("registry redo").succeeds();
    let revoked = overlay.line(&format!("key revoke {}", overlay.key)).succeeds();
    assert_eq!(revoked["offline"]["names"], 0);
}

#[test]
fn a_revival_of_loose_files_that_the_redo_would_reverse_does_not_succeed_before_it() {
    let job = "publish 3 /studio/loose --each --unchanged-for 0";
    let overlay = restored(&[job], &["retire /studio/loose --recursive --now"]);
    let revival = format!("{job} --revive");
    assert!(overlay.line(&revival).fails_with(5).contains("registry redo"));
    overlay.line("registry redo").succeeds();
    overlay.line(&revival).succeeds();
}
