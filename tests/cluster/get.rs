//! `ridgeline get` as a process: its options, and what it leaves when it is killed.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use ridgeline_overlay::local::Tweak;
use ridgeline_proof::catalogue::EntryProof;
use ridgeline_proof::{Attestation, Hash, Name, Nonce, Time, codec};
use ridgeline_wire::frame::{HEADER_BYTES, Header, Kind, LEVEL, Request, encode_hello};
use ridgeline_wire::{Ask, Refusal};

use crate::common::{BINARY, Outcome, Overlay, eventually, noise};

fn overlay_with(bytes: &[u8]) -> Overlay {
    let overlay = Overlay::start_with(|plan| (plan.registries, plan.origins) = (1, 1));
    overlay.publish("/studio/patch", bytes);
    overlay
}

#[test]
fn bad_options_are_named_and_odd_ones_work() {
    let bytes = noise(1, 100_000);
    let overlay = overlay_with(&bytes);
    for (options, code, cause) in [
        (&["-o", "out", "--range", "9-3"][..], 2, "FIRST is past LAST"),
        (&["-o", "out", "--range", "100000-"], 2, "there is no byte 100000"),
        (&["-o", "out", "--edge", "edge-9"], 2, "lists no edge edge-9"),
        (&["-o", "out", "--timeout", "0"], 2, "seconds above 0"),
        (&["-o", "-"], 2, "both need stdout"),
        (&["-o", "missing/out"], 1, "cannot write missing/out"),
        (&["-o", "cluster"], 1, "names a folder"),
        (&["-o", "new/"], 1, "names a folder"),
    ] {
        let error =
            overlay.ridgeline(&[&["get", "/studio/patch"], options].concat()).fails_with(code);
        assert!(error.contains(cause), "{error}");
    }
    let error = overlay.ridgeline(&["update", "/studio/patch", "game"]).fails_with(3);
    assert!(error.contains("there is no channel /studio/patch"), "{error}");
    assert_eq!(
        overlay.get("/studio/patch", &["--range", "99990-200000"]).unwrap(),
        bytes[99_990..]
    );
    let output = overlay.command().args(["get", "/studio/patch", "-o", "-"]).output().unwrap();
    assert!(output.status.success() && output.stdout == bytes);
}

#[test]
fn a_killed_get_leaves_no_file_and_the_next_keeps_its_progress() {
    let bytes = noise(2, 60_000_000);
    let mut overlay = overlay_with(&bytes);
    // A slow origin makes the download last long enough to be killed.
    overlay.tweak(&Tweak::settings("origin", "serve.uplink_mbit = 100")).unwrap();
    overlay.revive("origin-0");
    let folder = overlay.path("downloads");
    fs::create_dir(&folder).unwrap();
    let words = ["get", "/studio/patch", "-o", "downloads/patch"];
    let mut first = overlay.command().current_dir(overlay.path("")).args(words).spawn().unwrap();
    let stored = || -> u64 {
        fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
    };
    eventually("a part is stored", || stored() > 3_000_000);
    first.kill().and_then(|()| first.wait()).unwrap();
    assert!(!folder.join("patch").exists());

    let missing = bytes.len() as u64 - stored();
    let fetched = overlay.ridgeline(&words).succeeds()["bytes_downloaded"].as_u64().unwrap();
    assert!(fetched < missing * 103 / 100 + 100_000, "{fetched} for {missing}");
    assert!(fs::read(folder.join("patch")).unwrap() == bytes);
    assert_eq!(stored(), bytes.len() as u64);
}

/// The pipe holds the download still while its only edge is replaced.
#[test]
fn a_download_outlives_a_restart_of_its_only_edge() {
    let bytes = noise(3, 60_000_000);
    let mut overlay = overlay_with(&bytes);
    for via in ["udp", "http"] {
        let mut get = overlay.command();
        get.args(["get", "/studio/patch", "-o", "-", "--edge", "edge-0", "--via", via]);
        let (mut get, mut got) = (get.stdout(Stdio::piped()).spawn().unwrap(), vec![0; 1000]);
        let mut output = get.stdout.take().unwrap();
        output.read_exact(&mut got).unwrap();
        overlay.kill("edge-0").and_then(|()| overlay.restart("edge-0")).unwrap();
        output.read_to_end(&mut got).unwrap();
        assert!(get.wait().unwrap().success() && got == bytes, "via {via}");
    }
}

