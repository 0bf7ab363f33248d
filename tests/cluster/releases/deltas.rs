//! What updates and installs download, and what happens when a delta cannot be used.

mod preloads;
mod promotions;

use std::fs;

use ridgeline_client::{Client, Config, Via};
use ridgeline_install::{Install, Step};
use std::process::Stdio;
use std::time::{Duration, Instant};

use ridgeline_proof::Name;
use ridgeline_release::{
    DeltaHead, DeltaIndex, Manifest, PatchEntry, Selection, delta_name, patch,
};
use serde_json::Value;

use super::secret_files::gate;
use super::{CHANNEL, MIB, Thing, downloaded, listing, make, rot, small};
use crate::common::{Overlay, eventually, noise};

/// Like compiled code: each version shifts addresses all through it, so no chunk stays the same.
pub fn program(seed: u64, version: u8) -> Thing {
    let mut bytes = noise(seed, MIB);
    bytes.iter_mut().step_by(200).for_each(|byte| *byte = byte.wrapping_add(version));
    bytes.splice(1000..1000, noise(version.into(), 100));
    Thing::Program(bytes)
}

/// Text whose repeats are too far apart for a chunk alone to show.
pub fn prose(seed: u64, length: usize) -> Vec<u8> {
    let random = &mut fastrand::Rng::with_seed(seed);
    let lines: Vec<String> =
        (0..2000).map(|_| (0..50).map(|_| random.lowercase()).collect()).collect();
    std::iter::repeat_with(|| lines[random.usize(..lines.len())].bytes())
        .flatten()
        .take(length)
        .collect()
}

fn publish(overlay: &Overlay, version: &str, things: &[(&str, Thing)], options: &str) -> Value {
    make(&overlay.path(version), things);
    overlay
        .line(format!("publish {version} /studio/{version} --channel {CHANNEL} {options}").trim())
        .succeeds()
}

#[track_caller]
fn assert_near(estimate: &Value, actual: usize) {
    let estimate = estimate.as_u64().unwrap() as usize;
    assert!(estimate.abs_diff(actual) <= actual / 20 + 20_000, "{estimate} is not near {actual}");
}

#[test]
fn changed_code_a_renamed_file_and_a_shifted_pack_cost_little_and_the_cost_is_foretold() {
    let (overlay, pack) = (small(), noise(9, 6 * MIB));
    let first =
        [("game", program(1, 1)), ("lib-1.so", program(2, 1)), ("pack", Thing::File(pack.clone()))];
    let published = publish(&overlay, "1", &first, "");
    let dry = overlay.line("update /studio/stable game --dry-run").succeeds();
    assert!(!overlay.path("game").exists());
    let bytes = downloaded(&overlay.update());
    assert_near(&published["downloads"]["install_bytes"], bytes);
    assert_near(&dry["bytes_to_download"], bytes);

    // The publisher has no copy of the old build.
    fs::remove_dir_all(overlay.path("1")).unwrap();
    let shifted = [&pack[4 * MIB..], b"an insert", &pack[..4 * MIB]].concat();
    let second = [
        ("game", program(1, 2)),
        ("libs/other-2.so", program(2, 2)),
        ("pack", Thing::File(shifted)),
    ];
    let published = publish(&overlay, "2", &second, "");
    let state = || fs::read_dir(overlay.path("game/.ridgeline")).unwrap().count();
    let before = (listing(&overlay.path("game")), state());
    let dry = overlay.line("update /studio/stable game --dry-run").succeeds();
    assert_eq!((listing(&overlay.path("game")), state()), before);

    let update = overlay.update();
    overlay.assert_installed("2");
    assert!(downloaded(&update) < 40_000, "{update}");
    assert_eq!((&dry["changed"], &dry["removed"]), (&update["changed"], &update["removed"]));
    assert_near(&dry["bytes_to_download"], downloaded(&update));
    assert_near(&published["downloads"]["updates"][0]["bytes"], downloaded(&update));
    assert_eq!(
        overlay.line("publish 2 /studio/2 --channel /studio/stable").succeeds()["new_names"],
        0
    );
}

#[test]
fn a_first_install_takes_frames_and_a_repair_takes_chunks() {
    let overlay = small();
    overlay.release("1", &[("text", Thing::File(prose(1, 4 * MIB)))]);
    assert!(downloaded(&overlay.update()) < MIB / 2);
    rot(&overlay.path("game/text"), 2 * MIB as u64);
    assert!(downloaded(&overlay.line("verify game").succeeds()) < 40_000);
    overlay.assert_installed("1");
}

