//! Secret releases: what they hide, and that all else still works.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use ridgeline_release::{Secret, delta_name};

use super::deltas::{program, prose};
use super::secret_files::part_of;
use super::{MIB, Thing, downloaded, file, listing, make, rot, small};
use crate::common::{Overlay, noise};

const PLOT: &str = "the butler did it, in the library";

/// The proofs of a channel and of a few names, with no segment of content.
const NO_CONTENT: usize = 4000;

fn build(version: u8) -> Vec<(&'static str, Thing)> {
    let mut pack = noise(3, 2 * MIB);
    pack.splice(5000..5000, PLOT.bytes());
    let mut things = vec![
        ("game", program(1, version)),
        ("spoilers/ending.txt", file(PLOT)),
        ("spoilers/pack", Thing::File(pack)),
        ("text", Thing::File(prose(2, MIB))),
    ];
    things.extend((version > 1).then(|| ("new level", Thing::File(noise(version.into(), MIB)))));
    things
}

/// A cluster, the secrets `one` and `two`, and the builds `1` and `2`.
fn start() -> Overlay {
    let overlay = small();
    for (secret, version) in [("one", 1), ("two", 2)] {
        overlay.line(&format!("secret new {secret}")).succeeds();
        make(&overlay.path(&version.to_string()), &build(version));
    }
    overlay
}

#[test]
fn a_secret_is_private_is_never_replaced_and_is_never_published() {
    let overlay = start();
    let secret = fs::read(overlay.path("one")).unwrap();
    assert_eq!(overlay.path("one").metadata().unwrap().permissions().mode() & 0o077, 0);
    overlay.line("secret new one").fails_with(1);
    assert!(
        fs::read(overlay.path("one")).unwrap() == secret
            && fs::read(overlay.path("two")).unwrap() != secret
    );
    fs::write(overlay.path("1/forgotten"), secret).unwrap();
    assert!(overlay.line("publish 1 /studio/1").fails_with(1).contains("forgotten"));
    assert!(overlay.line("publish 2 /studio/2 --secret 2/game").fails_with(1).contains("2/game"));
}

#[test]
fn no_node_learns_a_secret_builds_content_or_names_and_only_its_secret_opens_it() {
    let overlay = start();
    overlay.line("publish 1 /studio/1 --channel /studio/stable --secret one").succeeds();
    for command in ["update /studio/stable game", "get /studio/1 -o game"] {
        assert!(overlay.line(command).fails_with(1).contains("give it with --secret"));
        assert!(
            overlay
                .line(&format!("{command} --secret two"))
                .fails_with(1)
                .contains("secret is wrong")
        );
    }
    overlay.line("update /studio/stable game --download-only --secret two").fails_with(1);
    assert!(!overlay.path("game").exists());
    assert_eq!(overlay.get("/studio/1/game", &[]), Err(3));

    overlay.line("update /studio/stable game --secret one").succeeds();
    rot(&overlay.path("game/spoilers/pack"), MIB as u64);
    overlay.line("verify game").fails_with(1);
    assert!(downloaded(&overlay.line("verify game --secret one").succeeds()) < 60_000);
    overlay.assert_installed("1");

    let stored = walkdir::WalkDir::new(overlay.path("cluster")).into_iter().flatten();
    let mut searched = 0;
    for path in stored.filter(|it| it.file_type().is_file()).map(|it| it.into_path()) {
        let bytes = fs::read(&path).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes[..bytes.len().min(16 * MIB)]);
        assert!(!text.contains("the butler") && !text.contains("spoilers"), "{path:?}");
        searched += bytes.len();
    }
    assert!(searched > 3 * MIB);
    overlay.line("retire /studio/1").fails_with(1);
    overlay.line("channel delete /studio/stable").succeeds();
    overlay.line("retire /studio/1").succeeds();
    overlay.line("ls /studio/1").fails_with(3);
}

