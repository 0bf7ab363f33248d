//! Failures that delivery must outlive. Each is run with all nodes together, and with regions far apart.

use std::os::unix::ffi::OsStrExt;
use std::time::Instant;
use std::{fs, thread};

use ridgeline_proof::Hash;
use ridgeline_proof::limits::REVOCATION_WINDOW;

use super::outages::{REPLICAS, Studio};
use super::{Overlay, eventually};

/// Restarts a node without its seals, as after its machine's reboot.
pub fn reboot(overlay: &mut Overlay, id: &str) {
    overlay.kill(id).unwrap();
    let folder = overlay.node(id).unwrap().data_dir.canonicalize().unwrap();
    for sealed in [folder.join("witness"), folder] {
        let user = rustix::process::geteuid().as_raw();
        let seal = format!("/dev/shm/ridgeline-{user}/{}", Hash::of(sealed.as_os_str().as_bytes()));
        ridgeline_durable::if_present(fs::remove_file(seal)).unwrap();
    }
    overlay.restart(id).unwrap();
}

pub fn wait_for_spare(overlay: &Overlay, spare: u64) {
    let said = || overlay.line("status").succeeds()["witnesses"]["failures_to_spare"].as_u64();
    eventually("status counts the witnesses", || said() == Some(spare));
}

#[track_caller]
pub fn assert_stops_in_time(overlay: &Overlay, since: Instant) {
    thread::sleep(REVOCATION_WINDOW.saturating_sub(since.elapsed()));
    for edge in ["edge-0", "edge-1"] {
        assert_eq!(overlay.curl(edge, "/studio/game-1/data", &[]).0, 410);
        assert_eq!(overlay.curl(edge, "/other/a", &[]).0, 200);
    }
    assert_eq!(overlay.get("/studio/game-1/data", &[]), Err(4));
}

pub fn add_another_publisher(overlay: &Overlay) {
    overlay.add_publisher("other").unwrap();
    overlay.publish("/other/a", b"a");
}

/// Every replica dies, relays and an origin restart, and a key is revoked.
pub fn restart_and_revoke_without_the_registry(studio: &mut Studio) {
    add_another_publisher(studio);
    REPLICAS.iter().for_each(|id| studio.kill(id).unwrap());
    ["core-1", "edge-1"].iter().for_each(|id| studio.wipe(id));
    for id in ["origin-0", "core-0", "core-1", "edge-0", "edge-1"] {
        studio.restart(id).unwrap();
    }
    ["core-0", "core-1"].iter().for_each(|id| studio.wait_until_healthy(id).unwrap());
    for edge in ["edge-0", "edge-1"] {
        studio.wait_until_healthy(edge).unwrap();
        studio.play_once(1, edge);
    }
    studio.play(1, Studio::outage());

    let asked = Instant::now();
    let revoke = format!("key revoke {}", studio.key);
    thread::scope(|scope| {
        let revoking = scope.spawn(|| studio.line(&revoke).fails_with(5));
        assert_stops_in_time(studio, asked);
        let said = revoking.join().unwrap();
        assert!(said.contains("not acknowledged: only 3"), "{said}");
    });
    studio.restart("registry-0").unwrap();
    assert_eq!(studio.line(&revoke).succeeds()["logged"], false);
}

/// Each mix of replicas and origins takes its turn.
pub fn lose_two_and_reboot_a_third(studio: &mut Studio) {
    let turns = [
        ["registry-0", "registry-1", "registry-2"],
        ["registry-0", "registry-1", "origin-0"],
        ["registry-2", "origin-1", "origin-2"],
        ["origin-0", "origin-1", "origin-2"],
    ];
    for [first, second, third] in turns {
        [first, second, third].iter().for_each(|id| studio.kill(id).unwrap());
        studio.play(1, Studio::outage() / 3);
        reboot(studio, third);
        wait_for_spare(studio, 1);
        studio.play_once(1, "edge-0");
        [first, second].iter().for_each(|id| studio.restart(id).unwrap());
        wait_for_spare(studio, 3);
    }
}

/// Cached content is served, and a revocation still stops it.
pub fn lose_every_core(studio: &mut Studio) {
    add_another_publisher(studio);
    for edge in ["edge-0", "edge-1"] {
        assert_eq!(studio.curl(edge, "/other/a", &[]).0, 200);
    }
    let ids = Vec::from_iter(studio.nodes().iter().map(|node| node.id.to_string()));
    ids.iter().filter(|id| id.starts_with("core")).for_each(|id| studio.kill(id).unwrap());
    studio.play(1, Studio::outage());
    studio.revoke_key();
    assert_stops_in_time(studio, Instant::now());
}

/// The overlay should have one origin, so that a lease needs a replica.
#[cfg(feature = "program-tests")]
pub fn fill_the_replicas_disks(studio: &mut Studio) {
    let disks = REPLICAS.map(|id| {
        studio.wipe(id);
        let disk = super::Mount::tmpfs(studio.node(id).unwrap().data_dir.clone(), 64);
        studio.revive(id);
        disk
    });
    for disk in &disks {
        assert!(fs::write(disk.0.join("filler"), vec![1; 65 << 20]).is_err());
    }
    let is_full = |id| {
        let health = ridgeline_watch::probe::health(studio.node(id).unwrap().admin);
        format!("{health:?}").contains("disk is full")
    };
    fs::create_dir(studio.path("many")).unwrap();
    (0..300).for_each(|number| fs::write(studio.path(&format!("many/{number}")), "x").unwrap());
    let refused =
        (0..50).find(|number| studio.line(&format!("publish many /studio/{number}")).code != 0);
    assert!(refused.is_some() && REPLICAS.into_iter().filter(|id| is_full(id)).count() >= 2);

    studio.play(1, Studio::outage());
    disks.iter().for_each(|disk| fs::remove_file(disk.0.join("filler")).unwrap());
    REPLICAS.iter().for_each(|id| studio.wait_until_healthy(id).unwrap());
    studio.ship(2);
    studio.play_once(2, "edge-0");
    REPLICAS.iter().for_each(|id| studio.kill(id).unwrap());
}
