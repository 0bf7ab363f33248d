//! What a gateway refuses, and how it says so.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::{fs, thread};

use super::{put, start};
use crate::common::{eventually, text};

#[test]
fn a_secrets_bare_digits_are_refused_and_a_checksum_is_not() {
    let overlay = start(&[]);
    let gateway = overlay.gateway(&[]);
    let token = overlay.token("/studio/replays");
    let digits = "5a".repeat(32);
    let send = |file| {
        put(&format!("{}/studio/replays/{file}", gateway.url), &token, digits.as_bytes(), &[])
    };
    assert_eq!(["game.secret", "1.dem.sha256"].map(send), [422, 201]);
}

#[test]
fn an_upload_whose_condition_is_false_publishes_nothing() {
    let overlay = start(&[]);
    let gateway = overlay.gateway(&[]);
    let url = format!("{}/studio/replays/1", gateway.url);
    assert_eq!(put(&url, &overlay.token("/studio/replays"), b"1", &["-H", "If-Match: *"]), 412);
    assert_eq!(overlay.listed("names"), 0);
}

/// Sends the head of an upload that has these further headers.
fn begin(url: &str, token: &str, headers: &str) -> TcpStream {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let head =
        format!("PUT /studio/replays/1 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}");
    stream.write_all(format!("{head}\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
    stream
}

fn status_on(mut stream: &TcpStream) -> String {
    let mut line = [0; 12];
    stream.read_exact(&mut line).unwrap();
    String::from_utf8_lossy(&line[9..]).into()
}

#[test]
fn a_client_that_reads_only_after_it_has_sent_all_gets_its_refusal() {
    let overlay = start(&[]);
    let gateway = overlay.gateway(&[]);
    let body = vec![0; 40 << 20];
    let mut stream = begin(&gateway.url, "forged", &format!("Content-Length: {}", body.len()));
    stream.write_all(&body).unwrap();
    assert_eq!(status_on(&stream), "401");
}

#[test]
fn one_token_cannot_take_every_connection() {
    let overlay = start(&[]);
    let gateway = overlay.gateway(&[]);
    let greedy = overlay.token("/studio/replays");
    let mut held = Vec::new();
    for _ in 0..2048 {
        let stream = begin(&gateway.url, &greedy, "Content-Length: 9\r\nExpect: 100-continue");
        if status_on(&stream) == "100" {
            held.push(stream);
        }
    }
    assert!(held.len() < 2048);
    let url = format!("{}/studio/replays/other/1", gateway.url);
    assert_eq!(put(&url, &overlay.token("/studio/replays/other"), b"1", &[]), 201);
}

#[test]
fn a_key_that_leaves_the_file_of_token_keys_counts_no_more() {
    let overlay = start(&[]);
    let [old, new] = ["old", "new"].map(|key| {
        overlay.line(&format!("ticket key {key}.pem --public {key}.pub")).succeeds();
        let mint = format!("ticket mint --key {key}.pem --names /studio/replays --upload");
        overlay.line(&mint).succeeds()["ticket"].as_str().unwrap().to_owned()
    });
    let gateway = overlay.gateway(&["--token-keys", text(&overlay.path("old.pub"))]);
    let send = |token| put(&format!("{}/studio/replays/1", gateway.url), token, b"1", &[]);
    assert_eq!(send(&old), 201);
    fs::rename(overlay.path("new.pub"), overlay.path("old.pub")).unwrap();
    eventually("the old key is refused", || send(&old) == 401);
    assert_eq!(send(&new), 200);
}

#[test]
fn a_file_of_token_keys_that_is_gone_holds_back_no_change_of_another() {
    let overlay = start(&[]);
    let [gone, old, new] = ["gone", "old", "new"].map(|key| {
        overlay.line(&format!("ticket key {key}.pem --public {key}.pub")).succeeds();
        let mint = format!("ticket mint --key {key}.pem --names /studio/replays --upload");
        overlay.line(&mint).succeeds()["ticket"].as_str().unwrap().to_owned()
    });
    let files = ["gone.pub", "old.pub"].map(|file| overlay.path(file));
    let gateway =
        overlay.gateway(&["--token-keys", text(&files[0]), "--token-keys", text(&files[1])]);
    let send = |token| put(&format!("{}/studio/replays/1", gateway.url), token, b"1", &[]);
    assert_eq!(send(&old), 201);
    fs::remove_file(&files[0]).unwrap();
    fs::rename(overlay.path("new.pub"), &files[1]).unwrap();
    eventually("the old key is refused", || send(&old) == 401);
    assert_eq!([send(&new), send(&gone)], [200, 200]);
}

#[test]
fn two_gateways_with_keys_of_their_own_take_one_upload_at_once() {
    let mut overlay = start(&[]);
    let gateways = ["one", "two"].map(|folder| {
        let key = overlay.line("key add studio --folder /studio/replays --add-only").succeeds();
        let key = key["key_id"].as_str().unwrap();
        overlay.line(&format!("overlay export publisher studio {folder} --key {key}")).succeeds();
        let config = overlay.path(folder).join("ridgeline.toml");
        overlay.gateway(&["--timeout", "60", "--config", text(&config)])
    });
    assert_ne!(gateways[0].key, gateways[1].key);
    let token = &overlay.token("/studio/replays");
    overlay.kill("origin-1").and_then(|()| overlay.kill("origin-2")).unwrap();
    let mut statuses = thread::scope(|scope| {
        let puts = gateways.each_ref().map(|gateway| {
            let looks = || {
                let metrics = overlay.metrics("registry-0").unwrap();
                metrics.sum_where("registry_requests_total", "kind", "outlook")
            };
            let before = looks();
            let url = format!("{}/studio/replays/1", gateway.url);
            let sent = scope.spawn(move || put(&url, token, b"1", &[]));
            eventually("it has found the name free", || looks() > before);
            sent
        });
        overlay.revive("origin-1");
        puts.map(|sent| sent.join().unwrap())
    });
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 201]);
}
