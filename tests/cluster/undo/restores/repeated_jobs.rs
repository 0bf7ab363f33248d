//! Jobs that are run again after a redo which could not log their first run.

use super::before_the_redo::restored;
use super::{ORIGINS, await_index, restore_with_origins, start};
use crate::common::Overlay;

const START_3: &str = "rollout start /studio/stable /studio/3 --percent 100 --no-estimate";
const FINISH_3: &str = "rollout finish /studio/stable /studio/3";
const JOB_3: [&str; 3] = ["publish 3 /studio/3", START_3, FINISH_3];

fn run(overlay: &Overlay, steps: &[&str]) {
    for step in steps {
        overlay.line(step).succeeds();
    }
}

fn assert_needs_attempt(overlay: &Overlay, step: &str, attempt: u8) {
    let said = overlay.line(step).fails_with(1);
    assert!(said.contains(&format!("--attempt {attempt}")), "{said}");
}

#[test]
fn a_lost_rollout_that_a_later_release_had_followed_counts_once() {
    let hotfix = "publish 4 /studio/4 --channel /studio/stable";
    let overlay = restored(&[], &[&JOB_3[..], &[hotfix]].concat());
    overlay.line("registry redo").fails_with(1);
    run(&overlay, &["publish 4 /studio/4", "registry redo", "registry redo", JOB_3[0]]);
    assert_needs_attempt(&overlay, START_3, 2);

    let second = format!("{START_3} --attempt 2");
    run(&overlay, &[&second, "rollout abort /studio/stable", "registry redo"]);
    assert_needs_attempt(&overlay, &second, 3);
}

#[test]
fn a_lost_rollout_still_counts_after_a_second_restore_from_the_same_backup() {
    let hotfix = "publish 4 /studio/4 --channel /studio/stable";
    let mut overlay = restored(&[], &[&JOB_3[..], &[hotfix]].concat());
    run(&overlay, &["publish 4 /studio/4", "registry redo"]);
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore_with_origins(&mut overlay, "backup");
    run(&overlay, &["publish 4 /studio/4", "registry redo", JOB_3[0]]);
    assert_needs_attempt(&overlay, START_3, 2);
}

#[test]
fn a_lost_rollout_counts_though_the_backup_had_the_one_before_it_open() {
    let overlay = restored(
        &["rollout start /studio/stable /studio/2 --percent 1 --no-estimate"],
        &[&["rollout finish /studio/stable /studio/2"], &JOB_3[..]].concat(),
    );
    overlay.line("registry redo").fails_with(1);
    run(&overlay, &[JOB_3[0], "registry redo", FINISH_3]);
    overlay.line("publish 4 /studio/4 --channel /studio/stable").succeeds();
    assert_needs_attempt(&overlay, START_3, 2);
}

#[test]
fn a_lost_rollout_can_be_run_again_if_its_channel_still_lacks_the_release() {
    let overlay = restored(&[], &JOB_3);
    overlay.line("registry redo --force").succeeds();
    run(&overlay, &JOB_3);
}

#[test]
fn an_abort_and_a_rollback_stand_though_a_revocation_kept_the_redo_from_logging_them() {
    let mut overlay = start();
    ["1", "2", "3"].into_iter().for_each(|build| overlay.build(build));
    let job_2 = "publish 2 /studio/2 --channel /studio/stable";
    let first = "publish 1 /studio/1 --channel /studio/stable";
    let key = overlay.line(first).succeeds()["key_id"].take();
    run(&overlay, &["publish 2 /studio/2", JOB_3[0], "key add studio", "registry backup backup"]);
    run(&overlay, &[job_2, "channel set /studio/stable /studio/1 --no-estimate"]);
    run(&overlay, &[START_3, "rollout abort /studio/stable", "key resign studio --all"]);
    overlay.line(&format!("key revoke {}", key.as_str().unwrap())).succeeds();
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore_with_origins(&mut overlay, "backup");
    run(&overlay, &["registry redo --force", "key resign studio", "registry redo"]);

    assert_needs_attempt(&overlay, START_3, 2);
    overlay.line(job_2).fails_with(1);
    assert_eq!(overlay.line("channel show /studio/stable").succeeds()["release"], "/studio/1");
}

#[test]
#[should_panic(expected = "known issue: the redo makes no note again")]
fn a_repeated_undo_outlasts_a_restore() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    let stolen = overlay.line("key add studio").succeeds()["key_id"].take();
    let stolen = stolen.as_str().unwrap();
    overlay.line(&format!("overlay export publisher studio thief --key {stolen}")).succeeds();
    let undo = "retire /studio/a --undo";
    let as_thief = format!("{undo} --config thief/ridgeline.toml");
    run(&overlay, &["retire /studio/a", &as_thief, "registry backup backup", undo]);
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore_with_origins(&mut overlay, "backup");
    let revoke = format!("key revoke {stolen}");
    run(&overlay, &["registry redo", &revoke, &format!("key undo {stolen} --since 1h")]);
    assert!(overlay.line("ls /studio/a").code == 0, "known issue: the redo makes no note again");
}
