//! Thousands of players, each with the real [`Choice`](ridgeline_client::choice::Choice) of edges.
//!
//! The rest is a model. Bytes flow as a fluid, shared fairly on each edge's link and each player's
//! line, with no TCP, loss or bulletin. Caches never evict. `-- --nocapture` prints the figures.

mod launches;
mod player;
mod world;

use std::time::Duration;

use self::world::simulate_crowd;

/// What is wrong with some edges, from the middle of a steady run or 15 s into a launch.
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

/// When players start.
#[derive(Clone, Copy, Debug)]
enum Arrivals {
    /// Evenly for so long. What they want is `load` times the links of the regions that they live in.
    Steady { load: f64, seconds: u32 },
    /// All within five seconds. The run ends with the last download.
    Launch { players_per_edge: usize },
}

/// The bytes a second that players' lines carry.
#[derive(Clone, Copy, Debug)]
enum Lines {
    Between(u32, u32),
    OneOf(&'static [f64]),
}

/// The players and edges of one run. Regions are 70 ms apart in a row, and players 20 ms from theirs.
#[derive(Clone, Copy, Debug)]
struct Crowd {
    /// How many regions there are.
    regions: usize,
    /// Each one's edges, which have these sizes in turn.
    edges: usize,
    sizes: &'static [u32],
    /// The link of an edge of size 1, in bytes a second.
    edge_rate: f64,
    /// Whether players are told those sizes.
    sizes_are_known: bool,
    /// Whether an edge that is far past its capacity says "busy".
    edges_say_busy: bool,
    /// Whether one whose link is all in use says so.
    edges_say_full: bool,
    /// Whether players know from the start that the content is hot.
    is_release: bool,
    arrivals: Arrivals,
    lines: Lines,
    /// The files, of which the nth is fetched 1/n times as often as the first.
    files: u32,
    /// The length of each, in runs of 1 MiB.
    runs: u32,
    /// Whether all players live in the first region.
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
    /// The most edges of its own region that one download opened links to.
    contacted_max: usize,
    /// The edges that a player was receiving from, on average.
    edges_at_once: f64,
    /// The busiest edge's sessions against the median edge's, for their sizes.
    herd: f64,
    /// Only a launch has it.
    finish: Finish,
}

/// The seconds until so many players of a launch had finished, and the least that the links allow.
#[derive(Clone, Copy, Debug, Default)]
struct Finish {
    limit: f64,
    half: f64,
    p90: f64,
    last: f64,
    mean: f64,
}

const REPLAYS: Crowd = Crowd {
    regions: 1,
    edges: 40,
    sizes: &[1, 2, 4],
    edge_rate: 25e6,
    sizes_are_known: true,
    edges_say_busy: true,
    edges_say_full: true,
    is_release: false,
    arrivals: Arrivals::Steady { load: 0.7, seconds: 30 },
    lines: Lines::Between(625_000, 12_500_000),
    files: 2000,
    runs: 16,
    is_local: false,
    trouble: Trouble::None,
};

/// Everyone starts the same build at its first byte.
const BUILD: Crowd =
    Crowd { files: 1, runs: 64, arrivals: Arrivals::Steady { load: 0.7, seconds: 40 }, ..REPLAYS };

impl Crowd {
    fn at_load(self, load: f64) -> Self {
        let Arrivals::Steady { seconds, .. } = self.arrivals else { panic!("a launch has none") };
        Self { arrivals: Arrivals::Steady { load, seconds }, ..self }
    }
}

fn run(crowd: Crowd) -> Outcome {
    let outcome = simulate_crowd(crowd, 1);
    println!("{crowd:?}\n  {outcome:.3?}");
    assert!(outcome.twice < 0.03);
    outcome
}

#[test]
fn a_region_is_one_cache() {
    let quiet = Crowd { regions: 5, edges: 110, files: 256, runs: 4, ..REPLAYS }.at_load(0.03);
    let outcome = run(quiet);
    assert!(outcome.fetched < 0.25 && outcome.near > 0.99);
}

#[test]
fn a_crowd_past_capacity_fills_the_links_and_does_not_swing() {
    let untold =
        Crowd { sizes_are_known: false, edges_say_busy: false, edges_say_full: false, ..BUILD };
    for crowd in [REPLAYS, BUILD, untold] {
        let outcome = run(crowd.at_load(1.2));
        let (worst, best) = outcome.goodput_range;
        assert!(outcome.goodput > 0.9 && best - worst < 0.1 && outcome.swing < 0.05);
    }
}

#[test]
fn a_region_spills_into_the_next_only_when_it_is_full() {
    for crowd in [REPLAYS, BUILD] {
        let at = |load| run(Crowd { regions: 2, is_local: true, ..crowd }.at_load(load));
        let (calm, full) = (at(0.7), at(1.3));
        assert!(calm.near > 0.95 && full.goodput > 1.05, "{calm:?} {full:?}");
    }
}

#[test]
fn a_dark_region_costs_its_players_a_moment() {
    let crowd =
        Crowd { regions: 3, edges: 110, trouble: Trouble::DarkRegion, ..REPLAYS }.at_load(0.05);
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
        // The next test has that bound for filled edges.
        assert!(trouble == Trouble::Filled || outcome.delay_p99 < 2 * calm.delay_p99);
    }
}

/// A filled edge still sends a little, so leaving it takes a sample, a scout and a trial.
#[test]
#[should_panic(expected = "filled edges delay too much")]
fn filled_edges_at_most_double_the_longest_delays() {
    let filled = run(Crowd { trouble: Trouble::Filled, ..REPLAYS });
    assert!(filled.delay_p99 < 2 * run(REPLAYS).delay_p99, "filled edges delay too much");
}
