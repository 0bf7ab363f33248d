//! The rig, and the benchmarks that need it. They need root.
//!
//! A rig keeps a core's packet queue busy, which slows every other user of loopback on that core. So
//! these tests are a program of their own, and no others run beside them.

mod common;

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use common::{BINARY, Outcome, eventually};
use ridgeline_proof::Role;
use ridgeline_traffic::attack::{FULL_FLOOD, Flood, Sources};
use ridgeline_traffic::cores::Needs;
use ridgeline_traffic::library::Library;
use ridgeline_traffic::rig::Options;
use ridgeline_traffic::stage::{Stage, Venue};

fn lab(options: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.arg("lab").args(options.split_whitespace());
    command
}

#[test]
fn every_byte_crosses_the_link_and_is_held_to_its_rate() {
    let options = "bench --rig nic --no-flood --uplink 80 --files 2 --file-size 1MiB --players 4 \
        --turnover --seconds 2";
    let figures = &Outcome::of(&mut lab(options)).succeeds()["quiet"];
    let goodput = figures["megabytes_per_second"].as_f64().unwrap();
    // 10 MB/s, and what had crossed but was not yet checked when the measurement began.
    assert!(goodput > 0.0 && goodput < 12.0, "{figures}");
    assert!(figures["arrived_per_second"].as_f64() > Some(0.0), "{figures}");
    assert_eq!(figures["failed"], 0, "{figures}");
}

#[test]
fn a_surge_on_limited_links_accounts_for_every_player() {
    let options = "overload --rig nic --uplink 400 --link core=100 --players 20 --seconds 1 --files 4 \
        --file-size 1MiB";
    let report = Outcome::of(&mut lab(options)).succeeds();
    assert!(report["players"].as_u64() >= Some(20), "{report}");
    assert_eq!(report["finished"], report["players"], "{report}");
}

#[test]
fn nothing_is_left_after_sigkill() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = lab("bench --rig nic --no-flood --files 1 --file-size 1MiB --seconds 600");
    let mut bench = command.env("TMPDIR", folder.path()).stderr(Stdio::piped()).spawn().unwrap();
    let mut steps = BufReader::new(bench.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(steps.any(|step| step.contains("measuring")));
    // The link's threads end only with its namespaces, and those only with their last process.
    let thread = format!("napi/nic{:x}x", bench.id());
    let has_link = || {
        let names = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path().join("comm"));
        names.flat_map(fs::read_to_string).any(|name| name.starts_with(&thread))
    };
    let has_files = || fs::read_dir(&folder).unwrap().next().is_some();
    assert!(has_link() && has_files());
    bench.kill().and_then(|()| bench.wait()).unwrap();
    eventually("the link and the files to go", || !has_link() && !has_files());
}

#[test]
fn real_players_are_held_to_their_lines_and_wait_a_round_trip() {
    let options = "bench --rig nic --real-players --no-flood --line-rate 8 --line-round-trip 100 \
        --line-loss 1 --files 2 --file-size 1MiB --players 4 --via plain-http --seconds 2";
    let figures = &Outcome::of(&mut lab(options)).succeeds()["quiet"];
    let share = figures["line_percent"].as_f64().unwrap();
    // What waited behind a lost packet may be counted in the window after it crossed.
    assert!(share > 0.0 && share < 125.0, "{figures}");
    // One round trip opens the connection, and another brings the answer.
    assert!(figures["first_byte_max_ms"].as_f64() > Some(200.0), "{figures}");
    assert!(figures["cpu_seconds_per_gb"].as_f64() > Some(0.0), "{figures}");
    assert_eq!(figures["failed"], 0, "{figures}");
}

#[test]
fn a_distant_player_is_sent_many_packets_at_once() {
    let options = "bench --rig nic --real-players --no-flood --line-rate 20 --line-loss 0 --files 1 \
        --file-size 4MiB --players 2 --seconds 2";
    let figures = &Outcome::of(&mut lab(options)).succeeds()["quiet"];
    // The kernel's own congestion controls send two at this rate.
    assert!(figures["packets_per_send"].as_f64() > Some(4.0), "{figures}");
}

/// Making the forgers' links is what takes time, and a trial is timed from the flood's start.
#[test]
fn a_flood_has_its_links_before_it_starts() {
    let venue = Venue::open(&Options::nic(), Needs { server: 1, attackers: 2, cached: true });
    let stage =
        Stage::start_shaped(venue.unwrap(), Role::Edge, &[], |plan| plan.binary = BINARY.into());
    let stage = stage.unwrap();
    let plan = stage.attack(&FULL_FLOOD, &Library::new("none", 1, &[1], 1.0));
    let _aimed = Flood::aim(&plan, Sources::Botnet).unwrap();
    let links = fs::read_to_string("/proc/thread-self/net/dev").unwrap();
    assert_eq!(links.matches("flood").count(), 2 * plan.threads, "{links}");
}
