//! Chromium, during a flood.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use ridgeline_traffic::attack::{Flood, Kind, Plan, Stream};
use serde_json::{Value, json};

use crate::common::Overlay;
use crate::{overlay, program, url, video};

/// Opens `player.html`, and returns what it reports.
fn run_player(overlay: &Overlay) -> Value {
    let page = concat!("file://", env!("CARGO_MANIFEST_DIR"), "/tests/programs/player.html");
    let mut chromium = program(overlay, "timeout");
    chromium.args(["90", "chromium", "--headless", "--disable-gpu", "--no-first-run"]);
    chromium.args(["--disable-background-networking", "--disable-component-update"]);
    chromium.args(["--disable-sync", "--disable-quic", "--no-proxy-server"]);
    chromium.arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    chromium.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    chromium.args(["--enable-logging=stderr", "--user-data-dir=profile"]);
    chromium.arg(format!("{page}#{}", url(overlay, ""))).stderr(Stdio::piped());
    let mut browser = chromium.spawn().unwrap();
    let log = BufReader::new(browser.stderr.take().unwrap()).lines().map_while(Result::ok);
    let result = log.inspect(|line| eprintln!("{line}")).find_map(|line| {
        serde_json::from_str(line.split_once("RESULT ")?.1.split_once(" END")?.0).ok()
    });
    let pid = rustix::process::Pid::from_child(&browser);
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    browser.wait().unwrap();
    result.expect("the page reported")
}

#[test]
fn chromium_plays_and_seeks_during_a_flood_and_runs_no_published_script() {
    let overlay = overlay();
    video::record(&overlay, 60, &["match.mp4"]);
    overlay.ridgeline(&["publish", "match.mp4", "/studio/match.mp4"]).succeeds();
    overlay.publish("/studio/page.html", b"<script>parent.postMessage(name, '*')</script>");
    let rates = [
        (Kind::FakeRoots, 40_000),
        (Kind::MissingNames, 20_000),
        (Kind::MissingUrls, 500),
        (Kind::SlowReaders, 100),
    ];
    let flood = Flood::start(&Plan {
        config: overlay.config_path().into(),
        target: "edge-0".into(),
        streams: rates.map(|(kind, rate)| Stream { kind, rate }).into(),
        names: vec!["/studio/match.mp4".parse().unwrap()],
        unserved: Vec::new(),
        threads: 1,
        duration: Duration::from_secs(90),
    })
    .unwrap();

    let reported = run_player(&overlay);
    assert!(flood.stop().unwrap() > 0);
    let length = std::fs::metadata(overlay.path("match.mp4")).unwrap().len();
    let range = format!("bytes {}-{}/{length}", length - 10, length - 1);
    // The same page does run its script once it is copied to the player's own origin.
    assert_eq!(reported, json!({"played": [0, 50, 20], "range": range, "scriptsRun": ["copied"]}));
}
