//! Tables of records that are made up, so that each figure is known.

use serde_json::{Value, json};

use super::*;
use crate::cast::{Cast, Kind};
use crate::record::{ByPath, Carrying, Record, Traffic, Usage};

/// Two regions, each with two edges of 8 Mbit/s and 50 players.
fn cast() -> Cast {
    let options = "--regions 2 --edges 2 --players-per-edge 25 --uplinks 8 --lines 8 --megabytes 1";
    Cast::new(Shape::parse(options))
}

/// Player `n` ends after `n + 1` seconds, in the last of which it gets all from its region's first
/// edge. The edges are on machine 0, and each later machine has five players.
fn records(cast: &Cast) -> Vec<Record> {
    let sound = Carrying { delivered: 1000, ..Carrying::default() };
    let carrying = ByPath { players: sound, backbone: Carrying { late: 100, lost: 30, ..sound } };
    let usage = vec![Usage { computing: 0.5, stolen: 0.1, disk: 0.0 }; 100];
    let mut records = vec![Record { carrying, usage, ..Record::default() }; 21];
    records[0].hosts = cast.all(Kind::Edge).iter().map(|edge| edge.index).collect();
    for player in cast.all(Kind::Player) {
        let edge = cast.all(Kind::Edge)[2 * player.region].index;
        let at = player.number as f64 + 0.5;
        let mut traffic = Traffic::default();
        traffic.received.add(at, 400_000);
        traffic.sources.insert(edge, 400_000);
        traffic.contacted.insert(edge);
        records[0].traffic.entry(edge).or_default().sent.add(at, 400_000);
        let played = Played {
            began: 0.0,
            ended: at + 0.5,
            ending: Ending::Right,
            processor_seconds: 0.1,
            queued_seconds: 0.0,
            launcher: 0,
            bytes: 1.05 * cast.game.need(player.holds) as f64,
            stalled_seconds: 0.0,
        };
        let record = &mut records[1 + player.number / 5];
        record.hosts.push(player.index);
        record.traffic.insert(player.index, traffic);
        record.players.insert(player.index, played);
    }
    records
}

fn table(change: impl FnOnce(&Cast, &mut BTreeMap<usize, Result<Record, String>>)) -> Value {
    let cast = cast();
    let mut records = records(&cast).into_iter().map(Ok).enumerate().collect();
    change(&cast, &mut records);
    let table = Table::of(&Findings { cast: &cast, peer: None, records, shipping: None });
    assert_eq!(table.to_string().contains("Not valid"), !table.valid);
    serde_json::to_value(table).unwrap()
}

fn machine(records: &mut BTreeMap<usize, Result<Record, String>>, place: usize) -> &mut Record {
    records.get_mut(&place).unwrap().as_mut().unwrap()
}

#[track_caller]
fn assert_near(figure: &Value, expected: f64) {
    assert!((figure.as_f64().unwrap() - expected).abs() < 0.01, "{figure} is not {expected}");
}

#[test]
fn a_calm_launch_has_the_figures_of_its_records() {
    let table = table(|_, _| {});
    assert_eq!((&table["valid"], &table["failed"]), (&json!(true), &json!(0)));
    let finished = json!({"half": 50.0, "p90": 90.0, "p99": 99.0, "last": 100.0});
    assert_eq!(table["finished_seconds"], finished);
    // 100 patches and ten first releases, over 4 MB/s.
    assert_near(&table["limit_seconds"], 120.0 / 4.0 * 1514.0 / 1448.0);
    assert_near(&table["abroad_percent"], 0.0);
    assert_near(&table["beyond_need_percent"], 5.0);
    assert_near(&table["time_spent_percent"]["uplinks_sending"], 10.0);
    assert_near(&table["finished_seconds_by_group"]["in_eu"]["last"], 50.0);
    assert_near(&table["one_player"]["edges_contacted_at_home"]["last"], 1.0);
    assert_near(&table["relays"]["sessions_on_the_busiest_edge"], 50.0);
    assert_near(&table["machines"]["players"]["computing_percent"], 50.0);
    assert_eq!(table["tail"]["last"][0]["id"], "player-99");
    assert_eq!(table["tail"]["causes"], json!({"more work": 1, "waiting for others": 4}));
}

#[test]
fn bytes_and_contacts_of_another_region_count_as_abroad() {
    let table = table(|cast, records| {
        let far = cast.all(Kind::Edge)[3].index;
        for traffic in machine(records, 1).traffic.values_mut() {
            traffic.sources = [(far, 400_000)].into();
            traffic.contacted.insert(far);
        }
    });
    assert_near(&table["abroad_percent"], 5.0);
    assert_near(&table["one_player"]["edges_contacted_abroad"]["last"], 1.0);
}

#[test]
fn a_player_who_fails_never_finishes_and_wrong_bytes_void_the_launch() {
    for (ending, is_valid) in [(Ending::Failed("timed out".into()), true), (Ending::Wrong, false)] {
        let table = table(|_, records| {
            machine(records, 1).players.first_entry().unwrap().get_mut().ending = ending;
        });
        assert_eq!((&table["valid"], &table["failed"]), (&json!(is_valid), &json!(1)));
        let finished = json!({"half": 51.0, "p90": 91.0, "p99": 100.0, "last": null});
        assert_eq!(table["finished_seconds"], finished);
    }
}

#[test]
fn one_slow_machine_is_reported_apart_and_many_void_the_launch() {
    let signs: [(fn(&mut Record), _); 6] = [
        (|it| it.carrying.players.latest_seconds = 20.0, "a link stood still for 20.0 s"),
        (|it| it.carrying.backbone.lost = 1000, "50.0% of packets between servers"),
        (|it| it.carrying.players.late = 100, "10.0% of players' packets came late"),
        (|it| it.carrying.players.lost = 1000, "50.0% of players' packets were lost"),
        (|it| it.usage[..30].iter_mut().for_each(|it| it.disk = 1.0), "30.0% of the time its disk"),
        (
            |it| it.players.values_mut().for_each(|it| it.queued_seconds = it.ended / 2.0),
            "50.0% of",
        ),
    ];
    for (slow_down, shown) in signs {
        let one = table(|_, records| slow_down(machine(records, 20)));
        assert_eq!((&one["valid"], &one["slowed_players"]), (&json!(true), &json!(5)));
        assert!(one["slow_machines"]["20"].as_str().unwrap().starts_with(shown), "{one}");
        assert_near(&one["finished_seconds_by_group"]["on_sound_machines"]["last"], 95.0);
        assert_eq!(one["tail"]["causes"], json!({"a slow machine": 5}));

        let many = table(|_, records| (18..=20).for_each(|it| slow_down(machine(records, it))));
        assert_eq!(many["valid"], false);
    }
    let edges = table(|_, records| machine(records, 0).carrying.players.late = 100);
    assert_eq!((&edges["valid"], &edges["slowed_players"]), (&json!(false), &json!(100)));
}

#[test]
fn the_players_of_a_lost_machine_count_as_failed() {
    let table = table(|_, records| drop(records.insert(3, Err("it is lost".into()))));
    assert_eq!(table["invalid_because"], json!(["machine 3 has no results: it is lost"]));
    assert_eq!(table["failures"], json!({"its machine was lost": 5}));
}
