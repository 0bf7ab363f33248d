//! An origin with no room for its copy of the log stops no change, and no recovery counts on that copy.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use ridgeline_overlay::local::Tweak;
use serde_json::json;

use super::{RESTORE, lose_every_disk, names, start, start_replicas, wait_for_copies};
use crate::common::outages::ORIGINS;
use crate::common::{Mount, Overlay, eventually, noise};
use crate::undo::restores::await_index;

fn is_whole(overlay: &Overlay, id: &str) -> bool {
    overlay.metrics(id).unwrap().sum("log_copy_is_whole") == 1.0
}

/// Publishes so many empty files. Each name takes about a kilobyte of the log, however that is packed.
fn publish_long_names(overlay: &Overlay, count: usize) {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..count {
        let part = |_| String::from_iter((0..200).map(|_| random.alphanumeric()));
        let folder = overlay.path("many").join(PathBuf::from_iter((0..4).map(part)));
        fs::create_dir_all(&folder).and_then(|()| fs::write(folder.join("file"), "")).unwrap();
    }
    overlay.line("publish many /studio/many").succeeds();
}

/// Moves each copy to a disk of its own, which a file then fills. `/studio/a` is purged after that.
fn purge_beside_full_disks(overlay: &mut Overlay) -> [(Mount, PathBuf); 3] {
    overlay.publish("/studio/a", b"a");
    wait_for_copies(overlay, &ORIGINS);
    let disks = ORIGINS.map(|id| {
        overlay.stop(id).unwrap();
        let folder = overlay.node(id).unwrap().data_dir.join("registry-log");
        let aside = overlay.path(&format!("{id}-copy"));
        fs::rename(&folder, &aside).unwrap();
        let disk = Mount::tmpfs(folder.clone(), 16);
        let copied = Command::new("cp").arg("-a").arg(aside.join(".")).arg(&folder).status();
        assert!(copied.unwrap().success());
        let filler = folder.join("filler");
        assert!(fs::write(&filler, vec![1; 16 << 20]).is_err());
        overlay.revive(id);
        (disk, filler)
    });
    publish_long_names(overlay, 20);
    overlay.line("retire /studio/a --now").succeeds();
    for id in ORIGINS {
        eventually("it says so", || !is_whole(overlay, id));
    }
    disks
}

#[test]
fn a_recovery_from_copies_that_had_no_room_serves_nothing_unasked() {
    let mut overlay = start(3);
    let _disks = purge_beside_full_disks(&mut overlay);
    let status = overlay.line("status --check");
    assert!(status.json.to_string().contains("no room for its copy"), "{}", status.json);
    status.fails_with(5);

    lose_every_disk(&mut overlay);
    let state = overlay.line(RESTORE).succeeds()["state"].take();
    assert_eq!(state["verdict"], "rewound");
    assert_eq!(state["served_again"]["names"], json!(["/studio/a"]));
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
}

#[test]
fn copies_that_are_given_room_are_whole_again() {
    let mut overlay = start(3);
    let disks = purge_beside_full_disks(&mut overlay);
    disks.iter().for_each(|(_, filler)| fs::remove_file(filler).unwrap());
    overlay.revive("origin-0");
    wait_for_copies(&overlay, &ORIGINS);

    lose_every_disk(&mut overlay);
    assert_eq!(overlay.line(RESTORE).succeeds()["state"]["verdict"], "whole");
    start_replicas(&mut overlay);
    assert_eq!(names(&overlay, "/studio"), ["/studio/many"]);
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
}

#[test]
fn a_purge_makes_room_for_a_first_copy() {
    let mut overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
        plan.tweaks = vec![Tweak::settings("origin", "origin.reserve_mib = 1")];
    });
    overlay.wipe("origin-0");
    let folder = overlay.node("origin-0").unwrap().data_dir.clone();
    let _disk = Mount::tmpfs(folder.clone(), 128);
    overlay.revive("origin-0");
    overlay.publish("/studio/large", &noise(1, 40 << 20));
    publish_long_names(&overlay, 3500);
    // Or its own catalogue would take the room that is left.
    await_index(&overlay, "origin-0");

    // As an origin that is upgraded: it has no copy, and room for less than one.
    overlay.stop("origin-0").unwrap();
    fs::remove_dir_all(folder.join("registry-log")).unwrap();
    let free = ridgeline_durable::space(&folder).unwrap().free;
    fs::write(folder.join("filler"), vec![1; free as usize - (3 << 20)]).unwrap();
    overlay.restart("origin-0").unwrap();
    overlay.line("channel set /studio/stable /studio/many --no-estimate").succeeds();
    assert_eq!(overlay.metrics("origin-0").unwrap().sum("log_copy_last_entry"), -1.0);

    overlay.line("retire /studio/large --now").succeeds();
    eventually("its copy is whole", || is_whole(&overlay, "origin-0"));
    overlay.kill("origin-0").unwrap();
}
