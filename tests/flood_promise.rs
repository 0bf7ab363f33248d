//! The promise under a flood, on set-ups that are known to miss it. They need root and many cores.
//!
//! How much is kept depends on the machine, so each may pass or fail. docs/performance/flood.md has
//! the figures. The rig pins its cores, so they take turns, in a program of their own.

mod common;

use std::process::Command;
use std::sync::{Mutex, PoisonError};

use common::{BINARY, Outcome};
use ridgeline_proof::Role;
use ridgeline_proof::testing::may_fail;
use ridgeline_traffic::attack::{FULL_FLOOD, Flood, Sources};
use ridgeline_traffic::cores::Needs;
use ridgeline_traffic::library::Library;
use ridgeline_traffic::rig::Options;
use ridgeline_traffic::stage::{Stage, Venue};
use serde_json::Value;

const WARM: &str = "--turnover --players 256 --files 16";
const COLD: &str = "--cache cold --files 64 --players 16";

static RIG: Mutex<()> = Mutex::new(());

fn bench(workers: usize, receive_cores: usize, options: &str) -> Value {
    let _turn = RIG.lock().unwrap_or_else(PoisonError::into_inner);
    let line = format!(
        "lab bench --rig nic --attack-cores 16 --seconds 5 --workers {workers} \
         --receive-cores {receive_cores} {options}"
    );
    Outcome::of(Command::new(BINARY).args(line.split_whitespace())).succeeds()
}

fn assert_the_promise(report: &Value) {
    let kept = report["percent_kept"].as_f64().unwrap();
    let failed = report["flooded"]["failed"].as_u64().unwrap();
    assert!(kept >= 70.0, "known issue: the flood leaves {kept:.0}%");
    assert_eq!(failed, 0, "known issue: the flood fails downloads");
}

fn may_miss_the_promise(report: &Value) {
    may_fail("known issue: the flood", || assert_the_promise(report));
}

/// It has held in every run on an idle machine.
#[test]
fn the_default_edge_on_four_cores_keeps_70_percent() {
    may_miss_the_promise(&bench(2, 2, &format!("{WARM} --as-installed")));
}

#[test]
fn the_default_edge_on_four_cores_keeps_70_percent_by_plain_http() {
    may_miss_the_promise(&bench(2, 2, &format!("{WARM} --as-installed --via plain-http")));
}

#[test]
fn no_download_of_a_crowd_fails() {
    may_miss_the_promise(&bench(
        2,
        2,
        "--players 10000 --file-size 1MiB --files 512 --via plain-http",
    ));
}

/// Each row runs only if those before it have held.
#[test]
fn three_workers_on_four_cores_keep_70_percent() {
    let real = "--real-players --players 100 --files 128 --skew 0 --cache cold";
    may_fail("known issue: the flood", || {
        for players in [WARM, COLD, real] {
            assert_the_promise(&bench(3, 1, players));
        }
    });
}

#[test]
fn one_worker_keeps_70_percent_when_bots_arrive_from_16384_networks() {
    may_miss_the_promise(&bench(1, 1, &format!("{WARM} --attack scattered=20000")));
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
    may_miss_the_promise(&bench(2, 2, &format!("{WARM}{attacks} --as-installed")));
    may_miss_the_promise(&bench(1, 1, &format!("{WARM}{attacks}")));
}

#[test]
fn a_cold_edge_keeps_70_percent() {
    let report = bench(2, 2, COLD);
    let rate = report["flooded"]["attack_per_second"].as_f64().unwrap();
    may_fail("known issue: too weak a flood", || {
        assert!(
            rate >= 2e6,
            "known issue: too weak a flood on this machine, at {rate:.0} a second"
        );
    });
    may_miss_the_promise(&report);
}

#[test]
fn a_cold_edge_keeps_70_percent_by_plain_http() {
    may_miss_the_promise(&bench(2, 2, &format!("{COLD} --as-installed --via plain-http")));
}

/// Making the forgers' links is what takes time, and a trial is timed from the flood's start.
#[test]
fn a_flood_has_its_links_before_it_starts() {
    let _turn = RIG.lock().unwrap_or_else(PoisonError::into_inner);
    let venue = Venue::open(&Options::nic(), Needs { server: 1, attackers: 2, cached: true });
    let stage =
        Stage::start_shaped(venue.unwrap(), Role::Edge, &[], |it| it.binary = BINARY.into());
    let stage = stage.unwrap();
    let plan = stage.attack(&FULL_FLOOD, &Library::new("none", 1, &[1], 1.0));
    let _aimed = Flood::aim(&plan, Sources::Botnet).unwrap();
    let links = std::fs::read_to_string("/proc/thread-self/net/dev").unwrap();
    assert_eq!(links.matches("flood").count(), 2 * plan.threads, "{links}");
}
