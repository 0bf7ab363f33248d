//! Known issues of restores. Each test asserts the promise, and is expected to fail.

use std::fs;
use std::time::{Duration, SystemTime};

use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;
use tokio::runtime::Runtime;

use super::before_the_redo::{restored, stable};
use super::differences::compact;
use super::{ORIGINS, await_index, restore, restore_with_origins, start};
use crate::common::{eventually, noise};
use crate::undo::remains::origin_files_with;

#[test]
#[should_panic(expected = "known issue: delivery resumes without the revocation")]
fn delivery_waits_for_a_revocation_that_only_a_core_has_seen() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.line("registry backup backup").succeeds();
    for id in ORIGINS {
        await_index(&overlay, id);
        overlay.kill(id).unwrap();
    }
    overlay.revoke_key();
    let kept = overlay.node("core-0").unwrap().data_dir.join("revocations");
    eventually("the core has kept it", || kept.exists());
    overlay.kill("core-0").unwrap();
    restore(&mut overlay, "backup");
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    let has_resumed = overlay.line("registry redo").code == 0;
    let is_revoked = overlay.line("key list").succeeds()["keys"][0]["revoked"] == true;
    assert!(is_revoked || !has_resumed, "known issue: delivery resumes without the revocation");
}

#[test]
#[should_panic(expected = "known issue: the backup's binding is of erased bytes")]
fn a_file_that_was_purged_and_published_again_outlasts_a_restore() {
    let mut overlay = start();
    fs::write(overlay.path("replay"), noise(1, 9000)).unwrap();
    // One call puts them in one tree. `--each` may give this file a tree of its own, which it would get again.
    let item = |at| Item::bytes(name(&format!("/studio/replays/{at}")), noise(at, 9000));
    let publish = async { overlay.studio().await.publish((0..3).map(item).collect()).await };
    Runtime::new().unwrap().block_on(publish).unwrap();
    for step in ["registry backup backup", "retire /studio/replays/1 --now"] {
        overlay.line(step).succeeds();
        ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    }
    let purged = &noise(1, 9000)[4000..4064];
    eventually("origins erase it", || origin_files_with(&overlay, purged).is_empty());
    overlay.line("publish replay /studio/replays/1 --revive").succeeds();
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo").succeeds();
    overlay.publish("/studio/new", b"new");
    eventually("the edge follows the restore", || overlay.get("/studio/new", &[]).is_ok());
    let got = overlay.get("/studio/replays/1", &["--timeout", "10"]);
    assert!(got.is_ok(), "known issue: the backup's binding is of erased bytes");
}

#[test]
#[should_panic(expected = "known issue: the redo needs the root key on the network")]
fn delivery_resumes_after_a_restore_with_the_root_key_offline() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.line("registry backup backup").succeeds();
    overlay.line("retire /studio/a").succeeds();
    restore_with_origins(&mut overlay, "backup");
    overlay.take_the_root_key_offline();
    let code = overlay.line("registry redo").code;
    assert!(code == 0, "known issue: the redo needs the root key on the network");
}

#[test]
#[should_panic(expected = "known issue: the lost key is unknown")]
fn key_undo_reverses_the_redone_acts_of_a_key_that_the_restore_lost() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.line("registry backup backup").succeeds();
    let stolen = overlay.line("key add studio").succeeds()["key_id"].take();
    let stolen = stolen.as_str().unwrap();
    overlay.export("thief");
    overlay.on("thief", "retire /studio/a").succeeds();
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo").succeeds();
    let code = overlay.line(&format!("key undo {stolen} --since 1h")).code;
    assert!(code == 0, "known issue: the lost key is unknown");
}

#[test]
#[should_panic(expected = "known issue: only --force keeps the release")]
fn a_release_whose_retire_was_lost_can_be_kept_without_force() {
    let overlay = restored(&[], &["retire /studio/2"]);
    overlay.line("channel set /studio/stable /studio/2 --no-estimate").succeeds();
    overlay.line("retire /studio/2 --undo");
    let code = overlay.line("registry redo").code;
    assert!(code == 0, "known issue: only --force keeps the release");
}

