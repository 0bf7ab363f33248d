//! An origin deletes promptly what it has read the end of, and nothing for being absent.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use ridgeline_durable::state_file;
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::catalogue::compaction::Gap;
use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;

use super::{ORIGINS, block_on, hold_for, start, studio};
use crate::common::{Overlay, eventually, noise};

/// Long enough for the collector to abort an upload and delete its trees, twice over.
pub(super) const TIME_TO_COLLECT: Duration = Duration::from_secs(10);

/// Holds that outlast a test, and unfinished uploads that are given up at once.
fn start_impatient() -> Overlay {
    start(&[hold_for(3600), Tweak::settings("origin", "origin.abandon_after_seconds = 1")])
}

impl Overlay {
    /// Publishes a release of enough files that dropping their entries is worth a compaction.
    pub(super) fn publish_many(&self, name: &str) {
        fs::create_dir_all(self.path("many")).unwrap();
        (0..700).for_each(|at| fs::write(self.path(&format!("many/{at}")), "x").unwrap());
        self.line(&format!("publish many {name}")).succeeds();
    }

    pub(super) fn has_compacted(&self, id: &str) -> bool {
        self.metrics(id).unwrap().sum("follower_compactions") > 0.0
    }

    /// Goes back to the file `backup`, and lets delivery resume.
    pub fn rewind_registry(&mut self) {
        self.restore_registry(&["--rewind"]);
        self.line("registry resume").succeeds();
    }

    /// From the file `backup`, with these options.
    pub fn restore_registry(&mut self, options: &[&str]) {
        self.wipe("registry-0");
        let file = self.node("registry-0").unwrap().command[2].clone();
        self.ridgeline(&[&["registry", "restore", "backup", &file], options].concat()).succeeds();
        self.revive("registry-0");
    }

    fn await_bytes(&self, origins: &[&str], bytes: u64) {
        let has_them = |id: &&str| self.metric(id, "origin_bytes") == bytes;
        eventually(&format!("origins keep {bytes} bytes"), || origins.iter().all(has_them));
    }
}

#[test]
fn what_was_purged_behind_a_compaction_is_deleted_with_an_index_or_without() {
    let (mut overlay, away) = (start(&[hold_for(3600)]), ["origin-0", "origin-1"]);
    overlay.publish("/studio/kept", b"kept");
    overlay.publish("/studio/leak", b"leaked");
    overlay.publish_many("/studio/many");
    overlay.settle(&ORIGINS, 3);
    away.iter().for_each(|id| overlay.kill(id).unwrap());
    fs::remove_file(overlay.store("origin-1").join("index.redb")).unwrap();
    overlay.line("retire /studio/leak --now").succeeds();
    // So the abort of its upload is compacted away too.
    overlay.settle(&["origin-2"], 2);
    overlay.line("retire /studio/many --recursive --now").succeeds();
    eventually("the third compacts", || overlay.has_compacted("origin-2"));

    away.iter().for_each(|id| overlay.revive(id));
    overlay.settle(&away, 1);
    overlay.assert_serves_alone("/studio/kept", b"kept");
}

#[test]
fn a_compaction_that_hides_live_names_deletes_none_of_their_trees() {
    let mut overlay = start_impatient();
    overlay.publish("/studio/hidden", b"hidden");
    overlay.publish("/studio/retired", b"retired");
    overlay.publish_many("/studio/many");
    overlay.line("retire /studio/many --recursive --now").succeeds();
    overlay.await_bytes(&ORIGINS, 13);

    // A replica signs the gaps of its last scan again, and reads only what came after them.
    let scan = overlay.node("registry-0").unwrap().data_dir.join("catalogue/gaps");
    let read = || state_file::read::<(u64, u64, Vec<Gap>)>(&scan, 1).unwrap();
    eventually("it has found gaps", || read().is_some_and(|(.., gaps)| !gaps.is_empty()));
    overlay.stop("registry-0").unwrap();
    let (era, size, mut gaps) = read().unwrap();
    gaps[0].start = 0;
    state_file::write(&scan, 1, &(era, size, gaps)).unwrap();
    ORIGINS.iter().for_each(|id| _ = overlay.stop(id).unwrap());
    overlay.revive("registry-0");
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    eventually("all compact", || ORIGINS.iter().all(|id| overlay.has_compacted(id)));

    overlay.line("retire /studio/retired").succeeds();
    sleep(TIME_TO_COLLECT);
    for id in ORIGINS {
        let bytes = ["origin_bytes", "origin_held_bytes"].map(|it| overlay.metric(id, it));
        assert_eq!(bytes, [13, 7], "{id}");
    }
}

