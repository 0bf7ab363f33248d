//! What a relay keeps on its disk of retired names, and what it does when that disk fails it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use ridgeline_watch::probe::{self, Health};

use crate::common::{Overlay, eventually, noise};

const MIB: usize = 1 << 20;

fn start(edges: usize) -> Overlay {
    Overlay::start_with(|plan| (plan.registries, plan.cores, plan.edges) = (1, 1, edges))
}

/// Whether the start of `bytes` is in any file of a relay's disk cache.
fn is_on_disk(overlay: &Overlay, relay: &str, bytes: &[u8]) -> bool {
    let has_it = |path: &Path| {
        fs::read(path).is_ok_and(|stored| stored.windows(32).any(|it| it == &bytes[..32]))
    };
    let folder = overlay.node(relay).unwrap().data_dir.join("cache");
    folder.read_dir().unwrap().any(|entry| has_it(&entry.unwrap().path()))
}

#[test]
fn retiring_at_once_purges_every_cache_even_of_a_relay_that_was_down() {
    let (mut overlay, secret, kept) = (start(2), noise(1, MIB + 100), noise(2, 5000));
    for (name, bytes) in [("/studio/kept", &kept), ("/studio/secret", &secret)] {
        overlay.publish(name, bytes);
        for edge in ["edge-0", "edge-1"] {
            assert!(overlay.curl(edge, name, &[]) == (200, bytes.clone()));
            eventually("it is written", || is_on_disk(&overlay, edge, bytes));
        }
    }
    overlay.kill("edge-1").unwrap();
    overlay.line("retire /studio/secret --now").succeeds();
    overlay.revive("edge-1");
    for relay in ["core-0", "edge-0", "edge-1"] {
        eventually("it is erased", || !is_on_disk(&overlay, relay, &secret));
        assert!(is_on_disk(&overlay, relay, &kept), "{relay}");
        assert!(overlay.metrics(relay).unwrap().sum("relay_memory_cache_bytes") <= 5000.0);
    }
}

#[test]
fn an_edge_whose_catalogue_is_damaged_again_and_again_says_so() {
    let mut overlay = start(1);
    let names = ["/studio/a", "/studio/b"];
    for name in names {
        overlay.publish(name, b"bytes");
    }
    // It then has neither name in memory.
    overlay.kill("edge-0").unwrap();
    overlay.revive("edge-0");
    let edge = overlay.node("edge-0").unwrap();
    let path = edge.data_dir.join("catalogue/entries");
    let sound = fs::read(&path).unwrap();
    let damage_and_ask = |name| {
        let entries = fs::File::options().write(true).open(&path).unwrap();
        entries.write_all_at(&vec![0; sound.len()], 0).unwrap();
        overlay.curl("edge-0", name, &[]);
        eventually("it is fetched again", || fs::read(&path).is_ok_and(|now| now == sound));
    };
    damage_and_ask(names[0]);
    let health = probe::health(edge.admin);
    assert!(!format!("{health:?}").contains("keep failing"), "once is forgiven");
    damage_and_ask(names[1]);
    let health = probe::health(edge.admin);
    assert!(
        matches!(&health, Health::Unhealthy(why) if why.contains("keep failing")),
        "{health:?}"
    );
}

/// These need root.
#[cfg(feature = "program-tests")]
mod mounted {
    use std::io::Write;
    use std::process::Command;
    use std::time::Instant;

    use super::*;
    use crate::common::Mount;

    /// Gives the edge an empty disk of its own.
    fn small_disk(overlay: &mut Overlay, mib: usize) -> Mount {
        overlay.kill("edge-0").unwrap();
        let mount = Mount::tmpfs(overlay.node("edge-0").unwrap().data_dir.clone(), mib);
        overlay.revive("edge-0");
        mount
    }

    /// What `/healthz` says, followed by its status.
    fn health(overlay: &Overlay) -> String {
        let url = format!("http://{}/healthz", overlay.node("edge-0").unwrap().admin);
        let options = ["-s", "--noproxy", "*", "-w", "%{http_code}"];
        String::from_utf8(Command::new("curl").args(options).arg(url).output().unwrap().stdout)
            .unwrap()
    }

    #[track_caller]
    fn await_health(overlay: &Overlay, words: &str, status: &str) {
        eventually(words, || {
            let health = health(overlay);
            health.contains(words) && health.ends_with(status)
        });
    }

    fn fill_up(path: &Path) {
        let mut file = fs::File::options().create(true).append(true).open(path).unwrap();
        while file.write_all(&[1; 4096]).is_ok() {}
    }

    fn fetch_new(overlay: &Overlay, seed: u64, length: usize) -> Vec<u8> {
        let (name, bytes) = (format!("/studio/{seed}"), noise(seed, length));
        overlay.publish(&name, &bytes);
        assert!(overlay.curl("edge-0", &name, &[]) == (200, bytes.clone()));
        eventually("it is written", || is_on_disk(overlay, "edge-0", &bytes));
        bytes
    }

