//! The rows. A workload here is never changed to meet a floor: add a row beside it.
//!
//! A floor on the share kept always has a floor on Gbit/s with it, so that a slow peace cannot pass.
//! Where the goal names no rate, that floor is the share of what 0.3.1 gave in peace on a Zen 3.

use super::figures::*;
use super::row::Bound::{self, AtLeast, AtMost, Free};
use super::row::Row;

/// Real players who arrive one by one, each at a random offset of one patch. The edge has the memory
/// cache that is the default on 8 GiB, since that of a local cluster would not hold the patch.
const PATCH: &str = "--real-players --late 100 --files 1 --file-size 2GB --random-offsets \
    --set relay.memory_mib=4096";

/// Six cores can send about the whole flood, if each frame is sent eight times.
const FORGERS: &str = "--attack-cores 6 --copies 8";

/// On a Zen 3 those reach nine tenths of it. Few players can spare a seventh core, and many cannot.
const MORE_FORGERS: &str = "--attack-cores 7 --copies 8";
const FEW_PLAYERS: u32 = 800;

/// The target's large crowds by datagrams are lean, and so can spare two. Half of one is all whole clients.
const LEAN_CROWD: &str = "--lean --attack-cores 8 --copies 8";

/// The forged datagrams that cost an edge the most.
const UDP_FLOOD: [&str; 2] = ["false-tokens", "udp-hellos"];

const FOUR_CORES: &str = "--as-installed --workers 2 --receive-cores 2";
const SIX_CORES: &str = "--as-installed --workers 3 --receive-cores 3";
const TWO_CORES: &str = "--as-installed --workers 1 --receive-cores 1";
const WARM: &str = "--turnover --players 256 --files 16";
const COLD: &str = "--cache cold --files 128 --players 16";
const HTTP: &str = "--via plain-http";

/// Every row, in the order in which they run.
pub(super) fn rows() -> Vec<Row> {
    let whole = Scale { group: "target", divisor: 1, cores: FOUR_CORES };
    let half = Scale { group: "half", divisor: 2, cores: TWO_CORES };
    let groups = [whole.rows(), large(), half.rows(), cost(), flood(), tokens(), region()];
    groups.into_iter().flatten().collect()
}

fn row(name: &str, commands: &[&str], figures: &[(Figure, Bound)]) -> Row {
    let commands = commands.iter().map(|&command| command.to_owned()).collect();
    Row { name: name.into(), commands, figures: figures.to_vec() }
}

/// A row of `lab bench` in peace and under attack, in which no download may fail.
fn attacked(name: &str, options: &str, figures: &[(Figure, Bound)]) -> Row {
    let mut figures = figures.to_vec();
    for always in [PEACE_GBIT, FLOOD_GBIT, KEPT] {
        if figures.iter().all(|(figure, _)| figure.name != always.name) {
            figures.push((always, Free));
        }
    }
    figures.extend([(PEACE_FAILED, AtMost(0.0)), (FLOOD_FAILED, AtMost(0.0))]);
    row(name, &[&format!("bench {options}")], &figures)
}

/// The target, or an exact part of it: of the cores, the players, the flood and the rates.
struct Scale {
    group: &'static str,
    divisor: u32,
    cores: &'static str,
}

impl Scale {
    fn rows(&self) -> Vec<Row> {
        let gbit = |whole: f64| AtLeast(whole / f64::from(self.divisor));
        let slow = [
            (PEACE_LINES, AtLeast(95.0)),
            (PEACE_FIRST_BYTE, AtMost(1.0)),
            (FLOOD_LINES, AtLeast(90.0)),
            (KEPT, AtLeast(70.0)),
            (FIRST_BYTE_GROWTH, AtMost(2.0)),
        ];
        let partly_cold = [&slow[2..], &[(FETCHED, Free)]].concat();
        let fast = [(FLOOD_GBIT, gbit(20.0)), (KEPT, AtLeast(90.0))];
        let megabits = 25_000 / self.divisor;
        let uplink = format!("--uplink {megabits} --set serve.uplink_mbit={megabits}");
        let on_uplink = format!("--line-rate 5-100 {uplink}");
        let tenth_cold = "--line-rate 1-5 --cold-tenth";
        let full_uplink = [(PEACE_GBIT, gbit(22.5)), (FLOOD_GBIT, gbit(22.5))];
        let slow_http = [(PEACE_GBIT, gbit(20.0)), (FLOOD_GBIT, gbit(17.5))];
        let fast_http = [(FLOOD_GBIT, gbit(19.0)), (KEPT, AtLeast(90.0))];
        vec![
            self.row(10_000, "", "--line-rate 1-5", &slow),
            self.under(UDP_FLOOD, 10_000, "-udp-flood", "--line-rate 1-5", &slow),
            self.row(10_000, "-tenth-cold", tenth_cold, &partly_cold),
            self.under(UDP_FLOOD, 10_000, "-tenth-cold-udp-flood", tenth_cold, &partly_cold),
            self.row(800, "", "--line-rate 5-100", &fast),
            self.under(UDP_FLOOD, 800, "-udp-flood", "--line-rate 5-100", &fast),
            self.row(2500, "-uplink", &on_uplink, &full_uplink),
            self.under(UDP_FLOOD, 2500, "-uplink-udp-flood", &on_uplink, &full_uplink),
            self.row(10_000, "-http", &format!("--line-rate 1-5 {HTTP}"), &slow_http),
            self.row(800, "-http", &format!("--line-rate 5-100 {HTTP}"), &fast_http),
        ]
    }