#[test]
fn a_file_of_a_secrets_digits_alone_is_not_published_but_a_checksum_is() {
    let overlay = start();
    let digits = Secret::load(&overlay.path("one")).unwrap().digits();
    let publish = |path: &str, text: String, options: &str| {
        let path = overlay.path("1").join(path);
        fs::write(&path, text).unwrap();
        let outcome = overlay.line(&format!("publish 1 /studio/1 --dry-run{options}"));
        fs::remove_file(path).map(|()| outcome).unwrap()
    };
    for options in ["", " --secret one", " --secret two", " --secret one --allow-hex-files"] {
        for text in [digits.clone(), format!("\u{feff}{}\r\n", digits.to_uppercase())] {
            assert!(publish("forgotten", text, options).fails_with(1).contains("forgotten"));
        }
    }
    publish("env", format!("GAME_SECRET={digits}"), " --secret one").fails_with(1);
    publish("game.sha256", digits, " --secret one").fails_with(1);
    publish("game.sha256", "ab".repeat(32), " --secret one").succeeds();
    publish("game.sha", "ab".repeat(32), " --secret one").succeeds();
    publish("build id", "ab".repeat(32), " --allow-hex-files").succeeds();

    let with_mark = format!("\u{feff}{}", fs::read_to_string(overlay.path("two")).unwrap());
    fs::write(overlay.path("two"), with_mark).unwrap();
    overlay.line("publish 2 /studio/2 --secret two").succeeds();
}

#[test]
fn a_publisher_who_has_a_secret_build_must_confirm_a_public_one() {
    let mut overlay = start();
    overlay.line("publish 1 /studio/demo-1 --channel /studio/demo").succeeds();
    overlay.line("publish 1 /studio/1 --channel /studio/stable --secret one").succeeds();
    let assert_refused = |overlay: &Overlay, options: &str| {
        let error =
            overlay.line(&format!("publish 2 /studio/2 --timeout 2{options}")).fails_with(1);
        assert!(error.contains("add --secret, or --public"), "{options}: {error}");
        overlay.line("ls /studio/2").fails_with(3);
    };
    assert_refused(&overlay, "");
    assert_refused(&overlay, " --channel /studio/new");
    for more in ["", " --no-delta", " --dry-run", " --previous-secret one"] {
        assert_refused(&overlay, &format!(" --channel /studio/stable{more}"));
    }
    overlay.line("publish 2 /studio/demo-2 --channel /studio/demo").succeeds();
    for release in ["/studio/1", "/studio/demo-2", "/studio/demo-1"] {
        overlay
            .line(&format!("channel set /studio/demo {release} --no-estimate --allow-kind-change"))
            .succeeds();
        assert_refused(&overlay, " --channel /studio/demo");
    }
    overlay.line("publish 2 /studio/other --public").succeeds();
    overlay.line("publish 2 /studio/other").succeeds();
    overlay.line("publish 2 /studio/open --channel /studio/stable --public").succeeds();

    overlay.line("retire /studio/1").succeeds();
    overlay.kill("edge-0").unwrap();
    assert_refused(&overlay, "");
    overlay.line("retire /studio/1 --now").succeeds();
    assert_refused(&overlay, "");
}

#[test]
fn no_plaintext_of_a_secret_build_has_a_name_while_a_delta_is_made() {
    let overlay = start();
    for version in 1..=2 {
        let Thing::Program(code) = program(9, version) else { unreachable!() };
        let lines = code.chunks(64).flat_map(|code| [code, PLOT.as_bytes()].concat());
        fs::write(overlay.path(&format!("{version}/code")), Vec::from_iter(lines)).unwrap();
    }
    overlay.line("publish 1 /studio/1 --channel /studio/stable --secret one").succeeds();
    let temporary = overlay.path("temporary");
    fs::create_dir(&temporary).unwrap();
    let mut publish = overlay.command();
    publish.current_dir(overlay.path("")).env("TMPDIR", &temporary).stdout(Stdio::null());
    let words = "publish 2 /studio/2 --channel /studio/stable --secret one".split(' ');
    let (mut publish, mut files_seen) = (publish.args(words).spawn().unwrap(), 0);
    while publish.try_wait().unwrap().is_none() {
        let found = walkdir::WalkDir::new(&temporary).into_iter().flatten();
        for bytes in found.filter_map(|it| fs::read(it.path()).ok()) {
            assert!(!String::from_utf8_lossy(&bytes).contains(PLOT));
            files_seen += 1;
        }
    }
    assert!(publish.wait().unwrap().success() && files_seen > 0);
}