#[test]
#[should_panic(expected = "known issue: the purged name is only retired")]
fn a_name_whose_purge_was_compacted_away_is_deleted_again_if_it_is_back_before_the_redo() {
    let mut overlay = start();
    overlay.line("registry backup backup").succeeds();
    overlay.publish("/studio/leak", b"leak");
    overlay.line("retire /studio/leak --now").succeeds();
    compact(&overlay);
    restore_with_origins(&mut overlay, "backup");
    overlay.publish("/studio/leak", b"leak");
    overlay.line("registry redo").succeeds();
    let code = overlay.line("retire /studio/leak --undo").code;
    assert!(code != 0, "known issue: the purged name is only retired");
}

#[test]
#[should_panic(expected = "known issue: the later redo reverses the undo")]
fn an_undo_that_changes_nothing_after_a_forced_redo_outlasts_the_next_one() {
    // The channel cannot leave the first release, so the forced redo cannot retire that.
    let overlay = restored(
        &[],
        &["publish 3 /studio/3 --channel /studio/stable --no-delta", "retire /studio/1"],
    );
    overlay.line("registry redo --force").succeeds();
    overlay.line("retire /studio/1 --undo").succeeds();
    overlay.line("publish 3 /studio/3").succeeds();
    overlay.line("registry redo").succeeds();
    assert!(overlay.names("--held").is_empty(), "known issue: the later redo reverses the undo");
}

#[test]
#[should_panic(expected = "known issue: the bar outlasts the name's new publish")]
fn a_name_that_was_revived_needs_no_second_revival_after_the_next_restore() {
    let job = "publish 3/game /studio/leak";
    let mut overlay = restored(&[], &[job, "retire /studio/leak --now"]);
    for step in ["registry redo", "registry backup later", &format!("{job} --revive")] {
        overlay.line(step).succeeds();
    }
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore_with_origins(&mut overlay, "later");
    let is_listed = overlay.line("registry redo").succeeds()["withdrawn"][0] == "/studio/leak";
    let is_back = overlay.line(job).code == 0;
    assert!(is_listed || is_back, "known issue: the bar outlasts the name's new publish");
}

#[test]
#[should_panic(expected = "known issue: the thief's move leaves no trace")]
fn key_undo_reverses_a_thiefs_move_from_a_release_whose_publish_was_lost() {
    let mut overlay = start();
    ["1", "2", "3"].into_iter().for_each(|build| overlay.build(build));
    overlay.line("publish 1 /studio/1 --channel /studio/stable").succeeds();
    overlay.export("studio");
    let stolen = overlay.line("key add studio").succeeds()["key_id"].take();
    let stolen = stolen.as_str().unwrap();
    overlay.export("thief");
    overlay.line("registry backup backup").succeeds();
    overlay.on("studio", "publish 2 /studio/2 --channel /studio/stable --no-delta").succeeds();
    overlay.on("thief", "channel set /studio/stable /studio/1 --no-estimate").succeeds();
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo").succeeds();
    overlay.on("studio", "publish 2 /studio/2 --revive").succeeds();
    overlay.line(&format!("key revoke {stolen}")).succeeds();
    let code = overlay.on("studio", &format!("key undo {stolen} --since 0")).code;
    let is_noticed = code != 0 || stable(&overlay) == "/studio/2";
    assert!(is_noticed, "known issue: the thief's move leaves no trace");
}

#[test]
#[should_panic(expected = "known issue: a compacted undo has no author")]
fn key_undo_reverses_a_thiefs_undo_that_origins_had_compacted_away() {
    let mut overlay = start();
    overlay.export("thief");
    overlay.add_key("");
    overlay.publish("/studio/old", b"old");
    overlay.line("retire /studio/old").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.on("thief", "retire /studio/old --undo").succeeds();
    compact(&overlay);
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo").succeeds();
    overlay.revoke_key();
    let code = overlay.line(&format!("key undo {} --since 0", overlay.key)).code;
    let is_noticed = code != 0 || overlay.names("--held") == ["/studio/old"];
    assert!(is_noticed, "known issue: a compacted undo has no author");
}

