//! An edge whose catalogue has a hard time keeping up.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use ridgeline_proof::Role;
use ridgeline_proof::limits::REVOCATION_WINDOW;

use crate::common::{BINARY, Overlay, eventually};
use crate::loss::enter_own_network;
use crate::{output_of, overlay};

/// More than sockets hold.
const FILE_BYTES: usize = 32 << 20;

/// Makes a folder of small files with long names.
fn make_build(overlay: &Overlay, files: usize) {
    std::fs::create_dir(overlay.path("build")).unwrap();
    for number in 0..files {
        let path = overlay.path(&format!("build/{number:x>200}"));
        std::fs::write(path, number.to_string()).unwrap();
    }
}

/// Holds the full-sized packets from the edge's parents to `rate`, so that pages are slow and rounds are not.
fn slow_down(overlay: &Overlay, rate: &str) {
    for rule in [
        "qdisc add dev lo root handle 1: htb",
        &format!("class add dev lo parent 1: classid 1:1 htb rate {rate}"),
        "filter add dev lo parent 1: protocol ip prio 1 u32 match u16 0 0xfc00 at 2 flowid 1:0",
        // Up to 1,151 bytes: a round with a certificate and a revoked key's row has about 1,024.
        "filter add dev lo parent 1: protocol ip prio 1 u32 match u16 0x400 0xff80 at 2 flowid 1:0",
    ] {
        output_of(Command::new("tc").args(rule.split(' ')));
    }
    for parent in
        overlay.nodes().iter().filter(|node| matches!(node.role, Role::Core | Role::Origin))
    {
        let port = parent.control.port();
        let rule = format!(
            "filter add dev lo parent 1: protocol ip prio 2 u32 match ip sport {port} 0xffff flowid 1:1"
        );
        output_of(Command::new("tc").args(rule.split(' ')));
    }
}

fn begin_download(overlay: &Overlay, name: &str) -> TcpStream {
    let mut link = TcpStream::connect(overlay.node("edge-0").unwrap().http.unwrap()).unwrap();
    write!(link, "GET {name} HTTP/1.1\r\nHost: edge\r\nConnection: close\r\n\r\n").unwrap();
    link.set_read_timeout(Some(REVOCATION_WINDOW)).unwrap();
    link.read_exact(&mut [0]).unwrap();
    link
}

/// An overlay whose edge has cached two names, and has yet to copy the retire of one, 10 s ago. Also a
/// download of each that began before the retire.
fn behind_a_large_publish(rate: &str) -> (Overlay, [TcpStream; 2]) {
    enter_own_network();
    let (overlay, names) = (overlay(), ["/studio/leak", "/studio/live"]);
    for name in names {
        overlay.publish(name, &vec![7; FILE_BYTES]);
        assert_eq!(overlay.curl("edge-0", name, &[]).0, 200);
    }
    make_build(&overlay, 18_000);
    let downloads = names.map(|name| begin_download(&overlay, name));
    slow_down(&overlay, rate);
    overlay.line("publish build /studio/game").succeeds();
    overlay.line("retire /studio/leak").succeeds();
    std::thread::sleep(REVOCATION_WINDOW);

    let lag = overlay.metrics("edge-0").unwrap().sum("follower_catalogue_lag");
    assert!(lag > 0.0, "the link is slow enough");
    (overlay, downloads)
}

#[test]
fn an_edge_that_is_behind_a_large_publish_still_serves_its_live_names() {
    let (overlay, downloads) = behind_a_large_publish("300kbit");
    assert_eq!(overlay.curl("edge-0", "/studio/live", &[]).0, 200);
    let is_finished = downloads.map(|mut link| {
        let mut rest = Vec::new();
        link.read_to_end(&mut rest).is_ok() && rest.len() > FILE_BYTES
    });
    assert_eq!(is_finished, [false, true]);
    assert_eq!(overlay.curl("edge-0", "/studio/leak", &[]).0, 503);
}

#[test]
fn our_client_opens_a_live_name_at_an_edge_that_is_behind_a_large_publish() {
    let (overlay, _) = behind_a_large_publish("300kbit");
    assert_eq!(overlay.get("/studio/live", &["--timeout", "3"]).unwrap().len(), FILE_BYTES);
    // A player would wait for a busy edge, even when another has denied the name.
    for name in ["/studio/leak", "/studio/absent"] {
        let failure = overlay.line(&format!("get {name} -o gone --timeout 1")).fails_with(5);
        assert!(failure.contains("out of touch"), "{failure}");
    }
}

