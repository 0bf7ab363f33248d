//! A studio sends about what one player downloads. Origins make the rest and pass it on, or are sent it after all.

use std::io::{BufRead, BufReader};
use std::process::Child;

use ridgeline_overlay::local::Tweak;

use super::*;
use crate::common::{Outcome, eventually};

const ORIGINS: [&str; 3] = ["origin-0", "origin-1", "origin-2"];

/// A loaded machine must not pass for a slow origin, whose trees are sent again.
const PATIENT: &str = "--timeout 200";

/// Bytes that shrink to about half.
fn prose(seed: u64, length: usize) -> Vec<u8> {
    noise(seed, length)
        .into_iter()
        .map(|byte| b"etaoinshrdlu cmf"[usize::from(byte % 16)])
        .collect()
}

/// A game with every kind of file: long and short, packed and not, and some twice. Each `edition` of the same
/// `seed` changes every chunk of the program, so that only a patch keeps its update small.
fn game(seed: u64, edition: u8) -> Vec<(&'static str, Thing)> {
    let mut program = prose(seed, 18 * MIB);
    program.iter_mut().step_by(2000).for_each(|byte| *byte = edition);
    let video = noise(seed, 5 * MIB);
    let level = prose(seed + 1, MIB);
    let news = prose(seed + 2 + u64::from(edition), MIB);
    vec![
        ("a program", Thing::Program(program)),
        ("levels/1", Thing::File(level.clone())),
        ("levels/2", Thing::File([&level[1000..], &news].concat())),
        ("readme", file(&format!("edition {edition}"))),
        ("video", Thing::File(video.clone())),
        ("video again", Thing::File([&video[..], &[edition]].concat())),
    ]
}

fn start(switches: &[(&str, &str)]) -> Overlay {
    Overlay::start_with(|plan| {
        (plan.registries, plan.cores, plan.edges) = (1, 1, 1);
        let switch = |&(target, name): &_| Tweak::env(target, "RIDGELINE_LAB", name);
        plan.tweaks = switches.iter().map(switch).collect();
    })
}

/// How many times a player's download a publish has sent.
fn sent_per_download(report: &Value) -> f64 {
    let downloads = &report["downloads"];
    let download =
        downloads["updates"][0]["bytes"].as_f64().or(downloads["install_bytes"].as_f64());
    report["bytes_sent"].as_f64().unwrap() / download.unwrap()
}

impl Overlay {
    fn ship_command(&self, version: &str, options: &str) -> std::process::Command {
        let mut command = self.command();
        command.current_dir(self.path("")).args([
            "publish",
            version,
            &format!("/studio/{version}"),
        ]);
        command.args(["--channel", CHANNEL, "--game", "game"]).args(options.split_whitespace());
        command
    }

    fn ship(&self, version: &str, things: &[(&str, Thing)], options: &str) -> Value {
        make(&self.path(version), things);
        Outcome::of(&mut self.ship_command(version, options)).succeeds()
    }

    fn begin_shipping(&self, version: &str, options: &str) -> Child {
        self.ship_command(version, options).stdout(Stdio::null()).spawn().unwrap()
    }

    fn total(&self, origins: &[&str], metric: &str) -> u64 {
        origins.iter().map(|id| self.metrics(id).unwrap().sum(metric) as u64).sum()
    }

