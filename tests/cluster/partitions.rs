//! Cut links and lost regions, on real processes.

use std::fs;

use crate::common::{Overlay, eventually};
use ridgeline_check::{Cut, Network, USERS, forget_an_acknowledgement};
use ridgeline_overlay::local::{Plan, Tweak};

const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
const FIVE: [&str; 5] = ["registry-0", "registry-1", "registry-2", "registry-3", "registry-4"];

fn start(shape: impl FnOnce(&mut Plan)) -> (Overlay, Network) {
    let mut network = None;
    let overlay = Overlay::start_with(|plan| {
        (plan.origins, plan.cores, plan.edges) = (1, 1, 1);
        shape(plan);
        network = Some(Network::lay(plan).unwrap());
    });
    (overlay, network.unwrap())
}

fn metric(overlay: &Overlay, id: &str, name: &str) -> f64 {
    overlay.metrics(id).map_or(f64::NAN, |page| page.sum(name))
}

/// A new name needs the registry's leader, and then a fresh round at every tier.
fn publish_and_fetch(overlay: &Overlay) {
    let name = format!("/studio/{}", fastrand::u64(..));
    overlay.publish(&name, name.as_bytes());
    assert_eq!(overlay.curl("edge-0", &name, &[]), (200, name.clone().into_bytes()));
    assert_eq!(overlay.get(&name, &[]).unwrap(), name.as_bytes());
}

fn loses_a_change(switches: &str) -> bool {
    let (mut overlay, network) = start(|plan| {
        plan.registries = 5;
        plan.tweaks.push(Tweak::env("registry", "RIDGELINE_LAB", switches));
    });
    let config = overlay.config().clone();
    let nodes = overlay.nodes().to_vec();
    let replace_disk = async |id: &str| {
        overlay.wipe(id);
        overlay.restart(id)
    };
    let story = forget_an_acknowledgement(&network, (&config, &nodes), replace_disk);
    tokio::runtime::Runtime::new().unwrap().block_on(story).unwrap()
}

#[test]
fn five_replicas_commit_nothing_on_a_forgotten_acknowledgement() {
    assert!(!loses_a_change(""));
}

#[cfg(feature = "planted-bugs")]
#[test]
fn those_steps_do_lose_a_change_when_such_an_acknowledgement_counts() {
    assert!(loses_a_change("count-forgotten-replies"));
}

#[test]
fn a_new_leader_sends_a_voter_that_is_a_little_behind_only_what_it_lacks() {
    let (mut overlay, network) = start(|_| {});
    // A long commit, and a short one.
    for files in [500, 30] {
        let build = overlay.path(&format!("build-{files}"));
        fs::create_dir(&build).unwrap();
        (0..files).for_each(|number| fs::write(build.join(number.to_string()), "x").unwrap());
        overlay.line(&format!("publish build-{files} /studio/{files}")).succeeds();
    }
    let entries = |id| metric(&overlay, id, "registry_catalogue_entries");
    eventually("all have them", || REPLICAS.iter().all(|id| entries(id) >= 532.0));
    let leader = overlay.leader(&REPLICAS);
    let others = Vec::from_iter(REPLICAS.into_iter().filter(|id| *id != leader));
    let (near, far) = (others[0], others[1]);
    let _cut_off = network.part(far, &[leader], Cut::All);
    overlay.publish("/studio/last", b"last");

    let _slow = network.part(far, &[near], Cut::Large);
    overlay.kill(leader).unwrap();
    publish_and_fetch(&overlay);
}

#[test]
fn a_voter_that_logs_nothing_stops_no_changes() {
    let (overlay, network) = start(|_| {});
    let leader = overlay.leader(&REPLICAS);
    let follower = REPLICAS.into_iter().find(|id| *id != leader).unwrap();
    // It answers heartbeats, but gets none of these commits, which would fill its window twice.
    network.cut(leader, follower, Cut::Large);
    let (build, folder) = (overlay.path("build"), vec!["x".repeat(200); 4].join("/"));
    fs::create_dir(&build).unwrap();
    (0..10).for_each(|number| fs::write(build.join(number.to_string()), "x").unwrap());
    for release in 0..14 {
        overlay.line(&format!("publish build /studio/{release}/{folder}")).succeeds();
    }
}

#[test]
fn no_cut_of_one_link_stops_publishing_or_delivery() {
    let (overlay, network) = start(|plan| (plan.origins, plan.cores) = (3, 2));
    let leader = || overlay.leader(&REPLICAS);
    for turn in 0..8 {
        for ways in [&[0][..], &[1], &[0, 1]] {
            let follower = REPLICAS.into_iter().find(|id| *id != leader()).unwrap();
            let ends = [
                [leader(), follower],
                [leader(), "origin-0"],
                [leader(), "core-0"],
                [leader(), USERS],
                ["core-0", "origin-0"],
                [USERS, "origin-0"],
                ["edge-0", "core-0"],
                ["edge-0", "core-1"],
            ][turn];
            ways.iter().for_each(|&from| network.cut(ends[from], ends[1 - from], Cut::All));
            publish_and_fetch(&overlay);
            ways.iter().for_each(|&from| network.mend(ends[from], ends[1 - from], Cut::All));
        }
    }
}

