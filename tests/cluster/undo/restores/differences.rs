//! A restore accounts for every difference from the last state, or delivery does not resume.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use ridgeline_overlay::local::Tweak;

use super::{ORIGINS, await_index, await_trees, restore, restore_with_origins, start};
use crate::common::{Overlay, eventually};

/// Has the origins drop every entry that is overtaken.
pub(super) fn compact(overlay: &Overlay) {
    fs::create_dir(overlay.path("many")).unwrap();
    (0..700).for_each(|at| fs::write(overlay.path(&format!("many/{at}")), "x").unwrap());
    overlay.line("publish many /studio/many").succeeds();
    overlay.line("retire /studio/many --now").succeeds();
    for id in ORIGINS {
        eventually("it compacts", || {
            overlay.metrics(id).unwrap().sum("follower_compactions") > 0.0
        });
    }
}

#[test]
fn an_undo_a_purge_and_a_rollback_outlast_a_compaction_and_a_restore() {
    let mut overlay = start();
    ["good", "bad"].into_iter().for_each(|build| overlay.build(build));
    for step in [
        "publish good /studio/1 --channel /studio/stable",
        "publish bad /studio/2 --channel /studio/stable",
        "publish good/game /studio/back",
        "retire /studio/back",
        "registry backup backup",
        "retire /studio/back --undo",
        "channel set /studio/stable /studio/1 --no-estimate",
        "retire /studio/2 --now",
    ] {
        overlay.line(step).succeeds();
    }
    compact(&overlay);
    let state = |overlay: &Overlay| (overlay.names("--all"), overlay.names("--held"));
    let before = state(&overlay);
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    restore(&mut overlay, "backup");
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    overlay.line("registry redo").succeeds();
    assert_eq!(state(&overlay), before);
    assert_eq!(overlay.installed("/studio/stable"), "good");
}

#[test]
fn no_hold_ends_before_the_redo() {
    let mut overlay = start();
    overlay.publish("/studio/back", b"back");
    for step in ["retire /studio/back", "registry backup backup", "retire /studio/back --undo"] {
        overlay.line(step).succeeds();
    }
    await_trees(&overlay, 1.0);
    for id in ORIGINS {
        await_index(&overlay, id);
        overlay.tweak(&Tweak::settings(id, "origin.hold_seconds = 1")).unwrap();
        overlay.revive(id);
    }
    restore_with_origins(&mut overlay, "backup");
    // Several holds. Too short a pause only hides the bug.
    sleep(Duration::from_secs(5));
    overlay.line("registry redo").succeeds();
    eventually("it is served", || overlay.get("/studio/back", &[]).is_ok());
    assert_eq!(overlay.names("/studio"), ["/studio/back"]);
}

#[test]
fn origins_that_remember_nothing_do_not_resume_delivery() {
    let mut overlay = start();
    overlay.line("registry backup backup").succeeds();
    ORIGINS.iter().for_each(|id| overlay.wipe(id));
    restore(&mut overlay, "backup");
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    let said = overlay.line("registry redo").fails_with(1);
    assert!(said.contains("too few origins remember") && said.contains("still waits"), "{said}");
    overlay.line("registry redo --force").succeeds();
}

#[test]
fn origins_that_were_added_since_the_backup_are_heard() {
    let mut overlay = start();
    overlay.publish("/studio/withdrawn", b"withdrawn");
    overlay.line("registry backup backup").succeeds();
    let added = ["origin-3", "origin-4"];
    for id in added {
        overlay.add_node(id, "--role origin --region region-0 --group main");
        await_index(&overlay, id);
    }
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.line("retire /studio/withdrawn").succeeds();
    added.iter().for_each(|id| await_index(&overlay, id));
    restore(&mut overlay, "backup");
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.names("--held"), ["/studio/withdrawn"]);
}

#[test]
fn a_recovery_pauses_expiries() {
    let mut overlay = start();
    overlay.line("expire /studio/replays --after 1d").succeeds();
    overlay.kill("registry-0").unwrap();
    overlay.line("registry recover cluster/nodes/registry-0/node.toml --force").succeeds();
    overlay.revive("registry-0");
    assert_eq!(overlay.line("expire /studio/replays").succeeds()["expiries"][0]["paused"], true);
}

#[test]
fn key_undo_reverses_what_a_redo_has_made_again_for_a_thief() {
    let mut overlay = start();
    overlay.export("thief");
    overlay.add_key("");
    for build in ["1", "2", "3"] {
        overlay.build(build);
        overlay.line(&format!("publish {build} /studio/{build}")).succeeds();
    }
    overlay.publish("/studio/final", b"final");
    overlay.line("channel set /studio/stable /studio/2 --no-estimate").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.line("channel set /studio/stable /studio/3 --no-estimate").succeeds();
    overlay.on("thief", "channel set /studio/stable /studio/1 --no-estimate").succeeds();
    overlay.on("thief", "retire /studio/final").succeeds();
    compact(&overlay);
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo").succeeds();

    overlay.revoke_key();
    overlay.line(&format!("key undo {} --since 1h", overlay.key)).succeeds();
    assert_eq!(overlay.names("--held"), [""; 0]);
    assert_eq!(overlay.line("channel show /studio/stable").succeeds()["release"], "/studio/3");
}