#[test]
fn a_revoked_key_ends_its_downloads_in_time_at_an_edge_that_is_behind() {
    let (overlay, [_, download]) = behind_a_large_publish("300kbit");
    assert!(download.take_error().unwrap().is_none());
    overlay.revoke_key();
    std::thread::sleep(REVOCATION_WINDOW);
    assert!(download.take_error().unwrap().is_some(), "it has been reset");
    assert!(overlay.get("/studio/live", &["--timeout", "1"]).is_err());
}

#[test]
fn a_channel_leads_to_known_files_at_an_edge_that_is_behind_and_hides_no_new_one() {
    enter_own_network();
    let overlay = overlay();
    std::fs::create_dir(overlay.path("small")).unwrap();
    for version in ["1", "2"] {
        std::fs::write(overlay.path("small/file"), version).unwrap();
        overlay.line(&format!("publish small /studio/a/{version}")).succeeds();
    }
    overlay.line("channel set /studio/stable /studio/a/2").succeeds();
    // Names can be published under a channel that points into its own folder.
    overlay.line("channel set /studio/a /studio/a/2").succeeds();
    assert_eq!(overlay.curl("edge-0", "/studio/a/file", &[]), (200, b"2".into()));
    make_build(&overlay, 18_000);
    slow_down(&overlay, "300kbit");
    overlay.line("publish build /studio/game").succeeds();
    overlay.publish("/studio/a/file", b"its own");
    overlay.line("channel set /studio/stable /studio/a/1").succeeds();
    assert_eq!(overlay.curl("edge-0", "/studio/stable/file", &[]), (200, b"1".into()));
    assert_eq!(overlay.curl("edge-0", "/.ridgeline/channels/studio/stable", &[]).0, 200);
    assert_eq!(overlay.curl("edge-0", "/studio/a/file", &[]).0, 504);
    // The edge cannot say that there is no delta.
    overlay.line("update /studio/stable installed").succeeds();
    assert_eq!(std::fs::read(overlay.path("installed/file")).unwrap(), b"1");
}

#[test]
fn a_take_over_leaves_an_edge_that_is_behind_serving() {
    let (overlay, _) = behind_a_large_publish("300kbit");
    let take_over = || {
        let mut command = Command::new(BINARY);
        command.arg("node").arg(overlay.operator().node_file(&"edge-0".parse().unwrap()));
        command.args(["--take-over", "--until-stdin-closes"]).stdin(Stdio::piped());
        command.stderr(Stdio::null()).spawn().unwrap()
    };
    let logged = |words| {
        std::fs::read_to_string(overlay.path("cluster/logs/edge-0.log")).unwrap().contains(words)
    };
    let status = |name| overlay.curl("edge-0", name, &[]).0;
    let mut declined = take_over();
    eventually("the new process has ended", || {
        assert_eq!(status("/studio/live"), 200);
        declined.try_wait().unwrap().is_some()
    });
    assert!(!declined.wait().unwrap().success());
    assert!(logged("not handing over: the catalogue is behind"));

    output_of(Command::new("tc").args("qdisc del dev lo root".split(' ')));
    let health = format!("http://{}/healthz", overlay.node("edge-0").unwrap().admin);
    let health = || Command::new("curl").args(["-fs", "--noproxy", "*", &health]).output().unwrap();
    eventually("it has caught up", || status("/studio/leak") == 404 && health().status.success());
    let mut next = take_over();
    eventually("it has handed over", || logged("a new process has taken over"));
    eventually("it serves", || status("/studio/live") == 200);
    next.kill().and_then(|()| next.wait()).unwrap();
}

#[test]
fn an_edge_that_starts_behind_a_large_publish_serves_its_live_names() {
    let (mut overlay, _) = behind_a_large_publish("300kbit");
    // No handshake outlasts the ten seconds that the default queue holds.
    output_of(Command::new("tc").args("qdisc add dev lo parent 1:1 bfifo limit 32000".split(' ')));
    overlay.restart("edge-0").unwrap();
    eventually("it has started", || overlay.metrics("edge-0").is_ok());
    std::thread::sleep(Duration::from_secs(5));
    assert_eq!(overlay.curl("edge-0", "/studio/live", &[]).0, 200);
    assert_eq!(overlay.curl("edge-0", "/studio/leak", &[]).0, 503);
    assert!(overlay.metrics("edge-0").unwrap().sum("follower_catalogue_lag") > 0.0);
}

#[test]
fn an_edge_that_starts_behind_a_long_queue_of_pages_serves_its_live_names() {
    let (mut overlay, _) = behind_a_large_publish("300kbit");
    overlay.restart("edge-0").unwrap();
    eventually("it has started", || overlay.metrics("edge-0").is_ok());
    std::thread::sleep(Duration::from_secs(5));
    assert_eq!(overlay.curl("edge-0", "/studio/live", &[]).0, 200);
}

