//! `usage` and the access log, beside what players counted.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use ridgeline_overlay::local::Tweak;
use serde_json::{Value, json};

use crate::common::{Overlay, eventually, noise};

fn usage(overlay: &Overlay, options: &str) -> Value {
    overlay.line(format!("usage {options}").trim_end()).succeeds()["publishers"].take()
}

/// The bytes and downloads of one name.
fn of(publisher: &Value, name: &str) -> (f64, f64) {
    let rows = publisher["releases"].as_array().cloned().unwrap_or_default();
    let row = rows.into_iter().find(|row| row["name"] == name).unwrap_or_default();
    (row["bytes"].as_f64().unwrap_or(0.0), row["downloads"].as_f64().unwrap_or(0.0))
}

#[test]
fn usage_is_what_players_counted_also_after_an_edge_and_a_replica_are_lost() {
    let mut overlay = Overlay::start();
    fs::create_dir_all(overlay.path("build/data")).unwrap();
    for file in 0..300 {
        fs::write(overlay.path(&format!("build/data/{file}")), noise(file, 20_000)).unwrap();
    }
    overlay.line("publish build /studio/game/1 --channel /studio/stable").succeeds();
    overlay.publish("/studio/a \"replay\", {1}", &noise(0, 3_000_000));
    overlay.line("publisher add rival").succeeds();
    overlay.publish("/rival/file", &noise(1, 1000));
    overlay.line("overlay export publisher studio studio").succeeds();

    let mut counted = 0.0;
    for player in 0..4 {
        let update = format!("update /studio/stable install-{player} --edge edge-{}", player % 2);
        counted += overlay.line(&update).succeeds()["bytes_downloaded"].as_f64().unwrap();
    }
    counted +=
        overlay.line("get /studio/game/1 -o got").succeeds()["bytes_downloaded"].as_f64().unwrap();
    let replay = "/studio/a%20%22replay%22,%20%7B1%7D";
    assert_eq!(overlay.curl("edge-0", replay, &[]).0, 200);
    assert_eq!(overlay.curl("edge-0", replay, &["-r", "1-1500000"]).0, 206);
    assert_eq!(overlay.curl("edge-0", "/rival/file", &[]).0, 200);
    let is_right = |overlay: &Overlay| {
        let all = usage(overlay, "");
        let (bytes, downloads) = of(&all[0], "/studio/game/1");
        (bytes / counted - 1.0).abs() < 0.01
            && downloads == 5.0
            && of(&all[0], "/studio/a \"replay\", {1}") == (4_500_000.0, 1.5)
            && all[1]["bytes"] == 1000
    };
    eventually("the figures have come", || is_right(&overlay));
    let shown =
        |id| overlay.metrics(id).unwrap().sum_where("registry_served_bytes", "publisher", "rival");
    // Once for the publisher, and once for its file.
    eventually("each replica has them", || {
        ["registry-0", "registry-1", "registry-2"].map(shown) == [2000.0; 3]
    });

    overlay.wipe("edge-0");
    overlay.wipe("registry-0");
    overlay.revive("registry-0");
    assert!(is_right(&overlay));
    let own = usage(&overlay, "--config studio/ridgeline.toml --since 1h");
    assert_eq!(own, json!([usage(&overlay, "studio")[0]]));
    assert_eq!(usage(&overlay, "--since 2200-01-01T00:00:00Z"), json!([]));
    overlay.line("usage rival --config studio/ridgeline.toml").fails_with(1);
    overlay.line("usage nobody").fails_with(3);
}

/// A player who reads 100 kB of a file and then stalls.
fn stalled_player(overlay: &Overlay, name: &str) -> (TcpStream, usize) {
    let mut stream = TcpStream::connect(overlay.node("edge-0").unwrap().http.unwrap()).unwrap();
    let mut start = vec![0; 100_000];
    write!(stream, "GET {name} HTTP/1.1\r\nHost: edge\r\n\r\n").unwrap();
    stream.read_exact(&mut start).unwrap();
    let body = start.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4;
    (stream, start.len() - body)
}

