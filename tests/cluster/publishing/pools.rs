//! A publisher that gains and gives up origin groups while it has names.

use std::fs;

use ridgeline_overlay::local::Tweak;
use ridgeline_publisher::Scope;
use ridgeline_registry_client::NameState;

use super::evidence::TIME_TO_COLLECT;
use super::groups::add_origin;
use super::ingest::put;
use super::{ORIGINS, hold_for, start};
use crate::common::{Overlay, eventually, noise};

const B: [&str; 2] = ["origin-3", "origin-4"];
const C: [&str; 1] = ["origin-5"];
const REPLAY_BYTES: usize = 100_000;

/// The groups `main`, `b` and `c`, of which `studio` has only the first.
fn three_groups() -> Overlay {
    let mut overlay = start(&[hold_for(3600)]);
    B.iter().for_each(|id| add_origin(&mut overlay, id, "b"));
    add_origin(&mut overlay, C[0], "c");
    overlay
}

fn replay(number: u64) -> String {
    format!("/studio/replays/{number}")
}

impl Overlay {
    fn publish_replays(&self, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            self.publish(&replay(number), &noise(number, REPLAY_BYTES));
        }
    }

    /// Reads them from origins, through relays that have nothing cached.
    #[track_caller]
    fn assert_replays(&mut self, numbers: impl IntoIterator<Item = u64>) {
        ["core-0", "edge-0"].iter().for_each(|id| self.replace_disk(id, None));
        eventually("the edge has a core", || self.get("/studio/game", &[]).is_ok());
        for number in numbers {
            assert!(self.get(&replay(number), &[]).unwrap() == noise(number, REPLAY_BYTES));
        }
    }

    fn trees_by_group(&self) -> [u64; 3] {
        [ORIGINS[0], B[0], C[0]].map(|id| self.metric(id, "origin_trees"))
    }

    /// Waits until each of so many trees is in one group, on all of its origins.
    #[track_caller]
    fn settle_groups(&self, trees: u64) -> [u64; 3] {
        let total = || self.trees_by_group().iter().sum::<u64>();
        eventually("each tree is in one group", || total() == trees);
        let counts = self.trees_by_group();
        self.settle_groups_at(counts);
        counts
    }

    /// Waits until all origins of each group have exactly so many. After a move, gauges that lag can
    /// still add up to the same total.
    #[track_caller]
    fn settle_groups_at(&self, counts: [u64; 3]) {
        for (group, count) in [&ORIGINS[..], &B, &C].into_iter().zip(counts) {
            self.settle(group, count);
        }
        assert_eq!(self.trees_by_group(), counts);
    }

    fn set_full(&mut self, origins: &[&str], is_full: bool) {
        let reserve = format!("origin.reserve_mib = {}", u64::from(is_full) << 40);
        for id in origins {
            self.tweak(&Tweak::settings(id, &reserve)).unwrap();
            self.kill(id).unwrap();
            self.restart(id).unwrap();
            eventually("it is back", || {
                self.metrics(id).is_ok_and(|page| page.get("origin_entries_behind") == Some(0.0))
            });
        }
    }

    fn remove_group(&self, group: &str) {
        let remove = format!("publisher set studio --remove-group {group}");
        eventually("the heir has copied all", || self.line(&remove).code == 0);
    }
}

#[test]
fn three_groups_hold_three_times_as_much_and_each_name_is_looked_after_in_its_own() {
    let mut overlay = three_groups();
    overlay.publish("/studio/game", b"game");
    overlay.line("publisher set studio --quota-bytes 450000").succeeds();
    overlay.publish_replays(0..4);
    fs::write(overlay.path("more"), noise(99, REPLAY_BYTES)).unwrap();
    overlay.line("publish more /studio/more").fails_with(1);
    overlay.line("publisher set studio --add-group nowhere").fails_with(2);
    overlay.line("publisher set studio --add-group b --add-group c").succeeds();
    overlay.publish_replays(4..12);
    assert!(overlay.line("publish more /studio/more").fails_with(1).contains("quota"));
    overlay.settle_groups_at([5, 4, 4]);

    overlay.line("publisher set studio --quota-bytes 1GB").succeeds();
    overlay.publish_replays(0..12);
    overlay.line("retire /studio/replays --recursive").succeeds();
    (0..12).step_by(2).for_each(|at| overlay.publish_purged(&replay(at), &noise(at, REPLAY_BYTES)));
    overlay.line("retire /studio/replays --recursive --undo").succeeds();
    overlay.line("key add studio").succeeds();
    overlay.line("key resign studio --all").succeeds();
    overlay.revoke_key();
    overlay.replace_disk(ORIGINS[0], None);
    overlay.replace_disk(B[0], None);
    overlay.kill(C[0]).unwrap();
    fs::remove_file(overlay.store(C[0]).join("index.redb")).unwrap();
    overlay.revive(C[0]);
    std::thread::sleep(TIME_TO_COLLECT);
    overlay.settle_groups_at([5, 4, 4]);
    overlay.assert_replays(0..12);

    overlay.line("retire /studio/replays --recursive --now").succeeds();
    overlay.settle_groups_at([1, 0, 0]);
}

