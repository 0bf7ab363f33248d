//! A few runs of the promise checker and the simulation, and proof that both see planted bugs.

use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::available_parallelism;

use crate::common::{BINARY, Outcome};
use serde_json::Value;

fn lab(arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.arg("lab").args(arguments.split(' '));
    command
}

/// A check loads a whole cluster, which takes several CPUs. On a small machine they take turns.
fn turn() -> Option<MutexGuard<'static, ()>> {
    static MACHINE: Mutex<()> = Mutex::new(());
    let is_small = available_parallelism().unwrap().get() < 16;
    is_small.then(|| MACHINE.lock().unwrap_or_else(PoisonError::into_inner))
}

fn count(report: &Value, tally: &str, kind: &str) -> u64 {
    report[tally][kind].as_u64().unwrap_or(0)
}

#[test]
fn real_processes_keep_the_promises() {
    let _turn = turn();
    // A paused edge, and one that restarts from an old disk. A failed run keeps its folder.
    let report = Outcome::of(&mut lab("check --seed 2 --runs 2")).succeeds();
    let files = ["publish ok", "read ok", "read revoked", "probe ok", "resolve ok", "scan ok"];
    for kind in files.into_iter().chain(["ship ok", "install ok", "install patched"]) {
        assert!(count(&report, "operations", kind) > 0, "no {kind} in {report}");
    }
    assert!(count(&report, "faults", "forged-path") > 0, "{report}");
    assert!(count(&report, "faults", "old-disk") > 0 && report["lies"].as_u64() > Some(0));
}

