//! An origin that is 400 ms from its peers, on a path that loses 2%.

use std::thread::sleep;
use std::time::{Duration, Instant};

use ridgeline_bench::link::world::World;
use ridgeline_publisher::{Item, Publisher};

use crate::common::{Overlay, noise, run};

/// As long as `lab check` waits for a far origin.
const REPAIR_TIME: Duration = Duration::from_secs(90);

/// `congctl` is what the route to the other hosts says of congestion control.
fn copies_in_time(trees: u64, bytes_each: usize, congctl: &str) -> bool {
    let world = World::enter(2.0, |from, to| {
        let is_far = [from, to].iter().any(|it| it.region == 2) && !from.is_user && !to.is_user;
        Duration::from_millis(if is_far { 400 } else { 0 })
    });
    let world = world.unwrap();
    let route = "ip route replace 198.18.0.0/16 dev world src 198.18.0.254 table 100 congctl";
    run("sh", &["-c", &format!("{route} {congctl}")]);
    let mut overlay = Overlay::start_with(|plan| {
        (plan.origins, plan.cores, plan.edges, plan.regions) = (3, 3, 1, 3);
        world.lay(plan).unwrap();
    });
    overlay.kill("origin-2").unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let publisher =
            Publisher::connect(overlay.config(), &"studio".parse().unwrap()).await.unwrap();
        let item = |number| {
            Item::bytes(format!("/studio/{number}").parse().unwrap(), noise(number, bytes_each))
        };
        publisher.with_separate_trees().publish((1..=trees).map(item).collect()).await.unwrap();
    });
    overlay.restart("origin-2").unwrap();
    let is_copied =
        || overlay.metrics("origin-2").is_ok_and(|it| it.sum("origin_trees") >= trees as f64);
    let began = Instant::now();
    while !is_copied() && began.elapsed() < REPAIR_TIME {
        sleep(Duration::from_secs(1));
    }
    println!("{trees} trees under {congctl}: {:?}", began.elapsed());
    is_copied()
}

#[test]
fn a_far_origin_copies_a_tree_of_6_mib_in_time() {
    assert!(copies_in_time(1, 6 << 20, "cubic"));
}

#[test]
fn a_far_origin_without_bbr_copies_a_tree_of_6_mib_in_time() {
    assert!(copies_in_time(1, 6 << 20, "lock cubic"));
}

#[test]
fn a_far_origin_copies_400_small_trees_in_time() {
    assert!(copies_in_time(400, 100_000, "cubic"));
}

#[test]
fn a_far_origin_without_bbr_copies_300_small_trees_in_time() {
    assert!(copies_in_time(300, 100_000, "lock cubic"));
}
