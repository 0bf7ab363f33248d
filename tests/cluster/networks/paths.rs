//! Downloads by datagrams, on paths that block, change or forge them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::num::NonZeroU64;
use std::process::{Command, Stdio};
use std::time::Duration;

use ridgeline_client::{Client, Config, Name, Via};
use tokio::runtime::Runtime;

use super::smallest;
use crate::common::middlebox::{Middlebox, Treatment};
use crate::common::{BINARY, Overlay, eventually, noise};

const NAME: &str = "/studio/patch";

fn patch() -> Vec<u8> {
    noise(1, 6_000_001)
}

fn lone_edge() -> Overlay {
    let overlay = Overlay::start_with(smallest);
    overlay.publish(NAME, &patch());
    assert!(overlay.get(NAME, &["--via", "tcp"]).is_ok());
    overlay
}

/// A second, or longer on a machine that is too busy to keep time.
async fn a_second() {
    for _ in 0..90 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Downloads the patch at 40 Mbit/s, with `midway` after a quarter. No byte may take a second.
async fn download(mut config: Config, midway: impl FnOnce(&Client)) -> Client {
    config.line_rate = NonZeroU64::new(5_000_000);
    config.proxy.get_or_insert_default();
    let client = Client::new(config).unwrap();
    let expected = patch();
    let mut reader = client.open(&NAME.parse().unwrap()).await.unwrap().read(..).unwrap();
    let mut midway = Some(midway);
    let mut got = Vec::new();
    while got.len() < expected.len() {
        tokio::select! {
            biased;
            chunk = reader.next() => got.extend(chunk.unwrap().unwrap().bytes),
            () = a_second() => panic!("it stalled after {} bytes", got.len()),
        }
        if let Some(midway) = midway.take_if(|_| got.len() > expected.len() / 4) {
            midway(&client);
        }
    }
    assert!(got == expected);
    client
}

/// Downloads through a middlebox on `host`, which changes after a quarter.
/// Gives the transport of most bytes, and the links opened.
fn through(host: IpAddr, first: Treatment, later: Treatment) -> (&'static str, u64) {
    let overlay = lone_edge();
    let mut config = Config::of(overlay.config()).unwrap();
    Runtime::new().unwrap().block_on(async {
        let middlebox = Middlebox::start(host, config.edges[0].udp, first).await;
        config.edges[0].udp = middlebox.address;
        let config = Config::new(config.anchor, config.edges);
        middlebox.set_after(patch().len() / 4, later);
        let client = download(config, |_| {}).await;
        (client.report().edges[0].transport, client.usage().connections)
    })
}

const IPV4: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

#[test]
fn each_transport_brings_hits_misses_and_small_files_and_is_reported() {
    let overlay = Overlay::start_with(smallest);
    for (via, transport) in [("direct", "udp"), ("tcp", "tcp"), ("http", "http")] {
        for length in [0, 1, 1366, 16_384, 16_385, 21 * 16_384 + 1, (1 << 20) + 1] {
            let name = format!("/studio/{via}-{length}");
            let bytes = noise((length + via.len()) as u64, length);
            overlay.publish(&name, &bytes);
            for _ in ["a miss", "a hit"] {
                let json = overlay.line(&format!("get {name} -o got --via {via}")).succeeds();
                assert!(std::fs::read(overlay.path("got")).unwrap() == bytes);
                let report = &json["report"];
                assert!(report["wire_bytes"].as_u64().unwrap() > length as u64, "{json}");
                if length > 0 {
                    let edge = &report["edges"][0];
                    assert_eq!([&edge["id"], &edge["transport"]], ["edge-0", transport]);
                    assert!(edge["bytes"].as_u64().unwrap() >= length as u64, "{json}");
                    assert!(report["first_byte_ms"].as_f64().unwrap() > 0.0, "{json}");
                }
            }
        }
    }
}

#[test]
fn a_path_that_drops_datagrams_or_only_large_ones_is_taken_by_tcp() {
    for treatment in [Treatment::Block, Treatment::DropLarge] {
        assert_eq!(through(IPV4, treatment, treatment), ("tcp", 1));
    }
}

#[test]
fn a_download_goes_on_by_tcp_when_its_path_begins_to_drop_them() {
    for treatment in [Treatment::Block, Treatment::DropLarge] {
        assert_eq!(through(IPV4, Treatment::Pass, treatment), ("tcp", 1));
    }
}

#[test]
fn a_download_keeps_to_datagrams_when_its_port_or_its_address_changes() {
    for treatment in [Treatment::Rebind, Treatment::Move] {
        assert_eq!(through(IPV4, Treatment::Pass, treatment), ("udp", 1));
    }
}

#[test]
fn a_path_that_throttles_datagrams_is_left_for_tcp() {
    assert_eq!(through(IPV4, Treatment::Throttle, Treatment::Throttle), ("tcp", 1));
}

#[test]
fn a_large_download_from_a_near_edge_keeps_to_datagrams_where_tcp_is_blocked() {
    let overlay = lone_edge();
    let mut config = Config::of(overlay.config()).unwrap();
    let runtime = Runtime::new().unwrap();
    let middlebox =
        runtime.block_on(Middlebox::start(IPV4, config.edges[0].udp, Treatment::BlockTcp));
    config.edges[0].udp = middlebox.address;
    let mut config = Config::new(config.anchor, config.edges);
    config.via = Some(Via::Direct);
    let client = Client::new(config).unwrap();
    let read = async { client.get(&NAME.parse().unwrap()).await?.to_vec().await };
    assert!(runtime.block_on(read).unwrap() == patch());
    assert_eq!(client.report().edges[0].transport, "udp");
}

#[test]
fn datagrams_travel_by_ipv6() {
    let has_ipv6 = UdpSocket::bind((Ipv6Addr::LOCALHOST, 0)).is_ok();
    assert!(has_ipv6 || !cfg!(feature = "program-tests"), "the full tests need IPv6 on loopback");
    if !has_ipv6 {
        return;
    }
    let overlay = Overlay::start_with(|plan| {
        smallest(plan);
        plan.host = Ipv6Addr::LOCALHOST.into();
    });
    overlay.publish(NAME, &patch());
    let config = Config::of(overlay.config()).unwrap();
    let client = Runtime::new().unwrap().block_on(download(config, |_| {}));
    assert_eq!(client.report().edges[0].transport, "udp");
}

#[test]
fn forged_datagrams_keep_no_segment_out_and_get_no_edge_blamed() {
    let forge = Treatment::Forge(NAME.parse::<Name>().unwrap().id());
    for first in [forge, Treatment::Pass] {
        assert_eq!(through(IPV4, first, forge), ("udp", 1));
    }
}

#[test]
fn a_path_that_corrupts_datagrams_is_left_for_a_connection() {
    assert_ne!(through(IPV4, Treatment::Pass, Treatment::Corrupt).0, "udp");
}

#[test]
fn an_edge_that_dies_or_freezes_is_left_for_another() {
    for dies in [true, false] {
        let mut overlay = Overlay::start_with(|plan| {
            smallest(plan);
            plan.edges = 2;
        });
        overlay.publish(NAME, &patch());
        let config = Config::of(overlay.config()).unwrap();
        let fail = |client: &Client| {
            let edge = &client.report().edges[0].id;
            if dies { overlay.kill(edge) } else { overlay.pause(edge) }.unwrap();
        };
        let client = Runtime::new().unwrap().block_on(download(config, fail));
        let transports = client.report().edges.into_iter().map(|edge| edge.transport);
        assert_eq!(Vec::from_iter(transports), ["udp", "udp"]);
    }
}

#[test]
fn downloads_go_on_while_their_edge_hands_over() {
    let mut overlay = lone_edge();
    let config = Config::of(overlay.config()).unwrap();
    let runtime = Runtime::new().unwrap();
    let mut command = Command::new(BINARY);
    command.arg("node").arg(overlay.operator().node_file(&"edge-0".parse().unwrap()));
    command
        .args(["--take-over", "--until-stdin-closes"])
        .stdin(Stdio::piped())
        .stderr(Stdio::null());
    let mut successor = None;
    eventually("the first process has left", || {
        let hand_over = |_: &Client| _ = successor.get_or_insert_with(|| command.spawn().unwrap());
        runtime.block_on(download(config.clone(), hand_over));
        !overlay.reap().is_empty()
    });
    let client = runtime.block_on(download(config, |_| {}));
    assert_eq!(client.report().edges[0].transport, "udp");
    successor.unwrap().wait().unwrap();
}

#[test]
fn no_datagram_goes_around_a_proxy() {
    let overlay = lone_edge();
    let mut config = Config::of(overlay.config()).unwrap();
    let watched = UdpSocket::bind("127.0.0.1:0").unwrap();
    watched.set_nonblocking(true).unwrap();
    config.edges[0].udp = watched.local_addr().unwrap();
    for proxy in [crate::proxies::start_proxy(false), String::new()] {
        config.proxy = Some(proxy.clone());
        Runtime::new().unwrap().block_on(download(config.clone(), |_| {}));
        assert_eq!(watched.recv(&mut [0; 2000]).is_ok(), proxy.is_empty());
    }
}

#[test]
fn a_ticket_is_proved_again_on_each_new_session_and_so_keeps_its_priority() {
    let overlay = lone_edge();
    crate::paid::sell(&overlay, 1);
    let ticket = crate::paid::mint(&overlay, "--names /studio/dlc");
    assert!(overlay.get(crate::paid::PAID, &["--ticket", &ticket]).is_ok());
    let accepted =
        || overlay.metrics("edge-0").unwrap().sum_where("serve_tickets", "result", "good");
    let runtime = Runtime::new().unwrap();
    for treatment in [Treatment::Rebind, Treatment::Block] {
        let mut config = Config::of(overlay.config()).unwrap();
        let edge = &mut config.edges[0];
        let middlebox = runtime.block_on(Middlebox::start(IPV4, edge.udp, Treatment::Pass));
        edge.udp = middlebox.address;
        let mut config = Config::new(config.anchor, config.edges);
        config.ticket = ticket.clone().into();
        let mut before = 0.0;
        let _client = runtime.block_on(download(config, |_| {
            before = accepted();
            middlebox.set(treatment);
        }));
        assert!(accepted() > before, "{treatment:?}");
    }
}

#[test]
fn a_paid_download_goes_on_in_a_new_session_and_by_tcp() {
    let overlay = lone_edge();
    crate::paid::sell(&overlay, 1);
    overlay.line(&format!("publisher set studio --require-ticket {NAME}")).succeeds();
    assert_eq!(overlay.get(NAME, &[]), Err(6));
    let ticket = crate::paid::mint(&overlay, "--names /studio");
    for treatment in [Treatment::Move, Treatment::Block] {
        let mut config = Config::of(overlay.config()).unwrap();
        Runtime::new().unwrap().block_on(async {
            let middlebox = Middlebox::start(IPV4, config.edges[0].udp, Treatment::Pass).await;
            config.edges[0].udp = middlebox.address;
            let mut config = Config::new(config.anchor, config.edges);
            config.ticket = ticket.clone().into();
            download(config, |_| middlebox.set(treatment)).await;
        });
    }
}

#[test]
fn usage_leaves_out_the_frames_that_a_lossy_path_needs_again() {
    let overlay = Overlay::start_with(smallest);
    overlay.publish(NAME, &patch());
    let mut config = Config::of(overlay.config()).unwrap();
    let middlebox = Runtime::new().unwrap().block_on(async {
        let middlebox = Middlebox::start(IPV4, config.edges[0].udp, Treatment::Pass).await;
        config.edges[0].udp = middlebox.address;
        middlebox.set_after(patch().len() / 4, Treatment::Lose);
        let client = download(Config::new(config.anchor, config.edges), |_| {}).await;
        assert_eq!(client.report().edges[0].transport, "udp");
        middlebox
    });
    // They are over the 1% that is allowed below.
    assert!(middlebox.repaired_frames() > 50, "{}", middlebox.repaired_frames());
    let copies = || {
        let bytes = overlay.line("usage").succeeds()["publishers"][0]["bytes"].as_f64();
        bytes.unwrap_or_default() / patch().len() as f64
    };
    eventually("the figures have come", || copies() >= 1.0);
    assert!(copies() < 1.01, "{}", copies());
}
