//! A purged file leaves the tree that it shares, and its neighbours lose nothing by that.

use std::fs;
use std::os::unix::fs::FileExt;

use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;

use super::{ORIGINS, block_on, hold_for, start, studio};
use crate::common::{Overlay, eventually, noise};

const FILES: [&str; 3] = ["/studio/first", "/studio/leak", "/studio/last"];
const LEAK: usize = 1;

fn bytes(file: usize) -> Vec<u8> {
    noise(file as u64 + 1, 100_000)
}

/// The files, in one tree.
fn published() -> Overlay {
    let overlay = start(&[hold_for(3600)]);
    overlay.publish_all();
    overlay.settle(&ORIGINS, 1);
    overlay
}

impl Overlay {
    fn publish_all(&self) {
        let items = (0..FILES.len()).map(|at| Item::bytes(name(FILES[at]), bytes(at))).collect();
        block_on(async { studio(self).await.publish(items).await.unwrap() });
    }

    /// The origin must be down.
    fn rot_file(&self, id: &str, file: usize) {
        let (pack, at) = self.find(id, file).unwrap();
        fs::File::options()
            .write(true)
            .open(pack)
            .unwrap()
            .write_all_at(b"rot", at as u64 - 9)
            .unwrap();
    }

    /// Where in which pack the middle of a file is.
    fn find(&self, id: &str, file: usize) -> Option<(std::path::PathBuf, usize)> {
        let middle = &bytes(file)[50_000..50_064];
        self.packs(id).into_iter().find_map(|pack| {
            let at = fs::read(&pack).ok()?.windows(middle.len()).position(|it| it == middle)?;
            Some((pack, at))
        })
    }

    fn purge(&self, file: usize) {
        self.line(&format!("retire {} --now", FILES[file])).succeeds();
        eventually("it is erased", || ORIGINS.iter().all(|id| self.find(id, file).is_none()));
    }

    fn assert_serves_the_neighbours_alone(&mut self) {
        self.assert_serves_alone(FILES[0], &bytes(0));
        assert!(self.get(FILES[2], &[]).unwrap() == bytes(2));
    }
}

#[test]
fn a_purged_file_is_erased_from_a_tree_that_it_shares_with_a_live_one() {
    let mut overlay = published();
    overlay.line("retire /studio/last").succeeds();
    overlay.purge(LEAK);
    eventually("the quota has it back", || overlay.metric("origin-0", "origin_bytes") == 200_000);

    overlay.line("retire /studio/last --undo").succeeds();
    overlay.line("key add studio").succeeds();
    overlay.line("key resign studio --all").succeeds();
    overlay.publish(FILES[LEAK], &bytes(LEAK));
    overlay.settle(&ORIGINS, 2);
    assert!(ORIGINS.iter().all(|id| overlay.metric(id, "origin_trees_damaged") == 0));
    overlay.assert_serves_the_neighbours_alone();
    assert!(overlay.get(FILES[LEAK], &[]).unwrap() == bytes(LEAK));
}

#[test]
fn a_trimmed_tree_outlasts_lost_indexes_an_old_disk_and_an_empty_one() {
    let mut overlay = published();
    let old = overlay.copy_disk("origin-1");
    overlay.purge(LEAK);
    for id in ORIGINS {
        overlay.kill(id).unwrap();
        fs::remove_file(overlay.store(id).join("index.redb")).unwrap();
    }
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    overlay.settle(&ORIGINS, 1);
    overlay.replace_disk("origin-0", None);
    overlay.settle(&ORIGINS, 1);
    overlay.replace_disk("origin-1", Some(&old));
    eventually("it is erased again", || overlay.find("origin-1", LEAK).is_none());

    overlay.purge(0);
    overlay.settle(&ORIGINS, 1);
    overlay.assert_serves_alone(FILES[2], &bytes(2));
}

