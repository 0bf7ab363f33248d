//! Launches: every player starts the same patch within five seconds.

use super::world::simulate_crowd;
use super::{Arrivals, Crowd, Finish, Lines, Outcome, REPLAYS, Trouble, run};

/// The payload of 1 Mbit/s, in bytes a second.
const MBIT: f64 = 0.95 * 125e3;

/// A patch of 50 MB, and six players for each edge of 40 Mbit/s.
const CALM: Crowd = Crowd {
    regions: 3,
    edges: 20,
    sizes: &[1],
    edge_rate: 40.0 * MBIT,
    edges_say_busy: false,
    is_release: true,
    arrivals: Arrivals::Launch { players_per_edge: 6 },
    lines: Lines::OneOf(&[10.0 * MBIT, 10.0 * MBIT, 20.0 * MBIT, 20.0 * MBIT, 40.0 * MBIT]),
    files: 1,
    runs: 48,
    ..REPLAYS
};

/// No player can fill an edge.
const DENSE: Crowd = Crowd {
    edge_rate: 5.0 * CALM.edge_rate,
    arrivals: Arrivals::Launch { players_per_edge: 30 },
    ..CALM
};

/// The lines are the limit.
const SPARSE: Crowd = Crowd { arrivals: Arrivals::Launch { players_per_edge: 1 }, ..CALM };

const LOCAL: Crowd = Crowd { is_local: true, ..CALM };

/// Two thirds of the bytes must come from abroad.
const ALL_LOCAL: Crowd = Crowd { arrivals: Arrivals::Launch { players_per_edge: 18 }, ..LOCAL };

const UNEQUAL: Crowd = Crowd { sizes: &[1, 2, 4], edge_rate: CALM.edge_rate * 3.0 / 7.0, ..CALM };

fn launch(crowd: Crowd, ratio_max: f64) -> Outcome {
    let outcome = run(crowd);
    assert!(outcome.finish.last < ratio_max * outcome.finish.limit);
    outcome
}

#[test]
fn equal_crowds_stay_at_home_on_few_edges_and_finish_near_the_limit() {
    for crowd in [CALM, Crowd { edges: 10, ..DENSE }, SPARSE, UNEQUAL] {
        let Outcome { near, twice, contacted_max, edges_at_once, finish, .. } = launch(crowd, 1.15);
        assert!(near > 0.98 && twice < 0.02 && contacted_max <= 6);
        // The second edges of those who go first must bring the mean wait well below the limit.
        assert!(edges_at_once < 1.75 && finish.mean < 0.95 * finish.limit);
    }
}

#[test]
fn a_crowd_in_one_region_gets_help_from_abroad() {
    assert!(launch(LOCAL, 1.25).near < 0.8);
    assert!(launch(ALL_LOCAL, 1.25).near < 0.4);
}

#[test]
fn a_launch_outlasts_a_tenth_of_its_edges() {
    for trouble in [Trouble::Frozen, Trouble::Lying, Trouble::Filled] {
        launch(Crowd { trouble, ..CALM }, 1.4);
    }
}

#[test]
fn a_herd_spreads_over_the_region_whether_it_was_expected_or_not() {
    let herd = Crowd {
        regions: 1,
        edges: 110,
        edge_rate: 1000.0 * MBIT,
        arrivals: Arrivals::Launch { players_per_edge: 100 },
        runs: 4,
        ..CALM
    };
    assert!(run(herd).herd < 2.0);
    // The first few players of each edge are told that it is cold, however large the crowd is.
    let unexpected = run(Crowd { is_release: false, ..herd });
    assert!(unexpected.herd < 3.0);
}

/// Prints the table of journal/a-hand-of-edges.md. `SEED` gives another draw, and `SHAPE` picks rows by name.
#[test]
#[ignore = "a measurement of ten minutes and 20 GB"]
fn launches_at_full_size() {
    let full = |crowd| Crowd { regions: 5, edges: 110, ..crowd };
    let shapes = [
        ("calm", full(CALM)),
        ("30 players an edge", Crowd { regions: 5, ..DENSE }),
        ("one player an edge", full(SPARSE)),
        ("one region alone", full(LOCAL)),
        ("unequal edges", full(UNEQUAL)),
        ("unequal edges of unknown sizes", Crowd { sizes_are_known: false, ..full(UNEQUAL) }),
        ("edges that never say full", Crowd { edges_say_full: false, ..full(CALM) }),
        ("a tenth freeze", Crowd { trouble: Trouble::Frozen, ..full(CALM) }),
        ("a tenth are flooded", Crowd { trouble: Trouble::Filled, ..full(CALM) }),
        ("one region with all players", Crowd { edges: 110, ..ALL_LOCAL }),
        (
            "lines of 10 to 50 Mbit/s",
            Crowd { lines: Lines::Between(1_187_500, 5_937_500), ..full(CALM) },
        ),
        ("5,500 edges", Crowd { edges: 1100, ..full(CALM) }),
    ];
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let wanted = std::env::var("SHAPE").unwrap_or_default();
    std::thread::scope(|scope| {
        for (name, crowd) in shapes {
            if wanted.split('|').any(|word| name.contains(word)) {
                scope.spawn(move || print_row(name, &simulate_crowd(crowd, seed)));
            }
        }
    });
}

fn print_row(name: &str, outcome: &Outcome) {
    let Outcome { contacted_max, edges_at_once, herd, .. } = outcome;
    let Finish { limit, half, p90, last, mean } = outcome.finish;
    println!(
        "| {name} | {limit:.0} | {mean:.1} | {half:.1} | {p90:.1} | {last:.1} | {:.2} | {:.1}% | {:.1}% \
         | {contacted_max} | {edges_at_once:.1} | {herd:.1} | {:.0} |",
        last / limit,
        100.0 * (1.0 - outcome.near),
        100.0 * outcome.twice,
        outcome.links,
    );
}