#[test]
fn the_proxy_of_the_environment_is_used_unless_no_proxy_names_the_edge() {
    let overlay = overlay_with(b"patch");
    // No edge answers there, so only a download that passes it by can succeed.
    let proxy = overlay.node("edge-0").unwrap().admin;
    let get = |variable: &str, exempt: &str| {
        let mut command = overlay.command();
        command.args(["get", "/studio/patch", "--via", "http", "--timeout", "2", "-o"]);
        command.arg(overlay.path("patch")).env(variable, format!("http://{proxy}"));
        Outcome::of(command.env("NO_PROXY", exempt))
    };
    for variable in ["HTTP_PROXY", "https_proxy"] {
        let refused = get(variable, "example.com");
        assert!(refused.stderr.contains(&format!("the proxy {proxy}: ")), "{refused:?}");
        get(variable, "example.com, 127.0.0.0/8").succeeds();
    }
}

#[test]
fn an_edge_proves_a_retire_to_those_who_know_how_to_ask() {
    let overlay = overlay_with(b"patch");
    overlay.ridgeline(&["retire", "/studio/patch"]).succeeds();
    let config = overlay.config();
    let mut edge = TcpStream::connect(config.known_edges().unwrap().current[0].udp).unwrap();
    let mut hello = Vec::new();
    encode_hello(&[], &mut hello);
    edge.write_all(&hello).unwrap();
    let mut put = |request: Request| loop {
        let (mut bytes, mut header) = (Vec::new(), [0; HEADER_BYTES]);
        request.encode(&mut bytes);
        edge.write_all(&bytes).unwrap();
        let header = loop {
            edge.read_exact(&mut header).unwrap();
            if header != Header::ALIVE.encode() {
                break Header::decode(header).unwrap();
            }
        };
        let mut body = vec![0; header.length];
        edge.read_exact(&mut body).unwrap();
        if header.kind != Kind::Refused(Refusal::Busy) {
            break (header, body);
        }
    };
    assert_eq!(put(Request::Level(LEVEL)).0, Header::greeting());
    assert_eq!(put(Request::Unknown(9)).0, Header::refused(9, Refusal::Unavailable));

    let nonce = Nonce { value: Hash::of(b"nonce"), drawn: Time::now() };
    let bulletin = put(Request::Ask(9, Ask::Bulletin { nonce: nonce.value })).1;
    let bulletin = codec::decode::<Attestation>(&bulletin).unwrap().check(&config.anchor, &nonce);
    let head = bulletin.unwrap().bulletin().catalogue;
    let (name, catalogue_size) = ("/studio/patch".parse::<Name>().unwrap().id(), head.size);
    let proof = put(Request::Ask(9, Ask::Entry { name, catalogue_size, page: 0 })).1;
    let proof: EntryProof = codec::decode(&proof).unwrap();
    assert!(proof.check_any(&name, &head).unwrap().is_none());
    let refusal = put(Request::Ask(9, Ask::Binding { name, catalogue_size, page: 0 })).0;
    assert_eq!(refusal, Header::refused(9, Refusal::NotFound));
}

#[test]
fn no_report_follows_the_bytes_when_stdout_is_named_by_its_path() {
    let overlay = overlay_with(b"only this");
    for path in ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"] {
        let output = overlay.command().args(["get", "/studio/patch", "-o", path]).output().unwrap();
        assert_eq!((output.status.code(), &output.stdout[..]), (Some(0), &b"only this"[..]));
    }
}

/// With no file allowed to grow, the kernel kills it at its first write, which is of what it has learned.
#[test]
fn what_a_killed_get_left_beside_the_learned_edges_is_removed_by_the_next() {
    let overlay = overlay_with(b"patch");
    overlay.line("overlay export launcher player").succeeds();
    let get = |limit: &str| {
        let script = format!(r#"ulimit -c 0; {limit} exec "$@" get /studio/patch -o -"#);
        // Whatever runs the tests may ignore that signal.
        let mut get = Command::new("env");
        get.args(["--default-signal=XFSZ", "sh"]);
        get.args(["-c", &script, "sh", BINARY, "--config", "player/ridgeline.toml"]);
        get.current_dir(overlay.path("")).env("XDG_CACHE_HOME", overlay.path("cache"));
        get.output().unwrap().status
    };
    eventually("it is killed as it writes", || get("ulimit -f 0;").code().is_none());
    assert!(get("").success());
    let names = fs::read_dir(overlay.path("cache/ridgeline")).unwrap();
    let mut names = names.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let stray = names.find(|name| !name.starts_with("edges-") || name.ends_with(".tmp"));
    assert_eq!(stray, None);
}
