//! Delivery outlives the registry with 150 ms between regions.
//!
//! Each outage lasts 30 s, or as many as `RIDGELINE_OUTAGE_SECONDS` says.

use std::time::{Duration, Instant};
use std::{fs, thread};

use ridgeline_bench::link::world::{Place, World};
use ridgeline_proof::limits::LEASE;

use crate::common::outages::{REPLICAS, Studio};
use crate::common::{Overlay, failures, run};

/// The goal for a request that comes while the leader fails.
const WAIT_MAX: Duration = Duration::from_millis(500);

/// Three regions, each with a replica, an origin and a core. Players are beside their edges.
fn start_at_150_ms() -> (World, Studio) {
    start_with_origins(3)
}

fn start_with_origins(origins: usize) -> (World, Studio) {
    let round_trip =
        |from: Place, to: Place| match from.region == to.region || from.is_user || to.is_user {
            true => Duration::ZERO,
            false => Duration::from_millis(150),
        };
    let world = World::enter(0.0, round_trip).unwrap();
    let overlay = Overlay::start_with(|plan| {
        plan.origins = origins;
        plan.cores = 3;
        plan.regions = 3;
        world.lay(plan).unwrap();
    });
    (world, Studio::on(overlay))
}

#[test]
fn installs_and_updates_go_on_at_150_ms_when_every_replica_dies_just_after_a_move() {
    let (_world, mut studio) = start_at_150_ms();
    studio.lose_the_registry_after_a_move();
    studio.revive("edge-0");
    studio.play_once(2, "edge-0");
}

#[test]
fn relays_start_again_at_150_ms_with_the_registry_dead_and_a_key_still_stops() {
    let (_world, mut studio) = start_at_150_ms();
    failures::restart_and_revoke_without_the_registry(&mut studio);
}

#[test]
fn delivery_goes_on_at_150_ms_with_any_two_down_while_a_third_reboots() {
    let (_world, mut studio) = start_at_150_ms();
    failures::lose_two_and_reboot_a_third(&mut studio);
}

#[test]
fn edges_keep_their_leases_at_150_ms_with_every_core_dead() {
    let (_world, mut studio) = start_at_150_ms();
    failures::lose_every_core(&mut studio);
}

#[test]
fn delivery_goes_on_at_150_ms_with_every_replicas_disk_full() {
    let (_world, mut studio) = start_with_origins(1);
    failures::fill_the_replicas_disks(&mut studio);
}

/// A second replica is frozen too, so a request that waited for an election would never be answered.
#[test]
fn no_request_waits_for_an_election_at_150_ms() {
    let (_world, studio) = start_at_150_ms();
    for signal in ["STOP", "KILL"] {
        let leader = studio.leader(&REPLICAS);
        let voter = REPLICAS.into_iter().find(|id| *id != leader).unwrap();
        let pid = studio.node(leader).unwrap().pid.to_string();
        studio.longest_wait(|| {
            studio.pause(voter).unwrap();
            run("kill", &["-s", signal, &pid]);
        });
        studio.play(1, LEASE);
        [leader, voter].iter().for_each(|id| studio.resume(id).unwrap());
    }
}

/// An election takes 1.6 s there.
#[test]
#[ignore = "a measurement, for an idle machine"]
fn the_longest_wait_for_a_lost_leader_at_150_ms() {
    let (_world, studio) = start_at_150_ms();
    assert!(time_the_loss_of_the_leader(&studio) < WAIT_MAX);
}

/// Each edge has one CPU, which 400 players keep full.
#[test]
#[ignore = "a measurement, for an idle machine"]
fn the_longest_wait_for_a_lost_leader_at_150_ms_with_full_edges() {
    let (_world, studio) = start_at_150_ms();
    // One thread carries the world's packets, and would be the limit.
    for side in ["from", "to"] {
        let users = World::users_of(0).to_string();
        run("ip", &["rule", "add", "pref", "0", side, &users, "lookup", "local"]);
    }
    let edges = ["edge-0", "edge-1"].map(|id| studio.node(id).unwrap().pid.to_string());
    for (cpu, pid) in edges.iter().enumerate() {
        run("taskset", &["--all-tasks", "--cpu-list", "--pid", &(2 * cpu).to_string(), pid]);
    }
    studio.line("lab load --publish --files 4").succeeds();
    studio.line("lab load --files 4 --seconds 5").succeeds();
    thread::scope(|scope| {
        let load = scope.spawn(|| studio.line("lab load --files 4 --players 400 --seconds 35"));
        thread::sleep(Duration::from_secs(5));
        let began = Instant::now();
        let before = edges.each_ref().map(|pid| cpu_seconds(pid));
        let waited = time_the_loss_of_the_leader(&studio);
        for (pid, before) in edges.iter().zip(before) {
            let share = (cpu_seconds(pid) - before) / began.elapsed().as_secs_f64();
            println!("an edge used {:.0}% of its CPU", 100.0 * share);
        }
        assert!(!load.is_finished(), "the load ended first");
        println!("the players got {}", load.join().unwrap().succeeds());
        assert!(waited < WAIT_MAX);
    });
}

fn cpu_seconds(pid: &str) -> f64 {
    const TICKS_PER_SECOND: f64 = 100.0;
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let user_and_system = stat.rsplit(") ").next().unwrap().split(' ').skip(11).take(2);
    user_and_system.map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() / TICKS_PER_SECOND
}

fn time_the_loss_of_the_leader(studio: &Studio) -> Duration {
    let mut longest = Duration::ZERO;
    println!("with no fault: {:?}", studio.longest_wait(|| ()));
    for signal in ["STOP", "KILL"] {
        let leader = studio.leader(&REPLICAS);
        let pid = studio.node(leader).unwrap().pid.to_string();
        let waited = studio.longest_wait(|| run("kill", &["-s", signal, &pid]));
        println!("{leader} gets SIG{signal}: {waited:?}");
        longest = longest.max(waited);
        studio.resume(leader).unwrap();
    }
    longest
}
