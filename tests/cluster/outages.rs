//! Delivery outlives the registry: players are served while replicas, origins and cores are down.
//!
//! Each outage lasts 30 s, or as many as `RIDGELINE_OUTAGE_SECONDS` says.

mod minorities;

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use ridgeline_check::{Cut, Network};
use ridgeline_proof::limits::REVOCATION_WINDOW;

use crate::common::failures::{
    self, add_another_publisher, assert_stops_in_time, reboot, wait_for_spare,
};
use crate::common::outages::{ORIGINS, REPLICAS, Studio};
use crate::common::{Overlay, eventually};

fn start() -> Studio {
    Studio::on(Overlay::start())
}

fn start_on_a_network() -> (Network, Studio) {
    let mut network = None;
    let overlay = Overlay::start_with(|plan| network = Network::lay(plan).ok());
    (network.unwrap(), Studio::on(overlay))
}

fn metric(overlay: &Overlay, id: &str, name: &str) -> f64 {
    overlay.metrics(id).map_or(f64::NAN, |page| page.sum(name))
}

#[test]
fn installs_and_updates_go_on_when_every_replica_dies_just_after_a_move() {
    let mut studio = start();
    wait_for_spare(&studio, 3);
    studio.lose_the_registry_after_a_move();
    wait_for_spare(&studio, 0);
    assert_eq!(studio.curl("edge-0", "/studio/unknown", &[]).0, 404);

    REPLICAS.iter().for_each(|id| studio.restart(id).unwrap());
    studio.ship(3);
    studio.play_once(3, "edge-0");
}

/// Relays may then have heard of entries that no survivor has.
#[test]
fn the_registry_may_die_in_the_middle_of_publishes() {
    let mut studio = start();
    fs::write(studio.path("piece"), "piece").unwrap();
    for turn in 0..3 {
        let has_died = AtomicBool::new(false);
        let acknowledged = thread::scope(|scope| {
            let publish = |writer| {
                let names = (0..).map(|number| format!("/studio/live/{turn}-{writer}-{number}"));
                let names = names.take_while(|_| !has_died.load(Ordering::Relaxed));
                names.filter(|name| studio.line(&format!("publish piece {name}")).code == 0).last()
            };
            let writers = [0, 1, 2, 3].map(|writer| scope.spawn(move || publish(writer)));
            let entries = || metric(&studio, "registry-0", "registry_catalogue_entries");
            let before = entries();
            eventually("they are under way", || entries() > before + 12.0);
            REPLICAS.iter().for_each(|id| studio.pause(id).unwrap());
            has_died.store(true, Ordering::Relaxed);
            writers.map(|writer| writer.join().unwrap())
        });
        studio.play_once(1, "edge-0");
        for name in acknowledged.into_iter().flatten() {
            assert_eq!(studio.get(&name, &[]).unwrap(), b"piece");
        }
        REPLICAS.iter().for_each(|id| studio.restart(id).unwrap());
        studio.leader(&REPLICAS);
    }
}

#[test]
fn relays_that_have_seen_a_change_which_no_origin_holds_go_on_without_the_replicas() {
    let (network, mut studio) = start_on_a_network();
    studio.publish("/studio/doubtful", b"doubtful");
    let apart = ORIGINS
        .map(|id| network.part(id, &[&REPLICAS[..], &["core-0", "core-1"]].concat(), Cut::Control));
    let unanswered = studio.line("retire /studio/doubtful").fails_with(5);
    assert!(unanswered.contains("too few witnesses"), "{unanswered}");
    // Nor may a rerun say that there is nothing left to do.
    studio.line("retire /studio/doubtful").fails_with(5);
    assert_eq!(studio.curl("edge-0", "/studio/doubtful", &[]).0, 404);
    REPLICAS.iter().for_each(|id| studio.kill(id).unwrap());
    // What the cuts hold back must die with the replicas.
    let _apart = ORIGINS.map(|id| network.part(id, &REPLICAS, Cut::Control));
    drop(apart);

    studio.revive("edge-1");
    studio.play(1, REVOCATION_WINDOW);
}

#[test]
fn a_leader_that_reaches_too_few_witnesses_hands_over() {
    let (network, studio) = start_on_a_network();
    let leader = studio.leader(&REPLICAS);
    let _apart = network.part(leader, &ORIGINS, Cut::Control);
    eventually("another leads", || studio.leader(&REPLICAS) != leader);
    studio.ship(2);
    studio.play_once(2, "edge-0");
}

