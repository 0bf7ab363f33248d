//! A registry whose replicas are so far apart that one entry takes half a minute to cross.

use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use ridgeline_bench::link::world::{Place, World};
use ridgeline_proof::limits::LEASE;

use crate::common::{Outcome, Overlay, eventually, run, text};

const FAR: Duration = Duration::from_millis(400);

/// How long a new leader could wait for a voter, within the relays' leases.
const LAG_MAX: Duration = Duration::from_secs(5);

fn start(regions: usize, round_trip: fn(Place, Place) -> Duration) -> (World, Overlay) {
    let world = World::enter(2.0, round_trip).unwrap();
    let overlay = Overlay::start_with(|plan| {
        (plan.origins, plan.cores, plan.edges, plan.regions) = (1, regions, 1, regions);
        world.lay(plan).unwrap();
    });
    (world, overlay)
}

fn full_commit(overlay: &Overlay) -> Command {
    let build = overlay.path("build");
    fs::create_dir(&build).unwrap();
    for number in 0..1000 {
        fs::write(build.join(number.to_string()), "x").unwrap();
    }
    let release = format!("/studio/{}", vec!["x".repeat(200); 4].join("/"));
    let mut command = overlay.command();
    command.args(["publish", text(&build), &release]);
    command
}

fn publish_a_full_commit(overlay: &Overlay) -> Outcome {
    Outcome::of(&mut full_commit(overlay))
}

#[test]
fn a_full_commit_crosses_400_ms_with_2_percent_loss_and_a_revocation_follows() {
    let (_world, overlay) = start(1, |_, _| FAR);
    publish_a_full_commit(&overlay).succeeds();
    overlay.revoke_key();
}

/// Gives the outcome of that commit's publish.
fn while_a_full_commit_crosses(overlay: &Overlay, act: impl FnOnce()) -> Outcome {
    let commits_at =
        |id| overlay.metrics(id).unwrap().sum_where("registry_requests_total", "kind", "publish");
    let commits = || ["registry-0", "registry-1", "registry-2"].map(commits_at);
    let before = commits();
    thread::scope(|scope| {
        let publish = scope.spawn(|| publish_a_full_commit(overlay));
        while commits() == before {
            assert!(!publish.is_finished(), "{:?}", publish.join());
            thread::sleep(Duration::from_millis(100));
        }
        // Time for the leader's checks, so that the commit is first.
        thread::sleep(Duration::from_secs(2));
        act();
        publish.join().unwrap()
    })
}

#[test]
fn a_revocation_does_not_wait_for_a_full_commit_to_cross() {
    let (_world, overlay) =
        start(1, |from, to| if from.is_user || to.is_user { Duration::ZERO } else { FAR });
    while_a_full_commit_crosses(&overlay, || overlay.revoke_key()).fails_with(4);
    let listed = overlay.line("ls /studio").succeeds();
    assert_eq!(listed["names"].as_array().unwrap().len(), 0, "the commit took effect first");
}

fn start_with_one_far_voter() -> (World, Overlay) {
    let (world, overlay) = start(3, |from, to| {
        let is_far = [from, to].iter().any(|it| it.region == 2) && !from.is_user && !to.is_user;
        if is_far { FAR } else { Duration::ZERO }
    });
    overlay.leader(&["registry-0", "registry-1"]);
    (world, overlay)
}

#[test]
fn a_retire_does_not_wait_for_a_full_commit_to_reach_the_one_far_voter() {
    let (_world, overlay) = start_with_one_far_voter();
    overlay.publish("/studio/leak", b"leak");
    let retire = || {
        overlay.line("retire /studio/leak").succeeds();
        let listed = overlay.line("ls /studio").succeeds();
        assert_eq!(listed["names"].as_array().unwrap().len(), 0, "the commit took effect first");
    };
    while_a_full_commit_crosses(&overlay, retire).succeeds();
}

/// How long `publish` takes, and how much longer the one far voter then lacks any of its entries.
fn time_and_lag(publish: impl FnOnce(&Overlay)) -> (Duration, Duration) {
    let (_world, overlay) = start_with_one_far_voter();
    let began = Instant::now();
    publish(&overlay);
    let took = began.elapsed();
    let entries = |id| overlay.metrics(id).unwrap().sum("registry_catalogue_entries");
    let all = entries("registry-0").max(entries("registry-1"));
    while entries("registry-2") < all && began.elapsed() < took + Duration::from_secs(60) {
        thread::sleep(Duration::from_millis(100));
    }
    (took, began.elapsed() - took)
}

