use super::*;
use crate::testing::{World, full, short, short_of};

/// What comes back, what is not vouched for, and the files that releases lack.
fn plan(world: &World, name: &str, recursive: bool, vouched: &[&str]) -> [String; 3] {
    let is_vouched = |item: &Recorded| vouched.iter().any(|name| *item.name() == full(name));
    let evidence = &world.evidence;
    let plan =
        Revival::plan(&evidence.inventory, &evidence.tables, &full(name), recursive, is_vouched);
    let plan = plan.unwrap();
    let lacking = plan.broken.iter().map(|broken| &broken.file);
    [short_of(&plan.names), short(&plan.unvouched), short(lacking)]
}

#[test]
fn a_release_comes_back_with_its_files_and_no_neighbour() {
    let mut world = World::new();
    world.file("1/notes").release("1", &["game"]).delta("0", "1").retire("1").retire("1/notes");
    assert_eq!(plan(&world, "1", false, &[]), ["1 1/.block-0 1/.delta 1/game", "", ""]);
    assert_eq!(plan(&world, "1", true, &[]), ["1 1/.block-0 1/.delta 1/game 1/notes", "", ""]);
    assert_eq!(plan(&world, "1/game", false, &[]), ["1/game", "", ""]);
}

#[test]
fn a_release_that_would_lack_a_file_stays_but_does_without_a_delta() {
    let mut world = World::new();
    world.release("n/1", &["game"]).release("n/2", &["game"]).delta("n/1", "n/2");
    world.retire("n/1").retire("n/2").purge("n/1/game");
    let delta = world.with_files("n/2").remove(2);
    world.edit(&delta, |delta| delta.life = ridgeline_registry_client::Life::Gone);
    assert_eq!(plan(&world, "n", true, &[]), ["n/2 n/2/.block-0 n/2/game", "", "n/1/game"]);

    world.evidence.inventory.settle(&full("n/2"), &[full("n/2/freed")].into());
    assert_eq!(plan(&world, "n/2", false, &[]), ["", "", "n/2/freed"]);
}

#[test]
fn a_name_in_doubt_is_not_brought_back_on_a_guess() {
    let mut world = World::new();
    world.file("1/leak").release("1", &[]).relate("1/leak", "1", Belonging::InDoubt).retire("1");
    assert_eq!(plan(&world, "1", false, &[]), ["", "", "1/leak"]);
    world.evidence.inventory.settle(&full("1"), &[].into());
    assert_eq!(plan(&world, "1", false, &[]), ["1 1/.block-0", "", ""]);
}

#[test]
fn under_a_revoked_key_only_what_is_vouched_for_comes_back() {
    let mut world = World::new();
    world.release("1", &["game"]).delta("0", "1").revoke(0);
    let all = ["1", "1/.ridgeline/block-0", "1/game"];
    assert_eq!(plan(&world, "1", false, &all), ["1 1/.block-0 1/game", "", ""]);
    assert_eq!(plan(&world, "1", false, &all[..2]), ["", "1/game", "1/game"]);
}