    /// Waits until origins have so many trees between them, or the publish has ended.
    fn until_stored(&self, trees: u64, publish: &mut Child) {
        while self.total(&ORIGINS, "origin_trees") < trees && publish.try_wait().unwrap().is_none()
        {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn until_whole(&self, origins: &[&str]) {
        eventually("the origins lack nothing", || {
            let trees = Vec::from_iter(origins.iter().map(|id| self.total(&[id], "origin_trees")));
            trees.iter().all(|count| *count == trees[0])
                && self.total(origins, "under_replicated_trees") == 0
                && self.total(origins, "origin_entries_behind") == 0
        });
    }

    /// Downloads every name of a release, whether or not a launcher would.
    #[track_caller]
    fn assert_serves_all_of(&self, version: &str) {
        let listed = self.line(&format!("ls /studio/{version}/.ridgeline")).succeeds();
        let parts = listed["names"].as_array().unwrap();
        assert!(parts.len() > 2, "{listed}");
        for part in parts {
            self.get(part["name"].as_str().unwrap(), &[]).unwrap();
        }
        for (path, thing) in listing(&self.path(version)) {
            if let Thing::File(digest) | Thing::Program(digest) = thing {
                let bytes = self.get(&format!("/studio/{version}/{path}"), &[]).unwrap();
                assert_eq!(Hash::of(&bytes), digest, "{path}");
            }
        }
        self.update();
        self.assert_installed(version);
    }
}

#[test]
fn a_studio_sends_about_what_one_player_downloads() {
    let mut overlay = start(&[]);
    let first = overlay.ship("1", &game(1, 1), PATIENT);
    assert!(sent_per_download(&first) < 1.3, "{first}");
    overlay.until_whole(&ORIGINS);
    make(&overlay.path("2"), &game(1, 2));
    let foreseen = Outcome::of(&mut overlay.ship_command("2", "--dry-run")).succeeds();
    let second = overlay.ship("2", &[], PATIENT);
    assert!(sent_per_download(&second) < 1.3, "{second}");
    assert_eq!(foreseen["bytes_to_send"], second["bytes_to_send"]);
    assert_eq!(foreseen["bytes_sent"], 0);

    overlay.until_whole(&ORIGINS);
    let stored = |id| overlay.total(&[id], "origin_bytes");
    let all = first["new_bytes"].as_u64().unwrap() + second["new_bytes"].as_u64().unwrap();
    assert!(
        ORIGINS.iter().all(|id| stored(id) < all - 9 * MIB as u64),
        "the videos are stored again"
    );
    ORIGINS[..2].iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.assert_serves_all_of("2");
}

#[test]
fn a_secret_build_is_sent_once_and_origins_make_none_of_it() {
    let overlay = start(&[]);
    overlay.line("secret new secret").succeeds();
    let report = overlay.ship("1", &game(1, 1), &format!("--secret secret {PATIENT}"));
    let [sent, lacked] = ["bytes_sent", "new_bytes"].map(|key| report[key].as_f64().unwrap());
    assert!(sent < 1.01 * lacked, "{report}");
    assert_eq!(overlay.total(&ORIGINS, "origin_trees_built"), 0);
    overlay.line(&format!("update {CHANNEL} game --secret secret")).succeeds();
    overlay.assert_installed("1");
}

#[test]
fn a_long_file_is_sent_once_and_packed_but_a_short_one_goes_to_each_origin() {
    let overlay = start(&[]);
    let publish = |name: &str, bytes: &[u8]| {
        fs::write(overlay.path("file"), bytes).unwrap();
        let report = overlay.line(&format!("publish file {name} {PATIENT}")).succeeds();
        assert!(overlay.get(name, &[]).unwrap() == bytes);
        report["bytes_sent"].as_f64().unwrap() / bytes.len() as f64
    };
    assert!(publish("/studio/short", &prose(1, MIB)) >= 2.0);
    assert_eq!(overlay.total(&ORIGINS, "origin_bytes_pulled"), 0);
    assert!(publish("/studio/long", &prose(2, 65 * MIB)) < 0.6);
}

#[test]
fn a_patch_whose_base_has_gone_meanwhile_is_sent_as_it_is() {
    let overlay = start(&[]);
    overlay.ship("1", &game(1, 1), PATIENT);
    overlay.until_whole(&ORIGINS);
    // An edge keeps the old program for the diff, and then it rots on every origin.
    overlay.assert_serves_all_of("1");
    for id in ORIGINS {
        let packs = overlay.node(id).unwrap().data_dir.join("store/packs");
        let pack = fs::read_dir(packs).unwrap().next().unwrap().unwrap().path();
        (0..fs::metadata(&pack).unwrap().len())
            .step_by(MIB)
            .for_each(|at| rot(&pack, at + 100_000));
    }
    let report = overlay.ship("2", &game(1, 2)[..1], PATIENT);
    assert!(sent_per_download(&report) > 5.0, "{report}");
    overlay.assert_serves_all_of("2");
}

#[test]
fn a_publish_that_is_killed_after_each_tree_resumes_and_is_never_seen_early() {
    let overlay = start(&[]);
    for (version, edition) in [("1", 1), ("2", 2)] {
        make(&overlay.path(version), &game(1, edition));
        let mut kills = 0;
        loop {
            let trees = overlay.total(&ORIGINS, "origin_trees");
            let mut publish = overlay.begin_shipping(version, PATIENT);
            overlay.until_stored(trees + 1, &mut publish);
            publish.kill().unwrap();
            if publish.wait().unwrap().success() {
                break;
            }
            kills += 1;
            assert!(kills < 40, "it makes no progress");
            let shown = overlay.line(&format!("channel show {CHANNEL}"));
            if shown.json["release"] == format!("/studio/{version}") {
                overlay.assert_serves_all_of(version);
            }
        }
        assert!(kills > 0);
        overlay.assert_serves_all_of(version);
        overlay.until_whole(&ORIGINS);
    }
}

/// The registry is frozen while the publish asks for its commit, so the kill comes before that is decided or known.
#[test]
fn a_patch_outlasts_a_kill_inside_its_commit() {
    let mut overlay = start(&[]);
    let edition = |edition: u8| {
        let mut program = prose(1, 3 * MIB);
        program.iter_mut().step_by(2000).for_each(|byte| *byte = edition);
        [("a program", Thing::Program(program))]
    };
    overlay.ship("0", &edition(0), PATIENT);
    for (number, victim) in (1..).zip(["publish", "registry-0", "origin-0"]) {
        let version = number.to_string();
        make(&overlay.path(&version), &edition(number));
        let mut command = overlay.ship_command(&version, &format!("{PATIENT} --progress json"));
        let mut publish = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(publish.stderr.take().unwrap()).lines().map(Result::unwrap);
        let mut reach = |step: &str| assert!(lines.any(|line| line.contains(step)), "{step}");
        reach("\"checking\"");
        overlay.pause("registry-0").unwrap();
        reach("\"committing\"");
        match victim {
            "publish" => publish.kill().unwrap(),
            "origin-0" => overlay.wipe(victim),
            _ => overlay.kill(victim).unwrap(),
        }
        match victim {
            "registry-0" => overlay.revive(victim),
            _ => overlay.resume("registry-0").unwrap(),
        }
        lines.for_each(drop);
        if !publish.wait().unwrap().success() {
            assert_eq!(victim, "publish");
            overlay.ship(&version, &[], PATIENT);
        }
        overlay.assert_serves_all_of(&version);
    }
}

#[test]
fn a_base_that_is_at_hand_is_not_downloaded_and_gives_the_same_delta() {
    let overlay = small();
    let old = noise(1, 2 * MIB);
    let mut new = old.clone();
    new.iter_mut().step_by(2000).for_each(|byte| *byte ^= 1);
    overlay.ship("1", &[("a", Thing::File(old.clone()))], "");
    make(&overlay.path("2"), &[("a", Thing::File(new))]);
    make(&overlay.path("half"), &[("a", Thing::File([&old[..MIB], &noise(2, MIB)].concat()))]);
    let foresee = |folder: &str| {
        let options = format!("--dry-run --progress json {folder}");
        let outcome = Outcome::of(&mut overlay.ship_command("2", &options));
        let mut lines =
            outcome.stderr.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        let downloaded = lines.find(|line| line["step"] == "downloading").unwrap()["total"].take();
        (downloaded.as_u64().unwrap() / MIB as u64, outcome.succeeds()["downloads"].take())
    };
    let [(all, costs), half, none] =
        ["", "--previous-folder half", "--previous-folder 1"].map(foresee);
    assert_eq!((all, half, none), (2, (1, costs.clone()), (0, costs)));
    Outcome::of(&mut overlay.ship_command("2", "--previous-folder absent")).fails_with(2);
}

/// Ships a game for each number of stored trees, and has `fault` strike an origin at that point. The other two must
/// then have every tree from the upload, and not from repair.
fn lose_an_origin_at_each_step(fault: fn(&mut Overlay, &str), options: &str) {
    let mut overlay = start(&[]);
    for (step, victim) in [0, 1, 2, 4, 7, 11].into_iter().zip(ORIGINS.into_iter().cycle()) {
        let version = step.to_string();
        let others = Vec::from_iter(ORIGINS.into_iter().filter(|id| *id != victim));
        make(&overlay.path(&version), &game(10 * (step / 2), step as u8));
        let trees = overlay.total(&ORIGINS, "origin_trees");
        let repaired = overlay.total(&others, "origin_trees_repaired");
        let mut publish = overlay.begin_shipping(&version, options);
        overlay.until_stored(trees + step, &mut publish);
        let was_over = overlay.line(&format!("ls /studio/{version}")).json["names"][0].is_object();
        fault(&mut overlay, victim);
        assert!(publish.wait().unwrap().success(), "step {step}");
        overlay.until_whole(&others);
        overlay.kill(victim).unwrap();
        overlay.assert_serves_all_of(&version);
        // If the victim had given its receipt, one of the others may have been left behind.
        let repaired = overlay.total(&others, "origin_trees_repaired") - repaired;
        assert!(repaired == 0 || was_over || step > 4, "step {step}");
        overlay.revive(victim);
        overlay.until_whole(&ORIGINS);
    }
}

#[test]
fn a_publish_outlasts_an_origin_that_loses_its_disk_at_any_step() {
    lose_an_origin_at_each_step(|overlay, id| overlay.wipe(id), PATIENT);
}

#[test]
fn a_publish_outlasts_an_origin_that_freezes_at_any_step() {
    lose_an_origin_at_each_step(|overlay, id| overlay.pause(id).unwrap(), "");
}

/// Ships two editions through origins with these switches, and gives what each sent for a player's download.
#[cfg(feature = "planted-bugs")]
fn ship_through(switches: &[(&str, &str)], publishers_switch: &str) -> [f64; 2] {
    let mut overlay = start(switches);
    let sent = [("1", 1), ("2", 2)].map(|(version, edition)| {
        make(&overlay.path(version), &game(1, edition));
        let mut command = overlay.ship_command(version, PATIENT);
        let report = Outcome::of(command.env("RIDGELINE_LAB", publishers_switch)).succeeds();
        overlay.until_whole(&ORIGINS);
        sent_per_download(&report)
    });
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.assert_serves_all_of("2");
    sent
}

#[cfg(feature = "planted-bugs")]
#[test]
fn what_origins_pack_otherwise_is_sent_once() {
    let [first, second] = ship_through(&[("origin", "other-zstd")], "");
    assert!(first > 1.3 && first < 3.0 && second > 5.0, "{first} {second}");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn an_origin_that_passes_on_wrong_bytes_costs_only_time() {
    let mut overlay = start(&[("origin-0", "alter-supplies"), ("origin-1", "alter-supplies")]);
    overlay.kill("origin-2").unwrap();
    let report = overlay.ship("1", &game(1, 1), PATIENT);
    assert!(sent_per_download(&report) > 1.9, "{report}");
    overlay.kill("origin-1").unwrap();
    overlay.assert_serves_all_of("1");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn origins_and_publishers_of_the_last_release_work_beside_ours() {
    ship_through(&[("origin-0", "previous-level")], "");
    ship_through(&[("origin-1", "previous-level"), ("origin-2", "previous-level")], "");
    let [first, _] = ship_through(&[], "previous-level");
    assert!(first > 5.0, "{first}");
}

#[test]
fn a_publish_tells_each_of_its_phases() {
    let overlay = small();
    overlay.ship("1", &[("a", Thing::File(prose(1, MIB)))], "");
    make(&overlay.path("2"), &[("a", Thing::File([&b"new"[..], &prose(1, MIB)].concat()))]);
    let outcome = Outcome::of(&mut overlay.ship_command("2", "--progress json"));
    let lines = outcome.stderr.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let ended = lines.filter(|line| line["done"] == line["total"]);
    let ended = BTreeSet::from_iter(ended.map(|line| line["step"].as_str().unwrap().to_owned()));
    let all = "checking committing comparing compressing downloading hashing scanning uploading";
    assert_eq!(Vec::from_iter(ended).join(" "), all, "{}", outcome.stderr);
    outcome.succeeds();
}