#[test]
fn nobody_needs_to_reach_the_leader_but_the_other_replicas() {
    let (mut overlay, network) = start(|_| {});
    let leader = overlay.leader(&REPLICAS);
    let _apart = network.part(leader, &["origin-0", "core-0", USERS], Cut::All);
    // A starting origin makes a request of its own.
    overlay.revive("origin-0");
    publish_and_fetch(&overlay);
    overlay.ridgeline(&["registry", "backup", "backup"]).succeeds();
    overlay.revoke_key();
    eventually("the edge knows", || metric(&overlay, "edge-0", "follower_keys_revoked") == 1.0);
    assert_eq!(overlay.leader(&REPLICAS), leader);
}

#[test]
fn a_leader_that_reaches_one_of_five_does_not_keep_the_others_from_electing() {
    let (mut overlay, network) = start(|plan| plan.registries = 5);
    let leader = overlay.leader(&FIVE);
    let others = Vec::from_iter(FIVE.into_iter().filter(|id| *id != leader));
    // Those can still call it, but lack an entry and so do not get its vote.
    others[2..].iter().for_each(|id| network.cut(leader, id, Cut::ControlCalls));
    overlay.publish("/studio/a", b"a");
    overlay.kill(others[0]).unwrap();
    overlay.leader(&others[1..]);
    publish_and_fetch(&overlay);
}

#[test]
fn a_leader_whose_majority_has_a_voter_that_logs_nothing_gives_way_to_one_with_a_sound_majority() {
    let (overlay, network) = start(|plan| plan.registries = 5);
    let leader = overlay.leader(&FIVE);
    let others = Vec::from_iter(FIVE.into_iter().filter(|id| *id != leader));
    network.cut(leader, others[0], Cut::Large);
    let build = overlay.path("build");
    fs::create_dir(&build).unwrap();
    (0..30).for_each(|number| fs::write(build.join(number.to_string()), "x").unwrap());
    overlay.line("publish build /studio/1").succeeds();
    let _apart = network.part(leader, &others[2..], Cut::All);
    let revoke = format!("key revoke {}", overlay.key);
    // The witnesses would acknowledge it under any leader.
    eventually("a revocation is logged", || overlay.line(&revoke).json["logged"] == true);
}

#[test]
fn a_replica_that_is_behind_counts_a_download_under_its_name_once_it_has_that() {
    let (overlay, network) = start(|_| {});
    let leader = overlay.leader(&REPLICAS);
    let others = Vec::from_iter(REPLICAS.into_iter().filter(|id| *id != leader));
    let apart = network.part(others[0], &[leader, others[1]], Cut::All);
    overlay.publish("/studio/new", &[7; 1000]);
    eventually("the edge serves", || overlay.curl("edge-0", "/studio/new", &[]).0 == 200);
    // Each byte shows under its name, and under its publisher.
    let has_both = |id| metric(&overlay, id, "registry_served_bytes") == 2000.0;
    eventually("the leader has counted it", || has_both(leader));
    std::thread::sleep(std::time::Duration::from_secs(1));
    drop(apart);
    eventually("so has the other", || has_both(others[0]));
}

/// Lets nobody call some ports of the leader, and says which that is.
fn wall_in_the_leader(overlay: &Overlay, network: &Network, ports: Cut) -> &'static str {
    let leader = overlay.leader(&REPLICAS);
    let callers = REPLICAS.into_iter().chain(["origin-0", "core-0", USERS]);
    callers.filter(|id| *id != leader).for_each(|id| network.cut(id, leader, ports));
    leader
}

#[test]
fn a_leader_whose_control_port_nobody_can_call_passes_on_the_lead() {
    let (overlay, network) = start(|_| {});
    let walled_in = wall_in_the_leader(&overlay, &network, Cut::ControlCalls);
    eventually("another leads", || overlay.leader(&REPLICAS) != walled_in);
    publish_and_fetch(&overlay);
}

#[test]
fn a_leader_whose_publish_port_nobody_can_call_blocks_no_revocation() {
    let (overlay, network) = start(|_| {});
    wall_in_the_leader(&overlay, &network, Cut::OtherCalls);
    overlay.revoke_key();
    // Witnesses need no leader for that, but this does.
    overlay.line("key add studio").succeeds();
    eventually("the edge knows", || metric(&overlay, "edge-0", "follower_keys_revoked") == 1.0);
}

