//! An origin tells the truth about its disk, whatever has happened to it.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::time::{Duration, Instant};

use ridgeline_watch::probe::{self, Health};

use super::{ORIGINS, hold_for, start};
use crate::common::{Overlay, eventually, noise};

/// The storage manual's test, as fast as a script can make it. Gives the trees that it then has.
fn trees_when_whole(overlay: &Overlay, id: &str) -> f64 {
    let (admin, began) = (overlay.node(id).unwrap().admin, Instant::now());
    loop {
        assert!(began.elapsed() < Duration::from_secs(60), "{id} is never whole");
        // Read on both sides of its health, since a script may ask in either order.
        let (before, health, after) =
            (probe::metrics(admin), probe::health(admin), probe::metrics(admin));
        for metrics in [before, after].into_iter().flatten().filter(|_| health == Health::Healthy) {
            if metrics.sum("under_replicated_trees") + metrics.sum("origin_entries_behind") == 0.0 {
                return metrics.sum("origin_trees");
            }
        }
    }
}

#[test]
fn disks_that_are_replaced_as_fast_as_health_allows_lose_nothing() {
    let (mut overlay, bytes) = (start(&[]), noise(1, 1 << 20));
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 1);
    for id in ORIGINS {
        overlay.kill(id).unwrap();
        fs::remove_dir_all(&overlay.node(id).unwrap().data_dir).unwrap();
        overlay.restart(id).unwrap();
        assert_eq!(trees_when_whole(&overlay, id), 1.0, "{id} called itself whole");
    }
    assert!(overlay.get("/studio/a", &[]).unwrap() == bytes);
}

#[test]
fn no_origin_is_whole_without_a_held_tree_that_a_peer_has_yet_to_find_on_its_disk() {
    let mut overlay = start(&[hold_for(3600)]);
    overlay.publish("/studio/held", b"held");
    overlay.line("retire /studio/held").succeeds();
    overlay.settle(&ORIGINS, 1);
    overlay.kill("origin-0").unwrap();
    fs::remove_file(overlay.store("origin-0").join("index.redb")).unwrap();
    // A link to itself cannot be read, so the search goes on as it would in a large store.
    let (pack, aside) = (overlay.packs("origin-0").remove(0), overlay.path("pack"));
    fs::rename(&pack, &aside).and_then(|()| symlink(&pack, &pack)).unwrap();
    ORIGINS[1..].iter().for_each(|id| overlay.wipe(id));
    ORIGINS.iter().for_each(|id| overlay.restart(id).unwrap());

    let lacks_it = |id| overlay.metrics(id).is_ok_and(|it| it.sum("under_replicated_trees") == 1.0);
    ORIGINS[1..].iter().for_each(|id| eventually("it lacks the tree", || lacks_it(id)));
    // Several passes of repair.
    std::thread::sleep(Duration::from_secs(5));
    ORIGINS[1..].iter().for_each(|id| eventually("it still lacks the tree", || lacks_it(id)));

    overlay.kill("origin-0").unwrap();
    fs::rename(&aside, &pack).unwrap();
    overlay.revive("origin-0");
    overlay.settle(&ORIGINS, 1);
}

#[test]
fn damage_to_any_page_of_the_index_is_survived_with_no_peer() {
    let (mut overlay, bytes) = (start(&[]), noise(1, 1 << 20));
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 1);
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    let path = overlay.store("origin-0").join("index.redb");
    let sound = fs::read(&path).unwrap();
    let used = sound.chunks(4096).enumerate().filter(|(_, page)| page.iter().any(|&it| it != 0));
    for (page, _) in used.take(24) {
        fs::write(&path, &sound).unwrap();
        // A page starts with its kind and its number of entries.
        let damage: &[u8] = if page % 2 == 0 { &[0xff; 64] } else { &[1, 0, 0xff, 0xff] };
        File::options()
            .write(true)
            .open(&path)
            .unwrap()
            .write_all_at(damage, 4096 * page as u64)
            .unwrap();
        overlay.revive("origin-0");
        overlay.settle(&["origin-0"], 1);
        overlay.kill("origin-0").unwrap();
    }
    overlay.revive("origin-0");
    assert!(overlay.get("/studio/a", &[]).unwrap() == bytes);
}

#[test]
fn an_index_that_rots_under_a_running_origin_is_rebuilt_with_no_restart_and_no_peer() {
    let (mut overlay, bytes) = (start(&[]), noise(1, 1 << 20));
    overlay.publish("/studio/a", &bytes);
    overlay.settle(&ORIGINS, 1);
    // The first start indexes the name. The second then has no cause to read that page yet.
    (0..2).for_each(|_| overlay.revive("origin-0"));
    let index = File::options().write(true).open(overlay.store("origin-0").join("index.redb"));
    let index = index.unwrap();
    index.write_all_at(&vec![0; index.metadata().unwrap().len() as usize - 4096], 4096).unwrap();
    overlay.publish("/studio/b", b"b");
    let log = overlay.path("cluster/logs/origin-0.log");
    eventually("it meets the damage", || fs::read_to_string(&log).unwrap().contains("panicked"));
    overlay.wait_until_healthy("origin-0").unwrap();
    overlay.settle(&ORIGINS, 2);
    assert!(overlay.metric("origin-0", "origin_bytes_repaired") <= 1);
    overlay.assert_serves_alone("/studio/a", &bytes);
}