#[test]
fn what_is_left_in_an_edges_sockets_is_not_counted() {
    let mut overlay = Overlay::start_with(|it| (it.registries, it.cores, it.edges) = (1, 1, 1));
    for (name, is_edge_killed) in [("/studio/left", false), ("/studio/killed", true)] {
        overlay.publish(name, &noise(1, 8 << 20));
        let mut players = Vec::from_iter((0..10).map(|_| stalled_player(&overlay, name)));
        let is_right = |overlay: &Overlay, players: &[(TcpStream, usize)]| {
            let unread = |stream: &TcpStream| stream.peek(&mut vec![0; 8 << 20]).unwrap();
            let received: usize = players.iter().map(|(stream, read)| read + unread(stream)).sum();
            (of(&usage(overlay, "")[0], name).0 / received as f64 - 1.0).abs() < 0.01
        };
        eventually("the figure is what they have received", || is_right(&overlay, &players));
        let before = of(&usage(&overlay, "")[0], name).0;
        match is_edge_killed {
            true => overlay.revive("edge-0"),
            false => players.clear(),
        }
        // Its figure comes after any that the others' end has caused.
        let mark = format!("{name}-mark");
        overlay.publish(&mark, b"mark");
        overlay.get(&mark, &[]).unwrap();
        eventually("a later figure has come", || of(&usage(&overlay, "")[0], &mark).0 > 0.0);
        assert!((of(&usage(&overlay, "")[0], name).0 / before - 1.0).abs() < 0.01, "{name}");
    }
}

#[test]
fn the_access_log_has_a_line_for_each_request_and_counts_what_it_drops() {
    let folder = tempfile::tempdir().unwrap();
    let log = folder.path().join("access");
    let mut overlay = Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
        plan.tweaks.push(Tweak::settings("edge", &format!("serve.access_log = {log:?}")));
    });
    overlay.publish("/studio/file", b"bytes");

    overlay.curl("edge-0", "/studio/file", &[]);
    overlay.curl("edge-0", "/studio/%22%0Anone", &[]);
    overlay.get("/studio/file", &[]).unwrap();
    let lines = || Vec::from_iter(fs::read_to_string(&log).unwrap().lines().map(str::to_owned));
    eventually("all are logged", || lines().len() >= 3);
    let lines: Vec<Value> = lines().iter().map(|it| serde_json::from_str(it).unwrap()).collect();
    let fields = |line: usize, keys: [&str; 3]| json!(keys.map(|key| &lines[line][key]));
    assert_eq!(fields(0, ["path", "status", "length"]), json!(["/studio/file", 200, 5]));
    assert_eq!(
        fields(1, ["path", "status", "address"]),
        json!(["/studio/%22%0Anone", 404, "127.0.0.1"])
    );
    assert_eq!(fields(2, ["protocol", "name", "length"]), json!(["asks", "/studio/file", 5]));

    assert_eq!(lines[0]["sent"], 5);

    for count in 4..8 {
        overlay.curl("edge-0", "/studio/file", &[]);
        overlay.stop("edge-0").unwrap();
        assert_eq!(fs::read_to_string(&log).unwrap().lines().count(), count, "the last is lost");
        overlay.revive("edge-0");
    }

    overlay.publish("/studio/long", &noise(1, 40 << 20));
    let edge = overlay.nodes().iter().find_map(|node| node.http).unwrap();
    let mut viewer = TcpStream::connect(edge).unwrap();
    viewer.write_all(b"GET /studio/long?ticket=hidden HTTP/1.0\r\n\r\n").unwrap();
    viewer.read_exact(&mut [0; 1000]).unwrap();
    drop(viewer);
    let last = || fs::read_to_string(&log).unwrap().lines().last().unwrap().to_owned();
    eventually("a response that was cut short is logged", || last().contains("\"/studio/long\""));
    let cut: Value = serde_json::from_str(&last()).unwrap();
    assert!((1..40 << 20).contains(&cut["sent"].as_u64().unwrap()), "{cut}");
    assert!(cut["duration_ms"].as_f64() >= cut["first_byte_ms"].as_f64());

    drop(folder);
    assert_eq!(overlay.curl("edge-0", "/studio/file", &[]).0, 200);
    eventually("the line is dropped", || {
        overlay.metrics("edge-0").unwrap().sum("serve_access_log_dropped") == 1.0
    });
}

#[test]
fn one_get_of_a_secret_file_is_one_download() {
    let overlay = Overlay::start();
    fs::write(overlay.path("replay"), noise(1, 100_000)).unwrap();
    overlay.line("secret new one").succeeds();
    overlay.line("publish replay /studio/replay --secret one").succeeds();
    overlay.line("get /studio/replay -o copy --secret one").succeeds();
    let counted = || of(&usage(&overlay, "studio")[0], "/studio/replay");
    eventually("its blocks, which came last, are counted", || counted().0 >= 100_000.0);
    // Another edge may report later.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(counted().1 < 1.5, "one download counts as {}", counted().1);
}