#[test]
fn only_a_file_that_is_not_what_the_delta_expects_comes_as_chunks() {
    let overlay = small();
    overlay.release(
        "1",
        &[("a", program(1, 1)), ("b", program(2, 1)), ("c", program(3, 1)), ("d", program(4, 1))],
    );
    overlay.update();
    overlay.release(
        "2",
        &[("a", program(1, 2)), ("b", program(2, 2)), ("c", program(3, 2)), ("d", program(4, 2))],
    );
    rot(&overlay.path("game/b"), 5000);
    fs::remove_file(overlay.path("game/d")).unwrap();
    let bytes = downloaded(&overlay.update());
    assert!((2 * MIB..2 * MIB + MIB / 4).contains(&bytes), "{bytes}");
    overlay.assert_installed("2");
}

#[test]
fn a_patch_whose_source_has_rotted_unseen_takes_it_from_another_file() {
    let (overlay, shared, own) = (small(), noise(1, MIB), noise(2, MIB));
    let shifted = |bytes: &[u8]| {
        let mut bytes = bytes.to_vec();
        bytes.iter_mut().step_by(200).for_each(|byte| *byte = byte.wrapping_add(1));
        bytes
    };
    let release = |version, b| {
        overlay.release(version, &[("a", Thing::File(shared.clone())), ("b", Thing::File(b))])
    };
    release("1", [&own[..], &shared].concat());
    overlay.update();
    let new = [shifted(&own), shifted(&shared)].concat();
    release("2", new.clone());
    // Rot that came before the survey would be seen, since it changes the file's stamp.
    let (source, once) = (overlay.path("game/a"), std::sync::Once::new());
    let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
    let install = Install::new(client.clone(), overlay.path("game")).with_progress(move |now| {
        if now.step == Step::Copying {
            once.call_once(|| (0..MIB as u64).step_by(8000).for_each(|at| rot(&source, at)));
        }
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let update = runtime.block_on(install.update(&super::CHANNEL.parse().unwrap())).unwrap();
    assert_eq!(update.changed, ["b"]);
    assert!(client.bytes_received() < 40_000, "{}", client.bytes_received());
    assert!(fs::read(overlay.path("game/b")).unwrap() == new);
}

#[test]
fn an_install_that_is_behind_follows_a_chain_or_a_delta_that_was_asked_for() {
    let overlay = small();
    // Versions come back, so the chain makes some chunks twice.
    let release = |name: &str, version, options| {
        publish(
            &overlay,
            name,
            &[("game", program(1, version)), ("tool", program(2, name.as_bytes()[0]))],
            options,
        )
    };
    release("1", 1, "");
    for folder in ["game", "second", "third"] {
        overlay.ridgeline(&["update", CHANNEL, folder]).succeeds();
    }
    for (name, version) in [("2", 2), ("3", 3), ("4", 2), ("5", 5), ("6", 6)] {
        release(name, version, "");
    }
    let update = |folder| {
        let bytes = downloaded(&overlay.ridgeline(&["update", CHANNEL, folder]).succeeds());
        assert_eq!(listing(&overlay.path(folder)), listing(&overlay.path("6")));
        assert!(!overlay.path(folder).join(".ridgeline/chain").exists());
        bytes
    };
    let chained = update("game");
    assert!(chained < MIB / 8, "{chained}");

    overlay.line("retire /studio/3").succeeds();
    eventually("edges have heard", || overlay.get("/studio/3/game", &[]) == Err(3));
    assert!(update("second") > 2 * MIB);

    assert_eq!(release("6", 6, "--delta-from /studio/1")["new_names"], 1);
    assert!(update("third") < chained / 2);
    overlay.line("publish 6 /studio/7 --delta-from /studio/never").fails_with(3);
}

/// The edge hears nothing more, from the first ask for one of those deltas until the last.
#[test]
fn the_deltas_of_a_chain_are_all_asked_for_before_any_answer() {
    let overlay = small();
    let mut asks = Vec::new();
    for version in 1..=6 {
        publish(&overlay, &version.to_string(), &[("game", program(1, version))], "");
        let [base, release]: [Name; 2] =
            [version - 1, version].map(|it| format!("/studio/{it}").parse().unwrap());
        match version {
            1 => _ = overlay.update(),
            _ => asks.push(delta_name(&release, Some(&base)).unwrap().id().0),
        }
    }
    let mut heard = Vec::new();
    let passes = move |bytes: &[u8]| {
        heard.extend_from_slice(bytes);
        let count = asks.iter().filter(|id| heard.windows(id.len()).any(|it| it == *id)).count();
        count == 0 || count == asks.len()
    };
    let mut config = Config::of(overlay.config()).unwrap();
    config.edges.iter_mut().for_each(|edge| edge.udp = gate(edge.udp, passes.clone()));
    (config.via, config.learn_edges) = (Some(Via::Direct), false);
    let client = Client::new(config).unwrap();
    let install = Install::new(client.clone(), overlay.path("game"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(install.update(&CHANNEL.parse().unwrap())).unwrap();
    overlay.assert_installed("6");
    assert!(client.bytes_downloaded() < MIB as u64 / 8, "{}", client.bytes_downloaded());
}

#[test]
fn progress_comes_as_lines_of_json_on_a_pipe() {
    let overlay = small();
    publish(&overlay, "1", &[("game", program(1, 1))], "");
    for (command, step) in [("update /studio/stable", "downloading"), ("verify", "scanning")] {
        let stderr = overlay.line(&format!("{command} game --progress json")).stderr;
        let lines = stderr.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let last = lines.rev().find(|line| line["step"] == step).unwrap();
        assert_eq!([&last["done"], &last["total"]], [MIB + 100; 2], "{stderr}");
    }
    for (name, to) in
        [("/studio/1", "copy"), ("/studio/1/game", "file"), ("/studio/1/game", "/dev/null")]
    {
        let stderr = overlay.line(&format!("get {name} -o {to} --progress json")).stderr;
        let lines = stderr.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let last = lines.rev().find(|line| line["step"] == "downloading").unwrap();
        assert_eq!([&last["done"], &last["total"]], [MIB + 100; 2], "{stderr}");
    }
}

#[test]
fn a_hostile_delta_costs_bytes_and_nothing_else() {
    let overlay = small();
    overlay.release("base", &[("game", program(1, 1))]);
    let base = overlay.get("/studio/base", &["--range", "0-"]).unwrap();
    let bomb = patch::with_zstd(&[], &vec![0; 256 * MIB], 1);

    for (number, case) in
        ["bomb", "other bytes", "other manifest", "chunks twice", "noise"].iter().enumerate()
    {
        overlay.line("channel set /studio/stable /studio/base").succeeds();
        overlay.update();
        let version = number.to_string();
        publish(&overlay, &version, &[("game", program(1, 2))], "--no-delta");
        let release: Name = format!("/studio/{version}").parse().unwrap();
        let manifest = overlay.get(release.as_str(), &["--range", "0-"]).unwrap();
        let all: Vec<u32> =
            (0..Manifest::decode(&manifest).unwrap().slots().count() as u32).collect();
        let zeros = patch::with_zstd(&[], &vec![0; MIB + 100], 1);
        let (manifest, patches) = match *case {
            "bomb" => (&manifest, vec![bomb.clone()]),
            "other manifest" => (&base, vec![]),
            "chunks twice" => (&manifest, vec![zeros; 1000]),
            _ => (&manifest, vec![zeros]),
        };
        let entry = |patch: &Vec<u8>| PatchEntry {
            source: Selection::default(),
            target: Selection::of(&all),
            length: patch.len() as u32,
        };
        let index = DeltaIndex::new(&base, manifest, patches.iter().map(entry).collect());
        let delta = [DeltaHead::new(&index, Vec::new(), None).encode(), patches.concat()].concat();
        let name = delta_name(&release, Some(&"/studio/base".parse().unwrap())).unwrap();
        overlay.publish(name.as_str(), &if *case == "noise" { noise(1, 50_000) } else { delta });

        let bytes = downloaded(&overlay.update());
        assert!((MIB..MIB + MIB / 4).contains(&bytes), "{case}: {bytes}");
        overlay.assert_installed(&version);
    }
}

#[test]
fn a_release_whose_key_is_revoked_does_not_stop_the_publish_that_replaces_it() {
    let overlay = small();
    overlay.release("1", &[("game", program(1, 1))]);
    overlay.update();
    overlay.line("key add studio").succeeds();
    overlay.revoke_key();
    eventually("edges have heard", || overlay.get("/studio/1/game", &[]) == Err(4));
    let published = publish(&overlay, "2", &[("game", program(1, 2))], "");
    assert_eq!(published["downloads"]["updates"].as_array().unwrap().len(), 0);
    overlay.update();
    overlay.assert_installed("2");
}

#[test]
fn an_insert_changes_one_block_and_a_release_is_the_same_with_or_without_a_previous_one() {
    let (overlay, text) = (small(), prose(1, 40 * MIB));
    overlay.release("1", &[("pack", Thing::File(text.clone()))]);
    overlay.update();
    let second = [("pack", Thing::File([&text[..1000], b"an insert", &text[1000..]].concat()))];
    let published = publish(&overlay, "2", &second, "");
    assert_eq!(overlay.line("publish 2 /studio/alone").succeeds()["digest"], published["digest"]);

    // Going back takes the one chunk, and no part of the manifest.
    overlay.update();
    overlay.line("channel set /studio/stable /studio/1").succeeds();
    assert!(downloaded(&overlay.update()) < 36_000);
    overlay.assert_installed("1");

    let blocks = |release: &str| {
        let get =
            |number| overlay.get(&format!("/studio/{release}/.ridgeline/block-{number}"), &[]);
        (0..).map_while(|number| get(number).ok()).collect::<Vec<_>>()
    };
    let (old, new) = (blocks("1"), blocks("2"));
    assert!(old.len() >= 3 && old[0] != new[0] && old[1..] == new[1..] && new == blocks("alone"));
}

#[test]
fn a_rate_limit_slows_an_update_and_fetches_nothing_twice() {
    let overlay = small();
    overlay.release("1", &[("a", Thing::File(noise(1, MIB))), ("b", Thing::File(prose(2, MIB)))]);
    let free = downloaded(&overlay.line("update /studio/stable free").succeeds());
    let began = Instant::now();
    let limited = overlay.line("update /studio/stable game --limit-rate 600kB").succeeds();
    // Only the last burst is not waited for. Each brings a proof, but no segment comes twice.
    assert!(began.elapsed() >= Duration::from_secs_f64((free - MIB / 4) as f64 * 0.98 / 600e3));
    assert!(downloaded(&limited) < free + 16_384, "{limited}");
    overlay.assert_installed("1");
}

#[test]
fn a_preload_outlasts_other_updates_and_what_is_damaged_in_it_is_fetched_again() {
    let overlay = small();
    overlay.release("1", &[("game", program(1, 1))]);
    overlay.update();
    make(&overlay.path("2"), &[("game", program(1, 2)), ("level", Thing::File(noise(2, 4 * MIB)))]);
    overlay.line("publish 2 /studio/2 --channel /studio/next --delta-from /studio/1").succeeds();
    let preload =
        || downloaded(&overlay.line("update /studio/next game --download-only").succeeds());
    assert!(preload() > 4 * MIB);
    assert!(preload() < 5000);
    overlay.update();
    overlay.assert_installed("1");

    let state = fs::read_dir(overlay.path("game/.ridgeline")).unwrap().map(|it| it.unwrap().path());
    let kept: Vec<_> = state.filter(|it| it.to_string_lossy().contains("preload-")).collect();
    rot(&kept[0], 2 * MIB as u64);
    overlay.line("channel set /studio/stable /studio/2").succeeds();
    let bytes = downloaded(&overlay.update());
    assert!((MIB..2 * MIB).contains(&bytes), "{bytes}");
    overlay.assert_installed("2");
    assert!(!kept[0].exists());
}

#[test]
fn a_secret_chain_and_its_preload_finish_after_being_killed_at_any_moment() {
    let (overlay, random) = (small(), &mut fastrand::Rng::with_seed(1));
    overlay.line("secret new secret").succeeds();
    for version in 1..=4 {
        let things = [("game", program(1, version)), ("tool", program(2, version))];
        publish(&overlay, &version.to_string(), &things, "--secret secret");
    }
    let update = "update /studio/stable game --secret secret";
    let mut took = Duration::ZERO;
    for round in 0..20 {
        overlay.line("channel set /studio/stable /studio/1").succeeds();
        overlay.line(update).succeeds();
        overlay.line("channel set /studio/stable /studio/4").succeeds();
        for options in [&["--download-only"][..], &[]].into_iter().skip(round % 2) {
            let mut command = overlay.command();
            command.current_dir(overlay.path("")).args(update.split(' ')).args(options);
            let mut child = command.stdout(Stdio::null()).spawn().unwrap();
            std::thread::sleep(took.mul_f64(random.f64()));
            child.kill().and_then(|()| child.wait()).unwrap();
        }
        let began = Instant::now();
        let finished = overlay.line(update).succeeds();
        took = took.max(began.elapsed());
        assert!(downloaded(&finished) < MIB / 8, "round {round}: {finished}");
        overlay.assert_installed("4");
    }
}

#[test]
fn a_dry_run_says_how_much_room_the_update_needs() {
    let overlay = small();
    overlay.release("1", &[("game", program(1, 1)), ("same", program(2, 1))]);
    overlay.update();
    overlay.release("2", &[("game", program(1, 2))]);
    let planned = overlay.line("update /studio/stable game --dry-run").succeeds();
    assert_eq!(planned["bytes_of_room"], MIB + 4096);
}
