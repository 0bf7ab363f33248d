//! TLS, IPv6, bad requests, a full table and shutting down.

use std::io::Read;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use ridgeline_frontend::limits::{HEAD_BYTES_MAX, QUIET_MAX};
use ridgeline_frontend::{HttpSettings, ServeSettings};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::asks::{Asker, run};
use crate::harness::{Client, Edge, PATIENCE, dial, dial_with_buffer, eventually};

#[test]
fn https_serves_the_same_bytes_in_both_versions_of_tls() {
    let folder = tempfile::tempdir().unwrap();
    let issued = rcgen::generate_simple_self_signed(["edge".to_owned()]).unwrap();
    let write = |name: &str, pem: String| {
        std::fs::write(folder.path().join(name), pem).unwrap();
        Some(folder.path().join(name))
    };
    let settings = HttpSettings {
        certificate: write("certificate.pem", issued.cert.pem()),
        private_key: write("key.pem", issued.signing_key.serialize_pem()),
    };
    let edge = Edge::start_as(ridgeline_proof::Role::Edge, "127.0.0.1:0", &settings);
    let bytes = edge.publish("/studio/patch", 1_000_000);
    let mut roots = RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    for version in [&TLS12, &TLS13] {
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let mut config = ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[version])
            .unwrap()
            .with_root_certificates(roots.clone())
            .with_no_client_auth();
        config.alpn_protocols = vec![b"http/1.0".to_vec()];
        let tls = ClientConnection::new(Arc::new(config), "edge".try_into().unwrap()).unwrap();
        let mut client =
            Client::over(StreamOwned::new(tls, dial(edge.frontend.ports().https.unwrap())));
        assert_eq!(client.fetch("GET", "/studio/patch", &[]).body, bytes);
        let end = client.fetch("GET", "/studio/patch", &["Range: bytes=-9"]).body;
        assert_eq!(end, bytes[999_991..]);
    }

    let mut plain = Client::over(dial(edge.frontend.ports().https.unwrap()));
    plain.send("GET", "/studio/patch", &[]);
    eventually(|| edge.cuts("handshake") == 1);
}

#[test]
fn it_serves_over_ipv6_where_the_host_has_it() {
    let address = if TcpListener::bind("[::1]:0").is_ok() { "[::1]:0" } else { "127.0.0.1:0" };
    let edge = Edge::start_with(address, &ServeSettings { workers: 2, ..ServeSettings::default() });
    let bytes = edge.publish("/studio/patch", 100_000);
    assert_eq!(edge.get("/studio/patch", &[]).body, bytes);
}

#[test]
fn pipelined_requests_are_answered_in_order() {
    let edge = Edge::start();
    let (large, small) = (edge.publish("/studio/a", 500_000), edge.publish("/studio/b", 5));
    let mut client = edge.connect();
    client.write(b"GET /studio/a HTTP/1.1\r\nHost: a\r\n\r\nGET /studio/b HTTP/1.0\r\n\r\n");
    assert!(client.reply().body == large && client.reply().body == small);
}

#[test]
fn bad_requests_are_refused_with_a_status() {
    let edge = Edge::start();
    let reply = edge.connect().fetch("DELETE", "/studio/a", &[]);
    assert_eq!((reply.status, reply.header("allow")), (405, "GET, HEAD, OPTIONS"));
    let padding = format!("X-Padding: {}", "x".repeat(HEAD_BYTES_MAX));
    assert_eq!(edge.get("/studio/a", &[&padding]).status, 431);
    let mut client = edge.connect();
    client.write(b"\x01\x02\r\n\r\n");
    assert_eq!(client.head().status, 400);
    assert_eq!(edge.get("/studio/a", &["Host: another"]).status, 400);
    let mut client = edge.connect();
    client.write(b"GET /studio/a HTTP/1.1\r\n\r\n");
    assert_eq!(client.head().status, 400);
}