#[test]
fn a_trimmed_tree_is_pieced_together_from_rotten_copies() {
    let mut overlay = published();
    overlay.purge(LEAK);
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    for (id, file) in ORIGINS.iter().zip([0, 2, 2]) {
        overlay.rot_file(id, file);
    }
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    for id in ORIGINS {
        eventually("it is mended", || overlay.metric(id, "origin_trees_repaired") > 0);
    }
    overlay.assert_serves_the_neighbours_alone();
}

#[test]
fn a_restore_that_revives_an_erased_file_shows_the_lack_and_spares_the_neighbours() {
    let mut overlay = published();
    overlay.line("retire /studio/last").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.purge(LEAK);
    overlay.restore_registry();
    for id in ORIGINS {
        eventually("it lacks a file", || overlay.metric(id, "origin_trees_unobtainable") == 1);
    }
    overlay.line("retire /studio/last --undo").succeeds();
    let key = overlay.line("key add studio").succeeds()["key_id"].take();
    assert_ne!(overlay.line("key resign studio --all").code, 0);
    let first = block_on(async { studio(&overlay).await.registry().list(FILES[0], None).await });
    assert_eq!(first.unwrap().bindings[0].key.to_string(), key);
    overlay.replace_disk("origin-0", None);
    eventually("it has the others", || overlay.metric("origin-0", "origin_trees") == 1);

    overlay.purge(LEAK);
    overlay.settle(&ORIGINS, 1);
    overlay.assert_serves_the_neighbours_alone();
}

#[test]
fn a_trimmed_copy_replaces_no_rotten_one_that_has_the_last_bytes_of_a_file() {
    let mut overlay = published();
    overlay.purge(LEAK);
    overlay.kill("origin-2").unwrap();
    overlay.publish_all();
    overlay.settle(&ORIGINS[..2], 1);
    for id in &ORIGINS[..2] {
        overlay.kill(id).unwrap();
        overlay.rot_file(id, 0);
    }
    for id in &ORIGINS[..2] {
        overlay.revive(id);
        eventually("it finds the rot", || overlay.metric(id, "origin_trees") == 0);
    }
    overlay.revive("origin-2");
    overlay.settle(&ORIGINS, 1);
    overlay.assert_serves_the_neighbours_alone();
    assert!(overlay.get(FILES[LEAK], &[]).unwrap() == bytes(LEAK));
}

#[test]
fn purging_a_file_that_is_rotten_everywhere_mends_its_tree() {
    let mut overlay = published();
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    ORIGINS.iter().for_each(|id| overlay.rot_file(id, LEAK));
    // The purge comes first, since a tree that cannot be mended is left for a while.
    overlay.line("retire /studio/leak --now").succeeds();
    ORIGINS.iter().for_each(|id| overlay.revive(id));
    eventually("it is erased", || ORIGINS.iter().all(|id| overlay.find(id, LEAK).is_none()));
    overlay.settle(&ORIGINS, 1);
    overlay.assert_serves_the_neighbours_alone();
}

#[test]
fn after_a_restore_only_a_new_purge_erases_a_file_that_was_published_again() {
    let mut overlay = published();
    overlay.purge(LEAK);
    overlay.line("registry backup backup").succeeds();
    for number in 0..5 {
        overlay.line(&format!("channel set /studio/c{number} /studio/first")).succeeds();
    }
    overlay.publish_all();
    overlay.publish("/studio/marker", b"indexed after it");
    overlay.settle(&ORIGINS, 2);
    overlay.line("retire /studio/marker --now").succeeds();
    overlay.settle(&ORIGINS, 1);
    overlay.restore_registry();
    for id in ORIGINS {
        let entries = |id, metric| overlay.metrics(id).unwrap().sum(metric);
        let restored = || entries("registry-0", "registry_catalogue_entries");
        eventually("it follows", || entries(id, "follower_catalogue_entries") == restored());
    }
    overlay.settle(&ORIGINS, 1);

    overlay.purge(2);
    assert!(ORIGINS.iter().all(|id| overlay.find(id, LEAK).is_some()));
}