#[test]
fn the_one_far_voter_is_not_left_behind_by_a_full_commit() {
    let (took, lag) = time_and_lag(|overlay| _ = publish_a_full_commit(overlay).succeeds());
    assert!(lag < LAG_MAX + took.min(6 * LAG_MAX), "{lag:?} behind a publish of {took:?}");
}

#[test]
fn the_one_far_voter_is_not_left_behind_by_many_small_commits() {
    let (took, lag) = time_and_lag(|overlay| {
        let (build, folder) = (overlay.path("build"), vec!["x".repeat(200); 4].join("/"));
        fs::create_dir(&build).unwrap();
        (0..10).for_each(|number| fs::write(build.join(number.to_string()), "x").unwrap());
        let publish = |release: u32| {
            let release = format!("/studio/{release}/{folder}");
            overlay.ridgeline(&["publish", text(&build), &release]).succeeds();
        };
        thread::scope(|scope| {
            for first in 0..10 {
                scope.spawn(move || (first..90).step_by(10).for_each(publish));
            }
        });
    });
    assert!(lag < LAG_MAX, "{lag:?} behind publishes of {took:?}");
}

#[test]
fn delivery_outlasts_the_leader_after_a_full_commit() {
    let (_world, mut overlay) = start_with_one_far_voter();
    overlay.publish("/studio/a", b"a");
    publish_a_full_commit(&overlay).succeeds();
    assert_delivery_outlasts_the_leader(&mut overlay);
}

/// Commits wait for every voter that is heard, so only one that was away can be behind.
#[test]
fn delivery_outlasts_a_leader_whose_far_voter_is_behind() {
    let (_world, mut overlay) = start_with_one_far_voter();
    overlay.publish("/studio/a", b"a");
    overlay.pause("registry-2").unwrap();
    publish_a_full_commit(&overlay).succeeds();
    overlay.resume("registry-2").unwrap();
    let entries = overlay.metrics("registry-2").unwrap().sum("registry_catalogue_entries");
    assert!(entries < 1000.0, "the far voter is not behind");
    assert_delivery_outlasts_the_leader(&mut overlay);
}

fn assert_delivery_outlasts_the_leader(overlay: &mut Overlay) {
    let entries = |it: &Overlay, id| it.metrics(id).unwrap().sum("registry_catalogue_entries");
    let near = ["registry-0", "registry-1"];
    eventually("both have it", || near.iter().all(|id| entries(overlay, id) > 1000.0));
    let leader = overlay.leader(&near);
    overlay.kill(leader).unwrap();
    let (killed, mut served) = (Instant::now(), Instant::now());
    while killed.elapsed() < 2 * LEASE {
        if overlay.curl("edge-0", "/studio/a", &[]).0 == 200 {
            served = Instant::now();
        }
        // A change of leader on this path may itself stop delivery for 2 s.
        assert!(served.elapsed() < LAG_MAX, "delivery stopped after {:?}", served - killed);
        thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn the_lead_does_not_go_back_to_a_central_replica_whose_publish_port_is_shut() {
    const FIVE: [&str; 5] = ["registry-0", "registry-1", "registry-2", "registry-3", "registry-4"];
    let world = World::enter(0.0, |from, to| {
        match from.region == to.region || from.is_user || to.is_user {
            true => Duration::ZERO,
            false => {
                Duration::from_millis(if from.region == 0 || to.region == 0 { 20 } else { 120 })
            }
        }
    });
    let world = world.unwrap();
    let overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges, plan.regions) = (5, 1, 1, 1, 5);
        world.lay(plan).unwrap();
    });
    eventually("the centre leads", || overlay.leader(&FIVE) == FIVE[0]);
    let shut = overlay.node(FIVE[0]).unwrap().publish.unwrap();
    let (host, port) = (shut.ip().to_string(), shut.port().to_string());
    run("ip", &["rule", "add", "pref", "0", "to", &host, "dport", &port, "prohibit"]);
    // Unlike a revocation, this needs a leader that can be called.
    overlay.line("key add studio").succeeds();
    // Longer than a move for nearness takes.
    for _ in 0..50 {
        assert_ne!(overlay.leader(&FIVE), FIVE[0]);
        thread::sleep(Duration::from_millis(200));
    }
}
