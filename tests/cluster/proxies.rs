//! Proxies that refuse tunnels, as Squid does for these ports, and pass only ordinary requests.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use ridgeline_client::{Client, Config, Error, Via};

use crate::common::cache::connect_from;
use crate::common::{Overlay, noise};
use crate::paid::{PAID, mint, sell};

/// Passes one request. Then it closes, or if it is `silent`, does so only when the next one comes.
fn pass_one_request(player: TcpStream, source: [u8; 4], silent: bool) -> io::Result<()> {
    let mut lines = BufReader::new(&player).lines().map_while(Result::ok);
    let first = lines.next().unwrap_or_default();
    let headers = lines.by_ref().take_while(|line| !line.is_empty());
    let ours = String::from_iter(
        headers.filter(|line| line.starts_with("ridgeline-")).map(|line| line + "\r\n"),
    );
    let Some((edge, rest)) = first.strip_prefix("GET http://").and_then(|it| it.split_once('/'))
    else {
        return (&player).write_all(b"HTTP/1.1 403 Forbidden\r\n\r\n");
    };
    let mut upstream = BufReader::new(connect_from(source, edge.parse().unwrap())?);
    write!(upstream.get_mut(), "GET /{rest}\r\nhost: {edge}\r\n{ours}connection: close\r\n\r\n")?;
    let mut head = String::new();
    while upstream.read_line(&mut head)? > 2 {}
    if silent {
        head = head.replace("connection: close\r\n", "");
    }
    io::copy(&mut head.as_bytes().chain(upstream), &mut &player)?;
    if silent {
        lines.next();
    }
    Ok(())
}

/// Gives its URL.
pub fn start_proxy(silent: bool) -> String {
    start_proxy_with(1, silent)
}

/// The same for one that calls edges from so many addresses in turn.
fn start_proxy_with(addresses: u8, silent: bool) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (player, host) in listener.incoming().flatten().zip((1..=addresses).cycle()) {
            std::thread::spawn(move || pass_one_request(player, [127, 0, 0, host], silent));
        }
    });
    url
}

fn small_overlay() -> Overlay {
    Overlay::start_with(|plan| (plan.registries, plan.origins) = (1, 1))
}

fn get_through(proxy: &str) {
    let (bytes, overlay) = (noise(3, 20_000_001), small_overlay());
    overlay.publish("/studio/patch", &bytes);
    overlay.publish("/studio/empty", b"");
    for (name, code, expected) in [("patch", 0, &bytes[..]), ("empty", 0, b""), ("never", 3, b"")] {
        let mut get = overlay.command();
        get.args(["get", &format!("/studio/{name}"), "-o", "-", "--via", "http"]);
        get.env("HTTP_PROXY", proxy).env("HTTPS_PROXY", proxy);
        let output = get.env_remove("NO_PROXY").env_remove("no_proxy").output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{}", String::from_utf8_lossy(&output.stderr));
        assert!(output.stdout == expected);
    }
}

#[test]
fn a_proxy_that_passes_only_ordinary_requests_is_enough() {
    get_through(&start_proxy(false));
}

#[test]
fn a_proxy_may_close_an_idle_connection_just_as_it_is_used_again() {
    get_through(&start_proxy(true));
}

#[test]
fn a_paid_download_passes_a_proxy_that_has_several_addresses() {
    let overlay = small_overlay();
    let bytes = sell(&overlay, 100_000);
    let mut config = Config::of(overlay.config()).unwrap();
    config.ticket = mint(&overlay, "--names /studio/dlc").into();
    config.via = Some(Via::Http);
    let through = |addresses| {
        let mut config = config.clone();
        config.proxy = Some(start_proxy_with(addresses, false));
        let client = Client::new(config).unwrap();
        let download = async { client.get(&PAID.parse().unwrap()).await?.to_vec().await };
        tokio::runtime::Runtime::new().unwrap().block_on(download)
    };
    assert!(through(1).unwrap() == bytes);
    assert!(through(250).unwrap() == bytes);
}

/// Passes one request as a virus scanner does: it sends nothing until the whole response has crossed a slow line.
fn scan_one_request(player: TcpStream, fetched: &AtomicUsize) -> io::Result<()> {
    let mut lines = BufReader::new(&player).lines().map_while(Result::ok);
    let first = lines.next().unwrap_or_default();
    lines.find(String::is_empty);
    let mut response = b"HTTP/1.1 403 Forbidden\r\n\r\n".to_vec();
    if let Some((edge, rest)) =
        first.strip_prefix("GET http://").and_then(|url| url.split_once('/'))
    {
        let mut upstream = TcpStream::connect(edge)?;
        write!(upstream, "GET /{rest}\r\nhost: {edge}\r\nconnection: close\r\n\r\n")?;
        response.clear();
        fetched.fetch_add(upstream.read_to_end(&mut response)?, Ordering::Relaxed);
        std::thread::sleep(Duration::from_micros(5) * response.len() as u32);
    }
    (&player).write_all(&response)
}

#[test]
fn what_a_scanner_holds_back_is_not_fetched_twice() {
    let overlay = small_overlay();
    // The first ends exactly where the first request for a part of its run does.
    let files = [("/studio/short", noise(3, 64 << 10)), ("/studio/long", noise(4, 1 << 20))];
    for (name, bytes) in &files {
        overlay.publish(name, bytes);
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = Config::of(overlay.config()).unwrap();
    config.proxy = Some(format!("http://{}", listener.local_addr().unwrap()));
    config.via = Some(Via::Http);
    let fetched = Arc::new(AtomicUsize::new(0));
    let counter = fetched.clone();
    std::thread::spawn(move || {
        for player in listener.incoming().flatten() {
            let counter = counter.clone();
            std::thread::spawn(move || scan_one_request(player, &counter));
        }
    });
    let client = Client::new(config).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for (name, bytes) in files {
        let download = async { client.get(&name.parse().unwrap()).await?.to_vec().await };
        assert!(runtime.block_on(download).unwrap() == bytes);
    }
    let fetched = fetched.load(Ordering::Relaxed);
    assert!(fetched < 3 << 19, "{fetched}");
}

#[test]
fn a_frozen_edge_behind_a_proxy_does_not_hold_up_a_denial() {
    let overlay = small_overlay();
    let mut config = Config::of(overlay.config()).unwrap();
    (config.proxy, config.via) = (Some(start_proxy(false)), Some(Via::Http));
    let (runtime, name) = (tokio::runtime::Runtime::new().unwrap(), "/studio/no".parse().unwrap());
    let client = Client::new(config).unwrap();
    assert!(matches!(runtime.block_on(client.open(&name)), Err(Error::NotFound(_))));
    overlay.pause("edge-0").unwrap();
    let outcome = runtime.block_on(client.open(&name));
    assert!(matches!(outcome, Err(Error::NotFound(_))), "{outcome:?}");
}
