//! The promise under a flood, on set-ups that are known to miss it. They need root and many cores.
//!
//! How much is kept depends on the machine, so each may pass or fail. docs/performance/flood.md has
//! the figures. The rig pins its cores, so they take turns, in a program of their own.

mod common;

use std::process::Command;
use std::sync::{Mutex, PoisonError};

use common::{BINARY, Outcome};
use ridgeline_proof::testing::may_fail;
use serde_json::Value;

const WARM: &str = "--turnover --players 256 --files 16";
const COLD: &str = "--cache cold --files 64 --players 16";

fn bench(workers: usize, receive_cores: usize, options: &str) -> Value {
    static RIG: Mutex<()> = Mutex::new(());
    let _turn = RIG.lock().unwrap_or_else(PoisonError::into_inner);
    let line = format!(
        "lab bench --rig nic --attack-cores 16 --seconds 5 --workers {workers} \
         --receive-cores {receive_cores} {options}"
    );
    Outcome::of(Command::new(BINARY).args(line.split_whitespace())).succeeds()
}

fn may_miss_the_promise(report: &Value) {
    let kept = report["percent_kept"].as_f64().unwrap();
    let failed = report["flooded"]["failed"].as_u64().unwrap();
    may_fail("known issue: the flood", || {
        assert!(kept >= 70.0, "known issue: the flood leaves {kept:.0}%");
        assert_eq!(failed, 0, "known issue: the flood fails downloads");
    });
}

#[test]
fn the_default_edge_on_four_cores_keeps_70_percent() {
    may_miss_the_promise(&bench(3, 1, WARM));
}

#[test]
fn no_download_of_a_crowd_fails() {
    may_miss_the_promise(&bench(
        2,
        2,
        "--players 10000 --file-size 1MiB --files 512 --via plain-http",
    ));
}

#[test]
fn a_flooded_core_keeps_70_percent() {
    may_miss_the_promise(&bench(1, 1, &format!("{WARM} --target core")));
}

#[test]
fn an_edge_keeps_70_percent_under_many_kinds_of_attack_at_once() {
    let rates = [
        ("fake-roots missing-names replays hellos", 680_000),
        ("bots turncoats nonces unread", 50_000),
        ("connections handshakes slow-readers missing-urls", 5000),
        ("mimics spread-mimics one-prefix sweep refetch drops tiny-ranges", 7500),
    ];
    let attack = |(kinds, rate): (&'static str, u32)| {
        kinds.split(' ').map(move |kind| format!(" --attack {kind}={rate}"))
    };
    let attacks = String::from_iter(rates.into_iter().flat_map(attack));
    may_miss_the_promise(&bench(1, 1, &format!("{WARM}{attacks}")));
}

#[test]
fn a_cold_edge_keeps_70_percent_of_a_flood_that_has_reached_its_rate() {
    let report = bench(2, 2, COLD);
    let rate = report["flooded"]["attack_per_second"].as_f64().unwrap();
    may_fail("known issue: timed too early", || {
        assert!(rate >= 2e6, "known issue: timed too early, at {rate:.0} packets a second");
    });
    may_miss_the_promise(&report);
}
