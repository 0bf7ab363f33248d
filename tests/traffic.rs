//! The demo, the attacks and the main-job benchmark, on real processes.

mod common;

use std::process::Command;

use common::{BINARY, Outcome};

/// Runs a command that makes its own cluster, and checks that it leaves nothing behind.
fn on_its_own(arguments: &str) -> serde_json::Value {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace()).current_dir(&folder).env("TMPDIR", folder.path());
    let report = Outcome::of(&mut command).succeeds();
    assert_eq!(std::fs::read_dir(&folder).unwrap().count(), 0);
    report
}

#[track_caller]
fn assert_players_were_served(comparison: &serde_json::Value) {
    for trial in [&comparison["quiet"], &comparison["flooded"]] {
        assert!(trial["megabytes_per_second"].as_f64() > Some(0.0), "{comparison}");
        assert_eq!(trial["failed"], 0, "{comparison}");
    }
    assert!(comparison["flooded"]["attack_per_second"].as_f64() > Some(0.0), "{comparison}");
}

#[test]
fn the_demo_serves_players_under_a_flood_and_revokes_the_key() {
    let report = on_its_own("demo");
    assert_players_were_served(&report["comparison"]);
    assert!(report["refused_after_seconds"].is_f64());
}

#[cfg(feature = "lab")]
mod lab {
    use super::common::{Overlay, eventually};
    use super::*;

    #[test]
    fn the_benchmark_runs_on_each_kind_of_relay_and_cache() {
        let small = "--files 8 --file-size 1MiB,20KiB --players 4 --seconds 1";
        for options in ["--target core", "--cache cold", "--via plain-https"] {
            let attack = "--attack missing-names=20000";
            assert_players_were_served(&on_its_own(&format!(
                "lab bench {small} {attack} {options}"
            )));
        }
    }

    #[test]
    fn connection_floods_reach_each_port_and_stop_nobody() {
        let overlay = Overlay::start();
        overlay.publish("/studio/before", b"before");
        let attack = |kind: &str, target: &str| {
            let options = format!("lab attack {kind} --target {target} --rate 300 --seconds 1");
            let options = options.split(' ').chain(["--name", "/studio/before"]);
            overlay.ridgeline(&options.collect::<Vec<_>>())
        };
        for (kind, target, (counter, label, value)) in [
            ("connections", "core-0", ("control_port_drops", "reason", "not_member")),
            ("handshakes", "registry-0", ("publish_port_drops", "reason", "bad_handshake")),
            ("slow-readers", "edge-0", ("http_responses", "status", "200")),
            ("missing-urls", "edge-0", ("http_responses", "status", "404")),
        ] {
            assert!(attack(kind, target).succeeds()["sent"].as_u64() > Some(0));
            let counted = || overlay.metrics(target).unwrap().sum_where(counter, label, value);
            eventually(counter, || counted() > 0.0);
        }
        overlay.publish("/studio/after", b"after");
        assert_eq!(overlay.get("/studio/after", &["--edge", "edge-0"]).unwrap(), b"after");
        assert!(attack("fake-roots", "127.0.0.1:9").fails_with(1).contains("has no node"));
    }
}