#[test]
fn a_tree_whose_name_a_restore_lost_outlasts_its_upload_and_its_key() {
    let mut overlay = start_impatient();
    overlay.line("registry backup backup").succeeds();
    overlay.publish("/studio/lost", b"lost");
    let is_live = |id: &&str| overlay.metrics(id).unwrap().sum("follower_catalogue_entries") > 0.0;
    eventually("origins know of the name", || ORIGINS.iter().all(is_live));
    overlay.settle(&ORIGINS, 1);
    overlay.rewind_registry();
    overlay.line("key add studio").succeeds();
    overlay.revoke_key();

    sleep(TIME_TO_COLLECT);
    overlay.settle(&ORIGINS, 1);
    fs::write(overlay.path("lost"), "lost").unwrap();
    assert_eq!(overlay.line("publish lost /studio/lost").succeeds()["bytes_sent"], 0);
}

#[test]
fn a_restore_does_not_make_an_old_purge_delete_what_was_published_again() {
    let mut overlay = start_impatient();
    overlay.publish("/studio/back", b"back");
    overlay.line("retire /studio/back --now").succeeds();
    overlay.settle(&ORIGINS, 0);
    overlay.publish("/studio/signed", b"signed again");
    overlay.line("registry backup backup").succeeds();
    overlay.publish_purged("/studio/back", b"back");
    for step in ["key add studio", "key resign studio --all"] {
        overlay.line(step).succeeds();
    }
    overlay.publish("/studio/marker", b"marker");
    overlay.line("retire /studio/marker --now").succeeds();
    overlay.await_bytes(&ORIGINS, 16);
    overlay.settle(&ORIGINS, 2);
    overlay.rewind_registry();

    // A purge that is new still counts, also where the old catalogue had a later binding.
    overlay.line("retire /studio/signed --now").succeeds();
    sleep(TIME_TO_COLLECT);
    overlay.settle(&ORIGINS, 1);
    overlay.await_bytes(&ORIGINS, 4);
}

#[test]
fn a_recovery_undoes_no_purge_that_the_collector_had_yet_to_carry_out() {
    let mut overlay = start(&[hold_for(3600)]);
    overlay.publish("/studio/leak", b"leaked");
    overlay.settle(&ORIGINS, 1);
    // Each origin then has a view from after the upload, and has time to index it.
    overlay.line("publisher list").succeeds();
    sleep(Duration::from_secs(3));
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.kill("registry-0").unwrap();
    let file = overlay.node("registry-0").unwrap().command[2].clone();
    overlay.ridgeline(&["registry", "recover", &file, "--force"]).succeeds();
    overlay.revive("registry-0");
    overlay.settle(&ORIGINS, 0);
}

#[test]
fn an_old_purge_spares_a_tree_whose_commit_an_origin_had_yet_to_read_at_the_restore() {
    let mut overlay = start(&[hold_for(3600)]);
    overlay.publish("/studio/back", b"back");
    overlay.line("retire /studio/back --now").succeeds();
    overlay.settle(&ORIGINS, 0);
    overlay.line("registry backup backup").succeeds();
    overlay.publish("/studio/lost", b"lost");
    overlay.settle(&ORIGINS, 1);
    // To this origin, that looks the same.
    overlay.upload_to_a_minority("/studio/back", b"back", 2);
    overlay.rewind_registry();
    sleep(TIME_TO_COLLECT);
    overlay.settle(&["origin-0"], 2);
}

