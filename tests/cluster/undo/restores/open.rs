//! Known issues of restores. Each test asserts the promise, and is expected to fail.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;
use tokio::runtime::Runtime;

use super::before_the_redo::restored;
use super::differences::restored_past_a_spread;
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
#[should_panic(expected = "known issue: the folder is no longer spread")]
fn a_folder_is_spread_again_though_an_upload_comes_before_the_redo() {
    let overlay = restored_past_a_spread();
    fs::write(overlay.path("replay"), "replay").unwrap();
    overlay.line("publish replay /studio/europe/1");
    overlay.line("registry redo");
    let is_spread = overlay.account()["spread"][0].is_object();
    assert!(is_spread, "known issue: the folder is no longer spread");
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
#[should_panic(expected = "known issue: origins call only the addresses that they know")]
fn origins_find_a_registry_that_is_restored_on_a_new_host() {
    let mut overlay = start();
    overlay.line("registry backup backup").succeeds();
    overlay.wipe("registry-0");
    overlay.take_the_root_key_offline();
    let place =
        format!("--region region-0 --host 127.0.0.1 --port {}", overlay.claim_ports().unwrap());
    let added = overlay.line(&format!("overlay add registry-1 --role registry {place}")).succeeds();
    overlay.line("overlay expel registry-0 --force").succeeds();
    overlay.line("registry restore backup cluster/nodes/registry-1/node.toml").succeeds();
    overlay.adopt(&serde_json::from_value(added["member"].clone()).unwrap()).unwrap();
    overlay.wait_until_healthy("registry-1").unwrap();
    sleep(Duration::from_secs(15));
    let waits = overlay.metrics("registry-1").unwrap().sum("registry_awaits_redo") > 0.0;
    assert!(!waits, "known issue: origins call only the addresses that they know");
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
#[should_panic(expected = "known issue: the redo misses the lost signatures")]
fn a_redo_notices_that_a_revoked_keys_names_had_been_signed_again() {
    let mut overlay = start();
    overlay.publish("/studio/a", b"a");
    overlay.add_key("");
    overlay.line("registry backup backup").succeeds();
    overlay.line(&format!("key resign studio --from {}", overlay.key)).succeeds();
    overlay.revoke_key();
    ORIGINS.iter().for_each(|id| await_index(&overlay, id));
    restore_with_origins(&mut overlay, "backup");
    let code = overlay.line("registry redo").code;
    assert!(code != 0, "known issue: the redo misses the lost signatures");
}

#[test]
#[should_panic(expected = "known issue: the purged name is only retired")]
fn a_purged_name_that_is_published_again_before_the_redo_is_deleted_again() {
    let overlay = restored(&[], &["publish 3/game /studio/leak", "retire /studio/leak --now"]);
    overlay.line("publish 3/game /studio/leak");
    overlay.line("registry redo").succeeds();
    let code = overlay.line("retire /studio/leak --undo").code;
    assert!(code != 0, "known issue: the purged name is only retired");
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
#[should_panic(expected = "known issue: the rerun takes the channel back")]
fn a_rerun_after_a_restore_overwrites_no_later_lost_release() {
    let job = "publish 3 /studio/3 --channel /studio/stable --no-delta";
    let overlay = restored(&[], &[job, "publish 4 /studio/4 --channel /studio/stable"]);
    overlay.line("publish 4 /studio/4").succeeds();
    overlay.line("registry redo").succeeds();
    eventually("the edge follows the restore", || overlay.get("/studio/4/game", &[]).is_ok());
    overlay.line(job);
    let release = overlay.line("channel show /studio/stable").succeeds()["release"].take();
    assert!(release == "/studio/4", "known issue: the rerun takes the channel back");
}

#[test]
#[should_panic(expected = "known issue: the later redo reverses the rollback")]
fn a_rollback_after_a_forced_redo_outlasts_the_next_one() {
    let overlay = restored(&[], &["publish 3 /studio/3 --channel /studio/stable"]);
    for step in [
        "registry redo --force",
        "channel set /studio/stable /studio/1 --no-estimate",
        "publish 3 /studio/3",
        "registry redo",
    ] {
        overlay.line(step).succeeds();
    }
    let release = overlay.line("channel show /studio/stable").succeeds()["release"].take();
    assert!(release == "/studio/1", "known issue: the later redo reverses the rollback");
}

#[test]
#[should_panic(expected = "known issue: the refusal blames a purge")]
fn a_lost_release_that_was_rolled_back_is_not_called_deleted() {
    let job = "publish 3 /studio/3 --channel /studio/stable --no-delta";
    let overlay = restored(&[], &[job, "channel set /studio/stable /studio/1 --no-estimate"]);
    overlay.line("registry redo").succeeds();
    let said = overlay.line(job).fails_with(1);
    assert!(!said.contains("retire --now"), "known issue: the refusal blames a purge");
}

#[test]
#[should_panic(expected = "known issue: the dry run passes where the redo fails")]
fn a_dry_run_notices_that_a_channels_release_was_lost() {
    let overlay = restored(&[], &["publish 3 /studio/3 --channel /studio/stable"]);
    let code = overlay.line("registry redo --dry-run").code;
    overlay.line("registry redo").fails_with(1);
    assert!(code != 0, "known issue: the dry run passes where the redo fails");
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