#[test]
fn a_revocation_that_is_in_the_log_already_is_reported_as_logged() {
    let overlay = Overlay::start();
    for _ in 0..2 {
        assert_eq!(overlay.line(&format!("key revoke {}", overlay.key)).succeeds()["logged"], true);
    }
}

fn with_three_origins_that_have_never_run() -> Studio {
    let mut studio = Studio::on(Overlay::start_with(|plan| plan.origins = 1));
    for number in 1..4 {
        let place =
            format!("--region region-0 --host 127.0.0.1 --port {}", studio.claim_ports().unwrap());
        studio.line(&format!("overlay add origin-{number} --role origin {place}")).succeeds();
    }
    studio
}

#[test]
fn an_expulsion_beside_origins_that_have_never_run_stops_nothing() {
    let mut studio = with_three_origins_that_have_never_run();
    studio.kill("registry-2").unwrap();
    studio.line("overlay expel registry-2").succeeds();
    studio.line("channel set /studio/after /studio/game-1 --no-estimate").succeeds();
    studio.play(1, REVOCATION_WINDOW);
}

#[test]
fn a_new_key_beside_origins_that_have_never_run_stops_nothing() {
    let studio = with_three_origins_that_have_never_run();
    studio.line("overlay rotate origin-0 --force").succeeds();
    studio.line("channel set /studio/after /studio/game-1 --no-estimate").succeeds();
    studio.play(1, REVOCATION_WINDOW);
}

#[test]
fn a_change_of_replicas_makes_no_witnesses_of_origins_that_have_never_run() {
    let studio = with_three_origins_that_have_never_run();
    for change in ["drain", "resume"] {
        studio.line(&format!("overlay {change} registry-2")).succeeds();
        if change == "drain" {
            eventually("it has no vote", || {
                metric(&studio, "registry-0", "registry_voters") == 2.0
            });
        }
        studio
            .line(&format!("channel set /studio/{change} /studio/game-1 --no-estimate"))
            .succeeds();
    }
    studio.play(1, REVOCATION_WINDOW);
}

fn expel_the_origins(studio: &Studio) {
    for id in ORIGINS {
        studio.line(&format!("overlay expel {id} --force")).succeeds();
    }
}

#[test]
fn no_revocation_is_acknowledged_until_expelled_origins_that_are_cut_off_have_heard() {
    let (network, studio) = start_on_a_network();
    let others = [&REPLICAS[..], &["core-0", "core-1"]].concat();
    let apart = ORIGINS.map(|id| network.part(id, &others, Cut::Control));
    expel_the_origins(&studio);
    let revoke = format!("key revoke {}", studio.key);
    studio.line(&revoke).fails_with(5);
    assert_eq!(metric(&studio, "origin-0", "witness_spare"), 0.0, "they still give leases");

    drop(apart);
    eventually("they have heard", || studio.line(&revoke).code == 0);
    assert!(ORIGINS.iter().any(|id| metric(&studio, id, "witness_counts") == 0.0));
}

#[test]
fn changes_go_on_once_dead_witnesses_are_declared_stopped() {
    let mut studio = start();
    ORIGINS.iter().for_each(|id| studio.kill(id).unwrap());
    assert!(studio.line("overlay stopped origin-0").fails_with(1).contains("not expelled"));
    expel_the_origins(&studio);
    let refusal = studio.line("channel delete /studio/first").fails_with(5);
    assert!(refusal.contains("overlay stopped"), "{refusal}");

    for _ in 0..2 {
        studio.line("overlay stopped origin-0 origin-1 origin-2").succeeds();
    }
    studio.revoke_key();
}

#[test]
fn no_rerun_calls_a_change_done_that_too_few_witnesses_hold() {
    let changes = [
        "publisher set studio --ticket-keys login.pub --require-ticket /studio/game-2/",
        "channel delete /studio/first",
        "channel set /studio/stable /studio/game-1",
    ];
    thread::scope(|scope| {
        for change in changes {
            scope.spawn(move || {
                let mut studio = start();
                studio.ship(2);
                studio.line("ticket key login.pem --public login.pub").succeeds();
                ORIGINS.iter().for_each(|id| studio.kill(id).unwrap());
                for _ in 0..2 {
                    assert_eq!(studio.line(change).code, 5, "{change}");
                }
                studio.restart("origin-0").unwrap();
                wait_for_spare(&studio, 1);
                studio.line("channel set /studio/second /studio/game-1 --no-estimate").succeeds();
            });
        }
    });
}