#[test]
fn a_gateway_and_a_build_go_on_past_groups_that_are_full_or_down() {
    let mut overlay = three_groups();
    overlay.publish("/studio/game", b"game");
    let gateway = overlay.gateway(&[]);
    let token = overlay.token("/studio/replays");
    let send = |number| {
        put(
            &format!("{}{}", gateway.url, replay(number)),
            &token,
            &noise(number, REPLAY_BYTES),
            &[],
        )
    };
    fs::create_dir(overlay.path("build")).unwrap();
    let ship = |overlay: &Overlay, version| {
        let pack = [noise(50, 3 << 20), noise(version, 100)].concat();
        fs::write(overlay.path("build/pack"), &pack).unwrap();
        fs::write(overlay.path(&format!("build/new-{version}")), noise(60 + version, 5 << 20))
            .unwrap();
        overlay
            .line(&format!("publish build /studio/{version} --channel /studio/stable"))
            .succeeds();
        overlay.line("update /studio/stable install").succeeds();
        assert!(fs::read(overlay.path("install/pack")).unwrap() == pack);
    };
    overlay.line("publisher set studio --add-group b --add-group c").succeeds();
    ship(&overlay, 1);
    ship(&overlay, 2);
    assert!(overlay.metric(ORIGINS[0], "origin_bytes_shared") > 8_000_000);
    overlay.set_full(&ORIGINS, true);
    ship(&overlay, 3);
    overlay.kill(C[0]).unwrap();
    (0..12).for_each(|number| assert_eq!([send(number), send(number)], [201, 200]));
    overlay.assert_replays(0..12);
}

#[test]
fn a_patch_that_borrows_blocks_passes_over_a_full_group() {
    let mut overlay = three_groups();
    // It compresses, and fills several blocks.
    let pack = Vec::from_iter(noise(1, 16 << 20).chunks(64).flat_map(|chunk| chunk.repeat(2)));
    fs::create_dir(overlay.path("build")).unwrap();
    fs::write(overlay.path("build/pack"), &pack).unwrap();
    overlay.line("publish build /studio/game-1 --channel /studio/stable").succeeds();
    overlay.line("publisher set studio --add-group c").succeeds();
    overlay.set_full(&ORIGINS, true);
    fs::write(overlay.path("build/patch"), "patch").unwrap();
    overlay
        .line("publish build /studio/game-2 --channel /studio/stable --delta-from /studio/game-1")
        .succeeds();
    overlay.line("update /studio/stable game").succeeds();
    assert!(fs::read(overlay.path("game/pack")).unwrap() == pack);
    assert!(overlay.path("game/patch").exists());
}

#[test]
fn a_group_is_emptied_while_it_serves_and_keeps_all_until_its_heir_has_it() {
    let mut overlay = three_groups();
    overlay.line("publisher add indie --group main").succeeds();
    overlay.publish("/indie/game", b"indie");
    overlay.publish("/studio/game", b"game");
    overlay.publish_replays(0..4);
    overlay.line("publisher set studio --add-group b").succeeds();
    overlay.publish_replays(4..12);
    overlay.line("retire /studio/replays/0").succeeds();
    overlay.settle_groups(14);
    assert!(
        overlay.line("publisher set studio --remove-group main").fails_with(1).contains("drain")
    );

    overlay.set_full(&B, true);
    overlay.line("publisher set studio --drain-group main=b").succeeds();
    overlay.line("publisher set studio --drain-group b=main").fails_with(1);
    overlay.line("publisher set studio --remove-group main").fails_with(5);
    overlay.line("key add studio").succeeds();
    overlay.line("key resign studio --all").succeeds();
    overlay.assert_replays(1..12);

    overlay.set_full(&B, false);
    overlay.publish_replays(12..16);
    overlay.remove_group("main");
    overlay.settle_groups_at([1, 17, 0]);
    overlay.replace_disk(B[0], None);
    overlay.line("publisher set studio --drain-group b=c").succeeds();
    overlay.remove_group("b");
    overlay.settle_groups_at([1, 0, 17]);
    for id in B {
        overlay.line(&format!("overlay expel {id}")).succeeds();
        overlay.kill(id).unwrap();
    }
    overlay.line("retire /studio/replays/0 --undo").succeeds();
    overlay.assert_replays(0..16);
    assert_eq!(overlay.get("/indie/game", &[]).unwrap(), b"indie");
}