    fn row(&self, players: u32, suffix: &str, options: &str, figures: &[(Figure, Bound)]) -> Row {
        self.under(["fake-roots", "missing-names"], players, suffix, options, figures)
    }

    /// A row whose flood is two parts of the `first` kind and one of the `second`.
    fn under(
        &self,
        [first, second]: [&str; 2],
        players: u32,
        suffix: &str,
        options: &str,
        figures: &[(Figure, Bound)],
    ) -> Row {
        let Self { group, divisor, cores } = self;
        let forgers = match players {
            ..=FEW_PLAYERS => MORE_FORGERS,
            _ if options.contains(HTTP) || *divisor > 1 => FORGERS,
            _ => LEAN_CROWD,
        };
        let players = players / divisor;
        let flood = format!(
            "{forgers} --attack {first}={} --attack {second}={}",
            2_000_000 / divisor,
            1_000_000 / divisor
        );
        let options = format!(
            "--rig nic {cores} --wire-cores 2 {PATCH} --players {players} {options} {flood}"
        );
        attacked(&format!("{group}/{players}{suffix}"), &options, figures)
    }
}

/// Edges with six cores, and crowds that only lean players make possible, under the whole flood.
fn large() -> Vec<Row> {
    let rig = "--rig nic --lean --wire-cores 5 --attack-cores 9 --copies 8";
    let slow_and_fast = |players: u32, fast: u32| {
        format!("--players {players} --line-rate 1-5 --other-lines {fast}/{players}:5-100")
    };
    // One origin, since all the other nodes keep their files in this machine's memory.
    let library = "--real-players --late 100 --files 200 --file-size 100MB --random-offsets \
        --cold-tenth --seconds 10 --origins 1 --disk /var/tmp --set relay.memory_mib=2048 \
        --set relay.disk_mib=32768";
    vec![
        attacked(
            "target/mixed",
            &format!("{rig} {SIX_CORES} {PATCH} {}", slow_and_fast(9100, 1100)),
            &[
                (FLOOD_GBIT, AtLeast(50.0)),
                (FLOOD_LINES, AtLeast(95.0)),
                (FLOOD_FIRST_BYTE, AtMost(1.0)),
                (PEACE_LINES, AtLeast(95.0)),
                (PEACE_FIRST_BYTE, AtMost(1.0)),
            ],
        ),
        attacked(
            "target/10000-http-six-cores",
            &format!(
                "--rig nic {SIX_CORES} --wire-cores 2 {MORE_FORGERS} {PATCH} {HTTP} --players 10000 --line-rate 1-5"
            ),
            &[(KEPT, AtLeast(70.0)), (PEACE_GBIT, AtLeast(20.0))],
        ),
        attacked(
            "target/2000",
            &format!("{rig} {FOUR_CORES} {PATCH} --players 2000 --line-rate 5-100"),
            &[(KEPT, AtLeast(80.0)), (FLOOD_GBIT, AtLeast(48.0))],
        ),
        attacked(
            "target/library",
            &format!("{rig} {SIX_CORES} {library} {}", slow_and_fast(2250, 250)),
            &[
                (PEACE_LINES, AtLeast(95.0)),
                (KEPT, AtLeast(90.0)),
                (FLOOD_GBIT, AtLeast(10.6)),
                (PEACE_COST, Free),
                (READ, Free),
                (FETCHED, Free),
            ],
        ),
    ]
}