#[test]
fn a_secret_build_costs_within_a_twentieth_of_a_plain_one_and_a_sixteenth_if_the_secret_changes() {
    let overlay = start();
    let costs = |game: &str, [first, second]: [&str; 2], previous: &str| {
        let step =
            |command: String, secret| overlay.line(format!("{command} {secret}").trim()).succeeds();
        let channel = format!("/studio/{game}");
        let publicly = if first.is_empty() { " --public" } else { "" };
        step(format!("publish 1 {channel}-1 --channel {channel}{publicly}"), first);
        let install = step(format!("update {channel} {game}"), first);
        step(format!("publish 2 {channel}-2 --channel {channel}{previous}"), second);
        let update = step(format!("update {channel} {game}"), second);
        assert_eq!(listing(&overlay.path(game)), listing(&overlay.path("2")));
        [install, update].map(|report| downloaded(&report))
    };
    let plain = costs("plain", ["", ""], "");
    assert!(plain[1] < MIB + MIB / 8, "{plain:?}");
    for secret in [
        costs("same", ["--secret one", "--secret one"], ""),
        costs("closed", ["", "--secret two"], " --allow-kind-change"),
    ] {
        assert!((0..2).all(|at| secret[at] <= plain[at] + plain[at] / 20), "{secret:?} {plain:?}");
    }
    // Its patches may only copy, since any other kind would show the old build. That costs 5.4% here.
    let changed = costs("changed", ["--secret one", "--secret two"], " --previous-secret one");
    assert!(changed[0] <= plain[0] + plain[0] / 20, "{changed:?} {plain:?}");
    assert!(changed[1] <= plain[1] + plain[1] / 16, "{changed:?} {plain:?}");
    overlay.line("get /studio/changed-2 -o old --secret one").fails_with(1);
    let refusal =
        overlay.line("publish 1 /studio/3 --channel /studio/same --secret two").fails_with(2);
    assert!(refusal.contains("--previous-secret"), "{refusal}");
    overlay.line("publish 1 /studio/3 --channel /studio/same --secret two --no-delta").succeeds();
}

#[test]
fn a_public_release_gets_no_delta_from_a_secret_one() {
    let overlay = start();
    overlay.line("publish 1 /studio/1 --channel /studio/stable --secret one").succeeds();
    overlay.line("update /studio/stable game --secret one").succeeds();
    let publish = "publish 2 /studio/2 --public --previous-secret one";
    let refusal = overlay.line(&format!("{publish} --delta-from /studio/1")).fails_with(2);
    assert!(refusal.contains("would show parts of it"), "{refusal}");
    overlay.line(&format!("{publish} --channel /studio/stable")).succeeds();

    let [old, new] = ["/studio/1", "/studio/2"].map(|name| name.parse().unwrap());
    let delta = delta_name(&new, Some(&old)).unwrap();
    assert_eq!(overlay.get(delta.as_str(), &[]), Err(3));
    // Players still keep the chunks that they have.
    assert!(downloaded(&overlay.line("update /studio/stable game").succeeds()) < 3 * MIB);
    overlay.assert_installed("2");
}

#[test]
fn an_install_and_a_patch_are_preloaded_without_their_secrets() {
    let overlay = start();
    let mut installed = None;
    for (version, secret, more, bytes_max) in
        [("1", "one", "", 4 * MIB), ("2", "two", " --previous-secret one", MIB + MIB / 8)]
    {
        let publish = format!("publish {version} /studio/{version} --channel /studio/stable");
        overlay.line(&format!("{publish} --secret {secret}{more}")).succeeds();
        let preloaded = overlay.line("update /studio/stable game --download-only").succeeds();
        assert!((MIB..bytes_max).contains(&downloaded(&preloaded)), "{preloaded}");
        overlay.line("update /studio/stable game").fails_with(1);
        assert_eq!(listing(&overlay.path("game")), installed.unwrap_or_default());

        let update =
            overlay.line(&format!("update /studio/stable game --secret {secret}")).succeeds();
        assert!(downloaded(&update) < NO_CONTENT, "{update}");
        overlay.assert_installed(version);
        installed = Some(listing(&overlay.path("game")));
    }
}