#[test]
fn a_recovery_before_the_redo_forgets_no_change_of_an_account() {
    let mut overlay = super::restored_past_a_lower_quota("ls");
    overlay.kill("registry-0").unwrap();
    overlay.line("registry recover cluster/nodes/registry-0/node.toml --force").succeeds();
    overlay.revive("registry-0");
    super::await_answers(&overlay);
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.account()["quota_names"], 2);
}

/// The backup is from before `/studio/leak` was published and purged.
pub(super) fn with_a_purge_after_the_backup() -> Overlay {
    let overlay = start();
    fs::write(overlay.path("leak"), "leak").unwrap();
    for step in ["registry backup backup", "publish leak /studio/leak", "retire /studio/leak --now"]
    {
        overlay.line(step).succeeds();
    }
    overlay
}

#[test]
fn a_job_that_is_run_again_after_a_restore_brings_back_nothing_withdrawn() {
    let mut overlay = with_a_purge_after_the_backup();
    overlay.publish("/studio/early", b"early");
    overlay.line("retire /studio/early").succeeds();
    restore_with_origins(&mut overlay, "backup");
    overlay.publish("/studio/early", b"early");
    overlay.line("registry redo").succeeds();
    assert!(overlay.line("publish leak /studio/leak").fails_with(1).contains("--revive"));
    assert_eq!(overlay.names("/studio"), [""; 0]);

    overlay.line("publish leak /studio/leak --revive").succeeds();
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.names("/studio"), ["/studio/leak"]);
}

#[test]
fn a_lost_name_whose_purge_was_compacted_away_is_not_published_again() {
    let mut overlay = with_a_purge_after_the_backup();
    compact(&overlay);
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo").succeeds();
    assert!(overlay.line("publish leak /studio/leak").fails_with(1).contains("--revive"));
    assert_eq!(overlay.names("/studio"), [""; 0]);
}

fn restored_past_a_spread() -> Overlay {
    let mut overlay = start();
    overlay.add_node("origin-3", "--role origin --region region-0 --group west");
    overlay.line("registry backup backup").succeeds();
    overlay.line("publisher set studio --spread /studio/europe=west").succeeds();
    restore_with_origins(&mut overlay, "backup");
    overlay
}

#[test]
fn a_redo_spreads_a_folder_again() {
    let overlay = restored_past_a_spread();
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.account()["spread"][0]["folder"], "/studio/europe");
}

#[test]
fn a_folder_is_spread_again_though_an_upload_comes_before_the_redo() {
    let overlay = restored_past_a_spread();
    fs::write(overlay.path("replay"), "replay").unwrap();
    let early = overlay.line("publish replay /studio/europe/1");
    assert!(early.code != 0 && early.stderr.contains("registry redo"), "{}", early.stderr);
    overlay.line("publish replay /studio/elsewhere").succeeds();
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.account()["spread"][0]["folder"], "/studio/europe");
    overlay.line("publish replay /studio/europe/1").succeeds();
}

#[test]
fn a_folder_whose_lost_spread_is_discarded_takes_uploads() {
    let overlay = restored_past_a_spread();
    overlay.line("registry redo --discard").succeeds();
    overlay.publish("/studio/europe/1", b"replay");
}

#[test]
fn a_redo_notices_that_a_revoked_keys_names_had_been_signed_again() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.add_key("");
    overlay.line("registry backup backup").succeeds();
    let resign = format!("key resign studio --from {}", overlay.key);
    overlay.line(&resign).succeeds();
    overlay.revoke_key();
    restore_with_origins(&mut overlay, "backup");
    assert!(overlay.line("registry redo").fails_with(1).contains(&resign));
    overlay.line(&resign).succeeds();
    overlay.line("registry redo").succeeds();
    eventually("the name is served", || overlay.get("/studio/a", &[]).is_ok());
}

#[test]
fn a_redo_only_reminds_of_a_valid_keys_lost_resign() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.add_key("");
    overlay.line("registry backup backup").succeeds();
    let resign = format!("key resign studio --from {}", overlay.key);
    overlay.line(&resign).succeeds();
    restore_with_origins(&mut overlay, "backup");
    assert_eq!(overlay.line("registry redo").succeeds()["resign"][0], format!("`{resign}`"));
}

