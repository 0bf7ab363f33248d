//! The rig, and the benchmarks that need it. They need root.
//!
//! A rig keeps a core's packet queue busy, which slows every other user of loopback on that core. So
//! these tests are a program of their own, and no others run beside them.

mod common;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::time::Duration;

use common::{BINARY, Outcome, eventually};
use nix::sys::socket::{setsockopt, sockopt};
use ridgeline_proof::Role;
use ridgeline_traffic::attack::{FULL_FLOOD, Flood, Sources};
use ridgeline_traffic::cores::{Layout, Needs};
use ridgeline_traffic::library::Library;
use ridgeline_traffic::rig::{self, Kind, LastMile, Lines, Options, Rig};
use ridgeline_traffic::stage::{Stage, Venue};
use ridgeline_traffic::trial::Trial;
use ridgeline_traffic::{framing, http, native};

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

#[test]
fn a_warm_edge_has_framed_its_files_before_real_players_come() {
    let venue = Venue::open(&Options::nic(), Needs { server: 1, attackers: 0, cached: true });
    let stage =
        Stage::start_shaped(venue.unwrap(), Role::Edge, &[], |plan| plan.binary = BINARY.into());
    let stage = stage.unwrap();
    let library = Library::new("patch", 1, &[24 << 20], 1.0);
    let trial = stage.publish(library, 1, Duration::ZERO).unwrap();
    let by_tcp = native::Habits { via: native::Via::Tcp, ..Default::default() };
    trial.warm(&native::players(&stage, by_tcp).unwrap()).unwrap();
    let framed = || stage.cluster.metrics("edge-0").unwrap().sum("relay_framed_bytes") as u64;
    assert_eq!(framed(), 0);
    framing::warm(&stage, &trial.library).unwrap();
    eventually("the file to be framed", || framed() >= trial.library.bytes());
}

/// A rig with one receiving core and no wire core, which would poll without pause.
fn enter(options: &Options) -> (Rig, Layout) {
    let layout = options.layout(Needs { server: 1, attackers: 1, cached: true }).unwrap();
    let layout = Layout { wire: Vec::new(), ..layout };
    (Rig::enter(&layout, options).unwrap(), layout)
}

fn line_of_10_megabits() -> Lines {
    Lines {
        line_rate: "10".parse().unwrap(),
        other_lines: None,
        line_round_trip: "20".parse().unwrap(),
        line_queue: 50,
        line_loss: 0.0,
        line_players: 1,
    }
}

fn udp(address: impl Into<std::net::IpAddr>, port: u16) -> UdpSocket {
    let socket = UdpSocket::bind((address.into(), port)).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket
}

#[test]
fn a_burst_of_datagrams_crosses_a_line_whole_with_and_without_segmentation_offload() {
    const DATAGRAM: usize = 1400;
    let burst = common::noise(1, 10 * DATAGRAM + 77);
    for (no_udp_offload, sends) in [(false, 1), (true, 11)] {
        let (rig, layout) = enter(&Options { no_udp_offload, ..Options::nic() });
        let lines = line_of_10_megabits();
        let last_mile = LastMile::open(&rig, lines, 1, &layout.players[..1]).unwrap();
        let server = rig.inside(|| udp(rig::SERVER, 7000)).unwrap();
        setsockopt(&server, sockopt::UdpGsoSegment, &(DATAGRAM as i32)).unwrap();
        let player = udp(rig::player_address(rig::SERVER.into(), 0), 0);
        player.send_to(b"ask", (rig::SERVER, 7000)).unwrap();
        let mut buffer = [0; 1 << 16];
        let (_, asker) = server.recv_from(&mut buffer).unwrap();
        server.send_to(&burst, asker).unwrap();
        for datagram in burst.chunks(DATAGRAM) {
            let length = player.recv(&mut buffer).unwrap();
            assert_eq!(&buffer[..length], datagram);
        }
        let carried = last_mile.take_carried();
        assert_eq!((carried.sends, carried.tally.packets()), (sends, 11));
    }
}

#[test]
fn a_card_gives_the_frames_that_match_its_rule_a_queue_of_their_own() {
    let steer = Some("src-ip=10.20.0.1,word@42=30000".parse().unwrap());
    let (rig, _) = enter(&Options { rig: Kind::Card, steer, ..Options::default() });
    let server = rig.inside(|| udp(rig::SERVER, 7000)).unwrap();
    let parent = udp(rig::WORLD, 0);
    let stranger = udp(rig::player_address(rig::SERVER.into(), 0), 0);
    for (sender, word, steered) in [(&parent, 30_000, 1), (&parent, 1, 0), (&stranger, 30_000, 0)] {
        let expected = rig.steered_arrivals().unwrap() + steered;
        sender.send_to(&u16::to_be_bytes(word), (rig::SERVER, 7000)).unwrap();
        server.recv(&mut [0; 2]).unwrap();
        eventually("it is counted there", || rig.steered_arrivals().unwrap() == expected);
    }
}