#[test]
fn replays_outlast_killed_gateways_and_origins_while_their_groups_change() {
    let _turn = turn();
    let report = Outcome::of(&mut lab("check replays --seed 1")).succeeds();
    assert!(count(&report, "faults", "kill") > 0 && count(&report, "faults", "kill-gateway") > 0);
    assert!(count(&report, "operations", "demand P2") > 1, "{report}");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_a_handover_that_loses_replays() {
    let _turn = turn();
    let folder = tempfile::tempdir().unwrap();
    let mut command = lab("check replays --seed 1 --plant heir-copies-nothing");
    let outcome = Outcome::of(command.env("TMPDIR", folder.path()));
    assert!(outcome.json["failed"][0]["broken"]["P2"].is_u64(), "{}", outcome.stderr);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_each_planted_bug() {
    let _turn = turn();
    let folder = tempfile::tempdir().unwrap();
    let bugs = "skip-verification,ack-one-replica,lease-never-lapses,stale-not-found";
    let mut command = lab(
        "check --seed 1 --registries 3 --regions 1 --scenario cut-off --faults lies,lone-origin",
    );
    let outcome = Outcome::of(command.args(["--plant", bugs, "--dir"]).arg(folder.path()));
    assert_eq!(outcome.code, 1);
    for promise in ["P1", "P2", "P4", "P6"] {
        let broken = &outcome.json["failed"][0]["broken"];
        assert!(broken[promise].is_u64(), "{promise} seemed to hold: {}", outcome.stderr);
    }
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_an_origin_that_loses_what_a_peer_passed_on() {
    assert_caught("--plant pulls-keep-nothing --faults pause", "P2");
}

#[cfg(feature = "planted-bugs")]
#[track_caller]
fn assert_caught(arguments: &str, promise: &str) {
    assert_caught_by(&mut lab(&format!("check {arguments}")), promise);
}

#[cfg(feature = "planted-bugs")]
#[track_caller]
fn assert_caught_by(command: &mut Command, promise: &str) {
    let _turn = turn();
    let folder = tempfile::tempdir().unwrap();
    command.args(["--seed", "0", "--scenario", "connected"]);
    let outcome = Outcome::of(command.arg("--dir").arg(folder.path()));
    let broken = &outcome.json["failed"][0]["broken"];
    assert!(broken[promise].is_u64(), "{promise} seemed to hold: {}", outcome.stderr);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_a_commit_on_a_forgotten_acknowledgement() {
    assert_caught("--plant count-forgotten-replies --faults forgotten-ack --registries 5", "P2");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_a_player_that_takes_forgeries_by_datagrams_or_by_http() {
    for transport in ["datagrams", "http"] {
        let mut command = lab(&format!("check --faults forged-{transport}"));
        // These players are in the checker's own process.
        assert_caught_by(command.env("RIDGELINE_LAB", "skip-verification"), "P3");
    }
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_an_origin_that_is_whole_too_early() {
    let shape = "--registries 3 --regions 1";
    assert_caught(&format!("--plant origin-healthy-early --faults replace-disks {shape}"), "P2");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_shared_bytes_that_are_freed() {
    assert_caught("--plant free-shared-bytes --faults pause", "P2");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_a_thiefs_preload_that_is_trusted_by_name() {
    assert_caught("--plant trust-preload-by-name --aim one-key --faults pause", "Releases");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_a_registry_that_is_founded_again() {
    assert_caught("--plant found-again --aim stale-seeds --faults pause", "P2");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_a_change_that_too_few_witnesses_hold() {
    let _turn = turn();
    let folder = tempfile::tempdir().unwrap();
    let mut command =
        lab("check --seed 0 --plant ack-few-witnesses --aim split-witnesses --faults pause");
    let outcome = Outcome::of(command.arg("--dir").arg(folder.path()));
    for promise in ["P4", "P6", "Retire"] {
        let broken = &outcome.json["failed"][0]["broken"];
        assert!(broken[promise].is_u64(), "{promise} seemed to hold: {}", outcome.stderr);
    }
}

#[test]
fn the_promises_hold_through_the_loss_of_every_replicas_disk() {
    let _turn = turn();
    let report = Outcome::of(&mut lab("check --seed 0 --runs 2 --aim lost-registry"));
    assert!(count(&report.succeeds(), "faults", "empty-disk") >= 8);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_a_change_that_no_copy_of_the_log_has() {
    assert_caught("--plant ack-before-copy --aim lost-registry --faults pause", "Replay");
}

#[test]
fn the_promises_hold_with_mirrors_through_a_recovery() {
    let _turn = turn();
    let report = Outcome::of(&mut lab("check --seed 0 --mirrors --aim lost-registry")).succeeds();
    for kind in ["mirror_asked hit", "mirror_given ok", "mirror_order ok", "demand Secrets"] {
        assert!(count(&report, "operations", kind) > 0, "no {kind} in {report}");
    }
    assert_eq!(count(&report, "faults", "mirror-stall"), 1, "{report}");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_checker_catches_a_removed_mirror_that_is_still_asked_and_still_served() {
    let _turn = turn();
    let folder = tempfile::tempdir().unwrap();
    let mut command = lab("check --seed 0 --mirrors --plant mirrors-get-all --faults pause");
    // The launchers that outlast a removal are in the checker's own process.
    command.env("RIDGELINE_LAB", "mirrors-never-leave");
    let outcome = Outcome::of(command.arg("--dir").arg(folder.path()));
    for promise in ["Mirrors", "MirrorsGet"] {
        let broken = &outcome.json["failed"][0]["broken"];
        assert!(broken[promise].is_u64(), "{promise} seemed to hold: {}", outcome.stderr);
    }
}

#[test]
fn the_promises_hold_with_the_registry_down_or_the_witnesses_split() {
    let _turn = turn();
    let aims = "--aim dead-registry,two-replicas-down,split-witnesses";
    let report = Outcome::of(&mut lab(&format!("check --seed 0 --runs 3 --registries 3 {aims}")));
    assert!(count(&report.succeeds(), "faults", "cut-from") > 0);
}

/// Distance needs root, and only replicas that are apart sign local bulletins.
#[cfg(all(feature = "planted-bugs", feature = "program-tests"))]
#[test]
fn the_checker_catches_a_lone_replica_whose_state_never_ages() {
    let far = "--apart 30 --regions 3 --registries 3";
    assert_caught(&format!("--plant never-ages --aim lone-replica --faults pause {far}"), "P4");
}

#[test]
fn the_stories_that_catch_those_two_pass_without_them() {
    let _turn = turn();
    let aimed = "check --seed 0 --runs 2 --aim one-key,stale-seeds --faults pause";
    let report = Outcome::of(&mut lab(aimed)).succeeds();
    assert_eq!(["theft", "stale-seeds"].map(|kind| count(&report, "faults", kind)), [1, 1]);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_simulation_catches_the_planted_bugs_in_its_code() {
    for (bug, promise) in [
        ("skip-verification", "P1"),
        ("lease-never-lapses", "P4"),
        ("one-seat-is-a-quorum", "Seats"),
    ] {
        let outcome = Outcome::of(lab("sim --seed 0 --runs 30").env("RIDGELINE_LAB", bug));
        assert_eq!(outcome.code, 1);
        let failures = outcome.json["failed"].to_string();
        assert!(failures.contains(&format!("broke {promise}")), "{bug}: {failures}");
    }
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_simulated_registry_forks_when_it_counts_forgotten_replies() {
    let mut simulation = lab("sim --registry --seed 0 --runs 100");
    let outcome = Outcome::of(simulation.env("RIDGELINE_LAB", "count-forgotten-replies"));
    assert!(outcome.json["failed"].to_string().contains("has forked"), "{}", outcome.json);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_simulated_registry_catches_a_local_bulletin_that_understates_its_age() {
    for bug in ["never-ages", "age-from-reply"] {
        let mut simulation = lab("sim --registry --seed 1000000 --runs 12");
        let outcome = Outcome::of(simulation.env("RIDGELINE_LAB", bug));
        assert!(outcome.json["failed"].to_string().contains("broke P"), "{bug}: {}", outcome.json);
    }
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_simulated_origins_lose_a_name_when_they_free_shared_bytes() {
    let mut simulation = lab("sim --origins --seed 0 --runs 4");
    let outcome = Outcome::of(simulation.env("RIDGELINE_LAB", "free-shared-bytes"));
    assert!(outcome.json["failed"].to_string().contains("broke P2"), "{}", outcome.json);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn the_simulated_origins_lose_a_name_when_they_erase_too_much_or_too_soon() {
    for bug in ["erase-a-neighbour", "erase-without-abort"] {
        let mut simulation = lab("sim --origins --seed 0 --runs 12");
        let outcome = Outcome::of(simulation.env("RIDGELINE_LAB", bug));
        assert!(outcome.json["failed"].to_string().contains("broke P2"), "{bug}: {}", outcome.json);
    }
}

#[cfg(not(feature = "planted-bugs"))]
#[test]
fn a_default_build_ignores_planted_bugs() {
    let mut simulation = lab("sim --seed 0 --runs 30");
    Outcome::of(simulation.env("RIDGELINE_LAB", "skip-verification,lease-never-lapses")).succeeds();
    let refused = Outcome::of(&mut lab("check --seed 5 --plant skip-verification")).fails_with(1);
    assert!(refused.contains("replay-bulletins is not run"), "{refused}");

    let overlay = crate::common::Overlay::start_with(|plan| {
        let lies = "alter-payloads,invent-roots,stall,say-not-found,replay-bulletins";
        plan.tweaks.push(ridgeline_overlay::local::Tweak::env("", "RIDGELINE_LAB", lies));
    });
    overlay.publish("/studio/a", b"honest");
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"honest");
}

#[test]
fn a_process_says_when_a_switch_is_on() {
    let warns = |switches| {
        let outcome = Outcome::of(lab("sim --seed 0").env("RIDGELINE_LAB", switches));
        outcome.stderr.contains("RIDGELINE_LAB is set to")
    };
    assert_eq!([warns(""), warns("no-read-ahead")], [false, true]);
}