/// What a byte costs, in peace.
fn cost() -> Vec<Row> {
    let beside_nginx = |name: &str, options: &str, times: f64| {
        let common = format!(
            "bench --rig nic --as-installed --interrupt-interval 500 --no-flood {PATCH} {options}"
        );
        let figures = [
            (TIMES_NGINX, AtLeast(times)),
            (PEACE_COST, Free),
            (PEACE_LINES, AtLeast(95.0)),
            (PEACE_FAILED, AtMost(0.0)),
        ];
        row(name, &[&common, &format!("{common} {HTTP} --nginx")], &figures)
    };
    let from_disk = |name: &str, options: &str, times: f64| {
        let command = format!(
            "peers --rig nic --as-installed --interrupt-interval 500 --work real-players-disk \
            --servers ridgeline,nginx --repeats 1 --seconds 5 {options}"
        );
        let figures = [
            (PEERS_TIMES_NGINX, AtLeast(times)),
            (PEERS_COST, Free),
            (PEERS_READ, AtMost(100.0)),
            (PEERS_LINES, AtLeast(95.0)),
            (PEERS_FAILED, AtMost(0.0)),
        ];
        row(name, &[&command], &figures)
    };
    let fast = "--players 240 --line-rate 5-100";
    let slow = "--players 2500 --line-rate 1-5";
    let edges = "peers --rig nic --work real-players --servers ridgeline --repeats 1 --seconds 5";
    let small = "link --round-trip 80 --seconds 10 --small-files 4096";
    let large = "peers --rig nic --work beyond-memory --servers ridgeline,nginx --repeats 1";
    vec![
        beside_nginx("cost/240", fast, 3.5),
        beside_nginx("cost/2500", slow, 3.0),
        beside_nginx("cost/240-no-offload", &format!("{fast} --no-udp-offload"), 1.5),
        beside_nginx("cost/2500-no-offload", &format!("{slow} --no-udp-offload"), 1.5),
        from_disk("cost/140-disk", "--players 140 --line-rate 5-100", 2.5),
        from_disk("cost/900-disk", "--players 900 --line-rate 1-5", 2.0),
        row(
            "cost/three-edges",
            &[&format!("{edges} --edges 3"), edges],
            &[
                (COST_TIMES_ONE_EDGE, AtMost(1.2)),
                (PEERS_LINES, AtLeast(95.0)),
                (PEERS_FAILED, AtMost(0.0)),
            ],
        ),
        row(
            "cost/small-files-with-loss",
            &[&format!("{small} --loss 2"), small],
            &[(SMALL_FILES_KEPT, AtLeast(85.0)), (SMALL_FILES, AtLeast(670.0))],
        ),
        row(
            "cost/cold",
            &[&format!("bench --rig nic {FOUR_CORES} {COLD} --no-flood")],
            &[(WORKER_COST, AtMost(1.0)), (PEACE_GBIT, Free), (PEACE_FAILED, AtMost(0.0))],
        ),
        row(
            "cost/beyond-memory",
            &[large],
            &[(GOODPUT_TIMES_NGINX, AtLeast(0.85)), (PEERS_FAILED, AtMost(0.0))],
        ),
    ]
}

/// Players at no distance, under attack.
fn flood() -> Vec<Row> {
    let keeps = |name: &str, options: String, percent: f64, gbit: f64| {
        let figures = [(KEPT, AtLeast(percent)), (FLOOD_GBIT, AtLeast(gbit))];
        attacked(&format!("flood/{name}"), &options, &figures)
    };
    let edge = format!("--rig nic {FOUR_CORES} {FORGERS}");
    let small = format!("--rig nic {TWO_CORES} {FORGERS}");
    let three = format!("--rig nic --workers 3 --receive-cores 1 {FORGERS}");
    // The attackers know the parents' address, and guess at the mark.
    let steer = "--steer src-ip=10.20.0.1,tos=108 --set relay.parent_dscp=27";
    let card = format!("--rig card {steer} {FOUR_CORES} {FORGERS}");
    let crowd = "--players 10000 --file-size 1MiB --files 512";
    let all = format!("--attack-cores 10 --copies 8 {WARM}{}", all_kinds());
    vec![
        keeps("warm", format!("{edge} {WARM}"), 70.0, 52.0),
        keeps("warm-http", format!("{edge} {WARM} {HTTP}"), 70.0, 77.0),
        keeps("crowd-http", format!("{edge} {crowd} {HTTP}"), 80.0, 96.0),
        keeps("cold", format!("{edge} {COLD}"), 70.0, 5.0),
        keeps("cold-http", format!("{edge} {COLD} {HTTP}"), 70.0, 4.6),
        keeps("cold-card", format!("{card} {COLD}"), 80.0, 6.4),
        keeps("all-kinds", format!("--rig nic {FOUR_CORES} {all}"), 80.0, 61.0),
        keeps("all-kinds-two-cores", format!("--rig nic {TWO_CORES} {all}"), 70.0, 30.0),
        keeps("core", format!("{small} {WARM} --target core"), 80.0, 32.0),
        keeps("scattered", format!("{small} {WARM} --attack scattered=20000"), 70.0, 30.0),
        keeps("three-workers", format!("{three} {WARM}"), 70.0, 44.0),
        keeps("three-workers-cold", format!("{three} {COLD}"), 70.0, 3.7),
    ]
}