#[test]
fn a_redo_waits_for_an_origin_that_was_expelled_after_the_backup_only_until_a_sync() {
    let mut overlay = start();
    overlay.add_node("origin-3", "--role origin --region region-0 --group west");
    overlay.publish("/studio/a", b"a");
    for step in ["registry backup backup", "retire /studio/a", "overlay expel origin-3 --force"] {
        overlay.line(step).succeeds();
    }
    overlay.kill("origin-3").unwrap();
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore(&mut overlay, "backup");
    assert!(overlay.line("registry redo").fails_with(5).contains("overlay sync"));
    overlay.line("overlay sync").succeeds();
    super::await_answers(&overlay);
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.names("--held"), ["/studio/a"]);
}

#[test]
fn a_redo_gives_a_spread_folder_its_later_groups() {
    let mut overlay = start();
    overlay.add_node("origin-3", "--role origin --region region-0 --group west");
    overlay.line("publisher set studio --spread /studio/europe=main").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.line("publisher set studio --spread /studio/europe=west").succeeds();
    restore_with_origins(&mut overlay, "backup");
    let said = overlay.line("publisher set studio --spread /studio/europe=west").fails_with(1);
    assert!(said.contains("registry redo"), "{said}");
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.account()["spread"][0]["groups"][0], "west");
}

#[test]
fn a_channel_whose_last_target_is_lost_is_not_left_on_a_retired_release() {
    let mut overlay = start();
    ["good", "bad", "fixed"].into_iter().for_each(|build| overlay.build(build));
    for step in [
        "publish good /studio/1 --channel /studio/stable",
        "publish bad /studio/2",
        "registry backup backup",
        "channel set /studio/stable /studio/2 --no-estimate",
        "publish fixed /studio/3 --channel /studio/stable",
        "retire /studio/2",
    ] {
        overlay.line(step).succeeds();
    }
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo --force").succeeds();
    assert_eq!(overlay.names("--held"), ["/studio/2"]);
    overlay.line("publish fixed /studio/3").succeeds();
    overlay.line("registry redo").succeeds();
    assert_eq!(overlay.line("channel show /studio/stable").succeeds()["release"], "/studio/3");
}

#[test]
fn origins_whose_disks_are_newer_than_one_restore_hide_nothing_at_the_next() {
    for second_backup in ["before", "between"] {
        let mut overlay = start();
        overlay.publish("/studio/leak", b"leak");
        overlay.line("registry backup before").succeeds();
        overlay.line("retire /studio/leak").succeeds();
        restore_with_origins(&mut overlay, "before");
        overlay.line("registry backup between").succeeds();
        for id in &ORIGINS[1..] {
            overlay.wipe(id);
            overlay.revive(id);
            await_index(&overlay, id);
        }
        restore(&mut overlay, second_backup);
        eventually("every origin answers", || overlay.line("registry redo --dry-run").code != 5);
        let refused = overlay.line("registry redo").fails_with(1);
        assert!(refused.contains("no second origin bears origin-0 out"), "{refused}");
        overlay.line("registry redo --trust origin-0").succeeds();
        assert_eq!(overlay.names("--held"), ["/studio/leak"]);
    }
}

#[test]
fn origins_that_missed_a_retire_hide_nothing_from_the_redo_of_a_repeated_restore() {
    const BEHIND: [&str; 2] = ["origin-3", "origin-4"];
    for others_follow in [true, false] {
        let mut overlay = Overlay::start_with(|plan| {
            (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 5, 1, 1);
        });
        overlay.publish("/studio/leak", b"leak");
        overlay.line("registry backup backup").succeeds();
        // Those that are behind have more to tell, since they miss the undo of this.
        overlay.build("game");
        overlay.line("publish game /studio/game").succeeds();
        overlay.line("retire /studio/game").succeeds();
        for id in BEHIND {
            await_index(&overlay, id);
            overlay.kill(id).unwrap();
        }
        overlay.line("retire /studio/game --undo").succeeds();
        overlay.line("retire /studio/leak").succeeds();
        for id in ORIGINS {
            await_index(&overlay, id);
            overlay.kill(id).unwrap();
        }
        restore(&mut overlay, "backup");
        let followers = [&BEHIND[..], if others_follow { &ORIGINS } else { &[] }].concat();
        followers.iter().for_each(|id| overlay.revive(id));
        eventually("they have followed the restore", || {
            let run = overlay.line("registry redo --dry-run");
            let says = |text| run.stderr.contains(text);
            run.code == 0 || says("did not answer") && !followers.iter().any(|id| says(id))
        });
        for id in followers {
            await_index(&overlay, id);
            overlay.kill(id).unwrap();
        }

        restore(&mut overlay, "backup");
        ORIGINS.iter().chain(&BEHIND).for_each(|id| overlay.revive(id));
        eventually("every origin answers", || overlay.line("registry redo --dry-run").code != 5);
        let mut redo = overlay.line("registry redo");
        if !others_follow {
            let refused = redo.fails_with(1);
            assert!(refused.contains("origin-0 knows of changes from before"), "{refused}");
            redo = overlay.line("registry redo --trust origin-0");
        }
        redo.succeeds();
        assert_eq!(overlay.names("--held"), ["/studio/leak"]);
    }
}
