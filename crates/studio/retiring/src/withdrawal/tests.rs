use super::*;
use crate::testing::{World, full, short, short_of};

fn plan(world: &World, name: &str, reach: Reach, depth: Depth) -> Result<Withdrawal, Error> {
    Withdrawal::plan(&world.evidence.inventory, &world.evidence.tables, &full(name), &reach, depth)
}

/// The names that are taken, or the refusal.
fn taken(world: &World, name: &str, reach: Reach, depth: Depth) -> String {
    match plan(world, name, reach, depth) {
        Ok(plan) => short_of(plan.changed()),
        Err(error) => error.to_string(),
    }
}

#[test]
fn a_release_goes_with_its_own_files_and_no_neighbour() {
    let mut world = World::new();
    world.file("1/before").file("1/listed").release("1", &["game", "listed"]).file("1/later");
    let own = "1 1/.block-0 1/game 1/listed";
    for (name, reach, expected) in [
        ("1", Reach::Own, own),
        ("1", Reach::All, "1 1/.block-0 1/before 1/game 1/later 1/listed"),
        ("1/before", Reach::Own, "1/before"),
        (
            "1/game",
            Reach::Own,
            "/studio/1/game is a file of the release /studio/1; retire the release",
        ),
        ("2", Reach::All, "/studio/2 is not published"),
    ] {
        assert_eq!(taken(&world, name, reach, Depth::Retire), expected, "{name}");
    }
    assert_eq!(plan(&world, "1", Reach::Own, Depth::Retire).unwrap().others, 2);
    world.point("stable", "1");
    assert!(taken(&world, "1", Reach::Own, Depth::Retire).contains("while channel"));
}

#[test]
fn under_a_revoked_key_only_what_the_releases_publish_bound_goes_with_it() {
    let mut world = World::new();
    world.file("1/ours").release("1", &["evil", "ours"]).revoke(0);
    for depth in [Depth::Retire, Depth::Purge, Depth::Free] {
        let plan = plan(&world, "1", Reach::Own, depth).unwrap();
        assert_eq!(short_of(plan.changed()), "1 1/.block-0 1/evil");
        assert_eq!(short(&plan.unsure), "1/ours");
    }
}

#[test]
fn a_name_in_doubt_goes_only_if_the_manifest_lists_it() {
    let mut world = World::new();
    world.file("1/large").file("1/notes").release("1", &["small"]);
    world.relate("1/large", "1", Belonging::InDoubt).relate("1/notes", "1", Belonging::InDoubt);
    let unread = plan(&world, "1", Reach::Own, Depth::Purge).unwrap();
    assert_eq!(short_of(unread.changed()), "1 1/.block-0 1/small");
    assert!(unread.lacks_manifest && short(&unread.unsure) == "1/large 1/notes");

    world.evidence.inventory.settle(&full("1"), &[full("1/large"), full("1/small")].into());
    assert_eq!(taken(&world, "1", Reach::Own, Depth::Purge), "1 1/.block-0 1/large 1/small");
}

#[test]
fn nested_releases_keep_the_files_that_they_share() {
    let mut world = World::new();
    world.release("1", &["data/level", "game"]).release("1/data", &["level"]);
    assert_eq!(taken(&world, "1", Reach::Own, Depth::Retire), "1 1/.block-0 1/game");
    assert_eq!(taken(&world, "1/data", Reach::Own, Depth::Retire), "1/data 1/data/.block-0");
    assert!(taken(&world, "1", Reach::Own, Depth::Purge).contains("of the release /studio/1/data"));
    world.retire("1/data").revive("1/data/level");
    assert!(
        taken(&world, "1", Reach::Own, Depth::Purge).contains("could then not be brought back")
    );
}

