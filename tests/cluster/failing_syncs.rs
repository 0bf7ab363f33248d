//! A node on which only syncs fail, hang or are slow still answers, and says what is wrong.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use ridgeline_overlay::local::Tweak;
use ridgeline_watch::probe::{self, Health};

use crate::common::{Overlay, eventually, run, text};

impl Overlay {
    /// From each node's next start on, its fault is in force while the file `broken` exists.
    fn prepare_faults<'a>(&mut self, faults: impl IntoIterator<Item = (&'a str, &'a str)>) {
        let (library, broken) = (self.path("syncs.so"), self.path("broken"));
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/syncs.c");
        run("cc", &["-shared", "-fPIC", "-o", text(&library), source]);
        for (id, fault) in faults {
            let mut tweak = Tweak::env(id, "LD_PRELOAD", text(&library));
            tweak.env.push((fault.into(), text(&broken).into()));
            self.tweak(&tweak).unwrap();
        }
    }

    fn health_of(&self, id: &str) -> Health {
        probe::health(self.node(id).unwrap().admin)
    }
}

#[test]
fn a_relay_on_which_only_syncs_fail_or_hang_says_so_and_serves_on() {
    let mut overlay =
        Overlay::start_with(|plan| (plan.registries, plan.cores, plan.edges) = (1, 1, 1));
    let faults =
        [("core-0", "FAIL_SYNCS_WHILE", "os error 5"), ("edge-0", "HANG_SYNCS_WHILE", "hangs")];
    overlay.prepare_faults(faults.map(|(id, fault, _)| (id, fault)));
    faults.iter().for_each(|(id, ..)| overlay.revive(id));

    fs::write(overlay.path("broken"), "").unwrap();
    overlay.publish("/studio/a", b"a");
    // A disk that is only busy is given this long.
    std::thread::sleep(Duration::from_secs(30));
    for (id, _, words) in faults {
        let says_so =
            || matches!(overlay.health_of(id), Health::Degraded(why) if why.contains(words));
        eventually(&format!("{id} says so"), says_so);
    }
    eventually("it serves", || overlay.curl("edge-0", "/studio/a", &[]) == (200, b"a".to_vec()));

    fs::remove_file(overlay.path("broken")).unwrap();
    for (id, ..) in faults {
        eventually("it is well again", || overlay.health_of(id) == Health::Healthy);
    }
}

#[test]
fn a_new_relay_of_an_empty_overlay_is_healthy_only_once_it_can_take_names() {
    let mut overlay =
        Overlay::start_with(|plan| (plan.registries, plan.cores, plan.edges) = (1, 2, 1));
    let relays = ["core-0", "edge-0"];
    overlay.prepare_faults(relays.map(|id| (id, "HANG_SYNCS_WHILE")));
    // So that they open their folders with a good disk, and hear of the registry with a bad one.
    let parents = ["registry-0", "origin-0", "origin-1", "origin-2"];
    parents.iter().for_each(|id| overlay.pause(id).unwrap());
    for id in relays {
        overlay.wipe(id);
        overlay.restart(id).unwrap();
        eventually("it asks for rounds", || {
            overlay.metrics(id).is_ok_and(|page| page.sum("follower_round_failures_total") > 0.0)
        });
    }
    fs::write(overlay.path("broken"), "").unwrap();
    parents.iter().for_each(|id| overlay.resume(id).unwrap());
    for id in relays {
        let rounds = || overlay.metrics(id).unwrap().sum("follower_rounds_total");
        eventually("it has had rounds", || rounds() > 3.0);
    }
    let health = relays.map(|id| overlay.health_of(id));
    let first_answer = || {
        overlay.publish("/studio/early", b"early");
        overlay.curl("edge-0", "/studio/early", &[]).0
    };
    assert!(!health.contains(&Health::Healthy), "{health:?}, and a name gets {}", first_answer());

    fs::remove_file(overlay.path("broken")).unwrap();
    relays.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    fs::write(overlay.path("broken"), "").unwrap();
    overlay.publish("/studio/a", b"a");
    assert_eq!(overlay.curl("edge-0", "/studio/a", &[]).0, 200);
}

#[test]
fn every_role_answers_and_says_so_when_its_syncs_hang_from_its_first_second() {
    let mut overlay = Overlay::start_with(|plan| (plan.cores, plan.edges) = (1, 1));
    let nodes = ["registry-2", "core-0", "edge-0", "origin-0"];
    overlay.prepare_faults(nodes.map(|id| (id, "HANG_SYNCS_WHILE")));
    // So that none is healthy before it has written to its catalogue.
    overlay.publish("/studio/first", b"first");
    for id in nodes {
        // A new index grows with its first rows, and redb syncs under its lock when it does.
        overlay.wipe(id);
        overlay.revive(id);
    }

    fs::write(overlay.path("broken"), "").unwrap();
    fs::create_dir(overlay.path("many")).unwrap();
    (0..700).for_each(|at| fs::write(overlay.path(&format!("many/{at}")), "x").unwrap());
    overlay.line("publish many /studio/many").succeeds();
    std::thread::sleep(Duration::from_secs(30));
    for id in nodes {
        eventually(&format!("{id} answers"), || overlay.metrics(id).is_ok());
        let words = if id == "origin-0" { "its store hangs" } else { "its disk hangs" };
        eventually(&format!("{id} says so"), || {
            matches!(overlay.health_of(id),
                Health::Degraded(why) | Health::Unhealthy(why) if why.contains(words))
        });
    }

    fs::remove_file(overlay.path("broken")).unwrap();
    for id in nodes {
        eventually("it is well again", || overlay.health_of(id) == Health::Healthy);
    }
}

#[test]
fn an_origin_that_always_lacks_the_last_trees_shows_when_it_has_the_earlier_ones() {
    let mut overlay =
        Overlay::start_with(|plan| (plan.registries, plan.cores, plan.edges) = (1, 1, 1));
    overlay.prepare_faults([("origin-2", "SLOW_SYNCS_WHILE")]);
    overlay.kill("origin-2").unwrap();
    (0..5).for_each(|at| overlay.publish(&format!("/studio/missed-{at}"), b"missed"));
    overlay.revive("origin-2");
    fs::write(overlay.path("broken"), "").unwrap();

    let (overlay, published) = (&overlay, AtomicUsize::new(5));
    std::thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            for round in 1..=2 {
                eventually("more is published", || published.load(Ordering::SeqCst) >= 10 * round);
                let trees = published.load(Ordering::SeqCst) as f64;
                let length =
                    || overlay.metrics("registry-0").unwrap().sum("registry_catalogue_entries");
                // The gauge lags, but its second change from now on has all of those.
                for _ in 0..2 {
                    let before = length();
                    eventually("the catalogue grows", || length() > before);
                }
                let entries = length();
                eventually("it has those", || {
                    overlay.metrics("origin-2").unwrap().sum("origin_whole_entries") >= entries
                });
                let has = overlay.metrics("origin-2").unwrap().sum("origin_trees");
                assert!(has >= trees, "it has {has} of {trees}");
            }
        });
        while !watcher.is_finished() {
            overlay.publish(&format!("/studio/{}", published.load(Ordering::SeqCst)), b"new");
            published.fetch_add(1, Ordering::SeqCst);
        }
    });
}
