//! A purged file leaves the tree that it shares, and its neighbours lose nothing.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use ridgeline_control::Identity;
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::Hash;
use ridgeline_proof::testing::{label, name};
use ridgeline_publisher::{Item, Origins, Purged};
use ridgeline_upload::limits::TREE_BYTES_MAX;
use serde_json::json;

use super::evidence::TIME_TO_COLLECT;
use super::{ORIGINS, THREE_TREES, block_on, hold_for, start, studio};
use crate::common::{Overlay, eventually, noise};

const FILES: [&str; 3] = ["/studio/left", "/studio/leak", "/studio/right"];

fn bytes_of(file: &str) -> Vec<u8> {
    noise(FILES.iter().position(|known| *known == file).unwrap() as u64, 100_000)
}

impl Overlay {
    fn publish_in_one_tree(&self) {
        let items = FILES.map(|file| Item::bytes(name(file), bytes_of(file)));
        block_on(async { studio(self).await.with_revival().publish(items.into()).await.unwrap() });
    }

    /// Purges the leak, and gives what the origins say is left of it.
    fn purge_leak(&self) -> String {
        self.line("retire /studio/leak --now").succeeds();
        let files = vec![(name("/studio/leak"), Hash::of(&bytes_of("/studio/leak")))];
        let operator = Identity::operator(self.config().root_key().unwrap());
        let left = block_on(async {
            let tables = studio(self).await.registry().tables().await.unwrap();
            let origins = Origins::new(&operator, &tables, &label("studio")).unwrap();
            origins
                .purge(
                    &label("studio"),
                    &Purged { files, folders: Vec::new(), file_names: Vec::new() },
                )
                .await
        });
        left.iter().map(|(origin, why)| format!("{origin} {why}\n")).collect()
    }

    fn stores(&self, id: &str, file: &str) -> bool {
        let bytes = bytes_of(file);
        let samples = [&bytes[..32], &bytes[50_000..50_032], &bytes[bytes.len() - 32..]];
        let has_it = |pack: Vec<u8>| pack.windows(32).any(|window| samples.contains(&window));
        self.packs(id).iter().flat_map(fs::read).any(has_it)
    }

    #[track_caller]
    fn assert_only_the_leak_is_gone(&self) {
        for id in ORIGINS {
            assert_eq!(FILES.map(|file| self.stores(id, file)), [true, false, true], "{id}");
        }
    }

    fn restore(&mut self, backup: &str) {
        self.await_indexes();
        self.wipe("registry-0");
        self.line(&format!(
            "registry restore {backup} cluster/nodes/registry-0/node.toml --rewind"
        ))
        .succeeds();
        self.revive("registry-0");
        self.line("registry resume").succeeds();
        self.await_indexes();
    }

    fn await_indexes(&self) {
        for id in ORIGINS {
            // The registry's gauge lags too, so the two may agree before the origin has heard.
            let rounds = || self.metrics(id).unwrap().sum("follower_rounds_total");
            let before = rounds();
            eventually("the origin has asked again", || rounds() >= before + 2.0);
            let entries = || self.metrics("registry-0").unwrap().sum("registry_catalogue_entries");
            eventually("the origin has indexed every entry", || {
                let metrics = self.metrics(id).unwrap();
                let has_read_all = metrics.sum("origin_whole_entries") == entries()
                    || metrics.sum("under_replicated_trees") > 0.0;
                has_read_all && self.metric(id, "origin_entries_behind") == 0
            });
        }
    }
}

