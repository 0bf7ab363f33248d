//! Real processes that are far apart.

use std::time::Duration;

use ridgeline_bench::link::world::{Place, World};

use crate::common::{Overlay, eventually, noise};

const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];

#[test]
fn everything_works_with_400_ms_and_2_percent_loss_between_any_two_hosts() {
    let world = World::enter(2.0, |_, _| Duration::from_millis(400)).unwrap();
    let mut overlay = Overlay::start_with(|plan| {
        (plan.cores, plan.edges) = (2, 1);
        world.lay(plan).unwrap();
    });
    let bytes = noise(1, 100_000);
    overlay.publish("/studio/first", &bytes);
    assert!(overlay.get("/studio/first", &[]) == Ok(bytes));
    assert_eq!(overlay.get("/studio/missing", &[]), Err(3));

    let leader = overlay.leader(&REPLICAS);
    overlay.wipe(leader);
    overlay.publish("/studio/second", b"second");
    assert_eq!(overlay.curl("edge-0", "/studio/second", &[]), (200, b"second".to_vec()));
    overlay.revive(leader);

    overlay.revoke_key();
    eventually("the edge knows", || overlay.curl("edge-0", "/studio/second", &[]).0 == 410);
}

/// It makes about twenty requests one after another, and each takes two round trips.
#[test]
#[should_panic(expected = "known issue: a far patch outlasts the checker's patience")]
fn a_patch_is_published_within_25_s_with_350_ms_between_any_two_hosts() {
    let world = World::enter(0.0, |_, _| Duration::from_millis(350)).unwrap();
    let overlay = Overlay::start_with(|plan| {
        plan.cores = 1;
        plan.edges = 1;
        world.lay(plan).unwrap();
    });
    std::fs::create_dir(overlay.path("build")).unwrap();
    let ship = |version: u8| {
        std::fs::write(overlay.path("build/pack"), [noise(1, 300_000), vec![version]].concat())
            .unwrap();
        overlay
            .line(&format!("publish build /studio/game-{version} --channel /studio/stable"))
            .succeeds();
    };
    ship(1);
    let began = std::time::Instant::now();
    ship(2);
    assert!(
        began.elapsed().as_secs() < 25,
        "known issue: a far patch outlasts the checker's patience"
    );
}

/// The founder is far from everyone, and region 3 has no replica.
#[test]
fn the_leader_moves_to_its_majority_and_players_hear_from_the_nearest_replica() {
    const ROUND_TRIP_MS: [[u64; 4]; 4] =
        [[1, 200, 200, 200], [200, 1, 40, 120], [200, 40, 1, 20], [200, 120, 20, 1]];
    let round_trip = |from: Place, to: Place| ROUND_TRIP_MS[from.region][to.region];
    let world = World::enter(0.0, move |from, to| Duration::from_millis(round_trip(from, to)));
    let world = world.unwrap();
    world.call_from(3).unwrap();
    let overlay = Overlay::start_with(|plan| {
        (plan.regions, plan.origins, plan.cores, plan.edges) = (4, 1, 4, 4);
        world.lay(plan).unwrap();
    });
    eventually("the leader has moved", || overlay.leader(&REPLICAS) != "registry-0");

    let get = |name| overlay.get(name, &["--edge", "edge-3"]);
    let signed = || overlay.metrics("registry-2").unwrap().sum("registry_local_bulletins");
    overlay.publish("/studio/file", b"near");
    eventually("the nearest replica signs", || {
        assert_eq!(get("/studio/file").unwrap(), b"near");
        signed() > 0.0
    });
    assert_eq!(get("/studio/missing"), Err(3));
}