#[test]
fn relays_and_origins_start_again_with_the_registry_dead_and_a_key_still_stops() {
    failures::restart_and_revoke_without_the_registry(&mut start());
}

#[test]
fn a_revocation_is_acknowledged_with_two_replicas_down_and_outlives_a_restore() {
    let mut studio = start();
    add_another_publisher(&studio);
    studio.line("registry backup backup").succeeds();
    REPLICAS[1..].iter().for_each(|id| studio.kill(id).unwrap());
    let revoked = studio.line(&format!("key revoke {}", studio.key)).succeeds();
    assert_eq!((&revoked["revoked"], &revoked["logged"]), (&true.into(), &false.into()));
    assert_stops_in_time(&studio, Instant::now());

    for id in REPLICAS.into_iter().chain(["core-0", "core-1", "edge-0", "edge-1"]) {
        studio.wipe(id);
    }
    studio.line("registry restore backup cluster/nodes/registry-0/node.toml").succeeds();
    REPLICAS.iter().for_each(|id| studio.restart(id).unwrap());
    let is_logged = || {
        let keys = studio.line("key list studio").json["keys"].take();
        keys[0]["revoked"] == true
    };
    eventually("the registry has logged it", is_logged);
}

#[test]
fn delivery_goes_on_with_any_two_down_while_a_third_reboots() {
    failures::lose_two_and_reboot_a_third(&mut start());
}

#[test]
fn delivery_resumes_after_a_power_cut_that_one_replica_does_not_come_back_from() {
    let mut studio = start();
    studio.ship(2);
    // An origin syncs its catalogue every 5 s.
    thread::sleep(Duration::from_secs(12));
    let all = Vec::from_iter(studio.nodes().iter().map(|node| node.id.to_string()));
    all.iter().for_each(|id| studio.kill(id).unwrap());
    for id in all.iter().filter(|id| !["registry-0", "origin-0"].contains(&id.as_str())) {
        reboot(&mut studio, id);
    }
    // Those four could have lost what only the other two still have.
    thread::sleep(Duration::from_secs(3));
    assert_eq!(metric(&studio, "core-0", "follower_leased"), 0.0);

    reboot(&mut studio, "origin-0");
    studio.wait_until_healthy("edge-0").unwrap();
    // The edge can have its lease before the cores and origins have theirs.
    eventually("it fetches", || studio.curl("edge-0", "/studio/game-2/data", &[]).0 == 200);
    studio.play_once(2, "edge-0");
}

#[test]
fn edges_keep_their_leases_with_every_core_dead() {
    failures::lose_every_core(&mut start());
}

#[test]
fn a_relay_that_reaches_too_few_witnesses_stops_and_an_update_can_wait_that_out() {
    let mut studio = start();
    REPLICAS.iter().chain(&ORIGINS[..1]).for_each(|id| studio.kill(id).unwrap());
    thread::sleep(REVOCATION_WINDOW);
    assert_eq!(studio.curl("edge-0", "/studio/game-1/data", &[]).0, 503);
    let status = studio.line("status").succeeds();
    assert!(status["delivery"]["sentence"].to_string().contains("2 of 6 witnesses"), "{status}");

    studio.line("overlay export launcher launcher").succeeds();
    let update = "--config launcher/ridgeline.toml update /studio/stable game --timeout 2";
    studio.line(update).fails_with(5);
    let settings = studio.path("launcher/ridgeline.toml");
    let patient = format!("outage_wait_seconds = 300\n{}", fs::read_to_string(&settings).unwrap());
    fs::write(settings, patient).unwrap();
    let mut launcher = std::process::Command::new(crate::common::BINARY);
    let mut launcher =
        launcher.args(update.split(' ')).current_dir(studio.path("")).spawn().unwrap();
    thread::sleep(Duration::from_secs(15));
    studio.restart("origin-0").unwrap();
    assert!(launcher.wait().unwrap().success());
}

#[cfg(feature = "program-tests")]
#[test]
fn replicas_whose_disks_are_all_full_stay_up_and_go_on_once_there_is_room() {
    let mut studio = Studio::on(Overlay::start_with(|plan| plan.origins = 1));
    failures::fill_the_replicas_disks(&mut studio);
}
