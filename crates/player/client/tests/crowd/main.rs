//! Thousands of players, each with the real [`Choice`](ridgeline_client::choice::Choice) of edges.
//!
//! The rest is a model. Bytes flow as a fluid, shared fairly on each edge's link and each player's
//! line, with no TCP, loss or bulletin. Caches never evict. `-- --nocapture` prints the figures.

mod player;
mod world;

use std::time::Duration;

use self::world::simulate_crowd;

/// What is wrong with some edges, from the middle of the run on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trouble {
    /// Nothing.
    None,
    /// Every edge of the first region drops all packets.
    DarkRegion,
    /// A tenth of the edges complete handshakes and send nothing.
    Frozen,
    /// A tenth send false bytes.
    Lying,
    /// A tenth have a fiftieth of their link left, and do not say so.
    Filled,
}

/// The players and edges of one run. Regions are 70 ms apart in a row, and players 20 ms from theirs.
#[derive(Clone, Copy, Debug)]
struct Crowd {
    /// How many regions there are.
    regions: usize,
    /// Each one's edges, which have the sizes 1, 2 and 4 in turn.
    edges: usize,
    /// Whether players are told those sizes.
    sizes_are_known: bool,
    /// Whether an edge that is far past its capacity says "busy".
    edges_say_busy: bool,
    /// What players want, as a share of all edges' links.
    load: f64,
    /// The files, of which the nth is fetched 1/n times as often as the first.
    files: u32,
    /// The length of each, in runs of 1 MiB.
    runs: u32,
    /// For how long players arrive.
    seconds: u32,
    /// Whether all players live in the first region, and `load` is of its links alone.
    is_local: bool,
    /// See [`Trouble`].
    trouble: Trouble,
}

/// What a run came to. Rates and times are those of its second half.
#[derive(Clone, Debug, Default)]
struct Outcome {
    /// The players that arrived, and the most that were downloading at once.
    players: usize,
    /// See `players`.
    players_at_once: usize,
    /// What players received and kept, as a share of all edges' links.
    goodput: f64,
    /// The same in its worst second and its best. A crowd that swings has them far apart.
    goodput_range: (f64, f64),
    /// How much an edge's use of its link changes from one second to the next, on average.
    swing: f64,
    /// What edges fetched, as a share of what they delivered.
    fetched: f64,
    /// The share that came from the player's own region.
    near: f64,
    /// The share that came twice.
    twice: f64,
    /// The links that a download opened, on average.
    links: f64,
    /// The 99th percentile of the time that a download took beyond what its line needs.
    delay_p99: Duration,
    /// The longest that any player got nothing.
    stall_max: Duration,
}

const REPLAYS: Crowd = Crowd {
    regions: 1,
    edges: 40,
    sizes_are_known: true,
    edges_say_busy: true,
    load: 0.7,
    files: 2000,
    runs: 16,
    seconds: 30,
    is_local: false,
    trouble: Trouble::None,
};

/// Everyone starts the same build at its first byte.
const LAUNCH: Crowd = Crowd { files: 1, runs: 64, seconds: 40, ..REPLAYS };

fn run(crowd: Crowd) -> Outcome {
    let outcome = simulate_crowd(crowd, 1);
    println!("{crowd:?}\n  {outcome:.3?}");
    assert!(outcome.twice < 0.03);
    outcome
}

#[test]
fn a_region_is_one_cache() {
    let quiet = Crowd { regions: 5, edges: 110, load: 0.03, files: 256, runs: 4, ..REPLAYS };
    let outcome = run(quiet);
    assert!(outcome.fetched < 0.25 && outcome.near > 0.99);
}

#[test]
fn a_crowd_past_capacity_fills_the_links_and_does_not_swing() {
    let untold = Crowd { sizes_are_known: false, edges_say_busy: false, ..LAUNCH };
    for crowd in [REPLAYS, LAUNCH, untold] {
        let outcome = run(Crowd { load: 1.2, ..crowd });
        let (worst, best) = outcome.goodput_range;
        assert!(outcome.goodput > 0.9 && best - worst < 0.1 && outcome.swing < 0.05);
    }
}

#[test]
fn a_region_spills_into_the_next_only_when_it_is_full() {
    for crowd in [REPLAYS, LAUNCH] {
        let at = |load| run(Crowd { regions: 2, is_local: true, load, ..crowd });
        let (calm, full) = (at(0.7), at(1.3));
        assert!(calm.near > 0.95 && full.goodput > 1.05, "{calm:?} {full:?}");
    }
}

#[test]
fn a_dark_region_costs_its_players_a_moment() {
    let crowd =
        Crowd { regions: 3, edges: 110, load: 0.05, trouble: Trouble::DarkRegion, ..REPLAYS };
    assert!(run(crowd).stall_max < Duration::from_secs(2));
}

#[test]
fn a_tenth_of_the_edges_may_fail_in_any_way() {
    let calm = run(REPLAYS);
    for trouble in [Trouble::Frozen, Trouble::Lying, Trouble::Filled] {
        let outcome = run(Crowd { trouble, ..REPLAYS });
        assert!(
            outcome.goodput > 0.95 * calm.goodput && outcome.stall_max < Duration::from_secs(2)
        );
        assert!(outcome.delay_p99 < 2 * calm.delay_p99);
    }
}
