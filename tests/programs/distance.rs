//! Real processes that are far apart.

use std::time::Duration;

use ridgeline_bench::link::world::World;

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
