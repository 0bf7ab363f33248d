//! Releases with optional parts.

use std::fs;

use serde_json::{Value, json};
use walkdir::WalkDir;

use crate::common::{Overlay, noise};

const PARTS: &str = r#"
once = ["settings.ini"]

[part.linux]
paths = ["bin/game"]
os = "linux"

[part.windows]
paths = ["*.exe"]
os = ["windows"]

[part.en]
paths = ["voice/en.pak"]
default = true

[part.fr]
paths = ["voice/fr.*"]

[part.hd]
paths = ["hd/**"]
later = true
"#;

const FILES: [(&str, usize); 7] = [
    ("bin/game", 1000),
    ("bin/game.exe", 1000),
    ("data.pak", 200_000),
    ("hd/rock.tex", 3_000_000),
    ("settings.ini", 10),
    ("voice/en.pak", 200_000),
    ("voice/fr.pak", 200_000),
];

const USUAL: &str = "bin/game data.pak settings.ini voice/en.pak";

fn start() -> Overlay {
    Overlay::start_with(|plan| {
        plan.registries = 1;
        plan.origins = 1;
        plan.cores = 1;
        plan.edges = 1;
    })
}

/// Each version changes a byte in every chunk of every file, so only a delta makes its update short.
fn build(overlay: &Overlay, version: u8) {
    for (seed, (path, length)) in (1..).zip(FILES) {
        let mut bytes = noise(seed, length + 1);
        bytes.iter_mut().step_by(2000).for_each(|byte| *byte = version);
        let path = overlay.path("build").join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
}

pub fn ship(overlay: &Overlay, version: u8, options: &str) {
    build(overlay, version);
    if !overlay.path("parts.toml").exists() {
        // As Notepad saves it.
        fs::write(overlay.path("parts.toml"), format!("\u{feff}{}", PARTS.replace('\n', "\r\n")))
            .unwrap();
    }
    let publish =
        format!("publish build /studio/{version} --channel /studio/stable --parts parts.toml");
    overlay.line(&format!("{publish}{options}")).succeeds();
}

/// The files of an install, each of which but the settings must be the build's. It has no empty folder.
pub fn paths(overlay: &Overlay, folder: &str) -> String {
    let root = overlay.path(folder);
    let walk = WalkDir::new(&root).sort_by_file_name().into_iter();
    let mut paths = Vec::new();
    for found in walk.filter_entry(|found| found.file_name() != ".ridgeline").flatten() {
        let path = found.path().strip_prefix(&root).unwrap().to_str().unwrap().to_owned();
        if found.file_type().is_dir() {
            assert!(fs::read_dir(found.path()).unwrap().next().is_some(), "{path}");
            continue;
        }
        let is_right =
            fs::read(found.path()).ok() == fs::read(overlay.path("build").join(&path)).ok();
        assert!(is_right || path == "settings.ini", "{path}");
        paths.push(path);
    }
    paths.join(" ")
}

fn update(overlay: &Overlay, options: &str) -> Value {
    overlay.line(&format!("update /studio/stable game{options}")).succeeds()
}

fn downloaded(outcome: &Value) -> u64 {
    outcome["bytes_downloaded"].as_u64().unwrap()
}

#[test]
fn a_player_fetches_only_the_chosen_parts_and_one_update_keeps_them_in_step() {
    for secret in ["", " --secret secret"] {
        let overlay = start();
        overlay.line("secret new secret").succeeds();
        ship(&overlay, 1, secret);
        assert!(downloaded(&update(&overlay, secret)) < 500_000);
        assert_eq!(paths(&overlay, "game"), USUAL);

        let changed = update(&overlay, &format!(" --with fr --without en{secret}"));
        assert_eq!(changed["parts"], json!(["fr", "linux"]));
        assert!(downloaded(&changed) < 260_000);
        ship(&overlay, 2, secret);
        let patched = downloaded(&update(&overlay, secret));
        assert!(patched < 60_000, "{patched}");
        assert_eq!(paths(&overlay, "game"), "bin/game data.pak settings.ini voice/fr.pak");

        fs::remove_dir_all(overlay.path("game/voice")).unwrap();
        let repaired = overlay.line(&format!("verify game{secret}")).succeeds();
        assert_eq!(repaired["changed"], json!(["voice", "voice/fr.pak"]));
        let listed = overlay.line(&format!("parts /studio/stable game{secret}")).succeeds();
        assert_eq!(listed["base_bytes"], 200_012);
        let french = json!({
            "name": "fr", "os": [], "default": false, "required": false, "later": false,
            "files": 1, "bytes": 200_001, "chosen": true, "installed": true,
        });
        assert_eq!(listed["parts"][1], french);
        overlay.line(&format!("get /studio/2 -o whole{secret}")).succeeds();
        assert_eq!(paths(&overlay, "whole"), FILES.map(|(path, _)| path).join(" "));
    }
}

#[test]
fn a_part_that_becomes_required_is_added_by_itself() {
    let overlay = start();
    ship(&overlay, 1, "");
    update(&overlay, " --without hd");
    fs::write(overlay.path("parts.toml"), format!("{PARTS}required = true")).unwrap();
    ship(&overlay, 2, "");
    assert_eq!(update(&overlay, "")["parts"], json!(["en", "hd", "linux"]));
    for (options, cause) in [
        ("--without hd", "is required"),
        ("--with de", "no part de; it has en, fr, hd, linux, windows"),
        ("--with fr --without fr", "in both"),
    ] {
        let refused = overlay.line(&format!("update /studio/stable game {options}")).fails_with(2);
        assert!(refused.contains(cause), "{refused}");
    }
    assert_eq!(update(&overlay, "")["changed"], json!([]));
}

#[test]
fn later_parts_only_add_files_to_the_release_that_is_being_played() {
    let overlay = start();
    ship(&overlay, 1, "");
    assert!(downloaded(&update(&overlay, " --with hd --first-parts")) < 500_000);
    assert_eq!(paths(&overlay, "game"), USUAL);
    assert_eq!(overlay.line("verify game").succeeds()["changed"], json!([]));

    ship(&overlay, 2, "");
    let completed = update(&overlay, " --complete");
    assert_eq!(completed["release"], "/studio/1");
    assert_eq!(
        (&completed["changed"], &completed["removed"]),
        (&json!(["hd", "hd/rock.tex"]), &json!([]))
    );
    // What is there is never left at an older version.
    update(&overlay, " --first-parts");
    assert!(paths(&overlay, "game").contains("hd/rock.tex"));
}

#[test]
fn a_file_that_is_shipped_once_is_the_players_from_then_on() {
    let overlay = start();
    let settings = overlay.path("game/settings.ini");
    ship(&overlay, 1, "");
    update(&overlay, "");
    fs::write(&settings, "mine").unwrap();
    ship(&overlay, 2, "");
    assert_eq!(update(&overlay, "")["displaced"], json!([]));
    assert_eq!(overlay.line("verify game").succeeds()["changed"], json!([]));
    assert_eq!(fs::read(&settings).unwrap(), b"mine");

    fs::remove_file(&settings).unwrap();
    assert_eq!(overlay.line("verify game").succeeds()["changed"], json!(["settings.ini"]));
    fs::write(&settings, "mine").unwrap();
    overlay
        .line("publish build /studio/3 --channel /studio/stable --allow-kind-change --exclude settings.ini")
        .succeeds();
    assert_eq!(update(&overlay, "")["displaced"], json!([]));
    assert_eq!(fs::read(&settings).unwrap(), b"mine");
}

#[test]
fn no_part_is_lost_when_a_game_is_first_divided_or_its_record_is_damaged() {
    let overlay = start();
    build(&overlay, 1);
    overlay.line("publish build /studio/1 --channel /studio/stable --exclude hd").succeeds();
    update(&overlay, "");
    ship(&overlay, 2, "");
    assert_eq!(update(&overlay, "")["parts"], json!(["en", "fr", "linux"]));
    fs::write(overlay.path("game/.ridgeline/record"), [2; 100]).unwrap();
    let mended = update(&overlay, "");
    assert_eq!((&mended["parts"], &mended["changed"]), (&json!(["en", "fr", "linux"]), &json!([])));

    // A mod of a part that is dropped is kept.
    fs::write(overlay.path("game/voice/fr.pak"), "mod").unwrap();
    let displaced = update(&overlay, " --without fr")["displaced"][0].take();
    assert_eq!(fs::read(overlay.path(displaced.as_str().unwrap())).unwrap(), b"mod");

    overlay.line("channel set /studio/stable /studio/1").succeeds();
    overlay.line("retire /studio/2").succeeds();
    assert_eq!(overlay.line("verify game").succeeds()["changed"], json!([]));
}

#[test]
fn a_file_of_parts_that_does_not_fit_is_refused_before_anything_is_sent() {
    let overlay = start();
    build(&overlay, 1);
    let too_many =
        String::from_iter((0..257).map(|number| format!("part.p{number}.paths = ['hd']\n")));
    for (text, cause) in [
        ("", "no [part.NAME]"),
        ("[part.fr]\npath = ['voice']", "unknown field `path`"),
        ("[part.fr]\npaths = ['voice/fr.pak', 'vocie/**']", "\"vocie/**\" matches no path"),
        ("[part.fr]\npaths = []", "fr has no path"),
        ("[part.fr]\npaths = ['voice']\nos = 'win'", "win is no system"),
        ("[part.'a b']\npaths = ['voice']", "ASCII letters"),
        (&too_many, "at most 256 parts"),
    ] {
        fs::write(overlay.path("parts.toml"), text).unwrap();
        let refused = overlay.line("publish build /studio/1 --parts parts.toml").fails_with(1);
        assert!(refused.contains("parts.toml") && refused.contains(cause), "{refused}");
    }
    overlay.line("publish build/data.pak /studio/1 --parts parts.toml").fails_with(2);
    assert_eq!(overlay.get("/studio/1/data.pak", &[]), Err(3));
}

#[test]
fn a_publish_that_forgets_its_parts_is_refused() {
    let overlay = start();
    ship(&overlay, 1, "");
    build(&overlay, 2);
    for (name, option) in
        [("/studio/2", "--delta-from /studio/1"), ("/studio/3", "--channel /studio/stable")]
    {
        let publish = format!("publish build {name} {option}");
        assert!(overlay.line(&publish).fails_with(1).contains("--parts"));
        assert_eq!(overlay.get(name, &[]), Err(3));
        overlay.line(&format!("{publish} --allow-kind-change")).succeeds();
    }
}

#[test]
fn forgotten_parts_are_noticed_though_no_earlier_release_is_read() {
    let overlay = start();
    overlay.line("secret new secret").succeeds();
    let forgetful = "publish build /studio/9 --channel /studio/stable";
    for (version, before, now) in [(1, "", "--no-delta"), (2, " --secret secret", "--public")] {
        ship(&overlay, version, &format!("{before} --allow-kind-change"));
        let refused = overlay.line(&format!("{forgetful} {now}")).fails_with(1);
        assert!(refused.contains("--parts"), "{refused}");
        assert_eq!(overlay.get("/studio/9", &[]), Err(3));
    }
}

#[test]
fn a_channel_loses_its_parts_only_by_a_rollback_or_on_request() {
    let overlay = start();
    build(&overlay, 1);
    overlay.line("publish build /studio/1 --channel /studio/stable").succeeds();
    ship(&overlay, 2, "");
    overlay.line("publish build /studio/3").succeeds();
    let set = "channel set /studio/stable";
    for command in [set, "rollout start --percent 100 /studio/stable"] {
        let refused = overlay.line(&format!("{command} /studio/3")).fails_with(1);
        assert!(refused.contains("--parts"), "{refused}");
        overlay.line(&format!("{command} /studio/absent")).fails_with(3);
    }
    overlay.line("rollout show /studio/stable").fails_with(3);
    overlay.line("update /studio/stable game").succeeds();
    assert_eq!(paths(&overlay, "game"), USUAL);
    for target in ["/studio/1", "/studio/2", "/studio/3 --allow-kind-change"] {
        overlay.line(&format!("{set} {target}")).succeeds();
    }
}