#[test]
fn a_host_header_must_hold_a_host() {
    let edge = Edge::start();
    edge.publish("/studio/a", 10);
    let good = ["", "edge", "edge.example:7403", "edge:", "192.0.2.1", "[2001:db8::1]:80"];
    let bad = ["a b", "a/b", "user@edge", "edge:port", "edge:1:2", "[2001:db8::1"];
    for (hosts, status) in [(good, 200), (bad, 400)] {
        for host in hosts {
            let mut client = edge.connect();
            client.write(format!("GET /studio/a HTTP/1.1\r\nHost: {host}\r\n\r\n").as_bytes());
            assert_eq!(client.head().status, status, "{host}");
        }
    }
}

#[test]
fn a_bad_request_does_not_cut_the_response_before_it() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/patch", 200_000);
    let too_long = format!("GET /studio/patch HTTP/1.1\r\nPadding: {}\r\n\r\n", "x".repeat(20_000));
    for bad in ["GET /no such HTTP/1.1\r\n\r\n", "GET /unfinished HTT", &too_long] {
        let mut client = Client::over(dial_with_buffer(edge.http(), 4096));
        client.send("GET", "/studio/patch", &[]);
        client.write(bad.as_bytes());
        client.0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!(client.head().status, 200);
        // A slow reader leaves the end of the body in the edge's socket.
        let mut body = vec![0; bytes.len()];
        for piece in body.chunks_mut(4096) {
            std::thread::sleep(std::time::Duration::from_millis(2));
            client.0.read_exact(piece).unwrap();
        }
        assert!(body == bytes);
        client.0.read_to_end(&mut Vec::new()).expect("it is closed in order");
    }
}

#[test]
fn idle_connections_make_way_for_players() {
    let settings = ServeSettings { connections_max: 64, ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &settings);
    let bytes = edge.publish("/studio/patch", 8 << 20);
    let mut early = edge.connect();
    assert!(early.fetch("GET", "/studio/patch", &[]).body == bytes);
    let _idle: Vec<_> = (0..200).map(|_| edge.connect()).collect();
    assert!(edge.get("/studio/patch", &[]).body == bytes);
    assert_eq!(edge.cuts("evicted"), 202 - 64);
    assert!(early.fetch("GET", "/studio/patch", &[]).body == bytes);
}

#[test]
fn a_request_that_never_ends_is_closed() {
    let edge = Edge::start();
    let mut client = edge.connect();
    client.write(b"GET /studio/a HTTP/1.1\r\nX-Slow: ");
    assert_eq!(client.0.read(&mut [0]).unwrap(), 0);
    eventually(|| edge.cuts("timed_out") == 1);
}

#[test]
fn a_request_that_waits_long_for_its_first_turn_is_not_taken_for_silence() {
    let uplink_mbit = Some(1.try_into().unwrap());
    let settings = ServeSettings { uplink_mbit, workers: 1, ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &settings);
    edge.publish("/studio/patch", 1 << 20);
    let player = |number| {
        let mut player = edge.connect();
        player.send("GET", "/studio/patch", &[]);
        if number % 2 == 1 {
            player.0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
        }
        player
    };
    let _players = Vec::from_iter((0..120).map(player));
    std::thread::sleep(ridgeline_frontend::limits::FIRST_ANSWER_WITHIN * 5 / 4);
    assert_eq!(edge.cuts("timed_out"), 0);
}

#[test]
fn draining_answers_the_requests_that_wait_for_their_first_turn() {
    let uplink_mbit = Some(1.try_into().unwrap());
    let settings = ServeSettings { uplink_mbit, workers: 1, ..ServeSettings::default() };
    let edge = Edge::start_with("127.0.0.1:0", &settings);
    let bytes = edge.publish("/studio/patch", 40_000);
    let player = |_| {
        let mut player = edge.connect();
        player.send("GET", "/studio/patch", &[]);
        player
    };
    // The uplink is in arrears when the others come.
    let _first = Vec::from_iter((0..8).map(player));
    eventually(|| edge.metric("serve_content_bytes_total") > 0);
    let players = Vec::from_iter((0..12).map(player));
    eventually(|| edge.metric("http_connections") == 20);
    edge.frontend.drain(Duration::from_secs(60));
    players.into_iter().for_each(|mut player| assert!(player.reply().body == bytes));
}

