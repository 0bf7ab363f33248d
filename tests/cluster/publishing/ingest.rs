//! `ridgeline ingest`, with curl as the game server.

mod queues;
mod refusals;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use serde_json::Value;

use super::start;
use crate::common::{Overlay, eventually, noise, run, text};

pub(super) struct Gateway {
    process: Child,
    pub(super) url: String,
    key: Value,
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Overlay {
    pub(super) fn gateway(&self, options: &[&str]) -> Gateway {
        let key = self.line("ticket key matchmaker.pem").succeeds();
        let mut command = self.command();
        command
            .args(["ingest", "--folder", "/studio/replays", "--json", "--listen", "127.0.0.1:0"])
            .args(options);
        command
            .args(["--public-key", key["public_key"].as_str().unwrap()])
            .env("TMPDIR", self.path(""));
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let ready: Value = serde_json::from_str(&line).unwrap();
        Gateway {
            process,
            url: ready["url"].as_str().unwrap().into(),
            key: ready["key_id"].clone(),
        }
    }

    pub(super) fn token(&self, folder: &str) -> String {
        let minted =
            self.line(&format!("ticket mint --key matchmaker.pem --names {folder} --upload"));
        minted.succeeds()["ticket"].as_str().unwrap().to_owned()
    }
}

/// Sends a chunked body, and gives the status, or 0 if there was none.
pub(super) fn put(url: &str, token: &str, body: &[u8], options: &[&str]) -> u16 {
    let mut curl = Command::new("curl");
    curl.args([
        "-s",
        "--noproxy",
        "*",
        "--path-as-is",
        "-m",
        "100",
        "-o",
        "/dev/null",
        "-w",
        "%{http_code}",
    ]);
    curl.args(["-T", "-", "-H", &format!("Authorization: Bearer {token}"), url]).args(options);
    let mut curl = curl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    // After a refusal, curl reads no further.
    let _ = curl.stdin.take().unwrap().write_all(body);
    String::from_utf8(curl.wait_with_output().unwrap().stdout).unwrap().parse().unwrap()
}

#[test]
fn a_token_adds_whole_files_under_its_folder_and_does_nothing_else() {
    let overlay = start(&[]);
    let gateway = overlay.gateway(&["--max-bytes", "6MB"]);
    let token = overlay.token("/studio/replays/7");
    let send =
        |path: &str, body: &[u8]| put(&format!("{}/studio/{path}", gateway.url), &token, body, &[]);
    let replay = noise(1, 5_000_000);
    assert_eq!([(); 2].map(|()| send("replays/7/a%20b.dem", &replay)), [201, 200]);
    assert_eq!(send("replays/7/a%20b.dem", b"other"), 409);
    assert!(overlay.get("/studio/replays/7/a b.dem", &[]).unwrap() == replay);
    overlay.ridgeline(&["retire", "/studio/replays/7/a b.dem"]).succeeds();
    assert_eq!(send("replays/7/a%20b.dem", &replay), 409);
    let paths =
        ["replays/8/a", "replays/7/.ridgeline/game", "replays/7/../8/a", "replays/7/%2e%2e/a"];
    assert_eq!(paths.map(|path| send(path, b"x")), [403, 403, 400, 400]);
    let game = format!("{}/studio/game/1", gateway.url);
    assert_eq!(
        [&overlay.token("/studio/game"), "forged"].map(|token| put(&game, token, b"x", &[])),
        [403, 401]
    );

    for (rest, status) in [
        ("Content-Length: 10\r\n\r\nhalf", "400"),
        ("Transfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n", "400"),
        ("Content-Range: bytes 0-3/10\r\nContent-Length: 4\r\n\r\nhalf", "400"),
        ("\r\n", "411"),
        ("Content-Length: 7000000\r\n\r\n", "413"),
    ] {
        let mut stream = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
        let head = format!(
            "PUT /studio/replays/7/cut HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n"
        );
        stream.write_all((head + rest).as_bytes()).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        assert_eq!(response.split(' ').nth(1), Some(status), "{rest}");
    }
    assert_eq!(overlay.listed("names"), 0);
}

#[test]
fn a_gateway_with_an_add_only_key_takes_https_and_says_when_origins_are_down() {
    let mut overlay = start(&[]);
    overlay.line("key add studio --folder /studio/replays --add-only").succeeds();
    let [chain, key] = ["chain.pem", "key.pem"].map(|file| overlay.path(file));
    let request =
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1";
    run(
        "openssl",
        &Vec::from_iter(request.split(' ').chain(["-out", text(&chain), "-keyout", text(&key)])),
    );
    let gateway = overlay.gateway(&[
        "--certificate",
        text(&chain),
        "--private-key",
        text(&key),
        "--timeout",
        "8",
    ]);
    let token = overlay.token("/studio/replays");
    let send = |file| {
        put(
            &format!("{}/studio/replays/{file}", gateway.url),
            &token,
            b"x",
            &["--cacert", text(&chain)],
        )
    };
    assert_eq!([1, 1].map(send), [201, 200]);
    overlay.kill("origin-0").unwrap();
    overlay.kill("origin-1").unwrap();
    assert_eq!(send(2), 503);
    overlay.revive("origin-0");
    assert_eq!(send(2), 201);
}

#[test]
fn nothing_that_a_gateway_has_acknowledged_is_lost_with_it_and_an_origin() {
    let mut overlay = start(&[]);
    let [doomed, lasting] = [(); 2].map(|()| overlay.gateway(&[]));
    let urls = [doomed.url.clone(), lasting.url.clone()];
    let token = overlay.token("/studio/replays");
    let replay =
        |number: u64| noise(number, if number.is_multiple_of(8) { 3_000_000 } else { 20_000 });
    let next = AtomicU64::new(0);
    let server = || {
        while let number @ 0..48 = next.fetch_add(1, Ordering::Relaxed) {
            let send =
                |url| put(&format!("{url}/studio/replays/{number}"), &token, &replay(number), &[]);
            let mut tries = urls.iter().cycle().skip(number as usize).take(6);
            assert!(tries.any(|url| matches!(send(url), 200 | 201)), "{number}");
        }
    };
    thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(server);
        }
        eventually("uploads are under way", || next.load(Ordering::Relaxed) >= 20);
        drop(doomed);
        overlay.wipe("origin-0");
    });
    for number in 0..48 {
        assert!(overlay.get(&format!("/studio/replays/{number}"), &[]).unwrap() == replay(number));
    }
}

#[test]
fn a_killed_gateway_leaves_no_body_behind() {
    let overlay = start(&[]);
    let gateway = overlay.gateway(&[]);
    let token = overlay.token("/studio/replays");
    let mut stream = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
    let head =
        format!("PUT /studio/replays/a HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}");
    write!(stream, "{head}\r\nContent-Length: 10\r\nExpect: 100-continue\r\n\r\n").unwrap();
    // It asks for the body once it has a file for it.
    stream.read_exact(&mut [0; 12]).unwrap();
    drop(gateway);
    for file in std::fs::read_dir(overlay.path("")).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        assert!(!name.starts_with("ridgeline-") && !name.starts_with(".tmp"), "{name}");
    }
}

#[test]
fn a_gateway_takes_the_key_for_its_very_folder() {
    let overlay = start(&[]);
    let added = overlay.line("key add studio --folder /studio/replays --add-only").succeeds();
    overlay.revoke_key();
    let gateway = overlay.gateway(&[]);
    assert_eq!(gateway.key, added["key_id"]);
    let url = format!("{}/studio/replays/a", gateway.url);
    assert_eq!(put(&url, &overlay.token("/studio/replays"), b"a", &[]), 201);
}