#[test]
#[should_panic(expected = "known issue: the redone dates seem to go back")]
fn key_undo_takes_a_time_though_something_was_published_before_the_redo() {
    let mut overlay = start();
    overlay.export("thief");
    overlay.add_key("");
    overlay.publish("/studio/a", b"a");
    overlay.publish("/studio/b", b"b");
    overlay.line("registry backup backup").succeeds();
    overlay.line("retire /studio/a").succeeds();
    // Dates are in whole seconds, and the theft must begin in a later one.
    std::thread::sleep(Duration::from_secs(1));
    let began = humantime::format_rfc3339_seconds(SystemTime::now());
    overlay.on("thief", "retire /studio/b").succeeds();
    restore_with_origins(&mut overlay, "backup");
    overlay.publish("/studio/c", b"c");
    overlay.line("registry redo").succeeds();
    overlay.revoke_key();
    let undone = overlay.line(&format!("key undo {} --since {began}", overlay.key));
    assert!(undone.code == 0 || undone.stderr.contains("went back"), "{}", undone.stderr);
    assert!(undone.code == 0, "known issue: the redone dates seem to go back");
}

#[test]
#[should_panic(expected = "known issue: the freeing is lost")]
fn a_new_edge_resumes_no_name_whose_freeing_a_restore_has_lost() {
    let mut overlay = start();
    overlay.export("thief");
    overlay.add_key("");
    overlay.line("registry backup backup").succeeds();
    fs::write(overlay.path("false"), "the thief's").unwrap();
    overlay.on("thief", "publish false /studio/patch").succeeds();
    overlay.revoke_key();
    overlay.line("retire /studio/patch --now --free").succeeds();
    overlay.publish("/studio/patch", b"the owner's");
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo").succeeds();
    overlay.publish("/studio/patch", b"the owner's");
    overlay.publish("/studio/new", b"new");
    overlay.wipe("edge-0");
    overlay.revive("edge-0");
    eventually("the edge follows the restore", || {
        overlay.curl("edge-0", "/studio/new", &[]).0 == 200
    });
    let mut status = 0;
    eventually("the edge serves it", || {
        status = overlay.curl("edge-0", "/studio/patch", &["-H", "Range: bytes=4-"]).0;
        matches!(status, 206 | 428)
    });
    assert!(status == 428, "known issue: the freeing is lost");
}

#[test]
#[should_panic(expected = "known issue: the name passes for one that had been deleted")]
fn key_undo_keeps_a_name_that_was_published_with_a_needless_revive_before_a_redo() {
    // The lost retire makes sure that a redo is needed.
    let overlay = restored(&[], &["retire /studio/2"]);
    overlay.line("publish 3/game /studio/new --revive").succeeds();
    overlay.line("registry redo").succeeds();
    overlay.add_key("");
    overlay.revoke_key();
    overlay.line(&format!("key undo {} --since 0", overlay.key));
    let is_retired = overlay.names("--held").iter().any(|name| name == "/studio/new");
    assert!(!is_retired, "known issue: the name passes for one that had been deleted");
}

#[test]
#[should_panic(expected = "known issue: the repeated undo is lost")]
fn key_undo_keeps_a_name_whose_return_the_owner_had_repeated_before_a_restore() {
    let mut overlay = start();
    overlay.export("thief");
    overlay.add_key("");
    overlay.publish("/studio/old", b"old");
    overlay.line("retire /studio/old").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.on("thief", "retire /studio/old --undo").succeeds();
    overlay.line("retire /studio/old --undo").succeeds();
    restore_with_origins(&mut overlay, "backup");
    overlay.line("registry redo").succeeds();
    overlay.revoke_key();
    overlay.line(&format!("key undo {} --since 0", overlay.key)).succeeds();
    assert!(overlay.names("--held").is_empty(), "known issue: the repeated undo is lost");
}

#[test]
#[should_panic(expected = "known issue: the purge misses the lost name")]
fn a_recursive_purge_before_the_redo_misses_no_name_whose_publish_was_lost() {
    let job = "publish 4/game /studio/leaks/lost";
    // The lost retire makes sure that a redo is needed.
    let overlay = restored(&["publish 3/game /studio/leaks/known"], &[job, "retire /studio/2"]);
    let is_purged = overlay.line("retire /studio/leaks --recursive --now").code == 0;
    overlay.line("registry redo").succeeds();
    let is_back = overlay.line(job).code == 0;
    assert!(!(is_purged && is_back), "known issue: the purge misses the lost name");
}