/// Slow players on one worker, beside attackers who use the datagram protocol as it is meant.
fn tokens() -> Vec<Row> {
    let edge = format!("--rig nic {TWO_CORES} --attack-cores 6 --players 2500 --line-rate 1-5");
    let figures = [(PEACE_LINES, AtLeast(95.0)), (FLOOD_LINES, AtLeast(80.0))];
    let beside = |kind: &str, rate: u32| {
        let options = format!("{edge} {PATCH} --attack token-{kind}={rate}");
        attacked(&format!("tokens/{kind}"), &options, &figures)
    };
    // With no offload, 2,500 such players fill a worker on a Zen 3.
    let crowd = |players: u32| {
        let options = "--wire-cores 2 --no-udp-offload --no-flood --line-rate 1-5";
        format!("bench --rig nic {TWO_CORES} {PATCH} {options} --players {players}")
    };
    // In so short a file, a blind forger soon hits every player.
    let forged =
        "--real-players --late 100 --files 1 --file-size 4MiB --attack forged-frames=200000";
    vec![
        beside("junk", 500_000),
        beside("chatter", 500_000),
        beside("strays", 500_000),
        beside("unread", 60_000),
        beside("greed", 60_000),
        beside("crumbs", 60_000),
        attacked("tokens/forged-frames", &format!("{edge} {forged}"), &figures),
        row(
            "tokens/overload",
            &[&crowd(10_000), &crowd(2500)],
            &[(GOODPUT_KEPT, AtLeast(80.0)), (PEACE_GBIT, Free), (PEACE_FAILED, Free)],
        ),
    ]
}

/// A region of eight edges, each with 800 players by plain HTTP. Eight do not fit on one machine, so
/// one is measured. Warm edges share nothing, and these players never move to another.
fn region() -> Vec<Row> {
    let edge =
        format!("--rig nic {FOUR_CORES} --wire-cores 2 {PATCH} --players 800 {HTTP} {FORGERS}");
    let eighth = "--attack fake-roots=250000 --attack missing-names=125000";
    let peace = (PEACE_GBIT, AtLeast(20.0));
    vec![
        attacked("region/one-flooded", &edge, &[(REGION_KEPT, AtLeast(95.0)), peace]),
        attacked("region/spread", &format!("{edge} {eighth}"), &[(KEPT, AtLeast(95.0)), peace]),
    ]
}

fn all_kinds() -> String {
    let rates = [
        ("fake-roots missing-names replays hellos", 680_000),
        ("bots turncoats nonces unread", 50_000),
        ("connections handshakes slow-readers missing-urls", 5000),
        ("mimics spread-mimics one-prefix sweep refetch drops tiny-ranges", 7500),
    ];
    let mut options = String::new();
    for (kinds, rate) in rates {
        options.extend(kinds.split(' ').map(|kind| format!(" --attack {kind}={rate}")));
    }
    options
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command};

    use super::*;
    use crate::{link, main_job, peers};

    #[test]
    fn every_row_has_its_own_name_and_commands_that_parse_with_an_older_program_too() {
        let lab = Command::new("lab").no_binary_name(true).subcommands([
            main_job::Args::augment_args(Command::new("bench")),
            peers::Args::augment_args(Command::new("peers")),
            link::Args::augment_args(Command::new("link")),
        ]);
        let rows = rows();
        for row in &rows {
            assert_eq!(rows.iter().filter(|other| other.name == row.name).count(), 1, "{row}");
            for command in &row.commands {
                let words = command.split_whitespace().chain(["--relay-program", "older"]);
                lab.clone().try_get_matches_from(words).unwrap();
            }
        }
    }
}