#[test]
fn a_purge_after_a_restore_deletes_what_the_lost_catalogue_had_published_again() {
    let mut overlay = start(&[hold_for(3600)]);
    overlay.publish("/studio/leak", b"leaked");
    overlay.line("registry backup backup").succeeds();
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.publish_purged("/studio/leak", b"leaked");
    overlay.publish("/studio/marker", b"indexed after it");
    overlay.settle(&ORIGINS, 2);
    overlay.line("retire /studio/marker --now").succeeds();
    overlay.settle(&ORIGINS, 1);
    overlay.rewind_registry();
    let entries = |id, metric| overlay.metrics(id).unwrap().sum(metric);
    let restored = || entries("registry-0", "registry_catalogue_entries");
    for id in ORIGINS {
        eventually("it follows", || entries(id, "follower_catalogue_entries") == restored());
    }
    overlay.settle(&ORIGINS, 1);

    overlay.line("retire /studio/leak --now").succeeds();
    overlay.settle(&ORIGINS, 0);
}

#[test]
fn a_purged_tree_whose_space_a_crash_left_unfreed_is_deleted_again() {
    let mut overlay = start(&[hold_for(3600)]);
    overlay.publish("/studio/kept", b"kept");
    overlay.publish("/studio/leak", &noise(1, 100_000));
    overlay.settle(&ORIGINS, 2);
    let pack = overlay.packs("origin-0").remove(0);
    let unfreed = fs::read(&pack).unwrap();
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.settle(&ORIGINS, 1);
    overlay.kill("origin-0").unwrap();
    fs::write(pack, unfreed).unwrap();
    overlay.revive("origin-0");
    overlay.settle(&["origin-0"], 1);
    overlay.assert_serves_alone("/studio/kept", b"kept");
}

#[test]
fn an_origin_that_has_compacted_gets_over_a_lost_index_and_a_restore() {
    let mut overlay = start(&[hold_for(3600)]);
    overlay.publish("/studio/kept", b"kept");
    overlay.publish_many("/studio/many");
    overlay.line("retire /studio/many --recursive --now").succeeds();
    eventually("all compact", || ORIGINS.iter().all(|id| overlay.has_compacted(id)));
    overlay.line("registry backup backup").succeeds();
    overlay.publish("/studio/lost", b"lost");
    overlay.settle(&ORIGINS, 2);

    overlay.kill("origin-0").unwrap();
    fs::remove_file(overlay.store("origin-0").join("index.redb")).unwrap();
    overlay.revive("origin-0");
    overlay.settle(&ORIGINS, 2);

    overlay.rewind_registry();
    overlay.publish("/studio/new", b"new");
    overlay.line("retire /studio/kept --now").succeeds();
    overlay.await_bytes(&ORIGINS, 7);
    overlay.assert_serves_alone("/studio/new", b"new");
}

#[test]
fn a_purged_file_is_erased_from_a_tree_that_it_shares_with_a_live_one() {
    let (overlay, leak) = (start(&[]), noise(1, 100_000));
    let items = vec![
        Item::bytes(name("/studio/leak"), leak.clone()),
        Item::bytes(name("/studio/other"), noise(2, 100_000)),
    ];
    block_on(async { studio(&overlay).await.publish(items).await.unwrap() });
    overlay.publish("/studio/marker", b"purged after the leak, so erased no earlier");
    overlay.settle(&ORIGINS, 2);
    overlay.line("retire /studio/leak --now").succeeds();
    overlay.line("retire /studio/marker --now").succeeds();
    overlay.settle(&ORIGINS, 1);
    let has_it = |pack| fs::read(pack).unwrap().windows(64).any(|it| *it == leak[50_000..50_064]);
    let mut packs = ORIGINS.iter().flat_map(|id| overlay.packs(id));
    assert!(!packs.any(has_it));
}