#[test]
fn names_are_signed_again_though_their_group_is_removed_meanwhile() {
    let overlay = three_groups();
    overlay.publish_replays(0..2);
    overlay.line("publisher set studio --drain-group main=b").succeeds();
    overlay.settle(&B, 2);
    overlay.line("key add studio").succeeds();
    let resigned = overlay.upload_around(
        async |publisher| publisher.resign(Scope::OtherKeys).await,
        || {
            overlay.remove_group("main");
            overlay.settle(&ORIGINS, 0);
        },
    );
    assert_eq!(resigned.unwrap().names, 2);
    overlay.revoke_key();
    assert!(overlay.get(&replay(1), &[]).unwrap() == noise(1, REPLAY_BYTES));
}

#[test]
fn the_bytes_of_names_are_found_though_their_group_is_removed_meanwhile() {
    let overlay = three_groups();
    overlay.publish_replays(0..2);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let publisher = runtime.block_on(super::studio(&overlay));
    let origins = runtime.block_on(publisher.origins()).unwrap();
    let names = [0, 1].map(|number| ridgeline_proof::testing::name(&replay(number)));
    let states = runtime.block_on(publisher.registry().look_up(&names)).unwrap();
    let bindings = Vec::from_iter(states.into_iter().map(|state| match state {
        NameState::Bound(binding) => binding,
        other => panic!("{other:?}"),
    }));
    overlay.line("publisher set studio --drain-group main=b").succeeds();
    overlay.settle(&B, 2);
    overlay.remove_group("main");
    overlay.settle(&ORIGINS, 0);
    runtime.block_on(origins.check_stored(publisher.registry(), &bindings)).unwrap();
}

#[test]
fn a_layout_expels_the_last_origin_of_a_removed_group() {
    let mut overlay = start(&[]);
    let layout = overlay.layout();
    add_origin(&mut overlay, C[0], "c");
    overlay.line("publisher set studio --add-group c").succeeds();
    overlay.line("publisher set studio --drain-group c=main").succeeds();
    overlay.remove_group("c");
    let plan = overlay.apply(&layout, &[]).succeeds();
    let is_held_back = plan["later"].to_string().contains("no other node would have its data");
    assert!(!is_held_back, "a plan takes a removed group for one with data");
    assert!(plan["steps"].to_string().contains("expel origin-5"), "{plan}");
}