#[test]
fn one_update_by_a_small_delta_or_get_of_a_secret_release_is_one_download() {
    let overlay = Overlay::start();
    overlay.line("secret new one").succeeds();
    fs::create_dir(overlay.path("build")).unwrap();
    let mut game = noise(1, 1_000_000);
    for (folder, secret) in [("public", ""), ("secret", " --secret one")] {
        for version in [1, 2] {
            game[500_000] += 1;
            fs::write(overlay.path("build/game"), &game).unwrap();
            let channel = format!("/studio/{folder}/stable");
            let publish = format!("publish build /studio/{folder}/{version} --channel {channel}");
            overlay.line(&format!("{publish}{secret}")).succeeds();
            overlay.line(&format!("update {channel} {folder}{secret}")).succeeds();
        }
    }
    overlay.line("publish build /studio/whole --secret one").succeeds();
    overlay.line("get /studio/whole -o whole --secret one").succeeds();
    let counted = || {
        let all = usage(&overlay, "studio");
        ["/studio/public/2", "/studio/secret/2", "/studio/whole"].map(|name| of(&all[0], name).1)
    };
    eventually("all are counted", || counted().iter().all(|it| *it > 0.5));
    // Another edge may report later.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(counted().iter().all(|it| *it < 1.5), "one download counts as {:?}", counted());
}

/// A relay that dies takes its last seconds with it, and no more. Nothing is counted twice.
#[test]
fn a_killed_relay_loses_only_what_it_had_yet_to_pass_on() {
    let mut overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    let bytes = |overlay: &Overlay, name: &str| of(&usage(overlay, "studio")[0], name).0;
    for relay in ["edge-0", "core-0"] {
        let [before, last, after] = ["before", "last", "after"].map(|when| {
            let name = format!("/studio/{relay}/{when}");
            overlay.publish(&name, &noise(1, 100_000));
            name
        });
        // No later traffic and no orderly stop is needed for these to be passed on.
        assert_eq!(overlay.curl("edge-0", &before, &[]).0, 200);
        eventually("it is passed on", || bytes(&overlay, &before) > 0.0);
        assert_eq!(overlay.curl("edge-0", &last, &[]).0, 200);
        overlay.kill(relay).unwrap();
        overlay.revive(relay);
        eventually("it serves again", || overlay.curl("edge-0", &after, &[]).0 == 200);
        eventually("later figures have come", || bytes(&overlay, &after) > 0.0);
        assert_eq!(bytes(&overlay, &before), 100_000.0, "{relay}");
        assert!(bytes(&overlay, &last) <= 100_000.0, "{relay}");
        assert_eq!(bytes(&overlay, &after), 100_000.0, "{relay}");
    }
}

#[test]
fn only_a_call_that_brings_a_release_is_a_download_and_it_is_one() {
    let overlay = Overlay::start_with(|it| (it.registries, it.cores, it.edges) = (1, 1, 1));
    overlay.line("secret new one").succeeds();
    fs::create_dir(overlay.path("build")).unwrap();
    // Enough files for a manifest of which an update fetches only a part.
    for file in 0..1500 {
        fs::write(overlay.path(&format!("build/{file}")), noise(file, 100)).unwrap();
    }
    let mut marks = 0;
    let mut downloads = |release: &str, lines: &[&str]| {
        lines.iter().for_each(|line| drop(overlay.line(line).succeeds()));
        // The edge reports in order, so this figure comes last.
        marks += 1;
        let mark = format!("/studio/mark-{marks}");
        overlay.publish(&mark, b"mark");
        overlay.get(&mark, &[]).unwrap();
        eventually("a later figure has come", || of(&usage(&overlay, "")[0], &mark).0 > 0.0);
        of(&usage(&overlay, "")[0], release).1
    };
    let update = "update /studio/stable game";
    let dry_run = "update /studio/stable game --dry-run";
    let publish = "publish build /studio/1 --channel /studio/stable";
    let looks = [publish, dry_run, dry_run, "get /studio/1 -o start --range 0-99999"];
    assert_eq!(downloads("/studio/1", &looks), 0.0);
    assert_eq!(downloads("/studio/1", &[update, update, "verify game"]), 1.0);
    fs::remove_file(overlay.path("game/7")).unwrap();
    assert_eq!(downloads("/studio/1", &[update]), 1.0, "a repair is no download");
    assert_eq!(downloads("/studio/1", &["get /studio/1 -o copy --secret one"]), 2.0);

    fs::write(overlay.path("build/0"), "patched").unwrap();
    let publish = ["publish build /studio/2", "channel set /studio/stable /studio/2"];
    assert_eq!(downloads("/studio/2", &publish), 0.0);
    assert_eq!(downloads("/studio/2", &["update /studio/stable game --download-only"]), 0.0);
    assert_eq!(downloads("/studio/2", &[update]), 1.0);

    assert_eq!(overlay.curl("edge-0", "/studio/2", &[]).0, 200);
    assert_eq!(downloads("/studio/2", &[]), 2.0, "plain HTTP counts by the manifest");
}