#[test]
fn an_install_that_has_no_delta_is_preloaded_without_the_secret_too() {
    let overlay = start();
    overlay.line("publish 1 /studio/1 --channel /studio/stable").succeeds();
    overlay.update();
    overlay.line("publish 2 /studio/2 --channel /studio/stable --secret two --no-delta --allow-kind-change").succeeds();
    overlay.line("update /studio/stable game --download-only").succeeds();
    let update = overlay.line("update /studio/stable game --secret two").succeeds();
    assert!(downloaded(&update) < NO_CONTENT, "{update}");
    overlay.assert_installed("2");
}

#[test]
fn one_file_of_a_secret_release_or_a_secret_file_is_fetched_whole_by_range_and_resumed() {
    let overlay = start();
    overlay.publish("/studio/news", b"plain");
    overlay.line("publish 1 /studio/1 --secret one").succeeds();
    overlay.line("publish 1/spoilers/pack /studio/replay --secret one").succeeds();
    assert_eq!(overlay.get("/studio/news", &["--secret", "one"]).unwrap(), b"plain");
    assert_eq!(overlay.get("/studio/1", &["--secret", "one", "--path", "absent"]), Err(3));

    let pack = fs::read(overlay.path("1/spoilers/pack")).unwrap();
    for (name, path) in [("/studio/1", &["--path", "spoilers/pack"][..]), ("/studio/replay", &[])] {
        let get = |options: &[&str]| overlay.get(name, &[path, options].concat());
        assert!(get(&["--secret", "one"]).unwrap() == pack);
        assert_eq!(get(&["--secret", "two"]), Err(1));
        assert_eq!(get(&["--secret", "one", "--range", "9000000-"]), Err(2));
        let name = [&[name], path].concat().join(" ");
        let got = overlay
            .line(&format!("get {name} -o part --secret one --range 70001-1070000"))
            .succeeds();
        assert!(fs::read(overlay.path("part")).unwrap() == pack[70_001..=1_070_000]);
        assert!(downloaded(&got) < 1_100_000, "{got}");

        fs::write(part_of(&overlay, "whole"), [&pack[..MIB], b"torn"].concat()).unwrap();
        let got = overlay.line(&format!("get {name} -o whole --secret one")).succeeds();
        assert!(
            fs::read(overlay.path("whole")).unwrap() == pack && downloaded(&got) < MIB + MIB / 8
        );
    }
}

#[test]
fn a_secret_file_does_not_take_the_place_of_a_release_on_its_channel_nor_the_other_way() {
    let overlay = start();
    fs::write(overlay.path("file"), "alone").unwrap();
    let publish = |path: &str, number: u32, more: &str| {
        overlay.line(&format!(
            "publish {path} /studio/{number} --channel /studio/stable --secret one{more}"
        ))
    };
    publish("1", 1, "").succeeds();
    assert!(publish("file", 2, "").fails_with(1).contains("--allow-kind-change"));
    publish("file", 2, " --allow-kind-change").succeeds();
    publish("file", 3, "").succeeds();
    assert!(publish("2", 4, "").fails_with(1).contains("--allow-kind-change"));
}

#[test]
fn channel_set_does_not_put_a_secret_file_in_the_place_of_a_release() {
    let overlay = start();
    fs::write(overlay.path("file"), "alone").unwrap();
    overlay.line("publish 1 /studio/1 --channel /studio/stable --secret one").succeeds();
    overlay.line("publish file /studio/2 --secret one").succeeds();
    let refusal = overlay.line("channel set /studio/stable /studio/2").fails_with(1);
    assert!(refusal.contains("--allow-kind-change"), "{refusal}");
}

#[test]
fn a_secret_release_is_not_sent_for_a_public_channel_unasked() {
    let overlay = start();
    overlay.line("publish 1 /studio/1 --channel /studio/stable").succeeds();
    let refusal =
        overlay.line("publish 2 /studio/2 --channel /studio/stable --secret one").fails_with(1);
    assert!(refusal.contains("--allow-kind-change"), "{refusal}");
    overlay.line("ls /studio/2 --all").fails_with(3);
}
