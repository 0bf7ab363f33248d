//! Relays as real processes: what they check, what they keep, and whom they turn to.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use crate::common::cache::RawLink;
use crate::common::middlebox::{Middlebox, Treatment};
use crate::common::{Overlay, eventually, noise, text};
use ridgeline_client::{Client, Config};
use ridgeline_overlay::local::{Plan, Tweak};
use ridgeline_proof::{Attestation, Hash, Name, Nonce, Time, codec};
use ridgeline_wire::Ask;
use ridgeline_wire::datagram::{Datagram, Label, PROOF_FRAMES, RunLayout};
use tokio::runtime::Runtime;

const MIB: usize = 1 << 20;

/// One edge, so that its counters tell the whole story.
fn start(shape: impl FnOnce(&mut Plan)) -> Overlay {
    Overlay::start_with(|plan| {
        (plan.registries, plan.edges) = (1, 1);
        shape(plan);
    })
}

fn count(overlay: &Overlay, node: &str, metric: &str) -> usize {
    overlay.metrics(node).unwrap().sum(metric) as usize
}

fn cache_files(overlay: &Overlay, node: &str) -> Vec<PathBuf> {
    let folder = overlay.node(node).unwrap().data_dir.join("cache");
    folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn dial(overlay: &Overlay) -> BufReader<TcpStream> {
    BufReader::new(TcpStream::connect(overlay.node("edge-0").unwrap().http.unwrap()).unwrap())
}

/// The first `length` bytes of a file, over a connection that stays open.
fn fetch_on(connection: &mut BufReader<TcpStream>, name: &str, length: usize) -> Vec<u8> {
    let request =
        format!("GET {name} HTTP/1.1\r\nHost: edge\r\nRange: bytes=0-{}\r\n\r\n", length - 1);
    connection.get_mut().write_all(request.as_bytes()).unwrap();
    connection.lines().find(|line| line.as_ref().unwrap().is_empty());
    let mut body = vec![0; length];
    connection.read_exact(&mut body).unwrap();
    body
}

#[track_caller]
fn assert_serves(overlay: &Overlay, name: &str, bytes: &[u8]) {
    assert!(overlay.get(name, &[]).unwrap() == bytes, "{name} came back changed");
}

#[test]
fn a_tree_costs_one_signature_check_and_downloads_ask_the_registry_nothing() {
    let (overlay, bytes) = (start(|plan| plan.cores = 1), noise(1, 40 * MIB));
    overlay.publish("/studio/patch", &bytes);
    // Rounds, pages and the origins' reports of seatings keep their own pace, which has a cap.
    let requests = || {
        let registry = overlay.metrics("registry-0").unwrap();
        let paced = |kind| registry.sum_where("registry_requests", "kind", kind);
        let paced = ["round", "local_round", "page", "seating"].map(paced);
        registry.sum("registry_requests") - paced.iter().sum::<f64>()
    };
    let before = requests();
    for _ in 0..3 {
        assert_serves(&overlay, "/studio/patch", &bytes);
        assert!(overlay.curl("edge-0", "/studio/patch", &[]) == (200, bytes.clone()));
    }
    for relay in ["edge-0", "core-0"] {
        assert_eq!(count(&overlay, relay, "relay_signature_checks"), 3, "{relay}");
        assert_eq!(count(&overlay, relay, "relay_upstream_segments"), 40 * 64, "{relay}");
    }
    assert_eq!(requests(), before);
}

#[test]
fn false_names_reach_neither_the_disk_nor_a_parent() {
    let overlay = start(|_| {});
    overlay.publish("/studio/patch", b"real");
    for number in 0..10 {
        let name = format!("/studio/false-{number}");
        assert_eq!((overlay.get(&name, &[]), overlay.curl("edge-0", &name, &[]).0), (Err(3), 404));
    }
    for metric in ["relay_lookups", "relay_pending_created", "relay_upstream_asks"] {
        assert_eq!(count(&overlay, "edge-0", metric), 0, "{metric}");
    }
}

/// Plain HTTP, because Ridgeline's own client would hide a forgery that the edge let through.
#[cfg(feature = "planted-bugs")]
#[test]
fn a_dishonest_parent_gets_nothing_through_and_the_other_takes_over() {
    let mut overlay = start(|_| {});
    let vices = [
        ("alter-payloads", "relay_shuns"),
        ("invent-roots", "relay_shuns"),
        ("say-not-found", "relay_drops"),
        ("stall", "relay_failovers"),
        ("alter-proofs", "relay_shuns"),
    ];
    for (seed, (vice, metric)) in (0..).zip(vices) {
        overlay.tweak(&Tweak::env("core-0", "RIDGELINE_LAB", vice)).unwrap();
        for node in ["core-0", "edge-0"] {
            overlay.revive(node);
        }
        let (name, bytes) = (format!("/studio/{vice}"), noise(seed, 12 * MIB));
        overlay.publish(&name, &bytes);
        assert!(overlay.curl("edge-0", &name, &[]) == (200, bytes), "{vice}");

        let edge = overlay.metrics("edge-0").unwrap();
        assert!(edge.sum(metric) > 0.0, "{vice}");
        assert_eq!(edge.sum("relay_signature_checks"), 1.0, "{vice}");
    }
}

/// The node that sleeps through the change wakes to an ask, and so has the name in its former tree.
#[test]
fn no_parent_is_shunned_for_being_ahead_or_behind_when_a_name_gets_other_trees() {
    let overlay = start(|plan| plan.edges = 2);
    for (seed, sleeper) in (0..).zip(["edge-0", "core-0", "edge-0", "core-0"]) {
        let (folder, bytes) = (overlay.path(&format!("game-{seed}")), noise(seed, 100_000));
        let release = format!("/studio/game-{seed}");
        let name = format!("{release}/b");
        std::fs::create_dir(&folder).unwrap();
        std::fs::write(folder.join("a"), "shares the tree").unwrap();
        std::fs::write(folder.join("b"), &bytes).unwrap();
        overlay.ridgeline(&["publish", text(&folder), &release]).succeeds();
        assert!(overlay.curl("edge-1", &name, &[]) == (200, bytes.clone()));
        let mut connection = dial(&overlay);
        fetch_on(&mut connection, &format!("{release}/a"), 1);

        overlay.pause(sleeper).unwrap();
        overlay.line(&format!("retire {release} --now")).succeeds();
        overlay.line(&format!("publish game-{seed}/b {name} --revive")).succeeds();
        let request = format!("GET {name} HTTP/1.1\r\nHost: edge\r\nConnection: close\r\n\r\n");
        // The edge may have closed the connection, or may cut the response as that of a retired name.
        _ = connection.get_mut().write_all(request.as_bytes());
        std::thread::sleep(Duration::from_millis(200));
        overlay.resume(sleeper).unwrap();
        _ = connection.read_to_end(&mut Vec::new());
        eventually("it is served", || overlay.get(&name, &[]).is_ok_and(|got| got == bytes));
        assert_eq!(count(&overlay, "edge-0", "relay_shuns"), 0, "{sleeper}");
    }
}

/// A parent that is behind says so, so a name's past gives a forger no cover.
#[cfg(feature = "planted-bugs")]
#[test]
fn an_invented_root_is_a_forgery_even_of_a_name_that_just_came_back() {
    let mut overlay =
        start(|plan| plan.tweaks.push(Tweak::env("core-0", "RIDGELINE_LAB", "invent-roots")));
    // A core that was still starting would be passed over.
    overlay.revive("edge-0");
    let name = "/studio/patch";
    let bytes = noise(1, 12 * MIB);
    overlay.publish(name, &bytes);
    overlay.line(&format!("retire {name} --now")).succeeds();
    std::fs::write(overlay.path("patch"), &bytes).unwrap();
    overlay.line(&format!("publish patch {name} --revive")).succeeds();
    // A denial waits for all entries.
    assert_eq!(overlay.curl("edge-0", "/studio/absent", &[]).0, 404);
    assert!(overlay.curl("edge-0", name, &[]) == (200, bytes));
    assert!(count(&overlay, "edge-0", "relay_shuns") > 0);
}

/// The second core has more origins than every worker stays connected to.
#[test]
fn an_idle_core_says_when_its_origins_are_frozen_and_when_they_are_back() {
    for origins in [1, 9] {
        let overlay = start(|plan| (plan.origins, plan.cores) = (origins, 1));
        let origins = Vec::from_iter((0..origins).map(|number| format!("origin-{number}")));
        let admin = overlay.node("core-0").unwrap().admin;
        let says = |words: &str| {
            let mut stream = TcpStream::connect(admin).unwrap();
            let mut page = String::new();
            write!(stream, "GET /healthz HTTP/1.1\r\nHost: core\r\nConnection: close\r\n\r\n")
                .unwrap();
            stream.read_to_string(&mut page).unwrap();
            page.contains(words)
        };
        let fault = "a whole group of origins cannot be reached";
        // Its admission, its greeting and a heartbeat have 8 bytes each.
        let has_greeted = |origin: &String| count(&overlay, origin, "data_sent_bytes") >= 24;
        eventually("it is connected", || origins.iter().all(has_greeted) && !says(fault));
        origins.iter().for_each(|origin| overlay.pause(origin).unwrap());
        eventually("it says so", || says(fault));
        origins.iter().for_each(|origin| overlay.resume(origin).unwrap());
        eventually("it is well again", || !says(fault));
    }
}

#[cfg(feature = "planted-bugs")]
#[test]
fn with_only_a_forger_for_a_parent_nothing_is_cached_or_sent() {
    let overlay = start(|plan| {
        plan.cores = 1;
        plan.tweaks.push(Tweak::env("core-0", "RIDGELINE_LAB", "alter-payloads"));
    });
    overlay.publish("/studio/patch", &noise(1, MIB));
    assert_eq!(overlay.curl("edge-0", "/studio/patch", &[]).0, 503);
    crate::common::eventually("it is shunned", || {
        count(&overlay, "edge-0", "relay_shunned_parents") == 1
    });
    for metric in ["relay_upstream_segments", "relay_memory_cache_bytes", "relay_disk_cache_bytes"]
    {
        assert_eq!(count(&overlay, "edge-0", metric), 0, "{metric}");
    }
}

#[test]
fn downloads_outlive_parents_and_parents_are_taken_back() {
    let mut overlay = start(|_| {});
    let files: Vec<_> = (0..4).map(|n| (format!("/studio/{n}"), noise(n, 12 * MIB))).collect();
    files.iter().for_each(|(name, bytes)| overlay.publish(name, bytes));
    assert_serves(&overlay, &files[0].0, &files[0].1);

    overlay.kill("core-0").unwrap();
    overlay.pause("origin-1").unwrap();
    assert_serves(&overlay, &files[1].0, &files[1].1);

    overlay.resume("origin-1").unwrap();
    overlay.revive("core-0");
    overlay.pause("core-1").unwrap();
    assert_serves(&overlay, &files[2].0, &files[2].1);

    overlay.kill("core-0").unwrap();
    overlay.kill("core-1").unwrap();
    assert_eq!(overlay.get(&files[3].0, &["--timeout", "2"]).err(), Some(5));
}

#[test]
fn the_disk_cache_outlives_restarts_and_damage_but_not_a_revocation() {
    let (mut overlay, bytes) = (start(|_| {}), noise(1, 8 * MIB));
    overlay.publish("/studio/patch", &bytes);
    let restart_and_fetch = |overlay: &mut Overlay| {
        overlay.stop("edge-0").unwrap();
        overlay.revive("edge-0");
        assert!(overlay.curl("edge-0", "/studio/patch", &[]) == (200, bytes.clone()));
        count(overlay, "edge-0", "relay_upstream_segments")
    };
    assert_eq!([restart_and_fetch(&mut overlay), restart_and_fetch(&mut overlay)], [8 * 64, 0]);

    let damaged = &cache_files(&overlay, "edge-0")[0];
    let mut stored = std::fs::read(damaged).unwrap();
    stored[5000] ^= 1;
    std::fs::write(damaged, stored).unwrap();
    assert!((1..=64).contains(&restart_and_fetch(&mut overlay)));

    // One relay hears of it at once, and one only after a restart.
    overlay.stop("edge-0").unwrap();
    overlay.revoke_key();
    overlay.revive("edge-0");
    assert_eq!(cache_files(&overlay, "edge-0"), [] as [PathBuf; 0]);
    for core in ["core-0", "core-1"] {
        eventually("the core has purged", || {
            count(&overlay, core, "relay_memory_cache_bytes") + cache_files(&overlay, core).len()
                == 0
        });
    }
}

/// Downloads a file, and compares each frame on its way: a launcher would only ask for a false one again.
fn assert_sends_true_frames(overlay: &Overlay, name: &str, bytes: &[u8]) {
    let (mut config, name) = (Config::of(overlay.config()).unwrap(), name.parse::<Name>().unwrap());
    let answers = Runtime::new().unwrap().block_on(async {
        let edge = config.edges[0].udp;
        let middlebox = Middlebox::start(edge.ip(), edge, Treatment::BlockTcp).await;
        middlebox.take_answers();
        config.edges[0].udp = middlebox.address;
        let mut config = Config::new(config.anchor, config.edges);
        (config.line_rate, config.proxy) = (NonZeroU64::new(12_000_000), Some(Default::default()));
        let client = Client::new(config).unwrap();
        let (mut reader, mut got) =
            (client.open(&name).await.unwrap().read(..).unwrap(), Vec::new());
        while let Some(chunk) = reader.next().await.unwrap() {
            got.extend(chunk.bytes);
        }
        assert!(got == bytes);
        middlebox.take_answers()
    });
    let mut compared = 0;
    for answer in &answers {
        let Datagram::Frame(frame) = Datagram::decode(answer).unwrap() else { continue };
        let mut runs = (0..).zip(bytes.chunks(MIB));
        let run = runs.find(|(run, _)| Label::common(name.id(), *run) == frame.label);
        if let Some((run, content)) = run.filter(|_| frame.index >= PROOF_FRAMES) {
            let layout = RunLayout::new(bytes.len() as u64, run).unwrap();
            let expected = &content[layout.bytes_of(frame.index..frame.index + 1)];
            assert!(frame.payload.starts_with(expected), "frame {} of run {run}", frame.index);
            compared += expected.len();
        }
    }
    assert!(compared > bytes.len() / 4, "only {compared} bytes came by datagram");
}

/// The edge has under half of the file in memory, so each pass reads the disk.
#[test]
fn datagrams_and_streams_share_what_is_read_from_the_disk_and_none_of_its_damage() {
    let small = Tweak::settings("edge", "relay.memory_mib = 16");
    let (mut overlay, bytes) = (start(|plan| plan.tweaks.push(small)), noise(1, 32 * MIB + 1367));
    overlay.publish("/studio/patch", &bytes);
    let by_http = |overlay: &Overlay| {
        assert!(overlay.curl("edge-0", "/studio/patch", &[]) == (200, bytes.clone()));
    };
    let by_datagrams =
        |overlay: &Overlay| assert_sends_true_frames(overlay, "/studio/patch", &bytes);
    eventually("all of it is on the disk", || {
        overlay.stop("edge-0").unwrap();
        overlay.revive("edge-0");
        by_http(&overlay);
        count(&overlay, "edge-0", "relay_upstream_segments") == 0
    });
    std::thread::scope(|scope| {
        scope.spawn(|| by_datagrams(&overlay));
        scope.spawn(|| by_datagrams(&overlay));
        (0..3).for_each(|_| by_http(&overlay));
    });
    let drops = |overlay: &Overlay| {
        overlay.metrics("edge-0").unwrap().sum_where("relay_drops", "reason", "disk_damaged")
            as usize
    };
    assert_eq!(drops(&overlay), 0);
    let is_in_memory = ridgeline_durable::CachedFile::from(
        File::open(&cache_files(&overlay, "edge-0")[0]).unwrap(),
    )
    .is_in_memory();
    assert_eq!(count(&overlay, "edge-0", "relay_disk_batched_reads") == 0, is_in_memory);

    // The edge has a MAC of each segment by now.
    for path in cache_files(&overlay, "edge-0") {
        let file = File::options().write(true).open(path).unwrap();
        for offset in (MIB as u64 / 2..file.metadata().unwrap().len()).step_by(MIB) {
            file.write_all_at(b"damage", offset).unwrap();
        }
    }
    by_datagrams(&overlay);
    assert!(drops(&overlay) >= 8);
    by_http(&overlay);
}

#[test]
fn new_names_under_a_prewarm_prefix_are_fetched_unasked() {
    let overlay = start(|plan| {
        plan.tweaks.push(Tweak::settings("edge", r#"relay.prewarm = ["/studio/game/"]"#));
    });
    let bytes = noise(1, 3 * MIB);
    overlay.publish("/studio/game-2/patch", &bytes);
    overlay.publish("/studio/game/patch", &bytes);
    eventually("the patch is warm", || count(&overlay, "edge-0", "relay_prewarmed") >= 3 * 64);
    assert_serves(&overlay, "/studio/game/patch", &bytes);
    assert_eq!(count(&overlay, "edge-0", "relay_upstream_segments"), 3 * 64);
}

#[test]
fn an_edge_that_is_a_round_behind_a_players_bulletin_waits_for_it_and_does_not_refuse() {
    let overlay = start(|plan| plan.edges = 2);
    let config = ridgeline_config::Config::load(&overlay.path("cluster/ridgeline.toml")).unwrap();
    let link = |id| RawLink::open([127, 0, 0, 1], overlay.node(id).unwrap().udp.unwrap(), b"");
    let (mut proved, mut refused_at_once) = (0, 0);
    for number in 0..10 {
        let name = format!("/studio/{number}");
        overlay.publish(&name, b"bytes");
        let nonce = Nonce { value: Hash::of(name.as_bytes()), drawn: Time::now() };
        let bulletin = link("edge-0").ask(Ask::Bulletin { nonce: nonce.value }).unwrap();
        let bulletin = codec::decode::<Attestation>(&bulletin).unwrap();
        let catalogue_size =
            bulletin.check(&config.anchor, &nonce).unwrap().bulletin().catalogue.size;
        let (name, asked) = (name.parse::<Name>().unwrap().id(), Instant::now());
        match link("edge-1").ask(Ask::Entry { name, catalogue_size, page: 0 }) {
            Ok(_) => proved += 1,
            Err(_) => refused_at_once += usize::from(asked.elapsed() < Duration::from_millis(500)),
        }
    }
    // An edge that the machine has held up for seconds does refuse.
    assert!(proved > 0 && refused_at_once <= 2, "{proved} proved, {refused_at_once} refused");
}

/// Text that packs to about a half, and whose chunks are all different.
fn packable(seed: u64, length: usize) -> Vec<u8> {
    noise(seed, length).into_iter().map(|byte| b'a' + byte % 16).collect()
}

#[test]
fn prewarming_fetches_what_launchers_ask_for_of_a_release_and_no_more() {
    let overlay = start(|plan| {
        plan.tweaks.push(Tweak::settings("edge", r#"relay.prewarm = ["/studio/game"]"#));
    });
    let fetched = || count(&overlay, "edge-0", "relay_fetched_bytes");
    let write =
        |path, bytes: &[u8]| std::fs::write(overlay.path("build").join(path), bytes).unwrap();
    std::fs::create_dir(overlay.path("build")).unwrap();
    overlay.line("secret new secret").succeeds();
    for (game, secret) in [("open", ""), ("hidden", " --secret secret")] {
        let mut text = packable(game.len() as u64, 6 * MIB);
        write("sound.ogg", &noise(game.len() as u64 + 1, 2 * MIB));
        for version in [1, 2] {
            text[MIB..MIB + 100].fill(version);
            write("text.pak", &text);
            write("map.pak", &packable(100 * game.len() as u64 + u64::from(version), MIB));
            let (before, channel) = (fetched(), format!("/studio/{game}"));
            let publish =
                format!("publish build /studio/game/{game}-{version} --channel {channel}");
            let said = &overlay.line(&format!("{publish}{secret}")).succeeds()["downloads"];
            let said =
                if version == 1 { &said["install_bytes"] } else { &said["updates"][0]["bytes"] };
            let said = said.as_u64().unwrap() as usize;
            eventually("the edge is warm", || fetched() - before >= said * 9 / 10);

            // Had it warmed other bytes, the launcher's would come on top.
            overlay.line(&format!("update {channel} {game}{secret}")).succeeds();
            let bytes = fetched() - before;
            assert!(bytes <= said * 11 / 10 + 100_000, "{game}-{version}: {bytes} for {said}");
        }
    }
}

#[test]
fn a_running_edge_leaves_a_draining_core_and_returns_to_it() {
    let (overlay, mut seeds) = (start(|_| {}), 0..);
    let mut fetches_through_core_0 = || {
        let seed = seeds.next().unwrap();
        let (name, bytes) = (format!("/studio/{seed}"), noise(seed, 20 * MIB));
        let before = count(&overlay, "core-0", "relay_misses");
        // The edge's round for this name also brings it the member table.
        overlay.publish(&name, &bytes);
        assert_serves(&overlay, &name, &bytes);
        count(&overlay, "core-0", "relay_misses") > before
    };
    assert!(fetches_through_core_0());
    overlay.ridgeline(&["overlay", "drain", "core-0"]).succeeds();
    assert!(!fetches_through_core_0());
    overlay.ridgeline(&["overlay", "resume", "core-0"]).succeeds();
    assert!(fetches_through_core_0());
}

/// An overlay with a release of 200 files of 1,000 bytes, and how many of them a walk has brought once
/// it has read a given one: the rest of that one's group of 32 entries, and the next group.
fn start_with_small_files() -> (Overlay, impl Fn(u64) -> u64) {
    let overlay = start(|_| {});
    let folder = overlay.path("many");
    std::fs::create_dir(&folder).unwrap();
    for number in 0..200 {
        std::fs::write(folder.join(format!("{number:03}")), noise(number, 1000)).unwrap();
    }
    overlay.ridgeline(&["publish", "many", "/studio/many"]).succeeds();
    let listing = overlay.line("ls /studio/many/000").succeeds();
    let first = listing["names"][0]["entry"].as_u64().unwrap();
    (overlay, move |read| 200.min(((first + read) / 32 + 2) * 32 - first))
}

#[test]
fn small_files_of_one_tree_are_fetched_ahead_of_a_reader_who_walks_through_them() {
    let (overlay, brought) = start_with_small_files();
    // The manifest and its block lie in the same tree, and would be guessed too.
    let listing = overlay.line("ls /studio --all").succeeds();
    let listed = listing["names"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap());
    for name in listed.filter(|name| name.len() != "/studio/many/000".len()) {
        assert_eq!(overlay.curl("edge-0", name, &[]).0, 200);
    }
    let names = ["relay_fetched_bytes", "relay_read_ahead", "relay_hits", "relay_misses"];
    let totals = || {
        let metrics = overlay.metrics("edge-0").unwrap();
        names.map(|name| metrics.sum(name) as u64)
    };
    let before = totals();
    // It stays open, since a guess ends with its reader's connection.
    let mut walker = dial(&overlay);
    for number in 0..200 {
        let body = fetch_on(&mut walker, &format!("/studio/many/{number:03}"), 1000);
        assert!(body == noise(number, 1000), "{number}");
        // A faster reader would overtake some.
        let files = if number < 2 { number + 1 } else { brought(number) };
        eventually("they have come unasked", || totals()[0] - before[0] == 1000 * files);
    }
    // What is fetched ahead of its first reader is no hit.
    let after = totals();
    assert_eq!([1, 2, 3].map(|at| after[at] - before[at]), [197, 0, 200]);
}

#[test]
fn small_files_that_were_guessed_for_a_connection_that_ended_are_fetched_for_the_next() {
    let (overlay, brought) = start_with_small_files();
    let count = |metric| count(&overlay, "edge-0", metric) as u64;
    let status = |number: u32| overlay.curl("edge-0", &format!("/studio/many/{number:03}"), &[]).0;
    assert_eq!([0, 1].map(status), [200; 2]);
    let cores = ["core-0", "core-1"];
    cores.iter().for_each(|core| overlay.pause(core).unwrap());
    let mut first = dial(&overlay);
    write!(first.get_mut(), "GET /studio/many/002 HTTP/1.1\r\nHost: edge\r\n\r\n").unwrap();
    eventually("the guesses have begun", || count("relay_read_ahead") == brought(2) - 3);
    drop(first);
    eventually("it has left", || count("http_connections") == 0);
    std::thread::sleep(std::time::Duration::from_millis(300));
    cores.iter().for_each(|core| overlay.resume(core).unwrap());
    eventually("the cores are back", || status(199) == 200);

    let mut next = dial(&overlay);
    assert!(fetch_on(&mut next, "/studio/many/003", 1000) == noise(3, 1000));
    eventually("the others have come", || count("relay_fetched_bytes") >= 1000 * brought(3));
}

#[test]
fn a_missed_first_run_brings_the_next_three_and_a_short_range_brings_nothing_more() {
    let (overlay, bytes) = (start(|_| {}), noise(1, 8 * MIB));
    overlay.publish("/studio/patch", &bytes);
    overlay.publish("/studio/video", &noise(2, 8 * MIB));
    let film = noise(3, 8 * MIB);
    overlay.publish("/studio/film", &film);
    let fetched = || count(&overlay, "edge-0", "relay_upstream_segments");
    assert_eq!(overlay.curl("edge-0", "/studio/video", &["--range", "0-99"]).0, 206);
    assert_eq!(count(&overlay, "edge-0", "relay_read_ahead"), 0);

    let first_run = overlay.get("/studio/patch", &["--range", "0-1048575"]).unwrap();
    assert!(first_run == bytes[..MIB]);
    assert_eq!(count(&overlay, "edge-0", "relay_read_ahead"), 3 * 64);
    assert_serves(&overlay, "/studio/patch", &bytes);
    assert_eq!(fetched(), 1 + 8 * 64);

    // They come with no further ask, for as long as their reader stays.
    let mut reader = dial(&overlay);
    assert!(fetch_on(&mut reader, "/studio/film", MIB) == film[..MIB]);
    eventually("they have come", || fetched() == 1 + 12 * 64);
}

#[test]
fn an_unchanged_file_of_a_new_release_is_not_fetched_again_by_any_relay() {
    let (mut overlay, bytes) = (start(|_| {}), noise(1, 5 * MIB));
    let fetched = |overlay: &Overlay| {
        ["edge-0", "core-0", "core-1"].map(|id| count(overlay, id, "relay_upstream_segments"))
    };
    (1..4).for_each(|number| overlay.publish(&format!("/studio/{number}/pack"), &bytes));
    assert_serves(&overlay, "/studio/1/pack", &bytes);
    let before = fetched(&overlay);
    assert_serves(&overlay, "/studio/2/pack", &bytes);
    assert_eq!(fetched(&overlay), before);

    // Now the bytes are only on the edge's disk.
    overlay.stop("edge-0").unwrap();
    overlay.revive("edge-0");
    eventually("the disk is read", || count(&overlay, "edge-0", "relay_disk_cache_bytes") > 0);
    assert_serves(&overlay, "/studio/3/pack", &bytes);
    assert_eq!(fetched(&overlay), [0, before[1], before[2]]);
}

#[test]
fn an_edge_whose_cores_are_all_gone_fetches_through_another_region() {
    let (mut overlay, bytes) =
        (start(|plan| (plan.regions, plan.cores) = (2, 4)), noise(1, 6 * MIB));
    overlay.publish("/studio/before", &bytes[1..]);
    overlay.publish("/studio/patch", &bytes);
    assert_serves(&overlay, "/studio/before", &bytes[1..]);
    let members = ridgeline_config::Config::load(&overlay.path("cluster/ridgeline.toml"));
    let members = members.unwrap().members().unwrap();
    let home = &members.iter().find(|member| member.id.as_str() == "edge-0").unwrap().region;
    for core in members.iter().filter(|member| member.id.as_str().starts_with("core")) {
        match core.region == *home {
            true => overlay.kill(core.id.as_str()).unwrap(),
            false => assert_eq!(count(&overlay, core.id.as_str(), "relay_misses"), 0),
        }
    }
    assert!(overlay.curl("edge-0", "/studio/patch", &[]) == (200, bytes));
}

#[test]
fn a_crowd_behind_a_slow_origin_is_served_in_full() {
    let overlay = start(|plan| {
        plan.origins = 1;
        plan.tweaks.push(Tweak::settings("origin", "serve.uplink_mbit = 200"));
    });
    let folder = overlay.path("many");
    std::fs::create_dir(&folder).unwrap();
    for number in 0..250 {
        std::fs::write(folder.join(number.to_string()), noise(number, MIB)).unwrap();
    }
    overlay.ridgeline(&["publish", "many", "/studio/many"]).succeeds();
    let is_served =
        |number: u64| match overlay.curl("edge-0", &format!("/studio/many/{number}"), &[]) {
            (503, _) => false,
            got => {
                assert!(got == (200, noise(number, MIB)), "{number} got {}", got.0);
                true
            }
        };
    let served = std::thread::scope(|scope| {
        let crowd: Vec<_> = (0..250).map(|number| scope.spawn(move || is_served(number))).collect();
        crowd.into_iter().filter_map(|player| player.join().unwrap().then_some(())).count()
    });
    assert_eq!((served, count(&overlay, "edge-0", "relay_fetches_failed")), (250, 0));
}

#[test]
fn a_player_that_closes_its_end_after_its_request_is_served() {
    let overlay = start(|_| {});
    overlay.publish("/studio/patch", &noise(1, MIB));
    assert_eq!(overlay.curl("edge-0", "/studio/patch", &["--head"]).0, 200);
    let mut player = TcpStream::connect(overlay.node("edge-0").unwrap().http.unwrap()).unwrap();
    player.write_all(b"GET /studio/patch HTTP/1.1\r\nHost: edge\r\n\r\n").unwrap();
    player.shutdown(Shutdown::Write).unwrap();
    let mut response = Vec::new();
    player.read_to_end(&mut response).unwrap();
    assert!(response.starts_with(b"HTTP/1.1 200") && response.ends_with(&noise(1, MIB)));
}

#[test]
fn what_was_guessed_for_a_player_is_not_fetched_once_it_has_left() {
    let overlay = start(|plan| plan.cores = 1);
    overlay.publish("/studio/patch", &noise(1, 8 * MIB));
    overlay.publish("/studio/later", b"later");
    // On a slow machine a visit that takes no content puts its network in debt, and nothing is guessed for that.
    let from_elsewhere = ["--head", "--interface", "127.9.0.1"];
    assert_eq!(overlay.curl("edge-0", "/studio/later", &from_elsewhere).0, 200);
    overlay.pause("core-0").unwrap();
    let mut player = TcpStream::connect(overlay.node("edge-0").unwrap().http.unwrap()).unwrap();
    player.write_all(b"GET /studio/patch HTTP/1.1\r\nHost: edge\r\n\r\n").unwrap();
    eventually("it has guessed", || count(&overlay, "edge-0", "relay_read_ahead") > 0);
    drop(player);
    eventually("it has left", || count(&overlay, "edge-0", "http_connections") == 0);
    assert_eq!(count(&overlay, "edge-0", "relay_fetches_failed"), 0, "the edge outwaited its core");
    // An edge looks for unwanted fetches every 40 ms.
    std::thread::sleep(std::time::Duration::from_millis(500));
    let before = count(&overlay, "edge-0", "relay_fetched_bytes");
    overlay.resume("core-0").unwrap();
    assert_eq!(overlay.curl("edge-0", "/studio/later", &[]), (200, b"later".into()));
    assert_eq!(count(&overlay, "edge-0", "relay_fetched_bytes"), before + 5);
}
