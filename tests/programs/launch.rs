//! `lab launch`, at its smallest. A loaded machine may make a launch slow, so none is held to a time.

use std::process::Command;
use std::thread;

use serde_json::{Value, json};

use crate::common::{BINARY, Outcome};

/// Two regions, each with two edges of 4 Mbit/s and four players.
const SMALL: &str = "lab launch --regions 2 --edges 2 --players-per-edge 2 --megabytes 10 \
                     --shrink 10 --start-within 1 --give-up 600";

fn launch(more: &str) -> Outcome {
    Outcome::of(Command::new(BINARY).args(SMALL.split_whitespace()).args(more.split_whitespace()))
}

/// Every install is right, and no link has carried more than its rate.
fn assert_served(table: &Value) {
    assert_eq!((&table["players"], &table["failed"]), (&json!(8), &json!(0)), "{table}");
    let figure = |pointer| table.pointer(pointer).and_then(Value::as_f64).expect(pointer);
    assert!(figure("/one_player/over_the_least_of_its_line/half") > 0.95, "{table}");
    assert!(figure("/finished_seconds/last") > 0.95 * figure("/limit_seconds"), "{table}");
    assert!(figure("/beyond_need_on_lines_percent") > -5.0, "{table}");
    assert!(figure("/relays/copies_fetched_by_edges") > 0.95, "{table}");
}

#[test]
fn launchers_take_a_patch_from_nodes_on_other_machines() {
    // Addresses of this test's own, so that no other can take the port.
    let network = format!("127.{}.{}", fastrand::u8(100..), fastrand::u8(..));
    let machines = format!("--machines {network}.1,{network}.2,{network}.3 --join-within 600");
    let place = |place: usize| launch(&format!("{machines} --place {place}"));
    let (first, others) = thread::scope(|scope| {
        let others = [1, 2].map(|other| scope.spawn(move || place(other)));
        (place(0), others.map(|other| other.join().unwrap()))
    });
    let table = first.succeeds();
    assert_served(&table);
    assert!(table["machines"]["players"]["count"].as_u64() > Some(0), "{table}");
    for other in others {
        assert_eq!(other.succeeds(), json!({"leads": false}));
    }
}

#[test]
fn nginx_serves_the_same_players_and_cannot_beat_their_uplinks() {
    let table = launch("--peer nginx --lines 1000").succeeds();
    assert_served(&table);
    assert!(table["limit"]["by_uplinks"].as_f64() > table["limit"]["by_lines"].as_f64());
    assert_eq!(table["abroad_percent"], 0.0);
}

#[test]
fn a_launcher_that_claims_success_and_installs_nothing_voids_the_launch() {
    let table = launch("--launcher /bin/true").succeeds();
    assert_eq!((&table["valid"], &table["failures"]), (&json!(false), &json!({"wrong bytes": 8})));
}

#[test]
fn launchers_reach_a_mirror_at_one_address_and_it_fetches_from_edges() {
    // On these lines a download outlasts the rests of a mirror that was late while it was cold.
    let table = launch("--mirror 100 --lines 5").succeeds();
    assert_eq!((&table["players"], &table["failed"]), (&json!(8), &json!(0)), "{table}");
    for figure in ["carried_percent", "copies_fetched"] {
        assert!(table["mirror"][figure].as_f64() > Some(0.0), "{table}");
    }
}