#[test]
fn origins_stay_in_service_while_names_are_handed_over() {
    use ridgeline_watch::probe::{self, Health};

    let overlay = three_groups();
    overlay.publish_replays(0..3);
    overlay.settle_groups(3);
    let admins = [ORIGINS[0], B[0]].map(|id| overlay.node(id).unwrap().admin);
    std::thread::scope(|scope| {
        let handover = scope.spawn(|| {
            overlay.line("publisher set studio --drain-group main=b").succeeds();
            overlay.remove_group("main");
            overlay.settle_groups_at([0, 3, 0]);
        });
        while !handover.is_finished() {
            for health in admins.map(probe::health) {
                let is_out = matches!(&health, Health::Unhealthy(why) if why.contains("its disk"));
                assert!(!is_out, "{health:?}");
            }
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    });
}

#[test]
fn a_removal_that_was_signed_offline_waits_for_the_heir_and_then_stays() {
    let mut overlay = three_groups();
    overlay.publish("/studio/game", b"game");
    overlay.set_full(&B, true);
    overlay.take_the_root_key_offline();
    let drain =
        "publisher set studio --group main --quota-bytes 1GB --quota-names 99 --drain-group main=b";
    overlay.line(drain).succeeds();
    overlay.line(&format!("{drain} --remove-group main")).succeeds();
    overlay.line("key add studio").succeeds();
    let said = overlay.submit_all().fails_with(5);
    assert!(said.contains("the group stays") && said.contains("Committed 2"), "{said}");
    assert_eq!(overlay.get("/studio/game", &[]).unwrap(), b"game");

    overlay.set_full(&B, false);
    overlay.settle(&B, 1);
    overlay.submit_all().succeeds();
    overlay.line(drain).succeeds();
    assert!(overlay.submit_all().fails_with(1).contains("--remove-group"));
}

/// As under a leader of version 0.4, which does not ask the heir.
fn with_a_group_removed_too_early() -> Overlay {
    let mut overlay = three_groups();
    overlay.tweak(&Tweak::env("registry-0", "RIDGELINE_LAB", "heir-is-not-asked")).unwrap();
    overlay.revive("registry-0");
    overlay.publish("/studio/game", b"game");
    overlay.publish_replays(0..3);
    overlay.settle_groups(4);
    overlay.set_full(&B, true);
    overlay.line("publisher set studio --drain-group main=b").succeeds();
    super::block_on(async {
        let root = overlay.config().root_key().unwrap();
        let identity = ridgeline_control::Identity::operator(root.clone());
        let registry = ridgeline_registry_client::RegistryClient::new(
            identity,
            overlay.config().registries.clone(),
        );
        let mut account =
            registry.tables().await.unwrap().publishers.rows().next().unwrap().clone();
        account.serial += 1;
        account.pool.handovers[0].is_done = true;
        let forgetful = ridgeline_proof::Publisher { pool: Default::default(), ..account.clone() };
        registry.set_publisher(root.sign(&forgetful)).await.unwrap_err();
        registry.set_publisher(root.sign(&account)).await.unwrap();
    });
    overlay
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_group_that_is_removed_too_early_deletes_nothing_that_its_heir_lacks() {
    let mut overlay = with_a_group_removed_too_early();
    std::thread::sleep(2 * TIME_TO_COLLECT);
    assert_eq!(overlay.trees_by_group(), [4, 0, 0]);
    overlay.set_full(&B, false);
    overlay.settle(&ORIGINS, 0);
    overlay.assert_replays(0..3);
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn the_last_origin_of_a_group_that_is_removed_too_early_is_not_expelled() {
    let overlay = with_a_group_removed_too_early();
    for id in &ORIGINS[1..] {
        overlay.line(&format!("overlay expel {id} --force")).succeeds();
    }
    overlay.line("overlay expel origin-0").fails_with(1);
    let mut layout = overlay.layout();
    layout.retain(|line| !line.contains("origin-0"));
    let plan = overlay.apply(&layout, &["--yes"]).succeeds();
    assert!(plan["later"][0].to_string().contains("no origin of the group b"), "{plan}");
}

#[test]
fn a_handover_outlasts_a_restore() {
    let mut overlay = three_groups();
    for id in B {
        overlay
            .tweak(&Tweak::settings(id, "origin = { hold_seconds = 0, abandon_after_seconds = 5 }"))
            .unwrap();
        overlay.revive(id);
    }
    overlay.line("publisher set studio --spread /studio/replays=main,c").succeeds();
    overlay.publish("/studio/game", b"game");
    overlay.publish_replays(0..8);
    let [in_main, _, in_c] = overlay.settle_groups(9);
    overlay.line("registry backup backup").succeeds();
    overlay.line("publisher set studio --drain-group main=b").succeeds();
    overlay.remove_group("main");
    overlay.settle_groups_at([0, in_main, in_c]);
    overlay.restore_registry(&[]);
    B.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    std::thread::sleep(3 * TIME_TO_COLLECT);
    overlay.settle_groups_at([0, in_main, in_c]);
    overlay.assert_replays(0..8);
}

#[test]
fn no_origin_is_expelled_from_a_group_whose_new_use_a_restore_has_forgotten() {
    check_forgotten_use(&[]);
}

#[test]
fn nor_is_one_that_has_the_last_copy_of_a_name_that_is_only_held() {
    check_forgotten_use(&["retire /studio/game"]);
}

fn check_forgotten_use(before_backup: &[&str]) {
    let mut overlay = three_groups();
    overlay.publish("/studio/game", b"game");
    for step in before_backup {
        overlay.line(step).succeeds();
    }
    overlay.line("publisher add indie --group b").succeeds();
    overlay.line("publisher set indie --drain-group b=c").succeeds();
    eventually("it is removed", || overlay.line("publisher set indie --remove-group b").code == 0);
    overlay.line("registry backup backup").succeeds();
    overlay.line("publisher set studio --drain-group main=b").succeeds();
    overlay.remove_group("main");
    overlay.settle_groups_at([0, 1, 0]);
    overlay.restore_registry(&["--rewind"]);

    let assert_kept = |leaving: &[&str], why: &str| {
        let mut layout = overlay.layout();
        layout.retain(|line| leaving.iter().all(|id| !line.contains(id)));
        let (plan, refusal) = std::thread::scope(|scope| {
            let plan = scope.spawn(|| overlay.apply(&layout, &[]).succeeds());
            let expelled = overlay.line("overlay expel origin-3");
            (plan.join().unwrap(), expelled)
        });
        assert!(plan["steps"][0].is_null() && plan["later"].to_string().contains(why), "{plan}");
        let refusal = refusal.fails_with(1);
        assert!(refusal.contains(why), "{refusal}");
    };
    assert_kept(&B, "`registry resume`");
    // The origin that would stay is whole only because nothing is asked of it.
    assert_kept(&B[..1], "`registry resume`");
    overlay.line("registry resume").succeeds();
    // Until they have given up on a held tree, they are not whole anyway.
    let has_given_up = |id| overlay.metric(id, "origin_held_trees_lost") > 0;
    eventually("they give up", || {
        before_backup.is_empty() || ORIGINS.into_iter().all(has_given_up)
    });
    assert_kept(&B, "no origin of the group main");
}

#[test]
fn a_purge_reaches_a_group_that_a_restore_has_forgotten() {
    let mut overlay = three_groups();
    overlay.publish("/studio/game", b"game");
    overlay.line("registry backup backup").succeeds();
    overlay.line("publisher set studio --add-group c").succeeds();
    overlay.set_full(&ORIGINS, true);
    overlay.publish_replays([0]);
    overlay.settle_groups_at([1, 0, 1]);
    overlay.set_full(&ORIGINS, false);

    overlay.rewind_registry();
    overlay.publish_replays([0]);
    overlay.line(&format!("retire {} --now", replay(0))).succeeds();
    eventually("that group has deleted it", || overlay.metric(C[0], "origin_trees") == 0);
}

#[test]
fn a_name_that_was_revived_into_another_group_outlasts_a_restore() {
    let mut overlay = three_groups();
    overlay.publish("/studio/game", b"game");
    overlay.publish_replays([0]);
    overlay.line("publisher set studio --add-group c").succeeds();
    overlay.line("registry backup backup").succeeds();
    overlay.line(&format!("retire {} --now", replay(0))).succeeds();
    overlay.settle_groups_at([1, 0, 0]);
    overlay.set_full(&ORIGINS, true);
    overlay.publish_purged(&replay(0), &noise(0, REPLAY_BYTES));
    overlay.settle_groups_at([1, 0, 1]);
    overlay.set_full(&ORIGINS, false);

    overlay.restore_registry(&[]);
    std::thread::sleep(TIME_TO_COLLECT);
    overlay.settle_groups_at([1, 0, 1]);
    overlay.assert_replays([0]);
}

#[test]
fn a_revived_name_is_kept_by_the_group_that_acknowledged_it() {
    let mut overlay = three_groups();
    overlay.line("publisher set studio --group c --add-group b").succeeds();
    fs::create_dir(overlay.path("build")).unwrap();
    fs::write(overlay.path("build/pack"), noise(1, REPLAY_BYTES)).unwrap();
    overlay.line("publish build /studio/game").succeeds();
    assert_eq!(overlay.trees_by_group()[..2], [0, 0]);
    overlay.line("retire /studio/game").succeeds();
    overlay.kill(C[0]).unwrap();

    overlay.line("publish build /studio/game --revive --timeout 5").succeeds();
    std::thread::sleep(TIME_TO_COLLECT);
    for id in B {
        assert!(overlay.metric(id, "origin_trees") > 0, "{id} has deleted what it acknowledged");
    }
    assert!(overlay.get("/studio/game/pack", &[]).unwrap() == noise(1, REPLAY_BYTES));
}