#[test]
fn an_expiry_that_waited_for_a_majority_does_not_rest_from_that() {
    let (overlay, network) = start(|_| {});
    let (leader, is_live) =
        (overlay.leader(&REPLICAS), |name| overlay.line(&format!("ls {name}")).code == 0);
    let folder = format!("/studio/replays/{}", vec!["x".repeat(200); 4].join("/"));
    let build = overlay.path("build");
    fs::create_dir(&build).unwrap();
    (0..10).for_each(|number| fs::write(build.join(number.to_string()), "x").unwrap());
    overlay.line(&format!("publish build {folder}")).succeeds();
    // Heartbeats pass, and so does the setting. The entry that retires those names does not.
    let others = Vec::from_iter(REPLICAS.into_iter().filter(|id| *id != leader));
    let narrow = network.part(leader, &others, Cut::Large);
    overlay.line("expire /studio/replays --after 1s").succeeds();
    std::thread::sleep(std::time::Duration::from_secs(12));
    drop(narrow);

    eventually("they expire", || !is_live(folder.as_str()));
    overlay.publish("/studio/replays/later", b"later");
    eventually("a later name expires", || !is_live("/studio/replays/later"));
}

#[test]
fn a_core_that_reaches_no_replica_follows_another_core() {
    let (overlay, network) = start(|plan| plan.cores = 2);
    let _apart = [
        network.part("core-0", &REPLICAS, Cut::All),
        network.part("edge-0", &["core-1"], Cut::Control),
    ];
    overlay.publish("/studio/new", b"new");
    overlay.revoke_key();
    eventually("the edge knows", || {
        [("keys_revoked", 1.0), ("catalogue_entries", 1.0), ("leased", 1.0)].iter().all(
            |(gauge, value)| metric(&overlay, "edge-0", &format!("follower_{gauge}")) == *value,
        )
    });
}

#[test]
fn a_request_for_an_unknown_name_waits_a_whole_lease_for_the_registry() {
    let (overlay, _network) = start(|plan| plan.registries = 1);
    publish_and_fetch(&overlay);
    ["core-0", "origin-0"].iter().for_each(|id| overlay.pause(id).unwrap());
    let asked = std::time::Instant::now();
    assert_eq!(overlay.curl("edge-0", "/studio/unknown", &[]).0, 504);
    assert!(asked.elapsed() >= ridgeline_proof::limits::LEASE);
}

#[test]
fn an_edge_starts_from_nothing_while_its_regions_cores_are_frozen() {
    let (mut overlay, _network) = start(|plan| (plan.cores, plan.regions) = (6, 2));
    overlay.publish("/studio/a", b"a");
    ["core-0", "core-2", "core-4"].iter().for_each(|id| overlay.pause(id).unwrap());
    overlay.wipe("edge-0");
    overlay.restart("edge-0").unwrap();
    overlay.wait_until_healthy("edge-0").unwrap();
    publish_and_fetch(&overlay);
}

#[test]
fn emptied_cores_take_one_copy_of_the_catalogue_from_the_registry() {
    let (mut overlay, _network) = start(|plan| plan.cores = 4);
    let (cores, folder) = (["core-0", "core-1", "core-2", "core-3"], overlay.path("build"));
    fs::create_dir(&folder).unwrap();
    (0..11_000).for_each(|at| fs::write(folder.join(at.to_string()), at.to_string()).unwrap());
    overlay.line("publish build /studio/build").succeeds();
    cores.iter().for_each(|id| overlay.wipe(id));
    let is_level = |overlay: &Overlay, id| metric(overlay, id, "follower_catalogue_entries") > 11e3;
    eventually("the origin is level", || is_level(&overlay, "origin-0"));

    let asked = |overlay: &Overlay| -> f64 {
        let pages =
            |id| overlay.metrics(id).unwrap().sum_where("registry_requests", "kind", "page");
        REPLICAS.into_iter().map(pages).sum()
    };
    let before = asked(&overlay);
    cores.iter().for_each(|id| overlay.restart(id).unwrap());
    eventually("the cores are level", || cores.iter().all(|id| is_level(&overlay, id)));
    assert_eq!(asked(&overlay) - before, metric(&overlay, "core-0", "follower_pages"));
}

/// To its process, the pause of a virtual machine is a step of the wall clock and nothing else.
#[cfg(feature = "program-tests")]
#[test]
fn a_relay_that_wakes_cut_off_from_a_pause_of_its_machine_serves_nothing() {
    use ridgeline_check::clock;
    let (folder, edge) = (tempfile::tempdir().unwrap(), "edge-0".parse().unwrap());
    let (overlay, network) =
        start(|plan| plan.tweaks.push(clock::preload(folder.path(), &edge).unwrap()));
    publish_and_fetch(&overlay);
    let _apart = network.part("edge-0", &["core-0", "origin-0"], Cut::All);
    let age = || metric(&overlay, "edge-0", "follower_lease_age_seconds");
    eventually("no round is still on its way", || age() > 1.0);
    clock::set(folder.path(), &edge, 1).unwrap();
    eventually("the lease ends", || metric(&overlay, "edge-0", "follower_leased") == 0.0);
    assert!(age() > 3600.0, "the lease ran its full time");
}