fn with_the_leak_erased(tweaks: &[Tweak]) -> Overlay {
    let overlay = start(tweaks);
    overlay.publish_in_one_tree();
    overlay.settle(&ORIGINS, 1);
    assert_eq!(overlay.purge_leak(), "");
    overlay.assert_only_the_leak_is_gone();
    overlay
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_file_system_without_holes_keeps_no_purged_byte() {
    with_the_leak_erased(&[Tweak::env("origin", "RIDGELINE_LAB", "no-holes")]);
}

#[test]
fn neighbours_outlast_lost_indexes_an_empty_disk_scrubbing_and_a_new_key() {
    let scrubbing = Tweak::settings("origin", "origin.scrub_interval_seconds = 1");
    let mut overlay = with_the_leak_erased(&[scrubbing]);
    for id in ORIGINS {
        overlay.kill(id).unwrap();
        fs::remove_file(overlay.store(id).join("index.redb")).unwrap();
    }
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    overlay.replace_disk("origin-0", None);
    overlay.settle(&ORIGINS, 1);
    for id in ORIGINS {
        let scrubbed = overlay.metric(id, "origin_trees_scrubbed");
        eventually("it is scrubbed", || overlay.metric(id, "origin_trees_scrubbed") > scrubbed);
        assert_eq!(overlay.metric(id, "origin_trees_damaged"), 0);
    }
    overlay.line("key add studio").succeeds();
    overlay.revoke_key();
    overlay.line("key resign").succeeds();
    overlay.assert_only_the_leak_is_gone();
    overlay.assert_serves_alone("/studio/right", &bytes_of("/studio/right"));
}

#[test]
fn neighbours_are_pieced_together_from_copies_that_are_erased_and_rotten() {
    let mut overlay = with_the_leak_erased(&[]);
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    for (id, offset) in ORIGINS.iter().zip([20_000, 60_000, 250_000]) {
        overlay.rot(id, offset);
    }
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    for id in ORIGINS {
        eventually("it is repaired", || overlay.metric(id, "origin_trees_repaired") > 0);
    }
    overlay.settle(&ORIGINS, 1);
    overlay.assert_only_the_leak_is_gone();
    overlay.assert_serves_alone("/studio/left", &bytes_of("/studio/left"));
}

#[test]
fn a_file_that_is_published_again_comes_back_also_to_an_origin_that_was_down() {
    let mut overlay = with_the_leak_erased(&[]);
    overlay.kill("origin-0").unwrap();
    overlay.publish_in_one_tree();
    overlay.revive("origin-0");
    overlay.settle(&ORIGINS, 1);
    overlay.assert_serves_alone("/studio/leak", &bytes_of("/studio/leak"));
}

#[test]
fn a_second_copy_that_no_name_was_ever_bound_to_is_erased() {
    let overlay = start(&[]);
    overlay.publish("/studio/leak", &bytes_of("/studio/leak"));
    overlay.publish_in_one_tree();
    overlay.settle(&ORIGINS, 2);
    assert_eq!(overlay.purge_leak(), "");
    overlay.assert_only_the_leak_is_gone();
}

#[test]
fn the_loser_of_a_race_for_a_name_keeps_no_copy_beyond_the_hold() {
    let overlay = start(&[Tweak::settings("origin", "origin.abandon_after_seconds = 6")]);
    let items = FILES.map(|file| Item::bytes(name(file), bytes_of(file)));
    let rival = || overlay.publish("/studio/leak", &bytes_of("/studio/leak"));
    overlay.publish_around(items.into(), rival).unwrap();
    overlay.settle(&ORIGINS, 2);
    overlay.line("retire /studio/leak").succeeds();
    eventually("it is erased", || !ORIGINS.iter().any(|id| overlay.stores(id, "/studio/leak")));
    overlay.assert_only_the_leak_is_gone();
}

#[test]
fn an_erased_file_that_a_restore_holds_again_leaves_its_tree_whole() {
    let mut overlay = start(&[hold_for(3600)]);
    overlay.publish_in_one_tree();
    overlay.line("retire /studio/leak").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.settle(&ORIGINS, 1);
    assert_eq!(overlay.purge_leak(), "");
    overlay.restore("backup");
    overlay.line("retire /studio/leak --undo").fails_with(3);
    overlay.settle(&ORIGINS, 1);
    overlay.line("retire /studio/left").succeeds();
    overlay.line("retire /studio/left --undo").succeeds();
}

#[test]
fn an_erased_file_that_a_restore_revives_does_not_keep_its_neighbours_from_a_new_key() {
    let mut overlay = start(&[]);
    overlay.publish_in_one_tree();
    overlay.line("registry backup backup").succeeds();
    overlay.settle(&ORIGINS, 1);
    assert_eq!(overlay.purge_leak(), "");
    overlay.restore("backup");
    overlay.replace_disk("origin-0", None);
    eventually("it has the neighbours", || overlay.metric("origin-0", "origin_trees") == 1);
    overlay.line("key add studio").succeeds();
    overlay.revoke_key();
    let left = overlay.line("key resign").fails_with(1);
    assert!(left.contains("/studio/leak") && !left.contains("/studio/left"), "{left}");
    overlay.assert_serves_alone("/studio/left", &bytes_of("/studio/left"));
}

#[test]
fn an_old_purge_in_a_backup_erases_no_file_that_a_later_backup_lists() {
    let mut overlay = with_the_leak_erased(&[hold_for(3600)]);
    overlay.line("registry backup monday").succeeds();
    overlay.publish_in_one_tree();
    overlay.settle(&ORIGINS, 1);
    overlay.line("registry backup tuesday").succeeds();
    overlay.restore("monday");
    // The end of a neighbour has the tree looked at, and takes the time that an erasure takes.
    overlay.line("retire /studio/left --now").succeeds();
    for id in ORIGINS {
        eventually("the neighbour is erased", || !overlay.stores(id, "/studio/left"));
    }
    overlay.restore("tuesday");
    assert!(overlay.get("/studio/leak", &[]).unwrap() == bytes_of("/studio/leak"));
}

#[test]
fn purging_its_last_neighbour_deletes_no_file_that_a_later_backup_lists() {
    let mut overlay = with_the_leak_erased(&[hold_for(3600)]);
    overlay.line("registry backup monday").succeeds();
    overlay.publish_in_one_tree();
    overlay.settle(&ORIGINS, 1);
    overlay.line("registry backup tuesday").succeeds();
    overlay.restore("monday");
    for neighbour in ["/studio/left", "/studio/right"] {
        overlay.line(&format!("retire {neighbour} --now")).succeeds();
    }
    for id in ORIGINS {
        assert_eq!(FILES.map(|file| overlay.stores(id, file)), [false, true, false], "{id}");
    }
    overlay.restore("tuesday");
    assert!(overlay.get("/studio/leak", &[]).unwrap() == bytes_of("/studio/leak"));
}

#[test]
fn a_purge_of_the_same_bytes_spares_a_file_that_a_later_backup_lists_until_it_is_told() {
    let mut overlay = with_the_leak_erased(&[hold_for(3600)]);
    overlay.line("registry backup monday").succeeds();
    overlay.publish_in_one_tree();
    overlay.settle(&ORIGINS, 1);
    overlay.restore("monday");
    overlay.publish("/studio/twin", &bytes_of("/studio/leak"));
    overlay.settle(&ORIGINS, 2);
    let purge_twin = || overlay.line("retire /studio/twin --now").succeeds();
    assert_eq!(purge_twin()["bytes_may_be_on"], json!(ORIGINS));
    overlay.settle(&ORIGINS, 1);
    assert!(ORIGINS.iter().all(|id| overlay.stores(id, "/studio/leak")));

    overlay.line("publisher abort-uploads studio --spared").succeeds();
    assert_eq!(purge_twin()["bytes_may_be_on"], json!([]));
    overlay.assert_only_the_leak_is_gone();
}

#[test]
fn aborting_uploads_after_a_restore_spares_what_a_later_backup_lists() {
    let mut overlay = start(&[hold_for(3600)]);
    overlay.line("registry backup monday").succeeds();
    overlay.publish("/studio/later", b"later");
    overlay.settle(&ORIGINS, 1);
    overlay.line("registry backup tuesday").succeeds();
    overlay.restore("monday");
    // A rerun that dies must not make the tree pass for a mere upload.
    overlay.upload_to_a_minority("/studio/later", b"later", 1);
    ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
    let aborted = overlay.line("publisher abort-uploads studio").succeeds();
    assert_eq!(aborted["freed_bytes"], 0);
    assert_eq!(aborted["remaining_bytes"], 5);
    // Time to delete a tree.
    std::thread::sleep(Duration::from_secs(8));
    overlay.settle(&ORIGINS, 1);
    overlay.restore("tuesday");
    assert_eq!(overlay.get("/studio/later", &[]).unwrap(), b"later");

    overlay.restore("monday");
    assert_eq!(
        overlay.line("publisher abort-uploads studio --spared").succeeds()["freed_bytes"],
        5
    );
    overlay.settle(&ORIGINS, 0);
}

#[test]
fn an_origin_that_restarts_while_a_peer_is_down_still_erases() {
    let mut overlay = start(&[]);
    overlay.publish_in_one_tree();
    overlay.settle(&ORIGINS, 1);
    overlay.kill("origin-2").unwrap();
    overlay.kill("origin-0").unwrap();
    overlay.revive("origin-0");
    let purged = overlay.line("retire /studio/leak --now").succeeds();
    assert_eq!(purged["bytes_may_be_on"], json!(["origin-2"]));
    assert!(!overlay.stores("origin-0", "/studio/leak"));
}

#[test]
fn reruns_that_check_the_neighbours_keep_no_purged_file() {
    let overlay = start(&[]);
    overlay.publish_in_one_tree();
    overlay.settle(&ORIGINS, 1);
    std::thread::scope(|scope| {
        let purge = scope.spawn(|| overlay.line("retire /studio/leak --now").succeeds());
        while !purge.is_finished() {
            overlay.publish("/studio/left", &bytes_of("/studio/left"));
            std::thread::sleep(Duration::from_millis(300));
        }
        assert_eq!(purge.join().unwrap()["bytes_may_be_on"], json!([]));
    });
    overlay.assert_only_the_leak_is_gone();
}

#[test]
fn an_unfinished_upload_of_a_longer_file_keeps_no_purged_byte() {
    let longer = [bytes_of("/studio/leak"), b"and more".to_vec()].concat();
    // Whichever comes second borrows the bytes of the other.
    for is_upload_first in [true, false] {
        let mut overlay = start(&[]);
        if is_upload_first {
            overlay.upload_to_a_minority("/studio/next", &longer, 1);
            ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
            overlay.publish("/studio/leak", &bytes_of("/studio/leak"));
        } else {
            overlay.publish_in_one_tree();
            overlay.settle(&ORIGINS, 1);
            overlay.upload_to_a_minority("/studio/next", &longer, 2);
            ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
        }
        overlay.upload_to_a_minority("/studio/unrelated", &noise(7, 100_000), 3);
        ORIGINS[1..].iter().for_each(|id| overlay.revive(id));

        let purged = overlay.line("retire /studio/leak --now").succeeds();
        assert_eq!(purged["bytes_may_be_on"], json!([]));
        assert!(!overlay.stores("origin-0", "/studio/leak"), "{is_upload_first}");
        // The unrelated upload stays, and so do the leak's neighbours.
        overlay.settle(&["origin-0"], if is_upload_first { 1 } else { 2 });
    }
}

#[test]
fn an_unfinished_upload_that_could_not_borrow_them_keeps_no_purged_byte() {
    let mut overlay = start(&[]);
    overlay.publish_in_one_tree();
    overlay.settle(&ORIGINS, 1);
    overlay.revoke_key();
    overlay.line("key add studio --folder /studio/clips").succeeds();
    for (trees, file) in [(2, "/studio/leak"), (3, "/studio/left")] {
        let longer = [bytes_of(file), b"and more".to_vec()].concat();
        overlay.upload_to_a_minority(&format!("/studio/clips/{trees}"), &longer, trees);
        ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
    }
    assert_eq!(overlay.metric("origin-0", "origin_bytes_shared"), 0);

    let purged = overlay.line("retire /studio/leak --now").succeeds();
    assert_eq!(purged["bytes_may_be_on"], json!([]));
    overlay.assert_only_the_leak_is_gone();
    overlay.settle(&["origin-0"], 2);
}

#[test]
fn a_purge_lists_the_next_secret_build_but_not_one_that_only_shares_its_label() {
    let overlay = start(&[]);
    overlay.line("secret new beta.secret").succeeds();
    fs::create_dir(overlay.path("build")).unwrap();
    let publish = |seed, arguments: &str| {
        fs::write(overlay.path("build/game"), noise(seed, 100_000)).unwrap();
        overlay.line(&format!("publish build {arguments} --game fern")).succeeds();
    };
    let keepers = |release: &str| {
        overlay.line(&format!("retire {release} --now")).succeeds()["bytes_kept_by"].clone()
    };
    publish(1, "/studio/game-1");
    publish(2, "/studio/game-2");
    fs::write(overlay.path("build/contracts"), noise(3, 100_000)).unwrap();
    publish(4, "/studio/beta-1 --secret beta.secret");
    publish(5, "/studio/beta-2 --secret beta.secret");
    assert_eq!(
        ["/studio/game-1", "/studio/beta-1", "/studio/beta-2"].map(keepers),
        [json!([]), json!(["/studio/beta-2"]), json!([])]
    );
}

#[test]
fn a_rerun_of_a_purge_by_age_still_lists_the_origin_that_is_down() {
    let mut overlay = start(&[]);
    overlay.publish("/studio/replays/1", b"replay");
    overlay.settle(&ORIGINS, 1);
    overlay.kill("origin-2").unwrap();
    let purge =
        || overlay.line("retire /studio/replays --recursive --older-than 1s --now").succeeds();
    eventually("it is old enough", || purge()["names"] == 1);
    assert_eq!(purge()["bytes_may_be_on"], json!(["origin-2"]));
}

#[test]
fn signing_the_neighbours_again_does_not_put_off_an_erasure() {
    let overlay = start(&[]);
    overlay.publish_in_one_tree();
    overlay.line("key add studio").succeeds();
    overlay.line("retire /studio/leak").succeeds();
    eventually("the hold ends", || overlay.listed("held_names") == 0);
    overlay.await_indexes();
    overlay.line("key resign studio --all").succeeds();
    // Origins leave a tree alone for this long after its last change.
    std::thread::sleep(Duration::from_secs(30));
    eventually("it is erased", || ORIGINS.iter().all(|id| !overlay.stores(id, "/studio/leak")));
    overlay.assert_only_the_leak_is_gone();
}

/// `origin-0` has the leak and is down. Its hold outlasts the test, and that of the others takes no time.
fn with_a_slow_origin_down() -> Overlay {
    let mut overlay = start(&[Tweak::settings("origin-0", "origin.hold_seconds = 3600")]);
    overlay.publish("/studio/leak", &bytes_of("/studio/leak"));
    overlay.settle(&ORIGINS, 1);
    // If it missed the publish too, a restore would make it spare the tree.
    crate::undo::restores::await_index(&overlay, "origin-0");
    overlay.await_indexes();
    overlay.kill("origin-0").unwrap();
    overlay
}

#[test]
fn a_purge_reaches_an_origin_that_also_missed_an_earlier_end_of_the_name() {
    let mut overlay = with_a_slow_origin_down();
    overlay.line("retire /studio/leak").succeeds();
    overlay.settle(&ORIGINS[1..], 0);
    overlay.publish_purged("/studio/leak", &bytes_of("/studio/leak"));
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.revive("origin-0");
    overlay.settle(&ORIGINS, 0);
}

#[test]
fn a_purge_from_before_a_restore_reaches_an_origin_that_was_down() {
    let mut overlay = with_a_slow_origin_down();
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.rewind_registry();
    overlay.revive("origin-0");
    overlay.settle(&ORIGINS, 0);
}

#[test]
fn a_purge_of_a_name_whose_hold_has_ended_reaches_an_origin_that_was_down() {
    let mut overlay = with_a_slow_origin_down();
    overlay.line("retire /studio/leak").succeeds();
    overlay.settle(&ORIGINS[1..], 0);
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.revive("origin-0");
    eventually("it is erased", || !overlay.stores("origin-0", "/studio/leak"));
}

#[test]
fn a_purge_reaches_a_disk_that_is_rolled_back_afterwards() {
    let mut overlay = with_a_slow_origin_down();
    let old_disk = overlay.copy_disk("origin-0");
    overlay.line("retire /studio/leak").succeeds();
    overlay.settle(&ORIGINS[1..], 0);
    assert_eq!(overlay.purge_leak(), "");
    overlay.replace_disk("origin-0", Some(&old_disk));
    eventually("it is erased", || !overlay.stores("origin-0", "/studio/leak"));
}

fn with_a_purge_and_two_restores_missed() -> Overlay {
    let mut overlay = with_a_slow_origin_down();
    overlay.line("retire /studio/leak --now").succeeds();
    for _ in 0..2 {
        overlay.line("registry backup backup").succeeds();
        overlay.rewind_registry();
        fs::remove_file(overlay.path("backup")).unwrap();
    }
    overlay
}

#[test]
fn a_purge_from_before_two_restores_reaches_an_origin_that_was_down() {
    let mut overlay = with_a_purge_and_two_restores_missed();
    overlay.revive("origin-0");
    eventually("it is erased", || !overlay.stores("origin-0", "/studio/leak"));
}

#[test]
#[should_panic(expected = "known issue: a new index cannot date an old order")]
fn a_purge_from_before_two_restores_reaches_an_origin_that_has_lost_its_index() {
    let mut overlay = with_a_purge_and_two_restores_missed();
    fs::remove_file(overlay.store("origin-0").join("index.redb")).unwrap();
    overlay.revive("origin-0");
    std::thread::sleep(TIME_TO_COLLECT);
    let is_kept = overlay.stores("origin-0", "/studio/leak");
    assert!(!is_kept, "known issue: a new index cannot date an old order");
}

/// Its own hold is longer than the others', so that it cannot run out during the test.
#[test]
#[should_panic(expected = "known issue: an origin holds a name again")]
fn an_origin_that_was_down_for_a_whole_hold_deletes_when_it_is_back() {
    let mut overlay = with_a_slow_origin_down();
    overlay.line("retire /studio/leak").succeeds();
    overlay.settle(&ORIGINS[1..], 0);
    overlay.revive("origin-0");
    std::thread::sleep(TIME_TO_COLLECT);
    let is_kept = overlay.stores("origin-0", "/studio/leak");
    assert!(!is_kept, "known issue: an origin holds a name again");
}

#[test]
fn an_unfinished_upload_that_came_after_the_hold_keeps_no_purged_byte() {
    let mut overlay = start(&[]);
    overlay.publish("/studio/leak", &bytes_of("/studio/leak"));
    overlay.settle(&ORIGINS, 1);
    overlay.line("retire /studio/leak").succeeds();
    overlay.settle(&ORIGINS, 0);
    let longer = [bytes_of("/studio/leak"), b"and more".to_vec()].concat();
    overlay.upload_to_a_minority("/studio/next", &longer, 1);
    ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
    overlay.line("retire /studio/leak --now").succeeds();
    let is_kept = overlay.stores("origin-0", "/studio/leak");
    assert!(!is_kept, "a later upload keeps deleted bytes");
}

#[test]
fn an_unfinished_upload_that_stored_a_short_stretch_itself_keeps_no_purged_byte() {
    let mut overlay = start(&[]);
    overlay.publish("/studio/leak", &bytes_of("/studio/leak"));
    overlay.settle(&ORIGINS, 1);
    overlay.revoke_key();
    overlay.line("key add studio --folder /studio/clips").succeeds();
    let around = [noise(8, 300_000), bytes_of("/studio/leak"), noise(9, 300_000)].concat();
    overlay.upload_to_a_minority("/studio/clips/1", &around, 2);
    ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
    let purged = overlay.line("retire /studio/leak --now").succeeds();
    assert_eq!(purged["bytes_may_be_on"], json!([]));
    assert!(!overlay.stores("origin-0", "/studio/leak"));
}

/// Whether origin-0 has any of the leak once it is purged beside a dead upload of `bytes`, in so many `trees`.
fn is_kept_by_a_dead_upload(bytes: &[u8], trees: u64) -> bool {
    let mut overlay = start(&[]);
    overlay.publish("/studio/leak", &bytes_of("/studio/leak"));
    overlay.settle(&ORIGINS, 1);
    overlay.upload_to_a_minority("/studio/next", bytes, 1 + trees);
    ORIGINS[1..].iter().for_each(|id| overlay.revive(id));
    let purged = overlay.line("retire /studio/leak --now").succeeds();
    assert_eq!(purged["bytes_may_be_on"], json!([]));
    std::thread::sleep(TIME_TO_COLLECT);
    overlay.stores("origin-0", "/studio/leak")
}

#[test]
fn a_dead_upload_keeps_no_end_of_a_purged_file_that_reaches_into_its_next_tree() {
    let bytes = [noise(8, TREE_BYTES_MAX - 97_000), bytes_of("/studio/leak")].concat();
    assert!(!is_kept_by_a_dead_upload(&bytes, 2));
}

#[test]
#[should_panic(expected = "known issue: a purge finds only whole chunks")]
fn a_dead_upload_keeps_no_stretch_of_a_purged_file_that_is_shorter_than_a_chunk() {
    let bytes = [&noise(8, 100_000), &bytes_of("/studio/leak")[49_000..52_000]].concat();
    assert!(!is_kept_by_a_dead_upload(&bytes, 1), "known issue: a purge finds only whole chunks");
}

/// Purges the `leak` while a file of three trees is being published, which must then succeed. The upload's key
/// may not borrow bytes of the leak, so it has its own copy of any that they share.
fn purge_during_a_publish(leak: &[u8], bytes: Vec<u8>, after_the_purge: impl FnOnce(&Overlay)) {
    let overlay = start(&[]);
    overlay.publish("/studio/leak", leak);
    overlay.settle(&ORIGINS, 1);
    overlay.revoke_key();
    overlay.line("key add studio --folder /studio/clips").succeeds();
    let items = vec![Item::bytes(name("/studio/clips/1"), bytes.clone())];
    let published = overlay.publish_around(items, || {
        overlay.settle(&ORIGINS, 4);
        let purged = overlay.line("retire /studio/leak --now").succeeds();
        assert_eq!(purged["bytes_may_be_on"], json!([]));
        after_the_purge(&overlay);
    });
    published.unwrap();
    assert!(overlay.get("/studio/clips/1", &[]).unwrap() == bytes);
}

#[test]
fn a_publish_under_way_outlasts_a_purge_and_keeps_no_end_of_the_file_in_its_next_tree() {
    let leak = bytes_of("/studio/leak");
    let bytes = [&noise(8, TREE_BYTES_MAX - 97_000)[..], &leak, &noise(9, TREE_BYTES_MAX)].concat();
    purge_during_a_publish(&leak, bytes, |overlay| {
        for id in ORIGINS {
            assert!(!overlay.stores(id, "/studio/leak"), "{id}");
        }
    });
}

#[test]
fn a_purge_takes_nothing_from_a_publish_under_way_that_shares_only_padding() {
    let padding = [vec![0; 200_000], vec![0xff; 200_000]].concat();
    let leak = [&bytes_of("/studio/leak")[..], &padding, &noise(7, 99)].concat();
    let bytes = [&noise(8, 100_000)[..], &padding, &noise(9, THREE_TREES)].concat();
    purge_during_a_publish(&leak, bytes, |overlay| {
        std::thread::sleep(TIME_TO_COLLECT);
        for id in ORIGINS {
            assert_eq!(overlay.metric(id, "origin_trees"), 3, "{id}");
        }
        let own = &bytes_of("/studio/leak")[50_000..50_032];
        let has_it = |pack: Vec<u8>| pack.windows(32).any(|window| window == own);
        assert!(!overlay.packs("origin-0").iter().flat_map(fs::read).any(has_it));
    });
}

/// `origin-0` is down while the leak is purged from beside its neighbours, and until the registry has been restored.
#[test]
fn an_origin_that_missed_a_purge_and_a_restore_erases_the_file_beside_its_neighbours() {
    let mut overlay = start(&[Tweak::settings("origin-0", "origin.hold_seconds = 3600")]);
    overlay.publish_in_one_tree();
    overlay.settle(&ORIGINS, 1);
    overlay.await_indexes();
    overlay.kill("origin-0").unwrap();
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.rewind_registry();
    overlay.revive("origin-0");
    eventually("it is erased", || !overlay.stores("origin-0", "/studio/leak"));
    overlay.assert_only_the_leak_is_gone();
}

#[test]
fn a_purge_also_asks_an_origin_that_is_added_while_it_runs() {
    use rustix::process::{Pid, Signal, kill_process};

    let mut overlay = start(&[]);
    overlay.publish("/studio/leak", b"leak");
    overlay.settle(&ORIGINS, 1);
    // The command waits for this one, and is stopped meanwhile.
    overlay.pause("origin-2").unwrap();
    let mut command = overlay.command();
    command.args(["retire", "/studio/leak", "--now", "--json"]).stdout(Stdio::piped());
    let purge = command.spawn().unwrap();
    eventually("the name has ended", || overlay.line("ls /studio/leak").code == 3);
    kill_process(Pid::from_child(&purge), Signal::STOP).unwrap();
    overlay.resume("origin-2").unwrap();
    // It never starts, so nothing shows that it has not copied the bytes.
    let add = "overlay add origin-3 --role origin --region region-0 --group main --host 127.0.0.1";
    let port = overlay.claim_ports().unwrap();
    let added = overlay.line(&format!("{add} --port {port}"));
    kill_process(Pid::from_child(&purge), Signal::CONT).unwrap();
    added.succeeds();
    let said = purge.wait_with_output().unwrap().stdout;
    let said: serde_json::Value = serde_json::from_slice(&said).unwrap();
    assert_eq!(said["bytes_may_be_on"], json!(["origin-3"]));
}