#[test]
fn pages_cost_no_lease_on_a_line_where_rounds_share_their_queue() {
    enter_own_network();
    let overlay = overlay();
    overlay.publish("/studio/live", b"cached");
    assert_eq!(overlay.curl("edge-0", "/studio/live", &[]).0, 200);
    make_build(&overlay, 18_000);
    slow_down(&overlay, "300kbit");
    output_of(Command::new("tc").args("filter del dev lo parent 1: prio 1".split(' ')));
    overlay.line("publish build /studio/game").succeeds();
    let end = Instant::now() + 2 * REVOCATION_WINDOW;
    while Instant::now() < end {
        assert_eq!(overlay.curl("edge-0", "/studio/live", &[]).0, 200);
        std::thread::sleep(Duration::from_millis(200));
    }
    assert!(overlay.metrics("edge-0").unwrap().sum("follower_catalogue_lag") > 0.0);
}

#[test]
fn replacing_a_key_fails_no_download_at_an_edge_with_a_slow_line() {
    enter_own_network();
    let overlay = overlay();
    make_build(&overlay, 3000);
    overlay.line("publish build /studio/game").succeeds();
    overlay.publish("/studio/live", &vec![7; FILE_BYTES]);
    eventually("it serves", || overlay.curl("edge-0", "/studio/live", &[]).0 == 200);
    let mut download = begin_download(&overlay, "/studio/live");
    slow_down(&overlay, "100kbit");
    overlay.line("key add studio").succeeds();
    overlay.line("key resign --all").succeeds();
    overlay.revoke_key();
    std::thread::sleep(REVOCATION_WINDOW);
    output_of(Command::new("tc").args("qdisc del dev lo root".split(' ')));
    let mut rest = Vec::new();
    let is_finished = download.read_to_end(&mut rest).is_ok() && rest.len() > FILE_BYTES;
    assert!(is_finished);
}

#[test]
fn our_clients_download_outlives_new_signatures_at_an_edge_that_is_behind() {
    enter_own_network();
    // More than is read ahead, and little enough for its binding to fit a small packet.
    let (overlay, length) = (overlay(), FILE_BYTES * 3 / 2);
    make_build(&overlay, 6000);
    overlay.line("publish build /studio/game").succeeds();
    overlay.publish("/studio/live", &Vec::from_iter((0..length).map(|at| (at / 4099) as u8)));
    let mut get = overlay.command();
    get.args(["get", "/studio/live", "-o", "-", "--timeout", "10"]);
    let mut get = get.stdout(Stdio::piped()).spawn().unwrap();
    let mut bytes = get.stdout.take().unwrap();
    bytes.read_exact(&mut [0]).unwrap();
    slow_down(&overlay, "100kbit");
    overlay.line("key add studio").succeeds();
    overlay.line("key resign --all").succeeds();
    let rest = std::io::copy(&mut bytes, &mut std::io::sink()).unwrap();
    assert!(get.wait().unwrap().success() && rest + 1 == length as u64);
}

#[test]
fn an_edge_that_is_behind_a_large_publish_serves_no_retired_name_and_says_so() {
    let (overlay, _) = behind_a_large_publish("3mbit");
    let status = |name| overlay.curl("edge-0", name, &[]).0;
    let health = format!("http://{}/healthz", overlay.node("edge-0").unwrap().admin);
    let health = output_of(Command::new("curl").args(["-s", "--noproxy", "*", &health]));
    assert_ne!(status("/studio/leak"), 200);
    assert!(health.contains("catalogue"), "{health}");
    output_of(Command::new("tc").args("qdisc del dev lo root".split(' ')));
    eventually("it has caught up", || status("/studio/leak") == 404);
    assert_eq!(status("/studio/live"), 200);
}

#[test]
fn publishers_that_go_flat_out_keep_no_edge_from_serving() {
    let overlay = overlay();
    overlay.publish("/studio/live", b"cached");
    make_build(&overlay, 5000);
    let end = Instant::now() + REVOCATION_WINDOW + Duration::from_secs(5);
    std::thread::scope(|scope| {
        for publisher in 0..2 {
            let overlay = &overlay;
            scope.spawn(move || {
                for build in (0..).take_while(|_| Instant::now() < end) {
                    overlay.line(&format!("publish build /studio/{publisher}/{build}")).succeeds();
                }
            });
        }
        while Instant::now() < end {
            assert_eq!(overlay.curl("edge-0", "/studio/live", &[]).0, 200);
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}
