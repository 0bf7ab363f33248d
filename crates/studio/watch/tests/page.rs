//! The live page, in front of stand-in nodes.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use ridgeline_metrics::{Counter, Gauge, Registry, endpoint};
use ridgeline_proof::{Addresses, Member, Role, SecretKey, Standing};
use ridgeline_watch::Dashboard;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

const MARKUP: &str = "<img src=x onerror=\"document.title='taken'\">";

/// A node that has sent another megabyte each time that its health is checked.
fn node(runtime: &Runtime, id: &str, revoked: u64, health: Result<(), String>) -> Member {
    let (sent, keys) = (Counter::<u64>::default(), Gauge::<u64, AtomicU64>::default());
    let mut metrics = Registry::with_prefix("ridgeline");
    metrics.register("serve_content_bytes", "", sent.clone());
    metrics.register("follower_keys_revoked", "", keys.clone());
    metrics.register("follower_lease_age_seconds", "", Gauge::<i64>::default());
    keys.set(revoked);
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let admin = listener.local_addr().unwrap();
    runtime.spawn(endpoint::serve(listener, Default::default(), metrics, move || {
        sent.inc_by(1_000_000);
        health.clone().into()
    }));
    Member {
        id: id.parse().unwrap(),
        role: Role::Edge,
        key: SecretKey::generate().public(),
        region: "north".parse().unwrap(),
        group: None,
        addresses: Addresses {
            control: admin,
            publish: None,
            udp: None,
            http: None,
            https: None,
            admin,
            ipv6: None,
            outgoing: Vec::new(),
        },
        standing: Standing::Active,
        serial: 1,
    }
}

fn fetch(page: &Dashboard, path: &str, host: &str) -> String {
    let address: SocketAddr =
        page.url().trim_start_matches("http://").trim_end_matches('/').parse().unwrap();
    let (mut tcp, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(tcp, "GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n").unwrap();
    tcp.read_to_string(&mut response).unwrap();
    response
}

/// A page that has surveyed a healthy edge and a hostile one twice, so that it has rates.
fn start(runtime: &Runtime) -> Dashboard {
    let members =
        [node(runtime, "edge-0", 1, Ok(())), node(runtime, "edge-1", 0, Err(MARKUP.into()))];
    let page = Dashboard::start("127.0.0.1:0".parse().unwrap(), move || members.to_vec()).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while fetch(&page, "/state.json", "localhost").matches("goodput").count() < 2 {
        assert!(Instant::now() < deadline, "no second survey came");
        std::thread::sleep(Duration::from_millis(50));
    }
    page
}

#[test]
fn another_sites_name_cannot_read_the_page() {
    let runtime = Runtime::new().unwrap();
    let page = start(&runtime);
    for (host, status) in [("localhost:1", "200"), ("[::1]:1", "200"), ("localhost.example", "403")]
    {
        assert!(
            fetch(&page, "/state.json", host).starts_with(&format!("HTTP/1.1 {status}")),
            "{host}"
        );
    }
}

#[cfg(feature = "browser-tests")]
#[test]
fn chromium_draws_the_nodes_and_keeps_their_words_as_text() {
    let (runtime, profile) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
    let page = start(&runtime);
    let browser = std::process::Command::new("chromium")
        .args([
            "--headless",
            "--no-sandbox",
            "--no-proxy-server",
            "--disable-background-networking",
        ])
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .args(["--virtual-time-budget=3000", "--dump-dom", &page.url()])
        .output()
        .expect("chromium is installed");
    let document = String::from_utf8(browser.stdout).unwrap();
    for expected in [
        "1 of 2 nodes are healthy",
        "<output>1 of 2</output>",
        "Mbit/s</output>",
        ">north<",
        "class=\"node busy\"",
        "class=\"node unhealthy behind\"",
        "<b class=\"\">edge-1</b> &lt;img src=x",
    ] {
        assert!(document.contains(expected), "no {expected} in {document}");
    }
    assert!(!document.contains("<img"));
}
