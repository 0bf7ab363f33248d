//! A registry whose replicas are so far apart that one entry takes half a minute to cross.

use std::fs;
use std::time::Duration;

use ridgeline_bench::link::world::World;

use crate::common::{Overlay, text};

#[test]
fn a_full_commit_crosses_400_ms_with_2_percent_loss_and_a_revocation_follows() {
    let world = World::enter(2.0, |_, _| Duration::from_millis(400)).unwrap();
    let overlay = Overlay::start_with(|plan| {
        (plan.origins, plan.cores, plan.edges) = (1, 1, 1);
        world.lay(plan).unwrap();
    });
    let build = overlay.path("build");
    fs::create_dir(&build).unwrap();
    for number in 0..1000 {
        fs::write(build.join(number.to_string()), "x").unwrap();
    }
    let release = format!("/studio/{}", vec!["x".repeat(200); 4].join("/"));
    overlay.ridgeline(&["publish", text(&build), &release]).succeeds();
    overlay.revoke_key();
}