#[test]
fn an_update_that_is_killed_and_finished_is_one_download() {
    let overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    fs::create_dir(overlay.path("build")).unwrap();
    let publish = |version: &str| {
        fs::write(overlay.path("build/a"), version).unwrap();
        overlay.line(&format!("publish build /studio/{version} --channel /studio/now")).succeeds();
    };
    let kill = |line: &str, fault, path| {
        let status = overlay.faulty(&Vec::from_iter(line.split(' ')), fault, path).status();
        assert_eq!(status.unwrap().code(), None, "{line}");
    };
    let update = "update /studio/now game";
    let cases = [
        ("1", "KILL_AT", "game/.ridgeline/manifest", update),
        ("2", "KILL_AFTER", "game/.ridgeline/manifest", update),
        ("3", "KILL_AT", "game/a", "verify game"),
    ];
    for (version, fault, path, rerun) in cases {
        publish(version);
        kill(update, fault, path);
        overlay.line(rerun).succeeds();
        overlay.line(update).succeeds();
    }
    // A killed repair does not make a download of the update that finishes it.
    fs::remove_file(overlay.path("game/a")).unwrap();
    kill("verify game", "KILL_AT", "game/a");
    overlay.line(update).succeeds();
    // The next call may be for another release.
    publish("4");
    kill(update, "KILL_AFTER", "game/.ridgeline/manifest");
    publish("5");
    overlay.line(update).succeeds();
    publish("6");
    kill("get /studio/6 -o copy", "KILL_AT", "copy/.ridgeline/manifest");
    overlay.line("get /studio/6 -o copy").succeeds();

    // The edge reports in order, so this figure comes last.
    overlay.publish("/studio/mark", b"mark");
    overlay.get("/studio/mark", &[]).unwrap();
    eventually("a later figure has come", || of(&usage(&overlay, "")[0], "/studio/mark").0 > 0.0);
    let all = usage(&overlay, "");
    let downloads = (1..=6).map(|version| of(&all[0], &format!("/studio/{version}")).1);
    assert_eq!(Vec::from_iter(downloads), [1.0; 6]);
}

#[test]
fn a_report_that_waits_at_a_frozen_core_is_counted_once() {
    let overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    overlay.publish("/studio/replay", &noise(1, 1000));
    overlay.publish("/studio/mark", b"mark");
    let bytes = |name| of(&usage(&overlay, "studio")[0], name).0;
    assert_eq!(overlay.curl("edge-0", "/studio/replay", &[]).0, 200);
    eventually("the edge has a link for reports", || bytes("/studio/replay") > 0.0);

    overlay.pause("core-0").unwrap();
    assert_eq!(overlay.curl("edge-0", "/studio/replay", &[]).0, 200);
    // The edge gives up on an answer after 20 s.
    std::thread::sleep(std::time::Duration::from_secs(23));
    overlay.resume("core-0").unwrap();
    eventually("it serves again", || overlay.curl("edge-0", "/studio/mark", &[]).0 == 200);
    eventually("a later figure has come", || bytes("/studio/mark") > 0.0);
    assert!(bytes("/studio/replay") <= 2000.0, "{}", bytes("/studio/replay"));
}

#[test]
fn the_sums_of_an_old_data_folder_go_on_after_a_restore() {
    let mut overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    overlay.publish("/studio/replay", &noise(1, 1000));
    overlay.line("registry backup backup").succeeds();
    let download = |overlay: &Overlay, sum: f64| {
        eventually("it serves", || overlay.curl("edge-0", "/studio/replay", &[]).0 == 200);
        eventually("it is counted", || of(&usage(overlay, "")[0], "/studio/replay").0 == sum);
    };
    download(&overlay, 1000.0);
    // Nobody is left who could report it again.
    overlay.stop("core-0").unwrap();
    let sums = overlay.node("registry-0").unwrap().data_dir.join("served.redb");
    eventually("the sums are saved", || {
        overlay.metrics("registry-0").unwrap().sum("registry_served_bytes") > 0.0
    });
    overlay.stop("registry-0").unwrap();
    let kept = fs::read(&sums).unwrap();

    overlay.wipe("registry-0");
    overlay.line("registry restore backup cluster/nodes/registry-0/node.toml").succeeds();
    fs::write(&sums, kept).unwrap();
    overlay.revive("registry-0");
    overlay.revive("core-0");
    download(&overlay, 2000.0);
}