#[test]
#[cfg(feature = "program-tests")]
fn a_publisher_that_fills_the_disk_leaves_room_for_another() {
    let mut overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
        plan.tweaks =
            vec![ridgeline_overlay::local::Tweak::settings("origin", "origin.reserve_mib = 8")];
    });
    overlay.kill("origin-0").unwrap();
    let _disk = crate::common::Mount::tmpfs(overlay.store("origin-0"), 72);
    overlay.revive("origin-0");
    overlay.add_publisher("indie").unwrap();
    let mut number = 0;
    for bytes in [8 << 20, 1 << 20, 128 << 10] {
        loop {
            number += 1;
            fs::write(overlay.path("file"), noise(number, bytes)).unwrap();
            let outcome = overlay.line(&format!("publish file /studio/{number}"));
            if outcome.code != 0 {
                assert!(outcome.fails_with(5).contains("no room"));
                break;
            }
        }
    }
    assert!(overlay.listed("bytes") > 48 << 20);
    overlay.publish("/indie/patch", &noise(0, 1 << 20));
    assert!(overlay.get("/indie/patch", &[]).unwrap() == noise(0, 1 << 20));
}

#[test]
#[cfg(feature = "program-tests")]
fn a_purge_frees_a_disk_that_is_wholly_full() {
    use std::io::Write;

    let mut overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
        plan.tweaks =
            vec![ridgeline_overlay::local::Tweak::settings("origin", "origin.reserve_mib = 8")];
    });
    overlay.wipe("origin-0");
    let folder = overlay.node("origin-0").unwrap().data_dir.clone();
    let _disk = crate::common::Mount::tmpfs(folder.clone(), 64);
    overlay.revive("origin-0");
    eventually("it has set room aside", || {
        overlay.metric("origin-0", "origin_free_bytes") <= 60 << 20
    });
    overlay.publish("/studio/large", &noise(1, 30 << 20));
    let mut filler = fs::File::create(folder.join("filler")).unwrap();
    for number in 0..3 {
        while filler.write_all(&[1; 4096]).is_ok() {}
        overlay.line(&format!("channel set /studio/stable-{number} /studio/large")).succeeds();
        overlay.line(&format!("channel delete /studio/stable-{number}")).succeeds();
    }
    while filler.write_all(&[1; 4096]).is_ok() {}
    overlay.line("retire /studio/large --now").succeeds();
    eventually("it is erased", || overlay.disk_bytes("origin-0") < 1 << 20);
    overlay.publish("/studio/next", b"next");
    overlay.kill("origin-0").unwrap();
}

#[test]
#[cfg(feature = "program-tests")]
#[should_panic(expected = "known issue: a full origin that is far behind erases nothing")]
fn a_purge_frees_a_full_disk_whose_catalogue_is_far_behind() {
    use std::io::Write;

    let mut overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
        plan.tweaks =
            vec![ridgeline_overlay::local::Tweak::settings("origin", "origin.reserve_mib = 1")];
    });
    super::groups::add_origin(&mut overlay, "origin-1", "east");
    overlay.line("publisher set studio --spread /studio/east=east,east").succeeds();
    overlay.wipe("origin-0");
    let folder = overlay.node("origin-0").unwrap().data_dir.clone();
    let _disk = crate::common::Mount::tmpfs(folder.clone(), 64);
    overlay.revive("origin-0");
    overlay.publish("/studio/large", &noise(1, 4 << 20));
    let mut filler = fs::File::create(folder.join("filler")).unwrap();
    while filler.write_all(&[1; 4096]).is_ok() {}
    // These entries take more than the whole reserve.
    let name = |number| ridgeline_proof::testing::name(&format!("/studio/east/{number:0200}"));
    let items = (0..4000).map(|number| ridgeline_publisher::Item::bytes(name(number), "x"));
    super::block_on(async {
        super::studio(&overlay).await.publish(items.collect()).await.unwrap()
    });
    overlay.line("retire /studio/large --now").succeeds();
    std::thread::sleep(super::evidence::TIME_TO_COLLECT);
    overlay.kill("origin-0").unwrap();
    let is_erased = overlay.disk_bytes("origin-0") < 1 << 20;
    assert!(is_erased, "known issue: a full origin that is far behind erases nothing");
}