#[test]
fn draining_finishes_the_responses_under_way() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/patch", 16 << 20);
    let (mut client, address) = (edge.connect(), edge.http());
    client.send("GET", "/studio/patch", &[]);
    client.head();
    let draining = std::thread::spawn(move || edge.frontend.drain(PATIENCE));
    eventually(|| std::net::TcpStream::connect(address).is_err());
    let mut body = Vec::new();
    client.0.read_to_end(&mut body).unwrap();
    assert!(body == bytes);
    draining.join().unwrap();
}

#[test]
fn a_hand_over_waits_for_the_first_request_of_a_connection_that_it_has_accepted() {
    let edge = Edge::start();
    edge.publish("/studio/file", 1000);
    let (mut late, mut idle) = (edge.connect(), edge.connect());
    assert_eq!(idle.fetch("GET", "/studio/file", &[]).status, 200);
    eventually(|| edge.metric("http_connections") == 2);
    let _listeners = edge.frontend.share_listeners().unwrap();
    let draining = std::thread::spawn(move || edge.frontend.drain(PATIENCE));
    // A client sends its request again if a connection that it has used before is closed.
    assert_eq!(idle.0.read(&mut [0]).unwrap(), 0);
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(late.fetch("GET", "/studio/file", &[]).status, 200);
    draining.join().unwrap();
}

#[test]
fn a_drain_waits_for_a_slow_download_and_serves_our_own_client_meanwhile() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/patch", 4 << 20);
    let (mut client, ports) =
        (Client::over(dial_with_buffer(edge.http(), 16 << 10)), edge.frontend.ports());
    client.send("GET", "/studio/patch", &[]);
    client.head();
    let draining = std::thread::spawn(move || edge.frontend.drain(PATIENCE));
    std::thread::sleep(Duration::from_secs(2));
    let mut asker = Asker::over(dial(ports.data), &[], &[run("/studio/patch", 0..1)]);
    assert!(asker.answers(1)[0].is_ok());
    let mut body = Vec::new();
    client.0.read_to_end(&mut body).unwrap();
    assert!(body == bytes);
    draining.join().unwrap();
}

#[test]
fn a_reader_who_slows_to_a_trickle_is_not_taken_to_have_stalled() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/patch", 12 << 20);
    let mut client = Client::over(dial_with_buffer(edge.http(), 8 << 10));
    client.send("GET", "/studio/patch", &[]);
    assert_eq!(client.head().status, 200);
    let mut body = vec![0; bytes.len()];
    let (fast, rest) = body.split_at_mut(10 << 20);
    let (slow, rest) = rest.split_at_mut(1000 * (QUIET_MAX.as_secs() as usize + 5));
    client.0.read_exact(fast).unwrap();
    // What the kernel was given at the fast pace lasts for minutes, so nothing more is written.
    for piece in slow.chunks_mut(1000) {
        std::thread::sleep(Duration::from_secs(1));
        client.0.read_exact(piece).unwrap();
    }
    client.0.read_exact(rest).unwrap();
    assert!(body == bytes);
}

#[test]
fn content_that_a_reset_keeps_from_being_written_earns_nothing() {
    let edge = Edge::start();
    edge.publish("/studio/bait", 1 << 20);
    for _ in 0..100 {
        let mut bot = Client::over(dial_with_buffer(edge.http(), 4096));
        socket2::SockRef::from(bot.0.get_ref()).set_linger(Some(Duration::ZERO)).unwrap();
        bot.send("GET", "/studio/bait", &[]);
    }
    eventually(|| {
        edge.metric("http_accepted_total") == 100 && edge.metric("http_connections") == 0
    });
    let _next = edge.connect();
    eventually(|| edge.metric("http_accepted_total") == 101);
    eventually(|| edge.metric("serve_debtors") == 1);
}