#[test]
fn what_a_parent_sends_takes_its_own_queue_only_if_the_relay_has_the_rule_s_mark() {
    const FILE_BYTES: u64 = 3_000_000;
    for (dscp, is_steered) in [(27, true), (28, false)] {
        let steer = Some("src-ip=10.20.0.1,tos=108".parse().unwrap());
        let options = Options { rig: Kind::Card, steer, ..Options::default() };
        let venue = Venue::open(&options, Needs { server: 1, attackers: 0, cached: false });
        let settings = [format!("relay.parent_dscp = {dscp}")];
        let stage = Stage::start_shaped(venue.unwrap(), Role::Edge, &settings, |plan| {
            plan.binary = BINARY.into();
        });
        let stage = stage.unwrap();
        let library = Library::new("cold", 1, &[FILE_BYTES], 1.0);
        let trial = stage.publish(library, 1, Duration::ZERO).unwrap();
        trial.warm(&http::players(stage.target().http.unwrap(), None)).unwrap();
        let steered = stage.rig().unwrap().steered_arrivals().unwrap();
        assert!(if is_steered { steered > FILE_BYTES / 1500 } else { steered == 0 }, "{steered}");
    }
}

#[test]
fn a_flood_that_falls_short_voids_its_trial_and_each_trial_has_a_cluster_of_its_own() {
    let options = "bench --rig card --files 1 --file-size 1MiB --players 2 --seconds 1 \
        --attack hellos=100000000 --attack-cores 1 --copies 1 --via plain-http --json";
    let output = lab(options).output().unwrap();
    let steps = String::from_utf8_lossy(&output.stderr);
    assert_eq!(steps.matches("starting a cluster").count(), 2, "{steps}");
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let reasons = |trial: &str| report[trial]["invalid_because"].to_string();
    assert_eq!(report["flooded"]["valid"], false, "{report}");
    assert!(reasons("flooded").contains("of 100000000 packets a second"), "{report}");
    assert!(report["quiet"]["valid"].is_boolean() && !reasons("quiet").contains("flood"));
}

#[test]
fn players_start_anywhere_in_a_patch_and_a_tenth_of_them_read_what_is_cold() {
    let options = "bench --rig nic --real-players --no-flood --line-rate 4 --files 1 \
        --file-size 8MiB --random-offsets --cold-tenth --players 10 --seconds 1";
    let figures = &Outcome::of(&mut lab(options)).succeeds()["quiet"];
    let fetched = figures["fetched_percent"].as_f64().unwrap();
    assert!(fetched > 0.0 && fetched < 100.0, "{figures}");
    assert_eq!(figures["failed"], 0, "{figures}");
}

#[test]
fn lean_players_finish_files_beside_whole_clients_and_are_held_to_their_lines() {
    let options = "bench --rig nic --real-players --lean --no-flood --line-rate 1 \
        --other-lines 1/2:4 --line-round-trip 40 --files 3 --file-size 100000,1100000 \
        --random-offsets --players 94 --seconds 3";
    let figures = &Outcome::of(&mut lab(options)).succeeds()["quiet"];
    assert_eq!(figures["failed"], 0, "{figures}");
    assert!(figures["downloads_per_second"].as_f64() > Some(1.0), "{figures}");
    assert_eq!(figures["likeness"].as_array().unwrap().len(), 2, "{figures}");
    for kind in figures["likeness"].as_array().unwrap() {
        assert_eq!((&kind["whole"]["players"], &kind["lean"]["players"]), (&1.into(), &46.into()));
        let share = kind["lean"]["line_percent"].as_f64().unwrap();
        assert!(share > 0.0 && share < 125.0, "{figures}");
        // A hello, a bulletin, a binding, a key and the first frames take a round trip each.
        assert!(kind["lean"]["first_byte_p50_ms"].as_f64() > Some(200.0), "{figures}");
    }
}

#[test]
fn one_wrong_byte_for_a_lean_player_voids_the_trial() {
    let venue = Venue::open(&Options::nic(), Needs { server: 1, attackers: 0, cached: true });
    let stage =
        Stage::start_shaped(venue.unwrap(), Role::Edge, &[], |plan| plan.binary = BINARY.into());
    let stage = stage.unwrap();
    let players = native::players(&stage, native::Habits::default()).unwrap();
    let edge = rig::Edge { port: stage.target().udp.unwrap().port(), key: stage.key };
    for (label, flipped_bits) in [("right", 0), ("wrong", 1)] {
        let library = Library::new(label, 1, &[300_000], 1.0);
        let mut content = library.content(0);
        content[234_567] ^= flipped_bits;
        let file = stage.scratch().join(label);
        fs::write(&file, content).unwrap();
        let mut publish = Command::new(BINARY);
        publish.arg("--config").arg(stage.cluster.config_path()).arg("publish").arg(file);
        Outcome::of(publish.arg(library.names()[0].as_str())).succeeds();
        // So few players have no whole client among them.
        let trial = stage.trial(library, 2, Duration::from_secs(1)).behind(line_of_10_megabits());
        let outcome = Trial { lean: Some(edge), ..trial }.steady(&players, None);
        match outcome {
            Ok(figures) => assert!(flipped_bits == 0 && figures.failed == 0, "{figures:?}"),
            Err(error) => assert!(flipped_bits == 1 && error.to_string().contains("wrong bytes")),
        }
    }
}

#[test]
fn a_row_that_is_not_met_ends_with_code_1() {
    let outcome = lab("rows flood/warm --repeats 1 -- --no-such-option").output().unwrap();
    assert_eq!(outcome.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&outcome.stdout).contains("flood/warm BROKEN"));
}