    /// Retires `/studio/1` once the edge has no room to store that.
    fn retire_on_a_full_disk(overlay: &Overlay, disk: &Mount) {
        eventually("the disk is full", || {
            fill_up(&disk.0.join("other"));
            let cached = overlay.metrics("edge-0").unwrap().sum("relay_disk_cache_bytes");
            cached == 0.0 && health(overlay).starts_with("degraded: its disk is full")
        });
        fill_up(&disk.0.join("other"));
        // More than fits the pages that the catalogue has already.
        for number in 0..6 {
            overlay.publish(&format!("/studio/{number}{}", "/long".repeat(150)), b"new");
        }
        overlay.line("retire /studio/1").succeeds();
    }

    #[test]
    fn a_cache_that_is_larger_than_its_disk_keeps_the_newest_and_gives_way_to_the_catalogue() {
        let mut overlay = start(1);
        let disk = small_disk(&mut overlay, 16);
        let files: Vec<_> = (0..6).map(|seed| fetch_new(&overlay, seed, 4 * MIB)).collect();
        assert!(!is_on_disk(&overlay, "edge-0", &files[0]));
        assert_eq!(health(&overlay), "ok\n200");

        fill_up(&disk.0.join("other"));
        let name = format!("/studio{}", "/long".repeat(150));
        overlay.publish(&name, b"new");
        eventually("the cache makes room", || ridgeline_durable::space(&disk.0).unwrap().free > 0);
        eventually("the name is served", || overlay.curl("edge-0", &name, &[]).0 == 200);
        await_health(&overlay, "ok", "200");
    }

    #[test]
    fn an_edge_that_cannot_store_a_retire_says_so_and_serves_no_name_until_it_can() {
        let mut overlay = start(1);
        let disk = small_disk(&mut overlay, 8);
        fetch_new(&overlay, 1, 100);
        retire_on_a_full_disk(&overlay, &disk);
        await_health(&overlay, "catalogue", "503");
        assert_eq!(overlay.curl("edge-0", "/studio/1", &[]).0, 503);
        assert_ne!(overlay.line("status --check").code, 0);

        fs::remove_file(disk.0.join("other")).unwrap();
        await_health(&overlay, "ok", "200");
        assert_eq!(overlay.curl("edge-0", "/studio/1", &[]).0, 404);
    }

    #[test]
    fn a_core_whose_disk_is_full_keeps_no_edge_waiting_for_a_new_name() {
        let mut overlay = Overlay::start_with(|plan| {
            (plan.registries, plan.origins, plan.cores, plan.edges, plan.regions) = (1, 1, 2, 1, 2);
        });
        overlay.kill("core-0").unwrap();
        let disk = Mount::tmpfs(overlay.node("core-0").unwrap().data_dir.clone(), 8);
        overlay.revive("core-0");
        fill_up(&disk.0.join("other"));
        // The first are more than fits the pages that the catalogue has already.
        let names = Vec::from_iter((0..9).map(|it| format!("/studio/{it}{}", "/long".repeat(150))));
        names.iter().for_each(|name| overlay.publish(name, name.as_bytes()));
        eventually("the core is stuck, and its edge is not", || {
            let health = probe::health(overlay.node("core-0").unwrap().admin);
            matches!(health, Health::Unhealthy(why) if why.contains("does not grow"))
                && overlay.metrics("edge-0").unwrap().sum("follower_catalogue_lag") == 0.0
        });

        let time = |name: &String| {
            let began = Instant::now();
            assert!(overlay.curl("edge-0", name, &[]) == (200, name.clone().into_bytes()));
            began.elapsed()
        };
        // A core that waited for its catalogue would hold each for 4 s.
        let times = Vec::from_iter(names[6..].iter().rev().map(time));
        assert!(times.iter().any(|time| time.as_secs() < 4), "{times:?}");
    }

    #[test]
    fn an_edge_that_cannot_purge_a_revoked_key_serves_nothing_until_it_has() {
        let overlay = start(1);
        let bytes = fetch_new(&overlay, 1, MIB);
        overlay.add_publisher("other").unwrap();
        overlay.publish("/other/file", b"fine");
        let read_only = Mount::bind(&overlay.node("edge-0").unwrap().data_dir.join("cache"), "ro");
        await_health(&overlay, "Read-only", "200");

        overlay.revoke_key();
        await_health(&overlay, "Read-only", "503");
        assert_eq!(overlay.curl("edge-0", "/other/file", &[]).0, 503);

        drop(read_only);
        await_health(&overlay, "ok", "200");
        assert!(!is_on_disk(&overlay, "edge-0", &bytes));
        assert_eq!(overlay.curl("edge-0", "/other/file", &[]).0, 200);
    }
}