#[test]
fn a_purge_takes_every_delta_to_and_from_a_release_and_no_other() {
    let mut world = World::new();
    for release in ["1", "2", "3", "4"] {
        world.release(release, &["game"]);
    }
    // The last is a rollback's.
    world.delta("1", "2").delta("2", "3").delta("3", "4").delta("2", "1").point("stable", "3");
    assert_eq!(taken(&world, "2", Reach::Own, Depth::Retire), "2 2/.block-0 2/.delta 2/game");
    let all = "1/.delta 2 2/.block-0 2/.delta 2/game 3/.delta";
    assert_eq!(taken(&world, "2", Reach::Own, Depth::Purge), all);

    world.retire("2");
    let file = "1/.delta 2/.block-0 2/.delta 2/game 3/.delta";
    assert_eq!(taken(&world, "2/game", Reach::Own, Depth::Purge), file);
    // As after the end of its hold, or a purge by an earlier version.
    world.purge("2");
    assert_eq!(taken(&world, "2", Reach::Own, Depth::Purge), "1/.delta 3/.delta");
}

#[test]
fn a_purge_takes_the_deltas_from_an_earlier_release_that_had_the_same_content() {
    let mut world = World::new();
    world.file_with("1/game", "token").file_with("2/game", "token");
    world.release("1", &["game"]).release("2", &["game"]).release("3", &["game"]).delta("2", "3");
    assert_eq!(taken(&world, "1", Reach::Own, Depth::Purge), "1 1/.block-0 1/game");
    // Its hold has ended, which leaves the deltas from it.
    world.purge("2");
    assert_eq!(taken(&world, "1", Reach::Own, Depth::Purge), "1 1/.block-0 1/game 3/.delta");
}

#[test]
fn a_purge_lists_what_it_may_not_take() {
    let mut world = World::new();
    world.file("1/large").release("1", &["game"]).relate("1/large", "1", Belonging::InDoubt);
    world.file_with("copy", "/studio/1/game").release("2", &[]).delta("1", "2").retire("1");
    let keepers =
        |world: &World, name| short(&plan(world, name, Reach::Own, Depth::Purge).unwrap().keepers);
    assert_eq!(keepers(&world, "1/game"), "copy");
    assert_eq!(keepers(&world, "1/large"), "1/.block-0");

    let delta = world.with_files("2").pop().unwrap();
    let mirrored = delta.as_str().replace("/studio/", "");
    world.release("mirror", &[&mirrored]);
    assert_eq!(keepers(&world, "1/game"), "copy mirror/2/.delta");
}

#[test]
fn retiring_by_age_takes_what_is_old_and_not_needed() {
    let mut world = World::new();
    world.file("n/back").file("n/old").file("n/young/game").release("n/1", &["game"]);
    world.release("n/stable", &["game"]).point("stable", "n/stable");
    let cutoff = Cutoff { position: world.size, revived: [full("n/back")].into() };
    world.file("n/new").release("n/young", &["game"]).delta("n/young", "n/1");
    let due = "n/1 n/1/.block-0 n/1/.delta n/1/game n/old";
    assert_eq!(taken(&world, "n", Reach::Older(cutoff.clone()), Depth::Retire), due);
    world.retire("n/young");
    assert_eq!(taken(&world, "n", Reach::Older(cutoff), Depth::Purge), due);
}

#[test]
fn a_name_that_a_valid_key_has_signed_is_not_freed() {
    let mut world = World::new();
    world.file("a").sign_again("a", 1).revoke(1);
    assert!(taken(&world, "a", Reach::Own, Depth::Free).contains("is not revoked"));
    world.revoke(0);
    assert_eq!(taken(&world, "a", Reach::Own, Depth::Free), "a");
}

#[test]
fn a_rerun_that_can_read_the_manifest_takes_the_blocks_that_the_first_run_left() {
    let mut world = World::new();
    world.file("1/large").release("1", &[]).relate("1/large", "1", Belonging::InDoubt).retire("1");
    assert_eq!(taken(&world, "1/large", Reach::Own, Depth::Purge), "1/large");
    world.purge("1/large");
    world.evidence.inventory.settle(&full("1"), &[full("1/large")].into());
    assert_eq!(taken(&world, "1/large", Reach::Own, Depth::Purge), "1/.block-0");
}
